"""Tokens with a role for each dataset or prefix, and `pinch runs --active`."""

import json

import pytest

from tests.support.studies import Study
from tests.support.trees import write_tree


@pytest.fixture
def study(cluster, tmp_path):
    """Its token reads the input, and publishes to the names that start with the study's."""
    study = Study(cluster, cluster.publish_files({"x": b"input"}), tmp_path)
    grants = [f"--grant=read:{study.version.dataset_name}", f"--grant=publish:{study.name}*"]
    cluster.run_pinch("token", "create", "--user", study.name, *grants, "--output", tmp_path / "user.toml")
    study.environment["PINCH_CONFIG"] = str(tmp_path / "user.toml")
    return study


def test_one_token_reads_the_input_and_owns_its_results(study, cluster, tmp_path):
    input_name, source = study.version.dataset_name, write_tree(tmp_path / "source", {"y": b"1"})
    other = cluster.publish_files({"x": b"secret"})
    study.run_task("task", "cp $D/x .")
    study.commit_results("--expect", 1)
    study.run_pinch("publish", source, f"{study.name}-more")
    listed = {item["version"] for item in json.loads(study.run_pinch("versions", "--json").stdout)}
    assert listed == {study.version.label, f"{study.name}@1", f"{study.name}-more@1"}
    for arguments in (
        ["publish", source, input_name, "--base", input_name],
        ["tag", study.version.label, "mine"],
        ["run", study.version.label, "--study", input_name, "--task", "a", "true"],
        ["study", "commit", input_name, "--partial"],
    ):
        assert "may only read" in study.run_pinch(*arguments, status=77).stderr
    for arguments in (
        ["cat", f"{other.label}/x"],
        ["study", "status", other.dataset_name],
        ["publish", source, study.name[:-1]],
        ["delete", f"{study.name}@1"],
    ):
        study.run_pinch(*arguments, status=77)
    assert f"read:{input_name},publish:{study.name}*" in cluster.run_pinch("token", "list").stdout


def test_reader_of_a_study_sees_but_cannot_change_it(study, cluster, tmp_path):
    study.run_task("task")
    cluster.run_pinch("token", "create", "--grant=read:*", "--output", tmp_path / "reader.toml")
    study.environment["PINCH_CONFIG"] = str(tmp_path / "reader.toml")
    assert study.list_tasks() == ["task"] and study.list_tasks("--stale-on", study.version.label) == []
    study.call_command("discard", status=77)
    study.run_task("task", status=77)
    assert study.get_states() == {"task": "succeeded"}


@pytest.mark.parametrize(
    "options",
    [
        *(f"--grant={grant}" for grant in ("raw", "admin:raw", "read:", "read:*a", "read:a?", "read:a@1")),
        "--grant=read:a --role=publish",
        "--grant=read:a --all-datasets",
        "--user=nobody",
    ],
)
def test_invalid_grant_is_refused(cluster, options):
    result = cluster.run_pinch("token", "create", *options.split(), check=False)
    assert result.returncode == 2 and "--grant" in result.stderr


def test_active_runs_are_those_on_the_tokens_datasets(study, cluster, tmp_path):
    def list_runs(user):
        runs = json.loads(user.run_pinch("runs", "--active", "--json").stdout)
        return {(run["version"], run["user"]) for run in runs}

    operator = Study(cluster, cluster.publish_files({"x": b"secret"}), tmp_path)
    processes = [user.start_task("task") for user in (study, operator)]
    assert list_runs(study) == {(study.version.label, study.name)}
    assert {label for label, _ in list_runs(operator)} >= {study.version.label, operator.version.label}
    assert study.version.label in study.run_pinch("runs", "--active").stdout
    for process in processes:
        study.finish_task(process)
    assert list_runs(study) == set()
