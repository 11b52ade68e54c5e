"""What the harness needs to know about a mix."""

from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from benchmarks.mix import Run
from benchmarks.workload import Workload


@dataclass(frozen=True)
class MixDefinition:
    runs: tuple[Run, ...]
    # The systems that can execute the runs.
    systems: tuple[str, ...]
    # Arguments: data directory, scale, seed.
    generate_dataset: Callable[[Path, float, int], None]
    # Arguments: run, version directory, budget in bytes.
    characterize_run: Callable[[Run, Path, int], Workload]
    # How many runs are characterized at a time.
    concurrent_run_count: int
    default_seed: int
