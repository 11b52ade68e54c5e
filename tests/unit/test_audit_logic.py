"""The audit's search for damaged files, a node's evidence for its files, and failures of periodic tasks."""

import asyncio
import threading
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import numpy as np
import pytest

from pinch.common.transport import tasks
from pinch.model.digest import create_chunk_reference
from pinch.model.manifest import Entry, Page, PageReference, build_manifest, create_entry_key
from pinch.model.messages import MAX_DAMAGED_PATH_COUNT, Chunk, ChunkDamage, ReplicationStatus
from pinch.model.protocol import Version
from pinch.server.metadata.auditor import Auditor
from pinch.server.metadata.catalog import Catalog
from pinch.server.metadata.dataset_audit import DatasetIndex
from pinch.server.metadata.references import get_prefixes
from pinch.server.storage import chunk_store, inspection
from pinch.server.storage.chunk_store import ChunkStore
from pinch.server.storage.epoch import EpochFence
from pinch.server.storage.verification import ChunkVerifier
from pinch.tools.publisher.inherited import wait_for_inherited_chunks
from tests.unit.test_catalog import publish_version, store  # noqa: F401

DATASET_ID = "0" * 32


async def describe_versions(pages, roots, lost_digests):
    async def load_pages(references):
        return {reference: pages[reference] for reference in references}

    versions = [Version("study", DATASET_ID, number, root, 0, 0, 0) for number, root in enumerate(roots, 1)]
    index = DatasetIndex(load_pages)
    await index.update_versions(versions)
    counts = np.where(np.isin(index.prefixes, get_prefixes(lost_digests)), 0, 2).astype(np.uint8)
    return [getattr(row, "summary", row) for row in await index.describe_damage(versions, counts)]


async def test_later_version_names_the_damaged_files_that_an_earlier_one_omits():
    digests = {b"%05d" % index: create_chunk_reference(b"%d" % index).digest for index in range(4000)}
    lost_paths, pages = list(digests)[::10], {}

    def build_root(removed_paths):
        files = [(path, Entry(0o100644, 5000, 0, digests[path])) for path in digests.keys() - removed_paths]
        return build_manifest([(b"", Entry(0o40755, 0, 0)), *files], pages.__setitem__)

    kept = [lost_paths[start : start + 80] for start in range(0, len(lost_paths), 80)]
    roots = [build_root(set()), *(build_root(set(lost_paths) - set(paths)) for paths in kept)]
    first, *later = await describe_versions(pages, roots, [digests[path] for path in lost_paths])
    assert (first.lost.chunk_count, len(first.lost.paths)) == (len(lost_paths), MAX_DAMAGED_PATH_COUNT)
    assert [row.lost.paths for row in later] == [[path.decode() for path in paths] for paths in kept]


@pytest.mark.parametrize("level_count", [30, 1200])
async def test_crafted_manifest_gives_an_encodable_result(level_count):
    page, pages = Page(2, [create_entry_key(b"a")], [Entry(0o100644, 5000, 0, bytes(32))], []), {}
    for _ in range(level_count):
        data = msgspec.msgpack.encode(page)
        root = PageReference(create_chunk_reference(data), 1)
        pages[root.chunk] = data
        page = Page(2, [bytes([index]) for index in range(8)], [], [root] * 8)
    (row,) = await describe_versions(pages, [root], [bytes(32)])
    assert not row.is_readable and msgspec.msgpack.encode(row)


def write_chunk(files, data):
    reference = create_chunk_reference(data)
    files.write_chunks(DATASET_ID, [Chunk(reference, memoryview(data))])
    return reference


@pytest.mark.parametrize("is_disk_corrupt", [False, True])
def test_verification_reads_the_page_cache_and_the_disk(tmp_path, monkeypatch, is_disk_corrupt):
    files, read_file = ChunkStore(tmp_path), chunk_store._read_chunk_file
    reference = write_chunk(files, b"a" * 5000)
    monkeypatch.setattr(
        chunk_store,
        "_read_chunk_file",
        lambda path, is_direct: read_file(path, is_direct)[: -1 if is_direct == is_disk_corrupt else None],
    )
    assert ChunkVerifier(files)._read_chunks(DATASET_ID, [reference]).damaged == [reference]


