"""`pinch save`: its arguments, its refusals and concurrent commits. test_save_model.py has its rule."""

import fcntl
import json
import os
import shlex
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from pinch.model.digest import CHUNK_BYTES
from pinch.model.manifest import CHUNKS_PER_SEGMENT
from tests.support.cluster import PINCH_COMMAND, create_dataset_name
from tests.support.exports import describe_tree, export_version
from tests.support.saves import assert_refused, run_shell, run_successfully, save_interleaved
from tests.support.trees import create_random_bytes, write_tree

FILES = {f"sub-{index}/raw.bin": create_random_bytes(5000, index) for index in range(3)}


@pytest.fixture
def version(cluster):
    return cluster.publish_files(FILES)


def run_suggested_command(cluster, message):
    words = shlex.split(message.rpartition(": pinch ")[2])
    return cluster.run_pinch(*words)


@pytest.mark.parametrize("in_results", [False, True])
@pytest.mark.parametrize("is_same_dataset", [False, True])
def test_concurrent_tasks_all_save_their_results(cluster, version, tmp_path, is_same_dataset, in_results):
    name = version.dataset_name if is_same_dataset else create_dataset_name()

    def run_task(index):
        path = "result.bin" if in_results else f"sub-{index}/new/result.bin"
        script = f"put 1 {path}; head -c 3000 $PINCH_DATA/sub-{index}/raw.bin > {path}"
        directory = run_successfully(cluster, version, tmp_path / str(index), script, in_results)
        result = cluster.run_pinch("save", directory, name, *["--into"] * in_results, f"sub-{index}/new")
        return result.stdout.strip(), shlex.join(
            json.loads(directory.with_suffix(".json").read_text())["command"]
        )

    with ThreadPoolExecutor(3) as pool:
        commands = dict(pool.map(run_task, range(3)))
    results = {path.replace("raw", "new/result"): content[:3000] for path, content in FILES.items()}
    assert cluster.read_files(name) == (FILES | results if is_same_dataset else results)
    inputs = [{"version": version.label, "manifest_digest": version.manifest_digest}]
    listing = json.loads(cluster.run_pinch("versions", name, "--json").stdout)
    assert {row["version"]: row["provenance"] for row in listing[-3:]} == {
        label: {"inputs": inputs, "command": command} for label, command in commands.items()
    }


@pytest.mark.parametrize("in_results", [False, True])
def test_every_opened_version_is_recorded(cluster, version, tmp_path, in_results):
    other, name = cluster.publish_files({"labels": b"labels"}), create_dataset_name()
    script = f"{shlex.join(PINCH_COMMAND)} cat {other.label}/labels > result"
    directory = run_successfully(cluster, version, tmp_path / "a", script, in_results)
    cluster.run_pinch("save", directory, name, *["--into"] * in_results, "result")
    assert list(cluster.list_versions(name)[0].provenance.inputs) == [version.label, other.label]


@pytest.mark.parametrize("step", ["uploading", "committing"])
@pytest.mark.parametrize(
    ("other_path", "options", "is_kept"),
    [("sub-1/a", [], True), ("sub-0/a", [], None), ("sub-0/a", ["--replace"], False)],
)
def test_version_that_appears_during_the_save_is_compared(
    cluster, version, tmp_path, step, other_path, options, is_kept
):
    name, other = version.dataset_name, write_tree(tmp_path / "other", {other_path: b"2"})
    directory = run_successfully(cluster, version, tmp_path / "output", "put 1 sub-0/result")
    publish = shlex.join([*PINCH_COMMAND, "publish", str(other), name, "--base", name])
    result = save_interleaved(cluster, step, publish, directory, name, "sub-0", *options)
    if is_kept is None:
        assert result.returncode == 2 and "conflict at 'sub-0/a'" in result.stderr, result.stderr
        assert cluster.read_files(name) == FILES | {other_path: b"2"}
    else:
        assert result.returncode == 0, result.stderr
        assert cluster.read_files(name) == FILES | {"sub-0/result": b"1\n"} | (
            {other_path: b"2"} if is_kept else {}
        )


