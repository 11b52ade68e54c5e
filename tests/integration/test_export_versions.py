"""An export to a directory that has another version."""

import errno
import json
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import msgspec
import pytest

from pinch.common.errors import AuthorizationError, PinchError
from pinch.common.system import synchronizer
from pinch.common.transport.tokens import Claims, TokenSigner
from pinch.model.digest import CHUNK_BYTES, create_chunk_reference
from pinch.tools.cluster.administration import call_cluster
from pinch.tools.datasets import destination, export, history, leftovers
from pinch.tools.datasets.fetcher import open_fetcher
from pinch.tools.datasets.tree import VersionTree
from pinch.tools.publisher import batches
from tests.support.cluster import PINCH_COMMAND, create_dataset_name
from tests.support.exports import describe_tree, export_version
from tests.support.trees import create_random_bytes, create_random_files, write_tree

OLD_FILES = {
    "same": b"1",
    "a/changed": b"old",
    "a/large": create_random_bytes(2 * CHUNK_BYTES, 0),
    "a/removed": create_random_bytes(5000, 1),
    "b/changed": b"old",
    "gone/deep/file": b"old",
    "gone/empty": None,
    "becomes-file/file": b"old",
    "becomes-directory": b"old",
}
NEW_FILES = {
    "same": b"1",
    "a/changed": b"new",
    "a/large": create_random_bytes(2 * CHUNK_BYTES, 2),
    "b/changed": b"new",
    "added/deep/file": b"new",
    "becomes-file": b"new",
    "becomes-directory/file": b"new",
}


def read_files(directory):
    paths = (path for path in directory.rglob("*") if path.is_file() and path.suffix != ".partial")
    return {str(path.relative_to(directory)): path.read_bytes() for path in paths}


@pytest.fixture(scope="module")
def sources(tmp_path_factory):
    old, new = (write_tree(tmp_path_factory.mktemp("source"), files) for files in (OLD_FILES, NEW_FILES))
    (old / "link").symlink_to("gone")
    (new / "link").symlink_to("added")
    return old, new


@pytest.fixture(scope="module")
def name(cluster, sources):
    name = create_dataset_name()
    for source in sources:
        cluster.publish_directory(source, name)
    return name


@pytest.fixture
def copy(sources, tmp_path):
    """A copy of the first version, without the record of an export."""
    return shutil.copytree(sources[0], tmp_path / "copy", symlinks=True)


def assert_refused(cluster, directory, message, *arguments):
    before = describe_tree(directory)
    result = cluster.run_pinch("export", *arguments, check=False)
    assert (result.returncode, message in result.stderr) == (1, True), result.stderr
    assert describe_tree(directory) == before


def test_overwrite_replaces_a_version_in_both_directions(cluster, name, sources, copy):
    for number in (2, 1):
        cluster.run_pinch("export", f"{name}@{number}", copy, "--overwrite")
        assert describe_tree(copy) == describe_tree(sources[number - 1])


def test_user_files_are_removed_only_with_delete(cluster, name, sources, copy):
    user_files = {"notes": b"mine", "a/notes": b"mine", "gone/deep/notes": b"mine"}
    write_tree(copy, user_files)
    report = json.loads(cluster.run_pinch("export", name, copy, "--overwrite", "--json").stdout)
    assert sorted(report["kept_paths"]) == sorted(str(copy / path) for path in user_files)
    assert read_files(copy) == NEW_FILES | user_files

    write_tree(copy, {".git/config": b"mine"})
    cluster.run_pinch("export", name, copy, "--delete", "--exclude", "a/notes")
    assert read_files(copy) == NEW_FILES | {".git/config": b"mine", "a/notes": b"mine"}


def test_edited_file_of_the_old_version_needs_a_choice(cluster, name, copy):
    status = (copy / "gone/deep/file").stat()
    (copy / "gone/deep/file").write_bytes(b"own")
    os.utime(copy / "gone/deep/file", ns=(status.st_atime_ns, status.st_mtime_ns))
    assert_refused(cluster, copy, "are edited files of other versions", name, copy, "--overwrite")
    cluster.run_pinch("export", name, copy, "--overwrite", "--keep-extra")
    assert read_files(copy) == NEW_FILES | {"gone/deep/file": b"own"}


def test_directory_with_a_user_file_is_not_replaced_by_a_file(cluster, name, copy):
    write_tree(copy, {"becomes-file/notes": b"mine"})
    assert_refused(cluster, copy, "are directories", name, copy, "--overwrite", "--keep-extra")


def test_version_that_only_removes_files_needs_overwrite(cluster, tmp_path):
    name = cluster.publish_files({"a": b"1", "b": b"2"}).dataset_name
    for files in ({"a": b"1", "b": b"3"}, {"a": b"1"}):
        cluster.publish_files(files, name)
    cluster.run_pinch("export", f"{name}@1", tmp_path)
    assert_refused(cluster, tmp_path, "pass --overwrite to remove them", name, tmp_path)
    cluster.run_pinch("export", name, tmp_path, "--overwrite")
    assert read_files(tmp_path) == {"a": b"1"}


