"""Messages between a reader and the agent, one for each packet of a Unix socket.

A reader sends (request ID, message). The agent answers with (request ID, reply), except to notifications.
Both must have the same PROTOCOL_VERSION. So that a mismatch can be reported, no release changes Failure,
ReportFailure, GetFailure, Done, or the position of the number in Greeting.
"""

import os

import msgspec

from pinch.common import errors
from pinch.model.digest import BLOCK_BYTES, ChunkReference
from pinch.model.names import format_size
from pinch.model.protocol import Version
from pinch.model.stalls import StallReport

NO_STREAM = 0
MAX_MESSAGE_BYTES = 2 * BLOCK_BYTES
AGENT_ADDRESS_VARIABLE = "PINCH_AGENT"
# Increase it with any change to these messages, launch.py, the shared memory or the shared agent's requests.
PROTOCOL_VERSION = 7
RELEASE_MISMATCH_MESSAGE = (
    "the analysis and its agent are different releases of Pinch: upgrade the older of the `pinch` command "
    "and the `pinch` package in the analysis's environment, so that both have the same release"
)


class Message(msgspec.Struct, tag=True, array_like=True):
    pass


class Greeting(Message):
    """The agent's first packet. It carries the descriptors of the arena and of the access logs."""

    slot_count: int
    max_request_blocks: int
    log_index: int | None
    protocol_version: int
    config_path: bytes  # The PINCH_CONFIG of the run's owner.
    is_transient: bool  # The agent is short of descriptors, so the reader disconnects after each use.
    disk_slot_count: int = 0  # The descriptors of the disk tier follow the others if readers may use it.


class OpenVersion(Message, tag=f"OpenVersion{PROTOCOL_VERSION}"):
    """With this tag, an agent cannot decode the request of a reader of another release, and fails the run."""

    reference: str
    ca_certificate: str | None = None  # If it is that of another cluster than the run's, nothing is found.
    has_unlogged_reads: bool = False  # The sender may use paths that it does not write to the path log.


class OpenedVersion(Message):
    file_id_base: int
    version: Version
    run_id: str = ""  # Of its registration.
    max_fetch_bytes: int | None = None  # The limit that is in force for this version.
    path_log: bytes = b""  # As in AgentSettings.


class ListVersions(Message):
    pass


class VersionList(Message):
    labels: list[str]  # NAME@NUMBER of each opened version.


class KeepRegistration(Message):
    """Leaves the registration in place when the run finishes. The sender ends it."""

    run_id: str


class GetPage(Message):
    file_id_base: int
    chunk: ChunkReference


class PageData(Message):
    data: bytes


class Read(Message):
    """Notifies of a hit that the access log had no room for."""

    file_id: int
    offset: int
    length: int
    stream: int
    time: float


class Demand(Read):
    """A miss. The reply means that the blocks are in the arena, where they stay until Release."""

    is_retry: bool
    is_readahead: bool = False  # It gets ReadaheadDeclinedError instead of stalling or failing the run.


class InlineRead(Message):
    """Notifies of a read of a file whose content is in the manifest, since it may be an index."""

    file_id: int
    offset: int = 0
    length: int = 0


class Release(Message):
    """Notifies that the Demand with this request ID is finished or abandoned."""


class Hint(Message):
    """Notifies of reads to come, as (file ID, offset, length)."""

    extents: list[tuple[int, int, int]]
    is_certain: bool  # The extents are the rest of a read in progress.


class PathHint(Message):
    """Like Hint, with (path, offset, length), for files whose manifest pages the reader does not have."""

    file_id_base: int
    ranges: list[tuple[bytes, int, int]]


class GetForecast(Message):
    stream: int  # With NO_STREAM, a mount asks only for memory in the page cache.
    requested_bytes: int = 0  # Of that memory, for the readahead of mappings.


class Forecast(Message):
    """The stream's predicted reads from its last one on, as (file ID, offset, length)."""

    ranges: list[tuple[int, int, int]]
    max_pushed_bytes: int  # What the budget leaves for this connection's unread pages in the page cache.


class SetLimit(Message):
    max_fetch: str


class AddReadBlocks(Message):
    """Blocks and pages of the first version that are part of `AgentSettings.earlier_read_bytes`."""

    masks: list[tuple[int, bytes]]
    page_ids: list[int]


class Interrupt(Message):
    """Notifies that the user wants the run to end, so reads that are stalled now fail."""


class GetFailure(Message):
    pass


class Finish(Message):
    exit_status: int


class Done(Message):
    pass


class RunEndedError(errors.UnavailableError):
    """The run has ended without a failure, and its agent is about to exit."""


class Failure(Message):
    error_name: str
    text: str
    is_run_end: bool = False  # Only the agent of that run sets it. To any other run, the error is a failure.

    @classmethod
    def from_error(cls, error: errors.PinchError) -> "Failure":
        error_type = errors.UnavailableError if isinstance(error, RunEndedError) else type(error)
        # Paths may hold surrogates, which MessagePack strings cannot.
        text = str(error).encode(errors="backslashreplace").decode()
        return cls(error_type.__name__, text)

    def create_error(self) -> errors.PinchError:
        if self.is_run_end:
            return RunEndedError(self.text)
        error: errors.PinchError = getattr(errors, self.error_name, errors.PinchError)(self.text)
        return error