def test_repeated_save_creates_no_version(cluster, version, tmp_path):
    directory = run_successfully(cluster, version, tmp_path / "output", "rm -r sub-0; put 1 new/a sub-1/a")
    labels = [cluster.run_pinch("save", directory, version.dataset_name, ".").stdout for _ in range(2)]
    assert labels == [f"{version.dataset_name}@2\n"] * 2


def test_empty_file_that_two_runs_have_truncated_is_no_conflict(cluster, tmp_path):
    version = cluster.publish_files({"errors.log": b""})
    for task in "ab":
        directory = run_successfully(cluster, version, tmp_path / task, f"echo 1 > {task} 2> errors.log")
        cluster.run_pinch("save", directory, version.dataset_name, task, "errors.log")
    assert cluster.read_files(version.dataset_name) == {"errors.log": b"", "a": b"1\n", "b": b"1\n"}


def test_replace_restores_inherited_files_of_every_size(cluster, tmp_path):
    sizes = {"empty": 0, "inline": 100, "chunks": CHUNK_BYTES + 1}
    source = write_tree(
        tmp_path / "source", {f"d/{name}": create_random_bytes(size, 0) for name, size in sizes.items()}
    )
    with (source / "d/segments").open("wb") as file:
        file.truncate((CHUNKS_PER_SEGMENT + 1) * CHUNK_BYTES)
    version = cluster.publish_directory(source)
    name = version.dataset_name
    directory = run_successfully(cluster, version, tmp_path / "output", "put 1 d/result")
    cluster.publish_files({"d/inline": b"later", "other": b"later"}, name)
    cluster.run_pinch("save", directory, name, "d", "--replace")
    difference = cluster.run_pinch("diff", version.label, f"{name}@3", "--json", check=False).stdout
    assert [path for path in [*sizes, "segments", "result", "other"] if path in difference] == [
        "result",
        "other",
    ]
    cluster.run_pinch("delete", version.label)
    cluster.run_pinch("verify", f"{name}@3")


def test_large_file_is_compared_with_the_version_by_content(cluster, tmp_path):
    size = (CHUNKS_PER_SEGMENT + 1) * CHUNK_BYTES
    version = cluster.publish_files(FILES)
    for task, script in {
        "a": "",
        "b": "",
        "c": f"; printf 1 | dd of=large bs=1 seek={size - 1} conv=notrunc",
    }.items():
        run_successfully(cluster, version, tmp_path / task, f"truncate -s {size} large{script}")
    for task in "ab":
        cluster.run_pinch("save", tmp_path / task, version.dataset_name, "large")
    assert_refused(cluster, "conflict at 'large'", tmp_path / "c", version.dataset_name, "large")


@pytest.mark.parametrize("options", [[], ["--overwrite"], ["--exclude", "*.log"]])
def test_save_without_a_path_prints_the_command(cluster, version, tmp_path, options):
    script = "rm -r sub-0; put 1 sub-1/result 'new/a b' './-[1]*'"
    directory = run_successfully(cluster, version, tmp_path / "output", script)
    message = assert_refused(
        cluster, "'./-[[]1][*]' 'new/a b' sub-0 sub-1/result", directory, version.dataset_name, *options
    )
    assert len(cluster.list_versions(version.dataset_name)) == 1
    assert ("--overwrite" in options) == message.endswith("--replace\n")
    run_suggested_command(cluster, message)
    assert cluster.read_files(version.dataset_name).keys() == {*FILES, "sub-1/result", "new/a b", "-[1]*"} - {
        "sub-0/raw.bin"
    }


def test_printed_commands_distinguish_regions_from_a_whole_result(cluster, tmp_path):
    version = cluster.publish_files({"array/zarr.json": b"{}"})
    name = version.dataset_name
    for index in range(2):
        directory = run_successfully(cluster, version, tmp_path / str(index), f"put 1 array/c/{index}")
        message = assert_refused(
            cluster, f"stays there: pinch save {directory} {name} array/c\n", directory, name
        )
        run_suggested_command(cluster, message)
    assert sorted(cluster.read_files(name)) == ["array/c/0", "array/c/1", "array/zarr.json"]
    directory = run_successfully(cluster, version, tmp_path / "many", "put 1 $(seq -f array/c/%g 101)")
    assert_refused(cluster, f"Run: pinch save {directory} {name} PATTERN...\n", directory, name)


