"""A version equals its source, and an export equals one version."""

import os
import time

from checker.commands import HANG_TIMEOUT_SECONDS, signal_group, wait_until
from checker.workflows import Workflow
from checker.writes import describe_tree

EXCLUDE_SPELLINGS = ("source/private", "./source/private/", "$PWD/source/private", "source//private/.")
PLACEHOLDERS = {
    "annexed.nii": b"/annex/objects/SHA256E-s3000000--%064d.nii\n" % 7,
    "lfs.bin": b"version https://git-lfs.github.com/spec/v1\noid sha256:%064d\nsize 12345\n" % 7,
}
# Each script adds something that must be refused, by the name `refused`.
REFUSED_ENTRIES = {
    "symlink to an excluded file": "ln -s private/subjects.csv source/refused",
    "hard link to an excluded file": "ln source/private/subjects.csv source/refused",
    "absent submodule": "mkdir source/refused; echo '[submodule \"a\"]\npath = refused' > source/.gitmodules",
}
LISTING_SCRIPT = "find . -mindepth 1 -printf '%p %y %l\\n' | sort; cat latest/link.bin | cksum"


def publish_guarded_source(workflow: Workflow) -> None:
    generator = workflow.random
    contents = {f"sub-{index}/signal.bin": generator.randbytes(70_000) for index in range(4)}
    source = workflow.write_files("source", contents)
    (source / "latest").symlink_to("sub-3")
    (source / "sub-3/link.bin").symlink_to("../sub-0/signal.bin")
    workflow.write_files("", {"list.sh": LISTING_SCRIPT.encode()})
    listing = workflow.run_step("local listing", "cd source; sh ../list.sh")["stdout"]
    workflow.write_files("source", {"private/subjects.csv": b"names"})

    def expect_refusal(step: str, options: str, *names: str) -> None:
        script = f"pinch publish source $DATASET --processes 1 {options}"
        workflow.run_step(step, script, "", [2], names)

    expect_refusal("unmatched exclusion", "--exclude source/privat", "privat")
    for step, script in REFUSED_ENTRIES.items():
        workflow.run_step("setup", script)
        expect_refusal(step, "--exclude private", "refused")
        workflow.run_step("setup", "rm -rf source/refused source/.gitmodules")
    workflow.write_files("source/sub-0", PLACEHOLDERS)
    expect_refusal("placeholders", "--exclude private", *PLACEHOLDERS)
    for name in PLACEHOLDERS:
        (source / "sub-0" / name).unlink()
    version = workflow.publish_source(options=f"--exclude {generator.choice(EXCLUDE_SPELLINGS)}")
    script = f"pinch run {version} --max-fetch 100% -- sh -c 'cd $PINCH_DATA; sh $OLDPWD/list.sh'"
    workflow.run_step("symlinks and exclusions", script, listing)
    workflow.run_step("large removal", "pinch publish source/sub-0 $DATASET --processes 1", "", [2])


def export_over_another_version(workflow: Workflow) -> None:
    generator, copy, trees = workflow.random, workflow.directory / "copy", {}
    for index in range(2):
        contents = {f"array/{number:03}": generator.randbytes(3000) for number in range(20 * index, 100)}
        source = workflow.write_files(f"source-{index}", contents | {f"only-{index}": b"content"})
        trees[workflow.publish_source(source.name)] = describe_tree(source)
    old_version, new_version = trees
    workflow.run_step("export", f"pinch export {old_version} copy --processes 1")

    def get_inode(path: str) -> int | None:
        try:
            return os.stat(copy / path).st_ino
        except FileNotFoundError:
            return None

    # The export is killed as soon as it has removed or replaced, or else created, this file.
    path = generator.choice(["array/020", "array/060", "only-1", ".pinch-export.partial"])
    inode = get_inode(path)
    process = workflow.start_script(f"pinch export {new_version} copy --delete --processes 1")
    wait_until(lambda: process.poll() is not None or get_inode(path) != inode, HANG_TIMEOUT_SECONDS, 0.002)
    signal_group(process.pid)
    process.communicate()
    time.sleep(0.1)  # A killed process may close its pipes before it releases its lock.
    files = {path: entry for path, entry in describe_tree(copy).items() if ".pinch-" not in path}
    is_mixed = all(any(tree.get(path) != entry for path, entry in files.items()) for tree in trees.values())
    workflow.record_observation("a killed export mixes versions", is_mixed, False)
    version = generator.choice([old_version, new_version, new_version])
    workflow.run_step("resumed export", f"pinch export {version} copy --delete --processes 1")
    files = describe_tree(copy)
    differences = sorted(
        path for path in files | trees[version] if files.get(path) != trees[version].get(path)
    )
    workflow.record_observation("differences after the resumed export", differences[:5], [])
