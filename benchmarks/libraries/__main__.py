"""Time libraries through each interface, over an emulated link: python -m benchmarks.libraries.

Each cell has the seconds of a first pass, with an empty cache and no trace, those of a second pass in the
same process, and the megabytes downloaded.
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
import uuid
from pathlib import Path

from benchmarks.emulated_link import PROFILES, Link, create_link
from benchmarks.libraries.cases import CASES, HDF5_INTERFACES
from benchmarks.mix import build_environment
from benchmarks.systems.origin import ORIGIN_URL, open_origin
from benchmarks.systems.pinch_cluster import PinchCluster

STORAGE_NODE_COUNT = 8
RUN_OPTIONS = ["--cache-budget", "512MiB", "--max-fetch", "100%"]


def run_command(*command: object, variables: dict[str, str] | None = None) -> str:
    environment = build_environment() | (variables or {})
    result = subprocess.run(list(map(str, command)), env=environment, capture_output=True, text=True)
    if result.returncode:
        raise SystemExit(result.stderr)
    return result.stdout


def time_case(
    options: argparse.Namespace, cluster: PinchCluster, case_name: str, interface: str, source: Path
) -> dict:
    def run_analysis(link: Link, launcher: list[object], reference: str) -> dict:
        analysis = [
            sys.executable,
            "-m",
            "benchmarks.libraries.cases",
            case_name,
            interface,
            source,
            reference,
        ]
        start_bytes = link.get_downloaded_bytes()
        output = run_command(*link.worker_prefix, *launcher, *analysis, variables=cluster.environment)
        return json.loads(output) | {"bytes": link.get_downloaded_bytes() - start_bytes}

    if interface == "local":
        return run_analysis(cluster.link, [], "")
    if interface == "remfile":
        with open_origin(options.link, source, source.parent) as origin:
            return run_analysis(origin.link, [], f"{ORIGIN_URL}/data")
    name = uuid.uuid4().hex  # A new dataset has no traces.
    publisher = [*cluster.link.cluster_prefix, options.pinch, "publish"]
    run_command(*publisher, source, name, variables=cluster.environment)
    return run_analysis(cluster.link, [options.pinch, "run", name, *RUN_OPTIONS, "--"], f"{name}@1")


def measure_case(options: argparse.Namespace, case_name: str, source: Path) -> str:
    """Return the row of the table. Each case has its own cluster, which bounds the space used."""
    interfaces = ["local", *(name for name in CASES[case_name].interfaces if name in options.interfaces)]
    results = {interface: [] for interface in interfaces}
    with create_link(options.link) as link, tempfile.TemporaryDirectory(dir=options.directory) as directory:
        cluster = PinchCluster(options.pinch, Path(directory, "cluster"), STORAGE_NODE_COUNT, link)
        try:
            cluster.start()
            for interface in interfaces * options.repeats:
                results[interface].append(time_case(options, cluster, case_name, interface, source))
        finally:
            cluster.stop()
    cells = dict.fromkeys(["local", *HDF5_INTERFACES], "")
    for interface, runs in results.items():
        if any(run["digests"] != results["local"][0]["digests"] for run in runs):
            raise SystemExit(f"{case_name} through {interface} differs from the local copy")
        passes = zip(*(run["seconds"] for run in runs), strict=True)
        cells[interface] = " / ".join(f"{statistics.median(seconds):.2f}" for seconds in passes)
        if interface != "local":
            cells[interface] += f" ({statistics.median(run['bytes'] for run in runs) / 1e6:.0f})"
    return f"| `{case_name}` | {' | '.join(cells.values())} |"


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.libraries", description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES)
    parser.add_argument("--interfaces", nargs="+", choices=HDF5_INTERFACES, default=HDF5_INTERFACES)
    parser.add_argument("--link", choices=PROFILES, default="wan")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--directory", help="where to put the data and the cluster")
    parser.add_argument("--pinch", type=Path, default=Path(sys.executable).with_name("pinch"))
    options = parser.parse_args()
    print("| Case | Local | Mount | Handle | URL | remfile |\n| --- | --- | --- | --- | --- | --- |")
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        for case_name in options.cases:
            source = Path(directory, CASES[case_name].write.__name__)
            if not source.exists():
                source.mkdir()
                CASES[case_name].write(source)
            print(measure_case(options, case_name, source), flush=True)


if __name__ == "__main__":
    main()
