"""Prints the digest that the harness compares between systems."""

import hashlib

import numpy as np


def print_digest(*arrays):
    digest = hashlib.sha256()
    for array in arrays:
        digest.update(np.ascontiguousarray(array).tobytes())
    print("digest", digest.hexdigest()[:16])
