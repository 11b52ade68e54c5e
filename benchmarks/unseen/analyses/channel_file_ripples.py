"""Like Neo's Neuralynx reader: one memmap of records for each channel, all sliced around each ripple."""

import sys
from pathlib import Path

import numpy as np
from _features import compute_band_power, print_digest

RECORD_TYPE = np.dtype([("timestamp", "<u8"), ("metadata", "<u4", 3), ("samples", "<i2", 512)])
root = Path(sys.argv[1])
channels = [
    np.memmap(root / f"tetrodes/CSC{number}.ncs", RECORD_TYPE, "r", offset=16384) for number in range(1, 25)
]


def read_traces(start, stop):
    first_record, offset = divmod(start, 512)
    traces = np.empty((stop - start, len(channels)), "int16")
    for column, records in enumerate(channels):
        samples = records[first_record : stop // 512 + 1]["samples"].ravel()
        traces[:, column] = samples[offset : offset + stop - start]
    return traces


results = []
for time in np.load(root / "tetrodes/ripple_times.npy"):
    sample = int(time * 32_000)
    results.append(compute_band_power(read_traces(sample - 16_000, sample + 16_000), 3))
print_digest(results)
