"""Runs of one version have one path and share nothing else, so each gets the answer of its own local copy."""

import os
import random
import re
import shutil
import signal
import subprocess
import sys
import textwrap
import zlib

import h5py
import numpy as np
import pytest

from checker.allocation import RunObserver
from pinch.common.system.procfs import read_process_file
from tests.support.cluster import PINCH_COMMAND
from tests.support.jobs import USERS_WITH_NAMESPACES, RunFactory, run_job, suspend_process
from tests.support.runs import Analysis, write_script
from tests.support.trees import create_random_bytes, write_tree
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

SIGNAL = create_random_bytes(12 << 20, 0)
FILES = {"value": b"one", "other": b"two", "signal": SIGNAL, "array/0": b"0", "array/1": b"1"}
CHANGES = [
    "(data / 'value').write_text('changed')",
    "os.pwrite(os.open(data / 'signal', os.O_RDWR), b'x', 0)",
    "mmap.mmap(os.open(data / 'signal', os.O_RDWR), 4096).write(b'mapped')",
    "os.truncate(data / 'signal', 5)",
    "os.unlink(data / 'array/0')",
    "(data / 'array/2').write_text('new')",
    "os.rename(data / 'array', data / 'moved')",
    "shutil.rmtree(data / 'array')",
    "os.unlink(data / 'value'), os.symlink('other', data / 'value')",
]
# Listings, attributes, contents and absences, and what was opened or mapped before the change.
OPEN_FILES = (
    "globals().update(descriptor=(number := os.open(stored / 'signal', 0)), "
    "mapping=mmap.mmap(number, 4096, access=mmap.ACCESS_READ))"
)
DESCRIBE_TREE = (
    "sorted((str(path.relative_to(stored)), path.is_file() and"
    " (path.stat().st_size, path.open('rb').read(9))) for path in stored.rglob('*')),"
    " os.pread(descriptor, 9, 0), mapping[:5],"
    " [(stored / name).exists() for name in ('array/0', 'array/2', 'moved/0')]"
)


@pytest.fixture(scope="module")
def label(cluster):
    return cluster.publish_files(FILES).label


@pytest.fixture
def start_run(cluster, label, tmp_path):
    with RunFactory(cluster, label, tmp_path) as factory:
        yield factory


def describe_local_copy(directory, change):
    names = {"data": (data := write_tree(directory, FILES)), "stored": data}
    exec("import mmap, os, shutil", names)
    for expression in (OPEN_FILES, change):
        eval(expression, names)
    description = repr(eval(DESCRIBE_TREE, names))
    os.close(names["descriptor"])
    shutil.rmtree(directory)
    return description


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("writer_index", [0, 1])
def test_stored_path_shows_each_run_only_its_own_changes(start_run, tmp_path, change, writer_index):
    runs = [start_run(), start_run()]
    for run, other in (runs, runs[::-1]):
        run.evaluate(f"globals().update(stored=Path({other.path!r}).resolve())")
        run.evaluate(OPEN_FILES)
        run.evaluate(DESCRIBE_TREE)  # It fills the kernel's caches.
    writer, reader = runs.pop(writer_index), runs[0]
    writer.evaluate(change)
    unchanged = describe_local_copy(tmp_path / "local", "None")
    assert writer.evaluate(DESCRIBE_TREE) == describe_local_copy(tmp_path / "local", change) != unchanged
    assert reader.evaluate(DESCRIBE_TREE) == unchanged
    writer.finish()
    assert reader.evaluate(DESCRIBE_TREE) == unchanged
    assert reader.finish().report["output_directory"] is None


def test_stored_path_is_read_with_the_run_s_own_limit(start_run):
    first, second = start_run("--max-fetch", "1MiB"), start_run("--max-fetch", "100%")
    assert second.evaluate(f"len(Path('{first.path}/signal').read_bytes())") == str(len(SIGNAL))
    assert second.finish().report["distinct_bytes_read"] >= len(SIGNAL)
    assert first.finish().report["distinct_bytes_read"] < 1 << 20


def test_continued_run_reads_its_earlier_output_under_a_stored_path(cluster, label, start_run, tmp_path):
    run = ["run", label, "--output-directory", tmp_path / "output", "sh", "-c"]
    cluster.run_pinch(*run, "echo early > {data}/result; rm {data}/value; echo {data} > {data}/stored_path")
    other = start_run()
    script = "cd $(cat {data}/stored_path); cat result; test ! -e value"
    assert cluster.run_pinch(*run, script).stdout == "early\n"
    other.finish()


