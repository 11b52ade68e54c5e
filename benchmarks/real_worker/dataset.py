"""The real worker's dataset: 23 GB at scale 1. Each modality is larger than the budget at every scale."""

from pathlib import Path

import h5py
import numpy as np
import tifffile
import zarr

from benchmarks.dataset.recording import (
    Recording,
    add_shot_noise,
    generate_field_potential,
    generate_texture,
)
from benchmarks.generate import write_recordings

PROBE_CHANNEL_COUNT = 384
UNIT_COUNT = 120


def count_items(recording: Recording, full_count: int, minimum_count: int) -> int:
    return max(round(full_count * recording.scale), minimum_count)


def write_probe(recording: Recording) -> None:
    """Write 3.4 GB of interleaved int16 samples with spikes, and their sorting."""
    directory, generator = recording.create_directory(), recording.create_generator("samples")
    segment_length, segment_count = 15_000, count_items(recording, 296, 1)
    peak_channels = generator.integers(0, PROBE_CHANNEL_COUNT - 4, UNIT_COUNT)
    firing_rates = generator.lognormal(0, 0.6, UNIT_COUNT)
    waveform = (-160 * np.sinc(np.linspace(-3, 3, 30))).astype(np.int16)[:, None]
    spike_times, spike_clusters = [], []
    with open(directory / "continuous.dat", "wb") as file:
        for segment_index in range(segment_count):
            noise = generator.standard_normal((segment_length, PROBE_CHANNEL_COUNT), np.float32)
            segment = (noise * 18).astype(np.int16)
            times = np.sort(generator.integers(60, segment_length - 60, 420))
            units = generator.choice(UNIT_COUNT, len(times), p=firing_rates / firing_rates.sum())
            for time, channel in zip(times, peak_channels[units], strict=True):
                segment[time - 15 : time + 15, channel : channel + 4] += waveform
            segment.tofile(file)
            spike_times.append(times + segment_index * segment_length)
            spike_clusters.append(units)
    np.save(directory / "spike_times.npy", np.concatenate(spike_times))
    np.save(directory / "spike_clusters.npy", np.concatenate(spike_clusters))


def write_two_photon(recording: Recording) -> None:
    """Write 0.86 GB of drifting 512 by 512 frames, in numbered TIFF files."""
    directory, generator = recording.create_directory(), recording.create_generator("frames")
    scene = generate_texture(generator, (512, 512), 8)
    for file_index in range(4):
        with tifffile.TiffWriter(directory / f"movie_{file_index:05}.tif") as writer:
            for shift in generator.integers(-6, 7, (count_items(recording, 410, 2), 2)):
                writer.write(add_shot_noise(generator, np.roll(scene, shift, (0, 1))), contiguous=True)


def write_widefield(recording: Recording) -> None:
    """Write 0.8 GB of labelled trials to HDF5, one uncompressed 512 KiB chunk for each."""
    generator = recording.create_generator("trials")
    labels = generator.integers(0, 4, count_items(recording, 1520, 8))
    responses = [generate_texture(generator, (16, 128, 128), 8) for _ in range(4)]
    with h5py.File(recording.create_directory() / "trials.h5", "w") as file:
        file["labels"] = labels
        shape = responses[0].shape
        trials = file.create_dataset("trials", (len(labels), *shape), np.uint16, chunks=(1, *shape))
        for index, label in enumerate(labels):
            trials[index] = add_shot_noise(generator, responses[label])


def write_lfp(recording: Recording) -> None:
    """Write 0.85 GB of gzip chunks of 2 s by 32 channels to HDF5, and the stimulus times."""
    generator = recording.create_generator("samples")
    segment_length, segment_count = 25_000, count_items(recording, 228, 1)
    with h5py.File(recording.create_directory() / "lfp.h5", "w") as file:
        samples = file.create_dataset(
            "acquisition/lfp/data",
            (segment_length * segment_count, 128),
            np.int16,
            chunks=(5000, 32),
            compression="gzip",
            compression_opts=1,
            shuffle=True,
        )
        for start in range(0, len(samples), segment_length):
            samples[start : start + segment_length] = generate_field_potential(generator, segment_length)
        onsets = np.cumsum(generator.integers(6000, 12_000, 3 * segment_count))
        file["intervals/stimuli/start_index"] = onsets[onsets < len(samples) - 5000]


def write_light_sheet(recording: Recording) -> None:
    """Write one tile of 0.85 GB to Zarr 3, with a file for each compressed chunk of 32 by 128 by 128."""
    generator = recording.create_generator("voxels")
    slab_count = count_items(recording, 82, 1)
    volume = zarr.create_array(
        recording.create_directory() / "tile.zarr",
        shape=(32 * slab_count, 512, 512),
        chunks=(32, 128, 128),
        dtype=np.uint16,
        compressors=zarr.codecs.BloscCodec(cname="lz4", shuffle="shuffle"),
    )
    for start in range(0, volume.shape[0], 32):
        volume[start : start + 32] = add_shot_noise(generator, generate_texture(generator, (32, 512, 512), 8))


def write_mesoscope(recording: Recording) -> None:
    """Write 2.9 GB of float32 traces to a .npy file, one row of 120 kB for each cell."""
    generator = recording.create_generator("traces")
    shape = (8 * count_items(recording, 3000, 8), 30_000)
    traces = np.lib.format.open_memmap(recording.create_directory() / "dff.npy", "w+", np.float32, shape)
    latents = generator.standard_normal((12, shape[1]), np.float32)
    for start in range(0, shape[0], 256):
        rows = traces[start : start + 256]
        loadings = generator.standard_normal((len(rows), len(latents)), np.float32)
        rows[:] = 0.3 * loadings @ latents + generator.standard_normal(rows.shape, np.float32)


# (modality, writer, number of sessions). The slowest writers come first.
MODALITIES = (
    ("lfp", write_lfp, 4),
    ("probe", write_probe, 2),
    ("mesoscope", write_mesoscope, 1),
    ("light_sheet", write_light_sheet, 4),
    ("two_photon", write_two_photon, 4),
    ("widefield", write_widefield, 4),
)


def write_dataset(directory: Path, scale: float, seed: int) -> None:
    write_recordings(
        [
            (writer, Recording(directory, f"ses-{number:02}", modality, seed, scale))
            for modality, writer, session_count in MODALITIES
            for number in range(1, session_count + 1)
        ]
    )
