"""Garbage collection of one dataset. journal/garbage-collection.md has the safety argument."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import partial

import numpy as np

from pinch.common.errors import PinchError, UnavailableError
from pinch.common.transport.client import MetadataClient, decode_message
from pinch.common.transport.status import StaleEpochError
from pinch.common.transport.tasks import capture_error, run_for_each
from pinch.model.digest import ChunkReference, create_chunk_reference
from pinch.model.manifest import Page
from pinch.model.messages import Collection, InventoryRequest
from pinch.server.metadata.references import (
    Prefixes,
    get_prefixes,
    iterate_chunk_items,
    merge_prefixes,
    walk_pages,
)
from pinch.server.storage.client import ChunkClient

NODE_CONCURRENCY = 32
MAX_ATTEMPT_COUNT = 20
PAGE_TIMEOUT_SECONDS = 30
INVENTORY_PAGE_SIZE = 4096
MIN_MERGE_COUNT = 1 << 16


class UnreadableManifestError(UnavailableError):
    """The live chunks of one dataset are unknown, which does not affect the other datasets."""


@dataclass
class CollectionResult:
    deleted_file_count: int = 0
    deleted_bytes: int = 0
    errors: list[str] = field(default_factory=list)  # One for each node that keeps its garbage for now.


class DigestSet:
    """Holds 8 bytes of each digest. A false positive, about one in 2^64 / len(set), only retains garbage."""

    def __init__(self) -> None:
        self._sorted: Prefixes = np.empty(0, np.uint64)
        self._pending = bytearray()

    def add_digests(self, digests: Iterable[bytes]) -> None:
        """Each item may be several concatenated digests."""
        self._pending += get_prefixes(digests).tobytes()
        if len(self._pending) // 8 > max(len(self._sorted) // 4, MIN_MERGE_COUNT):
            self._merge_pending()

    def find_absent(self, references: list[ChunkReference]) -> list[ChunkReference]:
        self._merge_pending()
        prefixes = get_prefixes(reference.digest for reference in references)
        is_absent = self._sorted.searchsorted(prefixes, "left") == self._sorted.searchsorted(
            prefixes, "right"
        )
        return [references[index] for index in np.flatnonzero(is_absent)]

    def _merge_pending(self) -> None:
        if self._pending:
            self._sorted = merge_prefixes([self._sorted, np.frombuffer(self._pending, np.uint64)])
            self._pending = bytearray()


@dataclass
class _CollectionProgress:
    """What an attempt keeps from the earlier ones, since a migration changes the epoch every few seconds.

    Both the digests of a version that was deleted meanwhile and a range that is skipped only retain garbage.
    """

    live_digests: DigestSet = field(default_factory=DigestSet)
    marked_pages: set[ChunkReference] = field(default_factory=set)
    start_bytes: dict[str, int | None] = field(default_factory=dict)  # By address. None after the last page.


async def collect_garbage(
    metadata: MetadataClient, dataset_name: str, force: bool = False
) -> CollectionResult:
    """Delete the chunks that no version references. With `force`, unfinished publishes lose theirs too."""
    result, progress = CollectionResult(), _CollectionProgress()
    errors: list[PinchError] = []
    failed_attempt_count = 0  # Since the last that made progress.
    while failed_attempt_count < MAX_ATTEMPT_COUNT:
        previous_state = (dict(progress.start_bytes), result.deleted_file_count)
        try:
            collection = await begin_collection(metadata, dataset_name, force)
        except StaleEpochError as error:  # Another copy of the request began it, in an earlier epoch.
            errors = [error]
        else:
            live_digests = await find_live_digests(metadata, collection, progress)
            errors = await sweep_nodes(metadata, collection, live_digests, result, progress.start_bytes)
        if not any(isinstance(error, StaleEpochError) for error in errors):
            break
        force = False  # A publish that registered since then keeps its chunks.
        has_progress = previous_state != (progress.start_bytes, result.deleted_file_count)
        failed_attempt_count = 0 if has_progress else failed_attempt_count + 1
    result.errors = [str(error) for error in errors]
    return result


async def begin_collection(metadata: MetadataClient, dataset_name: str, force: bool) -> Collection:
    body = await metadata.send_request(
        "POST", f"/v1/datasets/{dataset_name}/collections", query={"force": int(force)}
    )
    return decode_message(body, Collection)


async def find_live_digests(
    metadata: MetadataClient, collection: Collection, progress: _CollectionProgress | None = None
) -> DigestSet:
    """Return the digests of every live manifest's pages and chunks, or raise if a page cannot be verified."""
    progress = progress or _CollectionProgress()
    live_digests = progress.live_digests

    def mark_page(reference: ChunkReference, page: Page) -> None:
        live_digests.add_digests([reference.digest, *(content for _, content in iterate_chunk_items(page))])

    load_pages = partial(_fetch_pages, metadata, list(metadata.addresses), collection.dataset_id)
    roots = (version.root.chunk for version in collection.versions)
    progress.marked_pages |= await walk_pages(load_pages, roots, mark_page, progress.marked_pages)
    # After a restore, only the storage nodes have the pages of a study's pending results.
    addresses = [
        *metadata.addresses,
        *(item.address for item in collection.placement.members if item.is_live),
    ]
    load_pages = partial(_fetch_pages, metadata, addresses, collection.dataset_id)
    roots = (root.chunk for root in collection.result_roots)
    try:
        progress.marked_pages |= await walk_pages(load_pages, roots, mark_page, progress.marked_pages)
    except UnreadableManifestError as error:
        raise UnreadableManifestError(
            f"{error}, nor did a storage node. It belongs to a task's uncommitted result: "
            "`pinch study commit` names the task, which you can run again or discard"
        ) from None
    return live_digests


