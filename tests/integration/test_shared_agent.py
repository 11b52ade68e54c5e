import json
import os
import signal
import subprocess
import sys
import time
import zlib

import psutil
import pytest

from benchmarks.cache_sampler import find_unlinked_files, sample_cache_bytes
from pinch.worker.mount.processes import read_start_time
from pinch.worker.shared_agent.address import get_address
from tests.support.cluster import PINCH_COMMAND
from tests.support.runs import Analysis, write_script
from tests.support.trees import create_random_bytes
from tests.support.waiting import wait_until

MIB = 1 << 20
CONTENT = create_random_bytes(12 * MIB + 12345, 1)
CHECKSUM = f"{zlib.crc32(CONTENT)}\n"
READ_FILE = """
    import os, zlib
    print(zlib.crc32(open(os.environ["PINCH_DATA"] + "/data.bin", "rb").read()))
"""
READ_AFTER_INPUT = """
    import contextlib, os, zlib
    print(flush=True)
    input()
    with contextlib.suppress(OSError):
        print(zlib.crc32(open(os.environ["PINCH_DATA"] + "/data.bin", "rb").read()))
"""


class SharedAgent:
    def __init__(self, cluster, directory, options):
        self.cluster = cluster
        self.directory = directory
        self.variables = {"PINCH_CACHE_DIR": str(directory / "cache")}
        self.environment = cluster.environment | self.variables
        self.run_command("serve", "--detach", *options)
        self.process = psutil.Process(self.get_status()["pid"])
        self._run_count = 0

    def run_command(self, *arguments, **options):
        return self.cluster.run_pinch("agent", *arguments, environment=self.environment, **options)

    def get_status(self):
        return json.loads(self.run_command("status", "--json").stdout)

    def start_analysis(self, version, code=READ_FILE, options=(), variables=None):
        self._run_count += 1
        directory = self.directory / f"run-{self._run_count}"
        directory.mkdir()
        variables = self.variables | (variables or {})
        analysis = Analysis(self.cluster, version.label, code, directory, options, variables=variables)
        if code == READ_AFTER_INPUT:
            analysis.process.stdout.readline()
        return analysis


@pytest.fixture
def agent(cluster, tmp_path):
    agent = SharedAgent(cluster, tmp_path, ["--cache-budget", "100MiB", "--max-runs", 3])
    yield agent
    agent.run_command("stop", "--force", check=False)


@pytest.fixture(scope="module")
def version(cluster):
    return cluster.publish_files({"data.bin": CONTENT})


def test_rerun_and_new_version_reuse_the_disk_cache(cluster, agent):
    first_version = cluster.publish_files({"data.bin": CONTENT})
    second_version = cluster.publish_files(
        {"added": b"1", "data.bin": CONTENT}, name=first_version.dataset_name
    )
    other_dataset = cluster.publish_files({"data.bin": CONTENT})
    outcomes = [
        agent.start_analysis(version).finish()
        for version in (first_version, first_version, second_version, other_dataset)
    ]
    assert [outcome.stdout for outcome in outcomes] == [CHECKSUM] * 4
    assert [outcome.report["bytes_reused"] for outcome in outcomes] == [0, len(CONTENT), len(CONTENT), 0]
    assert outcomes[1].report["bytes_fetched"] == 0
    assert outcomes[1].report["cache_budget_bytes"] == 100 * MIB


def test_corrupt_blocks_are_fetched_again(agent, version):
    agent.start_analysis(version).finish()
    (path,) = find_unlinked_files(agent.process.pid)
    with open(path, "r+b") as file:
        for offset in range(5, 16 * MIB, 2 << 16):
            file.seek(offset)
            file.write(b"corrupt")
    outcome = agent.start_analysis(version).finish()
    assert outcome.stdout == CHECKSUM
    assert 5 * MIB < outcome.report["bytes_reused"] < 7 * MIB


def test_concurrent_runs_stay_within_one_budget(cluster, agent):
    content = create_random_bytes(80 * MIB, 2)
    version = cluster.publish_files({"data.bin": content})
    analyses = [agent.start_analysis(version, READ_AFTER_INPUT) for _ in range(3)]
    assert "--max-runs" in agent.start_analysis(version).finish(75).stderr
    process_ids = [agent.process.pid, *(run["agent_pid"] for run in agent.get_status()["runs"])]
    for analysis in analyses:
        analysis.process.stdin.write("\n")
        analysis.process.stdin.flush()
    peak_bytes = 0
    while any(analysis.process.poll() is None for analysis in analyses):
        peak_bytes = max(peak_bytes, sample_cache_bytes(process_ids))
        time.sleep(0.01)
    assert [analysis.finish().stdout for analysis in analyses] == [f"{zlib.crc32(content)}\n"] * 3
    assert 60 * MIB < peak_bytes <= 100 * MIB