def test_subset_is_not_exported_into_a_copy_of_another_version(cluster, name, copy):
    for arguments in (
        [name, copy, "--exclude=b"],
        [name, copy, "--exclude=removed"],
        [f"{name}/a", copy / "a"],
        [f"{name}/added", copy / "added"],
        [f"{name}/a/changed", copy / "a"],
    ):
        before = read_files(copy)
        result = cluster.run_pinch("export", *arguments, "--overwrite", check=False)
        assert (result.returncode, "outside this export" in result.stderr) == (1, True), result.stderr
        assert (read_files(copy), (copy / "added").exists()) == (before, False)
    cluster.run_pinch("export", f"{name}/b", copy / "b", "--overwrite", "--keep-extra")
    assert (copy / "b/changed").read_bytes() == b"new"


def test_subsets_of_one_version_share_a_directory(cluster, name, tmp_path):
    write_tree(tmp_path, {"notes": b"mine"})
    for path, directory in (("a", "a"), ("b", "b"), ("same", ".")):
        cluster.run_pinch("export", f"{name}/{path}", tmp_path / directory)
    cluster.run_pinch("export", name, tmp_path, "--exclude=b")
    assert read_files(tmp_path) == NEW_FILES | {"notes": b"mine"}


@pytest.mark.parametrize(
    "origin", ["deleted version", "deleted version, no record", "dataset", "directory", "symlink"]
)
def test_files_of_an_unknown_origin_need_a_choice(cluster, tmp_path, origin):
    source = write_tree(tmp_path / "source", {"x/a": b"1", "x/old": b"2", "y/a": b"1"})
    (source / "latest").symlink_to("x")
    name, copy = cluster.publish_directory(source).dataset_name, tmp_path / "copy"
    cluster.run_pinch("export", f"{name}/{'latest' if origin == 'symlink' else 'x'}", copy)
    (source / "x/old").unlink()
    name = cluster.publish_directory(source, None if origin == "dataset" else name).dataset_name
    if origin.startswith("deleted"):
        cluster.run_pinch("delete", f"{name}@1")
    if origin.endswith("no record"):
        copy = write_tree(tmp_path / "plain", read_files(copy))
    location = f"{name}/{ {'directory': 'y', 'symlink': 'latest'}.get(origin, 'x') }"
    assert_refused(cluster, copy, "may be from an earlier export", location, copy, "--overwrite")
    cluster.run_pinch("export", location, copy, "--delete")
    assert read_files(copy) == {"a": b"1"}


def test_delete_does_not_follow_a_symlink(cluster, name, tmp_path):
    outside = write_tree(tmp_path / "outside", {"deep/notes": b"mine"})
    copy = write_tree(tmp_path / "copy", {})
    for path in ("added", "other"):
        (copy / path).symlink_to(outside)
    cluster.run_pinch("export", name, copy, "--overwrite", "--delete")
    assert (read_files(outside), read_files(copy)) == ({"deep/notes": b"mine"}, NEW_FILES)


def interrupt_download(step, done_bytes, total_bytes):
    if step == "downloading" and done_bytes >= CHUNK_BYTES:
        raise KeyError


@pytest.mark.parametrize("resumed_number", [1, 2])
@pytest.mark.parametrize("step", ["first download", "download", "rename"])
def test_interrupted_export_has_one_version_and_resumes_with_either(
    cluster, name, sources, copy, monkeypatch, step, resumed_number
):
    monkeypatch.setattr(batches, "BATCH_BYTES", CHUNK_BYTES)
    finish_file = export._finish_file

    def interrupt_rename(download):
        finish_file(download)
        if download.piece.path == b"a/changed":
            raise KeyError

    if step == "first download":
        shutil.rmtree(copy)
    if step == "rename":
        monkeypatch.setattr(export, "_finish_file", interrupt_rename)
    report_progress = (lambda *_: None) if step == "rename" else interrupt_download
    with pytest.raises(KeyError):
        export_version(cluster, name, copy, report_progress=report_progress, overwrites=True)
    if step == "download":
        assert read_files(copy) == read_files(sources[0])
    else:
        assert read_files(copy).items() < NEW_FILES.items()
    for source in (copy, copy / "a"):
        with pytest.raises(PinchError, match="an export that has not finished"):
            cluster.publish_directory(source)

    cluster.run_pinch("export", f"{name}@{resumed_number}", copy, "--overwrite")
    assert describe_tree(copy) == describe_tree(sources[resumed_number - 1])


def test_file_that_is_edited_during_the_export_is_not_removed(cluster, name, copy):
    def edit_file(step, *_):
        if step == "downloading":
            (copy / "a/removed").write_bytes(b"mine")

    with pytest.raises(PinchError, match="changed during the export"):
        export_version(cluster, name, copy, report_progress=edit_file, overwrites=True)
    assert (copy / "a/removed").read_bytes() == b"mine"


