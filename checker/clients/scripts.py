"""A script's workers read through handles without a launcher, and lose their agent or reach `max_fetch`."""

import contextlib
import json
import random

import psutil

from checker import script
from checker.allocation import find_agent_by_stderr
from checker.commands import signal_group
from checker.load import Load
from checker.sessions import BLOCKED_SECONDS, BUDGET_BYTES, Session

WORKER_COUNT = 2
READER_EXIT_SECONDS = 1  # From the exit of an agent until a reader has logged its end or its error.
# Under a fault with this suffix, only the workers import pinch, so no exit status can report their errors.
UNREPORTED_SUFFIX = "_unreported"
FAULTS = (None, "agent", "max_fetch", f"agent{UNREPORTED_SUFFIX}", f"max_fetch{UNREPORTED_SUFFIX}")


def kill_agent(agent: psutil.Process | None) -> bool:
    with contextlib.suppress(psutil.Error):
        if agent is not None:
            agent.kill()
            return True
    return False


def run_script(load: Load, generator: random.Random) -> None:
    session = Session(load, "scripts", generator.choice(FAULTS), "handles")
    fault = (session.fault or "").removesuffix(UNREPORTED_SUFFIX)
    is_unreported = fault != (session.fault or "")
    options = {"cache_budget": BUDGET_BYTES, "max_fetch": "100%"}
    if fault == "max_fetch":
        options |= {"max_fetch": load.options.recording_bytes, "stall_timeout": 1.5}
    session.start_owner(
        *(load.pinch.python, "-P", script.__file__, generator.choice(["fork", "spawn", "forkserver"])),
        *(WORKER_COUNT, generator.randrange(1 << 30), "omits" if is_unreported else "imports"),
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
        if is_unreported and session.was_injected:
            session.observe_until(lambda: session.owner.poll() is not None, BLOCKED_SECONDS)
            signal_group(session.owner.pid)
    session.record_result(WORKER_COUNT)
