"""No copy of the records replaces another before they have been compared."""

import asyncio
import re
import subprocess
from pathlib import Path

import pytest
from msgspec.structs import replace

from pinch.common.errors import UnavailableError
from pinch.server.metadata.store.comparison import CopyConflictError
from pinch.server.metadata.store.directory import MemberDirectory
from pinch.server.metadata.store.records import _create_value_header
from pinch.server.metadata.store.wal import read_log_tail
from tests.store_cluster import NAMES, StoreCluster, wait_until
from tests.store_damage import drop_record, flip_bit, truncate_log


@pytest.fixture
async def cluster(tmp_path):
    async with StoreCluster(tmp_path) as cluster:
        cluster.start(*NAMES, bootstrap=True)
        await cluster.wait_until_serving(*NAMES)
        yield cluster


def get_copy(cluster, name):
    (copy,) = cluster.settings[name].data_directory.glob("copy-*")
    return copy


def get_database(cluster, name):
    return get_copy(cluster, name) / "member" / "snap" / "db"


def get_value(key):
    return f"<{key}>".ljust(200, ".")


async def write_keys(cluster, prefix, key_count):
    keys = [f"{prefix}/{index:04}" for index in range(key_count)]

    async def write_key(key):
        await wait_until(lambda: cluster.call("a", "commit", {}, {key: get_value(key)}))

    for start in range(0, key_count - 1, 32):
        await asyncio.gather(*map(write_key, keys[start : min(start + 32, key_count - 1)]))
    await write_key(keys[-1])
    return keys


async def kill_members(cluster, *names):
    """Kill them once their databases have every write."""
    for name in names:
        await wait_until(lambda name=name: cluster.call(name, "sync_database"))
    for name in names:
        cluster.pause(name)
    cluster.kill(*names)


def sort_by_log(cluster, names=NAMES):
    """Return names, with the member that recovers first."""
    return sorted(names, key=lambda name: (read_log_tail(get_copy(cluster, name)).position, name))[::-1]


async def assert_keys(cluster, keys):
    await cluster.wait_until_serving(*NAMES)
    results = []
    for name in NAMES:

        async def read_records(name=name):
            return [await cluster.call(name, "get_range", "")]

        results += await wait_until(read_records)
    assert [record.key for record in results[0]] == sorted(keys)
    assert results[0] == results[1] == results[2]


async def compact_history(cluster):
    """As etcd does every 5 minutes, with all but the last 1,000 revisions."""

    async def compact_once():
        try:
            return await cluster.call("a", "compact_history")
        except UnavailableError as error:
            return "has been compacted" in str(error)

    await wait_until(compact_once)


def drop_key(cluster, name, key):
    drop_record(get_database(cluster, name), get_value(key).encode())


@pytest.mark.parametrize("key_index", [300, -1], ids=["earlier record", "last record"])
@pytest.mark.parametrize("rank", [0, 1], ids=["newest log", "second log"])
async def test_database_that_lacks_records_loses_against_two_intact_ones(cluster, rank, key_index):
    keys = await write_keys(cluster, "key", 600)  # After its first snapshot, etcd replays no earlier entry.
    await kill_members(cluster, *NAMES)
    name = sort_by_log(cluster)[rank]
    copy_id = get_copy(cluster, name).name.removeprefix("copy-")
    drop_key(cluster, name, keys[key_index])
    cluster.start(*NAMES)
    await assert_keys(cluster, keys)
    assert any(cluster.settings[name].data_directory.glob(f"{'previous' if rank else 'corrupt'}-{copy_id}"))


@pytest.mark.parametrize("rank", [0, 1], ids=["newest log", "second log"])
@pytest.mark.parametrize("damaged_prefix", ["early", "late"])
async def test_lagging_third_copy_is_enough_to_find_the_damaged_one(cluster, rank, damaged_prefix):
    keys = await write_keys(cluster, "early", 600)
    await kill_members(cluster, "c")
    keys += await write_keys(cluster, "late", 5)
    await kill_members(cluster, "a", "b")
    drop_key(cluster, sort_by_log(cluster, "ab")[rank], keys[300 if damaged_prefix == "early" else -1])
    cluster.start(*NAMES)
    await assert_keys(cluster, keys)


async def test_members_wait_and_name_a_conflict_that_the_copies_cannot_settle(cluster):
    await kill_members(cluster, "c")
    keys = await write_keys(cluster, "key", 600)
    await compact_history(cluster)
    await kill_members(cluster, "a", "b")
    damaged_name, intact_name = sort_by_log(cluster, "ab")
    drop_key(cluster, damaged_name, keys[300])
    cluster.start(*NAMES)
    await cluster.wait_for_state(
        damaged_name, "waiting", f"no third one shows which is intact: {intact_name}"
    )
    for name in NAMES:
        assert (await cluster.call(name, "get_state")).phase != "serving"

    cluster.kill(damaged_name)
    cluster.erase_disk(damaged_name)
    cluster.start(damaged_name)
    await assert_keys(cluster, keys)


@pytest.mark.parametrize("rank", [0, 1])
async def test_members_settle_a_conflict_that_the_third_copy_is_too_old_for(cluster, rank):
    await kill_members(cluster, "c")
    keys = await write_keys(cluster, "key", 600)
    await kill_members(cluster, "a", "b")
    damaged_name, newest_name = sort_by_log(cluster, "ab")[rank], sort_by_log(cluster, "ab")[0]
    drop_key(cluster, damaged_name, keys[300])
    cluster.start(*NAMES)

    async def is_serving():
        state = await cluster.call(newest_name, "get_state")
        conflicts.extend([state.detail] if "no third one shows" in state.detail else [])
        return conflicts or state.phase == "serving"

    conflicts = []
    await wait_until(is_serving)
    if conflicts:
        raise CopyConflictError(conflicts[0])
    await assert_keys(cluster, keys)


