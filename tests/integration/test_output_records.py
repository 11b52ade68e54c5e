"""An output directory records its last writer and the versions from which its results come."""

import json
import sys

import pytest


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
def inputs(cluster, tmp_path):
    """Return the labels of two versions of one dataset."""
    first = cluster.publish_files({"value": b"1"}).label
    (source := tmp_path / "source").mkdir()
    (source / "value").write_text("2")
    return first, cluster.run_pinch("publish", source, first.partition("@")[0]).stdout.strip()


def convert_to_earlier_release(directory):
    """Keep what 820a07a records. tests/compatibility has directories that it has written."""
    state = read_state(directory)
    state = {name: state[name] for name in ("format_version", "version", "manifest_digest", "changes")}
    state["changes"] = [item if "source" in item else {"path": item["path"]} for item in state["changes"]]
    (directory / "output/.pinch-overlay/changes.json").write_text(json.dumps(state))
    (directory / "output/.pinch-overlay/results.json").unlink(missing_ok=True)


@pytest.mark.parametrize("is_continued", [False, True], ids=["as written", "continued without inputs"])
def test_inputs_of_an_earlier_release_must_be_stated(cluster, tmp_path, inputs, is_continued):
    label, (first, second) = cluster.publish_files({"value": b"0"}).label, inputs

    def run_job(*options):
        return run_command(cluster, label, tmp_path, *options, "touch", "{data}/part")[0]

    assert run_job("--with", first).returncode == 0
    convert_to_earlier_release(tmp_path)
    if is_continued:
        assert run_job().returncode == 0
    code = "import pinch, sys; open(sys.argv[1], 'w').close(); pinch.open(sys.argv[2]).listdir()"
    handle_run, _ = run_command(cluster, label, tmp_path, sys.executable, "-c", code, "{data}/mixed", second)
    for result in (run_job("--with", first), run_job("--with", second), handle_run):
        assert result.returncode == 2
        assert f"pinch output adopt {tmp_path}/output --with {first.partition('@')[0]}@N" in result.stderr
    assert not (tmp_path / "output/mixed").exists()
    cluster.run_pinch("output", "adopt", tmp_path / "output", "--with", first)
    result = run_job("--with", second)
    assert result.returncode == 2 and f"holds results from {first}" in result.stderr
    assert run_job("--with", first).returncode == 0


def test_adoption_refuses_inputs_that_are_unnumbered_or_contradictory(cluster, tmp_path, inputs):
    label, (first, second) = cluster.publish_files({"value": b"0"}).label, inputs
    run_command(cluster, label, tmp_path, "--with", first, "touch", "{data}/part")
    name, state = first.partition("@")[0], read_state(tmp_path)
    for reference, text in {
        name: f"write {name}@NUMBER",
        f"{name}@latest": f"write {name}@NUMBER",
        f"{name}@9": "does not exist",
        second: f"holds results from {first}",
    }.items():
        result = cluster.run_pinch("output", "adopt", tmp_path / "output", "--with", reference, check=False)
        assert result.returncode and text in result.stderr
        assert read_state(tmp_path) == state
    cluster.run_pinch("output", "adopt", tmp_path / "output", "--with", first)


@pytest.mark.parametrize("is_earlier_release", [False, True])
def test_lost_replacement_is_a_deletion_only_once_it_is_confirmed(cluster, tmp_path, is_earlier_release):
    label = cluster.publish_files({"value": b"1", "other": b"2"}).label
    run_command(cluster, label, tmp_path, "sh", "-c", "echo new | tee {data}/value {data}/other")
    if is_earlier_release:
        convert_to_earlier_release(tmp_path)
    assert run_command(cluster, label, tmp_path, "cat", "{data}/value")[0].stdout == "new\n"
    (tmp_path / "output/value").unlink()
    for _ in range(2):
        result, _ = run_command(cluster, label, tmp_path, "ls", "{data}")
        assert (result.returncode, result.stdout) == (2, "")
        assert "lacks value:" in result.stderr and f"pinch output adopt {tmp_path}/output" in result.stderr
    assert "count as deleted: value\n" in cluster.run_pinch("output", "adopt", tmp_path / "output").stderr
    assert run_command(cluster, label, tmp_path, "ls", "{data}")[0].stdout == "other\n"
    (tmp_path / "output/other").unlink()
    assert run_command(cluster, label, tmp_path, "true")[0].returncode == 2


def test_replacement_that_a_run_has_deleted_needs_no_confirmation(cluster, tmp_path):
    label = cluster.publish_files({"value": b"1"}).label
    for script in ("echo new > {data}/value", "rm {data}/value", "test ! -e {data}/value"):
        assert run_command(cluster, label, tmp_path, "sh", "-c", script)[0].returncode == 0


def test_killed_mount_of_an_earlier_release_is_not_continued_silently(cluster, tmp_path):
    label = cluster.publish_files({"value": b"1"}).label
    run_command(cluster, label, tmp_path, "touch", "{data}/marker")
    (tmp_path / "output/.pinch-overlay/temporary").mkdir()
    result, _ = run_command(cluster, label, tmp_path, "true")
    assert result.returncode == 2 and f"pinch output adopt {tmp_path}/output" in result.stderr
    cluster.run_pinch("output", "adopt", tmp_path / "output")
    assert run_command(cluster, label, tmp_path, "ls", "{data}")[0].stdout == "marker\nvalue\n"
