"""One subject of the dataset: its label, its session date and its random streams."""

import zlib
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path

import numpy as np


@dataclass(frozen=True)
class Subject:
    version_directory: Path
    label: str
    seed: int

    @property
    def date(self) -> datetime:
        days = int(self.create_generator("date").integers(300))
        return datetime(2026, 1, 5, 10, tzinfo=UTC) + timedelta(days)

    def create_generator(self, stream: str) -> np.random.Generator:
        return np.random.default_rng([self.seed, zlib.crc32(f"{self.label}/{stream}".encode())])

    def create_directory(self, *names: str) -> Path:
        directory = self.version_directory.joinpath(*names)
        directory.mkdir(parents=True, exist_ok=True)
        return directory
