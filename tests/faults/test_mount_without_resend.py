"""A mount server's death on a kernel before Linux 6.9, which lacks FUSE_NOTIFY_RESEND."""

import os
import subprocess

import pytest

from pinch.common.system.procfs import read_process_file
from pinch.worker.mount.processes import read_start_time
from tests.faults.test_living_readers import remove_by_force
from tests.faults.test_mount_limits import FAILURE_TIMEOUT_SECONDS, end_run
from tests.integration.test_concurrent_runs import SIGNAL, label, start_interactive  # noqa: F401
from tests.integration.test_default_paths import start_standing_worker
from tests.integration.test_mount_command import get_helpers, start_mount
from tests.integration.test_mount_succession import suspend_process
from tests.support.trees import create_random_bytes
from tests.support.waiting import wait_until


def disable_resend(directory, monkeypatch):
    """Make new processes send an unknown notification in its place, which the kernel refuses with EINVAL."""
    code = "from pinch.worker.mount.fuse import kernel; kernel.NOTIFY_RESEND = 1000"
    (directory / "sitecustomize.py").write_text(code)
    monkeypatch.setenv("PYTHONPATH", str(directory), prepend=os.pathsep)


@pytest.mark.parametrize(
    "has_resend",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="the request is lost"),
        ),
    ],
)
def test_run_outlives_a_kill_of_the_path_s_server_during_its_read(
    start_interactive,  # noqa: F811
    tmp_path,
    monkeypatch,
    has_resend,
):
    if not has_resend:
        disable_resend(tmp_path, monkeypatch)
    first, second = start_interactive(), start_interactive("--max-fetch", "100%")
    agent, _, analysis = second.analysis.get_children()
    descriptor = second.evaluate(f"os.open('{first.path}/signal', 0)")
    suspend_process(agent)  # The path's server reads through it.
    print(f"os.pread({descriptor}, 8, 2 << 20)", file=second.analysis.process.stdin, flush=True)
    wait_until(lambda: read_process_file(analysis.pid, "wchan") == b"request_wait_answer")
    os.statvfs(first.path)  # The server reads requests in order.
    first.kill_server()
    agent.resume()
    output = second.analysis.process.stdout.readline().strip()
    statuses = [end_run(run.analysis) for run in (second, first)]
    if statuses[0] == 0 and output != repr(SIGNAL[2 << 20 :][:8]):
        pytest.fail(f"the run succeeded although its read gave {output}")
    assert statuses[0] == 0


@pytest.mark.xfail(strict=True, raises=subprocess.TimeoutExpired, reason="the guard never gets that request")
def test_reader_whose_request_the_killed_server_had_read_can_be_killed(cluster, tmp_path, monkeypatch):
    version = cluster.publish_files({"signal.bin": create_random_bytes(12 << 20, 5), "notes": b"1"})
    disable_resend(tmp_path, monkeypatch)
    with start_mount(cluster, version, tmp_path) as mount:
        subprocess.run(["cat", tmp_path / "data/notes"], check=True)  # It is cached before the deletion.
        remove_by_force(cluster, version)
        pipes = {"stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE}
        with (
            subprocess.Popen(["cksum", tmp_path / "data/signal.bin"], **pipes) as reader,
            start_standing_worker() as read_file,
        ):
            read_file(tmp_path / "data/notes")  # This reader keeps the guard from closing the connection.
            wait_until(lambda: b"was deleted" in reader.stderr.readline())  # The server has read the request.
            (server := get_helpers(mount)[1]).kill()
            wait_until(lambda: read_start_time(server.pid) is None)
            reader.kill()
            assert reader.wait(FAILURE_TIMEOUT_SECONDS) == -9
