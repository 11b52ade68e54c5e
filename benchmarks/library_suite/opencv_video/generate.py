"""Write an MP4 of 12,000 frames with OpenCV, and a trial table. Arguments: OUTPUT_DIRECTORY SEED."""

import sys

import cv2
import numpy as np

generator = np.random.default_rng(int(sys.argv[2]))
texture = cv2.GaussianBlur(generator.integers(0, 255, (1000, 1000, 3), "uint8"), (0, 0), 1.2)
writer = cv2.VideoWriter(f"{sys.argv[1]}/face.mp4", cv2.VideoWriter_fourcc(*"mp4v"), 60, (640, 480))
for y, x in generator.integers(0, 300, (12000, 2)):
    writer.write(np.ascontiguousarray(texture[y : y + 480, x : x + 640]))
writer.release()
np.savetxt(
    f"{sys.argv[1]}/trials.csv",
    np.cumsum(generator.uniform(1, 2.6, 100)),
    "%.3f",
    header="onset",
    comments="",
)
