"""Decides whether a run is admitted before the agent's imports are done, so that the analysis overlaps them.

It refuses nothing. If anything may refuse the run, the launcher waits for the agent's answer to OpenVersion.
So a refusal that `Agent` or `Session` can give to a run's first version must be anticipated here.
"""

import asyncio
import contextlib
import os
import socket

from pinch.common.errors import PinchError
from pinch.model.protocol import Admission, Version
from pinch.policy.scheduler.budget import Budget
from pinch.policy.scheduler.limit import resolve_max_fetch
from pinch.worker.agent.admission import AdmissionClient, check_root_page
from pinch.worker.agent.earlier_runs import list_exceeding_traces
from pinch.worker.fetch.scaling import read_fixed_count
from pinch.worker.fetch.tier_settings import create_tier, read_mode, read_ports
from pinch.worker.ipc.launch import Announcement
from pinch.worker.ipc.messages import encode_packet
from pinch.worker.ipc.settings import AgentSettings


async def find_certain_admission(
    settings: AgentSettings, budget: Budget, admissions: AdmissionClient
) -> Admission | None:
    """Return the admission of the first reference, unless the run may be refused."""
    try:
        for read_variable in (read_fixed_count, read_mode, read_ports, create_tier):
            read_variable()
        admission, _ = await asyncio.shield(admissions.first_request)
        check_root_page(admission)
        version = admission.version
        limit_bytes = resolve_max_fetch(settings.max_fetch, version.size, budget.total_bytes)
    except PinchError:
        return None
    comparison = admission.traces, settings.trace_query, settings.inputs, version.number, limit_bytes
    return None if list_exceeding_traces(*comparison) else admission


def send_announcement(owner: socket.socket, version: Version | None) -> None:
    with contextlib.suppress(ConnectionError):
        owner.send(encode_packet(Announcement(os.getpid(), version)), socket.MSG_NOSIGNAL)
