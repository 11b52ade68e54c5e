"""Compares one dataset's manifests with the chunk files that the storage nodes list."""

import asyncio
from collections.abc import Iterable
from itertools import accumulate

import numpy as np
from numpy.typing import NDArray

from pinch.common.errors import PinchError
from pinch.model.digest import DIGEST_BYTES, ChunkReference
from pinch.model.manifest import SEGMENT_PREFIX, Page, parse_entry_key, parse_segment_path
from pinch.model.messages import MAX_DAMAGED_PATH_COUNT, ChunkDamage, VersionDamage
from pinch.model.ownership import REPLICA_COUNT
from pinch.model.protocol import Version
from pinch.server.metadata.references import (
    PageLoader,
    Prefixes,
    get_prefixes,
    iterate_chunk_items,
    merge_prefixes,
    walk_pages,
)

CopyCounts = NDArray[np.uint8]  # For each item of `DatasetIndex.prefixes`.
Damage = tuple[ChunkDamage, ChunkDamage]  # Of the chunks with no copy, and of those with one.


class DatasetIndex:
    """The chunks that a dataset's versions reference, in 8 bytes each."""

    def __init__(self, load_pages: PageLoader) -> None:
        self.prefixes: Prefixes = np.empty(0, np.uint64)  # Sorted. Includes the pages.
        self.pages: set[ChunkReference] = set()
        self.errors: dict[int, str] = {}  # Of the versions whose manifest is unreadable, by number.
        self._load_pages = load_pages
        self._numbers: set[int] = set()

    async def update_versions(self, versions: list[Version]) -> None:
        """Read only the pages that are new, unless a version was deleted."""
        if not self._numbers <= {version.number for version in versions}:
            self.prefixes, self.pages, self._numbers = np.empty(0, np.uint64), set(), set()
        pending = bytearray()

        def add_page(reference: ChunkReference, page: Page) -> None:
            digests = (content for _, content in iterate_chunk_items(page))
            pending.extend(get_prefixes([reference.digest, *digests]).tobytes())

        self.errors = {}
        for version in versions:
            self._numbers.add(version.number)
            try:
                self.pages |= await walk_pages(self._load_pages, [version.root.chunk], add_page, self.pages)
            except (PinchError, OSError) as error:
                self.errors[version.number] = str(error)
        if pending:
            arrays = self.prefixes, np.frombuffer(pending, np.uint64)
            self.prefixes = await asyncio.to_thread(merge_prefixes, arrays)

    def add_copies(self, counts: CopyCounts, listed: Prefixes) -> None:
        """Count one node's files. Those that no version references are ignored."""
        if len(self.prefixes):
            listed = np.sort(listed)
            indexes = self.prefixes.searchsorted(listed).clip(max=len(self.prefixes) - 1)
            counts[indexes[self.prefixes[indexes] == listed]] += 1

    async def describe_damage(self, versions: list[Version], counts: CopyCounts) -> list[VersionDamage]:
        """Name the damaged versions and their files. A page that versions share is read once."""
        page_damage: dict[ChunkReference, Damage] = {}
        children: dict[ChunkReference, list[ChunkReference]] = {}
        remaining_path_counts: list[int] = []

        def visit_page(reference: ChunkReference, page: Page) -> None:
            items = [(b"", reference.digest), *iterate_chunk_items(page)]
            prefixes = get_prefixes(content for _, content in items)
            copy_counts = counts[self.prefixes.searchsorted(prefixes)]
            damage = []
            for copy_count in range(REPLICA_COUNT):
                indexes = np.flatnonzero(copy_counts == copy_count)
                paths = _find_paths(items, indexes, remaining_path_counts[copy_count])
                remaining_path_counts[copy_count] -= len(paths)
                damage.append(ChunkDamage(len(indexes), paths))
            new_damage[reference] = damage[0], damage[1]
            children[reference] = [child.chunk for child in page.children]

        def sum_subtree(reference: ChunkReference) -> Damage:
            if reference not in page_damage:
                parts = [new_damage[reference], *map(sum_subtree, children.pop(reference))]
                lost, single = map(_merge_damage, zip(*parts, strict=True))
                page_damage[reference] = lost, single
            return page_damage[reference]

        has_damage = bool((counts < REPLICA_COUNT).any())
        results = []
        for version in versions:
            damage, error = (ChunkDamage(), ChunkDamage()), self.errors.get(version.number, "")
            if has_damage and not error:
                new_damage: dict[ChunkReference, Damage] = {}
                remaining_path_counts[:] = [MAX_DAMAGED_PATH_COUNT] * REPLICA_COUNT
                try:
                    await walk_pages(self._load_pages, [version.root.chunk], visit_page, page_damage)
                    damage = sum_subtree(version.root.chunk)
                except (PinchError, OSError) as page_error:
                    error = str(page_error)
            if error or any(item.chunk_count for item in damage):
                results.append(VersionDamage(version.label, *damage, error))
        return results


def _find_paths(items: list[tuple[bytes, bytes]], indexes: NDArray[np.intp], max_count: int) -> list[str]:
    """Return the paths of the items that have the digests at `indexes`. An item without a key has none."""
    if not (max_count and len(indexes)):
        return []
    stops = list(accumulate(len(content) // DIGEST_BYTES for _, content in items))
    keys = (items[index][0] for index in np.unique(np.searchsorted(stops, indexes, "right")))
    paths = dict.fromkeys(
        parse_segment_path(key) if key.startswith(SEGMENT_PREFIX) else parse_entry_key(key)
        for key in keys
        if key
    )
    return [path.decode(errors="backslashreplace") for path in paths][:max_count]


def _merge_damage(parts: Iterable[ChunkDamage]) -> ChunkDamage:
    chunk_count, paths = 0, set()
    for part in parts:
        chunk_count += part.chunk_count
        paths.update(part.paths)
    return ChunkDamage(chunk_count, sorted(paths)[:MAX_DAMAGED_PATH_COUNT])
