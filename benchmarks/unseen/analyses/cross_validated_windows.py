"""Like a scikit-learn KFold decoder: for each session and fold, training and test windows of a memmap."""

import sys
from pathlib import Path

import numpy as np
import pandas as pd
from _features import compute_band_power, print_digest

root = Path(sys.argv[1])


def extract_features(lfp, trials):
    rows = []
    for onset in trials.start_time:
        sample = int(onset * 1250)
        rows.append(compute_band_power(lfp[sample - 1000 : sample + 1000]).ravel())
    return np.log(rows)


results = []
for path in sorted(root.glob("lfp/*/*/lfp.npy"))[:4]:
    lfp, trials = np.load(path, mmap_mode="r"), pd.read_csv(path.with_name("trials.csv"))
    for test_rows in np.array_split(np.random.default_rng(0).permutation(len(trials)), 3):
        training_trials, test_trials = trials.drop(index=test_rows), trials.iloc[np.sort(test_rows)]
        features = extract_features(lfp, training_trials)
        weights = np.linalg.solve(features.T @ features + np.eye(64), features.T @ training_trials.correct)
        results.append(extract_features(lfp, test_trials) @ weights)
print_digest(results)
