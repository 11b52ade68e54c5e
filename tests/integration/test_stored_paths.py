"""Under another run's path, a run gets the answer of its own mount, or fails."""

# ruff: noqa: F811

import os
import subprocess
import sys
import textwrap
from pathlib import Path

import pytest

from pinch.worker.mount.mountpoint import is_mounted
from pinch.worker.mount.processes import read_start_time
from tests.faults.test_known_issues import check_symptom, mark_known_issue
from tests.integration.test_concurrent_runs import InteractiveRun, label, start_interactive  # noqa: F401
from tests.support.runs import Analysis
from tests.support.trees import create_random_bytes
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

# Python's mmap keeps a descriptor, whose closing the server would see.
MAP_AND_CLOSE = """exec('''import ctypes
libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p
descriptor = os.open("{path}/signal", 0)
address = libc.mmap(None, ctypes.c_size_t(4096), 1, 1, descriptor, ctypes.c_long(0))
os.close(descriptor); ctypes.string_at(address, 1)''', {{"os": os}})"""
MAP_FOR_WRITING = "globals().update(mapping=mmap.mmap(os.open(data / 'signal', os.O_RDWR), 4096))"


@pytest.mark.parametrize("is_writer_first", [False, True])
def test_mapping_under_a_stored_path_gets_no_write_of_another_run(start_interactive, is_writer_first):
    first, second = start_interactive(), start_interactive()
    steps = [(second, MAP_AND_CLOSE.format(path=first.path).replace("\n", "\\n")), (first, MAP_FOR_WRITING)]
    for run, expression in steps[:: -1 if is_writer_first else 1]:
        run.evaluate(expression)
    first.evaluate("mapping.write(b'changed')")
    assert "the mount of another run" in second.finish(69).stderr
    first.finish()


@pytest.mark.parametrize(
    "change, access",
    [
        ("os.unlink(data / 'value')", "(stored / 'value').exists()"),
        ("os.unlink(data / 'value')", "os.access(stored / 'value', os.F_OK)"),
        ("os.truncate(data / 'signal', 5)", "(stored / 'signal').stat()"),
        ("os.truncate(data / 'array/0', 5)", "(stored / 'array/0').stat()"),
        ("os.rename(data / 'array', data / 'moved')", "(stored / 'array/0').exists()"),
        ("shutil.rmtree(data / 'array')", "(stored / 'array').is_dir()"),
    ],
)
@pytest.mark.parametrize("owner_index, writer_index", [(0, 1), (1, 0), (1, 2)])
def test_stat_under_a_stored_path_misses_no_own_change(
    start_interactive, change, access, owner_index, writer_index
):
    runs = [start_interactive() for _ in range(3)]
    access = access.replace("stored", f"Path({runs[owner_index].path!r})")
    writer = runs.pop(writer_index)
    for run in (*runs, writer):  # They fill the kernel's caches.
        run.evaluate(f"list(os.walk('{run.path}')), {access}")
    writer.evaluate(change)
    for run in (*runs, writer):
        run.evaluate(access)
    assert "the mount of another run" in writer.finish(69).stderr
    for run in reversed(runs):
        run.finish()


@pytest.mark.parametrize("path, status", [("array/0", 69), ("array", 69), ("other/0", 0), ("other", 0)])
def test_relative_stat_under_a_temporary_path_misses_no_renamed_subdirectory(cluster, tmp_path, path, status):
    version = cluster.publish_files({"store/array/0": b"0", "store/other/0": b"0"}).label
    first, second = (InteractiveRun(cluster, version, tmp_path / name) for name in ("first", "second"))
    second.evaluate(
        "list(os.walk(data)), (data / 'store/array/new').touch()"
    )  # It fills the kernel's caches.
    assert first.evaluate(f"os.chdir('{second.path}/store') or os.path.exists('{path}')") == "True"
    first.evaluate(f"os.rename(data / 'store/array', data / 'store/moved'), os.path.exists('{path}')")
    first.finish(status)
    second.finish()


