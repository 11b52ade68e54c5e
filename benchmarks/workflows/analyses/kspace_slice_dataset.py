"""Like fastMRI's PyTorch dataset: count the slices of every HDF5 file, then read them in shuffled order."""

import sys
from pathlib import Path

import h5py
import numpy as np
from _features import print_digest


class SliceDataset:
    def __init__(self, directory):
        self.examples = []
        for path in sorted(directory.iterdir()):
            with h5py.File(path) as file:
                self.examples += [(path, index) for index in range(len(file["kspace"]))]

    def __len__(self):
        return len(self.examples)

    def __getitem__(self, index):
        path, slice_index = self.examples[index]
        with h5py.File(path) as file:
            return file["kspace"][slice_index] / file.attrs["max"]


def reconstruct_image(kspace):
    coil_images = np.fft.fftshift(np.fft.ifft2(np.fft.ifftshift(kspace, (1, 2))), (1, 2))
    return np.sqrt((np.abs(coil_images) ** 2).sum(axis=0))


dataset = SliceDataset(Path(sys.argv[1], "kspace/train"))
rng = np.random.default_rng(0)
order = rng.permutation(len(dataset)).tolist()
results = []
for start in range(0, len(order), 8):
    for kspace in [dataset[index] for index in order[start : start + 8]]:
        undersampled = kspace * (rng.random(kspace.shape[-1]) < 0.25)
        results.append(np.abs(reconstruct_image(undersampled) - reconstruct_image(kspace)).mean())
print_digest(results)
