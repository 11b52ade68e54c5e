"""Runs the lab at peak or a study start on this machine: a temporary cluster behind an emulated link.

It executes the commands of benchmarks.scale.peak, herd and machines, and needs root.
"""

import contextlib
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import click

from benchmarks.emulated_link import CLUSTER_ADDRESS, PROFILES, WORKER_ADDRESS, create_link
from benchmarks.generate import generate_dataset, get_version_directory
from benchmarks.scale import peak

NODES, MACHINES = "benchmarks.cluster.nodes", "benchmarks.scale.machines"
PEAK, HERD = "benchmarks.scale.peak", "benchmarks.scale.herd"
SITE = "workers"
START_DELAY_SECONDS = 4
MAX_TRIAL_SECONDS = 3600


class Lab:
    """The processes on both sides of the link. They end when stack is closed."""

    def __init__(self, stack, work_directory, link_profile, storage_node_count, cache_node_count, faults):
        self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=work_directory)))
        self._stack = stack
        self._faults = faults
        self._cluster, self._logs = self.directory / "cluster", self.directory / "logs"
        link = stack.enter_context(create_link(link_profile))
        self._prefixes = {"cluster": link.cluster_prefix, "worker": link.worker_prefix}
        self._environment = os.environ | {"PINCH_CONFIG": str(self._cluster / "client.toml")}
        hosts = [CLUSTER_ADDRESS] * 4
        self.run_module(
            "cluster", NODES, "provision", self._cluster, *hosts, storage_nodes=storage_node_count
        )
        directories = {"data_directory": self.directory / "data", "log_directory": self._logs}
        self.start_module("cluster", NODES, "start", self._cluster, CLUSTER_ADDRESS, **directories)
        self.run_module("cluster", NODES, "register", self._cluster)
        for index in range(cache_node_count):
            self._environment["PINCH_SITE"] = SITE
            self.start_module("worker", NODES, "cache", index, WORKER_ADDRESS, site=SITE, **directories)

    def start_module(self, side, module, *arguments, has_samples=False, **options):
        words = [*arguments, *(f"--{name.replace('_', '-')}={value}" for name, value in options.items())]
        command = [*self._prefixes[side], sys.executable, "-m", module, *map(str, words)]
        with self.samples_path.open("a") as samples:
            process = subprocess.Popen(
                command, stdout=samples if has_samples else None, env=self._environment
            )
        self._stack.enter_context(process)
        self._stack.callback(process.terminate)
        return process

    def run_module(self, *arguments, **options):
        if status := self.start_module(*arguments, **options).wait():
            raise SystemExit(status)

    @property
    def samples_path(self):
        return self.directory / "samples.jsonl"

    def run_trial(self, module, *commands):
        """Run module's commands at once on the worker side, while the faults are injected."""
        start_time = time.time() + START_DELAY_SECONDS
        common = {"has_samples": True, "start_time": start_time}
        monitors = [
            self.start_module(side, MACHINES, "monitor", *arguments, seconds=MAX_TRIAL_SECONDS, **common)
            for side, arguments in (
                ("cluster", ["storage", "--log-directory", self._logs]),
                ("worker", ["worker", "--cluster", self._cluster]),
            )
        ]
        processes = [self.start_module("worker", module, *command, **common) for command in commands]
        for action, name, delay_seconds in self._faults:
            options = common | {"start_time": start_time + delay_seconds}
            processes.append(
                self.start_module("cluster", MACHINES, "fault", self._logs, action, name, **options)
            )
        statuses = [process.wait() for process in processes]
        for monitor in monitors:
            monitor.terminate()
            statuses.append(monitor.wait())
        if any(statuses):
            raise SystemExit(f"the commands of the trial exited with {statuses}")


@click.group(help=__doc__)
@click.option("--work-directory", type=click.Path(exists=True, file_okay=False), help="For the nodes' data.")
@click.option("--link", "link_profile", type=click.Choice(list(PROFILES)), default="wan", show_default=True)
@click.option("--storage-nodes", "storage_node_count", default=8, show_default=True)
@click.option("--cache-nodes", "cache_node_count", default=0, help="On the workers' side of the link.")
@click.option(
    "--fault",
    "faults",
    type=(click.Choice(["kill", "pause"]), str, float),
    multiple=True,
    metavar="kill|pause NODE SECONDS",
    help="NODE is storage-N, cache-N, metadata-N or leader. SECONDS count from the start of the trial.",
)
@click.pass_context
def main(context, **options):
    context.obj = lambda: Lab(context.with_resource(contextlib.ExitStack()), **options)


@main.command("peak")
@click.argument("data_directory", type=click.Path(path_type=Path))
@click.option("--scale", default=1.0, show_default=True, help="Of the dataset; 1 is 20 GB.")
@click.option("--workers", "worker_count", default=8, show_default=True)
@click.option("--seconds", default=60.0, show_default=True)
@click.option("--seed", default=0, show_default=True)
@peak.CATALOG_OPTION
@click.pass_obj
def run_peak(create_lab, data_directory, scale, worker_count, seconds, seed, catalog_job_count):
    """The lab at peak. The dataset is generated in DATA_DIRECTORY, unless it is there."""
    generate_dataset(data_directory, scale)
    version_directory = get_version_directory(data_directory, 1)
    lab = create_lab()
    lab.run_module("cluster", "pinch", "publish", version_directory, peak.DATASET)
    options = [f"--workers={worker_count}", f"--total-workers={worker_count}", f"--seed={seed}"]
    options.append(f"--catalog-jobs={catalog_job_count}")
    lab.run_module("worker", PEAK, "prime", *options, has_samples=True)
    lab.run_trial(PEAK, ["workers", *options, f"--seconds={seconds}"])
    lab.run_module("worker", PEAK, "baseline", version_directory, lab.samples_path, has_samples=True)
    lab.run_module("worker", PEAK, "report", lab.samples_path)


@main.command("herd", context_settings={"ignore_unknown_options": True})
@click.option("--dataset-chunks", "chunk_count", default=600, show_default=True)
@click.option("--spread-seconds", default=10.0, show_default=True)
@click.argument("worker_options", nargs=-1, type=click.UNPROCESSED)
@click.pass_obj
def run_herd(create_lab, chunk_count, spread_seconds, worker_options):
    """A study start. WORKER_OPTIONS are those of `benchmarks.scale.herd workers`."""
    lab = create_lab()
    size_option = f"--dataset-chunks={chunk_count}"
    lab.run_module("cluster", HERD, "publish", lab.directory, size_option)
    launches = ["unrelated", size_option, "--count=0", f"--seconds={spread_seconds}"]
    lab.run_trial(
        HERD, ["workers", size_option, f"--spread-seconds={spread_seconds}", *worker_options], launches
    )
    lab.run_module("worker", HERD, "report", lab.samples_path)


if __name__ == "__main__":
    main()
