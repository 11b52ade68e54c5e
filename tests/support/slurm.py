"""A one-node Slurm cluster on loopback, from a private configuration. It needs root."""

import contextlib
import os
import re
import subprocess

from pinch.common.system.files import write_private_file
from pinch.tools.cluster.ports import reserve_port
from tests.support.waiting import wait_until

# The node claims more than the machine has, so that the jobs of the docs fit. A requeued job waits for
# cred_expire seconds.
CONFIGURATION = """
ClusterName=test
SlurmctldHost=localhost(127.0.0.1)
SlurmctldPort={controller_port}
SlurmdPort={node_port}
CommunicationParameters=NoCtldInAddrAny,NoInAddrAny
AuthInfo=socket={directory}/munge.socket,cred_expire=20
StateSaveLocation={directory}
SlurmdSpoolDir={directory}/spool
SlurmctldPidFile={directory}/slurmctld.pid
SlurmdPidFile={directory}/slurmd.pid
SlurmdParameters=config_overrides
MailProg=/bin/true
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
SchedulerParameters=batch_sched_delay=0,sched_interval=1
PreemptType=preempt/partition_prio
PreemptMode=REQUEUE
KillWait=120
NodeName=localhost NodeAddr=127.0.0.1 CPUs=16 RealMemory=65536 TmpDisk=102400
PartitionName=normal Nodes=ALL Default=YES
PartitionName=urgent Nodes=ALL PriorityTier=2
"""
# The daemons bind the address of the machine's name.
AS_LOCALHOST = [
    "unshare",
    "--uts",
    "sh",
    "-c",
    'echo localhost > /proc/sys/kernel/hostname && exec "$@"',
    "sh",
]


class Slurm(contextlib.ExitStack):
    """Jobs get `environment`. `directory` must be readable by their users."""

    def __init__(self, directory, environment):
        super().__init__()
        self.directory = directory
        self.environment = {**environment, "SLURM_CONF": str(directory / "slurm.conf")}

    def start_daemons(self):
        ports = {
            name: self.enter_context(reserve_port("127.0.0.1")).getsockname()[1]
            for name in ("controller_port", "node_port")
        }
        (self.directory / "slurm.conf").write_text(CONFIGURATION.format(directory=self.directory, **ports))
        # Nothing uses cgroups, but the plugin for version 2 would need systemd to start.
        (self.directory / "cgroup.conf").write_text("CgroupPlugin=cgroup/v1\n")
        write_private_file(self.directory / "munge.key-file", os.urandom(128))
        options = (
            f"--{name}={self.directory}/munge.{name}"
            for name in ("socket", "key-file", "pid-file", "seed-file")
        )
        self._start_daemon("munged", "--foreground", *options)
        wait_until((self.directory / "munge.socket").exists)
        self._start_daemon("slurmctld", "-D")
        self._start_daemon("slurmd", "-D")
        wait_until(lambda: "idle" in self.run_command("sinfo", check=False))
        self.callback(self.cancel_jobs)

    def _start_daemon(self, program, *arguments):
        with (self.directory / f"{program}.log").open("wb") as log:
            command = [*AS_LOCALHOST, f"/usr/sbin/{program}", *arguments]
            process = subprocess.Popen(command, env=self.environment, stdout=log, stderr=log)
        self.callback(process.wait)
        self.callback(process.terminate)

    def run_command(self, *command, check=True, **options):
        command = list(map(str, command))
        result = subprocess.run(command, env=self.environment, capture_output=True, text=True, **options)
        assert not check or result.returncode == 0, result.stderr
        return result.stdout

    def submit_job(self, script, directory, *options):
        """Return the job's ID."""
        return self.run_command("sbatch", "--parsable", *options, input=script, cwd=directory).strip()

    def get_job(self, job_id):
        return dict(re.findall(r"(\S+?)=(\S*)", self.run_command("scontrol", "show", "job", job_id)))

    def wait_for_job(self, job_id):
        """Return the final JobState and ExitCode."""
        wait_until(lambda: not self.run_command("squeue", "--noheader", "--jobs", job_id))
        job = self.get_job(job_id)
        return job["JobState"], job["ExitCode"]

    def cancel_jobs(self):
        self.run_command("scancel", "--me")
        wait_until(lambda: not self.run_command("squeue", "--noheader"))
