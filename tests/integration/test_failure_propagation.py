"""A run's failure reaches everything that could pass its result on."""

import contextlib
import json

import psutil
import pytest

from pinch.worker.ipc.channel import Channel
from pinch.worker.ipc.messages import Done, Failure, ReportFailure
from pinch.worker.mount.mountpoint import is_mounted
from tests.support.cluster import PINCH_COMMAND, create_dataset_name
from tests.support.jobs import PINCH, has_exited, kill_process, start_shell
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

CONTENT = b"x" * 100_000


@pytest.fixture
def label(cluster):
    return cluster.publish_files({"first": CONTENT, "second": CONTENT}).label


def kill_child(analysis, index):
    kill_process(analysis.get_children()[index])


@pytest.mark.parametrize("fault", ["agent", "mount server", "refused write", "none"])
def test_publish_inside_a_failed_run_is_refused(cluster, label, tmp_path, fault):
    (tmp_path / "results").mkdir()
    name, output_directory = create_dataset_name(), tmp_path / "output"
    script = f"""mkdir $PINCH_DATA/new; echo; read line; touch $PINCH_DATA/new/file
        wc -c $PINCH_DATA/first > {tmp_path}/results/count
        {PINCH} publish {tmp_path}/results {name}; echo $?"""
    analysis, _ = start_shell(cluster, label, tmp_path, script, ["--output-directory", output_directory])
    if fault == "refused write":
        (output_directory / "new").rmdir()
    elif fault != "none":
        kill_child(analysis, ["agent", "mount server"].index(fault))
    outcome = analysis.finish({"refused write": 74, "none": 0}.get(fault, 69), "\n")
    # No command runs after the server's death.
    assert outcome.stdout.split() == {"none": [f"{name}@1", "0"], "mount server": []}.get(fault, ["69"])
    assert (cluster.run_pinch("cat", f"{name}@1/count", check=False).returncode == 0) == (fault == "none")


@pytest.mark.parametrize("fault", ["failed read", "mount server"])
@pytest.mark.parametrize("prefix", ["", "env -u PINCH_AGENT -u PINCH_VERSION"])
def test_nested_run_fails_with_the_enclosing_run(cluster, label, tmp_path, fault, prefix):
    inner_label = cluster.publish_files({"notes": b""}).label
    inner = "echo; read line; cat $0/first $0/second > $PINCH_DATA/copy; true"
    script = f"""echo $PINCH_AGENT; {prefix} {PINCH} run {inner_label} --output-directory {tmp_path}/output \\
        --report {tmp_path}/inner.json -- sh -c '{inner}' $PINCH_DATA"""
    analysis, address = start_shell(cluster, label, tmp_path, script)
    analysis.process.stdout.readline()
    if fault == "mount server":
        kill_child(analysis, 1)
    else:
        channel = Channel(address)
        channel.close_descriptors()
        channel.call(ReportFailure(Failure("ChunkUnavailableError", "a chunk is unavailable")), Done)
    analysis.finish(69, "\n")
    report = (tmp_path / "inner.json").read_text()  # After the server's death, the inner run is killed.
    assert not report if fault == "mount server" else json.loads(report)["exit_status"] == 69
    run = ["run", inner_label, "--output-directory", tmp_path / "output", "ls", "{data}"]
    assert cluster.run_pinch(*run).stdout == "notes\n"


def test_nested_output_records_the_enclosing_version(cluster, label, tmp_path):
    inner_label = cluster.publish_files({"notes": b""}).label
    inner = ["run", inner_label, "--output-directory", tmp_path, "sh", "-c", "touch $PINCH_DATA/result"]
    cluster.run_pinch("run", label, "--", *PINCH_COMMAND, *inner)
    state = json.loads((tmp_path / ".pinch-overlay/changes.json").read_text())
    assert state["input_versions"].keys() == {label, inner_label}


@pytest.mark.parametrize(
    "wrapper",
    [
        "no mount",
        "nested run",
        "env -u PINCH_AGENT",
        "sh -c 'env -i \"$@\"; true' sh",
        "env -i",
        "env -i setsid",
    ],
)
@pytest.mark.parametrize("preparation", ["true", "ls $PINCH_DATA > /dev/null"])
def test_kill_of_the_launcher_ends_all_descendants(cluster, label, tmp_path, wrapper, preparation):
    """Unless the analysis has used the mount, its server is usually still starting."""
    options, wrapper = (["--no-mount"], "") if wrapper == "no mount" else ([], wrapper)
    if wrapper == "nested run":
        inner_label = cluster.publish_files({"notes": b""}).label
        wrapper = f"{PINCH} run {inner_label} -- sh -c '\"$@\"; true' sh"
    script = f"{preparation}; {wrapper} sh -c 'echo $$ $PINCH_DATA; exec sleep {4 * TIMEOUT_SECONDS}'; true"
    analysis, line = start_shell(cluster, label, tmp_path, script, options)
    pid, *paths = line.split()
    process = psutil.Process(int(pid))
    analysis.process.kill()
    try:
        wait_until(lambda: has_exited(process.pid) and not any(map(is_mounted, paths)))
    finally:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()
    analysis.process.communicate(timeout=TIMEOUT_SECONDS)


def test_kill_of_the_launcher_ends_all_descendants_under_finite_limits(cluster, label, tmp_path):
    script = f"echo $(setsid env -i sleep {4 * TIMEOUT_SECONDS} > /dev/null 2>&1 & echo $!); read line"
    prefix = ["prlimit", "--locks=1000", "--rttime=200000", "--rss=1000000000"]
    analysis, pid = start_shell(cluster, label, tmp_path, script, prefix=prefix)
    process = psutil.Process(int(pid))
    wait_until(lambda: process.name() == "sleep")
    analysis.process.kill()
    try:
        wait_until(lambda: has_exited(process.pid))
    finally:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()
        analysis.process.communicate(timeout=TIMEOUT_SECONDS)


@pytest.mark.parametrize("ending", ["killed launcher", "killed server", "failed run"])
def test_reader_from_outside_gets_no_wrong_bytes_from_the_mount_path_of_a_failed_run(
    cluster, label, tmp_path, ending
):
    script = f"echo $PINCH_DATA; read line; {PINCH} run {label} --cache-budget 1000TiB true; true"  # Refused.
    analysis, path = start_shell(cluster, label, tmp_path, script, ["--mount-path", tmp_path / "data"])
    with open(f"{path}/first", "rb", buffering=0) as file:
        assert file.read(10) == CONTENT[:10]
        if ending == "killed launcher":
            analysis.process.kill()
        elif ending == "killed server":
            kill_child(analysis, 1)
        analysis.process.communicate("\n", timeout=TIMEOUT_SECONDS)
        assert analysis.process.returncode == (-9 if ending == "killed launcher" else 69)
        wait_until(lambda: not is_mounted(path))
        with pytest.raises(OSError):
            file.read()
        with contextlib.suppress(OSError):
            file.close()


def test_command_whose_own_chunk_is_unreadable_gives_69(cluster, tmp_path):
    (tmp_path / "source").mkdir()
    (program := tmp_path / "source/program").write_bytes(b"#!/bin/sh\nexit\n" + b"#" * 200_000)
    program.chmod(0o755)
    run = ["run", cluster.publish_directory(program.parent).label, "--stall-timeout", "1"]
    result = cluster.run_pinch(*run, "--max-fetch", "1kB", "--", "{data}/program", check=False)
    assert result.returncode == 69 and "--max-fetch" in result.stderr
    assert cluster.run_pinch(*run, "--", "{data}/absent", check=False).returncode == 127
