"""Band power of an ECoG recording in regularly spaced windows, computed by a thread pool."""

import argparse
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import zarr
from study_io import open_study, print_digest

BANDS_HZ = ((4, 12), (12, 30), (30, 80), (80, 200))

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("data")
parser.add_argument("--subject", required=True)
parser.add_argument("--step-seconds", type=float, required=True)
parser.add_argument("--window-seconds", type=float, required=True)
arguments = parser.parse_args()

with open_study(arguments.data) as study:
    signal = zarr.open_array(study.get_store(f"{arguments.subject}/ecog/signal.zarr"), mode="r")
    rate_hz = signal.attrs["rate_hz"]
    length = int(arguments.window_seconds * rate_hz)
    frequencies = np.fft.rfftfreq(length, 1 / rate_hz)
    taper = np.hanning(length).astype(np.float32)[:, np.newaxis]

    def compute_band_power(start):
        window = signal[start : start + length].astype(np.float32)
        window -= window.mean(axis=1, keepdims=True)
        power = np.abs(np.fft.rfft(window * taper, axis=0)) ** 2
        return [power[(frequencies >= low) & (frequencies < high)].mean(axis=0) for low, high in BANDS_HZ]

    starts = range(0, signal.shape[0] - length, int(arguments.step_seconds * rate_hz))
    with ThreadPoolExecutor(4) as pool:
        band_power = list(pool.map(compute_band_power, starts))
print_digest(band_power)
