"""A symlink within the published tree behaves as on a local disk, through every interface."""

import json
import os
import shutil
import subprocess
import sys

import pytest

from pinch.common.errors import UsageError
from tests.support.runs import Analysis
from tests.support.trees import create_random_bytes, write_tree

FILES = {
    "session-1/rate.txt": b"10",
    "session-2/rate.txt": b"40",
    "session-2/raw/data.bin": create_random_bytes(100_000, 1),
}
LINKS = {
    "latest": "session-2/",
    "raw": "./latest/raw",
    "data.bin": "raw/data.bin",
    "chain": "data.bin",
    "session-1/other.txt": "../latest/rate.txt",
    "session-1/self": ".",
    "session-2/raw/top": "../..",
    "loop-a": "loop-b",
    "loop-b": "loop-a",
    "long": "./" * 1500 + "session-1",
}
OBSERVER = """
    import asyncio, errno, fsspec, json, os, pinch, sys, zarr

    root = sys.argv[1]
    is_local = root != os.environ.get("PINCH_DATA")
    prefix = root if is_local else os.environ["PINCH_VERSION"]
    filesystem = fsspec.filesystem("file" if is_local else "pinch")
    dataset = None if is_local else pinch.open()

    def capture_result(function, *arguments):
        try:
            return function(*arguments)
        except OSError as error:
            return errno.errorcode[error.errno]

    def describe_status(status):
        return status.st_mode, status.st_mtime_ns, 0 if status.st_mode & 0o40000 else status.st_size

    def describe_entry(entry):
        size = 0 if filesystem.isdir(entry["name"]) else entry["size"]
        # In Pinch's listing, a symlink has its target's type. LocalFileSystem gives that only in `info`.
        is_followed = is_local and os.path.exists(entry["name"])
        kind = filesystem.info(entry["name"])["type"] if is_followed else entry["type"]
        return entry["name"].removeprefix(prefix), kind, entry["islink"], size

    def observe_path(path):
        full_path = f"{root}/{path}"
        results = [
            capture_result(function, full_path)
            for function in (
                lambda name: describe_status(os.lstat(name)),
                lambda name: describe_status(os.stat(name)),
                os.readlink,
                os.path.exists,
                lambda name: sorted(os.listdir(name)),
                lambda name: open(name, "rb").read().hex(),
            )
        ]
        assert is_local or results == [
            capture_result(function, path)
            for function in (
                lambda name: describe_status(dataset.stat(name, follow_symlinks=False)),
                lambda name: describe_status(dataset.stat(name)),
                dataset.readlink,
                dataset.exists,
                dataset.listdir,
                lambda name: dataset.open(name).read().hex(),
            )
        ], path
        return results, [
            capture_result(function, f"{prefix}/{path}")
            for function in (
                lambda name: describe_entry(filesystem.info(name)),
                lambda name: sorted(map(describe_entry, filesystem.ls(name, detail=True))),
                lambda name: filesystem.cat_file(name).hex(),
            )
        ]

    async def list_keys(key_prefix):
        return sorted([key async for key in store.list_prefix(key_prefix)])

    assert is_local or dataset.open("chain").name.endswith("/chain")
    store = zarr.storage.LocalStore(root) if is_local else dataset.get_store()
    print(json.dumps({
        "paths": {path: observe_path(path) for path in sys.argv[2:]},
        "walk": sorted((path[len(root):], sorted(names)) for path, _, names in os.walk(root)),
        "find": [name.removeprefix(prefix) for name in filesystem.find(prefix, follow_symlinks=False)],
        "keys": [asyncio.run(list_keys(name)) for name in ("", "latest/", "raw")],
    }))
"""


def write_links(directory, links):
    for path, target in links.items():
        (directory / path).parent.mkdir(parents=True, exist_ok=True)
        (directory / path).symlink_to(target)
    return directory


def read_tree(directory):
    """Return each link's target and each file's content."""
    paths = (
        os.path.join(parent, name)
        for parent, *groups in os.walk(directory)
        for group in groups
        for name in group
    )
    return {
        os.path.relpath(path, directory): os.readlink(path)
        if os.path.islink(path)
        else (directory / path).read_bytes()
        for path in paths
        if os.path.islink(path) or os.path.isfile(path)
    }


@pytest.fixture
def source(tmp_path):
    return write_links(write_tree(tmp_path / "source", FILES), LINKS)


def test_mount_handles_fsspec_and_zarr_equal_the_local_tree(cluster, source, tmp_path):
    paths = [*LINKS, "latest/rate.txt", "latest/absent", "raw/../rate.txt", "raw/top/chain", "loop-a/name"]
    label = cluster.publish_directory(source).label
    outcome = Analysis(cluster, label, OBSERVER, tmp_path, arguments=["{data}", *paths]).finish()
    expected = subprocess.check_output([sys.executable, tmp_path / "analysis.py", source, *paths])
    assert json.loads(outcome.stdout) == json.loads(expected)


def test_overlay_changes_links_and_writes_through_them(cluster, source, tmp_path):
    script = """
        cd "$0" && echo 5 >> session-1/other.txt && echo new > latest/new.txt && mv chain session-1/moved
        rm data.bin && ln -sfn session-1 raw && touch -h loop-a
    """
    listing = 'cd "$0" && find . -printf "%p %y %l\\n" | sort && cat latest/*.txt raw/*.txt'
    label = cluster.publish_directory(source).label
    options = ["run", label, "--output-directory", tmp_path / "output", "--", "sh", "-ec"]
    subprocess.run(["sh", "-ec", script, source], check=True)
    expected = subprocess.check_output(["sh", "-c", listing, source], text=True)
    assert cluster.run_pinch(*options, script + listing, "{data}").stdout == expected
    assert cluster.run_pinch(*options, listing, "{data}").stdout == expected


