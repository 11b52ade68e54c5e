"""{results}: a plain directory for one run."""

import json
import os
import shlex
import subprocess

import pytest

from tests.support.cluster import PINCH_COMMAND, create_dataset_name
from tests.support.saves import assert_refused, run_shell, run_successfully


@pytest.fixture
def version(cluster):
    return cluster.publish_files({"input": b"1\n"})


def create_other_run(version, directory, script):
    """Return a command for a run's script that starts an unrelated run, and prints its status."""
    words = [*PINCH_COMMAND, "run", version.label, "--no-mount", "--results-directory", str(directory)]
    return f"(cd /; {shlex.join([*words, '--', 'sh', '-c', script])} && echo 0 || echo $?)"


@pytest.mark.parametrize("options", [[], ["--no-mount"]])
def test_default_directory_is_printed_and_kept_only_with_content(cluster, version, tmp_path, options):
    environment = cluster.environment | {"XDG_STATE_HOME": str(tmp_path / "state")}
    (working_directory := tmp_path / "work").mkdir()
    run = ["run", version.label, *options, "--report", tmp_path / "report.json", "--", "sh", "-c"]
    result = cluster.run_pinch(
        *run,
        'ls -A . "$PINCH_RESULTS" | grep -v :',
        environment=environment,
        cwd=working_directory,
        check=False,
    )
    assert result.stdout.strip() == "" and "results are in" not in result.stderr
    assert list((tmp_path / "state/pinch/results").iterdir()) == []
    result = cluster.run_pinch(*run, "echo 1 > {results}/a; exit 3", environment=environment, check=False)
    [directory] = (tmp_path / "state/pinch/results").iterdir()
    assert f"results are in {directory}\n" in result.stderr and (directory / "a").read_text() == "1\n"
    assert json.loads((tmp_path / "report.json").read_text())["results_directory"] == str(directory)


def test_run_needs_no_writable_working_directory_or_home(cluster, version, tmp_path):
    environment = cluster.environment | {"XDG_STATE_HOME": "/dev/null/state", "TMPDIR": str(tmp_path)}
    cluster.run_pinch(
        "run", version.label, "--", "cp", "{data}/input", "{results}", environment=environment, cwd="/proc"
    )
    [directory] = tmp_path.glob("pinch-results-*")
    cluster.run_pinch("save", directory, name := create_dataset_name(), "--into", "a")
    assert cluster.read_files(name) == {"a/input": b"1\n"}


def test_directory_with_earlier_results_is_refused_and_unchanged(cluster, version, tmp_path):
    directory = tmp_path / "results"
    assert run_shell(cluster, version, directory, "exit 1", True).returncode == 1
    run_successfully(cluster, version, directory, '[ -z "$(ls -A)" ]; put 1 a', True)
    result = run_shell(cluster, version, directory, "put 2 a", True)
    assert result.returncode == 2 and "it is not empty, since it has 'a'" in result.stderr
    cluster.run_pinch("save", directory, name := create_dataset_name(), "--into", "new")
    assert cluster.read_files(name) == {"new/a": b"1\n"}
    assert sorted(os.listdir(tmp_path)) == ["results", "results.json"]


@pytest.mark.parametrize(
    "first_script", ["true", 'cd /; rmdir "$PINCH_RESULTS"; mkdir "$PINCH_RESULTS"; cd "$PINCH_RESULTS"']
)
def test_concurrent_run_cannot_write_to_the_same_directory(cluster, version, tmp_path, first_script):
    directory, name = tmp_path / "results", create_dataset_name()
    other_run = create_other_run(version, directory, "echo partial > $PINCH_RESULTS/sub-02; exit 1")
    result = run_shell(cluster, version, directory, f"{first_script}; {other_run}; put 1 sub-01", True)
    assert (result.returncode, result.stdout) == (0, "2\n") and "another run is using it" in result.stderr
    cluster.run_pinch("save", directory, name, "--into", "all")
    assert cluster.read_files(name) == {"all/sub-01": b"1\n"}


