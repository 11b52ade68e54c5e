"""Runs read through `{http}` and `{s3}`, while their processes are killed or paused."""

import random
from dataclasses import replace

from checker.analysis import GATEWAY_INTERFACES
from checker.load import Load

FAULTS = (None, None, "child", "launcher", "pause")


def read_through_gateway(load: Load, generator: random.Random) -> None:
    plans = []
    for fault in FAULTS:
        plan = replace(load.draw_plain_plan(generator), client="gateway", fault=fault)
        if fault:
            plan = replace(plan, pattern="passes")
        interface = "s3" if plan.pattern == "walk" else generator.choice(GATEWAY_INTERFACES)
        plans.append(replace(plan, interface=interface))
    plans.append(replace(plans[0], interface="s3", pattern="walk"))
    plans.append(load.limit_fetch(plans[1], generator))
    load.execute_plans(plans, 2)
