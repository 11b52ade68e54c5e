"""The catalog's transactions, with competing operations placed between a read and its commit."""

import asyncio
import time
import uuid
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from pinch.common.errors import NotFoundError, UnavailableError
from pinch.common.transport.status import ConflictError, ForbiddenError, StaleEpochError
from pinch.model.digest import create_chunk_reference
from pinch.model.manifest import PageReference
from pinch.model.membership import add_nodes
from pinch.model.messages import CommitRequest
from pinch.model.ownership import Member
from pinch.model.protocol import AdmissionRequest
from pinch.server.metadata import run_registry
from pinch.server.metadata.catalog import Catalog
from pinch.server.metadata.run_registry import RunRegistry
from pinch.server.metadata.store.embedded import EmbeddedStore


class InstrumentedStore(EmbeddedStore):
    operation_count = 0
    before_commit = None  # Awaited once.
    loses_reply = False

    async def _select_records(self, *arguments):
        self.operation_count += 1
        return await super()._select_records(*arguments)

    async def _apply_transaction(self, *arguments):
        self.operation_count += 1
        hook, self.before_commit = self.before_commit, None
        if hook:
            await hook()
        result = await super()._apply_transaction(*arguments)
        if self.loses_reply:
            self.loses_reply = False
            raise UnavailableError("the outcome is unknown")
        return result


@pytest.fixture
async def store(tmp_path):
    store = InstrumentedStore(tmp_path)
    await store.start()
    members = [Member(name, f"{name}:1", name, True) for name in "ab"]
    await Catalog(store).change_placement(lambda placement: add_nodes(placement, members))
    yield store
    await store.stop()


@pytest.fixture
def catalog(store):
    return Catalog(store)


@pytest.fixture
def other_catalog(store):
    """Another replica's, with its own caches."""
    return Catalog(store)


@pytest.fixture
def registry(store):
    return RunRegistry(store, Catalog(store))


async def prepare_commit(catalog, content):
    dataset, placement = await catalog.register_publish("study", content, "user")
    root = PageReference(create_chunk_reference(content.encode()), 1)
    first_number = dataset.publishes[content].first_number
    return CommitRequest(root, 0, 0, placement.epoch, dataset.collection_epoch, first_number)


async def commit_version(catalog, request):
    return await catalog.commit_version("study", request, lambda dataset_id: asyncio.sleep(0))


async def publish_version(catalog, content):
    result = await commit_version(catalog, await prepare_commit(catalog, content))
    await catalog.end_publish("study", content)
    return result.version


async def admit_run(registry, version=""):
    request = AdmissionRequest("study", version, uuid.uuid4().hex, None)
    return (await registry.admit_run(request, "user")).version


async def test_warm_admission_is_one_operation_yet_sees_other_replicas(store, registry, other_catalog):
    await publish_version(other_catalog, "first")
    await admit_run(registry)
    store.operation_count = 0
    assert (await admit_run(registry)).number == 1
    assert store.operation_count == 1
    await publish_version(other_catalog, "second")
    assert (await admit_run(registry)).number == 2
    await publish_version(other_catalog, "third")
    assert (await admit_run(registry, "3")).number == 3


async def test_repeated_admission_keeps_the_registered_version(store, catalog, registry):
    request = AdmissionRequest("study", "", uuid.uuid4().hex, None)
    version = await publish_version(catalog, "first")
    await registry.admit_run(request, "user")
    await publish_version(catalog, "second")
    assert (await RunRegistry(store, catalog).admit_run(request, "user")).version == version
    with pytest.raises(ForbiddenError):
        await registry.admit_run(request, "another user")
    with pytest.raises(ConflictError):
        await catalog.delete_version("study", 1, force=False)


async def test_concurrent_publishers_get_distinct_numbers(store):
    versions = await asyncio.gather(*(publish_version(Catalog(store), str(index)) for index in range(8)))
    assert sorted(version.number for version in versions) == list(range(1, 9))
    assert len({version.dataset_id for version in versions}) == 1


