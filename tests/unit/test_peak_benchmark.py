import itertools
import json
from collections import Counter

import pytest
from click.testing import CliRunner

from benchmarks.mix import Kind
from benchmarks.scale import peak
from benchmarks.scale.jobs import JobSource


def test_jobs_are_zipf_reruns_and_a_quarter_new_commands():
    source = JobSource(3, 32)
    jobs = list(itertools.islice(source.generate_jobs(), 4000))
    assert jobs == list(itertools.islice(JobSource(3, 32).generate_jobs(), 4000))
    new_jobs = [job for job in jobs if job.kind is Kind.FIRST]
    assert 900 < len(new_jobs) == len(set(new_jobs) - set(source.catalog)) < 1100
    counts = Counter((job.analysis, job.arguments) for job in jobs)
    first_count, *_, last_count = (counts[job.analysis, job.arguments] for job in source.catalog)
    assert first_count > 10 * last_count > 0


@pytest.mark.parametrize(
    ("changes", "expected_status", "expected_text"),
    [
        ({}, 0, "all (1): total 1.50"),
        ({"output": "digest 2"}, 1, "1 wrong outputs"),
        ({"status": 69}, 1, "all (1): total inf"),
        ({"worker": 1}, 2, "lack the baselines"),
    ],
)
def test_report_compares_each_run_with_its_baseline(tmp_path, changes, expected_status, expected_text):
    job = {
        "worker": 0,
        "analysis": "cell_tuning",
        "arguments": "",
        "output": "digest 1",
        "other_cpu_seconds": 0,
    }
    counters = (
        "status",
        "start_time",
        "stall_seconds",
        "bytes_fetched",
        "bytes_from_peers",
        "bytes_from_caches",
    )
    run = job | dict.fromkeys(counters, 0) | {"kind": "run", "seconds": 3, "is_new": False, "error": ""}
    path = tmp_path / "samples.jsonl"
    path.write_text("\n".join(map(json.dumps, [run | changes, job | {"kind": "baseline", "seconds": 2}])))
    result = CliRunner().invoke(peak.main, ["report", str(path)])
    assert result.exit_code == expected_status
    assert expected_text in result.output
