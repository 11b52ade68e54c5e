"""The suite runner's data reuse and slowdown figures."""

import sys
from pathlib import Path

import pytest

from benchmarks.library_suite.summary import print_summary
from benchmarks.library_suite.workloads import SuiteWorkload

GENERATOR_SOURCE = "import pathlib, sys; pathlib.Path(sys.argv[1], 'seed').write_text(sys.argv[2])"


def test_generated_data_is_reused_until_the_generator_changes(tmp_path):
    workload, data_directory = SuiteWorkload(tmp_path, Path(sys.executable)), tmp_path / "data"
    (tmp_path / "generate.py").write_text(GENERATOR_SOURCE)
    (workload.generate_subjects(data_directory) / "sub-02/seed").write_text("reused")
    assert (workload.generate_subjects(data_directory) / "sub-02/seed").read_text() == "reused"
    (tmp_path / "generate.py").write_text(GENERATOR_SOURCE + "  # edited")
    assert (workload.generate_subjects(data_directory) / "sub-02/seed").read_text() == "2"


def test_data_of_a_failed_generator_is_not_reused(tmp_path):
    (tmp_path / "generate.py").write_text(GENERATOR_SOURCE + "; sys.exit(3)")
    for _ in range(2):
        with pytest.raises(SystemExit, match=r"statuses \[3, 3\]"):
            SuiteWorkload(tmp_path, Path(sys.executable)).generate_subjects(tmp_path / "data")


def test_total_is_the_ratio_of_sums_and_a_wrong_output_is_infinite(capsys):
    fields = ("run", "local_seconds", "seconds", "is_output_equal")
    rows = [("first", 1, 4, True), ("rerun", 1, 1, False), ("new_subject", 3, 6, True)]
    print_summary([dict(zip(fields, row, strict=True), pinch="old", workload="scan") for row in rows])
    assert capsys.readouterr().out.splitlines()[-2:] == [
        "old: first runs and new subjects: total 2.50x, worst 4.00x (scan, first)",
        "old: exact reruns: total infx, worst infx (scan, rerun)",
    ]
