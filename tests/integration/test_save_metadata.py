"""After a save or a commit, modes and modification times are those that the run left, as on a local copy."""

import os
import random
import subprocess

import pytest

from tests.support.saves import SHELL_FUNCTIONS, assert_refused, run_shell, run_successfully
from tests.support.studies import Study
from tests.support.trees import create_random_bytes, write_tree

FILES = dict.fromkeys(["a/x", "a/d/x", "a/d/y", "b/x", "b/e/x", "x"], b"0\n")
DIRECTORIES = ["a", "a/d", "b", "b/e", "new", "new/d"]
COMMAND_TEMPLATES = [
    "put {1} {0}/x",
    "put {1} {0}/new-{1}",
    "put {1} {0}/temporary; mv {0}/temporary {0}/x",
    "rm -rf {0}; put {1} {0}/x",
    "rm -f {0}/x",
    "mkdir -p {0}; touch {0}/x",
    "[ ! -f {0}/x ] || chmod 750 {0}/x",
    "mkdir -p {0}; touch {0}",
    "mkdir -p {0}; touch -d @{1} {0}",
    "mkdir -p {0}; ln -sfT absent {0}/link",
    "mkdir -p {0}; mkdir -m 555 {0}/protected-{1}",
    "mkdir -p {0}/shared-{1}; chmod 3775 {0}/shared-{1}",
    "put {1} {0}/program-{1}; chmod 2355 {0}/program-{1}",
]
LIST_ENTRIES = "find . -printf '%p %M %T@\\n'"


def parse_listing(text):
    """Return the mode and the mtime by path."""
    return {path: (mode, mtime) for path, mode, mtime in map(str.split, text.splitlines())}


def list_entries(cluster, version, directory, script="true", in_results=False):
    result = run_shell(cluster, version, directory, f"{script}; {LIST_ENTRIES}", in_results)
    assert result.returncode == 0, result.stderr
    return parse_listing(result.stdout)


def list_local_entries(directory, script="true"):
    command = ["sh", "-ec", f"{SHELL_FUNCTIONS}; {script}; {LIST_ENTRIES}"]
    return parse_listing(subprocess.check_output(command, cwd=directory, text=True))


def compare_listings(old, new):
    """Return each path's mode, and whether its mtime has changed."""
    return {path: (mode, path not in old or old[path][1] != mtime) for path, (mode, mtime) in new.items()}


def generate_script(generator, count):
    return "; ".join(
        generator.choice(COMMAND_TEMPLATES).format(generator.choice(DIRECTORIES), generator.randrange(10**9))
        for _ in range(count)
    )


@pytest.mark.parametrize("seed", range(3))
def test_successive_saves_have_the_times_and_modes_of_a_local_copy(cluster, tmp_path, seed):
    generator, source = random.Random(seed), write_tree(tmp_path / "source", FILES)
    subprocess.run(["find", source, "-exec", "touch", "-d", "@1", "{}", "+"], check=True)
    version, old_local = cluster.publish_directory(source), list_local_entries(source)
    old = old_local
    for index in range(3):
        directory, script = tmp_path / str(index), generate_script(generator, 5)
        expected, local = (
            list_entries(cluster, version, directory, script),
            list_local_entries(source, script),
        )
        assert compare_listings(old, expected) == compare_listings(old_local, local), script
        if index == 0:
            assert list_entries(cluster, version, directory) == expected, script  # A continued output.
        cluster.run_pinch("save", directory, version.dataset_name, ".")
        version = cluster.list_versions(version.dataset_name)[-1]
        assert list_entries(cluster, version, tmp_path / "unused") == expected, script
        old, old_local = expected, local


@pytest.mark.parametrize(
    ("script", "path"),
    [
        ("put 1 a/d/temporary; mv a/d/temporary a/d/x", "a/d/x"),
        ("put 1 new/d/x", "new/d/x"),
        ("touch a/d", "a"),
    ],
)
def test_directories_above_and_in_a_path_get_the_times_of_the_run(cluster, tmp_path, script, path):
    version = cluster.publish_files(FILES)
    expected = list_entries(cluster, version, tmp_path / "output", script)
    for _ in range(2):
        cluster.run_pinch("save", tmp_path / "output", version.dataset_name, path)
    [_, saved] = cluster.list_versions(version.dataset_name)
    assert list_entries(cluster, saved, tmp_path / "unused") == expected


