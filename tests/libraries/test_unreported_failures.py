"""A failure that a script without a launcher swallows sets its exit status. If it cannot, the read waits."""

import signal
import subprocess
import sys
import textwrap
from pathlib import Path

import psutil
import pytest

from tests.libraries.launching import REPOSITORY_DIRECTORY, create_variables
from tests.support.cluster import PINCH_COMMAND
from tests.support.runs import Analysis, run_script, write_script
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

FILE_BYTES = 1_000_000
# Only `count_bytes` imports pinch. It swallows every error.
PREAMBLE = """
    import concurrent.futures, contextlib, multiprocessing, os, signal, sys
    import psutil

    ARGUMENTS = sys.argv[1:]

    def kill_agent():
        sys.path.append(REPOSITORY_DIRECTORY)
        from checker.allocation import find_script_agent
        from tests.support.waiting import wait_until

        agent = find_script_agent(os.getpid())
        agent.kill()
        address = f"@{os.environ['PINCH_AGENT']}"
        wait_until(lambda: address not in open("/proc/net/unix").read())

    def count_bytes(options, kills_agent=False):
        import pinch
        with contextlib.suppress(Exception):
            dataset = pinch.open(ARGUMENTS[0], **options)
            if kills_agent:
                kill_agent()
                dataset.prefetch("data.bin")  # The read may be a hit, which needs no agent.
            return len(dataset.open("data.bin").read())
        return 0

    def kill_agent_after_read():
        count_bytes({})
        kill_agent()

    def call_in_worker(kind, function, *arguments):
        if kind == "os.fork":
            reader, writer = os.pipe()
            if not os.fork():
                os.write(writer, b"%d" % function(*arguments))
                os._exit(0)
            return int(os.read(reader, 20))
        if kind == "nested":
            return call_in_worker("spawn", call_in_worker, "forkserver", function, *arguments)
        if kind == "dask worker":
            import subprocess
            from distributed import Client
            with Client(n_workers=0, dashboard_address=None, host="127.0.0.1") as client:
                command = ["dask", "worker", client.scheduler.address, "--no-nanny", "--no-dashboard"]
                worker = subprocess.Popen([sys.executable, "-m", *command, "--host", "127.0.0.1"])
                try:
                    return client.submit(function, *arguments).result()
                finally:
                    worker.kill()
        if kind == "dask":
            from distributed import Client
            with Client(n_workers=1, dashboard_address=None, host="127.0.0.1") as client:
                return client.submit(function, *arguments).result()
        with concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context(kind)) as executor:
            return executor.submit(function, *arguments).result()

    LIMITED = {"max_fetch": "100kB", "stall_timeout": 0.1}
    if __name__ == "__main__":
""".replace("REPOSITORY_DIRECTORY", repr(str(REPOSITORY_DIRECTORY)))


@pytest.fixture(scope="module")
def name(cluster):
    return cluster.publish_files({"data.bin": bytes(FILE_BYTES)}).label  # `dask worker` needs the number.


def create_script(body):
    return PREAMBLE + textwrap.indent(textwrap.dedent(body), " " * 8)


@pytest.fixture
def start_script(cluster, name, tmp_path):
    processes = []

    def start_process(body):
        command = [sys.executable, write_script(tmp_path, create_script(body)), name]
        pipes = dict.fromkeys(("stdout", "stderr"), subprocess.PIPE)
        processes.append(psutil.Popen(command, env=cluster.environment, text=True, **pipes))
        return processes[-1]

    yield start_process
    for process in processes:
        if process.poll() is None:
            for member in [*process.children(recursive=True), process]:
                member.kill()
        process.communicate()


def read_line_with(stream, text):
    lines = []
    for line in stream:
        if text in line:
            return line
        lines.append(line)
    pytest.fail(f"no line has {text!r}: {''.join(lines)}")


def raise_limit(notice, environment):
    assert "within" not in notice  # There is no deadline.
    subprocess.run([*PINCH_COMMAND, *notice.split()[-3:]], env=environment, check=True)


