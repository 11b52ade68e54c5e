"""Runs on a version much larger than their budgets, in the orders that the further predictors serve."""

import random

from checker.analysis import FORKED_PATTERNS, INTERFACES, LARGE_PATTERNS, MAPPED_PATTERNS
from checker.load import Load
from checker.runs import RunPlan

MIB = 1 << 20
FIXED_INTERFACES = dict.fromkeys(MAPPED_PATTERNS, "mmap") | dict.fromkeys(("scans", "files"), "mount")


def run_patterns(load: Load, generator: random.Random) -> None:
    plans = []
    for pattern in LARGE_PATTERNS:
        is_limited = generator.random() < 0.3 and pattern not in FORKED_PATTERNS  # Concurrent hits pass it.
        limit = {
            "max_fetch_bytes": generator.randrange(MIB, load.options.recording_bytes),
            "stall_timeout": 1.5,
        }
        plans.append(
            RunPlan(
                load.large_version,
                FIXED_INTERFACES.get(pattern) or generator.choice(INTERFACES),
                pattern,
                seed=generator.randrange(1 << 30),  # A new command, which no trace predicts exactly.
                swallows_errors=generator.random() < 0.5,
                budget_bytes=generator.choice([6, 16, 48, 128]) * MIB,
                is_buffered=generator.random() < 0.15,
                client="patterns",
                **(limit if is_limited else {}),
            )
        )
    load.execute_plans(plans, 2)
