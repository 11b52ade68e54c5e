"""Analyses compute their read order in memory, while the prediction process is killed or paused."""

import random

from checker.analysis import COMPUTED_PATTERNS, INTERFACES
from checker.load import Load
from checker.runs import RunPlan


def run_computed_patterns(load: Load, generator: random.Random) -> None:
    faults = generator.sample([None, "prediction", "prediction_pause"], len(COMPUTED_PATTERNS))
    plans = [
        RunPlan(
            load.large_version,
            generator.choice(INTERFACES),
            pattern,
            seed=generator.randrange(1 << 30),
            swallows_errors=generator.random() < 0.5,
            budget_bytes=generator.choice([6, 16, 48]) << 20,
            fault=fault,
            fault_delay=generator.uniform(0.3, 2.5),
            client="computed",
        )
        for pattern, fault in zip(COMPUTED_PATTERNS, faults, strict=True)
    ]
    load.execute_plans(plans, 2)
