"""A `pinch` command inside a run uses the run's versions. Outside, it says which version it has chosen."""

import shlex
import sys

import pytest

from tests.support.cluster import PINCH_COMMAND, create_dataset_name
from tests.support.runs import run_script
from tests.support.trees import create_random_bytes, write_tree

PINCH = shlex.join(PINCH_COMMAND)
OUTSIDE = f"env -u PINCH_AGENT -u PINCH_VERSION {PINCH}"


@pytest.fixture
def name(cluster):
    """A dataset whose versions 1 and 2 have the tags `old` and `new`."""
    name = cluster.publish_files({"gain": b"1\n", "only-1": b""}).dataset_name
    cluster.run_pinch("tag", name, "old")
    cluster.publish_files({"gain": b"2\n", "only-2": b""}, name)
    cluster.run_pinch("tag", name, "new")
    return name


def run_shell(cluster, reference, script, directory, *options):
    return cluster.run_pinch("run", reference, *options, "sh", "-c", script, cwd=directory, check=False)


def test_commands_use_the_pinned_version(cluster, name, tmp_path):
    script = f"""
        set -e
        {OUTSIDE} tag {name}@2 old --force > /dev/null
        {PINCH} cat {name}/gain
        {PINCH} cat {name}@latest/gain
        {PINCH} cat {name}@old/gain
        {PINCH} ls {name} | tail -n 1
        {PINCH} export {name} copy --processes 1; cat copy/gain
        {PINCH} verify {name} copy --processes 1
        {PINCH} diff {name}@1 {name} --exit-code
        {PINCH} run {name} sh -c 'cat $PINCH_DATA/gain'
        {PINCH} tag {name} used
        mkfifo ready; {PINCH} mount {name} data > ready & head -n 1 ready; kill $!; wait $!
        PINCH_AGENT=absent {PINCH} cat {name}/gain
        {OUTSIDE} cat {name}@latest/gain
    """
    result = run_shell(cluster, f"{name}@old", script, tmp_path)
    assert result.returncode == 0, result.stderr
    assert result.stdout.split() == ["1", "1", "1", "only-1", "1", "1", f"{name}@1", f"{name}@1", "1", "2"]


@pytest.mark.parametrize(
    ("command", "expected_status"),
    [
        ("{pinch} cat {name}@2/gain", 69),
        ("{pinch} ls {name}@new", 69),
        ("{pinch} export {name}@2 copy", 69),
        ("{pinch} diff {name} {name}@2", 69),
        ("{pinch} run {name}@new true", 69),
        ("{pinch} mount {name}@2 data", 69),
        ("{pinch} plan {name}@2 true", 0),  # It reads no data.
        (
            "PINCH_AGENT=absent {pinch} cat {name}@2/gain",
            0,
        ),  # Like a submitted job, it is no part of the run.
    ],
)
def test_another_version_is_an_error(cluster, name, tmp_path, command, expected_status):
    """A refused read fails the run, even if the analysis ignores it."""
    result = run_shell(cluster, f"{name}@1", f"{command.format(pinch=PINCH, name=name)}; echo $?", tmp_path)
    assert (result.returncode, result.stdout) == (expected_status, "2\n")
    assert f"this run has pinned {name}@1" in result.stderr


def test_nested_run_and_other_datasets_keep_their_versions(cluster, name, tmp_path):
    other = cluster.publish_files({"gain": b"a\n"}).dataset_name
    write_tree(tmp_path / "source", {"gain": b"b\n"})
    handle = f"""{sys.executable} -c "import pinch; print(pinch.open('{name}').version)" """
    script = f"""
        {PINCH} cat {other}/gain
        {PINCH} publish source {other} --processes 1
        {PINCH} run {other} sh -c 'cat $PINCH_DATA/gain; {PINCH} cat {name}/gain'
        {PINCH} run {other} {handle}
    """
    result = run_shell(cluster, f"{name}@1", script, tmp_path)
    assert result.stdout.split() == ["a", f"{other}@2", "a", "1", f"{name}@1"], result.stderr


