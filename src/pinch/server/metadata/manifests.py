"""A metadata replica's manifest pages, which it copies from storage nodes and from its peers."""

import asyncio
import contextlib
import errno
import math
import time
from collections import deque
from collections.abc import Sequence
from operator import attrgetter

from pinch.common.errors import FormatError, PinchError, UnavailableError
from pinch.common.transport.client import HttpClient
from pinch.common.transport.tasks import capture_error, gather_all, run_for_each, wait_for_event
from pinch.model.digest import ChunkReference
from pinch.model.manifest import MAX_LEVEL, MAX_PAGE_BYTES, decode_page
from pinch.model.messages import CommitRequest, Inventory, InventoryRequest
from pinch.server.metadata.catalog import Catalog
from pinch.server.metadata.client import list_reachable_replicas
from pinch.server.node.settings import Tuning
from pinch.server.storage.chunk_store import ChunkStore
from pinch.server.storage.client import ChunkClient, split_into_batches
from pinch.server.storage.epoch import EpochFence
from pinch.server.storage.replication import pull_missing_chunks

FETCH_TIMEOUT_SECONDS = 30
HEDGE_DELAY_SECONDS = 1
INVENTORY_TIMEOUT_SECONDS = 10
CATCH_UP_SLICE_COUNT = 16
CATCH_UP_ATTEMPT_COUNT = 3
COPY_CONCURRENCY = 4
COPY_BATCH_BYTES = 2 << 20
COPY_RETENTION_SECONDS = 60
MIN_REPAIR_INTERVAL_SECONDS = 60
MAX_COPIED_ROOT_COUNT = 16