def test_replaced_directory_is_suggested_whole(cluster, version, tmp_path):
    directory = run_successfully(cluster, version, tmp_path / "output", "rm -r sub-0; put 1 sub-0/a sub-0/b")
    assert_refused(cluster, f"{version.dataset_name} sub-0\n", directory, version.dataset_name)


def test_change_outside_every_path_prints_the_command(cluster, version, tmp_path):
    directory = run_successfully(cluster, version, tmp_path / "output", "put 1 result $(seq -f sub-1/%g 30)")
    message = assert_refused(
        cluster, "and 29 more path(s), outside every PATH", directory, version.dataset_name, "result"
    )
    run_suggested_command(cluster, message)
    assert len(cluster.read_files(version.dataset_name)) == len(FILES) + 31


def test_removed_options_print_the_new_command(cluster, version, tmp_path):
    name, results = (
        version.dataset_name,
        run_successfully(cluster, version, tmp_path / "results", "put 1 a", True),
    )
    command = f"pinch save {results} {name} --into new"
    assert_refused(cluster, f"{command} --replace\n", results, name, "--into", "new", "--overwrite")
    message = assert_refused(
        cluster, f"{command}\n", f"{results}.json", name, "--from", results, "--into", "new"
    )
    assert f"pinch run --results-directory {results}" in message
    assert len(cluster.list_versions(name)) == 1
    run_suggested_command(cluster, message)
    assert cluster.read_files(name) == FILES | {"new/a": b"1\n"}


def test_run_with_both_directories_is_saved_by_its_report_or_its_id(cluster, version, tmp_path):
    name, report, output = version.dataset_name, tmp_path / "report.json", tmp_path / "output"
    options = ["--output-directory", output, "--results-directory", tmp_path / "results", "--report", report]
    cluster.run_pinch("run", version.label, *options, "--", "touch", "{data}/a", "{results}/b")
    assert_refused(cluster, "but not both", report, name, "a", "--into", "new")
    assert_refused(cluster, "--into saves {results}", output, name, "--into", "new")
    assert_refused(cluster, "--into DIRECTORY", tmp_path / "results", name, "b")
    for arguments in (["../a"], [""], ["--into", ""], ["--into", "a/../b"]):
        assert_refused(cluster, "expected a path in the version", report, name, *arguments)
    cluster.run_pinch("save", report, name, "a")
    cluster.run_pinch("save", json.loads(report.read_text())["run_id"], name, "--into", "new [1]")
    assert cluster.read_files(name) == FILES | {"a": b"", "new [1]/b": b""}


def test_run_that_wrote_nothing_is_refused(cluster, version, tmp_path):
    run_successfully(cluster, version, tmp_path / "output", "ls")
    assert_refused(cluster, "wrote nothing under", tmp_path / "output.json", version.dataset_name, ".")
    assert_refused(
        cluster, "no run has ended with it", tmp_path, version.dataset_name, "--into", "new", "--replace"
    )


def test_another_dataset_gets_only_results(cluster, version, tmp_path):
    name, script = (
        create_dataset_name(),
        "put 1 sub-0/result; ln -s raw.bin sub-0/input; ln -s result sub-0/link",
    )
    directory = run_successfully(cluster, version, tmp_path / "output", script)
    for path in (".", "sub-0", "*/*"):
        assert_refused(cluster, f"it is part of {version.label}, not a result", directory, name, path)
    assert_refused(
        cluster, "input: it is a symlink to 'raw.bin'", directory, name, "sub-0", "--exclude=raw.bin"
    )
    cluster.publish_files({"sub-0/result": b"2\n", "sub-0/raw.bin": b"2\n"}, name)
    arguments = [directory, name, "sub-0", "--exclude=raw.bin", "--exclude=input"]
    assert_refused(cluster, f"conflict at 'sub-0/result': {name}@1 has other content", *arguments)
    cluster.run_pinch("save", *arguments, "--replace")
    outputs = [cluster.run_pinch("cat", f"{name}@2/sub-0/{path}").stdout for path in ("link", "raw.bin")]
    assert outputs == ["1\n", "2\n"]


