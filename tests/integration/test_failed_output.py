"""What a failed run wrote is kept, but no later mount shows it."""

import contextlib
import itertools
import os
import shutil
import signal
import subprocess
import sys

import pytest

from pinch.worker.outputs import snapshot
from tests.support import file_operations
from tests.support.cluster import PINCH_COMMAND
from tests.support.runs import Analysis
from tests.support.trees import create_random_bytes, write_tree

SIZES = {"a/a": 400_000, "a/b/a": 70_000, "a/b/b": 5, "a/c": 0, "b": 900_000, "c/a": 3000, "c/d": 200_000}
FILES = {name: create_random_bytes(size, name) for name, size in SIZES.items()}
# Changes the tree at random, writes `cache`, and waits.
FAILING_RUN = f"""
    import contextlib, os, subprocess, sys
    subprocess.run([sys.executable, {file_operations.__file__!r}, sys.argv[1], "bad", "300"], stdout=-3)
    with open(sys.argv[1] + "/cache", "w") as file:
        file.write("wrong")
    print(flush=True)
    input()
"""


@pytest.fixture(scope="module")
def version(cluster):
    return cluster.publish_files(FILES)


def run_shell(cluster, version, output_directory, script, *options):
    command = ["sh", "-c", f"cd $PINCH_DATA; {script}"]
    return cluster.run_pinch(
        "run", version.label, "--output-directory", output_directory, *options, "--", *command, check=False
    )


@pytest.mark.parametrize("victim", ["agent", "mount server", "launcher", "machine"])
def test_retry_sees_only_what_successful_runs_wrote(cluster, tmp_path, victim):
    local_copy, output_directory = write_tree(tmp_path / "local", FILES), tmp_path / "output"
    version = cluster.publish_directory(local_copy)
    options = ["--output-directory", output_directory]

    def compare_with_local_copy(count):
        command = [sys.executable, file_operations.__file__]
        expected = subprocess.check_output([*command, local_copy, victim + count, count], text=True)
        result = cluster.run_pinch(
            "run", version.label, *options, "--", *command, "{data}", victim + count, count
        )
        assert result.stdout.splitlines() == expected.splitlines()

    compare_with_local_copy("150")
    analysis = Analysis(cluster, version.label, FAILING_RUN, tmp_path, options, ["{data}"])
    analysis.process.stdout.readline()
    assert snapshot.has_unfinished_writes(output_directory)
    agent, server, child = analysis.get_children()
    if victim == "machine":
        analysis.process.send_signal(signal.SIGSTOP)
    processes = {"agent": [agent], "mount server": [server], "launcher": [analysis.process]}
    for process in processes.get(victim, [server, agent, child, analysis.process]):
        process.kill()
    if victim in ("agent", "mount server"):
        report = analysis.finish(69, "\n").report
        assert not (output_directory / "cache").exists()
        assert os.path.exists(f"{report['output_directory']}/cache")
    analysis.process.wait()
    compare_with_local_copy("0")
    compare_with_local_copy("50")
    analysis.process.stdin.close()
    (kept_file,) = output_directory.rglob("cache")
    assert kept_file.read_text() == "wrong"
    assert snapshot.has_unfinished_writes(kept_file.parent)
    assert not snapshot.has_unfinished_writes(output_directory)


def test_default_directory_of_a_failed_run_is_not_served(cluster, version, tmp_path):
    options = ["--max-fetch", "1", "--stall-timeout", "0.1"]
    command = ["run", version.label, *options, "--", "sh", "-c", "cat {data}/b > {data}/cache; true"]
    assert cluster.run_pinch(*command, cwd=tmp_path, check=False).returncode == 69
    (output_directory,) = tmp_path.iterdir()
    assert [path.name for path in output_directory.glob(".pinch-overlay/failed-*/cache")] == ["cache"]
    assert run_shell(cluster, version, output_directory, "test ! -e cache").returncode == 0


