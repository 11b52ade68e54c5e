"""The group commit and the queues of a study's tasks."""

import asyncio
import itertools
import random
import uuid
from unittest import mock

import pytest
from aiohttp import web

from pinch.common.errors import UsageError
from pinch.common.transport.tasks import capture_error
from pinch.model.messages import AttemptEnd
from pinch.model.studies import Attempt, AttemptRequest, Outcome, list_ancestor_names
from pinch.server.metadata import admission_queue, study_endpoints
from pinch.server.metadata.catalog import Catalog
from pinch.server.metadata.deduplication import RequestGuard
from pinch.server.metadata.studies import StudyRegistry
from tests.unit.test_catalog import store  # noqa: F401


def create_registry(store):  # noqa: F811
    return StudyRegistry(store, Catalog(store), lambda: 1000.0, 120)


def create_guard(store):  # noqa: F811
    return RequestGuard(store, f"requests/{uuid.uuid4().hex}")


def begin_attempt(registry, task_name, attempt_id="0" * 32):
    request = AttemptRequest(task_name, "machine")
    return registry.begin_attempt("study", attempt_id, request, "user", create_guard(registry._store))


@pytest.mark.parametrize("directory", ["", "group/"])
async def test_concurrent_starts_renewals_and_ends_share_transactions(store, directory):  # noqa: F811
    registry, names = create_registry(store), [f"{directory}{index}" for index in range(100)]
    operations = [
        lambda name: begin_attempt(registry, name),
        lambda name: registry.renew_attempt("study", name, "0" * 32),
        lambda name: registry.end_attempt(
            "study", "0" * 32, AttemptEnd(name, Outcome(1)), None, create_guard(store)
        ),
    ]
    for operation in operations:
        with mock.patch.object(store, "_apply_transaction", wraps=store._apply_transaction) as commit:
            await asyncio.gather(*map(operation, names))
        assert commit.call_count <= 25
    assert len(await store.get_range("tasks/")) == len(names)
    assert len(await store.get_range("task-depths/")) == directory.count("/")


@pytest.mark.parametrize("seed", range(5))
async def test_concurrent_attempts_never_nest_or_share_a_number(store, seed):  # noqa: F811
    generator, registries = random.Random(seed), [create_registry(store) for _ in range(2)]
    await begin_attempt(registries[0], "first")
    names = ["/".join(generator.choices("abcdef", k=generator.randint(1, 3))) for _ in range(40)]
    results = await asyncio.gather(
        *(capture_error(begin_attempt(generator.choice(registries), name)) for name in names)
    )
    begun = [
        (name, item.number) for name, item in zip(names, results, strict=True) if isinstance(item, Attempt)
    ]
    assert len(set(begun)) == len(begun)
    for name, result in zip(names, results, strict=True):
        is_nested = any(
            other in list_ancestor_names(name) or name in list_ancestor_names(other) for other, _ in begun
        )
        assert isinstance(result, UsageError) == is_nested


async def test_batch_of_the_deepest_names_stays_within_the_transaction_limits(store):  # noqa: F811
    registry = create_registry(store)
    await begin_attempt(registry, "first")
    names = [f"{index:03}" + "/x" * 126 for index in range(40)]
    await asyncio.gather(*(begin_attempt(registry, name) for name in names))


@pytest.mark.parametrize(
    ("handler_name", "message", "slot_count"),
    [
        ("_begin_attempt", None, admission_queue.MAX_ACTIVE_COUNT),
        ("_renew_attempt", None, admission_queue.MAX_ACTIVE_COUNT),
        ("_end_attempt", mock.Mock(), 16),
    ],
)
async def test_busy_replica_says_when_to_retry(monkeypatch, handler_name, message, slot_count):
    for name in ("authorize_dataset", "get_claims", "get_request_guard"):
        monkeypatch.setattr(study_endpoints, name, mock.Mock())
    monkeypatch.setattr(study_endpoints, "read_message", mock.AsyncMock(return_value=message))
    monkeypatch.setattr(admission_queue, "MAX_WAIT_SECONDS", 0.01)
    registry, is_released, request_ids = mock.Mock(), asyncio.Event(), itertools.count()

    async def wait_for_release(*arguments):
        await is_released.wait()

    registry.begin_attempt = registry.renew_attempt = registry.end_attempt = wait_for_release
    handler = getattr(study_endpoints.StudyEndpoints(registry, None, None, mock.Mock()), handler_name)

    def send_request():
        return asyncio.create_task(handler(mock.Mock(match_info={"attempt_id": str(next(request_ids))})))

    active = [send_request() for _ in range(slot_count)]
    with pytest.raises(web.HTTPTooManyRequests) as refusal:
        await asyncio.wait_for(send_request(), 10)
    assert refusal.value.headers["Retry-After"] == "1"
    is_released.set()
    assert {response.status for response in await asyncio.gather(*active, send_request())} == {200}
