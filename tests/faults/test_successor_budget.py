"""The successor of a killed mount server must not add a cache to the run that has started it."""

import pytest

from checker.allocation import RunObserver
from tests.integration.test_concurrent_runs import start_interactive  # noqa: F401
from tests.support.trees import create_random_bytes

BUDGET_BYTES, FILE_BYTES = 4 << 20, 12 << 20


@pytest.fixture
def label(cluster):
    return cluster.publish_files({"signal": create_random_bytes(FILE_BYTES, 0)}).label


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the successor's agent has a cache of its own")
def test_run_keeps_its_budget_after_a_kill_of_the_path_s_server(start_interactive, tmp_path):  # noqa: F811
    options = ["--cache-budget", "4MiB", "--max-fetch", "100%"]
    first, second = start_interactive(*options), start_interactive(*options)
    expression = "len((data / 'signal').read_bytes())"
    assert second.evaluate(expression) == str(FILE_BYTES)
    first.kill_server()
    assert first.evaluate(expression) == str(FILE_BYTES)
    observer = RunObserver(second.analysis.process.pid, second.analysis.temporary_directory)
    for _ in range(5):  # Each sample finds one more generation of descendants.
        observer.sample_allocation()
    first.finish(69)
    second.finish()
    assert observer.peak_allocated_bytes <= BUDGET_BYTES
