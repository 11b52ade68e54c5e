"""Runs that a test controls line by line, and shell scripts that start runs as various kinds of user."""

import os
import shlex
import subprocess
import sys
from pathlib import Path

from pinch.common.system.procfs import read_process_status, read_thread_state
from tests.support.cluster import PINCH_COMMAND
from tests.support.runs import Analysis
from tests.support.users import create_user_prefix
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

PINCH = shlex.join(PINCH_COMMAND)
SHELL = "import os, sys; os.execvp('bash', ['bash', '-c', *sys.argv[1:]])"
# It prints {data}, and then the result of each line of Python. An empty line ends it.
INTERPRETER = """
import mmap, os, shutil, sys, zlib
from pathlib import Path
data = Path(sys.argv[1])
print(data, flush=True)
while line := input():
    try:
        print(repr(eval(line)), flush=True)
    except OSError as error:
        print(type(error).__name__, flush=True)
"""
USERS_WITH_NAMESPACES = ["root", "user", "root of a user namespace"]
USER_WITHOUT_NAMESPACES = "user without namespaces"
# `hold_run NAME ARGUMENT...` returns once the run has written {data} to NAME.path. `end_run NAME` ends it.
JOB_PRELUDE = f"""set -eu
hold_run() {{
    local name=$1; shift; mkfifo $name.input; : > $name.path
    pinch run "$@" -- sh -ec "${{BEFORE:-:}}; echo \\$PINCH_DATA > $name.path; read line; ${{AFTER:-:}}" \\
        <> $name.input 2> $name.log &
    echo $! > $name.pid
    until [ -s $name.path ]; do kill -0 $! || {{ cat $name.log >&2; exit 1; }}; sleep 0.02; done
}}
end_run() {{ echo > $1.input; wait $(cat $1.pid) && echo $1:0 || echo $1:$?; }}
trap 'kill -KILL $(jobs -p) 2> /dev/null || true' EXIT
export PATH={shlex.quote(os.path.dirname(sys.executable))}:$PATH
"""


def has_exited(pid):
    return not read_process_status(pid).is_running


def kill_process(process):
    process.kill()
    wait_until(lambda: has_exited(process.pid))


def suspend_process(process):
    process.suspend()
    wait_until(lambda: all(read_thread_state(thread.id) in (b"T", b"") for thread in process.threads()))


def start_shell(cluster, label, directory, script, options=(), prefix=()):
    """Return the run, once the bash `script` has printed a line, and that line."""
    analysis = Analysis(cluster, label, SHELL, directory, options, [script], prefix)
    return analysis, analysis.process.stdout.readline().strip()


class InteractiveRun:
    def __init__(self, cluster, label, directory, options=(), variables=None):
        directory.mkdir()
        self.output_directory = directory / "output"
        options = ["--output-directory", self.output_directory, *options]
        self.analysis = Analysis(cluster, label, INTERPRETER, directory, options, ["{data}"], (), variables)
        self.path = self.analysis.process.stdout.readline().strip()
        assert self.path, self.analysis.process.stderr.read()

    def evaluate(self, expression):
        print(expression, file=self.analysis.process.stdin, flush=True)
        return self.analysis.process.stdout.readline().strip()

    def finish(self, expected_status=0):
        return self.analysis.finish(expected_status, "\n")

    def kill_server(self):
        kill_process(self.analysis.get_children()[1])


class RunFactory:
    """Call it with options to start an InteractiveRun. As a context manager, it kills those that are left."""

    def __init__(self, cluster, label, directory):
        self._arguments, self._directory, self._runs = (cluster, label), directory, []

    def __call__(self, *options, variables=None):
        directory = self._directory / f"run-{len(self._runs)}"
        self._runs.append(InteractiveRun(*self._arguments, directory, options, variables))
        return self._runs[-1]

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        for run in self._runs:
            run.analysis.process.kill()


def run_job(cluster, on_node, directory, user, script, **variables):
    """Run a bash script after JOB_PRELUDE, in the fixture `job_directory`. It must exit with 0."""
    directory.chmod(0o777)
    (config := directory / "client.toml").write_bytes(Path(cluster.environment["PINCH_CONFIG"]).read_bytes())
    environment = cluster.environment | {"PINCH_CONFIG": str(config)} | variables
    environment |= dict.fromkeys(("HOME", "XDG_STATE_HOME", "PINCH_CACHE_DIR", "TMPDIR"), str(directory))
    prefix = {
        "root": [],
        "user": create_user_prefix(has_user_namespaces=True),
        "user with a capability": create_user_prefix(has_user_namespaces=True, capability="wake_alarm"),
        "root of a user namespace": [*create_user_prefix(has_user_namespaces=True), "unshare", "-Ur"],
        USER_WITHOUT_NAMESPACES: create_user_prefix(has_user_namespaces=False),
    }[user]
    command = [*on_node, "env", "-C", directory, *prefix, "bash", "-c", JOB_PRELUDE + script]
    result = subprocess.run(
        command,
        env=environment,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=2 * TIMEOUT_SECONDS,
    )
    assert result.returncode == 0, result.stdout + result.stderr
    return result
