"""Like encoding models of the Natural Scenes Dataset: each trial's image, found through two index arrays."""

import sys
from pathlib import Path

import h5py
import numpy as np
import scipy.io
from _features import compute_image_features, print_digest

root = Path(sys.argv[1], "scenes")
design = scipy.io.loadmat(root / "design.mat")
subject, trials_per_session = 1, 250
image_ids = design["subjectim"][subject, design["masterordering"].ravel() - 1]
results = []
with h5py.File(root / "stimuli.hdf5") as file:
    for session in range(4):
        for trial in range(session * trials_per_session, (session + 1) * trials_per_session):
            luminance = file["imgBrick"][image_ids[trial] - 1] @ np.float32([0.3, 0.59, 0.11])
            spectrum = np.abs(np.fft.rfft2(luminance))[:, :100].reshape(10, 20, 10, 10).mean(axis=(1, 3))
            results.append(np.r_[spectrum.ravel(), compute_image_features(luminance, 4)])
print_digest(results)
