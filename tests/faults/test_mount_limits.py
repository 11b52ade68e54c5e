"""Known cases in which a mount gives no right answer and no failure, or outlives its use."""

import contextlib
import os
import shlex
import subprocess
import sys

import pytest
from pinch.worker.mount.path_locks import PathLocks

from pinch.worker.mount.mountpoint import detach_mount, is_mounted, remove_mount
from pinch.worker.mount.processes import read_start_time
from tests.faults.test_living_readers import remove_by_force, start_reader
from tests.integration.test_concurrent_runs import InteractiveRun
from tests.integration.test_default_paths import start_run, start_shell_run, start_standing_worker  # noqa: F401
from tests.integration.test_mount_command import get_helpers, start_mount
from tests.integration.test_mount_server import unmount_by_force
from tests.integration.test_mount_succession import count_fuse_descriptors, suspend_process
from tests.support.cluster import PINCH_COMMAND
from tests.support.runs import Analysis
from tests.support.trees import create_random_bytes
from tests.support.users import USER_ID, create_user_prefix
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

FAILURE_TIMEOUT_SECONDS = 3  # After the reader has been told that its read cannot complete.


@contextlib.contextmanager
def start_outside_reader(directory):
    """The process reads `first`. After the block, it exits with 1 if it finds `second` absent."""
    code = "import os, sys; open(sys.argv[1]).read(); print(flush=True); input(); "
    code += "sys.exit(not os.path.isfile(sys.argv[2]))"
    command = [sys.executable, "-c", code, f"{directory}/first", f"{directory}/second"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as reader:
        if not reader.stdout.readline():
            pytest.fail("the reader failed before the kill")
        yield reader
        with contextlib.suppress(subprocess.TimeoutExpired):
            reader.communicate(b"\n", timeout=TIMEOUT_SECONDS)
        reader.kill()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the kernel has aborted the connection")
def test_reader_finds_its_files_after_a_forced_unmount(cluster, tmp_path):
    with start_mount(cluster, cluster.publish_files({"first": b"1", "second": b"2"}), tmp_path):
        (tmp_path / "data/first").read_bytes()
        unmount_by_force(tmp_path / "data")
        assert os.path.isfile(tmp_path / "data/second")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no process is left to hold the connection")
def test_reader_finds_no_file_absent_after_a_kill_of_the_server_and_the_guard(cluster, tmp_path):
    """The reader may find the file, or block."""
    with (
        start_mount(cluster, cluster.publish_files({"first": b"1", "second": b"2"}), tmp_path) as mount,
        start_outside_reader(tmp_path / "data") as reader,
    ):
        server = get_helpers(mount)[1]
        (guard,) = wait_until(server.children)
        suspend_process(server)  # It would replace the guard.
        for process in (guard, server):
            process.kill()
            wait_until(lambda pid=process.pid: read_start_time(pid) is None)
        wait_until(lambda: "the mount server has died" in mount.stderr.readline())
        mount.terminate()  # It has the last descriptor of the connection.
        mount.wait(TIMEOUT_SECONDS)
    detach_mount(str(tmp_path / "data"))
    assert reader.returncode != 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="such a mount gets no fallback links")
def test_reader_finds_its_files_after_a_lazy_unmount_with_many_top_level_names(cluster, tmp_path):
    version = cluster.publish_files({str(index): b"" for index in range(10_001)})
    with start_mount(cluster, version, tmp_path):
        (tmp_path / "data/0").read_bytes()
        detach_mount(str(tmp_path / "data"))
        assert os.path.isfile(tmp_path / "data/1")


@pytest.mark.xfail(
    strict=True, raises=subprocess.TimeoutExpired, reason="such a read waits without a timeout"
)
def test_read_of_a_removed_chunk_fails(cluster, tmp_path):
    version = cluster.publish_files({"signal.bin": create_random_bytes(12 << 20, 2)})
    log_file = tmp_path / "reader.log"
    command = [
        sys.executable,
        "-c",
        "import sys; open(sys.argv[1], 'rb').read()",
        tmp_path / "data/signal.bin",
    ]
    with start_mount(cluster, version, tmp_path):
        remove_by_force(cluster, version)
        with start_reader(command, log_file) as reader:
            wait_until(lambda: f"{version.label} was deleted" in log_file.read_text(), "the notice")
            assert reader.wait(FAILURE_TIMEOUT_SECONDS) != 0


