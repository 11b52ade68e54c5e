"""The mount on a version's path outlives the kill of any run, for the concurrent runs that follow it."""

import contextlib
import errno
import os
import shlex
import subprocess
import threading

import psutil
import pytest
from pinch.worker.mount.resumption import MAX_REQUEST_BYTES, fail_lost_requests

from pinch.common.system.procfs import read_process_file, read_process_link, read_thread_state
from pinch.worker.mount.fuse import kernel
from pinch.worker.mount.mountpoint import create_mount, is_mounted
from pinch.worker.mount.processes import read_start_time
from tests.integration.test_concurrent_runs import SIGNAL, label, start_interactive  # noqa: F401
from tests.support.cluster import PINCH_COMMAND
from tests.support.users import create_user_prefix
from tests.support.waiting import TIMEOUT_SECONDS, wait_until


@pytest.fixture
def start_task(start_interactive, monkeypatch, tmp_path):  # noqa: F811
    """Start a run whose processes all have its `marker` in their environment, like a batch job's cgroup."""
    runs = []

    def start_next(*options):
        monkeypatch.setenv("TASK_MARKER", marker := f"{tmp_path}-{len(runs)}")
        runs.append(run := start_interactive(*options))
        run.marker = f"TASK_MARKER={marker}\0".encode()
        return run

    return start_next


def list_task_pids(run):
    return [pid for pid in psutil.pids() if run.marker in read_process_file(pid, "environ")]


def suspend_process(process):
    process.suspend()
    wait_until(lambda: all(read_thread_state(thread.id) == b"T" for thread in process.threads()))


def kill_task(run):
    """No process of the task reacts to the death of another."""
    while pids := list_task_pids(run):
        for action in (psutil.Process.suspend, psutil.Process.kill):
            for pid in pids:
                with contextlib.suppress(psutil.NoSuchProcess):
                    action(psutil.Process(pid))
        wait_until(lambda: not any(map(read_start_time, pids)))


def end_task(run, is_cancelled):
    if not is_cancelled:
        run.finish()
    kill_task(run)


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_stored_path_has_no_gap_after_the_kill_of_its_task(start_task, is_cancelled):
    """Suspending the second run's server stretches the time in which the path has no server."""
    first, second = start_task(), start_task()
    analysis_pid = int(second.evaluate("os.getpid()"))
    suspend_process(server := second.analysis.get_children()[1])
    end_task(first, is_cancelled)
    print(f"os.path.isfile('{first.path}/value')", file=second.analysis.process.stdin, flush=True)
    output = []
    reader = threading.Thread(target=lambda: output.append(second.analysis.process.stdout.readline()))
    reader.start()
    wait_until(lambda: output or read_process_file(analysis_pid, "wchan") == b"request_wait_answer")
    server.resume()
    reader.join(TIMEOUT_SECONDS)
    assert output == ["True\n"]
    second.finish()
    wait_until(lambda: not (is_mounted(first.path) or os.path.exists(first.path)))


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_open_files_outlive_each_task_that_serves_the_path(start_task, is_cancelled):
    first, second = start_task(), start_task()
    path = first.path
    first.evaluate("(data / 'array/new').touch(), os.listdir(data / 'array')")
    end_task(first, is_cancelled)
    assert second.evaluate(f"open('{path}/value').read()") == "'one'"  # Its successor now has the path.
    third = start_task("--max-fetch", "100%")
    descriptor, unread_descriptor = (third.evaluate(f"os.open('{path}/signal', 0)") for _ in range(2))
    third.evaluate(f"globals().update(mapping=mmap.mmap({descriptor}, 0, access=mmap.ACCESS_READ))")
    third.evaluate(f"os.chdir('{path}/array')")
    end_task(second, is_cancelled)
    assert third.evaluate(f"os.pread({descriptor}, 8, 1 << 20)") == repr(SIGNAL[1 << 20 :][:8])
    assert third.evaluate("mapping[-8:]") == repr(SIGNAL[-8:])
    assert third.evaluate(f"os.close({unread_descriptor})") == "None"
    assert (
        third.evaluate("os.path.exists('new'), os.listdir(), open('1').read()") == "(False, ['0', '1'], '1')"
    )
    assert third.finish().report["distinct_bytes_read"] > 16


@pytest.mark.parametrize(
    "change, access",
    [
        ("os.replace(data / 'other', data / 'value')", "(stored / 'value').read_text()"),
        ("os.replace(data / 'signal', data / 'value')", "(stored / 'value').stat()"),
        ("os.rename(data / 'array', data / 'moved')", "open(stored / 'moved/0')"),
        ("os.pwrite(os.open(data / 'signal', os.O_RDWR), b'x', 9)", "open(stored / 'signal', 'rb').read(1)"),
    ],
)
def test_killed_task_passes_on_no_change_that_the_kernel_has_cached(start_task, change, access):
    first, second, third = start_task(), start_task(), start_task()
    first.evaluate(change)
    first.evaluate(access.replace("stored", "data"))
    end_task(first, is_cancelled=False)
    second.evaluate(access.replace("stored", f"Path({first.path!r})"))
    assert "the mount of another run" in second.finish(69).stderr
    third.finish()


