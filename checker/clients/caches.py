"""Runs read through a cache node that joins, is corrupted, goes silent, dies and returns with an old disk."""

import random
import shutil
import signal
import tempfile
import threading
from functools import partial
from pathlib import Path

from checker.analysis import INTERFACES
from checker.commands import signal_group, wait_until
from checker.load import Load
from checker.runs import RunPlan

START_TIMEOUT_SECONDS = 20
CORRUPTION_INTERVAL_BYTES = 100_000


def corrupt_file(path: Path, generator: random.Random) -> None:
    with path.open("r+b") as file:
        for offset in range(generator.randrange(1000), path.stat().st_size, CORRUPTION_INTERVAL_BYTES):
            file.seek(offset)
            file.write(generator.randbytes(1))


def read_through_cache_node(load: Load, generator: random.Random) -> None:
    with tempfile.TemporaryDirectory(prefix="site-", dir=load.work_directory) as name:
        directory, site = Path(name), Path(name).name
        block_file, old_block_file = directory / "data/blocks-1.bin", directory / "old-blocks"
        log_path, options = directory / "log", ("--host", "127.0.0.1", "--size", "24MiB", "--site", site)

        def execute_runs() -> None:
            create_plan = partial(RunPlan, load.herd_version, site=site, client="caches")
            plans = [
                create_plan(generator.choice(INTERFACES), pattern) for pattern in ("sequential", "strided")
            ]
            load.execute_plans(plans, len(plans))

        for signal_number in generator.sample([signal.SIGSTOP, signal.SIGKILL], 2):
            with log_path.open("w") as log:
                node = load.pinch.start("cache", "serve", directory, *options, stdout=log, stderr=log)
            try:
                wait_until(lambda: "for the site" in log_path.read_text(), START_TIMEOUT_SECONDS)
                if not block_file.exists():  # Enrollment needs a quorum of replicas that offer it.
                    return
                execute_runs()
                shutil.copyfile(block_file, old_block_file)
                corrupt_file(block_file, generator)
                execute_runs()
                fault = threading.Timer(generator.uniform(0.2, 1), signal_group, (node.pid, signal_number))
                fault.start()
                execute_runs()
                fault.join()
            finally:
                signal_group(node.pid)
                node.wait()
            old_block_file.replace(block_file)
