"""`pinch save`."""

import fcntl
import json
import os
import shlex
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.cluster import PINCH_COMMAND, create_dataset_name
from tests.support.trees import create_random_bytes, write_tree

FILES = {f"sub-{index}/raw.bin": create_random_bytes(5000, index) for index in range(3)}
RERUN_MARK = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a rerun cannot be told from another task"
)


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


@pytest.mark.parametrize(
    ("script", "path"),
    [
        ("mv sub-0 held; mv held sub-0", "sub-0"),
        ("mv sub-0/raw.bin held; mv held sub-0/raw.bin", "sub-0/raw.bin"),
        ("chmod 755 sub-0/raw.bin", "sub-0/raw.bin"),
        ("truncate -s 3000 sub-0/raw.bin", "sub-0/raw.bin"),
        ("echo 1 >> sub-0/raw.bin", "sub-0/raw.bin"),
    ],
)
def test_change_that_a_save_cannot_represent_is_refused_unless_excluded(
    cluster, version, tmp_path, script, path
):
    name, output_directory = version.dataset_name, tmp_path / "output"
    run_shell(cluster, version, output_directory, f"echo 1 > result; {script}")
    for options in ([], ["--exclude", ".pinch-overlay"], ["--from", output_directory]):
        assert_refused(cluster, f"output/{path}: ", output_directory, name, *options)
    cluster.run_pinch("save", output_directory, name, "--exclude", f"./{path}")
    assert cluster.read_files(name) == FILES | {"result": b"1\n"}


def test_exclusion_removes_nothing_from_the_dataset(cluster, tmp_path):
    files = {"a.log": b"old", "b.log": b"old", "code/.git/index": b"old", "d/c.log": b"old", "raw": b"old"}
    version = cluster.publish_files(files, includes_git=True)
    name = version.dataset_name
    run_shell(cluster, version, tmp_path / "a", "mv raw moved")
    assert_refused(cluster, "only as a change to", tmp_path / "a", name, "--exclude", ".pinch-overlay")
    assert (
        cluster.run_pinch("save", tmp_path / "a", name, "--exclude", "moved").stdout.strip() == version.label
    )
    run_shell(cluster, version, tmp_path / "b", "cp -r d copy; rm -r d; mv copy d")
    assert_refused(cluster, "would remove it", tmp_path / "b", name, "--exclude", "*.log")
    run_shell(cluster, version, tmp_path / "c", "rm b.log; echo new | tee a.log code/.git/index raw")
    cluster.run_pinch("save", tmp_path / "c", name, "--exclude", "*.log")
    assert cluster.read_files(name) == files | {"raw": b"new\n"}


def test_writes_of_a_run_on_another_machine_are_not_saved(cluster, version, tmp_path):
    output_directory = tmp_path / "output"
    run_shell(cluster, version, output_directory, "echo 1 > result")
    arguments = [
        "run",
        version.label,
        "--output-directory",
        output_directory,
        "--",
        "rm",
        "-r",
        "{data}/sub-0",
    ]
    cluster.run_pinch(*arguments, environment=cluster.environment | {"XDG_STATE_HOME": str(tmp_path)})
    for options in ([], ["--from", output_directory]):
        assert_refused(cluster, "the later run", tmp_path / "output.json", version.dataset_name, *options)


@pytest.mark.parametrize("first_status", [0, 1])
def test_output_that_an_earlier_release_has_continued_is_saved(cluster, version, tmp_path, first_status):
    name, output_directory = create_dataset_name(), tmp_path / "output"
    run_shell(cluster, version, output_directory, f"echo 1 > first; exit {first_status}")
    state_path = output_directory / ".pinch-overlay/changes.json"
    first_state = state_path.read_bytes()
    run_shell(cluster, version, output_directory, "echo 2 > second")
    state_path.write_bytes(first_state)  # An earlier release does not rewrite it for a new file.
    if first_status:  # Such a release also records a run that only reads as a writer.
        assert_refused(cluster, "is not the output of run", output_directory, name)
    else:
        cluster.run_pinch("save", output_directory, name)
        assert cluster.read_files(name) == {"first": b"1\n", "second": b"2\n"}


