"""Imports with the event loop running between them, so that they overlap round trips.

A thread is slower (journal/launch.md). Each module adds a few milliseconds to the ones before it.
"""

import asyncio
import importlib

READ_PATH_MODULES = (
    "worker.fetch.transfer",
    "worker.fetch.fetcher",
    "policy.scheduler.cache",
    "policy.scheduler.plan",
    "policy.scheduler.scheduler",
    "worker.agent.pages",
    "worker.agent.session",
    "worker.agent.reads",
    "worker.agent.agent",
)
PREDICTION_MODULES = (
    "worker.agent.inference",
    *(
        f"policy.predictors.{name}"
        for name in ("accounts", "arbiter", "density", "replay", "shift", "ensemble")
    ),
)
LOOP_ITERATIONS_PER_STAGE = 10  # Enough for a response to reach the task that awaits it.


async def import_modules(names: tuple[str, ...]) -> None:
    for name in names:
        for _ in range(LOOP_ITERATIONS_PER_STAGE):
            await asyncio.sleep(0)
        importlib.import_module(f"pinch.{name}")
