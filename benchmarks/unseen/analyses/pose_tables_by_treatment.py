"""pandas, as in DLC2Kinematics: read DeepLabCut's CSV file of each video, one treatment group at a time."""

import sys
from pathlib import Path

import numpy as np
import pandas as pd
from _features import print_digest

root = Path(sys.argv[1])
videos = pd.read_csv(root / "openfield/videos.csv")
results = []
for treatment in ("saline", "high"):
    for video in videos[videos.treatment == treatment].video:
        table = pd.read_csv(root / f"openfield/{video}DLC_resnet50.csv", header=[0, 1, 2], index_col=0)
        x, y, likelihood = (table.xs(name, axis=1, level=2) for name in ("x", "y", "likelihood"))
        x, y = (coordinate.where(likelihood > 0.1).interpolate() for coordinate in (x, y))
        results.append(np.hypot(x.diff(), y.diff()).rolling(5).mean().median())
print_digest(results)
