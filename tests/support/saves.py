"""Runs and saves, and a model of `pinch save` that works on local directories."""

import contextlib
import fnmatch
import os
import shutil
import stat
import subprocess
import sys
from pathlib import Path, PurePosixPath
from typing import NamedTuple

from hypothesis import strategies

from pinch.common.errors import NotFoundError
from pinch.model.symlinks import resolve_path
from tests.support.cluster import create_dataset_name
from tests.support.exports import export_version
from tests.support.trees import create_random_bytes, write_tree

INTERLEAVED_COMMAND = [sys.executable, "-m", "tests.support.interleaved_command"]
REPOSITORY = Path(__file__).parents[2]
PUBLISH_STEPS = ["uploading", "saving the manifest", "confirming replicas", "committing", "printing"]
DIRECTORY = (stat.S_IFDIR | 0o755, None)
SHELL_FUNCTIONS = (
    'umask 022; put() { v=$1; shift; for p; do mkdir -p "$(dirname "$p")"; echo $v > "$p"; done; }'
)


def run_shell(cluster, version, directory, script, in_results=False):
    """Run `script` in {data} or {results}, which `directory` receives. The report is `directory`.json.

    In the script, `put TEXT PATH...` writes files and creates their directories.
    """
    option, variable = ("--results-directory", "RESULTS") if in_results else ("--output-directory", "DATA")
    command = ["sh", "-ec", f"{SHELL_FUNCTIONS}; cd $PINCH_{variable}; {script}"]
    options = [option, directory, "--report", f"{directory}.json", "--max-fetch", "100%"]
    return cluster.run_pinch("run", version.label, *options, "--", *command, check=False)


def run_successfully(cluster, version, directory, script, in_results=False):
    result = run_shell(cluster, version, directory, script, in_results)
    assert result.returncode == 0, result.stderr
    return directory


def assert_refused(cluster, message, *arguments):
    result = cluster.run_pinch("save", *arguments, check=False)
    assert result.returncode == 2 and message in result.stderr, result.stderr
    return result.stderr


def save_interleaved(cluster, step, command, *arguments):
    words = [*INTERLEAVED_COMMAND, step, command, "save", *map(str, arguments)]
    return subprocess.run(words, env=cluster.environment, cwd=REPOSITORY, capture_output=True, text=True)


def read_tree(directory):
    """Return the mode and the content, by path."""
    tree = {}
    for parent, directory_names, file_names in os.walk(directory):
        for path in (Path(parent, name) for name in directory_names + file_names):
            mode = path.lstat().st_mode
            content = (
                os.readlink(path) if stat.S_ISLNK(mode) else path.read_bytes() if path.is_file() else None
            )
            tree[str(path.relative_to(directory))] = mode, content
    return tree


def list_parents(path):
    return [str(parent) for parent in PurePosixPath(path).parents][:-1]


class Run(NamedTuple):
    """A task's first run reads the version `number`, or the latest if there are fewer."""

    task: str
    script: str
    number: int = 1
    in_results: bool = False
    exit_status: int = 0


class Save(NamedTuple):
    task: str
    paths: str  # Separated by spaces. For {results}, the directory.
    replaces: bool = False
    exclusion: str = ""  # A glob for names.
    is_other_dataset: bool = False  # Only for {results}.
    kill_step: str = ""  # A first attempt is killed there.
    refusal: str | None = None  # What a scenario expects of the model: a part of the error, or "" for none.


class Edit(NamedTuple):
    """A script that the user runs in a task's directory."""

    task: str
    script: str


class Delete(NamedTuple):
    number: int


class Task(NamedTuple):
    number: int
    in_results: bool
    exit_status: int


def resolve_content(tree, path):
    """Return the bytes of the file that `path` leads to, the path of a directory, or None."""

    def read_link(link_path):
        mode, content = tree.get(link_path.decode(), DIRECTORY)
        return content.encode() if stat.S_ISLNK(mode) else None

    with contextlib.suppress(OSError, KeyError):
        mode, content = tree[target := resolve_path(path.encode(), read_link).decode()]
        return target if stat.S_ISDIR(mode) else content
    return None


