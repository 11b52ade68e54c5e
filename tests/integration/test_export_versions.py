"""An export to a directory that has another version, or other files."""

import contextlib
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
from pinch.common.system.files import lock_directory
from pinch.common.transport.tokens import Claims, TokenSigner
from pinch.model.digest import CHUNK_BYTES, create_chunk_reference
from pinch.tools.cluster.administration import call_cluster
from pinch.tools.datasets import destination, export
from pinch.tools.datasets.fetcher import open_fetcher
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


def test_delete_replaces_a_version_in_both_directions(cluster, name, sources, copy):
    for number in (2, 1):
        assert_refused(cluster, copy, "--delete", f"{name}@{number}", copy)
        cluster.run_pinch("export", f"{name}@{number}", copy, "--delete")
        assert describe_tree(copy) == describe_tree(sources[number - 1])


@pytest.mark.parametrize("path", ["notes", "a/notes", "new/deep/notes", "gone/empty/notes", ".hidden"])
def test_other_file_is_refused_unless_it_is_excluded_or_deleted(cluster, name, sources, copy, path):
    label = f"{name}@1"
    write_tree(copy, {path: b"mine"})
    assert_refused(cluster, copy, "or are not in it", label, copy)
    for arguments in (["export"], ["export", "--delete"], ["verify"]):
        cluster.run_pinch(*arguments, label, copy, "--exclude", f"./{path}")
        assert read_files(copy) == read_files(sources[0]) | {path: b"mine"}
    report = json.loads(cluster.run_pinch("export", label, copy, "--delete", "--json").stdout)
    assert (report["replaced_count"], report["removed_count"]) == (0, 3 if "new" in path else 1)
    assert describe_tree(copy) == describe_tree(sources[0])


@pytest.mark.parametrize("content", [b"1", b"7"])
def test_plain_copy_is_not_mixed_with_another_dataset(cluster, tmp_path, content):
    write_tree(tmp_path, {"0": b"7", "1": b"7"})
    label = cluster.publish_files({"0": content}).label
    assert_refused(cluster, tmp_path, str(tmp_path / "1"), label, tmp_path)
    cluster.run_pinch("export", label, tmp_path, "--delete")
    assert read_files(tmp_path) == {"0": content}


@pytest.mark.parametrize(
    ("options", "new_options"),
    [
        ("--overwrite", "--delete"),
        ("--overwrite --delete", "--delete"),
        ("--keep-extra", "--exclude ./PATH"),
        ("--keep-extra --overwrite", "--exclude ./PATH --delete"),
    ],
)
def test_removed_option_prints_the_new_command(cluster, name, copy, options, new_options):
    before = describe_tree(copy)
    result = cluster.run_pinch("export", name, copy, *options.split(), check=False)
    assert result.returncode == 2
    assert result.stderr.endswith(f"Run: pinch export {name} {copy} {new_options}\n")
    if "./PATH" in new_options:  # Pasted as it is, the command must not remove the files to keep.
        assert cluster.run_pinch("export", name, copy, *new_options.split(), check=False).returncode == 2
    assert describe_tree(copy) == before


def test_directory_with_an_excluded_file_is_not_replaced_by_a_file(cluster, name, copy):
    write_tree(copy, {"becomes-file/notes": b"mine"})
    assert_refused(cluster, copy, "have excluded content", name, copy, "--delete", "--exclude=notes")
    cluster.run_pinch("export", name, copy, "--delete")
    assert read_files(copy) == NEW_FILES


def test_export_of_one_file_changes_no_other_path(cluster, name, copy):
    before, mode = read_files(copy), (copy / "a").stat().st_mode
    assert_refused(cluster, copy, "a/changed", f"{name}/a/changed", copy / "a")
    cluster.run_pinch("export", f"{name}/a/changed", copy / "a", "--delete")
    assert (read_files(copy), (copy / "a").stat().st_mode) == (before | {"a/changed": b"new"}, mode)


