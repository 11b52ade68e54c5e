"""Each method that Pinch inherits from fsspec and Zarr gives the local answer, or raises."""

import os

import pytest

from tests.support.runs import run_script
from tests.support.trees import write_tree

FILES = {"file": b"one\ntwo\nthree\n", "empty": b"", "tree/a": b"a", "tree/nested/b": b"bb", "tree-2/c": b"c"}
LINKS = {"link": "tree", "file-link": "file", "tree/linked": "../tree-2", "tree/linked-file": "../file"}
PATHS = ["", *FILES, "tree", "tree/", "tree/nested", "link", "link/a", "file-link", "absent", "file/absent"]

# Prints one line for each call. "ROOT" replaces the root in its result. A version keeps no directory sizes.
FILESYSTEM_CALLS = """
    import os, pathlib, pickle, sys, tempfile, fsspec

    fs, root = fsspec.url_to_fs(sys.argv[1], follow_symlinks=False)

    def download(method, path, **options):
        with tempfile.TemporaryDirectory() as directory:
            method(path, f"{directory}/copy", **options)
            paths = sorted(pathlib.Path(directory).rglob("*"))
            return [(os.path.relpath(item, directory), item.is_dir() or item.read_bytes()) for item in paths]

    def get_file_size(path):
        return fs.isdir(path) or (fs.size(path), fs.sizes([path]), fs.stat(path)["size"])

    def list_mapper(path):
        mapper = fs.get_mapper(path)
        return sorted(mapper), len(mapper), "a" in mapper, mapper.get("a"), mapper.get("nested")

    for expression in [
        "get_file_size(path)",
        "fs.du(path) - sum(fs.size(item) for item in fs.find(path) if fs.isdir(item))",
        "sorted(item for item in fs.disk_usage(path, False, 1).items() if fs.isfile(item[0]))",
        "fs.read_text(path)",
        "fs.read_bytes(path, 1, -1)",
        "fs.head(path, 2), fs.head(path, 0), fs.head(path, 100)",
        "fs.tail(path, 2), fs.tail(path, 0), fs.tail(path, 100)",
        "fs.read_block(path, 1, 5, delimiter=b'\\\\n'), fs.read_block(path, 2, None)",
        "fs.open(path, 'r').readlines()",
        "sorted(fs.listdir(path, detail=False))",
        "fs.expand_path(path)",
        "fs.expand_path(path, recursive=True)",
        "fs.expand_path(path + '*')",
        "fs.isfile(path) and download(fs.get_file, path)",
        "fs.isfile(path) and download(fs.download, path)",
        "download(fs.get, path, recursive=True)",
        "list_mapper(path)",
        "fs.get_mapper(root).getitems([name, 'absent'], on_error='omit')",
        "type(fs).from_json(fs.to_json()).exists(path), type(fs).from_dict(fs.to_dict()).exists(path)",
        "fsspec.url_to_fs(fs.unstrip_protocol(path))[0].exists(path)",
        "fs.isdir(path) and sorted(fs.tree(path, recursion_limit=9).split()[1:])",
    ]:
        for name in sys.argv[2:]:
            path = f"{root}/{name}"
            try:
                result = eval(expression)
            except OSError as error:
                result = type(error).__name__
            print(f"{expression} {name}: {result!r}".replace(root, "ROOT"))
"""
STORE_CALLS = """
    import asyncio, sys, pinch, zarr
    from zarr.core.buffer import default_buffer_prototype

    root = sys.argv[1]
    store = zarr.storage.LocalStore(root, read_only=True) if root[0] == "/" else pinch.open(root).get_store()

    async def collect_items(iterator):
        return sorted([item async for item in iterator])

    async def get_many(key):
        requests = [(key, default_buffer_prototype(), None)]
        return [None if value is None else value.to_bytes() async for _, value in store._get_many(requests)]

    for expression in [
        "store.is_empty(key)",
        "store.exists(key)",
        "store.getsize_prefix(key)",
        "collect_items(store.list_prefix(key))",
        "collect_items(store.list_dir(key))",
        "get_many(key)",
    ]:
        for key in sys.argv[2:]:
            try:
                result = asyncio.run(eval(expression))
            except OSError as error:
                result = type(error).__name__
            print(f"{expression} {key}: {result!r}")
"""


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    directory = write_tree(tmp_path_factory.mktemp("source"), FILES)
    for path, target in LINKS.items():
        os.symlink(target, directory / path)
    return directory


