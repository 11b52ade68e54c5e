"""The held-out idioms as a mix. Each script in analyses/ takes the data directory as its only argument."""

import shutil
import subprocess
import sys
from pathlib import Path

from benchmarks.idioms.mix import write_dataset as write_idiom_dataset
from benchmarks.mix import Kind
from benchmarks.path_mix import PathRun, define_path_mix

ANALYSES_DIRECTORY = Path(__file__).with_name("analyses")
SHARED_MODULE_PATH = ANALYSES_DIRECTORY / "_features.py"


class UnseenRun(PathRun):
    source_directory = ANALYSES_DIRECTORY

    def stage_script(self, directory: Path) -> Path:
        script_path = super().stage_script(directory)
        shutil.copy(SHARED_MODULE_PATH, directory)
        return script_path


def write_dataset(directory: Path, scale: float, seed: int) -> None:
    write_idiom_dataset(directory, scale, seed)
    subprocess.run(
        [sys.executable, Path(__file__).with_name("generate.py"), directory, str(seed)], check=True
    )


UNSEEN_MIX = define_path_mix(
    tuple(UnseenRun(path.stem, Kind.FIRST, "") for path in sorted(ANALYSES_DIRECTORY.glob("[a-z]*.py"))),
    write_dataset,
    default_seed=0,
)
