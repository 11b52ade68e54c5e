"""A mix for each workload in library_suite/ and holdout_suite/: a first run, a rerun and another subject.

A workload is a directory with `generate.py OUTPUT_DIRECTORY SEED`, which writes one subject, and `analyze.py`
or `analyze.sh`, which takes the subject's directory and prints a digest.
"""

import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.mix import MIB, Kind
from benchmarks.mix_definition import SMALL_WORKER, MixDefinition
from benchmarks.path_mix import PathRun, define_path_mix

WORKLOAD_DIRECTORIES = {
    path.parent.name: path.parent for path in sorted(Path(__file__).parent.glob("*_suite/*/generate.py"))
}
SUBJECTS = {Kind.FIRST: "sub-01", Kind.RERUN: "sub-01", Kind.SUBJECT: "sub-02"}
WORKER_SIZE = SMALL_WORKER._replace(memory_bytes=4096 * MIB)


class LibraryRun(PathRun):
    def stage_script(self, directory: Path) -> Path:
        shutil.copytree(WORKLOAD_DIRECTORIES[self.analysis], directory, dirs_exist_ok=True)
        return next(directory.glob("analyze.*"))

    def build_command(self, python: str, script_path: Path, location: str | Path) -> list[str]:
        interpreter = "bash" if script_path.suffix == ".sh" else sys.executable
        return [interpreter, str(script_path), f"{location}/{self.arguments}"]


def define_library_mix(name: str) -> MixDefinition:
    def write_subjects(directory: Path, scale: float, seed: int) -> None:
        commands = []
        for index, subject in enumerate(dict.fromkeys(SUBJECTS.values())):
            (directory / subject).mkdir(parents=True)
            script_path = WORKLOAD_DIRECTORIES[name] / "generate.py"
            commands.append([sys.executable, script_path, directory / subject, str(seed + index)])
        with ThreadPoolExecutor() as pool:
            list(pool.map(subprocess.check_call, commands))

    runs = tuple(LibraryRun(name, kind, subject) for kind, subject in SUBJECTS.items())
    return define_path_mix(runs, write_subjects, 1, lambda scale: WORKER_SIZE)


LIBRARY_MIXES = {name: define_library_mix(name) for name in WORKLOAD_DIRECTORIES}
