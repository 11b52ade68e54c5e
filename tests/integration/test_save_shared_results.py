"""A save keeps a deleted result that another task may have saved too."""

import pytest

from tests.integration.test_save_deleted_results import read_results
from tests.integration.test_save_outputs import FILES, assert_refused, run_shell, save_script


@pytest.fixture
def version(cluster):
    return cluster.publish_files(FILES)


def save_output(cluster, version, output_directory, *scripts):
    for script in scripts:
        run_shell(cluster, version, output_directory, script)
    cluster.run_pinch("save", output_directory, version.dataset_name, "--overwrite")


def test_result_of_another_task_is_kept_after_version_deletion(cluster, tmp_path, version):
    save_output(cluster, version, tmp_path / "output", "echo 1 > own; echo 1 > other", "rm other")
    save_script(cluster, version, tmp_path / "other", "echo 2 > other")
    cluster.run_pinch("delete", f"{version.dataset_name}@2")
    save_output(cluster, version, tmp_path / "output", "rm own; echo 1 > result")
    assert read_results(cluster, version) == {"other": 2, "result": 1}


@pytest.mark.parametrize("tasks", ["ab", "ba", "aba"])
def test_file_that_two_tasks_have_saved_is_kept(cluster, tmp_path, version, tasks):
    for task in "ab":
        run_shell(cluster, version, tmp_path / task, f"mkdir shared; echo 1 > shared/index; echo 2 > {task}")
    for task in tasks:
        save_output(cluster, version, tmp_path / task)
    save_output(cluster, version, tmp_path / "a", "rm -r shared")
    assert read_results(cluster, version) == {"shared/index": 1, "a": 2, "b": 2}


@pytest.mark.parametrize("first_task, first_content", [("a", 1), ("a", 2), ("b", 2)])
def test_rewritten_result_is_removed(cluster, tmp_path, version, first_task, first_content):
    save_output(cluster, version, tmp_path / first_task, f"echo {first_content} > model")
    save_output(cluster, version, tmp_path / "a", "echo 1 > model")
    save_output(cluster, version, tmp_path / "a", "rm model; echo 1 > result")
    assert read_results(cluster, version) == {"result": 1}


def test_copy_of_another_task_with_the_same_mtime_is_kept(cluster, tmp_path, version):
    script = "echo 1 > copy; touch -d 2020-01-01 copy"
    save_output(cluster, version, tmp_path / "a", f"{script}; echo 1 > result", "rm copy")
    save_output(cluster, version, tmp_path / "b", script)
    save_output(cluster, version, tmp_path / "a", "echo 2 > result")
    assert read_results(cluster, version) == {"copy": 1, "result": 2}


def test_other_version_refusal_names_the_remedy(cluster, tmp_path, version):
    save_output(cluster, version, tmp_path / "a", "echo 1 > result")
    arguments = [version.dataset_name, "--output-directory", tmp_path / "a", "--", "true"]
    assert "use a new --output-directory" in cluster.run_pinch("run", *arguments, check=False).stderr


def test_zarr_metadata_above_a_result_of_another_task_is_kept(cluster, tmp_path, version):
    script = "mkdir -p store/a; echo 1 > store/.zgroup; echo 1 > store/a/.zgroup"
    save_output(cluster, version, tmp_path / "a", script)
    save_output(cluster, version, tmp_path / "b", "mkdir -p store/b; echo 2 > store/b/.zgroup")
    save_output(cluster, version, tmp_path / "a", "rm -r store; echo 1 > result")
    assert read_results(cluster, version) == {"store/.zgroup": 1, "store/b/.zgroup": 2, "result": 1}


def test_file_that_a_deleted_version_may_have_saved_is_refused(cluster, tmp_path, version):
    for task in "ba":
        save_output(cluster, version, tmp_path / task, "echo 1 > index")
    cluster.run_pinch("delete", f"{version.dataset_name}@2")
    run_shell(cluster, version, tmp_path / "a", "rm index; echo 1 > result")
    arguments = [tmp_path / "a", version.dataset_name, "--overwrite"]
    assert_refused(cluster, "another task may have saved it too", *arguments)
    cluster.run_pinch("save", *arguments, "--exclude", "./index")
    assert read_results(cluster, version) == {"index": 1, "result": 1}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no version or mtime identifies the saved file")
def test_rewritten_result_of_a_deleted_version_is_removed(cluster, tmp_path, version):
    save_output(cluster, version, tmp_path / "a", "echo 1 > model")
    save_output(cluster, version, tmp_path / "b", "echo 2 > other")
    cluster.run_pinch("delete", f"{version.dataset_name}@2")
    save_output(cluster, version, tmp_path / "a", "echo 2 > model", "rm model; echo 1 > result")
    assert read_results(cluster, version) == {"other": 2, "result": 1}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the second task's save changes no entry")
def test_copy_that_two_tasks_have_saved_with_the_same_mtime_is_kept(cluster, tmp_path, version):
    for task in "ab":
        script = f"echo 1 > copy; touch -d 2020-01-01 copy; echo 2 > {task}"
        save_output(cluster, version, tmp_path / task, script)
    save_output(cluster, version, tmp_path / "a", "rm copy")
    assert read_results(cluster, version) == {"copy": 1, "a": 2, "b": 2}
