"""Packing changes nothing that a client sees, whenever it happens."""

import asyncio
import random

import pytest
from msgspec.structs import replace

from pinch.common.errors import PinchError
from pinch.common.transport.tasks import capture_error
from pinch.model.membership import add_nodes
from pinch.model.messages import AttemptEnd
from pinch.model.ownership import Member
from pinch.model.studies import Outcome, TaskRecord, TaskResult
from pinch.server.metadata import studies, task_packs
from pinch.server.metadata.catalog import Catalog
from pinch.server.metadata.store.interface import Record
from pinch.server.metadata.task_packs import NO_ROOT, PACK_PREFIX, decode_pack, encode_pack
from tests.unit.test_catalog import InstrumentedStore, commit_version, prepare_commit, store  # noqa: F401
from tests.unit.test_study_registry import begin_attempt, create_guard, create_registry

NAMES = ["a", "b", "c", "d", "e", "é", "a/x", "g", "g/x", "g/y", "g/y/z"]


@pytest.fixture(autouse=True)
def use_small_packs(monkeypatch):
    monkeypatch.setattr(task_packs, "MAX_PACK_TASK_COUNT", 3)
    monkeypatch.setattr(studies, "BATCH_INTERVAL_SECONDS", 0)


@pytest.fixture
async def reference_store(tmp_path):
    reference = InstrumentedStore(tmp_path / "reference")
    await reference.start()
    members = [Member(name, f"{name}:1", name, True) for name in "ab"]
    await Catalog(reference).change_placement(lambda placement: add_nodes(placement, members))
    yield reference
    await reference.stop()


async def end_attempt(registry, name, attempt_id="0" * 32, exit_status=0):
    commit = None if exit_status else await prepare_commit(registry._catalog, attempt_id)
    end = AttemptEnd(name, Outcome(exit_status, 1.5, 0.25, 7, "failure" * exit_status), commit)
    guard = create_guard(registry._store)
    await registry.end_attempt("study", attempt_id, end, lambda dataset_id: asyncio.sleep(0), guard)


async def commit_study(registry, content):
    seal, request = await registry.seal_batch("study"), await prepare_commit(registry._catalog, content)
    await commit_version(registry._catalog, replace(request, seal=seal))


async def describe_tasks(registry):
    """A committed result's manifest is garbage, so its root is not compared."""
    return [
        (
            task.name,
            task.state,
            task.pending_result,
            replace(task.record, result=None, renewed_at=round(task.record.renewed_at, 3)),
        )
        + ((replace(task.record.result, root=NO_ROOT, size=0),) if task.record.result else ())
        for task in (await registry.list_tasks("study"))[1]
    ]


async def apply_operation(registry, kind, names, attempt_id, step):
    operations = {
        "begin": lambda: begin_attempt(registry, names[0], attempt_id),
        "renew": lambda: registry.renew_attempt("study", names[0], attempt_id),
        "succeed": lambda: end_attempt(registry, names[0], attempt_id),
        "fail": lambda: end_attempt(registry, names[0], attempt_id, 1),
        "commit": lambda: commit_study(registry, str(step)),
        "discard": lambda: registry.discard_tasks("study", names, create_guard(registry._store)),
    }
    result = await capture_error(operations[kind]())
    if isinstance(result, PinchError):  # The message may name any of the nested tasks.
        return "nest" if "would nest" in str(result) else repr(result)
    return result


@pytest.mark.parametrize("seed", range(8))
async def test_packed_study_answers_like_an_unpacked_one(store, reference_store, seed):  # noqa: F811
    generator, reference = random.Random(seed), create_registry(reference_store)
    replicas, attempt_ids, has_packed = [create_registry(store) for _ in range(2)], {}, False
    for registry in (reference, replicas[0]):
        await begin_attempt(registry, "first")
    for step in range(200):
        kind = generator.choices(
            ["begin", "renew", "succeed", "fail", "commit", "discard"], [5, 1, 8, 2, 2, 1]
        )[0]
        names = generator.sample(NAMES, 2)
        if kind == "begin":
            attempt_ids[names[0]] = generator.randbytes(16).hex()
        operation = kind, names, attempt_ids.get(names[0], "1" * 32), step
        expected, packer = await apply_operation(reference, *operation), generator.choice(replicas).packs
        if (draw := generator.random()) < 0.3:  # Between the operation's reads and its transaction.
            store.before_commit = lambda packer=packer: packer.pack_study("study")
        tasks = [apply_operation(generator.choice(replicas), *operation)]
        if draw > 0.7:
            tasks += [registry.packs.pack_study("study") for registry in replicas]
        assert (await asyncio.gather(*tasks))[0] == expected
        store.before_commit = None
        assert await describe_tasks(generator.choice(replicas)) == await describe_tasks(reference)
        packed_names = [name for item in await store.get_range(PACK_PREFIX) for name in decode_pack(item)]
        assert len(packed_names) == len(set(packed_names))
        has_packed |= bool(packed_names)
    assert has_packed


async def test_repeated_commits_and_a_discard_leave_no_records(store):  # noqa: F811
    registry, names = create_registry(store), list("abcdefg")
    for round_index in range(3):
        for name in names:
            await begin_attempt(registry, name)
            await end_attempt(registry, name, exit_status=int(name == "a"))
        await commit_study(registry, str(round_index))
        await registry._catalog.list_datasets()  # As a replica does every 2 s.
        await registry.packs.pack_studies()
        assert (len(await store.get_range("tasks/")), len(await store.get_range(PACK_PREFIX))) == (0, 3)
    await registry._catalog.list_datasets()
    store.operation_count = 0
    await registry.packs.pack_studies()
    assert store.operation_count == 0
    await registry.discard_tasks("study", names, create_guard(store))
    assert await store.get_range("tasks/") == await store.get_range(PACK_PREFIX) == []


@pytest.mark.parametrize("read_count", range(1, 4))
async def test_listing_is_whole_while_the_study_is_committed_and_packed(store, monkeypatch, read_count):  # noqa: F811
    registry, other = create_registry(store), create_registry(store)
    await begin_attempt(registry, "a")
    await end_attempt(registry, "a")
    await registry.list_tasks("study")
    select_records, remaining_counts = store._select_records, iter(range(read_count, -1000, -1))

    async def pack_before_read(*arguments):
        if not next(remaining_counts):
            await commit_study(other, "version")
            await other.packs.pack_study("study")
        return await select_records(*arguments)

    monkeypatch.setattr(store, "_select_records", pack_before_read)
    (task,) = (await registry.list_tasks("study"))[1]
    assert (task.state, task.pending_result) == ("succeeded", None)


def test_packed_task_keeps_its_times_in_under_60_bytes():
    generator, tasks = random.Random(0), {}
    for index in range(256):
        attempt_id, started_at = generator.randbytes(16).hex(), 1.8e9 + 3600 * generator.random()
        outcome = Outcome(0, 600 * generator.random(), generator.random(), generator.getrandbits(33))
        result, machine = TaskResult(NO_ROOT, 0, 2, attempt_id, 1), f"worker-{generator.randrange(1000):04}"
        ended_at = started_at + outcome.wall_seconds + generator.randrange(1000) / 1000
        tasks[f"sub-{index:04}"] = TaskRecord(
            1, 1, attempt_id, "user", machine, started_at, ended_at, outcome, result
        )
    assert decode_pack(Record("key", value := encode_pack(tasks), 1)) == tasks
    assert len(value) < 60 * len(tasks)
