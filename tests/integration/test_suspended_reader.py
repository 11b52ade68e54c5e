"""A suspended run that has followed a stored path does not block the run whose mount is there."""

import contextlib
import subprocess

import pytest

from pinch.common.system.procfs import read_process_file
from tests.integration.test_concurrent_runs import SIGNAL, label, start_interactive  # noqa: F401
from tests.integration.test_mount_succession import suspend_process
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

BLOCKED_TIMEOUT_SECONDS = 5


@contextlib.contextmanager
def suspend_processes(processes):
    try:
        for process in processes:
            suspend_process(process)
        yield
    finally:
        for process in processes:
            process.resume()


def test_run_ends_beside_a_suspended_reader_of_its_path(start_interactive):  # noqa: F811
    """Another thread opens the file, so the server has not cached the run of that process ID."""
    first, second = start_interactive(), start_interactive()
    executor = "__import__('concurrent.futures').futures.ThreadPoolExecutor()"
    descriptor = second.evaluate(f"{executor}.submit(os.open, '{first.path}/value', 0).result()")
    with suspend_processes(second.analysis.get_children()):
        first.finish()
    assert second.evaluate(f"os.read({descriptor}, 9)") == "b'one'"
    second.finish()


def test_run_reads_while_another_run_s_read_waits_for_a_suspended_agent(start_interactive):  # noqa: F811
    """The server thread that gets that read has no connection to the agent yet."""
    first, second = start_interactive(), start_interactive("--max-fetch", "100%")
    agent, _, analysis = second.analysis.get_children()
    descriptor = second.evaluate(f"os.open('{first.path}/signal', 0)")
    with suspend_processes([agent]):
        print(f"os.pread({descriptor}, 8, 2 << 20)", file=second.analysis.process.stdin, flush=True)
        wait_until(lambda: read_process_file(analysis.pid, "wchan") == b"request_wait_answer")
        subprocess.run(["cat", f"{first.path}/value"], timeout=TIMEOUT_SECONDS, check=True)
    assert second.analysis.process.stdout.readline().strip() == repr(SIGNAL[2 << 20 :][:8])
    second.finish()
    first.finish()


@pytest.mark.xfail(
    strict=True, raises=subprocess.TimeoutExpired, reason="the unanswered lookup holds the directory's lock"
)
def test_directory_changes_while_a_suspended_run_looks_up_a_name_in_it(start_interactive):  # noqa: F811
    first, second = start_interactive(), start_interactive()
    _, server, analysis = second.analysis.get_children()
    second.evaluate(f"os.path.exists('{first.path}/array/0')")
    with contextlib.ExitStack() as stack, suspend_processes([server]):
        print(f"os.path.exists('{first.path}/array/absent')", file=second.analysis.process.stdin, flush=True)
        wait_until(lambda: read_process_file(analysis.pid, "wchan") == b"request_wait_answer")
        writer = stack.enter_context(subprocess.Popen(["mkdir", f"{first.path}/array/new"]))
        for run in (first, second):
            stack.callback(run.finish)
        assert writer.wait(BLOCKED_TIMEOUT_SECONDS) == 0
