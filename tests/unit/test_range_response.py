"""Responses write into unpublished memory. Overlapping, corrupt and late ones change no verified block."""

import random
from unittest.mock import Mock

import pytest

from pinch.model.chunk_request import RangeRequest
from pinch.model.digest import BLOCK_BYTES, create_chunk_reference, hash_blocks
from pinch.worker.fetch.response import Destination, RangeResponse

CONTENT = random.Random(0).randbytes(7 * BLOCK_BYTES + 1000)
CHUNK, BLOCK_TABLE = create_chunk_reference(CONTENT), hash_blocks(CONTENT)
INDEXES = range(1, 8)


class Sender:
    """Delivers one response as `Connection` does."""

    def __init__(self, destination, corrupt_offset=None):
        first_index, self.outcome = destination.verified_stop, None
        self.body = bytearray(BLOCK_TABLE + CONTENT[first_index * BLOCK_BYTES :])
        if corrupt_offset is not None:
            self.body[corrupt_offset % len(self.body)] ^= 1
        self.is_corrupt = corrupt_offset is not None
        request = RangeRequest("", "", first_index, INDEXES.stop - first_index, 0, False)
        self.response = RangeResponse(
            destination, None, request, lambda outcome: vars(self).update(outcome=outcome)
        )
        self.response.start(Mock(status=200, length=len(self.body)))

    def send_part(self, max_bytes):
        view = self.response.get_buffer()
        count = min(len(view), len(self.body), max_bytes)
        view[:count], self.body = self.body[:count], self.body[count:]
        self.response.receive(count)
        if not self.body:
            self.response.finish()


def create_destination():
    """Return it with a function that returns its blocks, whose slots are not all adjacent."""
    buffers = [bytearray(count * BLOCK_BYTES) for count in (3, 1, 3)]
    return Destination(CHUNK, INDEXES, list(map(memoryview, buffers)), Mock()), lambda: b"".join(buffers)


@pytest.mark.parametrize("seed", range(40))
def test_verified_blocks_survive_hedges_corruption_and_failures(seed):
    generator, senders = random.Random(seed), []
    destination, read_memory = create_destination()
    while senders or destination.verified_stop < INDEXES.stop:
        if destination.verified_stop < INDEXES.stop and (not senders or generator.random() < 0.15):
            senders.append(
                Sender(destination, generator.choice([None, 5, generator.randrange(len(CONTENT))]))
            )
        sender = generator.choice(senders)
        if generator.random() < 0.03:
            sender.response.fail("connection closed")
        else:
            sender.send_part(generator.choice([100, 20_000, BLOCK_BYTES, 200_000]))
        if sender.outcome is not None:
            senders.remove(sender)
            assert sender.outcome.verified_stop == destination.verified_stop
            assert sender.is_corrupt or sender.outcome.error in (None, "connection closed")
            assert sender.outcome.error or destination.verified_stop == INDEXES.stop
        assert read_memory().startswith(CONTENT[BLOCK_BYTES : destination.verified_stop * BLOCK_BYTES])


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_late_response_writes_nothing_to_reused_memory(is_cancelled):
    destination, read_memory = create_destination()
    late_senders = [Sender(destination), Sender(destination)]
    for sender in late_senders * 2:
        sender.send_part(1000)
    if is_cancelled:
        destination.cancel(Mock())
    else:
        hedge = Sender(destination)
        while hedge.outcome is None:
            hedge.send_part(BLOCK_BYTES)
        assert read_memory().startswith(CONTENT[BLOCK_BYTES:])
    for index in INDEXES:
        destination.get_view(index * BLOCK_BYTES)[:BLOCK_BYTES] = bytes(BLOCK_BYTES)
    for sender in late_senders:
        while sender.outcome is None:
            sender.send_part(200_000)
    assert not any(read_memory())


def test_progress_stops_before_a_corrupt_block():
    destination, _ = create_destination()
    sender = Sender(destination, len(BLOCK_TABLE) + 2 * BLOCK_BYTES)
    while sender.outcome is None:
        sender.send_part(len(CONTENT))
    assert (sender.outcome.verified_stop, sender.outcome.error) == (3, "block 3 does not match its digest")
    destination.on_progress.assert_called_once_with(3, BLOCK_TABLE)
