"""`pinch save` beside other saves of the same paths."""

import json
import os
import shutil

import pytest

from tests.integration.test_save import assert_refused, create_array_script, run_shell
from tests.support.cluster import create_dataset_name
from tests.support.trees import write_tree

PARTS = [f"table/{index:032x}-0.parquet" for index in range(4)]


class LaterRunError(Exception):
    """`pinch save --from` has attributed a change to a later run."""


def save_results(cluster, directory, name, expected_second_status):
    """Save `directory`/results as those of the run with the report first.json."""
    assert json.loads((directory / "second.json").read_text())["exit_status"] == expected_second_status
    arguments = [directory / "first.json", name, "--from", directory / "results"]
    result = cluster.run_pinch("save", *arguments, check=False)
    if result.returncode == 2 and "changed during the later run" in result.stderr:
        raise LaterRunError(result.stderr)
    assert result.returncode == 0, result.stderr


def create_write_script(*paths, content="1"):
    return "; ".join(f"mkdir -p $(dirname {path}); echo {content} > {path}" for path in paths)


def save_script(cluster, version, output_directory, script, *arguments):
    run_shell(cluster, version, output_directory, script)
    cluster.run_pinch("save", output_directory, *(arguments or [version.dataset_name]))


@pytest.mark.parametrize(
    ("old_path", "first_paths", "second_paths"),
    [
        (PARTS[0], ["table/part-0.parquet"], [PARTS[1]]),
        (PARTS[0], [PARTS[1]], ["table/part-0.parquet"]),
        ("table/part-0.parquet", [PARTS[1]], ["table/part-0.parquet"]),
        ("table/old.csv", ["table/day=1/a.csv"], ["table/day=1/b.csv"]),
        ("table/old.csv", ["table/day=1/a.csv"], ["table/day=2/a.csv"]),
        ("table/part-0.csv", ["table/a.csv", "table/b.csv"], ["table/a.csv"]),
        ("old.parquet", ["a.parquet"], ["b.parquet"]),
        ("table/part-0.csv", [PARTS[1]], [PARTS[2]]),
    ],
)
def test_file_is_replaced_by_only_one_of_two_runs(cluster, tmp_path, old_path, first_paths, second_paths):
    version = cluster.publish_files({old_path: b"0\n"})
    name = version.dataset_name
    save_script(cluster, version, tmp_path / "a", f"rm {old_path}; {create_write_script(*first_paths)}")
    script = f"rm {old_path}; {create_write_script(*second_paths, content='2')}"
    run_shell(cluster, version, tmp_path / "b", script)
    for options in ([], ["--overwrite"]):
        assert_refused(cluster, f"has also replaced {old_path}", tmp_path / "b", name, *options)
    assert cluster.read_files(name) == dict.fromkeys(first_paths, b"1\n")


def test_replacement_conflicts_with_that_of_its_directory(cluster, tmp_path):
    version = cluster.publish_files({"table/day=1/old": b"0\n"})
    save_script(cluster, version, tmp_path / "a", "rm -r table/day=1; echo 1 > table/all")
    run_shell(cluster, version, tmp_path / "b", "rm table/day=1/old; echo 1 > table/day=1/new")
    assert_refused(cluster, "table/all would become", tmp_path / "b", version.dataset_name)


@pytest.mark.parametrize(
    ("old_path", "template"),
    [
        ("stale", "result-{}"),
        ("summary.csv", "sub-{}.csv"),
        ("stale", "sub-{}/result"),
        ("table/_SUCCESS", "table/part-{}.parquet"),
    ],
)
def test_tasks_that_remove_the_same_file_save_their_own_results(cluster, tmp_path, old_path, template):
    version = cluster.publish_files({old_path: b"0\n"})
    paths = [template.format(index) for index in range(3)]
    for index, path in enumerate(paths):
        save_script(cluster, version, tmp_path / str(index), f"rm {old_path}; {create_write_script(path)}")
    assert cluster.read_files(version.dataset_name) == dict.fromkeys(paths, b"1\n")


