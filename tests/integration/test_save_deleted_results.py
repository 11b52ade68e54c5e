"""A save removes a deleted result only if an earlier save of the same output directory has written it."""

import pytest

from tests.integration.test_save_outputs import FILES, assert_refused, run_shell, save_script


@pytest.fixture
def version(cluster):
    return cluster.publish_files(FILES)


def read_results(cluster, version):
    files = cluster.read_files(version.dataset_name)
    return {path: int(data) for path, data in files.items() if path not in FILES}


@pytest.mark.parametrize("options", [[], ["--overwrite"]])
@pytest.mark.parametrize("other_path", ["shared/own", "shared/other"])
def test_result_of_another_task_is_kept(cluster, tmp_path, version, options, other_path):
    output_directory = tmp_path / "output"
    for script in ("mkdir shared; echo 1 > shared/own", "rm -r shared; echo 1 > result"):
        run_shell(cluster, version, output_directory, script)
    save_script(cluster, version, tmp_path / "other", f"mkdir shared; echo 2 > {other_path}")
    cluster.run_pinch("save", output_directory, version.dataset_name, *options)
    assert read_results(cluster, version) == {"result": 1, other_path: 2}


@pytest.mark.parametrize("has_markers", [True, False])
def test_only_own_results_leave_a_shared_directory(cluster, tmp_path, version, has_markers):
    """Without markers, as after a save of an earlier release, the file's mtime identifies it."""
    output_directory = tmp_path / "output"
    run_shell(cluster, version, output_directory, "mkdir shared; echo 1 > shared/own")
    cluster.run_pinch("save", output_directory, version.dataset_name)
    save_script(cluster, version, tmp_path / "other", "mkdir shared; echo 2 > shared/other")
    if has_markers:
        run_shell(cluster, version, output_directory, "echo 3 > shared/own")
    else:
        next(output_directory.glob(".pinch-overlay/saved-*")).unlink()
    run_shell(cluster, version, output_directory, "rm -r shared; echo 1 > result")
    assert_refused(cluster, "pass --overwrite to remove it", output_directory, version.dataset_name)
    cluster.run_pinch("save", output_directory, version.dataset_name, "--overwrite")
    assert read_results(cluster, version) == {"result": 1, "shared/other": 2}


def test_recreated_result_that_the_user_has_deleted_is_kept(cluster, tmp_path, version):
    output_directory = tmp_path / "output"
    for script in ("echo 1 > model; echo 1 > log", "rm model", "echo 2 > model"):
        run_shell(cluster, version, output_directory, script)
    cluster.run_pinch("save", output_directory, version.dataset_name)
    (output_directory / "model").unlink()
    run_shell(cluster, version, output_directory, "echo 2 > log")
    cluster.run_pinch("save", output_directory, version.dataset_name, "--overwrite")
    assert read_results(cluster, version) == {"model": 2, "log": 2}


def test_deletion_of_all_results_is_applied(cluster, tmp_path, version):
    output_directory = tmp_path / "output"
    run_shell(cluster, version, output_directory, "mkdir events; echo 1 > events/first")
    cluster.run_pinch("save", output_directory, version.dataset_name)
    for script in ("rm -r events", "mkdir events; echo 2 > events/second"):
        run_shell(cluster, version, output_directory, script)
    cluster.run_pinch("save", output_directory, version.dataset_name, "--overwrite")
    assert read_results(cluster, version) == {"events/second": 2}


def test_recreated_array_replaces_its_saved_chunks(cluster, tmp_path, version):
    output_directory = tmp_path / "output"
    run_shell(cluster, version, output_directory, "mkdir z; echo 1 | tee z/.zarray z/0 z/1")
    cluster.run_pinch("save", output_directory, version.dataset_name)
    run_shell(cluster, version, output_directory, "rm -r z; mkdir z; echo 2 | tee z/.zarray z/0")
    assert_refused(cluster, "pass --overwrite", output_directory, version.dataset_name)
    result = cluster.run_pinch("save", output_directory, version.dataset_name, "--overwrite", check=False)
    assert result.returncode == 0, result.stderr
    assert read_results(cluster, version) == {"z/.zarray": 2, "z/0": 2}


def test_recreated_array_is_refused_if_another_task_has_saved_its_deleted_chunk(cluster, tmp_path, version):
    output_directory, script = tmp_path / "output", "mkdir z; echo 1 | tee z/.zarray z/0 z/1"
    run_shell(cluster, version, output_directory, script)
    save_script(cluster, version, tmp_path / "other", script)
    run_shell(cluster, version, output_directory, "rm -r z; mkdir z; echo 2 | tee z/.zarray z/0")
    assert_refused(cluster, "z/1 would become a part", output_directory, version.dataset_name, "--overwrite")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="deleted_paths records no change of type")
@pytest.mark.parametrize("paths", [("result", "result/part"), ("result/part", "result")])
def test_saved_result_is_replaced_with_another_type(cluster, tmp_path, version, paths):
    output_directory = tmp_path / "output"
    for path in paths:
        script = f"rm -rf result; mkdir -p $(dirname {path}); echo 1 > {path}"
        run_shell(cluster, version, output_directory, script)
        run_shell(cluster, version, output_directory, "echo 1 > log")
        result = cluster.run_pinch("save", output_directory, version.dataset_name, "--overwrite", check=False)
    assert result.returncode == 0, result.stderr
    assert read_results(cluster, version) == {paths[-1]: 1, "log": 1}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no marker or mtime identifies the saved file")
def test_rewritten_and_deleted_result_is_removed_after_a_save_without_a_marker(cluster, tmp_path, version):
    output_directory = tmp_path / "output"
    run_shell(cluster, version, output_directory, "echo 1 > model")
    cluster.run_pinch("save", output_directory, version.dataset_name)
    next(output_directory.glob(".pinch-overlay/saved-*")).unlink()  # As after a save of an earlier release.
    for script in ("echo 2 > model", "rm model; echo 1 > result"):
        run_shell(cluster, version, output_directory, script)
    cluster.run_pinch("save", output_directory, version.dataset_name, "--overwrite")
    assert read_results(cluster, version) == {"result": 1}
