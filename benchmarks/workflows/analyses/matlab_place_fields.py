"""SciPy on suite2p's Fall.mat files: loadmat of two variables of each session, and shuffled tuning curves."""

import sys
from pathlib import Path

import numpy as np
import scipy.io
from _features import print_digest

root = Path(sys.argv[1], "track")
sessions = {"mouse0": [0, 1, 2, 4], "mouse1": [0, 1, 2, 3, 4], "mouse3": [1, 2, 3], "mouse4": [0, 2, 3, 4]}
sessions["mouse5"] = [0, 1, 2, 3]
rng = np.random.default_rng(0)
results = []
for mouse, days in sessions.items():
    for day in days:
        session = scipy.io.loadmat(
            root / mouse / f"day{day}" / "Fall.mat", variable_names=["spks", "position"]
        )
        bins = np.eye(40, dtype="float32")[(session["position"].ravel() // 5).astype(int)]
        occupancy = bins.mean(axis=0)
        information = []
        for shift in [0, *rng.integers(100, 2000, 60)]:
            rates = session["spks"] @ np.roll(bins, shift, axis=0) / bins.sum(axis=0)
            ratios = rates / (rates @ occupancy)[:, None]
            information.append((ratios * np.log2(ratios)) @ occupancy)
        results.append((information[0] > np.array(information[1:])).mean(axis=0))
print_digest(results)
