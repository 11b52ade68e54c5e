"""A fetch process: it receives ranges into the slots that the agent names.

It decides nothing and publishes no slot. It ends with its standard input, the connection to the agent.
"""

import asyncio
import contextlib
import functools
import gc
import os
import signal
import socket
import time
import traceback
from collections.abc import Callable, Coroutine
from typing import Any

import uvloop

from pinch.common.system.linux import set_parent_death_signal
from pinch.common.system.notices import print_notice
from pinch.common.system.threads import reduce_thread_address_space
from pinch.common.transport.sources import SourcePool
from pinch.common.transport.tls import create_client_context
from pinch.worker.fetch import jobs
from pinch.worker.fetch.padding import prepare_connection
from pinch.worker.fetch.response import Destination
from pinch.worker.ipc.slot_memory import SlotMemory

Reply = Callable[[jobs.Result], None]


class JobRunner:
    _sources: SourcePool  # These two come from the Setup.
    _memory: SlotMemory

    def __init__(self, connection: socket.socket) -> None:
        self._stream = jobs.MessageStream(connection, jobs.Job, self._start_job, lambda: os._exit(0))
        self._destinations: dict[int, Destination] = {}
        self._tasks: set[asyncio.Task[jobs.Result]] = set()

    def _start_job(self, job_id: int, job: jobs.Job) -> None:
        reply = functools.partial(self._stream.send, job_id)
        match job:
            case jobs.RangeJob():
                self._request_range(job, reply)
            case jobs.Poll():
                for destination_id in job.ended_destination_ids:
                    del self._destinations[destination_id]
                # A socket that is ready in this iteration is not silent.
                asyncio.get_running_loop().call_soon(self._send_status, reply)
            case jobs.Cancel():
                self._destinations[job.destination_id].cancel(lambda: reply(jobs.Done()))
            case jobs.Connect():
                self._start_task(self._connect(job), reply)
            case jobs.Disconnect():
                if connection := self._sources.get_source(job.address, job.fingerprint).connection:
                    connection.close(job.reason)
                reply(jobs.Done())
            case jobs.Setup():
                self._sources = SourcePool(create_client_context(job.ca_certificate))
                self._memory = SlotMemory(job.memory_descriptor, job.slot_count)
                reply(jobs.Done())

    def _request_range(self, job: jobs.RangeJob, reply: Reply) -> None:
        if job.destination_id not in self._destinations:
            indexes = range(job.request.first_block, job.request.first_block + len(job.slots))
            self._destinations[job.destination_id] = Destination(
                job.chunk, indexes, self._memory.get_views(job.slots)
            )
        connection = self._sources.get_connection(self._sources.get_source(job.address, job.fingerprint))
        destination = self._destinations[job.destination_id]
        destination.send_request(connection, job.request, job.token, job.headers, reply)
        self._memory.prepare_slots(job.slots)  # During the round trip.

    async def _connect(self, job: jobs.Connect) -> jobs.Done:
        connection = self._sources.get_connection(self._sources.get_source(job.address, job.fingerprint))
        if job.padding_authority is not None:
            return jobs.Done(await prepare_connection(connection, job.padding_authority))
        await connection.wait_until_settled()
        return jobs.Done()

    def _send_status(self, reply: Reply) -> None:
        silences = [
            (source.address, source.fingerprint, seconds, connection.last_data_time)
            for source, connection, seconds in self._sources.list_silences()
        ]
        reply(jobs.Status(time.process_time(), silences))

    def _start_task(self, coroutine: Coroutine[None, None, jobs.Result], reply: Reply) -> None:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.remove)
        task.add_done_callback(lambda task: reply(task.result()))


def exit_on_exception(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """The agent repeats the jobs of a process that has exited."""
    if (error := context.get("exception")) is not None:
        print_notice(f"a fetch process failed: {''.join(traceback.format_exception(error))}")
        os._exit(os.EX_SOFTWARE)


def serve_agent() -> None:
    # A paused process would miss the end of its input, and keep the cache allocated.
    with contextlib.suppress(OSError):
        set_parent_death_signal(signal.SIGKILL)
    reduce_thread_address_space()
    gc.freeze()
    gc.set_threshold(20_000)
    loop = uvloop.new_event_loop()
    loop.set_exception_handler(exit_on_exception)
    loop.call_soon(JobRunner, socket.socket(fileno=0))
    loop.run_forever()