async def test_inspection_hashes_only_what_has_changed_also_after_a_restart(tmp_path, monkeypatch):
    files, read_file, read_paths = ChunkStore(tmp_path), chunk_store._read_chunk_file, []
    monkeypatch.setattr(
        chunk_store, "_read_chunk_file", lambda path, *rest: read_paths.append(path) or read_file(path, *rest)
    )

    async def count_reads(inspector, hashed_since=None):
        read_paths.clear()
        if hashed_since is not None:
            await inspector.hash_dataset(DATASET_ID, hashed_since)
        await inspector.inspect_dataset(DATASET_ID)
        return len(read_paths)

    write_chunk(files, b"before the start")
    inspector = inspection.Inspector(files)
    write_chunk(files, b"after the start")
    assert [await count_reads(inspector) for _ in range(2)] == [1, 0]
    since = time.monotonic()
    assert [await count_reads(inspector, since) for _ in range(2)] == [2, 0]
    assert await count_reads(inspector, time.monotonic()) == 2
    monkeypatch.setattr(inspection, "TIMESTAMP_RESOLUTION_SECONDS", 0)
    write_chunk(files, b"just before the record")
    assert await count_reads(inspector) == 0
    assert await count_reads(inspection.Inspector(files)) == 0
    monkeypatch.setattr(inspection, "time", SimpleNamespace(time=lambda: 1000, monotonic=time.monotonic))
    assert await count_reads(inspection.Inspector(files)) == 3  # The clock was set back.


async def test_unfinished_hash_pass_delays_no_inspection(tmp_path):
    files, has_started, may_finish = ChunkStore(tmp_path), threading.Event(), threading.Event()
    inspector = inspection.Inspector(files)
    write_chunk(files, b"data")
    files.read_chunk = lambda *arguments, **options: has_started.set() or may_finish.wait(120)
    task = asyncio.create_task(inspector.hash_dataset(DATASET_ID, time.monotonic()))
    assert await asyncio.to_thread(has_started.wait, 120)
    await inspector.inspect_dataset(DATASET_ID)
    assert not task.done()
    may_finish.set()
    await task


async def test_periodic_task_survives_an_unexpected_exception():
    failures, has_recovered = [], asyncio.Event()

    async def fail_once():
        failures.append(tasks.list_task_failures() if failures else [])
        if len(failures) == 1:
            raise RecursionError("too deep")
        if len(failures) == 3:
            has_recovered.set()

    task = asyncio.create_task(tasks.repeat_forever(fail_once, 0))
    await asyncio.wait([task, asyncio.create_task(has_recovered.wait())], return_when=asyncio.FIRST_COMPLETED)
    task.cancel()
    assert [any("fail_once" in text and "too deep" in text for text in item) for item in failures[:3]] == [
        False,
        True,
        False,
    ]


class EmptyNodes:
    """Stands for storage nodes that list no file, once `before_listing` has returned."""

    def __init__(self, before_listing):
        self._before_listing = before_listing

    async def fetch_fingerprints(self, placement, inspection, dataset_id):
        await self._before_listing()
        return SimpleNamespace(placement=placement, by_dataset={}, is_complete=True)

    async def hash_files(self, dataset_id, placement, since):
        return {member.name: time.monotonic() for member in placement.members}

    async def count_copies(self, dataset_id, index, fingerprints):
        return np.zeros(len(index.prefixes), np.uint8), True

    async def restore_pages(self, *arguments):
        pass


def create_auditor(catalog, before_listing):
    async def load_pages(dataset_id, references):
        return dict.fromkeys(references, b"not a page")

    async def fetch_incarnations(dataset_id, members):
        return {member.name: "first" for member in (await catalog.read_placement()).members}

    manifests, nodes = SimpleNamespace(load_pages=load_pages), EmptyNodes(before_listing)
    return Auditor(catalog, EpochFence(catalog.read_placement), manifests, nodes, nodes, fetch_incarnations)


async def test_version_that_is_deleted_during_an_audit_is_not_damaged(store):  # noqa: F811
    catalog = Catalog(store)
    for content in ("first", "second"):
        await publish_version(catalog, content)
    auditor = create_auditor(catalog, lambda: catalog.delete_version("study", 1, False))
    assert await auditor.update_report(time.monotonic(), 120)
    assert [row.version for row in auditor.report.damaged_versions] == ["study@2"]


