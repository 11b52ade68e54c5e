"""Compares one dataset's manifests with the chunk files that the storage nodes list."""

import asyncio
from itertools import accumulate
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from pinch.common.errors import PinchError
from pinch.model.digest import DIGEST_BYTES, ChunkReference
from pinch.model.manifest import (
    MAX_LEVEL,
    SEGMENT_PREFIX,
    Page,
    decode_page,
    parse_entry_key,
    parse_segment_path,
)
from pinch.model.messages import MAX_DAMAGED_PATH_COUNT, ChunkDamage, VersionDamage
from pinch.model.ownership import MIN_COPY_COUNT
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
Holders = NDArray[np.int16]  # Indexes into `Placement.members`.
MAX_USE_COUNT = 1 << 60  # A crafted manifest can use one page more often than a message can state.


class DamagedVersion(NamedTuple):
    summary: VersionDamage
    encoded_paths: dict[str, bytes]  # As in ReplicationStatus.
    search: "DamageSearch | None" = None  # Lists further paths.


class _SubtreeDamage(NamedTuple):
    """Each list has an item for the chunks with no copy, and one for those with one."""

    chunk_counts: list[int]
    has_damaged_file: list[bool]
    children: list[ChunkReference]


class DatasetIndex:
    """The chunks that a dataset's versions reference, in 8 bytes each."""

    def __init__(self, load_pages: PageLoader) -> None:
        self.prefixes: Prefixes = np.empty(0, np.uint64)  # Sorted. Includes the pages.
        self.pages: set[ChunkReference] = set()
        self.errors: dict[int, str] = {}  # Why a manifest is unreadable, by version number.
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
                self.pages |= await walk_pages(
                    self._load_pages, [version.root.chunk], add_page, self.pages, MAX_LEVEL
                )
            except (PinchError, OSError) as error:
                self.errors[version.number] = str(error)
        if pending:
            arrays = self.prefixes, np.frombuffer(pending, np.uint64)
            self.prefixes = await asyncio.to_thread(merge_prefixes, arrays)

    def add_copies(
        self, counts: CopyCounts, first_holders: Holders, listed: Prefixes, holders: Holders
    ) -> None:
        """Count one node's files, except those that no version references, or whose holder has been counted.

        first_holders has an item for each count, and `holders` for each listed file.
        """
        if len(self.prefixes):
            order = np.argsort(listed)
            listed, holders = listed[order], holders[order]
            indexes = self.prefixes.searchsorted(listed).clip(max=len(self.prefixes) - 1)
            is_referenced = self.prefixes[indexes] == listed
            indexes, holders = indexes[is_referenced], holders[is_referenced]
            is_first = counts[indexes] == 0
            first_holders[indexes[is_first]] = holders[is_first]
            counts[indexes[is_first | (first_holders[indexes] != holders)]] += 1

    async def describe_damage(self, versions: list[Version], counts: CopyCounts) -> list[DamagedVersion]:
        """Name the damaged versions and their files."""
        has_damage = bool((counts < MIN_COPY_COUNT).any())
        search = DamageSearch(self._load_pages, self.prefixes, counts)
        results = []
        for version in versions:
            error = self.errors.get(version.number, "")
            row = None
            try:
                if has_damage and not error:
                    row = await search.describe_version(version, MAX_DAMAGED_PATH_COUNT)
            except (PinchError, OSError) as page_error:
                error = str(page_error)
            if error:
                results.append(
                    DamagedVersion(VersionDamage(version.label, ChunkDamage(), ChunkDamage(), error), {})
                )
            elif row and (row.summary.lost.chunk_count or row.summary.single_copy.chunk_count):
                results.append(row)
        return results


