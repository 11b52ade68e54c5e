"""The batch scripts of docs/workers.md and docs/studies.md under a real Slurm."""

import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import psutil
import pytest

from pinch.worker.mount.processes import read_start_time
from tests.support.cluster import create_dataset_name
from tests.support.slurm import Slurm
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

pytestmark = pytest.mark.low_load

ROOT = Path(__file__).parents[2]
BATCH_SCRIPT = re.search(
    r"^#!/bin/bash\n#SBATCH.*?(?=^```)", (ROOT / "docs/workers.md").read_text(), re.M | re.S
)[0]
# After SIGTERM, it reads data that it has not read before, as an analysis may while it saves its state.
WAITING_ANALYSIS = """
import os, pathlib, signal, sys

if os.environ.get("SLURM_RESTART_COUNT"):
    sys.exit(0)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
pathlib.Path("started").touch()
signal.sigwait([signal.SIGTERM])
pathlib.Path("checkpoint").write_bytes(pathlib.Path(sys.argv[1], "session.h5").read_bytes())
sys.exit(3)
"""


@pytest.fixture(scope="module")
def recordings(tmp_path_factory):
    directory = tmp_path_factory.mktemp("recordings")
    subprocess.run([sys.executable, ROOT / "examples/create_recordings.py", directory], check=True)
    yield directory
    shutil.rmtree(directory)


@pytest.fixture(scope="module")
def script(cluster, recordings):
    return BATCH_SCRIPT.replace("study@1", cluster.publish_directory(recordings).label)


@pytest.fixture(scope="module")
def slurm(cluster):
    environment = cluster.environment
    environment["PATH"] = f"{Path(sys.executable).parent}:{environment['PATH']}"
    # The paths of its sockets must be short.
    with tempfile.TemporaryDirectory() as directory, Slurm(Path(directory), environment) as slurm:
        Path(directory).chmod(0o755)
        slurm.start_daemons()
        yield slurm


@pytest.fixture(autouse=True)
def check_cleanup(slurm, tmp_path):
    """No process or mount point of a job may remain."""
    temporary_directory = tmp_path / "tmp"
    temporary_directory.mkdir()
    slurm.environment["TMPDIR"] = str(temporary_directory)
    yield
    slurm.cancel_jobs()
    for path in tmp_path.glob("slurm-*.out"):
        print(path.read_text())
    wait_until(
        lambda: (
            not any(
                (process.info["environ"] or {}).get("SLURM_SUBMIT_DIR") == str(tmp_path)
                for process in psutil.process_iter(["environ"])
            )
        )
    )
    assert list(temporary_directory.iterdir()) == []


def start_waiting_job(slurm, script, directory):
    (directory / "examples").mkdir()
    (directory / "examples/mean_waveform.py").write_text(WAITING_ANALYSIS)
    job_id = slurm.submit_job(script, directory, "--array=1")
    wait_until((directory / "started").exists)
    return job_id


def read_report(directory, subject="sub-01"):
    return json.loads((directory / f"report-{subject}.json").read_text())


def check_checkpoint(directory, recordings):
    assert (directory / "checkpoint").read_bytes() == (recordings / "sub-01/session.h5").read_bytes()


def test_array_tasks_print_the_local_output_and_exit_with_its_status(slurm, script, recordings, tmp_path):
    (tmp_path / "examples").symlink_to(ROOT / "examples")
    job_id = slurm.submit_job(script, tmp_path, "--array=1-3", "--mem=256M")
    states = [slurm.wait_for_job(f"{job_id}_{task}") for task in (1, 2, 3)]
    assert states == [("COMPLETED", "0:0"), ("COMPLETED", "0:0"), ("FAILED", "1:0")]  # There is no sub-03.
    for task in (1, 2):
        command = [sys.executable, "examples/mean_waveform.py", recordings / f"sub-0{task}", "7"]
        expected = subprocess.check_output(command, cwd=tmp_path, text=True)
        lines = (tmp_path / f"slurm-{job_id}_{task}.out").read_text().splitlines(keepends=True)
        # Standard error is in the file too.
        assert "".join(line for line in lines if not line.startswith("pinch: ")) == expected
    # A quarter of --mem, and at most 16 times that on disk.
    assert 64 << 20 <= read_report(tmp_path)["cache_budget_bytes"] <= 17 * 64 << 20


