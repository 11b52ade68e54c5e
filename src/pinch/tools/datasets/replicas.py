"""Has every node hash its replicas of a version's chunks. Nodes repair those that fail."""

import asyncio
import itertools
import time
from collections.abc import Callable, Iterable
from typing import Literal, NamedTuple

from pinch.common.errors import AuthorizationError, PinchError, ProtocolMismatchError, UnavailableError
from pinch.common.transport.client import MetadataClient
from pinch.common.transport.failover import ConnectionFailedError
from pinch.common.transport.tasks import capture_error, run_for_each
from pinch.model.digest import ChunkReference
from pinch.model.messages import MAX_VERIFICATION_BYTES, VerificationResult
from pinch.model.ownership import Member, Placement
from pinch.model.topology import count_machines
from pinch.server.storage.client import ChunkClient, fetch_placement, split_into_batches
from pinch.tools.datasets.fetcher import ChunkFetcher
from pinch.tools.datasets.symlinks import LinkOrigin, iterate_contained_pieces
from pinch.tools.datasets.tree import VersionTree
from pinch.tools.publisher.spool import ChunkTable, open_spool
from pinch.tools.publisher.transfer import ProgressCallback
from pinch.tools.publisher.uploader import NODE_CONCURRENCY, Buckets, create_buckets, get_bucket_group

RETRY_DELAY_SECONDS = 1

ProblemKind = Literal["damaged", "missing", "lost"]


class Problem(NamedTuple):
    kind: ProblemKind
    node: str | None  # None for a chunk that is lost on every node.
    digest: bytes
    path: bytes | None  # One file that has the chunk; None for a manifest page.
    chunk_index: int


class ReplicaReport(NamedTuple):
    replica_count: int
    replica_bytes: int
    unchecked_nodes: dict[str, str]  # Name -> the error.
    is_on_one_machine: bool


async def verify_replicas(
    metadata: MetadataClient,
    tree: VersionTree,
    root: bytes,
    is_excluded: Callable[[bytes], bool],
    record_problem: Callable[[Problem], None],
    report_progress: ProgressCallback,
) -> ReplicaReport:
    selection = LinkOrigin((await tree.resolve_file(root)).path, root)
    report_progress("reading the manifest", 0, 0)
    with open_spool() as database:
        chunks = ChunkTable(database)
        size = 0
        async for piece in iterate_contained_pieces(tree, selection, is_excluded):
            if piece.chunk is not None:
                chunks.add_chunk(piece.content, piece.size, piece.path, piece.chunk_index)
                size += piece.size
        for page in tree.loaded_pages:
            chunks.add_chunk(page.digest, page.size)
        placement = await fetch_placement(metadata)
        verification = _Verification(
            tree.fetcher,
            chunks,
            record_problem,
            lambda done_bytes: report_progress("verifying", done_bytes, placement.copy_count * size),
        )
        await verification.verify_storage_nodes(metadata, placement, tree.loaded_pages)
        await metadata.refresh_addresses()
        await verification.verify_metadata_replicas(metadata.addresses, tree.loaded_pages)
        return ReplicaReport(
            verification.replica_count,
            verification.replica_bytes,
            verification.unchecked_nodes,
            count_machines(placement.members) == 1,
        )


async def _verify_batch(
    fetcher: ChunkFetcher, address: str, batch: list[ChunkReference]
) -> VerificationResult:
    timeout_seconds = fetcher.registration.timeout_seconds
    deadline = time.monotonic() + timeout_seconds
    while True:
        node = ChunkClient(await fetcher.get_http_client(), address)
        try:
            return await node.verify_chunks(fetcher.version.dataset_id, batch, timeout_seconds)
        except UnavailableError as error:
            is_final = isinstance(error, ConnectionFailedError | ProtocolMismatchError)
            if is_final or time.monotonic() > deadline:
                raise
        await asyncio.sleep(RETRY_DELAY_SECONDS)


def _describe_holders(placement: Placement, reference: ChunkReference) -> dict[str, int | None]:
    """Return each holder's name and, for an owner, the epoch since which it has been one."""
    group = placement.get_group(reference.digest)
    return {placement.members[index].name: group.owners.get(index) for index in group.holders}


def _are_independent(members: Iterable[Member], spans_machines: bool) -> bool:
    """Return whether `members` may hold a chunk's replicas. spans_machines describes the cluster."""
    return all(
        first.failure_domain != second.failure_domain
        and not (spans_machines and first.machine_id and first.machine_id == second.machine_id)
        for first, second in itertools.combinations(members, 2)
    )


