"""`pinch publish --base`, and republishing without reading."""

import contextlib
import json
import mmap
import os
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from pinch.common.errors import UsageError
from pinch.common.system.linux import get_file_system_type
from pinch.model.digest import CHUNK_BYTES
from pinch.tools.publisher import source
from pinch.tools.publisher.derivation import Derivation
from pinch.tools.publisher.publish import publish_directory
from tests.support.cluster import call_at_step, create_dataset_name
from tests.support.trees import create_random_bytes, write_tree

BASE_FILES = {"README": b"study", "sub-01/raw.bin": create_random_bytes(70_000, 0), "sub-01/notes": b"awake"}


@pytest.fixture
def name(cluster):
    return cluster.publish_files(BASE_FILES).dataset_name


def test_append_adds_the_source_to_the_base(cluster, name, tmp_path):
    data = create_random_bytes(CHUNK_BYTES + 1, 1)
    write_tree(tmp_path, {"raw.bin": data, "names.csv": b"private"})
    (tmp_path / "link").symlink_to("raw.bin")
    arguments = ["publish", tmp_path, name, "--base", name, "--into", "sub-02/ses-1/", "--json"]
    arguments += ["--exclude", "sub-*/names.csv"]
    result = json.loads(cluster.run_pinch(*arguments).stdout)
    expected = BASE_FILES | {"sub-02/ses-1/raw.bin": data}
    assert (result["version"], result["file_count"]) == (f"{name}@2", 5)
    assert result["size"] == sum(map(len, expected.values()))
    assert (result["changes"]["added_count"], result["changes"]["removed_count"]) == (2, 0)
    assert cluster.read_files(name) == expected | {"sub-02/ses-1/link": b"raw.bin"}
    assert not json.loads(cluster.run_pinch(*arguments).stdout)["is_new"]
    cluster.run_pinch("delete", f"{name}@1")
    cluster.run_pinch("gc", name)
    cluster.run_pinch("verify", name)


def test_paths_are_replaced_and_removed_on_request(cluster, name, tmp_path):
    write_tree(tmp_path, {"notes": b"sleep"})
    arguments = ["publish", tmp_path, name, "--base", name, "--into", "sub-01"]
    assert "conflict at 'sub-01/notes'" in cluster.run_pinch(*arguments, check=False).stderr
    cluster.run_pinch(*arguments, "--overwrite")
    assert cluster.read_files(name) == BASE_FILES | {"sub-01/notes": b"sleep"}
    cluster.run_pinch(*arguments, "--remove", "sub-01")
    assert cluster.read_files(name) == {"README": b"study", "sub-01/notes": b"sleep"}
    assert "1 removed" in cluster.run_pinch("publish", name, "--base", name, "--remove", "README").stderr
    assert cluster.read_files(name) == {"sub-01/notes": b"sleep"}
    cluster.run_pinch("tag", f"{name}@1", "first")
    cluster.run_pinch("publish", tmp_path, name, "--base", f"{name}@first")
    assert cluster.read_files(name) == BASE_FILES | {"notes": b"sleep"}
    bases = [version["base"] for version in json.loads(cluster.run_pinch("versions", name, "--json").stdout)]
    assert bases == [None, *(f"{name}@{number}" for number in (1, 2, 3, 1))]


def test_invalid_appends_are_refused(cluster, name, tmp_path):
    write_tree(tmp_path, {"sub-01": b"a file"})
    for options, message in [
        (["--base", name], "conflict at 'sub-01'"),
        (["--base", name, "--into", "README/a", "--overwrite"], "conflict at 'README'"),
        (["--base", name, "--into", "../a"], "invalid --into"),
        (["--base", name, "--into", "a/" * 2047], "more than 4095 bytes"),
        (["--base", name, "--remove", "sub-1"], "cannot remove 'sub-1'"),
        (["--base", name, "--remove", "/"], "root directory"),
        (["--base", f"{name}@7"], "does not exist"),
        (["--base", "other"], "--base must be a version of"),
        (["--into", "a"], "need a base"),
    ]:
        result = cluster.run_pinch("publish", tmp_path, name, *options, check=False)
        assert result.returncode == 2 and message in result.stderr, result.stderr
    assert len(cluster.list_versions(name)) == 1


def test_concurrent_appends_all_succeed_except_on_one_path(cluster, name, tmp_path):
    paths = [f"sub-02/rig-{index}" for index in range(6)] + ["sub-02/same"] * 2
    contents = [create_random_bytes(5000, index) for index in range(len(paths))]

    def append_file(index):
        directory = write_tree(tmp_path / str(index), {paths[index]: contents[index]})
        return cluster.run_pinch("publish", directory, name, "--base", name, check=False)

    with ThreadPoolExecutor(len(paths)) as pool:
        results = list(pool.map(append_file, range(len(paths))))
    [failure] = [result for result in results if result.returncode]
    assert "conflict at 'sub-02/same'" in failure.stderr
    added = {paths[index]: contents[index] for index, result in enumerate(results) if result is not failure}
    assert cluster.read_files(name) == BASE_FILES | added