@pytest.mark.parametrize("in_results", [False, True])
def test_failed_run_is_saved_only_once_it_is_adopted(cluster, version, tmp_path, in_results):
    name, directory = create_dataset_name(), tmp_path / "output"
    run_shell(cluster, version, directory, "put partial result; exit 3", in_results)
    arguments = [name, *["--into"] * in_results, "result"]
    for selector in (directory, f"{directory}.json"):
        assert_refused(cluster, "has failed with status 3", selector, *arguments, "--replace")
    cluster.run_pinch("output", "adopt", directory)
    cluster.run_pinch("save", f"{directory}.json", *arguments)
    assert list(cluster.read_files(name).values()) == [b"partial\n"]
    assert "exit 3" in cluster.list_versions(name)[0].provenance.command


def test_rejected_writes_are_saved_after_the_printed_adoption(cluster, version, tmp_path):
    name, directory = version.dataset_name, tmp_path / "output"
    run_shell(cluster, version, directory, "put 1 result; exit 69")
    message = assert_refused(cluster, "its run has failed or was killed", directory, name, "result")
    cluster.run_pinch(*shlex.split(message.split("`")[1])[1:])
    cluster.run_pinch("save", directory, name, "result")
    assert cluster.read_files(name) == FILES | {"result": b"1\n"}


def test_only_the_last_writer_of_an_output_directory_is_saved(cluster, version, tmp_path):
    name, directory, first_report = version.dataset_name, tmp_path / "output", tmp_path / "first.json"
    run_successfully(cluster, version, directory, "put complete result")
    os.rename(tmp_path / "output.json", first_report)
    assert run_shell(cluster, version, directory, "put rejected result; exit 69").returncode == 69
    assert_refused(cluster, "cannot save", tmp_path / "output.json", name, ".")
    cluster.run_pinch("save", first_report, name, ".")
    assert cluster.read_files(name) == FILES | {"result": b"complete\n"}
    run_shell(cluster, version, directory, "rm -r sub-0; exit 1")
    run_successfully(cluster, version, directory, "ls")  # A reader does not become the writer.
    assert_refused(cluster, "has failed with status 1", directory, name, ".")
    assert_refused(cluster, "the later run", first_report, name, ".")


def test_writes_of_a_later_run_on_another_machine_are_not_saved(cluster, version, tmp_path):
    """This machine's history lacks that run."""
    name, directory = version.dataset_name, tmp_path / "output"
    run_successfully(cluster, version, directory, "put 1 result")
    run = ["run", version.label, "--output-directory", directory, "--", "rm", "-r", "{data}/sub-0"]
    cluster.run_pinch(*run, environment=cluster.environment | {"XDG_STATE_HOME": str(tmp_path)})
    assert_refused(cluster, "the later run", tmp_path / "output.json", name, ".")
    cluster.run_pinch("save", directory, name, ".")
    assert sorted(cluster.read_files(name)) == ["result", "sub-1/raw.bin", "sub-2/raw.bin"]


@pytest.mark.parametrize("target", ["../neighbor", "$PINCH_DATA/sub-0/raw.bin"])
def test_symlink_is_not_resolved_outside_the_output_directory(cluster, version, tmp_path, target):
    name, script = create_dataset_name(), f"put 1 a; ln -s a inner; ln -s {target} outer"
    (tmp_path / "neighbor").write_bytes(b"the run never saw this")
    directory = run_successfully(cluster, version, tmp_path / "output", script)
    assert_refused(cluster, "symlink", directory, name, "a", "inner", "outer")
    cluster.run_pinch("save", directory, name, "a", "inner", "--exclude", "outer")
    assert cluster.run_pinch("cat", f"{name}@1/inner").stdout == "1\n"


