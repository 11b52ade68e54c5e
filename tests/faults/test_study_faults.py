"""A study under kills of tasks, commits, storage nodes and replicas, compared with a model."""

import contextlib
import random
import subprocess
import threading
import time
from dataclasses import dataclass
from pathlib import Path

import psutil
import pytest

from tests.faults.test_restore_faults import bootstrap_replicas, restore_backup, write_backup
from tests.support.faults import replace_disk, wait_for_node_state
from tests.support.saves import PUBLISH_STEPS
from tests.support.studies import Study
from tests.support.trees import write_tree
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

TASK_NAMES = ["a", "b", "group/c", "group/d"]
STEP_COUNT = 60


def create_study(cluster, directory):
    study = Study(cluster, cluster.publish_files({"input": b"input"}), directory)
    study.environment["TMPDIR"] = str(directory)
    return study


def find_attempt_process(launcher):
    """It is the first child with the path log. psutil's `open_files` would look up paths under the mount."""
    for child in sorted(psutil.Process(launcher.pid).children(), key=psutil.Process.create_time):
        for link in Path(f"/proc/{child.pid}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                if "pinch-paths-" in link.readlink().name:
                    return child
    raise AssertionError("no process has the path log")


def create_sequence(start):
    return "".join(f"{number}\n" for number in range(start, 3001)).encode()


@dataclass
class ModelTask:
    attempt: subprocess.Popen  # The newest.
    states: set  # A killed attempt has several possible states, until the cluster shows one.
    attempt_files: dict
    pending_files: dict | None


class StudyModel:
    def __init__(self, study, seed):
        self.study, self.cluster, self.random = study, study.cluster, random.Random(seed)
        self.tasks = {}
        self.processes = {}  # The task's name, for each attempt whose analysis waits.
        self.versions = [{}]  # The files of each committed task, by task name.
        self.attempt_count = 0
        self.killed_node = None

    def start_attempt(self):
        name, self.attempt_count = self.random.choice(TASK_NAMES), self.attempt_count + 1
        # Equal content makes an attempt find chunks that are garbage.
        number, start = self.attempt_count, self.random.randrange(1, 4)
        process = self.study.start_task(name, f"put {number} small-{start}; seq {start} 3000 > large")
        files = {f"small-{start}": b"%d\n" % number, "large": create_sequence(start)}
        pending_files = self.tasks[name].pending_files if name in self.tasks else None
        self.tasks[name] = ModelTask(process, {"running", "lost"}, files, pending_files)
        self.processes[process] = name

    def end_attempt(self):
        if not self.processes:
            self.start_attempt()
        process = self.random.choice(list(self.processes))
        name = self.processes.pop(process)
        task = self.tasks[name] if name in self.tasks and self.tasks[name].attempt is process else None
        end = self.random.choice(["succeed"] * 3 + ["collect", "lose a node", "fail", "kill", "vanish"])
        attempt_process = find_attempt_process(process)
        process.stdin.write("3\n" if end == "fail" else "0\n")
        process.stdin.flush()
        time.sleep(self.random.choice([0, 0.02, 0.05, 0.1, 0.2]))
        if end == "collect":
            self.collect_garbage()
        elif end == "lose a node" and not self.killed_node:
            self.toggle_node()
        elif end in ("kill", "vanish"):
            with contextlib.suppress(psutil.NoSuchProcess):
                attempt_process.send_signal(9 if end == "vanish" else 0)
            process.kill()
        stderr = process.communicate(timeout=2 * TIMEOUT_SECONDS)[
            1
        ]  # Until the attempt's process has exited.
        if process.returncode == -9 or (end, process.returncode) == ("vanish", 74):
            states = {"succeeded", "failed"} if end == "kill" else {"succeeded", "running", "lost"}
        else:
            assert process.returncode == (3 if end == "fail" else 0 if task else 74), stderr
            states = {"failed" if process.returncode else "succeeded"}
        if task:
            if "running" in states:  # A request of the killed process may still take effect.
                wait_until(lambda: self.study.get_states()[name] != "running")
            state = self.study.get_states()[name]
            assert state in states, stderr
            task.states = {state}
            task.pending_files = task.attempt_files if state == "succeeded" else task.pending_files

    def discard_task(self):
        if self.tasks:
            self.study.call_command("discard", "--task", name := self.random.choice(sorted(self.tasks)))
            del self.tasks[name]

    def collect_garbage(self):
        result = self.cluster.run_pinch("gc", self.study.name, "--force", check=False)
        assert result.returncode in (0, 1), result.stderr  # A dead node keeps its garbage.

    def commit_results(self, may_be_killed=True):
        pending = {name: task.pending_files for name, task in self.tasks.items() if task.pending_files}
        if not pending:
            self.study.assert_commit_refused("no task", "--partial")
            return
        options = ["--expect", str(len(pending))]
        if any(task.states != {"succeeded"} for task in self.tasks.values()):
            self.study.assert_commit_refused("have not succeeded", *options)
            options.append("--partial")
        step = self.random.choice(PUBLISH_STEPS + ["never"] * 3) if may_be_killed else "never"
        result = self.study.commit_interleaved(step, "kill -9 $PPID", *options)
        assert result.returncode == (0 if step == "never" else -9), result.stderr
        if step in ("never", "printing"):
            self.versions.append(self.versions[-1] | pending)
            for task in self.tasks.values():
                task.pending_files = None

    def toggle_node(self):
        """At most one node is missing. It may come back with an empty disk."""
        if name := self.killed_node:
            if self.random.random() < 0.5:
                replace_disk(self.cluster, name)
            self.cluster.start_nodes()
            self.cluster.wait_until_healthy()
            self.killed_node = None
        else:
            self.killed_node = self.random.choice(self.cluster.storage_names + self.cluster.metadata_names)
            self.cluster.kill_nodes(self.killed_node)

    def check_status(self):
        status = self.study.get_status()
        assert {task["name"] for task in status["tasks"]} == self.tasks.keys()
        for task in status["tasks"]:
            assert task["state"] in self.tasks[task["name"]].states
            assert task["has_uncommitted_result"] == bool(self.tasks[task["name"]].pending_files)
        number = len(self.versions) - 1
        assert status["last_commit"] == (f"{self.study.name}@{number}" if number else None)

    def check_versions(self):
        assert len(self.cluster.list_versions(self.study.name)) == len(self.versions) - 1
        for number, tasks in enumerate(self.versions[1:], 1):
            expected = {
                f"{name}/{path}": data for name, files in tasks.items() for path, data in files.items()
            }
            assert self.cluster.read_files(f"{self.study.name}@{number}") == expected
        for name, files in self.versions[-1].items():
            command = self.study.get_provenance(f"/{name}/large")["command"]
            assert f"put {int(files[max(files)])} small" in command


@pytest.mark.parametrize("seed", range(3))
def test_study_equals_its_model_under_faults(create_cluster, tmp_path, seed):
    cluster = create_cluster(4, embedded_metadata=False, failure_timeout_seconds=2, task_timeout_seconds=4)
    model = StudyModel(create_study(cluster, tmp_path), seed)
    weights = {
        model.start_attempt: 3,
        model.end_attempt: 8,
        model.commit_results: 3,
        model.toggle_node: 2,
        model.collect_garbage: 2,
        model.discard_task: 1,
    }
    try:
        for step in [
            model.start_attempt,
            *model.random.choices(list(weights), list(weights.values()), k=STEP_COUNT),
        ]:
            print(step.__name__, model.killed_node)
            step()
            model.check_status()
        model.commit_results(may_be_killed=False)
    finally:
        for process in model.processes:
            process.communicate("1\n")
    if model.killed_node:
        model.toggle_node()
    model.collect_garbage()
    model.check_versions()


def test_silent_task_becomes_lost_and_can_still_succeed(create_cluster, tmp_path):
    study = create_study(create_cluster(task_timeout_seconds=2), tmp_path)
    process = study.start_task("task")
    (attempt_process := find_attempt_process(process)).suspend()
    try:
        wait_until(lambda: study.list_tasks("--failed") == ["task"])
        study.assert_commit_refused("task (lost)", "--expect", 1)
    finally:
        attempt_process.resume()
    wait_until(lambda: study.get_states() == {"task": "running"})
    study.finish_task(process)
    study.commit_results("--expect", 1)


def test_refused_run_supersedes_no_lost_attempt(create_cluster, tmp_path):
    study = create_study(create_cluster(task_timeout_seconds=2), tmp_path)
    options = ["--results-directory", tmp_path / "results"]
    process = study.start_task("task", "put 1 out", *options)
    (attempt_process := find_attempt_process(process)).suspend()
    try:
        wait_until(lambda: study.list_tasks("--failed") == ["task"])
        assert "another run" in study.run_task("task", "true", *options, status=2).stderr
    finally:
        attempt_process.resume()
    study.finish_task(process)
    study.commit_results("--expect", 1)


def test_task_fails_with_69_unless_its_results_are_on_two_nodes(create_cluster, tmp_path):
    cluster = create_cluster(2)
    study = create_study(cluster, tmp_path)
    process = study.start_task("task", "put 1 out", "--stall-timeout", 3)
    cluster.kill_nodes(cluster.storage_names[0])
    assert "on 2 nodes" in study.finish_task(process, status=69)
    assert study.get_states() == {"task": "failed"}


MARKED_REFUSAL = """
import os
from pinch.tools.studies.attempt import AttemptProcess, NotFoundError

call_across_restore = AttemptProcess._call_across_restore

def call_and_mark(*arguments):
    try:
        call_across_restore(*arguments)
    except NotFoundError:
        open(os.environ["MARKER"], "w").close()
        raise

AttemptProcess._call_across_restore = call_and_mark
"""

PAUSED_RESULT = """
import os, signal
from pinch.tools.publisher.uploader import Uploader

confirm_chunks = Uploader.confirm_chunks

async def confirm_and_pause(*arguments):
    Uploader.confirm_chunks = confirm_chunks
    result = await confirm_chunks(*arguments)
    os.kill(os.getpid(), signal.SIGSTOP)
    return result

Uploader.confirm_chunks = confirm_and_pause
"""


def test_results_are_confirmed_again_if_a_disk_is_emptied_before_they_are_recorded(create_cluster, tmp_path):
    cluster = create_cluster(2, repair_bytes_per_second=1)
    study = create_study(cluster, tmp_path)
    (tmp_path / "sitecustomize.py").write_text(PAUSED_RESULT)
    study.environment["PYTHONPATH"] = str(tmp_path)
    process = study.start_task("task", "for n in 1 2 3 4 5 6; do seq $n 3000 > large-$n; done")
    attempt_process = find_attempt_process(process)
    process.stdin.write("0\n")
    process.stdin.flush()
    wait_until(lambda: attempt_process.status() == psutil.STATUS_STOPPED)
    try:
        cluster.kill_nodes("storage-0")
        replace_disk(cluster, "storage-0")
        cluster.start_node("storage-0")
        wait_for_node_state(cluster, "storage-0", "reconciling")
    finally:
        attempt_process.resume()
    assert process.wait(TIMEOUT_SECONDS) == 0, process.communicate()[1]
    process.communicate()
    paths = cluster.get_data_directory("storage-0").glob("chunks/*/*/*")
    assert sum(path.read_bytes().endswith(create_sequence(6)) for path in paths) == 6


@pytest.mark.parametrize("restarts", [False, True])
def test_truncated_copy_of_an_uncommitted_result_is_repaired(create_cluster, tmp_path, restarts):
    cluster = create_cluster(2)
    study = create_study(cluster, tmp_path)
    study.run_task("task", "seq 1 3000 > large")
    paths = cluster.get_data_directory("storage-0").glob("chunks/*/*/*")
    (path,) = (path for path in paths if path.read_bytes().endswith(create_sequence(1)))
    content = path.read_bytes()
    if restarts:
        cluster.kill_nodes("storage-0")
    path.write_bytes(content[:100])
    if restarts:
        cluster.start_node("storage-0")
    else:
        cluster.get_status()

    def is_repaired():
        with contextlib.suppress(FileNotFoundError):
            return path.read_bytes() == content

    wait_until(is_repaired)


@pytest.mark.parametrize("remedy", ["rerun", "discard"])
def test_status_reports_a_lost_chunk_of_an_uncommitted_result(create_cluster, tmp_path, remedy):
    cluster = create_cluster(2)
    study = create_study(cluster, tmp_path)
    study.run_task("intact", "seq 2 3000 > large")
    study.commit_results("--expect", 1)
    study.run_task("task", "seq 1 3000 > large")
    cluster.run_pinch("cluster", "status", "--check")
    for name in cluster.storage_names:
        for path in list(cluster.get_data_directory(name).glob("chunks/*/*/*")):
            if path.read_bytes().endswith(create_sequence(1)):
                path.unlink()
    result = cluster.run_pinch("cluster", "status", "--check", check=False)
    assert result.returncode and f"{study.name}/task (uncommitted): 1 chunk(s) lost" in result.stdout
    notes = write_tree(tmp_path / "notes", {"README": b"notes"})
    study.run_pinch("publish", notes, study.name, "--base", study.name)
    if remedy == "rerun":
        study.run_task("task", "seq 3 3000 > large")
    else:
        study.call_command("discard", "--task", "task")
    cluster.wait_until_healthy()


def test_commit_repairs_one_damaged_copy_and_refuses_two(create_cluster, tmp_path):
    cluster = create_cluster(2)
    study = create_study(cluster, tmp_path)

    def list_copies(start):
        paths = cluster.directory.glob("**/chunks/*/*/*")
        return [path for path in paths if path.read_bytes().endswith(b"\0" + create_sequence(start))]

    for start in (1, 2):
        study.run_task(f"task-{start}", f"(printf '\\0'; seq {start} 3000) > large")
    for path in [list_copies(1)[0], *list_copies(2)]:
        path.write_bytes(path.read_bytes()[:-1] + b"x")
    study.assert_commit_refused("'task-2'", "--expect", 2, status=69)
    study.run_task("task-2", "(printf '\\0'; seq 2 3000) > large")
    study.commit_results("--expect", 2)
    assert [len(list_copies(start)) for start in (1, 2)] == [2, 2]


def test_pending_results_survive_a_restore_from_a_backup(create_cluster, tmp_path):
    cluster = create_cluster(2, embedded_metadata=False)
    study = create_study(cluster, tmp_path)
    study.run_task("saved", "seq 1 3000 > large")
    earlier = study.start_task("earlier", "seq 2 3000 > large")
    backup = write_backup(cluster, tmp_path / "backups")
    later = study.start_task("later")
    bootstrap_replicas(cluster, cluster.metadata_names)
    restore_backup(cluster, backup)
    study.finish_task(earlier)
    study.finish_task(later)
    cluster.run_pinch("metadata", "allow-gc")
    cluster.run_pinch("gc", study.name)
    study.commit_results("--expect", 3)
    assert study.read_files() == {
        "saved/large": create_sequence(1),
        "earlier/large": create_sequence(2),
        "later/out": b"1\n",
    }


def test_newest_attempt_of_each_task_continues_through_a_restore(create_cluster, tmp_path):
    cluster = create_cluster(2, task_timeout_seconds=12)
    study, new_study = create_study(cluster, tmp_path), create_study(cluster, tmp_path)
    for name in ("rerun", "rerun", "twice"):
        study.run_task(name, "put old out")
    backup = write_backup(cluster, tmp_path / "backups")
    study.call_command("discard", "--task", "rerun")  # Its next attempt has a lower number than the backup's.
    names = ("rerun", "twice", "twice", "overtaken", "discarded")
    rerun, superseded, newest, overtaken, discarded = (
        study.start_task(name, "put new out") for name in names
    )
    first = new_study.start_task("first", "seq 1 3000 > large")
    bootstrap_replicas(cluster, cluster.metadata_names)
    restore_backup(cluster, backup)
    study.run_task("overtaken", "put newer out")
    study.assert_commit_refused("rerun (running)", "--expect", 3)
    wait_until(lambda: study.get_states().get("discarded") == "running")
    study.call_command("discard", "--task", "discarded")
    for process, status in ((rerun, 0), (newest, 0), (superseded, 74), (overtaken, 74), (discarded, 74)):
        study.finish_task(process, status)
    study.commit_results("--expect", 3)
    assert study.read_files() == {"rerun/out": b"new\n", "twice/out": b"new\n", "overtaken/out": b"newer\n"}
    new_study.finish_task(first)
    new_study.commit_results("--expect", 1)
    assert new_study.read_files() == {"first/large": create_sequence(1)}


def test_restore_revives_no_refused_attempt_and_a_discard_fails_no_other(create_cluster, tmp_path):
    cluster = create_cluster(2, task_timeout_seconds=12)
    study = create_study(cluster, tmp_path)
    study.run_task("discarded")
    backup = write_backup(cluster, tmp_path / "backups")
    (tmp_path / "sitecustomize.py").write_text(MARKED_REFUSAL)
    study.environment |= {"PYTHONPATH": str(tmp_path), "MARKER": str(marker := tmp_path / "refused")}
    superseded, running = (study.start_task(name, "put old out") for name in ("corrected", "running"))
    study.run_task("corrected", "put new out")
    wait_until(marker.exists)
    (attempt_process := find_attempt_process(running)).suspend()
    try:
        bootstrap_replicas(cluster, cluster.metadata_names)
        restore_backup(cluster, backup)
        (resumption := threading.Timer(1.5, attempt_process.resume)).start()
        study.call_command("discard", "--task", "discarded")
        resumption.join()
    finally:
        attempt_process.resume()
    study.finish_task(running)
    study.finish_task(superseded, 74)
    assert study.get_states() == {"running": "succeeded"}


def test_discard_of_all_tasks_after_a_restore_includes_the_running_ones(create_cluster, tmp_path):
    cluster = create_cluster(2, task_timeout_seconds=18)
    study = create_study(cluster, tmp_path)
    study.run_task("earlier")
    backup = write_backup(cluster, tmp_path / "backups")
    running = study.start_task("running")
    (attempt_process := find_attempt_process(running)).suspend()
    try:
        bootstrap_replicas(cluster, cluster.metadata_names)
        restore_backup(cluster, backup)
        (resumption := threading.Timer(2, attempt_process.resume)).start()
        study.call_command("discard")
        resumption.join()
    finally:
        attempt_process.resume()
    study.finish_task(running, 74)
    assert study.get_states() == {}


def test_errors_name_the_remedy_if_a_restored_result_was_collected(create_cluster, tmp_path):
    cluster = create_cluster(2, embedded_metadata=False, task_timeout_seconds=9)
    study = create_study(cluster, tmp_path)
    study.run_task("task", "seq 1 3000 > large")
    backup = write_backup(cluster, tmp_path / "backups")
    study.call_command("discard")
    cluster.run_pinch("gc", study.name)
    bootstrap_replicas(cluster, cluster.metadata_names)
    cluster.run_pinch("metadata", "restore", backup)
    wait_until(lambda: "task (uncommitted)" in cluster.run_pinch("cluster", "status", check=False).stdout)
    cluster.run_pinch("metadata", "allow-gc")
    listing = study.call_command("tasks", "--stale-on", study.version.label, "--timeout", 3, status=69)
    assert "the task 'task'" in listing.stderr
    assert "uncommitted result" in study.run_pinch("gc", study.name, status=69).stderr
    study.assert_commit_refused("the task 'task'", "--expect", 1, "--timeout", 3, status=69)
    study.run_task("task", "seq 2 3000 > large")
    cluster.wait_until_healthy()
    cluster.run_pinch("gc", study.name)
    study.commit_results("--expect", 1)
    assert study.read_files() == {"task/large": create_sequence(2)}
