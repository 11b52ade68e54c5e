"""Many runs read the same chunks at once, while some of them are killed, paused or corrupted."""

import random
import time
from dataclasses import replace

from checker.analysis import INTERFACES
from checker.load import Load
from checker.runs import RunPlan

SHARING_MODES = ("all", "caches", "peers")
MEMBER_FAULTS = ("launcher", "child", "pause", "pause", "memory_cache", "memory_cache")


def run_herd(load: Load, generator: random.Random) -> None:
    # Herds start at multiples of the period in Unix time, so that those of all worker hosts coincide.
    period = load.options.herd_period
    period_index = int(time.time() // period) + 1
    time.sleep(max(0, period_index * period - time.time()))
    plan = RunPlan(
        load.herd_version, pattern="passes", sharing=SHARING_MODES[period_index % 3], client="herd"
    )
    faults = [*MEMBER_FAULTS, *[None] * load.options.herd_size][: load.options.herd_size]
    plans = [
        replace(
            plan,
            interface=generator.choice(INTERFACES),
            swallows_errors=generator.random() < 0.5,
            budget_bytes=generator.choice([16, 48]) << 20,
            fault=fault,
            fault_delay=generator.uniform(0.1, 0.7),
        )
        for fault in faults
    ]
    load.execute_plans(plans, len(plans))
