import contextlib
import ctypes
import errno
import mmap
import os
import signal
import subprocess
import sys

import psutil
import pytest

from pinch.worker.mount.mountpoint import detach_mount, is_mounted, libc
from pinch.worker.mount.processes import read_start_time
from tests.support.mounts import PIPES, get_helpers, kill_processes, start_mount, unmount_by_force
from tests.support.trees import create_random_bytes
from tests.support.waiting import TIMEOUT_SECONDS, wait_until
from tests.support.writeback import DELAYED_WRITEBACK

CONTENT = create_random_bytes(300_000, 1)
RENAME_NOREPLACE, RENAME_EXCHANGE = 1, 2
STALLED_READER = """
import resource, signal, sys
import numpy as np
for signal_number in (signal.SIGINT, signal.SIGUSR1):
    signal.signal(signal_number, lambda *arguments: None)
signal.signal(signal.SIGQUIT, signal.SIG_DFL)
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
print(len(np.fromfile(sys.argv[1], np.uint8)))
"""


@pytest.fixture(scope="module")
def version(cluster):
    return cluster.publish_files({"data.bin": CONTENT})


def adopt_failed_writes(cluster, directory):
    """Return what the command prints on standard error."""
    (path,) = directory.glob("output/.pinch-overlay/failed-*")
    return cluster.run_pinch("output", "adopt", path).stderr


def run_shell(cluster, version, directory, script):
    options = ["--output-directory", directory / "output"]
    return cluster.run_pinch("run", version.label, *options, "sh", "-c", script, check=False)


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM], ids=["int", "term"])
def test_mount_ends_cleanly(cluster, version, tmp_path, signal_number):
    with start_mount(cluster, version, tmp_path) as process:
        assert (tmp_path / "data/data.bin").read_bytes() == CONTENT
        (tmp_path / "data/result").write_text("saved")
        process.send_signal(signal_number)
        assert process.wait(TIMEOUT_SECONDS) == 0
        log = process.stderr.read()
        assert f"wrote to {tmp_path}/output" in log
        assert "Discard their results" not in log
    assert os.listdir(tmp_path) == ["output"]
    assert (tmp_path / "output/result").read_text() == "saved"


@pytest.mark.parametrize("has_reader", [True, False])
def test_lazy_unmount_saves_the_output_and_names_any_reader(cluster, version, tmp_path, has_reader):
    script = "printf saved > data/result; echo; read line"
    with (
        start_mount(cluster, version, tmp_path) as process,
        subprocess.Popen(["sh", "-c", script], cwd=tmp_path, **PIPES) as reader,
    ):
        reader.stdout.readline()
        if not has_reader:
            reader.communicate(timeout=TIMEOUT_SECONDS)
        detach_mount(str(tmp_path / "data"))
        assert process.wait(TIMEOUT_SECONDS) == 0
        log = process.stderr.read()
        assert f"wrote to {tmp_path}/output" in log
        assert ("Discard their results" in log) == has_reader
        assert (f"Discard their results: {reader.pid} (" in log) == has_reader
    wait_until(lambda: os.listdir(tmp_path) == ["output"])
    assert (tmp_path / "output/result").read_text() == "saved"


def test_mount_continues_after_its_command_was_suspended(cluster, version, tmp_path):
    with start_mount(cluster, version, tmp_path) as process:
        for signal_number in (signal.SIGSTOP, signal.SIGCONT):
            process.send_signal(signal_number)
            with pytest.raises(subprocess.TimeoutExpired):
                process.wait(0.5)
        assert (tmp_path / "data/data.bin").read_bytes() == CONTENT


def test_unmount_is_noticed_while_another_namespace_has_a_copy(cluster, version, tmp_path):
    command = ["unshare", "--mount", "sh", "-c", "echo; cat"]
    with (
        start_mount(cluster, version, tmp_path) as process,
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as namespace,
    ):
        namespace.stdout.readline()
        detach_mount(str(tmp_path / "data"))
        assert process.wait(TIMEOUT_SECONDS) == 0


def test_run_fails_if_its_mount_is_removed(cluster, version):
    result = cluster.run_pinch("run", version.label, "--", "umount", "{data}", check=False)
    assert result.returncode == 69, result.stderr