def test_checkpoint_survives_the_analysis_own_failure(cluster, version, tmp_path):
    assert run_shell(cluster, version, tmp_path, "echo 7 > checkpoint; kill -TERM $$").returncode == 143
    assert run_shell(cluster, version, tmp_path, ": > checkpoint; kill -KILL $$").returncode == 137
    assert run_shell(cluster, version, tmp_path, ": > checkpoint; exit 74").returncode == 74
    assert run_shell(cluster, version, tmp_path, "cat checkpoint").stdout == "7\n"


def test_hard_links_and_deleted_open_files_of_an_earlier_run_stay_intact(cluster, version, tmp_path):
    run_shell(cluster, version, tmp_path, "echo 1 > x; ln x y; echo 1 > z; echo 1 > t; ln -s x l")
    script = "echo 2 >> x; exec 3>> z; rm z; echo 2 >&3; chmod 700 t; touch -h -d @5 l; cat y; exit 69"
    assert run_shell(cluster, version, tmp_path, script).stdout == "1\n2\n"
    script = "echo 3 >> y; cat x z; find t l -perm 700 -o ! -newermt @6"
    assert run_shell(cluster, version, tmp_path, script).stdout == "1\n3\n1\n"
    assert (tmp_path / "x").samefile(tmp_path / "y")


@pytest.mark.parametrize("removal", ["mv a b; rm b", "mv a b; echo 3 > c; mv c b", "mv other a"])
def test_open_file_stays_readable_after_its_patch_is_removed(cluster, tmp_path, removal):
    version = cluster.publish_files({"a": b"1\n" * 100_000, "other": b"other"})
    script = f"exec 3< a; echo 2 >> a; {removal}; tail -c 4 <&3"
    assert run_shell(cluster, version, tmp_path, script).stdout == "1\n2\n"


def test_writes_before_a_full_disk_are_rejected(cluster, version, tmp_path):
    run = " ".join([*PINCH_COMMAND, "run", version.label, "--output-directory", str(tmp_path), "--", "sh -c"])
    script = f"""
        mount -t tmpfs -o size=1m none {tmp_path}
        {run} 'echo good > {{data}}/result'
        {run} 'head -c 2M /dev/zero > {{data}}/result; true'; echo $?
        {run} 'cat {{data}}/result'
    """
    command = ["unshare", "--mount", "sh", "-c", script]
    assert subprocess.check_output(command, env=cluster.environment) == b"74\ngood\n"


def read_content(directory):
    paths = [directory / path for path in snapshot.list_content(str(directory))]
    files = [file for path in paths for file in [path, *path.rglob("*")] if file.is_file()]
    return {str(file.relative_to(directory)): file.read_bytes() for file in files}


@pytest.mark.parametrize("has_hard_links", [True, False])
def test_rollback_can_be_interrupted_at_every_step(tmp_path, monkeypatch, has_hard_links):
    earlier = {"kept": b"1", "d/replaced": b"2", ".pinch-overlay/changes.json": b"3"}
    written = {"new": b"4", "d/replaced": b"5", ".pinch-overlay/7.patch": b"6"}
    rename = os.rename

    def refuse_link(*arguments):
        raise PermissionError

    if not has_hard_links:
        monkeypatch.setattr(os, "link", refuse_link)
    for step_count in range(20):
        directory, steps = write_tree(tmp_path / str(step_count), earlier), itertools.count(step_count, -1)
        snapshot.create_snapshot(str(directory))
        shutil.rmtree(directory / "d")
        write_tree(directory, written)

        def rename_and_crash(source, destination, steps=steps):
            rename(source, destination)
            if not next(steps):
                raise InterruptedError

        with monkeypatch.context() as patch, contextlib.suppress(InterruptedError):
            patch.setattr(os, "rename", rename_and_crash)
            path = snapshot.restore_snapshot(str(directory))
        if snapshot.has_unfinished_writes(directory):
            path = snapshot.restore_snapshot(str(directory))
        assert read_content(directory) == earlier
        assert read_content(tmp_path / path) == earlier | written
