"""A copy of a mutating request reaches a replica after its client has had an answer, or has given up."""

import asyncio
import contextlib
import uuid
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from urllib.parse import urlencode

import pytest

from pinch.common.errors import PinchError, UnavailableError
from pinch.common.transport.client import HttpClient, MetadataClient, decode_message
from pinch.common.transport.pipelined_client import PipelinedClient
from pinch.common.transport.revocations import RevocationRequest
from pinch.common.transport.status import ConflictError
from pinch.common.transport.tls import create_client_context
from pinch.model.messages import TagRequest
from pinch.model.ownership import Member
from pinch.model.protocol import Admission, AdmissionRequest
from pinch.server.storage.client import fetch_placement
from pinch.tools.cluster.administration import call_cluster
from pinch.worker.agent.metadata_client import MetadataClient as WorkerMetadataClient
from tests.support.cluster import Cluster, call_at_step, create_dataset_name
from tests.support.trees import write_tree
from tests.support.waiting import TIMEOUT_SECONDS, wait_until
from tests.support.wire import Run, call_metadata, send_request


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("late-requests"), 3, embedded_metadata=False) as cluster:
        yield cluster


@pytest.fixture
def name(cluster):
    """A dataset with two versions."""
    name = create_dataset_name()
    for content in (b"1", b"2"):
        cluster.publish_files({"a": content}, name)
    return name


def call_endpoint(cluster, method, path, message=None, **options):
    return call_cluster(
        lambda metadata: metadata.send_request(method, path, message, **options), cluster.config
    )


@contextlib.contextmanager
def record_requests(cluster, drops=False):
    """Yield a function that sends the block's mutating requests again, and returns the responses."""
    requests, send_original = [], HttpClient.send_request

    async def send_recorded(client, address, method, path, message=None, **options):
        if method != "GET" and address in cluster.config.metadata_addresses:
            requests.append((method, f"{path}?{urlencode(options.get('query') or {})}", message))
            if drops:
                await asyncio.sleep(TIMEOUT_SECONDS)
        return await send_original(client, address, method, path, message, **options)

    def replay_requests(selection=slice(None), accepts_unavailable=True):
        """Without accepts_unavailable, wait until each replica answers with another status than 503."""

        def get_response(address, request):
            response = send_request(cluster.config, address, *request)
            return (accepts_unavailable or response[0] != 503) and response

        assert requests[selection]
        return [
            wait_until(partial(get_response, address, request), f"an answer of {address}")
            for request in requests[selection]
            for address in cluster.config.metadata_addresses
        ]

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(HttpClient, "send_request", send_recorded)
        yield replay_requests


def get_tags(cluster, name):
    return decode_message(call_endpoint(cluster, "GET", "/v1/tags"), dict)[name]


def set_tag(cluster, name, version, **options):
    call_endpoint(cluster, "PUT", f"/v1/datasets/{name}/tags/paper", TagRequest(version, True), **options)


def test_refused_deletion_stays_refused(cluster, name):
    with Run(cluster.config, f"{name}@1"), record_requests(cluster) as replay, pytest.raises(ConflictError):
        call_endpoint(cluster, "DELETE", f"/v1/datasets/{name}/versions/1")
    assert {status for status, _ in replay(accepts_unavailable=False)} == {409}
    assert len(cluster.list_versions(name)) == 2


@pytest.mark.parametrize("has_tag", [False, True])
def test_tag_deletion_spares_a_later_tag(cluster, name, has_tag):
    if has_tag:
        set_tag(cluster, name, "1")
    with record_requests(cluster) as replay:
        call_endpoint(cluster, "DELETE", f"/v1/datasets/{name}/tags/paper")
    set_tag(cluster, name, "2")
    replay()
    assert get_tags(cluster, name) == {"paper": 2}


def test_tag_does_not_move_back(cluster, name):
    with record_requests(cluster) as replay:
        set_tag(cluster, name, "1")
    set_tag(cluster, name, "2")
    responses = replay(accepts_unavailable=False)
    assert {decode_message(body, dict)["number"] for _, body in responses} == {1}
    assert get_tags(cluster, name) == {"paper": 2}


def test_abandoned_request_says_so_and_has_no_later_effect(cluster, name):
    def abandon_request():
        with record_requests(cluster, drops=True) as replay, pytest.raises(UnavailableError) as error:
            set_tag(cluster, name, "1", retry_seconds=1)
        return "the outcome is unknown" in str(error.value) and replay  # Otherwise nothing was sent in time.

    replay = wait_until(abandon_request, "an unknown outcome")
    set_tag(cluster, name, "2")
    assert {status for status, _ in replay()} == {503}
    assert get_tags(cluster, name) == {"paper": 2}


def test_publish_neither_registers_nor_commits_again(cluster, name):
    with record_requests(cluster) as replay:
        cluster.publish_files({"a": b"withdrawn"}, name)
    cluster.run_pinch("delete", f"{name}@3")
    replay()
    replay(slice(1))  # The registration alone.
    assert [version.number for version in cluster.list_versions(name)] == [1, 2]
    cluster.run_pinch("gc", name)


def test_end_of_a_publish_and_forced_collection_spare_a_later_publish(cluster, name):
    path = f"/v1/datasets/{name}/publishes/{uuid.uuid4().hex}"
    with record_requests(cluster) as replay:
        call_endpoint(cluster, "DELETE", path)
        call_endpoint(cluster, "POST", f"/v1/datasets/{name}/collections", query={"force": 1})
    call_endpoint(cluster, "PUT", path)
    replay()
    assert "1 unfinished publish" in cluster.run_pinch("gc", name, check=False).stderr