async def test_retry_after_a_lost_reply_and_another_publish_creates_no_duplicate(store, catalog):
    request = await prepare_commit(catalog, "mine")
    store.loses_reply = True
    with pytest.raises(UnavailableError):
        await commit_version(catalog, request)
    await publish_version(catalog, "theirs")
    assert (await commit_version(catalog, request)).version.number == 1
    assert (await publish_version(catalog, "mine")).number == 1


async def test_commit_fails_if_the_epoch_changes_first(store, catalog, other_catalog):
    request = await prepare_commit(catalog, "first")
    store.before_commit = lambda: other_catalog.change_placement(
        lambda old: replace(old, epoch=old.epoch + 1)
    )
    with pytest.raises(StaleEpochError):
        await commit_version(catalog, request)


async def test_commit_fails_if_a_collection_begins_first(store, catalog, other_catalog):
    request = await prepare_commit(catalog, "first")
    store.before_commit = lambda: other_catalog.begin_collection("study", ignore_publishes=True)
    with pytest.raises(ConflictError):
        await commit_version(catalog, request)
    # Another attempt with the same publish ID does not make the first one's confirmations valid again.
    later_request = await prepare_commit(catalog, "first")
    with pytest.raises(ConflictError):
        await commit_version(catalog, replace(request, epoch=later_request.epoch))


async def test_collection_and_publish_exclude_each_other(store, catalog, other_catalog):
    await publish_version(catalog, "first")
    collection = await catalog.begin_collection("study", ignore_publishes=False)
    store.before_commit = lambda: prepare_commit(other_catalog, "second")
    with pytest.raises(ConflictError, match="unfinished publish"):
        await catalog.begin_collection("study", ignore_publishes=False)
    assert (await catalog.read_placement()).epoch > collection.placement.epoch


async def test_deletion_fails_if_a_run_is_admitted_first(store, catalog, registry):
    await publish_version(catalog, "first")
    store.before_commit = lambda: admit_run(registry)
    with pytest.raises(ConflictError, match="1 registered run"):
        await catalog.delete_version("study", 1, force=False)
    await catalog.delete_version("study", 1, force=True)
    assert await store.get_range("runs/") == []


async def test_admission_fails_if_the_version_is_deleted_first(store, catalog, other_catalog, registry):
    await publish_version(catalog, "first")
    store.before_commit = lambda: other_catalog.delete_version("study", 1, force=False)
    with pytest.raises(NotFoundError):
        await admit_run(registry, "1")
    assert (await publish_version(catalog, "first")).number == 2


async def test_only_a_run_without_renewals_expires(store, catalog, registry, monkeypatch):
    version = await publish_version(catalog, "first")
    await admit_run(registry)
    await admit_run(registry)
    renewed, _ = await store.get_range("runs/")
    await registry.expire_runs()
    assert len(await store.get_range("runs/")) == 2
    await registry.renew_run(version.dataset_id, renewed.key.rpartition("/")[2])
    monkeypatch.setattr(run_registry, "REGISTRATION_LIFETIME_SECONDS", 0)
    await registry.expire_runs()
    assert [record.key for record in await store.get_range("runs/")] == [renewed.key]


async def test_suspended_run_stays_registered_while_it_can_resume(store, catalog, registry, monkeypatch):
    await publish_version(catalog, "first")
    await admit_run(registry)
    await registry.expire_runs()

    async def expire_runs_after(days):
        clock = SimpleNamespace(
            time=lambda: time.time() + days * 86400, monotonic=lambda: time.monotonic() + days * 86400
        )
        for module in ("run_registry", "catalog"):
            monkeypatch.setattr(f"pinch.server.metadata.{module}.time", clock)
        await registry.expire_runs()

    await expire_runs_after(29)
    with pytest.raises(ConflictError, match="1 are suspended or were killed"):
        await catalog.delete_version("study", 1, force=False)
    await expire_runs_after(31)
    await catalog.delete_version("study", 1, force=False)
