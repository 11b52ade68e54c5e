"""The layout mix: runs that read across the layout of their files. The predictors were tuned on it."""

import dataclasses
from pathlib import Path

from benchmarks.generate import generate_dataset, get_version_directory
from benchmarks.mix import Kind
from benchmarks.second_mix.mix import SECOND_MIX, PathRun


class LayoutRun(PathRun):
    source_directory = Path(__file__).with_name("analyses")
    support_module = str(PathRun.source_directory / PathRun.support_module)


RUNS = (
    LayoutRun("sharded_channels", Kind.FIRST, ""),
    LayoutRun("channel_epochs", Kind.FIRST, ""),
    LayoutRun("nifti_slices", Kind.FIRST, ""),
    LayoutRun("voxel_series", Kind.FIRST, ""),
    LayoutRun("trial_groups", Kind.FIRST, ""),
    LayoutRun("movie_regions", Kind.FIRST, "1"),
    LayoutRun("movie_regions", Kind.PARAMETER, "2"),
)


def generate_layout_dataset(data_directory: Path, scale: float, seed: int) -> None:
    # nibabel is optional, so it is imported only when selected.
    from benchmarks.layout_mix.dataset import write_dataset

    if scale != 1:
        raise SystemExit(f"the layout mix has one size: expected --scale 1, got {scale}")
    directory = get_version_directory(data_directory, 1)
    generate_dataset(data_directory, scale, seed, lambda: write_dataset(directory, seed))


LAYOUT_MIX = dataclasses.replace(SECOND_MIX, runs=RUNS, generate_dataset=generate_layout_dataset)