def test_exports_to_nested_directories_exclude_each_other(cluster, name, tmp_path):
    results = {}

    def export_again(step, *_):
        if step == "downloading" and not results:
            for path in ("outer/copy", "outer/copy/a", "outer", "outer/other"):
                result = cluster.run_pinch("export", f"{name}@1/b", tmp_path / path, check=False)
                results[path] = result.returncode

    export_version(cluster, name, tmp_path / "outer/copy", report_progress=export_again)
    assert results == {"outer/copy": 2, "outer/copy/a": 2, "outer": 2, "outer/other": 0}
    assert read_files(tmp_path / "outer/copy") == NEW_FILES


def test_refused_export_creates_nothing_in_a_running_one(cluster, name, sources, copy):
    results = []

    def export_again(step, *_):
        if step == "downloading" and not results:
            results.append(cluster.run_pinch("export", f"{name}/added", copy / "added/deep", check=False))

    export_version(cluster, name, copy, report_progress=export_again, overwrites=True)
    assert (results[0].returncode, describe_tree(copy)) == (2, describe_tree(sources[1]))


def test_file_that_is_edited_just_after_it_was_hashed_is_not_removed(cluster, name, copy, monkeypatch):
    find_equal_files = history.find_equal_files

    async def edit_after_hashing(*arguments):
        paths = await find_equal_files(*arguments)
        (copy / "gone/deep/file").write_bytes(b"mine")
        return paths

    monkeypatch.setattr(history, "find_equal_files", edit_after_hashing)
    with pytest.raises(PinchError, match="are edited files"):
        export_version(cluster, name, copy, overwrites=True)
    assert (copy / "gone/deep/file").read_bytes() == b"mine"


def test_delete_spares_a_repository_that_the_version_has(cluster, tmp_path):
    files = {"data": b"1", "code/.git/objects/a/first": b"1"}
    name = cluster.publish_files(files, includes_git=True).dataset_name
    commits = {"code/.git/objects/a/second": b"2", "code/.git/refs/branch": b"3"}
    write_tree(tmp_path, files | commits | {"code/scratch": b""})
    cluster.run_pinch("export", name, tmp_path, "--delete", "--overwrite")
    assert read_files(tmp_path) == files | commits


@pytest.mark.parametrize(
    "exports",
    [
        [("@2", ""), ("@1/x", "x")],
        [("@2/x", "x"), ("@1", "")],
        [("@1", ""), ("@2/x", "x"), ("@1", "")],
        [("@1/x", "x"), ("@2", ""), ("@1/x", "x")],
        [("@1/y", ""), ("@1/x", "")],
        [("@1/linked", ""), ("@3/linked", "")],
    ],
)
def test_chunks_of_an_earlier_export_are_not_taken_for_the_users(cluster, tmp_path, exports):
    files = {"x/array/0": b"1", "y/array/0": b"2", "y/array/1": b"2", "linked/notes": b""}
    source, copy = write_tree(tmp_path / "source", files), tmp_path / "copy"
    (source / "linked/array").symlink_to("../y/array")
    name = cluster.publish_directory(source).dataset_name
    cluster.publish_directory(write_tree(source, {"x/array/1": b"3"}), name)
    *earlier_exports, (location, directory) = exports
    for earlier_location, earlier_directory in earlier_exports:
        cluster.run_pinch("export", name + earlier_location, copy / earlier_directory, "--overwrite")
    if location.startswith("@3"):
        (source / "linked/array").unlink()
        cluster.publish_directory(write_tree(source, {"linked/array/0": b"4"}), name)
    else:
        cluster.run_pinch("delete", f"{name}@2")
    arguments = [name + location, copy / directory, "--overwrite"]
    assert_refused(cluster, copy, "may be from an earlier export", *arguments)


def test_deleted_latest_version_is_recognized_by_its_content(cluster, tmp_path):
    name = cluster.publish_files({"x/0": b"1", "y/0": b"1"}).dataset_name
    files = {"x/0": b"2", "x/1": b"2", "y/0": b"2"}
    cluster.run_pinch("export", cluster.publish_files(files, name).label, copy := tmp_path / "copy")
    cluster.run_pinch("delete", f"{name}@2")
    plain = write_tree(tmp_path / "plain", files)
    assert_refused(cluster, plain, "may be from an earlier export", name, plain, "--overwrite")
    assert_refused(cluster, copy, "outside this export", f"{name}/y", copy / "y", "--overwrite")
    assert_refused(cluster, copy, "outside this export", name, copy, "--overwrite", "--exclude", "x")


def test_own_files_are_kept_in_an_export_below_another_datasets(cluster, name, tmp_path):
    cluster.run_pinch("export", cluster.publish_files({"other": b""}).label, tmp_path)
    cluster.run_pinch("export", f"{name}@1", copy := tmp_path / "copy")
    write_tree(copy, {"a/notes": b"mine"})
    cluster.run_pinch("export", name, copy, "--overwrite")
    assert read_files(copy) == NEW_FILES | {"a/notes": b"mine"}


