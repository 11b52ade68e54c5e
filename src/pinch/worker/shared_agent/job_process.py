"""Finds the process whose exit is the end of the batch job that has started a shared agent."""

import os

from pinch.common.system.procfs import (
    iterate_ancestor_pids,
    read_initial_environment,
    read_process_file,
    read_process_status,
)
from pinch.worker.shared_agent.address import JOB_VARIABLES


def find_slurm_daemon_pid(job_id: str) -> int | None:
    """Return a slurmstepd on this node that lasts as long as the job does."""
    titles = tuple(os.fsencode(f"slurmstepd: [{job_id}.{step}]") for step in ("batch", "extern"))
    pids = map(int, filter(str.isdecimal, os.listdir("/proc")))
    return next(
        (
            pid
            for pid in pids
            # Unlike `cmdline`, `comm` can be read while a process is blocked on its memory.
            if read_process_file(pid, "comm") == b"slurmstepd\n"
            and read_process_file(pid, "cmdline").startswith(titles)
        ),
        None,
    )


def find_job_pid() -> int | None:
    """Return None outside a batch job, or if no process of this PID namespace represents the job."""
    entries = {os.fsencode(f"{name}={os.environ[name]}") for name in JOB_VARIABLES if os.environ.get(name)}
    if not entries:
        return None
    ancestor_pids = list(iterate_ancestor_pids(os.getpid()))

    def has_job_id(pid: int) -> bool:
        return not entries.isdisjoint(read_initial_environment(pid))

    if job_id := os.environ.get("SLURM_JOB_ID"):
        if "SLURM_STEP_ID" in os.environ and (daemon_pid := find_slurm_daemon_pid(job_id)):
            return daemon_pid  # A task of `srun` ends before its job.
        for pid in ancestor_pids:
            if read_process_file(pid, "comm") == b"salloc\n":
                return pid
    # Slurm's sessions have no leader. In a container, this number can belong to an unrelated process.
    if (text := os.environ.get("SLURM_TASK_PID", "")).isdecimal() and (
        int(text) in ancestor_pids or has_job_id(int(text))
    ):
        return int(text)
    if read_process_status(leader_pid := os.getsid(0)).is_running:
        return leader_pid
    return next(filter(has_job_id, reversed(ancestor_pids)), None)
