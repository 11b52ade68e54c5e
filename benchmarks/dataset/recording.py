"""The parameters of one recording, and the synthetic signals that the writers share."""

import zlib
from dataclasses import dataclass
from pathlib import Path

import numpy as np

CONDITIONS = ("left", "right", "catch", "reward")
FIELD_POTENTIAL_RATE_HZ = 2500
FIELD_POTENTIAL_CHANNEL_COUNT = 128


@dataclass(frozen=True)
class Recording:
    """One modality of one subject. The same fields always give the same samples."""

    version_directory: Path
    subject: str
    modality: str
    seed: int
    scale: float
    version: int = 1

    def create_directory(self) -> Path:
        directory = self.version_directory / self.subject / self.modality
        directory.mkdir(parents=True, exist_ok=True)
        return directory

    def create_generator(self, purpose: str) -> np.random.Generator:
        name = f"{self.subject}/{self.modality}/{purpose}"
        return np.random.default_rng([self.seed, zlib.crc32(name.encode())])

    def get_length(self, mean_length: int, minimum_length: int) -> int:
        """Return mean_length times the scale, varied by up to 12% between recordings."""
        factor = self.create_generator("length").uniform(0.88, 1.12)
        return round(max(mean_length * self.scale, minimum_length) * factor)


def generate_field_potential(generator: np.random.Generator, sample_count: int) -> np.ndarray:
    """Return int16 samples by channels: theta, beta and gamma oscillations in noise."""
    samples = np.empty((sample_count, FIELD_POTENTIAL_CHANNEL_COUNT), np.int16)
    frequencies_hz = generator.uniform([6, 15, 40], [10, 25, 80])
    gains = generator.uniform(5, 40, (3, FIELD_POTENTIAL_CHANNEL_COUNT)).astype(np.float32)
    for start in range(0, sample_count, 25_000):
        segment = samples[start : start + 25_000]
        times = np.arange(start, start + len(segment)) / FIELD_POTENTIAL_RATE_HZ
        oscillations = np.sin(2 * np.pi * np.outer(times, frequencies_hz)).astype(np.float32)
        # The noise level drifts, so compressed chunks differ in size as those of real recordings do.
        noise = generator.standard_normal(segment.shape, np.float32) * generator.uniform(25, 90)
        segment[:] = noise + oscillations @ gains
    return samples


def generate_texture(generator: np.random.Generator, shape: tuple[int, ...], cell_size: int) -> np.ndarray:
    """Return a float32 image of uniform cells, cell_size pixels wide, with gamma-distributed brightness."""
    texture = generator.gamma(2, 200, [length // cell_size for length in shape]).astype(np.float32)
    for axis in range(len(shape)):
        texture = texture.repeat(cell_size, axis)
    return texture


def add_shot_noise(generator: np.random.Generator, image: np.ndarray) -> np.ndarray:
    noise = generator.standard_normal(image.shape, np.float32)
    return (100 + image + np.sqrt(image) * noise).astype(np.uint16)


def write_tsv(path: Path, columns: dict[str, np.ndarray]) -> None:
    rows = [columns, *zip(*columns.values(), strict=True)]
    path.write_text("".join("\t".join(map(str, row)) + "\n" for row in rows))
