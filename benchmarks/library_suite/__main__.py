"""Compare each workload of a suite under Pinch, over an emulated link, with a local copy. Requires root.

Arguments after -- are passed to `pinch run`.
"""

import argparse
import contextlib
import json
import os
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.emulated_link import PROFILES, create_link
from benchmarks.library_suite.measurement import measure_workload
from benchmarks.library_suite.summary import print_summary
from benchmarks.library_suite.workloads import SuiteWorkload, list_workload_names
from benchmarks.options import DEFAULT_DIRECTORY, parse_count, parse_path


def parse_executable(text: str) -> Path:
    if not (path := shutil.which(text)):
        raise argparse.ArgumentTypeError(f"executable {text} not found")
    # Resolving the symlink of an interpreter would leave its virtual environment.
    return Path(path).absolute()


def parse_options(arguments: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser("python -m benchmarks.library_suite", description=__doc__)
    add = parser.add_argument
    add("workloads", nargs="*", metavar="WORKLOAD", help="default: all")
    add("--suite", type=parse_path, default=Path(__file__).parent, help="directory of workloads")
    add("--python", type=parse_executable, default=sys.executable, help="has the suite's requirements.txt")
    add(
        "--pinch",
        type=parse_executable,
        action="append",
        help="a build; repeat it to alternate between builds",
    )
    add("--repeats", type=parse_count, default=1, help="passes of each workload on each build")
    add("--link", choices=PROFILES, default="wan", help="default: %(default)s")
    add("--cache-budget", default="128MiB", help="default: %(default)s")
    add(
        "--timeout", type=parse_count, default=180, metavar="SECONDS", help="of one run; default: %(default)s"
    )
    add("--data-directory", type=parse_path, help="keep the generated data here; default: delete it")
    add("--cluster-directory", type=parse_path, default="/dev/shm", help="for nodes; default: %(default)s")
    add("--work-directory", type=parse_path, default=tempfile.gettempdir(), help="for the worker's scratch")
    add("--output", type=parse_path, help="append JSON lines here; default: a new file in build/benchmark/")
    separator_index = arguments.index("--") if "--" in arguments else len(arguments)
    options = parser.parse_intermixed_args(arguments[:separator_index])
    options.run_options = arguments[separator_index + 1 :]
    if not (names := list_workload_names(options.suite)):
        parser.error(f"--suite: {options.suite} has no */generate.py")
    if unknown_names := sorted(set(options.workloads) - set(names)):
        parser.error(f"unknown workloads {', '.join(unknown_names)}; the suite has {', '.join(names)}")
    if os.geteuid() != 0:
        parser.error("network namespaces require root")
    options.workloads = options.workloads or names
    options.pinch = options.pinch or [Path(sys.executable).with_name("pinch")]
    default_name = f"{options.suite.name}-{time.strftime('%Y%m%d-%H%M%S')}-{os.getpid()}.jsonl"
    options.output = options.output or DEFAULT_DIRECTORY / default_name
    return options


def main() -> int:
    options = parse_options(sys.argv[1:])
    # Stop the cluster and delete the namespaces on SIGTERM too.
    signal.signal(signal.SIGTERM, lambda signal_number, _: sys.exit(128 + signal_number))
    for directory in (options.output.parent, options.cluster_directory, options.work_directory):
        directory.mkdir(parents=True, exist_ok=True)
    print(f"Results: {options.output}", file=sys.stderr)
    results = []
    with create_link(options.link) as link, options.output.open("a") as output_file:
        for name in options.workloads:
            workload = SuiteWorkload(options.suite / name, options.python)
            with contextlib.ExitStack() as stack:
                data_directory = options.data_directory or stack.enter_context(
                    tempfile.TemporaryDirectory(prefix="suite-data-", dir=options.cluster_directory)
                )
                source_directory = workload.generate_subjects(Path(data_directory))
                measurements = measure_workload(workload, source_directory, link, options)
                for result in stack.enter_context(contextlib.closing(measurements)):
                    results.append(result)
                    print(json.dumps(result), file=output_file, flush=True)
                    print(
                        f"{name} {result['run']} on {result['pinch']}: {result['seconds']:.2f} s, "
                        f"local {result['local_seconds']:.2f} s"
                        f"{'' if result['is_output_equal'] else ', FAILED OR WRONG OUTPUT'}",
                        file=sys.stderr,
                    )
    print_summary(results)
    return 0 if all(result["is_output_equal"] for result in results) else 1


if __name__ == "__main__":
    sys.exit(main())
