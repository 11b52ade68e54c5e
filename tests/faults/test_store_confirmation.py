"""A running member whose database has a wrong revision evaluates comparisons unlike the others."""

import contextlib
from types import SimpleNamespace

import pytest

from pinch.common.errors import NotFoundError, ProtocolMismatchError, UnavailableError, UsageError
from pinch.server.metadata.store.confirmation import OutcomeConfirmer
from pinch.server.metadata.store.process import EtcdExitedError
from tests.faults.test_store_comparison import assert_keys, cluster, get_database, write_keys  # noqa: F401
from tests.store_cluster import NAMES, wait_until
from tests.store_damage import flip_revision_bit


async def read_record(cluster, name, key):  # noqa: F811
    async def read_or_retry():
        return [await cluster.call(name, "get", key)]

    return (await wait_until(read_or_retry))[0]


async def damage_revision(cluster, key):  # noqa: F811
    """Return the key's revisions on the damaged member `c` and on `a`."""

    async def flip_bit_of_current_page():
        """etcd may have copied the page just before the flip, and reads its last writes from a buffer."""
        await cluster.call("a", "commit", {}, {"marker": ""})
        await cluster.call("c", "sync_database")
        flip_revision_bit(get_database(cluster, "c"), key.encode())
        revisions = [await cluster.call(name, "get_own_revision", key) for name in "ca"]
        return revisions if revisions[0] != revisions[1] else None

    return await wait_until(flip_bit_of_current_page)


@pytest.mark.parametrize("operation", ["commit", "commit_batch"])
async def test_write_that_only_the_damaged_member_applies_is_not_acknowledged(cluster, operation):  # noqa: F811
    (key,) = await write_keys(cluster, "key", 1)
    damaged_revision, _ = await damage_revision(cluster, key)
    with pytest.raises(UnavailableError):
        await cluster.call("c", operation, {key: damaged_revision}, {"new": "new"})
    assert [await read_record(cluster, name, "new") for name in NAMES] == [None] * 3
    await assert_keys(cluster, [key, "marker"])


@pytest.mark.parametrize("operation", ["commit", "commit_batch"])
async def test_damaged_member_that_refuses_a_write_replaces_its_copy(cluster, operation):  # noqa: F811
    (key,) = await write_keys(cluster, "key", 1)
    _, revision = await damage_revision(cluster, key)
    with contextlib.suppress(UnavailableError):  # Its outcome is then unknown, but it is applied.
        await cluster.call("a", operation, {key: revision}, {"new": "new"})
    await wait_until(lambda: cluster.call("c", "get", "new"))
    await assert_keys(cluster, [key, "new", "marker"])


async def test_damaged_member_that_misses_a_revision_replaces_its_copy(cluster):  # noqa: F811
    """It fails the comparison of a receipt, and so writes nothing."""
    keys = await write_keys(cluster, "key", 1)
    for _ in range(3):  # etcd may have copied the page just before a flip.
        await wait_until(lambda: cluster.call("c", "sync_database"))
        flip_revision_bit(get_database(cluster, "c"), b"receipts/a/63")
    keys += await write_keys(cluster, "later", 1)
    await wait_until(lambda: cluster.call("c", "get", keys[-1]))
    await assert_keys(cluster, keys)


@pytest.mark.parametrize("error_type", [UsageError, NotFoundError, ProtocolMismatchError])
async def test_refusal_by_a_peer_is_no_confirmation(error_type):
    async def send_request(name, request, result_type):
        if name == "refusing":
            answers.append(b"digest" if len(answers) == 3 else None)
            if answers[-1]:
                return answers[-1]
            raise error_type(name)
        raise UnavailableError(name)

    async def hash_receipts(key, revision):
        return b"digest"

    answers = []
    settings = SimpleNamespace(peer_names=["dead", "refusing"])
    confirmer = OutcomeConfirmer(settings, SimpleNamespace(send_request=send_request), None, pytest.fail)
    confirmer._hash_receipts = hash_receipts
    await confirmer.confirm_outcome("incarnation", b"receipt", 7)
    await confirmer.close()
    assert answers == [None, None, None, b"digest"]


def test_etcd_that_is_too_old_to_join_names_the_remedy():
    line = '{"level":"fatal","msg":"discovery failed","error":"incompatible with current running cluster"'
    assert "upgrade this one's" in str(EtcdExitedError(1, line))


async def test_damaged_member_answers_no_read_from_its_own_copy(cluster):  # noqa: F811
    (key,) = await write_keys(cluster, "key", 1)
    _, revision = await damage_revision(cluster, key)
    assert [(await read_record(cluster, name, key)).revision for name in "abc"] == [revision] * 3
    assert await cluster.call("c", "get_own_revision", key) == revision  # It has replaced its copy.


async def test_damaged_member_that_has_missed_a_write_does_not_read_the_previous_state(cluster):  # noqa: F811
    """Its copy equals the peers' at its own revision, and the write's confirmation does not reach it."""
    await write_keys(cluster, "key", 1)
    for _ in range(3):  # etcd may have copied the page just before a flip.
        await wait_until(lambda: cluster.call("c", "sync_database"))
        flip_revision_bit(get_database(cluster, "c"), b"receipts/a/63")
    await cluster.call("a", "set_unreachable", ["c"])
    (key,) = await write_keys(cluster, "later", 1)
    assert await read_record(cluster, "c", key) is not None


async def test_reads_continue_with_either_peer_paused(cluster):  # noqa: F811
    (key,) = await write_keys(cluster, "key", 1)
    for name in "bc":
        cluster.pause(name)
        assert await read_record(cluster, "a", key) is not None
        cluster.resume(name)
