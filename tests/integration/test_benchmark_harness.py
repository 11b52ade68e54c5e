"""The generator, the analyses and the harness, on the smallest dataset."""

import hashlib
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from benchmarks.cgroup import create_memory_cgroup
from benchmarks.generate import DEFAULT_SEED, get_version_directory
from benchmarks.mix import MIB, MIX, Kind, build_environment
from benchmarks.results import load_results
from benchmarks.worker import Job, Status, measure_command
from benchmarks.workload import CHUNK_BYTES, Workload, characterize_run, parse_digest


def can_create_cgroup():
    try:
        with create_memory_cgroup(64 * MIB):
            return True
    except (OSError, RuntimeError):
        return False


requires_cgroup = pytest.mark.skipif(not can_create_cgroup(), reason="cannot create a memory cgroup")
requires_link = pytest.mark.skipif(
    os.geteuid() != 0
    or not all(map(shutil.which, ("gcc", "ip", "nsenter", "etcd")))
    or not all(map(os.path.exists, ("/dev/net/tun", "/dev/fuse"))),
    reason="requires root, gcc, iproute2, etcd, /dev/net/tun and /dev/fuse",
)


def run_module(module, *arguments):
    command = [sys.executable, "-m", module, *map(str, arguments)]
    result = subprocess.run(command, env=build_environment(), capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    return result.stdout


@pytest.fixture(scope="module")
def data_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("data")
    run_module("benchmarks.generate", directory, "--scale", 0)
    yield directory
    shutil.rmtree(directory)


def list_files(directory):
    return {path.relative_to(directory): path for path in directory.rglob("*") if path.is_file()}


def test_no_two_chunks_are_equal(data_directory):
    digests = []
    for path in list_files(data_directory / "v1").values():
        with path.open("rb") as file:
            while chunk := file.read(CHUNK_BYTES):
                digests.append(hashlib.sha256(chunk).digest())
    assert len(set(digests)) == len(digests) > 100


def test_second_version_links_changes_and_adds_files(data_directory):
    first, second = list_files(data_directory / "v1"), list_files(data_directory / "v2")
    assert first.keys() < second.keys()
    changed = [name for name in first if not first[name].samefile(second[name])]
    assert len(changed) == 4
    assert all(first[name].read_bytes() != second[name].read_bytes() for name in changed)


def test_analyses_print_the_same_digest_by_path_and_by_handle(data_directory, tmp_path):
    digests = []
    for run in MIX:
        if run.kind in (Kind.FIRST, Kind.EDITED, Kind.VERSION):
            directory = get_version_directory(data_directory, run.version)
            command = run.build_command(sys.executable, run.stage_script(tmp_path), directory)
            digests.append(parse_digest(subprocess.check_output(command, env=build_environment(), text=True)))
            assert characterize_run(run, directory, 128 * MIB).digest == digests[-1], run.name
    assert len(set(digests)) == len(digests)


@requires_cgroup
@pytest.mark.parametrize(
    ("source", "timeout_seconds", "expected_status"),
    [
        ("print('digest expected')", 60, Status.OK),
        ("print('digest other')", 60, Status.WRONG_DIGEST),
        ("print('digest expected'); raise SystemExit(69)", 60, Status.FAILED),
        ("import time; time.sleep(600)", 0.2, Status.TIMEOUT),
        ("b'x' * (400 << 20)", 60, Status.OUT_OF_MEMORY),
    ],
)
def test_worker_classifies_the_outcome(tmp_path, source, timeout_seconds, expected_status):
    workload = Workload("expected", 0, 0, 0, 0, [])
    cpus = sorted(os.sched_getaffinity(0))
    job = Job(
        MIX[0], workload, tmp_path / "script.py", tmp_path, tmp_path, MIB, timeout_seconds, 256 * MIB, cpus
    )
    assert measure_command(job, [sys.executable, "-c", source], tmp_path).status == expected_status


@requires_cgroup
@requires_link
def test_harness_runs_pinch_over_the_link(data_directory, tmp_path):
    output = run_module(
        "benchmarks.run",
        *("--scale", 0, "--storage-nodes", 3, "--link", "lan", "--systems", "mount", "handles"),
        *("--runs", "cell_cutouts.first", "spike_waveforms.version", "--output", tmp_path / "results.json"),
        *("--data-directory", data_directory, "--cluster-directory", tmp_path / "cluster"),
        *("--work-directory", tmp_path, "--pinch", Path(sys.executable).with_name("pinch")),
    )
    shutil.rmtree(tmp_path / "cluster")
    assert "Pinch handles" in output.splitlines()[-1]
    measurements = load_results(tmp_path / "results.json").measurements
    assert len(measurements) == 8
    assert all(item.link_bytes > 0 for item in measurements if item.system != "local")


@requires_cgroup
@requires_link
def test_main_job_ends_with_the_account_and_the_totals(data_directory, tmp_path):
    (tmp_path / f"day-scale-0-seed-{DEFAULT_SEED}").symlink_to(data_directory)
    output = run_module(
        "benchmarks.main_job",
        *(
            "--scale",
            0,
            "--storage-nodes",
            3,
            "--link",
            "lan",
            "--runs",
            "cell_cutouts.first",
            "whiten_probe",
        ),
        *("--work-directory", tmp_path, "--scratch-directory", tmp_path),
    )
    shutil.rmtree(tmp_path / "real-scale-0-seed-1")
    totals_pattern = r"total slowdown: day [0-9.]+, real [0-9.]+; geometric mean [0-9.]+; 0 failed"
    assert re.fullmatch(totals_pattern, output.splitlines()[-1])
    assert re.search(
        r"^slowdown +day +real$.*^ launch .*^ unpredicted .*^ mount ", output[-2000:], re.M | re.S
    )
    local, mounted = load_results(tmp_path / "real.json").measurements
    assert mounted.digest == local.digest and mounted.report["bytes_fetched"] > 0
    assert mounted.cpu_seconds > mounted.report["cpu_seconds"]["agent"] > 0


@requires_cgroup
@requires_link
@pytest.mark.node_fault
def test_lab_at_peak_checks_outputs_under_a_fault(data_directory, tmp_path):
    output = run_module(
        "benchmarks.scale.local",
        *(
            "--work-directory",
            tmp_path,
            "--storage-nodes",
            3,
            "--link",
            "lan",
            "--fault",
            "kill",
            "storage-1",
            0,
        ),
        *("peak", data_directory, "--scale", 0, "--workers", 2, "--seconds", 0, "--catalog-jobs", 2),
    )
    assert "2 runs: 0 timed out, 0 failed, 0 wrong outputs" in output
    assert "Pinch on the workers" in output


@requires_cgroup
@requires_link
def test_herd_checks_each_shard(tmp_path):
    output = run_module(
        "benchmarks.scale.local",
        *("--work-directory", tmp_path, "--storage-nodes", 3, "--link", "lan"),
        *("herd", "--dataset-chunks", 9, "--workers", 3, "--count", 5, "--spread-seconds", 0),
    )
    assert "\n3 runs: 0 timed out, 0 failed, 0 wrong outputs" in output