def test_cancelled_analysis_can_read_while_it_saves_its_state(slurm, script, recordings, tmp_path):
    job_id = start_waiting_job(slurm, script, tmp_path)
    slurm.run_command("scancel", job_id)
    assert slurm.wait_for_job(job_id)[0] == "CANCELLED"
    check_checkpoint(tmp_path, recordings)
    assert read_report(tmp_path)["exit_status"] == 3


def test_analysis_is_signalled_before_the_time_limit(slurm, script, recordings, tmp_path):
    job_id = start_waiting_job(slurm, script, tmp_path)
    slurm.run_command("scontrol", "update", f"JobId={job_id}", "TimeLimit=2")
    assert slurm.wait_for_job(job_id) == ("FAILED", "3:0")
    check_checkpoint(tmp_path, recordings)


def test_preempted_job_is_requeued(slurm, script, recordings, tmp_path):
    job_id = start_waiting_job(slurm, script, tmp_path)
    urgent_id = slurm.submit_job(
        "#!/bin/true", tmp_path, "--partition=urgent", "--cpus-per-task=16", "--mem=1G"
    )
    assert slurm.wait_for_job(urgent_id) == ("COMPLETED", "0:0")
    assert slurm.wait_for_job(job_id) == ("COMPLETED", "0:0")
    assert slurm.get_job(job_id)["Restarts"] == "1"
    assert read_report(tmp_path)["status"] == "succeeded"
    check_checkpoint(tmp_path, recordings)


@pytest.mark.parametrize(
    "template",
    ["{}", "sh -c '{}; true'", "setsid -w {}", "(setsid {} &)", "env -u SLURM_TASK_PID {}", "srun -n1 {}"],
)
def test_shared_agent_exits_with_its_job(slurm, tmp_path, template):
    start_command = template.format("pinch agent serve --detach --cache-budget 100MiB --max-runs 2")
    script = f"""#!/bin/bash
        export PINCH_CACHE_DIR=$PWD
        {start_command}
        until pinch agent status --json > status.json; do sleep 0.1; done
        pinch agent status && pinch agent status
    """
    assert slurm.wait_for_job(slurm.submit_job(script, tmp_path, "--mem=1G")) == ("COMPLETED", "0:0")
    wait_for_agent_exit(tmp_path / "status.json")


def wait_for_agent_exit(status_file):
    pid = json.loads(status_file.read_text())["pid"]
    try:
        wait_until(lambda: read_start_time(pid) is None)
    except BaseException:
        psutil.Process(pid).terminate()
        raise


def test_shared_agent_exits_with_salloc(slurm, tmp_path):
    script = (
        "export PINCH_CACHE_DIR=$PWD; pinch agent serve --detach --cache-budget 100MiB && "
        "pinch agent status --json > status.json && pinch agent status"
    )
    slurm.run_command("salloc", "--mem=1G", "bash", "-c", script, cwd=tmp_path)
    wait_for_agent_exit(tmp_path / "status.json")


def test_shared_agent_refuses_to_detach_from_the_only_local_process_of_its_job(slurm, tmp_path):
    script = "PINCH_CACHE_DIR=$PWD exec pinch agent serve --detach --cache-budget 100MiB 2>&1"
    output = slurm.run_command("srun", "--mem=1G", "bash", "-c", script, cwd=tmp_path, check=False)
    assert "`srun pinch agent serve &`" in output


