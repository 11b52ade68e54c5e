"""A sponsor gives etcd's only learner slot to no member that it cannot reach."""

import contextlib
import socket

import pytest

from pinch.common.errors import UnavailableError
from pinch.server.metadata.store.peers import AddLearner
from tests.store_cluster import create_settings, wait_until
from tests.store_replica import start_stores


@pytest.fixture
async def stores(tmp_path):
    async with contextlib.AsyncExitStack() as stack:
        stores = await start_stores(stack, *create_settings(tmp_path))
        for store in stores:
            await wait_until(lambda store=store: store.commit(puts={"start": b""}))
        yield stores


@pytest.mark.parametrize("drops_packets", [True, False], ids=["drop", "reject"])
async def test_member_whose_etcd_port_is_firewalled_gets_no_learner(stores, monkeypatch, drops_packets):
    sponsor, changes = stores[0]._supervisor, []

    async def record_change(request):
        changes.append(request.name)

    with socket.socket() as listener, socket.socket() as client:
        listener.bind(("127.0.0.1", 0))
        if drops_packets:  # A listener whose backlog is full drops further handshakes.
            listener.listen(0)
            client.connect(listener.getsockname())
        monkeypatch.setitem(sponsor._settings.peer_addresses, "b", f"127.0.0.1:{listener.getsockname()[1]}")
        monkeypatch.setattr(sponsor, "_change_membership", record_change)
        with pytest.raises(UnavailableError, match="cannot connect to the etcd port"):
            await sponsor.handle_request(AddLearner(sponsor._incarnation, "b", None, is_listening=True))
        await sponsor.handle_request(AddLearner(sponsor._incarnation, "c", None, is_listening=True))
    assert changes == ["c"]


async def test_member_whose_api_port_is_firewalled_rejoins(stores, monkeypatch):
    requests = []
    for store in stores[:2]:

        async def call_unless_firewalled(name, *arguments, call_peer=store._peers._call_peer):
            if name == "c":
                raise UnavailableError("c accepts no connection")
            return await call_peer(name, *arguments)

        async def record_change(request, change_membership=store._supervisor._change_membership):
            requests.append(request)
            return await change_membership(request)

        monkeypatch.setattr(store._peers, "_call_peer", call_unless_firewalled)
        monkeypatch.setattr(store._supervisor, "_change_membership", record_change)
    await stores[2].stop()
    await stores[2].start()
    await wait_until(lambda: stores[2].commit(puts={"end": b""}))
    assert {request.is_listening for request in requests if isinstance(request, AddLearner)} == {True}
