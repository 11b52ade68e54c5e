"""Write 3 FIF runs of 128 EEG channels and 500 s, with annotations. Arguments: OUTPUT_DIRECTORY SEED."""

import sys

import mne
import numpy as np

generator = np.random.default_rng(int(sys.argv[2]))
for run in range(3):
    samples = generator.standard_normal((128, 500_000), "float32") * 1e-5
    raw = mne.io.RawArray(samples, mne.create_info(128, 1000.0, "eeg"), verbose="error")
    onsets = np.cumsum(generator.uniform(1.2, 3.4, 200))
    raw.set_annotations(mne.Annotations(onsets, 0, generator.choice(["face", "house", "scrambled"], 200)))
    raw.save(f"{sys.argv[1]}/run-{run}_raw.fif", verbose="error")