def test_output_directory_in_use_is_refused_and_a_copy_is_saved(cluster, version, tmp_path):
    name, output_directory = version.dataset_name, tmp_path / "output"
    run_shell(cluster, version, output_directory, "rm -r sub-0; echo 1 > result")
    for path in (output_directory, output_directory / ".pinch-overlay/lock"):
        descriptor = os.open(path, os.O_RDONLY)
        fcntl.flock(descriptor, fcntl.LOCK_EX)  # As a mount does.
        assert_refused(cluster, "is in use", output_directory, name)
        os.close(descriptor)
    cluster.run_pinch(
        "save", tmp_path / "output.json", name, "--from", shutil.copytree(output_directory, tmp_path / "copy")
    )
    assert sorted(cluster.read_files(name)) == ["result", "sub-1/raw.bin", "sub-2/raw.bin"]


def test_read_only_run_does_not_make_a_failed_runs_output_its_own(cluster, version, tmp_path):
    run_shell(cluster, version, tmp_path / "output", "echo partial > result; exit 1")
    run_shell(cluster, version, tmp_path / "output", "ls")
    assert_refused(cluster, "has failed with status 1", tmp_path / "output", create_dataset_name())
    arguments = [tmp_path / "output.json", create_dataset_name(), "--from", tmp_path / "output"]
    assert_refused(cluster, "is not the output of run", *arguments)


@pytest.mark.parametrize("script", ["mkdir part; mv sub-0/raw.bin part", "mv sub-0 part"])
def test_part_of_an_output_directory_that_lacks_a_moved_file_is_refused(cluster, version, tmp_path, script):
    name, output_directory = create_dataset_name(), tmp_path / "output"
    run_shell(cluster, version, output_directory, f"{script}; mkdir other; echo 1 | tee part/a other/a")
    assert_refused(
        cluster, "only as a change to", output_directory, name, "--from", output_directory / "part"
    )
    (tmp_path / "source").mkdir()
    (tmp_path / "source/link").symlink_to(output_directory / "part")
    for source in (output_directory / "part", tmp_path / "source"):
        result = cluster.run_pinch("publish", source, name, check=False)
        assert result.returncode == 2 and "only as a change to" in result.stderr
    cluster.run_pinch("save", output_directory, name, "--from", output_directory / "other")


def test_symlink_is_not_resolved_outside_the_output_directory(cluster, version, tmp_path):
    name, output_directory = create_dataset_name(), tmp_path / "output"
    (tmp_path / "neighbor").write_bytes(b"the run never saw this")
    run_shell(cluster, version, output_directory, "echo 1 > a; ln -s a inner; ln -s ../neighbor outer")
    assert_refused(cluster, "outer: it is a symlink that leaves", output_directory, name)
    cluster.run_pinch("save", output_directory, name, "--exclude", "outer")
    assert cluster.run_pinch("cat", f"{name}/inner").stdout == "1\n"


@pytest.mark.parametrize("marker", [".zarray", "zarr.json"])
def test_array_is_not_merged_with_the_chunks_of_an_earlier_result(cluster, version, tmp_path, marker):
    name = version.dataset_name
    write_marker = f"""echo '{{"node_type": "array"}}' > array/{marker}"""
    run_shell(cluster, version, tmp_path / "a", f"mkdir array; {write_marker}; echo 1 | tee array/0 array/1")
    run_shell(cluster, version, tmp_path / "b", f"mkdir array; {write_marker}; echo 1 > array/0")
    for options in (["--into", "sub-0"], []):
        cluster.run_pinch("save", tmp_path / "a", name, *options)
        assert_refused(cluster, "array/1 would become", tmp_path / "b", name, "--overwrite", *options)
    # A run that has seen the array may update a part of it.
    run_shell(cluster, cluster.list_versions(name)[-1], tmp_path / "c", f"{write_marker}; echo 2 > array/0")
    cluster.run_pinch("save", tmp_path / "c", name)
    assert [cluster.read_files(name)[f"array/{index}"] for index in range(2)] == [b"2\n", b"1\n"]


def create_array_script(*indexes):
    return "mkdir array; echo {} > array/.zarray; " + "; ".join(f"echo 1 > array/{item}" for item in indexes)


def test_tasks_save_their_own_regions_of_one_array(cluster, version, tmp_path):
    name = create_dataset_name()
    for index in range(3):
        run_shell(cluster, version, tmp_path / str(index), create_array_script(index))
    cluster.run_pinch("save", tmp_path / "0", name)
    assert_refused(cluster, "array/0 would become", tmp_path / "1", name, "--overwrite")
    for index in (1, 2):
        cluster.run_pinch("save", tmp_path / str(index), name)
    assert sorted(cluster.read_files(name)) == ["array/.zarray", "array/0", "array/1", "array/2"]
    run_shell(cluster, version, tmp_path / "empty", create_array_script())
    assert_refused(cluster, "would become", tmp_path / "empty", name)


