"""`pinch publish --base` of an output directory keeps no file that its run has deleted, unless told to."""

import pytest

from tests.support.saves import run_successfully

FILES = {"array/0": b"0\n", "array/1": b"0\n", "raw": b"0\n"}


@pytest.mark.parametrize(
    ("script", "option"),
    [
        ("rm array/1", "--remove=array/1"),
        ("rm array/1", "--exclude=./array/1"),
        ("rm -r array; mkdir array", "--remove=array"),
        ("rm -r array; mkdir array", "--exclude=.pinch-overlay"),
    ],
)
@pytest.mark.parametrize("part", ["", "array"])
def test_append_of_an_output_directory_does_not_drop_its_deletions(cluster, tmp_path, script, part, option):
    version, output_directory = cluster.publish_files(FILES), tmp_path / "output"
    name = version.dataset_name
    run_successfully(cluster, version, output_directory, f"{script}; echo 1 > array/0")
    arguments = [output_directory / part, name, "--base", name, "--overwrite", *["--into", part] * bool(part)]
    result = cluster.run_pinch("publish", *arguments, check=False)
    assert result.returncode == 2 and f"--remove {script.partition(';')[0].split()[-1]} " in result.stderr, (
        result.stderr
    )
    cluster.run_pinch("publish", *arguments, option)
    expected_files = FILES | {"array/0": b"1\n"}
    if option.startswith("--remove"):
        del expected_files["array/1"]
    assert cluster.read_files(name) == expected_files


def test_append_of_an_output_directory_ignores_deletions_elsewhere(cluster, tmp_path):
    version, output_directory = cluster.publish_files(FILES), tmp_path / "output"
    name, other_name = version.dataset_name, cluster.publish_files(FILES).dataset_name
    run_successfully(
        cluster, version, output_directory, "rm array/1; mv raw moved; mkdir new; echo 1 > new/a"
    )
    cluster.run_pinch("publish", output_directory / "new", name, "--base", name, "--into", "new")
    cluster.run_pinch("publish", output_directory, name, "--base", name, "--into", "other", "--exclude=moved")
    cluster.run_pinch("publish", output_directory, other_name, "--base", other_name, "--exclude=moved")
    cluster.run_pinch("publish", name, "--base", name, "--remove=array/1")
    cluster.run_pinch("publish", output_directory, name, "--base", name, "--exclude=moved")
    assert cluster.read_files(name).keys() == {"array/0", "raw", "new/a", "other/new/a"}


def test_append_keeps_a_file_whose_rewrite_was_discarded(cluster, tmp_path):
    version, output_directory = cluster.publish_files(FILES), tmp_path / "output"
    run_successfully(cluster, version, output_directory, "echo 1 | tee raw result")
    (output_directory / "raw").unlink()
    cluster.run_pinch("publish", output_directory, version.dataset_name, "--base", version.dataset_name)
    assert cluster.read_files(version.dataset_name) == FILES | {"result": b"1\n"}
