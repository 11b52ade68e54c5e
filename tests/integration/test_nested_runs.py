"""A run inside a run sees the enclosing run's mounts, and fails with it."""

import json
import subprocess

import psutil
import pytest

from tests.support.jobs import PINCH, USER_WITHOUT_NAMESPACES, USERS_WITH_NAMESPACES, run_job, start_shell
from tests.support.waiting import TIMEOUT_SECONDS

ALL_USERS = [*USERS_WITH_NAMESPACES, USER_WITHOUT_NAMESPACES]


@pytest.fixture
def label(cluster):
    return cluster.publish_files({"value": b"one\n"}).label


@pytest.fixture
def run_outer(cluster, label, on_node, job_directory):
    def run_script(user, script, options=""):
        """The outer run must exit with 0."""
        (job_directory / "outer.sh").write_text(script)
        command = f"pinch run {label} --output-directory outer {options} -- sh -e outer.sh"
        return run_job(cluster, on_node, job_directory, user, command)

    return run_script


@pytest.mark.parametrize("user", ALL_USERS)
def test_run_of_the_same_version_uses_the_enclosing_mount(label, run_outer, job_directory, user):
    script = f"""echo outer > $PINCH_DATA/value; cd $PINCH_DATA
        pinch run {label} -- sh -c 'cat value {{data}}/value; echo inner > {{data}}/result'
        env -u PINCH_AGENT -u PINCH_VERSION -u PINCH_RUNS pinch run {label} -- cat {{data}}/result"""
    result = run_outer(user, script)
    assert result.stdout.split() == ["outer", "outer", "inner"]
    assert "through the mount of the enclosing run" in result.stderr
    assert (job_directory / "outer/result").read_text() == "inner\n"


@pytest.mark.parametrize("user", USERS_WITH_NAMESPACES)
def test_run_with_an_output_directory_has_its_own_copy_or_is_refused(label, run_outer, job_directory, user):
    script = f"""run() {{ pinch run {label} --output-directory $HOME/inner -- sh -c "$1" || echo $?; }}
        run 'echo inner > {{data}}/value'; cat $PINCH_DATA/value
        (cd $PINCH_DATA; run 'cat value')
        echo outer > $PINCH_DATA/result; run 'cat {{data}}/result'"""
    result = run_outer(user, script)
    assert result.stdout.split() == ["one", "2", "2"] and result.stderr.count("--mount-path") == 2
    assert (job_directory / "inner/value").read_text() == "inner\n"


@pytest.mark.parametrize("user", ["root", USER_WITHOUT_NAMESPACES])
def test_mount_path_of_the_enclosing_run_is_the_remedy(label, run_outer, user):
    script = f"""echo outer > $PINCH_DATA/value; cd $PINCH_DATA
        pinch run {label} --output-directory $HOME/inner -- cat value {{data}}/value
        pinch run {label} --mount-path $HOME/other -- cat value {{data}}/value"""
    assert run_outer(user, script, "--mount-path data --allow-setuid").stdout.split() == ["outer", "one"] * 2


@pytest.mark.parametrize("user", USERS_WITH_NAMESPACES)
def test_mount_path_that_no_outside_process_would_see_is_refused(label, run_outer, user):
    result = run_outer(user, f"pinch run {label} --mount-path data true || echo $?")
    assert result.stdout == "2\n" and "pass --mount-path to the enclosing run" in result.stderr


@pytest.mark.parametrize("user", ALL_USERS)
def test_inner_runs_see_the_mounts_of_the_enclosing_run(cluster, label, run_outer, user):
    second = cluster.publish_files({"value": b"second\n"}, label.partition("@")[0]).label
    other = cluster.publish_files({"value": b"other\n"})
    variable = f"PINCH_DATA_{other.dataset_name.upper().replace('-', '_')}"
    script = f"""env -u PINCH_AGENT -u PINCH_VERSION pinch run {second} --with {other.label} -- \\
        cat $PINCH_DATA/value ${variable}/value {{data}}/value {{data:{other.dataset_name}}}/value"""
    output = run_outer(user, script, f"--with {other.label} --allow-setuid").stdout
    assert output.split() == ["one", "other", "second", "other"]


def test_inner_run_can_write_to_a_dataset_that_the_enclosing_run_only_reads(
    cluster, run_outer, job_directory
):
    other = cluster.publish_files({"value": b"other\n"}).label
    run_outer("root", f"pinch run {other} -- cp {{data}}/value {{data}}/copy", f"--with {other}")
    assert [path.read_text() for path in job_directory.glob("pinch-output-*/copy")] == ["other\n"]


