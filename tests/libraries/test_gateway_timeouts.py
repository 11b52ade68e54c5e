"""A client that leaves while it waits fails the run, and one that leaves with unread data does not."""

import json
import time

import pytest

from tests.libraries.launching import ANALYSIS_DIRECTORY, create_variables
from tests.support.gateways import OFFLINE_VARIABLES
from tests.support.runs import Analysis
from tests.support.trees import create_random_bytes

SIZE = 6 << 20
METADATA = {
    "zarr_format": 2,
    "shape": [SIZE],
    "chunks": [SIZE],
    "dtype": "|u1",
    "order": "C",
    "fill_value": 0,
}
FILES = {
    "array/.zarray": json.dumps(METADATA | {"compressor": None, "filters": None}).encode(),
    "array/0": create_random_bytes(SIZE, 1),
    **{f"plain/{power}": create_random_bytes(1 << power, power) for power in range(10, 24)},
}
CODE = (ANALYSIS_DIRECTORY / "gateway_timeouts.py").read_text()


@pytest.fixture(scope="module")
def start_case(cluster):
    label, variables = cluster.publish_files(FILES).label, create_variables(2) | OFFLINE_VARIABLES

    def start_analysis(case, url, directory):
        options = ["--no-prefetch", "--max-fetch", "100%"]
        return Analysis(cluster, label, CODE, directory, options, [case, url], variables=variables)

    return start_analysis


def stop_process(analysis, role):
    """Stop the agent or the gateway, and let the analysis continue."""
    assert analysis.process.stdout.readline() == "ready\n"
    process = analysis.get_children()[["agent", "gateway"].index(role)]
    process.suspend()
    print(file=analysis.process.stdin, flush=True)
    return process


@pytest.mark.parametrize("role", ["agent", "gateway"])
@pytest.mark.parametrize("case", ["short-timeout", "separate-read"])
def test_fill_values_of_zarr_2_fail_the_run(start_case, tmp_path, case, role):
    analysis = start_case(case, "{http}", tmp_path)
    process = stop_process(analysis, role)
    line = analysis.process.stdout.readline()
    process.resume()
    assert line == "fill values\n"
    assert "has abandoned `GET" in analysis.finish(69, "\n").stderr


def test_timeout_between_connection_and_request_fails_the_run(start_case, tmp_path):
    outcome = start_case("suspension", "{http}", tmp_path).finish(69)
    assert outcome.stdout == "fill values\n" and "before its request" in outcome.stderr


def test_retry_with_the_id_of_its_call_passes(start_case, tmp_path):
    analysis = start_case("retry", "{s3}", tmp_path)
    agent = stop_process(analysis, "agent")
    line = analysis.process.stdout.readline()
    agent.resume()
    assert line == "timeout\n"
    analysis.finish(0, "\n")


@pytest.mark.parametrize("case", ["unread-chunk", "reread-chunk", "lru-cache"])
def test_chunk_of_zarr_2_must_be_read_to_its_end(start_case, tmp_path, case):
    assert "has abandoned `GET" in start_case(case, "{http}", tmp_path).finish(69).stderr


def test_cache_of_zarr_2_works_through_s3(start_case, tmp_path):
    start_case("lru-cache", "{s3}", tmp_path).finish(0)


def test_client_may_read_only_the_headers(start_case, tmp_path):
    start_case("headers", "{http}", tmp_path).finish(0)


@pytest.mark.parametrize("role", ["agent", "gateway"])
def test_first_request_of_remfile_may_stall(start_case, tmp_path, role):
    analysis = start_case("remfile", "{http}", tmp_path)
    process = stop_process(analysis, role)
    time.sleep(1.5)
    process.resume()
    analysis.finish(0)