@pytest.mark.parametrize("owner_index", [0, 1])
def test_own_change_fails_a_run_that_maps_the_file_under_a_stored_path(start_interactive, owner_index):
    runs = [start_interactive(), start_interactive()]
    owner = runs.pop(owner_index)
    runs[0].evaluate(MAP_AND_CLOSE.format(path=owner.path).replace("\n", "\\n"))
    runs[0].evaluate("os.pwrite(os.open(data / 'signal', os.O_RDWR), b'x', 0)")
    assert "the mount of another run" in runs[0].finish(69).stderr
    owner.finish()


@pytest.mark.parametrize("is_written", [False, True])
def test_read_under_a_stored_path_misses_no_own_write_to_a_mapping(start_interactive, is_written):
    first, second = start_interactive(), start_interactive()
    second.evaluate(MAP_FOR_WRITING)
    second.evaluate("mapping.write(b'changed')" if is_written else "mapping.read(7)")
    second.evaluate(f"open('{first.path}/signal', 'rb').read(7)")
    second.finish(69 if is_written else 0)
    first.finish()


@pytest.mark.parametrize("owner_index", [0, 1])
def test_run_changes_files_that_it_no_longer_uses_under_a_stored_path(start_interactive, owner_index):
    runs = [start_interactive(), start_interactive()]
    owner = runs.pop(owner_index)
    for name in ("value", "signal", "array/0"):
        content = f"Path('{owner.path}/{name}').read_bytes()[:1]"
        assert runs[0].evaluate(f"(data / '{name}').write_bytes({content})") == "1"
    assert runs[0].evaluate(f"Path('{owner.path}/array/1').read_text()") == "'1'"
    runs[0].finish()
    owner.finish()


@pytest.mark.parametrize("script", ["echo 22 >> {data}/value", "rm {data}/value"])
def test_stat_under_a_stored_path_misses_no_earlier_change(
    cluster, label, start_interactive, tmp_path, script
):
    options = ["run", label, "--output-directory", tmp_path / "continued", "--"]
    cluster.run_pinch(*options, "sh", "-c", script)
    first = start_interactive()
    first.evaluate("(data / 'value').stat()")
    assert cluster.run_pinch(*options, "stat", f"{first.path}/value", check=False).returncode == 69
    first.finish()


def test_runs_look_up_an_absent_name_under_each_other_s_paths(start_interactive):
    runs = start_interactive(), start_interactive()
    for run, other in (runs, runs[::-1]):
        expression = f"any(os.path.exists('{other.path}/array/.zattrs') for _ in range(2000))"
        print(f"{expression}\n", file=run.analysis.process.stdin, flush=True)
    try:
        assert [run.analysis.process.wait(TIMEOUT_SECONDS) for run in runs] == [0, 0]
    except subprocess.TimeoutExpired:  # Nothing else ends the deadlock.
        subprocess.run(["umount", "-fl", *(run.path for run in runs)], check=False)
        raise
    assert [run.analysis.process.stdout.read() for run in runs] == ["False\n"] * 2


def test_analysis_that_clears_its_environment_cannot_write_to_another_run(cluster, label, start_interactive):
    first = start_interactive()
    command = ["env", "-i", "/bin/sh", "-c", f"cat {first.path}/value; echo second > {first.path}/result"]
    result = cluster.run_pinch("run", label, "--", *command, check=False)
    assert (result.returncode, result.stdout) == (69, "one")
    assert first.evaluate("(data / 'result').exists()") == "False"
    first.finish()


def test_pool_does_not_hang_after_a_failed_page_fault_under_a_stored_path(cluster, tmp_path):
    version = cluster.publish_files({"signal": create_random_bytes(24 << 20, 0)}).label
    for name in ("first", "second"):
        (tmp_path / name).mkdir()
    code = "import sys; print(sys.argv[1], flush=True); input()"
    first = Analysis(cluster, version, code, tmp_path / "first", [], ["{data}"])
    code = """
        import mmap, multiprocessing, os, sys, zlib
        def compute_checksum(path):
            return zlib.crc32(mmap.mmap(os.open(path, 0), 0, access=mmap.ACCESS_READ))
        multiprocessing.get_context("fork").Pool(1).map(compute_checksum, [sys.argv[1]])
    """
    options = ["--max-fetch", "8MiB", "--stall-timeout", "1"]
    path = f"{first.process.stdout.readline().strip()}/signal"
    second = Analysis(cluster, version, code, tmp_path / "second", options, [path])
    try:
        second.process.wait(TIMEOUT_SECONDS)
        second.finish(69)
    finally:
        second.process.kill()
        first.finish(text="\n")


