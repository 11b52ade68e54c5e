"""Time the day's mix, the idioms and the real worker's mix through the mount, and account for the slowdown.

Each suite gets a new cluster of the measured build. The exit status is 1 if a run fails or prints another
result than on the local copy.
"""

import argparse
import contextlib
import subprocess
import sys
import tempfile
from pathlib import Path

from benchmarks.emulated_link import PROFILES
from benchmarks.main_job_report import print_main_job_report
from benchmarks.mix import Kind, select_runs
from benchmarks.options import DEFAULT_DIRECTORY, MIXES, parse_options, parse_path
from benchmarks.results import Results
from benchmarks.run import exit_on_termination, has_failure, measure_mix

SUITES = ("day", "idioms", "real")
SHORT_SCALES = {"day": 0.25, "real": 0.125}
SHORT_RUNS = {"idioms": MIXES["idioms"].runs[1::2], "real": select_runs([Kind.FIRST], MIXES["real"].runs)}
SHORT_OPTIONS = ["--storage-nodes", "8", "--timeout", "90"]
FULL_OPTIONS = ["--storage-nodes", "16", "--timeout", "900"]
# Otherwise the first local run to import one would read it from disk.
ANALYSIS_IMPORTS = "import h5py, pandas, pynwb, scipy.fft, scipy.ndimage, scipy.signal, tifffile, zarr"


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        "python -m benchmarks.main_job",
        description=__doc__,
        epilog="Other options, such as --pinch, --worker-cpus and --repeats, are those of benchmarks.run.",
        allow_abbrev=False,
    )
    add = parser.add_argument
    add("--suites", nargs="+", choices=MIXES, default=SUITES, metavar="MIX", help="default: day idioms real")
    add("--short", action="store_true", help="smaller datasets, fewer runs and 8 storage nodes")
    add("--runs", nargs="+", metavar="NAME", help="analyses, kinds or full run names; default: all")
    add("--scale", type=float, help="of the day's mix and the real worker's; default: 1, less with --short")
    add("--seed", type=int, help="of the datasets; default: each suite's own")
    add("--link", choices=PROFILES, default="wan", help="default: wan")
    add("--system", choices=("mount", "mount-no-prefetch"), default="mount", help="default: mount")
    add("--work-directory", type=parse_path, default=DEFAULT_DIRECTORY, help="for reused data, and clusters")
    add("--scratch-directory", default=tempfile.gettempdir(), help="for the worker's cache; not on tmpfs")
    add("--output-directory", type=parse_path, help="for SUITE.json; default: the work directory")
    return parser


def select_run_names(suite: str, options: argparse.Namespace) -> list[str]:
    if options.runs:
        return [run.name for run in MIXES[suite].runs if run.matches_any(options.runs)]
    short_runs = SHORT_RUNS.get(suite) if options.short else None
    return [run.name for run in short_runs or MIXES[suite].runs]


def measure_suite(suite: str, options: argparse.Namespace, other_arguments: list[str]) -> Results:
    mix = MIXES[suite]
    seed = mix.default_seed if options.seed is None else options.seed
    scale = 1
    if mix.is_scalable and options.scale is not None:
        scale = options.scale
    elif mix.is_scalable and options.short:
        scale = SHORT_SCALES[suite]
    with tempfile.TemporaryDirectory(prefix="cluster-", dir=options.work_directory) as cluster_parent:
        arguments = [
            *("--mix", suite, "--scale", scale, "--seed", seed, "--link", options.link),
            *("--systems", options.system, "--runs", *select_run_names(suite, options)),
            *("--data-directory", options.work_directory / f"{suite}-scale-{scale:g}-seed-{seed}"),
            *("--cluster-directory", Path(cluster_parent, "cluster")),
            *("--work-directory", options.scratch_directory),
            *("--output", (options.output_directory or options.work_directory) / f"{suite}.json"),
            *(SHORT_OPTIONS if options.short else FULL_OPTIONS),
        ]
        mix_options = parse_options([*map(str, arguments), *other_arguments])
        # The totals must come last, also for a caller that appends standard error to the output.
        with contextlib.redirect_stderr(sys.stdout):
            return measure_mix(mix_options)


def main() -> int:
    sys.stdout.reconfigure(line_buffering=True)
    parser = build_parser()
    options, other_arguments = parser.parse_known_args()
    for pattern in options.runs or ():
        if not any(run.matches_any([pattern]) for suite in options.suites for run in MIXES[suite].runs):
            parser.error(f"{pattern!r} is not the analysis, kind or name of a run in {options.suites}")
    options.work_directory.mkdir(parents=True, exist_ok=True)
    subprocess.run([sys.executable, "-c", ANALYSIS_IMPORTS], check=True)
    results_by_suite = {
        suite: measure_suite(suite, options, other_arguments)
        for suite in options.suites
        if select_run_names(suite, options)
    }
    print_main_job_report(results_by_suite, options.system)
    return int(any(map(has_failure, results_by_suite.values())))


if __name__ == "__main__":
    exit_on_termination()
    sys.exit(main())
