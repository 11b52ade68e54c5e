"""A serving member whose copy differs from both others, although every record has a valid checksum."""

import contextlib
import os
import re

from pinch.server.metadata.store import supervisor
from pinch.server.metadata.store.records import _create_value_header
from tests.store_cluster import create_settings, wait_until
from tests.store_replica import start_stores

RIGHT_VALUE, WRONG_VALUE = b"right" * 400, b"wrong" * 400  # bbolt may cache a bucket of up to 1 KiB.


async def test_scrub_replaces_a_copy_that_both_peers_contradict(tmp_path, monkeypatch):
    monkeypatch.setattr(supervisor, "SCRUB_INTERVAL_SECONDS", 0.5)
    all_settings, http_port = create_settings(tmp_path)
    async with contextlib.AsyncExitStack() as stack:
        stores = await start_stores(stack, all_settings, http_port)
        for store in stores:
            await wait_until(lambda store=store: store.commit(puts={"start": b""}))
        gateway = stores[0]._supervisor.gateway
        # etcd commits its database before it hashes, but can still read the last write from memory.
        for puts in {"key": RIGHT_VALUE}, {"last": b""}:
            await wait_until(lambda puts=puts: stores[0].commit(puts=puts))
            await wait_until(lambda: gateway.call("maintenance/hash", {}, dict))
        (database,) = all_settings["a"].data_directory.glob("copy-*/member/snap/db")
        right, wrong = (_create_value_header(b"key", value) + value for value in (RIGHT_VALUE, WRONG_VALUE))
        with database.open("r+b") as file:
            for match in re.finditer(re.escape(right), file.read()):
                os.pwrite(file.fileno(), wrong, match.start())

        async def is_replaced():
            return not database.exists() and (await stores[0].get("key")).value == RIGHT_VALUE

        await wait_until(is_replaced)