class MissingChunk(msgspec.Struct):
    version: str
    path: str | None  # None for a manifest page.
    chunk_index: int | None
    digest: str
    nodes_tried: dict[str, str]  # Node name to the last error.


class PredictorReport(msgspec.Struct):
    prefetched_blocks: int
    used_blocks: int


class KilledProcess(msgspec.Struct):
    """A process that was left when its run ended."""

    pid: int
    name: str
    is_daemon: bool = False  # It had left the run's session.
    written_file: str | None = None  # One that it had open for writing under {data} or {results}.
    has_unknown_files: bool = False  # Its open files could not be listed.
    has_survived: bool = False  # It belongs to another user.

    def may_have_written(self) -> bool:
        return bool(self.written_file) or self.has_unknown_files or self.has_survived


class Report(msgspec.Struct):
    """The run's final record, as --report writes it."""

    version: str | None = None
    manifest_digest: str | None = None
    input_versions: dict[str, str] = {}  # The manifest digest of every version that the run has opened.
    version_bytes: int = 0
    status: str = "refused"  # Or "succeeded", "failed" (by the analysis's exit status) or "unavailable".
    exit_status: int = 0
    failure: str | None = None
    output_directory: str | None = None  # Set if the analysis wrote under the mount.
    results_directory: str | None = None  # Of {results}, unless that was a default one and stayed empty.
    killed_processes: list[KilledProcess] = []  # At most 100.
    missing_chunks: list[MissingChunk] = []
    read_count: int = 0
    miss_count: int = 0
    bytes_read: int = 0
    bytes_fetched: int = 0
    bytes_from_peers: int = 0  # The parts of bytes_fetched that other workers and caching storage nodes sent.
    bytes_from_caches: int = 0
    bytes_reused: int = 0  # From a shared agent's disk cache instead of the network.
    distinct_bytes_read: int = 0
    distinct_bytes_fetched: int = 0
    unused_prefetch_bytes: int = 0
    launch_seconds: float = 0  # From the launcher's start to the command's.
    exit_seconds: float = 0  # From the end of the command's last process to the writing of the report.
    stall_seconds: float = 0
    stalls: dict[str, StallReport] = {}  # By StallCause.
    cpu_seconds: dict[str, float] = {}  # Of Pinch's processes, by role.
    cache_budget_bytes: int = 0
    peak_cache_bytes: int = 0
    predictors: dict[str, PredictorReport] = {}
    has_unlogged_reads: bool = False  # The run is a study's task, and its path log is incomplete.
    timeline: bytes = b""  # See pinch.model.timeline.

    def mark_unavailable(self, failure: str) -> None:
        self.status = "unavailable"
        self.exit_status = errors.UnavailableError.exit_status
        self.failure = self.failure or failure

    def mark_write_failure(self, failure: str) -> None:
        self.status, self.exit_status, self.failure = "failed", os.EX_IOERR, failure

    def format_summary(self) -> str:
        if not self.cache_budget_bytes:
            return f"pinch: the run failed: {self.failure}"
        share = min(self.distinct_bytes_fetched / max(self.version_bytes, 1), 1)  # The manifest is extra.
        reused = f", {format_size(self.bytes_reused)} from the shared cache" if self.bytes_reused else ""
        summary = (
            f"pinch: {self.version}: fetched {share:.2%} of {format_size(self.version_bytes)} "
            f"({format_size(self.bytes_fetched)} transferred{reused}), read {format_size(self.bytes_read)}, "
            f"stalled {self.stall_seconds:.2f} s"
        )
        return f"pinch: the run failed: {self.failure}\n{summary}" if self.failure else summary


class Finished(Message):
    report: Report


class ReportFailure(Message):
    """Records on the run that a reader could not use data that the agent gave it."""

    failure: Failure


class KeepRun(Message):
    """Makes a script's run last until this connection has closed, even if the script exits earlier."""


class ReportScript(Message):
    """Has the agent print and record the run of a script without a launcher, and store its traces."""

    exit_status: int | None  # None if it is unknown.
    failure: Failure | None


Request = (
    OpenVersion
    | ListVersions
    | GetPage
    | Read
    | Demand
    | InlineRead
    | Release
    | Hint
    | PathHint
    | GetForecast
    | SetLimit
    | AddReadBlocks
    | KeepRegistration
    | KeepRun
    | Interrupt
    | GetFailure
    | ReportFailure
    | ReportScript
    | Finish
)
Reply = Greeting | OpenedVersion | VersionList | PageData | Forecast | Done | Failure | Finished

encode_packet = msgspec.msgpack.Encoder().encode
decode_request = msgspec.msgpack.Decoder(tuple[int, Request]).decode
decode_reply = msgspec.msgpack.Decoder(tuple[int, Reply]).decode
