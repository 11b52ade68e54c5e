"""A version's manifest pages, fetched and verified like data and held within their share of the budget."""

import asyncio
import contextlib
import functools
from bisect import bisect_left
from collections import deque
from collections.abc import Callable
from itertools import chain, pairwise

from pinch.common.errors import FormatError
from pinch.model.digest import ChunkReference
from pinch.model.manifest import (
    INLINE_PREFIX,
    MAX_PAGE_BYTES,
    Page,
    PageMissingError,
    decode_page,
)
from pinch.model.protocol import Admission
from pinch.policy.scheduler.limit import BlockSet
from pinch.worker.agent.admission import check_root_page
from pinch.worker.agent.page_cache import PageCache
from pinch.worker.agent.record import RunRecord
from pinch.worker.fetch.fetcher import Fetcher
from pinch.worker.fetch.transfer import Origin, Transfer
from pinch.worker.ipc.messages import MissingChunk

MAX_READAHEAD_PAGE_COUNT = 16
READAHEAD_SHARE_BYTES = 128 << 10  # Of the capacity, for each page of readahead.
PLAN_READAHEAD_DIVISOR = 6
RANDOM_READAHEAD_DIVISOR = 4
RECENT_REQUEST_COUNT = 8
PRELOAD_LIMIT_DIVISOR = 8  # A preload is a guess, so it gets this part of --max-fetch.
MAX_SUCCESSOR_COUNT = 1024
RETRY_SECONDS = 1
DECODED_SIZE_RATIO = 4
SUCCESSOR_BYTES = 200


class PageLoad:
    """The receiver of one page's transfer."""

    def __init__(self, store: "PageStore", chunk: ChunkReference) -> None:
        self.store = store
        self.chunk = chunk
        self.callbacks: list[Callable[[], None]] = []
        self.conditions: list[Callable[[], bool]] = []
        self._data = bytearray(min(chunk.size, MAX_PAGE_BYTES))

    def get_views(self, indexes: range) -> list[memoryview]:
        return [memoryview(self._data)]

    def complete_blocks(self, indexes: range, block_table: bytes) -> None:
        self.store.add_page(self, bytes(self._data))

    def is_awaited(self, indexes: range) -> bool:
        return any(condition() for condition in self.conditions)

    def abandon_blocks(self, indexes: range) -> None:
        asyncio.get_running_loop().call_later(RETRY_SECONDS, self.store.retry_load, self)

    def report_stall(self, errors: dict[str, str], is_final: bool) -> None:
        self.store.record.report_stall(self.store.describe_page(self.chunk, errors), is_final)


