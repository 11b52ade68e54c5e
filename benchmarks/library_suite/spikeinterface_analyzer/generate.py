"""Save a 64-channel, 150 s recording and its sorting with SpikeInterface.

Arguments: OUTPUT_DIRECTORY SEED.
"""

import sys

import spikeinterface.core as si

recording, sorting = si.generate_ground_truth_recording(
    durations=[150.0], sampling_frequency=30000.0, num_channels=64, num_units=30, seed=int(sys.argv[2])
)
recording.astype("int16").save(folder=f"{sys.argv[1]}/recording", n_jobs=2, progress_bar=False)
sorting.save(folder=f"{sys.argv[1]}/sorting")
