"""Simulates reads of a directory's files, with the order of chunks inferred in the loop."""

import os
from pathlib import Path

from pinch.policy.inference.engine import Engine
from pinch.policy.inference.source import UnreadableError
from pinch.policy.scheduler.budget import divide_budget
from pinch.policy.simulator.link import PROFILES
from pinch.policy.simulator.simulation import Simulation
from pinch.policy.simulator.workload import create_manifest

MIB = 1 << 20
START_SECONDS = 0.15
BATCH_SECONDS = 0.01


class DirectorySource:
    def __init__(self, directory):
        self.directory = Path(directory)
        self.read_extents = []

    def read(self, path, offset, length):
        self.read_extents.append((path, offset, length))
        if self.get_size(path) is None:
            raise UnreadableError(path)
        with open(self.directory / path, "rb") as file:
            return os.pread(file.fileno(), length, offset)

    def read_many(self, extents):
        return [self.read(*extent) for extent in extents]

    def prefetch(self, extents):
        """Local reads have no latency to hide."""

    def get_size(self, path):
        file = self.directory / path
        return file.stat().st_size if file.is_file() else None


class IndexSimulation(Simulation):
    """The process's start and each batch take a fixed time, so that results do not depend on the machine."""

    def __init__(self, directory, predictor_names=("lookahead",), ignored_errors=()):
        files = [path for path in Path(directory).rglob("*") if path.is_file()]
        sizes = {os.fsencode(path.relative_to(directory)): path.stat().st_size for path in files}
        budget = divide_budget(128 * MIB, 64 * MIB)
        super().__init__(create_manifest(sizes), budget, PROFILES["wan"], predictor_names=predictor_names)
        self.engine = Engine(DirectorySource(directory), ignored_errors)
        self.forecasts = []
        self.is_started = self._is_busy = self._has_reads = False
        self.ensemble.index.on_reads = self._announce_reads

    def _announce_reads(self, is_urgent):
        self._has_reads = True
        if not self._is_busy:
            self._is_busy = True
            self._schedule(self._now + (0 if self.is_started else START_SECONDS), self._process_reads)
            self.is_started = True

    def _process_reads(self):
        self._has_reads = False
        self.engine.add_reads(self.ensemble.index.take_reads())
        forecasts = list(self.engine.iterate_forecasts())
        self._schedule(self._now + BATCH_SECONDS, lambda: self._apply_forecasts(forecasts))

    def _apply_forecasts(self, forecasts):
        self.forecasts += forecasts
        for forecast in forecasts:
            self.ensemble.index.apply_forecast(forecast)
        self._is_busy = False
        if self._has_reads:
            self._announce_reads(True)
