"""Like the IBL brain-wide map: joblib processes load three spike arrays of each session that passes QC."""

import csv
import sys
from pathlib import Path

import numpy as np
from _features import print_digest
from joblib import Parallel, delayed

root = Path(sys.argv[1])


def analyze_session(directory):
    times, clusters, amplitudes = (
        np.load(directory / f"spikes.{name}.npy") for name in ("times", "clusters", "amps")
    )
    is_selected = amplitudes > 50
    bin_indices = (times[is_selected] * 4).astype(int) * 500 + np.minimum(clusters[is_selected], 499)
    counts = np.bincount(bin_indices, minlength=2000 * 500).reshape(2000, 500)
    return np.linalg.eigvalsh(np.cov(counts.T))[-20:]


with (root / "alf/sessions.csv").open() as file:
    sessions = [row for row in csv.DictReader(file) if float(row["performance"]) > 0.3]
directories = [root / "alf" / session["subject"] / session["date"] / "001" for session in sessions]
print_digest(Parallel(2, backend="multiprocessing")(delayed(analyze_session)(path) for path in directories))
