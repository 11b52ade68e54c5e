"""Many runs read the same chunks at once, while some of them are killed, paused or corrupted."""

import random
import time
from dataclasses import replace

from checker.analysis import INTERFACES
from checker.load import Load
from checker.runs import RunPlan

SHARING_MODES = ("all", "caches", "peers")
CACHE_HERD_SIZE = 36
MEMBER_FAULTS = ("launcher", "child", "pause", "pause", "memory_cache", "memory_cache")


def run_herd(load: Load, generator: random.Random) -> None:
    # Herds start at multiples of the period in Unix time, so that those of all worker hosts coincide.
    period = load.options.herd_period
    period_index = int(time.time() // period) + 1
    time.sleep(max(0, period_index * period - time.time()))
    plan = RunPlan(load.herd_version, sharing=SHARING_MODES[period_index % 3], client="herd")
    # A report does not tell the cache tier's bytes from those of hot chunks, which "peers" excludes.
    plan = replace(plan, allows_cache_tier=plan.sharing != "peers" or period_index % 2 == 1)
    # Nodes start to cache a chunk only after about 16 runs have read it.
    run_count = load.options.herd_size
    if plan.sharing == "caches":
        run_count = max(run_count, min(3 * run_count, CACHE_HERD_SIZE))
    faults = [*MEMBER_FAULTS, *[None] * run_count][:run_count]
    plans = [
        replace(
            plan,
            pattern="passes" if fault else "sequential",
            interface=generator.choice(INTERFACES),
            swallows_errors=generator.random() < 0.5,
            budget_bytes=generator.choice([16, 48]) << 20,
            fault=fault,
            fault_delay=0 if fault == "memory_cache" else generator.uniform(0.1, 0.7),
            fetch_process_count=generator.choice([None, None, None, 1]),
        )
        for fault in faults
    ]
    if period_index % 2:  # Among more than 32 nodes, the cache tier serves small reads.
        interface = INTERFACES[period_index // 6 % len(INTERFACES)]
        command = {"pattern": "strided", "interface": interface, "swallows_errors": True}
        plans = [other if other.fault else replace(other, **command) for other in plans]
    load.execute_plans(plans, len(plans))
