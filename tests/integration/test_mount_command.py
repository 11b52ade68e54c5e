import contextlib
import json
import mmap
import os
import signal
import subprocess
import sys

import psutil
import pytest

from pinch.worker.mount.mountpoint import detach_mount, is_mounted
from pinch.worker.mount.processes import read_start_time
from tests.support.cluster import PINCH_COMMAND
from tests.support.trees import create_random_bytes
from tests.support.waiting import TIMEOUT_SECONDS, wait_until
from tests.support.writeback import DELAYED_WRITEBACK

CONTENT = create_random_bytes(300_000, 1)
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


@contextlib.contextmanager
def start_mount(cluster, version, directory, *options):
    with subprocess.Popen(
        [*PINCH_COMMAND, "mount", version.label, "data", "--output-directory", "output", *options],
        cwd=directory,
        env=cluster.environment,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    ) as process:
        try:
            assert process.stdout.readline() == f"{version.label}\n", process.stderr.read()
            yield process
        finally:
            process.terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(TIMEOUT_SECONDS)
            process.kill()


def get_helpers(command):
    """Return the children in the order of their creation: the agent, the mount server and any analysis."""
    with open(f"/proc/{command.pid}/task/{command.pid}/children") as file:
        return [psutil.Process(int(pid)) for pid in file.read().split()]


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM], ids=["int", "term"])
def test_mount_ends_cleanly(cluster, version, tmp_path, signal_number):
    with start_mount(cluster, version, tmp_path) as process:
        assert (tmp_path / "data/data.bin").read_bytes() == CONTENT
        (tmp_path / "data/result").write_text("saved")
        process.send_signal(signal_number)
        assert process.wait(TIMEOUT_SECONDS) == 0
        log = process.stderr.read()
        assert f"output is in {tmp_path}/output" in log
        assert "Discard their results" not in log
    assert os.listdir(tmp_path) == ["output"]
    assert (tmp_path / "output/result").read_text() == "saved"


@pytest.mark.parametrize("has_reader", [True, False])
def test_lazy_unmount_saves_the_output_and_names_any_reader(cluster, version, tmp_path, has_reader):
    script = "printf saved > data/result; echo; read line"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with (
        start_mount(cluster, version, tmp_path) as process,
        subprocess.Popen(["sh", "-c", script], cwd=tmp_path, **pipes) as reader,
    ):
        reader.stdout.readline()
        if not has_reader:
            reader.communicate(timeout=TIMEOUT_SECONDS)
        detach_mount(str(tmp_path / "data"))
        assert process.wait(TIMEOUT_SECONDS) == 0
        log = process.stderr.read()
        assert f"output is in {tmp_path}/output" in log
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


def test_stop_waits_for_a_process_that_has_inherited_a_writable_file(cluster, version, tmp_path):
    with start_mount(cluster, version, tmp_path) as process:
        with open(tmp_path / "data/rows", "w") as file:
            writer = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=file)
        with writer:
            process.terminate()
            assert (
                f"stays mounted until these processes exit: {writer.pid} (cat)" in process.stderr.readline()
            )
            writer.communicate(b"row")
        assert process.wait(TIMEOUT_SECONDS) == 0
    assert (tmp_path / "output/rows").read_text() == "row"


@pytest.mark.parametrize("is_removed_in_mount", [False, True])
def test_removed_replacement_is_absent_only_if_a_mount_has_removed_it(
    cluster, version, tmp_path, is_removed_in_mount
):
    run = ["run", version.label, "--output-directory", tmp_path / "output", "sh", "-c"]
    cluster.run_pinch(*run, "echo new > {data}/data.bin")
    if is_removed_in_mount:
        with start_mount(cluster, version, tmp_path) as process:
            (tmp_path / "data/data.bin").unlink()
            get_helpers(process)[1].kill()
            process.kill()
        detach_mount(str(tmp_path / "data"))
    else:
        (tmp_path / "output/data.bin").unlink()
    for _ in range(2):
        result = cluster.run_pinch(*run, "ls {data}", check=False)
        assert (result.returncode, result.stdout) == (0 if is_removed_in_mount else 2, "")
        assert ("was removed outside a mount" in result.stderr) != is_removed_in_mount


def test_stop_waits_for_a_process_that_has_inherited_a_read_only_file(cluster, version, tmp_path):
    os.mkfifo(resume := tmp_path / "resume")
    with start_mount(cluster, version, tmp_path) as process:
        with open(tmp_path / "data/data.bin", "rb") as file:
            command = ["sh", "-c", f"read line < {resume}; exec cat"]
            reader = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, pass_fds=[file.fileno()]
            )
            path = f"/proc/{reader.pid}/fd/{file.fileno()}"
        with reader:
            process.terminate()
            notice = process.stderr.readline()
            is_open = os.path.exists(path)
            resume.write_text("\n")
        assert f"until these processes exit: {reader.pid} (sh)" in notice and is_open
        assert process.wait(TIMEOUT_SECONDS) == 0


def test_stop_ignores_a_deleted_local_file_at_the_mount_s_path(cluster, version, tmp_path):
    (tmp_path / "data").mkdir()
    with open(path := tmp_path / "data/data.bin", "wb") as file:
        holder = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=file)
    path.unlink()
    with holder, start_mount(cluster, version, tmp_path) as process:
        process.terminate()
        assert "stays mounted" not in process.stderr.readline()
        assert process.wait(TIMEOUT_SECONDS) == 0


