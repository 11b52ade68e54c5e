"""A run's failure reaches everything that could pass its result on."""

import contextlib
import json
import os
import shlex
import subprocess
import sys

import psutil
import pytest

from pinch.worker.ipc.channel import Channel
from pinch.worker.ipc.messages import Done, Failure, ReportFailure
from pinch.worker.mount.mountpoint import is_mounted
from tests.support.cluster import PINCH_COMMAND, create_dataset_name
from tests.support.runs import Analysis
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

PINCH = shlex.join(PINCH_COMMAND)
CONTENT = b"x" * 100_000
SHELL = "import os, sys; os.execvp('sh', ['sh', '-c', *sys.argv[1:]])"


@pytest.fixture
def label(cluster):
    return cluster.publish_files({"first": CONTENT, "second": CONTENT}).label


def start_shell(cluster, label, directory, script, options=(), prefix=()):
    """Return the run, once `script` has printed a line, and that line."""
    analysis = Analysis(cluster, label, SHELL, directory, options, [script], prefix)
    return analysis, analysis.process.stdout.readline().strip()


def has_exited(pid):
    with contextlib.suppress(psutil.NoSuchProcess):
        return psutil.Process(pid).status() == psutil.STATUS_ZOMBIE
    return True


def kill_child(analysis, index):
    process = analysis.get_children()[index]
    process.kill()
    wait_until(lambda: has_exited(process.pid) and (not process.is_running() or process.num_threads() <= 1))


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
    assert outcome.stdout.split() == ([f"{name}@1", "0"] if fault == "none" else ["69"])
    assert (cluster.run_pinch("cat", f"{name}/count", check=False).returncode == 0) == (fault == "none")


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
    assert json.loads((tmp_path / "inner.json").read_text())["exit_status"] == 69
    assert not (tmp_path / "output/copy").exists()


def test_nested_output_records_the_enclosing_version(cluster, label, tmp_path):
    inner_label = cluster.publish_files({"notes": b""}).label
    inner = ["run", inner_label, "--output-directory", tmp_path, "sh", "-c", "touch $PINCH_DATA/result"]
    cluster.run_pinch("run", label, "--", *PINCH_COMMAND, *inner)
    state = json.loads((tmp_path / ".pinch-overlay/changes.json").read_text())
    assert state["input_versions"].keys() == {label, inner_label}


def test_run_that_reads_under_another_mount_path_fails(cluster, label, tmp_path):
    analysis, path = start_shell(
        cluster, label, tmp_path, "echo $PINCH_DATA; read line", ["--mount-path", tmp_path / "data"]
    )
    result = cluster.run_pinch("run", label, "sh", "-c", f"cksum {path}/first; true", check=False)
    assert result.returncode == 69 and "the mount of another run" in result.stderr
    analysis.finish(0, "\n")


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


@pytest.mark.parametrize("ending", ["killed launcher", "failed run"])
def test_reader_from_outside_outlives_a_failed_run(cluster, label, tmp_path, ending):
    script = f"echo $PINCH_DATA; read line; {PINCH} run {label} --cache-budget 1000TiB true; true"  # Refused.
    analysis, path = start_shell(cluster, label, tmp_path, script, ["--mount-path", tmp_path / "data"])
    code = """import os, sys
open(sys.argv[1] + "/first").close(); print(flush=True); input()
print(os.path.isfile(sys.argv[1] + "/second") and len(open(sys.argv[1] + "/second").read()))"""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", code, path], text=True, **pipes) as reader:
        reader.stdout.readline()
        if ending == "killed launcher":
            analysis.process.kill()
        analysis.process.communicate("\n", timeout=TIMEOUT_SECONDS)
        assert analysis.process.returncode == (69 if ending == "failed run" else -9)
        assert reader.communicate("\n", timeout=TIMEOUT_SECONDS)[0] == f"{len(CONTENT)}\n"
    wait_until(lambda: not os.path.exists(path))


@pytest.mark.parametrize(
    "limits",
    [
        "--locks=1000",
        "--locks=1000 --rttime=200000",
        "--locks=0 --rss=1000000000",
        pytest.param(
            "--locks=1000 --rttime=200000 --rss=1000000000",
            marks=pytest.mark.xfail(
                strict=True, raises=TimeoutError, reason="the run's marker exceeds each limit"
            ),
        ),
    ],
)
def test_kill_of_the_launcher_ends_all_descendants_under_a_finite_lock_limit(
    cluster, label, tmp_path, limits
):
    script = f"echo $(env -i sleep {4 * TIMEOUT_SECONDS} > /dev/null 2>&1 & echo $!); read line"
    analysis, pid = start_shell(cluster, label, tmp_path, script, prefix=["prlimit", *limits.split()])
    process = psutil.Process(int(pid))
    wait_until(lambda: process.name() == "sleep")
    analysis.process.kill()
    try:
        timeout_seconds = 5 if len(limits.split()) == 3 else TIMEOUT_SECONDS
        wait_until(lambda: has_exited(process.pid), timeout_seconds=timeout_seconds)
    finally:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()
        analysis.process.communicate(timeout=TIMEOUT_SECONDS)


def test_run_marker_keeps_a_finite_soft_limit(cluster, label, tmp_path):
    prefix = ["prlimit", "--locks=1000", "--rttime=200000:unlimited", "--rss=1024000:unlimited"]
    script = "echo $(prlimit --rttime --rss --noheadings --output SOFT)"
    analysis, line = start_shell(cluster, label, tmp_path, script, prefix=prefix)
    analysis.process.communicate(timeout=TIMEOUT_SECONDS)
    assert line.split() == ["200000", "1024000"]
