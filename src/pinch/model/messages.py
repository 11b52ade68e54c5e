"""Messages among publishers, administrators and nodes."""

from enum import IntEnum
from typing import Annotated, Literal

import msgspec
from blake3 import blake3

from pinch.model.digest import CHUNK_BYTES, ChunkReference
from pinch.model.manifest import PageReference
from pinch.model.names import NAME_PATTERN
from pinch.model.ownership import MAX_GROUP_COUNT, MIN_COPY_COUNT, Address, Name, Placement
from pinch.model.protocol import MAX_MESSAGE_CHARACTERS, Count, Identifier, Provenance, TraceSummary, Version
from pinch.model.studies import Outcome, Seal

MAX_BATCH_BYTES = 2 * CHUNK_BYTES
MAX_BATCH_CHUNK_COUNT = 512
MAX_REFERENCE_COUNT = 8192
MAX_KNOWN_DIGEST_COUNT = 4096  # In one InventoryRequest.
MAX_VERIFICATION_BYTES = 16 * CHUNK_BYTES
MAX_DAMAGED_PATH_COUNT = 100  # For each version and kind of damage.
MAX_REQUESTED_PATH_COUNT = 1_000_000  # Likewise, if a publisher asks for more.
LEASE_POLL_SECONDS = 2  # The longest wait of one request for the lease on a dataset's next commit.

Role = Literal["read", "publish", "admin", "node", "metrics"]
DatasetRole = Literal["read", "publish"]
GrantPattern = Annotated[
    str, msgspec.Meta(pattern=rf"^({NAME_PATTERN}\*?|\*)\Z")
]  # A name, or a prefix and "*".
NodeState = Literal["live", "reconciling", "full", "unreachable", "dead", "draining", "drained"]
DiskSpace = Literal["full", "low", "ample"]  # With "low", `Member.is_full` stays as it is.
References = Annotated[list[ChunkReference], msgspec.Meta(max_length=MAX_REFERENCE_COUNT)]


class Chunk(msgspec.Struct, frozen=True, array_like=True, gc=False):
    reference: ChunkReference
    data: memoryview


Chunks = Annotated[list[Chunk], msgspec.Meta(max_length=MAX_BATCH_CHUNK_COUNT)]


Incarnations = dict[Name, str]
"""By node name, for one dataset. A node's value changes whenever it may have lost one of those chunks."""


class ConfirmationResult(msgspec.Struct, frozen=True, array_like=True):
    missing: list[ChunkReference]
    incarnation: str  # From before the node examined the files.


class VerificationResult(msgspec.Struct, frozen=True):
    """The requested chunks of which the node has no valid copy."""

    damaged: list[ChunkReference]
    missing: list[ChunkReference]


class InventoryRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """Selects one of group_count equal ranges of digests, in one dataset or in all."""

    group_index: Count = 0
    group_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_GROUP_COUNT)] = 1
    dataset_id: Identifier | None = None
    # Pagination by the digest's first byte: the listing ends with the byte at which it reaches page_size.
    start_byte: Count = 0
    page_size: Count | None = None
    # By dataset ID, a digest of the requester's chunk names. A dataset with the same digest is not listed.
    known_digests: dict[Identifier, bytes] = {}
    compares_sizes: bool = False  # The digests cover the files' sizes too.
    dataset_range: tuple[str, str] = ("", "g")  # The half-open range of dataset IDs, for pagination.


class Inventory(msgspec.Struct, frozen=True):
    chunks: dict[Identifier, list[ChunkReference]]  # By dataset ID.
    is_reconciled: bool = False  # The node is an owner and has every committed chunk of the group.
    is_intact: bool = False  # The node has every chunk of the group that it ever acknowledged.
    # For a request that names a dataset: its damaged files, whose sizes are unknown.
    quarantined_digests: list[bytes] = []
    incarnation: str = ""  # The node's value in `Heartbeat`, from before the listing.


class Survey(msgspec.Struct, frozen=True, array_like=True):
    """An owner has found enough copies of each chunk of a group on its owners and kept_sources."""

    kept_sources: tuple[int, ...]
    incarnations: dict[int, str]  # Of the holders whose files it has counted, by member index.


class Inspection(IntEnum):
    """How a node examines its chunk files before an audit counts them."""

    NONE = 0
    STATUS = 1  # It hashes the files that have changed since they were last hashed.


class RepairStatus(msgspec.Struct, frozen=True):
    """The copying between storage nodes, for repair or for rebalancing."""

    remaining_bytes: int  # An estimate.
    bytes_per_second: int
    remaining_seconds: int | None  # None while nothing arrives.


