"""Add 1.9 GB to the dataset of idioms/generate.py. Usage: python generate.py DIRECTORY SEED"""

import json
import sys
import zlib
from datetime import UTC, datetime
from pathlib import Path

import h5py
import mne
import numpy as np
import pandas as pd
import pynwb

root = Path(sys.argv[1])
rng = np.random.default_rng([int(sys.argv[2]), 1])


def create_path(name: str) -> Path:
    (root / name).parent.mkdir(parents=True, exist_ok=True)
    return root / name


def draw_samples(*shape: int) -> np.ndarray:
    return rng.integers(-2000, 2000, shape, "int16")


def draw_onsets(count: int, duration: float) -> np.ndarray:
    """Return count increasing times between 0 and duration, with jittered intervals."""
    times = rng.uniform(0.6, 1.4, count + 1).cumsum()
    return times[:-1] * duration / times[-1]


def write_pulse_times() -> None:
    onsets = draw_onsets(90, 40)
    pd.DataFrame({"onset": onsets, "power_mw": rng.choice([1, 4, 10], len(onsets))}).to_csv(
        create_path("ephys/M041_g0/opto_pulses.csv"), index=False
    )


def write_fmri_runs() -> None:
    """Write a 352-byte header and 64 x 64 x 36 volumes, as in an uncompressed NIfTI file."""
    for run in range(1, 9):
        path = create_path(f"fmri/sub-01_task-objects_run-{run:02}_bold.nii")
        path.write_bytes(bytes(352) + draw_samples(121, 36, 64, 64).tobytes())
        categories = ["face", "house", "cat", "shoe", "chair", "bottle", "scissors", "scrambled"]
        pd.DataFrame(
            {"onset": 15 + 35 * np.arange(8), "duration": 22.5, "trial_type": rng.permutation(categories)}
        ).to_csv(str(path).replace("bold.nii", "events.tsv"), sep="\t", index=False)


def write_compressed_recording() -> None:
    """Write 1 s zlib chunks of 385 channels at 2,500 Hz, and a JSON index of their offsets."""
    offsets = [0]
    with create_path("compressed/probe00.lf.cbin").open("wb") as file:
        for _ in range(170):
            differences = rng.integers(-100, 100, (2500, 385), "int16")
            offsets.append(offsets[-1] + file.write(zlib.compress(differences.tobytes(), 1)))
    create_path("compressed/probe00.lf.ch").write_text(json.dumps({"chunk_offsets": offsets}))
    np.save(root / "compressed/trials.feedback_times.npy", draw_onsets(55, 168))


def write_meg_runs() -> None:
    info = mne.create_info(204, 1000.0, "grad")
    for run in range(1, 4):
        raw = mne.io.RawArray(draw_samples(204, 100_000) * 1e-13, info, verbose="error")
        raw.save(create_path(f"meg/run{run}_raw.fif"), verbose="error")
        samples = (draw_onsets(75, 99) * 1000).astype(int)
        events = np.column_stack([samples, np.zeros_like(samples), rng.integers(1, 5, len(samples))])
        mne.write_events(root / f"meg/run{run}-eve.txt", events, verbose="error")


def write_channel_files() -> None:
    """Write a 16 KiB header and records of 512 samples for each channel, as in Neuralynx files."""
    records = np.zeros(9000, [("timestamp", "<u8"), ("metadata", "<u4", 3), ("samples", "<i2", 512)])
    records["timestamp"] = 16_000 * np.arange(len(records))
    for channel in range(1, 25):
        records["samples"] = draw_samples(len(records), 512)
        create_path(f"tetrodes/CSC{channel}.ncs").write_bytes(bytes(16384) + records.tobytes())
    np.save(root / "tetrodes/ripple_times.npy", np.sort(rng.uniform(1, 142, 70)))


def write_imaging_session() -> None:
    session = pynwb.NWBFile("Drifting gratings", "widefield", datetime(2026, 3, 2, tzinfo=UTC))
    timestamps = rng.normal(1 / 30, 1e-4, 3600).cumsum()
    frames = pynwb.H5DataIO(draw_samples(len(timestamps), 192, 192), chunks=(1, 192, 192))
    session.add_acquisition(pynwb.TimeSeries(name="movie", data=frames, unit="a.u.", timestamps=timestamps))
    session.add_trial_column("contrast", "Grating contrast")
    for onset in draw_onsets(110, 119):
        session.add_trial(start_time=onset, stop_time=onset + 0.5, contrast=rng.choice([0.1, 0.4, 1.0]))
    with pynwb.NWBHDF5IO(create_path("nwb/sub-738651054_ophys.nwb"), "w") as file:
        file.write(session)


def write_expression_matrix() -> None:
    """Write a CSR matrix of cells by genes, with the dataset names of an .h5ad file."""
    row_offsets = np.r_[0, rng.integers(2000, 6500, 6500).cumsum()]
    with h5py.File(create_path("transcriptomics/cortex.h5ad"), "w") as file:
        file["X/indptr"] = row_offsets
        file.create_dataset("X/indices", data=rng.integers(0, 32_000, row_offsets[-1], "int32"), chunks=True)
        file.create_dataset("X/data", data=rng.random(row_offsets[-1], "float32") * 20, chunks=True)
        file["obs/subclass/codes"] = rng.integers(0, 24, len(row_offsets) - 1, "int8")


def write_synapse_table() -> None:
    row_count = 7_000_000
    columns = {name: rng.random(row_count, "float32") * 1e5 for name in ("x", "y", "z", "size", "score")}
    table = pd.DataFrame({"pre_id": np.sort(rng.integers(0, 3000, row_count))} | columns)
    table["post_id"] = rng.integers(0, 100_000, row_count)
    path = create_path("connectome/synapses.parquet")
    table.to_parquet(path, row_group_size=50_000, use_dictionary=["pre_id"])
    np.save(root / "connectome/proofread_ids.npy", rng.choice(3000, 400, replace=False))


def write_pose_tables() -> None:
    """Write CSV files with three header rows. Their rows are drawn from one pool, which is faster."""
    columns = pd.MultiIndex.from_product(
        [["resnet50"], [f"bodypart{index}" for index in range(12)], ["x", "y", "likelihood"]]
    )
    lines = pd.DataFrame(rng.random((5000, 36)) * ([640, 480, 1] * 12), columns=columns).to_csv().splitlines()
    values = [line.partition(",")[2] for line in lines[3:]]
    videos = [f"mouse{index // 4 + 1}_day{index % 4 + 1}" for index in range(72)]
    for video in videos:
        drawn_rows = rng.integers(0, len(values), rng.integers(3500, 5500))
        rows = [f"{frame},{values[row]}" for frame, row in enumerate(drawn_rows)]
        create_path(f"openfield/{video}DLC_resnet50.csv").write_text("\n".join([*lines[:3], *rows, ""]))
    pd.DataFrame({"video": videos, "treatment": rng.choice(["saline", "low", "high"], len(videos))}).to_csv(
        root / "openfield/videos.csv", index=False
    )


write_pulse_times()
write_fmri_runs()
write_compressed_recording()
write_meg_runs()
write_channel_files()
write_imaging_session()
write_expression_matrix()
write_synapse_table()
write_pose_tables()
