"""The held-out idioms as a mix. Each script in analyses/ takes the data directory as its only argument."""

import shutil
import subprocess
import sys
from pathlib import Path

from benchmarks.idioms.mix import write_dataset as write_idiom_dataset
from benchmarks.mix import Kind
from benchmarks.mix_definition import MixDefinition
from benchmarks.path_mix import PathRun, define_path_mix

ANALYSES_DIRECTORY = Path(__file__).with_name("analyses")
SHARED_MODULE_PATH = ANALYSES_DIRECTORY / "_features.py"


class UnseenRun(PathRun):
    source_directory = ANALYSES_DIRECTORY

    def stage_script(self, directory: Path) -> Path:
        script_path = super().stage_script(directory)
        shutil.copy(SHARED_MODULE_PATH, directory)
        return script_path


def define_script_mix(run_type: type[UnseenRun]) -> MixDefinition:
    """Run each script in run_type.source_directory. The generate.py beside it adds to the idioms' dataset."""
    script_paths = sorted(run_type.source_directory.glob("[a-z]*.py"))
    generator_path = run_type.source_directory.with_name("generate.py")

    def write_dataset(directory: Path, scale: float, seed: int) -> None:
        write_idiom_dataset(directory, scale, seed)
        subprocess.run([sys.executable, generator_path, directory, str(seed)], check=True)

    runs = tuple(run_type(path.stem, Kind.FIRST, "") for path in script_paths)
    return define_path_mix(runs, write_dataset, default_seed=0)


UNSEEN_MIX = define_script_mix(UnseenRun)
