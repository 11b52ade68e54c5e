"""Concurrent runs of one version follow each other's stored paths, and survive each other's faults."""

import contextlib
import os
import re
import shlex
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

from pinch.worker.mount.mountpoint import is_mounted
from pinch.worker.mount.processes import read_start_time
from tests.integration.test_default_paths import (  # noqa: F401
    finish_run,
    start_run,
    start_shell_run,
    start_standing_worker,
)
from tests.libraries.test_mount_lifetime import list_agents
from tests.support.cluster import PINCH_COMMAND
from tests.support.runs import Analysis
from tests.support.trees import create_random_bytes
from tests.support.users import USER_ID, create_user_prefix
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

SIGNAL = create_random_bytes(3 << 20, 0)
# It prints {data}, and then the result of each line of Python. An empty line ends it.
INTERPRETER = """
import mmap, os, shutil, sys, zlib
from pathlib import Path
data = Path(sys.argv[1])
print(data, flush=True)
while line := input():
    try:
        print(repr(eval(line)), flush=True)
    except OSError as error:
        print(type(error).__name__, flush=True)
"""


@pytest.fixture
def label(cluster):
    files = {"value": b"one", "other": b"two", "signal": SIGNAL, "array/0": b"0", "array/1": b"1"}
    return cluster.publish_files(files).label


class InteractiveRun:
    def __init__(self, cluster, label, directory, options=()):
        directory.mkdir()
        options = ["--output-directory", directory / "output", *options]
        self.analysis = Analysis(cluster, label, INTERPRETER, directory, options, ["{data}"])
        self.path = self.analysis.process.stdout.readline().strip()

    def evaluate(self, expression):
        print(expression, file=self.analysis.process.stdin, flush=True)
        return self.analysis.process.stdout.readline().strip()

    def finish(self, expected_status=0):
        return self.analysis.finish(expected_status, "\n")

    def kill_server(self):
        server = self.analysis.get_children()[1]
        server.kill()
        wait_until(lambda: read_start_time(server.pid) is None)


@pytest.fixture
def start_interactive(cluster, label, tmp_path):
    runs = []

    def start_next(*options):
        runs.append(InteractiveRun(cluster, label, tmp_path / str(len(runs)), options))
        return runs[-1]

    yield start_next
    for run in runs:
        run.analysis.process.kill()


@pytest.mark.parametrize("has_ended", [False, True])
def test_stored_path_is_read_with_the_run_s_own_budget(start_interactive, has_ended):
    first, second = start_interactive("--max-fetch", "1MiB"), start_interactive("--max-fetch", "100%")
    for run in (first, second):
        run.evaluate("(data / 'result').write_text('new')")
    if has_ended:
        first.finish()
    stored = f"Path({first.path!r}).resolve()"
    assert second.evaluate(f"len(({stored} / 'signal').read_bytes())") == str(len(SIGNAL))
    mapping = f"mmap.mmap(os.open({stored} / 'signal', 0), 0, access=mmap.ACCESS_READ)"
    assert second.evaluate(f"{mapping}[-8:]") == repr(SIGNAL[-8:])
    assert second.evaluate(f"sorted(os.listdir({stored} / 'array'))") == "['0', '1']"
    assert second.evaluate(f"({stored} / 'array/2').exists()") == "False"
    assert second.finish().report["distinct_bytes_read"] >= len(SIGNAL)
    if not has_ended:
        assert first.finish().report["distinct_bytes_read"] < 1 << 20


@pytest.mark.parametrize("writer_index", [0, 1])
@pytest.mark.parametrize(
    "change, access",
    [
        ("(data / 'value').write_text('ONE')", "(stored / 'value').read_text()"),
        ("os.pwrite(os.open(data / 'signal', os.O_RDWR), b'x', 9)", "open(stored / 'signal', 'rb').read(1)"),
        ("os.unlink(data / 'array/0')", "(stored / 'array/0').is_file()"),
        ("os.unlink(data / 'array/0')", "open(stored / 'array/0')"),
        ("os.rename(data / 'array', data / 'moved')", "(stored / 'array/0').is_file()"),
        ("(data / 'array/2').touch()", "(stored / 'array/2').is_file()"),
        ("(data / 'array/2').touch()", "os.listdir(stored / 'array')"),
        ("os.rename(data / 'array', data / 'moved')", "open(stored / 'moved/0')"),
        ("os.unlink(data / 'value'), os.symlink('other', data / 'value')", "open(stored / 'value')"),
    ],
)
def test_stored_path_to_a_changed_entry_fails_the_run(start_interactive, writer_index, change, access):
    runs = first, second = start_interactive(), start_interactive()
    first.evaluate(access.replace("stored", "data"))  # It fills the kernel's caches.
    runs[writer_index].evaluate(change)
    first.evaluate(access.replace("stored", "data"))
    second.evaluate(access.replace("stored", f"Path({first.path!r})"))
    assert "the mount of another run" in second.finish(69).stderr
    first.finish()


