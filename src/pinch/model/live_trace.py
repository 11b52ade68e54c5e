"""Messages by which concurrent runs share one trace, which the run that is furthest ahead extends."""

from typing import Annotated

import msgspec

from pinch.model.protocol import MAX_TRACE_SEGMENT_BYTES, Count, Identifier, Key
from pinch.model.trace import MAX_ACCESS_COUNT

MAX_UPLOAD_SEGMENT_COUNT = 4
MAX_REPLY_SEGMENT_COUNT = 2
MIN_INTERVAL_SECONDS = 0.5


class LiveSegment(msgspec.Struct, frozen=True, array_like=True):
    index: Count
    access_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_ACCESS_COUNT)]
    data: Annotated[bytes, msgspec.Meta(max_length=MAX_TRACE_SEGMENT_BYTES)]


class LiveUpload(msgspec.Struct, frozen=True):
    command_key: Key
    program_key: Key
    segments: Annotated[list[LiveSegment], msgspec.Meta(max_length=MAX_UPLOAD_SEGMENT_COUNT)]


class LiveRequest(msgspec.Struct, frozen=True):
    upload: LiveUpload
    # The requested segment indexes, each with the number of its accesses that the run already has.
    access_counts: Annotated[dict[int, int], msgspec.Meta(max_length=MAX_REPLY_SEGMENT_COUNT)]
    is_same_command: bool  # From the last reply. It says which trace access_counts refers to.
    known_run_ids: Annotated[list[Identifier], msgspec.Meta(max_length=16)]  # Omit these runs' segments.
    agreed_count: Count = 0  # The first accesses of the program's trace that this run has made too.


class LiveReply(msgspec.Struct, frozen=True):
    segments: list[LiveSegment]
    is_same_command: bool  # Otherwise the segments are of the same program with other arguments.
    end: tuple[int, int]  # The index and access count of the last segment of the command's trace.
    delay_seconds: float  # Until the run's next request.
    agreed_count: int = 0  # The highest that a run has reported for this trace.


class LiveChange(msgspec.Struct, frozen=True):
    """An upload that a replica forwards to its peers."""

    dataset_id: Identifier
    run_id: Identifier
    upload: LiveUpload
