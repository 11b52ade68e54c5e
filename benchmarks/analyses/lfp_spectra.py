"""Trial-averaged LFP power spectra and the spike-triggered LFP of one unit, from an NWB file."""

import argparse

import h5py
import numpy as np
from pynwb import NWBHDF5IO
from study_io import open_study, print_digest

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("data")
parser.add_argument("--subject", required=True)
parser.add_argument("--conditions", nargs="+", required=True)
arguments = parser.parse_args()

with (
    open_study(arguments.data) as study,
    h5py.File(study.get_source(f"{arguments.subject}/lfp/session.nwb"), "r") as file,
    NWBHDF5IO(file=file, mode="r") as reader,
):
    session = reader.read()
    lfp = session.acquisition["lfp"]
    onsets = session.trials["start_time"][:][np.isin(session.trials["condition"][:], arguments.conditions)]
    spike_samples = (session.units["spike_times"][7] * lfp.rate).astype(int)
    before, after = int(0.5 * lfp.rate), int(1.0 * lfp.rate)
    taper = np.hanning(before + after).astype(np.float32)[:, np.newaxis]
    power, spike_triggered = 0, 0
    for onset in onsets:
        start = int(onset * lfp.rate) - before
        epoch = lfp.data[start : start + before + after].astype(np.float32)
        power += np.abs(np.fft.rfft(epoch * taper, axis=0)) ** 2
        spikes = spike_samples[(spike_samples >= start) & (spike_samples < start + len(epoch))]
        spike_triggered += epoch[spikes - start].sum(axis=0)
print_digest(power / len(onsets), spike_triggered)