def test_output_directory_without_its_record_is_refused(cluster, version, tmp_path):
    """A launcher that is killed while it hashes leaves that."""
    directory = run_successfully(cluster, version, tmp_path / "output", "put 1 result")
    (directory / ".pinch-overlay/results.json").unlink()
    assert_refused(cluster, "pinch output adopt", directory, version.dataset_name, "result", "--replace")
    cluster.run_pinch("output", "adopt", directory)
    cluster.run_pinch("save", directory, version.dataset_name, "result")
    assert cluster.read_files(version.dataset_name) == FILES | {"result": b"1\n"}


@pytest.mark.parametrize("exit_status", [0, 3])
def test_output_directory_of_an_earlier_release_needs_replace(cluster, version, tmp_path, exit_status):
    name, directory = version.dataset_name, tmp_path / "output"
    run_shell(cluster, version, directory, f"rm -r sub-0; put 1 result; exit {exit_status}")
    (directory / ".pinch-overlay/results.json").unlink()
    state = json.loads((state_path := directory / ".pinch-overlay/changes.json").read_text())
    fields = ("format_version", "version", "manifest_digest", "changes", "writer_run_id", "input_versions")
    state_path.write_text(json.dumps({field: state[field] for field in fields}))
    assert_refused(cluster, "an earlier release has written it", directory, name, ".")
    if exit_status:
        assert_refused(cluster, "has failed with status 3", directory, name, ".", "--replace")
    else:
        cluster.run_pinch("save", directory, name, ".", "--replace")
        assert sorted(cluster.read_files(name)) == ["result", "sub-1/raw.bin", "sub-2/raw.bin"]


@pytest.mark.parametrize("in_results", [False, True])
@pytest.mark.parametrize(
    ("script", "path", "action"),
    [
        ("echo 1 > d/later", "d/later", "added"),
        ("mkdir d/later", "d/later", "added"),
        ("rm d/small", "d/small", "removed"),
        ("rm -r d", "d", "removed"),
        ("echo 1 >> d/small", "d/small", "changed"),
        ("cp -p d/small ../old; echo 2 > d/small; touch -r ../old d/small", "d/small", "changed"),
        ("printf x | dd of=d/large bs=1 seek=5000000 conv=notrunc", "d/large", "changed"),
        ("ln -sf large d/link", "d/link", "changed"),
    ],
)
def test_change_after_the_run_is_refused_by_name(
    cluster, version, tmp_path, in_results, script, path, action
):
    name, first_script = version.dataset_name, "put 1 d/small kept; seq 1000000 > d/large; ln -s small d/link"
    directory = run_successfully(cluster, version, tmp_path / "output", first_script, in_results)
    subprocess.run(["sh", "-ec", script], cwd=directory, check=True)
    arguments = [directory, name, *(["--into", "new"] if in_results else ["."]), "--replace"]
    assert_refused(cluster, f"output/{path}: it was {action} after the run had ended", *arguments)
    assert len(cluster.list_versions(name)) == 1
    if path == "d/small":
        assert_refused(cluster, "d/link: it is a symlink to 'small'", *arguments, "--exclude=./d/small")
        arguments.append("--exclude=./d/link")
    cluster.run_pinch("save", *arguments, "--exclude", f"./{path}")
    files = cluster.read_files(name)
    assert files["new/" * in_results + "kept"] == b"1\n" and "new/" * in_results + path not in files


def test_change_during_the_save_is_refused(cluster, version, tmp_path):
    directory = run_successfully(cluster, version, tmp_path / "output", "put 1 result")
    result = save_interleaved(
        cluster, "uploading", f"echo 2 > {directory}/result", directory, version.dataset_name, "."
    )
    assert result.returncode == 2 and "result: it changed" in result.stderr, result.stderr
    assert len(cluster.list_versions(version.dataset_name)) == 1


