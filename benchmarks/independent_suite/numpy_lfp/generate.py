"""Write an hour of 128-channel LFP, its sleep states and its ripples. Arguments: OUTPUT_DIRECTORY SEED."""

import sys

import numpy as np
import pandas as pd

SAMPLE_RATE, CHANNEL_COUNT, DURATION_SECONDS, RIPPLE_COUNT = 1250, 128, 3600, 2500

generator = np.random.default_rng(int(sys.argv[2]))
with open(f"{sys.argv[1]}/session.lfp", "wb") as file:
    for _ in range(DURATION_SECONDS // 60):
        file.write(generator.integers(-2000, 2000, (60 * SAMPLE_RATE, CHANNEL_COUNT), "int16").tobytes())
durations = generator.uniform(0.5, 1.5, (12, 3)) * [110, 150, 40]
boundaries = np.r_[0, np.cumsum(durations)] / durations.sum() * DURATION_SECONDS
states = pd.DataFrame(
    {"start": boundaries[:-1], "stop": boundaries[1:], "state": ["wake", "nrem", "rem"] * 12}
)
states.to_csv(f"{sys.argv[1]}/states.csv", index=False)
ripples = {
    "peak": np.sort(generator.uniform(1, DURATION_SECONDS - 1, RIPPLE_COUNT)),
    "amplitude": generator.lognormal(1.6, 0.4, RIPPLE_COUNT),
    "duration": generator.lognormal(-3, 0.4, RIPPLE_COUNT),
}
pd.DataFrame(ripples).to_parquet(f"{sys.argv[1]}/ripples.parquet")