@pytest.mark.parametrize("outer_path", ["data/other", "data/copy/a/outer"])
def test_outer_export_matters_only_if_it_has_the_inner_directory(cluster, name, tmp_path, outer_path):
    outer_name = cluster.publish_files({"other": b""}).dataset_name
    cluster.run_pinch("export", outer_name, tmp_path)
    cluster.run_pinch("export", name, copy := tmp_path / "data/copy")
    write_tree(copy, {"a/notes": b"mine"})
    cluster.publish_files({"other": b"", outer_path: b""}, outer_name)
    cluster.run_pinch("export", outer_name, tmp_path, "--overwrite", "--keep-extra")
    if outer_path == "data/other":
        cluster.run_pinch("export", name, copy)
    else:
        assert_refused(cluster, copy, "may be from an earlier export", name, copy, "--overwrite")


def test_keep_extra_does_not_make_another_datasets_files_the_users(cluster, tmp_path):
    cluster.run_pinch("export", cluster.publish_files({"array/0": b"7", "array/1": b"7"}).label, tmp_path)
    name = cluster.publish_files({"raw": b""}).dataset_name
    cluster.run_pinch("export", name, tmp_path, "--keep-extra")
    cluster.publish_files({"raw": b"", "array/0": b"1"}, name)
    assert_refused(cluster, tmp_path, "may be from an earlier export", name, tmp_path, "--overwrite")
    cluster.run_pinch("export", name, tmp_path, "--overwrite", "--delete")
    write_tree(tmp_path, {"notes": b"mine"})
    cluster.run_pinch("export", name, tmp_path)


@pytest.mark.parametrize("kind", ["unchanged", "edited", "excluded"])
def test_kept_file_of_a_version_that_is_deleted_later_needs_a_choice(cluster, tmp_path, kind):
    name = cluster.publish_files({"array/0": b"1", "array/1": b"1"}).dataset_name
    cluster.run_pinch("export", name, tmp_path)
    if kind == "edited":
        write_tree(tmp_path, {"array/1": b"2"})
    cluster.publish_files({"array/0": b"1"}, name)
    cluster.run_pinch("export", name, tmp_path, "--keep-extra", *["--exclude=array/1"] * (kind == "excluded"))
    cluster.run_pinch("delete", f"{name}@1")
    assert_refused(cluster, tmp_path, "may be from an earlier export", name, tmp_path, "--overwrite")


def test_own_files_need_no_choice_once_the_kept_files_are_removed(cluster, tmp_path):
    name = cluster.publish_files({"a": b"1", "b": b"1"}).dataset_name
    cluster.run_pinch("export", name, write_tree(tmp_path, {"notes": b"mine"}))
    cluster.publish_files({"a": b"1"}, name)
    for option in ("--keep-extra", "--overwrite"):
        cluster.run_pinch("export", name, tmp_path, option)
    cluster.run_pinch("delete", f"{name}@1")
    cluster.run_pinch("export", name, tmp_path)
    assert read_files(tmp_path) == {"a": b"1", "notes": b"mine"}


@pytest.mark.parametrize("option", ["--delete", "--keep-extra"])
def test_outer_export_supersedes_the_inner_record(cluster, tmp_path, option):
    name = cluster.publish_files({"x/a": b"1", "x/old": b"1"}).dataset_name
    cluster.run_pinch("export", f"{name}/x", tmp_path / "x")
    cluster.publish_files({"x/a": b"1"}, name)
    cluster.run_pinch("export", name, tmp_path, option)
    assert (tmp_path / "x/old").exists() == (option == "--keep-extra")
    cluster.run_pinch("delete", f"{name}@1")
    write_tree(tmp_path, {"x/notes": b"mine"})
    if option == "--keep-extra":
        assert_refused(cluster, tmp_path, "may be from an earlier export", name, tmp_path)
    else:
        cluster.run_pinch("export", name, tmp_path)
        assert read_files(tmp_path) == {"x/a": b"1", "x/notes": b"mine"}


@pytest.mark.parametrize("is_deleted_version", [False, True])
def test_export_of_a_single_file_is_not_taken_for_the_users(cluster, tmp_path, is_deleted_version):
    version = cluster.publish_files({"array/0": b"1"})
    cluster.run_pinch("export", version.label, tmp_path)
    name = version.dataset_name if is_deleted_version else create_dataset_name()
    other = cluster.publish_directory(
        write_tree(tmp_path.with_name(name), {"array/0": b"1", "array/1": b"7"}), name
    )
    cluster.run_pinch("export", f"{other.label}/array/1", tmp_path / "array")
    if is_deleted_version:
        cluster.run_pinch("delete", other.label)
    assert_refused(cluster, tmp_path, "may be from an earlier export", version.label, tmp_path)
    cluster.run_pinch("export", version.label, tmp_path, "--delete")
    assert read_files(tmp_path) == {"array/0": b"1"}


@pytest.mark.parametrize(
    "content",
    [
        b"1",
        pytest.param(
            b"7",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="nothing shows who wrote the extra file"
            ),
        ),
    ],
)
def test_copy_without_a_record_is_not_mixed_with_another_dataset(cluster, tmp_path, content):
    cluster.run_pinch("export", cluster.publish_files({"0": b"7", "1": b"7"}).label, tmp_path / "first")
    copy = write_tree(tmp_path / "copy", read_files(tmp_path / "first"))
    label = cluster.publish_files({"0": content}).label
    result = cluster.run_pinch("export", label, copy, "--overwrite", check=False)
    assert result.returncode == 1 or read_files(copy) == {"0": content}


