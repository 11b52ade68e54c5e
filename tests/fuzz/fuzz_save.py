"""Compares `pinch save` with its model, on more random runs, paths, orders and kills than the tests have.

Usage: python -m tests.fuzz.fuzz_save SEED EXAMPLE_COUNT
"""

import sys
import tempfile
from pathlib import Path

from hypothesis import HealthCheck, Phase, given, seed, settings

from tests.support.cluster import Cluster
from tests.support.saves import RANDOM_FILES, SaveModel, generate_steps


def main():
    with tempfile.TemporaryDirectory() as parent, Cluster(Path(parent)) as cluster:

        @seed(int(sys.argv[1]))
        @settings(
            max_examples=int(sys.argv[2]),
            deadline=None,
            database=None,
            phases=[Phase.generate],
            suppress_health_check=list(HealthCheck),
        )
        @given(generate_steps())
        def check_steps(steps):
            with tempfile.TemporaryDirectory() as directory:
                SaveModel(cluster, Path(directory), RANDOM_FILES).apply_steps(steps)

        check_steps()


if __name__ == "__main__":
    main()
