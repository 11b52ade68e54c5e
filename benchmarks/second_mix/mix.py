"""The second mix: 16 runs in a fixed order. It is frozen: append runs, but change none."""

import subprocess
import sys
import tempfile
from pathlib import Path

from benchmarks.generate import generate_dataset
from benchmarks.mix import MIB, Kind, Run, build_environment
from benchmarks.mix_definition import MixDefinition
from benchmarks.systems import LOCAL, MOUNT_PEERS
from benchmarks.workload import Workload, parse_digest


class PathRun(Run):
    """A run that reads by path only, so it needs no Pinch package and uses the harness's interpreter."""

    source_directory = Path(__file__).with_name("analyses")
    support_module = "result_digest.py"
    memory_limit_bytes = 1024 * MIB

    def build_command(self, python: str, script_path: Path, location: str | Path) -> list[str]:
        interpreter = "bash" if script_path.suffix == ".sh" else sys.executable
        return super().build_command(interpreter, script_path, location)


DIRECTIONS = "--directions 0 90 180 270"
TEMPLATES = "--subject PW041 --units 3 11 26"
# Excludes trials with fast running, which removes reads, and lengthens the baseline, which adds reads.
DIRECTION_EDITS = (
    ("isin(options.directions)]", "isin(options.directions) & (trials.running_speed < 8)]"),
    ("onset - 10", "onset - 15"),
    ("frames[:10]", "frames[:15]"),
    ("frames[10:]", "frames[15:]"),
)

RUNS = (
    PathRun("oddball_erp", Kind.FIRST, "--subjects 01 02 03 --trial-type target"),
    PathRun("direction_maps", Kind.FIRST, f"--subject PW041 {DIRECTIONS}"),
    PathRun("detect_spikes", Kind.FIRST, "--subject PW047 --seconds 60"),
    PathRun("seed_connectivity", Kind.FIRST, "--subject PW041 --seed-mm -2 1.5 --seconds 0 180"),
    PathRun("regional_alff", Kind.FIRST, "--slices 20 28"),
    PathRun("oddball_erp", Kind.SUBJECT, "--subjects 04 05 06 --trial-type target"),
    PathRun("unit_templates", Kind.FIRST, TEMPLATES),
    PathRun("register_plane", Kind.FIRST, "--mouse PW052 --plane 0"),
    PathRun("direction_maps", Kind.SUBJECT, f"--subject PW052 {DIRECTIONS}"),
    PathRun("seed_connectivity", Kind.PARAMETER, "--subject PW041 --seed-mm 3 -2 --seconds 120 330"),
    PathRun("detect_spikes", Kind.SUBJECT, "--subject PW052 --seconds 60"),
    PathRun("regional_alff", Kind.RERUN, "--slices 20 28"),
    PathRun("register_plane", Kind.PARAMETER, "--mouse PW052 --plane 2"),
    PathRun("checksum_eeg", Kind.FIRST, ""),
    PathRun("unit_templates", Kind.RERUN, TEMPLATES),
    PathRun("direction_maps", Kind.EDITED, f"--subject PW041 {DIRECTIONS}", edits=DIRECTION_EDITS),
)


def generate_second_dataset(data_directory: Path, scale: float, seed: int) -> None:
    # The writers need the libraries in requirements.txt, so they are imported only when selected.
    from benchmarks.second_mix.dataset import write_dataset

    if scale != 1:
        raise SystemExit(f"the second mix has one size: expected --scale 1, got {scale}")
    generate_dataset(data_directory, scale, seed, lambda: write_dataset(data_directory, seed))


def characterize_path_run(run: Run, version_directory: Path, budget_bytes: int) -> Workload:
    """Return the local copy's digest. Reads by path are not logged, so every file counts as an input."""
    with tempfile.TemporaryDirectory() as directory:
        command = run.build_command(sys.executable, run.stage_script(Path(directory)), version_directory)
        output = subprocess.check_output(command, env=build_environment(), text=True)
    files = sorted(path for path in version_directory.rglob("*") if path.is_file())
    paths = [str(path.relative_to(version_directory)) for path in files]
    return Workload(parse_digest(output), 0, 0, 0.0, 0, paths)


SECOND_MIX = MixDefinition(
    runs=RUNS,
    systems=(LOCAL, "mount", "mount-no-prefetch", *MOUNT_PEERS),
    generate_dataset=generate_second_dataset,
    characterize_run=characterize_path_run,
    # A run has up to three workers.
    concurrent_run_count=2,
    default_seed=4100,
)