@pytest.mark.parametrize("mode", [0o775, 0o755, 0o1775])
def test_another_users_copy_is_updated_or_left_whole(cluster, tmp_path, mode):
    source, copy, name = tmp_path / "source", tmp_path / "copy", create_dataset_name()
    for content in (b"1", b"2"):
        write_tree(source, {"a/changed": content, "b/changed": content, "a/touched": b""})
        (source / "a").chmod(0o775)
        (source / "b").chmod(mode)
        cluster.publish_directory(source, name)
    cluster.run_pinch("export", f"{name}@1", copy)
    copy.chmod(0o775)
    subprocess.run(["chown", "-R", f"4001:{os.getegid()}", copy], check=True)
    before = read_files(copy)
    command = ["setpriv", "--bounding-set=-fowner,-dac_override,-chown", *PINCH_COMMAND]
    result = subprocess.run([*command, "export", name, copy, "--overwrite"], env=cluster.environment)
    assert (result.returncode, read_files(copy)) == (
        (0, read_files(source)) if mode == 0o775 else (1, before)
    )


def test_resumed_data_is_written_again_after_a_failed_sync(cluster, tmp_path, monkeypatch):
    def fail_sync(path):
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    label = cluster.publish_files({"a": create_random_bytes(5000, 0)}).label
    monkeypatch.setattr(synchronizer, "sync_path", fail_sync)
    with pytest.raises(PinchError, match="Input/output error"):
        export_version(cluster, label, tmp_path)
    [partial_path] = set(tmp_path.iterdir()) - {tmp_path / ".pinch-export.partial"}
    os.utime(partial_path, (0, 0))
    synced_mtimes = {}
    monkeypatch.setattr(
        synchronizer, "sync_path", lambda path: synced_mtimes.update({path: os.stat(path).st_mtime})
    )
    assert export_version(cluster, label, tmp_path).downloaded_bytes == 0
    assert synced_mtimes[str(partial_path)] > 0


@pytest.mark.parametrize("size", [None, 0, 3000, 9000, CHUNK_BYTES + 1])  # None stands for equal content.
@pytest.mark.parametrize("is_present", [False, True])
def test_export_of_one_file_leaves_no_partial_file_of_another_version(
    cluster, tmp_path, monkeypatch, size, is_present
):
    def interrupt_rename(download):
        raise KeyError

    data = create_random_bytes(5000, 0)
    version = cluster.publish_files({"a": data})
    monkeypatch.setattr(export, "_finish_file", interrupt_rename)
    with pytest.raises(KeyError):
        export_version(cluster, version.label, tmp_path, path=b"a")
    assert list(tmp_path.glob(".pinch-*.partial"))
    data = data if size is None else create_random_bytes(size, 1)
    cluster.publish_files({"a": data, "b": bytes(10_000)}, version.dataset_name)
    if is_present:
        (tmp_path / "a").write_bytes(data)
    cluster.run_pinch("export", f"{version.dataset_name}/a", tmp_path)
    assert {path.name: path.read_bytes() for path in tmp_path.iterdir()} == {"a": data}


def test_last_copy_of_a_lost_chunk_is_removed_only_with_delete(cluster, tmp_path):
    data = create_random_bytes(5000, 0)
    version = cluster.publish_files({"a/lost": data, "a/other": data[::-1], "kept": b""})
    cluster.run_pinch("export", version.label, tmp_path)
    name = cluster.publish_files({"kept": b""}, version.dataset_name).dataset_name
    chunk_files = cluster.find_chunk_files(version.dataset_id, create_chunk_reference(data).digest)
    for [path] in chunk_files.values():
        path.unlink()
    assert_refused(cluster, tmp_path, "a/lost", name, tmp_path, "--overwrite")
    cluster.run_pinch("export", name, tmp_path, "--delete")
    cluster.run_pinch("delete", version.label)


def test_last_copy_of_a_lost_chunk_is_replaced_only_with_delete(cluster, tmp_path):
    data = create_random_bytes(5000, 0)
    version = cluster.publish_files({"a/lost": data, "a/other": data[::-1]})
    cluster.run_pinch("export", version.label, tmp_path)
    name = cluster.publish_files(
        files := {"a/lost": b"1", "a/other": b"1"}, version.dataset_name
    ).dataset_name
    for [path] in cluster.find_chunk_files(version.dataset_id, create_chunk_reference(data).digest).values():
        path.unlink()
    assert_refused(cluster, tmp_path, "a/lost", name, tmp_path, "--overwrite")
    cluster.run_pinch("export", name, tmp_path, "--overwrite", "--delete")
    assert read_files(tmp_path) == files
    cluster.run_pinch("delete", version.label)


