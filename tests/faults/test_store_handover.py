"""Restarts of one member, with an election or a failure at the worst moments."""

import asyncio
import contextlib

import pytest
from aiohttp import web
from msgspec.structs import replace

from pinch.common.errors import FormatError
from pinch.server.metadata.store.peers import PromoteLearner
from tests.store_cluster import NAMES, create_settings, wait_until
from tests.store_replica import create_application, get_host


@pytest.fixture
async def start_member(tmp_path):
    """Return a function that runs a member in this process, and returns its store and its runner."""
    all_settings, http_port = create_settings(tmp_path)
    async with contextlib.AsyncExitStack() as stack:

        async def start_member(name, bootstrap=False):
            store, application = create_application(all_settings[name], http_port, bootstrap)
            runner = web.AppRunner(application)
            await runner.setup()
            stack.push_async_callback(stop_member, store, runner)
            await web.TCPSite(runner, get_host(all_settings[name], name), http_port).start()
            return store, runner

        yield start_member


async def stop_member(store, runner):
    await store.stop()
    if runner.server is not None:
        await runner.cleanup()


def elect_after_status(store, peer_store):
    """Elect store's member once, right after the current task has seen that its peer is the leader."""
    gateway, stopping_task = store._supervisor.gateway, asyncio.current_task()
    get_status = gateway.get_status

    async def get_outdated_status():
        status = await get_status()
        if asyncio.current_task() is stopping_task and status.leader not in (0, status.header.member_id):

            async def transfer_leadership():
                await peer_store._supervisor.gateway.transfer_leadership(status.header.member_id)
                return True

            gateway.get_status = get_status
            await wait_until(transfer_leadership)
        return status

    gateway.get_status = get_outdated_status
    return lambda: gateway.get_status is get_status


def elect_before_suspension(store, peer_store):
    """Elect store's member once, after the last check that precedes the suspension of its etcd."""
    process, gateway = store._supervisor.get_serving_process(), store._supervisor.gateway
    suspend = process.suspend

    async def elect_member():
        status = await gateway.get_status()
        await peer_store._supervisor.gateway.transfer_leadership(status.header.member_id)
        return await store._supervisor.records.commit_barrier()

    async def suspend_after_election():
        process.suspend = suspend
        await wait_until(elect_member)
        await suspend()

    process.suspend = suspend_after_election
    return lambda: process.suspend is suspend


def hide_leader_once(store, peer_store):
    """Give the current task the report of a peer in which an election is in progress."""
    collect_reports, stopping_task = store._peers.collect_reports, asyncio.current_task()

    async def collect_reports_without_leader():
        reports = await collect_reports()
        if asyncio.current_task() is not stopping_task:
            return reports
        store._peers.collect_reports = collect_reports
        return [replace(report, members=[]) for report in reports]

    store._peers.collect_reports = collect_reports_without_leader
    return lambda: store._peers.collect_reports is collect_reports


@pytest.mark.parametrize("inject_election", [elect_after_status, elect_before_suspension, hide_leader_once])
async def test_election_during_a_clean_stop_does_not_need_the_third_member(start_member, inject_election):
    members = {name: await start_member(name, bootstrap=True) for name in NAMES}
    for store, _ in members.values():
        await wait_until(lambda store=store: store.commit(puts={"key": b"first"}))
    await stop_member(*members["a"])
    (store, _), (peer_store, _) = members["b"], members["c"]
    await wait_until(lambda: store.commit(puts={"key": b"last"}))

    was_injected = inject_election(store, peer_store)
    await store.prepare_stop()
    assert was_injected()
    assert peer_store._supervisor._stop_notice is not None
    await stop_member(*members["b"])

    store, _ = await start_member("b")
    assert (await wait_until(lambda: store.get("key"))).value == b"last"


async def test_repeated_join_keeps_the_copy_from_before_the_restart(start_member, tmp_path):
    members = {name: await start_member(name, bootstrap=True) for name in NAMES}
    for store, _ in members.values():
        await wait_until(lambda store=store: store.commit(puts={"key": b""}))
    await stop_member(*members["c"])
    (copy,) = (tmp_path / "c").glob("copy-*")
    store, _ = await start_member("c")
    send_request = store._peers.send_request

    async def fail_first_promotion(name, request, result_type):
        if isinstance(request, PromoteLearner):
            store._peers.send_request = send_request
            raise FormatError("the response is malformed")
        return await send_request(name, request, result_type)

    store._peers.send_request = fail_first_promotion
    await wait_until(lambda: store.get("key"))
    assert store._peers.send_request is send_request, "no promotion has failed"
    assert [path.name for path in (tmp_path / "c").glob("previous-*")] == [
        copy.name.replace("copy", "previous")
    ]
