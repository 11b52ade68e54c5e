"""`pinch save` into a run's own dataset, compared with the same operations on a local directory."""

import os
import random
import re
import shutil
import subprocess

import pytest

from tests.support.exports import export_version
from tests.support.trees import create_random_bytes, write_tree

PATHS = ["a/x", "a/y", "a/d/x", "a/d/y", "b/x", "b/d/x", "x"]
FILES = {path: create_random_bytes(3000, index) for index, path in enumerate(PATHS)}
SEED_COUNT = 8


def read_files(directory):
    paths = (path for path in directory.rglob("*") if path.is_file())
    return {str(path.relative_to(directory)): path.read_bytes() for path in paths}


def is_below(path, roots):
    return any(f"{path}/".startswith(f"{root}/") for root in roots)


def generate_script(generator, directory):
    """Return commands that have succeeded in `directory`."""
    commands = []
    for index in range(generator.randint(2, 6)):
        paths = sorted(str(path.relative_to(directory)) for path in directory.rglob("*")) or ["x"]
        path, parent = generator.choice(paths), generator.choice([".", "a", "b", "a/d"])
        target, own_parent = f"{parent}/{generator.choice('xydn')}", os.path.dirname(path)
        choices = [f"mv -T {path} {target}", f"rm -r {path}", f"mv {path} held; mv held {path}"]
        choices += [f"echo {index} > {target}", f"mkdir {target}", f"chmod 750 {path}"]
        choices += [f"echo {index} >> {path}"]
        if own_parent:
            top = path.partition("/")[0]
            choices += [f"mv {path} held; rm -r {top}; mkdir -p {own_parent}; mv held {path}"] * 2
        command = generator.choice(choices)
        if not subprocess.run(["sh", "-ec", command], cwd=directory, capture_output=True).returncode:
            commands.append(command)
    return "; ".join([*commands, "echo 1 > result"])


def check_save(cluster, tmp_path, script, excluded_paths=()):
    """Exclude what each refusal advises, and compare the saved version with the model."""
    source = write_tree(tmp_path / "source", FILES)
    model = shutil.copytree(source, tmp_path / "model")
    # An inode identifies a file of the version across renames. The links prevent its reuse.
    original_paths = {(model / path).stat().st_ino: path for path in FILES}
    shutil.copytree(model, tmp_path / "links", copy_function=os.link)
    subprocess.run(["sh", "-ec", script], cwd=model, check=True)
    version, output_directory = cluster.publish_directory(source), tmp_path / "output"
    options = ["--output-directory", output_directory, "--max-fetch", "100%"]
    cluster.run_pinch("run", version.label, *options, "--", "sh", "-ec", f"cd $PINCH_DATA; {script}")
    excluded_paths = list(excluded_paths)
    while True:
        options = [f"--exclude=./{path}" for path in excluded_paths]
        result = cluster.run_pinch("save", output_directory, version.dataset_name, *options, check=False)
        if not result.returncode:
            break
        advice = re.search(r"exclude \./(\S+)", result.stderr) or re.search(
            r"/output/(\S+): .*exclude it", result.stderr
        )
        assert advice and advice[1] not in excluded_paths, (script, excluded_paths, result.stderr)
        excluded_paths.append(advice[1])
    export_version(cluster, version.dataset_name, tmp_path / "saved")
    saved, run_files = read_files(tmp_path / "saved"), read_files(model)
    context = script, excluded_paths
    expected = {path: data for path, data in run_files.items() if not is_below(path, excluded_paths)}
    # A file of the version that the run still has, under an excluded name, stays at its original path.
    for path in run_files.keys() - expected.keys():
        if original_path := original_paths.get((model / path).stat().st_ino):
            expected[original_path] = FILES[original_path]
        if path in FILES:
            expected[path] = FILES[path]
    assert expected.items() <= saved.items(), context
    renamed_paths = re.findall(r"mv -T (\S+)", script)
    for path in saved.keys() - expected.keys():
        assert saved[path] == FILES.get(path), context
        assert is_below(path, excluded_paths) or (excluded_paths and is_below(path, renamed_paths)), context
    assert cluster.list_versions(version.dataset_name)[-1].file_count == len(saved)
    return excluded_paths


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_generated_operations_are_saved_as_the_model_has_them(cluster, tmp_path, seed):
    generator, directory = random.Random(seed), write_tree(tmp_path / "scratch", FILES)
    script = generate_script(generator, directory)
    # A value of --exclude must match something that the run has changed.
    paths = sorted(path for path, data in read_files(directory).items() if data not in FILES.values())
    check_save(cluster, tmp_path, script, generator.sample(paths, min(len(paths), generator.randint(0, 2))))


@pytest.mark.parametrize(
    ("script", "expected_exclusions"),
    [
        ("mv a/x held; rm -r a; mkdir a; mv held a/x; echo 1 > a/new", ["a/x"]),
        ("mv a old; mkdir a; mv old/d a; rm -r old", ["a/d"]),
        ("mv x moved; rm b/x; echo 1 > result", ["moved"]),
        ("mv a/x moved; rm -r a", ["moved"]),
        ("mv a/x moved; rm x; mkdir x; mv moved x", ["x/moved"]),
        ("mv x moved; echo 1 > x", ["moved", "x"]),
    ],
)
def test_advised_exclusion_keeps_the_file_and_saves_the_rest(cluster, tmp_path, script, expected_exclusions):
    assert check_save(cluster, tmp_path, script) == expected_exclusions


def test_directory_with_a_changed_mode_is_saved_with_its_results(cluster, tmp_path):
    assert check_save(cluster, tmp_path, "chmod 700 a b; echo 1 > a/result; rm a/x") == []
    assert [(tmp_path / "saved" / name).stat().st_mode & 0o777 for name in "ab"] == [0o700, 0o700]


def test_advised_copy_completes_a_rename(cluster, tmp_path):
    check_save(cluster, tmp_path, "mv x moved; rm b/x; echo 1 > result")
    label = re.search(r'"version": ?"(.*?)"', (tmp_path / "output/.pinch-overlay/changes.json").read_text())[
        1
    ]
    name, copy = label.partition("@")[0], write_tree(tmp_path / "copy", {"result": b"1\n"})
    options = ["--output-directory", tmp_path / "output", "--max-fetch", "100%"]
    cluster.run_pinch("run", label, *options, "--", "cp", "{data}/moved", copy)
    cluster.run_pinch("publish", copy, name, "--base", name, "--overwrite", "--remove", "x")
    assert cluster.read_files(name) == read_files(tmp_path / "model")
