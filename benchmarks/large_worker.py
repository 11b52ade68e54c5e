"""One worker of real size, in a 16 GB cgroup with the default budget: python -m benchmarks.large_worker.

Several processes scan a version, or read it at random. Its files repeat eight contents, so the cluster stores
little, while a private agent fetches and caches each file separately. Each run is a new command.
"""

import argparse
import contextlib
import itertools
import json
import os
import subprocess
import sys
import tempfile
import time
import uuid
import zlib
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import psutil

from benchmarks.cgroup import create_memory_cgroup
from benchmarks.emulated_link import CLUSTER_ADDRESS, PROFILES, create_link
from benchmarks.large_worker_readers import CONTENT_COUNT, FILE_BYTES, MIB, ZARR_CHUNK_BYTES
from benchmarks.mix import build_environment

READERS = Path(__file__).with_name("large_worker_readers.py")
INTERFACES = ("mount", "handle", "fsspec", "zarr")
PATHS = ("link", "loopback")
PINCH = [sys.executable, "-m", "pinch"]
SAMPLE_SECONDS = 0.2
ZARR_METADATA = {
    "zarr_format": 3,
    "node_type": "array",
    "shape": [FILE_BYTES],
    "data_type": "uint8",
    "chunk_grid": {"name": "regular", "configuration": {"chunk_shape": [ZARR_CHUNK_BYTES]}},
    "chunk_key_encoding": {"name": "default"},
    "fill_value": 0,
    "codecs": [{"name": "bytes"}],
}


def create_source(directory: Path, file_count: int) -> None:
    (directory / "files").mkdir(parents=True)
    checksums = []
    for index in range(file_count):
        file, array = directory / "files" / str(index), directory / "arrays" / str(index)
        (array / "c").mkdir(parents=True)
        (array / "zarr.json").write_text(json.dumps(ZARR_METADATA))
        if index < CONTENT_COUNT:
            file.write_bytes(data := os.urandom(FILE_BYTES))
            checksums.append(zlib.crc32(data))
            for number, start in enumerate(range(0, FILE_BYTES, ZARR_CHUNK_BYTES)):
                (array / "c" / str(number)).write_bytes(data[start : start + ZARR_CHUNK_BYTES])
        else:
            os.link(file.with_name(str(index % CONTENT_COUNT)), file)
            for chunk in (array.with_name(str(index % CONTENT_COUNT)) / "c").iterdir():
                os.link(chunk, array / "c" / chunk.name)
    (directory / "checksums.json").write_text(json.dumps(checksums))