def test_stored_path_leads_to_the_version_after_the_mount_root_is_cleaned(start_run, mount_root):
    """The second of two concurrent runs has stored it. Another machine has an empty mount root too."""
    runs = [start_run(), start_run()]
    stored_path = runs[1].evaluate("str(data.resolve() / 'value')")
    for run in runs:
        run.finish()
    shutil.rmtree(mount_root / f"pinch-{os.geteuid()}")
    later_run = start_run()
    assert later_run.evaluate(f"open({stored_path}).read()") == "'one'"
    later_run.finish()


@pytest.mark.parametrize("victim", ["launcher", "agent", "server", "supervisor", "analysis", "whole job"])
def test_kill_of_a_run_leaves_the_others_their_answer_and_budget(start_run, victim):
    options = ["--cache-budget", "4MiB", "--max-fetch", "100%"]
    first, second = start_run(*options), start_run(*options)
    first.evaluate("(data / 'value').write_text('ONE'), os.pwrite(os.open(data / 'signal', 2), b'x', 0)")
    descriptor = second.evaluate(f"os.open('{first.path}/signal', 0)")
    agent, server, analysis = first.analysis.get_children()
    processes = {"launcher": first.analysis.process, "agent": agent, "server": server, "analysis": analysis}
    processes["supervisor"] = first.analysis.get_supervisor()
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for process in processes.values() if victim == "whole job" else [processes[victim]]:
            os.kill(process.pid, number)
    third = start_run()
    first.analysis.process.communicate("\n", timeout=TIMEOUT_SECONDS)
    expected_status = {"agent": 69, "server": 69, "supervisor": 69, "analysis": 137}.get(victim, -9)
    assert first.analysis.process.returncode == expected_status
    assert second.evaluate(f"zlib.crc32(os.pread({descriptor}, 1 << 30, 0))") == str(zlib.crc32(SIGNAL))
    observer = RunObserver(second.analysis.process.pid, second.analysis.temporary_directory)
    for _ in range(5):  # Each sample finds one more generation of descendants.
        observer.sample_allocation()
    assert 0 < observer.peak_allocated_bytes <= 4 << 20
    for run in (second, third):
        expression = f"Path('{first.path}/value').read_text(), open('{first.path}/signal', 'rb').read(4)"
        assert run.evaluate(expression) == repr(("one", SIGNAL[:4]))
        run.finish()


@pytest.mark.parametrize("index", [0, 1], ids=["agent", "server"])
def test_run_that_waits_for_a_suspended_helper_blocks_no_other(start_run, index):
    first, second = start_run(), start_run()
    children = second.analysis.get_children()
    second.evaluate(f"os.path.exists('{first.path}/array/0')")
    suspend_process(children[index])
    try:
        expression = "(data / 'array/absent').exists(), os.pread(os.open(data / 'signal', 0), 8, 9 << 20)"
        print(expression, file=second.analysis.process.stdin, flush=True)
        wait_until(lambda: read_process_file(children[2].pid, "wchan") == b"request_wait_answer")
        for run in (first, start_run()):
            assert run.evaluate("os.mkdir(data / 'array/absent') or (data / 'value').read_text()") == "'one'"
            run.finish()
    finally:
        children[index].resume()
    assert second.analysis.process.stdout.readline().strip() == repr((False, SIGNAL[9 << 20 :][:8]))
    second.finish()


def test_failed_page_fault_in_a_pool_ends_only_its_own_run(cluster, label, start_run, tmp_path):
    first = start_run()
    code = """
        import mmap, multiprocessing, os, sys, zlib
        def compute_checksum(path):
            return zlib.crc32(mmap.mmap(os.open(path, 0), 0, access=mmap.ACCESS_READ))
        multiprocessing.get_context("fork").Pool(1).map(compute_checksum, [sys.argv[1]])
    """
    options = ["--max-fetch", "4MiB", "--stall-timeout", "1"]
    Analysis(cluster, label, code, tmp_path, options, [f"{first.path}/signal"]).finish(69)
    assert first.evaluate("(data / 'value').read_text()") == "'one'"
    first.finish()


def test_lazy_unmount_inside_a_run_fails_only_that_run(start_run):
    first, second = start_run(), start_run()
    assert first.evaluate("os.system(f'umount -l {data}')") == "0"
    first.finish(69)
    assert second.evaluate("(data / 'value').read_text()") == "'one'"
    second.finish()


