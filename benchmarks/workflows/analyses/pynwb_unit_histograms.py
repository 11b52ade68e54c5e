"""PyNWB, as in DANDI notebooks: for each session, get_unit_spike_times of the units that pass a threshold."""

import sys
from pathlib import Path

import numpy as np
import pynwb
from _features import print_digest

edges = np.arange(-1, 3.01, 0.05)
results = []
for path in sorted(Path(sys.argv[1], "units").glob("*.nwb")):
    with pynwb.NWBHDF5IO(path, "r") as file:
        session = file.read()
        onsets = session.trials["start_time"][:]
        for unit in np.flatnonzero(session.units["presence_ratio"][:] > 0.5):
            times = session.units.get_unit_spike_times(unit)
            counts = np.array([np.diff(np.searchsorted(times, onset + edges)) for onset in onsets])
            results.append([counts.mean(axis=0), counts.var(axis=0)])
print_digest(results)