@pytest.mark.parametrize(
    ("first_path", "second_path", "directory"),
    [("", "/new", "/new"), ("", "/a/0", "/a"), ("/a", "/new", "/new"), ("", "/b/0", "/b")],
)
def test_part_is_not_exported_into_the_copy_of_a_deleted_version(
    cluster, tmp_path, first_path, second_path, directory
):
    version = cluster.publish_files(dict.fromkeys(["a/0", "a/1", "b/0", "b/1"], b"1"))
    name = version.dataset_name
    cluster.run_pinch("export", version.label + first_path, f"{tmp_path}{first_path}")
    files = {"a/0": b"1", "a/1": b"1"} if directory == "/b" else {"a/0": b"2", "a/1": b"2"}
    cluster.publish_files(files | {"b/0": b"2", "new/0": b"2"}, name)
    cluster.run_pinch("delete", version.label)
    arguments = [name + second_path, f"{tmp_path}{directory}", "--overwrite"]
    assert_refused(cluster, tmp_path, "outside this export", *arguments)
    cluster.run_pinch("export", name, tmp_path, "--overwrite", "--delete")
    write_tree(tmp_path, {"notes": b"mine", "a/1": b"edited"})
    cluster.run_pinch("export", *arguments)


@pytest.mark.parametrize("content", [b"1", b"2"])
def test_part_is_not_exported_beside_another_versions_copy_of_a_symlink(cluster, tmp_path, content):
    source, name = (
        write_tree(tmp_path / "source", {"a/0": b"1", "b/0": b"1", "target": b"1"}),
        create_dataset_name(),
    )
    (source / "b/link").symlink_to("../target")
    cluster.run_pinch("export", f"{cluster.publish_directory(source, name).label}/b", tmp_path / "copy/b")
    cluster.publish_directory(write_tree(source, {"a/0": b"2", "target": content}), name)
    result = cluster.run_pinch("export", f"{name}/a", tmp_path / "copy/a", check=False)
    assert (result.returncode, "b/link" in result.stderr) == ((0, False) if content == b"1" else (1, True))


def test_verify_of_one_file_reports_the_rest_of_the_directory(cluster, name, tmp_path):
    cluster.run_pinch("export", f"{name}/a/changed", tmp_path)
    cluster.run_pinch("verify", f"{name}/a/changed", tmp_path)
    write_tree(tmp_path, {"unpublished": b"mine"})
    result = cluster.run_pinch("verify", f"{name}/a/changed", tmp_path, check=False)
    assert (result.returncode, result.stdout.split()) == (1, ["extra", "a/unpublished"])


def test_path_with_a_parent_reference_replaces_the_earlier_version(cluster, name, tmp_path):
    for number in (1, 2):
        cluster.run_pinch("export", f"{name}@{number}/b/../a", tmp_path, "--overwrite")
    assert sorted(read_files(tmp_path)) == ["changed", "large"]


def test_files_on_another_file_system_are_synced(tmp_path, monkeypatch):
    synced_paths = []
    monkeypatch.setattr(destination, "sync_path", synced_paths.append)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        paths = sorted(map(str, write_tree(Path(directory), create_random_files(20, 1, 0)).iterdir()))
        with destination.DestinationSynchronizer(bytes(tmp_path)).begin_writes() as sync_paths:
            sync_paths(paths)
    assert sorted(synced_paths) == paths


def test_token_that_is_revoked_during_an_export_is_named(cluster, name, tmp_path):
    token = TokenSigner(cluster.credentials.signing_key).sign_claims(Claims("read", subject="exporter"))
    config = msgspec.structs.replace(cluster.config, token=token)

    async def fetch_after_revocation(metadata):
        async with open_fetcher(metadata, name, 1) as fetcher:
            cluster.run_pinch("token", "revoke", "--user", "exporter")
            await fetcher.fetch_chunk(create_chunk_reference(b"absent"), b"absent")

    with pytest.raises(AuthorizationError, match="revoked"):
        call_cluster(fetch_after_revocation, config)


@pytest.mark.parametrize("function_name", ["find_other_paths", "find_lost_files"])
def test_copy_is_updated_while_its_version_is_collected(cluster, tmp_path, monkeypatch, function_name):
    version = cluster.publish_files(create_random_files(3, 5000, 0))
    cluster.run_pinch("export", version.label, tmp_path)
    files = {path: content[::-1] for path, content in read_files(tmp_path).items()}
    name = cluster.publish_files(files, version.dataset_name).dataset_name
    function = getattr(leftovers, function_name)

    async def call_after_collection(*arguments):
        monkeypatch.undo()
        cluster.run_pinch("delete", version.label)
        cluster.run_pinch("gc", name)
        return await function(*arguments)

    monkeypatch.setattr(leftovers, function_name, call_after_collection)
    export_version(cluster, name, tmp_path, overwrites=True)
    assert (read_files(tmp_path), len(cluster.list_versions(name))) == (files, 1)


