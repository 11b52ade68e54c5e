"""The layout mix: runs that read across the layout of their files. The predictors were tuned on it."""

from pathlib import Path

from benchmarks.mix import MIB, Kind
from benchmarks.mix_definition import SMALL_WORKER
from benchmarks.path_mix import PathRun, define_path_mix


class LayoutRun(PathRun):
    source_directory = Path(__file__).with_name("analyses")


RUNS = (
    LayoutRun("sharded_channels", Kind.FIRST, ""),
    LayoutRun("channel_epochs", Kind.FIRST, ""),
    LayoutRun("nifti_slices", Kind.FIRST, ""),
    LayoutRun("voxel_series", Kind.FIRST, ""),
    LayoutRun("trial_groups", Kind.FIRST, ""),
    LayoutRun("movie_regions", Kind.FIRST, "1"),
    LayoutRun("movie_regions", Kind.PARAMETER, "2"),
)


def write_layout_dataset(directory: Path, scale: float, seed: int) -> None:
    # nibabel is optional, so it is imported only when selected.
    from benchmarks.layout_mix.dataset import write_dataset

    write_dataset(directory, seed)


LAYOUT_MIX = define_path_mix(
    RUNS, write_layout_dataset, 4100, lambda scale: SMALL_WORKER._replace(memory_bytes=1024 * MIB)
)
