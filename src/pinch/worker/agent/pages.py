"""A version's manifest pages, fetched and verified like data and held within their share of the budget."""

import asyncio
import functools
from collections import OrderedDict
from collections.abc import Callable
from itertools import chain, pairwise

from pinch.common.errors import FormatError
from pinch.model.digest import Buffer, ChunkReference, create_chunk_reference
from pinch.model.manifest import Page, PageMissingError, decode_page
from pinch.model.protocol import Admission
from pinch.worker.agent.record import RunRecord
from pinch.worker.fetch.fetcher import Fetcher
from pinch.worker.fetch.transfer import Origin, Transfer
from pinch.worker.ipc.messages import MissingChunk

DECODED_PAGE_COUNT = 8
READAHEAD_PAGE_COUNT = 2
READAHEAD_SHARE_BYTES = 512 << 10  # Of the capacity, for each page of readahead.
MAX_SUCCESSOR_COUNT = 1024
RETRY_SECONDS = 1


class PageLoad:
    """The receiver of one page's transfer."""

    def __init__(self, store: "PageStore", chunk: ChunkReference) -> None:
        self.store = store
        self.chunk = chunk
        self.callbacks: list[Callable[[], None]] = []
        self.conditions: list[Callable[[], bool]] = []

    def receive_block(self, block_index: int, block: Buffer, digest: bytes) -> None:
        self.store.add_page(self, bytes(block))

    def is_awaited(self, block_index: int) -> bool:
        return any(condition() for condition in self.conditions)

    def abandon_block(self, block_index: int) -> None:
        asyncio.get_running_loop().call_later(RETRY_SECONDS, self.store.retry_load, self)

    def report_stall(self, errors: dict[str, str], is_final: bool) -> None:
        chunk = MissingChunk(self.store.label, None, None, self.chunk.digest.hex(), dict(errors))
        self.store.record.report_stall(chunk, is_final)


class PageStore:
    def __init__(
        self,
        admission: Admission,
        origin: Origin,
        fetcher: Fetcher,
        record: RunRecord,
        metadata_addresses: list[str],
        capacity_bytes: int,
        on_load: Callable[[], None],
    ) -> None:
        self.label = admission.version.label
        self.record = record
        self.capacity_bytes = capacity_bytes
        self._root = admission.version.root.chunk
        self._root_data = admission.root_page
        if create_chunk_reference(self._root_data) != self._root:
            raise FormatError(f"the root page of {self.label} does not match the manifest digest")
        self._root_page = decode_page(self._root_data)
        self._origin = origin
        self._fetcher = fetcher
        self._metadata_addresses = metadata_addresses
        self._on_load = on_load
        self._pages: OrderedDict[ChunkReference, bytes] = OrderedDict()
        self._size = 0
        self._readahead_count = 0
        self._loads: dict[ChunkReference, PageLoad] = {}
        self._preload_bytes = capacity_bytes * 3 // 4
        self._decode_page = functools.lru_cache(DECODED_PAGE_COUNT)(self._decode_loaded_page)
        self._successors = self._find_successors(self._root_page)

    def get_page(self, chunk: ChunkReference) -> Page:
        return self._root_page if chunk == self._root else self._decode_page(chunk)

    def _decode_loaded_page(self, chunk: ChunkReference) -> Page:
        page = decode_page(self.get_data(chunk))
        if len(self._successors) > MAX_SUCCESSOR_COUNT:
            self._successors = self._find_successors(self._root_page)
        self._successors |= self._find_successors(page)
        return page

    @staticmethod
    def _find_successors(parent: Page) -> dict[ChunkReference, ChunkReference]:
        return dict(pairwise(child.chunk for child in parent.children))

    def _read_ahead(self, chunk: ChunkReference) -> None:
        """Listings and loops over files go through the pages in order."""
        for _ in range(self._readahead_count):
            if chunk not in self._successors:
                return
            chunk = self._successors[chunk]
            if chunk not in self._pages:
                self._get_load(chunk)

    def get_data(self, chunk: ChunkReference) -> bytes:
        """Return a page, or start to prefetch it and raise PageMissingError."""
        if chunk == self._root:
            return self._root_data
        if chunk not in self._pages:
            self._get_load(chunk)
            self._read_ahead(chunk)
            raise PageMissingError(chunk)
        self._pages.move_to_end(chunk)
        self._read_ahead(chunk)
        return self._pages[chunk]

    def call_after_load(
        self, chunk: ChunkReference, callback: Callable[[], None], is_awaited: Callable[[], bool]
    ) -> None:
        """Call `callback` after the page arrives. If it cannot while `is_awaited()`, the run fails."""
        load = self._get_load(chunk)
        load.callbacks.append(callback)
        load.conditions.append(is_awaited)

    def retry_load(self, load: PageLoad) -> None:
        if load.callbacks and self.record.failure is None:
            self._start_transfer(load)
        else:
            del self._loads[load.chunk]

    def _get_load(self, chunk: ChunkReference) -> PageLoad:
        if chunk not in self._loads:
            self._loads[chunk] = PageLoad(self, chunk)
            self._start_transfer(self._loads[chunk])
        return self._loads[chunk]

    def _start_transfer(self, load: PageLoad) -> None:
        self._fetcher.start_transfer(
            Transfer(self._origin, load.chunk, {0}, load, True, self._metadata_addresses)
        )

    def add_page(self, load: PageLoad, data: bytes) -> None:
        del self._loads[load.chunk]
        self.record.bytes_fetched += len(data)
        self._pages[load.chunk] = data
        self._size += len(data)
        while self._size > self.capacity_bytes and len(self._pages) > 1:
            self._size -= len(self._pages.popitem(last=False)[1])
        for callback in load.callbacks:
            asyncio.get_running_loop().call_soon(callback)
        self._on_load()

    def start_prefetch(self) -> None:
        self._readahead_count = min(READAHEAD_PAGE_COUNT, self.capacity_bytes // READAHEAD_SHARE_BYTES)
        self._preload_children(self._root)

    def _preload_children(self, parent: ChunkReference) -> None:
        """Load a fixed amount of the tree: the upper directories come first in it, and chunk digests last."""
        if parent != self._root and parent not in self._pages:
            return
        children = [child.chunk for child in self.get_page(parent).children]
        for chunk in dict.fromkeys(chain.from_iterable(zip(children, reversed(children), strict=True))):
            if chunk.size <= self._preload_bytes and chunk not in self._pages:
                self._preload_bytes -= chunk.size
                self.call_after_load(chunk, functools.partial(self._preload_children, chunk), lambda: False)
