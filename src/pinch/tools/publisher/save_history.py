"""What a dataset's versions show about the publishes and saves that precede a save."""

from collections.abc import AsyncIterator, Collection

from pinch.model.manifest import Entry, create_entry_key, parse_entry_key
from pinch.model.protocol import Version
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

    async def find_written_paths(self, paths: Collection[bytes], numbers: Collection[int]) -> set[bytes]:
        """Return the base's `paths` that a version in `numbers`, which may be deleted, wrote last."""
        remaining_paths, written_paths = set(paths), set()
        async for previous, tree in self.iterate_changing_versions(paths):  # The latest is first.
            changed_paths = set(
                map(parse_entry_key, await _find_written_entries(previous, tree, remaining_paths))
            )
            remaining_paths -= changed_paths
            previous_number = previous.version.number if previous else 0
            if any(previous_number < number <= tree.version.number for number in numbers):
                written_paths |= changed_paths
        return written_paths

    async def iterate_changing_versions(
        self, paths: Collection[bytes], origin: VersionTree | None = None
    ) -> AsyncIterator[tuple[VersionTree | None, VersionTree]]:
        """Yield the predecessor and the tree of each version after `origin` that has changed `paths`.

        The versions are bisected. The changes of a deleted version count as those of the next one.
        """
        versions = [item for item in self._versions if not origin or item.number > origin.version.number]

        def open_tree(index: int) -> VersionTree:
            return VersionTree(self.base.fetcher, versions[index])

        start_entries, end_entries = await _find_entries(origin, paths), await _find_entries(self.base, paths)
        intervals = [(-1, len(versions) - 1, start_entries, end_entries)] if versions else []
        while intervals:
            start, end, start_entries, end_entries = intervals.pop()
            if start_entries == end_entries:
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
