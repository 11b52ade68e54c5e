"""Compute the motion energy of 30 frames after each trial onset. Argument: SUBJECT_DIRECTORY."""

import hashlib
import sys

import cv2
import numpy as np

capture, energy = cv2.VideoCapture(f"{sys.argv[1]}/face.mp4"), []
for onset in np.loadtxt(f"{sys.argv[1]}/trials.csv", skiprows=1):
    capture.set(cv2.CAP_PROP_POS_FRAMES, int(onset * 60))
    frames = np.stack([capture.read()[1][:, :, 0] for _ in range(30)])
    energy.append(np.abs(np.diff(frames.astype("int16"), axis=0)).sum(axis=(1, 2)))
print("digest", hashlib.sha256(np.array(energy)).hexdigest())
