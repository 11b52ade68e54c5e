"""The demo's analysis: the mean spectrum of random windows of each recording in a directory or URL."""

import hashlib
import sys

import fsspec
import numpy as np

CHANNEL_COUNT = 64
WINDOW_ROWS = 2048
WINDOWS_PER_RECORDING = 60


def main(location: str) -> None:
    generator = np.random.default_rng(0)
    filesystem, root = fsspec.url_to_fs(location)
    spectrum = np.zeros((WINDOW_ROWS // 2 + 1, CHANNEL_COUNT))
    for path in sorted(filesystem.glob(f"{root}/*/recording.bin")):
        row_count = filesystem.size(path) // (2 * CHANNEL_COUNT)
        with filesystem.open(path) as file:
            for row in generator.integers(row_count - WINDOW_ROWS, size=WINDOWS_PER_RECORDING):
                file.seek(int(row) * 2 * CHANNEL_COUNT)
                window = np.frombuffer(file.read(WINDOW_ROWS * 2 * CHANNEL_COUNT), np.int16)
                spectrum += np.abs(np.fft.rfft(window.reshape(WINDOW_ROWS, CHANNEL_COUNT), axis=0))
    print(hashlib.sha256(spectrum.tobytes()).hexdigest()[:32])


if __name__ == "__main__":
    main(sys.argv[1])