def test_dirty_pages_of_a_live_mapping_are_saved(cluster, version, tmp_path):
    with start_mount(cluster, version, tmp_path) as process:
        descriptor = os.open(tmp_path / "data/data.bin", os.O_RDWR)
        mapping = mmap.mmap(descriptor, 0)
        mapping[5000:5005] = b"dirty"
        process.terminate()
        assert process.wait(TIMEOUT_SECONDS) == 0
        for close_file in (mapping.close, lambda: os.close(descriptor)):
            with contextlib.suppress(OSError):
                close_file()
    with start_mount(cluster, version, tmp_path):
        assert (tmp_path / "data/data.bin").read_bytes() == CONTENT[:5000] + b"dirty" + CONTENT[5005:]


def test_stale_mount_point_and_synced_writes_are_recovered(cluster, version, tmp_path):
    with start_mount(cluster, version, tmp_path) as process:
        with open(tmp_path / "data/data.bin", "r+b", buffering=0) as file:
            file.write(b"synced")
            os.fsync(file.fileno())
        process.send_signal(signal.SIGSTOP)
        children = psutil.Process(process.pid).children(recursive=True)[::-1]  # The guard process first.
        for child in children:
            child.kill()
        wait_until(lambda: all(read_start_time(child.pid) is None for child in children))
        process.kill()
    assert is_mounted(str(tmp_path / "data"))
    cluster.run_pinch("output", "adopt", tmp_path / "output")
    with start_mount(cluster, version, tmp_path):
        assert (tmp_path / "data/data.bin").read_bytes() == b"synced" + CONTENT[6:]


@pytest.mark.parametrize("ends_reader", [False, True])
def test_read_of_a_lost_chunk_waits_unless_a_signal_is_fatal(cluster, tmp_path, ends_reader):
    version = cluster.publish_files({"data.bin": CONTENT, "lost.bin": create_random_bytes(100_000, 2)})
    chunk_files = [path for paths in cluster.find_chunk_files(version.dataset_id).values() for path in paths]
    lost_files = {path: path.read_bytes() for path in chunk_files if 100_000 <= path.stat().st_size < 200_000}
    for path in lost_files:
        path.unlink()
    with start_mount(cluster, version, tmp_path) as process:
        command = [sys.executable, "-c", STALLED_READER, tmp_path / "data/lost.bin"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as reader:
            try:
                assert "waiting for chunk 0 of lost.bin" in process.stderr.readline()
                assert (tmp_path / "data/data.bin").read_bytes() == CONTENT
                reader.send_signal(signal.SIGINT)
                assert "receives SIGINT once its stalled read completes" in process.stderr.readline()
                assert f"kill -KILL {reader.pid}`" in reader.stderr.readline()
                reader.send_signal(signal.SIGUSR1)
                with pytest.raises(subprocess.TimeoutExpired):
                    reader.wait(1)
                if ends_reader:
                    reader.send_signal(signal.SIGQUIT)
                    assert reader.wait(TIMEOUT_SECONDS) == -signal.SIGQUIT
                    return
                for path, content in lost_files.items():
                    path.write_bytes(content)
                assert reader.stdout.read() == "100000\n"
            finally:
                reader.kill()


def test_replacement_agent_continues_the_max_fetch_count(cluster, tmp_path):
    version = cluster.publish_files(
        {f"{index}.bin": create_random_bytes(1 << 20, index) for index in range(3)}
    )

    def check_read_stalls(name, limit, new_limit):
        command = ["dd", f"if={tmp_path}/data/{name}", "of=/dev/null", "bs=1M", "status=none"]
        with subprocess.Popen(command) as reader:
            try:
                line = next(line for line in mount.stderr if "--max-fetch" in line)
                assert f"limit of {limit} and are stalled" in line
                cluster.run_pinch("limit", line.split("pinch limit ")[1].split()[0], new_limit)
                assert reader.wait(TIMEOUT_SECONDS) == 0
            finally:
                reader.kill()

    with start_mount(cluster, version, tmp_path, "--max-fetch", "1.5MiB") as mount:
        (tmp_path / "data/0.bin").read_bytes()
        check_read_stalls("1.bin", "1.5 MiB", "2.5MiB")
        agent, _ = get_helpers(mount)
        agent.kill()
        wait_until(lambda: read_start_time(agent.pid) is None)
        check_read_stalls("2.bin", "2.5 MiB", "3.5MiB")
        # A block that the dead agent has counted does not count again.
        command = ["dd", f"if={tmp_path}/data/0.bin", "iflag=direct", "bs=1M", "status=none"]
        assert subprocess.check_output(command, timeout=TIMEOUT_SECONDS) == create_random_bytes(1 << 20, 0)


def test_replacement_agent_has_the_whole_budget_and_reads_the_whole_version(cluster, tmp_path):
    files = {f"{index}/data.bin": create_random_bytes(1 << 20, index) for index in range(2)}

    def check_files(paths):
        for path in paths:
            command = ["cat", tmp_path / "data" / path]
            assert subprocess.check_output(command, timeout=TIMEOUT_SECONDS) == files[path]

    with start_mount(cluster, cluster.publish_files(files), tmp_path, "--max-fetch", "100%") as mount:
        check_files(["0/data.bin"])
        agent, server = get_helpers(mount)
        agent.kill()
        wait_until(lambda: read_start_time(agent.pid) is None)
        check_files(["1/data.bin"])
        assert "reads wait for a new agent" in mount.stderr.readline()
        mappings = server.memory_maps(grouped=False)
        assert sum("memfd:pinch-cache" in mapping.path for mapping in mappings) == 1
        check_files(files)


def test_truncation_to_the_same_size_updates_mtime(cluster, version, tmp_path):
    with start_mount(cluster, version, tmp_path):
        path = tmp_path / "data/stamp"
        path.touch()
        os.utime(path, (1, 1))
        path.write_bytes(b"")
        assert path.stat().st_mtime > 1


def test_deletion_of_a_patched_file_is_recovered_from_an_older_state(cluster, version, tmp_path):
    state_file = tmp_path / "output/.pinch-overlay/changes.json"
    with start_mount(cluster, version, tmp_path):
        with open(tmp_path / "data/data.bin", "r+b", buffering=0) as file:
            file.write(b"synced")
            os.fsync(file.fileno())
        state_before_deletion = state_file.read_bytes()
        (tmp_path / "data/data.bin").unlink()
    state_file.write_bytes(state_before_deletion)
    for _ in range(2):
        with start_mount(cluster, version, tmp_path):
            assert os.listdir(tmp_path / "data") == []


@pytest.mark.parametrize("is_unmounted", [False, True], ids=["signal", "lazy unmount"])
def test_stop_waits_for_a_process_that_has_inherited_a_writable_file(
    cluster, version, tmp_path, is_unmounted
):
    with start_mount(cluster, version, tmp_path) as process:
        with open(tmp_path / "data/rows", "w") as file:
            writer = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=file)
        with writer:
            if is_unmounted:
                detach_mount(str(tmp_path / "data"))
            else:
                process.terminate()
            assert f"until no process has {tmp_path}/data/rows open for writing" in process.stderr.readline()
            writer.communicate(b"row")
        assert process.wait(TIMEOUT_SECONDS) == 0
    assert (tmp_path / "output/rows").read_text() == "row"


