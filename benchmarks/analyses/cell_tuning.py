"""Behavioral regression weights and autocorrelation of every cell of one cortical area in a cohort."""

import argparse

import numpy as np
from study_io import load_array, open_study, print_digest, read_table

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("data")
parser.add_argument("--subjects", nargs="+", required=True)
parser.add_argument("--area", required=True)
arguments = parser.parse_args()

features = []
with open_study(arguments.data) as study:
    for subject in arguments.subjects:
        cells = read_table(study, f"{subject}/mesoscope/cells.tsv")
        behavior = load_array(study, f"{subject}/mesoscope/behavior.npy").astype(np.float64)
        projection = np.linalg.pinv(behavior.T)
        with study.open(f"{subject}/mesoscope/F.npy") as file:
            np.lib.format.read_magic(file)
            (_, frame_count), _, dtype = np.lib.format.read_array_header_1_0(file)
            header_bytes, row_bytes = file.tell(), frame_count * dtype.itemsize
            for row in [int(cell["cell"]) for cell in cells if cell["area"] == arguments.area]:
                file.seek(header_bytes + row * row_bytes)
                trace = np.frombuffer(file.read(row_bytes), dtype).astype(np.float64)
                activity = trace / np.percentile(trace, 10) - 1
                activity -= activity.mean()
                weights = projection @ activity
                residual = activity - weights @ behavior
                autocorrelation = np.fft.irfft(np.abs(np.fft.rfft(residual, 2 * frame_count)) ** 2)
                # Circular shifts give the null distribution of each weight.
                null_weights = [projection @ np.roll(activity, shift) for shift in range(2000, 10000, 2000)]
                features.append([*weights, *np.std(null_weights, axis=0), *autocorrelation[:20]])
print_digest(features)
