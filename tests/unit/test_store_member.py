"""The parts of a member: its data directory, its etcd process, its log and its retries."""

import asyncio
import contextlib
import shutil
import ssl
from types import SimpleNamespace

import aiohttp
import psutil
import pytest
from aiohttp import test_utils
from msgspec.structs import replace

from pinch.common.errors import UnavailableError, UsageError
from pinch.common.transport.certificates import Credentials, issue_node_certificate
from pinch.common.transport.tls import create_pinning_context
from pinch.server.metadata.store import directory as directory_module
from pinch.server.metadata.store import wal
from pinch.server.metadata.store.client_listener import ClientListener
from pinch.server.metadata.store.directory import MemberDirectory
from pinch.server.metadata.store.embedded import EmbeddedStore
from pinch.server.metadata.store.gate import Join, MemberReport
from pinch.server.metadata.store.gateway import EtcdGateway, EtcdMember, Header, MessageTooLargeError
from pinch.server.metadata.store.interface import ABSENT, get_key_range
from pinch.server.metadata.store.peers import PEER_PATH
from pinch.server.metadata.store.process import EtcdProcess, find_etcd
from pinch.server.metadata.store.records import RecordClient
from pinch.server.metadata.store.replicated import EtcdStore
from pinch.server.metadata.store.supervisor import MemberSupervisor
from tests.store_cluster import create_settings, wait_until
from tests.store_replica import create_application, get_host
from tests.support.certificates import write_credentials


@pytest.fixture
def all_settings(tmp_path):
    all_settings, _ = create_settings(tmp_path)
    yield all_settings
    for settings in all_settings.values():
        shutil.rmtree(settings.data_directory, ignore_errors=True)


@pytest.fixture
def settings(all_settings):
    return all_settings["a"]


async def call_unreachable_peer(name, path, body):
    raise UnavailableError(f"{name} is down")


@contextlib.asynccontextmanager
async def run_member(settings, mode="create", member_names=()):
    directory = MemberDirectory(settings.data_directory, settings.cluster_id)
    await directory.open()
    listener = ClientListener()
    gateway = EtcdGateway(listener.url, listener.tls_context)
    try:
        async with EtcdProcess(
            settings, directory, listener, settings.data_directory / "copy-1", mode, member_names
        ):
            await wait_until(gateway.get_status)
            yield gateway
    finally:
        await gateway.close()
        listener.close()
        await directory.close()


async def write_keys(settings, keys):
    """Write keys to a new single member, and return the end of its log."""
    async with run_member(settings) as gateway:
        records = RecordClient(gateway, "a", str)
        for key in keys:
            await records.apply_transaction({}, {key: b"value"}, ())
        applied_index = (await gateway.get_status()).applied_index
    tail = wal.read_log_tail(settings.data_directory / "copy-1")
    assert tail.position.entry_index >= applied_index
    return tail


async def test_missing_etcd_is_reported_with_the_install_command(settings, monkeypatch, tmp_path):
    monkeypatch.setenv("PATH", str(tmp_path))
    with pytest.raises(UsageError, match="apt-get install etcd-server"):
        await EtcdStore(settings, call_unreachable_peer).start()


@pytest.mark.parametrize(
    ("version", "is_supported"),
    [
        ("3.3.25", False),
        ("3.4.9", False),
        ("3.4.16", True),
        ("3.5.2", False),
        ("3.5.16", True),
        ("3.6.0", False),
    ],
)
def test_only_supported_etcd_versions_are_accepted(monkeypatch, tmp_path, version, is_supported):
    (tmp_path / "etcd").write_text(f"#!/bin/sh\necho 'etcd Version: {version}'; echo 'Go Version: 3.4.99'")
    (tmp_path / "etcd").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path))
    if is_supported:
        assert find_etcd() == str(tmp_path / "etcd")
    else:
        with pytest.raises(UsageError, match=f"has version {version}, and Pinch needs etcd 3.4 from 3.4.16"):
            find_etcd()


async def test_pages_shrink_until_they_fit_the_gateway(settings):
    class LimitedGateway:
        async def call(self, method, request, *arguments, **options):
            if request.get("limit", 0) > 2:
                raise MessageTooLargeError("grpc: received message larger than max")
            return await gateway.call(method, request, *arguments, **options)

    async with run_member(settings) as gateway:
        records = RecordClient(LimitedGateway(), "a", str)
        await records.apply_transaction({}, dict.fromkeys("abcde", b""), ())
        await records.verify_records()
        assert [record.key for record in await records.read_range(*get_key_range(""))] == list("abcde")