@pytest.fixture(scope="module")
def label(cluster, source):
    return cluster.publish_directory(source).label


@pytest.mark.parametrize(
    ("code", "prefix"), [(FILESYSTEM_CALLS, "pinch://"), (STORE_CALLS, "")], ids=["fsspec", "zarr"]
)
def test_reading_methods_give_the_local_answer(cluster, tmp_path, source, label, code, prefix):
    expected, actual = (
        run_script(cluster, code, tmp_path, root, *PATHS) for root in (source, prefix + label)
    )
    assert (expected.returncode, actual.returncode) == (0, 0), expected.stderr + actual.stderr
    lines = zip(expected.stdout.splitlines(), actual.stdout.splitlines(), strict=True)
    differences = [f"{local}\n{remote}" for local, remote in lines if local != remote]
    assert expected.stdout and not differences, "\n".join(differences)


def test_writing_methods_raise(cluster, tmp_path, label):
    code = """
        import asyncio, sys, fsspec, pinch
        from zarr.core.buffer import default_buffer_prototype

        fs, root = fsspec.url_to_fs(f"pinch://{sys.argv[1]}", follow_symlinks=False)
        old, new, mapper = f"{root}/file", f"{root}/new", fs.get_mapper(root)
        store, value = pinch.open(sys.argv[1]).get_store(), default_buffer_prototype().buffer.from_bytes(b"x")
        for statement in [
            *(f"fs.{name}(new)" for name in ("touch", "makedir", "mkdirs")),
            *(f"fs.{name}(old)" for name in ("rm", "delete", "rm_file")),
            *(f"fs.{name}(old, new)" for name in ("copy", "cp", "mv", "move", "rename")),
            *(f"fs.{name}(__file__, new)" for name in ("put", "put_file", "upload")),
            *(f"fs.{name}(new, b'x')" for name in ("pipe", "pipe_file", "write_bytes")),
            "fs.write_text(new, 'x')",
            "fs.touch(old, truncate=False)",
            "fs.copy(f'{root}/tree', new, recursive=True)",
            "fs.rm(f'{root}/tree', recursive=True)",
            "with fs.transaction: fs.open(new, 'wb')",
            "mapper['new'] = b'x'",
            "del mapper['file']",
            "mapper.pop('file')",
            "mapper.clear()",
            "mapper.setitems({'new': b'x'})",
            "mapper.delitems(['file'])",
            "asyncio.run(store.clear())",
            "asyncio.run(store.delete_dir('tree'))",
            "asyncio.run(store.set_if_not_exists('new', value))",
            "asyncio.run(store._set_many([('new', value)]))",
        ]:
            try:
                exec(statement)
                print(statement, "succeeded")
            except (OSError, ValueError, NotImplementedError) as error:
                if isinstance(error, FileNotFoundError):
                    print(statement, repr(error))
    """
    result = run_script(cluster, code, tmp_path, label)
    assert (result.returncode, result.stdout) == (0, ""), result.stderr


def test_mapper_takes_no_error_of_a_signal_handler_for_an_absent_key(cluster, tmp_path, label):
    code = """
        import signal, sys, fsspec, pinch, pytest

        mapper = fsspec.get_mapper(f"pinch://{sys.argv[1]}")
        manifest = pinch.open(sys.argv[1]).reader.manifest
        assert mapper.get("absent") is None
        signal.signal(signal.SIGUSR1, lambda *_: open("/absent/checkpoint", "w"))
        manifest.find_file = lambda path: signal.raise_signal(signal.SIGUSR1)
        for read in (lambda: mapper.get("file"), lambda: mapper.getitems(["file"], on_error="omit")):
            with pytest.raises(pinch.PinchError, match="FileNotFoundError.* signal handler"):
                read()
    """
    result = run_script(cluster, code, tmp_path, label)
    assert result.returncode == 0, result.stderr
