"""Smoothed evoked dF/F map, its variance, and the spatial spectrum for one trial type across a cohort."""

import argparse

import h5py
import numpy as np
from study_io import open_study, print_digest, read_table

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("data")
parser.add_argument("--subjects", nargs="+", required=True)
parser.add_argument("--trial-type", required=True)
arguments = parser.parse_args()

spatial_frequencies = np.hypot(np.fft.fftfreq(512)[:, np.newaxis], np.fft.rfftfreq(512))
low_pass = np.exp(-((spatial_frequencies / 0.1) ** 2))
results = []
with open_study(arguments.data) as study:
    for subject in arguments.subjects:
        events = read_table(study, f"{subject}/widefield/events.tsv")
        starts = [int(event["frame"]) for event in events if event["trial_type"] == arguments.trial_type]
        total, squares, spectrum = 0, 0, 0
        with h5py.File(study.get_source(f"{subject}/widefield/frames.h5"), "r") as file:
            frames = file["frames"]
            for start in starts:
                trial = frames[start : start + 8].astype(np.float32)
                baseline = trial[:3].mean(axis=0)
                response = trial[3:] / baseline - 1
                for frame in response:
                    transform = np.fft.rfft2(frame)
                    spectrum += np.abs(transform)
                    frame[:] = np.fft.irfft2(transform * low_pass)
                total += response
                squares += response**2
        mean = total / len(starts)
        results += [mean.mean(axis=0), (squares / len(starts) - mean**2).mean(axis=0), spectrum]
print_digest(*results)
