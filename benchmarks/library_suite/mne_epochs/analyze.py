"""Compute the evoked response and spectrum of each condition from lazy Epochs.

Argument: SUBJECT_DIRECTORY.
"""

import hashlib
import sys

import mne

mne.set_log_level("error")
raw = mne.concatenate_raws([mne.io.read_raw(f"{sys.argv[1]}/run-{run}_raw.fif") for run in range(3)])
epochs = mne.Epochs(raw, *mne.events_from_annotations(raw), tmin=-0.2, tmax=0.8, reject={"eeg": 1e-3})
digest = hashlib.sha256()
for condition in ("face", "house", "scrambled"):
    digest.update(epochs[condition].average().data.tobytes())
    digest.update(epochs[condition].compute_psd("welch", fmax=80).get_data().tobytes())
print("digest", digest.hexdigest())
