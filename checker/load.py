"""Concurrent clients: publishers, readers, and an administrator who lists, deletes and collects."""

import contextlib
import itertools
import json
import random
import shutil
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

from checker.analysis import INTERFACES, PATTERNS
from checker.commands import Pinch
from checker.history import History
from checker.memory_limit import DISK_TIER_BUDGET_BYTES
from checker.runs import RunPlan, execute_run
from checker.trees import LARGE_DATASET_PREFIX, TreeKey, write_tree

PUBLISH_ATTEMPT_COUNT = 5
RETAINED_VERSION_COUNT = 2
LARGE_RECORDING_FACTOR = 4
GENERATIONS_PER_LOAD = 1_000_000
LARGE_VERSION_CLIENTS = {"patterns", "computed", "pushes", "workers"}


@dataclass(frozen=True)
class LoadOptions:
    seed: int
    reader_count: int
    publisher_count: int
    recording_bytes: int
    budgets: list[int]
    memory_cgroup: str | None
    clients: dict[str, Callable[["Load", random.Random], None]]
    herd_size: int
    herd_period: float
    is_isolated: bool


class Load:
    def __init__(self, pinch: Pinch, history: History, work_directory: Path, options: LoadOptions) -> None:
        self.pinch, self.history, self.work_directory, self.options = pinch, history, work_directory, options
        self.datasets = [
            f"study-{options.seed}-{index}" for index in range((options.publisher_count + 1) // 2)
        ]
        self.herd_dataset = f"herd-{options.recording_bytes}"
        self.large_dataset = f"{LARGE_DATASET_PREFIX}{options.recording_bytes}"
        self.needs_large_version = bool(LARGE_VERSION_CLIENTS & options.clients.keys())
        self.versions: list[str] = []  # Acknowledged and not deleted, oldest first.
        self.trees: dict[str, TreeKey] = {}
        self.herd_version = self.large_version = ""  # The same on every worker host, and never deleted.
        self.first_generation = 0
        self.has_published = threading.Event()
        self._is_stopping = threading.Event()

    def create_successor(self, pinch: Pinch) -> "Load":
        """Return a load with another seed that publishes to, tags and deletes this one's datasets."""
        options = replace(self.options, seed=self.options.seed + 1)
        successor = Load(pinch, self.history, self.work_directory, options)
        successor.datasets, successor.versions, successor.trees = self.datasets, self.versions, self.trees
        successor.first_generation = self.first_generation + GENERATIONS_PER_LOAD
        return successor

    def create_random(self, client: str) -> random.Random:
        return random.Random(f"{self.options.seed} {client}")

    def publish_tree(
        self, dataset: str, publisher: str, generation: int, kill_after: float | None = None
    ) -> str | None:
        """Publish one tree. The first attempt is killed after `kill_after` seconds; failures are retried."""
        factor = LARGE_RECORDING_FACTOR if dataset == self.large_dataset else 1
        key = TreeKey(dataset, publisher, generation, factor * self.options.recording_bytes)
        source_directory = self.work_directory / f"source-{publisher}"
        write_tree(key, source_directory)
        for attempt_index in range(PUBLISH_ATTEMPT_COUNT):
            arguments = ("publish", source_directory, dataset, "--processes", 2)
            result = self.pinch.call(*arguments, kill_after=None if attempt_index else kill_after)
            version = result["stdout"].strip().rpartition("\n")[2] or None
            self.history.append("publish", tree=key.format(), version=version, **result)
            if version:
                self.trees[version] = key
                if dataset in self.datasets:
                    self.versions.append(version)
                self.has_published.set()
                break
        shutil.rmtree(source_directory)
        return version

    def run_publisher(self, index: int) -> None:
        generator = self.create_random(f"publisher {index}")
        for generation in itertools.count(self.first_generation):
            if self._is_stopping.wait(generator.uniform(0.5, 4)):
                return
            kill_after = generator.uniform(0.2, 1.2) if generator.random() < 0.4 else None
            self.publish_tree(self.datasets[index // 2], f"publisher-{index}", generation, kill_after)

    def draw_plain_plan(self, generator: random.Random) -> RunPlan:
        versions = list(self.versions)
        version = versions[int(generator.random() * len(versions))]
        return RunPlan(
            reference=version if generator.random() < 0.7 else version.partition("@")[0],
            interface=generator.choice(INTERFACES),
            pattern=generator.choice(PATTERNS),
            seed=generator.randrange(3),
            swallows_errors=generator.random() < 0.5,
            budget_bytes=generator.choice(self.options.budgets),
            is_buffered=generator.random() < 0.15,
            fault_delay=generator.uniform(0, 0.7),
            fetch_process_count=generator.choice([None, None, None, 2]),
        )

    def limit_fetch(self, plan: RunPlan, generator: random.Random) -> RunPlan:
        """The seed makes the command new, so that admission does not refuse it for an earlier run."""
        return replace(
            plan,
            pattern=generator.choice(["sequential", "strided", "scattered"]),
            seed=generator.randrange(1 << 30),
            max_fetch_bytes=generator.randrange(1 << 20, self.options.recording_bytes),
            stall_timeout=1.5,
        )

    def draw_plan(self, generator: random.Random) -> RunPlan:
        plan = self.draw_plain_plan(generator)
        variants = [
            (plan, 12),
            (replace(plan, stall_timeout=1.5), 3),
            (replace(plan, fault="launcher"), 1),
            (replace(plan, fault="child"), 1),
            (replace(plan, fault="fetch_process", fetch_process_count=2), 2),
            (self.limit_fetch(plan, generator), 1),
            (
                replace(
                    plan, pattern="walk", max_fetch_bytes=self.options.recording_bytes, stall_timeout=1.5
                ),
                1,
            ),
        ]
        if cgroup := self.options.memory_cgroup:
            plan = replace(plan, memory_cgroup=cgroup, budget_bytes=DISK_TIER_BUDGET_BYTES)
            variants += [(plan, 1), (replace(plan, pattern="passes", fault="disk_cache"), 2)]
            variants += [(replace(plan, pattern="passes", fault="fetch_process", fetch_process_count=2), 1)]
        return generator.choices(*zip(*variants, strict=True))[0]

    def run_reader(self, index: int) -> None:
        generator = self.create_random(f"reader {index}")
        while not self._is_stopping.is_set():
            plan = self.draw_plan(generator)
            for _ in range(generator.choice([1, 1, 2])):
                execute_run(self.pinch, self.history, self.work_directory, plan)

    def list_versions(self, dataset: str) -> list[str]:
        result = self.pinch.call("versions", dataset, "--json")
        entries = json.loads(result["stdout"]) if result["status"] == 0 else None
        self.history.append("listing", dataset=dataset, entries=entries, **result | {"stdout": ""})
        return [entry["version"] for entry in entries or []]

    def run_administrator(self) -> None:
        generator = self.create_random("administrator")
        while not self._is_stopping.wait(generator.uniform(0.3, 1.5)):
            dataset = generator.choice(self.datasets)
            listed_versions = self.list_versions(dataset)
            versions = [version for version in self.versions if version.startswith(f"{dataset}@")]
            for version in versions[:-RETAINED_VERSION_COUNT]:
                # A killed launcher leaves its run registered, and only --force deletes that version.
                force = ["--force"] if generator.random() < 0.2 else []
                result = self.pinch.call("delete", version, *force)
                self.history.append("delete", version=version, **result)
                if result["status"] == 0 or (result["status"] == 2 and version not in listed_versions):
                    self.versions.remove(version)
            force = ["--force"] if generator.random() < 0.2 else []
            self.history.append("gc", **self.pinch.call("gc", dataset, *force))

    def repeat_client(self, name: str) -> None:
        generator = self.create_random(name)
        while True:
            self.options.clients[name](self, generator)
            if self._is_stopping.wait(generator.uniform(1, 4)):
                return

    @contextlib.contextmanager
    def run_clients(self, is_single_pass: bool = False) -> Iterator[None]:
        """With `is_single_pass`, each further client has one iteration, however late its thread starts."""
        if is_single_pass:
            self._is_stopping.set()
        for dataset in self.datasets:
            self.publish_tree(dataset, "initial", self.first_generation)
        self.herd_version = self.publish_tree(self.herd_dataset, "initial", 0)
        if self.needs_large_version:
            self.large_version = self.publish_tree(self.large_dataset, "initial", 0)
        if None in (self.herd_version, self.large_version) or len(self.versions) < len(self.datasets):
            raise RuntimeError(f"the first publish failed; see {self.history.path}")
        thread_count = self.options.reader_count + self.options.publisher_count + len(self.options.clients)
        with ThreadPoolExecutor(thread_count + 1) as pool:
            futures = [pool.submit(self.run_administrator)] if self.datasets else []
            futures += [pool.submit(self.repeat_client, name) for name in self.options.clients]
            futures += [pool.submit(self.run_publisher, i) for i in range(self.options.publisher_count)]
            futures += [pool.submit(self.run_reader, i) for i in range(self.options.reader_count)]
            try:
                yield
            finally:
                self._is_stopping.set()
            for future in futures:
                future.result()

    def audit_versions(self) -> None:
        """Read every byte, listing and attribute of every listed version."""
        datasets = [*self.datasets, self.herd_dataset]
        datasets += [self.large_dataset] if self.needs_large_version else []
        versions = [version for dataset in datasets for version in self.list_versions(dataset)]
        self.execute_plans([RunPlan(version, phase="audit", stall_timeout=30) for version in versions])

    def execute_plans(self, plans: list[RunPlan], thread_count: int = 4, **options: object) -> None:
        execute = partial(execute_run, self.pinch, self.history, self.work_directory, **options)
        with ThreadPoolExecutor(thread_count) as pool:
            list(pool.map(execute, plans))