# Each step changes the version, and reads it back through the path that another task has stored.
ARRAY_TASK = """
    import os, sys
    import h5py
    data, index, virtual_path = sys.argv[1], int(sys.argv[2]), sys.argv[3]
    for step in range(4):
        with h5py.File(f"{data}/raw.h5", "r+") as file:
            file["signal"][step::4] += index
        with open(f"{data}/log", "a") as file:
            print(index, step, file=file)
        with h5py.File(virtual_path) as file:
            stored = os.path.dirname(file["signal"].virtual_sources()[0].file_name)
            total = file["signal"][:].sum()
        print(total, sorted(os.listdir(stored)), repr(open(f"{stored}/log").read()), flush=True)
        sys.stdin.readline()
"""
STORE_PATH = """
import sys, h5py
layout = h5py.VirtualLayout((100_000,), "i8")
layout[:] = h5py.VirtualSource(f"{sys.argv[1]}/raw.h5", "signal", (100_000,))
with h5py.File(sys.argv[2], "w") as file:
    file.create_virtual_dataset("signal", layout, fillvalue=0)
"""


@pytest.mark.parametrize("victim", ["process group", "server"])
def test_job_array_gives_the_local_answers_although_a_task_is_killed(cluster, tmp_path, victim):
    (source := tmp_path / "source").mkdir()
    with h5py.File(source / "raw.h5", "w") as file:
        file["signal"] = np.arange(100_000)
    label, virtual_path, tasks = cluster.publish_directory(source).label, tmp_path / "virtual.h5", []
    cluster.run_pinch("run", label, sys.executable, "-c", STORE_PATH, "{data}", virtual_path)
    for index in range(6):
        (directory := tmp_path / str(index)).mkdir()
        options, arguments = ["--output-directory", directory / "output"], ["{data}", index, virtual_path]
        tasks.append(Analysis(cluster, label, ARRAY_TASK, directory, options, arguments))
    outputs = [task.process.stdout.readline() for task in tasks]
    if victim == "server":
        tasks[0].get_children()[1].kill()
    else:
        os.killpg(tasks[0].process.pid, signal.SIGKILL)
    generator = random.Random(0)
    for _ in range(3):
        suspended_index, *indexes = generator.sample(range(1, 6), 5)
        os.killpg(tasks[suspended_index].process.pid, signal.SIGSTOP)
        for index in (*indexes, suspended_index):
            os.killpg(tasks[index].process.pid, signal.SIGCONT)
            print(file=tasks[index].process.stdin, flush=True)
            outputs[index] += tasks[index].process.stdout.readline()
    tasks[0].process.communicate(timeout=TIMEOUT_SECONDS)
    assert tasks[0].process.returncode == (69 if victim == "server" else -signal.SIGKILL)
    for index in range(1, 6):
        tasks[index].finish(0, "\n")
        local = shutil.copytree(source, tmp_path / f"local-{index}")
        subprocess.run([sys.executable, "-c", STORE_PATH, local, tmp_path / "local.h5"], check=True)
        command = [
            sys.executable,
            write_script(tmp_path, ARRAY_TASK),
            local,
            str(index),
            tmp_path / "local.h5",
        ]
        assert outputs[index] == subprocess.check_output(command, stdin=subprocess.DEVNULL, text=True)
        assert (tmp_path / f"{index}/output/log").read_text() == (local / "log").read_text()


def test_first_runs_of_a_version_start_at_the_same_time(cluster, label):
    """Each may create the sentinel, or replace the directories of a run without a namespace."""
    cluster.run_pinch(
        "run", label, "true", environment=cluster.environment | {"PINCH_MOUNT_NAMESPACE": "off"}
    )
    command = [*PINCH_COMMAND, "run", label, "sh", "-c", "echo {data}; read line; cat {data}/value"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    runs = [subprocess.Popen(command, env=cluster.environment, text=True, **pipes) for _ in range(8)]
    assert len({run.stdout.readline() for run in runs}) == 1
    assert [(run.communicate("\n", TIMEOUT_SECONDS)[0], run.returncode) for run in runs] == [("one", 0)] * 8


@pytest.mark.parametrize("user", USERS_WITH_NAMESPACES)
def test_each_kind_of_user_has_concurrent_runs(cluster, label, on_node, job_directory, user):
    script = textwrap.dedent(f"""
        for name in first second third; do
            BEFORE="echo $name > {{data}}/value" AFTER='cat $(cat first.path)/value' \\
                hold_run $name {label} --output-directory $name
        done
        kill -KILL $(cat first.pid)
        end_run second; end_run third; cat second/value; sort -u *.path
    """)
    *words, path = run_job(cluster, on_node, job_directory, user, script).stdout.split()
    assert words == ["second", "second:0", "third", "third:0", "second"]
    # Perl expands `@1` in a string, and analyses cut a path at its first dot to name a result.
    assert re.search(r"/pinch-\d+/[a-z0-9-]+/mount/data$", path)