def test_both_replacements_of_a_part_are_kept_if_it_is_excluded(cluster, tmp_path):
    version = cluster.publish_files({PARTS[0]: b"0\n"})
    name = version.dataset_name
    save_script(cluster, version, tmp_path / "a", f"rm {PARTS[0]}; echo 1 > {PARTS[1]}")
    run_shell(cluster, version, tmp_path / "b", f"rm {PARTS[0]}; echo 1 > {PARTS[2]}")
    assert_refused(cluster, f"exclude ./{PARTS[0]}", tmp_path / "b", name)
    cluster.run_pinch("save", tmp_path / "b", name, "--exclude", f"./{PARTS[0]}")
    assert cluster.read_files(name) == dict.fromkeys(PARTS[1:3], b"1\n")


@pytest.mark.parametrize("suffixes", [("raw", "nwb", "qc"), ("parquet", "a.parquet", "b.parquet")])
def test_continued_task_does_not_conflict_with_its_own_save(cluster, tmp_path, suffixes):
    old, new, extra = suffixes
    version = cluster.publish_files({f"sub-{index}.{old}": b"0\n" for index in range(2)})
    for index in range(2):
        script = f"rm sub-{index}.{old}; echo 1 > sub-{index}.{new}"
        save_script(cluster, version, tmp_path / str(index), script)
    save_script(cluster, version, tmp_path / "0", f"echo 1 > sub-0.{extra}")
    assert cluster.read_files(version.dataset_name).keys() == {
        f"sub-0.{new}",
        f"sub-1.{new}",
        f"sub-0.{extra}",
    }


@pytest.mark.parametrize("is_removed_first", [True, False])
def test_part_that_was_replaced_in_two_versions_conflicts(cluster, tmp_path, is_removed_first):
    version = cluster.publish_files({PARTS[0]: b"0\n", "raw": b"0\n"})
    name = version.dataset_name
    scripts = [f"echo 1 > {PARTS[1]}", f"rm {PARTS[0]}; echo 1 > notes"]
    for index, script in enumerate(reversed(scripts) if is_removed_first else scripts):
        save_script(cluster, version, tmp_path / str(index), script)
    run_shell(cluster, version, tmp_path / "b", f"rm {PARTS[0]}; echo 1 | tee notes {PARTS[2]}")
    assert_refused(cluster, f"{PARTS[1]} would become", tmp_path / "b", name)


def test_two_runs_that_repartition_a_table_conflict(cluster, tmp_path):
    version = cluster.publish_files({"table/2020/old.parquet": b"0\n"})
    scripts = [f"rm -r table/2020; {create_write_script(f'table/{key}/new.parquet')}" for key in "ab"]
    save_script(cluster, version, tmp_path / "a", scripts[0])
    run_shell(cluster, version, tmp_path / "b", scripts[1])
    assert_refused(cluster, "table/a/new.parquet would become", tmp_path / "b", version.dataset_name)


@pytest.mark.parametrize(
    ("other_path", "old_path", "template"),
    [
        ("_metadata", "2020/old.parquet", "{}/new.parquet"),
        ("README.md", "2020/old.parquet", "{}/new.parquet"),
        ("raw", "old/a.parquet", "table/{}.parquet"),
        ("raw", "old/a.parquet", "table/{}/new.parquet"),
        ("raw", "old/a.parquet", "day={}/new.parquet"),
        ("raw", "all.csv", "day={}/new.csv"),
        ("raw", "all.json", "day={}/data_0.json"),
    ],
)
def test_table_at_the_root_is_replaced_by_only_one_of_two_runs(
    cluster, tmp_path, other_path, old_path, template
):
    version = cluster.publish_files({old_path: b"0\n", other_path: b"0\n"})
    scripts = [
        f"rm -r {old_path.partition('/')[0]}; {create_write_script(template.format(key))}" for key in "ab"
    ]
    save_script(cluster, version, tmp_path / "a", scripts[0])
    run_shell(cluster, version, tmp_path / "b", scripts[1])
    assert_refused(cluster, f"{template.format('a')} would become", tmp_path / "b", version.dataset_name)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the paths equal those of a repartitioned table"
)
@pytest.mark.parametrize(
    ("old_path", "template"),
    [("cache/old.parquet", "sub-{}/trials.parquet"), ("best.json", "seed={}/metrics.json")],
)
def test_tasks_that_clear_a_common_cache_save_their_own_results(cluster, tmp_path, old_path, template):
    version = cluster.publish_files({old_path: b"0\n", "raw": b"0\n"})
    for index in range(2):
        script = f"rm -r {old_path.partition('/')[0]}; {create_write_script(template.format(index))}"
        run_shell(cluster, version, tmp_path / str(index), script)
    cluster.run_pinch("save", tmp_path / "0", version.dataset_name)
    result = cluster.run_pinch("save", tmp_path / "1", version.dataset_name, check=False)
    assert result.returncode == 0, result.stderr