@pytest.mark.parametrize("writer_index", [0, 1])
def test_change_to_a_file_that_is_open_under_a_stored_path_fails_the_run(start_interactive, writer_index):
    runs = first, second = start_interactive(), start_interactive()
    second.evaluate(f"os.open('{first.path}/signal', 0)")
    runs[writer_index].evaluate("os.pwrite(os.open(data / 'signal', os.O_RDWR), b'x', 9)")
    second.finish(69)
    first.finish()


def test_temporary_path_leads_to_the_version_in_a_later_run(start_interactive):
    first, second = start_interactive(), start_interactive()
    second.finish()
    first.finish()
    third = start_interactive()
    assert third.evaluate(f"open('{second.path}/value').read()") == "'one'"
    third.finish()


@pytest.mark.parametrize("has_followed", [False, True])
def test_killed_server_fails_only_its_own_run(start_interactive, has_followed):
    first, second, third = start_interactive(), start_interactive(), start_interactive()
    if has_followed:
        second.evaluate(f"os.open('{first.path}/value', 0)")
    first.kill_server()
    first.finish(69)
    assert third.evaluate(f"open('{first.path}/other').read()") == "'two'"
    second.finish()
    assert third.evaluate(f"open('{first.path}/value').read()") == "'one'"
    third.finish()
    wait_until(lambda: not any(os.path.exists(run.path) for run in (first, second, third)))


def test_killed_server_of_a_temporary_path_fails_the_runs_that_have_used_it(start_interactive):
    first, second, third = start_interactive(), start_interactive(), start_interactive()
    third.evaluate(f"os.open('{second.path}/value', 0)")
    second.kill_server()
    assert "was then killed" in third.finish(69).stderr
    second.finish(69)
    first.finish()


def test_new_run_finds_a_stored_path_beside_a_run_without_a_server(start_interactive):
    first = start_interactive()
    first.kill_server()
    second = start_interactive()
    assert second.evaluate(f"open('{first.path}/value').read()") == "'one'"
    second.finish()
    first.finish(69)
    third = start_interactive()
    assert third.evaluate(f"open('{first.path}/value').read()") == "'one'"
    third.finish()


def test_new_run_starts_beside_a_namespace_without_a_server(label, start_run):  # noqa: F811
    prefix = create_user_prefix(has_user_namespaces=True)
    first, path = start_run(prefix, label, 'echo "$PINCH_DATA"; read line')
    for process in psutil.Process(first.pid).children(recursive=True):
        with contextlib.suppress(OSError):
            if any(os.readlink(entry) == "/dev/fuse" for entry in os.scandir(f"/proc/{process.pid}/fd")):
                process.kill()
    second, _ = start_run(prefix, label, f"echo; read line; cat {path}/value")
    assert finish_run(second) == ["one"]
    first.communicate("\n", timeout=TIMEOUT_SECONDS)
    assert first.returncode == 69


def test_listing_by_a_new_process_fails_no_run(start_interactive):
    first, second = start_interactive(), start_interactive()
    first.evaluate("(data / 'value').write_text('ONE'), (data / 'result').touch()")
    for _ in range(2):
        for command in (["du"], ["find"], ["ls", "-lR"]):
            subprocess.run([*command, first.path], check=True, stdout=subprocess.DEVNULL)
        subprocess.run(["cat", f"{first.path}/other"], check=True)
        if first.analysis.process.poll() is None:
            first.finish()
    second.finish()


@pytest.mark.parametrize("has_ended", [False, True])
@pytest.mark.parametrize("change", ["(data / 'value').write_text('ONE')", "os.unlink(data / 'value')"])
def test_standing_worker_passes_on_no_changes_of_a_concurrent_run(start_interactive, change, has_ended):
    first, second = start_interactive(), start_interactive()
    first.evaluate(f"{change}, (data / 'value').exists()")
    if has_ended:
        first.finish()
    subprocess.run(["cat", f"{first.path}/value"], check=False)
    assert "a process outside any run" in second.finish(69).stderr
    if not has_ended:
        first.finish()


def test_standing_worker_passes_on_no_changes_in_an_open_file(start_interactive):
    first = start_interactive()
    first.evaluate("(data / 'result').write_text('first')")
    code = """import os, sys
file = os.open(sys.argv[1], 0)
for _ in sys.stdin: print(os.pread(file, 9, 0), flush=True)"""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", code, f"{first.path}/result"], text=True, **pipes) as worker:

        def read_file():
            print(file=worker.stdin, flush=True)
            assert worker.stdout.readline() == "b'first'\n"

        read_file()
        first.finish()
        read_file()
        second = start_interactive()
        read_file()
        assert "a process outside any run" in second.finish(69).stderr


def test_later_run_leaves_a_standing_reader_its_mount(cluster, label, tmp_path):
    """A replacement would hide files from a tree walk meanwhile, and charge the reader to the later run."""
    with start_standing_worker() as read_file:
        first, path = start_shell_run(cluster, label, tmp_path / "first")
        assert read_file(f"{path}/value") == "one"
        first.finish(text="\n")
        device = os.stat(path).st_dev
        assert read_file(f"{path}/other") == "two"
        second, second_path = start_shell_run(cluster, label, tmp_path / "second")
        assert second_path != path and os.stat(path).st_dev == device
        assert read_file(f"{path}/array/1") == "1"
        second.finish(text="\n")
    wait_until(lambda: not (is_mounted(path) or os.path.exists(path)))