@pytest.mark.parametrize(
    "kind", ["git repository", "output directory", "results directory", "cluster's directory", "in use"]
)
def test_delete_refuses_to_remove_state(cluster, name, copy, kind):
    directory = write_tree(copy / "a/state", {"file": b"mine"})
    with contextlib.ExitStack() as stack:
        if kind == "git repository":
            write_tree(directory, {".git/config": b"mine"})
        elif kind == "output directory":
            script = "echo > $PINCH_DATA/result"
            cluster.run_pinch("run", name, "--output-directory", directory / "run", "--", "sh", "-c", script)
        elif kind == "results directory":
            script = "echo > $PINCH_RESULTS/result"
            cluster.run_pinch("run", name, "--results-directory", directory / "run", "--", "sh", "-c", script)
        elif kind == "cluster's directory":
            options = [f"--metadata=127.0.0.1:{port}" for port in (10, 20, 30)]
            cluster.run_pinch("cluster", "create", directory / "cluster", *options)
        else:
            stack.enter_context(lock_directory(directory))
        before = describe_tree(directory)
        assert_refused(cluster, copy, kind, name, copy, "--delete")
        cluster.run_pinch("export", name, copy, "--delete", "--exclude", "a/state")
    assert describe_tree(directory) == before


@pytest.mark.parametrize("changed_path", ["a/.git/objects/ab/later", "a/.git/refs/heads/main"])
@pytest.mark.parametrize("subdirectory", ["", "a/.git"])
def test_delete_refuses_to_change_a_repository_that_the_version_has(
    cluster, tmp_path, changed_path, subdirectory
):
    name = create_dataset_name()
    files = {"a/.git/objects/ab/first": b"1", "a/.git/refs/heads/main": b"first", "a/data": b"1"}
    source = write_tree(tmp_path / "source", files)
    cluster.run_pinch("publish", source, name, "--include-git")
    write_tree(source, {"a/extra": b"1"})
    cluster.run_pinch("export", name, source, "--delete")
    assert read_files(source) == files
    write_tree(source, {changed_path: b"later"})
    location, directory = f"{name}/{subdirectory}", source / subdirectory
    assert_refused(cluster, source, "git repository", location, directory, "--delete")
    cluster.run_pinch("export", name, source, "--delete", "--exclude", ".git")
    assert read_files(source) == files | {changed_path: b"later"}


def test_delete_refuses_to_change_a_locked_directory_that_the_version_has(cluster, name, copy):
    cluster.run_pinch("export", name, copy, "--delete")
    write_tree(copy, {"a/result": b"mine"})
    with lock_directory(copy / "a"):
        assert_refused(cluster, copy, "in use", name, copy, "--delete")
    cluster.run_pinch("export", name, copy, "--delete")


def test_delete_refuses_a_destination_inside_a_storage_node(create_cluster):
    cluster = create_cluster(2)
    label = cluster.publish_files({"a": create_random_bytes(5000, 0)}).label
    directory = cluster.get_data_directory("storage-0") / "chunks"
    assert_refused(cluster, directory, "node's data directory", label, directory, "--delete")
    cluster.run_pinch("verify", label)


@pytest.mark.parametrize("path", ["mounted here", "gone/deep", "a", "same"])
def test_delete_removes_nothing_in_a_bind_mount(cluster, name, copy, tmp_path, path):
    """The mount has the destination's device number. It is in a private namespace, and ends with it."""
    outside = write_tree(tmp_path / "outside", {"file": b"mine"})
    write_tree(copy, {"mounted here": None})
    source = outside / "file" if path == "same" else outside

    def export_with_mount(*options):
        script = 'mount --bind "$1" "$2" && shift 2 && exec "$@"'
        command = ["unshare", "--mount", "sh", "-c", script, "sh", source, copy / path, *PINCH_COMMAND]
        command += ["export", name, copy, "--delete", *options]
        return subprocess.run(command, env=cluster.environment, capture_output=True, text=True)

    before = describe_tree(tmp_path)
    result = export_with_mount()
    assert (result.returncode, "is a mount point" in result.stderr) == (1, True), result.stderr
    assert describe_tree(tmp_path) == before
    assert export_with_mount("--exclude", f"./{path}").returncode == 0
    assert ((copy / "b/changed").read_bytes(), read_files(outside)) == (b"new", {"file": b"mine"})


