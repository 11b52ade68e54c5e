"""A replica's snapshot of a dataset follows its changes at a cost that does not grow with its history."""

import asyncio
import random

from pinch.server.metadata.catalog import Catalog
from tests.unit.test_catalog import publish_version, store  # noqa: F401


def record_version_reads(store):  # noqa: F811
    """Return a list that receives the key of each version record that is read."""
    keys, get_range = [], store.get_range

    async def read_and_record(*arguments):
        records = await get_range(*arguments)
        keys.extend(record.key for record in records if record.key.startswith("versions/"))
        return records

    store.get_range = read_and_record
    return keys


async def test_concurrent_requests_read_each_version_once(store):  # noqa: F811
    writer, reader = Catalog(store), Catalog(store)
    keys = record_version_reads(store)
    for number in range(1, 21):
        await publish_version(writer, str(number))
        if number % 4 == 0:
            await writer.delete_version("study", number - 2, False)
        keys.clear()
        snapshots = await asyncio.gather(*(reader.load_dataset("study") for _ in range(50)))
        assert {snapshot.find_version("").version.number for snapshot in snapshots} == {number}
        assert len(keys) == 1


async def test_updated_snapshot_equals_a_new_one(store, monkeypatch):  # noqa: F811
    monkeypatch.setattr("pinch.server.metadata.catalog.MAX_RECENT_DELETION_COUNT", 2, raising=False)
    generator, writer, reader = random.Random(0), Catalog(store), Catalog(store)
    numbers = []
    for step in range(200):
        if numbers and generator.random() < 0.45:
            await writer.delete_version("study", numbers.pop(generator.randrange(len(numbers))), False)
        else:
            numbers.append((await publish_version(writer, str(step))).number)
        if generator.random() < 0.25:
            snapshot = await reader.load_dataset("study")
            assert list(snapshot.versions) == numbers
            assert snapshot == await Catalog(store).load_dataset("study")
