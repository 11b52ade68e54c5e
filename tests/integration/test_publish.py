"""Publishing, through the library and the command."""

import ctypes
import json
import mmap
import os
import shutil
import socket
import stat
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil
import pytest

from pinch.common.errors import UsageError
from pinch.model.digest import BLOCK_BYTES, CHUNK_BYTES
from pinch.model.manifest import MAX_INLINE_BYTES
from pinch.tools import process_pool
from pinch.tools.publisher import batches, publish
from pinch.tools.publisher.derivation import Derivation
from pinch.tools.publisher.local_source import LocalSource
from pinch.tools.publisher.publish import publish_directory
from pinch.tools.publisher.source import SourceFile
from pinch.tools.publisher.source_filter import SourceFilter
from tests.support.cluster import call_at_step, create_dataset_name
from tests.support.trees import create_random_bytes, create_random_files, write_tree
from tests.support.wire import Run, call_metadata


def assert_not_published(cluster, name):
    assert call_metadata(cluster.config, "GET", f"/v1/datasets/{name}/versions")[0] == 404
    # Garbage collection is refused while a publish is registered.
    assert call_metadata(cluster.config, "POST", f"/v1/datasets/{name}/collections")[0] in (200, 404)


def test_version_equals_its_source(cluster, tmp_path):
    sizes = [0, 1, MAX_INLINE_BYTES, MAX_INLINE_BYTES + 1, BLOCK_BYTES, CHUNK_BYTES, 2 * CHUNK_BYTES + 1]
    files = {f"sizes/{size}": create_random_bytes(size, size) for size in sizes}
    files |= {"café au lait/a b": b"x", os.fsdecode(b"\xff\xfe"): b"y", "zeros": bytes(2 * CHUNK_BYTES)}
    write_tree(tmp_path, {**files, "empty": None})
    (tmp_path / "file-link").symlink_to("sizes/1")
    (tmp_path / "directory-link").symlink_to("café au lait")
    (tmp_path / "zeros").chmod(0o751)
    os.utime(tmp_path / "zeros", ns=(0, 1234567890123456789))
    links = {"file-link": b"sizes/1", "directory-link": "café au lait".encode()}

    version = cluster.publish_directory(tmp_path)

    assert (version.number, version.file_count) == (1, len(files | links))
    assert version.size == sum(map(len, files.values()))
    with Run(cluster.config, version.label) as run:
        assert run.read_files() == files | links
        assert run.manifest.find_file(b"empty").is_directory
        entry = run.manifest.find_file(b"zeros").entry
        assert (stat.S_IMODE(entry.mode), entry.mtime_ns) == (0o751, 1234567890123456789)
        for chunk in run.list_chunks():
            holders = (
                cluster.find_chunk_files(version.dataset_id, chunk.digest).keys() - cluster.metadata_names
            )
            assert holders == {node.name for node in run.cluster_map.get_read_nodes(chunk.digest)}
            assert len(holders) == 2


