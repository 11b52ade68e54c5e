"""Like MMAction2's frame sampler: one image file from each segment of a video, loaded by a queue's thread."""

import queue
import random
import sys
import threading
from pathlib import Path

import numpy as np
import tifffile
from _features import compute_image_features, print_digest

SEGMENT_COUNT, EPOCH_COUNT = 16, 6
root = Path(sys.argv[1])


def load_clips(videos, clips):
    rng = random.Random(0)
    try:
        for _ in range(EPOCH_COUNT):
            for paths in rng.sample(videos, len(videos)):
                segment_length = len(paths) / SEGMENT_COUNT
                indices = [int((segment + rng.random()) * segment_length) for segment in range(SEGMENT_COUNT)]
                clips.put(np.stack([tifffile.imread(paths[index])[:128, :224] for index in indices]))
    finally:
        clips.put(None)


videos = [sorted(directory.glob("*.tif")) for directory in sorted(root.glob("pose/labeled-data/*"))]
clips = queue.Queue(4)
threading.Thread(target=load_clips, args=(videos, clips)).start()
results = []
while (clip := clips.get()) is not None:
    results.append(compute_image_features(clip, 2))
print_digest(results)