async def test_unfinished_or_failed_audit_is_no_result(store):  # noqa: F811
    catalog, may_list, errors = Catalog(store), asyncio.Event(), []
    await publish_version(catalog, "first")

    async def wait_or_fail():
        await may_list.wait()
        if errors:
            raise errors.pop()

    auditor, since = create_auditor(catalog, wait_or_fail), time.monotonic()
    assert not await auditor.update_report(since, 0.01)
    assert (await auditor.update_dataset(await catalog.load_dataset("study"), since, 0.01)).started_at < since
    may_list.set()
    assert (await auditor.update_dataset(await catalog.load_dataset("study"), since, 120)).damage
    assert await auditor.update_report(since, 120) and auditor.report
    errors.append(IndexError())
    await auditor.update_report(time.monotonic(), 120)
    assert auditor.report is None and any("the audit failed" in text for text in tasks.list_task_failures())


async def test_audit_for_a_publisher_counts_only_hashes_since_its_start(store):  # noqa: F811
    catalog, requested_times = Catalog(store), []
    await publish_version(catalog, "first")
    auditor, dataset = create_auditor(catalog, lambda: asyncio.sleep(0)), await catalog.load_dataset("study")
    names = [member.name for member in (await catalog.read_placement()).members]

    async def hash_files(dataset_id, placement, since):
        requested_times.append(since)
        return dict.fromkeys(names, since)

    auditor._client.hash_files = hash_files
    since = time.monotonic()
    for hashed_since in (since - 20, since - 20, since - 10):
        assert (await auditor.update_dataset(dataset, since, 120, hashed_since)).is_complete
    assert requested_times == [since - 20, since - 10]
    names.pop()
    assert not (await auditor.update_dataset(dataset, time.monotonic(), 120, time.monotonic())).is_complete


@pytest.mark.parametrize("is_inspected", [False, True])
@pytest.mark.parametrize("is_listed", [False, True])
async def test_audit_without_a_hash_pass_needs_every_holder(store, is_inspected, is_listed):  # noqa: F811
    catalog = Catalog(store)
    await publish_version(catalog, "first")
    auditor, dataset = create_auditor(catalog, lambda: asyncio.sleep(0)), await catalog.load_dataset("study")
    auditor._client.fetch_fingerprints = AsyncMock(
        return_value=SimpleNamespace(
            placement=await catalog.read_placement(), by_dataset={}, is_complete=is_inspected
        )
    )
    auditor._client.count_copies = AsyncMock(return_value=(np.zeros(0, np.uint8), is_listed))
    audit = await auditor.update_dataset(dataset, time.monotonic(), 120)
    assert audit.is_complete == (is_inspected and is_listed)


async def test_append_does_not_wait_for_the_hash_pass_of_another(store):  # noqa: F811
    catalog = Catalog(store)
    await publish_version(catalog, "first")
    auditor, dataset = create_auditor(catalog, lambda: asyncio.sleep(0)), await catalog.load_dataset("study")
    may_finish = asyncio.Event()

    async def hash_files(dataset_id, placement, since):
        await may_finish.wait()
        return {member.name: since for member in placement.members}

    auditor._client.hash_files = hash_files
    since = time.monotonic()
    assert not (await auditor.update_dataset(dataset, since, 0.01, since)).is_complete
    assert (await auditor.update_dataset(dataset, since, 120)).is_complete
    assert not (await auditor.update_dataset(dataset, since, 0.01, since)).is_complete
    may_finish.set()
    assert (await auditor.update_dataset(dataset, since, 120, since)).is_complete


async def test_append_outlasts_two_restarts_during_its_audit():
    restart = ReplicationStatus(7, 5, ChunkDamage(), ChunkDamage(), False)
    running = ReplicationStatus(7, 0, ChunkDamage(), ChunkDamage(), False, True)
    statuses = [restart, running, restart, ReplicationStatus(7, 0, ChunkDamage(), ChunkDamage(), True)]
    send_request = AsyncMock(side_effect=map(msgspec.msgpack.encode, statuses))
    metadata = SimpleNamespace(addresses=["replica"], send_request=send_request)
    base = SimpleNamespace(dataset_name="study", number=1, label="study@1")
    assert (await wait_for_inherited_chunks(metadata, base, lambda path: True, 0)).epoch == 7


async def test_audit_of_a_catalog_without_a_placement_has_no_result(store):  # noqa: F811
    await publish_version(Catalog(store), "first")
    await store.commit(deletes=["placement"])
    auditor = create_auditor(Catalog(store), lambda: asyncio.sleep(0))
    await auditor.update_report(time.monotonic(), 120)
    assert auditor.report is None and any("no placement" in text for text in tasks.list_task_failures())
