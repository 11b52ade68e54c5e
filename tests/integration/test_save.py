"""`pinch save`."""

import json
import os
import shlex
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.cluster import create_dataset_name
from tests.support.trees import create_random_bytes

FILES = {f"sub-{index}/raw.bin": create_random_bytes(5000, index) for index in range(3)}


@pytest.fixture
def version(cluster):
    return cluster.publish_files(FILES)


def run_shell(cluster, version, output_directory, script):
    command = ["sh", "-ec", f"cd $PINCH_DATA; {script}"]
    options = ["--output-directory", output_directory, "--report", f"{output_directory}.json"]
    cluster.run_pinch("run", version.label, *options, "--", *command, check=False)
    return command


def assert_refused(cluster, message, *arguments):
    result = cluster.run_pinch("save", *arguments, check=False)
    assert result.returncode == 2 and message in result.stderr, result.stderr


@pytest.mark.parametrize("is_same_dataset", [False, True])
def test_array_tasks_all_save_their_results(cluster, version, tmp_path, is_same_dataset):
    name = version.dataset_name if is_same_dataset else create_dataset_name()

    def run_task(index):
        script = f"head -c 3000 sub-{index}/raw.bin > sub-{index}/result.bin"
        command = run_shell(cluster, version, tmp_path / str(index), script)
        return cluster.run_pinch("save", tmp_path / str(index), name).stdout.strip(), shlex.join(command)

    with ThreadPoolExecutor(3) as pool:
        commands = dict(pool.map(run_task, range(3)))
    results = {path.replace("raw", "result"): content[:3000] for path, content in FILES.items()}
    assert cluster.read_files(name) == (FILES | results if is_same_dataset else results)
    inputs = [{"version": version.label, "manifest_digest": version.manifest_digest}]
    listing = json.loads(cluster.run_pinch("versions", name, "--json").stdout)
    assert {row["version"]: row["provenance"] for row in listing[-3:]} == {
        label: {"inputs": inputs, "command": command} for label, command in commands.items()
    }


def test_every_opened_version_is_recorded(cluster, version, tmp_path):
    other, name = cluster.publish_files({"labels": b"labels"}), create_dataset_name()
    run_shell(
        cluster, version, tmp_path / "a", f"{sys.executable} -m pinch cat {other.label}/labels > result"
    )
    cluster.run_pinch("save", tmp_path / "a", name)
    assert list(cluster.list_versions(name)[0].provenance.inputs) == [version.label, other.label]


def test_deleted_and_rewritten_files_are_saved_unless_another_run_changed_them(cluster, version, tmp_path):
    name = version.dataset_name
    run_shell(cluster, version, tmp_path / "a", "rm -r sub-0; echo a > sub-1/raw.bin")
    run_shell(cluster, version, tmp_path / "b", "echo b > sub-1/raw.bin")
    cluster.run_pinch("save", tmp_path / "a.json", name)
    assert_refused(cluster, "conflict at 'sub-1/raw.bin'", tmp_path / "b", name)
    assert cluster.read_files(name) == {"sub-1/raw.bin": b"a\n", "sub-2/raw.bin": FILES["sub-2/raw.bin"]}
    cluster.run_pinch("save", tmp_path / "b", name, "--overwrite")
    assert cluster.read_files(name)["sub-1/raw.bin"] == b"b\n"


def test_output_of_a_failed_run_is_refused(cluster, version, tmp_path):
    name, output_directory = create_dataset_name(), tmp_path / "output"
    run_shell(cluster, version, output_directory, "echo complete > result")
    os.rename(tmp_path / "output.json", tmp_path / "first.json")
    run_shell(cluster, version, output_directory, "echo partial > result; exit 1")
    assert_refused(cluster, "has failed with status 1", output_directory, name)
    assert_refused(cluster, "the later run", tmp_path / "first.json", name)
    assert_refused(cluster, "no run in the history", tmp_path, name)


def test_results_outside_the_mount_are_saved_unless_they_were_written_later(cluster, version, tmp_path):
    name, results, report = create_dataset_name(), tmp_path / "results", tmp_path / "output.json"
    run_shell(
        cluster, version, tmp_path / "output", f"mkdir {results}; wc -c < sub-0/raw.bin > {results}/size"
    )
    assert_refused(cluster, "pass --from", report, name)
    cluster.run_pinch("save", report, name, "--from", results, "--into", "sub-0")
    assert cluster.read_files(name) == {"sub-0/size": b"5000\n"}
    report.write_text(json.dumps(json.loads(report.read_text()) | {"started_at": 1e9}))
    assert_refused(cluster, "was written after run", report, name, "--from", results)