class ManifestStore:
    def __init__(
        self,
        store: ChunkStore,
        fence: EpochFence,
        http: HttpClient,
        peer_addresses: list[str],
        tuning: Tuning,
    ) -> None:
        self._store = store
        self._fence = fence
        self._http = http
        self._peer_addresses = peer_addresses
        self._tuning = tuning
        self._copies: dict[tuple[str, ChunkReference, int, str], asyncio.Task[PinchError | None]] = {}
        self._root_pages: dict[tuple[str, ChunkReference], bytes] = {}
        self._verified_versions: set[tuple[str, int]] = set()
        # By dataset ID, the collection epoch and root of the latest commit requests that were copied here.
        self._copied_roots: dict[str, deque[tuple[int, ChunkReference]]] = {}
        self._verified_since = time.monotonic()
        self._needs_repair = False
        self._next_repair_time = 0.0
        store.on_quarantine = store.on_missing = self._schedule_repair

    def _schedule_repair(self, digest: bytes) -> None:
        self._needs_repair = True

    async def get_root_page(self, dataset_id: str, root: ChunkReference) -> bytes:
        if (dataset_id, root) not in self._root_pages:
            if len(self._root_pages) >= 256:
                self._root_pages.clear()
            self._root_pages[dataset_id, root] = (await self.load_pages(dataset_id, [root]))[root]
        return self._root_pages[dataset_id, root]

    async def store_manifest(self, dataset_id: str, commit: CommitRequest) -> None:
        """Make every page durable here, after fencing off the last garbage collection.

        A publisher's recent copy is not repeated, so it retries quickly after a race with an epoch change.
        """
        await self._fence.reach_epoch(commit.epoch)
        key = (dataset_id, commit.root.chunk, commit.collection_epoch, commit.nonce)

        async def copy_manifest() -> PinchError | None:
            retention_seconds = 0
            try:
                error = await capture_error(self._copy_commit(dataset_id, commit))
                retention_seconds = 0 if error else COPY_RETENTION_SECONDS
                return error
            finally:
                asyncio.get_running_loop().call_later(retention_seconds, self._copies.pop, key)

        if key not in self._copies:
            self._copies[key] = asyncio.create_task(copy_manifest())
        if error := await asyncio.shield(self._copies[key]):
            raise error

    async def copy_peer_pages(self) -> None:
        """Copy every page of each peer that works, at least one. Needs no quorum, so it can precede a join.

        A peer that is silent or has lost its disk counts as dead. `verify_versions` fetches any page that
        only such a peer has from the storage nodes.
        """
        addresses = await list_reachable_replicas(self._http, self._peer_addresses) or self._peer_addresses
        peers = [ChunkClient(self._http, address) for address in addresses]
        for index in range(CATCH_UP_SLICE_COUNT):
            selection = InventoryRequest(index, CATCH_UP_SLICE_COUNT)
            inventories = await gather_all(capture_error(_list_pages(peer, selection)) for peer in peers)
            errors = {
                peer: await self._copy_inventory(peer, selection, inventory)
                for peer, inventory in zip(peers, inventories, strict=True)
            }
            peers = [peer for peer, error in errors.items() if error is None]
            if errors and not peers:
                reasons = "; ".join(map(str, errors.values()))
                raise UnavailableError(f"cannot copy manifest pages from a peer: {reasons}")

    async def _copy_inventory(
        self, peer: ChunkClient, selection: InventoryRequest, inventory: Inventory | PinchError
    ) -> PinchError | None:
        """Return the error, if peer cannot list its pages or repeatedly fails to send them."""
        for attempt_index in range(CATCH_UP_ATTEMPT_COUNT):
            if attempt_index:  # Garbage collection may have deleted a listed page.
                inventory = await capture_error(_list_pages(peer, selection))
            if isinstance(inventory, PinchError):
                return inventory
            if not (error := await capture_error(pull_missing_chunks(self._store, {peer: inventory}))):
                break
        return error

    async def verify_versions(self, catalog: Catalog) -> None:
        """Copy the manifests of new versions, and verify all after damage and in each scrub interval."""
        now = time.monotonic()
        is_repair_due = self._needs_repair and now >= self._next_repair_time
        if is_repair_due or now - self._verified_since > self._tuning.scrub_interval_seconds:
            self._verified_versions.clear()
            self._copied_roots.clear()
            self._verified_since = now
            self._needs_repair = False
            self._next_repair_time = now + MIN_REPAIR_INTERVAL_SECONDS
        errors = []
        for dataset in await catalog.list_datasets():
            dataset_id = dataset.record.dataset_id
            visited: set[ChunkReference] = set()
            for number, record in dataset.versions.items():
                if (dataset_id, number) not in self._verified_versions:
                    await self._fence.reach_epoch(record.epoch)
                    base = dataset.versions.get(record.version.base_number or 0)
                    is_verified = base and (dataset_id, base.version.number) in self._verified_versions
                    stored_root = base.version.root.chunk if base and is_verified else None
                    if error := await capture_error(
                        self._copy_tree(dataset_id, record.version.root.chunk, visited, stored_root)
                    ):
                        errors.append(error)
                        visited.clear()
                    else:
                        self._verified_versions.add((dataset_id, number))
        if errors:
            raise errors[0]

    async def _copy_commit(self, dataset_id: str, commit: CommitRequest) -> None:
        """The commit fails if its base is deleted, so a base that was stored here is still complete."""
        copied_roots = self._copied_roots.setdefault(dataset_id, deque(maxlen=MAX_COPIED_ROOT_COUNT))
        stored_root = None
        if (base := commit.base) and not self._needs_repair:
            is_verified = (dataset_id, base.number) in self._verified_versions
            if is_verified or (commit.collection_epoch, base.root.chunk) in copied_roots:
                stored_root = base.root.chunk
        await self._copy_tree(dataset_id, commit.root.chunk, set(), stored_root, MAX_LEVEL)
        copied_roots.append((commit.collection_epoch, commit.root.chunk))

    async def _list_pages(self, dataset_id: str, root: ChunkReference) -> set[ChunkReference]:
        """Return a manifest's pages, having read the inner ones and one leaf: about 1 in 300."""
        pages, level = {root}, [root]
        while level:
            children = []
            for batch in (level[:1], *split_into_batches(level[1:], COPY_BATCH_BYTES)):
                for data in (await self.load_pages(dataset_id, batch)).values():
                    children += [child.chunk for child in decode_page(data).children]
                    await asyncio.sleep(0)
                if not children:
                    break
            level = list(set(children) - pages)
            pages.update(level)
        return pages

    async def _copy_tree(
        self,
        dataset_id: str,
        root: ChunkReference,
        visited: set[ChunkReference],
        stored_root: ChunkReference | None,
        max_level_count: float = math.inf,
    ) -> None:
        """Skip the subtrees in `visited`, and those of the complete manifest at stored_root."""
        if stored_root and stored_root not in visited:
            visited |= await self._list_pages(dataset_id, stored_root)
        level = {root}
        children: set[ChunkReference] = set()

        async def copy_pages(batch: list[ChunkReference]) -> None:
            for data in (await self.load_pages(dataset_id, batch, is_direct=True)).values():
                children.update(child.chunk for child in decode_page(data).children)
                await asyncio.sleep(0)  # Decoding a whole batch would delay admissions.
            if await asyncio.to_thread(self._store.confirm_chunks, dataset_id, batch):
                raise UnavailableError(f"a page of manifest {root.digest.hex()} was deleted during the copy")

        level_count = 0
        while level:
            if (level_count := level_count + 1) > max_level_count:
                raise FormatError(f"manifest {root.digest.hex()} has more than {max_level_count} levels")
            if any(reference.size > MAX_PAGE_BYTES for reference in level):
                raise FormatError(f"manifest {root.digest.hex()} has a page of over {MAX_PAGE_BYTES} bytes")
            visited |= level
            # In digest order, a batch has few owners and few directories.
            await run_for_each(
                copy_pages,
                split_into_batches(sorted(level, key=attrgetter("digest")), COPY_BATCH_BYTES),
                COPY_CONCURRENCY,
            )
            level = children - visited
            children.clear()

    async def load_pages(
        self, dataset_id: str, references: Sequence[ChunkReference], is_direct: bool = False
    ) -> dict[ChunkReference, bytes]:
        """Return the verified pages, having stored those that were missing or damaged.

        Unless is_direct, with which the caller requires them on the disk, a full disk is no error.
        """

        def read_pages() -> dict[ChunkReference, bytes]:
            chunks = (self._store.read_chunk(dataset_id, item.digest, is_direct) for item in references)
            return {chunk.reference: bytes(chunk.data) for chunk in chunks if chunk}

        async def fetch_pages(address: str, requested: list[ChunkReference], delay_seconds: float) -> None:
            await wait_for_event(has_failure, delay_seconds)
            if requested := [reference for reference in requested if reference not in pages]:
                with contextlib.suppress(PinchError):
                    chunks = await ChunkClient(self._http, address).fetch_chunks(dataset_id, requested)
                    chunks = [chunk for chunk in chunks if chunk.reference not in pages]
                    try:
                        await asyncio.to_thread(self._store.write_chunks, dataset_id, chunks)
                    except OSError as error:
                        if is_direct or error.errno not in (errno.ENOSPC, errno.EDQUOT):
                            raise
                    pages.update((chunk.reference, bytes(chunk.data)) for chunk in chunks)
                if not pages.keys() >= set(requested):
                    has_failure.set()

        pages = await asyncio.to_thread(read_pages)
        missing = [reference for reference in references if reference not in pages]
        has_failure = asyncio.Event()
        placement = self._fence.placement
        # (address, delay) -> pages. Each later source is asked only if the earlier ones fail or are slow.
        sources: dict[tuple[str, float], list[ChunkReference]] = {}
        for reference in missing:
            nodes = placement.cluster_map.get_read_nodes(reference.digest) if placement.groups else []
            for rank, address in enumerate([*(node.address for node in nodes), *self._peer_addresses]):
                sources.setdefault((address, rank * HEDGE_DELAY_SECONDS), []).append(reference)
        tasks = [
            asyncio.create_task(fetch_pages(address, requested, delay))
            for (address, delay), requested in sources.items()
        ]
        try:
            with contextlib.suppress(TimeoutError):
                for task in asyncio.as_completed(tasks, timeout=FETCH_TIMEOUT_SECONDS):
                    await task
                    if pages.keys() >= set(missing):
                        break
        finally:
            for pending_task in tasks:
                pending_task.cancel()
        for reference in missing:
            if reference not in pages:
                raise UnavailableError(f"no node supplied the manifest page {reference.digest.hex()}")
        return pages


async def _list_pages(peer: ChunkClient, selection: InventoryRequest) -> Inventory:
    return await peer.list_chunks(selection, timeout_seconds=INVENTORY_TIMEOUT_SECONDS)
