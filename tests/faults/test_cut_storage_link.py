"""One storage node cannot connect to another, and restarts."""

import contextlib
from types import SimpleNamespace

import pytest

from pinch.common.errors import NotFoundError, UnavailableError
from pinch.server.storage import peer_router
from tests.support.faults import count_replicas, list_chunks, replace_disk
from tests.support.trees import create_random_files


@pytest.mark.parametrize("loses_disk", [False, True])
def test_append_succeeds_after_a_restart_behind_a_cut_link(create_cluster, tmp_path, loses_disk):
    cluster, files = create_cluster(3), create_random_files(40, 5000, 0)
    name = cluster.publish_files(files).dataset_name
    (tmp_path / "sitecustomize.py").write_text(
        "from pinch.common.transport.client import HttpClient\n"
        "send_request = HttpClient.send_request\n"
        "HttpClient.send_request = lambda self, address, *arguments, **options: send_request(\n"
        f"    self, '127.0.0.1:1' if address == {cluster.get_node('storage-1').address!r} else address,\n"
        "    *arguments, **options)\n"
    )
    cluster.kill_nodes("storage-0")
    if loses_disk:
        replace_disk(cluster, "storage-0")
    cluster.start_node("storage-0", ["env", f"PYTHONPATH={tmp_path}"])
    (tmp_path / "session").mkdir()
    (tmp_path / "session/new.bin").write_bytes(b"new")
    cluster.run_pinch("publish", tmp_path / "session", name, "--base", name, "--timeout=90")
    version = cluster.list_versions(name)[-1]
    assert count_replicas(cluster, version, list_chunks(cluster, version)) == {2}
    cluster.kill_nodes("storage-1")
    assert cluster.read_files(name) == files | {"new.bin": b"new"}


async def test_only_a_lasting_failure_is_relayed(monkeypatch):
    clock, addresses = SimpleNamespace(now=0), []
    errors = {"peer": UnavailableError, "old": NotFoundError, "new": UnavailableError}

    async def send_request(address, *arguments, **options):
        addresses.append(address)
        if address in errors:
            raise errors[address](address)
        return b""

    async def list_attempts(now):
        clock.now = now
        addresses.clear()
        with contextlib.suppress(UnavailableError):
            await router.send_request(SimpleNamespace(name="n", address="peer"), "/v1/inventory", None)
        return addresses

    monkeypatch.setattr(peer_router, "time", SimpleNamespace(monotonic=lambda: clock.now))
    router = peer_router.PeerRouter(SimpleNamespace(send_request=send_request), ["old", "new"])
    assert await list_attempts(0) == ["peer"]
    assert await list_attempts(9) == ["peer"]
    assert await list_attempts(10) == ["old", "new", "peer"]
    assert await list_attempts(19) == ["peer"]
    del errors["new"]
    assert await list_attempts(20) == ["old", "new"]
    assert await list_attempts(21) == ["new"]
    del errors["peer"]
    assert await list_attempts(610) == ["peer"]
    assert await list_attempts(630) == ["peer"]
