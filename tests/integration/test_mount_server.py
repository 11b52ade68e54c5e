"""The mount server's readers from outside a run, its search paths and its memory."""

import contextlib
import json
import mmap
import os
import shlex
import struct
import subprocess
import sys
from pathlib import Path

import pytest

from pinch.worker.client.reader import DECODED_PAGE_COUNT, AgentClient
from pinch.worker.ipc.channel import Channel
from pinch.worker.ipc.messages import GetPage
from pinch.worker.mount.processes import read_start_time
from pinch.worker.mount.standalone.read_counts import CountingReader
from tests.support.cluster import PINCH_COMMAND
from tests.support.mounts import PIPES, get_helpers, start_mount, unmount_by_force
from tests.support.runs import Analysis
from tests.support.trees import create_random_bytes
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

PAGE_PRESENT = 1 << 63


@pytest.fixture
def version(cluster):
    return cluster.publish_files({"first": b"1", "array/second": b"2"})


def start_shell(cluster, label, directory, script, options=()):
    """Return the run, once `script` has printed a line, and that line."""
    code = "import os, sys; os.execvp('sh', ['sh', '-c', sys.argv[1]])"
    analysis = Analysis(cluster, label, code, directory, options, [script])
    return analysis, analysis.process.stdout.readline().strip()


def test_forced_unmount_names_the_readers(cluster, version, tmp_path):
    with start_mount(cluster, version, tmp_path) as mount:
        (tmp_path / "data/first").read_bytes()
        (tmp_path / "data/result").write_text("saved")
        os.statvfs(tmp_path / "data")  # It follows the asynchronous RELEASE, which the unmount could drop.
        unmount_by_force(tmp_path / "data")
        assert mount.wait(TIMEOUT_SECONDS) == 0
        assert f"Discard their results: {os.getpid()} (" in mount.stderr.read()
    assert os.listdir(tmp_path) == ["output"]
    assert (tmp_path / "output/result").read_text() == "saved"


@pytest.mark.parametrize("has_failed", [False, True])
def test_reader_from_outside_gets_errors_only_from_a_run_that_fails(cluster, version, tmp_path, has_failed):
    refused_run = f"{shlex.join(PINCH_COMMAND)} run {version.label} --cache-budget 1000TiB true"
    script = f"{refused_run if has_failed else 'true'}; echo; read line"
    analysis, _ = start_shell(cluster, version.label, tmp_path, script, ["--mount-path", tmp_path / "data"])
    command = ["cat", tmp_path / "data/first"]
    result = subprocess.run(command, capture_output=True, timeout=TIMEOUT_SECONDS, check=False)
    assert b"Input/output error" in result.stderr if has_failed else result.stdout == b"1"
    analysis.finish(69 if has_failed else 0, "\n")


@pytest.mark.parametrize("is_finished", [False, True])
def test_writer_from_outside_fails_the_run_unless_it_has_finished(cluster, version, tmp_path, is_finished):
    options = ["--mount-path", tmp_path / "data", "--output-directory", tmp_path / "output"]
    analysis, _ = start_shell(cluster, version.label, tmp_path, "echo; read line", options)
    command = ["sh", "-c", "exec 3> data/rows; echo row >&3; echo; read line"]
    with subprocess.Popen(command, cwd=tmp_path, **PIPES) as writer:
        writer.stdout.readline()
        if is_finished:
            writer.communicate(b"\n", timeout=TIMEOUT_SECONDS)
        outcome = analysis.finish(0 if is_finished else 74, "\n")
    assert ("data/rows was still open for writing" in outcome.stderr) != is_finished
    assert (tmp_path / "output/rows").exists() == is_finished


def find_request_buffer(pid):
    """Return the address into which a thread of `pid` is reading from /dev/fuse, with `readv`."""
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError, ValueError):
            _, descriptor, vector, count = (
                int(field, 0) for field in (task / "syscall").read_text().split()[:4]
            )
            if count == 1 and os.readlink(task / f"fd/{descriptor}") == "/dev/fuse":
                with open(task / "mem", "rb", buffering=0) as memory:
                    return struct.unpack("Q", os.pread(memory.fileno(), 8, vector))[0]
    return None