class DamageSearch:
    """Remembers each page's result, which no version's limit on paths affects, for the other versions."""

    def __init__(self, load_pages: PageLoader, prefixes: Prefixes, counts: CopyCounts) -> None:
        self._load_pages = load_pages
        self._prefixes = prefixes
        self._counts = counts
        self._subtrees: dict[ChunkReference, _SubtreeDamage] = {}
        self._leaf_paths: dict[tuple[ChunkReference, int], list[bytes]] = {}

    async def describe_version(self, version: Version, max_path_count: int) -> DamagedVersion:
        damage, encoded_paths = [], {}
        for copy_count, chunk_count in enumerate(await self._count_chunks(version.root.chunk)):
            paths = await self._list_paths(version.root.chunk, copy_count, max_path_count)
            names = [path.decode(errors="backslashreplace") for path in paths]
            damage.append(ChunkDamage(chunk_count, names))
            for name, path in zip(names, paths, strict=True):
                if name.encode() != path:
                    encoded_paths[name] = path
        return DamagedVersion(VersionDamage(version.label, damage[0], damage[1], ""), encoded_paths, self)

    async def _count_chunks(self, root: ChunkReference) -> list[int]:
        """Return how often the manifest uses chunks with no copy, and with one."""
        unsummed: dict[ChunkReference, _SubtreeDamage] = {}

        def visit_page(reference: ChunkReference, page: Page) -> None:
            copy_counts = self._get_copy_counts([(b"", reference.digest), *iterate_chunk_items(page)])
            unsummed[reference] = _SubtreeDamage(
                [int((copy_counts == count).sum()) for count in range(MIN_COPY_COUNT)],
                [bool((copy_counts[1:] == count).any()) for count in range(MIN_COPY_COUNT)],
                [child.chunk for child in page.children],
            )

        await walk_pages(self._load_pages, [root], visit_page, self._subtrees)
        stack = [root]  # No recursion, since the depth of a stored manifest is its publisher's choice.
        while stack:
            if (damage := unsummed.get(stack[-1])) is None:
                stack.pop()
            elif pending := [child for child in damage.children if child in unsummed]:
                stack += pending
            else:
                parts = [unsummed.pop(stack[-1]), *(self._subtrees[child] for child in damage.children)]
                for kind in range(MIN_COPY_COUNT):
                    damage.chunk_counts[kind] = min(sum(p.chunk_counts[kind] for p in parts), MAX_USE_COUNT)
                    damage.has_damaged_file[kind] = any(part.has_damaged_file[kind] for part in parts)
                self._subtrees[stack.pop()] = damage
        return self._subtrees[root].chunk_counts

    async def _list_paths(self, root: ChunkReference, copy_count: int, max_count: int) -> list[bytes]:
        """Return up to max_count files of a manifest that _count_chunks has seen."""
        paths: set[bytes] = set()
        stack, visited = [root], set()
        while stack and len(paths) < max_count:
            damage = self._subtrees[reference := stack.pop()]
            if reference in visited or not damage.has_damaged_file[copy_count]:
                continue
            visited.add(reference)
            stack += reversed(damage.children)
            if not damage.children:
                if (reference, copy_count) not in self._leaf_paths:
                    page = decode_page((await self._load_pages([reference]))[reference])
                    items = list(iterate_chunk_items(page))
                    indexes = np.flatnonzero(self._get_copy_counts(items) == copy_count)
                    self._leaf_paths[reference, copy_count] = _find_paths(items, indexes)
                paths.update(self._leaf_paths[reference, copy_count])
        return sorted(paths)[:max_count]

    def _get_copy_counts(self, items: list[tuple[bytes, bytes]]) -> CopyCounts:
        return self._counts[self._prefixes.searchsorted(get_prefixes(content for _, content in items))]


def _find_paths(items: list[tuple[bytes, bytes]], indexes: NDArray[np.intp]) -> list[bytes]:
    """Return the paths of the items that have the digests at `indexes`."""
    stops = list(accumulate(len(content) // DIGEST_BYTES for _, content in items))
    keys = (items[index][0] for index in np.unique(np.searchsorted(stops, indexes, "right")))
    paths = dict.fromkeys(
        parse_segment_path(key) if key.startswith(SEGMENT_PREFIX) else parse_entry_key(key) for key in keys
    )
    return list(paths)