@pytest.mark.parametrize("options", ["", "--output-directory inner"])
def test_outside_use_fails_an_inner_run_that_has_lost_the_environment(cluster, label, tmp_path, options):
    script = f"""cd {tmp_path}; env -u PINCH_AGENT -u PINCH_VERSION -u PINCH_RUNS \\
        {PINCH} run {label} {options} --report inner.json -- sh -c 'echo {{data}}; read line'; true"""
    analysis, path = start_shell(cluster, label, tmp_path, script)
    assert not tmp_path.joinpath(path).exists()
    analysis.finish(69, "\n")
    assert json.loads((tmp_path / "inner.json").read_text())["exit_status"] == 69


@pytest.mark.parametrize(
    "inner_script, inner_status, outer_status",
    [
        ("exec 3> {data}/rows; sleep infinity &", 74, 69),
        ("touch {data}/rows; kill -KILL $$", 137, 69),
        ("touch {data}/rows; exit 3", 3, 0),
        ("sleep infinity &", 74, 0),
    ],
)
def test_rejected_writes_to_the_enclosing_mount_fail_that_run(
    cluster, label, tmp_path, inner_script, inner_status, outer_status
):
    (tmp_path / "inner.sh").write_text(inner_script.replace("{data}", "$PINCH_DATA"))
    script = f"{PINCH} run {label} --background-timeout 0 -- sh {tmp_path}/inner.sh; echo $?"
    analysis, line = start_shell(cluster, label, tmp_path, script, ["--output-directory", tmp_path / "outer"])
    analysis.finish(outer_status)
    assert int(line) == inner_status and (tmp_path / "outer/rows").exists() == (inner_status == 3)


def test_inner_run_leaves_no_log_open_in_the_enclosing_mount(cluster, run_outer, job_directory):
    other = cluster.publish_files({"value": b"other\n"}).label
    assert "killed" not in run_outer("root", f"pinch run {other} true 2> $PINCH_DATA/log").stderr
    assert other in (job_directory / "outer/log").read_text()


@pytest.mark.parametrize("user", ["root", USER_WITHOUT_NAMESPACES])
def test_run_of_the_same_version_uses_the_enclosing_mount_path(
    cluster, label, run_outer, job_directory, user
):
    other = cluster.publish_files({"value": b"other\n"}).label
    script = f"""echo outer > $PINCH_DATA/value
        pinch run {other} -- pinch run {label} -- sh -c 'cp $PINCH_DATA/value $PINCH_DATA/result'
        env -u PINCH_AGENT -u PINCH_VERSION -u PINCH_RUNS pinch run {label} -- cat {{data}}/result
        pinch run {label} --output-directory inner -- pinch run {label} -- sh -c 'cat $PINCH_DATA/value'"""
    assert run_outer(user, script, "--mount-path data --allow-setuid").stdout.split() == ["outer", "one"]
    assert (job_directory / "outer/result").read_text() == "outer\n"


@pytest.mark.parametrize("user", USERS_WITH_NAMESPACES)
def test_enclosing_version_is_read_only_under_the_option_with(cluster, label, run_outer, user):
    other, path = cluster.publish_files({"value": b"other\n"}).label, f"{{data:{label.partition('@')[0]}}}"
    script = f"""pinch run {other} --with {label} -- sh -c 'cat {path}/value; ! touch {path}/new'
        echo outer > $PINCH_DATA/value; ls $PINCH_DATA"""
    result = run_outer(user, script)
    assert result.stdout.split() == ["one", "value"] and "Read-only file system" in result.stderr


def test_kill_of_an_inner_run_that_writes_to_its_own_mount_does_not_hang(cluster, label, tmp_path):
    other = cluster.publish_files({"value": b"other\n"}).label
    script = f"""cd {tmp_path}; mkfifo started
        {PINCH} run {other} -- sh -c 'exec 3> $PINCH_DATA/log; echo 1 >&3; echo > started; sleep 999' &
        cat started"""
    analysis, _ = start_shell(cluster, label, tmp_path, script, ["--background-timeout", "0"])
    try:
        analysis.process.wait(TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired:
        for process in psutil.Process(analysis.process.pid).children(recursive=True):
            process.kill()
        raise
    assert analysis.process.returncode == 74
