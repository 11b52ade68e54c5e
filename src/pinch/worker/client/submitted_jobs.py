"""A job that a run has submitted inherits PINCH_AGENT, but outlives the run, so it needs an agent of its own.

On the submitter's machine, that address is within reach for as long as the run lasts.
"""

import functools
import os
import socket

from pinch.common.system.procfs import iterate_ancestor_pids, read_initial_environment
from pinch.worker.client.script_exit import find_agent_owner_pid
from pinch.worker.ipc.credentials import get_peer_credentials, is_same_user
from pinch.worker.ipc.enclosing_run import get_launcher_address
from pinch.worker.ipc.messages import AGENT_ADDRESS_VARIABLE
from pinch.worker.shared_agent.address import JOB_VARIABLES


@functools.cache
def can_join_agent(address: str) -> bool:
    return find_listener_pid(f"\0{address}") is not None and not is_submitted_job(address)


@functools.cache
def is_submitted_job(address: str) -> bool:
    """Whether a program outside the run of `address`, such as a batch system, has started this process."""
    own_ancestors = list(iterate_ancestor_pids(os.getpid()))
    owner_pid = find_agent_owner_pid() or find_listener_pid(get_launcher_address(address))
    if not owner_pid or owner_pid in (os.getpid(), *own_ancestors):
        return False
    job_entries = {
        os.fsencode(f"{name}={os.environ[name]}") for name in JOB_VARIABLES if os.environ.get(name)
    }
    if job_entries and job_entries <= set(read_initial_environment(owner_pid)):  # A step, as under srun.
        return False
    # An orphan of the run has only ancestors that have its address, and those of the owner.
    agent_entry = os.fsencode(f"{AGENT_ADDRESS_VARIABLE}={address}")
    other_ancestors = set(own_ancestors) - set(iterate_ancestor_pids(owner_pid))
    return any(agent_entry not in read_initial_environment(pid) for pid in other_ancestors)


def find_listener_pid(socket_address: str) -> int | None:
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as probe:
        probe.settimeout(None)
        if probe.connect_ex(socket_address) or not is_same_user(probe):
            return None
        return get_peer_credentials(probe)[0]