async def test_directory_belongs_to_one_process_and_one_cluster(settings, monkeypatch):
    monkeypatch.setattr(directory_module, "LOCK_TIMEOUT_SECONDS", 0)
    store = EtcdStore(settings, call_unreachable_peer)
    await store.start()
    with pytest.raises(UsageError, match="in use by another process"):
        await EtcdStore(settings, call_unreachable_peer).start()
    await store.stop()
    with pytest.raises(UsageError, match="belongs to cluster"):
        await EtcdStore(replace(settings, cluster_id="other"), call_unreachable_peer).start()


async def test_replica_without_peers_refuses_operations_and_malformed_requests(settings):
    store, application = create_application(settings, http_port=1, bootstrap=True)
    async with test_utils.TestClient(test_utils.TestServer(application)) as client:
        with pytest.raises(UnavailableError, match="not serving"):
            await store.get("key")
        for body in b"", b"\xff", b'{"type": "Unknown"}':
            assert (await client.post(PEER_PATH, data=body)).status == 400
        stale_request = {"type": "PromoteLearner", "incarnation": "earlier", "member_id": 1}
        assert "restarted" in await (await client.post(PEER_PATH, json=stale_request)).text()
    assert store.get_state().phase == "stopped"


async def test_embedded_store_keeps_records_and_revisions_across_restarts(tmp_path):
    store = EmbeddedStore(tmp_path)
    await store.start()
    await store.commit(puts={"key": b"value"})
    record = await store.get("key")
    await store.stop()
    with pytest.raises(UnavailableError, match="stopped"):
        await store.get("key")
    await store.start()
    await store.commit(puts={"later": b""})
    assert await store.get("key") == record
    assert (await store.get("later")).revision > record.revision
    await store.stop()


async def test_etcd_is_open_only_to_its_owner_and_to_metadata_certificates(settings, tmp_path):
    authority = Credentials((tmp_path / "ca.pem").read_text(), (tmp_path / "ca.key").read_text())

    async def request_members(role, address=settings.peer_addresses["a"], path="members"):
        context = create_pinning_context()
        context.minimum_version = ssl.TLSVersion.TLSv1_2
        if role:
            files = tmp_path / "client.pem", tmp_path / "client.key"
            write_credentials(issue_node_certificate(authority, get_host(settings, "a"), role), *files)
            context.load_cert_chain(*files)
        url = f"https://{address}/{path}"
        async with aiohttp.ClientSession() as session, session.get(url, ssl=context) as response:
            return await response.json()

    async with run_member(settings):
        assert settings.data_directory.stat().st_mode & 0o777 == 0o700
        listeners = [
            f"{connection.laddr.ip}:{connection.laddr.port}"
            for child in psutil.Process().children()
            if f"--initial-cluster-token={settings.cluster_id}" in child.cmdline()
            for connection in child.net_connections("tcp")
            if connection.status == psutil.CONN_LISTEN
        ]
        listeners.remove(settings.peer_addresses["a"])
        (client_address,) = listeners
        assert client_address.startswith("127.0.0.1:")
        for role in None, "storage", "metadata":
            with pytest.raises(aiohttp.ClientConnectionError):
                await request_members(role, client_address, "version")
        assert [member["name"] for member in await request_members("metadata")] == ["a"]
        for role in None, "storage":
            with pytest.raises(aiohttp.ClientError):
                await request_members(role)


@pytest.mark.parametrize("lost_message", ["request", "response"])
async def test_transaction_applies_once_and_reports_its_outcome_despite_lost_messages(settings, lost_message):
    class LossyGateway:
        """Loses every second message."""

        call_count = 0

        async def call(self, *arguments):
            self.call_count += 1
            if self.call_count % 2 == 0:
                return await gateway.call(*arguments)
            if lost_message == "response":
                await gateway.call(*arguments)
            raise UnavailableError(f"lost {lost_message}")

    async with run_member(settings) as gateway:
        for key in "first process", "second process":
            records = RecordClient(LossyGateway(), "a", str)
            assert await records.apply_transaction({key: ABSENT}, {key: b"1"}, ())
            assert not await records.apply_transaction({key: ABSENT}, {key: b"2"}, ())
            assert [record.value for record in await records.read_range(*get_key_range(key))] == [b"1"]


