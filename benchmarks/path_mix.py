"""Mixes whose analyses read by path only. Their reads are not logged, and their dataset has one version."""

import sys
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from benchmarks.generate import generate_dataset, get_version_directory
from benchmarks.mix import Run
from benchmarks.mix_definition import SMALL_WORKER, MixDefinition, WorkerSize
from benchmarks.systems import LOCAL, MOUNT_PEERS
from benchmarks.workload import Workload


@dataclass(frozen=True)
class PathRun(Run):
    """A run that needs no Pinch package, so it uses the harness's interpreter with every build."""

    input_pattern: str = "**/*"
    # The bytes that it reads over the size of its inputs, or 0 if that is unknown.
    pass_count: float = 0

    # These datasets are small, so a run may read most of one.
    pinch_options = ("--max-fetch", "100%")

    def build_command(self, python: str, script_path: Path, location: str | Path) -> list[str]:
        return super().build_command(sys.executable, script_path, location)


def characterize_path_run(run: PathRun, version_directory: Path, budget_bytes: int) -> Workload:
    files = sorted(path for path in version_directory.glob(run.input_pattern) if path.is_file())
    bytes_read = round(run.pass_count * sum(path.stat().st_size for path in files))
    return Workload(None, 0, bytes_read, 0, 0, [str(path.relative_to(version_directory)) for path in files])


def define_path_mix(
    runs: tuple[PathRun, ...],
    write_dataset: Callable[[Path, float, int], None],
    default_seed: int,
    get_worker_size: Callable[[float], WorkerSize] = lambda scale: SMALL_WORKER,
    is_scalable: bool = False,
) -> MixDefinition:
    """write_dataset takes the version's directory, the scale and the seed."""

    def generate_version(data_directory: Path, scale: float, seed: int) -> None:
        directory = get_version_directory(data_directory, 1)
        generate_dataset(data_directory, scale, seed, lambda: write_dataset(directory, scale, seed))

    systems = (LOCAL, "mount", "mount-no-prefetch", *MOUNT_PEERS)
    return MixDefinition(
        runs, systems, generate_version, characterize_path_run, default_seed, get_worker_size, is_scalable
    )
