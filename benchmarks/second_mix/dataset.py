"""The second mix's dataset: one version of 4.8 GB."""

import json
from pathlib import Path

from benchmarks.generate import get_version_directory, write_recordings
from benchmarks.second_mix import electrophysiology, imaging
from benchmarks.second_mix.subject import Subject

PARTICIPANTS = tuple(f"{number:02}" for number in range(1, 9))
MICE = ("PW041", "PW047", "PW052")
# The slowest writer comes first, so that it does not start last.
LABELS_BY_WRITER = {
    imaging.write_ophys_nwb: MICE,
    electrophysiology.write_probe_recording: MICE,
    imaging.write_widefield_zarr: MICE[:2],
    imaging.write_volume_tiffs: MICE[1:],
    electrophysiology.write_eeg: PARTICIPANTS,
    imaging.write_bold: PARTICIPANTS[:4],
}


def write_dataset(data_directory: Path, seed: int) -> None:
    directory = get_version_directory(data_directory, 1)
    write_recordings(
        [
            (writer, Subject(directory, label, seed))
            for writer, labels in LABELS_BY_WRITER.items()
            for label in labels
        ]
    )
    bids_directory = directory / "bids"
    description = {"Name": "Oddball EEG and resting-state fMRI", "BIDSVersion": "1.9.0"}
    (bids_directory / "dataset_description.json").write_text(json.dumps(description))
    participant_ids = [f"sub-{label}" for label in PARTICIPANTS]
    electrophysiology.write_table(bids_directory / "participants.tsv", participant_id=participant_ids)
    (directory / "dandi/000987/dandiset.yaml").write_text("identifier: DANDI:000987\n")
