"""Electrical recordings: SpikeGLX with phy output, NWB, and a sharded Zarr array."""

from datetime import UTC, datetime

import numpy as np
import zarr
from pynwb import NWBHDF5IO, H5DataIO, NWBFile
from pynwb.ecephys import ElectricalSeries
from pynwb.file import Subject

from benchmarks.dataset.recording import (
    CONDITIONS,
    FIELD_POTENTIAL_CHANNEL_COUNT,
    FIELD_POTENTIAL_RATE_HZ,
    Recording,
    generate_field_potential,
)

PROBE_RATE_HZ = 30_000
PROBE_CHANNEL_COUNT = 385
PROBE_UNIT_COUNT = 200


def generate_spikes(recording: Recording) -> tuple[int, np.ndarray, np.ndarray]:
    """Return the probe's sample count, the sorted spike samples, and the unit of each spike."""
    sample_count = recording.get_length(41 * PROBE_RATE_HZ, 3000)
    generator = recording.create_generator("spikes")
    rates_hz = generator.lognormal(2, 0.6, PROBE_UNIT_COUNT)
    # Bursts of 1 to about 4 spikes, 4 to 12 ms apart, start as a Poisson process.
    burst_counts = generator.poisson(rates_hz / 1.25 * sample_count / PROBE_RATE_HZ) + 1
    burst_units = np.repeat(np.arange(PROBE_UNIT_COUNT), burst_counts)
    burst_starts = generator.integers(100, sample_count - 100, len(burst_units))
    burst_lengths = generator.geometric(0.8, len(burst_units))
    spike_bursts = np.repeat(np.arange(len(burst_units)), burst_lengths)
    ranks = np.arange(len(spike_bursts)) - (np.cumsum(burst_lengths) - burst_lengths)[spike_bursts]
    samples = (
        burst_starts[spike_bursts] + ranks * generator.integers(120, 360, len(burst_units))[spike_bursts]
    )
    order = np.argsort(samples, kind="stable")
    order = order[samples[order] < sample_count - 100]
    return sample_count, samples[order], burst_units[spike_bursts][order]


def write_probe(recording: Recording) -> None:
    sample_count, spike_samples, spike_units = generate_spikes(recording)
    generator = recording.create_generator("samples")
    first_channels = generator.integers(0, PROBE_CHANNEL_COUNT - 13, PROBE_UNIT_COUNT)
    amplitudes = generator.uniform(40, 200, PROBE_UNIT_COUNT)
    lags = np.arange(-15, 45)
    time_course = 0.35 * np.exp(-(((lags - 14) / 10) ** 2)) - np.exp(-((lags / 4) ** 2))
    template = np.outer(time_course, np.hanning(14)[1:-1])
    path = recording.create_directory() / f"{recording.subject}_g0_t0.imec0.ap.bin"
    samples = np.memmap(path, np.int16, "w+", shape=(sample_count, PROBE_CHANNEL_COUNT))
    for start in range(0, sample_count, 10_000):
        segment = samples[start : start + 10_000]
        segment[:] = 12 * generator.standard_normal(segment.shape, np.float32)
    for sample, unit in zip(spike_samples, spike_units, strict=True):
        channels = slice(first_channels[unit], first_channels[unit] + 12)
        samples[sample - 15 : sample + 45, channels] += (amplitudes[unit] * template).astype(np.int16)
    samples.flush()
    metadata = {
        "fileName": path.name,
        "fileSizeBytes": samples.nbytes,
        "fileTimeSecs": sample_count / PROBE_RATE_HZ,
        "imSampRate": PROBE_RATE_HZ,
        "nSavedChans": PROBE_CHANNEL_COUNT,
        "snsApLfSy": "384,0,1",
        "typeThis": "imec",
    }
    path.with_suffix(".meta").write_text("".join(f"{key}={value}\n" for key, value in metadata.items()))
    np.save(path.with_name("spike_times.npy"), spike_samples.astype("<u8").reshape(-1, 1))
    write_spike_clusters(recording)


def write_spike_clusters(recording: Recording) -> None:
    """Write phy's unit labels. In version 2, curation has moved 8% of the spikes to other units."""
    units = generate_spikes(recording)[2]
    if recording.version > 1:
        generator = recording.create_generator("curation")
        is_moved = generator.random(len(units)) < 0.08
        units[is_moved] = generator.integers(0, PROBE_UNIT_COUNT, is_moved.sum())
    np.save(recording.create_directory() / "spike_clusters.npy", units.astype("<i4"))


def write_nwb(recording: Recording) -> None:
    sample_count = recording.get_length(1080 * FIELD_POTENTIAL_RATE_HZ, 20 * FIELD_POTENTIAL_RATE_HZ)
    duration_seconds = sample_count / FIELD_POTENTIAL_RATE_HZ
    generator = recording.create_generator("session")
    start_time = datetime(2026, 3, 2, 9, tzinfo=UTC)
    session = NWBFile(
        session_description="Two-alternative choice task",
        identifier=recording.subject,
        session_start_time=start_time,
        file_create_date=start_time,
        subject=Subject(subject_id=recording.subject, species="Mus musculus"),
    )
    group = session.create_electrode_group("shank", "Linear array", "CA1", session.create_device("probe"))
    for _ in range(FIELD_POTENTIAL_CHANNEL_COUNT):
        session.add_electrode(group=group, location="CA1")
    electrodes = session.create_electrode_table_region(list(range(FIELD_POTENTIAL_CHANNEL_COUNT)), "All")
    samples = H5DataIO(
        generate_field_potential(generator, sample_count),
        compression="gzip",
        chunks=(16384, FIELD_POTENTIAL_CHANNEL_COUNT),
    )
    session.add_acquisition(
        ElectricalSeries(name="lfp", data=samples, electrodes=electrodes, rate=float(FIELD_POTENTIAL_RATE_HZ))
    )
    session.add_trial_column("condition", "Stimulus condition")
    onsets = np.cumsum(3 + generator.exponential(2.5, int(duration_seconds)))
    onsets = onsets[onsets < duration_seconds - 3]
    conditions = generator.permutation(np.resize(CONDITIONS, len(onsets)))
    for onset, condition in zip(onsets, conditions, strict=True):
        session.add_trial(start_time=onset, stop_time=onset + 2, condition=str(condition))
    for rate_hz in generator.lognormal(1.5, 0.7, 60):
        spike_count = round(rate_hz * duration_seconds)
        session.add_unit(spike_times=np.sort(generator.uniform(0, duration_seconds, spike_count)))
    with NWBHDF5IO(recording.create_directory() / "session.nwb", "w") as writer:
        writer.write(session)


def write_ecog(recording: Recording) -> None:
    sample_count = recording.get_length(840 * FIELD_POTENTIAL_RATE_HZ, 8 * FIELD_POTENTIAL_RATE_HZ)
    zarr.create_array(
        recording.create_directory() / "signal.zarr",
        data=generate_field_potential(recording.create_generator("samples"), sample_count),
        chunks=(2500, 64),
        shards=(150_000, FIELD_POTENTIAL_CHANNEL_COUNT),
        attributes={"subject": recording.subject, "rate_hz": FIELD_POTENTIAL_RATE_HZ},
    )
