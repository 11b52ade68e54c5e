"""Exports to random destinations, with kills, against a model: status 0 means an exact copy."""

import os
import shutil
import signal
import stat
import sys
import tempfile
from pathlib import Path

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from pinch.common.transport.status import ConflictError
from pinch.tools.publisher.bookkeeping import is_partial_file
from tests.support.exports import export_version
from tests.support.trees import create_random_bytes, write_tree

FIRST, SECOND = (create_random_bytes(5000, seed) for seed in (0, 1))
# Bytes are a file's content, text is a symlink's target, and None is a directory.
TREES = [
    {"a": None, "a/a": FIRST, "a/b": None, "a/b/c": b"1", "b": b"1", "c": "a/a"},
    {"a": None, "a/a": SECOND, "a/b": b"", "b": None, "b/a": None, "b/c": FIRST, "c": "b"},
    {"a": "b", "b": b"2"},
]
CHANGING_EVENTS = {"os.chmod", "os.mkdir", "os.remove", "os.rename", "os.rmdir", "os.symlink", "os.utime"}

paths = st.lists(st.sampled_from("abck"), min_size=1, max_size=3).map("/".join)
contents = st.sampled_from([None, b"", b"1", b"2", FIRST, SECOND, "b", "../outside", "../../outside"])
versions = st.integers(0, len(TREES) - 1)
kill_indexes = st.none() | st.integers(0, 30)
exports = st.tuples(versions, st.booleans(), st.sets(st.sampled_from("ck")), kill_indexes)


@pytest.fixture(scope="module")
def published(cluster, tmp_path_factory):
    """The label and the source of each of TREES. The second has read-only directories."""
    sources = [tmp_path_factory.mktemp("source") for _ in TREES]
    for source, tree in zip(sources, TREES, strict=True):
        write_entries(source, tree.items())
    for path in ("", "b"):
        (sources[1] / path).chmod(0o555)
    return [(cluster.publish_directory(source).label, source) for source in sources]


def write_entries(root, entries):
    for name, content in entries:
        for parent in reversed(Path(name).parents):
            if (root / parent).is_symlink() or (root / parent).is_file():
                (root / parent).unlink()
            (root / parent).mkdir(exist_ok=True)
        if (path := root / name).is_dir() and not path.is_symlink():
            shutil.rmtree(path)
        path.unlink(missing_ok=True)
        if isinstance(content, str):
            path.symlink_to(content)
        else:
            write_tree(root, {name: content})


def read_entries(root):
    """Return the content, mode and mtime of `root` and of each path in it, without following symlinks."""

    def describe_path(path):
        status = path.lstat()
        read_content = {stat.S_IFLNK: os.readlink, stat.S_IFREG: Path.read_bytes}.get(
            stat.S_IFMT(status.st_mode), lambda path: None
        )
        return read_content(path), status.st_mode, status.st_mtime_ns

    children = (Path(parent, name) for parent, *names in os.walk(root) for name in names[0] + names[1])
    found_paths = [root, *children] if root.exists() else []
    return {str(path.relative_to(root)): describe_path(path) for path in found_paths}


def run_export(cluster, label, destination, deletes, exclude, kill_index):
    """Return the exit status of a child that SIGKILL ends before its change with that index."""
    if pid := os.fork():
        return os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
    status, change_count = 2, 0

    def count_change(event, arguments):
        nonlocal change_count
        if event in CHANGING_EVENTS or (event == "open" and arguments[2] & os.O_CREAT):
            if change_count == kill_index:
                os.kill(os.getpid(), signal.SIGKILL)
            change_count += 1

    try:
        sys.addaudithook(count_change)
        export_version(cluster, label, destination, deletes=deletes, exclude=exclude)
        status = 0
    except ConflictError:
        status = 1
    except BaseException:
        sys.excepthook(*sys.exc_info())
    finally:
        os._exit(status)


def check_export(cluster, published, destination, index, deletes, exclude, kill_index):
    """Compare one export with the model, and return its status."""
    label, source = published[index]

    def select_entries(entries, is_excluded):
        return {
            path: entry
            for path, entry in entries.items()
            if exclude.isdisjoint(path.split("/")) != is_excluded and not is_partial_file(path.encode())
        }

    before, expected = read_entries(destination), select_entries(read_entries(source), False)
    excluded = select_entries(before, True)
    holders = {str(parent) for path in excluded for parent in Path(path).parents} - excluded.keys()
    conflicts = {
        path
        for path, entry in select_entries(before, False).items()
        if (entry[0] != expected[path][0] if path in expected else path not in holders)
    }
    is_refused = conflicts and (not deletes or conflicts & holders)
    status = run_export(cluster, label, destination, deletes, exclude, None if is_refused else kill_index)
    after = read_entries(destination)
    assert select_entries(after, True) == excluded
    if is_refused:
        assert (status, after) == (1, before)
    elif status == 0:
        assert {path: after.pop(path, None) for path in expected} == expected
        assert after.keys() == (excluded.keys() | holders) - expected.keys()
    else:
        assert status == -signal.SIGKILL
        files = {path: entry[0] for path, entry in select_entries(after, False).items() if entry[0]}
        assert any(
            all(path in tree and tree[path][0] == content for path, content in files.items())
            for tree in (before, expected)
        ), "the destination has files of two versions"
    return status


@settings(
    max_examples=60, deadline=None, derandomize=True, database=None, suppress_health_check=list(HealthCheck)
)
@given(
    initial_index=st.none() | versions,
    edits=st.lists(st.tuples(paths, contents), max_size=3),
    steps=st.lists(exports, min_size=1, max_size=3),
)
def test_export_agrees_with_the_model(cluster, published, tmp_path, initial_index, edits, steps):
    directory = Path(tempfile.mkdtemp(dir=tmp_path))
    outside = read_entries(write_tree(directory / "outside", {"a": b"mine", "b/c": b"mine"}))
    destination = directory / "copy"
    write_entries(destination, [*({} if initial_index is None else TREES[initial_index]).items(), *edits])
    for *arguments, kill_index in steps:
        status = check_export(cluster, published, destination, *arguments, kill_index)
    if status == -signal.SIGKILL:
        assert check_export(cluster, published, destination, *arguments, None) == 0
    assert read_entries(directory / "outside") == outside


@pytest.mark.parametrize(("initial_index", "index"), [(None, 1), (0, 1), (1, 0)])
def test_rerun_finishes_an_export_that_is_killed_at_any_change(
    cluster, published, tmp_path, initial_index, index
):
    """That includes the mode of a read-only destination."""
    status, kill_index = -signal.SIGKILL, 0
    while status:
        destination = tmp_path / str(kill_index)
        if initial_index is not None:
            shutil.copytree(published[initial_index][1], destination, symlinks=True)
        arguments = cluster, published, destination, index, initial_index is not None, set()
        status = check_export(*arguments, kill_index)
        assert check_export(*arguments, None) == 0
        kill_index += 1
    assert kill_index > 15
