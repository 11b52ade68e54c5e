"""Compute the spectra of REM sleep and the current source density of NREM ripples, in 3 processes.

Argument: SUBJECT_DIRECTORY.
"""

import hashlib
import multiprocessing
import sys

import numpy as np
import pandas as pd
from scipy import signal

SAMPLE_RATE, CHANNEL_COUNT, HALF_WINDOW_SECONDS = 1250, 128, 0.25
RIPPLE_FILTER = signal.butter(4, (120, 250), "bandpass", fs=SAMPLE_RATE, output="sos")


def load_interval(start_seconds, duration_seconds):
    samples = np.fromfile(
        f"{sys.argv[1]}/session.lfp",
        "int16",
        count=int(duration_seconds * SAMPLE_RATE) * CHANNEL_COUNT,
        offset=int(start_seconds * SAMPLE_RATE) * CHANNEL_COUNT * 2,
    )
    return samples.reshape(-1, CHANNEL_COUNT).T.astype("float32", order="C")


def compute_spectrum(start_seconds, stop_seconds):
    lfp = np.memmap(f"{sys.argv[1]}/session.lfp", "int16", "r").reshape(-1, CHANNEL_COUNT)
    bout = lfp[int(start_seconds * SAMPLE_RATE) : int(stop_seconds * SAMPLE_RATE)]
    return signal.welch(bout.T.astype("float32", order="C"), SAMPLE_RATE, nperseg=2048)[1]


def compute_ripple_profile(peak_seconds):
    window = load_interval(peak_seconds - HALF_WINDOW_SECONDS, 2 * HALF_WINDOW_SECONDS)
    envelope = abs(signal.hilbert(signal.sosfiltfilt(RIPPLE_FILTER, window)))
    return np.r_[envelope.max(axis=1), -np.diff(window, 2, axis=0)[:, 290:335].mean(axis=1)]


if __name__ == "__main__":
    states = pd.read_csv(f"{sys.argv[1]}/states.csv")
    ripples = pd.read_parquet(f"{sys.argv[1]}/ripples.parquet")
    ripples = pd.merge_asof(ripples, states, left_on="peak", right_on="start").query("state == 'nrem'")
    ripples = ripples.nlargest(800, "amplitude").sort_index()
    digest = hashlib.sha256()
    with multiprocessing.Pool(3) as pool:
        rem_bouts = states.query("state == 'rem'")[["start", "stop"]].to_numpy()
        digest.update(np.mean(pool.starmap(compute_spectrum, rem_bouts), axis=0).tobytes())
        for _, group in ripples.groupby(pd.qcut(ripples.duration, 4), observed=True):
            digest.update(np.mean(pool.map(compute_ripple_profile, group.peak), axis=0).tobytes())
    print(digest.hexdigest())
