"""Like DeepInterpolation's generator: shuffled target frames and their neighbors, reopening an HDF5 file."""

import sys
from pathlib import Path

import h5py
import numpy as np
from _features import compute_image_features, print_digest

CONTEXT_FRAMES, BATCH_SIZE = 5, 4
root = Path(sys.argv[1])


class FrameGenerator:
    def __init__(self, path, sample_count):
        self.path = path
        with h5py.File(path) as file:
            frame_count = len(file["acquisition/movie/data"])
        self.targets = np.arange(CONTEXT_FRAMES, frame_count - CONTEXT_FRAMES)
        np.random.default_rng(0).shuffle(self.targets)
        self.targets = self.targets[:sample_count]

    def __len__(self):
        return len(self.targets) // BATCH_SIZE

    def __getitem__(self, index):
        return [self.read_sample(frame) for frame in self.targets[index * BATCH_SIZE :][:BATCH_SIZE]]

    def read_sample(self, target):
        with h5py.File(self.path) as file:
            frames = file["acquisition/movie/data"][target - CONTEXT_FRAMES : target + CONTEXT_FRAMES + 1]
        return np.delete(frames, CONTEXT_FRAMES, axis=0), frames[CONTEXT_FRAMES]


generator = FrameGenerator(root / "nwb/sub-738651054_ophys.nwb", 280)
results = []
for batch_index in range(len(generator)):
    for context_frames, target_frame in generator[batch_index]:
        results.append([compute_image_features(frame - target_frame, 3) for frame in context_frames])
print_digest(results)
