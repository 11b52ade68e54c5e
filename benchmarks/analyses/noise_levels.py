"""Per-channel noise level (median absolute deviation) from random segments of a cohort's probes."""

import argparse

import numpy as np
from study_io import find_probe_recording, open_study, print_digest

SEGMENT_LENGTH = 600

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("data")
parser.add_argument("--subjects", nargs="+", required=True)
parser.add_argument("--segment-count", type=int, required=True, help="per subject")
parser.add_argument("--seed", type=int, required=True)
arguments = parser.parse_args()

generator = np.random.default_rng(arguments.seed)
levels = []
with open_study(arguments.data) as study:
    for subject in arguments.subjects:
        path, (sample_count, channel_count) = find_probe_recording(study, subject)
        with study.open(path) as file:
            for start in generator.integers(0, sample_count - SEGMENT_LENGTH, arguments.segment_count):
                file.seek(int(start) * channel_count * 2)
                segment = np.frombuffer(file.read(SEGMENT_LENGTH * channel_count * 2), np.int16)
                segment = segment.reshape(SEGMENT_LENGTH, channel_count).T.astype(np.float32, order="C")
                deviations = np.abs(segment - np.median(segment, axis=1, keepdims=True))
                levels.append([np.median(deviations, axis=1) / 0.6745, segment.std(axis=1)])
print_digest(levels)