def test_parts_with_random_names_are_not_added_to_an_earlier_results(cluster, version, tmp_path):
    name = version.dataset_name
    paths = [f"table/day={day}/{index:032x}-0.parquet" for index, day in enumerate([1, 2, 1, 1])]
    scripts = [f"mkdir -p {os.path.dirname(path)}; echo 1 > {path}" for path in paths]
    for index in range(3):
        run_shell(cluster, version, tmp_path / str(index), scripts[index])
    for index in (0, 1, 0):
        cluster.run_pinch("save", tmp_path / str(index), name)
    assert_refused(cluster, f"{paths[0]} would become", tmp_path / "2", name)
    # A run that has seen the partition may append to it.
    run_shell(cluster, cluster.list_versions(name)[-1], tmp_path / "3", scripts[3])
    cluster.run_pinch("save", tmp_path / "3", name)
    assert cluster.read_files(name).keys() == {*FILES, *paths} - {paths[2]}


def test_save_of_an_array_region_can_be_repeated(cluster, version, tmp_path):
    name = create_dataset_name()
    for index in range(2):
        run_shell(cluster, version, tmp_path / str(index), create_array_script(index, index + 2))
        label = cluster.run_pinch("save", tmp_path / str(index), name).stdout
    assert cluster.run_pinch("save", tmp_path / "1", name).stdout == label
    cluster.run_pinch("save", tmp_path / "0", name)
    assert len(cluster.read_files(name)) == 5
    # Neither a continued nor a new output directory that lacks a chunk is a repeat.
    run_shell(cluster, version, tmp_path / "1", "rm array/3")
    run_shell(cluster, version, tmp_path / "2", create_array_script(1))
    for directory in ("1", "2"):
        assert_refused(cluster, "would become", tmp_path / directory, name)


def test_partition_is_replaced_by_only_one_of_two_runs(cluster, tmp_path):
    paths = [f"table/day=1/{index:032x}-0.parquet" for index in range(5)]
    version = cluster.publish_files(dict.fromkeys(paths[:2], b"1\n"))
    name = version.dataset_name
    for index, removed_path in ((2, paths[0]), (3, paths[0]), (4, paths[1])):
        run_shell(cluster, version, tmp_path / str(index), f"rm {removed_path}; echo 1 > {paths[index]}")
    for index in (2, 2, 4):
        cluster.run_pinch("save", tmp_path / str(index), name)
    for options in ([], ["--overwrite"]):
        assert_refused(cluster, "would become", tmp_path / "3", name, *options)
    assert cluster.read_files(name).keys() == {paths[2], paths[4]}


@pytest.mark.parametrize(
    ("template", "exit_status"),
    [
        ("tables/trials_{}.parquet", 0),
        ("day=1/trials_{}.parquet", 2),
        ("trials.parquet/trials_{}.parquet", 2),
        ("table/part-00000-{}-c000.snappy.parquet", 2),
        ("table/{}.parquet", 2),
    ],
)
def test_uuid_after_a_custom_prefix_is_a_part_only_in_a_table(
    cluster, version, tmp_path, template, exit_status
):
    name = create_dataset_name()
    for index in range(2):
        path = template.format(f"4b7fbad4-f6de-43b4-9b15-c7c7ef44db4{index}")
        run_shell(cluster, version, tmp_path / str(index), f"mkdir {os.path.dirname(path)}; echo 1 > {path}")
        result = cluster.run_pinch("save", tmp_path / str(index), name, check=not index)
    assert result.returncode == exit_status, result.stderr


@pytest.mark.parametrize(
    "scripts",
    [
        ("mkdir array; echo 1 | tee array/part-0 array/part-1", "mkdir array; echo 1 > array/part-0"),
        pytest.param((create_array_script(0), create_array_script(1)), marks=RERUN_MARK),
        pytest.param(
            ("mkdir array; echo 1 | tee array/a array/b", "mkdir array; echo 1 > array/a"), marks=RERUN_MARK
        ),
    ],
    ids=["fewer_files", "disjoint_chunks", "unnumbered_files"],
)
def test_rerun_is_not_merged_with_the_earlier_result(cluster, version, tmp_path, scripts):
    name = create_dataset_name()
    for index, script in enumerate(scripts):
        run_shell(cluster, version, tmp_path / str(index), script)
        result = cluster.run_pinch("save", tmp_path / str(index), name, check=not index)
    expected_paths = {f"array/{item}" for item in os.listdir(tmp_path / "1/array")}
    assert result.returncode == 2 or cluster.read_files(name).keys() == expected_paths