@pytest.mark.parametrize("is_aborted", [False, True], ids=["second signal", "forced unmount"])
@pytest.mark.parametrize("mode", ["r", "r+"])
def test_forced_stop_fails_only_if_a_file_is_open_for_writing(cluster, version, tmp_path, is_aborted, mode):
    code = f"open('data/rows', 'w').write('half'); file = open('data/rows', {mode!r}); print(); input()"
    with (
        start_mount(cluster, version, tmp_path) as process,
        subprocess.Popen([sys.executable, "-uc", code], cwd=tmp_path, **PIPES) as holder,
    ):
        holder.stdout.readline()
        process.terminate()
        assert f"until these processes exit: {holder.pid} (" in process.stderr.readline()
        if is_aborted:
            unmount_by_force(tmp_path / "data")
        else:
            process.terminate()
        assert process.wait(TIMEOUT_SECONDS) == (0 if mode == "r" else 74)
        holder.communicate(b"\n", timeout=TIMEOUT_SECONDS)
        log = process.stderr.read()
    if mode == "r+":
        assert "data/rows was still open for writing" in log and "pinch output adopt" in log
        assert not (tmp_path / "output/rows").exists()
        adopt_failed_writes(cluster, tmp_path)
    assert run_shell(cluster, version, tmp_path, "cat {data}/rows").stdout == "half"


def test_stop_waits_for_a_writer_that_shares_the_sender_s_log(cluster, version, tmp_path):
    with start_mount(cluster, version, tmp_path) as process, open(tmp_path / "data/log", "w") as log:
        with subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=log, bufsize=0) as writer:
            writer.stdin.write(b"one ")
            wait_until(lambda: os.fstat(log.fileno()).st_size)
            process.terminate()
            assert f"until these processes exit: {writer.pid} (cat)" in process.stderr.readline()
            writer.communicate(b"two")
        assert process.wait(TIMEOUT_SECONDS) == 0
    assert (tmp_path / "output/log").read_text() == "one two"


