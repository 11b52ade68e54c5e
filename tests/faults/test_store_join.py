"""A sponsor gives etcd's only learner slot to no member that it cannot reach."""

import asyncio
import contextlib
import socket

import pytest

from pinch.common.errors import UnavailableError
from pinch.server.metadata.store.peers import PEER_PATH, AddLearner
from tests.store_cluster import create_settings, wait_until
from tests.store_replica import start_stores


async def test_member_that_accepts_no_connection_gets_no_learner(tmp_path, monkeypatch):
    async with contextlib.AsyncExitStack() as stack:
        stores = await start_stores(stack, *create_settings(tmp_path))
        for store in stores:
            await wait_until(lambda store=store: store.commit(puts={"start": b""}))
        sponsor = stores[0]._supervisor
        call_peer, changes = sponsor._peers._call_peer, []

        async def call_unless_firewalled(name, *arguments):
            if name == "b":
                raise UnavailableError("b accepts no connection")
            return await call_peer(name, *arguments)

        async def record_change(request):
            changes.append(request.name)

        monkeypatch.setattr(sponsor._peers, "_call_peer", call_unless_firewalled)
        monkeypatch.setattr(sponsor, "_change_membership", record_change)
        with pytest.raises(UnavailableError, match="accepts no connection"):
            await sponsor.handle_request(AddLearner(sponsor._incarnation, "b", None))
        await sponsor.handle_request(AddLearner(sponsor._incarnation, "c", None))
        assert changes == ["c"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the sponsor checks only the other port")
async def test_member_whose_etcd_port_drops_packets_gets_no_learner(tmp_path, monkeypatch):
    async with contextlib.AsyncExitStack() as stack:
        stores = await start_stores(stack, *create_settings(tmp_path))
        for store in stores:
            await wait_until(lambda store=store: store.commit(puts={"start": b""}))
        sponsor, changes = stores[0]._supervisor, []
        # A listener whose backlog is full drops further handshakes.
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0), backlog=0))
        stack.enter_context(socket.create_connection(listener.getsockname()))

        async def record_change(request):
            changes.append(request.name)

        with monkeypatch.context() as patch, contextlib.suppress(UnavailableError):
            port = listener.getsockname()[1]
            patch.setitem(sponsor._settings.peer_addresses, "b", f"127.0.0.1:{port}")
            call_peer = sponsor._peers._call_peer
            report = await call_peer("c", PEER_PATH, b'{"type": "GetReport"}')
            patch.setattr(sponsor._peers, "_call_peer", lambda *_: asyncio.sleep(0, report))
            patch.setattr(sponsor, "_change_membership", record_change)
            await sponsor.handle_request(AddLearner(sponsor._incarnation, "b", None))
        assert changes == []
