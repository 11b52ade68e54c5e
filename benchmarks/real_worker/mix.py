"""The real worker's mix: 13 runs in a fixed order. It is frozen: append runs, but change none."""

from pathlib import Path

from benchmarks.mix import MIB, Kind
from benchmarks.mix_definition import WorkerSize
from benchmarks.path_mix import PathRun, define_path_mix
from benchmarks.real_worker.dataset import write_dataset

FULL_BUDGET_BYTES = 2048 * MIB
MIN_BUDGET_BYTES = 32 * MIB
# The interpreters of the analysis and of Pinch do not shrink with the data.
UNSCALED_MEMORY_BYTES = 448 * MIB
PROBES, MOVIES, TRIALS = "*/probe/*", "*/two_photon/*", "*/widefield/*"
TILES, LFP, TRACES = "*/light_sheet/**/*", "*/lfp/*", "*/mesoscope/*"


class RealWorkerRun(PathRun):
    source_directory = Path(__file__).with_name("analyses")


def create_run(analysis: str, kind: Kind, arguments: str, input_pattern: str, pass_count: float) -> PathRun:
    return RealWorkerRun(analysis, kind, arguments, input_pattern=input_pattern, pass_count=pass_count)


RUNS = (
    create_run("detect_spikes", Kind.FIRST, "", PROBES, 1.05),
    create_run("train_decoder", Kind.FIRST, "1", TRIALS, 3),
    create_run("count_nuclei", Kind.FIRST, "", TILES, 2),
    create_run("unit_waveforms", Kind.FIRST, "", PROBES, 1.68),
    create_run("population_svd", Kind.FIRST, "", TRACES, 4),
    create_run("register_movies", Kind.FIRST, "", MOVIES, 2),
    create_run("train_decoder", Kind.RERUN, "1", TRIALS, 3),
    create_run("whiten_probe", Kind.FIRST, "ses-01", "ses-01/probe/*", 2),
    create_run("evoked_spectra", Kind.FIRST, "", LFP, 2.1),
    create_run("count_nuclei", Kind.RERUN, "", TILES, 2),
    create_run("pair_correlations", Kind.FIRST, "1", TRACES, 2.4),
    create_run("unit_waveforms", Kind.RERUN, "", PROBES, 1.68),
    create_run("population_svd", Kind.RERUN, "", TRACES, 4),
)


def get_worker_size(scale: float) -> WorkerSize:
    budget_bytes = max(round(FULL_BUDGET_BYTES * scale), MIN_BUDGET_BYTES)
    memory_bytes = budget_bytes + round(UNSCALED_MEMORY_BYTES * max(1 - scale, 0))
    return WorkerSize(memory_bytes, budget_bytes, cpu_count=4)


REAL_WORKER_MIX = define_path_mix(RUNS, write_dataset, 1, get_worker_size, is_scalable=True)
