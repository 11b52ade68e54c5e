"""Pixelwise responses to grating directions, from a DANDI asset (pynwb)."""

import argparse
from pathlib import Path

import numpy as np
from pynwb import NWBHDF5IO
from result_digest import print_digest
from scipy.ndimage import gaussian_filter

parser = argparse.ArgumentParser()
parser.add_argument("root", type=Path)
parser.add_argument("--subject", required=True)
parser.add_argument("--directions", type=int, nargs="+", required=True)
options = parser.parse_args()

(path,) = (options.root / "dandi/000987" / f"sub-{options.subject}").glob("*ophys.nwb")
with NWBHDF5IO(path, "r") as file:
    session = file.read()
    series = session.acquisition["TwoPhotonSeries"]
    trials = session.trials.to_dataframe()
    trials = trials[trials.direction.isin(options.directions)]
    maps = []
    for _, group in trials.groupby("direction"):
        responses = []
        for trial in group.itertuples():
            onset, offset = int(trial.start_time * series.rate), int(trial.stop_time * series.rate)
            frames = gaussian_filter(series.data[onset - 10 : offset].astype(np.float32), (0, 1.5, 1.5))
            baseline = frames[:10].mean(axis=0)
            responses.append(frames[10:].mean(axis=0) / baseline - 1)
        maps.append(np.median(responses, axis=0))
print_digest(maps, np.argmax(maps, axis=0))
