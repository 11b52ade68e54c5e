"""Time the first run of each loop in analyze.py, over an emulated link, against a local copy.

Requires root.
"""

import argparse
import contextlib
import random
import subprocess
import sys
import tempfile
from pathlib import Path

from benchmarks.computed_orders.analyze import LOOPS
from benchmarks.emulated_link import PROFILES, create_link
from benchmarks.library_suite.__main__ import parse_executable
from benchmarks.library_suite.measurement import create_cluster, time_local_run, time_pinch_run
from benchmarks.options import parse_count

DIRECTORY = Path(__file__).parent


class Loop:
    def __init__(self, name: str, seed: int) -> None:
        self.arguments = [name, str(seed)]

    def build_command(self, directory: str | Path) -> list[str]:
        return [sys.executable, str(DIRECTORY / "analyze.py"), str(directory), *self.arguments]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python -m benchmarks.computed_orders", description=__doc__)
    parser.add_argument("loops", nargs="*", metavar="LOOP", help=f"default: all of {', '.join(LOOPS)}")
    parser.add_argument("--pinch", type=parse_executable, action="append", help="repeat it to alternate")
    parser.add_argument("--repeats", type=parse_count, default=1)
    parser.add_argument("--link", choices=PROFILES, default="wan")
    parser.add_argument("--data-directory", type=Path, help="keep the generated data here")
    parser.add_argument("--cluster-directory", type=Path, default="/dev/shm")
    parser.add_argument(
        "--no-prefetch", dest="run_options", action="append_const", const="--no-prefetch", default=[]
    )
    parser.set_defaults(python=Path(sys.executable), timeout=180, cache_budget="128MiB")
    options = parser.parse_args()
    if unknown_names := set(options.loops) - LOOPS.keys():
        parser.error(f"unknown loops: {', '.join(sorted(unknown_names))}")
    options.work_directory = Path(tempfile.gettempdir())
    return options


def main() -> int:
    options, failure_count = parse_options(), 0
    with contextlib.ExitStack() as stack:
        directory = options.data_directory or Path(
            stack.enter_context(tempfile.TemporaryDirectory(dir=options.cluster_directory))
        )
        if not (directory / "trials").exists():
            directory.mkdir(parents=True, exist_ok=True)
            subprocess.run([sys.executable, DIRECTORY / "generate.py", directory, "1"], check=True)
        link = stack.enter_context(create_link(options.link))
        clusters = [
            stack.enter_context(create_cluster(executable, directory, link, options.cluster_directory))
            for executable in options.pinch or [Path(sys.executable).with_name("pinch")]
        ]
        print("loop                build  local s  added s  stall s  resident  unused")
        for name in [name for name in options.loops or LOOPS for _ in range(options.repeats)]:
            loop = Loop(name, random.getrandbits(32))
            for index, cluster in enumerate(clusters):
                local_seconds, expected_digest = time_local_run(loop, directory, options)
                seconds, digest, report = time_pinch_run(loop, "", cluster, options)
                if digest is None or digest != expected_digest:
                    failure_count += 1
                    print(f"{name:20} {index:4}  failed, or printed a wrong digest")
                    continue
                print(
                    f"{name:20} {index:4} {local_seconds:8.2f} {seconds - local_seconds:8.2f} "
                    f"{report['stall_seconds']:8.2f} {1 - report['miss_count'] / report['read_count']:9.0%} "
                    f"{report['unused_prefetch_bytes'] / report['bytes_fetched']:7.0%}",
                    flush=True,
                )
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