def predict_save(origin, view, latest, step, paths, root_depth=0):
    """Return the next version's tree, or a part of the error. Exclusions apply below `root_depth` names."""

    def is_excluded(path):
        return any(fnmatch.fnmatchcase(name, step.exclusion) for name in path.split("/")[root_depth:])

    def is_named(path):
        return any(
            pattern == "."
            or (
                path.count("/") >= pattern.count("/")
                and all(map(fnmatch.fnmatchcase, path.split("/"), pattern.split("/")))
            )
            for pattern in paths
        )

    def select(tree):
        return {path: value for path, value in tree.items() if is_named(path) and not is_excluded(path)}

    result = select(view)
    new_parents = {parent for path in result for parent in list_parents(path)} - origin.keys()
    for path in {*origin, *view} - new_parents:
        if origin.get(path) != view.get(path) and not (is_named(path) or is_excluded(path)):
            return "outside every PATH"
    for path in select(origin | latest):
        if origin.get(path) != latest.get(path) != view.get(path) and not step.replaces:
            return "conflict at"
    expected = {path: latest[path] for path in latest.keys() - select(latest).keys()} | result
    for path in result:
        if (content := resolve_content(view, path)) is not None and content != resolve_content(
            expected, path
        ):
            return "it is a symlink to"
    for parent in {parent for path in expected for parent in list_parents(path)}:
        if not stat.S_ISDIR(expected.setdefault(parent, latest.get(parent) or view[parent])[0]):
            return "would be no directory"
    return expected


class SaveModel:
    """Applies each step to the cluster and to local directories, and compares them after each save."""

    def __init__(self, cluster, directory, files):
        self.cluster, self.directory = cluster, directory
        source = write_tree(directory / "version-1", files)
        self.versions = [cluster.publish_directory(source)]
        self.names = {False: self.versions[0].dataset_name, True: create_dataset_name()}
        self.latest_trees = {False: read_tree(source), True: {}}
        self.tasks = {}

    def apply_steps(self, steps):
        for step in steps:
            {Run: self.run_task, Save: self.save_task, Edit: self.edit_task, Delete: self.delete_version}[
                type(step)
            ](step)

    def delete_version(self, step):
        self.cluster.run_pinch("delete", self.versions[step.number - 1].label)

    def edit_task(self, step):
        subprocess.run(["sh", "-ec", step.script], cwd=self.directory / step.task, check=True)

    def run_task(self, step):
        local_directory = self.directory / f"{step.task}-local"
        task = self.tasks.get(step.task) or Task(min(step.number, len(self.versions)), step.in_results, 0)
        if task.in_results:
            for path in (local_directory, self.directory / step.task):
                shutil.rmtree(path, ignore_errors=True)
            local_directory.mkdir()
        elif step.task not in self.tasks:
            shutil.copytree(self.directory / f"version-{task.number}", local_directory, symlinks=True)
        script = f"{step.script}; exit {step.exit_status}"
        subprocess.run(
            ["sh", "-ec", f"{SHELL_FUNCTIONS}; {script}"], cwd=local_directory, capture_output=True
        )
        version = self.versions[task.number - 1]
        result = run_shell(self.cluster, version, self.directory / step.task, script, task.in_results)
        assert result.returncode == step.exit_status, result.stderr
        self.tasks[step.task] = task._replace(exit_status=step.exit_status)

    def predict_step(self, step, is_other_dataset):
        task, latest = self.tasks[step.task], self.latest_trees[is_other_dataset]
        if task.exit_status:
            return "has failed with status"
        origin = {} if is_other_dataset else read_tree(self.directory / f"version-{task.number}")
        view = read_tree(self.directory / f"{step.task}-local")
        if not task.in_results:
            return predict_save(origin, view, latest, step, step.paths.split())
        root = step.paths
        view = {f"{root}/{path}": value for path, value in view.items()}
        view |= {path: value for path, value in origin.items() if root not in list_parents(path)}
        view[root] = latest[root] if stat.S_ISDIR(latest.get(root, (0,))[0]) else DIRECTORY
        for parent in list_parents(root):
            if not stat.S_ISDIR(view.get(parent, (0,))[0]):
                origin.pop(parent, None)
                view[parent] = DIRECTORY
        return predict_save(origin, view, latest, step, [root], root.count("/") + 1)

    def save_task(self, step):
        task = self.tasks[step.task]
        is_other_dataset = step.is_other_dataset and task.in_results
        name, previous = self.names[is_other_dataset], self.latest_trees[is_other_dataset]
        expected = self.predict_step(step, is_other_dataset)
        if step.refusal and "after the run had ended" in step.refusal:  # The model has no edits.
            expected = step.refusal
        assert step.refusal in (None, expected if isinstance(expected, str) else ""), (step, expected)
        arguments = [
            self.directory / f"{step.task}.json",
            name,
            *["--into"] * task.in_results,
            *step.paths.split(),
        ]
        arguments += ["--replace"] * step.replaces + [f"--exclude={step.exclusion}"] * bool(step.exclusion)
        if step.kill_step:
            save_interleaved(self.cluster, step.kill_step, "kill -9 $PPID", *arguments)
            assert self.export_latest(is_other_dataset) in (previous, expected), step
        if isinstance(expected, str):
            assert_refused(self.cluster, expected, *arguments)
            expected = previous
        else:
            self.cluster.run_pinch("save", *arguments)
        assert self.export_latest(is_other_dataset) == expected, step
        self.latest_trees[is_other_dataset] = expected

    def export_latest(self, is_other_dataset):
        try:
            [version] = self.cluster.list_versions(self.names[is_other_dataset])[-1:]
        except (NotFoundError, ValueError):
            return {}
        path = self.directory / (
            f"other-{version.number}" if is_other_dataset else f"version-{version.number}"
        )
        if not path.exists():
            export_version(self.cluster, version.label, path)
            self.versions += [version] * (not is_other_dataset)
        tree = read_tree(path)
        contents = [content for mode, content in tree.values() if not stat.S_ISDIR(mode)]
        assert version.file_count == len(contents)
        assert version.size == sum(len(content) for content in contents if isinstance(content, bytes))
        return tree


