"""Like WebDataset: tar shards in shuffled order, each read as a stream, with JPEG decoding and resizing."""

import io
import json
import random
import sys
import tarfile
from pathlib import Path

import numpy as np
from _features import print_digest
from PIL import Image


def iterate_samples(paths):
    for path in paths:
        with open(path, "rb") as stream, tarfile.open(fileobj=stream, mode="r|") as archive:
            sample = {}
            for member in archive:
                sample[member.name.rpartition(".")[2]] = archive.extractfile(member).read()
                if len(sample) == 2:
                    yield sample
                    sample = {}


shards = [str(Path(sys.argv[1], f"shards/train-{index:06}.tar")) for index in range(24)]
random.Random(0).shuffle(shards)
results = []
for _, sample in zip(range(1300), iterate_samples(shards), strict=False):
    image = np.asarray(Image.open(io.BytesIO(sample["jpg"])).resize((128, 128), Image.BILINEAR), "float32")
    results.append([json.loads(sample["json"])["class"], image.mean(), image.std()])
print_digest(results)
