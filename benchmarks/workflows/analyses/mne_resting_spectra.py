"""MNE, as on the MIPDB cohort: for each adult, crop a BrainVision file at a marker, load it and filter it."""

import csv
import sys
from pathlib import Path

import mne
from _features import print_digest

root = Path(sys.argv[1], "eeg")
mne.set_log_level("error")
with (root / "participants.tsv").open() as file:
    subjects = [row["participant_id"] for row in csv.DictReader(file, delimiter="\t") if int(row["age"]) > 17]
results = []
for subject in subjects:
    raw = mne.io.read_raw_brainvision(root / subject / "eeg" / f"{subject}_task-rest_eeg.vhdr")
    onset = raw.annotations.onset[0]
    raw.crop(onset, onset + 60).load_data().filter(1, 45).set_eeg_reference()
    results.append(raw.compute_psd(fmax=45, n_fft=1000).get_data() * 1e12)
print_digest(results)
