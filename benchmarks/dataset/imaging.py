"""Optical recordings: HDF5 with a TSV of events, TIFF, a .npy matrix, and a plain Zarr volume."""

import h5py
import numpy as np
import tifffile
import zarr

from benchmarks.dataset.recording import CONDITIONS, Recording, add_shot_noise, generate_texture, write_tsv

FRAME_SHAPE = (512, 512)
FRAMES_PER_TRIAL = 8
TRACE_LENGTH = 16384
AREAS = ("VISp", "VISl", "VISal", "VISrl", "VISam", "VISpm", "RSP", "SSp", "MOs")
VOLUME_CHUNK_SHAPE = (64, 128, 128)


def write_widefield(recording: Recording) -> None:
    """Write a triggered acquisition: each trial is one uncompressed 4 MiB HDF5 chunk."""
    trial_count = recording.get_length(122, 3)
    generator = recording.create_generator("frames")
    conditions = generator.permutation(np.resize(CONDITIONS[:3], trial_count))
    baseline = generate_texture(generator, FRAME_SHAPE, 16)
    responses = {condition: generate_texture(generator, FRAME_SHAPE, 64) / 20 for condition in CONDITIONS}
    time_course = np.array([0, 0, 0, 0.5, 1, 0.8, 0.5, 0.2], np.float32).reshape(-1, 1, 1)
    first_frames = np.arange(trial_count) * FRAMES_PER_TRIAL
    directory = recording.create_directory()
    with h5py.File(directory / "frames.h5", "w") as file:
        frames = file.create_dataset(
            "frames",
            (trial_count * FRAMES_PER_TRIAL, *FRAME_SHAPE),
            np.uint16,
            chunks=(FRAMES_PER_TRIAL, *FRAME_SHAPE),
        )
        for start, condition in zip(first_frames, conditions, strict=True):
            trial = baseline + time_course * responses[condition]
            frames[start : start + FRAMES_PER_TRIAL] = add_shot_noise(generator, trial)
    onsets = np.cumsum(4 + generator.exponential(3, trial_count)).round(4)
    write_tsv(directory / "events.tsv", {"onset": onsets, "trial_type": conditions, "frame": first_frames})


def write_two_photon(recording: Recording) -> None:
    """Write a movie with rigid motion. Version 2 is a new export, with other pixels and 3% fewer frames."""
    frame_count = recording.get_length(720, 8)
    if recording.version > 1:
        frame_count = round(frame_count * 0.97)
    generator = recording.create_generator(f"frames {recording.version}")
    tissue = generate_texture(generator, FRAME_SHAPE, 8)
    shifts = generator.normal(0, 2, (frame_count, 2)).astype(int)
    frames = (add_shot_noise(generator, np.roll(tissue, shift, (0, 1))) for shift in shifts)
    path = recording.create_directory() / "movie.tif"
    tifffile.imwrite(
        path, frames, shape=(frame_count, *FRAME_SHAPE), dtype=np.uint16, photometric="minisblack"
    )


def write_mesoscope(recording: Recording) -> None:
    """Write one 64 KiB fluorescence trace per cell, the cells' areas, and the behavioral regressors."""
    cell_count = recording.get_length(6100, 40)
    generator = recording.create_generator("traces")
    directory = recording.create_directory()
    behavior = generator.standard_normal((8, TRACE_LENGTH // 16), np.float32).repeat(16, axis=1)
    np.save(directory / "behavior.npy", behavior)
    traces = np.lib.format.open_memmap(directory / "F.npy", "w+", np.float32, (cell_count, TRACE_LENGTH))
    for trace in traces:
        signal = generator.standard_normal(8, np.float32) @ behavior
        trace[:] = 400 + 10 * signal + 30 * generator.standard_normal(TRACE_LENGTH, np.float32)
    traces.flush()
    areas = generator.permutation(np.resize(AREAS, cell_count))
    depths = generator.integers(120, 600, cell_count)
    write_tsv(directory / "cells.tsv", {"cell": np.arange(cell_count), "area": areas, "depth_um": depths})


def write_light_sheet(recording: Recording) -> None:
    """Write a cleared-tissue volume and its detected cells, whose chunks have Zipf popularity."""
    depth = recording.get_length(400, 24) // 8 * 8
    shape = (depth, *((768, 640) if recording.scale >= 0.1 else (256, 256)))
    generator = recording.create_generator("volume")
    directory = recording.create_directory()
    volume = zarr.create_array(
        directory / "volume.zarr",
        shape=shape,
        dtype=np.uint16,
        chunks=VOLUME_CHUNK_SHAPE,
        attributes={"subject": recording.subject, "voxel_size_um": [4.0, 1.8, 1.8]},
    )
    for start in range(0, depth, VOLUME_CHUNK_SHAPE[0]):
        slab_shape = (min(VOLUME_CHUNK_SHAPE[0], depth - start), *shape[1:])
        volume[start : start + slab_shape[0]] = add_shot_noise(
            generator, generate_texture(generator, slab_shape, 8)
        )
    corners = generator.permutation(np.argwhere(np.ones(volume.cdata_shape)) * VOLUME_CHUNK_SHAPE)
    popularity = 1 / np.arange(1, len(corners) + 1)
    cell_corners = generator.choice(corners, recording.get_length(4000, 20), p=popularity / popularity.sum())
    centers = generator.integers(cell_corners, np.minimum(cell_corners + VOLUME_CHUNK_SHAPE, shape))
    np.save(directory / "cell_centers.npy", centers.astype("<i4"))
