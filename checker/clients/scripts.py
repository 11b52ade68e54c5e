"""A script's workers read through handles without a launcher, and lose their agent or reach `max_fetch`."""

import contextlib
import json
import random

import psutil

from checker import script
from checker.allocation import find_agent_by_stderr
from checker.load import Load
from checker.sessions import BUDGET_BYTES, Session

WORKER_COUNT = 2
READER_EXIT_SECONDS = 1  # From the exit of an agent until a reader has logged its end or its error.
FAULTS = (None, "agent", "max_fetch")


def kill_agent(agent: psutil.Process | None) -> bool:
    with contextlib.suppress(psutil.Error):
        if agent is not None:
            agent.kill()
            return True
    return False


def run_script(load: Load, generator: random.Random) -> None:
    session = Session(load, "scripts", generator.choice(FAULTS), "handles")
    fault = session.fault
    options = {"cache_budget": BUDGET_BYTES, "max_fetch": "100%"}
    if fault == "max_fetch":
        options |= {"max_fetch": load.options.recording_bytes, "stall_timeout": 1.5}
    session.start_owner(
        *(load.pinch.python, "-P", script.__file__, generator.choice(["fork", "spawn", "forkserver"])),
        *(WORKER_COUNT, generator.randrange(1 << 30), generator.choice(["imports", "omits"])),
        json.dumps(options),
    )
    # One worker can reach `max_fetch` before the other has started to read.
    reader_count = 1 if fault == "max_fetch" else WORKER_COUNT
    is_running = session.observe_while_owner_runs(
        lambda: session.count_operations("identity") >= reader_count
    )
    # The lookup by the output file also finds an agent that has outlived its script.
    if agent := find_agent_by_stderr(session.directory / "output"):
        session.observer.processes[agent.pid] = agent
    elif is_running:

        def has_stopped_reading() -> bool:
            return any(map(session.count_operations, ("end", "error"))) or session.owner.poll() is not None

        session.observe_until(has_stopped_reading, READER_EXIT_SECONDS)
        session.is_agent_missing = not has_stopped_reading()
    if fault and is_running:
        session.was_injected = fault == "max_fetch" or kill_agent(agent)
    session.record_result(WORKER_COUNT)