@pytest.mark.parametrize("kind", ["fork", "spawn", "os.fork", "dask", "dask worker"])
def test_read_waits_if_only_a_worker_imports_pinch(cluster, start_script, kind):
    process = start_script(f"print(call_in_worker({kind!r}, count_bytes, LIMITED))")
    raise_limit(read_line_with(process.stderr, "pinch limit"), cluster.environment)
    assert process.communicate(timeout=TIMEOUT_SECONDS)[0] == f"{FILE_BYTES}\n"
    assert process.returncode == 0


@pytest.mark.parametrize(
    "arguments, cause", [("{}, True", "the agent has exited"), ("{'cache_budget': '1kB'}", "budget")]
)
def test_worker_does_not_return_from_an_unreported_failure(start_script, arguments, cause):
    process = start_script(f"print(call_in_worker('fork', count_bytes, {arguments}), flush=True)")
    assert cause in read_line_with(process.stderr, "waits")
    (worker,) = process.children()
    process.kill()
    assert process.communicate(timeout=TIMEOUT_SECONDS)[0] == ""
    wait_until(lambda: not Path(f"/proc/{worker.pid}/exe").exists())


def test_no_second_agent_starts_after_the_first_has_died(start_script):
    process = start_script("""
        call_in_worker("fork", kill_agent_after_read)
        print(call_in_worker("fork", count_bytes, {}), flush=True)
    """)
    assert "the agent has exited" in read_line_with(process.stderr, "waits")


def test_task_of_a_dask_worker_cannot_swallow_a_dead_agent(cluster, name, tmp_path):
    body = "print(call_in_worker('dask worker', count_bytes, {}, True))"
    result = run_script(cluster, create_script(body), tmp_path, name)
    assert (result.returncode, result.stdout) == (1, ""), result.stderr
    assert "PinchError: the agent has exited" in result.stderr


@pytest.mark.parametrize(
    "call, expected_status, cause",
    [
        ("call_in_worker('nested', count_bytes, LIMITED)", 69, "chunk 0 of data.bin"),
        ("call_in_worker('os.fork', count_bytes, LIMITED)", 69, "chunk 0 of data.bin"),
        ("call_in_worker('spawn', count_bytes, {}, True)", 69, "the agent has exited"),
        ("call_in_worker('fork', count_bytes, {'cache_budget': '1kB'})", 75, "budget"),
        ("count_bytes({'cache_budget': '1kB'})", 75, "budget"),
    ],
)
def test_swallowed_failure_sets_exit_status(cluster, name, tmp_path, call, expected_status, cause):
    result = run_script(cluster, create_script(f"import pinch; print({call})"), tmp_path, name)
    assert (result.returncode, result.stdout) == (expected_status, "0\n"), result.stderr
    assert cause in result.stderr


@pytest.mark.parametrize("outer", ["fork", "spawn", "forkserver"])
@pytest.mark.parametrize("inner", ["fork", "spawn", "forkserver"])
def test_nested_worker_is_found_by_any_command_line(cluster, name, tmp_path, outer, inner):
    """Each interpreter starts with a command that begins with `import sys; `, as in Python 3.14."""
    interpreter = tmp_path / "python"
    arguments = '"${@/#from multiprocessing/import sys; from multiprocessing}"'
    interpreter.write_text(f"#!/bin/bash\nexec {sys.executable} {arguments}\n")
    interpreter.chmod(0o755)
    code = f"import multiprocessing, pinch; multiprocessing.set_executable({str(interpreter)!r})"
    body = f"print(call_in_worker({outer!r}, call_in_worker, {inner!r}, count_bytes, LIMITED))"
    if outer != "fork" and inner == "fork":
        body = body.replace("'fork'", "'os.fork'")
    result = run_script(cluster, f"    {code}{create_script(body)}", tmp_path, name)
    assert (result.returncode, result.stdout) == (69, "0\n"), result.stderr


def test_fork_that_discards_the_exit_handlers_still_raises(cluster, name, tmp_path):
    """multiprocessing does so in Python 3.13."""
    body = """
        import atexit, pinch
        os.register_at_fork(after_in_child=atexit._clear)
        print(call_in_worker("fork", count_bytes, LIMITED))
    """
    result = run_script(cluster, create_script(body), tmp_path, name)
    assert (result.returncode, result.stdout) == (69, "0\n"), result.stderr


