"""Like suite2p's detection: evenly spaced batches of each plane's memmap, less bad frames, binned in time."""

import sys
from pathlib import Path

import numpy as np
from _features import compute_image_features, print_digest

BATCH_FRAMES, BIN_FRAMES = 40, 4
root = Path(sys.argv[1])
is_good_frame = np.abs(np.load(root / "ophys/running_speed.npy")) < 4.5
results = []
for path in sorted(root.glob("ophys/suite2p/plane*/data.bin")):
    movie = np.memmap(path, "int16", "r").reshape(-1, 256, 256)
    starts = np.arange(0, len(movie) - BATCH_FRAMES, BATCH_FRAMES)
    for start in starts[np.linspace(0, len(starts) - 1, 12, dtype=int)]:
        frames = movie[start : start + BATCH_FRAMES][is_good_frame[start : start + BATCH_FRAMES], 8:-8, 8:-8]
        frames = frames[: len(frames) // BIN_FRAMES * BIN_FRAMES]
        for binned_frame in frames.reshape(-1, BIN_FRAMES, 240, 240).mean(axis=1, dtype="float32"):
            results.append(compute_image_features(binned_frame, 16))
print_digest(results)
