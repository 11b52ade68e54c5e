"""Stored paths at the end of a run, after a lazy unmount, and in a mount namespace."""

import fcntl
import os
import signal
import subprocess
from pathlib import Path

from pinch.worker.mount.processes import read_start_time
from tests.integration.test_concurrent_runs import label, start_interactive  # noqa: F401
from tests.integration.test_default_paths import finish_run, start_run  # noqa: F401
from tests.support.users import create_user_prefix
from tests.support.waiting import wait_until


def test_file_is_opened_under_a_temporary_path_while_its_run_syncs(start_interactive, tmp_path):  # noqa: F811
    """A lease on the output file blocks the sync."""
    first, second, third = start_interactive(), start_interactive(), start_interactive()
    server_pid = second.analysis.get_children()[1].pid
    second.evaluate("(data / 'result').write_text('new')")
    with open(tmp_path / "1/output/result") as leased_file:

        def try_acquire_lease():
            try:
                fcntl.fcntl(leased_file, fcntl.F_SETSIG, signal.SIGURG)  # It is ignored by default.
                fcntl.fcntl(leased_file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            except BlockingIOError:  # The server has not closed the file yet.
                return False
            return True

        wait_until(try_acquire_lease)
        print(file=second.analysis.process.stdin, flush=True)
        wait_until(lambda: fcntl.fcntl(leased_file, fcntl.F_GETLEASE) != fcntl.F_WRLCK)
        print(f"globals().update(file=open('{second.path}/value'))", file=third.analysis.process.stdin)
        third.analysis.process.stdin.flush()
        wait_until(lambda: list(Path(second.path).parent.glob(f".servers-*/{server_pid}-*")))
    assert third.analysis.process.stdout.readline() == "None\n"
    second.analysis.finish(0)
    assert third.evaluate("file.read()") == "'one'"
    third.finish()
    first.finish()


def test_background_process_reads_a_stored_path_while_its_agent_ends(start_interactive, tmp_path):  # noqa: F811
    """The process reads continuously, from before the run's end until after the launcher's exit."""
    first, second = start_interactive("--max-fetch", "100%"), start_interactive("--max-fetch", "100%")
    second.evaluate(f"os.chdir('{tmp_path}')")
    code = f"""
descriptor = os.open('{first.path}/signal', 0)
expected = os.pread(descriptor, 8, 0)
if not (pid := os.fork()):
    os.closerange(0, 3)
    try:
        while not os.path.exists('stop'):
            assert os.pread(descriptor, 8, 0) == expected
        Path('complete').touch()
    finally:
        os._exit(0)
"""
    second.evaluate(f"exec({code!r})")
    pid = int(second.evaluate("pid"))
    try:
        second.finish()
    finally:
        (tmp_path / "stop").touch()
    wait_until(lambda: read_start_time(pid) is None)
    assert (tmp_path / "complete").exists()
    first.finish()


def test_lazy_unmount_of_the_version_s_busy_path_fails_its_dependents(start_interactive):  # noqa: F811
    first, second = start_interactive(), start_interactive()
    first.evaluate("os.open(data / 'value', 0)")
    subprocess.run(["umount", "-l", first.path], check=True)
    assert "it was unmounted" in second.finish(69).stderr
    first.finish(69)


def test_namespace_s_temporary_path_leads_to_the_version_in_later_runs(label, start_run):  # noqa: F811
    prefix, script = create_user_prefix(has_user_namespaces=True), "echo {data}; read line"
    first, version_path = start_run(prefix, label, script)
    second, path = start_run(prefix, label, script)
    assert os.path.dirname(path) != os.path.dirname(version_path)
    finish_run(second)
    third, _ = start_run(prefix, label, f"{script}; cat {path}/value")
    assert finish_run(third) == ["one"]
    finish_run(first)
    fourth, _ = start_run(prefix, label, f"{script}; cat {path}/value")
    assert finish_run(fourth) == ["one"]
