"""Average the spikes of one unit: python mean_waveform.py SUBJECT_DIRECTORY UNIT. It does not know Pinch."""

import sys
from pathlib import Path

import numpy as np

directory, unit = Path(sys.argv[1]), int(sys.argv[2])
spike_times = np.load(directory / "spike_times.npy")[np.load(directory / "spike_units.npy") == unit]
voltages = np.load(directory / "voltages.npy", mmap_mode="r")
waveform = np.mean([voltages[time - 30 : time + 60] for time in spike_times], axis=0)
print(f"unit {unit}: {len(spike_times)} spikes, amplitude {np.ptp(waveform):.3f}")
