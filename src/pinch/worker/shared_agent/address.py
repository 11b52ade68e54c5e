"""Where the shared agent listens. `pinch run` asks before most of its imports."""

import os
import socket

from blake3 import blake3

from pinch.worker.ipc.credentials import is_same_user

# A job's cgroup and lifetime are its own, so it uses no agent from outside, and lends its agent to nobody.
JOB_VARIABLES = ("SLURM_JOB_ID", "PBS_JOBID", "LSB_JOBID", "JOB_ID")
SCOPE_VARIABLES = ("PINCH_CACHE_DIR", *JOB_VARIABLES)
# The tasks of an LSF or Grid Engine array have one job ID.
TASK_VARIABLES = ("LSB_JOBINDEX", "SGE_TASK_ID")


def get_address() -> str:
    values = [os.path.normpath(os.environ.get(name, "")) for name in SCOPE_VARIABLES]
    values += [f"{name}={os.environ[name]}" for name in TASK_VARIABLES if name in os.environ]
    return f"pinch-agent-{os.geteuid()}-{blake3(ascii(values).encode()).hexdigest(8)}"


def connect_to_shared_agent() -> socket.socket | None:
    connection = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    connection.settimeout(None)
    # Any user can bind an abstract address, and a Launch holds a token.
    if connection.connect_ex("\0" + get_address()) == 0 and is_same_user(connection):
        return connection
    connection.close()
    return None
