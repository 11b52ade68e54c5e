"""The computations that the analyses share, and the digest of their results."""

import zlib

import numpy as np

# Freeing a large block raises malloc's thresholds, so that temporary arrays cause no page faults.
np.empty(16 << 20, "uint8")


def compute_band_power(traces, band_count=1):
    """Return the mean rectified amplitude of traces (samples by channels) in band_count frequency bands."""
    traces = np.asarray(traces).T.astype("float32", order="C")
    spectrum = np.fft.rfft(traces, 1 << (traces.shape[-1] - 1).bit_length())
    frequencies = np.linspace(0, band_count, spectrum.shape[-1], dtype="float32")
    gains = [1 / (1 + (2 * (frequencies - band) - 1) ** 4) for band in range(band_count)]
    return np.array([np.abs(np.fft.irfft(spectrum * gain)).mean(axis=-1) for gain in gains])


def compute_image_features(image, scale_count=1):
    """Return the mean rectified response of a 2-D or 3-D image to a Laplacian at scale_count blur scales."""
    image = np.asarray(image, "float32")
    features = []
    for _ in range(scale_count):
        blurred = image
        for axis in range(image.ndim):
            blurred = 0.5 * blurred + 0.25 * (np.roll(blurred, 1, axis) + np.roll(blurred, -1, axis))
        features.append(np.abs(image - blurred).mean())
        image = blurred
    return np.array(features)


def estimate_shift(frame, reference):
    """Return the flat index and the height of the phase correlation's peak."""
    product = np.fft.rfft2(frame.astype("float32")) * np.fft.rfft2(reference.astype("float32")).conj()
    correlation = np.fft.irfft2(product / (np.abs(product) + 1e-5))
    return np.array([correlation.argmax(), correlation.max()])


def print_digest(results):
    """Print a digest of a list of arrays that does not depend on their order."""
    checksum = sum(zlib.crc32(np.asarray(result, "float32").tobytes()) for result in results)
    print("digest", f"{checksum % 2**32:08x}-{len(results)}")