def test_cancelled_task_passes_on_no_page_that_it_has_changed(start_task, monkeypatch):
    monkeypatch.setenv("PINCH_BUFFERED_MOUNT", "1")  # With direct I/O, each new mapping drops the pages.
    first, second = start_task(), start_task()
    first.evaluate("globals().update(mapping=mmap.mmap(os.open(data / 'signal', os.O_RDWR), 4096))")
    first.evaluate("mapping.write(b'changed')")
    kill_task(first)
    mapping = f"mmap.mmap(os.open('{first.path}/signal', 0), 4096, access=mmap.ACCESS_READ)"
    assert second.evaluate(f"{mapping}[:7]") == repr(SIGNAL[:7])
    second.finish()


def test_successor_serves_a_user_without_root(cluster, label, on_node, job_directory):  # noqa: F811
    run = f"{shlex.join(PINCH_COMMAND)} run {label} -- sh -c"
    (job_directory / "job.sh").write_text(
        f"""mkfifo first second resume
        {run} 'echo $PINCH_DATA $PPID > first; exec sleep 1000' & read path launcher < first
        {run} 'echo > second; read line < resume; cat $0/value' $path & read line < second
        pids="$launcher $(cat /proc/$launcher/task/*/children)"
        kill -STOP $pids; kill -KILL $pids; echo > resume; wait $!"""
    )
    job_directory.chmod(0o777)
    (config := job_directory / "client.toml").write_bytes(cluster.config_file.read_bytes())
    environment = cluster.environment | {"PINCH_CONFIG": str(config)}
    environment |= dict.fromkeys(("HOME", "XDG_STATE_HOME", "PINCH_CACHE_DIR", "TMPDIR"), str(job_directory))
    command = [*on_node, *create_user_prefix(has_user_namespaces=False), "sh", "job.sh"]
    command[command.index("--wd") : command.index("--wd") + 1] = ["env", "-C", job_directory]
    assert subprocess.check_output(command, env=environment, text=True, timeout=TIMEOUT_SECONDS) == "one"


def test_analysis_with_a_mapping_ends_after_the_kill_of_its_server(start_task):
    """Its page fault makes the successor open the file, for readahead, while that page is locked."""
    first, second = start_task("--max-fetch", "100%"), start_task("--max-fetch", "100%")
    first.evaluate(
        "globals().update(mapping=mmap.mmap(os.open(data / 'signal', 0), 0, access=mmap.ACCESS_READ))"
    )
    first.kill_server()
    print("zlib.crc32(mapping)\n", file=first.analysis.process.stdin, flush=True)
    try:
        assert first.analysis.process.wait(TIMEOUT_SECONDS) == 69
    except subprocess.TimeoutExpired:  # Nothing else ends the deadlock.
        subprocess.run(["umount", "-fl", first.path], check=False)
        raise
    second.finish()


def test_run_starts_beside_a_suspended_server_and_outlives_it(start_task):
    first = start_task()
    suspend_process(server := first.analysis.get_children()[1])
    second = start_task()
    server.resume()
    own_server = second.analysis.get_children()[1]
    wait_until(lambda: count_fuse_descriptors(own_server.pid) == 2)
    kill_task(first)
    assert second.evaluate(f"open('{first.path}/value').read()") == "'one'"
    second.finish()


def count_fuse_descriptors(pid):
    names = os.listdir(f"/proc/{pid}/fd")
    return [read_process_link(pid, f"fd/{name}") for name in names].count("/dev/fuse")


def test_guard_leaves_the_mount_to_a_successor(start_task):
    first, second = start_task(), start_task()
    descriptor = second.evaluate(f"os.open('{first.path}/value', 0)")
    server = first.analysis.get_children()[1]
    first.finish()
    wait_until(server.children)
    server.kill()
    assert second.evaluate(f"os.read({descriptor}, 9)") == "b'one'"
    second.finish()


def test_forced_unmount_of_the_version_s_path_fails_its_dependents(start_task):
    first, second = start_task(), start_task()
    server = second.analysis.get_children()[1]
    wait_until(lambda: count_fuse_descriptors(server.pid) == 2)
    first.finish()
    subprocess.run(["umount", "-fl", first.path], check=True)
    wait_until(lambda: count_fuse_descriptors(server.pid) == 1)
    assert "it was unmounted" in second.finish(69).stderr


def test_lost_request_fails_on_a_kernel_that_cannot_repeat_it(tmp_path):
    point, descriptor = create_mount(str(tmp_path / "data"))

    def send_reply(request, error_number, payload=b""):
        unique = kernel.IN_HEADER.unpack_from(request)[1]
        header = kernel.OUT_HEADER.pack(kernel.OUT_HEADER.size + len(payload), -error_number, unique)
        os.write(descriptor, header + payload)

    failures, is_answered = [], threading.Event()

    def answer_request(request, length):
        send_reply(request, 0, bytes(kernel.STATFS_OUT.size))
        is_answered.set()

    try:
        reply = kernel.INIT_OUT.pack(kernel.MAJOR_VERSION, kernel.MINOR_VERSION, *[0] * 9)
        send_reply(os.read(descriptor, MAX_REQUEST_BYTES), 0, reply)
        process = subprocess.Popen(["cat", f"{point.directory}/value"], stderr=subprocess.PIPE, text=True)
        os.read(descriptor, MAX_REQUEST_BYTES)
        fail_lost_requests(descriptor, point.directory, answer_request, lambda: failures.append(True))
        assert os.strerror(errno.EIO) in process.communicate(timeout=TIMEOUT_SECONDS)[1]
        assert failures == [True] and is_answered.wait(TIMEOUT_SECONDS)
    finally:
        os.close(descriptor)
        point.remove()
