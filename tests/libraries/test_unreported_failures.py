"""Without a launcher, a failed read or open never returns: it ends the script, or a service waits."""

import contextlib
import os
import signal
import subprocess
import sys
import textwrap
import zlib
from pathlib import Path

import psutil
import pytest

from pinch.worker.client.process_tree import get_marker_path
from tests.libraries.launching import REPOSITORY_DIRECTORY, create_variables
from tests.support.cluster import PINCH_COMMAND
from tests.support.runs import Analysis, run_script, write_script
from tests.support.trees import create_random_bytes
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

CONTENT = create_random_bytes(1_000_000, 1)
CHECKSUM = zlib.crc32(CONTENT)
KILLED = -signal.SIGKILL
# Only `read_file` imports pinch. It swallows every exception.
PREAMBLE = """
    import concurrent.futures, contextlib, ctypes, multiprocessing, os, signal, subprocess, sys, zlib

    LABEL = sys.argv[1]
    LIMITED = {"max_fetch": "100kB", "stall_timeout": 0.1}
    REFUSED = {"cache_budget": "1kB"}

    def kill_agent():
        sys.path.append(REPOSITORY_DIRECTORY)
        from checker.allocation import find_script_agent
        from tests.support.waiting import wait_until

        find_script_agent(os.getpid()).kill()
        address = f"@{os.environ['PINCH_AGENT']}"
        wait_until(lambda: address not in open("/proc/net/unix").read())

    def read_file(options, kills_agent=False):
        import pinch
        try:
            dataset = pinch.open(LABEL, **options)
            if kills_agent:
                kill_agent()
                dataset.prefetch("data.bin")  # The read may be a hit, which needs no agent.
            return zlib.crc32(dataset.open("data.bin").read())
        except BaseException as error:
            return type(error).__name__

    def call_in(kind, function, *arguments):
        if kind == "main":
            return function(*arguments)
        if kind == "thread":
            return concurrent.futures.ThreadPoolExecutor().submit(function, *arguments).result()
        if kind == "os.fork":
            if not os.fork():
                print(function(*arguments), flush=True)
                os._exit(0)
            return os.wait()[1]
        if kind == "nested":
            return call_in("spawn", call_in, "forkserver", function, *arguments)
        if kind == "Pool":
            with multiprocessing.get_context("fork").Pool(2) as pool:
                return pool.apply(function, arguments)
        if kind == "joblib":
            import joblib
            return joblib.Parallel(2)([joblib.delayed(function)(*arguments)])[0]
        if kind in ("LocalCluster", "--nanny", "--no-nanny"):
            from distributed import Client
            with contextlib.ExitStack() as stack:
                worker_count = int(kind == "LocalCluster")
                client = Client(n_workers=worker_count, dashboard_address=None, host="127.0.0.1")
                stack.enter_context(client)
                if kind != "LocalCluster":
                    options = [client.scheduler.address, kind, "--no-dashboard", "--host", "127.0.0.1"]
                    worker = subprocess.Popen([sys.executable, "-m", "dask", "worker", *options])
                    stack.enter_context(worker)
                    stack.callback(worker.terminate)
                return client.submit(function, *arguments).result()
        with concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context(kind)) as executor:
            return executor.submit(function, *arguments).result()

    @contextlib.contextmanager
    def start_notebook():
        from jupyter_client.manager import KernelManager

        def execute_cell(cell):
            def handle_message(message):
                text = message["content"].get("text", "")
                print(text, end="", flush=True, file=getattr(sys, message["content"].get("name", "stderr")))
            assert client.execute_interactive(cell, output_hook=handle_message)["content"]["status"] == "ok"

        os.chdir(os.path.dirname(__file__))
        manager = KernelManager(transport="ipc", ip="kernel")
        manager.start_kernel()
        signal.signal(signal.SIGUSR1, lambda *_: manager.interrupt_kernel())
        client = manager.blocking_client()
        client.start_channels()
        client.wait_for_ready()
        execute_cell(f"import sys; sys.argv = {sys.argv}; from analysis import *")
        yield execute_cell
        client.stop_channels()
        manager.shutdown_kernel(now=True)

    if __name__ == "__main__":
""".replace("REPOSITORY_DIRECTORY", repr(str(REPOSITORY_DIRECTORY)))
WORKER_KINDS = ["fork", "spawn", "forkserver", "os.fork", "nested", "Pool", "LocalCluster"]
SERVICE_BODIES = {
    "notebook": "with start_notebook() as execute: execute('print(read_file({options}))')",
    "notebook's pool": "with start_notebook() as execute:\n"
    """    execute('print(call_in("spawn", read_file, {options}))')""",
    "dask worker": "print(call_in('--nanny', read_file, {options}))",
    "dask worker without a nanny": "print(call_in('--no-nanny', read_file, {options}))",
    "declared": "os.environ['PINCH_ON_FAILURE'] = 'wait'; print(call_in('fork', read_file, {options}))",
}


