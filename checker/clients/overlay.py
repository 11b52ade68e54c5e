"""Consecutive runs write to one output directory. A local copy receives the writes of those that succeed."""

import random
import shutil
import tempfile
from dataclasses import replace
from pathlib import Path

from checker.load import Load
from checker.promises.queries import select_operations, was_launcher_killed
from checker.runs import execute_run
from checker.trees import write_tree
from checker.writes import apply_writes

SESSION_COUNT = 3


def run_overlay_sessions(load: Load, generator: random.Random) -> None:
    directory = Path(tempfile.mkdtemp(prefix="overlay-", dir=load.work_directory))
    version = load.versions[-1]
    write_tree(load.trees[version], directory / "local")
    for _ in range(SESSION_COUNT):
        plan = replace(
            load.draw_plain_plan(generator),
            reference=version,
            interface="mount",
            pattern="writes",
            seed=generator.randrange(1 << 30),
            output_directory=str(directory / "output"),
            fault="launcher" if generator.random() < 0.3 else None,
            client="overlay",
        )
        shutil.copytree(directory / "local", directory / "next", symlinks=True)
        expected_writes = list(apply_writes(directory / "next", plan.seed))
        run = execute_run(
            load.pinch, load.history, load.work_directory, plan, expected_writes=expected_writes
        )
        if run["status"] == 0 and select_operations(run, "written"):
            shutil.rmtree(directory / "local")
            (directory / "next").rename(directory / "local")
        elif run["status"] == 69 or (was_launcher_killed(run) and not select_operations(run, "end")):
            shutil.rmtree(directory / "next")
        else:  # A launcher that was killed after the analysis's end may have accepted its writes.
            shutil.rmtree(directory)
            write_tree(load.trees[version], directory / "local")
    shutil.rmtree(directory)