def sum_repairs(statuses: list[RepairStatus | None]) -> RepairStatus | None:
    """The whole ends when its slowest part does. Parts that receive nothing have no estimate."""
    if not (repairs := list(filter(None, statuses))):
        return None
    return RepairStatus(
        sum(item.remaining_bytes for item in repairs),
        sum(item.bytes_per_second for item in repairs),
        max((item.remaining_seconds for item in repairs if item.remaining_seconds), default=None),
    )


class Heartbeat(msgspec.Struct, frozen=True):
    """A storage node's answer to a probe."""

    name: str
    group_count: int  # Of the node's placement, to which the group indexes refer.
    reconciled_groups: dict[int, int]  # Group index -> the node's value in `Group.owners` at the time.
    damaged_groups: list[int]  # Groups in which the node may have lost chunks that it acknowledged.
    free_bytes: int
    quarantined_chunk_count: int
    error: str
    machine_id: str = ""
    device_number: int | None = None  # Of the data directory's file system.
    task_failures: list[str] = []
    epoch: int = 0  # Of the node's placement.
    disk_space: DiskSpace = "low"
    disk_bytes: int = 0  # The size of the data directory's file system.
    capacity_bytes: int | None = None  # As the operator has stated it.
    watermark: int = 0  # The highest that a probe has stated (server/metadata/restores.py).
    is_avoided: bool = False  # A publisher's report of the node has not expired.
    incarnation: str = ""  # It changes whenever the node may have lost a chunk.
    surveys: dict[int, Survey] = {}  # By group index. They describe the groups as they are in `epoch`.
    repair: RepairStatus | None = None


class ReplicaStatus(msgspec.Struct, frozen=True):
    name: str
    address: str
    phase: str  # A StoreState phase, "unreachable", or "failed" after a disk failure.
    is_leader: bool = False
    detail: str = ""
    is_failing: bool = False  # As in StoreState.
    machine_id: str = ""
    task_failures: list[str] = []  # Of periodic tasks whose last run has failed.

    @property
    def has_quorum(self) -> bool:
        return self.phase == "serving" and not self.detail


class NodeStatus(msgspec.Struct, frozen=True):
    name: str
    address: str
    failure_domain: str
    state: NodeState
    group_count: int
    reconciled_group_count: int
    free_bytes: int | None
    quarantined_chunk_count: int
    error: str
    machine_id: str = ""
    device_number: int | None = None
    task_failures: list[str] = []


class CacheStatus(msgspec.Struct, frozen=True):
    name: Name
    address: Address
    site: Name
    size_bytes: Count
    used_bytes: Count = 0
    fingerprint: bytes = b""  # The SHA-256 of a self-signed certificate that is in use.
    is_live: bool = True


class ChunkDamage(msgspec.Struct, frozen=True):
    chunk_count: int = 0  # A chunk counts once for each use. Includes manifest pages.
    paths: list[str] = []  # Of the files: all if there are fewer than MAX_DAMAGED_PATH_COUNT.


class VersionDamage(msgspec.Struct, frozen=True):
    version: str
    lost: ChunkDamage  # No storage node that answers has a file.
    single_copy: ChunkDamage
    error: str  # Why the manifest is unreadable.

    @property
    def is_readable(self) -> bool:
        return not (self.lost.chunk_count or self.error)


class AuditReport(msgspec.Struct, frozen=True):
    """The result of comparing all manifests with the chunk files on the storage nodes."""

    started_at: float  # Unix time.
    lost_chunk_count: int
    single_copy_chunk_count: int
    damaged_versions: list[VersionDamage]  # The unreadable ones first.
    missing_third_copy_count: int = 0  # Chunks with two copies, in a cluster that keeps three.


class ReplicationStatus(msgspec.Struct, frozen=True):
    """Whether one version's chunks are on 2 nodes."""

    epoch: int
    # With a current audit, only the groups in which the dataset has a chunk with fewer than two files.
    under_replicated_group_count: int
    lost: ChunkDamage
    single_copy: ChunkDamage
    is_audit_current: bool  # The result is certain, and its audit began within `max_audit_age_ms`.
    is_audit_running: bool = False  # Such an audit has not finished yet.
    error: str = ""  # Why the manifest is unreadable.
    encoded_paths: dict[str, bytes] = {}  # Of those in `lost` and `single_copy` that are not UTF-8.
    max_path_count: int = MAX_DAMAGED_PATH_COUNT  # A list of so many paths may be incomplete.
    incarnations: Incarnations = {}  # Of all live holders, from before the audit.
    has_later_damage: bool = False  # The audit has found damage in a version with a higher number.