def test_failed_run_in_a_subdirectory_is_not_saved_as_the_others_result(cluster, version, tmp_path):
    directory, name = tmp_path / "results", create_dataset_name()
    other_run = create_other_run(version, directory / "sub-02", "echo partial > $PINCH_RESULTS/a; exit 1")
    run_successfully(cluster, version, directory, f"{other_run}; put 1 sub-01", True)
    assert_refused(cluster, "another run or export has written", directory, name, "--into", "all")
    cluster.run_pinch("save", directory, name, "--into", "all", "--exclude", "sub-02")
    assert cluster.read_files(name) == {"all/sub-01": b"1\n"}


def test_results_of_a_killed_run_are_kept_and_not_saved(cluster, version, tmp_path):
    directory = tmp_path / "results"
    result = run_shell(cluster, version, directory, "put 1 a; kill -9 $$", True)
    assert result.returncode == 137 and (directory / "a").exists()
    assert_refused(cluster, "has failed with status 137", directory, version.dataset_name, "--into", "new")


def test_run_whose_results_cannot_be_recorded_exits_with_74(cluster, version, tmp_path):
    result = run_shell(cluster, version, tmp_path / "results", "put 1 a; mkdir .pinch-results.json.new", True)
    assert result.returncode == 74 and "cannot record the results" in result.stderr


def test_read_only_results_are_recorded_and_an_unreadable_file_is_named(cluster, version, tmp_path):
    directory, name = tmp_path / "results", create_dataset_name()
    prefix = ["setpriv", "--bounding-set=-fowner,-dac_override,-dac_read_search"] * (os.geteuid() == 0)

    def run_as_user(*arguments):
        command = [*prefix, *PINCH_COMMAND, *arguments]
        return subprocess.run(command, env=cluster.environment, capture_output=True, text=True)

    script = "cd $PINCH_RESULTS; echo 1 | tee a secret; chmod 0 secret; chmod 555 ."
    result = run_as_user("run", version.label, "--results-directory", directory, "--", "sh", "-ec", script)
    assert result.returncode == 0, result.stderr
    assert directory.stat().st_mode & 0o777 == 0o555
    result = run_as_user("save", directory, name, "--into", "new")
    assert result.returncode == 2 and "secret: it is a special file, or was unreadable" in result.stderr
    assert run_as_user("save", directory, name, "--into", "new", "--exclude", "secret").returncode == 0
    assert cluster.read_files(name) == {"new/a": b"1\n"}


def test_publish_leaves_out_the_record(cluster, version, tmp_path):
    directory = run_successfully(cluster, version, tmp_path / "results", "put 1 a", True)
    cluster.run_pinch("publish", directory, name := create_dataset_name())
    assert cluster.read_files(name) == {"a": b"1\n"}


@pytest.mark.parametrize("in_results", [False, True])
def test_publish_refuses_a_failed_runs_files_until_they_are_adopted(cluster, version, tmp_path, in_results):
    (parent := tmp_path / "tasks").mkdir()
    name, directory = create_dataset_name(), parent / "sub-01"
    run_shell(cluster, version, directory, "put partial d/a; exit 1", in_results)
    for source in (parent, directory, directory / "d"):
        result = cluster.run_pinch("publish", source, name, check=False)
        assert result.returncode == 2 and "has failed with status 1" in result.stderr, result.stderr
    cluster.run_pinch("output", "adopt", directory)
    cluster.run_pinch("publish", directory, name)
    assert cluster.read_files(name) == {"d/a": b"partial\n"}


def test_analysis_can_lock_the_directory_that_other_commands_cannot_use(cluster, version, tmp_path):
    directory, pinch = tmp_path / "results", shlex.join(PINCH_COMMAND)
    script = f"""flock --nonblock . true
        {pinch} export {version.label} {directory} || echo $?
        cd /; {pinch} run {version.label} --output-directory {directory} true || echo $?"""
    result = run_shell(cluster, version, directory, script, True)
    assert (result.returncode, result.stdout) == (0, "2\n2\n"), result.stderr