@pytest.mark.parametrize(
    ("derivation", "message"),
    [
        (Derivation(overwrites=True), "conflict at 'sub-01/new': another publish"),
        (Derivation(directory=b"a", removed_paths=frozenset([b"sub-01"])), "conflict at 'sub-01/new'"),
        (Derivation(base="1", directory=b"a"), "was published meanwhile"),
    ],
)
def test_concurrent_change_is_never_discarded(cluster, name, tmp_path, derivation, message):
    own, other = (write_tree(tmp_path / text, {"sub-01/new": text.encode()}) for text in ("own", "other"))
    callback = call_at_step("committing", lambda: cluster.run_pinch("publish", other, name, "--base", name))
    with pytest.raises(UsageError, match=message):
        publish_directory(cluster.config, own, name, derivation=derivation, report_progress=callback)
    assert cluster.read_files(name) == BASE_FILES | {"sub-01/new": b"other"}


@pytest.mark.parametrize(
    "step",
    [
        "uploading",
        "saving the manifest",
        "confirming replicas",
        "comparing with the latest version",
        "committing",
    ],
)
def test_base_that_is_deleted_and_collected_meanwhile_is_not_inherited(cluster, name, tmp_path, step):
    cluster.publish_files(BASE_FILES | {"deleted.bin": create_random_bytes(5000, 9)}, name)

    def delete_base():
        cluster.run_pinch("delete", f"{name}@2")
        cluster.run_pinch("gc", name, "--force")

    files = {"new.bin": create_random_bytes(5000, 1)}
    callback = call_at_step(step, delete_base)
    publish_directory(
        cluster.config, write_tree(tmp_path, files), name, derivation=Derivation(), report_progress=callback
    )
    assert cluster.read_files(name) == BASE_FILES | files


@pytest.mark.parametrize("path", ["new", "README"])
def test_overwrite_continues_after_its_first_base_is_collected(cluster, name, tmp_path, path):
    def collect_base():
        other = write_tree(tmp_path / "other", {"README": b"other"})
        cluster.run_pinch("publish", other, name, "--base", name, "--overwrite")
        cluster.run_pinch("delete", f"{name}@1")
        cluster.run_pinch("gc", name, "--force")

    options = {"derivation": Derivation(overwrites=True)}
    with (
        pytest.raises(UsageError, match="conflict at 'README'")
        if path == "README"
        else contextlib.nullcontext()
    ):
        callback = call_at_step("saving the manifest", collect_base)
        publish_directory(
            cluster.config,
            write_tree(tmp_path / "source", {path: b"1"}),
            name,
            report_progress=callback,
            **options,
        )
    assert cluster.read_files(name) == BASE_FILES | {path: b"1"} | {"README": b"other"}


@pytest.fixture
def tracked_directory(monkeypatch):
    """/tmp may be a tmpfs. In a container, /var/tmp is on overlayfs, whose ctime suffices without mmap."""
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        with open(write_tree(Path(directory), BASE_FILES) / "README") as file:
            monkeypatch.setattr(source, "PERSISTENT_CTIME_TYPES", {get_file_system_type(file.fileno())})
        yield Path(directory)


def test_republish_reads_only_changed_files(cluster, tracked_directory):
    name, path = create_dataset_name(), tracked_directory / "sub-01/notes"
    assert publish_directory(cluster.config, tracked_directory, name).read_bytes == 70_010
    result = publish_directory(cluster.config, tracked_directory, name)
    assert (result.read_bytes, result.is_new) == (0, False)
    status = path.stat()
    path.write_bytes(b"sleep")
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    assert publish_directory(cluster.config, tracked_directory, name).read_bytes == 5
    other = publish_directory(cluster.config, tracked_directory, create_dataset_name())
    for label in (name, other.version.label):
        assert cluster.read_files(label) == BASE_FILES | {"sub-01/notes": b"sleep"}


def test_republish_sees_a_write_through_an_existing_mapping(cluster, tmp_path):
    name = create_dataset_name()
    with open(write_tree(tmp_path, BASE_FILES) / "sub-01/raw.bin", "r+b") as file:
        mapping = mmap.mmap(file.fileno(), 0)
    with mapping:
        for content in (b"first", b"other"):  # The second write to the page changes no ctime.
            mapping[:5] = content
            publish_directory(cluster.config, tmp_path, name)
            assert cluster.read_files(name)["sub-01/raw.bin"][:5] == content
