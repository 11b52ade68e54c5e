"""`pinch provenance`, the authors and messages of versions, and digests as references."""

import json
import subprocess
import sys
import time

import pytest

from tests.support.saves import run_successfully
from tests.support.studies import Study
from tests.support.trees import write_tree


@pytest.fixture
def study(cluster, tmp_path):
    """Its commands have the token of user1."""
    study = Study(cluster, cluster.publish_files({"in/x": b"input"}), tmp_path)
    options = ["--role", "publish", "--all-datasets", "--user", "user1", "--output", tmp_path / "user1.toml"]
    cluster.run_pinch("token", "create", *options)
    study.environment["PINCH_CONFIG"] = str(tmp_path / "user1.toml")
    return study


def test_provenance_of_a_task_survives_earlier_versions_and_the_study(study, cluster):
    started_at = time.time()
    study.run_task("a", "exit 1", status=1)
    study.run_task("a", "put first out; ln -s out link")
    study.commit_results("--expect", 1, "-m", "First\nDetails")
    assert (
        json.loads(study.run_pinch("versions", study.name, "--json").stdout)[0]["message"] == "First\nDetails"
    )
    assert study.run_pinch("versions", study.name).stdout.split()[-3:] == ["user1", "-", "First"]
    study.run_task("b", "put second out")
    study.commit_results("--expect", 1)
    study.call_command("discard")
    cluster.run_pinch("delete", f"{study.name}@1")
    cluster.run_pinch("gc", study.name)
    provenance = study.get_provenance("@2/a/out")
    assert provenance["inputs"] == [
        {"version": study.version.label, "manifest_digest": study.version.manifest_digest}
    ]
    assert "put first out" in provenance["command"] and started_at < provenance["ended_at"] < time.time()
    assert (provenance["user"], provenance["task"], provenance["attempt"]) == ("user1", "a", 2)
    assert study.get_provenance("/a") == study.get_provenance("/a/link") == provenance
    assert "put second out" in study.run_pinch("provenance", f"{study.name}/b/out").stdout
    assert "2 runs" in study.run_pinch("provenance", study.name, status=2).stderr
    assert "has no path" in study.run_pinch("provenance", f"{study.name}/a/absent", status=2).stderr


def test_each_saved_file_has_its_own_run(study, cluster, tmp_path):
    version = study.version
    study.name = version.dataset_name
    for name in ("one", "two"):
        run_successfully(cluster, version, tmp_path / name, f"put {name} shared/{name}")
        study.run_pinch("save", tmp_path / name, study.name, f"shared/{name}", "-m", name)
    assert [(item.author, item.message) for item in cluster.list_versions(study.name)[1:]] == [
        ("user1", "one"),
        ("user1", "two"),
    ]
    for name in ("one", "two"):
        provenance = study.get_provenance(f"/shared/{name}")
        assert f"put {name}" in provenance["command"] and provenance["user"] == "user1"
        assert not provenance["has_earlier_runs"]
    assert "no run is recorded" in study.run_pinch("provenance", f"{study.name}/in/x", status=2).stderr
    run_successfully(cluster, version, tmp_path / "two", "put 3 shared/three")
    study.run_pinch("save", tmp_path / "two", study.name, "shared/t*")
    assert study.get_provenance("/shared/two")["has_earlier_runs"]


def test_adopted_files_are_marked(study, cluster, tmp_path):
    run_successfully(cluster, study.version, tmp_path / "run", "put 1 out", in_results=True)
    (tmp_path / "run/out").write_text("edited")
    study.run_pinch("output", "adopt", tmp_path / "run")
    study.run_pinch("save", tmp_path / "run", study.name, "--into", "a")
    assert "may have been changed" in study.run_pinch("provenance", f"{study.name}/a/out").stdout


def test_file_that_a_publish_has_changed_loses_its_provenance(study, tmp_path):
    study.run_task("a", "put 1 edited kept")
    study.commit_results("--expect", 1)
    source = write_tree(tmp_path / "edit", {"a/edited": b"2\n", "a/added": b"1\n"})
    study.run_pinch("publish", source, study.name, "--base", study.name, "--overwrite", "-m", "By hand")
    assert study.get_provenance("/a/kept") == study.get_provenance("@1/a/edited")
    for path in ("a/edited", "a/added", "a"):
        assert "no run is recorded" in study.run_pinch("provenance", f"{study.name}/{path}", status=2).stderr
    assert "By hand" in study.run_pinch("versions", study.name).stdout