def test_each_run_has_its_own_limit_token_and_failure(cluster, agent, version, tmp_path):
    agent.start_analysis(version).finish()
    bystander = agent.start_analysis(version, READ_AFTER_INPUT)
    options = ["--max-fetch", "2MiB", "--stall-timeout", "0.2"]
    outcome = agent.start_analysis(version, READ_FILE + "    # Edited.", options).finish(69)
    assert "are stalled" in outcome.stderr
    assert outcome.report["distinct_bytes_read"] <= 2 * MIB
    (tmp_path / "client.toml").write_text(cluster.config_file.read_text().replace(cluster.config.token, "x"))
    agent.start_analysis(version, variables={"PINCH_CONFIG": str(tmp_path / "client.toml")}).finish(77)
    assert bystander.finish(0, "\n").stdout == CHECKSUM


def test_killed_or_paused_run_affects_no_other(agent, version):
    killed, paused, crashed = (agent.start_analysis(version, READ_AFTER_INPUT) for _ in range(3))
    agents = {run["owner_pid"]: psutil.Process(run["agent_pid"]) for run in agent.get_status()["runs"]}
    killed.process.kill()
    killed.process.communicate()
    agents[paused.process.pid].suspend()
    agents[crashed.process.pid].kill()
    crashed.finish(69, "\n")
    assert agent.start_analysis(version).finish().stdout == CHECKSUM
    agents[paused.process.pid].resume()
    assert paused.finish(0, "\n").stdout == CHECKSUM
    wait_until(lambda: not agent.get_status()["runs"])


@pytest.mark.parametrize("is_killed", [True, False], ids=["killed", "stopped"])
def test_end_of_the_agent_fails_its_runs_and_later_runs_are_private(agent, version, is_killed):
    analysis = agent.start_analysis(version, READ_AFTER_INPUT)
    (run_agent,) = agent.process.children()
    assert "1 active runs" in agent.run_command("stop", check=False).stderr
    agent.process.kill() if is_killed else agent.run_command("stop", "--force")
    wait_until(lambda: not run_agent.is_running() or run_agent.status() == "zombie")
    assert "the shared agent has exited" in analysis.finish(69, "\n").stderr
    assert agent.run_command("status", check=False).returncode == 69
    assert agent.start_analysis(version).finish().stdout == CHECKSUM
    assert not os.listdir(agent.variables["PINCH_CACHE_DIR"])


def test_sigterm_lets_active_runs_finish(agent, version):
    analysis = agent.start_analysis(version, READ_AFTER_INPUT)
    for signal_number in (signal.SIGUSR1, signal.SIGTERM):
        agent.process.send_signal(signal_number)
    assert analysis.finish(0, "\n").stdout == CHECKSUM
    wait_until(lambda: agent.run_command("status", check=False).returncode == 69)


def test_run_is_configured_by_its_own_environment(agent, version):
    outcome = agent.start_analysis(version, variables={"PINCH_SHARING": "sometimes"}).finish(2)
    assert "PINCH_SHARING" in outcome.stderr


def test_standalone_mount_uses_the_agent_and_outlives_it(agent, version, tmp_path):
    agent.start_analysis(version).finish()
    command = [*PINCH_COMMAND, "mount", version.label, tmp_path / "mount"]
    with subprocess.Popen(command, env=agent.environment, stdout=subprocess.PIPE) as mount:
        mount.stdout.readline()
        assert (tmp_path / "mount" / "data.bin").read_bytes() == CONTENT
        assert [run["owner_pid"] for run in agent.get_status()["runs"]] == [mount.pid]
        [run] = agent.get_status()["runs"]
        agent.process.kill()
        wait_until(lambda: read_start_time(run["agent_pid"]) is None)
        assert (tmp_path / "mount" / "data.bin").read_bytes() == CONTENT
        mount.terminate()
    assert mount.returncode == 0
    assert not (tmp_path / "mount").exists()


def test_own_budget_or_another_job_gets_a_private_agent(agent, version):
    for options, variables in ((["--cache-budget", "16MiB"], {}), ([], {"SLURM_JOB_ID": "7"})):
        agent.start_analysis(version, READ_FILE, options, variables).finish()
    assert agent.get_status()["cached_bytes"] == 0
    assert "already running" in agent.run_command("serve", check=False).stderr


@pytest.mark.parametrize(
    ("job_variable", "task_variable"), [("LSB_JOBID", "LSB_JOBINDEX"), ("JOB_ID", "SGE_TASK_ID")]
)
def test_tasks_of_an_array_job_have_separate_agents(monkeypatch, job_variable, task_variable):
    monkeypatch.setenv(job_variable, "100")
    addresses = []
    for index in ("1", "2", "1"):
        monkeypatch.setenv(task_variable, index)
        addresses.append(get_address())
    assert addresses[0] == addresses[2] != addresses[1]


