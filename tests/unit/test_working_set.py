"""Prefetch does not make a working set that fits be fetched repeatedly, however wrong or long the plans."""

import random
from collections import Counter

import pytest

from pinch.model.access import get_block_keys
from pinch.model.digest import BLOCK_BYTES
from pinch.policy.predictors.base import Priority
from pinch.policy.scheduler.budget import divide_budget
from pinch.policy.scheduler.instructions import Fetch
from pinch.policy.scheduler.plan import Prediction
from pinch.policy.scheduler.scheduler import Scheduler
from pinch.policy.simulator.workload import create_manifest
from tests.support.scheduler import complete_instructions, read_blocks

MIB = 1 << 20
FILE = create_manifest({b"data": 64 << 30}).find_file(b"data")
EPOCH_COUNT = 8


def count_fetches(seed, create_plan, earlier_capacities=0):
    """Read a working set in each epoch, under a new plan. Return how often each of its blocks was fetched."""
    generator = random.Random(seed)
    budget = divide_budget(
        *generator.choice([(64 * MIB, 64 * MIB), (32 * MIB, 32 * MIB), (96 * MIB, 32 * MIB)])
    )
    scheduler, counts = Scheduler(budget), Counter()
    length = generator.choice([3, 8, 16, 48]) * BLOCK_BYTES
    capacity_count = scheduler.cache.capacity * BLOCK_BYTES // length
    extents = [(FILE, index * 4 * MIB, length) for index in generator.sample(range(16_000), 16_000)]
    working_set = extents[: int(capacity_count * generator.uniform(0.3, 0.75))]
    other_extents = extents[len(working_set) :]

    def read_extents(read, planned):
        prediction = Prediction("test", Priority.HINT, iter(planned), 1 << 20, is_exhaustive=True)
        plan = scheduler.start_plan(prediction, 0)
        for _, offset, _ in read:
            instructions = complete_instructions(scheduler)
            keys = get_block_keys(FILE.ordinal, offset, length)
            if (blocks := scheduler.record_read(0, keys)) and (
                outcome := scheduler.match_plan(plan, blocks, 0)
            ):
                plan.record_outcome(*outcome, scheduler.max_credit)
            instructions += read_blocks(scheduler, keys)
            counts.update(key for item in instructions if isinstance(item, Fetch) for key in item.keys)
        scheduler.cancel_plan(plan)

    earlier_extents = other_extents[::-1][: earlier_capacities * capacity_count]
    read_extents(earlier_extents, earlier_extents)
    for _ in range(EPOCH_COUNT):
        read_extents(working_set, create_plan(generator, working_set, other_extents))
    return [
        counts[key] for _, offset, _ in working_set for key in get_block_keys(FILE.ordinal, offset, length)
    ]


def create_overlong_plan(generator, working_set, other_extents):
    return working_set + other_extents


def create_plan_with_random_end(generator, working_set, other_extents):
    return working_set + generator.sample(other_extents, 2000)


def create_wrong_plan(generator, working_set, other_extents):
    return working_set[: generator.randrange(len(working_set))] + generator.sample(other_extents, 2000)


@pytest.mark.parametrize("create_plan", [create_overlong_plan, create_plan_with_random_end])
@pytest.mark.parametrize("seed", range(12))
def test_overlong_plans_cause_no_second_fetch(seed, create_plan):
    assert set(count_fetches(seed, create_plan)) == {1}


@pytest.mark.parametrize("earlier_capacities", [0, 3])
@pytest.mark.parametrize(
    "create_plan", [create_overlong_plan, create_plan_with_random_end, create_wrong_plan]
)
@pytest.mark.parametrize("seed", range(6))
def test_no_plan_causes_repeated_fetches(seed, create_plan, earlier_capacities):
    counts = count_fetches(seed, create_plan, earlier_capacities)
    assert sum(counts) <= 3 * len(counts)