@pytest.mark.parametrize(("first_number", "second_number"), [(2, 3), (3, 2), (1, 3)])
def test_copy_is_updated_although_another_versions_manifest_is_lost(
    cluster, tmp_path, first_number, second_number
):
    name = create_dataset_name()
    versions = [cluster.publish_files({"a": create_random_bytes(5000, seed)}, name) for seed in (1, 2, 3)]
    cluster.run_pinch("export", f"{name}@{first_number}", write_tree(tmp_path, {"notes": b"mine"}))
    for paths in cluster.find_chunk_files(versions[0].dataset_id, versions[0].root.chunk.digest).values():
        for path in paths:
            path.unlink()
    arguments = [f"{name}@{second_number}", tmp_path, "--overwrite", "--timeout", "3"]
    if first_number == 1:
        assert_refused(cluster, tmp_path, f"data of {name}@1, whose manifest is unavailable", *arguments)
    cluster.run_pinch("export", *arguments, *["--delete", "--exclude=notes"] * (first_number == 1))
    assert read_files(tmp_path) == {"a": create_random_bytes(5000, second_number), "notes": b"mine"}

    async def read_first_manifest(metadata):
        async with open_fetcher(metadata, name, 3) as fetcher:
            await VersionTree(fetcher, versions[0]).find_entry(b"a")

    with pytest.raises(PinchError, match=f"a manifest page in {name}@1 "):
        call_cluster(read_first_manifest, cluster.config)
    cluster.run_pinch("delete", f"{name}@1")


@pytest.mark.parametrize("path", ["a/new", "a/new/1"])
def test_new_directory_of_a_deleted_version_is_not_kept(cluster, tmp_path, path):
    version = cluster.publish_files({"a/0": b"1"})
    cluster.run_pinch("export", version.label, tmp_path)
    # Neither another dataset nor a directory of the user's is a part of the copy.
    cluster.run_pinch("export", cluster.publish_files({"0": b"1"}).label, tmp_path / "mine/atlas")
    cluster.run_pinch("export", version.label, tmp_path)
    label = cluster.publish_files({"a/0": b"1", "a/new/1": b"2"}, version.dataset_name).label
    cluster.run_pinch("export", f"{label}/{path}", tmp_path / "a/new")
    cluster.run_pinch("delete", label)
    assert_refused(cluster, tmp_path, path, version.label, tmp_path, "--overwrite")
    cluster.run_pinch("export", version.label, tmp_path, "--delete", "--exclude", "mine")
    assert read_files(tmp_path) == {"a/0": b"1", "mine/atlas/0": b"1"}


@pytest.mark.parametrize("path", ["a/1", "a/deep/1", "a/new/1", None])
def test_part_is_not_exported_beside_a_nested_file_of_a_deleted_version(cluster, tmp_path, path):
    files = dict.fromkeys(["a/0", "a/deep/0", "b/0"], b"1")
    version = cluster.publish_files(files | ({path: b"1"} if path else {}))
    cluster.run_pinch("export", version.label, tmp_path)
    name = cluster.publish_files(files | {"b/0": b"2"}, version.dataset_name).dataset_name
    cluster.run_pinch("delete", version.label)
    arguments = [f"{name}/b", tmp_path / "b", "--overwrite"]
    if path:
        assert_refused(cluster, tmp_path, "outside this export", *arguments)
    cluster.run_pinch("export", *arguments, *["--keep-extra"] * bool(path))
    assert read_files(tmp_path) == files | {"b/0": b"2"} | ({path: b"1"} if path else {})


@pytest.mark.parametrize("is_excluded", [True, False])
def test_file_of_a_deleted_version_in_another_part_is_refused(cluster, tmp_path, is_excluded):
    files = dict.fromkeys(["a/0", "b/0"], b"1")
    version = cluster.publish_files(files)
    name = version.dataset_name
    label = cluster.publish_files(files | {"a/new/1": b"2"}, name).label
    if is_excluded:
        cluster.run_pinch("export", label, tmp_path)
    else:
        cluster.run_pinch("export", version.label, tmp_path)
        cluster.run_pinch("export", f"{label}/a/new", tmp_path / "a/new")
    cluster.publish_files(files | {"b/0": b"3"}, name)
    cluster.run_pinch("delete", label)
    arguments = [name, tmp_path, "--exclude", "./a"] if is_excluded else [f"{name}/b", tmp_path / "b"]
    assert_refused(cluster, tmp_path, "outside this export", *arguments, "--overwrite")


@pytest.mark.parametrize(
    ("path", "directory"),
    [("a/deep", "a/deep"), ("a/deep/1", "a/deep"), ("new/deep", "new/deep"), ("new/deep/1", "new/deep")],
)
@pytest.mark.parametrize("is_excluded", [True, False])
def test_nested_export_of_a_deleted_version_is_refused(cluster, tmp_path, path, directory, is_excluded):
    files = dict.fromkeys(["a/deep/0", "b/0"], b"1")
    version = cluster.publish_files(files)
    name = version.dataset_name
    cluster.run_pinch("export", version.label, tmp_path)
    label = cluster.publish_files(files | {f"{directory}/1": b"2"}, name).label
    cluster.run_pinch("export", f"{label}/{path}", tmp_path / directory)
    cluster.run_pinch("delete", label)
    exclusion = ["--exclude", "./" + path.partition("/")[0]]
    arguments = [name, tmp_path, *exclusion] if is_excluded else [f"{name}/b", tmp_path / "b"]
    assert_refused(cluster, tmp_path, "outside this export", *arguments, "--overwrite")
    (tmp_path / directory / "1").unlink()
    shutil.rmtree(tmp_path / "new", ignore_errors=True)
    cluster.run_pinch("export", f"{name}/b", tmp_path / "b")