@pytest.mark.parametrize("prefix", [[], ["env", "-u", "PINCH_AGENT", "-u", "PINCH_VERSION"]])
def test_publish_from_a_mount_does_not_undo_a_later_version(cluster, version, prefix):
    name = version.dataset_name
    cluster.publish_files(FILES | {"appended": b"1"}, name)
    arguments = [
        "run",
        version.label,
        "--max-fetch",
        "100%",
        "--",
        *prefix,
        *PINCH_COMMAND,
        "publish",
        "{data}",
        name,
    ]
    result = cluster.run_pinch(*arguments, check=False)
    assert result.returncode == 2 and "would undo the change to 'appended'" in result.stderr, result.stderr
    cluster.run_pinch(*arguments, "--allow-removal")
    assert cluster.read_files(name) == FILES


def test_mount_may_replace_only_the_changes_that_it_has_published(cluster, version, tmp_path):
    name, pinch = version.dataset_name, shlex.join(PINCH_COMMAND)
    publish = f"{pinch} publish . {name}"
    other = write_tree(tmp_path / "other", {"appended": b"1"})
    script = f"""cd $PINCH_DATA; echo 1 | tee notes removed; {publish}; echo 2 > notes; rm removed; {publish}
        {pinch} publish {other} {name} --base {name}@3; echo 3 > notes; {publish}"""
    for index, text in enumerate([script, f"cd $PINCH_DATA; {publish}"]):
        options = ["--output-directory", tmp_path / str(index), "--max-fetch", "100%"]
        result = cluster.run_pinch("run", version.label, *options, "--", "sh", "-ec", text, check=False)
        assert result.returncode == 2 and "would undo the change to 'appended'" in result.stderr, (
            result.stderr
        )
    assert cluster.read_files(name) == FILES | {"notes": b"2\n", "appended": b"1"}


def test_base_tag_is_resolved_once_in_a_run(cluster, version, tmp_path):
    name, pinch = version.dataset_name, shlex.join(PINCH_COMMAND)
    cluster.publish_files(FILES | {"later": b"1"}, name)
    cluster.run_pinch("tag", version.label, "stable")
    script = f"""env -u PINCH_AGENT -u PINCH_VERSION {pinch} tag {name}@2 stable --force
        {pinch} publish {name} --base {name}@stable --remove sub-0"""
    cluster.run_pinch("run", f"{name}@stable", "--", "sh", "-ec", script)
    assert sorted(cluster.read_files(name)) == ["sub-1/raw.bin", "sub-2/raw.bin"]


@pytest.mark.parametrize(
    ("ending", "status"),
    [
        ("", "succeeded"),
        ("sys.exit()", "succeeded"),
        ("try: sys.exit(3)\nexcept SystemExit: pass", "succeeded"),
        ("with open(__file__): sys.exit(0)", "succeeded"),
        ("sys.exit(3)", "failed"),
        ("sys.exit('invalid trial')", "failed"),
        ("raise SystemExit(3)", "unknown"),
        ("try: sys.exit(0)\nexcept SystemExit: pass\nexit(3)", "unknown"),
    ],
)
def test_script_without_a_launcher_is_saved_only_after_status_0(cluster, version, tmp_path, ending, status):
    results = write_tree(tmp_path / "results", {"mean": b"1"})
    (tmp_path / "script.py").write_text(f"import sys, pinch\npinch.open({version.label!r})\n{ending}")
    environment = cluster.environment | {"XDG_STATE_HOME": str(tmp_path)}
    subprocess.run([sys.executable, tmp_path / "script.py"], env=environment)
    [report] = tmp_path.glob("pinch/runs/*.json")
    assert json.loads(report.read_text())["status"] == status
    result = cluster.run_pinch("save", report, create_dataset_name(), "--from", results, check=False)
    assert result.returncode == (0 if status == "succeeded" else 2), result.stderr
