"""Like DeepLabCut's frame extraction: cluster every third frame, then encode some frames of each cluster."""

import io
import sys
from pathlib import Path

import h5py
import numpy as np
from _features import print_digest
from PIL import Image
from scipy.cluster.vq import kmeans2

rng = np.random.default_rng(0)
results = []
with h5py.File(Path(sys.argv[1], "behavior/box.h5")) as file:
    video = file["box"]
    indexes = np.arange(int(0.05 * len(video)), int(0.95 * len(video)), 3)
    thumbnails = np.array([np.ravel(Image.fromarray(video[index]).resize((32, 30))) for index in indexes])
    _, clusters = kmeans2(thumbnails - thumbnails.mean(axis=0), 20, 50, minit="points", seed=0)
    for cluster in np.unique(clusters):
        for index in rng.permutation(indexes[clusters == cluster])[:5]:
            output = io.BytesIO()
            Image.fromarray(video[index]).save(output, "PNG")
            results.append([index, output.tell()])
print_digest(results)
