"""Like AllenSDK's cell types cache: the SWC file of each cell of one type, for length and Sholl counts."""

import json
import sys
from pathlib import Path

import numpy as np
from _features import print_digest

root = Path(sys.argv[1], "cell_types")


def read_morphology(cell_id):
    with (root / f"specimen_{cell_id}" / "reconstruction.swc").open() as file:
        nodes = np.array([[float(field) for field in line.split()] for line in file])
    return nodes[:, 2:5], nodes[1:, 6].astype(int) - 1


results = []
for cell in json.loads((root / "cells.json").read_text()):
    if cell["dendrite_type"] == "spiny":
        points, parents = read_morphology(cell["id"])
        radii = np.linalg.norm(points - points[0], axis=1)
        crossings = [
            ((radii[1:] > radius) != (radii[parents] > radius)).sum() for radius in range(0, 900, 20)
        ]
        results.append([np.linalg.norm(points[1:] - points[parents], axis=1).sum(), *crossings])
print_digest(results)
