"""Finds the process whose exit is the end of the batch job that has started a shared agent."""

import os

from pinch.common.system.procfs import iterate_ancestor_pids, read_initial_environment, read_process_status
from pinch.worker.shared_agent.address import JOB_VARIABLES


def find_job_pid() -> int | None:
    """Return None outside a batch job, or if no process of this PID namespace represents the job."""
    entries = {os.fsencode(f"{name}={os.environ[name]}") for name in JOB_VARIABLES if os.environ.get(name)}
    if not entries:
        return None
    ancestor_pids = list(iterate_ancestor_pids(os.getpid()))

    def has_job_id(pid: int) -> bool:
        return not entries.isdisjoint(read_initial_environment(pid))

    # Slurm's sessions have no leader. In a container, this number can belong to an unrelated process.
    if (text := os.environ.get("SLURM_TASK_PID", "")).isdecimal() and (
        int(text) in ancestor_pids or has_job_id(int(text))
    ):
        return int(text)
    if read_process_status(leader_pid := os.getsid(0)).is_running:
        return leader_pid
    return next(filter(has_job_id, reversed(ancestor_pids)), None)
