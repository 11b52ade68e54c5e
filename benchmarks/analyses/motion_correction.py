"""Rigid registration of a two-photon movie in three passes: reference, shifts, and variance image."""

import argparse

import numpy as np
import tifffile
from study_io import open_study, print_digest

CENTER = np.s_[56:456, 56:456]

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("data")
parser.add_argument("--subject", required=True)
arguments = parser.parse_args()


with (
    open_study(arguments.data) as study,
    tifffile.TiffFile(study.get_source(f"{arguments.subject}/two_photon/movie.tif")) as movie,
):
    reference = np.zeros(movie.pages.first.shape)
    for page in movie.pages:
        reference += page.asarray()
    reference_spectrum = np.fft.rfft2(reference[CENTER])

    shifts = []
    mean_image = np.zeros_like(reference)
    for page in movie.pages:
        frame = page.asarray()
        correlation = np.fft.irfft2(reference_spectrum * np.fft.rfft2(frame[CENTER]).conj())
        peak = np.array(np.unravel_index(correlation.argmax(), correlation.shape))
        shifts.append((peak + 200) % 400 - 200)
        mean_image += np.roll(frame, shifts[-1], (0, 1))
    mean_image /= len(shifts)

    variance_image = np.zeros_like(reference)
    neighbor_covariance = np.zeros_like(reference[1:])
    for page, shift in zip(movie.pages, shifts, strict=True):
        residual = np.roll(page.asarray(), shift, (0, 1)) - mean_image
        variance_image += residual**2
        neighbor_covariance += residual[1:] * residual[:-1]
print_digest(shifts, mean_image, variance_image, neighbor_covariance)
