"""The jobs of the lab at peak: the analyses of the day's mix, with drawn subjects and parameters."""

import dataclasses
import itertools
import random

from benchmarks.mix import Kind, Run

NEW_JOB_SHARE = 0.25
ZIPF_EXPONENT = 0.9
SUBJECTS = [f"sub-{number:02}" for number in range(1, 7)]
CONDITIONS = ["left", "right", "catch", "reward"]
AREAS = ["VISp", "VISl", "VISal", "VISrl", "VISam", "VISpm", "RSP", "SSp", "MOs"]
# For each analysis and option: the values, and how many of them a job takes.
PARAMETERS = {
    "widefield_response": {"subjects": (SUBJECTS, 3), "trial-type": (CONDITIONS[:3], 1)},
    "spike_waveforms": {"subject": (SUBJECTS, 1), "units": (range(200), 8)},
    "lfp_spectra": {"subject": (SUBJECTS, 1), "conditions": (CONDITIONS, 2)},
    "cell_tuning": {"subjects": (SUBJECTS, 3), "area": (AREAS, 1)},
    "motion_correction": {"subject": (SUBJECTS, 1)},
    "ecog_band_power": {
        "subject": (SUBJECTS, 1),
        "step-seconds": ([3, 3.5, 4, 4.5, 5], 1),
        "window-seconds": ([1, 1.5, 2, 2.5], 1),
    },
    "cell_cutouts": {"subject": (SUBJECTS, 1), "cell-count": (range(400, 600), 1)},
    "noise_levels": {"subjects": (SUBJECTS, 3), "segment-count": ([140], 1), "seed": (range(1 << 30), 1)},
}
UNPREDICTABLE_ANALYSIS = "noise_levels"
# Draws each offset just before its read, so that the sequence is never in the analysis's memory.
UNPREDICTABLE_EDITS = (
    (
        "generator.integers(0, sample_count - SEGMENT_LENGTH, arguments.segment_count)",
        "(generator.integers(0, sample_count - SEGMENT_LENGTH) for _ in range(arguments.segment_count))",
    ),
)


def create_job(analysis, arguments):
    edits = UNPREDICTABLE_EDITS if analysis == UNPREDICTABLE_ANALYSIS else ()
    return Run(analysis, Kind.FIRST, arguments, edits=edits)


class JobSource:
    """A seed gives every machine the same catalog and the same sequence of jobs."""

    def __init__(self, seed, catalog_job_count):
        self._generator = random.Random(seed)
        self._drawn_jobs = set()
        analyses = itertools.islice(itertools.cycle(PARAMETERS), catalog_job_count)
        self.catalog = [self._draw_new_job([analysis]) for analysis in analyses]  # The most popular first.

    def generate_jobs(self):
        """Yield reruns of the catalog's jobs, and new jobs whose command lines never repeat."""
        weights = [rank**-ZIPF_EXPONENT for rank in range(1, len(self.catalog) + 1)]
        while True:
            if self._generator.random() < NEW_JOB_SHARE:
                yield self._draw_new_job(list(PARAMETERS))
            else:
                yield dataclasses.replace(self._generator.choices(self.catalog, weights)[0], kind=Kind.RERUN)

    def _draw_new_job(self, analyses):
        while True:
            analysis = self._generator.choice(analyses)
            words = [
                word
                for option, (values, count) in PARAMETERS[analysis].items()
                for word in (f"--{option}", *sorted(self._generator.sample(values, count)))
            ]
            if (job := create_job(analysis, " ".join(map(str, words)))) not in self._drawn_jobs:
                self._drawn_jobs.add(job)
                return job
