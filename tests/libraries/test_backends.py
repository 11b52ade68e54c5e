import sys

import pytest

from tests.libraries.launching import ANALYSIS_DIRECTORY, run_command


@pytest.mark.parametrize("suite_name", ["backend_suites", "backend_behavior"])
def test_suite_passes(cluster, tmp_path, suite_name):
    label = cluster.publish_files({"file": b""}).label
    options = ["-q", "-p", "no:cacheprovider", "--basetemp", tmp_path / "temporary"]
    command = [sys.executable, "-m", "pytest", *options, ANALYSIS_DIRECTORY / f"{suite_name}.py"]
    budget = ["--cache-budget", "32MiB"]  # The suites open dozens of datasets, whose state it must hold.
    summary = run_command(cluster, command, tmp_path, label, budget).stdout.splitlines()[-1]
    assert "passed" in summary and "skipped" not in summary
