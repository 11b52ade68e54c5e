"""Faults in a three-replica store under write load. No acknowledged write may be lost, and no read stale."""

import asyncio

import pytest

from pinch.common.errors import UnavailableError
from pinch.server.metadata.store.wal import read_log_tail
from tests.store_cluster import NAMES, StoreCluster, WriteLoad, get_value, wait_until


@pytest.fixture
async def cluster(request, tmp_path):
    async with StoreCluster(tmp_path, **getattr(request, "param", {})) as cluster:
        cluster.start(*NAMES, bootstrap=True)
        await cluster.wait_until_serving(*NAMES)
        yield cluster


@pytest.fixture
async def load(cluster):
    async with WriteLoad(cluster) as load:
        await load.wait_for_writes(*NAMES)
        yield load


def get_others(name):
    return [other for other in NAMES if other != name]


def get_copy(cluster, name):
    (copy,) = cluster.settings[name].data_directory.glob("copy-*")
    return copy


def get_database(cluster, name):
    return get_copy(cluster, name) / "member" / "snap" / "db"


async def assert_unavailable(cluster, *names):
    calls = [cluster.call(name, "get", "key") for name in names]
    calls += [cluster.call(name, "commit", {}, {"key": ""}) for name in names]
    for result in await asyncio.gather(*calls, return_exceptions=True):
        assert isinstance(result, UnavailableError)


async def leave_newest_log_on_a_and_b(cluster, load):
    """End with all members killed, and acknowledged writes that c does not have."""
    cluster.kill("c")
    await load.wait_for_writes("a", "b")
    cluster.kill("b")
    cluster.kill("a")


async def test_killed_leader_rejoins_from_any_disk(cluster, load):
    for damage in "none", "empty", "rolled back", "corrupt":
        leader = await cluster.find_leader()
        cluster.back_up_disk(leader)
        await load.wait_for_writes(*NAMES)
        cluster.kill(leader)
        if damage == "empty":
            cluster.erase_disk(leader)
        elif damage == "rolled back":
            cluster.roll_back_disk(leader)
        elif damage == "corrupt":
            for path in cluster.settings[leader].data_directory.rglob("*"):
                if path.is_file():
                    path.write_bytes(b"\xa5" * 10000)
        await load.wait_for_writes(*get_others(leader))
        cluster.start(leader)
        await load.check_all_members()


async def test_paused_leader_is_replaced_and_resumes(cluster, load):
    leader = await cluster.find_leader()
    cluster.pause(leader)
    await load.wait_for_writes(*get_others(leader))
    read = asyncio.create_task(wait_until(lambda: cluster.call(leader, "get_range", "load/")))
    latest_key = load.acknowledged_keys[-1]
    await asyncio.sleep(0.1)
    cluster.resume(leader)
    assert latest_key in {record.key for record in await read}
    await load.check_all_members()


@pytest.mark.parametrize("cluster", [{"use_proxies": True}], indirect=True, ids=["proxies"])
async def test_isolated_leader_stops_answering(cluster, load):
    leader = await cluster.find_leader()
    await cluster.isolate(leader)
    await asyncio.gather(assert_unavailable(cluster, leader), load.wait_for_writes(*get_others(leader)))
    await cluster.reconnect()
    await load.check_all_members()


async def test_killed_etcd_is_restarted_by_its_supervisor(cluster, load):
    for names in ["a"], NAMES:
        for name in names:
            cluster.get_processes(name)[1].kill()
        await load.check_all_members()


@pytest.mark.parametrize("damage", ["empty", "rolled back"])
async def test_damaged_and_lagging_members_wait_for_the_third(cluster, load, damage):
    """a and b acknowledge, b loses those writes, and a is down. Plain etcd would elect b or c."""
    cluster.back_up_disk("b")
    cluster.pause("c")
    await load.wait_for_writes("a", "b")
    cluster.kill("a", "b")
    if damage == "empty":
        cluster.erase_disk("b")
    else:
        cluster.roll_back_disk("b")
    cluster.kill("c")
    cluster.start("b", "c", bootstrap=True)
    for name in "b", "c":
        await cluster.wait_for_state(name, "waiting", "needs an answer from a")
    await assert_unavailable(cluster, "b", "c")
    cluster.start("a")
    await load.check_all_members()


@pytest.mark.parametrize("cluster", [{"use_proxies": True}], indirect=True, ids=["proxies"])
@pytest.mark.parametrize("fault", ["killed", "isolated"])
async def test_two_members_restart_cleanly_in_turn_without_the_third(cluster, load, fault):
    absent_name = await cluster.find_leader()
    first_name, second_name = names = get_others(absent_name)
    cluster.back_up_disk(first_name)
    if fault == "isolated":
        await cluster.isolate(absent_name)
    else:
        cluster.kill(absent_name)
    # After the first restart, second_name is the leader.
    for name, damage_disk in (first_name, cluster.roll_back_disk), (second_name, cluster.erase_disk):
        await load.wait_for_writes(*names)
        await cluster.terminate(name)
        damage_disk(name)
        cluster.start(name)
    await load.wait_for_writes(*names)
    if fault == "isolated":
        await cluster.reconnect()
    else:
        cluster.start(absent_name)
    await load.check_all_members()