def test_stop_ignores_an_idle_process_that_shares_the_sender_s_log(cluster, version, tmp_path):
    """It may be the `sleep` of a script that polls for the mount's exit. A later write gets an error."""
    with start_mount(cluster, version, tmp_path) as process, open(tmp_path / "data/log", "w") as log:
        with subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=log, stderr=subprocess.PIPE) as child:
            process.terminate()
            assert "wrote to" in process.stderr.readline()
            assert process.wait(TIMEOUT_SECONDS) == 0
            assert b"Read-only file system" in child.communicate(b"late")[1]
        assert child.returncode == 1


@pytest.mark.parametrize("holder", ["child", "child and sender", "grandchild"])
def test_inherited_file_stays_readable_after_the_stop(cluster, tmp_path, holder):
    """Its holder has sent no request, and the next mount has other content at the file's path."""
    content = create_random_bytes(12 << 20, 3)
    version = cluster.publish_files({"data.bin": content})
    os.mkfifo(resume := tmp_path / "resume")
    script = f"read line < {resume}; exec cat"
    script = f"exec 3<&0; ({script} <&3) &" if holder == "grandchild" else script
    with start_mount(cluster, version, tmp_path, "--max-fetch", "100%") as process:
        server, file = get_helpers(process)[1], open(tmp_path / "data/data.bin", "rb")  # noqa: SIM115
        os.set_inheritable(file.fileno(), True)
        reader = subprocess.Popen(["sh", "-c", script], stdin=file, stdout=subprocess.PIPE)
        if holder != "child and sender":
            file.close()
        process.terminate()
        assert process.wait(TIMEOUT_SECONDS) == 0
        assert "stay readable until they are closed" in process.stderr.read()
    with reader, start_mount(cluster, cluster.publish_files({"data.bin": CONTENT}), tmp_path):
        deletion = cluster.run_pinch("delete", version.label, check=False)
        resume.write_text("\n")
        assert reader.stdout.read() == content
    file.close()
    assert "registered run" in deletion.stderr
    wait_until(lambda: read_start_time(server.pid) is None)
    cluster.run_pinch("delete", version.label)


def test_short_read_waits_for_the_agent_that_follows_an_unmount(cluster, tmp_path):
    """Once the first agent has exited, the server's path for cached reads finds no cache."""
    content = create_random_bytes(12 << 20, 4)
    version = cluster.publish_files({"data.bin": content})
    code = "f = open('data.bin', 'rb', 0); print(f.read(9).hex()); input(); print(f.read(9).hex())"
    with start_mount(cluster, version, tmp_path) as process:
        server = get_helpers(process)[1]
        reader = subprocess.Popen([sys.executable, "-uc", code], cwd=tmp_path / "data", **PIPES)
        try:
            assert reader.stdout.readline().decode().strip() == content[:9].hex()
            detach_mount(str(tmp_path / "data"))
            process.wait(TIMEOUT_SECONDS)
            wait_until(lambda: not any("memfd:pinch-cache" in item.path for item in server.memory_maps()))
            assert reader.communicate(b"\n", TIMEOUT_SECONDS)[0].decode().strip() == content[9:18].hex()
        finally:
            reader.kill()


def test_working_directory_stays_readable_after_the_stop(cluster, version, tmp_path):
    with start_mount(cluster, version, tmp_path) as process:
        command = ["sh", "-c", "read line; cat data.bin result"]
        with subprocess.Popen(command, cwd=tmp_path / "data", **PIPES) as reader:
            (tmp_path / "data/result").write_text("mine")
            process.terminate()
            assert process.wait(TIMEOUT_SECONDS) == 0
            assert run_shell(cluster, version, tmp_path, "echo later > {data}/result").returncode == 0
            assert reader.communicate(b"\n", timeout=TIMEOUT_SECONDS)[0] == CONTENT + b"mine"


def test_stop_ignores_a_deleted_local_file_at_the_mount_s_path(cluster, version, tmp_path):
    (tmp_path / "data").mkdir()
    with open(path := tmp_path / "data/data.bin", "wb") as file:
        holder = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=file)
    path.unlink()
    with holder, start_mount(cluster, version, tmp_path) as process:
        process.terminate()
        assert "stays mounted" not in process.stderr.readline()
        assert process.wait(TIMEOUT_SECONDS) == 0


