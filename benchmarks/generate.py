"""Generate both versions of the benchmark dataset: python -m benchmarks.generate DATA_DIRECTORY."""

import argparse
import json
import multiprocessing
import os
import shutil
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from benchmarks.dataset import electrophysiology, imaging
from benchmarks.dataset.recording import Recording

DEFAULT_SEED = 2027
VERSIONS = (1, 2)
SUBJECTS = tuple(f"sub-{number:02}" for number in range(1, 7))
# The slowest writer comes first, so that it does not start last.
WRITERS = {
    "lfp": electrophysiology.write_nwb,
    "probe": electrophysiology.write_probe,
    "ecog": electrophysiology.write_ecog,
    "widefield": imaging.write_widefield,
    "two_photon": imaging.write_two_photon,
    "mesoscope": imaging.write_mesoscope,
    "light_sheet": imaging.write_light_sheet,
}
# (subject, modality, writer) of the files that version 2 changes or adds.
REVISIONS = (
    *((subject, "probe", electrophysiology.write_spike_clusters) for subject in SUBJECTS[:3]),
    ("sub-02", "two_photon", imaging.write_two_photon),
    ("sub-07", "two_photon", imaging.write_two_photon),
    ("sub-07", "widefield", imaging.write_widefield),
)


def get_version_directory(data_directory: Path, version: int) -> Path:
    return data_directory / f"v{version}"


def link_missing_file(source: str, destination: str) -> None:
    if not os.path.exists(destination):
        os.link(source, destination)


def write_recordings(tasks: list[tuple[Callable[[Recording], None], Recording]]) -> None:
    worker_count = min(len(tasks), len(os.sched_getaffinity(0)))
    with ProcessPoolExecutor(worker_count, multiprocessing.get_context("spawn")) as pool:
        for future in [pool.submit(*task) for task in tasks]:
            future.result()


def generate_dataset(
    data_directory: Path,
    scale: float = 1.0,
    seed: int = DEFAULT_SEED,
    write_versions: Callable[[], None] | None = None,
) -> None:
    """Write the versions below data_directory, unless it already holds them for this scale and seed.

    write_versions replaces the writers of the day's mix.
    """
    parameters = {"scale": scale, "seed": seed}
    marker_path = data_directory / "dataset.json"
    if marker_path.exists():
        existing_parameters = json.loads(marker_path.read_text())
        if existing_parameters != parameters:
            raise SystemExit(f"{data_directory} holds a dataset with {existing_parameters}, not {parameters}")
        return
    first, second = (get_version_directory(data_directory, version) for version in VERSIONS)
    if first.exists() or second.exists():
        raise SystemExit(f"{data_directory} holds an incomplete dataset; delete {first} and {second}")
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    if write_versions:
        write_versions()
    else:
        write_study(first, second, scale, seed)
    marker_path.write_text(json.dumps(parameters))


def write_study(first: Path, second: Path, scale: float, seed: int) -> None:
    tasks = [
        (writer, Recording(first, subject, modality, seed, scale))
        for modality, writer in WRITERS.items()
        for subject in SUBJECTS
    ]
    tasks += [
        (writer, Recording(second, subject, modality, seed, scale, version=2))
        for subject, modality, writer in REVISIONS
    ]
    write_recordings(tasks)
    shutil.copytree(first, second, copy_function=link_missing_file, dirs_exist_ok=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument(
        "--scale", type=float, default=1.0, help="1 gives 20 GB; 0 gives the smallest dataset"
    )
    parser.add_argument("--seed", type=int, default=DEFAULT_SEED)
    generate_dataset(**vars(parser.parse_args()))


if __name__ == "__main__":
    main()