@pytest.mark.parametrize("call, is_link", [("umount2", False), ("renameat2", True)])
def test_temporary_path_has_no_gap_at_the_end_of_its_run(start_interactive, call, is_link):
    """The second run's server stops after one step that changes the path, until its tracer is killed."""
    first, second, third = start_interactive(), start_interactive(), start_interactive()
    access = f"os.path.isfile('{second.path}/array/0'), Path('{second.path}/value').read_text()"
    assert third.evaluate(f"os.path.isfile('{second.path}/array/0')") == "True"  # An open keeps the mount.
    command = ["strace", "-e", f"trace={call}", "-e", f"inject={call}:delay_exit=3600s"]
    server_pid = second.analysis.get_children()[1].pid
    with subprocess.Popen([*command, "-p", str(server_pid)], stderr=subprocess.PIPE) as tracer:
        try:
            assert b"attached" in tracer.stderr.readline()
            print(file=second.analysis.process.stdin, flush=True)
            assert tracer.stderr.readline().endswith(b"= 0 (DELAYED)\n")
            assert not is_mounted(second.path) and os.path.islink(second.path) == is_link
            assert third.evaluate(access) == "(True, 'one')"
            assert os.path.islink(second.path) == is_link
        finally:
            tracer.kill()
    second.analysis.finish(0)
    wait_until(lambda: read_start_time(server_pid) is None)
    assert Path(second.path).readlink() == Path(Path(first.path).name)
    assert third.evaluate(access) == "(True, 'one')"
    third.finish()
    first.finish()


@pytest.mark.parametrize("detach_seconds", [0, 0.1, 0.2])
def test_waits_for_leftover_processes_share_one_timeout(cluster, label, tmp_path, detach_seconds):
    """The launcher's timeouts are recorded, since its real duration depends on the machine's load."""
    code = f"""
        import runpy, time
        from pinch.worker.mount.process import Mount
        detach, wait_for_unmount, detach_durations = Mount.detach, Mount.wait_for_unmount, []
        def detach_slowly(self, pids, *arguments):
            if pids:
                time.sleep({detach_seconds})
            detach(self, pids, *arguments)
            if pids:
                detach_durations.append(time.monotonic() - arguments[-1])
        def record_timeout(self, deadline):
            print(detach_durations[0], deadline - time.monotonic(), flush=True)
            wait_for_unmount(self, deadline)
        Mount.detach, Mount.wait_for_unmount = detach_slowly, record_timeout
        runpy.run_module("pinch", run_name="__main__")
    """
    os.mkfifo(resume := tmp_path / "resume")
    script = f"(read line < {resume}) > /dev/null 2>&1 &"
    command = [sys.executable, "-c", textwrap.dedent(code), "run", label, "--", "sh", "-c", script]
    output = subprocess.check_output(command, env=cluster.environment, text=True, timeout=TIMEOUT_SECONDS)
    resume.write_text("\n")  # The leftover process has outlived the run.
    elapsed_seconds, timeout_seconds = map(float, output.split())
    assert elapsed_seconds + timeout_seconds <= 0.15


@mark_known_issue("the top-level names are symlinks until the exchange")
def test_tree_walk_of_a_temporary_path_has_no_gap_at_the_end_of_its_run(start_interactive):
    first, second, third = start_interactive(), start_interactive(), start_interactive()
    third.evaluate(f"os.path.isfile('{second.path}/array/0')")  # An open keeps the mount.
    command = ["strace", "-e", "trace=umount2", "-e", "inject=umount2:delay_exit=3600s"]
    server_pid = second.analysis.get_children()[1].pid
    with subprocess.Popen([*command, "-p", str(server_pid)], stderr=subprocess.PIPE) as tracer:
        try:
            assert b"attached" in tracer.stderr.readline()
            print(file=second.analysis.process.stdin, flush=True)
            assert tracer.stderr.readline().endswith(b"= 0 (DELAYED)\n")
            file_count = third.evaluate(f"sum(len(names) for _, _, names in os.walk('{second.path}'))")
        finally:
            tracer.kill()
    second.analysis.finish(0)
    third.finish()
    first.finish()
    check_symptom(file_count != "5", file_count)
