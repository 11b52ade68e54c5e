"""A process whose /proc/PID/environ blocks, as during a stalled `mmap`, does not block the end of a run.

A FIFO replaces the files that need its mmap lock, in a PID namespace with its own /proc. A real stall
would block `ps` and other tests, since the parent namespace lists the process too.
"""

import shlex
import subprocess

import pytest

from tests.support.cluster import PINCH_COMMAND
from tests.support.waiting import TIMEOUT_SECONDS

PRELUDE = f"""set -eu
mkfifo environment started proceed errors
block_environment() {{ for name in environ cmdline maps; do mount --bind environment /proc/$1/$name; done; }}
wait_for_exit() {{ while grep -qs '^State:.[^Z]' /proc/$1/status; do sleep 0.05; done; }}
wait_for_unmount() {{ while grep -qF " $1 " /proc/self/mountinfo; do sleep 0.05; done; }}
start_run() {{
    cat errors >&2 & reader_pid=$!
    {shlex.join(PINCH_COMMAND)} run "$LABEL" "$@" 2> errors & run_pid=$!
    read child_pid path < started
}}
"""
OPTIONS = "--mount-path data --output-directory output"


def run_in_namespace(cluster, directory, script):
    """Return the output. The kernel kills the namespace's remaining processes when `script` ends."""
    label = cluster.publish_files({"value": b"one"}).label
    return subprocess.run(
        ["unshare", "--pid", "--fork", "--mount-proc", "--kill-child", "bash", "-c", PRELUDE + script],
        env=cluster.environment | {"LABEL": label},
        cwd=directory,
        stdout=subprocess.PIPE,
        text=True,
        timeout=TIMEOUT_SECONDS,
        check=True,
    ).stdout


@pytest.mark.parametrize("is_older", [True, False])
def test_run_ends_beside_an_unrelated_blocked_process(cluster, tmp_path, is_older):
    start_unrelated = "sleep infinity & blocked_pid=$!; block_environment $blocked_pid"
    script = f"""{start_unrelated if is_older else ""}
        start_run {OPTIONS} -- sh -c 'echo 0 $PINCH_DATA > started; read line < proceed
            exec 3> $PINCH_DATA/result; (while [ -e /proc/$$ ]; do sleep 0.01; done; sleep 0.5) &'
        {"" if is_older else start_unrelated}
        echo > proceed
        wait $run_pid; wait $reader_pid
        wait_for_unmount $path; echo ended"""
    assert run_in_namespace(cluster, tmp_path, script) == "ended\n"


@pytest.mark.parametrize("options", [OPTIONS, "--no-mount"])
def test_killed_run_is_cleaned_up_beside_an_unrelated_blocked_process(cluster, tmp_path, options):
    script = f"""start_run {options} -- sh -c 'sleep infinity & echo $! ${{PINCH_DATA:-none}} > started; wait'
        sleep infinity & blocked_pid=$!; block_environment $blocked_pid
        kill -KILL $run_pid
        wait_for_exit $child_pid; wait $reader_pid; wait_for_unmount $path
        grep -o '^State:.S' /proc/$blocked_pid/status"""
    assert run_in_namespace(cluster, tmp_path, script) == "State:\tS\n"


@pytest.mark.parametrize("action", ["kill -KILL $run_pid", "echo > proceed"])
def test_blocked_descendant_is_killed(cluster, tmp_path, action):
    """The mappings of a process are read only if the run has a status to decide."""
    script = f"""start_run {OPTIONS} --kill-background -- bash -c '
            child_pid=$(env -i sleep infinity >&- 2>&- & echo $!); echo $child_pid $PINCH_DATA > started
            read line < proceed'
        block_environment $child_pid; {"" if "KILL" in action else "umount /proc/$child_pid/maps"}
        {action}
        wait $reader_pid; wait_for_unmount $path; wait_for_exit $child_pid; echo killed"""
    assert run_in_namespace(cluster, tmp_path, script) == "killed\n"


def test_run_is_refused_if_procfs_shows_another_pid_namespace(cluster):
    label = cluster.publish_files({"value": b"one"}).label
    command = [*PINCH_COMMAND, "run", label, "cat", "{data}/value"]
    options = {"env": cluster.environment, "capture_output": True, "timeout": TIMEOUT_SECONDS}
    result = subprocess.run(["unshare", "--pid", "--fork", *command], **options)
    assert result.returncode == 75 and b"--mount-proc" in result.stderr
    result = subprocess.run(["unshare", "--pid", "--fork", "--mount-proc", *command], **options)
    assert result.stdout == b"one"