def test_part_that_was_replaced_twice_conflicts(cluster, tmp_path):
    version = cluster.publish_files({PARTS[0]: b"0\n"})
    name = version.dataset_name
    for index in range(2):
        script = f"rm {PARTS[index]}; echo 1 > {PARTS[index + 1]}"
        save_script(cluster, cluster.list_versions(name)[-1], tmp_path / str(index), script)
    run_shell(cluster, version, tmp_path / "b", f"rm {PARTS[0]}; echo 1 > {PARTS[3]}")
    assert_refused(cluster, f"{PARTS[2]} would become", tmp_path / "b", name)


def test_tasks_overwrite_a_common_file_beside_their_own_results(cluster, tmp_path):
    version = cluster.publish_files({"log": b"0\n"})
    name = version.dataset_name
    for path in ("a", "b"):
        save_script(cluster, version, tmp_path / path, f"echo {path} | tee log {path}", name, "--overwrite")
    assert cluster.read_files(name) == {"log": b"b\n", "a": b"a\n", "b": b"b\n"}


def test_continued_output_directory_of_a_replaced_part_is_saved(cluster, tmp_path):
    version = cluster.publish_files(dict.fromkeys(PARTS[:2], b"1\n"))
    name, output_directory = version.dataset_name, tmp_path / "output"
    save_script(cluster, version, output_directory, f"rm {PARTS[0]}; echo 1 > {PARTS[2]}")
    save_script(cluster, version, output_directory, "echo 1 > notes")
    save_script(cluster, version, output_directory, f"echo 1 > {PARTS[3]}")
    assert cluster.read_files(name).keys() == {*PARTS[1:], "notes"}
    run_shell(cluster, version, output_directory, f"rm {PARTS[2]}; echo 1 > table/other.parquet")
    assert_refused(cluster, f"{PARTS[2]} would become", output_directory, name)


def test_region_of_an_array_is_continued_and_computed_again(cluster, tmp_path):
    version, name = cluster.publish_files({"raw": b"0\n"}), create_dataset_name()
    for index in range(3):
        save_script(cluster, version, tmp_path / str(index), create_array_script(index), name)
    save_script(cluster, version, tmp_path / "1", "echo 1 > array/3", name)
    save_script(cluster, version, tmp_path / "again", create_array_script(2), name)
    assert len(cluster.read_files(name)) == 5


@pytest.mark.parametrize("template", ["table/part.{}.parquet", "table/{}.part", "data_{}.parquet"])
def test_rerun_with_fewer_numbered_files_is_refused(cluster, tmp_path, template):
    version, name = cluster.publish_files({"raw": b"0\n"}), create_dataset_name()
    paths, arguments = [template.format(index) for index in range(8, 12)], [name, "--into", "results"]
    save_script(cluster, version, tmp_path / "a", create_write_script(*paths), *arguments)
    cluster.run_pinch("publish", write_tree(tmp_path / "other", {"notes": b"1"}), name, "--base", name)
    run_shell(cluster, version, tmp_path / "b", create_write_script(*paths[:2], content="2"))
    assert_refused(cluster, f"results/{paths[2]} would become", tmp_path / "b", *arguments, "--overwrite")
    # Files from the middle are an update of a part of the result.
    script = create_write_script(paths[1], content="2")
    save_script(cluster, version, tmp_path / "c", script, *arguments, "--overwrite")
    assert_refused(cluster, f"results/{paths[2]} would become", tmp_path / "b", *arguments, "--overwrite")
    cluster.run_pinch("publish", name, "--base", name, "--remove", "results")
    cluster.run_pinch("save", tmp_path / "b", *arguments)
    assert len(cluster.read_files(name)) == 3


