"""Whichever command changes a study's version, its files decide what is stale and what is a conflict."""

import random
import shutil
import subprocess

import pytest

from tests.support.saves import INTERLEAVED_COMMAND, REPOSITORY, run_successfully
from tests.support.studies import Study, format_pinch_command
from tests.support.trees import write_tree

TASK_NAMES = ("a", "group/b")
FILE_NAMES = ("x", "y")
COMMANDS = ("append", "publish", "save")


@pytest.fixture(scope="module")
def version(cluster):
    return cluster.publish_files({"input": b"1"})


@pytest.fixture
def study(cluster, version, tmp_path):
    return Study(cluster, version, tmp_path)


def change_file(study, command, path, text):
    """Write or, if `text` is None, remove `path` in the latest version."""
    shutil.rmtree(directory := study.directory / "change", ignore_errors=True)
    if command == "save":
        script = f"rm {path}" if text is None else f"rm -f {path}; put {text} {path}"
        run_successfully(study.cluster, study.cluster.list_versions(study.name)[-1], directory, script)
        study.run_pinch("save", directory, study.name, path)
    elif command == "append" and text is None:
        study.run_pinch("publish", study.name, "--base", study.name, "--remove", path)
    else:
        if command == "publish":
            study.run_pinch("export", study.name, directory)
        if text is None:
            (directory / path).unlink()
        else:
            write_tree(directory, {path: f"{text}\n".encode()})
        options = ["--allow-removal"] if command == "publish" else ["--base", study.name, "--overwrite"]
        study.run_pinch("publish", directory, study.name, *options)


def list_stale_tasks(study):
    return study.list_tasks("--stale-on", study.version.label)


@pytest.mark.parametrize("command", COMMANDS)
@pytest.mark.parametrize("text", [None, "other"], ids=["removed", "replaced"])
def test_changed_result_is_stale_until_its_files_return(study, command, text):
    study.run_task("a", "put 1 x y")
    study.commit_results("--expect", 1)
    change_file(study, command, "a/x", text)
    assert list_stale_tasks(study) == ["a"]
    study.run_task("b")
    study.assert_commit_refused("lacks the committed results of a,", "--expect", 1)
    change_file(study, command, "a/x", "1")
    assert list_stale_tasks(study) == []
    study.commit_results("--expect", 1)


@pytest.mark.parametrize("command", COMMANDS)
def test_commit_does_not_undo_a_deletion(study, command):
    study.run_task("a", "put 1 x y")
    study.commit_results("--expect", 1)
    change_file(study, "save", "a/x", "edited")
    change_file(study, command, "a/x", None)
    study.run_task("a", "put 1 x y")
    study.assert_commit_refused("conflict at 'a/x'", "--expect", 1)


def test_restored_file_of_an_earlier_attempt_is_a_change(study, cluster, tmp_path):
    study.run_task("a", "put 1 x")
    study.commit_results("--expect", 1)
    run_successfully(cluster, cluster.list_versions(study.name)[0], tmp_path / "run", "put 1 other")
    study.run_task("a", "put 2 x")
    study.commit_results("--expect", 1)
    study.run_pinch("save", tmp_path / "run", study.name, "a", "other", "--replace")
    assert list_stale_tasks(study) == ["a"]
    study.run_task("a", "put 2 x")
    study.assert_commit_refused("conflict at 'a/x'", "--expect", 1)


def test_removed_task_does_not_return_below_a_new_one(study):
    study.run_task("a/b", "put 1 x")
    study.commit_results("--expect", 1)
    study.call_command("discard")
    study.run_pinch("publish", study.name, "--base", study.name, "--remove", "a")
    for task in ("a", "c"):
        study.run_task(task, "put 1 b/x")
        study.commit_results("--expect", 1)
    assert study.get_provenance("/a/b/x")["task"] == "a"


@pytest.mark.parametrize("is_killed", [True, False], ids=["killed", "concurrent"])
def test_publish_takes_provenance_from_the_latest_version(study, tmp_path, is_killed):
    study.run_task("a", "put 1 x")
    study.run_pinch("export", study.commit_results("--expect", 1), copy := tmp_path / "copy")
    write_tree(copy, {"README": b"notes"})
    study.run_task("a", "put 1 x")
    commit = format_pinch_command("study", "commit", study.name, "--expect", "1")
    interruption = f"{commit}; kill -KILL $PPID" if is_killed else commit
    words = [*INTERLEAVED_COMMAND, "waiting for other publishes", interruption, "publish", copy, study.name]
    result = subprocess.run(words, env=study.environment, cwd=REPOSITORY, capture_output=True, text=True)
    assert result.returncode == (-9 if is_killed else 0), result.stderr
    assert study.run_pinch("publish", copy, study.name).stdout == f"{study.name}@3\n"
    assert study.get_provenance("@3/a/x")["attempt"] == 2
    assert list_stale_tasks(study) == []


@pytest.mark.parametrize("seed", range(3))
def test_random_changes_and_commits_agree_with_plain_directories(study, seed):
    generator = random.Random(seed)
    files, results = {}, {}  # The latest version's texts by path, and each task's committed ones.

    def list_absent_tasks():
        return sorted(task for task, result in results.items() if not result.items() <= files.items())

    for step in range(9):
        task = TASK_NAMES[step] if step < len(TASK_NAMES) else generator.choice(TASK_NAMES)
        if task in results and generator.random() < 0.7:
            path = f"{task}/{generator.choice(FILE_NAMES)}"
            text = generator.choice([item for item in ("1", "2", None) if item != files.get(path)])
            change_file(study, generator.choice(COMMANDS), path, text)
            files = {key: item for key, item in (files | {path: text}).items() if item}
        else:
            texts = {name: generator.choice("12") for name in FILE_NAMES[: generator.randint(1, 2)]}
            study.run_task(task, "; ".join(f"put {text} {name}" for name, text in texts.items()))
            result, origin = {f"{task}/{name}": text for name, text in texts.items()}, results.pop(task, {})
            paths = [f"{task}/{name}" for name in FILE_NAMES]
            options = ["--expect", 1]
            if list_absent_tasks():
                study.assert_commit_refused("lacks the committed results", *options)
                options.append("--partial")
            if any(origin.get(path) != files.get(path) != result.get(path) for path in paths):
                study.assert_commit_refused("conflict at", *options)
                options.append("--replace")
            study.commit_results(*options)
            files = {path: text for path, text in files.items() if path not in paths} | result
            results[task] = result
        assert study.read_files() == {path: f"{text}\n".encode() for path, text in files.items()}
        assert list_stale_tasks(study) == list_absent_tasks()
