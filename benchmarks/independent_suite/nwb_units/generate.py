"""Write an NWB file of 1,400 sorted units and a stimulus table. Arguments: OUTPUT_DIRECTORY SEED."""

import sys
from datetime import UTC, datetime

import numpy as np
from hdmf.common import VectorData, VectorIndex
from pynwb import NWBHDF5IO, H5DataIO, NWBFile
from pynwb.epoch import TimeIntervals
from pynwb.misc import Units

UNIT_COUNT, DURATION_SECONDS, TRIAL_COUNT = 1400, 7200, 3000
AREAS = ["VISp", "VISl", "VISam", "LGd", "LP", "CA1", "CA3", "DG"]


def create_column(name, data):
    return VectorData(name=name, description=name, data=data)


def create_ragged_columns(name, data, end_indices):
    column = create_column(name, H5DataIO(data, chunks=(32768,), compression="gzip", compression_opts=1))
    return [column, VectorIndex(name=f"{name}_index", data=end_indices, target=column)]


generator = np.random.default_rng(int(sys.argv[2]))
spike_counts = (np.clip(generator.lognormal(1.2, 0.9, UNIT_COUNT), 0.2, 60) * DURATION_SECONDS).astype(int)
times = np.concatenate([np.sort(generator.uniform(0, DURATION_SECONDS, count)) for count in spike_counts])
end_indices = np.cumsum(spike_counts).astype("uint64")
file = NWBFile("Drifting gratings", sys.argv[2], datetime(2026, 1, 1, tzinfo=UTC))
file.units = Units(
    name="units",
    id=np.arange(UNIT_COUNT),
    columns=[
        *create_ragged_columns("spike_times", times, end_indices),
        *create_ragged_columns("spike_amplitudes", generator.gamma(9, 2e-5, len(times)), end_indices),
        create_column("area", np.repeat(generator.choice(AREAS, UNIT_COUNT // 20), 20).tolist()),
        create_column("snr", generator.gamma(4, 0.7, UNIT_COUNT)),
        create_column("isi_violations", generator.exponential(0.3, UNIT_COUNT)),
    ],
)
onsets = 60 + np.cumsum(generator.uniform(2, 2.5, TRIAL_COUNT))
file.trials = TimeIntervals(
    name="trials",
    description="Stimulus presentations",
    id=np.arange(TRIAL_COUNT),
    columns=[
        create_column("start_time", onsets),
        create_column("stop_time", onsets + 1),
        create_column("orientation", generator.integers(0, 8, TRIAL_COUNT) * 22.5),
    ],
)
with NWBHDF5IO(f"{sys.argv[1]}/session.nwb", "w") as io:
    io.write(file)