@pytest.mark.parametrize(
    ("path", "directory"), [("new/deep", "new/deep"), ("new/0", "new"), ("new/deep/0", "new/deep")]
)
def test_parts_of_a_deleted_and_another_version_do_not_share_a_directory(cluster, tmp_path, path, directory):
    version = cluster.publish_files({"b/0": b"1"})
    label = cluster.publish_files(
        dict.fromkeys(["b/0", "new/0", "new/deep/0"], b"2"), version.dataset_name
    ).label
    cluster.run_pinch("export", f"{label}/{path}", tmp_path / directory)
    cluster.run_pinch("delete", label)
    assert_refused(cluster, tmp_path, "outside this export", f"{version.label}/b", tmp_path / "b")


@pytest.mark.parametrize("pattern", ["./old", "old/1", "1"])
def test_excluded_path_that_only_a_deleted_version_has_is_refused(cluster, tmp_path, pattern):
    version = cluster.publish_files({"a/0": b"1", "old/1": b"1"})
    cluster.run_pinch("export", version.label, tmp_path)
    files = {"a/0": b"2"} | ({} if pattern == "./old" else {"old/0": b"2"})
    name = cluster.publish_files(files, version.dataset_name).dataset_name
    cluster.run_pinch("delete", version.label)
    arguments = [name, tmp_path, "--overwrite", "--exclude", pattern]
    assert_refused(cluster, tmp_path, "outside this export", *arguments)
    cluster.run_pinch("export", *arguments, "--delete")
    assert read_files(tmp_path) == files | {"old/1": b"1"}


@pytest.mark.parametrize("history", ["one-export", "two-exports", "earlier-release"])
def test_excluded_directory_of_a_deleted_version_with_a_user_file_is_refused(cluster, tmp_path, history):
    version = cluster.publish_files({"a/0": b"1", "old/deep/1": b"1"})
    for _ in range(2 if history == "two-exports" else 1):
        cluster.run_pinch("export", version.label, tmp_path)
    if history == "earlier-release":
        destination.save_record(bytes(tmp_path), destination.ExportRecord(version.dataset_id, 1, b""))
        for path in ("old", "old/deep"):
            for attribute in os.listxattr(tmp_path / path):
                os.removexattr(tmp_path / path, attribute)
    write_tree(tmp_path, user_files := {"old/notes": b"mine", "old/deep/notes": b"mine"})
    name = cluster.publish_files({"a/0": b"2"}, version.dataset_name).dataset_name
    cluster.run_pinch("delete", version.label)
    arguments = [name, tmp_path, "--overwrite", "--exclude=./old"]
    assert_refused(cluster, tmp_path, "outside this export", *arguments)
    (tmp_path / "old/deep/1").unlink()
    cluster.run_pinch("export", *arguments)
    assert read_files(tmp_path) == {"a/0": b"2"} | user_files


@pytest.mark.parametrize("is_repeated", [False, True])
def test_excluded_files_of_the_user_stay_in_the_copy_of_a_deleted_version(cluster, tmp_path, is_repeated):
    version = cluster.publish_files({"a/0": b"1", "b/0": b"1"})
    cluster.run_pinch("export", version.label, tmp_path)
    write_tree(tmp_path, user_files := {"a/notes": b"mine", "mine/deep/notes": b"mine"})
    os.utime(tmp_path / "mine/deep/notes", (0, 0))  # As after `cp -p`.
    if is_repeated:
        cluster.run_pinch("export", version.label, tmp_path, "--exclude=mine")
    name = cluster.publish_files(files := {"a/0": b"1", "b/0": b"2"}, version.dataset_name).dataset_name
    cluster.run_pinch("delete", version.label)
    cluster.run_pinch("export", name, tmp_path, "--overwrite", "--exclude=./a", "--exclude=mine")
    assert read_files(tmp_path) == files | user_files


@pytest.mark.parametrize("path", ["data", "job/data"])
def test_export_does_not_read_another_runs_mount_in_its_destination(cluster, tmp_path, path):
    label, atlas_label = (cluster.publish_files({key: b"1"}).label for key in ("sub/raw", "atlas"))
    (mount_path := tmp_path / "project" / path).mkdir(parents=True)
    (tmp_path / "link").symlink_to(tmp_path)
    command = [*PINCH_COMMAND, "run", label, "--mount-path", mount_path, "--", "sh", "-c", "echo; cat"]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=cluster.environment
    ) as process:
        assert process.stdout.readline() == b"\n"
        export_command = [*PINCH_COMMAND, "export", atlas_label, "link/project"]
        cluster.run_pinch("run", label, "--", *export_command, cwd=tmp_path)
    assert (process.returncode, (tmp_path / "project/atlas").read_bytes()) == (0, b"1")
