"""Write three nights of polysomnography as EDF files, each with a hypnogram of 30 s epochs."""

import sys
from pathlib import Path

import numpy as np
from scipy.signal import lfilter

CHANNELS = [f"{region}{index}" for region in "FCPO" for index in (1, 2, 3, 4)]
RATE_HZ = 256
EPOCH_COUNT = 960


def format_header():
    fields = [(0, 8), ("X X X X", 80), ("Startdate X X X X", 80), ("01.01.20", 8), ("23.00.00", 8)]
    fields += [(256 * (len(CHANNELS) + 1), 8), ("", 44), (EPOCH_COUNT * 30, 8), (1, 8), (len(CHANNELS), 4)]
    fields += [(name, 16) for name in CHANNELS]
    ranges = [(limit, 8) for limit in (-1000, 1000, -32768, 32767)]
    for field in [("AgCl", 80), ("uV", 8), *ranges, ("", 80), (RATE_HZ, 8), ("", 32)]:
        fields += [field] * len(CHANNELS)
    return "".join(str(value).ljust(width) for value, width in fields).encode()


output_directory = Path(sys.argv[1])
output_directory.mkdir(parents=True, exist_ok=True)
rng = np.random.default_rng(int(sys.argv[2]))
times = np.arange(30 * RATE_HZ) / RATE_HZ
for night in range(3):
    stages = []
    while len(stages) < EPOCH_COUNT:
        for stage, mean_length in [("W", 8), ("N1", 8), ("N2", 26), ("N3", 28), ("N2", 16), ("REM", 28)]:
            stages += [stage] * (1 + int(rng.gamma(3, mean_length / 3)))
    stages = stages[:EPOCH_COUNT]
    rows = "".join(f"{30 * index}\t{stage}\n" for index, stage in enumerate(stages))
    (output_directory / f"night{night}.tsv").write_text("onset\tstage\n" + rows)
    with open(output_directory / f"night{night}.edf", "wb") as file:
        file.write(format_header())
        for stage in stages:
            signal = lfilter([200], [1, -0.95], rng.standard_normal((len(CHANNELS), len(times))))
            for center in rng.uniform(2, 28, rng.poisson(2) if stage == "N2" else 0):
                signal += 1200 * np.exp(-(((times - center) / 0.5) ** 2)) * np.sin(2 * np.pi * 13 * times)
            file.write(signal.astype("<i2").reshape(-1, 30, RATE_HZ).transpose(1, 0, 2).tobytes())