def test_commands_keep_follow_and_compare_links(cluster, source, tmp_path):
    old = cluster.publish_directory(source)
    assert old.size == sum(map(len, FILES.values()))
    assert cluster.run_pinch("cat", f"{old.label}/raw/../rate.txt").stdout == "40"
    assert cluster.run_pinch("ls", old.label, "latest").stdout == "rate.txt\nraw/\n"
    assert cluster.run_pinch("ls", "-l", old.label, "chain").stdout.endswith(" chain -> data.bin\n")
    assert len(cluster.run_pinch("ls", "-R", old.label).stdout.splitlines()) == len(FILES | LINKS) + 3
    cluster.run_pinch("verify", old.label)
    cluster.run_pinch("verify", old.label, source)
    for _ in range(2):
        cluster.run_pinch("export", old.label, tmp_path / "copy")
        assert read_tree(tmp_path / "copy") == FILES | LINKS
    assert '"metadata": 0' in cluster.run_pinch("verify", "--json", old.label, tmp_path / "copy").stdout

    (source / "chain").unlink()
    (source / "chain").symlink_to("session-1")
    assert cluster.run_pinch("verify", old.label, source, check=False).stdout == "modified  chain\n"
    new = cluster.publish_directory(source, old.label.partition("@")[0])
    assert cluster.run_pinch("diff", old.label, new.label).stdout == "modified  chain\n"
    cluster.run_pinch("export", "--delete", new.label, tmp_path / "copy")
    assert read_tree(tmp_path / "copy") == read_tree(source)


def test_targets_are_made_relative_and_only_outside_content_is_copied(cluster, tmp_path):
    source = write_tree(tmp_path / "source", {"a/b/file": b"inside"})
    outside = write_tree(tmp_path / "outside", {"file": b"outside", "directory/file": b"nested"})
    write_links(tmp_path, {"alias": "source", "outside/return": "../source/a"})
    write_links(outside / "directory", {"same": "file", "up": "../file", "back": source / "a", "self": "."})
    links = {
        "absolute": source / "a/b",
        "a/aliased": tmp_path / "alias/a/b/file",
        "reentering": "../source/a",
        "parent": "absolute/..",
        "returning": outside / "return",
        "root": source,
        "external": outside / "directory",
        "through": "external/file",
        "absolute-through": source / "external/file",
        "beyond": "external/../file",
    }
    write_links(source, links)
    label = cluster.publish_directory(tmp_path / "alias").label
    cluster.run_pinch("verify", label, source)
    cluster.run_pinch("export", label, tmp_path / "copy")
    assert read_tree(tmp_path / "copy") == {
        "a/b/file": b"inside",
        "absolute": "a/b",
        "a/aliased": "b/file",
        "reentering": "a",
        "parent": "a",
        "returning": "a",
        "root": ".",
        "external/file": b"nested",
        "external/same": "file",
        "external/up": b"outside",
        "external/back": "../a",
        "external/self": ".",
        "through": "external/file",
        "absolute-through": "external/file",
        "beyond": b"outside",
    }


@pytest.mark.parametrize(
    "target", ["private", "private/key", "{source}/private/key", "alias/secret", "../return", ".git/config"]
)
def test_link_to_an_unpublished_path_is_refused(cluster, tmp_path, target):
    source = write_tree(tmp_path / "source", {"private/key": b"1", ".git/config": b"2", "public": b"3"})
    write_tree(tmp_path / "outside", {"secret": b"4"})
    write_links(tmp_path, {"return": "source/private/key"})
    write_links(source, {"alias": "../outside", "link": target.format(source=source)})
    with pytest.raises(UsageError, match=r"source/link: it is a symlink to .*, which is excluded"):
        cluster.publish_directory(source, exclude_patterns=["private", "alias/secret"])


def test_export_of_a_directory_has_no_link_that_leaves_it(cluster, tmp_path):
    files = {"sub/own": b"own", "shared/atlas": create_random_bytes(5000, 1), "shared/notes/text": b"text"}
    links = {
        "sub/inner": "own",
        "sub/reentering": "../sub/own",
        "sub/atlas": "../shared/atlas",
        "sub/common": "../shared",
        "shared/notes/atlas": "../atlas",
        "shared/own": "../sub/own",
        "current": "sub",
        "cyclic/parent": "..",
    }
    source = write_links(write_tree(tmp_path / "source", files), links)
    label = cluster.publish_directory(source).label
    for path in ("sub", "current"):
        cluster.run_pinch("export", f"{label}/{path}", tmp_path / "copy")
        assert read_tree(tmp_path / "copy") == {
            "own": b"own",
            "inner": "own",
            "reentering": "own",
            "atlas": files["shared/atlas"],
            "common/atlas": files["shared/atlas"],
            "common/notes/text": b"text",
            "common/notes/atlas": "../atlas",
            "common/own": "../own",
        }
        cluster.run_pinch("verify", f"{label}/{path}", tmp_path / "copy")
        cluster.run_pinch("verify", f"{label}/{path}", source / path)
        shutil.rmtree(tmp_path / "copy")
    cluster.run_pinch("export", f"{label}/current/inner", tmp_path / "copy")
    assert read_tree(tmp_path / "copy") == {"inner": b"own"}
    result = cluster.run_pinch("export", f"{label}/cyclic", tmp_path / "other", check=False)
    assert result.returncode == 2
    assert "'cyclic/parent'" in result.stderr
