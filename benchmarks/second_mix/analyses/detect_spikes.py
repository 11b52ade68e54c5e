"""Threshold crossings of a filtered, referenced recording (SpikeInterface, forked workers)."""

import argparse
from pathlib import Path

import spikeinterface.core as si
import spikeinterface.preprocessing as preprocessing
from result_digest import print_digest
from spikeinterface.sortingcomponents.peak_detection import detect_peaks

parser = argparse.ArgumentParser()
parser.add_argument("root", type=Path)
parser.add_argument("--subject", required=True)
parser.add_argument("--seconds", type=float, required=True)
options = parser.parse_args()
si.set_global_job_kwargs(n_jobs=3, mp_context="fork", chunk_duration="1s", progress_bar=False)

(session,) = (options.root / "ephys" / f"sub-{options.subject}").glob("ses-*")
recording = si.load(session / "recording").time_slice(0, options.seconds)
recording = preprocessing.common_reference(preprocessing.bandpass_filter(recording, dtype="float32"))
noise_levels = si.get_noise_levels(recording, return_in_uV=False, random_slices_kwargs={"seed": 0})
peaks = detect_peaks(recording, method="by_channel", method_kwargs={"noise_levels": noise_levels})
print_digest(peaks["sample_index"], peaks["channel_index"], peaks["amplitude"])
