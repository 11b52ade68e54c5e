"""Time and peak memory of publish, diff, verify, export, repair, gc and launch, at several version sizes.

The layouts `large` (20 files) and `small` (one file for each chunk) use synthetic manifests. `real` stores
every chunk. `linked` publishes real files through symlinked directories, so its chunks are deduplicated.
"""

import contextlib
import os
import shlex
import shutil
import subprocess
import sys
import tempfile
import time
import uuid
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import click
import psutil

from benchmarks.cgroup import create_memory_cgroup
from benchmarks.cluster.fixtures import PINCH_COMMAND, create_cluster, create_source
from benchmarks.cluster.synthetic_version import FILES_PER_DIRECTORY, LAYOUTS, PROBE_BYTE, list_probes
from benchmarks.emulated_link import CLUSTER_ADDRESS, PROFILES, Link, create_link
from pinch.model.digest import CHUNK_BYTES
from pinch.model.names import parse_size
from pinch.tools.cluster.processes import load_local_cluster, stop_processes

WORKER_MEMORY_BYTES = 256 << 20
SAMPLE_SECONDS = 0.05


def read_peak_mebibytes(pid: int) -> int:
    with contextlib.suppress(OSError, IndexError):
        return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10
    return 0


@dataclass
class Benchmark:
    link: Link
    config_file: Path
    cluster_directory: Path | None  # None for a cluster on other hosts, whose nodes are not measured.
    scratch_directory: Path

    @property
    def environment(self) -> dict[str, str]:
        return {**os.environ, "PINCH_CONFIG": str(self.config_file)}

    def measure_command(self, label: str, command: Sequence[object], prefix: list[str] | None = None) -> None:
        nodes = load_local_cluster(self.cluster_directory).nodes if self.cluster_directory else []
        for node in nodes:
            with contextlib.suppress(OSError):
                Path(f"/proc/{node.pid}/clear_refs").write_text("5")  # Resets the peak.
        arguments = [*(self.link.worker_prefix if prefix is None else prefix), *map(str, command)]
        started_at = time.monotonic()
        peak = child_peak = descriptor_count = cpu_seconds = 0
        with psutil.Popen(
            arguments, env=self.environment, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE
        ) as process:
            while process.poll() is None:
                with contextlib.suppress(psutil.Error, OSError):
                    peak = max(peak, read_peak_mebibytes(process.pid))
                    descriptor_count = max(descriptor_count, process.num_fds())
                    cpu_seconds = sum(process.cpu_times()[:2])
                    children = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split()
                    child_peak = max([child_peak, *(read_peak_mebibytes(int(pid)) for pid in children)])
                time.sleep(SAMPLE_SECONDS)
            if process.returncode:
                raise SystemExit(
                    f"{label} exited with status {process.returncode}:\n{process.stderr.read().decode()}"
                )
        line = f"  {label:<18} {time.monotonic() - started_at:7.1f} s; "
        line += f"main process {cpu_seconds:6.1f} CPU s, {peak} MiB, {descriptor_count} descriptors"
        if nodes:
            nodes = load_local_cluster(self.cluster_directory).nodes
            for role in ("metadata", "storage"):
                peaks = [read_peak_mebibytes(node.pid) for node in nodes if node.role == role]
                line += f"; {role} {max(peaks)} MiB"
        print(
            line + (f"; largest child {child_peak} MiB" if child_peak and prefix is None else ""), flush=True
        )

    def measure_pinch(self, label: str, *arguments: object) -> None:
        self.measure_command(label, [*PINCH_COMMAND, *arguments])

    def run_pinch(self, *arguments: object) -> None:
        command = [*self.link.worker_prefix, *PINCH_COMMAND, *map(str, arguments)]
        subprocess.run(command, env=self.environment, check=True, capture_output=True)

    def measure_first_byte(self, name: str, probes: list[tuple[bytes, int]]) -> None:
        """Each run reads another path or offset, so no trace predicts it."""
        seconds, peaks = [], []
        for path, chunk_index in probes:
            analysis = [
                "dd",
                f"if={{data}}/{path.decode()}",
                "bs=1",
                "count=1",
                f"skip={chunk_index * CHUNK_BYTES}",
            ]
            with create_memory_cgroup(WORKER_MEMORY_BYTES) as cgroup:
                command = [
                    *cgroup.build_prefix(),
                    *self.link.worker_prefix,
                    *PINCH_COMMAND,
                    "run",
                    name,
                    "--",
                    *analysis,
                ]
                started_at = time.monotonic()
                with subprocess.Popen(
                    command, env=self.environment, stdout=subprocess.PIPE, stderr=subprocess.PIPE
                ) as process:
                    first_byte = process.stdout.read(1)
                    seconds.append(time.monotonic() - started_at)
                    errors = process.communicate()[1]
                if process.returncode or first_byte != PROBE_BYTE:
                    raise SystemExit(
                        f"the run read {first_byte!r} and exited with {process.returncode}: {errors.decode()}"
                    )
                peaks.append(cgroup.get_peak_bytes() >> 20)
        print(
            f"  first byte         {', '.join(f'{item:.2f}' for item in seconds)} s; "
            f"cgroup peak {max(peaks)} MiB",
            flush=True,
        )

    def measure_synthetic_version(self, name: str, layout: str, chunk_count: int) -> None:
        command = [sys.executable, "-m", "benchmarks.cluster.synthetic_version", name, layout, chunk_count]
        self.measure_command("publish manifest", command)
        self.measure_first_byte(name, list_probes(layout, chunk_count))
        self.measure_command("publish 100 changes", [*command, "--changed"])
        self.measure_pinch("diff", "diff", f"{name}@1", f"{name}@2")
        self.run_pinch("delete", f"{name}@1")
        self.measure_pinch("gc, 100 changes", "gc", name)
        self.run_pinch("delete", f"{name}@2")
        self.run_pinch("gc", name)

    def measure_real_version(self, name: str, file_count: int, file_bytes: int) -> None:
        with create_source(self.scratch_directory, file_count, file_bytes) as source:
            self.measure_pinch("publish", "publish", source, name)
            self.measure_pinch("verify directory", "verify", name, source, "--skip-replicas")
        self.measure_pinch("verify replicas", "verify", name)
        with tempfile.TemporaryDirectory(dir=self.scratch_directory) as destination:
            self.measure_pinch("export", "export", name, f"{destination}/copy")
        if self.cluster_directory:
            node = next(
                node for node in load_local_cluster(self.cluster_directory).nodes if node.role == "storage"
            )
            stop_processes([node])
            shutil.rmtree(node.data_directory)
            pinch = shlex.join(PINCH_COMMAND)
            script = f'{pinch} cluster up "$0" && until {pinch} cluster status --check; do sleep 0.5; done'
            self.measure_command(
                "refill one node", ["sh", "-c", script, self.cluster_directory], self.link.cluster_prefix
            )
        self.run_pinch("delete", f"{name}@1")
        self.measure_pinch("gc, all chunks", "gc", name)

    def measure_linked_version(self, name: str, file_count: int, file_bytes: int) -> None:
        with create_source(self.scratch_directory, FILES_PER_DIRECTORY, file_bytes) as parent:
            (source := parent / "links").mkdir()
            for index in range(file_count // FILES_PER_DIRECTORY):
                (source / str(index)).symlink_to("../0")  # Outside the source, so the publish follows it.
            self.measure_pinch("publish", "publish", source, name)
        self.run_pinch("delete", f"{name}@1")
        self.run_pinch("gc", name)


@click.command()
@click.argument("directory", type=click.Path(exists=True, path_type=Path))
@click.argument("layout", type=click.Choice([*LAYOUTS, "real", "linked"]))
@click.argument("counts", type=int, nargs=-1, required=True)
@click.option("--file-size", default="3000", show_default=True, help="For `real` and `linked`.")
@click.option("--storage-nodes", default=16, show_default=True)
@click.option("--link", "profile", type=click.Choice(list(PROFILES)), help="Use TLS over this emulated link.")
@click.option(
    "--config",
    type=click.Path(exists=True, path_type=Path),
    help="Use this running cluster, as an administrator.",
)
def main(
    directory: Path,
    layout: str,
    counts: tuple[int, ...],
    file_size: str,
    storage_nodes: int,
    profile: str | None,
    config: Path | None,
) -> None:
    """Measure versions of COUNTS chunks (or files, if they are real), with all local data below DIRECTORY."""
    if profile and config:
        raise click.UsageError(
            "--link applies only to the cluster that the benchmark starts, not to --config"
        )
    for count in counts:
        with contextlib.ExitStack() as stack:
            link = stack.enter_context(create_link(profile)) if profile else Link([], [])
            cluster_directory = None
            if config is None:
                host = CLUSTER_ADDRESS if profile else None
                cluster_directory = stack.enter_context(
                    create_cluster(directory, storage_nodes, host, link.cluster_prefix)
                )[2]
            benchmark = Benchmark(
                link, config or cluster_directory / "client.toml", cluster_directory, directory
            )
            print(f"{layout}{' (synthetic manifest)' if layout in LAYOUTS else ''}, {count}:", flush=True)
            name = f"large-version-{uuid.uuid4().hex[:8]}"
            if layout in LAYOUTS:
                benchmark.measure_synthetic_version(name, layout, count)
            elif layout == "real":
                benchmark.measure_real_version(name, count, parse_size(file_size))
            else:
                benchmark.measure_linked_version(name, count, parse_size(file_size))


if __name__ == "__main__":
    main()
