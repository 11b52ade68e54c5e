"""Write 140 MB of synthetic recordings: python create_recordings.py OUTPUT_DIRECTORY."""

import json
import sys
from pathlib import Path

import h5py
import numpy as np

SUBJECT_COUNT = 2
CHANNEL_COUNT = 64
SAMPLE_COUNT = 400_000
SPIKE_COUNT = 2000
UNIT_COUNT = 40
TRIAL_COUNT = 100
FRAME_SHAPE = (256, 256)
LFP_DECIMATION = 12


def write_zarr_array(directory, array):
    """Write one uncompressed chunk in Zarr format 2, so that this script does not need the zarr package."""
    directory.mkdir(exist_ok=True)
    layout = {"shape": array.shape, "chunks": array.shape, "dtype": array.dtype.str, "order": "C"}
    encoding = {"zarr_format": 2, "compressor": None, "filters": None, "fill_value": 0}
    (directory / ".zarray").write_text(json.dumps(layout | encoding))
    array.tofile(directory / "0.0")


def write_subject(directory, generator):
    directory.mkdir(parents=True, exist_ok=True)
    voltages = generator.integers(-500, 500, (SAMPLE_COUNT, CHANNEL_COUNT), np.int16)
    np.save(directory / "voltages.npy", voltages)
    np.save(directory / "spike_times.npy", np.sort(generator.integers(100, SAMPLE_COUNT - 100, SPIKE_COUNT)))
    np.save(directory / "spike_units.npy", generator.integers(UNIT_COUNT, size=SPIKE_COUNT))
    write_zarr_array(directory / "lfp.zarr", voltages[::LFP_DECIMATION])
    with h5py.File(directory / "session.h5", "w") as session:
        session["frames"] = generator.integers(4096, size=(TRIAL_COUNT, *FRAME_SHAPE), dtype=np.uint16)
        session["stimuli"] = generator.integers(8, size=TRIAL_COUNT)


if __name__ == "__main__":
    for number in range(1, SUBJECT_COUNT + 1):
        write_subject(Path(sys.argv[1], f"sub-{number:02}"), np.random.default_rng(number))
