"""Write 10,000 video frames as JPEG files, and their behavior labels. Arguments: OUTPUT_DIRECTORY SEED."""

import sys
from pathlib import Path

import numpy as np
import pandas as pd
from PIL import Image

VIDEO_COUNT, FRAMES_PER_VIDEO, FRAMES_PER_BOUT = 20, 500, 10
BEHAVIORS = {"rest": 0.5, "walk": 0.3, "groom": 0.12, "rear": 0.06, "scratch": 0.02}

directory, generator, rows = Path(sys.argv[1]), np.random.default_rng(int(sys.argv[2])), []
for video in range(VIDEO_COUNT):
    (directory / f"frames/video-{video:02}").mkdir(parents=True)
    bouts = generator.choice(list(BEHAVIORS), FRAMES_PER_VIDEO // FRAMES_PER_BOUT, p=list(BEHAVIORS.values()))
    for frame_index, behavior in enumerate(np.repeat(bouts, FRAMES_PER_BOUT)):
        pixels = generator.integers(80, 120, (384, 512), "uint8")
        y, x = generator.integers(0, 280, 2)
        pixels[y : y + 20 + 15 * list(BEHAVIORS).index(behavior), x : x + 60] -= 70
        path = f"frames/video-{video:02}/img{frame_index:05}.jpg"
        Image.fromarray(pixels).save(directory / path, quality=85)
        rows.append((video, path, behavior))
pd.DataFrame(rows, columns=["video", "path", "behavior"]).to_csv(directory / "labels.csv", index=False)
