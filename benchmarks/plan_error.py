"""Compare `pinch plan` with the run that follows it: python -m benchmarks.plan_error, with the options of
benchmarks.run. Each first run of the mix is executed twice, and the plan is for the second execution."""

import contextlib
import json
import subprocess
import sys
import tempfile
from pathlib import Path

from benchmarks.emulated_link import PROFILES
from benchmarks.mix import MIB, Kind, build_environment
from benchmarks.options import parse_options
from benchmarks.report import print_table
from benchmarks.run import characterize_runs, create_job, open_systems
from benchmarks.systems.pinch_worker import PinchWorker
from benchmarks.worker import Job


def plan_job(worker: PinchWorker, job: Job, link_name: str) -> dict:
    cluster = worker.cluster
    command = [
        *(*cluster.link.worker_prefix, cluster.executable, "plan", cluster.references[str(job.run.version)]),
        *(
            "--cache-budget",
            str(job.budget_bytes),
            "--bandwidth",
            f"{PROFILES[link_name][2] / 8}GB",
            "--json",
        ),
        *("--", *job.run.build_command(worker.python, job.script_path, "{data}")),
    ]
    return json.loads(subprocess.check_output(command, env=build_environment() | cluster.environment))


def compare_job(worker: PinchWorker, job: Job, link_name: str) -> dict[str, str]:
    if job.run.kind == Kind.FIRST:
        worker.measure_job(job)
    estimate = plan_job(worker, job, link_name)
    measurement = worker.measure_job(job)
    costs = [cost for cost in (estimate["with_trace"], estimate["without_trace"]) if cost]
    return {
        "run": job.run.name.replace(Kind.FIRST, Kind.RERUN),
        "status": measurement.status,
        "planned MiB": " to ".join(f"{cost['bytes_fetched'] / MIB:.0f}" for cost in costs),
        "MiB": f"{measurement.report['bytes_fetched'] / MIB:.0f}",
        "planned stall s": " to ".join(f"{cost['stall_seconds']:.2f}" for cost in costs),
        "stall s": f"{measurement.report['stall_seconds']:.2f}",
    }


def main() -> None:
    options = parse_options(["--systems", "mount", *sys.argv[1:]])
    options.mix_definition.generate_dataset(options.data_directory, options.scale, options.seed)
    options.work_directory.mkdir(parents=True, exist_ok=True)
    options.runs = [run for run in options.runs if run.kind != Kind.RERUN]
    workloads = characterize_runs(options)
    with contextlib.ExitStack() as stack:
        worker = open_systems(options, stack)["mount"]
        script_directory = stack.enter_context(tempfile.TemporaryDirectory(dir=options.work_directory))
        worker.begin_pass()
        rows = []
        for run in options.runs:
            job = create_job(run, workloads[run.name], Path(script_directory), options)
            rows.append(compare_job(worker, job, options.link))
    print_table("Planned and measured", rows)


if __name__ == "__main__":
    main()
