"""Short seeded runs of the black-box checker. checker/README.md describes the long ones."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]


@pytest.mark.parametrize("phases", ["health", "audit", "restore data-loss"])
def test_promises_hold_under_seeded_faults(tmp_path, phases):
    """Each phase follows the same faults. All in one test would take over a third of its timeout."""
    options = "--seed 1 --faults 5 --longest-fault 1 --storage-nodes 3 --readers 2 --publishers 1"
    options += f" --recording-mib 5 --budgets-mib 4 6 --clients --phases {phases}"
    command = [sys.executable, "-m", "checker", "run", tmp_path / "check", *options.split()]

    result = subprocess.run(command, cwd=ROOT, capture_output=True, text=True)

    assert result.stdout, result.stderr
    summary = json.loads(result.stdout)
    assert summary["violations"] == []
    assert result.returncode == 0
    assert summary["faults"].pop("cluster restore", 0) == ("restore" in phases)
    assert sum(count for name, count in summary["faults"].items() if not name.startswith("client")) == 5
    assert summary["coverage"]["runs with sampled allocation"] > 0
    if phases == "health":
        assert summary["completed workflows"]["lose_replicas"] == 1
    elif phases == "audit":
        assert summary["commands"]["audit run status 0"] >= 6
    else:
        assert summary["commands"]["data_loss run status 69"] == 6


def test_further_clients_find_no_violation_on_an_existing_cluster(cluster, tmp_path):
    options = (
        "--seed 2 --seconds 0 --readers 0 --publishers 1 --recording-mib 2 --herd-size 6 --herd-period 1"
    )
    checker = [sys.executable, "-m", "checker"]

    subprocess.run(
        [*checker, "load", tmp_path, "--config", cluster.config_file, *options.split()], cwd=ROOT, check=True
    )
    result = subprocess.run(
        [*checker, "check", tmp_path / "history.jsonl"], cwd=ROOT, capture_output=True, text=True
    )

    summary = json.loads(result.stdout)
    assert summary["violations"] == []
    assert summary["coverage"]["herd runs"] >= 6
    assert summary["coverage"]["agent runs"] == 13
    assert summary["coverage"]["overlay runs compared"] == 3
    assert summary["commands"]["verify status 1"] == 1
    assert summary["commands"]["token_use status 77"] == 2
    assert summary["coverage"]["tags runs"] == 2
    assert summary["coverage"]["patterns runs"] == 14
    assert summary["coverage"]["computed runs"] == 3
    assert summary["coverage"]["gateway runs"] == 7
    assert summary["coverage"]["pushes runs"] == 4
    assert summary["coverage"]["runs with a private mount"] > 0
    assert len(summary["completed workflows"]) == 17
    assert [summary["coverage"][f"{name} sessions"] for name in ("mounts", "background", "scripts")] == [
        1
    ] * 3
