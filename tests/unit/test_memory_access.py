"""Which processes lookahead may read."""

import contextlib
import os
import subprocess
import sys
import time

import pytest

from pinch.worker.ipc.memory_access import MemoryBroker, MemoryScope, create_memory_scope, request_memory
from pinch.worker.lookahead.memory import ProcessMemory
from pinch.worker.lookahead.processes import RunProcesses

MARK = "from pinch.worker.ipc.memory_access import mark_as_infrastructure as mark; mark()"


@pytest.fixture
def start_process():
    with contextlib.ExitStack() as stack:

        def start_child(code="pass", **variables):
            command = [sys.executable, "-c", f"{code}; print(flush=True); import sys; sys.stdin.read()"]
            child = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=os.environ | variables
            )
            stack.enter_context(child).stdout.readline()
            return child.pid

        yield start_child


def list_pids(processes, pid):
    return [memory.pid for memory in processes.list_memories(pid)]


def test_only_the_owners_tree_is_read(start_process):
    child, other = start_process(), start_process()
    assert list_pids(RunProcesses(create_memory_scope("launcher", os.getpid())), child) == [child]
    assert list_pids(RunProcesses(create_memory_scope("script", os.getpid())), child) == [os.getpid(), child]
    assert not list_pids(RunProcesses(create_memory_scope("script", other)), child)
    assert not list_pids(RunProcesses(MemoryScope("script", os.getpid(), 1)), child)  # A reused ID.


def test_broker_serves_only_searchable_descendants(start_process):
    scope = create_memory_scope("launcher", os.getpid())
    broker = MemoryBroker(scope)
    broker.start_thread()
    with broker.agent_end:
        os.close(request_memory(broker.agent_end, start_process()))
        for pid in (os.getpid(), start_process(MARK), start_process(PINCH_LOOKAHEAD="off"), 0):
            assert request_memory(broker.agent_end, pid) is None
            assert not list_pids(RunProcesses(scope), pid)
    broker = MemoryBroker(create_memory_scope("launcher", start_process()))
    broker.start_thread()
    with broker.agent_end:
        assert request_memory(broker.agent_end, start_process()) is None


@pytest.mark.parametrize(
    "overwrite",
    [
        "ctypes.memset(start, 0, end - start); ctypes.memmove(start, b'worker', 6)",  # setproctitle
        "ctypes.memset(start, ord(' '), end - start - 1); ctypes.memmove(start, b'worker', 6)",  # Perl
        "title = b'x' * (middle - start) + b'id=1'; ctypes.memmove(start, title, len(title))",  # No padding.
        "ctypes.memmove(middle, b'PINCH_LOOKAHEAD=***', 19)",
    ],
)
def test_process_that_has_overwritten_its_opt_out_is_not_read(overwrite):
    code = f"""if True:
        import ctypes, sys
        start, middle, _, end = map(int, open("/proc/self/stat").read().rpartition(")")[2].split()[45:49])
        {overwrite}
        print(flush=True)
        sys.stdin.read()
    """
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(
        [sys.executable, "-c", code], env={"PINCH_LOOKAHEAD": "off"} | os.environ, **options
    ) as child:
        assert child.stdout.readline()
        assert not list_pids(RunProcesses(create_memory_scope("launcher", os.getpid())), child.pid)


def test_process_that_opts_out_by_exec_during_the_open_is_not_read(monkeypatch):
    command = ["sh", "-c", "echo; read line; PINCH_LOOKAHEAD=off exec cat"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as child:
        assert child.stdout.readline()

        def open_after_exec(*arguments):
            child.stdin.write(b"\nfor cat\n")
            assert child.stdout.readline() == b"for cat\n"
            return ProcessMemory(*arguments)

        monkeypatch.setattr("pinch.worker.lookahead.processes.ProcessMemory", open_after_exec)
        assert not list_pids(RunProcesses(create_memory_scope("launcher", os.getpid())), child.pid)


def test_mount_reads_only_a_process_that_is_older_than_its_miss(start_process):
    earlier_time = time.monotonic() - 1
    server, reader = start_process(MARK), start_process()
    processes = RunProcesses(create_memory_scope("mount", os.getpid()))
    processes.add_misses([(reader, server, earlier_time), (server, server, time.monotonic())])
    assert not list_pids(processes, reader) + list_pids(processes, server)
    processes.add_misses([(reader, server, time.monotonic())])
    assert list_pids(processes, processes.get_pid(reader)) == [reader]


def test_thread_id_of_a_handle_is_not_trusted(start_process):
    handle, stranger = start_process(), start_process()
    processes = RunProcesses(create_memory_scope("mount", os.getpid()))
    processes.add_misses([(stranger, handle, time.monotonic())])
    assert processes.get_pid(stranger) == handle
    assert not list_pids(processes, stranger)
