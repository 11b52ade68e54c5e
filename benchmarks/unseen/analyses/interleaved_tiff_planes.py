"""Like ROIExtractors on ScanImage files: one channel of each plane, from pages interleaved across TIFFs."""

import sys
from pathlib import Path

import tifffile
from _features import estimate_shift, print_digest

PLANE_COUNT, CHANNEL_COUNT = 3, 2
root = Path(sys.argv[1])
paths = sorted(root.glob("ophys/raw/*.tif"))
results = []
for plane in range(PLANE_COUNT):
    reference, preceding_page_count = None, 0
    for path in paths:
        with tifffile.TiffFile(path) as file:
            page_count, stride = len(file.pages), PLANE_COUNT * CHANNEL_COUNT
            for index in range((plane * CHANNEL_COUNT - preceding_page_count) % stride, page_count, stride):
                frame = file.pages[index].asarray()
                reference = frame if reference is None else reference
                results.append(estimate_shift(frame, reference))
        preceding_page_count += page_count
print_digest(results)
