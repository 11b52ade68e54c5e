"""The wire protocol between workers and the cluster: HTTP/1.1 with MessagePack bodies.

Every request has `Authorization: Pinch-PROTOCOL_VERSION TOKEN`. Every response has a Content-Length, and
connections stay open and accept pipelined requests. An error response has a plain text message and one of:

    400 malformed    401 token or protocol refused    403 not granted    404 absent    421 stale map epoch
    503 busy or not ready: retry here or elsewhere, after Retry-After seconds if given

Storage nodes, and metadata replicas for manifest pages; the token is a capability:

    GET /v1/chunks/DATASET_ID/DIGEST_HEX?first=BLOCK&count=BLOCKS&epoch=EPOCH[&prefetch=1]
        The chunk's whole block table, then the data of the requested blocks. A node that has the chunk
        serves it whatever the epoch. PADDING_DIGEST_HEX gives that many blocks of zeros, without a table.
        A request without prefetch=1 may overtake N such requests: its response then has `Pinch-Skip: N`.
        `Pinch-Load: PERCENT` is the node's recent utilization. It is omitted when that is 0.
        With &share=BITS&hold=MILLISECONDS, and any Offer in a Pinch-Offer header, a storage node may
        answer 307 with a Redirect (see `chunk_request`). Its holders take the same request with
        share=IS_REDIRECTED. A peer's token is the ticket, and it answers 425 until it has the blocks.
        With &replica=INDEX, a storage or cache node fetches the blocks from the chunk's read nodes, that one
        first, and answers 502 if all fail. With &size=CHUNK_BYTES too, it verifies and caches them.
    POST /v1/chunks/DATASET_ID/verify                   list[ChunkReference] -> messages.VerificationResult
        The node hashes its own copies, and repairs those that fail.

Metadata replicas; the token is the user's for admission and the capability for the rest:

    POST /v1/runs                                       AdmissionRequest -> Admission
    GET /v1/runs                                        -> list[ActiveRun], with the user's token
    POST /v1/runs/DATASET_ID/RUN_ID/renew               -> Renewal, every RENEWAL_INTERVAL_SECONDS
    DELETE /v1/runs/DATASET_ID/RUN_ID                   the run has ended
    GET /v1/caches                                      -> the live cache nodes' addresses, by site
    GET /v1/map                                         -> ClusterMap
    PUT /v1/traces/DATASET_ID/RUN_ID                    TraceUpload -> whether to continue uploading
    POST /v1/traces/DATASET_ID/RUN_ID/live              LiveRequest -> LiveReply, see live_trace.py
    GET /v1/traces/DATASET_ID/RUN_ID/SEGMENT_INDEX      -> an encoded segment, opaque to the replica
    POST /v1/traces/DATASET_ID/search                   TraceQuery -> list[TraceSummary]
"""

from typing import Annotated

import msgspec

from pinch.model.manifest import PageReference
from pinch.model.placement import ClusterMap

RENEWAL_INTERVAL_SECONDS = 300
PADDING_DIGEST_HEX = "0" * 64
MAX_TRACE_SEGMENT_BYTES = 1 << 20
MAX_COMMAND_CHARACTERS = 8192
MAX_MESSAGE_CHARACTERS = 1000
MAX_TRACE_MATCH_COUNT = 4

Identifier = Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{32}\Z")]
Key = Annotated[bytes, msgspec.Meta(max_length=16)]
Keys = Annotated[list[Key], msgspec.Meta(max_length=64)]
Label = Annotated[str, msgspec.Meta(max_length=160)]
Count = Annotated[int, msgspec.Meta(ge=0)]


class Provenance(msgspec.Struct, frozen=True):
    """The run whose output a version adds, as its publisher states it."""

    inputs: Annotated[dict[Label, Label], msgspec.Meta(max_length=64)]  # Manifest digests by NAME@NUMBER.
    command: Annotated[str, msgspec.Meta(max_length=MAX_COMMAND_CHARACTERS)]  # Quoted for a shell.


class Version(msgspec.Struct, frozen=True, omit_defaults=True):
    dataset_name: str
    dataset_id: Identifier
    number: int
    root: PageReference
    size: int  # The sum of all file sizes.
    file_count: int
    published_at: float  # Unix time.
    base_number: int | None = None  # The version that it was derived from.
    provenance: Provenance | None = None
    author: str = ""  # The user of the token that has committed it.
    message: str = ""

    @property
    def label(self) -> str:
        return f"{self.dataset_name}@{self.number}"

    @property
    def manifest_digest(self) -> str:
        return self.root.chunk.digest.hex()


class TraceQuery(msgspec.Struct, frozen=True):
    """Hashes that identify a run. Matches are ranked by these fields in this order, then newest first.

    A trace matches if its command key or program key is equal, or if it shares a file key.
    """

    command_key: Key  # The program's code and all its arguments.
    program_key: Key  # The program's name.
    argument_keys: Keys = []  # Ranked by Jaccard similarity.
    file_keys: Keys = []  # The first files read. Ranked by the number shared.


class TraceSummary(msgspec.Struct, frozen=True):
    run_id: Identifier
    query: TraceQuery
    version_number: int
    segment_count: Count
    distinct_bytes: Count  # Bytes in the distinct blocks read, including a read that --max-fetch blocked.
    is_complete: bool  # The analysis exited with status 0.
    input_key: Key = b""  # A hash of the token, machine, directory and environment. Empty if unknown.
    started_at: float = 0  # Unix time on the worker.


class TraceUpload(msgspec.Struct, frozen=True):
    """Replaces the trace's summary and, if `segment` is given, stores it as the last segment."""

    summary: TraceSummary
    segment: Annotated[bytes, msgspec.Meta(max_length=MAX_TRACE_SEGMENT_BYTES)] | None


class AdmissionRequest(msgspec.Struct, frozen=True):
    dataset_name: str
    version: str  # A number, a tag or a manifest digest; empty for the latest.
    run_id: Identifier  # Chosen by the worker, so that a retry registers one run.
    trace_query: TraceQuery | None


class Admission(msgspec.Struct, frozen=True):
    version: Version
    capability: str
    cluster_map: ClusterMap
    root_page: bytes
    traces: list[TraceSummary]  # Best match first; among equal matches, complete traces first.
    cache_addresses: dict[str, list[str]] = {}  # HOST:PORT#FINGERPRINT of live cache nodes, by site.
    is_quiet: bool = False  # Few runs are starting, so this one may spend bytes to save round trips.
    is_burst: bool = False  # Dozens are starting, as when a study starts.


class ActiveRun(msgspec.Struct, frozen=True):
    run_id: str
    version: str  # NAME@NUMBER.
    user: str
    started_at: float  # Unix time.
    silent_seconds: float  # Since its admission or its last renewal.


class Renewal(msgspec.Struct, frozen=True):
    capability: str
