"""Write one MATLAB file of voltage-clamp sweeps for each cell, and a table of recording quality."""

import sys
from pathlib import Path

import numpy as np
import pandas as pd
from scipy.io import savemat
from scipy.signal import lfilter

output_directory = Path(sys.argv[1])
rng = np.random.default_rng(int(sys.argv[2]))
rows = []
for cell_index in range(72):
    name = f"slice{cell_index // 6:02}/cell{cell_index % 6}.mat"
    path = output_directory / name
    path.parent.mkdir(parents=True, exist_ok=True)
    variables = {"rate_hz": 10_000}
    for condition, event_rate_hz in [("baseline", 5), ("drug", 2), ("washout", 4)]:
        sweeps = np.zeros((rng.integers(5, 11), 100_000))
        event_count = rng.poisson(event_rate_hz * sweeps.size / 10_000)
        sweeps.flat[rng.integers(sweeps.size, size=event_count)] = -rng.lognormal(3, 0.4, event_count)
        sweeps = lfilter([1], [1, -0.98], sweeps) + rng.normal(-30, 3, sweeps.shape)
        variables[condition] = sweeps.T.astype(np.float32)
    savemat(path, variables)
    rows.append({"file": name, "series_resistance": rng.normal(19, 5)})
pd.DataFrame(rows).to_csv(output_directory / "cells.csv", index=False)
