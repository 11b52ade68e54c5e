import os

import h5py
import numpy as np
import pytest
import zarr

from tests.support.cluster import create_dataset_name
from tests.support.runs import Analysis, run_script
from tests.support.trees import create_random_bytes, write_tree

SIGNAL = np.random.default_rng(0).integers(-500, 500, (20_000, 32), np.int16)
PREAMBLE = """
    import io, multiprocessing, os, pickle, random, sys
    import pinch, pytest
    name, source = sys.argv[1:3]
    label = name + "@1"
    expected = open(source + "/large.bin", "rb").read()
"""


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    files = {"large.bin": create_random_bytes(21_000_000, 1), "text/lines.txt": b"a line of text\n" * 9000}
    directory = write_tree(tmp_path_factory.mktemp("source"), files)
    with h5py.File(directory / "session.h5", "w") as file:
        file.create_dataset("signal", data=SIGNAL, compression="gzip")
    for name, options in (("2", {"zarr_format": 2}), ("3", {}), ("sharded", {"shards": (4000, 32)})):
        array = zarr.create_array(
            directory / "arrays" / name, shape=(24_000, 32), chunks=(500, 16), dtype="i2", **options
        )
        array[:20_000] = SIGNAL
    return directory


@pytest.fixture(scope="module")
def name(cluster, source):
    version = cluster.publish_directory(source)
    cluster.publish_files({"large.bin": b"second version"}, version.dataset_name)
    return version.dataset_name


@pytest.fixture(params=["launcher", "standalone"])
def run_code(request, cluster, source, name, tmp_path):
    def run_analysis(code):
        if request.param == "launcher":
            options = ["--no-mount", "--cache-budget", "6MiB", "--max-fetch", "100%"]
            return (
                Analysis(cluster, f"{name}@1", PREAMBLE + code, tmp_path, options, [name, source])
                .finish()
                .stdout
            )
        opening = '    pinch.open(label, cache_budget="6MiB", max_fetch="100%")\n'
        result = run_script(cluster, PREAMBLE + opening + code, tmp_path, name, source)
        assert result.returncode == 0, result.stderr
        assert result.stderr.count(": fetched ") == 1
        return result.stdout

    return run_analysis


def test_file_object_behaves_like_a_local_file(run_code):
    code = """
    with pinch.open(label) as dataset:
        file, local, generator = dataset.open("large.bin"), io.BytesIO(expected), random.Random(1)
        for _ in range(200):
            offset = generator.randrange(len(expected) + 9)
            size = generator.choice([0, 1, 999, 65536, 3_000_000])
            assert file.seek(offset) == local.seek(offset)
            assert file.read(size) == local.read(size)
            buffer, local_buffer = bytearray(size), bytearray(size)
            assert file.readinto(buffer) == local.readinto(local_buffer) and buffer == local_buffer
            assert file.readline() == local.readline() and file.tell() == local.tell()
        assert file.seek(-len(expected), os.SEEK_END) == 0 and file.read() == expected
        assert len(list(io.TextIOWrapper(dataset.open("/text/lines.txt")))) == 9000
        assert dataset.listdir() == sorted(os.listdir(source))
        status, local_status = dataset.stat("large.bin"), os.stat(source + "/large.bin")
        for field in ("st_size", "st_mode", "st_mtime_ns"):
            assert getattr(status, field) == getattr(local_status, field)
        pytest.raises(FileNotFoundError, dataset.open, "absent")
        pytest.raises(IsADirectoryError, dataset.open, "text")
        pytest.raises(NotADirectoryError, dataset.listdir, "large.bin")
        pytest.raises(io.UnsupportedOperation, file.write, b"x")
        print(dataset.version[-2:])
    """
    assert run_code(code) == "@1\n"


def test_libraries_read_through_handles(run_code):
    code = """
    import fsspec, h5py, zarr
    dataset = pinch.open(label)
    print(h5py.File(dataset.open("session.h5"))["signal"][:].sum())
    for kind in ("2", "3", "sharded"):
        print(zarr.open(dataset.get_store("arrays/" + kind), mode="r")[:].sum())
        print(zarr.open(f"pinch://{label}/arrays/{kind}", mode="r")[:].sum())
    with fsspec.open(f"pinch://{label}/large.bin") as file:
        assert file.read(70_000) == expected[:70_000]
    filesystem = fsspec.filesystem("pinch")
    assert filesystem.cat_file(f"{label}/large.bin", -100, -1) == expected[-100:-1]
    assert filesystem.glob(f"{label}/**/*.txt") == [f"{label}/text/lines.txt"]
    """
    assert run_code(code).split() == [str(SIGNAL.sum())] * 7


@pytest.mark.parametrize("method", ["fork", "spawn", "forkserver"])
def test_handles_work_in_child_processes(run_code, method):
    code = f"""
    def check_reads(file, seed):
        generator = random.Random(seed)
        for _ in range(100):
            offset = file.seek(generator.randrange(len(expected)))
            assert file.read(100_000) == expected[offset : offset + 100_000]

    if __name__ == "__main__":
        file = pinch.open(label).open("large.bin")
        check_reads(file, 0)
        context = multiprocessing.get_context("{method}")
        processes = [context.Process(target=check_reads, args=(file, seed)) for seed in range(4)]
        for process in processes:
            process.start()
        check_reads(file, 9)
        print([process.join() or process.exitcode for process in processes])
    """
    assert run_code(code) == "[0, 0, 0, 0]\n"


def test_pickle_opens_the_same_version_in_another_run(cluster, name, tmp_path):
    code = f"import pickle, pinch; print(pickle.dumps(pinch.open('{name}@2').open('large.bin')))"
    pickled = run_script(cluster, code, tmp_path).stdout.strip()
    assert (
        run_script(cluster, f"import pickle; print(pickle.loads({pickled}).read())", tmp_path).stdout
        == "b'second version'\n"
    )


def test_hints_are_prefetched(cluster, source, tmp_path):
    name = cluster.publish_directory(source).dataset_name  # A dataset without traces.
    code = """
    import time
    dataset = pinch.open()
    offsets = random.Random(3).sample(range(0, len(expected), 1 << 17), 100)
    dataset.prefetch(("large.bin", offset, 1000) for offset in offsets)
    file = dataset.open("large.bin")
    time.sleep(1)
    for offset in offsets:
        assert file.seek(offset) == offset and file.read(1000) == expected[offset : offset + 1000]
    """
    outcome = Analysis(
        cluster, f"{name}@1", PREAMBLE + code, tmp_path, ["--no-mount"], [name, source]
    ).finish()
    assert outcome.report["predictors"]["hint"] == {"prefetched_blocks": 100, "used_blocks": 100}


def test_two_datasets_share_one_agent(cluster, run_code):
    other = cluster.publish_files({"large.bin": b"other" * 1000})
    code = f"""
    assert pinch.open(label).open("large.bin").read(5000) == expected[:5000]
    print(pinch.open("{other.label}").open("large.bin").read(10))
    """
    assert run_code(code) == "b'otherother'\n"


def test_checksum_differs_between_versions_with_equal_size_and_mtime(cluster, tmp_path):
    name = create_dataset_name()
    code = """
        import sys, fsspec
        print(fsspec.filesystem("pinch").checksum(f"pinch://{sys.argv[1]}/data"))
    """
    checksums = set()
    for content in (b"a", b"b"):
        directory = write_tree(tmp_path / "source", {"data": content})
        os.utime(directory / "data", ns=(0, 0))
        label = cluster.publish_directory(directory, name).label
        checksums.add(int(run_script(cluster, code, tmp_path, label).stdout))
    assert len(checksums) == 2
