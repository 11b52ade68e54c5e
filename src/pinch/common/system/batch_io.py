"""Reads or writes many ranges of a file with two system calls, through Linux's native asynchronous I/O.

With direct I/O the disk serves the ranges concurrently. The calling thread waits for the interpreter lock
twice for a batch, instead of once for each range (journal/small-transfers.md).
"""

import contextlib
import ctypes
import functools
import os
import struct
from array import array

from pinch.common.system.linux import call_libc
from pinch.common.system.threads import try_start_thread

MAX_OPERATION_COUNT = 64
# io_setup, io_destroy, io_submit and io_getevents.
SYSTEM_CALLS = {"x86_64": (206, 207, 209, 208), "aarch64": (0, 1, 2, 4)}
# `struct iocb` on a little-endian machine: data, opcode, descriptor, address, count and offset.
CONTROL_BLOCK = struct.Struct("<Q8xH2xIQQq16x")
COMMAND_PREADV, COMMAND_PWRITEV = 7, 8
IOVEC_BYTES = 16
EVENT_WORD_COUNT = 4  # `struct io_event`: data, control block, result, second result.

Operation = tuple[list[memoryview], int]  # Writable buffers, and their offset in the file.


class BatchIO:
    """Each concurrent transfer has its own context."""

    def __init__(self) -> None:
        self._idle_contexts: list[ctypes.c_ulong] = []
        self._system_calls = SYSTEM_CALLS.get(os.uname().machine)

    def release_contexts(self) -> None:
        """Start to destroy the idle contexts. That takes 50 to 100 ms, for which an exit would wait."""
        with contextlib.suppress(IndexError):
            while system_calls := self._system_calls:
                context = self._idle_contexts.pop()
                try_start_thread(functools.partial(call_libc, "syscall", system_calls[1], context))

    def transfer(self, descriptor: int, operations: list[Operation], is_write: bool) -> list[bool]:
        """Execute the first of `operations`, and return whether each transferred all of its bytes.

        The result is empty if the kernel or a sandbox refuses asynchronous I/O.
        """
        if self._system_calls is None:
            return []
        setup, destroy, submit, get_events = self._system_calls
        operations = operations[:MAX_OPERATION_COUNT]
        vectors, blocks = array("Q"), array("B")
        for views, _ in operations:
            for view in views:
                vectors.extend((ctypes.addressof(ctypes.c_char.from_buffer(view)), len(view)))
        address, command = vectors.buffer_info()[0], COMMAND_PWRITEV if is_write else COMMAND_PREADV
        for index, (views, offset) in enumerate(operations):
            blocks.frombytes(CONTROL_BLOCK.pack(index, command, descriptor, address, len(views), offset))
            address += IOVEC_BYTES * len(views)
        address = blocks.buffer_info()[0]
        pointers = array("Q", range(address, address + len(blocks), CONTROL_BLOCK.size))
        context = ctypes.c_ulong()
        with contextlib.suppress(IndexError):
            context = self._idle_contexts.pop()
        try:
            if not context.value:
                call_libc("syscall", setup, MAX_OPERATION_COUNT, ctypes.byref(context))
            count = call_libc("syscall", submit, context, ctypes.c_long(len(pointers)), point_to(pointers))
        except OSError:
            self._system_calls = None
            return []
        results, events = [False] * count, array("q", [0]) * (EVENT_WORD_COUNT * count)
        while count:
            size = ctypes.c_long(count)
            try:
                ended_count = call_libc("syscall", get_events, context, size, size, point_to(events), None)
            except InterruptedError:
                continue
            except OSError:  # No operation may outlive this call, and io_destroy waits for them.
                self._system_calls = None
                call_libc("syscall", destroy, context)
                return results
            count -= ended_count
            for start in range(0, EVENT_WORD_COUNT * ended_count, EVENT_WORD_COUNT):
                results[events[start]] = events[start + 2] == sum(map(len, operations[events[start]][0]))
        self._idle_contexts.append(context)
        return results


def point_to(words: "array[int]") -> ctypes.c_void_p:
    return ctypes.c_void_p(words.buffer_info()[0])
