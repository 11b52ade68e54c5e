"""A worker's traffic and memory at their limits."""

import json

import pytest

from benchmarks.cgroup import create_memory_cgroup
from tests.support.runs import Analysis
from tests.support.trees import create_random_bytes
from tests.support.waiting import TIMEOUT_SECONDS

MIB = 1 << 20
SHARD_BYTES = 12 * MIB
READ_RANGE = """
    import os, sys
    offset, length, pass_count = map(int, sys.argv[1:])
    with open(os.environ["PINCH_DATA"] + "/data.bin", "rb", buffering=0) as file:
        for _ in range(pass_count):
            for position in range(offset, offset + length, 1 << 20):
                assert len(os.pread(file.fileno(), 1 << 20, position)) == 1 << 20
"""


class ExcessTrafficError(Exception):
    """Unlike AssertionError, a failed setup cannot raise it."""


def check_traffic(fetched_bytes, max_bytes):
    if fetched_bytes > max_bytes:
        raise ExcessTrafficError(f"fetched {fetched_bytes} bytes, more than {max_bytes}")


@pytest.fixture(scope="module")
def version(cluster):
    return cluster.publish_files({"data.bin": create_random_bytes(96 * MIB, 1)})


@pytest.mark.xfail(strict=True, raises=ExcessTrafficError, reason="a block that is fetched again counts once")
def test_max_fetch_bounds_refetches(cluster, version, tmp_path):
    options = ["--cache-budget", "16MiB", "--max-fetch", "50MiB", "--stall-timeout", "5"]
    analysis = Analysis(cluster, version.label, READ_RANGE, tmp_path, options, [0, 40 * MIB, 8])
    analysis.process.communicate(timeout=2 * TIMEOUT_SECONDS)  # A fix may fail the run at the limit.
    check_traffic(json.loads(analysis.report_file.read_text())["bytes_fetched"], (2 * 50 + 30) * MIB)


@pytest.mark.parametrize("budget_mib", [16, 64])
def test_refetches_beyond_twice_the_limit_are_announced_during_the_run(
    cluster, version, tmp_path, budget_mib
):
    options = ["--cache-budget", f"{budget_mib}MiB", "--max-fetch", "50MiB", "--stall-timeout", "5"]
    code = READ_RANGE + "    print('the analysis ends', file=sys.stderr)"
    outcome = Analysis(cluster, version.label, code, tmp_path, options, [0, 40 * MIB, 8]).finish()
    is_announced = "raise --cache-budget" in outcome.stderr.partition("the analysis ends")[0]
    assert is_announced == (outcome.report["bytes_fetched"] > (2 * 50 + 30) * MIB) == (budget_mib == 16)


@pytest.mark.parametrize(
    "earlier_budgets",
    [[], ["16MiB", "16MiB", "64MiB"]],
    ids=["no_traces", "earlier_traces"],
)
def test_distinct_runs_of_a_study_fetch_only_their_shards(cluster, tmp_path, earlier_budgets):
    version = cluster.publish_files({"data.bin": create_random_bytes(96 * MIB, 1)})
    for index, budget in enumerate(earlier_budgets):
        (directory := tmp_path / str(index)).mkdir()
        options = ["--cache-budget", budget, "--max-fetch", "50MiB"]
        Analysis(cluster, version.label, READ_RANGE, directory, options, [0, 40 * MIB, 8]).finish()
    # The wait lets the prefetch finish, so that the result does not depend on the machine's load.
    code = READ_RANGE + "    import time; time.sleep(1)"
    options, fetched_bytes = ["--cache-budget", "128MiB", "--max-fetch", "100%"], 0
    for index in range(4):
        arguments = [index * SHARD_BYTES, SHARD_BYTES, 1]
        outcome = Analysis(cluster, version.label, code, tmp_path, options, arguments).finish()
        fetched_bytes += outcome.report["bytes_fetched"]
    check_traffic(fetched_bytes, 1.1 * 4 * SHARD_BYTES)


def test_cache_yields_to_a_very_fast_allocation(cluster, version, tmp_path):
    """Eight processes allocate 160 MiB at once, which fit once the memory tier has shrunk."""
    code = """
        import mmap, multiprocessing, os
        with open(os.environ["PINCH_DATA"] + "/data.bin", "rb", buffering=0) as file:
            while file.read(1 << 18):
                pass
        barrier = multiprocessing.Barrier(8)
        def allocate_memory():
            barrier.wait(5)
            with mmap.mmap(-1, 20 << 20, mmap.MAP_PRIVATE | mmap.MAP_POPULATE):
                barrier.wait(5)
        context = multiprocessing.get_context("fork")
        processes = [context.Process(target=allocate_memory) for _ in range(8)]
        for process in processes:
            process.start()
        for process in processes:
            process.join()
    """
    options = ["--cache-budget", "128MiB", "--max-fetch", "100%"]
    with create_memory_cgroup(256 * MIB) as cgroup:
        Analysis(cluster, version.label, code, tmp_path, options, (), cgroup.build_prefix()).finish()
        assert cgroup.get_oom_kill_count() == 0
