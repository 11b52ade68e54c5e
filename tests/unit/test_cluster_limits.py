"""Wrong clocks, the age of tickets, nodes that have never run, and collections under changing epochs."""

import asyncio
import socket
import ssl
import time
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from pinch.common.errors import AuthorizationError
from pinch.common.transport import clock, corruption
from pinch.common.transport.client import create_probing_socket
from pinch.common.transport.protocol_version import SCHEME
from pinch.common.transport.revocations import RevocationFollower, RevocationUpdate
from pinch.common.transport.status import StaleEpochError
from pinch.common.transport.tokens import Claims, TokenSigner, TokenVerifier, create_signing_key
from pinch.model.balancing import update_placement
from pinch.model.chunk_request import TICKET_LIFETIME_SECONDS, Offer, RangeRequest
from pinch.model.chunk_serving import is_ticket_valid
from pinch.model.digest import ChunkReference
from pinch.model.membership import add_nodes
from pinch.model.messages import ChunkDamage, Collection, Inventory, ReplicationStatus
from pinch.model.ownership import Member, Placement
from pinch.server.metadata.client import synchronize_clock
from pinch.tools.cluster import collector
from pinch.tools.publisher.inherited import wait_for_inherited_chunks

DAY_SECONDS = 86400


def shift_clock(monkeypatch, days):
    shifted = SimpleNamespace(time=lambda: time.time() + days * DAY_SECONDS, monotonic=time.monotonic)
    monkeypatch.setattr(clock, "time", shifted)


def reply_with(create_message):
    async def send_request(*arguments, **options):
        return msgspec.msgpack.encode(create_message())

    return SimpleNamespace(send_request=send_request)


async def test_storage_node_with_a_fast_clock_follows_the_replicas(monkeypatch):
    signer = TokenSigner(create_signing_key())
    header = f"{SCHEME} {signer.create_capability('read', '0' * 32)}"
    expired_header = f"{SCHEME} {signer.sign_claims(Claims('read', expires_at=int(time.time()) - 60))}"
    verifier = TokenVerifier(signer.public_key)
    shift_clock(monkeypatch, 40)
    with pytest.raises(AuthorizationError):
        verifier.verify_header(header)
    metadata = reply_with(lambda: RevocationUpdate("", {}, time.time()))
    await RevocationFollower(metadata, verifier).fetch_revocations()
    verifier.verify_header(header)
    with pytest.raises(AuthorizationError):
        verifier.verify_header(expired_header)


async def test_replica_with_a_slow_clock_issues_valid_capabilities(monkeypatch):
    cluster_clock, peers = clock.ClusterClock(), reply_with(lambda: int(1000 * time.time()))
    signer = TokenSigner(create_signing_key(), cluster_clock)
    shift_clock(monkeypatch, -400)
    for addresses in (["first", "second"], ["first"], []):  # The peers fail, one after the other.
        await synchronize_clock(cluster_clock, peers, addresses)
        claims = TokenVerifier(signer.public_key).decode_token(signer.create_capability("read", "0" * 32))
        assert claims.expires_at > time.time() + 29 * DAY_SECONDS


def test_ticket_expires():
    offer, request = (
        Offer("127.0.0.1", 1, bytes(32), bytes(32)),
        RangeRequest("0" * 32, "1" * 64, 0, 1, 1, False),
    )
    ticket = offer.create_ticket(request, 1000).encode()
    assert is_ticket_valid(offer, ticket, request, 1000 + TICKET_LIFETIME_SECONDS)
    for altered in (ticket, ticket.replace(b"_1000", b"_2000"), ticket.removesuffix(b"_1000"), ticket + b"x"):
        assert not is_ticket_valid(offer, altered, request, 2000)
    assert not is_ticket_valid(offer, ticket.removesuffix(b"_1000"), request, 1000)


def test_nodes_that_have_never_run_do_not_stop_a_repair():
    running = [Member(name, f"{name}:1", name, True, machine_id=name) for name in "abc"]
    added = [Member(name, f"{name}:1", name) for name in "def"]
    placement = add_nodes(add_nodes(Placement(), running), added)
    members = [replace(running[0], is_live=False), *placement.members[1:]]
    assert all(group.owners.keys() == {1, 2} for group in update_placement(placement, members).groups)


async def test_collection_finishes_although_every_attempt_meets_a_new_epoch(monkeypatch):
    placement = add_nodes(Placement(), [Member(name, f"{name}:1", name, True) for name in "ab"])
    page_count, listed_counts = 2 * collector.MAX_ATTEMPT_COUNT, {}

    async def begin_collection(*arguments):
        listed_counts.clear()
        return Collection("0" * 32, [], placement)

    class Node:
        """Lists one page in each epoch."""

        def __init__(self, http, address):
            self._address = address

        async def list_chunks(self, selection, epoch):
            if listed_counts.get(self._address):
                raise StaleEpochError("the epoch is stale")
            listed_counts[self._address] = 1
            chunks = [ChunkReference(bytes([selection.start_byte]) * 32, 1)] * (
                selection.start_byte < page_count
            )
            return Inventory({"0" * 32: chunks})

        async def delete_chunks(self, *arguments):
            pass

    monkeypatch.setattr(collector, "INVENTORY_PAGE_SIZE", 1)
    monkeypatch.setattr(collector, "begin_collection", begin_collection)
    monkeypatch.setattr(collector, "ChunkClient", Node)
    result = await collector.collect_garbage(SimpleNamespace(http=None, addresses=[]), "study")
    assert (result.errors, result.deleted_file_count) == ([], 2 * page_count)


async def test_every_corrupt_chunk_of_a_burst_is_reported(monkeypatch):
    responses = []
    connection = SimpleNamespace(
        send=lambda *arguments: responses.append(arguments[-1]), close=lambda reason: None
    )
    monkeypatch.setattr(corruption, "Connection", lambda *arguments: connection)
    reporter = corruption.CorruptionReporter(ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
    for index in range(20):
        reporter.report_chunk("node:1", "0" * 32, ChunkReference(bytes([index]) * 32, 1), "token")
    assert len(responses) == corruption.MAX_REPORT_COUNT
    final_wait = asyncio.create_task(reporter.wait_for_reports())
    for response in responses:
        response.future.set_result((200, b""))
        await asyncio.sleep(0)
    await final_wait
    assert len(responses) == 20


def test_idle_connections_are_probed():
    with create_probing_socket((socket.AF_INET, socket.SOCK_STREAM, 0, "", ("", 0))) as connection:
        assert connection.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)
        assert connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE) <= 10


async def test_append_asks_another_replica_than_one_that_is_cut_off():
    async def send_request(*arguments, **options):
        count = 128 if metadata.addresses[0] == "cut off" else 0
        return msgspec.msgpack.encode(ReplicationStatus(7, count, ChunkDamage(), ChunkDamage(), not count))

    metadata = SimpleNamespace(addresses=["cut off", "connected"], send_request=send_request)
    base = SimpleNamespace(dataset_name="study", number=1, label="study@1")
    assert (await wait_for_inherited_chunks(metadata, base, lambda path: True, 0)).epoch == 7