class _Verification:
    def __init__(
        self,
        fetcher: ChunkFetcher,
        chunks: ChunkTable,
        record_problem: Callable[[Problem], None],
        report_bytes: Callable[[int], None],
    ) -> None:
        self.replica_count = self.replica_bytes = 0
        self.unchecked_nodes: dict[str, str] = {}
        self._fetcher = fetcher
        self._chunks = chunks
        self._record_problem = record_problem
        self._report_bytes = report_bytes

    async def verify_storage_nodes(
        self, metadata: MetadataClient, placement: Placement, pages: set[ChunkReference]
    ) -> None:
        """Chunks move during a long verification. One that is missing is sought again if its group has."""
        buckets: Buckets = self._chunks
        while buckets:
            problems = await self._verify_buckets(placement, buckets, pages)
            previous, moved = placement, set()
            if problems:
                placement = await fetch_placement(metadata)
                moved = {
                    reference
                    for _, _, reference in problems
                    if _describe_holders(placement, reference) != _describe_holders(previous, reference)
                }
            for kind, node, reference in problems:
                if kind == "damaged" or reference not in moved:
                    self._record_problems(kind, node, [reference])
            buckets = create_buckets(moved)

    async def _verify_buckets(
        self, placement: Placement, chunks: Buckets, pages: set[ChunkReference]
    ) -> list[tuple[ProblemKind, str | None, ChunkReference]]:
        problems: list[tuple[ProblemKind, str | None, ChunkReference]] = []
        failed_indexes: dict[ChunkReference, list[int]] = {}  # Of the members without a valid replica.
        spans_machines = count_machines(placement.members) > 1

        def is_awaiting_migration(reference: ChunkReference) -> bool:
            """An owner may lack a chunk of which the other holders have enough valid replicas."""
            holders = set(placement.get_group(reference.digest).holders).difference(failed_indexes[reference])
            members = (placement.members[index] for index in holders)
            checked = [item for item in members if item.is_live and item.name not in self.unchecked_nodes]
            subsets = itertools.combinations(checked, placement.copy_count)
            return any(_are_independent(subset, spans_machines) for subset in subsets)

        async def verify_member(work: tuple[int, Iterable[ChunkReference]]) -> None:
            member = placement.members[work[0]]
            if not member.is_live:
                self.unchecked_nodes[member.name] = "the node is dead"
                return
            damaged, missing = await self._verify_node(member.name, member.address, work[1])
            for reference in damaged + missing:
                failed_indexes.setdefault(reference, []).append(work[0])
            problems.extend(("damaged", member.name, item) for item in damaged)
            problems.extend(
                ("missing", member.name, item)
                for item in missing
                if work[0] in placement.get_group(item.digest).owners
            )

        buckets: dict[int, list[int]] = {}
        for bucket in chunks:
            for index in get_bucket_group(placement, bucket).owners:
                buckets.setdefault(index, []).append(bucket)
        owned = (
            (index, (item for bucket in owned_buckets for item in chunks[bucket]))
            for index, owned_buckets in buckets.items()
        )
        await run_for_each(verify_member, owned, NODE_CONCURRENCY)
        # During a migration, a former owner may have a chunk that an owner lacks.
        suspects: dict[int, list[ChunkReference]] = {}
        for reference, indexes in failed_indexes.items():
            group = placement.get_group(reference.digest)
            for index in group.sources:
                if placement.members[index].is_live or len(indexes) == len(group.owners):
                    suspects.setdefault(index, []).append(reference)
        await run_for_each(verify_member, suspects.items(), NODE_CONCURRENCY)
        problems = [item for item in problems if item[0] == "damaged" or not is_awaiting_migration(item[2])]
        problems.extend(
            ("lost", None, reference)
            for reference, indexes in failed_indexes.items()
            if len(indexes) == len(placement.get_group(reference.digest).holders) and reference not in pages
        )
        return problems

    async def verify_metadata_replicas(self, addresses: list[str], pages: set[ChunkReference]) -> None:
        """A minority of the replicas may still be copying a page."""
        missing_from: dict[ChunkReference, list[str]] = {}

        async def verify_replica(address: str) -> None:
            damaged, missing = await self._verify_node(address, address, pages)
            self._record_problems("damaged", address, damaged)
            for page in missing:
                missing_from.setdefault(page, []).append(address)

        await run_for_each(verify_replica, addresses, len(addresses))
        for page, names in missing_from.items():
            for name in names if len(names) > len(addresses) // 2 else ():
                self._record_problems("missing", name, [page])

    async def _verify_node(
        self, name: str, address: str, references: Iterable[ChunkReference]
    ) -> tuple[list[ChunkReference], list[ChunkReference]]:
        """Return the damaged and the missing chunks."""
        damaged, missing = [], []
        for batch in split_into_batches(references, MAX_VERIFICATION_BYTES):
            result = await capture_error(_verify_batch(self._fetcher, address, batch))
            if isinstance(result, AuthorizationError):
                raise result
            if isinstance(result, PinchError):
                self.unchecked_nodes[name] = str(result)
                break
            damaged += result.damaged
            missing += result.missing
            self.replica_count += len(batch) - len(result.missing)
            self.replica_bytes += sum(item.size for item in batch) - sum(item.size for item in result.missing)
            self._report_bytes(self.replica_bytes)
        return damaged, missing

    def _record_problems(
        self, kind: ProblemKind, node: str | None, references: Iterable[ChunkReference]
    ) -> None:
        for reference in references:
            self._record_problem(Problem(kind, node, reference.digest, *self._chunks.get_location(reference)))
