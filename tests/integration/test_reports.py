"""`pinch runs`, `report`, `plan` and `doctor` against a cluster."""

import functools
import json
import subprocess
import sys

import msgspec
import pytest

from pinch.model.timeline import decode_timeline
from pinch.worker.reports.history import find_run
from tests.support.runs import write_script
from tests.support.trees import create_random_bytes

MIB = 1 << 20
ANALYSIS = """
    import pathlib, random, sys, pinch
    pathlib.Path(sys.argv[0]).with_name("started").touch()
    with pinch.open(sys.argv[1]) as dataset, dataset.open("data <b>.bin") as file:
        for index in random.Random(0).sample(range(0, 512, 2), 128) * 2:
            file.seek(index << 16)
            file.read(1 << 16)
"""


@pytest.fixture(scope="module")
def source_files():
    return {"data <b>.bin": create_random_bytes(32 * MIB, 0)}


@pytest.fixture
def environment(cluster, tmp_path):
    directories = {"XDG_STATE_HOME": tmp_path / "state", "PINCH_CACHE_DIR": tmp_path / "cache"}
    return cluster.environment | {name: str(path) for name, path in directories.items()}


@pytest.fixture
def call_pinch(cluster, environment, tmp_path):
    return functools.partial(cluster.run_pinch, environment=environment, cwd=tmp_path)


def test_runs_are_listed_and_reported_without_a_flag(
    cluster, source_files, call_pinch, environment, tmp_path
):
    version = cluster.publish_files(source_files)
    command = [sys.executable, str(write_script(tmp_path, ANALYSIS)), version.label, "<i>\x1b[2J"]
    call_pinch("run", version.label, "--no-mount", "--no-prefetch", "--report", "run.json", "--", *command)
    subprocess.run(command, env=environment, check=True)
    call_pinch("run", version.label, "--cache-budget", "1", "--", "true", check=False)

    refused, unlaunched, launched = json.loads(call_pinch("runs", "--json").stdout)
    assert (refused["status"], refused["exit_status"]) == ("refused", 75)
    for run in (unlaunched, launched):
        assert (run["command"], run["manifest_digest"]) == (command, version.manifest_digest)
    assert call_pinch("runs", "-n", "2").stdout.count("\n") == 3
    shown = call_pinch("runs", launched["run_id"]).stdout
    assert version.manifest_digest in shown and "\x1b" not in shown and "<i>\\x1b[2J" in shown

    timeline = decode_timeline(find_run(str(tmp_path / "run.json")).timeline)
    assert timeline.counters[-1].get_wait_counts() == (0, 128)
    assert len(timeline.samples["miss"].accesses) == 128
    assert 8 * MIB < timeline.counters[-1].memory_bytes <= launched["cache_budget_bytes"]
    page = (tmp_path / call_pinch("report", launched["run_id"]).stdout.strip()).read_text()
    assert "128 miss" in page and "data &lt;b&gt;.bin" in page and "<i>" not in page
    assert call_pinch("report", "run.json", "-o", "-").stdout == page

    stalls = launched["stalls"]
    assert stalls["unpredicted"]["wait_count"] == 128
    assert sum(stall["seconds"] for stall in stalls.values()) == pytest.approx(launched["stall_seconds"])
    assert launched["cpu_seconds"]["agent"] > 0 and launched["cpu_seconds"]["launcher"] > 0
    parts = [launched[f"{name}_seconds"] for name in ("launch", "stall", "exit")]
    assert min(parts) > 0 and sum(parts) < launched["wall_seconds"]
    for text in (shown, page):
        assert "No predictor had named the block: 128 waits, median" in text


def test_an_unwritable_history_does_not_fail_a_run(cluster, call_pinch, tmp_path):
    label = cluster.publish_files({"file": b"content"}).label
    (tmp_path / "state").touch()
    result = call_pinch("run", label, "--", "cat", "{data}/file")
    assert (result.stdout, result.stderr.count("\n")) == ("content", 1)
    assert "XDG_STATE_HOME" in call_pinch("doctor").stdout


