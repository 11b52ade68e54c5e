"""File systems, and the Zarr stores over them, are equal if they read the same versions."""

from tests.support.runs import run_script


def test_pickle_equals_its_original_unless_it_has_another_version(cluster, tmp_path):
    name = cluster.publish_files({"a": b"1"}).dataset_name
    cluster.publish_files({"a": b"2"}, name)
    code = """
        import copy, pathlib, pickle, sys, fsspec, zarr

        filesystem, path = fsspec.url_to_fs(f"pinch://{sys.argv[1]}/a")
        filesystem.cat_file(path)
        store = zarr.storage.FsspecStore.from_url(f"pinch://{sys.argv[1]}", read_only=True)
        copies = [copy.deepcopy(filesystem), filesystem.from_json(filesystem.to_json())]
        copies += [pickle.loads(pickle.dumps(filesystem)), fsspec.filesystem("pinch")]
        assert all(item == filesystem and hash(item) == hash(filesystem) for item in copies)
        assert filesystem != fsspec.filesystem("pinch", stall_timeout=7)
        assert pickle.loads(pickle.dumps(store)) == store
        if (pickle_path := pathlib.Path(sys.argv[2])).exists():
            other_filesystem, other_store = pickle.loads(pickle_path.read_bytes())
            assert other_filesystem not in [filesystem, *copies]
            other_store.path = store.path
            assert other_store != store
        pickle_path.write_bytes(pickle.dumps((filesystem, store)))
    """
    for number in (1, 2):
        result = run_script(cluster, code, tmp_path, f"{name}@{number}", tmp_path / "pickle")
        assert result.returncode == 0, result.stderr