def test_subprocess_is_no_fork_without_address_randomization(cluster, name, tmp_path):
    body = """
        import pinch, subprocess
        if sys.argv[2] == "a":
            print(subprocess.run([sys.executable, *sys.argv[:2], "b"]).returncode)
        else:
            count_bytes(LIMITED)
    """
    command = ["setarch", "-R", sys.executable, write_script(tmp_path, create_script(body)), name, "a"]
    result = subprocess.run(command, env=cluster.environment, capture_output=True, text=True)
    assert (result.returncode, result.stdout) == (0, "69\n"), result.stderr


@pytest.mark.parametrize("statement", ["os._exit(0)", "os._exit(256)", "os.execv('/bin/true', ['true'])"])
def test_bypassing_the_exit_handler_gives_no_success(cluster, name, tmp_path, statement):
    body = f"concurrent.futures.ThreadPoolExecutor().submit(count_bytes, LIMITED).result(); {statement}"
    result = run_script(cluster, create_script(body), tmp_path, name)
    assert result.returncode == 69, result.stderr
    assert "chunk 0 of data.bin" in result.stderr


@pytest.mark.parametrize(
    "call, statement",
    [
        ("call_in_worker('fork', count_bytes, LIMITED)", "os._exit(0)"),
        ("call_in_worker('spawn', count_bytes, LIMITED)", "os.execlp('true', 'true')"),
        ("count_bytes({'cache_budget': '1kB'})", "os.execve('/bin/true', ['true'], {})"),
    ],
)
def test_bypassing_the_exit_handler_hides_no_other_failure(cluster, name, tmp_path, call, statement):
    result = run_script(cluster, create_script(f"import pinch; {call}; {statement}"), tmp_path, name)
    assert result.returncode == (75 if "cache_budget" in call else 69), result.stderr
    assert "the run failed" in result.stderr


@pytest.mark.parametrize("statement", ["os._exit(0)", "os.execlp('true', 'true')", "pass"])
def test_closing_all_descriptors_hides_no_failure_of_a_worker(cluster, name, tmp_path, statement):
    body = f"import pinch; call_in_worker('fork', count_bytes, LIMITED); os.closerange(3, 999); {statement}"
    result = run_script(cluster, create_script(body), tmp_path, name)
    assert result.returncode == 69 and "the run failed" in result.stderr, result.stderr


@pytest.mark.parametrize("statement", ["os._exit(0)", "pass"])
@pytest.mark.parametrize("call", ["count_bytes(SMALL)", "call_in_worker('fork', count_bytes, SMALL)"])
def test_closing_all_descriptors_hides_no_refusal(cluster, name, tmp_path, call, statement):
    body = f"import pinch; SMALL = {{'cache_budget': '1kB'}}; {call}; os.closerange(3, 999); {statement}"
    result = run_script(cluster, create_script(body), tmp_path, name)
    assert result.returncode == 75, result.stderr


def test_closing_all_descriptors_restores_no_withdrawn_refusal(cluster, name, tmp_path):
    body = "print(count_bytes({'cache_budget': '1kB'}), count_bytes({}), flush=True)"
    result = run_script(cluster, create_script(f"{body}; os.closerange(3, 999); os._exit(0)"), tmp_path, name)
    assert (result.returncode, result.stdout) == (0, f"0 {FILE_BYTES}\n"), result.stderr


@pytest.mark.parametrize("statement", ["ctypes.CDLL(None)._exit(0)", "ctypes.CDLL(None).exit(0)", "_exit(0)"])
@pytest.mark.parametrize("call", ["call_in_worker('fork', count_bytes, LIMITED)", "count_bytes(LIMITED)"])
def test_native_exit_hides_no_failure(cluster, name, tmp_path, call, statement):
    body = f"""
        from os import _exit
        import ctypes, pinch
        print({call}, flush=True)
        {statement}
    """
    result = run_script(cluster, create_script(body), tmp_path, name)
    assert (result.returncode, result.stdout) == (-signal.SIGSYS, "0\n"), result.stderr


