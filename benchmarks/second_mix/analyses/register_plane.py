"""Rigid registration of one plane of a volumetric movie that spans several files (tifffile)."""

import argparse
from pathlib import Path

import numpy as np
import tifffile
from result_digest import print_digest
from scipy.ndimage import gaussian_filter

PLANE_COUNT = 4

parser = argparse.ArgumentParser()
parser.add_argument("root", type=Path)
parser.add_argument("--mouse", required=True)
parser.add_argument("--plane", type=int, required=True)
options = parser.parse_args()

paths = sorted((options.root / "twophoton" / options.mouse).glob("*/*.tif"))
reference = tifffile.imread(paths[0], key=range(options.plane, 80, PLANE_COUNT)).mean(axis=0)
reference_spectrum = np.fft.rfft2(reference).conj()
total, shifts = np.zeros_like(reference), []
for path in paths:
    with tifffile.TiffFile(path) as file:
        for page in file.pages[options.plane :: PLANE_COUNT]:
            frame = page.asarray()
            product = np.fft.rfft2(frame) * reference_spectrum
            correlation = gaussian_filter(np.fft.irfft2(product / (np.abs(product) + 1e-6)), 1.15)
            shift = np.unravel_index(correlation.argmax(), correlation.shape)
            total += np.roll(frame, np.negative(shift), axis=(0, 1))
            shifts.append(shift)
print_digest(total, shifts)
