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
unblock_environment() {{ umount --lazy /proc/$1/{{environ,cmdline,maps}}; : <> environment; }}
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
    """The run waits for the background writer, and then searches for that writer's forks."""
    start_unrelated = "sleep infinity & blocked_pid=$!; block_environment $blocked_pid"
    script = f"""{start_unrelated if is_older else ""}
        start_run {OPTIONS} -- sh -c 'echo 0 $PINCH_DATA > started; read line < proceed
            exec 3> $PINCH_DATA/result; (while [ -e /proc/$$ ]; do sleep 0.01; done; sleep 0.5) &'
        {"" if is_older else start_unrelated}
        echo > proceed
        wait $run_pid; wait $reader_pid
        {"" if is_older else "unblock_environment $blocked_pid"}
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


def test_blocked_descendant_without_marker_is_killed_once_it_is_readable(cluster, tmp_path):
    script = f"""start_run {OPTIONS} -- bash -c 'ulimit -Sx unlimited
            child_pid=$(sleep infinity >&- 2>&- & echo $!); echo $child_pid $PINCH_DATA > started
            read line < proceed'
        block_environment $child_pid
        kill -KILL $run_pid
        wait $reader_pid; wait_for_unmount $path
        unblock_environment $child_pid
        wait_for_exit $child_pid; echo killed"""
    assert run_in_namespace(cluster, tmp_path, script) == "killed\n"


def test_mount_stays_for_a_blocked_descendant_without_marker(cluster, tmp_path):
    script = f"""mkfifo result finish fork
        start_run {OPTIONS} -- bash -c 'ulimit -Sx unlimited; exec 2>&- >&-
            (
                (read line < finish; cat $PINCH_DATA/value > result) &
                echo $! $PINCH_DATA > started; read line < fork
            ) &
            read line < proceed'
        block_environment $child_pid
        echo > proceed; wait $run_pid; wait $reader_pid
        echo > fork
        exec 3> environment  # This waits for the search that follows the exit of the first orphan.
        [ $(stat --file-system --format %b $path) != 0 ]  # An unused mount reports no blocks.
        echo > finish; cat result"""
    assert run_in_namespace(cluster, tmp_path, script) == "one"
