"""Write the files that analyze.py reads. Arguments: OUTPUT_DIRECTORY SEED [SCALE]."""

import sys
from pathlib import Path

import h5py
import numpy as np
import zarr

directory, generator = Path(sys.argv[1]), np.random.default_rng(int(sys.argv[2]))
scale = float(sys.argv[3]) if sys.argv[3:] else 1


def create_samples(*shape):
    return generator.integers(0, 4096, shape, np.int16)


with open(directory / "recording.bin", "wb") as file:
    for _ in range(int(100 * scale)):
        file.write(create_samples(10_000, 385))
with open(directory / "channels.bin", "wb") as file:
    for _ in range(4):
        file.write(create_samples(int(50_000_000 * scale)))
with open(directory / "blocks.bin", "wb") as file:
    # Their lengths drift, as those of compressed blocks do. The file does not say where they start.
    block_count = int(8000 * scale)
    lengths = 40_000 + 15_000 * np.sin(np.arange(block_count) / 700) + generator.normal(0, 2000, block_count)
    for length in lengths.astype(int).tolist():
        file.write(generator.bytes(length))
(directory / "blocks.index").write_bytes(np.cumsum([0, *lengths.astype(int)]).astype(">u8").tobytes())
with h5py.File(directory / "session.h5", "w") as file:
    rows = file.create_dataset(
        "rows", (int(10_000 * scale), 16_000), "i2", chunks=(1, 16_000), compression="lzf"
    )
    for start in range(0, len(rows), 100):
        rows[start : start + 100] = create_samples(100, 16_000)
    tiles = file.create_dataset("tiles", (int(160 * scale) * 128, 64 * 128), "i2", chunks=(128, 128))
    for start in range(0, len(tiles), 128):
        tiles[start : start + 128] = create_samples(128, 64 * 128)
(directory / "sessions").mkdir()
for index in range(8):
    with h5py.File(directory / f"sessions/session-{index}.h5", "w") as file:
        file["rows"] = create_samples(int(generator.integers(1000, 2000) * scale), 16_000)
shape = (int(32 * scale**0.5) * 16, int(24 * scale**0.5) * 32, 16 * 32)
volume = zarr.create_array(directory / "volume.zarr", shape=shape, chunks=(16, 32, 32), dtype="i2")
for start in range(0, shape[0], 16):
    volume[start : start + 16] = create_samples(16, *shape[1:])
for index in range(int(8000 * scale)):
    paths = [f"cells/cell_{index}.npy", f"images/class-{index % 5}/{generator.bytes(6).hex()}.png"]
    paths += [f"trials/trial-{index:05}/{name}.dat" for name in ("lfp", "spikes")] * (index < 4000 * scale)
    for path in paths:
        (directory / path).parent.mkdir(parents=True, exist_ok=True)
        (directory / path).write_bytes(generator.bytes(generator.integers(20_000, 40_000)))
