"""Compares `save`, `publish` and `export` with a model, under random renames, exclusions and deletions.

Usage: python tests/fuzz/fuzz_transfers.py save|export FIRST_SEED SEED_COUNT
PINCH_CONFIG must name a test cluster's file with an administrator's token.
"""

import contextlib
import os
import random
import re
import shutil
import subprocess
import sys
import tempfile
import uuid
from collections import Counter
from pathlib import Path

from pinch.tools.publisher.exclusions import iterate_ancestors

SAVE_PATHS = ["f", "g", "h", "d", "d/x", "d/y", "d/e", "d/e/z", "k", "k/x", "n", "n/x"]
SAVE_FILES = {
    "f": b"old",
    "g": b"1" * 9000,
    "h": b"",
    "d/x": b"x",
    "d/y": b"2" * 9000,
    "d/e/z": b"z",
    "k/x": b"k",
}
OPERATIONS = [
    "echo {index} > {a}",
    "echo {index} >> {a}",
    "rm -r {a}",
    "rm -r {a}; mkdir {a}",
    "mv -T {a} {b}",
    "mv -T {a} held && mv -T held {a}",
    "mv -T {a} {b} && mv -T {b} {a}",
    "mv -T {a} held && {{ echo {index} > {b}; mv -T held {a}; }}",
    "mv -T {a} {b} && echo {index} > {a}",
    "cp -r {a} held && rm -r {a} && mv -T held {a}",
]
EXPORT_PATHS = [f"{directory}/{name}" for directory in ("a", "a/x", "a/x/y", "b", "c/z") for name in "012"]
EXPORT_STEP_COUNT = 30
DIRECTORY = "directory"


def run_pinch(*arguments, statuses=(0,)):
    result = subprocess.run([sys.executable, "-m", "pinch", *arguments], capture_output=True, text=True)
    assert result.returncode in statuses and "Traceback" not in result.stderr, (arguments, result.stderr)
    return result


def write_files(root, files):
    shutil.rmtree(root, ignore_errors=True)
    os.mkdir(root)
    for path, content in files.items():
        Path(root, path).parent.mkdir(parents=True, exist_ok=True)
        Path(root, path).write_bytes(content)


def read_tree(root):
    paths = Path(root).rglob("*")
    return {str(path.relative_to(root)): DIRECTORY if path.is_dir() else path.read_bytes() for path in paths}


def read_files(root):
    return {path: content for path, content in read_tree(root).items() if content != DIRECTORY}


def is_below(path, roots):
    return not set(roots).isdisjoint(iterate_ancestors(path))


def run_local_copy(script):
    """Return the resulting tree, and the original path of each entry that `script` has not recreated."""
    write_files("local", SAVE_FILES)
    with contextlib.ExitStack() as stack:
        original_paths = {}
        for path in read_tree("local"):  # An open descriptor prevents the reuse of the inode.
            stack.callback(os.close, descriptor := os.open(f"local/{path}", os.O_PATH))
            original_paths[os.fstat(descriptor).st_ino] = path
        subprocess.run(["sh", "-c", script], cwd="local", capture_output=True)
        tree = read_tree("local")
        return tree, {path: original_paths.get(os.lstat(f"local/{path}").st_ino) for path in tree}


def check_save(rng, name, counts):
    """Exclude random paths, and then each path that a refusal names."""
    operations = [
        rng.choice(OPERATIONS).format(index=index, a=rng.choice(SAVE_PATHS), b=rng.choice(SAVE_PATHS))
        for index in range(rng.randint(2, 8))
    ]
    script = "; ".join([*operations, "echo done > result"])
    write_files("source", SAVE_FILES)
    original, (local, sources) = read_tree("source"), run_local_copy(script)
    run_pinch("publish", "source", name)
    run_pinch("run", name, "--output-directory", "output", "--", "sh", "-c", f"cd $PINCH_DATA; {script}")
    excluded = rng.sample(sorted(local.keys() | original.keys()), rng.choice([0, 1, 2]))
    while True:
        options = [f"--exclude=./{path}" for path in excluded]
        result = run_pinch("save", "output", name, *options, statuses=(0, 2))
        match = re.search(r"exclude \./(\S+)", result.stderr) or re.search(r"/output/(\S+): ", result.stderr)
        if not result.returncode:
            break
        if "matches nothing" in result.stderr:  # The run has not changed those paths.
            excluded = [path for path in excluded if f"'./{path}'" not in result.stderr]
            continue
        if not match or match[1] in excluded:
            counts[f"refused: {result.stderr[:40]}"] += 1
            return
        excluded.append(match[1])
    run_pinch("export", name, "copy")
    actual = read_tree("copy")
    kept = {
        source for path, source in sources.items() if source and source != path and is_below(path, excluded)
    }
    for path in actual.keys() | local.keys() | original.keys():
        expected = [local.get(path)]
        if is_below(path, excluded):
            is_removed = any(sources.get(item) != item for item in iterate_ancestors(os.path.dirname(path)))
            expected = [original.get(path), *[None] * (is_removed and path not in kept)]
        elif path in kept:
            expected = [original[path], *[local.get(path)] * (path in local)]
        elif is_below(path, kept) or any(is_below(item, [path]) for item in kept):
            expected.append(original.get(path))
        assert actual.get(path) in expected, (script, excluded, path, str(actual.get(path))[:20])
    counts["saved with exclusions" if excluded else "saved"] += 1


