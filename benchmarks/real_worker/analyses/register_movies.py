"""Rigid registration of TIFF movies in two iterations, which refine the reference. One file for each task."""

import sys
from functools import partial
from multiprocessing import Pool
from pathlib import Path

import numpy as np
import tifffile
from scipy import fft
from study_io import print_digest


def register_file(path, reference):
    reference_spectrum = fft.rfft2(reference).conj()
    total, shifts = np.zeros_like(reference), []
    with tifffile.TiffFile(path) as movie:
        for page in movie.pages:
            frame = page.asarray().astype(np.float32)
            product = fft.rfft2(frame) * reference_spectrum
            correlation = fft.irfft2(product / (np.abs(product) + 1e-5))
            shifts.append(np.unravel_index(correlation.argmax(), correlation.shape))
            total += np.roll(frame, np.negative(shifts[-1]), (0, 1))
    return total / len(shifts)


sessions = [sorted(path.glob("*.tif")) for path in sorted(Path(sys.argv[1]).glob("ses-*/two_photon"))]
references = [tifffile.imread(paths[0], key=0).astype(np.float32) for paths in sessions]
with Pool(4) as pool:
    for _ in range(2):
        references = [
            np.mean(pool.map(partial(register_file, reference=reference), paths), axis=0)
            for paths, reference in zip(sessions, references, strict=True)
        ]
print_digest(references)