# It stands for the analysis of docs/studies.md. The first attempt of sub-01 waits, and that of sub-03 fails.
UNRELIABLE_ANALYSIS = """
import pathlib, runpy, signal, sys

attempts = pathlib.Path(f"attempts-{pathlib.Path(sys.argv[1]).name}")
with attempts.open("a") as file:
    file.write("x")
if (attempts.name, attempts.read_text()) == ("attempts-sub-01", "x"):
    signal.pause()
if (attempts.name, attempts.read_text()) == ("attempts-sub-03", "x"):
    sys.exit(3)
runpy.run_path("mean_waveform.py", run_name="__main__")
"""


def test_worked_example_of_a_study(slurm, cluster, recordings, tmp_path):
    names = {"raw": create_dataset_name(), "waveforms": create_dataset_name()}
    page = re.sub(
        r"\b(raw|waveforms)\b", lambda match: names[match[0]], (ROOT / "docs/studies.md").read_text()
    )
    blocks = re.findall(r"^```(.*?)\n(.*?)^```$", page, re.M | re.S)
    (tmp_path / "array.sh").write_text(dict(blocks)["bash"])
    (tmp_path / "examples").mkdir()
    (tmp_path / "examples/mean_waveform.py").write_text(UNRELIABLE_ANALYSIS)
    shutil.copy(ROOT / "examples/mean_waveform.py", tmp_path)
    source = tmp_path / "source"
    for subject, original in (("sub-01", "sub-01"), ("sub-02", "sub-02"), ("sub-03", "sub-01")):
        shutil.copytree(recordings / original, source / subject, copy_function=os.link)
    cluster.publish_directory(source, names["raw"])
    (tmp_path / "corrected").mkdir()
    shutil.copy(recordings / "sub-01/spike_units.npy", tmp_path / "corrected")

    script = "".join(code for language, code in blocks if language == "sh slurm")
    command = ["bash", "-euxo", "pipefail", "-c", script]
    with subprocess.Popen(
        command, cwd=tmp_path, env=slurm.environment, stdout=subprocess.PIPE, text=True
    ) as shell:
        try:
            wait_until(lambda: len(list(tmp_path.glob("attempts-*"))) == 3)
            wait_until(lambda: len(slurm.run_command("squeue", "--noheader").splitlines()) == 1)
            options = ["--partition=urgent", "--cpus-per-task=16", "--mem=1G"]
            slurm.submit_job("#!/bin/true", tmp_path, *options)
            output = shell.communicate(timeout=4 * TIMEOUT_SECONDS)[0]
        finally:
            shell.kill()
    assert shell.returncode == 0
    assert "0 running, 2 succeeded, 1 failed, 0 lost" in output
    assert [path.read_text() for path in sorted(tmp_path.glob("attempts-*"))] == ["xx"] * 3
    assert (tmp_path / "stale.txt").read_text() == "sub-02\n"
    for number in (1, 2):
        if number == 2:
            (tmp_path / "corrected/spike_units.npy").replace(source / "sub-02/spike_units.npy")
        assert cluster.read_files(f"{names['waveforms']}@{number}") == {
            f"{path.name}/mean.txt": subprocess.check_output(
                [sys.executable, tmp_path / "mean_waveform.py", path, "7"]
            )
            for path in source.iterdir()
        }
    shutil.rmtree(source)


def test_step_that_the_run_has_started_ends_with_it(cluster, slurm, tmp_path):
    label = cluster.publish_files({"value": b"1"}).label
    (tmp_path / "step.sh").write_text("exec 3> $PINCH_RESULTS/rows; echo $$ > step.pid; exec sleep 600")
    script = f"""#!/bin/sh
        pinch run {label} --kill-background --results-directory results -- sh -c \\
            'srun --overlap -n1 sh step.sh & until [ -s step.pid ]; do sleep 0.05; done'
        echo $? > status; test ! -e /proc/$(cat step.pid)"""
    assert slurm.wait_for_job(slurm.submit_job(script, tmp_path)) == ("COMPLETED", "0:0")
    assert (tmp_path / "status").read_text() == "74\n"