def test_removed_rewrite_does_not_remove_the_versions_file(cluster, version, tmp_path):
    directory = run_successfully(cluster, version, tmp_path / "output", "put 1 sub-0/raw.bin result")
    (directory / "sub-0/raw.bin").unlink()
    assert_refused(
        cluster, "sub-0/raw.bin: it was removed", directory, version.dataset_name, ".", "--replace"
    )
    cluster.run_pinch("save", directory, version.dataset_name, ".", "--exclude", "sub-0/raw.bin")
    assert cluster.read_files(version.dataset_name) == FILES | {"result": b"1\n"}


@pytest.mark.parametrize("in_results", [False, True])
def test_copy_is_saved_without_the_history_and_with_the_runs_attributes(
    cluster, version, tmp_path, in_results
):
    name, script = create_dataset_name(), "put 1 d/a d/b; chmod 700 d/a; touch -d @5 d/b"
    directory = run_successfully(
        cluster, version, tmp_path / os.fsdecode(b"r\xe9sultats"), script, in_results
    )
    arguments = [name, *(["--into", "."] if in_results else ["d"])]
    expected = {path: value for path, value in describe_tree(directory).items() if path.parts[0] == "d"}
    subprocess.run(["cp", "-r", "--no-preserve=all", directory, tmp_path / "copy"], check=True)
    environment = cluster.environment | {"XDG_STATE_HOME": str(tmp_path / "state")}
    label = cluster.run_pinch("save", tmp_path / "copy", *arguments, environment=environment).stdout
    export_version(cluster, name, tmp_path / "saved")
    assert describe_tree(tmp_path / "saved") == expected
    assert cluster.run_pinch("save", f"{directory}.json", *arguments).stdout == label
    shutil.rmtree(directory)
    assert_refused(cluster, "pass its new path as RUN", f"{directory}.json", *arguments)


@pytest.mark.parametrize(
    ("script", "paths"),
    [
        ("mv sub-0 held; mv held sub-0", ["sub-0"]),
        ("mv sub-0/raw.bin moved", ["moved", "sub-0/raw.bin"]),
        ("mv sub-0 moved; put 1 moved/a", ["moved", "sub-0"]),
        ("mv sub-0/raw.bin held; rm -r sub-0; mkdir sub-0; mv held sub-0/raw.bin", ["sub-0/raw.bin"]),
        ("truncate -s 3000 sub-0/raw.bin; truncate -s 5000 sub-0/raw.bin", ["sub-0/raw.bin"]),
        ("truncate -s 3000 sub-0/raw.bin", ["sub-0/raw.bin"]),
        ("echo 1 >> sub-0/raw.bin", ["sub-0/raw.bin"]),
    ],
)
def test_change_that_a_save_cannot_represent_is_refused_unless_excluded(
    cluster, version, tmp_path, script, paths
):
    name, directory = (
        version.dataset_name,
        run_successfully(cluster, version, tmp_path / "out", f"put 1 a; {script}"),
    )
    for arguments in (["."], ["a"], [".", "--exclude", ".pinch-overlay"]):
        assert_refused(cluster, f"cannot save '{paths[0]}': the run has", directory, name, *arguments)
    cluster.run_pinch("save", directory, name, ".", *(f"--exclude=./{path}" for path in paths))
    assert cluster.read_files(name) == FILES | {"a": b"1\n"}


@pytest.mark.xfail(reason="N30: a save cannot represent a renamed or patched file of the version")
@pytest.mark.parametrize("script", ["mv sub-0/raw.bin moved", "echo 1 >> sub-0/raw.bin"])
def test_renamed_or_patched_file_is_saved(cluster, version, tmp_path, script):
    directory = run_successfully(cluster, version, tmp_path / "out", script)
    assert cluster.run_pinch("save", directory, version.dataset_name, ".", check=False).returncode == 0