def test_publish_of_a_whole_tree_keeps_the_provenance_of_unchanged_files(study, cluster, tmp_path):
    study.run_task("a", "put 1 edited kept touched executable removed; seq 3000 > large")
    study.commit_results("--expect", 1)
    run_successfully(cluster, study.version, tmp_path / "run", "put 1 saved", in_results=True)
    study.run_pinch("save", tmp_path / "run", study.name, "--into", "b")
    study.run_pinch("export", f"{study.name}@2", copy := tmp_path / "copy")
    assert study.run_pinch("publish", copy, study.name).stdout == f"{study.name}@2\n"
    write_tree(copy, {"a/edited": b"2\n", "a/touched": b"1\n"})
    (copy / "a/executable").chmod(0o755)
    (copy / "a/removed").unlink()
    study.run_pinch("publish", copy, study.name)
    study.run_pinch("publish", write_tree(copy, {"a/removed": b"1\n"}), study.name)
    for path in ("a/kept", "a/touched", "a/large", "b/saved"):
        assert study.get_provenance(f"@4/{path}") == study.get_provenance(f"@2/{path}")
    for path in ("a/edited", "a/executable", "a/removed"):
        assert "no run is recorded" in study.run_pinch("provenance", f"{study.name}/{path}", status=2).stderr
    for number in (1, 2, 3):
        cluster.run_pinch("delete", f"{study.name}@{number}")
    cluster.run_pinch("gc", study.name)
    cluster.run_pinch("verify", f"{study.name}@4", copy)
    assert study.get_provenance("/a/large")["task"] == "a"


def test_restored_file_gets_its_provenance_back(study, cluster, tmp_path):
    study.run_task("a", "put first out")
    study.commit_results("--expect", 1)
    run_successfully(cluster, cluster.list_versions(study.name)[0], tmp_path / "run", "put 1 a/new")
    study.run_task("a", "put second out")
    study.commit_results("--expect", 1)
    study.run_pinch("save", tmp_path / "run", study.name, "a", "--replace")
    assert study.get_provenance("@3/a/out") == study.get_provenance("@1/a/out")


def test_digest_works_wherever_a_number_does(study, cluster, tmp_path):
    name, digest = study.version.dataset_name, study.version.manifest_digest
    later = cluster.publish_files({"in/x": b"later"}, name)
    reference = f"{name}@{digest}"
    for location in (f"{reference}/in/x", f"pinch://{reference}/in/x", f"{name}@{digest[:12]}/in/x"):
        assert study.run_pinch("cat", location).stdout == "input"
    code = f"import pinch; print(pinch.open({reference!r}).version)"
    python = [sys.executable, "-c", code]
    assert study.run_pinch("run", reference, *python).stdout.strip() == study.version.label
    assert study.run_pinch("run", study.version.label, *python).stdout.strip() == study.version.label
    assert "has pinned" in study.run_pinch("run", later.label, *python, status=69).stderr
    assert subprocess.check_output(python, env=study.environment, text=True).strip() == study.version.label
    assert (
        "no version number" in study.run_pinch("cat", f"pinch://{name}@{digest[:12]}/in/x", status=2).stderr
    )
    assert "in/x" in study.run_pinch("diff", reference, f"{name}@{later.manifest_digest}").stdout
    study.run_pinch("export", reference, tmp_path / "export")
    study.run_pinch("publish", write_tree(tmp_path / "new", {"y": b"y"}), name, "--base", reference)
    assert cluster.read_files(name) == {"in/x": b"input", "y": b"y"}
    assert study.run_pinch("tag", reference, "paper").stdout.strip() == study.version.label
    assert "invalid tag" in study.run_pinch("tag", later.label, digest, status=2).stderr
    cluster.run_pinch("delete", f"{name}@{later.manifest_digest}")
    assert "does not exist" in study.run_pinch("ls", f"{name}@{later.manifest_digest}", status=2).stderr
