"""Batches of runs under a shared agent whose cache is damaged, and whose processes are killed."""

import random
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from checker.allocation import RunObserver
from checker.commands import wait_until
from checker.load import Load
from checker.run_faults import SharedAgent
from checker.runs import CLEANUP_TIMEOUT_SECONDS, SAMPLE_INTERVAL_SECONDS

BUDGET_BYTES = 48 << 20
# One concurrent run for each entry of a batch.
BATCH_FAULTS = [
    (None, "pause", "launcher"),
    ("disk_cache", None, None),
    (None, "child", "run_agent"),
    (None, None, "shared_agent"),
]


def run_shared_agent(load: Load, generator: random.Random) -> None:
    cache_directory = Path(tempfile.mkdtemp(prefix="agent-", dir=load.work_directory))
    pinch = replace(load.pinch, environment={"PINCH_CACHE_DIR": str(cache_directory)})
    start_time = time.time()
    process = pinch.start(
        "agent",
        "serve",
        "--cache-budget",
        BUDGET_BYTES,
        "--max-runs",
        4,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    agent = SharedAgent(pinch, process.pid, RunObserver(process.pid, cache_directory))
    has_finished = threading.Event()

    def sample_until_finished() -> None:
        while not has_finished.wait(SAMPLE_INTERVAL_SECONDS):
            agent.observer.sample_allocation()

    with ThreadPoolExecutor(1) as pool:
        sampler = pool.submit(sample_until_finished)
        try:
            for faults in BATCH_FAULTS:
                # The previous batch's runs, killed ones included, must release their shares.
                if not wait_until(lambda: agent.list_runs() == [], CLEANUP_TIMEOUT_SECONDS):
                    load.history.append("recovery_failure", message=f"shared agent: {agent.list_runs()}")
                    break
                plan = replace(load.draw_plain_plan(generator), budget_bytes=BUDGET_BYTES, client="agent")
                plans = [
                    replace(plan, fault=fault, pattern="passes" if fault else plan.pattern, seed=seed)
                    for seed, fault in enumerate(faults)
                ]
                load.execute_plans(plans, len(plans), shared_agent=agent)
                if "pause" in faults:  # The disk cache now holds blocks beyond this run's limit.
                    load.execute_plans([load.limit_fetch(plan, generator)], shared_agent=agent)
        finally:
            process.terminate()
            has_finished.set()
        sampler.result()
    wait_until(lambda: not agent.observer.list_leftovers(None), CLEANUP_TIMEOUT_SECONDS)
    load.history.append(
        "shared_agent",
        start=start_time,
        end=time.time(),
        budget_bytes=BUDGET_BYTES,
        peak_allocated_bytes=agent.observer.peak_allocated_bytes,
        leftovers=agent.observer.list_leftovers(None),
    )
    agent.observer.signal_processes(signal.SIGKILL)
    process.wait()
    shutil.rmtree(cache_directory)
