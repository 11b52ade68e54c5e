"""The publisher's retries."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest

from pinch.common.errors import UnavailableError
from pinch.common.transport.status import StaleEpochError
from pinch.model.digest import create_chunk_reference
from pinch.model.membership import add_nodes
from pinch.model.messages import Chunk, ConfirmationResult
from pinch.model.ownership import Member, Placement
from pinch.tools.publisher.uploader import Uploader
from tests.support.waiting import TIMEOUT_SECONDS

PLACEMENT = add_nodes(Placement(), [Member(f"n{i}", f"host:{i + 1}", f"d{i}", True) for i in range(2)])
CHUNK = Chunk(create_chunk_reference(b"data"), memoryview(b"data"))


class FakeCluster:
    """Its nodes hold every chunk in `final_epoch`. Each request for the placement returns the next epoch."""

    def __init__(self, final_epoch):
        self.node_request_count = 0
        self._epoch, self._final_epoch = PLACEMENT.epoch, final_epoch
        self.http = SimpleNamespace(with_token=lambda token: SimpleNamespace(send_request=self._answer_node))

    async def send_request(self, method, path):
        self._epoch += 1
        return msgspec.msgpack.encode(msgspec.structs.replace(PLACEMENT, epoch=self._epoch))

    async def _answer_node(self, *arguments, query, timeout_seconds):
        self.node_request_count += 1
        if query["epoch"] < self._final_epoch:
            await asyncio.sleep(0.02)
            raise StaleEpochError("stale")
        return msgspec.msgpack.encode(ConfirmationResult([], "first"))

    def create_uploader(self, timeout_seconds):
        registration = SimpleNamespace(placement=PLACEMENT, capability="", dataset_id="ab" * 16)
        return Uploader(self, registration, timeout_seconds)


async def test_new_placement_is_tried_after_the_timeout():
    uploader = FakeCluster(PLACEMENT.epoch + 2).create_uploader(0.01)
    assert await uploader.upload_chunks({CHUNK.reference: CHUNK}) == 0


async def test_recurring_chunk_is_verified_once():
    cluster = FakeCluster(PLACEMENT.epoch)
    uploader = cluster.create_uploader(1)
    for _ in range(3):
        await uploader.upload_chunks({CHUNK.reference: CHUNK})
    assert cluster.node_request_count == 2


async def test_publisher_that_is_cut_off_gives_up(monkeypatch):
    async def drop_request(*arguments, **options):
        await asyncio.Event().wait()

    monkeypatch.setattr(FakeCluster, "send_request", drop_request)
    monkeypatch.setattr(FakeCluster, "_answer_node", drop_request)
    uploader = FakeCluster(PLACEMENT.epoch).create_uploader(0.1)
    with pytest.raises(UnavailableError, match="no node of the cluster has answered"):
        await asyncio.wait_for(uploader.upload_chunks({CHUNK.reference: CHUNK}), TIMEOUT_SECONDS)
