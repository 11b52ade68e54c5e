"""Cross-correlograms of randomly drawn pairs of cells. 4 spawned processes read both rows of each pair."""

import multiprocessing
import sys

import numpy as np
from scipy import fft
from study_io import print_digest


def correlate_pairs(path, pairs):
    peaks = []
    with open(path, "rb") as file:
        np.lib.format.read_magic(file)
        (_, frame_count), _, dtype = np.lib.format.read_array_header_1_0(file)
        header_bytes, row_bytes = file.tell(), frame_count * dtype.itemsize
        for pair in pairs:
            spectra = []
            for cell in pair:
                file.seek(header_bytes + cell * row_bytes)
                trace = np.frombuffer(file.read(row_bytes), dtype)
                events = np.maximum(trace - np.percentile(trace, 80), 0)
                spectra.append(fft.rfft(events - events.mean(), 2 * frame_count))
            peaks.append(np.roll(fft.irfft(spectra[0] * spectra[1].conj()), 50)[:101].max())
    return peaks


if __name__ == "__main__":
    path = f"{sys.argv[1]}/ses-01/mesoscope/dff.npy"
    cell_count = len(np.load(path, mmap_mode="r"))
    pairs = np.random.default_rng(int(sys.argv[2])).integers(0, cell_count, (cell_count * 6 // 5, 2))
    with multiprocessing.get_context("spawn").Pool(4) as pool:
        results = pool.starmap(correlate_pairs, [(path, part) for part in np.array_split(pairs, 16)])
    print_digest(np.concatenate(results))
