"""A placeholder's value means its directory in any quoting, or the run is refused."""

import os
import subprocess
import sys

import pytest

from tests.support.cluster import create_dataset_name

SPECIAL_NAMES = ["thesis 2027", "Bob's", 'a"b', "$(touch x)", "a;b&c", "[a]*", "a\\n\tb\nc", "a\udcff"]
SCRIPT = """
    cat {data}/input > {results}/plain; cat "{data}/input" > "{results}/double"
    cat '{data}/input' > '{results}/single'; eval "cat {data}/input > {results}/nested"
    "$0" -c 'import shutil; shutil.copy("{data}/input", "{results}/python")'
    cp $1/input $2/argument; mkdir {results}/tmp; rm -rf {results}/tmp
    test {results} -ef "$PINCH_RESULTS"; test -n "$(find {data} -name input)"
"""
RESULT_NAMES = ["argument", "double", "nested", "plain", "python", "single"]


@pytest.fixture(scope="module")
def version(cluster):
    return cluster.publish_files({"input": b"1\n"})


def run_script(cluster, version, options, **arguments):
    command = ["sh", "-ec", SCRIPT, sys.executable, "{data}", "{results}"]
    return cluster.run_pinch("run", version.label, *options, "--", *command, **arguments)


def list_results(directory):
    return sorted(path.name for path in directory.glob("[a-z]*") if path.read_text() == "1\n")


@pytest.mark.parametrize("name", SPECIAL_NAMES, ids=map(ascii, SPECIAL_NAMES))
def test_working_directory_may_have_any_name(cluster, version, tmp_path, name):
    (directory := tmp_path / name / "project").mkdir(parents=True)
    run_script(cluster, version, ["--results-directory", "results", "--mount-path", "data"], cwd=directory)
    assert list_results(directory / "results") == RESULT_NAMES
    assert (os.listdir(tmp_path), os.listdir(directory)) == ([name], ["results"])


def test_default_directories_may_have_spaces(cluster, version, tmp_path):
    variables = {"XDG_STATE_HOME": f"{tmp_path}/my state", "PINCH_MOUNT_ROOT": f"{tmp_path}/my mounts"}
    run_script(cluster, version, [], environment=cluster.environment | variables, cwd=tmp_path)
    [directory] = (tmp_path / "my state/pinch/results").iterdir()
    assert list_results(directory) == RESULT_NAMES
    assert sorted(os.listdir(tmp_path)) == ["my mounts", "my state"]
    for link in os.scandir(f"/tmp/pinch-links-{os.geteuid()}"):
        if os.readlink(link).startswith(f"{tmp_path}/"):
            os.unlink(link)


@pytest.mark.parametrize(
    ("option", "variable", "script"),
    [
        ("--results-directory", "PINCH_RESULTS", "echo 1 > {results}/x"),
        ("--mount-path", "PINCH_DATA", "{data}/program"),
    ],
)
def test_own_name_with_a_space_is_refused_in_program_text(
    cluster, version, tmp_path, option, variable, script
):
    run = ["run", version.label, option, "my files", "--"]
    result = cluster.run_pinch(*run, "sh", "-c", script, cwd=tmp_path, check=False)
    assert result.returncode == 2 and f'"${variable}"' in result.stderr
    assert not (tmp_path / "my").exists()
    cluster.run_pinch(*run, "cp", "{data}/input", "--target-directory={results}", cwd=tmp_path)
    assert (
        "my files/*.csv"
        in cluster.run_pinch(
            *run[:3], "a/my files", "echo", "{data}/*.csv", "{results}/*.csv", cwd=tmp_path
        ).stdout
    )


def test_joined_arguments_split_a_typed_name_like_a_local_path(cluster, version, tmp_path):
    command = ["sh", "-c", "eval \"printf '[%s]' $*\"", "-"]
    run = ["run", version.label, "--results-directory", directory := tmp_path / "my files"]
    expected = subprocess.check_output([*command, directory], text=True)
    assert (
        cluster.run_pinch(*run, "--", *command, "{results}").stdout == expected == f"[{tmp_path}/my][files]"
    )


def test_file_that_names_a_placeholder_s_symlink_is_refused(cluster, version, tmp_path):
    """Other users and machines lack that symlink."""
    (directory := tmp_path / "my project").mkdir()
    code = """import h5py
with h5py.File("{data}/source.h5", "w") as source, h5py.File("{data}/links/main.h5", "w") as main:
    source["rows"], main["rows"] = 1, h5py.ExternalLink("{data}/source.h5", "rows")"""
    run = ["run", version.label, "--mount-path", "data", "--output-directory", "output", "--", "sh", "-c"]
    cluster.run_pinch(*run, 'mkdir {data}/links; "$0" -c "$1"', sys.executable, code, cwd=directory)
    for command in (
        ["save", "output", version.dataset_name, "."],
        ["publish", "output", create_dataset_name()],
    ):
        result = cluster.run_pinch(*command, cwd=directory, check=False)
        assert result.returncode == 2 and "external link" in result.stderr