@pytest.fixture(autouse=True)
def isolate_temporary_files(mount_root, monkeypatch):
    """A killed agent leaves a file. Below `tmp_path`, multiprocessing's socket paths would be too long."""
    monkeypatch.setenv("TMPDIR", str(mount_root))


@pytest.fixture(scope="module")
def label(cluster):
    return cluster.publish_files({"data.bin": CONTENT}).label


@pytest.fixture(scope="module")
def lost_chunk(cluster):
    """A version's label, and the digest of the chunk that no node has."""
    version = cluster.publish_files({"data.bin": CONTENT})
    files = [path for paths in cluster.find_chunk_files(version.dataset_id).values() for path in paths]
    for path in (files := [path for path in files if path.stat().st_size >= len(CONTENT)]):
        path.unlink()
    return version.label, files[0].name


def create_script(body):
    return PREAMBLE + textwrap.indent(textwrap.dedent(body), " " * 8)


@pytest.fixture
def start_script(tmp_path):
    processes = []

    def start_process(cluster, label, body):
        command = [sys.executable, write_script(tmp_path, create_script(body)), label]
        pipes = dict.fromkeys(("stdout", "stderr"), subprocess.PIPE)
        processes.append(psutil.Popen(command, env=cluster.environment, text=True, **pipes))
        return processes[-1]

    yield start_process
    for process in processes:
        if process.poll() is None:
            for member in [process, *process.children(recursive=True)]:
                with contextlib.suppress(psutil.NoSuchProcess):
                    member.kill()
        process.communicate()


def read_line_with(stream, text):
    lines = []
    for line in stream:
        if text in line:
            return line
        lines.append(line)
    pytest.fail(f"no line has {text!r}: {''.join(lines)}")


def check_success(process, expected_output):
    stdout, stderr = process.communicate(timeout=TIMEOUT_SECONDS)
    assert (process.returncode, stdout) == (0, expected_output), stderr


@pytest.mark.parametrize(
    "kind", ["main", "thread", *WORKER_KINDS, pytest.param("joblib", marks=pytest.mark.pinned)]
)
def test_lost_chunk_ends_the_script_and_is_named(cluster, label, lost_chunk, tmp_path, mount_root, kind):
    """`run_script` returns once no process has the script's pipes, so no worker is left."""
    code = create_script(f"print(call_in({kind!r}, read_file, dict(stall_timeout=float(sys.argv[2]))))")
    result = run_script(cluster, code, tmp_path, lost_chunk[0], 0.1)
    assert (result.returncode, result.stdout) == (69 if kind in ("main", "thread") else KILLED, ""), (
        result.stderr
    )
    assert result.stderr.count("the run failed: chunk 0 of data.bin") == 1 and lost_chunk[1] in result.stderr
    control = run_script(cluster, code, tmp_path, label, TIMEOUT_SECONDS)
    assert (control.returncode, control.stdout.split()[0]) == (0, str(CHECKSUM)), control.stderr
    assert not list(mount_root.glob("pinch-script-*"))


