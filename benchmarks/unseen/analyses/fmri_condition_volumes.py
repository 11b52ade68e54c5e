"""Like nilearn's index_img on nibabel proxies: for each category and run, the volumes of its block."""

import sys
from pathlib import Path

import numpy as np
import pandas as pd
from _features import compute_image_features, print_digest

HEADER_BYTES, REPETITION_SECONDS, VOLUME_SHAPE = 352, 2.5, (36, 64, 64)
root = Path(sys.argv[1])


def read_volume(path, index):
    byte_count = 2 * int(np.prod(VOLUME_SHAPE))
    with path.open("rb") as file:
        file.seek(HEADER_BYTES + index * byte_count)
        return np.frombuffer(file.read(byte_count), "int16").reshape(VOLUME_SHAPE)


paths = sorted(root.glob("fmri/*_bold.nii"))
events = {path: pd.read_csv(str(path).replace("bold.nii", "events.tsv"), sep="\t") for path in paths}
times = np.arange(121) * REPETITION_SECONDS
results = []
for category in ("face", "house", "cat", "shoe", "chair", "bottle", "scrambled"):
    for path in paths:
        block = events[path].set_index("trial_type").loc[category]
        for index in np.flatnonzero((times >= block.onset + 5) & (times < block.onset + 5 + block.duration)):
            results.append(compute_image_features(read_volume(path, index), 3))
print_digest(results)