def test_mount_is_lazily_unmounted_without_root(cluster, label, on_node, job_directory):
    (job_directory / "job.sh").write_text(
        f"""mkfifo requests replies
        {shlex.quote(sys.executable)} -c 'while path := input(): print(open(path).read(), flush=True)' \\
            < requests > replies &
        exec 3> requests 4< replies
        for index in 1 2; do
            {shlex.join(PINCH_COMMAND)} run {label} -- sh -c 'echo $PINCH_DATA | tee path
                echo $PINCH_DATA/value >&3; head -1 <&4'
        done
        fusermount3 -uz $(cat path); echo $(cat path)/other >&3; head -1 <&4; echo >&3; wait"""
    )
    job_directory.chmod(0o777)
    (config := job_directory / "client.toml").write_bytes(
        Path(cluster.environment["PINCH_CONFIG"]).read_bytes()
    )
    environment = cluster.environment | {"PINCH_CONFIG": str(config)}
    environment |= dict.fromkeys(("HOME", "XDG_STATE_HOME", "PINCH_CACHE_DIR", "TMPDIR"), str(job_directory))
    command = [*on_node, *create_user_prefix(has_user_namespaces=False), "sh", "-e", "job.sh"]
    command[command.index("--wd") : command.index("--wd") + 1] = ["env", "-C", job_directory]
    lines = subprocess.check_output(command, env=environment, text=True, timeout=TIMEOUT_SECONDS).split()
    assert lines == [lines[0], "one", lines[2], "one", "two"] and "/pinch-mounts-65534/" in lines[0]
    assert lines[2].startswith(f"{lines[0]}-")


def test_ended_run_s_mount_starts_no_agent_for_df_or_a_concurrent_run(start_interactive):
    """A shared agent would count it as one of its runs."""
    first, second = start_interactive(), start_interactive()
    first.evaluate("(data / 'result').touch()")
    server = first.analysis.get_children()[1]
    first.finish()
    subprocess.run(["stat", "--cached=never", first.path], check=True)
    assert second.evaluate(f"open('{first.path}/array/1').read()") == "'1'"
    assert not list_agents(server)
    second.finish()


def test_process_with_an_empty_environment_belongs_to_its_run(start_interactive):
    first, second = start_interactive(), start_interactive()
    second.evaluate(f"os.system('env -i /bin/touch {first.path}/result')")
    second.finish(69)
    assert first.evaluate("(data / 'result').exists()") == "False"
    first.finish()


def test_kill_of_an_ended_run_s_server_leaves_no_registration(cluster, label, start_interactive):
    """A batch system kills what a job leaves."""
    first, second = start_interactive(), start_interactive()
    server = first.analysis.get_children()[1]
    first.finish()
    server.kill()
    wait_until(lambda: read_start_time(server.pid) is None)
    assert second.evaluate(f"open('{first.path}/value').read()") == "'one'"
    second.finish()
    wait_until(lambda: not cluster.run_pinch("delete", label, check=False).returncode, "the deletion")


def test_find_lists_a_namespace_s_mount_from_outside(label, on_node, start_run):  # noqa: F811
    process, path = start_run(create_user_prefix(has_user_namespaces=True), label, "echo {data}; read line")
    as_user = ["setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups"]
    output = subprocess.check_output(
        [*on_node, *as_user, "env", "-C", "/", "find", path, "-name", "value"], text=True
    )
    finish_run(process)
    assert output == f"{path}/value\n"


def test_nested_run_s_remaining_server_keeps_no_log_open_in_the_outer_mount(
    cluster, label, start_interactive, tmp_path
):
    outer_label = cluster.publish_files({"notes": b""}).label
    nested = f"{shlex.join(PINCH_COMMAND)} run {label} -- sh -c 'echo; read line' 2> $PINCH_DATA/log"
    outer = Analysis(
        cluster,
        outer_label,
        f"import os; os.system({nested!r})",
        tmp_path,
        ["--output-directory", tmp_path / "output"],
        [],
    )
    outer.process.stdout.readline()
    other = start_interactive()
    outer.finish(0, "\n")
    assert label in (tmp_path / "output/log").read_text()
    other.finish()


@pytest.mark.parametrize("has_namespace", [False, True])
def test_path_adds_only_letters_digits_and_hyphens_to_the_name(label, start_run, has_namespace):  # noqa: F811
    """Perl expands `@1` in a string, and analyses cut a path at its first dot to name a result."""
    prefix = create_user_prefix(has_user_namespaces=True) if has_namespace else []
    runs = [start_run(prefix, label, "echo {data}; read line") for _ in range(2)]
    for run, _ in runs:
        finish_run(run)
    assert [path for _, path in runs if not re.fullmatch("[a-z0-9/-]+", path)] == []