@pytest.mark.parametrize("kind", ["spawn", "os.fork", "Pool"])
@pytest.mark.parametrize("handler", ["signal.default_int_handler", "lambda *_: None"])
def test_script_that_is_process_1_is_ended(cluster, lost_chunk, tmp_path, kind, handler):
    """Linux drops a SIGKILL that process 1 gets from its own namespace."""
    call = f"call_in({kind!r}, read_file, dict(stall_timeout=0.1))"
    script = write_script(tmp_path, create_script(f"signal.signal(signal.SIGINT, {handler}); print({call})"))
    command = [
        "unshare",
        "--pid",
        "--fork",
        "--kill-child",
        "--mount-proc",
        sys.executable,
        script,
        lost_chunk[0],
    ]
    result = subprocess.run(
        command, env=cluster.environment, capture_output=True, text=True, timeout=TIMEOUT_SECONDS
    )
    assert result.returncode and not result.stdout and lost_chunk[1] in result.stderr, result.stderr
    assert "BrokenProcessPool" not in result.stderr


@pytest.mark.parametrize("kind", ["main", "thread", "Pool"])
def test_read_raises_under_a_launcher_and_fails_the_run(cluster, lost_chunk, tmp_path, kind):
    code = create_script(f"print(call_in({kind!r}, read_file, {{}}), flush=True); os._exit(0)")
    label, digest = lost_chunk
    outcome = Analysis(cluster, label, code, tmp_path, ["--no-mount", "--stall-timeout=0.1"], [label]).finish(
        69
    )
    assert outcome.stdout == "ChunkUnavailableError\n" and digest in outcome.report["failure"]


@pytest.mark.parametrize(
    "call, expected_status, cause",
    [
        ("read_file(LIMITED)", 69, "chunk 0 of data.bin"),
        ("read_file({}, True)", 69, "the agent has exited"),
        ("read_file(REFUSED)", 75, "budget"),
        ("call_in('spawn', read_file, {}, True)", KILLED, "the agent has exited"),
        ("call_in('fork', read_file, REFUSED)", KILLED, "budget"),
    ],
)
def test_no_exit_hides_a_failure(cluster, label, tmp_path, call, expected_status, cause):
    body = f"print('before'); print({call}, flush=True); ctypes.CDLL(None)._exit(0)"
    result = run_script(cluster, create_script(body), tmp_path, label)
    assert result.returncode == expected_status and cause in result.stderr, result.stderr
    assert result.stdout == "before\n"


def test_worker_of_an_unknown_task_system_returns_no_result(cluster, label, tmp_path):
    body = """
        if len(sys.argv) == 2:
            pipes = dict.fromkeys(("stdin", "stdout"), subprocess.PIPE)
            with subprocess.Popen([sys.executable, *sys.argv, "worker"], text=True, **pipes) as worker:
                print("task", file=worker.stdin, flush=True)
                print(repr(worker.stdout.readline()))
            print(worker.returncode)
        else:
            for _ in sys.stdin:
                print(read_file(LIMITED), flush=True)
    """
    result = run_script(cluster, create_script(body), tmp_path, label)
    assert result.stdout == "''\n69\n" and "chunk 0 of data.bin" in result.stderr, result.stderr


@pytest.mark.parametrize("kind", ["main", "fork"])
def test_script_under_ipython_is_no_console(cluster, label, tmp_path, kind):
    script = write_script(tmp_path, create_script(f"print(call_in({kind!r}, read_file, LIMITED))"))
    result = subprocess.run(
        [sys.executable, "-m", "IPython", script, label],
        env=cluster.environment | {"IPYTHONDIR": str(tmp_path)},
        stdin=subprocess.DEVNULL,
        timeout=TIMEOUT_SECONDS,
    )
    assert result.returncode == (69 if kind == "main" else KILLED)


@pytest.mark.parametrize("call", ["open(LABEL, stall_timeout=3)", "resolve(LABEL)"])
@pytest.mark.node_fault
def test_unreachable_cluster_ends_the_script(create_cluster, tmp_path, call):
    cluster = create_cluster(2)
    label = cluster.publish_files({"data.bin": CONTENT}).label
    cluster.kill_nodes(*cluster.metadata_names)
    body = f"import pinch\nwith contextlib.suppress(BaseException): pinch.{call}"
    result = run_script(cluster, create_script(body), tmp_path, label)
    assert (result.returncode, result.stdout) == (69, "") and "the run failed" in result.stderr, result.stderr