@pytest.fixture
def label(cluster):
    return cluster.publish_files({"value": b"one"}).label


def end_run(analysis):
    analysis.process.communicate("\n", timeout=TIMEOUT_SECONDS)
    return analysis.process.returncode


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each mount stays until its readers exit")
def test_standing_worker_keeps_at_most_one_mount(cluster, label, tmp_path):
    paths = set()
    with start_standing_worker() as read_file:
        for index in range(3):
            analysis, path = start_shell_run(cluster, label, tmp_path / str(index))
            read_file(f"{path}/value")
            end_run(analysis)
            paths.add(path)
        assert sum(map(is_mounted, paths)) <= 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the worker may be working for either run")
def test_standing_worker_passes_on_no_new_file_of_a_concurrent_run(cluster, label, tmp_path):
    first, path = start_shell_run(cluster, label, tmp_path / "first", "echo first > $PINCH_DATA/new")
    second, _ = start_shell_run(cluster, label, tmp_path / "second", "echo second > $PINCH_DATA/new")
    with start_standing_worker() as read_file:
        content = read_file(f"{path}/new")
    statuses = [end_run(second), end_run(first)]
    assert content == "second" or statuses[0] != 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no other run holds that path's connection")
def test_temporary_path_of_a_killed_run_has_no_absent_files(cluster, label, tmp_path):
    first, _ = start_shell_run(cluster, label, tmp_path / "first")
    second, path = start_shell_run(cluster, label, tmp_path / "second")
    code = (
        "import os, sys; print(flush=True); input(); print(os.path.isfile(sys.argv[1]), flush=True); input()"
    )
    third = Analysis(cluster, label, code, tmp_path, [], [f"{path}/value"])
    third.process.stdout.readline()
    (server := second.get_children()[1]).kill()
    wait_until(lambda: read_start_time(server.pid) is None)
    print(file=third.process.stdin, flush=True)
    output = third.process.stdout.readline()
    statuses = [end_run(third), end_run(second), end_run(first)]
    assert statuses[0] != 0 or output == "True\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the directory belongs to the later run")
def test_idle_background_writer_keeps_its_file_after_a_later_run(cluster, label, tmp_path):
    os.mkfifo(resume := tmp_path / "resume")
    script = f"(read line < {resume}; echo late > $PINCH_DATA/result) > /dev/null 2>&1 & echo $!"
    options = ["--output-directory", tmp_path / "output"]
    result = cluster.run_pinch("run", label, *options, "sh", "-c", script, check=False)
    cluster.run_pinch("run", label, *options, "touch", "{data}/other")
    resume.write_text("\n")
    wait_until(lambda: read_start_time(int(result.stdout)) is None)
    assert result.returncode != 0 or (tmp_path / "output/result").exists()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the analysis may be waiting for that reader")
def test_reader_from_outside_reads_while_a_failed_run_lasts(cluster, label, tmp_path):
    refused_run = f"{shlex.join(PINCH_COMMAND)} run {label} --cache-budget 1000TiB true"
    analysis, path = start_shell_run(cluster, label, tmp_path / "run", refused_run)
    result = subprocess.run(
        ["cat", f"{path}/value"], capture_output=True, timeout=TIMEOUT_SECONDS, check=False
    )
    end_run(analysis)
    assert result.stdout == b"one"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a live run's mount has no guard process")
def test_reader_from_outside_finds_no_file_absent_after_a_kill_of_the_server(cluster, tmp_path):
    """The reader may find the file, or block."""
    run = InteractiveRun(
        cluster, cluster.publish_files({"first": b"1", "second": b"2"}).label, tmp_path / "run"
    )
    with start_outside_reader(run.path) as reader:
        run.kill_server()
        end_run(run.analysis)
    assert reader.returncode != 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it sends the requests of a standing worker")
