"""`pinch save` beside other saves of the same paths."""

import os
import shutil

import pytest

from tests.integration.test_save import assert_refused, create_array_script, run_shell
from tests.support.cluster import create_dataset_name
from tests.support.trees import write_tree

PARTS = [f"table/{index:032x}-0.parquet" for index in range(4)]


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
        ("table/old.csv", ["table/a.csv", "table/b.csv"], ["table/a.csv"]),
        ("old.csv", ["a.csv"], ["b.csv"]),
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


def test_tasks_that_remove_the_same_file_save_their_own_results(cluster, tmp_path):
    files = {"sub-0/raw": b"0\n", "sub-1/raw": b"0\n"}
    version = cluster.publish_files(files | {"stale": b"0\n"})
    name, paths = version.dataset_name, ["sub-0/result", "sub-1/result", "a", "b"]
    for index, path in enumerate(paths[:3]):
        save_script(cluster, version, tmp_path / str(index), f"rm stale; echo 1 > {path}")
    run_shell(cluster, version, tmp_path / "3", "rm stale; echo 1 > b")
    assert_refused(cluster, "exclude ./stale", tmp_path / "3", name)
    cluster.run_pinch("save", tmp_path / "3", name, "--exclude", "./stale")
    assert cluster.read_files(name) == files | dict.fromkeys(paths, b"1\n")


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


@pytest.mark.parametrize("template", ["table/part.{}.parquet", "cluster_{}.npy"])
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
