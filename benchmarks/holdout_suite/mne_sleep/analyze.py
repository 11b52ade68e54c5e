"""Detect spindles in each bout of N2 sleep, and measure their coupling to the slow oscillation."""

import hashlib
import sys
from pathlib import Path

import mne
import numpy as np
import pandas as pd
from scipy import signal
from threadpoolctl import threadpool_limits

threadpool_limits(4)
results = []
for path in sorted(Path(sys.argv[1]).glob("*.edf")):
    raw = mne.io.read_raw_edf(path, verbose="error")
    rate_hz = int(raw.info["sfreq"])
    sigma_filter = signal.butter(4, [11, 16], "bandpass", fs=rate_hz, output="sos")
    slow_filter = signal.butter(2, [0.3, 1.5], "bandpass", fs=rate_hz, output="sos")
    hypnogram = pd.read_csv(path.with_suffix(".tsv"), sep="\t")
    hypnogram["bout"] = (hypnogram.stage != hypnogram.stage.shift()).cumsum()
    phases = []
    for _, bout in hypnogram[hypnogram.stage == "N2"].groupby("bout"):
        start, stop = bout.onset.min() * rate_hz, (bout.onset.max() + 30) * rate_hz
        for channel in raw.get_data(["F3", "F4", "C3", "C4"], start, stop, units="uV"):
            envelope = np.abs(signal.hilbert(signal.sosfiltfilt(sigma_filter, channel)))
            peaks, _ = signal.find_peaks(
                envelope, 3 * np.median(envelope), distance=rate_hz, width=rate_hz / 2
            )
            phases.extend(np.angle(signal.hilbert(signal.sosfiltfilt(slow_filter, channel))[peaks]))
    coupling = abs(np.exp(1j * np.array(phases)).mean())
    results.append(f"{path.stem}: {len(phases)} spindles, coupling {coupling:.8f}")
print(*results, sep="\n")
print("digest", hashlib.sha256("".join(results).encode()).hexdigest())
