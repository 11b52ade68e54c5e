"""Train a decoder for 3 shuffled epochs with 4 DataLoader workers. Arguments: SUBJECT_DIRECTORY [SEED].

The default seed depends on the subject's name, so another subject has another order.
"""

import hashlib
import os
import sys
import zlib

import h5py
import torch


class WindowDataset(torch.utils.data.Dataset):
    def __init__(self, path):
        self.path, self.file = path, None
        with h5py.File(path) as file:
            self.labels = file["labels"][:]

    def __len__(self):
        return len(self.labels)

    def __getitem__(self, index):
        self.file = self.file or h5py.File(self.path)
        return self.file["windows"][index], self.labels[index]


torch.manual_seed(int(sys.argv[2]) if sys.argv[2:] else zlib.crc32(os.path.basename(sys.argv[1]).encode()))
torch.set_num_threads(1)
loader = torch.utils.data.DataLoader(
    WindowDataset(f"{sys.argv[1]}/windows.h5"), 32, shuffle=True, num_workers=4
)
model = torch.nn.Sequential(
    torch.nn.Conv1d(64, 32, 9, 2), torch.nn.ReLU(), torch.nn.Flatten(), torch.nn.LazyLinear(8)
)
model(torch.zeros(1, 64, 500))
optimizer = torch.optim.SGD(model.parameters(), 0.01)
for _ in range(3):
    for windows, labels in loader:
        optimizer.zero_grad()
        torch.nn.functional.cross_entropy(model(windows), labels).backward()
        optimizer.step()
print("digest", hashlib.sha256(model[0].weight.detach().numpy().tobytes()).hexdigest())
