"""The exit status, the report, the record, the output directory and the task all state one outcome."""

import itertools
import json
import os
import signal
import subprocess
import sys
from typing import NamedTuple

import pytest

from pinch.common.system.procfs import read_thread_state
from pinch.worker.mount.processes import read_status
from tests.support.cluster import PINCH_COMMAND, create_dataset_name
from tests.support.faulty_run import STEPS
from tests.support.jobs import PINCH, has_exited
from tests.support.saves import REPOSITORY
from tests.support.studies import Study
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

WRITE = "echo new | tee $PINCH_DATA/value > $PINCH_RESULTS/value"
STEP_NAMES = list(STEPS)
SIGNAL_NAMES = itertools.cycle(["SIGTERM", "SIGINT", "SIGHUP"])


class Observation(NamedTuple):
    exit_status: int
    report_status: int | None  # None if the report is empty.
    is_saved: bool
    is_published: bool
    value: str  # Under {data} in the next run.
    task_status: int | None


def predict_outcome(status, is_task, keeps_writes=None):
    keeps_writes = status not in (69, 74) if keeps_writes is None else keeps_writes
    value = "new" if keeps_writes else "old"
    return Observation(status, status, not status, not status, value, status if is_task else None)


def predict_fault(step, fault, is_task):
    def is_done(name):
        return STEP_NAMES.index(step) > STEP_NAMES.index(name)

    if fault == "SIGKILL":  # What has been stated is true, and a retry is safe until the very last step.
        task_status = (0 if is_done("upload") else 137) if is_task else None
        report_status, value = 0 if is_done("report") else None, "new" if is_done("acceptance") else "old"
        return Observation(-9, report_status, is_done("record"), is_done("acceptance"), value, task_status)
    if fault == "error":  # The cluster's transaction cannot be undone if a rename then fails.
        return predict_outcome(74, is_task)._replace(
            **{"task_status": 0} if is_task and is_done("upload") else {}
        )
    return predict_outcome(74 if is_task and not is_done("upload") else 0, is_task)


class Scenario:
    """An earlier run has left "old" in the output directory."""

    def __init__(self, cluster, directory):
        self.cluster, self.directory = cluster, directory
        self.study = Study(cluster, cluster.publish_files({"input": b"1\n"}), directory)
        self.label, self.is_task = self.study.version.label, False
        self.run_arguments = ["run", self.label, "--output-directory", directory / "output"]
        cluster.run_pinch(*self.run_arguments, "sh", "-c", "echo old > {data}/value")

    def start_run(self, script, is_task, options=(), command=PINCH_COMMAND):
        self.is_task = is_task
        options = ["--results-directory", self.directory / "all/results", *options]
        options += ["--report", self.directory / "report.json"] * ("--report" not in options)
        options += ["--study", self.study.name, "--task", "task"] * is_task
        self.process = subprocess.Popen(
            [*command, *self.run_arguments, *options, "--", "bash", "-c", f"cd {self.directory}; {script}"],
            env=self.cluster.environment,
            cwd=REPOSITORY,
            start_new_session=True,
            text=True,
            **dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE),
        )
        return self.process

    def get_task_status(self):
        wait_until(lambda: self.study.get_states()["task"] != "running")
        return self.study.get_status()["tasks"][0]["outcome"]["exit_status"]

    def observe_outcome(self):
        print(self.process.communicate(timeout=2 * TIMEOUT_SECONDS)[1])
        report = (path := self.directory / "report.json").exists() and path.read_text().strip()
        commands = (
            ["save", self.directory / "all/results", create_dataset_name(), "--into", "new"],
            ["publish", self.directory / "all", create_dataset_name()],
        )
        statuses = [self.cluster.run_pinch(*command, check=False).returncode for command in commands]
        assert set(statuses) <= {0, 2}
        return Observation(
            self.process.returncode,
            json.loads(report)["exit_status"] if report else None,
            *(not status for status in statuses),
            self.cluster.run_pinch(*self.run_arguments, "cat", "{data}/value").stdout.strip(),
            self.get_task_status() if self.is_task else None,
        )


@pytest.fixture
def scenario(cluster, tmp_path):
    return Scenario(cluster, tmp_path)