def test_subsets_of_one_version_share_a_directory(cluster, name, tmp_path):
    for path, directory in (("a", "a"), ("b", "b"), ("same", ".")):
        cluster.run_pinch("export", f"{name}/{path}", tmp_path / directory)
    cluster.run_pinch("export", name, tmp_path, "--exclude=b")
    assert read_files(tmp_path) == NEW_FILES


def test_delete_does_not_follow_a_symlink(cluster, name, tmp_path):
    outside = write_tree(tmp_path / "outside", {"deep/notes": b"mine"})
    copy = write_tree(tmp_path / "copy", {})
    for path in ("added", "other"):
        (copy / path).symlink_to(outside)
    cluster.run_pinch("export", name, copy, "--delete")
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
        export_version(cluster, name, copy, report_progress=report_progress, deletes=True)
    if step == "download":
        assert read_files(copy) == read_files(sources[0])
    else:
        assert read_files(copy).items() < NEW_FILES.items()
    for source in (copy, copy / "a"):
        with pytest.raises(PinchError, match="an export that has not finished"):
            cluster.publish_directory(source)

    cluster.run_pinch("export", f"{name}@{resumed_number}", copy, "--delete")
    assert describe_tree(copy) == describe_tree(sources[resumed_number - 1])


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

    export_version(cluster, name, copy, report_progress=export_again, deletes=True)
    assert (results[0].returncode, describe_tree(copy)) == (2, describe_tree(sources[1]))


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
    result = subprocess.run([*command, "export", name, copy, "--delete"], env=cluster.environment)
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


def test_verify_of_one_file_reports_the_rest_of_the_directory(cluster, name, tmp_path):
    cluster.run_pinch("export", f"{name}/a/changed", tmp_path)
    cluster.run_pinch("verify", f"{name}/a/changed", tmp_path)
    write_tree(tmp_path, {"unpublished": b"mine"})
    result = cluster.run_pinch("verify", f"{name}/a/changed", tmp_path, check=False)
    assert (result.returncode, result.stdout.split()) == (1, ["extra", "a/unpublished"])


def test_path_with_a_parent_reference_replaces_the_earlier_version(cluster, name, tmp_path):
    for number in (1, 2):
        cluster.run_pinch("export", f"{name}@{number}/b/../a", tmp_path, "--delete")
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


def test_copy_is_updated_although_its_versions_manifest_is_lost(create_cluster, tmp_path):
    cluster, copy = create_cluster(2), tmp_path / "copy"
    old, new = (cluster.publish_files({"a": create_random_bytes(5000, seed)}, "study") for seed in (1, 2))
    cluster.run_pinch("export", old.label, copy)
    for paths in cluster.find_chunk_files(old.dataset_id, old.root.chunk.digest).values():
        for path in paths:
            path.unlink()
    assert_refused(cluster, copy, "--delete", new.label, copy)
    cluster.run_pinch("export", new.label, copy, "--delete")
    assert read_files(copy) == {"a": create_random_bytes(5000, 2)}


@pytest.mark.parametrize("path", ["data", "job/data"])
def test_export_leaves_a_runs_mount_in_its_destination_alone(cluster, tmp_path, path):
    label, atlas_label = (cluster.publish_files({key: b"1"}).label for key in ("sub/raw", "atlas"))
    (mount_path := tmp_path / "project" / path).mkdir(parents=True)
    (tmp_path / "link").symlink_to(tmp_path)
    script = 'echo; cat; cat "$PINCH_DATA/sub/raw"'
    command = [*PINCH_COMMAND, "run", label, "--mount-path", mount_path, "--", "sh", "-c", script]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=cluster.environment, cwd=tmp_path
    ) as process:
        assert process.stdout.readline() == b"\n"
        arguments = ["export", atlas_label, "link/project", "--delete"]
        result = cluster.run_pinch(*arguments, cwd=tmp_path, check=False)
        assert (result.returncode, "is a mount point" in result.stderr) == (1, True), result.stderr
        cluster.run_pinch(*arguments, "--exclude", f"./{path}", cwd=tmp_path)
        assert process.communicate()[0] == b"1"
    assert (process.returncode, (tmp_path / "project/atlas").read_bytes()) == (0, b"1")