@pytest.mark.parametrize("change", ["rm data.bin", "mv data.bin renamed.bin", "true"])
def test_adoption_after_a_kill_records_which_replacements_exist(cluster, version, tmp_path, change):
    """The state that the kill leaves still has the replacement."""
    with start_mount(cluster, version, tmp_path) as process:
        script = f"rm data.bin; echo new > data.bin; sync data.bin; {change}"
        subprocess.run(["sh", "-ec", script], cwd=tmp_path / "data", check=True)
        get_helpers(process)[1].kill()
        assert process.wait(TIMEOUT_SECONDS) == 69
    assert ("count as deleted: data.bin" in adopt_failed_writes(cluster, tmp_path)) == (change != "true")
    expected_listing = {"rm": "", "mv": "renamed.bin\n", "true": "data.bin\n"}[change.split()[0]]
    result = run_shell(cluster, version, tmp_path, "ls {data}")
    assert (result.returncode, result.stdout) == (0, expected_listing)
    (tmp_path / "output/data.bin").unlink(missing_ok=True)
    assert run_shell(cluster, version, tmp_path, "true").returncode == (2 if change == "true" else 0)


def test_killed_mount_keeps_no_marker_without_its_mapped_row(cluster, version, tmp_path):
    code = DELAYED_WRITEBACK + "import runpy; runpy.run_module('pinch', run_name='__main__')"
    script = """
import mmap, os
os.ftruncate(descriptor := os.open("data/rows", os.O_RDWR | os.O_CREAT), 1)
rows = mmap.mmap(descriptor, 1)
rows[0] = 1
open("data/marker", "w").close()
print(flush=True)
input()
"""
    with (
        start_mount(cluster, version, tmp_path, command=[sys.executable, "-c", code]) as process,
        subprocess.Popen([sys.executable, "-c", script], cwd=tmp_path, **PIPES) as writer,
    ):
        writer.stdout.readline()
        server = get_helpers(process)[1]
        kill_processes(psutil.Process(process.pid), *server.children(), server)
        writer.kill()
    detach_mount(str(tmp_path / "data"))
    assert (tmp_path / "output/marker").exists() and (tmp_path / "output/rows").read_bytes() == b"\0"
    result = run_shell(cluster, version, tmp_path, "ls {data}")
    assert (result.returncode, result.stdout) == (0, "data.bin\n") and "pinch output adopt" in result.stderr


def test_writes_of_a_killed_command_need_an_adoption(cluster, version, tmp_path):
    command = ["sh", "-c", "echo one > data/rows; echo; read line; echo two >> data/rows"]
    with (
        start_mount(cluster, version, tmp_path) as process,
        subprocess.Popen(command, cwd=tmp_path, **PIPES) as writer,
    ):
        writer.stdout.readline()
        server = get_helpers(process)[1]
        process.kill()
        assert "pinch output adopt" in process.stderr.readline()
        writer.communicate(b"\n", timeout=TIMEOUT_SECONDS)
        wait_until(lambda: read_start_time(server.pid) is None)
    assert run_shell(cluster, version, tmp_path, "ls {data}").stdout == "data.bin\n"
    adopt_failed_writes(cluster, tmp_path)
    assert run_shell(cluster, version, tmp_path, "cat {data}/rows").stdout == "one\ntwo\n"


def test_rename_with_flags(cluster, version, tmp_path):
    def rename_file(old_name, new_name, flags):
        paths = (os.fsencode(tmp_path / "data" / name) for name in (old_name, new_name))
        return libc.renameat2(0, next(paths), 0, next(paths), flags) and ctypes.get_errno()

    with start_mount(cluster, version, tmp_path):
        (tmp_path / "data/new").write_text("new")
        assert rename_file("new", "data.bin", RENAME_NOREPLACE) == errno.EEXIST
        assert rename_file("new", "data.bin", RENAME_EXCHANGE) == errno.EINVAL
        assert rename_file("data.bin", "old", RENAME_NOREPLACE) == 0
        assert rename_file("new", "data.bin", RENAME_NOREPLACE) == 0
    result = run_shell(cluster, version, tmp_path, "cat {data}/data.bin; wc -c < {data}/old")
    assert result.stdout == f"new{len(CONTENT)}\n"
