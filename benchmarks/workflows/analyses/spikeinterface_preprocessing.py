"""SpikeInterface: a lazy filter and reference, noise levels from random chunks, then threshold crossings."""

import sys
from pathlib import Path

import spikeinterface.core as si
import spikeinterface.preprocessing as preprocessing
from _features import print_digest

path = Path(sys.argv[1], "ephys/M041_g0/M041_g0_t0.imec0.ap.bin")
recording = si.read_binary(path, 30_000, "int16", num_channels=385)
recording = recording.select_channels(recording.channel_ids[96:192])
recording = preprocessing.common_reference(preprocessing.bandpass_filter(recording, dtype="float32"))
noise_levels = si.get_noise_levels(
    recording,
    return_in_uV=False,
    random_slices_kwargs={"num_chunks_per_segment": 20, "chunk_size": 3000, "seed": 0},
    progress_bar=False,
)
results = [noise_levels]
for start in range(300_000, 480_000, 10_000):
    traces = recording.get_traces(start_frame=start, end_frame=start + 10_000)
    results.append((traces < -3 * noise_levels).sum(axis=0))
print_digest(results)
