"""MNE: Epochs of FIF files without preloading, iterated for one condition after another in each run."""

import sys
from pathlib import Path

import mne
from _features import compute_band_power, print_digest

root = Path(sys.argv[1])
mne.set_log_level("error")
results = []
for path in sorted(root.glob("meg/run*_raw.fif")):
    raw = mne.io.read_raw_fif(path)
    events = mne.read_events(str(path).replace("_raw.fif", "-eve.txt"))
    event_ids = {"auditory/left": 1, "auditory/right": 2, "visual/left": 3, "visual/right": 4}
    epochs = mne.Epochs(raw, events, event_ids, tmin=-0.2, tmax=0.6)
    for condition in ("auditory", "visual"):
        for epoch in epochs[condition]:
            results.append(compute_band_power(epoch.T * 1e13, 3))
print_digest(results)
