"""What the harness needs to know about a mix."""

from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from benchmarks.mix import MIB, Run
from benchmarks.workload import Workload


class WorkerSize(NamedTuple):
    memory_bytes: int
    budget_bytes: int
    cpu_count: int


SMALL_WORKER = WorkerSize(Run.memory_limit_bytes, 128 * MIB, cpu_count=8)


@dataclass(frozen=True)
class MixDefinition:
    runs: tuple[Run, ...]
    # The systems that can execute the runs.
    systems: tuple[str, ...]
    # Arguments: data directory, scale, seed.
    generate_dataset: Callable[[Path, float, int], None]
    # Arguments: run, version directory, budget in bytes.
    characterize_run: Callable[[Run, Path, int], Workload]
    default_seed: int
    # Argument: scale.
    get_worker_size: Callable[[float], WorkerSize] = lambda scale: SMALL_WORKER
    is_scalable: bool = True
