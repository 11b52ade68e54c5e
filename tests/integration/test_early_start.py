"""The analysis starts while its agent is being imported, but never before the run is admitted."""

import pytest

from tests.support.jobs import USERS_WITH_NAMESPACES, run_job

# The agent continues its imports once the analysis has started, or it has told the launcher to wait.
DELAYED_IMPORTS = """
import asyncio, os, sys

if "run" in sys.orig_argv:
    from pinch.worker.agent import lifetime

    versions, send_announcement = [], lifetime.send_announcement

    def record_announcement(owner, version):
        versions.append(version)
        send_announcement(owner, version)

    async def wait_for_launcher(module_names):
        while versions != [None] and not os.path.exists("started"):
            await asyncio.sleep(0.01)
        print("the analysis has started:", os.path.exists("started"), file=sys.stderr, flush=True)

    lifetime.send_announcement, lifetime.import_modules = record_announcement, wait_for_launcher
"""
ANALYSIS = "sh -ec 'touch started; echo new > {data}/new; cat {data}/value {data}/new; stat -c %Y {data}'"


@pytest.fixture
def label(cluster):
    return cluster.publish_files({"value": b"old\n"}).label


@pytest.fixture
def run_script(cluster, on_node, job_directory):
    (job_directory / "sitecustomize.py").write_text(DELAYED_IMPORTS)
    return lambda user, script: run_job(
        cluster, on_node, job_directory, user, script, PYTHONPATH=str(job_directory)
    )


@pytest.mark.parametrize("user", USERS_WITH_NAMESPACES)
def test_analysis_starts_before_the_agent_is_ready(run_script, label, user):
    result = run_script(user, f"pinch run {label} -- {ANALYSIS}")
    assert result.stdout.split()[:2] == ["old", "new"]
    assert "the analysis has started: True" in result.stderr


def test_root_directory_has_the_same_attributes_with_a_user_namespace(run_script, label):
    script = f"rm -f started; pinch run {label} -- sh -c 'touch started; stat -c %a,%h,%Y,%Z {{data}}'"
    assert run_script("user", script).stdout == run_script("root", script).stdout


def test_unexpected_error_in_the_admission_ends_the_run(run_script, label, job_directory):
    (job_directory / "sitecustomize.py").write_text(
        "from pinch.worker.agent import admission; admission.request_admission = None"
    )
    assert run_script("root", f"pinch run {label} -- {ANALYSIS} || echo $?").stdout == "69\n"
    assert not (job_directory / "started").exists()


@pytest.mark.parametrize(
    ("variable", "options", "expected_status"),
    [
        ("PINCH_SHARING=invalid", "", 2),
        ("PINCH_PEER_PORTS=invalid", "", 2),
        ("PINCH_PROXY_COUNT=invalid", "", 2),
        ("PINCH_FETCH_PROCESSES=invalid", "", 2),
        ("", "--with absent@1", 2),
        ("", "--cache-budget 1KiB", 75),
    ],
)
def test_refused_run_starts_no_analysis_and_leaves_no_registration(
    cluster, run_script, label, job_directory, variable, options, expected_status
):
    if "--with" in options:  # Its first version is announced, so the delay would never end.
        (job_directory / "sitecustomize.py").unlink()
    result = run_script("root", f"{variable} pinch run {label} {options} -- {ANALYSIS} || echo $?")
    assert result.stdout == f"{expected_status}\n", result.stderr
    assert not (job_directory / "started").exists()
    cluster.run_pinch("delete", label)