class PageStore:
    def __init__(
        self,
        admission: Admission,
        origin: Origin,
        fetcher: Fetcher,
        record: RunRecord,
        metadata_addresses: list[str],
        page_cache: PageCache,
        on_load: Callable[[], None],
        fetched_blocks: BlockSet,
        get_max_fetch_bytes: Callable[[], int],
    ) -> None:
        self._label = admission.version.label
        self.record = record
        self.capacity_bytes = page_cache.capacity_bytes
        self._root = admission.version.root.chunk
        self._root_data = admission.root_page
        check_root_page(admission)
        self._root_page: Page | None = None
        fetched_blocks.add_page(self._root)
        self._fetched_blocks = fetched_blocks
        self._get_max_fetch_bytes = get_max_fetch_bytes
        self._origin = origin
        self._fetcher = fetcher
        self._metadata_addresses = metadata_addresses
        self._on_load = on_load
        self._pages = page_cache
        self._readahead_count = 0
        self._loads: dict[ChunkReference, PageLoad] = {}
        self._recent_requests: deque[ChunkReference] = deque(maxlen=RECENT_REQUEST_COUNT)
        self._preload_bytes = {False: 0, True: 0}  # What remains, by whether the pages hold inline data.
        self._is_data_preload_due = False
        # Against a storm, guesses fetch evicted pages again only for as many bytes as were needed.
        self._refetch_allowance_bytes = 0
        self._unneeded_pages: set[ChunkReference] = set()  # Fetched by a guess, and not needed since.
        self._successors: dict[ChunkReference, ChunkReference] = {}
        self._get_root_page()

    @property
    def memory_bytes(self) -> int:
        """Of what `release_root_page` frees."""
        root_bytes = DECODED_SIZE_RATIO * self._root.size if self._root_page else 0
        return root_bytes + SUCCESSOR_BYTES * len(self._successors)

    def release_root_page(self) -> None:
        self._root_page, self._successors = None, {}

    def _get_root_page(self) -> Page:
        if self._root_page is None:
            self._root_page = decode_page(self._root_data)
            self._successors |= self._find_successors(self._root_page)
        return self._root_page

    def get_page(self, chunk: ChunkReference) -> Page:
        """For the agent's own queries. Most of its plans go through the pages in order."""
        if chunk == self._root:
            return self._get_root_page()
        if (page := self._pages.decoded_pages.get(chunk)) is not None:
            self._pages.decoded_pages.move_to_end(chunk)
            return page
        data = self._get_data(chunk, self._readahead_count // PLAN_READAHEAD_DIVISOR)
        page = self._pages.decode_page(chunk, data)
        self._add_successors(page)
        return page

    def _add_successors(self, page: Page) -> None:
        if len(self._successors) > MAX_SUCCESSOR_COUNT:
            self._successors = self._find_successors(self._get_root_page())
        self._successors |= self._find_successors(page)

    @staticmethod
    def _find_successors(parent: Page) -> dict[ChunkReference, ChunkReference]:
        """The last entries have no successor in the inline data, which a listing must not fetch."""
        return {
            child.chunk: next_child.chunk
            for (key, child), (next_key, next_child) in pairwise(
                zip(parent.keys, parent.children, strict=False)
            )
            if not key < INLINE_PREFIX <= next_key
        }

    def _read_ahead(self, chunk: ChunkReference, page_count: int) -> None:
        """Listings and loops over files go through the pages in order."""
        for _ in range(page_count):
            if chunk not in self._successors:
                return
            chunk = self._successors[chunk]
            self._prefetch_page(chunk)

    def _prefetch_page(self, chunk: ChunkReference) -> None:
        if chunk in self._pages or chunk in self._loads or not self._may_prefetch(chunk):
            return
        if self._fetched_blocks.has_page(chunk):
            if self._refetch_allowance_bytes < chunk.size:
                return
            self._refetch_allowance_bytes -= chunk.size
        self._unneeded_pages.add(chunk)
        self._get_load(chunk)

    def _record_need(self, chunk: ChunkReference) -> None:
        if chunk in self._unneeded_pages:
            self._unneeded_pages.remove(chunk)
            self._refetch_allowance_bytes += chunk.size

    def _may_prefetch(self, chunk: ChunkReference) -> bool:
        is_below_limit = self._fetched_blocks.size < self._get_max_fetch_bytes()
        return is_below_limit or not self._fetched_blocks.count_new_page_bytes(chunk)

    def _get_data(self, chunk: ChunkReference, readahead_count: int) -> bytes:
        """Return a page, or start to prefetch it and raise PageMissingError."""
        self._prefetch_page(chunk)
        self._read_ahead(chunk, readahead_count)
        if chunk not in self._pages:
            raise PageMissingError(chunk)
        return self._pages.get_page(chunk)

    def get_cached_data(self, chunk: ChunkReference) -> bytes | None:
        """Return a page only if that takes no transfer."""
        if chunk == self._root:
            return self._root_data
        return self._pages.get_page(chunk) if chunk in self._pages else None

    def get_requested_data(self, chunk: ChunkReference) -> bytes:
        """Return a page for a reader, or raise PageMissingError."""
        if chunk == self._root:
            return self._root_data
        is_sequential = chunk in map(self._successors.get, self._recent_requests)
        # Around a miss in random order, only pages that displace none are worth a guess.
        spare_count = 0 if chunk in self._pages else self._pages.free_bytes // MAX_PAGE_BYTES
        random_count = min(spare_count, self._readahead_count // RANDOM_READAHEAD_DIVISOR)
        data = self._get_data(chunk, self._readahead_count if is_sequential else random_count)
        self._record_need(chunk)
        self._recent_requests.append(chunk)
        with contextlib.suppress(FormatError):  # The reader reports it.
            self._add_successors(decode_page(data))
        return data

    def request_page(self, chunk: ChunkReference) -> None:
        """Load a page that is no guess, but that no reader waits for."""
        if self._may_prefetch(chunk):
            self._get_load(chunk)

    def describe_page(self, chunk: ChunkReference, errors: dict[str, str]) -> MissingChunk:
        return MissingChunk(self._label, None, None, chunk.digest.hex(), dict(errors))

    def call_after_load(
        self, chunk: ChunkReference, callback: Callable[[], None], is_awaited: Callable[[], bool]
    ) -> None:
        """Call `callback` after the page arrives. If it cannot while `is_awaited()`, the run fails."""
        if chunk not in self._loads:
            self._unneeded_pages.add(chunk)
        self._record_need(chunk)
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
            self._fetched_blocks.add_page(chunk)
            self._loads[chunk] = PageLoad(self, chunk)
            self._start_transfer(self._loads[chunk])
        return self._loads[chunk]

    def _start_transfer(self, load: PageLoad) -> None:
        self._fetcher.start_transfer(
            Transfer(self._origin, load.chunk, range(1), load, True, self._metadata_addresses)
        )

    def add_page(self, load: PageLoad, data: bytes) -> None:
        del self._loads[load.chunk]
        self.record.bytes_fetched += len(data)
        self._pages.add_page(load.chunk, data)
        for callback in load.callbacks:
            asyncio.get_running_loop().call_soon(callback)
        self._on_load()

    def start_prefetch(self) -> None:
        self._readahead_count = min(MAX_READAHEAD_PAGE_COUNT, self.capacity_bytes // READAHEAD_SHARE_BYTES)
        self._is_data_preload_due = True
        self._start_preload(False, self._pages.free_bytes * 3 // 4)  # Other versions may use the rest.

    def preload_inline_data(self) -> None:
        """An analysis that reads one inline file, such as a Zarr array's metadata, usually reads more."""
        if self._is_data_preload_due:
            self._is_data_preload_due = False
            self._start_preload(True, max(self._preload_bytes[False], self.capacity_bytes // 4))

    def _start_preload(self, is_data: bool, size: int) -> None:
        self._preload_bytes[is_data] = min(size, self._get_max_fetch_bytes() // PRELOAD_LIMIT_DIVISOR)
        self._preload_children(self._root, is_data)

    def _preload_children(self, parent: ChunkReference, is_data: bool) -> None:
        """Load a fixed amount from both ends: the upper directories come first, and chunk digests last."""
        if parent != self._root and parent not in self._pages:
            return
        page = self.get_page(parent)
        data_index = bisect_left(page.keys, INLINE_PREFIX)
        # The child before the first key of inline data may be an inner page that ends with such keys.
        selected = page.children[max(data_index - 1, 0) :] if is_data else page.children[:data_index]
        children = [child.chunk for child in selected]
        for chunk in dict.fromkeys(chain.from_iterable(zip(children, reversed(children), strict=True))):
            if chunk in self._pages:
                self._preload_children(chunk, is_data)
            elif chunk.size <= self._preload_bytes[is_data] and self._may_prefetch(chunk):
                self._preload_bytes[is_data] -= chunk.size
                self.call_after_load(
                    chunk, functools.partial(self._preload_children, chunk, is_data), lambda: False
                )