def test_a_plan_matches_the_rerun_and_runs_nothing(cluster, source_files, call_pinch, tmp_path):
    label = cluster.publish_files(source_files).label
    command = ["--", sys.executable, write_script(tmp_path, ANALYSIS), label]
    result = call_pinch("plan", label, *command, check=False)
    assert result.returncode == 2 and "no trace" in result.stderr
    call_pinch("run", label, "--no-mount", "--cache-budget", "4MiB", *command)
    (tmp_path / "started").unlink()

    def create_plan(*arguments):
        return json.loads(call_pinch("plan", label, "--json", *arguments).stdout)

    estimate = create_plan("--cache-budget", "4MiB", *command)
    assert (estimate["is_same_command"], estimate["distinct_bytes_read"]) == (True, 8 * MIB)
    large = create_plan("--cache-budget", "32MiB", "--max-fetch", "1MiB", *command)
    assert large["with_trace"]["bytes_fetched"] == 8 * MIB and "--max-fetch" in large["refusal"]
    assert create_plan("--cache-budget", "9000TiB", *command)["distinct_bytes_read"] == 8 * MIB
    similar = create_plan("--round-trip", "100", *command, "another argument")
    assert similar["without_trace"]["stall_seconds"] > similar["with_trace"]["stall_seconds"]
    assert not (tmp_path / "started").exists()

    call_pinch("run", label, "--no-mount", "--cache-budget", "4MiB", "--report", "run.json", *command)
    fetched_bytes = json.loads((tmp_path / "run.json").read_text())["bytes_fetched"]
    assert estimate["with_trace"]["bytes_fetched"] == pytest.approx(fetched_bytes, rel=0.25)
    call_pinch("delete", label)  # It refuses while a run is registered.


def get_problems(call_pinch, *arguments, **options):
    result = call_pinch("doctor", "--json", *arguments, check=False, **options)
    problems = {item["check"]: item for item in json.loads(result.stdout) if item["status"] != "ok"}
    assert result.returncode == any(item["status"] == "failed" for item in problems.values())
    return {check: f"{item['status']} {item['detail']} {item['remedy']}" for check, item in problems.items()}


def test_doctor_names_the_remedies_on_a_broken_machine(cluster, call_pinch, environment, tmp_path):
    name = cluster.publish_files({"file": b"content"}).dataset_name
    assert get_problems(call_pinch, name) == {}
    (tmp_path / "cache").touch()
    broken = environment | {"PINCH_CONFIG": ""}
    problems = get_problems(call_pinch, "--cache-budget", "1000TiB", environment=broken)
    assert "PINCH_CACHE_DIR" in problems["Scratch space"]
    assert "PINCH_CONFIG" in problems["Configuration"]


def test_doctor_warns_of_a_token_that_expires_soon(cluster, tmp_path):
    for days, expected_checks in ((29, ["Token"]), (31, [])):
        config_file = tmp_path / f"{days}.toml"
        cluster.run_pinch(
            "token", "create", "--role=read", "--all-datasets", "--days", days, "--output", config_file
        )
        environment = cluster.environment | {"PINCH_CONFIG": str(config_file)}
        problems = get_problems(cluster.run_pinch, environment=environment)
        assert list(problems) == expected_checks
        assert all(problem.startswith("warning") and "expires" in problem for problem in problems.values())


@pytest.mark.node_fault
def test_doctor_tells_a_bad_token_from_an_unreachable_node(create_cluster, tmp_path):
    cluster = create_cluster()
    assert "grants no dataset 'absent'" in get_problems(cluster.run_pinch, "absent")["Token"]
    config_file = tmp_path / "client.toml"
    config_file.write_bytes(msgspec.toml.encode(msgspec.structs.replace(cluster.config, token="invalid")))
    problems = get_problems(
        cluster.run_pinch, environment=cluster.environment | {"PINCH_CONFIG": str(config_file)}
    )
    assert list(problems) == ["Token"] and "pinch token create" in problems["Token"]
    for name, expected_status in zip(cluster.storage_names, ("warning", "failed"), strict=False):
        cluster.kill_nodes(name)
        problem = get_problems(cluster.run_pinch)["Storage nodes"]
        assert problem.startswith(expected_status) and cluster.get_node(name).address in problem
    cluster.kill_nodes(*cluster.metadata_names)
    assert get_problems(cluster.run_pinch)["Metadata replicas"].startswith("failed 0 of 1")