def test_error_in_the_arguments_raises(cluster, label, tmp_path):
    body = """
        import pinch, pytest
        pytest.raises(pinch.NotFoundError, pinch.open, "absent@1")
        pytest.raises(pinch.UsageError, pinch.open, LABEL, cache_budget="much")
        pytest.raises(FileNotFoundError, pinch.open(LABEL).open, "absent")
        print(read_file({}))
    """
    result = run_script(cluster, create_script(body), tmp_path, label)
    assert (result.returncode, result.stdout) == (0, f"{CHECKSUM}\n"), result.stderr


def test_invalid_failure_mode_is_refused(cluster, label, tmp_path):
    body = "import pinch; os.environ['PINCH_ON_FAILURE'] = 'raise'; pinch.open(LABEL)"
    assert "must be 'exit' or 'wait'" in run_script(cluster, create_script(body), tmp_path, label).stderr


@pytest.mark.parametrize("service", SERVICE_BODIES)
@pytest.mark.node_fault
def test_service_waits_through_an_outage_and_returns_the_right_bytes(create_cluster, start_script, service):
    """First no metadata replica answers, and then no storage node. `stall_timeout` does not apply."""
    cluster = create_cluster(2)
    label = cluster.publish_files({"data.bin": CONTENT}).label
    cluster.kill_nodes(*cluster.storage_names, *cluster.metadata_names)
    process = start_script(cluster, label, SERVICE_BODIES[service].format(options="dict(stall_timeout=0.1)"))
    read_line_with(process.stderr, f"retries opening {label}")
    for name in cluster.metadata_names:
        cluster.start_node(name)
    read_line_with(process.stderr, "waiting for chunk 0 of data.bin")
    cluster.start_nodes()
    check_success(process, f"{CHECKSUM}\n")


def test_notebook_waits_until_its_limit_is_raised_or_it_is_interrupted(cluster, label, start_script):
    body = """
        with start_notebook() as execute_cell:
            for cell in ("read_file(LIMITED)", "read_file({}, True)", "'alive'"):
                execute_cell(f"print({cell})")
    """
    process = start_script(cluster, label, body)
    notice = read_line_with(process.stderr, "pinch limit")
    assert "within" not in notice  # There is no deadline.
    subprocess.run([*PINCH_COMMAND, *notice.split()[-3:]], env=cluster.environment, check=True)
    assert "the agent has exited" in read_line_with(process.stderr, "until it is interrupted")
    process.send_signal(signal.SIGUSR1)
    check_success(process, f"{CHECKSUM}\nKeyboardInterrupt\nalive\n")


def test_notebook_opens_with_other_options_after_a_refusal(cluster, label, start_script):
    body = """
        with start_notebook() as execute_cell:
            execute_cell("print(read_file(REFUSED))")
            execute_cell("print(read_file({}))")
    """
    process = start_script(cluster, label, body)
    assert "budget" in read_line_with(process.stderr, "until it is interrupted")
    process.send_signal(signal.SIGUSR1)
    check_success(process, f"KeyboardInterrupt\n{CHECKSUM}\n")


@pytest.mark.parametrize("call", ["read_file({})", "call_in('fork', read_file, {})"])
def test_failure_of_a_program_ends_the_script_whose_agent_it_uses(cluster, label, tmp_path, call):
    body = f"""
        if "PINCH_AGENT" in os.environ:
            {call}
        else:
            import pinch
            pinch.open(LABEL, **LIMITED)
            print(subprocess.run([sys.executable, *sys.argv]))
    """
    result = run_script(cluster, create_script(body), tmp_path, label)
    assert (result.returncode, result.stdout) == (KILLED, ""), result.stderr


def test_failure_of_a_dask_worker_ends_the_script_whose_agent_it_uses(cluster, label, start_script):
    body = "import pinch; pinch.open(LABEL, **LIMITED); print(call_in('--no-nanny', read_file, {}))"
    process = start_script(cluster, label, body)
    assert process.communicate(timeout=TIMEOUT_SECONDS)[0] == "" and process.returncode == KILLED