async def test_survivor_whose_database_is_ahead_of_its_log_gives_its_records_to_the_others(cluster):
    keys = await write_keys(cluster, "key", 20)
    await kill_members(cluster, *NAMES)
    cluster.erase_disk("b")
    cluster.erase_disk("c")
    copy = get_copy(cluster, "a")
    truncate_log(copy, get_value(keys[0]).encode())
    cluster.start(*NAMES, bootstrap=True)
    await assert_keys(cluster, keys)
    await assert_keys(cluster, keys + await write_keys(cluster, "later", 3))


async def test_joining_member_refuses_a_snapshot_that_lacks_records(cluster):
    """The leader's etcd exits during the join's comparison, and the recovery then outvotes its copy."""
    keys = await write_keys(cluster, "key", 600)
    await kill_members(cluster, *NAMES)
    cluster.start(*NAMES)  # The leader's log now starts at its snapshot, so a learner receives the database.
    await assert_keys(cluster, keys)
    leader = await cluster.find_leader()
    name = next(name for name in NAMES if name != leader)
    cluster.kill(name)
    drop_key(cluster, leader, keys[300])
    cluster.start(name)
    await cluster.wait_until_serving(name)
    records = await wait_until(lambda: cluster.call(name, "get_range", ""))
    assert [record.key for record in records] == keys
    await assert_keys(cluster, keys)


async def test_joining_member_refuses_a_snapshot_with_a_different_record(cluster):
    def encode_record(value):
        return _create_value_header(keys[300].encode(), value) + value

    keys = await write_keys(cluster, "key", 600)
    await kill_members(cluster, *NAMES)
    cluster.start(*NAMES)
    await assert_keys(cluster, keys)
    leader = await cluster.find_leader()
    name = next(name for name in NAMES if name != leader)
    cluster.kill(name)
    value = get_value(keys[300]).encode()
    await wait_until(lambda: cluster.call(leader, "sync_database"))
    cluster.pause(leader)  # Otherwise etcd may reuse a free page between the search and the write.
    with get_database(cluster, leader).open("r+b") as file:  # Its checksum is valid, so etcd keeps running.
        for match in re.finditer(re.escape(encode_record(value)), file.read()):
            file.seek(match.start())
            file.write(encode_record(value.upper()))
    cluster.resume(leader)
    cluster.start(name)

    async def has_refused():
        return "this replica has received differs" in (cluster.directory / f"{name}.log").read_text()

    await wait_until(has_refused)


async def test_member_joins_while_its_first_peer_has_a_corrupt_record(cluster):
    keys = await write_keys(cluster, "key", 20)
    # The leader must be intact, and the damaged member must be the first that the joining one asks.
    while (leader := await cluster.find_leader()) == "a":
        cluster.kill("a")
        await wait_until(lambda: cluster.call("b", "commit", {}, {"election": ""}))
        cluster.start("a")
        await cluster.wait_until_serving(*NAMES)
    (name,) = set(NAMES) - {"a", leader}
    await wait_until(lambda: cluster.call("a", "sync_database"))
    cluster.pause("a")  # Otherwise etcd may reuse a free page between the search and the write.
    flip_bit(get_database(cluster, "a"), get_value(keys[3]).encode())
    cluster.resume("a")
    cluster.kill(name)
    cluster.start(name)
    await cluster.wait_until_serving(name)
    records = await wait_until(lambda: cluster.call(name, "get_range", "key/"))
    assert [record.key for record in records] == keys


@pytest.fixture
def small_disk(tmp_path):
    """A tmpfs in the mount namespace of a process that exits with the test."""
    script = 'mkdir "$0" && mount -t tmpfs -o size=200M tmpfs "$0" && echo && exec cat'
    command = ["unshare", "--mount", "sh", "-c", script, tmp_path / "disk"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline()
        yield Path(f"/proc/{process.pid}/root{tmp_path}/disk")


def fill_disk(directory):
    with (directory / "filler").open("wb", buffering=0) as file, pytest.raises(OSError, match="No space"):
        while True:
            file.write(bytes(1 << 20))


async def test_member_with_the_newest_log_recovers_on_a_full_disk(tmp_path, small_disk):
    async with StoreCluster(tmp_path) as cluster:
        cluster.settings["a"] = replace(cluster.settings["a"], data_directory=small_disk)
        cluster.start(*NAMES, bootstrap=True)
        await cluster.wait_until_serving(*NAMES)
        await kill_members(cluster, "c")
        keys = await write_keys(cluster, "key", 3)
        await kill_members(cluster, "a", "b")
        cluster.erase_disk("b")
        fill_disk(small_disk)
        cluster.start(*NAMES)
        await assert_keys(cluster, keys)


async def test_directory_with_a_damaged_member_file_opens_on_a_full_disk(small_disk):
    (small_disk / "member.json").write_bytes(bytes(512))
    (small_disk / "copy-0").mkdir()
    fill_disk(small_disk)
    directory = MemberDirectory(small_disk, "cluster")
    await directory.open()
    assert await directory.read_log_tail() is None
    assert not (small_disk / "copy-0").exists()
    (small_disk / "filler").unlink()
    await directory.reserve_term(7)
    await directory.close()
    directory = MemberDirectory(small_disk, "cluster")
    await directory.open()
    await directory.close()
    assert directory.reserved_term == 7