async def sweep_nodes(
    metadata: MetadataClient,
    collection: Collection,
    live_digests: DigestSet,
    result: CollectionResult,
    start_bytes: dict[str, int | None] | None = None,
) -> list[PinchError]:
    """Count the deleted files in `result`, and return the errors of the nodes that failed."""
    epoch = collection.placement.epoch
    positions = {} if start_bytes is None else start_bytes
    errors: list[PinchError] = [
        UnavailableError(f"{member.name} is dead")
        for member in collection.placement.members
        if not member.is_live
    ]

    async def sweep_page(node: ChunkClient, start_byte: int) -> int | None:
        """Return the start of the next page, if there is one."""
        selection = InventoryRequest(
            dataset_id=collection.dataset_id, start_byte=start_byte, page_size=INVENTORY_PAGE_SIZE
        )
        inventory = await node.list_chunks(selection, epoch)
        stored = inventory.chunks.get(collection.dataset_id, [])
        quarantined = [ChunkReference(digest, 1) for digest in inventory.quarantined_digests]
        garbage = live_digests.find_absent(stored + quarantined)
        await node.delete_chunks(collection.dataset_id, garbage, epoch)
        result.deleted_file_count += len(garbage)
        result.deleted_bytes += sum(reference.size for reference in garbage)
        return stored[-1].digest[0] + 1 if len(stored) >= INVENTORY_PAGE_SIZE else None

    async def sweep_node(address: str) -> None:
        try:
            while (start_byte := positions.get(address, 0)) is not None:
                positions[address] = await sweep_page(ChunkClient(metadata.http, address), start_byte)
        except PinchError as error:
            errors.append(error)

    addresses = [member.address for member in collection.placement.members if member.is_live]
    await run_for_each(sweep_node, [*addresses, *metadata.addresses], NODE_CONCURRENCY)
    return errors


async def _fetch_pages(
    metadata: MetadataClient, addresses: list[str], dataset_id: str, batch: list[ChunkReference]
) -> dict[ChunkReference, bytes]:
    """A replica that lacks a page moves to the end of `addresses`."""
    pages: dict[ChunkReference, bytes] = {}
    missing = batch
    for address in list(addresses):
        chunks = await capture_error(
            ChunkClient(metadata.http, address).fetch_chunks(dataset_id, missing, PAGE_TIMEOUT_SECONDS)
        )
        if not isinstance(chunks, PinchError):
            pages.update((create_chunk_reference(chunk.data), bytes(chunk.data)) for chunk in chunks)
        if not (missing := [reference for reference in missing if reference not in pages]):
            return {reference: pages[reference] for reference in batch}
        addresses.sort(key=address.__eq__)
    raise UnreadableManifestError(f"no metadata replica supplied the manifest page {missing[0].digest.hex()}")
