"""Reruns of one command that reads through mappings, so that the mount pushes the predicted pages."""

import random
from dataclasses import replace

from checker.load import Load
from checker.runs import RunPlan

FAULTS = ("child", "launcher", "pause", "prediction")


def rerun_mapped_reads(load: Load, generator: random.Random) -> None:
    plan = RunPlan(
        load.large_version,
        "mmap",
        "rerun",
        seed=generator.randrange(1 << 30),
        swallows_errors=generator.random() < 0.5,
        budget_bytes=generator.choice([16, 48, 128]) << 20,
        fault_delay=generator.uniform(0.3, 1.2),
        client="pushes",
    )
    reruns = [
        plan,
        replace(plan, fault=generator.choice(FAULTS)),
        replace(plan, fault="long_partition", stall_timeout=1.5) if load.options.is_isolated else plan,
    ]
    load.execute_plans([plan, *reruns], 1)
