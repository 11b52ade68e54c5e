"""Runs the tasks of a study, and reads its state through the command line."""

import json
import shlex
import subprocess
import uuid

from tests.support.cluster import PINCH_COMMAND, create_dataset_name
from tests.support.saves import INTERLEAVED_COMMAND, REPOSITORY, SHELL_FUNCTIONS
from tests.support.waiting import TIMEOUT_SECONDS, wait_until


def format_pinch_command(*arguments):
    return shlex.join([*PINCH_COMMAND, *arguments])


class Study:
    """A task's script runs in {results}, with the version in $D. `put TEXT PATH...` writes files."""

    def __init__(self, cluster, version, directory):
        self.cluster, self.version, self.directory = cluster, version, directory
        self.name = create_dataset_name()
        self.environment = cluster.environment

    def create_arguments(self, task, script, options=(), version=None):
        script = f"{SHELL_FUNCTIONS}; D=$PINCH_DATA; cd $PINCH_RESULTS; {script}"
        options = ["--study", self.name, "--task", task, "--max-fetch", "100%", *map(str, options)]
        return ["run", (version or self.version).label, *options, "--", "sh", "-ec", script]

    def run_pinch(self, *arguments, status=0):
        result = self.cluster.run_pinch(
            *arguments, environment=self.environment, check=False, cwd=self.directory
        )
        assert result.returncode == status, result.stderr
        return result

    def run_task(self, task, script="put 1 out", *options, version=None, status=0):
        return self.run_pinch(*self.create_arguments(task, script, options, version), status=status)

    def start_task(self, task, script="put 1 out", *options):
        """Return the process once its analysis has run `script`. It exits with the status that it reads."""
        marker = self.directory / uuid.uuid4().hex
        arguments = self.create_arguments(
            task, f"{script}; touch {marker}; read status; exit $status", options
        )
        process = subprocess.Popen(
            [*PINCH_COMMAND, *arguments],
            env=self.environment,
            stdin=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            cwd=self.directory,
        )
        wait_until(lambda: marker.exists() or process.poll() is not None)
        assert marker.exists(), process.communicate()[1]
        return process

    def finish_task(self, process, status=0):
        stderr = process.communicate("0\n", 2 * TIMEOUT_SECONDS)[1]
        assert process.returncode == status, stderr
        return stderr

    def call_command(self, command, *arguments, status=0):
        return self.run_pinch("study", command, self.name, *arguments, status=status)

    def commit_results(self, *arguments):
        return self.call_command("commit", *arguments).stdout.strip()

    def commit_interleaved(self, step, command, *arguments):
        """Run the shell command `command` when the commit first reaches `step`."""
        words = [*INTERLEAVED_COMMAND, step, command, "study", "commit", self.name, *arguments]
        return subprocess.run(words, env=self.environment, cwd=REPOSITORY, capture_output=True, text=True)

    def assert_commit_refused(self, message, *arguments, status=2):
        assert message in (stderr := self.call_command("commit", *arguments, status=status).stderr), stderr

    def get_status(self):
        return json.loads(self.call_command("status", "--json").stdout)

    def get_states(self):
        return {task["name"]: task["state"] for task in self.get_status()["tasks"]}

    def list_tasks(self, *options):
        return self.call_command("tasks", *options).stdout.splitlines()

    def read_files(self):
        return self.cluster.read_files(self.name)

    def get_provenance(self, location):
        return json.loads(self.run_pinch("provenance", f"{self.name}{location}", "--json").stdout)