@pytest.mark.parametrize(
    "step, fault, is_task",
    [
        (step, fault, is_task)
        for step, is_task in itertools.product(STEPS, (False, True))
        for fault in (next(SIGNAL_NAMES), "SIGKILL", "error")
        if (is_task or step != "upload") and (fault != "error" or STEPS[step][1])
    ],
)
def test_fault_at_each_step_of_the_end(scenario, step, fault, is_task):
    scenario.start_run(
        WRITE, is_task, command=[sys.executable, "-m", "tests.support.faulty_run", step, fault]
    )
    assert scenario.observe_outcome() == predict_fault(step, fault, is_task)


@pytest.mark.parametrize("is_task", [False, True])
@pytest.mark.parametrize("status", [0, 3, 69])
def test_status_of_the_analysis(scenario, status, is_task):
    scenario.start_run(f"{WRITE}; exit {status}", is_task)
    assert scenario.observe_outcome() == predict_outcome(status, is_task)


@pytest.mark.parametrize("is_task", [False, True])
def test_unwritable_report(scenario, is_task):
    scenario.start_run(WRITE, is_task, ["--report", "/dev/full"])
    assert scenario.observe_outcome() == predict_outcome(74, is_task)._replace(report_status=None)


def test_task_keeps_what_others_append_to_the_file_of_its_report(scenario):
    path, study = scenario.directory / "log", scenario.study
    path.write_text("first\n")
    code = f"""import runpy, pinch.tools.studies.upload as module
def upload_results(*arguments, upload=module.upload_results):
    print("second", file=open({str(path)!r}, "a"), flush=True)
    upload(*arguments)
module.upload_results = upload_results
runpy.run_module("pinch", run_name="__main__")"""
    with path.open("a") as file:
        command = [sys.executable, "-c", code, *study.create_arguments("task", "put 1 a", ["--report", "-"])]
        subprocess.run(command, env=study.environment, stdout=file, check=True)
    first, second, report = path.read_text().split(maxsplit=2)
    assert (first, second, json.loads(report)["exit_status"]) == ("first", "second", 0)


@pytest.mark.parametrize("has_handler", [False, True])
def test_ignored_interrupt_fails_a_task_only_if_its_analysis_handles_it(scenario, has_handler):
    code = "signal.signal(signal.SIGINT, lambda *_: None); " * has_handler + "print(flush=True); input()"
    script = f"{WRITE}; {sys.executable} -c 'import signal; {code}'"
    process = scenario.start_run(script, True, command=["env", "--ignore-signal=INT", *PINCH_COMMAND])
    process.stdout.readline()
    os.killpg(process.pid, signal.SIGINT)
    wait_until(lambda: not get_pending_signals(process.pid) & 1 << signal.SIGINT - 1)
    wait_until(lambda: read_thread_state(process.pid) == b"S")
    print(file=process.stdin, flush=True)
    assert scenario.observe_outcome() == predict_outcome(74 * has_handler, True)


def get_pending_signals(pid):
    return int(read_status(pid)["ShdPnd"], 16)


def test_superseded_attempt(scenario):
    process = scenario.start_run(f"{WRITE}; echo; read line || true", True)
    process.stdout.readline()
    scenario.study.run_task("task")
    assert scenario.observe_outcome() == predict_outcome(74, True)._replace(task_status=0)


@pytest.mark.parametrize("is_task", [False, True])
@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT])
def test_signal_that_the_analysis_turns_into_status_0(scenario, number, is_task):
    process = scenario.start_run(
        f"trap 'exit 0' {number}; {WRITE}; echo; while :; do sleep 0.02; done", is_task
    )
    process.stdout.readline()
    process.send_signal(number)
    assert scenario.observe_outcome() == predict_outcome(74 if is_task else 0, is_task)


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGHUP, signal.SIGUSR1, signal.SIGALRM])
def test_signal_that_ends_a_background_job_before_it_reaches_the_launcher(scenario, number):
    process = scenario.start_run(f"{WRITE}; sleep infinity & echo $!", False, ["--background-timeout", "inf"])
    job_pid = int(process.stdout.readline())
    assert any("the run waits up to" in line for line in process.stderr)
    process.send_signal(signal.SIGSTOP)
    os.kill(job_pid, number)
    wait_until(lambda: has_exited(job_pid))
    process.send_signal(number)
    process.send_signal(signal.SIGCONT)
    assert scenario.observe_outcome() == predict_outcome(74, False)


