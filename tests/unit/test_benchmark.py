"""The benchmark's mix, its measuring tools and its arithmetic."""

import math
import os
from collections import Counter
from functools import cache

import pytest
from hypothesis import given
from hypothesis import strategies as st

from benchmarks.cache_sampler import sample_cache_bytes
from benchmarks.cgroup import V1_FILES, V2_FILES, find_parent_cgroup
from benchmarks.mix import MIB, MIX, Kind, select_runs
from benchmarks.report import format_headline, print_report
from benchmarks.results import Results, load_results
from benchmarks.worker import Measurement, Status
from benchmarks.workload import Workload, find_belady_misses, parse_digest


def test_mix_has_the_specified_shares():
    counts = Counter(run.kind for run in MIX[:24])
    assert (counts[Kind.FIRST], counts[Kind.SUBJECT], counts[Kind.PARAMETER]) == (8, 5, 3)
    assert counts[Kind.RERUN] + counts[Kind.EDITED] + counts[Kind.VERSION] == 8
    assert len({run.name for run in MIX}) == len(MIX)


@pytest.mark.parametrize("index", range(len(MIX)))
def test_kind_describes_the_relation_to_earlier_runs(index):
    run = MIX[index]
    earlier_arguments = [earlier.arguments for earlier in MIX[:index] if earlier.analysis == run.analysis]
    assert (run.kind == Kind.FIRST) == (not earlier_arguments)
    assert (run.kind in (Kind.RERUN, Kind.EDITED, Kind.VERSION)) == (run.arguments in earlier_arguments)
    assert (run.kind == Kind.EDITED) == bool(run.edits)
    assert (run.kind == Kind.VERSION) == (run.version == 2)


def test_edited_script_replaces_the_original_at_the_same_path(tmp_path):
    first, edited = select_runs(["lfp_spectra.edited", "lfp_spectra.first"])
    path = first.stage_script(tmp_path)
    original_source = path.read_text()
    assert edited.stage_script(tmp_path) == path
    assert path.read_text() != original_source


def test_unknown_run_name_is_rejected():
    with pytest.raises(ValueError, match="cell_tunning"):
        select_runs(["cell_tunning"])


def test_digest_must_be_the_last_line():
    assert parse_digest("progress\ndigest abc\n") == "abc"
    assert parse_digest("digest abc\nTraceback") is None
    assert parse_digest("") is None


@given(st.lists(st.integers(0, 5), max_size=14), st.integers(1, 4))
def test_belady_matches_exhaustive_search(accesses, capacity):
    @cache
    def count_fewest_misses(index, resident):
        if index == len(accesses):
            return 0
        key = accesses[index]
        if key in resident:
            return count_fewest_misses(index + 1, resident)
        choices = [resident - {victim} for victim in resident] if len(resident) == capacity else [resident]
        return 1 + min(count_fewest_misses(index + 1, choice | {key}) for choice in choices)

    assert len(find_belady_misses(accesses, capacity)) == count_fewest_misses(0, frozenset())


def test_sampler_counts_allocated_bytes_of_each_unlinked_file_once(tmp_path):
    initial_bytes = sample_cache_bytes([os.getpid()])
    with (
        open(os.memfd_create("cache"), "wb", buffering=0) as memory_file,
        open(os.dup(memory_file.fileno()), "wb"),
        open(tmp_path / "unlinked", "wb", buffering=0) as unlinked_file,
        open(tmp_path / "linked", "wb", buffering=0) as linked_file,
    ):
        (tmp_path / "unlinked").unlink()
        for file in (memory_file, unlinked_file, linked_file):
            file.write(os.urandom(2 * MIB))
        memory_file.truncate(64 * MIB)
        assert sample_cache_bytes([os.getpid()]) - initial_bytes == pytest.approx(4 * MIB, rel=0.05)
        assert sample_cache_bytes([], tmp_path) == pytest.approx(2 * MIB, rel=0.05)


def test_v1_parent_is_the_own_memory_cgroup(tmp_path):
    (tmp_path / "memory/job").mkdir(parents=True)
    assert find_parent_cgroup("4:memory:/job\n0::/\n", tmp_path) == (tmp_path / "memory/job", V1_FILES)


def test_v2_parent_is_the_nearest_cgroup_that_delegates_memory(tmp_path):
    (tmp_path / "user/shell").mkdir(parents=True)
    for path, controllers in {".": "memory", "user": "cpu memory", "user/shell": ""}.items():
        (tmp_path / path / "cgroup.subtree_control").write_text(controllers)
    assert find_parent_cgroup("0::/user/shell\n", tmp_path) == (tmp_path / "user", V2_FILES)


def create_results(*rows, link="wan"):
    """Each row is (system, run, seconds) or (system, run, seconds, status)."""
    conditions = {"link": link, "budget_bytes": MIB, "dataset": {}, "date": "2027-01-01"}
    results = Results(conditions, {run: Workload("digest", 1, 1, 0.01, 1, []) for run in "ab"})
    local_seconds = {"a": 1, "b": 3}
    for system, run, seconds, *status in [*(("local", *item) for item in local_seconds.items()), *rows]:
        status = status[0] if status else Status.OK
        results.measurements.append(
            Measurement(run, status, seconds, "digest", MIB, 0, 0, 0, 0, 0, "", system, local_seconds[run])
        )
    return results


def test_total_is_the_ratio_of_sums_of_median_repeats():
    results = create_results(("mount", "a", 9), ("mount", "a", 3), ("mount", "a", 2), ("mount", "b", 3))
    summary = results.summarize(("mount",))
    assert (summary["total"], summary["median"], summary["worst"]) == (1.5, 2, 3)
    assert format_headline(results).endswith("Pinch mount 1.50x local, median 2.00x")


def test_each_run_is_compared_with_its_own_local_run():
    results = create_results(("mount", "a", 4), ("mount", "b", 3))
    results.get_typical("mount", "a").local_seconds = 4
    assert results.summarize(("mount",))["total"] == 1


def test_one_failed_repeat_makes_the_total_infinite(capsys):
    results = create_results(("mount", "a", 1), ("mount", "a", 1), ("mount", "a", 0.1, Status.WRONG_DIGEST))
    assert results.summarize(("mount",))["total"] == math.inf
    print_report(results)
    assert "wrong digest" in capsys.readouterr().out


def test_best_peer_is_the_fastest_correct_one():
    results = create_results(("rclone", "a", 5), ("fsspec", "a", 4), ("remfile", "a", 1, Status.FAILED))
    assert results.get_best(("rclone", "fsspec", "remfile"), "a").system == "fsspec"


def test_reuse_takes_only_peers_measured_under_the_same_conditions(tmp_path):
    saved = create_results(("rclone", "a", 5), ("fsspec", "a", 4), ("mount", "a", 2))
    saved.save(tmp_path / "saved.json")
    assert load_results(tmp_path / "saved.json") == saved
    results = create_results()
    results.reuse_peers(tmp_path / "saved.json", excluded_systems=["fsspec"])
    assert results.get_systems() == ["local", "rclone"]
    with pytest.raises(SystemExit, match="expected lan"):
        create_results(link="lan").reuse_peers(tmp_path / "saved.json", [])
