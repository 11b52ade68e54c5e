"""The reference: a full local copy in the page cache."""

import os
import sys

from benchmarks.systems import System
from benchmarks.worker import Job, Measurement, create_scratch_directory, measure_command


def warm_page_cache(job: Job) -> None:
    """Read the job's files here, so that their pages are not charged to the worker's cgroup."""
    with open(os.devnull, "wb") as null_device:
        for path in job.workload.paths:
            with open(job.version_directory / path, "rb", buffering=0) as file:
                while os.sendfile(null_device.fileno(), file.fileno(), None, 1 << 30):
                    pass


class LocalCopy(System):
    def measure_job(self, job: Job) -> Measurement:
        warm_page_cache(job)
        command = job.run.build_command(sys.executable, job.script_path, job.version_directory)
        with create_scratch_directory(job.work_directory) as scratch_directory:
            return measure_command(job, command, scratch_directory)