class SlowNode(msgspec.Struct, frozen=True):
    name: str
    probe_seconds: float  # To read 1 MiB from its disk and send it to the replica.
    median_seconds: float  # Of the other nodes.


class ClusterStatus(msgspec.Struct, frozen=True):
    is_healthy: bool
    epoch: int
    group_count: int
    under_replicated_group_count: int
    migrating_group_count: int
    metadata_replicas: list[ReplicaStatus]
    storage_nodes: list[NodeStatus]
    warnings: list[str] = []  # Weaknesses of the layout, which do not affect is_healthy.
    audit: AuditReport | None = None  # None until the replica has finished its first.
    cache_nodes: list[CacheStatus] = []
    is_audit_running: bool = False  # `audit` is older than the request permits, so is_healthy is false.
    copy_count: int = MIN_COPY_COUNT
    repair: RepairStatus | None = None
    slow_nodes: list[SlowNode] = []  # They do not affect is_healthy.


class PublishRegistration(msgspec.Struct, frozen=True):
    dataset_id: Identifier
    capability: str
    placement: Placement
    collection_epoch: int
    first_number: int  # An equal version with this number or a later one is this publish's own result.
    registered_ids: list[str] = []  # Of the requester's unfinished publishes of the dataset.


class CommitRequest(msgspec.Struct, frozen=True):
    root: PageReference
    size: Count
    file_count: Count
    epoch: Count  # Every chunk was confirmed on all of its owners in this epoch's placement.
    collection_epoch: Count
    first_number: Count
    latest_number: Count | None = None  # The version that the publisher compared with; 0 if there was none.
    nonce: Annotated[str, msgspec.Meta(max_length=32)] = ""  # The same in the retries of one publisher.
    base: Version | None = None  # It must still exist, so that no collection has deleted an inherited chunk.
    provenance: Provenance | None = None
    # The registration that this commit completes, and that then no longer excludes garbage collection.
    publish_id: Annotated[str, msgspec.Meta(max_length=32)] = ""
    message: Annotated[str, msgspec.Meta(max_length=MAX_MESSAGE_CHARACTERS)] = ""
    author: str = ""  # The replica sets it.
    seal: Seal | None = None  # The version has that batch of the study's results.
    confirmation_age_seconds: float = 0  # The publisher is unaware of what audits have found since then.
    incarnations: Incarnations = {}  # Of the nodes whose copies the confirmation and the audit have counted.


class AttemptEnd(msgspec.Struct, frozen=True):
    task_name: str
    outcome: Outcome
    commit: CommitRequest | None = None  # Describes the results of an attempt that has succeeded.
    dataset_id: str = ""  # That has the results' chunks. A study that a restore has lost gets another ID.


class CommitResult(msgspec.Struct, frozen=True):
    version: Version
    is_new: bool


def hash_versions(versions: list[Version]) -> str:
    return blake3(msgspec.msgpack.encode(versions)).hexdigest(16)


class TagRequest(msgspec.Struct, frozen=True):
    version: Annotated[str, msgspec.Meta(max_length=128)]  # A number or a tag; empty for the latest.
    force: bool  # Permits moving the tag from another version.


class Collection(msgspec.Struct, frozen=True):
    """Permits deleting, in placement.epoch only, the dataset's chunks that no manifest here references."""

    dataset_id: Identifier
    versions: list[Version]
    placement: Placement
    result_roots: list[PageReference] = []  # Of the study's pending results.


class TokenRequest(msgspec.Struct, frozen=True):
    role: Role
    dataset_names: Annotated[list[Name], msgspec.Meta(max_length=32)] | None  # None grants every dataset.
    subject: Annotated[str, msgspec.Meta(max_length=64)]
    lifetime_seconds: Annotated[int, msgspec.Meta(ge=1, le=1 << 32)] | None
    grants: Annotated[dict[GrantPattern, DatasetRole], msgspec.Meta(max_length=32)] = {}


def get_highest_role(grants: dict[str, DatasetRole]) -> DatasetRole:
    return "publish" if "publish" in grants.values() else "read"


class TraceCursor(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A position in one replica's sequence of trace changes. store_id changes when its traces are deleted."""

    store_id: str = ""
    sequence: Count = 0


class TraceChange(msgspec.Struct, frozen=True):
    dataset_id: Identifier
    summary: TraceSummary
    updated_at: float  # Unix time.
    segment_indexes: list[int]


SegmentKey = tuple[Identifier, Identifier, Count]  # The dataset ID, the run ID and the segment's index.


class TraceChanges(msgspec.Struct, frozen=True):
    cursor: TraceCursor
    changes: list[TraceChange]
