"""The benchmark's mix, its measuring tools and its arithmetic."""

import math
import os
import subprocess
from collections import Counter
from functools import cache

import pytest
from hypothesis import given
from hypothesis import strategies as st

from benchmarks.account import attribute_seconds, compute_floor_seconds
from benchmarks.cache_sampler import sample_cache_bytes
from benchmarks.cgroup import V1_FILES, V2_FILES, find_parent_cgroup
from benchmarks.library_mixes import WORKLOAD_DIRECTORIES, define_library_mix
from benchmarks.main_job_report import print_main_job_report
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


def test_added_seconds_are_launch_exit_stall_and_residual():
    measurement = create_results(("mount", "a", 10)).get_typical("mount", "a")
    measurement.started_at = 100
    measurement.report = {"started_at": 100.25, "wall_seconds": 9.5, "stall_seconds": 4}
    assert attribute_seconds(measurement) == {"added": 9, "stall": 4, "residual": 5}
    measurement.report |= {"launch_seconds": 1, "exit_seconds": 0.5, "stalls": {"late": {"seconds": 4}}}
    expected_parts = {"launch": 1.25, "exit": 0.75, "stall": 4, "late": 4, "residual": 3}
    assert attribute_seconds(measurement) == {"added": 9, **expected_parts}


def test_floor_is_the_larger_of_the_local_time_and_the_transfer_time():
    results = create_results(("mount", "a", 4), ("mount", "b", 4))
    results.workloads = dict.fromkeys("ab", Workload("digest", 1, 1, 0.01, 1_250_000_000, []))
    assert [compute_floor_seconds(results, results.get_typical("mount", run)) for run in "ab"] == [2, 3]


def test_main_job_totals_are_infinite_after_a_wrong_output(capsys):
    correct = create_results(("mount", "a", 4), ("mount", "b", 6))
    print_main_job_report(
        {"day": correct, "real": create_results(("mount", "a", 10), ("mount", "b", 30))}, "mount"
    )
    assert capsys.readouterr().out.endswith("day 2.50, real 10.00; geometric mean 5.000; 0 failed\n")
    wrong = create_results(("mount", "a", 1, Status.WRONG_DIGEST), ("mount", "b", 3))
    print_main_job_report({"day": correct, "real": wrong}, "mount")
    assert capsys.readouterr().out.endswith("day 2.50, real inf; geometric mean inf; 1 failed\n")


def test_library_mix_reuses_its_subjects_unless_the_generator_failed(tmp_path, monkeypatch):
    monkeypatch.setitem(WORKLOAD_DIRECTORIES, "scan", tmp_path)
    source = "import pathlib, sys; pathlib.Path(sys.argv[1], 'seed').write_text(sys.argv[2])"
    (tmp_path / "generate.py").write_text(source)
    mix = define_library_mix("scan")
    mix.generate_dataset(tmp_path / "data", 1, 7)
    (tmp_path / "generate.py").write_text(f"{source}; sys.exit(3)")
    mix.generate_dataset(tmp_path / "data", 1, 7)
    assert [path.read_text() for path in sorted(tmp_path.glob("data/v1/*/seed"))] == ["7", "8"]
    with pytest.raises(subprocess.CalledProcessError):
        mix.generate_dataset(tmp_path / "failed", 1, 7)
    with pytest.raises(SystemExit, match="incomplete dataset"):
        mix.generate_dataset(tmp_path / "failed", 1, 7)
