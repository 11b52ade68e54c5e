"""Decides a run's exit status from what has happened. It does no I/O."""

import os
from collections.abc import Iterator, Sequence
from typing import Literal, NamedTuple

from pinch.worker.ipc.messages import KilledProcess
from pinch.worker.run.process_tree import describe_processes


class RunFacts(NamedTuple):
    analysis_status: int
    read_failure: str | None = None  # Of the agent, a mount server, the supervisor or an enclosing run.
    write_failure: str | None = None
    outside_use: str | None = None  # Of the run's {data}.
    killed_processes: Sequence[KilledProcess] = ()
    kills_background: bool = False  # The user has stated that background jobs need not finish.
    interruption: str | None = None  # A signal after which status 0 does not show that the work is complete.
    inner_run_loss: str | None = None  # An inner run that shares the output directory has had no outcome.


class Verdict(NamedTuple):
    status: Literal["succeeded", "failed", "unavailable"]
    exit_status: int
    failure: str | None = None
    is_output_intact: bool = False  # Only an outside use, which may be harmless, has failed the run.


def decide_exit_status(facts: RunFacts) -> Verdict:
    """A failure of Pinch replaces any status of the analysis. Unfinished work replaces only status 0.

    Every failure rejects the writes, also one that leaves the status as it is.
    """
    if facts.read_failure:
        return Verdict("unavailable", os.EX_UNAVAILABLE, facts.read_failure)
    loss = facts.write_failure or next(iterate_losses(facts), None)
    if facts.outside_use:
        failure = f"{loss}. Also, {facts.outside_use}" if loss else facts.outside_use
        return Verdict("unavailable", os.EX_UNAVAILABLE, failure, is_output_intact=not loss)
    if loss:
        kept_status = 0 if facts.write_failure else facts.analysis_status
        return Verdict("failed", kept_status or os.EX_IOERR, loss)
    return Verdict("failed" if facts.analysis_status else "succeeded", facts.analysis_status)


def iterate_losses(facts: RunFacts) -> Iterator[str]:
    """Yield the reasons for which the output may be incomplete."""
    remedy = "End it, or wait for it, before the command exits"
    for process in facts.killed_processes:
        name = f"process {describe_processes([process])}"
        if process.has_survived:
            yield f"{name} belongs to another user, so it could not be killed, and may still write. {remedy}"
        elif process.written_file:
            yield f"{name} was killed while it had {process.written_file} open for writing. {remedy}"
        elif process.has_unknown_files:
            yield f"{name} was killed, and hides its open files, so it may have been writing. {remedy}"
    if not facts.kills_background and (
        jobs := [item for item in facts.killed_processes if not item.is_daemon]
    ):
        yield (
            f"background jobs were killed before they had finished: {describe_processes(jobs)}. Wait for "
            "them in the command, raise --background-timeout, or pass --kill-background if they need not end"
        )
    if facts.inner_run_loss:
        yield facts.inner_run_loss
    if facts.interruption and not facts.analysis_status:
        yield facts.interruption