def test_detached_agent_of_a_batch_job_exits_with_the_job(cluster, tmp_path):
    environment = cluster.environment | {"PINCH_CACHE_DIR": str(tmp_path), "SLURM_JOB_ID": "8"}
    # As before Linux 5.3.
    (tmp_path / "sitecustomize.py").write_text("import os\nos.pidfd_open = lambda pid: os.close(-1)\n")
    environment["PYTHONPATH"] = str(tmp_path)
    script = '"$@" agent serve --detach --cache-budget 200MiB && "$@" agent status --json && read line'
    with subprocess.Popen(
        ["sh", "-c", script, "job", *PINCH_COMMAND],
        env=environment,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        start_new_session=True,
    ) as job:
        pid = json.loads(job.stdout.readline())["pid"]
        assert read_start_time(pid) is not None
    wait_until(lambda: read_start_time(pid) is None)


def test_handles_use_the_agent_and_ended_runs_leave_nothing_in_it(agent, version, tmp_path):
    code = f"import pinch, zlib; print(zlib.crc32(pinch.open('{version.label}').open('data.bin').read()))"
    descriptor_count = agent.process.num_fds()
    for _ in range(4):
        result = subprocess.run(
            [sys.executable, "-c", code], env=agent.environment, capture_output=True, text=True, check=True
        )
        assert result.stdout == CHECKSUM
    assert "0 B transferred, 12" in result.stderr
    wait_until(lambda: (agent.process.num_fds(), agent.process.children()) == (descriptor_count, []))


def test_script_gets_the_only_index_while_the_agent_of_the_previous_script_exits(cluster, version, tmp_path):
    agent = SharedAgent(cluster, tmp_path, ["--cache-budget", "100MiB", "--max-runs", 1])
    command = [
        sys.executable,
        "-c",
        f"import pinch; pinch.open('{version.label}'); print(flush=True); input()",
    ]
    options = {"env": agent.environment, "stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    try:
        with subprocess.Popen(command, **options) as first:
            assert first.stdout.readline()
            assert subprocess.run(command, env=agent.environment).returncode == 75
            (run_agent,) = agent.process.children()
            run_agent.suspend()
            first.kill()
        descriptor_count = agent.process.num_fds()
        with subprocess.Popen(command, **options) as second:
            wait_until(lambda: agent.process.num_fds() > descriptor_count + 1 or second.poll() is not None)
            run_agent.resume()
            second.communicate(b"\n")
        assert second.returncode == 0
    finally:
        agent.run_command("stop", "--force", check=False)


@pytest.mark.node_fault
def test_session_continues_after_ctrl_c_during_a_stall(create_cluster, tmp_path):
    cluster = create_cluster(2)
    version = cluster.publish_files({"data.bin": CONTENT})
    code = f"""
        import pinch, time, zlib
        file = pinch.open("{version.label}", stall_timeout=7).open("data.bin")
        print(flush=True)
        input()
        try:
            file.read()
        except KeyboardInterrupt:
            time.sleep(3)  # Until after the stall timeout.
            print(file.tell(), flush=True)
        input()
        print(zlib.crc32(file.read()))
    """
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    with subprocess.Popen(
        [sys.executable, write_script(tmp_path, code)],
        env=cluster.environment,
        text=True,
        start_new_session=True,
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        **pipes,
    ) as session:
        session.stdout.readline()
        cluster.kill_nodes(*cluster.storage_names)
        print(file=session.stdin, flush=True)
        assert "waiting for chunk" in session.stderr.readline()
        os.killpg(session.pid, signal.SIGINT)
        assert session.stdout.readline() == "0\n"
        cluster.start_nodes()
        assert session.communicate("\n")[0] == CHECKSUM
    assert session.returncode == 0


@pytest.mark.parametrize("action", ["--default-signal=INT", "--ignore-signal=INT"])
def test_sigint_leaves_the_agent_to_its_runs(cluster, version, tmp_path, action):
    variables = {"PINCH_CACHE_DIR": str(tmp_path / "cache")}
    environment = cluster.environment | variables
    command = ["env", action, *PINCH_COMMAND, "agent", "serve", "--cache-budget", "100MiB"]
    with subprocess.Popen(command, env=environment, start_new_session=True) as process:
        try:
            wait_until(
                lambda: (
                    not cluster.run_pinch("agent", "status", environment=environment, check=False).returncode
                )
            )
            analysis = Analysis(cluster, version.label, READ_AFTER_INPUT, tmp_path, variables=variables)
            analysis.process.stdout.readline()
            os.killpg(process.pid, signal.SIGINT)
            assert analysis.finish(0, "\n").stdout == CHECKSUM
            if action.startswith("--default"):
                wait_until(lambda: process.poll() is not None)
        finally:
            process.kill()
