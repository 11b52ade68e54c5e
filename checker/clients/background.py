"""A run's command leaves a reader of its mount running. The run awaits or kills it, and leaves nothing."""

import random
import shlex

from checker.load import Load
from checker.sessions import BUDGET_BYTES, Session

# In the first two, the analysis exits before or during the reads.
SHELL_SCRIPTS = {
    "early_exit": "(sleep 0.5; {reader}) & sleep 0.2",
    "failed_analysis": "{reader} & until grep -qs identity $CHECKER_LOG; do sleep 0.1; done; exit 3",
    "max_fetch": "setsid sleep 600 & {reader}; true",
    "launcher": "setsid sleep 600 & {reader} & sleep 600",
    "timeout": "({reader}; sleep 600) & until grep -qs identity $CHECKER_LOG; do sleep 0.1; done",
}


def run_background_reader(load: Load, generator: random.Random) -> None:
    session = Session(
        load, "background", generator.choice(list(SHELL_SCRIPTS)), generator.choice(["mount", "mmap"])
    )
    reader = shlex.join(map(str, session.build_reader_command(generator.randrange(1 << 30))))
    limits = ("--max-fetch", load.options.recording_bytes, "--stall-timeout", 1.5)
    session.start_owner(
        *(load.pinch.executable, "run", load.herd_version, "--cache-budget", BUDGET_BYTES),
        *(limits if session.fault == "max_fetch" else ("--max-fetch", "100%")),
        *("--background-timeout", 0.5 if session.fault == "timeout" else "inf"),
        *("--mount-path", session.mount_path, "--", "sh", "-c"),
        SHELL_SCRIPTS[session.fault].format(reader=reader),
    )
    if session.fault != "launcher":
        session.observe_while_owner_runs(lambda: False)
    elif session.observe_while_owner_runs(lambda: session.count_operations("identity")):
        session.owner.kill()
    session.was_injected = session.owner.poll() not in (69, 75) or bool(session.count_operations("start"))
    session.record_result(1)
