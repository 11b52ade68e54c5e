"""Write 10 brain sections as tiled TIFF pyramids, with atlas labels. Arguments: OUTPUT_DIRECTORY SEED."""

import sys

import numpy as np
import tifffile
from scipy.spatial import KDTree

SIZE, DOWNSAMPLING, REGION_COUNT, CELL_COUNT = 10240, 32, 40, 60_000
OPTIONS = {"tile": (512, 512), "compression": "zlib", "compressionargs": {"level": 1}, "maxworkers": 4}

generator = np.random.default_rng(int(sys.argv[2]))
region_centers = generator.uniform(0, SIZE // DOWNSAMPLING, (REGION_COUNT, 2))
atlas_grid = np.indices((SIZE // DOWNSAMPLING,) * 2).transpose(1, 2, 0)
for section in range(10):
    image = generator.integers(0, 48, (SIZE, SIZE), "uint8")
    for y, x in generator.integers(0, SIZE - 8, (CELL_COUNT, 2)):
        image[y : y + 7, x : x + 7] |= 128
    with tifffile.TiffWriter(f"{sys.argv[1]}/section-{section:02}.tif", bigtiff=True) as writer:
        writer.write(image, subifds=2, **OPTIONS)
        for step in (4, 16):
            writer.write(image[::step, ::step], subfiletype=1, **OPTIONS)
    region_centers += generator.normal(0, 6, region_centers.shape)
    labels = KDTree(region_centers).query(atlas_grid)[1].astype("uint8")
    tifffile.imwrite(f"{sys.argv[1]}/section-{section:02}_atlas.tif", labels)
