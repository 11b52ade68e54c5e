"""A user's sequence of shell commands. Each step is recorded beside the result that the documents promise."""

import contextlib
import os
import random
import re
import shutil
import subprocess
import tempfile
from collections.abc import Callable, Collection
from dataclasses import replace
from pathlib import Path

from checker.commands import HANG_TIMEOUT_SECONDS, Pinch, wait_until
from checker.history import Event
from checker.load import Load
from checker.promises.workflows import UNAVAILABLE_STATUSES, describe_mismatch
from checker.trees import generate_tree

RECORDING_PATH = "sub-01/recording.bin"


class WorkflowAbortedError(Exception):
    """A step did not take effect, so the later steps have no expected result."""


class Workflow:
    """Scripts get `$DATASET`, a new name; `$VERSION`, the herds' version; and `$PROGRAMS`, a directory."""

    def __init__(self, load: Load, generator: random.Random, name: str) -> None:
        self.load, self.random, self.name = load, generator, name
        self.directory = Path(tempfile.mkdtemp(prefix=f"{name}-", dir=load.work_directory))
        self.dataset = f"workflow-{generator.randrange(1 << 60)}"
        (self.directory / ".cache").mkdir()
        self.select_build(load.pinch)

    def select_build(self, pinch: Pinch) -> None:
        environment = {
            "PATH": f"{pinch.executable.parent}:{os.environ['PATH']}",
            "LC_ALL": "C",
            "DATASET": self.dataset,
            "VERSION": self.load.herd_version,
            "PROGRAMS": str(Path(__file__).with_name("programs")),
            "PINCH_CACHE_DIR": str(self.directory / ".cache"),
            "XDG_STATE_HOME": str(self.directory / ".state"),
        }
        self.pinch = replace(pinch, environment=environment)

    def get_recording(self) -> bytes:
        return generate_tree(self.load.trees[self.load.herd_version])[RECORDING_PATH].content

    def write_files(self, directory: str, contents: dict[str, bytes]) -> Path:
        for relative_path, content in contents.items():
            path = self.directory / directory / relative_path
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(content)
        return self.directory / directory

    def start_script(self, script: str) -> subprocess.Popen:
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        return self.pinch.start_program("sh", "-ec", script, cwd=self.directory, **pipes)

    def wait_for_file(self, name: str) -> bool:
        return wait_until((self.directory / name).exists, HANG_TIMEOUT_SECONDS)

    def run_step(
        self,
        step: str,
        script: str,
        stdout: str | None = None,
        statuses: Collection[int] = (0,),
        stderr_parts: Collection[str] = (),
        stderr_pattern: str = "",
    ) -> Event:
        result = self.pinch.call_program("sh", "-ec", script, cwd=self.directory)
        expected = {"statuses": list(statuses), "stdout": stdout, "stderr_parts": list(stderr_parts)}
        expected["stderr_pattern"] = stderr_pattern
        event = self.load.history.append("step", workflow=self.name, step=step, expected=expected, **result)
        has_failed = event["status"] in UNAVAILABLE_STATUSES or (event["status"] and 0 in statuses)
        if has_failed and describe_mismatch(event):
            raise WorkflowAbortedError
        return event

    def run_failing_step(
        self,
        step: str,
        script: str,
        stdout: str | None = None,
        statuses: Collection[int] = (69,),
        version: str | None = None,
        path_pattern: str = re.escape(RECORDING_PATH),
    ) -> None:
        """Expect an error that names a chunk or a manifest page of `version`, by default the herds'."""
        label = re.escape(version or self.load.herd_version)
        pattern = rf"(chunk \d+ of {path_pattern}|a manifest page) in {label} \(digest [0-9a-f]{{64}}\)"
        self.run_step(step, script, stdout, statuses, stderr_pattern=pattern)

    def publish_source(self, directory: str = "source", options: str = "") -> str:
        script = f"pinch publish {directory} $DATASET --processes 1 {options}"
        return self.run_step("publish", script)["stdout"].split()[-1]

    def record_observation(self, step: str, actual: object, expected: object) -> None:
        self.load.history.append(
            "observation", workflow=self.name, step=step, actual=actual, expected=expected
        )


def run_workflow(
    load: Load, generator: random.Random, function: Callable[..., None], *arguments: object
) -> None:
    workflow = Workflow(load, generator, function.__name__)
    with contextlib.suppress(WorkflowAbortedError):
        function(workflow, *arguments)
        load.history.append("workflow", workflow=workflow.name)
    shutil.rmtree(workflow.directory, ignore_errors=True)


def create_client(*functions: Callable[[Workflow], None]) -> Callable[[Load, random.Random], None]:
    def run_workflows(load: Load, generator: random.Random) -> None:
        for function in functions:
            run_workflow(load, generator, function)

    return run_workflows