def test_tasks_that_share_an_array_never_lower_its_time_and_repeat_no_version(cluster, tmp_path):
    version, times = cluster.publish_files(FILES), []
    name = version.dataset_name
    for index in "01":
        run_successfully(cluster, version, tmp_path / index, f"put 1 a/zarr.json a/d/{index}")
    for index in "1010":
        cluster.run_pinch("save", tmp_path / index, name, "a/zarr.json", f"a/d/{index}")
    for saved in cluster.list_versions(name):
        times.append(float(list_entries(cluster, saved, tmp_path / "unused")["./a/d"][1]))
    assert len(times) == 3 and times[0] < times[1] < times[2]


@pytest.mark.parametrize("is_task", [False, True])
def test_replaced_results_have_the_times_and_modes_of_their_run(cluster, tmp_path, is_task):
    study = Study(cluster, version := cluster.publish_files(FILES), tmp_path)
    script = generate_script(random.Random(0), 12)  # The same names each time.
    for index in range(2):
        if is_task:
            expected = parse_listing(study.run_task("task", f"{script}; {LIST_ENTRIES}").stdout)
            study.commit_results("--expect", "1")
        else:
            expected = list_entries(cluster, version, tmp_path / str(index), script, in_results=True)
            cluster.run_pinch("save", tmp_path / str(index), study.name, "--into", "task", "--replace")
        actual = list_entries(cluster, cluster.list_versions(study.name)[-1], tmp_path / "unused", "cd task")
        assert actual.pop(".")[1] == expected.pop(".")[1]  # The directory's own mode is no result.
        assert actual == expected


@pytest.mark.parametrize("script", ["touch raw.bin", "chmod 444 raw.bin"])
def test_changed_attribute_of_an_inherited_file_is_saved_without_its_data(cluster, tmp_path, script):
    version = cluster.publish_files(files := {"raw.bin": create_random_bytes(100_000, 0), "other": b"1"})
    name, expected = version.dataset_name, list_entries(cluster, version, tmp_path / "output", script)
    assert_refused(cluster, "not a result", tmp_path / "output", f"{name}-other", "raw.bin")
    for _ in range(2):
        cluster.run_pinch("save", tmp_path / "output", name, "raw.bin")
    [_, saved] = cluster.list_versions(name)
    assert list_entries(cluster, saved, tmp_path / "unused") == expected and cluster.read_files(name) == files
    cluster.publish_files(files | {"raw.bin": b"2"}, name)
    assert_refused(cluster, "conflict at 'raw.bin'", tmp_path / "output", name, "raw.bin")
    cluster.run_pinch("save", tmp_path / "output", name, "raw.bin", "--replace")
    assert cluster.read_files(name) == files


@pytest.mark.parametrize("path", ["", "output", "output/new"])
def test_published_output_directory_has_the_modes_of_its_run(cluster, tmp_path, path):
    (tmp_path / "parent").mkdir()
    script = "put 1 new/a new/d/b; chmod 200 new/a; chmod 555 new/d; cd new"
    expected = list_entries(cluster, cluster.publish_files(FILES), tmp_path / "parent/output", script)
    os.unlink(tmp_path / "parent/output.json")
    version = cluster.publish_directory(tmp_path / "parent" / path)
    actual = list_entries(
        cluster, version, tmp_path / "unused", f"cd {os.path.relpath('output/new', path or '.')}"
    )
    assert [actual[path][0] for path in expected] == [mode for mode, _ in expected.values()]


def test_appended_output_directory_renews_the_directories_that_its_run_has_changed(cluster, tmp_path):
    name = (version := cluster.publish_files(FILES)).dataset_name
    old = list_entries(cluster, version, tmp_path / "unused")
    expected = list_entries(cluster, version, tmp_path / "output", "put 1 a/d/new; mv a/d/new a/d/x")
    cluster.run_pinch("publish", tmp_path / "output", name, "--base", name, "--overwrite")
    actual = list_entries(cluster, cluster.list_versions(name)[-1], tmp_path / "unused")
    assert compare_listings(old, actual) == compare_listings(old, expected)