RANDOM_FILES = {
    path: create_random_bytes(size, size)
    for path, size in {"a/x": 5000, "a/d/x": 10, "a/d/y.log": 20, "b/x": 0, "b/y": 6000, "x": 30}.items()
}
RANDOM_PATHS = ["a", "b", "c", "x", "a/x", "a/d", "a/n", "a/d/x", "a/d/y.log", "b/y", "c/x", "c/n.log"]
COMMAND_TEMPLATES = [
    "put 1 {}",
    "put 2 {}",
    "seq 2000 > {}",
    "rm -r {}",
    "rm -r {0}; put 1 {0}",
    "rm -r {0}; put 1 {0}/x",
    "mkdir -p {}",
    "[ -d {0} ] && chmod 750 {0}",
    "ln -sT n {}",
]


@strategies.composite
def generate_steps(draw):
    """Draw runs that change a few paths, and saves that mostly name them, in any order."""
    choose = lambda *values: draw(strategies.sampled_from(values))  # noqa: E731
    focus = draw(strategies.lists(strategies.sampled_from(RANDOM_PATHS), min_size=2, max_size=4, unique=True))
    steps, pending_saves = [], []
    for index in range(draw(strategies.integers(2, 4))):
        task, paths = choose("first", "second", "third"), [choose(*focus) for _ in range(choose(2, 1, 3))]
        commands = [f"({choose(*COMMAND_TEMPLATES).format(path)}) || true" for path in paths]
        # The last file makes each run the writer of its output directory.
        script = "; ".join([*commands, f"put {index} {task}"])
        steps.append(Run(task, script, choose(1, 2, 3), task == "third", choose(0, 0, 0, 0, 0, 1)))
        names = " ".join([task, *(choose(path, path, path.split("/")[0], ".", "*/x", "?") for path in paths)])
        options = choose(False, True), choose("", "", "*.log", "d"), choose(False, True)
        kill_step = choose("", "", "", "", *PUBLISH_STEPS)
        pending_saves.append(Save(task, choose(*focus) if task == "third" else names, *options, kill_step))
        while pending_saves and choose(True, False):
            steps.append(pending_saves.pop(choose(*range(len(pending_saves)))))
    return steps + pending_saves
