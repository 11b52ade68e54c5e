"""Low-frequency amplitude in a slab of resting-state fMRI, without high-motion volumes (nibabel, mmap)."""

import argparse
from pathlib import Path

import nibabel
import numpy as np
import pandas as pd
from result_digest import print_digest
from scipy import ndimage, signal

parser = argparse.ArgumentParser()
parser.add_argument("root", type=Path)
parser.add_argument("--slices", type=int, nargs=2, required=True)
options = parser.parse_args()

maps = []
for path in sorted(options.root.glob("bids/sub-*/func/*_task-rest_*_bold.nii")):
    confounds = pd.read_csv(str(path).replace("bold.nii", "desc-confounds_timeseries.tsv"), sep="\t")
    volumes = np.asanyarray(nibabel.load(path, mmap="r").dataobj)
    slab = volumes[:, :, slice(*options.slices)][..., confounds.framewise_displacement.to_numpy() < 0.5]
    slab = signal.detrend(ndimage.gaussian_filter(slab.astype(np.float32), (1, 1, 1, 0)))
    amplitudes = np.abs(np.fft.rfft(slab))
    frequencies = np.fft.rfftfreq(slab.shape[-1], 2.0)
    maps.append(amplitudes[..., (frequencies > 0.01) & (frequencies < 0.08)].mean(axis=-1))
print_digest(np.mean(maps, axis=0))
