"""What a dataset's versions show about the publishes and saves that precede a save."""

from collections.abc import Collection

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

    async def find_joint_write(self, paths: Collection[bytes], others: Collection[bytes]) -> bytes | None:
        """Return one of `others` whose entry in the base is from a version that wrote one of `paths` too.

        The writes of a deleted version count as those of the next one.
        """
        last_index = len(self._versions) - 1

        async def find_entries(index: int, items: Collection[bytes]) -> dict[bytes, Entry]:
            if index < 0:
                return {}
            tree = VersionTree(self.base.fetcher, self._versions[index])
            return await tree.find_items(map(create_entry_key, items))

        start_entries: dict[bytes, Entry] = {}
        intervals = [(-1, last_index, start_entries, await find_entries(last_index, paths))]
        base_entries = await find_entries(last_index, others)
        while intervals:
            start, end, start_entries, end_entries = intervals.pop()
            if start_entries == end_entries:
                continue
            if end - start > 1:
                entries = await find_entries(middle := (start + end) // 2, paths)
                intervals += [(start, middle, start_entries, entries), (middle, end, entries, end_entries)]
            elif any(entry != start_entries.get(key) for key, entry in end_entries.items()):
                earlier_entries = await find_entries(start, others)
                for key, entry in (await find_entries(end, others)).items():
                    if earlier_entries.get(key) != entry == base_entries[key]:
                        return parse_entry_key(key)
        return None
