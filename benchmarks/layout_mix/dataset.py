"""The layout mix's dataset: one version of 2 GB."""

import os
from pathlib import Path

import h5py
import nibabel
import numpy as np
import zarr

SAMPLE_COUNT, CHANNEL_COUNT = 3_600_000, 64
BLOCK_SAMPLE_COUNT = 300_000


def write_dataset(directory: Path, seed: int) -> None:
    generator = np.random.default_rng(seed)

    def draw_values(*shape: int) -> np.ndarray:
        return generator.integers(0, 2048, shape, np.int16)

    directory.mkdir(parents=True)
    shape = SAMPLE_COUNT, CHANNEL_COUNT
    sharded = zarr.create_array(
        directory / "signal.zarr",
        shape=shape,
        dtype="i2",
        chunks=(30_000, 1),
        shards=(BLOCK_SAMPLE_COUNT, CHANNEL_COUNT),
    )
    with h5py.File(directory / "recording.h5", "w") as file:
        file["onsets"] = np.cumsum(generator.integers(20_000, 60_000, 80))
        signal = file.create_dataset("signal", shape, "i2", chunks=(10_000, 1), compression=1)
        for start in range(0, SAMPLE_COUNT, BLOCK_SAMPLE_COUNT):
            for array in (sharded, signal):
                array[start : start + BLOCK_SAMPLE_COUNT] = draw_values(BLOCK_SAMPLE_COUNT, CHANNEL_COUNT)
    with h5py.File(directory / "trials.h5", "w") as file:
        for index in range(4000):
            group = file.create_group(f"trial_{index}")
            group.attrs["condition"] = generator.integers(4)
            group["response"] = draw_values(generator.integers(2000, 6000))
            group["video"] = draw_values(generator.integers(20_000, 60_000))
    volumes = np.asfortranarray(draw_values(104, 90, 72, 300))
    nibabel.save(nibabel.Nifti1Image(volumes, np.eye(4)), directory / "bold.nii")
    # Analyses of one path would find each other's traces.
    os.link(directory / "bold.nii", directory / "rest.nii")
    movie = zarr.create_array(
        directory / "movie.zarr", shape=(1200, 512, 512), dtype="i2", chunks=(50, 32, 32), zarr_format=2
    )
    for start in range(0, 1200, 50):
        movie[start : start + 50] = draw_values(50, 512, 512)