# The main thread waits for another thread, which imports pinch and executes `statement`.
THREAD_IMPORT = """
    import ctypes, threading

    def import_and_execute():
        import pinch
        {statement}
        lock.release()

    (lock := threading.Lock()).acquire()
    threading.Thread(target=import_and_execute).start()
    lock.acquire()
"""


@pytest.mark.parametrize("fails_in_thread", [False, True])
def test_native_exit_hides_no_failure_after_an_import_in_a_thread(cluster, name, tmp_path, fails_in_thread):
    statement = "print(call_in_worker('fork', count_bytes, LIMITED), flush=True)"
    body = THREAD_IMPORT.format(statement=statement if fails_in_thread else "pass")
    body += f"    {'pass' if fails_in_thread else statement}; ctypes.CDLL(None)._exit(0)"
    result = run_script(cluster, create_script(body), tmp_path, name)
    assert (result.returncode, result.stdout) == (-signal.SIGSYS, "0\n"), result.stderr


def test_refusal_can_be_withdrawn_after_an_import_in_a_thread(cluster, name, tmp_path):
    body = THREAD_IMPORT.format(statement="print(count_bytes({'cache_budget': '1kB'}))")
    result = run_script(cluster, create_script(f"{body}    print(count_bytes({{}}))"), tmp_path, name)
    assert (result.returncode, result.stdout) == (0, f"0\n{FILE_BYTES}\n"), result.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K7: a refusal installs no seccomp filter")
@pytest.mark.parametrize("function_name", ["_exit", "exit"])
def test_native_exit_hides_no_refusal(cluster, name, tmp_path, function_name):
    body = "import ctypes; print(count_bytes({'cache_budget': '1kB'}), flush=True)"
    result = run_script(
        cluster, create_script(f"{body}; ctypes.CDLL(None).{function_name}(0)"), tmp_path, name
    )
    if result.stdout != "0\n":
        pytest.fail(f"the open was not refused: {result}")
    assert result.returncode != 0


def test_bypassing_the_exit_handler_without_a_failure_succeeds(cluster, name, tmp_path):
    result = run_script(cluster, create_script("count_bytes({}); os._exit(0)"), tmp_path, name)
    assert result.returncode == 0, result.stderr


def test_native_thread_that_reads_at_exit_is_not_blocked(cluster, name, tmp_path):
    """The finalizer joins the thread, as pyarrow does with those that read ahead."""
    body = """
        import _thread, pinch

        class Finalizer:
            def __del__(self):
                self.lock.acquire()

        def read_until_error(lock):
            while count_bytes({}):
                has_read.release() if has_read.locked() else None
            lock.release()

        count_bytes({})
        lock, has_read = _thread.allocate_lock(), _thread.allocate_lock()
        lock.acquire(), has_read.acquire()
        _thread.start_new_thread(read_until_error, (lock,))
        has_read.acquire()
        sys.finalizer = Finalizer()
        sys.finalizer.lock = lock
    """
    result = run_script(cluster, create_script(body), tmp_path, name)
    assert result.returncode == 0, result.stderr


def test_interrupt_ends_a_read_that_is_stalled_in_another_thread(start_script):
    process = start_script("""
        import pinch
        signal.signal(signal.SIGINT, signal.default_int_handler)
        file = pinch.open(ARGUMENTS[0], max_fetch="100kB", stall_timeout=10_000).open("data.bin")
        future = concurrent.futures.ThreadPoolExecutor().submit(file.read)
        print("submitted", flush=True)
        future.result()
    """)
    read_line_with(process.stdout, "submitted")
    read_line_with(process.stderr, "pinch limit")
    process.send_signal(signal.SIGINT)
    assert "KeyboardInterrupt" in process.communicate(timeout=TIMEOUT_SECONDS)[1]
    assert process.returncode != 0