def test_search_of_a_changed_file_fails_no_concurrent_run(cluster, label, tmp_path):
    first, path = start_shell_run(cluster, label, tmp_path / "first", "echo changed > $PINCH_DATA/value")
    second, _ = start_shell_run(cluster, label, tmp_path / "second")
    subprocess.run(["grep", "-r", "absent", path], timeout=TIMEOUT_SECONDS, check=False)
    assert [end_run(second), end_run(first)] == [0, 0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the kernel refuses it without a request")
def test_process_with_another_group_finds_its_files_under_a_mount_path(cluster, label, tmp_path):
    command = ["setpriv", "--regid=1", "--clear-groups", "sh", "-c", "ls {data}; true"]
    result = cluster.run_pinch("run", label, "--mount-path", tmp_path / "data", "--", *command, check=False)
    assert result.returncode != 0 or result.stdout == "value\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Python ignores SIGPIPE before Pinch starts")
def test_analysis_inherits_an_ignored_sigpipe(cluster, label):
    run = shlex.join([*PINCH_COMMAND, "run", label, "--", "sh", "-c", "kill -PIPE $$"])
    assert not subprocess.run(
        ["sh", "-c", f"trap '' PIPE; {run}"], env=cluster.environment, check=False
    ).returncode


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a suspended process has the connection")
def test_run_that_may_not_trace_outlives_the_kill_of_a_suspended_server(
    cluster, label, tmp_path, monkeypatch
):
    """An invalid system call number stands for Yama or a seccomp filter."""
    first = InteractiveRun(cluster, label, tmp_path / "first")
    suspend_process(first.analysis.get_children()[1])
    code = "import runpy; from pinch.common.system import linux; linux._SYS_PIDFD_GETFD = -1; "
    code += "runpy.run_module('pinch', run_name='__main__')"
    monkeypatch.setattr("tests.support.runs.PINCH_COMMAND", [sys.executable, "-c", code])
    second = InteractiveRun(cluster, label, tmp_path / "second")
    server_pid = second.analysis.get_children()[1].pid
    first.kill_server()
    wait_until(
        lambda: (
            second.evaluate("(data / 'value').read_text()") != "'one'"
            or count_fuse_descriptors(server_pid) == 2
        )
    )
    statuses = [end_run(run.analysis) for run in (second, first)]
    assert statuses[0] == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a lookup of that path reaches no mount")
def test_temporary_path_leads_to_the_version_after_tmp_is_cleaned(cluster, label, tmp_path):
    first, second = (InteractiveRun(cluster, label, tmp_path / name) for name in ("first", "second"))
    for run in (second, first):
        end_run(run.analysis)
    wait_until(lambda: os.path.islink(second.path))
    os.unlink(second.path)
    result = cluster.run_pinch("run", label, "sh", "-c", f"cat {second.path}/value; true", check=False)
    assert result.returncode != 0 or result.stdout == "one"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the path shows the concurrent run's output")
def test_continued_run_reads_its_earlier_output_under_a_stored_path(cluster, label, tmp_path):
    run = ["run", label, "--output-directory", tmp_path / "output", "sh", "-c"]
    cluster.run_pinch(*run, "echo early > {data}/result; echo {data}/result > {data}/stored_path")
    other = InteractiveRun(cluster, label, tmp_path / "other")
    result = cluster.run_pinch(*run, "cat $(cat {data}/stored_path)", check=False)
    end_run(other.analysis)
    assert (result.returncode, result.stdout) == (0, "early\n")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="realpath reads /proc/PID/root as /")
def test_real_path_of_a_namespace_s_mount_is_found_from_outside(label, on_node, start_run):  # noqa: F811
    process, path = start_run(create_user_prefix(has_user_namespaces=True), label, "echo {data}; read line")
    as_user = ["setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups"]
    command = [*on_node, *as_user, "env", "-C", "/", "realpath", "-e", f"{path}/value"]
    status = subprocess.run(command, timeout=TIMEOUT_SECONDS, check=False).returncode
    process.communicate("\n", timeout=TIMEOUT_SECONDS)
    assert status == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="neither mapping causes a request")
def test_mapping_under_a_stored_path_shows_an_own_write_to_a_mapping(cluster, tmp_path):
    """Python's `mmap` keeps a descriptor, whose close would be checked."""
    label = cluster.publish_files({"signal": b"a" * (1 << 20)}).label
    first, second = (InteractiveRun(cluster, label, tmp_path / name) for name in ("first", "second"))
    code = f"""
import ctypes
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
descriptor = os.open('{first.path}/signal', 0)
address = libc.mmap(None, ctypes.c_size_t(4096), 1, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
os.close(descriptor)
mapping = mmap.mmap(os.open(data / 'signal', os.O_RDWR), 4096)
mapping[:1] = b'x'
content = ctypes.string_at(address, 1)
libc.munmap(ctypes.c_void_p(address), ctypes.c_size_t(4096))
"""
    second.evaluate(f"exec({code!r})")
    content = second.evaluate("content")
    statuses = [end_run(run.analysis) for run in (second, first)]
    assert content == "b'x'" or statuses[0] != 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its symlink leads into a sibling namespace")
