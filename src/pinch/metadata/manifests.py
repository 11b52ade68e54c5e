"""A metadata replica's manifest pages, which it copies from storage nodes and from its peers."""

import asyncio
import contextlib
import time
from collections.abc import Sequence

from pinch.cluster.settings import Tuning
from pinch.errors import FormatError, PinchError, UnavailableError
from pinch.metadata.catalog import Catalog
from pinch.model.digest import ChunkReference
from pinch.model.manifest import MAX_PAGE_BYTES, decode_page
from pinch.model.messages import Inventory, InventoryRequest
from pinch.storage.chunk_store import ChunkStore
from pinch.storage.client import ChunkClient, group_by_owner, split_into_batches
from pinch.storage.epoch import EpochFence
from pinch.storage.replication import pull_missing_chunks
from pinch.transport.client import HttpClient
from pinch.transport.tasks import capture_error, gather_all

FETCH_TIMEOUT_SECONDS = 30
HEDGE_DELAY_SECONDS = 1
INVENTORY_TIMEOUT_SECONDS = 10
CATCH_UP_SLICE_COUNT = 16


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
        self._copies: dict[tuple[str, ChunkReference, int], asyncio.Task[PinchError | None]] = {}
        self._root_pages: dict[tuple[str, ChunkReference], bytes] = {}
        self._verified_versions: set[tuple[str, int]] = set()
        self._verified_since = time.monotonic()

    async def get_root_page(self, dataset_id: str, root: ChunkReference) -> bytes:
        if (dataset_id, root) not in self._root_pages:
            if len(self._root_pages) >= 256:
                self._root_pages.clear()
            self._root_pages[dataset_id, root] = (await self._load_pages(dataset_id, [root]))[root]
        return self._root_pages[dataset_id, root]

    async def store_manifest(self, dataset_id: str, root: ChunkReference, epoch: int) -> None:
        """Make every page durable here, after any garbage collection from before `epoch` is fenced off."""
        await self._fence.reach_epoch(epoch)
        key = (dataset_id, root, epoch)
        if key not in self._copies:
            self._copies[key] = asyncio.create_task(capture_error(self._copy_tree(dataset_id, root, set())))
            self._copies[key].add_done_callback(lambda _: self._copies.pop(key))
        if error := await asyncio.shield(self._copies[key]):
            raise error

    async def copy_peer_pages(self) -> None:
        """Copy every page of every peer that answers. Needs no quorum, so it can precede a join."""
        peers = [ChunkClient(self._http, address) for address in self._peer_addresses]
        for index in range(CATCH_UP_SLICE_COUNT):
            selection = InventoryRequest(index, CATCH_UP_SLICE_COUNT)
            results = await gather_all(
                capture_error(peer.list_chunks(selection, timeout_seconds=INVENTORY_TIMEOUT_SECONDS))
                for peer in peers
            )
            inventories = {
                peer: result
                for peer, result in zip(peers, results, strict=True)
                if isinstance(result, Inventory)
            }
            if not inventories:
                raise UnavailableError(f"no peer lists its manifest pages: {results[0]}")
            await pull_missing_chunks(self._store, inventories)
            peers = list(inventories)

    async def verify_versions(self, catalog: Catalog) -> None:
        """Copy the manifests of new versions, and verify all of them once in each scrub interval."""
        if time.monotonic() - self._verified_since > self._tuning.scrub_interval_seconds:
            self._verified_versions.clear()
            self._verified_since = time.monotonic()
        errors = []
        for dataset in await catalog.list_datasets():
            dataset_id = dataset.record.dataset_id
            visited: set[ChunkReference] = set()
            for number, record in dataset.versions.items():
                if (dataset_id, number) not in self._verified_versions:
                    await self._fence.reach_epoch(record.epoch)
                    if error := await capture_error(
                        self._copy_tree(dataset_id, record.version.root.chunk, visited)
                    ):
                        errors.append(error)
                        visited.clear()
                    else:
                        self._verified_versions.add((dataset_id, number))
        if errors:
            raise errors[0]

    async def _copy_tree(self, dataset_id: str, root: ChunkReference, visited: set[ChunkReference]) -> None:
        level = [root]
        while level:
            if any(reference.size > MAX_PAGE_BYTES for reference in level):
                raise FormatError(f"manifest {root.digest.hex()} has a page of over {MAX_PAGE_BYTES} bytes")
            visited.update(level)
            children = []
            for batch in split_into_batches(level, 2 << 20):
                for data in (await self._load_pages(dataset_id, batch)).values():
                    children += [child.chunk for child in decode_page(data).children]
                if await asyncio.to_thread(self._store.confirm_chunks, dataset_id, batch):
                    raise UnavailableError(
                        f"a page of manifest {root.digest.hex()} was deleted during the copy"
                    )
            level = [child for child in dict.fromkeys(children) if child not in visited]

    async def _load_pages(
        self, dataset_id: str, references: Sequence[ChunkReference]
    ) -> dict[ChunkReference, bytes]:
        """Return the verified pages, having stored those that were missing or damaged."""

        def read_pages() -> dict[ChunkReference, bytes]:
            chunks = (self._store.read_chunk(dataset_id, reference.digest) for reference in references)
            return {chunk.reference: bytes(chunk.data) for chunk in chunks if chunk}

        async def fetch_pages(address: str, requested: list[ChunkReference], delay_seconds: float) -> None:
            await asyncio.sleep(delay_seconds)
            if requested := [reference for reference in requested if reference not in pages]:
                with contextlib.suppress(PinchError):
                    chunks = await ChunkClient(self._http, address).fetch_chunks(dataset_id, requested)
                    chunks = [chunk for chunk in chunks if chunk.reference not in pages]
                    await asyncio.to_thread(self._store.write_chunks, dataset_id, chunks)
                    pages.update((chunk.reference, bytes(chunk.data)) for chunk in chunks)

        pages = await asyncio.to_thread(read_pages)
        missing = [reference for reference in references if reference not in pages]
        placement = self._fence.placement
        sources = [
            (placement.members[index].address, owned, 0)
            for index, owned in (group_by_owner(placement, missing) if placement.groups else {}).items()
        ]
        sources += [(address, missing, HEDGE_DELAY_SECONDS) for address in self._peer_addresses if missing]
        tasks = [asyncio.create_task(fetch_pages(*source)) for source in sources]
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