@pytest.mark.parametrize(
    ("directory", "template"),
    [
        ("table", "day=1/trials-{}.parquet"),
        ("table", "day=1/data_{}.csv"),
        ("table.parquet", "chunk-{}.parquet"),
        ("table", "trials-{}.parquet"),
    ],
)
def test_rerun_with_fewer_parts_of_a_partition_is_refused(cluster, tmp_path, directory, template):
    version, name = cluster.publish_files({"raw": b"0\n"}), create_dataset_name()
    paths, arguments = [template.format(index) for index in range(3)], [name, "--into", directory]
    save_script(cluster, version, tmp_path / "a", create_write_script(*paths), *arguments)
    run_shell(cluster, version, tmp_path / "b", create_write_script(*paths[:2], content="2"))
    assert_refused(cluster, f"{paths[2]} would become", tmp_path / "b", *arguments, "--overwrite")


@pytest.mark.parametrize(
    ("template", "first_number", "rerun_count"),
    [
        ("table/trials-{}.parquet", 0, 1),
        ("table/v2-trials-{:05}.arrow", 0, 1),
        ("day=1/trials-{}.parquet", 0, 1),
        ("day=1/trials-{}.parquet", 1, 2),
        ("day=1/data_{}.csv", 1, 1),
        ("day=1/trials-{}.lz4.parquet", 0, 1),
        ("table/trials-{}-2024.parquet", 0, 1),
        pytest.param(
            "table/trials-{}.parquet",
            1,
            2,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the names equal those of independent results"
            ),
        ),
    ],
)
def test_rerun_with_fewer_named_parts_is_refused(cluster, tmp_path, template, first_number, rerun_count):
    version, name = cluster.publish_files({"raw": b"0\n"}), create_dataset_name()
    paths = [template.format(first_number + index) for index in range(3)]
    save_script(cluster, version, tmp_path / "a", create_write_script(*paths), name)
    run_shell(cluster, version, tmp_path / "b", create_write_script(*paths[:rerun_count], content="2"))
    assert_refused(cluster, f"{paths[rerun_count]} would become", tmp_path / "b", name, "--overwrite")


def test_same_command_with_fewer_numbered_files_is_refused(cluster, tmp_path):
    name, script = (
        create_dataset_name(),
        "for index in $(seq $(cat count)); do cat count > cluster_$index.npy; done",
    )
    save_script(cluster, cluster.publish_files({"count": b"3"}), tmp_path / "a", script, name)
    run_shell(cluster, cluster.publish_files({"count": b"2"}), tmp_path / "b", script)
    assert_refused(cluster, "cluster_3.npy would become", tmp_path / "b", name, "--overwrite")


@pytest.mark.parametrize(
    "paths", [("sub-01.csv", "sub-02.csv"), ("x.mp3", "x.mp4"), ("sub1_lag0.parquet", "sub2_lag0.parquet")]
)
def test_first_of_several_numbered_files_is_copied_and_corrected(cluster, tmp_path, paths):
    version, name = cluster.publish_files({"raw": b"0\n"}), create_dataset_name()
    save_script(cluster, version, tmp_path / "a", create_write_script(*paths), name)
    save_script(cluster, version, tmp_path / "b", create_write_script(paths[0], "b"), name)
    save_script(cluster, version, tmp_path / "c", f"echo 2 > {paths[0]}", name, "--overwrite")
    assert cluster.read_files(name) == {paths[0]: b"2\n", paths[1]: b"1\n", "b": b"1\n"}


@pytest.mark.parametrize(
    "create_script", [create_array_script, "echo 1 > part-{}".format, "echo 1 > task-{}.csv".format]
)
def test_save_is_repeated_after_its_version_is_deleted(cluster, tmp_path, create_script):
    version, name = cluster.publish_files({"raw": b"0\n"}), create_dataset_name()
    for index in range(3):
        save_script(cluster, version, tmp_path / str(index), create_script(index), name)
    files = cluster.read_files(name)
    for number in (1, 2):
        cluster.run_pinch("delete", f"{name}@{number}")
    cluster.run_pinch("save", tmp_path / "0", name)
    assert cluster.read_files(name) == files