def test_interrupt_ends_a_stalled_read_in_a_run_that_a_worker_has_started(start_script):
    process = start_script("""
        import pinch
        signal.signal(signal.SIGINT, signal.default_int_handler)
        with multiprocessing.get_context("fork").Pool(1) as pool:
            code = "import pinch; pinch.open(name, max_fetch='100kB', stall_timeout=10_000)"
            pool.apply(exec, [code, {"name": ARGUMENTS[0]}])
        future = concurrent.futures.ThreadPoolExecutor().submit(count_bytes, {})
        print("submitted", flush=True)
        future.result()
    """)
    read_line_with(process.stdout, "submitted")
    read_line_with(process.stderr, "pinch limit")
    process.send_signal(signal.SIGINT)
    assert "KeyboardInterrupt" in process.communicate(timeout=TIMEOUT_SECONDS)[1]
    assert process.returncode != 0


@pytest.mark.parametrize(
    "body, expected_outcome",
    [
        ("atexit.register(lambda: print(count_bytes({}))); count_bytes({})", (0, f"{FILE_BYTES}\n")),
        ("atexit.register(count_bytes, LIMITED); import pinch", (69, "")),
        ("atexit.register(count_bytes, LIMITED)", (69, "")),
        ("import pinch; finalizer = Finalizer(pinch.open(sys.argv[1]).open('data.bin').read)", (69, "")),
        ("import pinch; finalizer = Finalizer(pinch.open(sys.argv[1]).open('data.bin').close)", (0, "")),
        ("count_bytes({}); threading.Thread(target=read_forever, daemon=True).start()", (0, "")),
    ],
)
def test_read_during_interpreter_shutdown(cluster, name, tmp_path, body, expected_outcome):
    definitions = """
        import atexit, threading

        class Finalizer:
            def __init__(self, function):
                self.function = function
            def __del__(self):
                self.function()

        def read_forever():
            while True:
                count_bytes({})
    """
    result = run_script(cluster, create_script(f"{textwrap.dedent(definitions)}\n{body}"), tmp_path, name)
    assert (result.returncode, result.stdout) == expected_outcome, result.stderr


@pytest.mark.parametrize(
    "family, call",
    [
        ("AF_INET", "count_bytes(LIMITED)"),
        ("AF_UNIX", "count_bytes(LIMITED)"),
        ("AF_INET", "os.wait() if os.fork() else count_bytes(LIMITED)"),
    ],
)
def test_worker_of_an_unknown_task_system_returns_no_result(cluster, name, tmp_path, family, call):
    body = f"""
        import subprocess
        from multiprocessing.connection import Client, Listener
        if len(sys.argv) == 2:
            with Listener(("127.0.0.1", 0) if {family == "AF_INET"} else f"\\0{{os.getpid()}}") as listener:
                subprocess.Popen([sys.executable, *sys.argv, repr(listener.address)])
                with contextlib.suppress(EOFError):
                    print(listener.accept().recv() == 0)
        else:
            import pinch
            connection = Client(eval(sys.argv[2]))
            connection.send({call})
    """
    result = run_script(cluster, create_script(body), tmp_path, name)
    assert "True" not in result.stdout and "chunk 0 of data.bin" in result.stderr


def test_worker_starts_the_agent_without_pidfd_open(cluster, name, tmp_path):
    body = """
        def refuse_call(pid):
            raise OSError(38, "Function not implemented")

        import pinch
        os.pidfd_open = refuse_call
        print(call_in_worker("fork", count_bytes, {}), count_bytes({}))
    """
    result = run_script(cluster, create_script(body), tmp_path, name)  # The agent holds standard error.
    assert (result.returncode, result.stdout) == (0, f"{FILE_BYTES} {FILE_BYTES}\n"), result.stderr
    assert result.stderr.count("fetched") == 1


def test_other_network_namespace_is_named(cluster, name, tmp_path):
    body = """
        if len(sys.argv) == 2:
            os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "isolated"])
        count_bytes({})
    """
    outcome = Analysis(cluster, name, create_script(body), tmp_path, ["--no-mount"], [name]).finish(69)
    assert "another network namespace" in outcome.stderr and "has exited" not in outcome.stderr


def test_worker_of_a_subprocess_fails_the_script_that_owns_the_agent(cluster, name, tmp_path):
    body = """
        if "PINCH_AGENT" in os.environ:
            call_in_worker("fork", count_bytes, {})
        else:
            import pinch, subprocess
            pinch.open(sys.argv[1], **LIMITED)
            subprocess.run([sys.executable, *sys.argv])
    """
    result = run_script(cluster, create_script(body), tmp_path, name)
    assert result.returncode == 69, result.stderr


