"""Group evoked response and induced power of one trial type, from BIDS BrainVision files (MNE)."""

import argparse
from pathlib import Path

import mne
import numpy as np
import pandas as pd
from result_digest import print_digest

parser = argparse.ArgumentParser()
parser.add_argument("root", type=Path)
parser.add_argument("--subjects", nargs="+", required=True)
parser.add_argument("--trial-type", required=True)
options = parser.parse_args()
mne.set_log_level("ERROR")

evokeds, spectra = [], []
for subject in options.subjects:
    stem = options.root / f"bids/sub-{subject}/eeg/sub-{subject}_task-oddball"
    raw = mne.io.read_raw_brainvision(f"{stem}_eeg.vhdr")
    channels = pd.read_csv(f"{stem}_channels.tsv", sep="\t")
    raw.info["bads"] = channels.name[channels.status == "bad"].tolist()
    table = pd.read_csv(f"{stem}_events.tsv", sep="\t")
    raw.set_annotations(mne.Annotations(table.onset, table.duration, table.trial_type.tolist()))
    events, event_id = mne.events_from_annotations(raw)
    selected = {options.trial_type: event_id[options.trial_type]}
    epochs = mne.Epochs(raw, events, selected, -0.2, 0.8, reject={"eeg": 150e-6}, preload=True)
    epochs.set_eeg_reference("average").filter(None, 30)
    evokeds.append(epochs.average())
    spectra.append(epochs.compute_psd("welch", fmax=30).get_data().mean(axis=(0, 1)))
print_digest(mne.grand_average(evokeds, interpolate_bads=False).data, np.array(spectra))