def test_dataset_of_the_same_name_in_another_cluster_is_not_pinned(cluster, create_cluster, name, tmp_path):
    other_cluster = create_cluster(2)
    other_cluster.publish_files({"gain": b"other\n"}, name)
    script = f"PINCH_CONFIG={other_cluster.config_file} {PINCH} cat {name}@latest/gain"
    assert run_shell(cluster, name, script, tmp_path).stdout == "other\n"


@pytest.mark.parametrize(
    "arguments",
    ["cat {}/gain", "ls {}", "export {} copy --processes 1", "verify {} --processes 1", "diff {0} {0}"],
)
def test_command_outside_a_run_says_which_version_it_has_chosen(cluster, name, tmp_path, arguments):
    for index, (suffix, number) in enumerate([("@1", 1), ("@old", 1), ("@latest", 2), ("", 2)]):
        (directory := tmp_path / str(index)).mkdir()
        result = cluster.run_pinch(*arguments.format(name + suffix).split(), cwd=directory, check=False)
        if arguments.startswith("cat") and not suffix:
            assert (result.returncode, result.stdout) == (2, "") and f"{name}@latest/gain" in result.stderr
        else:
            assert result.returncode == 0, result.stderr
            assert (f"{name}{suffix} is {name}@{number}\n" in result.stderr) == (suffix != "@1")


@pytest.mark.parametrize("command", ["cat", "ls"])
def test_url_argument_needs_a_number_even_inside_a_run(cluster, name, tmp_path, command):
    script = f"for v in '' @old @latest @1; do {PINCH} {command} pinch://{name}$v/gain >&2; echo $?; done"
    result = run_shell(cluster, f"{name}@1", script, tmp_path, "--no-mount")
    assert result.stdout.split() == ["2", "2", "2", "0"]
    assert result.stderr.count(f"write pinch://{name}@NUMBER/gain") == 3


@pytest.mark.parametrize("first_reader", ["main", "worker"])
def test_command_of_a_script_without_a_launcher_is_outside_a_run(cluster, name, tmp_path, first_reader):
    """It needs nothing from its parent, so no result depends on which process has opened the dataset."""
    code = f"""
        import multiprocessing, subprocess, pinch
        with multiprocessing.get_context("fork").Pool(1) as pool:
            code = "import pinch; pinch.open('{name}@1')"
            exec(code) if {first_reader == "main"} else pool.apply(exec, [code])
            command = {[*PINCH_COMMAND, "cat"]}
            for suffix in ("", "@1", "@latest"):
                print(subprocess.run([*command, f"{name}{{suffix}}/gain"]).returncode, flush=True)
    """
    assert run_script(cluster, code, tmp_path).stdout.split() == ["2", "1", "0", "2", "0"]


@pytest.fixture(scope="module")
def lost_version(cluster):
    version = cluster.publish_files({"data": create_random_bytes(100_000, 1)})
    for paths in cluster.find_chunk_files(version.dataset_id).values():
        for path in paths:
            if path.stat().st_size >= 100_000:
                path.unlink()
    return version.label


@pytest.mark.parametrize(
    "arguments",
    ["cat {}/data", "export {} copy --timeout 1 --processes 1", "run {} --stall-timeout 1 cat {{data}}/data"],
)
def test_swallowed_failure_of_a_command_fails_the_run(cluster, lost_version, tmp_path, arguments):
    (tmp_path / "analysis.sh").write_text(f"{PINCH} {arguments.format(lost_version)} | wc -c")
    result = run_shell(cluster, lost_version, "sh analysis.sh", tmp_path, "--stall-timeout", "1")
    assert (result.returncode, result.stdout) == (69, "0\n")
    assert "digest" in result.stderr.rpartition("the run failed")[2]


def test_failed_run_publishes_nothing(cluster, lost_version, tmp_path):
    name = create_dataset_name()
    script = f"mkdir result; cat $PINCH_DATA/data > result/copy; {PINCH} publish result {name}; echo $?"
    result = run_shell(cluster, lost_version, script, tmp_path, "--stall-timeout", "1")
    assert (result.returncode, result.stdout) == (69, "69\n")
    assert cluster.run_pinch("versions", name, check=False).returncode == 2
