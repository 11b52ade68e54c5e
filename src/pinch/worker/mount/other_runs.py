"""Detects other runs that use a run's mount."""

import os
import time
from collections.abc import Callable

from pinch.common.errors import PinchError, UnavailableError
from pinch.common.system.procfs import iterate_ancestor_pids
from pinch.worker.ipc.channel import Channel
from pinch.worker.ipc.messages import Done, Failure, ReportFailure
from pinch.worker.mount.descendants import read_agent_addresses

CACHE_SECONDS = 1  # Thread IDs are reused.


class OtherRuns:
    """Their exit status would not report a failed read of this mount, its version, or its writes.

    Their reads are still served, since they may be workers that compute this run's result.
    """

    def __init__(
        self,
        directory: str,
        launcher_pid: int,
        agent_address: str,
        enclosing_address: str,
        pass_lead: Callable[[], None],
    ) -> None:
        self._directory = directory
        self._launcher_pid = launcher_pid
        self._agent_address = agent_address
        self._enclosing_address = enclosing_address  # This run's failure fails that run.
        self._pass_lead = pass_lead
        self._results: dict[int, bool] = {}
        self._expiry_time = 0.0

    def has_launcher(self) -> bool:
        return os.getppid() == self._launcher_pid

    def is_descendant(self, thread_id: int) -> bool:
        return self.has_launcher() and self._launcher_pid in iterate_ancestor_pids(thread_id)

    def fail_run_of_thread(self, thread_id: int) -> bool:
        """Return False, and do nothing, unless the thread belongs to another run that has not ended."""
        if time.monotonic() > self._expiry_time:
            self._results, self._expiry_time = {}, time.monotonic() + CACHE_SECONDS
        if (result := self._results.get(thread_id)) is None:
            result = not self.is_descendant(thread_id) and self._report_failure(thread_id)
            self._results[thread_id] = result
        return result

    def _report_failure(self, thread_id: int) -> bool:
        self._pass_lead()  # Reading `environ` can wait for a page fault on this mount.
        addresses = read_agent_addresses(thread_id)
        if not addresses or self._agent_address in addresses or addresses[-1] == self._enclosing_address:
            return False
        error = UnavailableError(
            f"the analysis used a file under {self._directory}, the mount of another run, whose failures "
            "this run cannot detect. Read under $PINCH_DATA, or start this run after the other has ended"
        )
        try:
            channel = Channel(addresses[-1])
            channel.close_descriptors()
            channel.call(ReportFailure(Failure.from_error(error)), Done)
        except PinchError:  # Its run has ended.
            return False
        return True
