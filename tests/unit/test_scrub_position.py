"""The scrub advances although its position cannot be saved."""

import errno

from pinch.server.node.settings import Tuning
from pinch.server.storage import scrubber
from pinch.server.storage.chunk_store import ChunkStore


async def test_scrub_starts_its_next_pass_from_the_beginning_on_a_full_disk(tmp_path, monkeypatch):
    def raise_disk_full(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    def list_chunks(selection):
        first_bytes.append(selection.group_index)
        return {}

    store, first_bytes = ChunkStore(tmp_path), []
    (tmp_path / scrubber.POSITION_FILE_NAME).write_text('{"started_at": 1, "next_first_byte": 100}')
    monkeypatch.setattr(scrubber, "write_private_file", raise_disk_full)
    monkeypatch.setattr(store, "list_first_bytes", lambda: [1, 200])
    monkeypatch.setattr(store, "list_chunks", list_chunks)
    position = scrubber.load_scrub_position(store)
    for _ in range(2):
        await scrubber.run_scrub_pass(store, Tuning(), position)
    assert first_bytes == [200, 1, 200]
