"""Test the orientation selectivity of the best units of each visual area. Argument: SUBJECT_DIRECTORY."""

import hashlib
import sys

import numpy as np
from pynwb import NWBHDF5IO

PERMUTATION_COUNT = 100

generator, digest = np.random.default_rng(0), hashlib.sha256()
with NWBHDF5IO(f"{sys.argv[1]}/session.nwb") as io:
    file = io.read()
    trials = file.trials.to_dataframe()
    units = file.units.to_dataframe(exclude={"spike_times", "spike_amplitudes"})
    units = units[units.area.isin(["VISp", "VISl", "VISam", "LGd"]) & (units.isi_violations < 0.5)]
    phases = np.exp(2j * np.deg2rad(trials.orientation.to_numpy()))
    bin_edges = trials.start_time.to_numpy()[:, None] + np.linspace(0, 1, 21)
    for _, area_units in units.groupby("area"):
        for unit_index in area_units.nlargest(60, "snr").index:
            counts = np.diff(np.searchsorted(file.units.get_unit_spike_times(unit_index), bin_edges))
            responses = counts.sum(axis=1)
            shuffled = generator.permuted(np.tile(responses, (PERMUTATION_COUNT, 1)), axis=1)
            p_value = np.mean(abs((shuffled * phases).sum(axis=1)) >= abs((responses * phases).sum()))
            amplitudes = file.units["spike_amplitudes"][unit_index]
            drift = np.ptp([np.median(part) for part in np.array_split(amplitudes, 20)])
            digest.update(np.r_[counts.mean(axis=0), p_value, drift].tobytes())
print(digest.hexdigest())