@pytest.mark.parametrize("prefix", [[], ["setarch", "-R"]])
def test_failure_of_a_separate_script_does_not_end_its_parent(cluster, label, tmp_path, prefix):
    """The two share a pipe, as a worker does. Without address randomization, they look like a fork too."""
    body = """
        if len(sys.argv) == 2:
            import pinch
            environment = dict(os.environ)
            pinch.open(LABEL)
            print(subprocess.call([sys.executable, *sys.argv, ""], env=environment, pass_fds=os.pipe()))
        else:
            read_file(LIMITED)
    """
    command = [*prefix, sys.executable, write_script(tmp_path, create_script(body)), label]
    result = subprocess.run(command, env=cluster.environment, capture_output=True, text=True)
    assert (result.returncode, result.stdout) == (0, "69\n"), result.stderr


def test_nested_worker_is_found_with_the_command_line_of_python_3_14(cluster, label, tmp_path):
    interpreter = tmp_path / "python"
    arguments = '"${@/#from multiprocessing/import sys; from multiprocessing}"'
    interpreter.write_text(f"#!/bin/bash\nexec {sys.executable} {arguments}\n")
    interpreter.chmod(0o755)
    code = f"    import multiprocessing; multiprocessing.set_executable({str(interpreter)!r})"
    result = run_script(
        cluster, code + create_script("print(call_in('nested', read_file, LIMITED))"), tmp_path, label
    )
    assert (result.returncode, result.stdout) == (KILLED, ""), result.stderr


def test_native_thread_that_reads_ahead_at_exit_is_not_blocked(cluster, label, tmp_path):
    """The finalizer joins the thread, as pyarrow does. The thread's read waits at `max_fetch`."""
    body = """
        import _thread, pinch

        class Finalizer:
            def __del__(self):
                self.lock.acquire()

        def read_ahead(lock):
            file = dataset.open("data.bin")
            file.read(1)
            has_read.release()
            try:
                file.read()
            except pinch.PinchError:
                lock.release()

        dataset = pinch.open(LABEL, max_fetch="100kB", stall_timeout=10_000)
        lock, has_read = _thread.allocate_lock(), _thread.allocate_lock()
        lock.acquire(), has_read.acquire()
        _thread.start_new_thread(read_ahead, (lock,))
        has_read.acquire()
        sys.finalizer = Finalizer()
        sys.finalizer.lock = lock
    """
    result = run_script(cluster, create_script(body), tmp_path, label)
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("first_reader", ["main", "fork"])
def test_interrupt_ends_a_read_that_is_stalled_in_another_thread(cluster, label, start_script, first_reader):
    body = f"""
        signal.signal(signal.SIGINT, signal.default_int_handler)
        code = f"import pinch; pinch.open({{LABEL!r}}, max_fetch='100kB', stall_timeout=10_000)"
        call_in({first_reader!r}, exec, code)
        future = concurrent.futures.ThreadPoolExecutor().submit(read_file, {{}})
        print("submitted", flush=True)
        future.result()
    """
    process = start_script(cluster, label, body)
    read_line_with(process.stdout, "submitted")
    read_line_with(process.stderr, "pinch limit")
    process.send_signal(signal.SIGINT)
    assert "KeyboardInterrupt" in process.communicate(timeout=TIMEOUT_SECONDS)[1]
    assert process.returncode != 0