def test_run_in_a_namespace_finds_the_path_of_another_run_s_nested_run(label, start_run):  # noqa: F811
    prefix, script = create_user_prefix(has_user_namespaces=True), "echo $PINCH_DATA; read line"
    first, path = start_run(prefix, label, shlex.join([*PINCH_COMMAND, "run", label, "sh", "-c", script]))
    second, _ = start_run(prefix, label, f"{script}; cat {path}/value || true")
    outputs = [run.communicate("\n", timeout=TIMEOUT_SECONDS)[0] for run in (second, first)]
    assert outputs[0] == "one" or second.returncode != 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its symlink leads into a sibling namespace")
def test_run_in_a_namespace_finds_the_path_of_a_run_beyond_the_fixed_names(label, start_run, monkeypatch):  # noqa: F811
    """With 1 fixed name in place of 256, the third concurrent run gets a unique path."""
    code = "import runpy; from pinch.worker.mount import default_paths; "
    code += "default_paths.TEMPORARY_LINK_NAMES = ('1',); runpy.run_module('pinch', run_name='__main__')"
    monkeypatch.setattr("tests.integration.test_default_paths.PINCH_COMMAND", [sys.executable, "-c", code])
    prefix = create_user_prefix(has_user_namespaces=True)
    script = "echo $PINCH_DATA; read path; cat $path/value || true"
    runs, paths = zip(*(start_run(prefix, label, script) for _ in range(3)), strict=True)
    outputs = [
        run.communicate(f"{path}\n", timeout=TIMEOUT_SECONDS)[0]
        for run, path in zip(runs, (paths[2], paths[1], paths[1]), strict=True)
    ]
    if outputs[1:] != ["one", "one"]:
        pytest.fail("the path with a fixed name was not readable")
    assert outputs[0] == "one" or runs[0].returncode != 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it sends the requests of `du` and `ls -l`")
@pytest.mark.parametrize(
    "expression, expected_output",
    [("os.listdir(path)", "['value']"), ("os.stat(f'{path}/value').st_size", "3")],
    ids=["list", "stat"],
)
def test_worker_that_opens_no_file_passes_on_no_change_of_an_ended_run(
    cluster, label, tmp_path, expression, expected_output
):
    script = "echo changed > $PINCH_DATA/value; touch $PINCH_DATA/new"
    first, path = start_shell_run(cluster, label, tmp_path / "first", script)
    second, _ = start_shell_run(cluster, label, tmp_path / "second")
    end_run(first)
    code = f"import os; path = {path!r}; print({expression})"
    output = subprocess.check_output([sys.executable, "-c", code], text=True, timeout=TIMEOUT_SECONDS)
    assert end_run(second) != 0 or output.strip() == expected_output


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no other run holds that path's connection")
def test_temporary_path_has_no_absent_files_after_the_kill_of_an_ended_run_s_server(cluster, label, tmp_path):
    """A reader from outside keeps that server beyond its run, and a batch system kills what a task leaves."""
    first, second, third = (InteractiveRun(cluster, label, tmp_path / str(index)) for index in range(3))
    server, locks = second.analysis.get_children()[1], PathLocks()
    with start_standing_worker() as read_file:
        read_file(f"{second.path}/value")
        end_run(second.analysis)
        # Any starting run, as of another test, would replace the dead mount with a symlink.
        wait_until(lambda: locks.reserve_path(second.path))
        suspend_process(server)
        for process in (*server.children(), server):
            process.kill()
            wait_until(lambda pid=process.pid: read_start_time(pid) is None)
        output = third.evaluate(f"os.path.isfile('{second.path}/value')")
    statuses = [end_run(run.analysis) for run in (third, first)]
    remove_mount(second.path)
    locks.release_path(second.path)
    assert statuses[0] != 0 or output == "True"