async def test_read_does_not_share_a_barrier_that_was_sent_before_it():
    barrier_count, release = 0, asyncio.Event()

    class BlockingGateway:
        async def call(self, method, request, response_type, timeout_seconds):
            nonlocal barrier_count
            barrier_count += method == "kv/deleterange"
            await release.wait()
            return response_type(header=Header())

    records = RecordClient(BlockingGateway(), "a", str)
    reads = [asyncio.create_task(records.read_range(b"a", b"b")) for _ in range(10)]
    await asyncio.sleep(0)
    release.set()
    await asyncio.gather(*reads)
    assert barrier_count == 2


async def test_recovery_keeps_entries_beyond_the_stored_commit_index(settings):
    tail = await write_keys(settings, ["first", "last"])
    # As on a follower that died before it learned of the commit: the entry is in the log alone.
    (tail.etcd_directory / "member" / "snap" / "db").unlink()
    content = tail.segment.read_bytes()[: tail.valid_bytes]
    end_offset = next(
        offset for record, offset in wal._read_records(tail.segment) if b"last" in record.get(3, b"")
    )
    tail.segment.write_bytes(content[:end_offset])

    wal.append_commit_record(wal.read_log_tail(tail.etcd_directory), term=10)

    assert wal.read_log_tail(tail.etcd_directory).position.term == 10
    async with run_member(settings, "recover") as gateway:
        records = await RecordClient(gateway, "a", str).read_range(*get_key_range(""))
    assert [record.key for record in records] == ["first", "last"]


async def test_recovery_starts_from_a_learner(all_settings):
    voter, learner = all_settings["a"], all_settings["b"]
    async with run_member(voter) as gateway:
        await RecordClient(gateway, "a", str).apply_transaction({}, {"key": b"value"}, ())
        await gateway.add_learner(learner.get_peer_url("b"))
        async with run_member(learner, "join", ["a", "b"]) as learner_gateway:
            assert (await learner_gateway.get_status()).is_learner

    wal.append_commit_record(wal.read_log_tail(learner.data_directory / "copy-1"), term=10)

    async with run_member(learner, "recover") as gateway:
        records = await RecordClient(gateway, "b", str).read_range(*get_key_range(""))
        assert [record.key for record in records] == ["key"]
        assert [member.is_learner for member in await gateway.list_members()] == [False]


async def test_position_comes_from_the_previous_segment_if_the_last_has_no_entry(settings):
    tail = await write_keys(settings, ["key"])
    header_bytes = [offset for _, offset in wal._read_records(tail.segment)][1]
    next_segment = tail.segment.with_name(f"{1:016x}-{tail.position.entry_index + 1:016x}.wal")
    with tail.segment.open("rb") as file:
        next_segment.write_bytes(file.read(header_bytes))
    next_tail = wal.read_log_tail(tail.etcd_directory)
    assert (next_tail.segment, next_tail.position) == (next_segment, tail.position)


async def test_damaged_log_ends_at_its_last_valid_record(settings):
    tail = await write_keys(settings, ["first", "last"])
    content = tail.segment.read_bytes()[: tail.valid_bytes]
    assert content.count(b"last") > 0
    for offset in range(0, len(content), 7):
        for damaged in (
            content[:offset],
            content[:offset] + bytes([content[offset] ^ 0x41]) + content[offset + 1 :],
        ):
            tail.segment.write_bytes(damaged)
            damaged_tail = wal.read_log_tail(tail.etcd_directory)
            assert damaged_tail is None or damaged_tail.position <= tail.position
    tail.segment.write_bytes(content.replace(b"last", b"lost"))
    assert wal.read_log_tail(tail.etcd_directory).position < tail.position


async def test_learner_is_not_replaced_on_a_report_from_before_its_join(settings):
    learner = EtcdMember(2, [settings.get_peer_url("c")], is_learner=True)
    sponsor = MemberReport("b", "", is_stopped=False, members=[learner])
    later_sponsor = replace(sponsor, members=[replace(learner, is_learner=False)])
    rounds = [[sponsor, MemberReport("c", "", is_stopped=True)], [later_sponsor]]
    peers = SimpleNamespace(collect_reports=lambda: asyncio.sleep(0, rounds.pop(0)))
    directory = MemberDirectory(settings.data_directory, settings.cluster_id)
    supervisor = MemberSupervisor(settings, directory, peers, None, False)
    action, _ = await supervisor._wait_for_gate()
    await supervisor.close()
    assert action == Join([later_sponsor])
