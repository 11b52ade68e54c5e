"""A run fails if a nested read lacks data because the token or the version is gone."""

import shlex
import signal
import subprocess
import sys

import pytest

from pinch.common.errors import AuthorizationError, ForbiddenError
from pinch.worker.ipc.messages import Failure
from tests.support.cluster import PINCH_COMMAND, create_dataset_name
from tests.support.runs import Analysis, write_script
from tests.support.waiting import TIMEOUT_SECONDS

IGNORE_STATUS = """
    import subprocess, sys
    print(flush=True)
    input()
    print(subprocess.run(sys.argv[1], shell=True).returncode)
"""
OWN_VERSION_COMMANDS = ["{pinch} export {own} copy", "{pinch} diff {own} {own}", "{pinch} run {own} true"]
OTHER_VERSION_COMMANDS = ["{pinch} cat {other}/file", "{python} -c 'import pinch; pinch.open(\"{other}\")'"]


def run_nested_command(cluster, tmp_path, monkeypatch, command, fault):
    """Return the analysis, which is about to run `command`."""
    monkeypatch.chdir(tmp_path)
    own, other = (cluster.publish_files({"file": b"content"}) for _ in range(2))
    user, config_file = create_dataset_name(), tmp_path / "user.toml"
    grant = ["--dataset", own.dataset_name, *(["--dataset", other.dataset_name] * (fault != "scope"))]
    cluster.run_pinch("token", "create", "--role", "read", *grant, "--user", user, "--output", config_file)
    pinch = shlex.join(map(str, PINCH_COMMAND))
    text = command.format(pinch=pinch, python=sys.executable, own=own.label, other=other.label)
    variables = {"PINCH_CONFIG": str(config_file)}
    analysis = Analysis(cluster, own.label, IGNORE_STATUS, tmp_path, (), [text], variables=variables)
    assert analysis.process.stdout.readline() == "\n"
    if fault == "revocation":
        cluster.run_pinch("token", "revoke", "--user", user)
    elif fault == "deletion":
        cluster.run_pinch("delete", "--force", own.label)
    return analysis


@pytest.mark.parametrize(
    "command, fault",
    [(command, "revocation") for command in OWN_VERSION_COMMANDS + OTHER_VERSION_COMMANDS]
    + [(command, "deletion") for command in OWN_VERSION_COMMANDS],
)
def test_ignored_refusal_fails_the_run(create_cluster, tmp_path, monkeypatch, command, fault):
    outcome = run_nested_command(create_cluster(2), tmp_path, monkeypatch, command, fault).finish(69, "\n")
    assert ("revoked" if fault == "revocation" else "which is gone") in outcome.report["failure"]


@pytest.mark.parametrize(
    "command",
    ["{pinch} export {other} copy", "{pinch} export {own}/absent copy", *OTHER_VERSION_COMMANDS],
)
def test_probe_of_an_absent_or_forbidden_path_fails_no_run(cluster, tmp_path, monkeypatch, command):
    outcome = run_nested_command(cluster, tmp_path, monkeypatch, command, "scope").finish(0, "\n")
    assert outcome.stdout != "0\n"


@pytest.mark.parametrize("reader, expected_status", [("main", 69), ("worker", -signal.SIGKILL)])
def test_script_that_catches_the_refusal_of_its_revoked_token_fails(
    cluster, tmp_path, reader, expected_status
):
    versions = [cluster.publish_files({"file": b"content"}) for _ in range(2)]
    user, config_file = create_dataset_name(), tmp_path / "user.toml"
    grant = [word for version in versions for word in ("--dataset", version.dataset_name)]
    cluster.run_pinch("token", "create", "--role", "read", *grant, "--user", user, "--output", config_file)
    code = f"""
        import contextlib, multiprocessing, sys, pinch

        with multiprocessing.get_context("fork").Pool(1) as pool:
            print(pinch.open(sys.argv[1]).version, flush=True)
            input()
            with contextlib.suppress(Exception):
                pinch.open(sys.argv[2]) if {reader == "main"} else pool.apply(pinch.open, [sys.argv[2]])
    """
    command = [sys.executable, write_script(tmp_path, code), *(version.label for version in versions)]
    environment = cluster.environment | {"PINCH_CONFIG": str(config_file)}
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    with subprocess.Popen(command, env=environment, text=True, **pipes) as script:
        assert script.stdout.readline() == f"{versions[0].label}\n"
        cluster.run_pinch("token", "revoke", "--user", user)
        stderr = script.communicate("\n", timeout=TIMEOUT_SECONDS)[1]
    assert script.returncode == expected_status and "revoked" in stderr


def test_refusals_keep_their_type_between_processes():
    for error_type in (AuthorizationError, ForbiddenError):
        assert type(Failure.from_error(error_type("refused")).create_error()) is error_type