def test_several_processes_publish_many_small_files(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(batches, "BATCH_PIECE_COUNT", 100)
    files = create_random_files(300, 3000, 1) | {f"inline/{index}": b"%1000d" % index for index in range(300)}
    version = cluster.publish_directory(write_tree(tmp_path, files), process_count=2)
    assert cluster.read_files(version.label) == files


def test_upload_process_ignores_ctrl_c_while_it_starts(cluster, tmp_path, monkeypatch, capfd):
    monkeypatch.setattr(batches, "BATCH_PIECE_COUNT", 5)
    create_command = process_pool.create_python_command
    code = (
        f"import os, signal, sys; print(file=open('{tmp_path}/started', 'a'), flush=True); "
        "signal.raise_signal(signal.SIGINT); os.execv(sys.argv[1], sys.argv[1:])"
    )
    interrupt = [sys.executable, "-c", code]
    monkeypatch.setattr(
        process_pool, "create_python_command", lambda *names: interrupt + create_command(*names)
    )
    files = create_random_files(20, 3000, 1)
    assert cluster.read_files(cluster.publish_files(files, process_count=2).label) == files
    assert capfd.readouterr().err == "" and (tmp_path / "started").read_text() == "\n\n"


def test_error_in_an_upload_process_is_reported_alone(cluster, tmp_path, monkeypatch, capfd):
    monkeypatch.setattr(batches, "BATCH_PIECE_COUNT", 5)
    name = create_dataset_name()
    write_tree(tmp_path, create_random_files(200, 3000, 1))
    initial_children = set(psutil.Process().children())

    def delete_file(step, done_bytes, total_bytes):
        if step == "uploading":
            (tmp_path / "file-00020").unlink(missing_ok=True)

    with pytest.raises(UsageError, match="file-00020: No such file"):
        cluster.publish_directory(tmp_path, name, process_count=2, report_progress=delete_file)
    assert set(psutil.Process().children()) <= initial_children
    assert capfd.readouterr().err == ""
    assert_not_published(cluster, name)


def test_second_version_uploads_only_changed_chunks(cluster, tmp_path):
    name = create_dataset_name()
    data = create_random_bytes(3 * CHUNK_BYTES, 2)
    publish_directory(cluster.config, write_tree(tmp_path, {"a": data}), name)
    result = publish_directory(cluster.config, write_tree(tmp_path, {"a": b"!" + data[1:]}), name)
    assert result.version.number == 2
    assert CHUNK_BYTES < result.uploaded_bytes < CHUNK_BYTES + BLOCK_BYTES
    assert cluster.read_files(f"{name}@1") == {"a": data}
    assert cluster.read_files(name) == {"a": b"!" + data[1:]}


def test_unchanged_tree_creates_no_version_but_an_earlier_tree_does(cluster, tmp_path):
    name = create_dataset_name()
    first, second = (write_tree(tmp_path / text, {"a": text.encode()}) for text in ("first", "second"))
    numbers = [cluster.publish_directory(source, name).number for source in (first, first, second, first)]
    assert numbers == [1, 1, 2, 3]


def test_commands_print_the_version(cluster, tmp_path):
    name = create_dataset_name()
    assert cluster.run_pinch("publish", write_tree(tmp_path, {"a": b"abc"}), name).stdout == f"{name}@1\n"
    (version,) = json.loads(cluster.run_pinch("versions", name, "--json").stdout)
    assert (version["version"], version["size"], version["file_count"]) == (f"{name}@1", 3, 1)
    assert version["manifest_digest"] in cluster.run_pinch("versions").stdout


def bind_socket(path):
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(path.name)


@pytest.mark.parametrize(
    ("create_entry", "message"),
    [
        (lambda path: path.symlink_to("nowhere"), "dangling symlink"),
        (lambda path: path.symlink_to(f"{path.name}/name"), "cyclic symlink"),
        (os.mkfifo, "special file"),
        (bind_socket, "special file"),
    ],
)
def test_unpublishable_entry_is_named(cluster, tmp_path, monkeypatch, create_entry, message):
    monkeypatch.chdir(tmp_path)
    name = create_dataset_name()
    create_entry(tmp_path / "entry")
    with pytest.raises(UsageError, match=f"{tmp_path}/entry: it is a {message}"):
        cluster.publish_directory(tmp_path, name)
    assert_not_published(cluster, name)


def test_symlink_to_a_directory_above_the_source_is_named(cluster, tmp_path):
    source = write_tree(tmp_path / "source", {})
    (source / "entry").symlink_to("..")
    with pytest.raises(UsageError, match=f"{source}/entry.*: it is a cyclic symlink"):
        cluster.publish_directory(source)


def test_unreadable_file_is_named(cluster, tmp_path, monkeypatch):
    name = create_dataset_name()
    write_tree(tmp_path, {"secret": b"abc"})
    open_file = os.open

    def refuse_secret(path, *arguments):  # File modes do not restrict root.
        if os.fsencode(path).endswith(b"/secret"):
            raise PermissionError(13, "Permission denied")
        return open_file(path, *arguments)

    monkeypatch.setattr(os, "open", refuse_secret)
    with pytest.raises(UsageError, match="secret: Permission denied"):
        cluster.publish_directory(tmp_path, name)
    assert_not_published(cluster, name)


@pytest.mark.parametrize("step", ["uploading", "saving the manifest"])
@pytest.mark.parametrize("change", ["rewrite", "truncate", "delete", "add"])
def test_changing_source_is_refused(cluster, tmp_path, step, change):
    name = create_dataset_name()
    path = write_tree(tmp_path, {"data": bytes(10000)}) / "data"
    original = path.stat()
    pending = [change]

    def change_source(current_step, done_bytes, total_bytes):
        if current_step == step and pending:
            pending.clear()
            if change == "rewrite":
                path.write_bytes(b"\1" * 10000)
                os.utime(path, ns=(original.st_atime_ns, original.st_mtime_ns))
            elif change == "truncate":
                os.truncate(path, 5000)
            elif change == "delete":
                path.unlink()
            else:
                path.with_name("data-2").touch()

    with pytest.raises(UsageError, match=r"/data(-2)?: (it changed during the publish|No such file)"):
        cluster.publish_directory(tmp_path, name, report_progress=change_source)
    assert_not_published(cluster, name)


@pytest.fixture(params=[None, "/dev/shm"], ids=["disk", "tmpfs"])
def source_directory(request):
    with tempfile.TemporaryDirectory(dir=request.param) as directory:
        yield Path(directory)


def map_file(path):
    with path.open("r+b") as file:
        return mmap.mmap(file.fileno(), 0)


@pytest.mark.parametrize("size", [10, CHUNK_BYTES + 10])
@pytest.mark.parametrize("is_mapped_before", [True, False])
def test_write_through_mapping_is_refused(cluster, source_directory, size, is_mapped_before):
    name = create_dataset_name()
    path = write_tree(source_directory, {"data": bytes(size)}) / "data"
    mapping = map_file(path) if is_mapped_before else None
    if is_mapped_before:
        mapping[-1] = 1  # Later writes to the dirty page cause no fault.

    def change_source(step, done_bytes, total_bytes):
        if step == "saving the manifest":
            with mapping or map_file(path) as view:
                view[-1] += 1

    with pytest.raises(UsageError, match="/data: it changed during the publish"):
        cluster.publish_directory(source_directory, name, report_progress=change_source)
    assert_not_published(cluster, name)


def test_file_with_idle_mapping_is_published(cluster, source_directory):
    with map_file(write_tree(source_directory, {"data": bytes(10000)}) / "data") as mapping:
        mapping[0] = 1
        version = cluster.publish_directory(source_directory)
    with Run(cluster.config, version.label) as run:
        assert run.read_files() == {"data": b"\1" + bytes(9999)}


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["publish", "/nonexistent-directory", "study"], "No such file or directory"),
        (["publish", __file__, "study"], "Not a directory"),
        (["publish", ".", "a/b"], "invalid dataset reference"),
        (["publish", ".", "study@2"], "without @VERSION"),
        (["versions", "unknown"], "does not exist"),
    ],
)
def test_bad_input_gets_one_message(cluster, arguments, message):
    result = cluster.run_pinch(*arguments, check=False)
    assert (result.returncode, result.stdout) == (2, "")
    assert message in result.stderr
    assert result.stderr.count("\n") == 1


