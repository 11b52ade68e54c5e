"""A study's commit has exactly the newest acknowledged result of each task."""

import contextlib
import json
import time
from concurrent.futures import ThreadPoolExecutor

from checker.clients.appends import check_content, publish_base
from checker.commands import signal_group
from checker.workflows import Workflow, WorkflowAbortedError

STUDY = "$DATASET-study"
TASK_NAMES = ("sub-0", "sub-1", "sub-2")
TASK_ATTEMPT_COUNT = 5


def format_task(task: str, label: str, version_number: int = 1, last_command: str = "true") -> str:
    """The result is `label` and the task's input, so no other attempt or version has its chunk."""
    analysis = f"(printf {label}; cat {{data}}/{task}/raw.bin) > {{results}}/{label}.bin; {last_command}"
    return f"pinch run $DATASET@{version_number} --study {STUDY} --task {task} -- sh -ec '{analysis}'"


def complete_task(workflow: Workflow, task: str, label: str, version_number: int = 1) -> None:
    """Retry as a scheduler does, so that the other tasks' results are checked after an outage."""
    script = format_task(task, label, version_number)
    for _ in range(TASK_ATTEMPT_COUNT - 1):
        with contextlib.suppress(WorkflowAbortedError):
            workflow.run_step("task", script)
            return
    workflow.run_step("task", script)


def supersede_attempt(workflow: Workflow, task: str) -> None:
    wait_command = "touch started; until test -e released; do sleep 0.2; done"
    with ThreadPoolExecutor(1) as pool:
        script = format_task(task, "superseded", last_command=wait_command)
        attempt = pool.submit(workflow.run_step, "superseded attempt", script, None, [74])
        try:
            while not (attempt.done() or (workflow.directory / "started").exists()):
                time.sleep(0.1)
            complete_task(workflow, task, "first")
        finally:
            (workflow.directory / "released").touch()
        attempt.result()


def retry_killed_attempt(workflow: Workflow, task: str) -> None:
    """The kill hits the analysis, the upload of its results, or the request that records them."""
    process = workflow.start_script(format_task(task, "killed", last_command="touch analyzed"))
    while process.poll() is None and not (workflow.directory / "analyzed").exists():
        time.sleep(0.02)
    time.sleep(workflow.random.uniform(0, 1.5))
    signal_group(process.pid)
    process.communicate()
    workflow.load.history.append("task_attempt", was_killed=process.returncode < 0)
    complete_task(workflow, task, "first")


def collect_garbage(workflow: Workflow, *options: str) -> None:
    workflow.load.history.append("gc", **workflow.pinch.call("gc", f"{workflow.dataset}-study", *options))


def run_study(workflow: Workflow) -> None:
    inputs = publish_base(workflow)
    with ThreadPoolExecutor(len(TASK_NAMES)) as pool:
        tasks = [
            pool.submit(complete_task, workflow, TASK_NAMES[0], "first"),
            pool.submit(supersede_attempt, workflow, TASK_NAMES[1]),
            pool.submit(retry_killed_attempt, workflow, TASK_NAMES[2]),
        ]
        while not all(task.done() for task in tasks):
            collect_garbage(workflow)
            time.sleep(1)
    for task in tasks:
        task.result()
    expected = {f"{task}/first.bin": b"first" + inputs[f"{task}/raw.bin"] for task in TASK_NAMES}
    workflow.run_step("failed retry", format_task("sub-0", "failed", last_command="exit 3"), None, [3])
    collect_garbage(workflow, "--force")
    status = json.loads(workflow.run_step("status", f"pinch study status {STUDY} --json")["stdout"])
    workflow.record_observation("uncommitted results", status["uncommitted_count"], len(TASK_NAMES))
    workflow.run_step("commit beside a failed task", f"pinch study commit {STUDY} --expect 3", "", [2])
    label = f"{workflow.dataset}-study"
    workflow.run_step("commit", f"pinch study commit {STUDY} --expect 3 --partial", f"{label}@1\n")
    collect_garbage(workflow, "--force")
    check_content(workflow, "content after the commit", expected, STUDY)

    correction = workflow.random.randbytes(100_000)
    workflow.write_files("corrected", {"raw.bin": correction})
    workflow.publish_source("corrected", "--base $DATASET --into sub-1 --overwrite")
    workflow.run_step("stale tasks", f"pinch study tasks {STUDY} --stale-on $DATASET@2", "sub-1\n")
    for task in TASK_NAMES[:2]:
        complete_task(workflow, task, "second", version_number=2)
        del expected[f"{task}/first.bin"]
    expected["sub-0/second.bin"] = b"second" + inputs["sub-0/raw.bin"]
    expected["sub-1/second.bin"] = b"second" + correction
    workflow.run_step("commit of mixed inputs", f"pinch study commit {STUDY} --expect 2", "", [2])
    workflow.run_step("commit", f"pinch study commit {STUDY} --expect 2 --mixed-inputs", f"{label}@2\n")
    workflow.run_step("discard", f"pinch study discard {STUDY}; pinch delete {STUDY}@1")
    collect_garbage(workflow, "--force")
    check_content(workflow, "content after the second commit", expected, STUDY)
