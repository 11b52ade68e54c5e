"""SpikeInterface: get_traces of a channel selection around optogenetic pulses, one laser power at a time."""

import csv
import sys
from pathlib import Path

import spikeinterface.core as si
from _features import compute_band_power, print_digest

root = Path(sys.argv[1])
recording = si.read_binary(root / "ephys/M041_g0/M041_g0_t0.imec0.ap.bin", 30_000, "int16", num_channels=385)
recording = recording.select_channels(recording.channel_ids[:384])
with (root / "ephys/M041_g0/opto_pulses.csv").open() as file:
    pulses = list(csv.DictReader(file))
results = []
for power in ("1", "4", "10"):
    for pulse in pulses:
        if pulse["power_mw"] == power:
            sample = recording.time_to_sample_index(float(pulse["onset"]))
            traces = recording.get_traces(start_frame=sample - 500, end_frame=sample + 1500)
            results.append(compute_band_power(traces, 2))
print_digest(results)