def change_files(rng, files, renames):
    """Rename a file, undo the last rename, or write and remove files."""
    if files and rng.random() < 0.5:
        source, target = renames.pop() if renames else (rng.choice(sorted(files)), rng.choice(EXPORT_PATHS))
        if source in files:
            files[target] = files.pop(source)
            renames += [(target, source)] * (rng.random() < 0.7)
            return
    for path in rng.sample(EXPORT_PATHS, 3):
        files[path] = rng.randbytes(8)
        if rng.random() < 0.4:
            del files[path]


def check_exports(rng, name, counts):
    """After any export that succeeds, every file in the copy must be the exported version's."""
    files, renames, versions, steps = dict.fromkeys(rng.sample(EXPORT_PATHS, 5), b"0"), [], {}, []
    for _ in range(EXPORT_STEP_COUNT):
        choice = rng.random()
        if not versions or choice < 0.25:
            change_files(rng, files, renames)
            write_files("source", files | {"top": b"0"})
            excluded = rng.sample(
                sorted(read_tree("source").keys() - {"top"}), bool(files) * rng.choice([0, 1])
            )
            options = [f"--exclude=./{path}" for path in excluded]
            label = run_pinch("publish", "source", name, "--allow-removal", *options).stdout.strip()
            versions[label] = {
                path: content for path, content in read_tree("source").items() if not is_below(path, excluded)
            }
            run_pinch("verify", label, "source", "--skip-replicas", *options)
            steps.append(("publish", label, sorted(versions[label])))
        elif choice < 0.45 and len(versions) > 1:
            del versions[label := rng.choice(sorted(versions))]
            run_pinch("delete", label)
            steps.append(("delete", label))
        else:
            tree = versions[label := rng.choice(sorted(versions))]
            root = rng.choice(["", rng.choice(sorted(tree))])
            directory = root if tree.get(root, DIRECTORY) == DIRECTORY else os.path.dirname(root)
            excluded = [] if root else rng.sample(sorted(tree), rng.choice([0, 1]))
            options = ["--overwrite", *["--delete"] * (rng.random() < 0.3)]
            options += [f"--exclude=./{path}" for path in excluded]
            before = read_files("copy")
            result = run_pinch("export", f"{label}/{root}", f"copy/{directory}", *options, statuses=(0, 1))
            steps.append(("export", label, root, options, result.returncode))
            actual = read_files("copy")
            counts["refused" if result.returncode else "exported"] += 1
            if result.returncode:
                assert actual == before, steps
                continue
            assert actual.items() <= tree.items(), (steps, dict(actual.items() - tree.items()))
            selected = (
                path for path in tree if (not root or is_below(path, [root])) and not is_below(path, excluded)
            )
            assert all(path in actual or tree[path] == DIRECTORY for path in selected), steps


def main():
    check_seed = {"save": check_save, "export": check_exports}[sys.argv[1]]
    counts, first_seed = Counter(), int(sys.argv[2])
    for seed in range(first_seed, first_seed + int(sys.argv[3])):
        with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
            try:
                check_seed(random.Random(seed), f"fuzz-{uuid.uuid4().hex}", counts)
            except AssertionError as error:
                counts["violations"] += 1
                print(f"seed {seed}: {error}", flush=True)
    print(dict(counts))
    return bool(counts["violations"])


if __name__ == "__main__":
    sys.exit(main())