@pytest.mark.parametrize("status", [0, 3])
@pytest.mark.parametrize(
    "options, job",
    [
        (["--kill-background"], "exec 3>> $PINCH_DATA/value; sleep infinity &"),
        (["--background-timeout", "0"], "sleep infinity &"),
    ],
)
def test_killed_job_rejects_the_writes_whatever_the_status(scenario, options, job, status):
    scenario.start_run(f"{WRITE}; {job} exit {status}", False, options)
    assert scenario.observe_outcome() == predict_outcome(status or 74, False, keeps_writes=False)


@pytest.mark.parametrize("status", [0, 3])
@pytest.mark.parametrize("is_killed", [False, True])
def test_inner_run_without_an_outcome(scenario, is_killed, status):
    script = f"""mkfifo started; echo new > $PINCH_RESULTS/value
        {PINCH} run {scenario.label} -- sh -c 'echo new > $PINCH_DATA/value; echo > started; exec sleep 99' &
        read line < started; kill -{"KILL" if is_killed else "TERM"} $!; wait; exit {status}"""
    scenario.start_run(script, False)
    expected = predict_outcome(status or 74 * is_killed, False, keeps_writes=not is_killed)
    assert scenario.observe_outcome() == expected


@pytest.mark.parametrize("options", ["", "--no-mount"])
def test_killed_inner_run_that_writes_to_the_enclosing_results(scenario, options):
    script = f"""mkfifo started
        {PINCH} run {scenario.label} {options} -- sh -c "echo > all/results/a; echo > started; sleep 99" &
        read line < started; kill -KILL $!; wait"""
    scenario.start_run(script, True)
    assert scenario.observe_outcome() == predict_outcome(74, True)


def test_daemon_that_writes_is_awaited(scenario):
    """It then has no file open for longer than the grace period of a daemon."""
    daemon = "exec 3> $PINCH_DATA/value; echo > started; read line < resume; exec 3>&-; sleep 0.5; "
    daemon += "echo new > $PINCH_DATA/value"
    script = f"mkfifo started resume; {WRITE}; setsid sh -c '{daemon}' & read line < started"
    process = scenario.start_run(script, True, ["--background-timeout", "inf"])
    assert any("the run waits up to" in line for line in process.stderr)
    (scenario.directory / "resume").write_text("\n")
    assert scenario.observe_outcome() == predict_outcome(0, True)


def test_results_of_a_live_or_killed_run_are_published_only_by_itself_or_on_request(scenario, cluster):
    directory, name = scenario.directory / "all", create_dataset_name()
    script = f"{WRITE}; mkdir $PINCH_RESULTS/part; {PINCH} publish $PINCH_RESULTS {name}; read line"
    process = scenario.start_run(script, False)
    assert process.stdout.readline() == f"{name}@1\n"

    (links := scenario.directory / "links").mkdir()
    (links / "task").symlink_to(directory / "results")

    def assert_refused():
        for path in (directory, directory / "results", links, directory / "results/part"):
            result = cluster.run_pinch("publish", path, create_dataset_name(), check=False)
            assert result.returncode == 2 and "was killed or has not ended" in result.stderr
        return result.stderr

    assert_refused()
    process.kill()
    process.communicate()
    rerun = ["run", scenario.label, "--results-directory", directory / "results", "true"]
    assert cluster.run_pinch(*rerun, check=False).returncode == 2
    remedy = assert_refused().rpartition("run: ")[2]
    (directory / "other").write_text("1")
    cluster.run_pinch("publish", directory, name := create_dataset_name(), "--exclude", "results")
    assert cluster.read_files(name) == {"other": b"1"}
    subprocess.run(remedy, shell=True, check=True)
    cluster.run_pinch("publish", directory, create_dataset_name())


def test_results_name_the_inputs_of_a_continued_output_directory(scenario, cluster):
    atlas, name = cluster.publish_files({"region": b"CA1"}), create_dataset_name()
    copy = ["cp", f"{{data:{atlas.dataset_name}}}/region", "{data}"]
    cluster.run_pinch(*scenario.run_arguments, "--with", atlas.label, *copy)
    assert scenario.start_run("cp $PINCH_DATA/region $PINCH_RESULTS", True).communicate()
    cluster.run_pinch("save", scenario.directory / "all/results", name, "--into", "task")
    scenario.study.commit_results("--expect", "1")
    for dataset_name in (name, scenario.study.name):
        output = cluster.run_pinch("provenance", f"{dataset_name}@1/task/region", "--json").stdout
        assert atlas.label in output and json.loads(output)["has_earlier_runs"]
