"""Write 1,600 single-trial beta maps as .nii, and their tables. Arguments: OUTPUT_DIRECTORY SEED."""

import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nibabel as nib
import numpy as np
import pandas as pd

SHAPE, RUN_COUNT, TRIALS_PER_RUN, IMAGE_COUNT = (53, 63, 52), 20, 80, 800
CATEGORIES = ["face", "scene", "body", "word", "tool", "food"]

directory, seed = Path(sys.argv[1]), int(sys.argv[2])
generator, affine = np.random.default_rng(seed), np.diag([3, 3, 3, 1])
z, y, x = np.meshgrid(*(np.linspace(-1, 1, size) for size in SHAPE), indexing="ij")
brain_mask = z**2 + y**2 + x**2 < 1.15
nib.save(nib.Nifti1Image((brain_mask & (y < 0) & (x < 0)).astype("uint8"), affine), directory / "roi.nii")
images = pd.DataFrame({"image": range(IMAGE_COUNT), "category": generator.choice(CATEGORIES, IMAGE_COUNT)})
trials = pd.MultiIndex.from_product([range(RUN_COUNT), range(TRIALS_PER_RUN)], names=["run", "trial"])
trials = trials.to_frame(index=False).assign(
    image=generator.permutation(np.arange(len(trials)) % IMAGE_COUNT),
    framewise_displacement=generator.exponential(0.2, len(trials)),
)
images.to_csv(directory / "images.tsv", sep="\t", index=False)
trials.to_csv(directory / "trials.tsv", sep="\t", index=False)


def write_run(run):
    run_generator = np.random.default_rng([seed, run])
    (directory / f"run-{run:02}").mkdir()
    for trial in range(TRIALS_PER_RUN):
        betas = np.where(brain_mask, run_generator.standard_normal(SHAPE, "float32"), 0)
        nib.save(nib.Nifti1Image(betas, affine), directory / f"run-{run:02}/beta_{trial:04}.nii")


with ThreadPoolExecutor(4) as pool:
    list(pool.map(write_run, range(RUN_COUNT)))
