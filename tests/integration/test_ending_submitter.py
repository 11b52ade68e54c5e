"""An agent that is closing after a normal end is like one that has exited, for the jobs of its run."""

import json
import subprocess
import sys
import zlib

import pytest

from pinch.worker.ipc.channel import Channel, finish_agent
from pinch.worker.ipc.launch import Launch
from pinch.worker.ipc.messages import Done, Failure, OpenedVersion, OpenVersion, ReportFailure
from pinch.worker.ipc.settings import AgentSettings
from tests.support.cluster import PINCH_COMMAND
from tests.support.trees import create_random_bytes
from tests.support.waiting import TIMEOUT_SECONDS

SUBMITTER = "import json, os, sys; print(json.dumps(dict(os.environ)), flush=True); sys.stdin.read()"
PIPES = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}


@pytest.fixture
def name(cluster):
    return cluster.publish_files({"table": b"first\n"}).label.partition("@")[0]


@pytest.fixture
def environment(cluster, name):
    """That of a run whose launcher has stopped answering. The agent still answers after `finish_agent`."""
    from pinch.worker.client.script_run import spawn_private_agent  # It registers an exit handler.

    agent = spawn_private_agent()
    address = agent.launch(Launch(AgentSettings(cluster.config, None), name))
    channel = Channel(address)
    channel.close_descriptors()
    label = channel.call(OpenVersion(name), OpenedVersion).version.label
    yield cluster.environment | {"PINCH_AGENT": address, "PINCH_VERSION": label}
    agent.stop()


@pytest.fixture
def launcher_environment(cluster, name):
    command = [*PINCH_COMMAND, "run", name, "--no-mount", "--", sys.executable, "-c", SUBMITTER]
    with subprocess.Popen(command, env=cluster.environment, **PIPES) as script:
        yield json.loads(script.stdout.readline())


@pytest.mark.parametrize("has_failed", [False, True])
def test_job_ends_while_the_agent_closes(name, environment, tmp_path, has_failed):
    script = "echo; read line; cp $PINCH_DATA/table $PINCH_DATA/copy"
    command = [*PINCH_COMMAND, "run", name, "--output-directory", tmp_path, "sh", "-c", script]
    with subprocess.Popen(command, env=environment, **PIPES) as job:
        assert job.stdout.readline() == "\n"
        if has_failed:  # Even the text of a normal end is a failure if a reader has reported it.
            channel = Channel(environment["PINCH_AGENT"])
            channel.close_descriptors()
            failure = Failure("UnavailableError", "the run has ended, so no more data can be read")
            channel.call(ReportFailure(failure), Done)
        finish_agent(environment["PINCH_AGENT"], 0)
        job.communicate("\n", TIMEOUT_SECONDS)
    assert (job.returncode, (tmp_path / "copy").exists()) == ((69, False) if has_failed else (0, True))


@pytest.mark.parametrize("template", ["run {} -- cat {{data}}/table", "cat {}/table"])
def test_job_starts_while_the_agent_closes(cluster, name, environment, tmp_path, template):
    (tmp_path / "table").write_text("second\n")
    cluster.run_pinch("publish", tmp_path, name)
    finish_agent(environment["PINCH_AGENT"], 0)
    command = [*PINCH_COMMAND, *template.format(name).split()]
    result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert (result.returncode, result.stdout) == (0, "first\n"), result.stderr


def test_cat_of_a_submitted_job_outlives_the_agent(cluster, launcher_environment):
    environment = launcher_environment
    content = create_random_bytes(64 << 20, 1)
    label = cluster.publish_files({"data.bin": content}).label
    # Like a batch system's daemon, the shell has none of the submitter's variables.
    assignments = [f"{key}={value}" for key, value in environment.items() if key.startswith("PINCH_")]
    command = [
        "sh",
        "-c",
        'env "$@"; exit $?',
        "sh",
        *assignments,
        *PINCH_COMMAND,
        "cat",
        f"{label}/data.bin",
    ]
    with subprocess.Popen(command, env=cluster.environment, stdout=subprocess.PIPE) as job:
        output = job.stdout.read(1)
        finish_agent(environment["PINCH_AGENT"], 0)
        output += job.stdout.read()
    assert (job.returncode, zlib.crc32(output)) == (0, zlib.crc32(content))
