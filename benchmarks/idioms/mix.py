"""The idioms as a mix. No run finds another's trace, because each script has its idiom's name."""

import shutil
import subprocess
import sys
from pathlib import Path

from benchmarks.idioms.analyze import IDIOMS
from benchmarks.idioms.passes import PASS_IDIOMS
from benchmarks.mix import Kind
from benchmarks.path_mix import PathRun, define_path_mix


class IdiomRun(PathRun):
    def stage_script(self, directory: Path) -> Path:
        source_name = "passes.py" if self.analysis in PASS_IDIOMS else "analyze.py"
        return shutil.copy(Path(__file__).with_name(source_name), directory / f"{self.analysis}.py")


def write_dataset(directory: Path, scale: float, seed: int) -> None:
    subprocess.run(
        [sys.executable, Path(__file__).with_name("generate.py"), directory, str(seed)], check=True
    )


IDIOM_MIX = define_path_mix(
    tuple(IdiomRun(name, Kind.FIRST, name) for name in IDIOMS | PASS_IDIOMS), write_dataset, default_seed=0
)
