"""What processes outside a run, or after its end, see of its files. See journal/outside-limits.md."""

import contextlib
import mmap
import os
import shutil
import subprocess

import pytest

from tests.support.jobs import RunFactory
from tests.support.mounts import PIPES, start_mount
from tests.support.trees import write_tree
from tests.support.users import USER_ID
from tests.support.waiting import TIMEOUT_SECONDS

FILES = {"value": b"one"}
LIST_FILES = 'for path in "$0"/*; do [ ! -f "$path" ] || echo "${path##*/}"; done'


@pytest.fixture
def version(cluster):
    return cluster.publish_files(FILES)


@pytest.fixture
def provide_directory(request, cluster, version, tmp_path):
    """Return a context manager that has the version's files in a directory, by a run or as a local copy."""
    directory = tmp_path / "data"

    @contextlib.contextmanager
    def copy_files():
        yield write_tree(directory, FILES)
        shutil.rmtree(directory)

    @contextlib.contextmanager
    def mount_files():
        run = start_run("--mount-path", directory)
        yield directory
        run.finish()

    with RunFactory(cluster, version.label, tmp_path) as start_run:
        yield mount_files if request.param == "run" else copy_files


with_and_without_pinch = pytest.mark.parametrize("provide_directory", ["run", "local copy"], indirect=True)


def list_files(directory, *prefix):
    """Like `glob` and Zarr 2, it takes any error for absence."""
    return subprocess.check_output([*prefix, "sh", "-c", LIST_FILES, directory], text=True).split()


@with_and_without_pinch
def test_reader_finds_no_files_after_the_end_of_the_job_that_has_provided_them(provide_directory):
    with provide_directory() as directory:
        assert list_files(directory) == ["value"]
    assert list_files(directory) == []


@with_and_without_pinch
def test_other_user_finds_no_files_in_a_private_directory(provide_directory, tmp_path):
    tmp_path.chmod(0o700)
    with provide_directory() as directory:
        assert list_files(directory, "setpriv", f"--reuid={USER_ID}") == []


@with_and_without_pinch
def test_container_keeps_the_directory_that_was_bound_at_its_start(provide_directory, tmp_path):
    (target := tmp_path / "container").mkdir()
    with contextlib.ExitStack() as stack:
        with provide_directory() as directory:
            script = f"mount --bind {directory} {target}; echo; exec cat"
            holder = stack.enter_context(subprocess.Popen(["unshare", "-m", "sh", "-ec", script], **PIPES))
            holder.stdout.readline()
            assert list_files(target, *(prefix := ["nsenter", "-m", f"-t{holder.pid}"])) == ["value"]
        with provide_directory():
            assert list_files(target, *prefix) == []


def test_process_with_another_tmp_finds_no_local_copy_either(cluster, version, tmp_path, mount_root):
    prefix = ["unshare", "-m", "sh", "-ec", f'mount -t tmpfs none {mount_root}; exec "$@"', "-"]
    with RunFactory(cluster, version.label, tmp_path) as start_run:
        run = start_run()
        assert (
            list_files(run.path, *prefix) == list_files(write_tree(mount_root / "copy", FILES), *prefix) == []
        )
        run.finish()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N8: that lookup changes no access time")
def test_outside_use_through_a_read_only_bind_mount_fails_the_run(cluster, version, tmp_path, mount_root):
    script = f'mount --bind -o ro {mount_root} {mount_root}; exec "$@"'
    with RunFactory(cluster, version.label, tmp_path) as start_run:
        run = start_run()
        list_files(run.path, "unshare", "-m", "sh", "-ec", script, "-")
        run.finish(69)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N11: a store to a mapping cannot be refused")
def test_process_that_stops_the_mount_loses_no_later_write_to_its_mapping(cluster, version, tmp_path):
    with start_mount(cluster, version, tmp_path) as process:
        os.ftruncate(descriptor := os.open(tmp_path / "data/rows", os.O_RDWR | os.O_CREAT), 1)
        with mmap.mmap(descriptor, 1) as rows:
            process.terminate()
            process.wait(TIMEOUT_SECONDS)
            rows[0] = 1
        with contextlib.suppress(OSError):
            os.close(descriptor)
    assert process.returncode or (tmp_path / "output/rows").read_bytes() == b"\1"