@pytest.mark.parametrize(
    ("script", "problem"),
    [
        ("ln -s ../neighbor bad", "it is a symlink that leaves the results"),
        ("ln -s $PINCH_DATA/sub-0/raw.bin bad", "it is a symlink that leaves the results"),
        ("mkfifo bad", "it is a special file"),
        ("put 1 bad/.git/config", "it is a Git repository"),
        ("put 1 bad/a bad/.pinch-results.json", "it shows that another run"),
    ],
)
def test_file_that_no_version_may_have_is_refused_unless_excluded(
    cluster, version, tmp_path, script, problem
):
    name, directory = (
        version.dataset_name,
        run_successfully(cluster, version, tmp_path / "out", f"put 1 a; {script}", True),
    )
    assert_refused(cluster, problem, directory, name, "--into", "new")
    cluster.run_pinch("save", directory, name, "--into", "new", "--exclude", "bad")
    assert cluster.read_files(name) == FILES | {"new/a": b"1\n"}


def test_symlink_to_a_file_of_the_version_is_saved(cluster, version, tmp_path):
    directory = run_successfully(
        cluster, version, tmp_path / "output", "mkdir new; ln -s ../sub-0/raw.bin new/input"
    )
    label = cluster.run_pinch("save", directory, version.dataset_name, "new").stdout.strip()
    assert cluster.run_pinch("cat", f"{label}/new/input", text=False).stdout == FILES["sub-0/raw.bin"]


def test_exclusion_keeps_another_tasks_file_and_a_mistyped_one_is_refused(cluster, version, tmp_path):
    name, directory = (
        version.dataset_name,
        run_successfully(cluster, version, tmp_path / "out", "put 1 sub-0/a"),
    )
    cluster.publish_files(FILES | {"sub-0/other": b"2"}, name)
    assert_refused(
        cluster, "matches nothing", directory, name, "sub-0", "--replace", "--exclude", "sub-0/oter"
    )
    cluster.run_pinch("save", directory, name, "sub-0", "--exclude", "sub-0/other")
    assert cluster.read_files(name) == FILES | {"sub-0/other": b"2", "sub-0/a": b"1\n"}


def test_output_directory_in_use_is_refused(cluster, version, tmp_path):
    directory = run_successfully(cluster, version, tmp_path / "output", "put 1 result")
    for path in (directory, directory / ".pinch-overlay/lock"):
        descriptor = os.open(path, os.O_RDONLY)
        fcntl.flock(descriptor, fcntl.LOCK_EX)  # As a mount does.
        assert_refused(cluster, "is in use", directory, version.dataset_name, ".")
        os.close(descriptor)
    cluster.run_pinch("save", directory, version.dataset_name, ".")


def test_run_of_a_deleted_version(cluster, tmp_path):
    version = cluster.publish_directory(source := write_tree(tmp_path / "source", FILES))
    name = version.dataset_name
    output = run_successfully(cluster, version, tmp_path / "output", "rm -r sub-0")
    results = run_successfully(cluster, version, tmp_path / "results", "put 1 a", True)
    cluster.publish_files(FILES | {"later": b"1"}, name)
    cluster.run_pinch("delete", version.label)
    assert_refused(cluster, "Publish that content again", output, name, "sub-0", "--replace")
    assert_refused(cluster, "has other content there", results, name, "--into", "sub-1")
    cluster.run_pinch("save", results, name, "--into", "new")
    assert cluster.publish_directory(source, name).manifest_digest == version.manifest_digest
    cluster.run_pinch("save", output, name, "sub-0")
    assert sorted(cluster.read_files(name)) == ["sub-1/raw.bin", "sub-2/raw.bin"]


@pytest.mark.parametrize("script", ["mkdir part; mv sub-0/raw.bin part", "mv sub-0 part"])
def test_publish_refuses_a_part_of_an_output_directory_that_lacks_a_moved_file(
    cluster, version, tmp_path, script
):
    name, directory = create_dataset_name(), tmp_path / "output"
    run_successfully(cluster, version, directory, f"{script}; put 1 part/a other/a")
    (tmp_path / "source").mkdir()
    (tmp_path / "source/link").symlink_to(directory / "part")
    for source in (directory / "part", tmp_path / "source"):
        result = cluster.run_pinch("publish", source, name, check=False)
        assert result.returncode == 2 and "only as a change to" in result.stderr
    cluster.run_pinch("publish", directory / "other", name)
    assert cluster.read_files(name) == {"a": b"1\n"}
