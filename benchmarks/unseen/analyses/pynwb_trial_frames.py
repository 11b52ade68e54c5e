"""PyNWB, as in DANDI notebooks: bisect the stored timestamps for each trial, and slice the movie there."""

import bisect
import sys
from pathlib import Path

import pynwb
from _features import compute_image_features, print_digest

root = Path(sys.argv[1])
results = []
with pynwb.NWBHDF5IO(root / "nwb/sub-738651054_ophys.nwb", "r") as file:
    session = file.read()
    movie = session.acquisition["movie"]
    for _, trials in session.trials.to_dataframe().groupby("contrast"):
        for trial in trials.itertuples():
            start = bisect.bisect_left(movie.timestamps, trial.start_time - 0.2)
            stop = bisect.bisect_right(movie.timestamps, trial.stop_time, start)
            frames = movie.data[start:stop]
            baseline = frames[:6].mean(axis=0, dtype="float32")
            results.extend(compute_image_features(frame - baseline, 3) for frame in frames[6:])
print_digest(results)
