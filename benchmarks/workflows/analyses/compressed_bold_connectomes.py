"""Like nilearn's labels masker on fMRIPrep's output: each subject's .nii.gz file and its confounds."""

import gzip
import sys
from pathlib import Path

import numpy as np
from _features import print_digest

root = Path(sys.argv[1], "rest")
atlas = np.load(root / "atlas.npy")
results = []
for path in sorted(root.glob("sub-*/func/*_bold.nii.gz")):
    with gzip.open(path) as file:
        file.seek(352)
        volumes = np.frombuffer(file.read(), "int16").reshape(-1, len(atlas))
    signals = np.array([np.bincount(atlas, volume) for volume in volumes])[:, 1:] / np.bincount(atlas)[1:]
    confounds = np.loadtxt(str(path).replace("preproc_bold.nii.gz", "confounds_timeseries.tsv"), skiprows=1)
    signals -= signals.mean(axis=0)
    signals -= confounds @ np.linalg.lstsq(confounds, signals)[0]
    results.append(np.corrcoef(signals.T))
print_digest(results)
