"""Mean waveform and per-spike principal components of sorted units, from the raw probe recording."""

import argparse

import numpy as np
from study_io import find_probe_recording, load_array, open_study, print_digest

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("data")
parser.add_argument("--subject", required=True)
parser.add_argument("--units", type=int, nargs="+", required=True)
arguments = parser.parse_args()

results = []
with open_study(arguments.data) as study:
    spike_times = load_array(study, f"{arguments.subject}/probe/spike_times.npy").ravel()
    spike_clusters = load_array(study, f"{arguments.subject}/probe/spike_clusters.npy")
    path, shape = find_probe_recording(study, arguments.subject)
    recording = study.map_rows(path, np.int16, shape)
    for unit in arguments.units:
        samples = spike_times[spike_clusters == unit].tolist()
        total = np.zeros((90, 384))
        components = []
        for sample in samples:
            waveform = recording[sample - 30 : sample + 60][:, :384].astype(np.float64)
            waveform -= np.median(waveform, axis=1, keepdims=True)
            waveform -= waveform[:15].mean(axis=0)
            total += waveform
            components.append(np.linalg.eigvalsh(waveform @ waveform.T)[-3:])
        results += [total / max(len(samples), 1), components]
print_digest(*results)
