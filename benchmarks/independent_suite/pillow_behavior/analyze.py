"""Train a behavior classifier on balanced classes, and validate it. Argument: SUBJECT_DIRECTORY."""

import hashlib
import sys

import numpy as np
import pandas as pd
import torch
from PIL import Image
from torch import nn
from torch.utils.data import DataLoader, Dataset, WeightedRandomSampler


class FrameDataset(Dataset):
    def __init__(self, table):
        self.paths, self.labels = table.path.tolist(), table.label.tolist()

    def __len__(self):
        return len(self.paths)

    def __getitem__(self, index):
        with Image.open(f"{sys.argv[1]}/{self.paths[index]}") as image:
            pixels = np.asarray(image.resize((96, 72), Image.Resampling.BILINEAR), "float32")
        return torch.from_numpy(pixels[None] / 255), self.labels[index]


torch.manual_seed(0)
torch.set_num_threads(1)
frames = pd.read_csv(f"{sys.argv[1]}/labels.csv")
frames["label"] = frames.behavior.astype("category").cat.codes
training, validation = frames[frames.video < 19], frames[frames.video == 19]
weights = 1 / training.groupby("label").label.transform("size")
sampler = WeightedRandomSampler(weights.tolist(), 1200)
model = nn.Sequential(
    *(nn.Conv2d(1, 8, 5, 2), nn.ReLU(), nn.Conv2d(8, 16, 3, 2), nn.ReLU()),
    *(nn.AdaptiveAvgPool2d(4), nn.Flatten(), nn.Linear(256, 5)),
)
optimizer = torch.optim.Adam(model.parameters())
for images, labels in DataLoader(FrameDataset(training), 32, sampler=sampler, num_workers=2):
    optimizer.zero_grad()
    nn.functional.cross_entropy(model(images), labels).backward()
    optimizer.step()
with torch.no_grad():
    logits = torch.cat(
        [model(images) for images, _ in DataLoader(FrameDataset(validation), 64, num_workers=2)]
    )
print(hashlib.sha256(logits.numpy().tobytes()).hexdigest())
