"""Keeps other runs out of a run's default mount, which they can see if there is no mount namespace."""

import os

from pinch.common.errors import PinchError, UnavailableError
from pinch.common.system.procfs import read_process_file
from pinch.worker.ipc.channel import Channel
from pinch.worker.ipc.messages import AGENT_ADDRESS_VARIABLE, Done, Failure, ReportFailure


def fail_run_of_thread(thread_id: int, directory: str) -> bool:
    """Fail the run whose thread has opened a file under `directory`. Return False if it is in no run.

    That run's exit status would not report a failed read of this mount, or its removal.
    """
    prefix = f"{AGENT_ADDRESS_VARIABLE}=".encode()
    entries = read_process_file(thread_id, "environ").split(b"\0")
    address = next((entry.removeprefix(prefix) for entry in entries if entry.startswith(prefix)), b"")
    if not address:
        return False
    error = UnavailableError(
        f"the analysis opened a file under {directory}, the mount of another run, whose failures this run "
        "cannot detect. Read under $PINCH_DATA, or start this run after the other has ended"
    )
    try:
        channel = Channel(os.fsdecode(address))
        channel.close_descriptors()
        channel.call(ReportFailure(Failure.from_error(error)), Done)
    except PinchError:  # Its run has ended.
        return False
    return True
