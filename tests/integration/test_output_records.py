"""An output directory records its last writer and the versions from which its results come."""

import json
import subprocess
import sys

import pytest

from pinch.worker.reports.history import create_run_id
from tests.support.cluster import PINCH_COMMAND


def run_command(cluster, label, directory, *arguments):
    options = ["--output-directory", directory / "output", "--report", directory / "report.json"]
    result = cluster.run_pinch("run", label, *options, *arguments, check=False)
    return result, json.loads((directory / "report.json").read_text())


def read_state(directory):
    return json.loads((directory / "output/.pinch-overlay/changes.json").read_text())


def test_only_a_run_that_writes_becomes_the_writer(cluster, tmp_path):
    label = cluster.publish_files({"value": b"1"}).label
    for name in ("first", "second"):
        _, writer = run_command(cluster, label, tmp_path, "touch", f"{{data}}/{name}")
        assert read_state(tmp_path)["writer_run_id"] == writer["run_id"]
    _, reader = run_command(cluster, label, tmp_path, "ls", "{data}")
    assert (reader["exit_status"], reader["output_directory"]) == (0, None)
    result, _ = run_command(cluster, label, tmp_path, "sh", "-c", "touch {data}/third; exit 69")
    assert result.returncode == 69
    assert read_state(tmp_path)["writer_run_id"] == writer["run_id"]


@pytest.mark.parametrize("first_access", ["mount", "handle"])
@pytest.mark.parametrize("second_access", ["mount", "handle"])
def test_resumed_run_cannot_use_another_version_of_an_input(cluster, tmp_path, first_access, second_access):
    main, source = cluster.publish_files({"value": b"1"}).label, tmp_path / "source"
    source.mkdir()
    (source / "value").write_text("old")
    old = cluster.publish_directory(source).label
    (source / "value").write_text("corrected")
    new = cluster.publish_directory(source, old.partition("@")[0]).label

    def write_result(access, label, name):
        if access == "mount":
            return run_command(cluster, main, tmp_path, "--with", label, "touch", f"{{data}}/{name}")[0]
        code = "import pinch, sys; open(sys.argv[1], 'w').close(); pinch.open(sys.argv[2]).listdir()"
        return run_command(cluster, main, tmp_path, sys.executable, "-c", code, f"{{data}}/{name}", label)[0]

    assert write_result(first_access, old, "first").returncode == 0
    assert run_command(cluster, main, tmp_path, "touch", "{data}/unrelated")[0].returncode == 0
    result = write_result(second_access, new, "mixed")
    assert result.returncode == 2 and f"holds results from {old}" in result.stderr
    assert not (tmp_path / "output/mixed").exists()
    assert write_result(second_access, old, "second").returncode == 0
    assert read_state(tmp_path)["input_versions"].keys() == {main, old}


@pytest.fixture
def earlier_job(cluster, tmp_path):
    """Return a function that continues an earlier release's job, its input's label, and a later label."""
    label, first = cluster.publish_files({"value": b"0"}).label, cluster.publish_files({"value": b"1"}).label
    (source := tmp_path / "source").mkdir()
    (source / "value").write_text("2")
    second = cluster.run_pinch("publish", source, first.partition("@")[0]).stdout.strip()

    def run_job(input_label, history_name="state"):
        options = ["--with", input_label, "--output-directory", tmp_path / "output"]
        command = [*PINCH_COMMAND, "run", label, *options, "touch", "{data}/part"]
        environment = cluster.environment | {"XDG_STATE_HOME": str(tmp_path / history_name)}
        return subprocess.run(command, env=environment, capture_output=True, text=True, check=False)

    assert run_job(first).returncode == 0
    state = json.loads((state_path := tmp_path / "output/.pinch-overlay/changes.json").read_text())
    del state["writer_run_id"], state["input_versions"]
    state_path.write_text(json.dumps(state))
    return run_job, first, second


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no record of the earlier inputs exists")
def test_directory_of_an_earlier_release_refuses_another_input_without_the_history(earlier_job):
    run_job, _, second = earlier_job
    assert run_job(second, "other").returncode == 2


@pytest.mark.parametrize("has_history", [True, False])
def test_directory_of_an_earlier_release_is_not_continued_with_another_input(earlier_job, has_history):
    run_job, first, second = earlier_job
    if has_history:
        result = run_job(second)
        assert result.returncode == 2 and f"holds results from {first}" in result.stderr
    result = run_job(first, "state" if has_history else "other")
    assert result.returncode == 0 and ("Check that they agree" in result.stderr) != has_history


def test_reader_of_an_earlier_release_does_not_change_the_recorded_inputs(earlier_job, tmp_path):
    run_job, first, second = earlier_job
    (path,) = (tmp_path / "state").rglob("*.json")
    record = json.loads(path.read_text())
    record["input_versions"][second] = "0" * len(record["input_versions"].pop(first))
    record |= {"run_id": create_run_id(), "started_at": record["started_at"] + 3600}
    path.with_stem("9" + record["run_id"]).write_text(json.dumps(record))
    result = run_job(second)
    assert result.returncode == 2 and f"holds results from {first}" in result.stderr
    assert run_job(first).returncode == 0