def test_first_of_several_tasks_is_run_again(cluster, tmp_path):
    version, name = cluster.publish_files({"raw": b"0\n"}), create_dataset_name()
    for index in (1, 0, 2):
        save_script(cluster, version, tmp_path / str(index), f"echo 1 | tee result-{index} v1.json", name)
    cluster.run_pinch("save", tmp_path / "0", name)
    save_script(cluster, version, tmp_path / "again", "echo 2 > result-0", name, "--overwrite")
    assert [cluster.read_files(name)[f"result-{index}"] for index in range(3)] == [b"2\n", b"1\n", b"1\n"]


def test_later_mode_of_a_directory_is_replaced_only_with_overwrite(cluster, tmp_path):
    version = cluster.publish_files({"d/a": b"0\n"})
    name = version.dataset_name
    save_script(cluster, version, tmp_path / "a", "chmod 700 d")
    cluster.run_pinch("save", tmp_path / "a", name)
    run_shell(cluster, version, tmp_path / "b", "chmod 750 d; echo 1 > result")
    assert_refused(cluster, "has changed its mode", tmp_path / "b", name)
    cluster.run_pinch("save", tmp_path / "b", name, "--overwrite")
    assert "drwxr-x---" in cluster.run_pinch("ls", "-l", name).stdout


@pytest.mark.parametrize(
    ("script", "path"),
    [("cp -p ../template a", "results/a"), ("rm b; exit 3", "results"), ("echo 1 > c; exit 3", None)],
)
def test_later_runs_change_to_results_outside_the_mount_is_refused(cluster, tmp_path, script, path):
    version, name = cluster.publish_files({"raw": b"0\n"}), create_dataset_name()
    results, report = write_tree(tmp_path, {"template": b"0\n"}) / "results", tmp_path / "first.json"
    os.utime(tmp_path / "template", (0, 0))
    run_shell(
        cluster,
        version,
        tmp_path / "first",
        f"mkdir {results}; cd {results}; echo 1 | tee a b; cp -p ../template copy",
    )
    # Neither a copy nor a new mode is a change by a run.
    shutil.copytree(results, tmp_path / "copy")
    (results / "copy").chmod(0o600)
    run_shell(cluster, version, tmp_path / "second", f"cd {results}; {script}")
    if path:
        assert_refused(
            cluster, f"{path}: it was changed during the later run", report, name, "--from", results
        )
    else:
        cluster.run_pinch("save", report, name, "--from", results, "--exclude", "c")
    cluster.run_pinch("save", report, name, "--from", tmp_path / "copy")


@pytest.mark.parametrize(
    "script",
    [
        "chmod -R g+w results",
        "mv results old; cp -a old results",
        pytest.param(
            "rm results/scratch; exit 3",
            marks=pytest.mark.xfail(
                strict=True, raises=LaterRunError, reason="only its time shows who has deleted a file"
            ),
        ),
    ],
)
def test_results_are_tidied_during_an_unrelated_run(cluster, tmp_path, script):
    """The second run stands for a user who does this while it is active: the times are the same."""
    version, name = cluster.publish_files({"raw": b"0\n"}), create_dataset_name()
    os.utime(write_tree(tmp_path, {"template": b"0\n"}) / "template", (0, 0))
    first_script = "mkdir results; echo 1 | tee results/a results/scratch; cp -p template results"
    run_shell(cluster, version, tmp_path / "first", f"cd {tmp_path}; {first_script}")
    run_shell(cluster, version, tmp_path / "second", f"cd {tmp_path}; {script}")
    save_results(cluster, tmp_path, name, 3 if "exit 3" in script else 0)


def test_results_with_only_old_mtimes_are_given_modes_during_an_unrelated_run(cluster, tmp_path):
    version, name = cluster.publish_files({"raw": b"0\n"}), create_dataset_name()
    os.utime(write_tree(tmp_path, {"template": b"0\n"}) / "template", (0, 0))
    run_shell(cluster, version, tmp_path / "first", f"cd {tmp_path}; mkdir results; cp -p template results")
    run_shell(cluster, version, tmp_path / "second", f"chmod -R g+w {tmp_path}/results")
    save_results(cluster, tmp_path, name, 0)