def test_end_of_an_overlapping_publish_spares_the_other_one(cluster, tmp_path):
    source, name, messages = write_tree(tmp_path / "source", {"a": b"a" * 5000}), create_dataset_name(), []

    def publish_and_collect():
        cluster.run_pinch("publish", source, name)
        messages.append(cluster.run_pinch("gc", name, check=False).stderr)

    cluster.publish_directory(source, name, report_progress=call_at_step("committing", publish_and_collect))
    assert "1 unfinished publish" in messages[0]
    assert len(cluster.list_versions(name)) == 1
    cluster.run_pinch("gc", name)


def drop_publish_end(monkeypatch):
    """Lose the requests with which publishers of this process end their registrations."""
    send_original = MetadataClient.send_request

    async def send_unless_end(client, method, target, *arguments, **options):
        if method == "DELETE" and "/publishes/" in target:
            raise UnavailableError("the link is cut")
        return await send_original(client, method, target, *arguments, **options)

    monkeypatch.setattr(MetadataClient, "send_request", send_unless_end)


def test_unchanged_publish_that_is_cut_off_at_its_end_does_not_block_collection(
    cluster, monkeypatch, tmp_path
):
    source = write_tree(tmp_path / "source", {"file": b"a" * 5000})
    name = cluster.publish_directory(source).dataset_name
    drop_publish_end(monkeypatch)
    assert cluster.publish_directory(source, name).number == 1
    cluster.run_pinch("gc", name)


def raise_interrupt(*_):
    raise InterruptedError


@pytest.mark.parametrize("has_committed", [False, True])
def test_rerun_completes_a_killed_publish_that_overlapped_another(
    cluster, tmp_path, monkeypatch, has_committed
):
    source, name = write_tree(tmp_path / "source", {"a": b"a" * 5000}), create_dataset_name()

    def publish_until_killed():
        options = {"acknowledge" if has_committed else "check_commit": raise_interrupt}
        with monkeypatch.context() as patch, pytest.raises(InterruptedError):
            drop_publish_end(patch)
            cluster.publish_directory(source, name, **options)

    def overlap_publish():
        with ThreadPoolExecutor(1) as pool:
            pool.submit(publish_until_killed).result()

    cluster.publish_directory(source, name, report_progress=call_at_step("committing", overlap_publish))
    cluster.publish_files({"b": b"b"}, name)
    # Only a publish that has sent its commit recognizes an earlier version than the latest as its own.
    assert cluster.publish_directory(source, name).number == (1 if has_committed else 3)
    cluster.run_pinch("gc", name)


def test_publisher_that_is_cut_off_after_its_commit_does_not_block_collection(cluster, monkeypatch):
    drop_publish_end(monkeypatch)
    cluster.run_pinch("gc", cluster.publish_files({"a": b"a" * 5000}).dataset_name)


def test_worker_does_not_register_again_after_its_run(cluster, name, monkeypatch):
    requests, send_original = [], PipelinedClient.send_request

    def send_recorded(client, address, method, target, token, body):
        requests.append((method, target, body, token))
        return send_original(client, address, method, target, token, body)

    async def register_and_end():
        config = cluster.config
        metadata = WorkerMetadataClient(
            config.metadata_addresses, create_client_context(config.ca_certificate)
        )
        request = AdmissionRequest(name, "1", uuid.uuid4().hex, None)
        with contextlib.closing(metadata):
            for _ in range(2):  # The second admission changes nothing.
                admission = await metadata.call(
                    "POST", "/v1/runs", config.token, request, Admission, TIMEOUT_SECONDS
                )
            target = f"/v1/runs/{admission.version.dataset_id}/{request.run_id}"
            await metadata.request("DELETE", target, admission.capability, None, TIMEOUT_SECONDS)

    monkeypatch.setattr(PipelinedClient, "send_request", send_recorded)
    asyncio.run(register_and_end())
    for request in requests:
        if request[0] == "POST":
            assert call_metadata(cluster.config, *request)[0] == 200
    cluster.run_pinch("delete", f"{name}@1")


def test_revocation_spares_a_later_token(cluster):
    with record_requests(cluster) as replay:
        call_endpoint(cluster, "POST", "/v1/revocations", RevocationRequest([], [], ["ada"]))
    token = cluster.run_pinch("token", "create", "--role", "read", "--all-datasets", "--user", "ada").stdout
    replay(slice(1))
    assert call_metadata(cluster.config, "GET", "/v1/datasets", token=token.strip())[0] == 200


def test_membership_changes_are_not_repeated(create_cluster):
    cluster = create_cluster(3)
    member = Member("spare", cluster.get_node("storage-0").address.replace("127.0.0.1", "127.0.0.2"), "spare")
    with record_requests(cluster) as replay:
        call_endpoint(cluster, "PUT", "/v1/nodes/storage-2/draining", True)
        call_endpoint(cluster, "DELETE", "/v1/nodes/spare", query={"force": 1})
        with pytest.raises(PinchError, match="does not exist"):
            call_endpoint(cluster, "PUT", "/v1/nodes/spare/draining", True)
    call_endpoint(cluster, "PUT", "/v1/nodes/storage-2/draining", False)
    call_endpoint(cluster, "POST", "/v1/nodes", [member])
    replay()
    members = call_cluster(fetch_placement, cluster.config).members
    assert [item.is_draining for item in members] == [False] * 4


def test_backup_has_no_outcomes(cluster, name):
    records = decode_message(call_endpoint(cluster, "GET", "/v1/records"), dict)["records"]
    assert f"datasets/{name}" in records and not any(key.startswith("requests/") for key in records)
