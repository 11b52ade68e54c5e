"""The manifest pages that an agent holds, of all the versions that its run has opened."""

from collections import OrderedDict

from pinch.model.digest import ChunkReference
from pinch.model.manifest import Page, decode_page, is_inline_data_page

DECODED_PAGE_COUNT = 8


class PageCache:
    """Inline data displaces other pages from at most half of it, since every read needs its entry first."""

    def __init__(self, capacity_bytes: int) -> None:
        self.free_bytes = self.capacity_bytes = capacity_bytes
        self._data_bytes = 0
        self._data_pages: OrderedDict[ChunkReference, bytes] = OrderedDict()
        self._other_pages: OrderedDict[ChunkReference, bytes] = OrderedDict()
        self.decoded_pages: OrderedDict[ChunkReference, Page] = OrderedDict()

    def __contains__(self, chunk: ChunkReference) -> bool:
        return chunk in self._other_pages or chunk in self._data_pages

    def get_page(self, chunk: ChunkReference) -> bytes:
        pages = self._data_pages if chunk in self._data_pages else self._other_pages
        pages.move_to_end(chunk)
        return pages[chunk]

    def decode_page(self, chunk: ChunkReference, data: bytes) -> Page:
        page = self.decoded_pages[chunk] = decode_page(data)
        if len(self.decoded_pages) > DECODED_PAGE_COUNT:
            self.decoded_pages.popitem(last=False)
        return page

    def add_page(self, chunk: ChunkReference, data: bytes) -> None:
        if chunk in self:
            return
        self.free_bytes -= len(data)
        while self.free_bytes < 0 and (self._data_pages or self._other_pages):
            if self._data_bytes > self.capacity_bytes // 2 or not self._other_pages:
                size = self._data_pages.popitem(last=False)[0].size
                self._data_bytes -= size
            else:
                size = self._other_pages.popitem(last=False)[0].size
            self.free_bytes += size
        if is_inline_data_page(data):
            self._data_pages[chunk] = data
            self._data_bytes += len(data)
        else:
            self._other_pages[chunk] = data
