"""The records of request outcomes, and admissions of a dataset that keeps changing."""

import uuid

import pytest

from pinch.common.errors import UnavailableError
from pinch.model.messages import TagRequest
from pinch.model.protocol import AdmissionRequest
from pinch.server.metadata import deduplication
from pinch.server.metadata.catalog import Catalog
from pinch.server.metadata.deduplication import REQUEST_PREFIX, Deduplicator, RequestGuard
from pinch.server.metadata.run_registry import RunRegistry
from pinch.server.metadata.store.interface import Transaction
from tests.unit.test_catalog import publish_version, store  # noqa: F401


async def test_outcomes_expire_only_when_old_and_seen_before(store, monkeypatch):  # noqa: F811
    monkeypatch.setattr(deduplication, "MIN_OBSERVATION_SECONDS", 0)
    deduplicator = Deduplicator(store)
    await RequestGuard(store, f"{REQUEST_PREFIX}first").commit(Transaction())
    for _ in range(2):
        await deduplicator.expire_outcomes()
    await RequestGuard(store, f"{REQUEST_PREFIX}second").commit(Transaction())
    assert len(await store.get_range(REQUEST_PREFIX)) == 2
    monkeypatch.setattr(deduplication, "OUTCOME_LIFETIME_SECONDS", -1)
    await deduplicator.expire_outcomes()
    assert [record.key for record in await store.get_range(REQUEST_PREFIX)] == [f"{REQUEST_PREFIX}second"]


async def test_transaction_of_an_abandoned_request_fails_after_a_later_request(store):  # noqa: F811
    catalog, is_abandoned = Catalog(store), []
    await publish_version(catalog, "first")

    async def delete_absent_tag():
        is_abandoned.append(True)
        await Catalog(store).delete_tag("study", "paper")

    store.before_commit = delete_absent_tag
    guard = RequestGuard(store, f"{REQUEST_PREFIX}tag", lambda: bool(is_abandoned))
    with pytest.raises(UnavailableError):
        await catalog.set_tag("study", "paper", TagRequest("1", False), guard)
    assert (await catalog.load_dataset("study")).record.tags == {}


async def test_run_is_admitted_although_its_dataset_changes_before_every_commit(store):  # noqa: F811
    catalog, change_count = Catalog(store), 0
    registry = RunRegistry(store, catalog)
    await publish_version(catalog, "first")
    await registry.admit_run(AdmissionRequest("study", "", uuid.uuid4().hex, None), "user")

    async def change_dataset():
        nonlocal change_count
        change_count += 1
        await catalog.set_tag("study", f"tag-{change_count}", TagRequest("1", False))
        store.before_commit = change_dataset if change_count < 10 else None

    store.before_commit = change_dataset
    await registry.admit_run(AdmissionRequest("study", "", uuid.uuid4().hex, None), "user")
    assert change_count == 2