@pytest.mark.parametrize(
    "body, expected_outcome",
    [
        ("atexit.register(lambda: print(read_file({}))); read_file({})", (0, f"{CHECKSUM}\n")),
        ("atexit.register(read_file, LIMITED)", (69, "")),
        ("finalizer = Finalizer(open_file().read)", (0, "")),
        ("finalizer = Finalizer(open_file(**LIMITED).read)", (69, "")),
        ("finalizer = Finalizer(open_file().close); kill_agent()", (0, "")),
        ("read_file({}); threading.Thread(target=read_forever, daemon=True).start()", (0, "")),
    ],
)
def test_read_during_interpreter_shutdown(cluster, label, tmp_path, body, expected_outcome):
    definitions = """
        import atexit, threading

        class Finalizer:
            def __init__(self, function):
                self.function = function
            def __del__(self):
                self.function()

        def open_file(**options):
            import pinch
            return pinch.open(LABEL, **options).open("data.bin")

        def read_forever():
            while True:
                read_file({})
    """
    result = run_script(cluster, create_script(f"{textwrap.dedent(definitions)}\n{body}"), tmp_path, label)
    assert (result.returncode, result.stdout) == expected_outcome, result.stderr
    assert "Exception ignored" not in result.stderr


def test_worker_starts_the_agent_without_pidfd_open(cluster, label, tmp_path):
    body = """
        def refuse_call(pid):
            raise OSError(38, "Function not implemented")

        os.pidfd_open = refuse_call
        print(call_in("fork", read_file, {}), read_file({}))
    """
    result = run_script(cluster, create_script(body), tmp_path, label)
    assert (result.returncode, result.stdout) == (0, f"{CHECKSUM} {CHECKSUM}\n"), result.stderr
    assert result.stderr.count("fetched") == 1


def test_other_network_namespace_is_named(cluster, label, tmp_path):
    body = """
        if len(sys.argv) == 2:
            os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "isolated"])
        read_file({})
    """
    outcome = Analysis(cluster, label, create_script(body), tmp_path, ["--no-mount"], [label]).finish(69)
    assert "another network namespace" in outcome.stderr and "has exited" not in outcome.stderr


@pytest.mark.pinned
def test_exhausted_descriptors_give_zarr_no_fill_values(cluster, tmp_path):
    files = {
        ".zarray": b'{"zarr_format": 2, "shape": [2], "chunks": [1], "dtype": "|u1", "order": "C", ',
        "0": b"a",
        "1": b"b",
    }
    files[".zarray"] += b'"fill_value": 0, "compressor": null, "filters": null}'
    code = f"""
        import sys
        sys.path[:0] = {create_variables(2)["PYTHONPATH"].split(":")!r}
        import concurrent.futures, contextlib, os, resource, zarr

        array = zarr.open(f"pinch://{{sys.argv[1]}}", mode="r")
        print(array[0], flush=True)
        with concurrent.futures.ThreadPoolExecutor() as executor:
            resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
            with contextlib.suppress(OSError):
                while True:
                    os.dup(1)
            print(executor.submit(lambda: array[1]).exception())
    """
    result = run_script(cluster, code, tmp_path, cluster.publish_files(files).label)
    assert (result.returncode, result.stdout) == (69, "97\n"), result.stderr
    assert "Too many open files" in result.stderr


@pytest.mark.parametrize("has_failure", [False, True])
def test_program_that_shares_the_agent_outlives_its_script(cluster, label, tmp_path, has_failure):
    body = f"""
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
        import pinch
        if "PINCH_AGENT" in os.environ:
            pinch.open(LABEL)
            print(os.environ["PINCH_AGENT"], flush=True)
            input()
            print(read_file({{}}))
        else:
            pinch.open(LABEL, **{"LIMITED" if has_failure else "{}"})
            subprocess.Popen([sys.executable, *sys.argv], stderr=subprocess.STDOUT, start_new_session=True)
            signal.sigwait([signal.SIGUSR1])
    """
    command = [sys.executable, write_script(tmp_path, create_script(body)), label]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(command, env=cluster.environment, **pipes) as script:
        address = script.stdout.readline().strip()
        script.send_signal(signal.SIGUSR1)
        assert script.wait(TIMEOUT_SECONDS) == 0
        wait_until(lambda: not os.path.exists(get_marker_path(address)))  # The agent has seen the exit.
        output = script.communicate("\n", TIMEOUT_SECONDS)[0]
    assert "max-fetch limit" in output if has_failure else output == f"{CHECKSUM}\n", output
    wait_until(lambda: f"@{address}" not in Path("/proc/net/unix").read_text())
