"""The results of one invocation, and their JSON form."""

import dataclasses
import json
import math
import statistics
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from benchmarks.systems import PEERS
from benchmarks.worker import Measurement, Status
from benchmarks.workload import Workload


@dataclass
class Results:
    conditions: dict[str, Any]
    # By run name, in the order of the mix.
    workloads: dict[str, Workload]
    measurements: list[Measurement] = field(default_factory=list)

    def get_systems(self) -> list[str]:
        return list(dict.fromkeys(measurement.system for measurement in self.measurements))

    def get_repeats(self, system: str, run: str) -> list[Measurement]:
        return [item for item in self.measurements if (item.system, item.run) == (system, run)]

    def get_typical(self, system: str, run: str) -> Measurement | None:
        """Return a failed repeat if there is one, otherwise the repeat with the median slowdown."""
        repeats = sorted(
            self.get_repeats(system, run), key=lambda item: (self.get_slowdown(item), item.seconds)
        )
        failures = [repeat for repeat in repeats if repeat.status != Status.OK]
        return failures[0] if failures else repeats[len(repeats) // 2] if repeats else None

    def get_best(self, systems: tuple[str, ...], run: str) -> Measurement | None:
        candidates = [typical for system in systems if (typical := self.get_typical(system, run))]
        return min(candidates, key=self.get_slowdown, default=None)

    def get_slowdown(self, measurement: Measurement) -> float:
        """Return wall time over local time. A failed run is infinitely slow."""
        if measurement.status != Status.OK:
            return math.inf
        return measurement.seconds / measurement.local_seconds

    def summarize(self, systems: tuple[str, ...]) -> dict[str, float] | None:
        """Summarize the best of the systems in each run that any of them can execute."""
        chosen = [best for run in self.workloads if (best := self.get_best(systems, run))]
        if not chosen:
            return None
        slowdowns = [self.get_slowdown(measurement) for measurement in chosen]
        failure_count = slowdowns.count(math.inf)
        seconds = math.inf if failure_count else sum(measurement.seconds for measurement in chosen)
        return {
            "run_count": len(chosen),
            "failure_count": failure_count,
            "seconds": seconds,
            "total": seconds / sum(measurement.local_seconds for measurement in chosen),
            "median": statistics.median(slowdowns),
            "worst": max(slowdowns),
        }

    def reuse_peers(self, path: Path, excluded_systems: list[str]) -> None:
        """Add the peers' measurements that path holds for the same link, runs, outputs and budgets."""
        saved = load_results(path)
        for key in ("link", "budget_bytes", "dataset"):
            if saved.conditions[key] != self.conditions[key]:
                raise SystemExit(f"{path} has {key} {saved.conditions[key]}, expected {self.conditions[key]}")
        for run in self.workloads.keys() & saved.workloads.keys():
            # Digests are not compared, because floating-point results depend on the CPU.
            if saved.workloads[run].bytes_read != self.workloads[run].bytes_read:
                raise SystemExit(f"{path} was measured with another definition of the run {run}")
        self.conditions.setdefault("reused_from", []).append(saved.conditions["date"])
        self.measurements += [
            measurement
            for measurement in saved.measurements
            if measurement.system in PEERS
            and measurement.system not in excluded_systems
            and measurement.run in self.workloads
        ]

    def save(self, path: Path) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(json.dumps(dataclasses.asdict(self), indent=1))


def load_results(path: Path) -> Results:
    content = json.loads(path.read_text())
    return Results(
        content["conditions"],
        {run: Workload(**fields) for run, fields in content["workloads"].items()},
        [Measurement(**fields | {"status": Status(fields["status"])}) for fields in content["measurements"]],
    )
