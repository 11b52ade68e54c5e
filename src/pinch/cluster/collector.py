"""Garbage collection of one dataset. journal/garbage-collection.md has the safety argument."""

from typing import NamedTuple

from pinch.errors import PinchError, UnavailableError
from pinch.model.digest import DIGEST_BYTES, ChunkReference, create_chunk_reference
from pinch.model.manifest import MAX_INLINE_BYTES, SEGMENT_PREFIX, decode_page
from pinch.model.messages import Collection, InventoryRequest
from pinch.storage.client import ChunkClient, split_into_batches
from pinch.transport.client import MetadataClient, decode_message
from pinch.transport.status import StaleEpochError
from pinch.transport.tasks import capture_error, run_for_each

NODE_CONCURRENCY = 16
MAX_ATTEMPT_COUNT = 20
PAGE_TIMEOUT_SECONDS = 30


class CollectionResult(NamedTuple):
    deleted_file_count: int
    deleted_bytes: int
    errors: list[str]  # One for each node that keeps its garbage until the next collection.


async def collect_garbage(
    metadata: MetadataClient, dataset_name: str, force: bool = False
) -> CollectionResult:
    """Delete the chunks that no version references. With `force`, unfinished publishes lose theirs too."""
    deleted: list[int] = []
    for _ in range(MAX_ATTEMPT_COUNT):
        collection = await begin_collection(metadata, dataset_name, force)
        live_digests = await find_live_digests(metadata, collection)
        errors = await sweep_nodes(metadata, collection, live_digests, deleted)
        if not any(isinstance(error, StaleEpochError) for error in errors):
            break
        force = False  # A publish that registered since then keeps its chunks.
    return CollectionResult(len(deleted), sum(deleted), [str(error) for error in errors])


async def begin_collection(metadata: MetadataClient, dataset_name: str, force: bool) -> Collection:
    body = await metadata.send_request(
        "POST", f"/v1/datasets/{dataset_name}/collections", query={"force": int(force)}
    )
    return decode_message(body, Collection)


async def find_live_digests(metadata: MetadataClient, collection: Collection) -> set[bytes]:
    """Return the digests of every version's pages and chunks, or raise if any page cannot be verified."""
    level = {version.root.chunk for version in collection.versions}
    visited: set[ChunkReference] = set()  # Apart from live_digests, since a file's data may equal a page.
    live_digests: set[bytes] = set()
    addresses = list(metadata.addresses)
    while level:
        visited |= level
        children: set[ChunkReference] = set()
        for batch in split_into_batches(level):
            for data in await _fetch_pages(metadata, addresses, collection.dataset_id, batch):
                page = decode_page(data)
                children.update(child.chunk for child in page.children)
                for key, entry in zip(page.keys, page.entries, strict=False):
                    if entry.size > MAX_INLINE_BYTES or key.startswith(SEGMENT_PREFIX):
                        starts = range(0, len(entry.content), DIGEST_BYTES)
                        live_digests.update(entry.content[start : start + DIGEST_BYTES] for start in starts)
        level = children - visited
    return live_digests | {page.digest for page in visited}


async def sweep_nodes(
    metadata: MetadataClient, collection: Collection, live_digests: set[bytes], deleted: list[int]
) -> list[PinchError]:
    """Append the size of each deleted file to `deleted`, and return the errors of the nodes that failed."""
    epoch = collection.placement.epoch
    errors: list[PinchError] = [
        UnavailableError(f"{member.name} is dead")
        for member in collection.placement.members
        if not member.is_live
    ]

    async def sweep_node(address: str) -> None:
        node = ChunkClient(metadata.http, address)
        try:
            inventory = await node.list_chunks(InventoryRequest(dataset_id=collection.dataset_id), epoch)
            stored = inventory.chunks.get(collection.dataset_id, [])
            stored += [ChunkReference(digest, 1) for digest in inventory.quarantined_digests]
            garbage = [item for item in stored if item.digest not in live_digests]
            await node.delete_chunks(collection.dataset_id, garbage, epoch)
            deleted.extend(reference.size for reference in garbage)
        except PinchError as error:
            errors.append(error)

    addresses = [member.address for member in collection.placement.members if member.is_live]
    await run_for_each(sweep_node, [*addresses, *metadata.addresses], NODE_CONCURRENCY)
    return errors


async def _fetch_pages(
    metadata: MetadataClient, addresses: list[str], dataset_id: str, batch: list[ChunkReference]
) -> list[bytes]:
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
            return [pages[reference] for reference in batch]
        addresses.sort(key=address.__eq__)
    raise UnavailableError(f"no metadata replica supplied the manifest page {missing[0].digest.hex()}")
