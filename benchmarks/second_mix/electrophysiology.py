"""Writers of the EEG and extracellular recordings."""

import json
from pathlib import Path

import numpy as np
import pandas as pd
import pybv
import spikeinterface.core as si
from scipy.signal import lfilter

from benchmarks.second_mix.subject import Subject


def write_table(path: Path, **columns: object) -> None:
    pd.DataFrame(columns).to_csv(path, sep="\t", index=False)


def write_eeg(subject: Subject) -> None:
    """Write an oddball task as BIDS BrainVision: 64 channels at 1 kHz for about 10 minutes."""
    random = subject.create_generator("eeg")
    directory = subject.create_directory("bids", f"sub-{subject.label}", "eeg")
    stem, rate = f"sub-{subject.label}_task-oddball", 1000
    seconds = int(random.integers(540, 660))
    signal = np.empty((64, seconds * rate), np.float32)
    for channel in signal:
        channel[:] = lfilter([2e-6], [1, -0.95], random.standard_normal(channel.size))
    onsets = np.cumsum(random.uniform(1.1, 1.7, seconds)).round(3) + 3
    onsets = onsets[onsets < seconds - 4]
    trial_types = random.choice(["standard", "target", "novel"], len(onsets), p=[0.7, 0.18, 0.12])
    samples = np.rint(onsets * rate).astype(int)
    for sample in samples[trial_types != "standard"]:
        signal[:, sample + 200 : sample + 500] += 6e-6 * np.hanning(300)
    names = [f"E{number}" for number in range(1, 65)]
    pybv.write_brainvision(
        data=signal,
        sfreq=rate,
        ch_names=names,
        fname_base=f"{stem}_eeg",
        folder_out=directory,
        events=np.column_stack([samples, np.unique(trial_types, return_inverse=True)[1] + 1]),
        fmt="binary_int16",
    )
    write_table(directory / f"{stem}_events.tsv", onset=onsets, duration=0.1, trial_type=trial_types)
    statuses = random.choice(["good", "bad"], 64, p=[0.95, 0.05])
    write_table(directory / f"{stem}_channels.tsv", name=names, type="EEG", units="uV", status=statuses)
    sidecar = {"TaskName": "oddball", "SamplingFrequency": rate, "PowerLineFrequency": 50}
    (directory / f"{stem}_eeg.json").write_text(json.dumps(sidecar))


def write_probe_recording(subject: Subject) -> None:
    """Write 64 channels at 30 kHz and their sorting, in SpikeInterface's directory formats."""
    random = subject.create_generator("probe")
    directory = subject.create_directory("ephys", f"sub-{subject.label}", f"ses-{subject.date:%Y%m%d}")
    recording, sorting = si.generate_ground_truth_recording(
        durations=[float(random.integers(80, 100))],
        sampling_frequency=30000.0,
        num_channels=64,
        num_units=40,
        generate_sorting_kwargs={"firing_rates": random.lognormal(0.5, 1, 40), "refractory_period_ms": 4.0},
        seed=int(random.integers(1 << 31)),
    )
    recording.astype("int16").save(folder=directory / "recording", format="binary", progress_bar=False)
    sorting.save(folder=directory / "sorting")
