"""A process that serves one EtcdStore over HTTP, for the fault tests.

Usage: store_replica.py SETTINGS_FILE HTTP_PORT [--bootstrap]
"""

import asyncio
import json
import logging
import sys
from pathlib import Path

import aiohttp
import msgspec
from aiohttp import web

from pinch.common.errors import UnavailableError
from pinch.server.metadata.store.interface import Transaction
from pinch.server.metadata.store.records import RecordClient
from pinch.server.metadata.store.replicated import EtcdStore
from pinch.server.metadata.store.settings import MemberSettings


def create_application(settings, http_port, bootstrap=False, before_join=None):
    """Return a store and an application that starts it, stops it and connects it to its peers."""
    connected = asyncio.Event()
    connected.set()
    unreachable_names = []

    async def call_peer(name, path, body):
        await connected.wait()
        if name in unreachable_names:
            raise UnavailableError(f"{name} is unreachable")
        url = f"http://{get_host(settings, name)}:{http_port}{path}"
        try:
            async with aiohttp.request("POST", url, data=body, raise_for_status=True) as response:
                return await response.read()
        except aiohttp.ClientError as error:
            raise UnavailableError(f"{name}: {error}") from error

    store = EtcdStore(settings, call_peer, before_join, bootstrap)

    @web.middleware
    async def block_peer_requests(request, handler):
        if not request.path.startswith("/test/"):
            await connected.wait()
        return await handler(request)

    async def set_connected(is_connected):
        connected.set() if is_connected else connected.clear()

    async def set_unreachable(names):
        unreachable_names[:] = names

    async def commit(expected_revisions, puts):
        return await store.commit(expected_revisions, {key: value.encode() for key, value in puts.items()})

    async def commit_batch(expected_revisions, puts):
        """Return the result of the transaction, which follows an unconditional one."""
        puts = {key: value.encode() for key, value in puts.items()}
        return (
            await store.commit_batch(
                [Transaction(puts={"marker": b""}), Transaction(expected_revisions, puts)]
            )
        )[1]

    async def sync_database():
        """Apply every acknowledged write. etcd commits its database's open batch before it hashes."""
        await store._get_supervisor().records.commit_barrier()
        return await store._get_supervisor().gateway.call("maintenance/hash", {}, dict)

    async def get_own_revision(key):
        """Return the key's revision in this member's copy, without a peer's confirmation."""
        gateway = store._get_supervisor().gateway
        (record,) = await RecordClient(gateway, settings.name, str).read_range(
            key.encode(), key.encode() + b"\0"
        )
        return record.revision

    async def compact_history():
        gateway = store._get_supervisor().gateway
        revision = (await gateway.get_status()).header.revision
        return await gateway.call("kv/compaction", {"revision": str(revision)}, dict)

    operations = {
        "compact_history": compact_history,
        "get_own_revision": get_own_revision,
        "sync_database": sync_database,
        "get": store.get,
        "get_range": store.get_range,
        "get_state": lambda: asyncio.to_thread(store.get_state),
        "list_members": lambda: store._get_supervisor().gateway.list_members(),
        "commit": commit,
        "commit_batch": commit_batch,
        "set_connected": set_connected,
        "set_unreachable": set_unreachable,
    }

    async def handle_operation(request):
        try:
            result = await operations[request.match_info["operation"]](*await request.json())
        except UnavailableError as error:
            return web.Response(status=503, text=str(error))
        return web.Response(body=msgspec.json.encode(result))

    async def run_store(_):
        await store.start()
        yield
        await store.prepare_stop()
        await store.stop()

    application = web.Application(middlewares=[block_peer_requests])
    application.add_routes([*store.get_routes(), web.post("/test/{operation}", handle_operation)])
    application.cleanup_ctx.append(run_store)
    return store, application


async def start_stores(stack, all_settings, http_port):
    """Run every member in this process until `stack` closes, and return their stores."""
    stores = []
    for name, settings in all_settings.items():
        store, application = create_application(settings, http_port, bootstrap=name == "a")
        runner = web.AppRunner(application)
        await runner.setup()
        stack.push_async_callback(runner.cleanup)
        await web.TCPSite(runner, get_host(settings, name), http_port).start()
        stores.append(store)
    return stores


def get_host(settings, name):
    return settings.peer_addresses[name].partition(":")[0]


def main():
    logging.basicConfig(level=logging.DEBUG, format="%(asctime)s %(message)s")
    content = json.loads(Path(sys.argv[1]).read_text())
    settings = msgspec.convert(content, MemberSettings, dec_hook=lambda _, value: Path(value))
    http_port = int(sys.argv[2])

    async def catch_up_pages():
        if settings.data_directory.with_suffix(".missing-pages").exists():
            raise UnavailableError("pages are missing")

    _, application = create_application(settings, http_port, "--bootstrap" in sys.argv, catch_up_pages)
    web.run_app(
        application,
        host=get_host(settings, settings.name),
        port=http_port,
        access_log=None,
        shutdown_timeout=0.1,
    )


if __name__ == "__main__":
    main()