def test_refusal_is_no_failure_once_other_options_are_admitted(cluster, name, tmp_path):
    body = "print(count_bytes({'cache_budget': '1kB'}), count_bytes({'cache_budget': '8MiB'}))"
    result = run_script(cluster, create_script(body), tmp_path, name)
    assert (result.returncode, result.stdout) == (0, f"0 {FILE_BYTES}\n"), result.stderr


def test_admission_of_another_dataset_withdraws_no_refusal(cluster, name, study, tmp_path):
    body = "count_bytes({'cache_budget': '1kB'}); import pinch; pinch.open(sys.argv[2])"
    result = run_script(cluster, create_script(body), tmp_path, name, study)
    assert result.returncode == 75, result.stderr


def test_spawned_workers_that_open_on_import_do_not_end_the_run(cluster, name, tmp_path):
    code = """
        import multiprocessing, sys, pinch

        if __name__ != "__main__":
            pinch.open(sys.argv[1])
        else:
            for _ in range(2):
                worker = multiprocessing.get_context("spawn").Process()
                worker.start()
                worker.join()
    """
    result = run_script(cluster, code, tmp_path, name)
    assert (result.returncode, result.stderr.count("fetched")) == (0, 1), result.stderr


def test_exhausted_descriptors_give_zarr_no_fill_values(cluster, study, tmp_path):
    code = f"""
        import sys
        sys.path[:0] = {create_variables(2)["PYTHONPATH"].split(":")!r}
        import concurrent.futures, contextlib, os, resource, zarr

        array = zarr.open(f"pinch://{{sys.argv[1]}}/format2.zarr/chunked", mode="r")
        array[0, 0]
        with concurrent.futures.ThreadPoolExecutor() as executor:
            resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
            descriptors = []
            with contextlib.suppress(OSError):
                while True:
                    descriptors.append(os.dup(1))
            print(type(executor.submit(lambda: array[:]).exception()).__name__)
            for descriptor in descriptors:
                os.close(descriptor)
    """
    result = run_script(cluster, code, tmp_path, study)
    assert (result.returncode, result.stdout) == (69, "UnavailableError\n"), result.stderr
    assert "Too many open files" in result.stderr


def test_notebook_waits_for_data_and_cannot_swallow_a_dead_agent(cluster, name, start_script, tmp_path):
    body = f"""
        from jupyter_client.manager import KernelManager

        manager = KernelManager(transport="ipc", ip="kernel")
        os.chdir({str(tmp_path)!r})
        manager.start_kernel()
        client = manager.blocking_client()
        client.start_channels()
        client.wait_for_ready()
        for cell in (
            f"import sys; sys.argv = {{sys.argv}}; from analysis import *",
            "assert count_bytes(LIMITED) == {FILE_BYTES}",
            "kill_agent()",
            "concurrent.futures.ThreadPoolExecutor().submit(count_bytes, {{}}).result()",
        ):
            print(client.execute_interactive(cell)["content"]["status"])
        client.stop_channels()
        manager.shutdown_kernel()
    """
    process = start_script(body)
    raise_limit(read_line_with(process.stderr, "pinch limit"), cluster.environment)
    assert process.communicate(timeout=TIMEOUT_SECONDS)[0].split() == ["ok", "ok", "ok", "error"]


def test_refusal_of_a_command_outside_the_run_does_not_fail_the_script(cluster, tmp_path):
    code = """
        import subprocess, sys, pinch
        pinch.open(sys.argv[1])
        code = f"import pinch; pinch.open({sys.argv[1]!r}, cache_budget='1MB')"
        command = ["env", "-u", "PINCH_AGENT", "-u", "PINCH_VERSION", sys.executable, "-c", code]
        print(subprocess.run(command).returncode)
    """
    result = run_script(cluster, code, tmp_path, cluster.publish_files({"number": b"1"}).label)
    assert (result.returncode, result.stdout) == (0, "75\n"), result.stderr