@pytest.fixture
def overlay_directory(tmp_path):
    """On overlayfs, in a private mount namespace of another process."""
    options = "lowerdir=lower,upperdir=upper,workdir=work"
    script = f"mkdir lower upper work merged; mount -t overlay overlay -o {options} merged; echo; cat"
    command = ["unshare", "--mount", "sh", "-ec", script]
    with subprocess.Popen(command, cwd=tmp_path, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline()
        yield Path(f"/proc/{process.pid}/root{tmp_path}/merged")


def test_write_through_mapping_without_descriptor_is_refused_on_overlayfs(cluster, overlay_directory):
    library = ctypes.CDLL(None)
    library.mmap.restype = ctypes.c_void_p
    with (write_tree(overlay_directory, {"data": bytes(4096)}) / "data").open("r+b") as file:
        protection = mmap.PROT_READ | mmap.PROT_WRITE
        address = library.mmap(
            None, ctypes.c_size_t(4096), protection, mmap.MAP_SHARED, file.fileno(), ctypes.c_long(0)
        )
    ctypes.memset(address, 1, 1)
    change_source = call_at_step("saving the manifest", lambda: ctypes.memset(address, 2, 1))
    try:
        with pytest.raises(UsageError, match="/data: it changed during the publish"):
            cluster.publish_directory(overlay_directory, report_progress=change_source)
    finally:
        library.munmap(ctypes.c_void_p(address), ctypes.c_size_t(4096))


def test_write_through_mapping_that_is_undone_is_refused(cluster):
    def change_and_undo():
        mapping[0] = 2
        mapping[0] = 1

    with (
        tempfile.TemporaryDirectory(dir="/var/tmp") as directory,
        map_file(write_tree(Path(directory), {"data": bytes(10000)}) / "data") as mapping,
    ):
        mapping[0] = 1
        change_source = call_at_step("saving the manifest", change_and_undo)
        with pytest.raises(UsageError, match="/data: it changed during the publish"):
            cluster.publish_directory(Path(directory), report_progress=change_source)


@pytest.mark.parametrize("newer_ctime_offset_ns", [0, 1])
def test_reads_wait_until_a_whole_second_timestamp_has_passed(tmp_path, monkeypatch, newer_ctime_offset_ns):
    ctime_seconds = int(time.time())
    ctimes_ns = [ctime_seconds * 10**9, ctime_seconds * 10**9 + newer_ctime_offset_ns]
    files = [SourceFile(b"a", 0o100644, 0, 0, ctime_ns, 0, 1) for ctime_ns in ctimes_ns]
    monkeypatch.setattr(SourceFilter, "scan_source", lambda self: iter(files))
    source = LocalSource(tmp_path, (), False, True, b"")
    source.prepare_reads(list(source.scan_files()), max(ctimes_ns))
    assert time.time() >= ctime_seconds + 2


@pytest.mark.parametrize("signal_name", ["SIGINT", "SIGTERM"])
def test_signal_while_the_event_loop_closes_is_raised_after_it(cluster, signal_name):
    script = f"""
import asyncio, signal
from pinch.common.system.interruption import interrupt_on_sigterm
from pinch.tools.cluster.administration import call_cluster

async def signal_when_cancelled():
    try:
        await asyncio.Event().wait()
    finally:
        signal.raise_signal(signal.{signal_name})
        print("closed")

async def start_task(metadata):
    global task
    task = asyncio.create_task(signal_when_cancelled())
    await asyncio.sleep(0)

signal.signal(signal.SIGINT, signal.default_int_handler)
interrupt_on_sigterm()
try:
    call_cluster(start_task)
except KeyboardInterrupt:
    print("interrupted")
"""
    result = subprocess.run(
        [sys.executable, "-c", script], env=cluster.environment, capture_output=True, text=True
    )
    assert (result.stdout, result.stderr) == ("closed\ninterrupted\n", "")


def test_killed_publish_does_not_claim_another_commands_version(cluster, tmp_path, monkeypatch):
    name, source = create_dataset_name(), write_tree(tmp_path / "rig", {"calibration": b"good"})
    staging = write_tree(tmp_path / "staging", {"other": b""})

    async def stay_registered(self):
        """As if the process had been killed."""

    with monkeypatch.context() as patches, pytest.raises(ZeroDivisionError):
        patches.setattr(publish.RegistrationClient, "end_publish", stay_registered)
        cluster.publish_directory(staging, name, check_commit=lambda: 1 / 0)
    cluster.publish_directory(source, name)
    shutil.rmtree(staging)
    shutil.copytree(source, staging)
    cluster.publish_files({"calibration": b"corrupted"}, name)
    assert cluster.publish_directory(staging, name).number == 3


@pytest.mark.parametrize("derivation", [None, Derivation(base="1")])
def test_repeat_of_a_killed_publish_finds_its_version_behind_a_later_one(cluster, tmp_path, derivation):
    name, source = cluster.publish_files({"a": b"1"}).dataset_name, write_tree(tmp_path, {"b": b"2"})
    with pytest.raises(ZeroDivisionError):
        cluster.publish_directory(source, name, derivation=derivation, acknowledge=lambda result: 1 / 0)
    cluster.publish_files({"c": b"3"}, name)
    assert cluster.publish_directory(source, name, derivation=derivation).number == 2
    assert cluster.publish_directory(source, name, derivation=derivation).number == 4


def test_version_is_printed_although_standard_error_is_full(cluster, tmp_path):
    name, source = create_dataset_name(), write_tree(tmp_path, {"a": b"1"})
    with open("/dev/full", "w") as stream:
        result = cluster.run_pinch(
            "publish", source, name, capture_output=False, stdout=subprocess.PIPE, stderr=stream
        )
    assert result.stdout == f"{name}@1\n"


def test_damaged_digest_cache_is_ignored(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    source = write_tree(tmp_path / "source", {"a": bytes(5000)})
    cluster.publish_directory(source)
    [path] = tmp_path.glob("pinch/digests/*.sqlite")
    path.write_bytes(path.read_bytes().replace(b"CREATE TABLE digests", b"CREATE \xffABLE digests"))
    assert cluster.publish_directory(source).size == 5000
