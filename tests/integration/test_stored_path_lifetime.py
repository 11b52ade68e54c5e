"""Stored paths at the end of a run, after a lazy unmount, and in a mount namespace."""

# ruff: noqa: F811

import fcntl
import glob
import os
import shlex
import signal
import subprocess
from pathlib import Path

import pytest

from pinch.common.system.procfs import read_process_file
from pinch.worker.mount.processes import read_start_time
from tests.integration.test_concurrent_runs import label, start_interactive  # noqa: F401
from tests.integration.test_default_paths import finish_run, start_run  # noqa: F401
from tests.integration.test_mount_succession import suspend_process
from tests.support.cluster import PINCH_COMMAND
from tests.support.users import create_user_prefix
from tests.support.waiting import wait_until


def test_file_is_opened_under_a_temporary_path_while_its_run_syncs(start_interactive, tmp_path):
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
        wait_until(lambda: glob.glob(f".servers-*/{server_pid}-*", root_dir=Path(second.path).parent))
    assert third.analysis.process.stdout.readline() == "None\n"
    second.analysis.finish(0)
    assert third.evaluate("file.read()") == "'one'"
    third.finish()
    first.finish()


def test_background_process_reads_a_stored_path_while_its_agent_ends(start_interactive, tmp_path):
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


def test_lazy_unmount_of_the_version_s_busy_path_fails_its_dependents(start_interactive):
    first, second = start_interactive(), start_interactive()
    first.evaluate("os.open(data / 'value', 0)")
    subprocess.run(["umount", "-l", first.path], check=True)
    assert "it was unmounted" in second.finish(69).stderr
    first.finish(69)


def test_namespace_s_temporary_path_leads_to_the_version_in_later_runs(label, start_run):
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


@pytest.mark.parametrize("is_closed_early", [False, True])
def test_file_is_opened_under_a_temporary_path_just_before_its_unmount(start_interactive, is_closed_early):
    """The tracer stops the server's main thread at `umount2`, until the tracer is killed."""
    first, second, third = start_interactive(), start_interactive(), start_interactive()
    second.evaluate("(data / 'result').write_text('new')")
    server_pid = second.analysis.get_children()[1].pid
    command = [
        "strace",
        "-e",
        "trace=umount2",
        "-e",
        "inject=umount2:delay_enter=3600s",
        "-p",
        str(server_pid),
    ]
    with subprocess.Popen(command, stderr=subprocess.PIPE) as tracer:
        try:
            tracer.stderr.readline()
            print(file=second.analysis.process.stdin, flush=True)
            assert tracer.stderr.read(len(b"umount2")) == b"umount2"
            third.evaluate(f"globals().update(file=open('{second.path}/value'))")
        finally:
            tracer.kill()
    if is_closed_early:
        wait_until(Path(second.path).is_symlink)
    else:
        second.analysis.finish(0)
    assert third.evaluate("file.read(), file.close()") == "('one', None)"
    wait_until(lambda: read_start_time(server_pid) is None)
    if is_closed_early:
        second.analysis.finish(0)
    third.finish()
    first.finish()


# The standby thread starts after the unmount, and the next mount on the path gets the same device number.
LATE_STANDBY = """
import os, time
from pinch.worker.mount import default_paths, mountpoint, standby
hold_connection = standby.Standby.hold_connection
def hold_connection_after_unmount(self):
    while mountpoint.is_mounted(self._path):
        time.sleep(0.01)
    hold_connection(self)
    os.mkdir(os.path.dirname(__file__) + "/returned")
standby.Standby.hold_connection = hold_connection_after_unmount
class MountsWithOneDevice:
    def __getattr__(self, name):
        return getattr(mountpoint, name)
    def get_mount_device(self, path):
        return mountpoint.get_mount_device(path) and "0:1"
default_paths.mountpoint = MountsWithOneDevice()
"""


def test_unmount_fails_a_run_although_the_next_mount_has_the_same_device(
    start_interactive, tmp_path, monkeypatch
):
    first = start_interactive()
    (tmp_path / "sitecustomize.py").write_text(LATE_STANDBY)
    with monkeypatch.context() as patch:
        patch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
        second = start_interactive()
    subprocess.run(["umount", "-l", first.path], check=True)
    wait_until((tmp_path / "returned").exists)
    third = start_interactive()
    assert third.evaluate(f"open('{first.path}/value').read()") == "'one'"
    assert "it was unmounted" in second.finish(69).stderr
    first.finish(69)
    third.finish()


@pytest.mark.parametrize("is_busy", [False, True])
def test_run_that_starts_after_a_lazy_unmount_finds_a_stored_path(start_interactive, is_busy):
    first, second = start_interactive(), start_interactive()
    first.evaluate("os.open(data / 'value', 0)" if is_busy else "os.stat(data / 'value')")
    subprocess.run(["umount", "-l", first.path], check=True)
    third, fourth = start_interactive(), start_interactive()
    assert third.evaluate(f"open('{first.path}/value').read()") == "'one'"
    assert "it was unmounted" in second.finish(69).stderr
    first.finish(69)
    third.finish()
    assert fourth.evaluate(f"sorted(os.listdir('{first.path}/array'))") == "['0', '1']"
    fourth.finish()
    wait_until(lambda: not os.path.lexists(first.path))


def test_run_outlives_the_kill_of_a_server_that_was_suspended_at_its_start(start_interactive):
    first = start_interactive()
    first.evaluate("(data / 'other').read_text()")
    suspend_process(first.analysis.get_children()[1])
    second = start_interactive()
    print(f"os.path.isfile('{first.path}/value')", file=second.analysis.process.stdin, flush=True)
    analysis_pid = second.analysis.get_children()[-1].pid
    wait_until(lambda: b"request_wait_answer" in read_process_file(analysis_pid, "wchan"))
    first.kill_server()
    assert second.analysis.process.stdout.readline() == "True\n"
    second.finish()
    first.finish(69)


def test_runs_in_namespaces_find_each_other_s_paths(label, start_run):
    """Each path leads to the reader's own mount, whichever run has started first."""
    prefix = create_user_prefix(has_user_namespaces=True)
    script = "echo $$ > {data}/pid; echo {data}; read paths; for path in $paths; do cat $path/value; "
    script += "cmp $path/pid {data}/pid; done"
    runs, paths = zip(*(start_run(prefix, label, script) for _ in range(3)), strict=True)
    assert len(set(paths)) == 3
    for run in runs:
        print(*paths, file=run.stdin, flush=True)
        assert finish_run(run) == ["oneoneone"]


def test_nested_run_in_a_namespace_keeps_the_outer_run_s_path(label, start_run):
    prefix = create_user_prefix(has_user_namespaces=True)
    inner_script = "cat $0/outer; ! ls $PINCH_DATA/outer"
    nested = f"{shlex.join(PINCH_COMMAND)} run {label} -- sh -ec '{inner_script}' $PINCH_DATA"
    script = f"echo outer > $PINCH_DATA/outer; echo $PINCH_DATA; read line; {nested}"
    for run, _ in [start_run(prefix, label, script) for _ in range(2)]:
        assert finish_run(run) == ["outer"]
