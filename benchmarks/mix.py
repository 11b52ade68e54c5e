"""The day's mix: 24 runs in a fixed order. The mix is frozen: append runs, but change none."""

import os
import shlex
import shutil
import sys
from dataclasses import dataclass
from enum import StrEnum
from pathlib import Path
from typing import ClassVar

MIB = 1 << 20
ANALYSES_DIRECTORY = Path(__file__).with_name("analyses")
ZARR_ANALYSES = frozenset({"ecog_band_power", "cell_cutouts"})
# pynwb takes 124 MiB on import, which leaves room for a small cache only.
FIXED_BUDGET_BYTES = {"lfp_spectra": 48 * MIB}


class Kind(StrEnum):
    """How a run relates to the earlier runs of its analysis."""

    FIRST = "first"
    SUBJECT = "subject"
    PARAMETER = "parameter"
    RERUN = "rerun"
    EDITED = "edited"
    VERSION = "version"


@dataclass(frozen=True)
class Run:
    analysis: str
    kind: Kind
    arguments: str
    version: int = 1
    # (old text, new text) replacements in the script.
    edits: tuple[tuple[str, str], ...] = ()

    source_directory: ClassVar[Path] = ANALYSES_DIRECTORY
    pinch_options: ClassVar[tuple[str, ...]] = ()
    memory_limit_bytes: ClassVar[int] = 256 * MIB

    @property
    def name(self) -> str:
        return f"{self.analysis}.{self.kind}"

    def matches_any(self, patterns: list[str]) -> bool:
        return not {self.analysis, self.kind, self.name}.isdisjoint(patterns)

    def get_budget_bytes(self, default_bytes: int) -> int:
        return FIXED_BUDGET_BYTES.get(self.analysis, default_bytes)

    def stage_script(self, directory: Path) -> Path:
        """Write the script into directory. Edited code keeps its path, as it does for a researcher."""
        (source_path,) = self.source_directory.glob(f"{self.analysis}.*")
        source = source_path.read_text()
        for old_text, new_text in self.edits:
            if source.count(old_text) != 1:
                raise ValueError(f"{self.name}: expected exactly one occurrence of {old_text!r}")
            source = source.replace(old_text, new_text)
        directory.mkdir(parents=True, exist_ok=True)
        shutil.copy(ANALYSES_DIRECTORY / "study_io.py", directory)
        script_path = directory / source_path.name
        script_path.write_text(source)
        return script_path

    def build_command(self, python: str, script_path: Path, location: str | Path) -> list[str]:
        return [python, str(script_path), str(location), *shlex.split(self.arguments)]


COHORT_A = "--subjects sub-01 sub-02 sub-03"
COHORT_B = "--subjects sub-04 sub-05 sub-06"
UNITS_A = "--units 12 33 47 72 119 131 160 176"
UNITS_B = "--units 5 21 63 88 104 150 193"
# Adds a quality check that skips some trials, which removes reads from the earlier sequence.
WIDEFIELD_EDITS = (
    (
        "        total, squares, spectrum = 0, 0, 0\n",
        '        intervals = np.diff([float(event["onset"]) for event in events], prepend=-60)\n'
        "        starts = [start for start in starts if intervals[start // 8] > 4.4] or starts\n"
        "        total, squares, spectrum = 0, 0, 0\n",
    ),
    ("trial[:3].mean(axis=0)", "trial[:2].mean(axis=0)"),
)
# Lengthens the epoch, which adds reads to the earlier sequence.
LFP_EDITS = (("int(1.0 * lfp.rate)", "int(1.5 * lfp.rate)"), ("np.hanning", "np.blackman"))

MIX = (
    Run("widefield_response", Kind.FIRST, f"{COHORT_A} --trial-type left"),
    Run("spike_waveforms", Kind.FIRST, f"--subject sub-01 {UNITS_A}"),
    Run("lfp_spectra", Kind.FIRST, "--subject sub-01 --conditions left right"),
    Run("cell_tuning", Kind.FIRST, f"{COHORT_A} --area VISp"),
    Run("widefield_response", Kind.SUBJECT, f"{COHORT_B} --trial-type left"),
    Run("motion_correction", Kind.FIRST, "--subject sub-02"),
    Run("ecog_band_power", Kind.FIRST, "--subject sub-03 --step-seconds 4 --window-seconds 2"),
    Run("spike_waveforms", Kind.PARAMETER, f"--subject sub-01 {UNITS_B}"),
    Run("cell_cutouts", Kind.FIRST, "--subject sub-04 --cell-count 500"),
    Run("lfp_spectra", Kind.SUBJECT, "--subject sub-04 --conditions left right"),
    Run("cell_tuning", Kind.RERUN, f"{COHORT_A} --area VISp"),
    Run("noise_levels", Kind.FIRST, f"{COHORT_B} --segment-count 140 --seed 1"),
    Run("widefield_response", Kind.RERUN, f"{COHORT_A} --trial-type left"),
    Run("motion_correction", Kind.SUBJECT, "--subject sub-05"),
    Run("ecog_band_power", Kind.PARAMETER, "--subject sub-03 --step-seconds 3 --window-seconds 1.5"),
    Run("cell_cutouts", Kind.SUBJECT, "--subject sub-06 --cell-count 500"),
    Run("lfp_spectra", Kind.EDITED, "--subject sub-01 --conditions left right", edits=LFP_EDITS),
    Run("cell_tuning", Kind.SUBJECT, f"{COHORT_B} --area VISp"),
    Run("noise_levels", Kind.PARAMETER, f"{COHORT_B} --segment-count 140 --seed 2"),
    Run("ecog_band_power", Kind.RERUN, "--subject sub-03 --step-seconds 4 --window-seconds 2"),
    Run("widefield_response", Kind.EDITED, f"{COHORT_B} --trial-type left", edits=WIDEFIELD_EDITS),
    Run("cell_cutouts", Kind.RERUN, "--subject sub-04 --cell-count 500"),
    Run("spike_waveforms", Kind.VERSION, f"--subject sub-01 {UNITS_A}", version=2),
    Run("motion_correction", Kind.VERSION, "--subject sub-02", version=2),
)


def select_runs(patterns: list[str] | None, runs: tuple[Run, ...] = MIX) -> list[Run]:
    """Return, in the mix's order, the runs that a pattern names by analysis, kind or full name."""
    for pattern in patterns or ():
        if not any(run.matches_any([pattern]) for run in runs):
            raise ValueError(f"{pattern!r} is not the analysis, kind or name of a run")
    return [run for run in runs if not patterns or run.matches_any(patterns)]


def build_environment() -> dict[str, str]:
    """Return the environment of every measured process: no proxies, credentials or BLAS threads."""
    inherited = {name: os.environ[name] for name in ("HOME", "LANG") if name in os.environ}
    return inherited | {
        "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
        "PYTHONPATH": str(Path(__file__).parent.parent),
        "OPENBLAS_NUM_THREADS": "1",
        "OMP_NUM_THREADS": "1",
        "MKL_NUM_THREADS": "1",
        "AWS_EC2_METADATA_DISABLED": "true",
        "DO_NOT_TRACK": "1",
    }
