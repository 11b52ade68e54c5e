"""A sponsor gives etcd's only learner slot to no member that it cannot reach."""

import contextlib

import pytest

from pinch.common.errors import UnavailableError
from pinch.server.metadata.store.peers import AddLearner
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
