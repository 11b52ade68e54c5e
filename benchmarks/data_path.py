"""Measure fetch rate, hits, mappings, writes, launch and memory: python -m benchmarks.data_path."""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.emulated_link import CLUSTER_ADDRESS, create_link
from benchmarks.mix import MIB, build_environment

PROBES = Path(__file__).with_name("data_path_probes.py")
FIGURES = ("fetch", "hits", "mappings", "writes", "launch", "memory")


def measure_figures(options: argparse.Namespace, directory: Path) -> None:
    source = directory / "source" / "data.bin"
    source.parent.mkdir()
    with source.open("wb") as file:
        for _ in range(options.mebibytes):
            file.write(os.urandom(MIB))
    environment = build_environment() | {"PINCH_CONFIG": str(directory / "cluster" / "client.toml")}
    python = Path(options.pinch).with_name("python")

    def call_pinch(prefix: list[str], *arguments: object) -> tuple[str, float]:
        start_time = time.perf_counter()
        command = [*prefix, options.pinch, *map(str, arguments)]
        result = subprocess.run(command, cwd=directory, env=environment, capture_output=True, text=True)
        seconds = time.perf_counter() - start_time
        if result.returncode:
            raise SystemExit(result.stderr)
        for output_directory in directory.glob("pinch-output-*"):
            shutil.rmtree(output_directory)
        return result.stdout, seconds

    def run_probe(prefix: list[str], probe: str) -> dict[str, float]:
        limits = ["--cache-budget", "64MiB", "--max-fetch", "100%"]
        if probe == "launch":
            return {"seconds": call_pinch(prefix, "run", "data", *limits, "--", "true")[1]}
        return json.loads(call_pinch(prefix, "run", "data", *limits, "--", python, PROBES, probe, source)[0])

    with create_link("wan") as link:
        try:
            call_pinch(
                link.cluster_prefix,
                "cluster",
                "up",
                directory / "cluster",
                "--storage-nodes",
                16,
                "--host",
                CLUSTER_ADDRESS,
            )
            seconds = call_pinch(link.cluster_prefix, "publish", source.parent, "data")[1]
            print(f"publish, loopback: MB/s {source.stat().st_size / seconds / 1e6:.0f}")
            # In the cluster's own namespace there is no link in between, and TLS is still on.
            prefixes = {"loopback": link.cluster_prefix, "wan": link.worker_prefix}
            for probe in options.figures:
                for path_name in prefixes if probe in ("fetch", "launch") else ["loopback"]:
                    repeats = [run_probe(prefixes[path_name], probe) for _ in range(options.repeats)]
                    for name in repeats[0]:
                        values = [figures[name] for figures in repeats]
                        spread = f"({min(values):.4g} to {max(values):.4g})"
                        print(f"{probe}, {path_name}: {name} {statistics.median(values):.4g} {spread}")
        finally:
            call_pinch(link.cluster_prefix, "cluster", "down", directory / "cluster")


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.data_path", description=__doc__)
    parser.add_argument("--figures", nargs="+", choices=FIGURES, default=FIGURES)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--mebibytes", type=int, default=2048, help="size of the test file")
    parser.add_argument("--directory", help="where to put the file and the cluster")
    parser.add_argument(
        "--pinch",
        type=os.path.abspath,
        default=str(Path(sys.executable).with_name("pinch")),
        help="pinch executable",
    )
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        measure_figures(options, Path(directory).absolute())


if __name__ == "__main__":
    main()
