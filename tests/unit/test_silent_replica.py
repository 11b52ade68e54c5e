"""The steps of a restart do not each wait for a silent replica."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest

from pinch.common.errors import UnavailableError
from pinch.model.messages import Inventory, ReplicaStatus
from pinch.server.metadata import manifests
from pinch.server.metadata.store import peers
from pinch.server.metadata.store.gate import MemberReport


@pytest.mark.parametrize("has_expired", [False, True])
async def test_only_the_first_round_of_reports_waits_for_a_silent_peer(monkeypatch, has_expired):
    is_reachable = asyncio.Event()
    monkeypatch.setattr(peers, "SILENCE_EXPIRY_SECONDS", 3600, raising=False)

    async def call_peer(name, path, body):
        if name == "silent":
            await is_reachable.wait()
            await asyncio.sleep(2 * peers.SILENT_PEER_WAIT_SECONDS)
        report = msgspec.json.encode(MemberReport(name, "", is_stopped=True))
        return msgspec.json.encode(peers.PeerResponse(msgspec.Raw(report)))

    async def collect_names():
        return [report.name for report in await asyncio.wait_for(client.collect_reports(), 30)]

    client = peers.PeerClient(SimpleNamespace(peer_names=["running", "silent"]), call_peer)
    assert await collect_names() == ["running"]
    monkeypatch.setattr(peers, "REPORT_TIMEOUT_SECONDS", 3600)
    assert await collect_names() == ["running"]
    is_reachable.set()
    if has_expired:
        monkeypatch.setattr(peers, "SILENCE_EXPIRY_SECONDS", 0)
    else:
        await asyncio.gather(*client._report_tasks)
    assert await collect_names() == ["running", "silent"]


async def test_catch_up_lists_no_pages_of_a_peer_that_fails_its_probe(monkeypatch):
    listed_addresses = set()

    async def send_request(address, *arguments, **options):
        if address == "silent":
            raise UnavailableError("the request timed out")
        return msgspec.msgpack.encode(ReplicaStatus("running", address, "waiting"))

    async def list_pages(peer, selection):
        listed_addresses.add(peer._address)
        return Inventory({})

    monkeypatch.setattr(manifests, "_list_pages", list_pages)
    store = SimpleNamespace(
        _http=SimpleNamespace(send_request=send_request),
        _peer_addresses=["running", "silent"],
        _copy_inventory=lambda *_: asyncio.sleep(0),
    )
    await manifests.ManifestStore.copy_peer_pages(store)
    assert listed_addresses == {"running"}
