"""Average the frames of one stimulus through handles: python stimulus_response.py NAME[@VERSION] STIMULUS."""

import sys

import h5py
import numpy as np

import pinch

SESSION_PATH = "sub-01/session.h5"

version = pinch.resolve(sys.argv[1])
with pinch.open(version) as dataset, h5py.File(dataset.open(SESSION_PATH)) as session:
    frames = session["frames"]
    trials = np.flatnonzero(session["stimuli"][:] == int(sys.argv[2]))
    # Optional: announce the reads, so that not even the first of them waits.
    frame_bytes = frames.nbytes // len(frames)
    dataset.prefetch(
        (SESSION_PATH, frames.id.get_offset() + trial * frame_bytes, frame_bytes) for trial in trials
    )
    response = np.mean([frames[trial] for trial in trials])
    print(f"{dataset.version}: {len(trials)} trials, mean response {response:.3f}")