@contextlib.contextmanager
def start_cluster(directory: Path, link_name: str, gibibytes: int) -> Iterator[dict[str, list[str]]]:
    """Yield the worker's command prefix for each path. On loopback, TLS is still on."""
    create_source(directory / "source", (gibibytes << 30) // FILE_BYTES)
    environment = build_environment() | {"PINCH_CONFIG": str(directory / "cluster" / "client.toml")}
    with create_link(link_name) as link:

        def call_pinch(*arguments: object) -> None:
            command = [*link.cluster_prefix, *PINCH, *map(str, arguments)]
            subprocess.run(command, env=environment, check=True, stdout=subprocess.DEVNULL)

        try:
            call_pinch(
                "cluster", "up", directory / "cluster", "--storage-nodes", 16, "--host", CLUSTER_ADDRESS
            )
            call_pinch("publish", directory / "source", "data")
            yield {"link": link.worker_prefix, "loopback": link.cluster_prefix}
        finally:
            call_pinch("cluster", "down", directory / "cluster")


def get_role(process: psutil.Process) -> str:
    command = " ".join(process.cmdline())
    if "pinch.worker.fetch" in command:
        return "fetch"
    if "serve_agent" in command:
        return "prediction"
    if "pinch run" not in command:
        return "analysis" if READERS.name in command else "other"
    targets = {os.readlink(entry) for entry in Path(f"/proc/{process.pid}/fd").iterdir()}
    if "/dev/fuse" in targets and any("pinch-cache" in target for target in targets):
        return "mount"
    return "agent" if any("pinch-cache" in target for target in targets) else "other"


def sample_run(launcher: subprocess.Popen[bytes], list_pids) -> tuple[Counter[str], int, list[int]]:
    """Return CPU seconds by role, the number of fetch processes, and samples of Pinch's private memory."""
    roles, cpu_seconds, memory_samples = {}, {}, []
    while launcher.poll() is None:
        private_bytes = 0
        for pid in list_pids():
            with contextlib.suppress(psutil.Error, OSError):
                process = psutil.Process(pid)
                if roles.get(pid, "other") == "other":
                    roles[pid] = get_role(process)
                if roles[pid] != "analysis":
                    cpu_seconds[pid], memory = sum(process.cpu_times()[:2]), process.memory_info()
                    private_bytes += memory.rss - memory.shared
        memory_samples.append(private_bytes)
        time.sleep(SAMPLE_SECONDS)
    totals = Counter()
    for pid, seconds in cpu_seconds.items():
        totals[roles[pid]] += seconds
    return totals, list(roles.values()).count("fetch"), memory_samples


def format_quarter_peaks(memory_samples: list[int]) -> str:
    """Return the peak of each quarter of the run, in MiB."""
    size = -(-len(memory_samples) // 4)
    starts = range(0, len(memory_samples), size)
    return " ".join(f"{max(memory_samples[start : start + size]) / MIB:.0f}" for start in starts)


def measure_run(
    options: argparse.Namespace, directory: Path, prefix: list[str], pattern: str, interface: str
) -> str:
    environment = build_environment() | {"PINCH_CONFIG": str(directory / "cluster" / "client.toml")}
    environment |= {name: value for name, value in os.environ.items() if name.startswith("PINCH_")}
    with create_memory_cgroup(options.memory_limit) as cgroup, tempfile.TemporaryDirectory() as run_directory:
        report_path, program = Path(run_directory, "report.json"), Path(run_directory, uuid.uuid4().hex)
        program.symlink_to(READERS)
        command = [*cgroup.build_prefix(), *prefix, *PINCH, "run", "data", "--max-fetch", "100%"]
        command += [*options.run_options, "--report", report_path, "--", sys.executable, program, pattern]
        command += [
            interface,
            directory / "source",
            str(options.processes),
            str(options.passes),
            READERS.name,
        ]
        with subprocess.Popen(
            command, env=environment, stdout=subprocess.PIPE, cwd=run_directory
        ) as launcher:
            cpu_seconds, fetch_count, memory_samples = sample_run(launcher, cgroup.get_process_ids)
            if launcher.returncode:
                raise SystemExit(f"the run exited with status {launcher.returncode}")
            rates = json.load(launcher.stdout)
        report = json.loads(report_path.read_text())
    if pattern == "scan":
        rate_text = " ".join(f"{rate / 1e6:.0f}" for rate in rates) + " MB/s"
        unit, amount = "s/GB read", report["bytes_read"] / 1e9
    else:
        miss_share = report["miss_count"] / report["read_count"]
        rate_text = " ".join(f"{rate * miss_share:.0f}" for rate in rates) + " misses/s"
        unit, amount = "ms a miss", report["miss_count"] / 1e3
    role_text = ", ".join(f"{role} {seconds / amount:.2f}" for role, seconds in sorted(cpu_seconds.items()))
    return (
        f"{rate_text}; CPU {cpu_seconds.total() / amount:.2f} {unit} ({role_text}); {fetch_count} fetch "
        f"processes; read {report['bytes_read'] / 1e9:.1f} GB, fetched {report['bytes_fetched'] / 1e9:.1f}; "
        f"private memory {format_quarter_peaks(memory_samples)} MiB; "
        f"peak cache {report['peak_cache_bytes'] / MIB:.0f} of {report['cache_budget_bytes'] / MIB:.0f} MiB"
    )


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser("python -m benchmarks.large_worker", description=__doc__)
    parser.add_argument("--link", choices=PROFILES, default="lan")
    parser.add_argument("--paths", nargs="+", choices=PATHS, default=PATHS)
    parser.add_argument("--patterns", nargs="+", choices=("scan", "random"), default=["scan"])
    parser.add_argument("--interfaces", nargs="+", choices=INTERFACES, default=INTERFACES)
    parser.add_argument("--processes", type=int, default=8)
    parser.add_argument("--gibibytes", type=int, default=48, help="size of the files of one pass")
    parser.add_argument("--passes", type=int, default=2)
    parser.add_argument("--memory-limit", type=int, default=16 * 10**9, help="in bytes")
    parser.add_argument("--directory", default="/dev/shm", help="where to put 4 GiB of source and cluster")
    parser.add_argument("run_options", nargs="*", help="after --: options of `pinch run`")
    return parser


def main() -> None:
    options = create_parser().parse_args()
    with (
        tempfile.TemporaryDirectory(dir=options.directory) as directory,
        start_cluster(Path(directory), options.link, options.gibibytes) as prefixes,
    ):
        cases = itertools.product(options.paths, options.patterns, options.interfaces)
        for path, pattern, interface in cases:
            if (pattern, interface) != ("random", "zarr"):
                figures = measure_run(options, Path(directory), prefixes[path], pattern, interface)
                print(f"{path}, {pattern}, {interface}: {figures}", flush=True)


if __name__ == "__main__":
    main()
