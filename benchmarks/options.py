"""The command line of benchmarks.run."""

import argparse
import os
import re
import shutil
import sys
from pathlib import Path

from benchmarks.emulated_link import PROFILES
from benchmarks.generate import DEFAULT_SEED, generate_dataset
from benchmarks.idioms.mix import IDIOM_MIX
from benchmarks.layout_mix.mix import LAYOUT_MIX
from benchmarks.library_mixes import LIBRARY_MIXES
from benchmarks.mix import MIB, MIX, select_runs
from benchmarks.mix_definition import MixDefinition
from benchmarks.real_worker.mix import REAL_WORKER_MIX
from benchmarks.systems import LOCAL, MOUNT_PEERS, PEERS, PINCH_SYSTEMS
from benchmarks.unseen.mix import UNSEEN_MIX
from benchmarks.workflows.mix import WORKFLOW_MIX
from benchmarks.workload import characterize_run

DEFAULT_DIRECTORY = Path(__file__).parent.parent / "build" / "benchmark"
SYSTEM_GROUPS = {"pinch": PINCH_SYSTEMS, "peers": PEERS}
ALL_SYSTEMS = (LOCAL, *PINCH_SYSTEMS, *PEERS)
MIXES = {
    "day": MixDefinition(MIX, ALL_SYSTEMS, generate_dataset, characterize_run, DEFAULT_SEED),
    "idioms": IDIOM_MIX,
    "unseen": UNSEEN_MIX,
    "workflows": WORKFLOW_MIX,
    "real": REAL_WORKER_MIX,
    "layout": LAYOUT_MIX,
    **LIBRARY_MIXES,
}


def parse_size(text: str) -> int:
    if not (match := re.fullmatch(r"([1-9][0-9]*)(MiB|GiB)", text)):
        raise argparse.ArgumentTypeError(f"expected a size such as 128MiB or 2GiB, got {text!r}")
    return int(match[1]) * (MIB if match[2] == "MiB" else 1024 * MIB)


def parse_count(text: str) -> int:
    if not text.isdigit() or int(text) < 1:
        raise argparse.ArgumentTypeError(f"expected a positive integer, got {text!r}")
    return int(text)


def parse_cpus(text: str) -> list[int]:
    if not (match := re.fullmatch(r"([0-9]+)-([0-9]+)", text)) or int(match[1]) > int(match[2]):
        raise argparse.ArgumentTypeError(f"expected a range of CPUs such as 24-31, got {text!r}")
    return list(range(int(match[1]), int(match[2]) + 1))


def parse_path(text: str) -> Path:
    return Path(text).resolve()


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        "python -m benchmarks.run",
        description="Run a mix on the local copy, Pinch and the peers, and print the slowdowns.",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    systems = [*ALL_SYSTEMS, *SYSTEM_GROUPS]
    add("--systems", nargs="+", choices=systems, default=list(SYSTEM_GROUPS), help="local always runs")
    add("--mix", choices=MIXES, default="day", help="each needs its own data and cluster directories")
    add("--runs", nargs="+", metavar="NAME", help="analyses, kinds or full run names; all if omitted")
    add("--peer-configurations", nargs="+", metavar="NAME", help="names in systems/peers.py; all if omitted")
    add("--config", type=parse_path, help="client.toml of a running cluster, to use over the real network")
    add("--link", choices=PROFILES, default="wan", help="link profile")
    add("--budget", type=parse_size, help="instead of the mix's cache budget; lfp_spectra always gets 48MiB")
    add("--memory", type=parse_size, help="instead of the mix's memory limit")
    add(
        "--worker-cpus",
        type=parse_cpus,
        metavar="FIRST-LAST",
        help="the worker gets the last 8 or 4 of these",
    )
    add("--repeats", type=parse_count, default=1, help="passes of the mix on each system, alternating")
    add("--timeout", type=parse_count, default=180, metavar="SECONDS", help="limit of one run")
    add(
        "--reuse",
        nargs="+",
        type=parse_path,
        default=[],
        metavar="JSON",
        help="take peers from earlier results",
    )
    add("--output", type=parse_path, default=DEFAULT_DIRECTORY / "results.json", help="JSON results")
    add("--prepare-only", action="store_true", help="generate and publish the dataset, then exit")
    add("--scale", type=float, default=1.0, help="1 gives 20 GB; 0 gives the smallest dataset")
    add("--seed", type=int, help="of the dataset; another needs empty data and cluster directories")
    add("--storage-nodes", type=parse_count, default=16, help="size of the Pinch cluster")
    for name, purpose in (
        ("data", "the local copy"),
        ("cluster", "Pinch's nodes"),
        ("work", "workers' scratch"),
    ):
        add(f"--{name}-directory", type=parse_path, default=DEFAULT_DIRECTORY / name, help=f"for {purpose}")
    add("--pinch", default=str(Path(sys.executable).with_name("pinch")), help="pinch executable")
    add("--rclone", default="rclone", help="rclone executable, version 1.68 or later")
    return parser


def parse_options(arguments: list[str] | None = None) -> argparse.Namespace:
    """Parse and validate the options. systems becomes a list of names, and runs a list of Run."""
    parser = build_parser()
    options = parser.parse_args(arguments)
    selected = {LOCAL, *(system for name in options.systems for system in SYSTEM_GROUPS.get(name, (name,)))}
    mix = options.mix_definition = MIXES[options.mix]
    if options.seed is None:
        options.seed = mix.default_seed
    if options.scale != 1 and not mix.is_scalable:
        parser.error(f"--mix {options.mix} has one size: expected --scale 1, got {options.scale:g}")
    size = mix.get_worker_size(options.scale)
    options.budget, options.memory = options.budget or size.budget_bytes, options.memory or size.memory_bytes
    options.worker_cpus = (options.worker_cpus or sorted(os.sched_getaffinity(0)))[-size.cpu_count :]
    if unsupported := sorted(set(options.systems) - {*mix.systems, *SYSTEM_GROUPS}):
        parser.error(f"--mix {options.mix} does not run on {', '.join(unsupported)}")
    options.systems = [system for system in mix.systems if system in selected]
    if options.prepare_only:
        options.systems = [system for system in options.systems if system not in PEERS]
    try:
        options.runs = select_runs(options.runs, mix.runs)
    except ValueError as error:
        parser.error(str(error))
    for path in options.reuse:
        if not path.is_file():
            parser.error(f"--reuse: {path} does not exist")
    requirements = {
        options.pinch: PINCH_SYSTEMS,
        options.rclone: MOUNT_PEERS,
        "nginx": PEERS,
        **dict.fromkeys(("gcc", "ip", "nsenter"), PEERS if options.config else (*PINCH_SYSTEMS, *PEERS)),
    }
    for executable, systems in requirements.items():
        if set(systems) & set(options.systems) and not shutil.which(executable):
            parser.error(f"executable {executable} not found; see benchmarks/README.md")
    # Measured commands run in another working directory.
    options.pinch, options.rclone = (
        Path(shutil.which(name) or name).absolute() for name in (options.pinch, options.rclone)
    )
    if os.geteuid() != 0:
        parser.error("network namespaces and cgroups require root")
    return options