@pytest.mark.parametrize("cluster", [{"use_proxies": True}], indirect=True, ids=["proxies"])
async def test_leader_restarts_cleanly_while_its_followers_are_cut_from_each_other(cluster, load):
    name = await cluster.find_leader()
    await cluster.cut_link(*get_others(name))
    await load.wait_for_writes(name)
    await cluster.terminate(name)
    cluster.start(name)
    await load.wait_for_writes(name)
    await cluster.restore_link()
    await load.check_all_members()


async def test_leader_with_an_old_disk_does_not_recover_after_a_clean_restart(cluster, load):
    cluster.back_up_disk("c")
    await load.wait_for_writes(*NAMES)
    cluster.kill("a")
    await load.wait_for_writes("b", "c")
    await cluster.terminate("b")
    cluster.roll_back_disk("c")
    cluster.start("b")
    for name in "b", "c":
        await cluster.wait_for_state(name, "waiting", "systemctl start pinch-a")
    await assert_unavailable(cluster, "b", "c")
    cluster.start("a")
    await load.check_all_members()


async def test_all_members_restart_at_once(cluster, load):
    for erased_name in None, "c":
        cluster.kill(*NAMES)
        if erased_name:
            cluster.erase_disk(erased_name)
        cluster.start(*NAMES)
        await load.check_all_members()


async def test_survivor_stops_so_that_two_restarted_members_can_recover(cluster, load):
    cluster.kill("a", "b")
    cluster.erase_disk("a")
    cluster.start("a", "b")
    await load.check_all_members()


async def test_returning_member_has_no_vote_until_it_has_caught_up(cluster, load):
    cluster.kill("c")
    missing_pages = cluster.directory / "c.missing-pages"
    missing_pages.touch()
    cluster.start("c")
    await cluster.wait_for_state("c", "waiting", "pages are missing")
    await assert_unavailable(cluster, "c")
    assert len(cluster.get_processes("c")) == 1

    with cluster.occupy_peer_port("c"):
        missing_pages.unlink()
        await cluster.wait_for_state("c", "waiting", "address already in use")
        await load.wait_for_writes("a", "b")
        voters = [member.peer_urls for member in await cluster.list_members("a") if not member.is_learner]
        assert sorted(voters) == [[cluster.settings[name].get_peer_url(name)] for name in "ab"]
        # One of the two remaining voters loses its disk during the join.
        cluster.kill("a")
        cluster.erase_disk("a")
    cluster.start("a")
    await load.check_all_members()


async def test_recovered_member_serves_nothing_until_a_second_has_joined(cluster, load):
    await leave_newest_log_on_a_and_b(cluster, load)
    cluster.erase_disk("b")
    with cluster.occupy_peer_port("b"), cluster.occupy_peer_port("c"):
        cluster.start(*NAMES)
        await cluster.wait_for_state("a", "joining", "waiting for a second member")
        await assert_unavailable(cluster, *NAMES)
    await load.check_all_members()


async def test_member_that_cannot_join_does_not_keep_the_third_out(cluster, load):
    await leave_newest_log_on_a_and_b(cluster, load)
    cluster.erase_disk("b")
    b_blocker, c_blocker = (cluster.directory / f"{name}.missing-pages" for name in "bc")

    async def has_learner():
        return any(member.is_learner for member in await cluster.list_members("a"))

    async def leave_failed_learner():
        b_blocker.unlink(missing_ok=True)
        await wait_until(has_learner)
        b_blocker.touch()
        await cluster.wait_for_state("b", "waiting", "pages are missing")
        return await has_learner()

    with cluster.occupy_peer_port("b"):
        c_blocker.touch()
        cluster.start(*NAMES)
        await wait_until(leave_failed_learner)
        c_blocker.unlink()
        await load.wait_for_writes("a", "c")
    b_blocker.unlink()
    await load.check_all_members()


@pytest.mark.parametrize("damage", ["record", "header"])
async def test_corrupt_database_with_the_newest_log_is_quarantined(cluster, load, damage):
    expected_value = get_value(load.acknowledged_keys[0]).encode()

    async def is_in_databases():
        return all(expected_value in get_database(cluster, name).read_bytes() for name in "ab")

    await wait_until(is_in_databases)
    await leave_newest_log_on_a_and_b(cluster, load)
    name = max("ab", key=lambda name: (read_log_tail(get_copy(cluster, name)).position, name))
    database = get_database(cluster, name)
    if damage == "record":
        database.write_bytes(database.read_bytes().replace(expected_value, expected_value.upper()))
    else:
        database.write_bytes(b"\xa5" * 65536)
    cluster.start(*NAMES)
    await load.check_all_members()
    assert any(cluster.settings[name].data_directory.glob("corrupt-*"))


async def test_port_in_use_does_not_discard_the_newest_log(cluster, load):
    cluster.back_up_disk("b")
    await leave_newest_log_on_a_and_b(cluster, load)
    cluster.roll_back_disk("b")

    async def has_failed_repeatedly():
        return (cluster.directory / "a.log").read_text().count("a: etcd exited") >= 3

    with cluster.occupy_peer_port("a"):
        cluster.start(*NAMES)
        await wait_until(has_failed_repeatedly)
    await load.check_all_members()


async def test_two_empty_disks_need_an_explicit_bootstrap(cluster, load):
    await leave_newest_log_on_a_and_b(cluster, load)
    cluster.erase_disk("b")
    cluster.erase_disk("c")
    cluster.start(*NAMES)
    await cluster.wait_for_state("a", "waiting", "b, c have no data")
    cluster.kill("a")
    cluster.start("a", bootstrap=True)
    await load.check_all_members()