@pytest.mark.parametrize(
    "script",
    [
        "cp -p --backup ../template a",
        "cp -p ../template a; ln b link",
        "cp -p ../template a; chmod -R g+w .",
        "for path in a b c; do cp -p ../template $path; done; exit 0",
        pytest.param(
            "cp -p ../template a; chmod -R g+w .; exit 0",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the times equal those after a user's `chmod -R`"
            ),
        ),
    ],
)
def test_later_runs_copy_is_refused_if_it_changes_other_ctimes(cluster, tmp_path, script):
    version, name = cluster.publish_files({"raw": b"0\n"}), create_dataset_name()
    results, report = write_tree(tmp_path, {"template": b"0\n"}) / "results", tmp_path / "first.json"
    os.utime(tmp_path / "template", (0, 0))
    run_shell(cluster, version, tmp_path / "first", f"mkdir {results}; cd {results}; echo 1 | tee a b c")
    run_shell(cluster, version, tmp_path / "second", f"cd {results}; {script}; exit 3")
    assert_refused(cluster, "results/a: it was changed during the later run", report, name, "--from", results)


class SaveRefusedError(Exception):
    """`pinch save` has taken valid work for a conflict."""


def save_without_conflict(cluster, *arguments):
    result = cluster.run_pinch("save", *arguments, check=False)
    if "would become" in result.stderr:
        raise SaveRefusedError(result.stderr)
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize(
    "numbers",
    [
        (1, 2, 3),
        pytest.param(
            (0, 1, 2),
            marks=pytest.mark.xfail(
                strict=True, raises=SaveRefusedError, reason="it equals a rerun with fewer parts"
            ),
        ),
    ],
)
def test_first_numbered_file_of_a_partition_is_corrected(cluster, tmp_path, numbers):
    version, name = cluster.publish_files({"raw": b"0\n"}), create_dataset_name()
    paths = [f"alpha=0.1/subject{number}.parquet" for number in numbers]
    save_script(cluster, version, tmp_path / "a", create_write_script(*paths), name)
    run_shell(cluster, version, tmp_path / "b", create_write_script(paths[0], content="2"))
    save_without_conflict(cluster, tmp_path / "b", name, "--overwrite")


def test_task_is_continued_after_a_save_that_only_removed_a_part(cluster, tmp_path):
    version = cluster.publish_files(
        {"table/old.parquet": b"0\n", "table/kept.parquet": b"0\n", "raw": b"0\n"}
    )
    save_script(cluster, version, tmp_path / "a", "rm table/old.parquet")
    save_script(cluster, version, tmp_path / "b", "echo 1 > table/b.parquet")
    run_shell(cluster, version, tmp_path / "a", "echo 1 > table/a.parquet")
    save_without_conflict(cluster, tmp_path / "a", version.dataset_name)


def test_save_that_changes_nothing_does_not_adopt_another_runs_removal(cluster, tmp_path):
    version = cluster.publish_files({"table/old.parquet": b"0\n", "table/kept.parquet": b"0\n"})
    save_script(cluster, version, tmp_path / "first", "echo 1 > table/b.parquet")
    save_script(cluster, version, tmp_path / "second", "rm table/old.parquet")
    save_script(cluster, version, tmp_path / "a", "rm table/old.parquet")
    run_shell(cluster, version, tmp_path / "a", "echo 1 > table/a.parquet")
    assert_refused(cluster, "table/b.parquet would become", tmp_path / "a", version.dataset_name)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the paths equal those of independent results")
def test_file_that_is_no_table_part_is_replaced_by_only_one_of_two_runs(cluster, tmp_path):
    version = cluster.publish_files({"old.csv": b"0\n", "raw": b"0\n"})
    save_script(cluster, version, tmp_path / "a", "rm old.csv; echo 1 > a.csv")
    run_shell(cluster, version, tmp_path / "b", "rm old.csv; echo 2 > b.csv")
    cluster.run_pinch("save", tmp_path / "b", version.dataset_name, check=False)
    assert cluster.read_files(version.dataset_name).keys() == {"raw", "a.csv"}