def test_stop_ignores_a_process_that_shares_the_sender_s_log(cluster, version, tmp_path):
    with (
        start_mount(cluster, version, tmp_path) as process,
        contextlib.ExitStack() as stack,
    ):
        stack.callback(os.close, log := os.open(tmp_path / "data/log", os.O_WRONLY | os.O_CREAT))
        with subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=log):
            process.terminate()
            assert "output is in" in process.stderr.readline()
            assert process.wait(TIMEOUT_SECONDS) == 0


@pytest.mark.parametrize(
    "is_inheritable",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="all children have the file"),
        ),
    ],
)
def test_stop_waits_for_a_process_that_shares_the_sender_s_input(cluster, version, tmp_path, is_inheritable):
    with start_mount(cluster, version, tmp_path) as process, open(tmp_path / "data/data.bin", "rb") as file:
        os.set_inheritable(file.fileno(), is_inheritable)
        with subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=[file.fileno()]) as reader:
            process.terminate()
            assert f"until these processes exit: {reader.pid} (cat)" in process.stderr.readline()
        assert process.wait(TIMEOUT_SECONDS) == 0


def test_stop_waits_for_a_process_that_inherits_a_file_after_the_request(cluster, version, tmp_path):
    os.mkfifo(resume := tmp_path / "resume")
    script = f"exec 3< data/data.bin; echo; read line; (read line < {resume}; wc -c <&3) &"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with (
        start_mount(cluster, version, tmp_path) as process,
        subprocess.Popen(["sh", "-c", script], cwd=tmp_path, **pipes) as driver,
    ):
        driver.stdout.readline()
        process.terminate()
        assert f"until these processes exit: {driver.pid} (sh)" in process.stderr.readline()
        driver.stdin.close()
        driver.wait(TIMEOUT_SECONDS)
        try:
            for mode in (0o600, 0o400):  # The second save follows a search that saw the driver's exit.
                (tmp_path / "data/data.bin").chmod(mode)
                wait_until(
                    lambda mode=mode: read_saved_modes(tmp_path)[:1] == [mode] or process.poll() is not None
                )
            assert process.poll() is None
        finally:
            resume.write_text("\n")
        assert int(driver.stdout.read()) == len(CONTENT)
        assert process.wait(TIMEOUT_SECONDS) == 0


def read_saved_modes(directory):
    state = json.loads((directory / "output/.pinch-overlay/changes.json").read_text())
    return [change.get("mode", 0) & 0o777 for change in state["changes"]]


def test_removed_replacement_is_refused_after_a_killed_mount(cluster, version, tmp_path):
    with start_mount(cluster, version, tmp_path) as process:
        (tmp_path / "data/data.bin").unlink()
        with open(tmp_path / "data/data.bin", "wb") as file:
            os.fsync(file.fileno())
        get_helpers(process)[1].kill()
        process.kill()
    detach_mount(str(tmp_path / "data"))
    (tmp_path / "output/data.bin").unlink()
    options = ["--output-directory", tmp_path / "output"]
    assert cluster.run_pinch("run", version.label, *options, "true", check=False).returncode == 2


@pytest.mark.parametrize("is_renamed", [False, True])
def test_killed_mount_may_have_removed_a_recorded_replacement(cluster, version, tmp_path, is_renamed):
    path = tmp_path / "data/data.bin"
    with start_mount(cluster, version, tmp_path) as process:
        path.unlink()
        with open(path, "wb") as file:
            os.fsync(file.fileno())
        assert read_saved_modes(tmp_path) != [0]
        server = get_helpers(process)[1]
        if is_renamed:
            path.rename(tmp_path / "data/renamed.bin")
        else:
            path.unlink()
        server.kill()
        process.kill()
    detach_mount(str(tmp_path / "data"))
    result = cluster.run_pinch(
        "run", version.label, "--output-directory", tmp_path / "output", "ls", "{data}"
    )
    assert result.stdout == ("renamed.bin\n" if is_renamed else "")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the state does not record the replacement")
def test_removed_replacement_of_an_earlier_release_is_refused(cluster, version, tmp_path):
    run = ["run", version.label, "--output-directory", tmp_path / "output", "sh", "-c"]
    cluster.run_pinch(*run, "echo new > {data}/data.bin")
    state_path = tmp_path / "output/.pinch-overlay/changes.json"
    state_path.write_text(
        json.dumps(json.loads(state_path.read_text()) | {"changes": [{"path": "data.bin"}]})
    )
    (tmp_path / "output/data.bin").unlink()
    assert cluster.run_pinch(*run, "true", check=False).returncode == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the kill precedes the kernel's writeback")
def test_killed_mount_keeps_no_marker_without_its_mapped_row(cluster, version, tmp_path, monkeypatch):
    code = DELAYED_WRITEBACK + "import runpy; runpy.run_module('pinch', run_name='__main__')"
    monkeypatch.setattr(f"{__name__}.PINCH_COMMAND", [sys.executable, "-c", code])
    script = """
import mmap, os
os.ftruncate(descriptor := os.open("data/rows", os.O_RDWR | os.O_CREAT), 1)
rows = mmap.mmap(descriptor, 1)
rows[0] = 1
open("data/marker", "w").close()
print(flush=True)
input()
"""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with (
        start_mount(cluster, version, tmp_path) as process,
        subprocess.Popen([sys.executable, "-c", script], cwd=tmp_path, **pipes) as writer,
    ):
        writer.stdout.readline()
        server = get_helpers(process)[1]
        server.suspend()
        for killed_process in (process, *server.children(), server, writer):
            killed_process.kill()
    detach_mount(str(tmp_path / "data"))
    options = ["--output-directory", tmp_path / "output", "test", "-e", "{data}/marker"]
    has_marker = cluster.run_pinch("run", version.label, *options, check=False).returncode == 0
    assert not has_marker or (tmp_path / "output/rows").read_bytes() == b"\1"
