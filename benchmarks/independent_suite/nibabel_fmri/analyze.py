"""Decode faces from scenes, cross-validated over runs in 3 processes. Argument: SUBJECT_DIRECTORY."""

import hashlib
import sys

import nibabel as nib
import numpy as np
import pandas as pd
from scipy import ndimage
from sklearn.feature_selection import SelectKBest
from sklearn.model_selection import GroupKFold, cross_val_predict
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import FunctionTransformer, StandardScaler
from sklearn.svm import SVC


def load_masked_betas(paths, mask):
    volumes = (nib.load(path).get_fdata(dtype="float32") for path in paths)
    return np.stack([ndimage.gaussian_filter(volume, 0.6)[mask] for volume in volumes])


directory = sys.argv[1]
trials = pd.read_table(f"{directory}/trials.tsv").merge(pd.read_table(f"{directory}/images.tsv"), on="image")
trials = trials.query("category in ['face', 'scene'] and framewise_displacement < 0.1")
trials = trials.sort_values(["category", "image"], kind="stable")
paths = [f"{directory}/run-{row.run:02}/beta_{row.trial:04}.nii" for row in trials.itertuples()]
masker = FunctionTransformer(
    load_masked_betas, kw_args={"mask": nib.load(f"{directory}/roi.nii").get_fdata() > 0}
)
decoder = make_pipeline(masker, StandardScaler(), SelectKBest(k=500), SVC(kernel="linear"))
labels = (trials.category == "face").to_numpy()
scores = cross_val_predict(
    decoder, paths, labels, groups=trials.run, cv=GroupKFold(3), method="decision_function", n_jobs=3
)
print(hashlib.sha256(scores.tobytes()).hexdigest())