def test_request_buffer_is_resident_before_a_request_arrives(cluster, version, tmp_path):
    """The kernel faults in no page for a killed thread, and fails the request with EIO instead."""
    with start_mount(cluster, version, tmp_path) as mount:
        os.stat(tmp_path / "data")
        pid = get_helpers(mount)[1].pid
        address = wait_until(lambda: find_request_buffer(pid))
        with open(f"/proc/{pid}/pagemap", "rb", buffering=0) as pages:
            for offset in (0, 4096):  # A SYMLINK request has a name and a target of up to 4 KiB.
                entry = os.pread(pages.fileno(), 8, (address + offset) // mmap.PAGESIZE * 8)
                assert struct.unpack("Q", entry)[0] & PAGE_PRESENT


def test_mount_keeps_only_its_decoded_manifest_pages(cluster, tmp_path, monkeypatch):
    """The agent has the others, within the budget."""
    files = {f"{index:04}": create_random_bytes(2000, index) for index in range(1500)}
    label = cluster.publish_files(files).label
    analysis, address = start_shell(
        cluster, label, tmp_path, "echo $PINCH_AGENT; read line", ["--max-fetch", "100%"]
    )
    call, requested_pages = Channel.call, []

    def record_call(channel, request, *arguments):
        if isinstance(request, GetPage):
            requested_pages[-1].add(request.chunk)
        return call(channel, request, *arguments)

    monkeypatch.setattr(Channel, "call", record_call)
    manifest = CountingReader(AgentClient(address), label).manifest
    for _ in range(2):
        requested_pages.append(set())
        for name, content in files.items():
            assert manifest.read_inline_file(manifest.find_file(name.encode())) == content
    assert len(requested_pages[0]) > 2 * DECODED_PAGE_COUNT
    assert len(requested_pages[0] - requested_pages[1]) <= DECODED_PAGE_COUNT
    analysis.finish(0, "\n")


@pytest.mark.parametrize("directory", ["data", "data/code"])
def test_python_path_in_the_mount_reaches_only_the_analysis(cluster, tmp_path, directory):
    label = cluster.publish_files({"tool.py": b"print(42)", "code/tool.py": b"print(42)"}).label
    (tmp_path / "data").mkdir()
    python = f"{shlex.quote(sys.executable)} -B -m tool"
    script = f"{python}; (while kill -0 $$; do sleep 0.05; done; {python}) 2> /dev/null &"
    command = [*PINCH_COMMAND, "run", label, "--mount-path", "data", "--", "sh", "-c", script]
    paths = [str(tmp_path / directory), *filter(None, [cluster.environment.get("PYTHONPATH")])]
    environment = cluster.environment | {"PYTHONPATH": os.pathsep.join(paths)}
    with (tmp_path / "log").open("w") as log:
        subprocess.run(
            command, env=environment, cwd=tmp_path, stdout=log, timeout=TIMEOUT_SECONDS, check=True
        )
    wait_until(lambda: (tmp_path / "log").read_text() == "42\n42\n")


@pytest.mark.parametrize("directory", ["data", "data/lib"])
def test_library_path_in_the_mount_reaches_only_the_analysis(cluster, tmp_path, directory):
    label = cluster.publish_files({"lib/notes": b"", "signal": create_random_bytes(100_000, 5)}).label
    (tmp_path / "data").mkdir()
    script = """echo $LD_LIBRARY_PATH $PATH; env | grep PINCH_ORIGINAL
        (while kill -0 $$; do sleep 0.05; done; cat data/signal | wc -c) 2> /dev/null &"""
    command = [*PINCH_COMMAND, "run", label, "--max-fetch=100%", "--mount-path=data", "sh", "-c", script]
    library_path = tmp_path / directory
    program_path = f"{library_path}:/usr/bin:/bin"
    environment = cluster.environment | {"LD_LIBRARY_PATH": str(library_path), "PATH": program_path}
    try:
        with (tmp_path / "log").open("w") as log:
            subprocess.run(
                command, env=environment, cwd=tmp_path, stdout=log, timeout=TIMEOUT_SECONDS, check=True
            )
        wait_until(lambda: (tmp_path / "log").read_text() == f"{library_path} {program_path}\n100000\n")
    finally:
        unmount_by_force(tmp_path / "data")  # Nothing else ends a deadlock.


@pytest.mark.parametrize(
    "library_path, script, expected_status",
    [
        ("data/lib", 'PINCH_CONFIG=<(cat $PINCH_CONFIG) "$@" --report=report true', 2),
        ("data/lib", 'mkfifo pipe; cat pipe > report & "$@" --report=pipe true', 2),
        ("data/lib", '"$@" --report=/dev/stdout true | cat > report', 0),
        ("data/lib", '"$@" --report=report true', 0),
        ("data/lib", 'PYTHONUNBUFFERED=1 "$@" --report=- true | cat > report', 0),
        ("data-2:", 'PINCH_CONFIG=<(cat $PINCH_CONFIG) "$@" --report=report true', 0),
        ("data-2:", 'mkfifo pipe; cat pipe > report & "$@" --report=pipe true', 0),
    ],
)
def test_restart_for_the_library_path_loses_no_pipe(
    cluster, version, tmp_path, library_path, script, expected_status
):
    command = ["timeout", str(TIMEOUT_SECONDS), *PINCH_COMMAND, "run", version.label, "--mount-path=data"]
    result = subprocess.run(
        ["bash", "-c", f"{script}; status=$?; wait; exit $status", "bash", *command],
        env=cluster.environment | {"LD_LIBRARY_PATH": library_path},
        cwd=tmp_path,
        capture_output=True,
        text=True,
    )
    assert result.returncode == expected_status
    assert ("LD_LIBRARY_PATH" in result.stderr) == bool(expected_status)
    assert json.loads((tmp_path / "report").read_text()).get("exit_status", 0) == expected_status


def test_script_without_an_interpreter_line_runs(cluster, version, tmp_path):
    (script := tmp_path / "script").write_text('echo "$1"\n')
    script.chmod(0o755)
    assert cluster.run_pinch("run", version.label, script, "a b").stdout == "a b\n"


def test_pool_whose_worker_gets_sigbus_ends_with_the_failed_run(cluster, tmp_path):
    code = """
        import mmap, multiprocessing, os, sys
        mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, access=mmap.ACCESS_READ)
        def read_byte(offset):
            return mapping[offset]
        print(flush=True)
        input()
        multiprocessing.get_context("fork").Pool(1).map(read_byte, [6 << 20])
    """
    label = cluster.publish_files({"signal.bin": create_random_bytes(12 << 20, 4)}).label
    analysis = Analysis(cluster, label, code, tmp_path, [], ["{data}/signal.bin"])
    analysis.process.stdout.readline()
    (agent := analysis.get_children()[0]).kill()
    wait_until(lambda: read_start_time(agent.pid) is None)
    assert "a failed page fault" in analysis.finish(69, "\n").stderr


def test_continuing_a_large_output_takes_the_documented_memory(cluster, version, tmp_path):
    file_count, peak_bytes = 40_000, []
    for index in range(2):
        analysis, _ = start_shell(
            cluster,
            version.label,
            tmp_path,
            "touch $PINCH_DATA/result; echo; read line",
            ["--output-directory", tmp_path / "output"],
        )
        status = Path(f"/proc/{analysis.get_children()[1].pid}/status").read_text()
        peak_bytes.append(int(status.partition("VmHWM:")[2].split()[0]) << 10)
        analysis.finish(0, "\n")
        for number in range(0 if index else file_count):
            os.close(os.open(f"{tmp_path}/output/{number}", os.O_CREAT | os.O_WRONLY))
    assert (peak_bytes[1] - peak_bytes[0]) / file_count < 900


def test_pool_whose_worker_gets_sigbus_ends_after_a_kill_of_the_server(cluster, tmp_path):
    code = """
        import mmap, multiprocessing, os, sys
        mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, access=mmap.ACCESS_READ)
        def read_byte(offset):
            return mapping[offset]
        print(flush=True)
        sys.stdin.readline()
        multiprocessing.get_context("fork").Pool(1).map(read_byte, [6 << 20])
    """
    label = cluster.publish_files({"signal.bin": create_random_bytes(12 << 20, 4)}).label
    analysis = Analysis(cluster, label, code, tmp_path, [], ["{data}/signal.bin"])
    analysis.process.stdout.readline()
    _, server, script = analysis.get_children()
    server.kill()
    wait_until(lambda: read_start_time(server.pid) is None)
    analysis.finish(69, "\n")
    assert read_start_time(script.pid) is None


@pytest.mark.parametrize("statement", ["file = open('data/first')", "os.chdir('data')", "os.listdir('data')"])
@pytest.mark.parametrize("first_mount", ["run", "killed run", "mount"])
def test_run_is_refused_while_a_worker_holds_an_earlier_mount_of_its_path(
    cluster, version, tmp_path, statement, first_mount
):
    """The worker would use that file for the later run's tasks. After a listing it holds nothing."""
    options, is_held = ["--mount-path", tmp_path / "data"], "listdir" not in statement
    code = f"import os; input(); {statement}; print(flush=True); input()"
    with subprocess.Popen([sys.executable, "-c", code], cwd=tmp_path, bufsize=0, **PIPES) as worker:

        def run_statement():
            worker.stdin.write(b"\n")
            assert worker.stdout.readline()

        if first_mount == "mount":
            with start_mount(cluster, version, tmp_path) as mount:
                run_statement()
                server = get_helpers(mount)[1]
                unmount_by_force(tmp_path / "data")
                assert mount.wait(TIMEOUT_SECONDS) == 0
        else:
            analysis, _ = start_shell(cluster, version.label, tmp_path, "echo; read line", options)
            run_statement()
            server = analysis.get_children()[1]
            if first_mount == "killed run":
                analysis.process.kill()
            analysis.process.communicate("\n", timeout=TIMEOUT_SECONDS)
        wait_until(lambda: read_start_time(server.pid) is None)
        result = cluster.run_pinch("run", version.label, *options, "cat", "{data}/first", check=False)
        assert (result.returncode, result.stdout) == ((2, "") if is_held else (0, "1")), result.stderr
        assert (f"would read that instead: {worker.pid} (" in result.stderr) == is_held
        cluster.run_pinch("run", version.label, "--mount-path", tmp_path / "other", "true")
        worker.communicate(b"\n", timeout=TIMEOUT_SECONDS)
    assert cluster.run_pinch("run", version.label, *options, "cat", "{data}/first").stdout == "1"
