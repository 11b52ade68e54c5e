"""What a dataset's versions show about the publishes and saves that precede a save."""

from collections.abc import AsyncIterator, Collection

from pinch.model.manifest import Entry, create_entry_key, parse_entry_key
from pinch.model.protocol import Version
from pinch.tools.datasets.diff import iterate_changes
from pinch.tools.datasets.tree import VersionTree


class BaseHistory:
    def __init__(self, base: VersionTree, versions: list[Version], input_version: Version | None) -> None:
        """`versions` are sorted by number, and end with that of `base`. `input_version` may be deleted."""
        self.base = base
        self._versions = versions
        self._input_version = input_version

    def find_tree(self, manifest_digest: str) -> VersionTree | None:
        versions = filter(None, [*self._versions, self._input_version])
        version = next((item for item in versions if item.manifest_digest == manifest_digest), None)
        return VersionTree(self.base.fetcher, version) if version else None

    async def find_joint_write(
        self,
        paths: Collection[bytes],
        others: Collection[bytes],
        command: str | None = None,
        origin: VersionTree | None = None,
    ) -> bytes | None:
        """Return one of `others` whose entry in the base is from a version that wrote one of `paths` too.

        With `command`, only a save of that command counts, and only if its own base still exists. With
        `origin`, only a later version counts, and also if it has deleted one of `paths`.
        """
        base_entries = await _find_entries(self.base, others)
        async for previous, tree in self.iterate_changing_versions(paths, origin):
            version = tree.version
            if command is not None and not (
                version.provenance
                and version.provenance.command == command
                and version.base_number == (previous.version.number if previous else None)
            ):
                continue
            if origin or await _find_written_entries(previous, tree, paths):
                for key, entry in (await _find_written_entries(previous, tree, others)).items():
                    if entry == base_entries[key]:
                        return parse_entry_key(key)
        return None

    async def find_own_files(self, mtimes: dict[bytes, int], numbers: Collection[int]) -> dict[bytes, bool]:
        """Return the base's files in `mtimes` whose content only one output directory has saved.

        `mtimes` has their last mtime_ns in that directory. Its saves have created the versions in `numbers`,
        which may be deleted. An earlier release records no numbers. A file's value is False if another
        writer's deleted version may have had it before.
        """
        remaining_paths, own_paths = set(mtimes), dict[bytes, bool]()
        # A repeated save restores the entry that another task's save has replaced.
        async for previous, tree in self.iterate_changing_versions(mtimes, visited_numbers=numbers):
            previous_number = previous.version.number if previous else 0
            interval = range(previous_number + 1, tree.version.number + 1)  # All but the last are deleted.
            is_own = all(number in numbers for number in interval) or (
                tree.version.number in numbers and tree.version.base_number == previous_number
            )
            last_number = max((number for number in numbers if number in interval), default=0)
            may_be_own = not numbers or last_number > 0
            is_certain = is_own or all(number in numbers for number in range(interval.start, last_number))
            candidates = set()
            for key, entry in (await _find_written_entries(previous, tree, remaining_paths)).items():
                remaining_paths.remove(path := parse_entry_key(key))
                if is_own or (may_be_own and entry.mtime_ns == mtimes[path]):
                    candidates.add(path)
            if previous and candidates:  # If the content was there already, its earlier writer decides.
                async for change in iterate_changes(previous, tree, b""):
                    if change.kind == "metadata" and change.path in candidates:
                        remaining_paths.add(change.path)
            own_paths |= dict.fromkeys(candidates - remaining_paths, is_certain)
            if not remaining_paths:
                break
        return own_paths

    async def iterate_changing_versions(
        self,
        paths: Collection[bytes],
        origin: VersionTree | None = None,
        visited_numbers: Collection[int] = (),
    ) -> AsyncIterator[tuple[VersionTree | None, VersionTree]]:
        """Yield the predecessor and the tree of each version after `origin` that has changed `paths`.

        The latest is first. The changes of a deleted version count as those of the next one. The versions are
        bisected, which skips a change that a later version reverts, unless that is in `visited_numbers`.
        """
        versions = [item for item in self._versions if not origin or item.number > origin.version.number]
        visited_indexes = [index for index, item in enumerate(versions) if item.number in visited_numbers]

        def open_tree(index: int) -> VersionTree:
            return VersionTree(self.base.fetcher, versions[index])

        start_entries, end_entries = await _find_entries(origin, paths), await _find_entries(self.base, paths)
        intervals = [(-1, len(versions) - 1, start_entries, end_entries)] if versions else []
        while intervals:
            start, end, start_entries, end_entries = intervals.pop()
            if start_entries == end_entries and not (
                end - start > 1 and any(start < index <= end for index in visited_indexes)
            ):
                continue
            if end - start > 1:
                entries = await _find_entries(open_tree(middle := (start + end) // 2), paths)
                intervals += [(start, middle, start_entries, entries), (middle, end, entries, end_entries)]
            else:
                yield open_tree(start) if start >= 0 else origin, open_tree(end)


async def _find_entries(tree: VersionTree | None, paths: Collection[bytes]) -> dict[bytes, Entry]:
    return await tree.find_items(map(create_entry_key, paths)) if tree else {}


async def _find_written_entries(
    previous: VersionTree | None, tree: VersionTree, paths: Collection[bytes]
) -> dict[bytes, Entry]:
    previous_entries, entries = await _find_entries(previous, paths), await _find_entries(tree, paths)
    return {key: entry for key, entry in entries.items() if previous_entries.get(key) != entry}
