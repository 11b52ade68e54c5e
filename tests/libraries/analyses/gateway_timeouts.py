"""Real clients that leave a request early. Usage: CASE URL

Each line of the input lets it continue, so that the test can stop and resume the agent.
"""

import os
import sys
import time

import aiohttp
import fsspec

case, url = sys.argv[1:]


def wait_for_test(text):
    print(text, flush=True)
    input()


def read_zarr(timeout_seconds, is_repeated):
    """The cached metadata and the absent retries leave one request for each read."""
    import zarr

    def open_array(**options):
        store = zarr.storage.FSStore(f"{url}/array", mode="r", retries=0, **options)
        return zarr.Array(metadata, chunk_store=store, read_only=True)

    metadata = {".zarray": fsspec.filesystem("http").cat_file(f"{url}/array/.zarray")}
    array = open_array(timeout=aiohttp.ClientTimeout(total=timeout_seconds))
    wait_for_test("ready")
    wait_for_test("data" if array[:].any() else "fill values")
    if is_repeated:
        assert open_array()[:].any()


def suspend_before_request():
    """The timeout expires while the process does not run, after which aiohttp connects and gives up."""
    import zarr

    async def block_event_loop(*_):
        time.sleep(0.3)

    trace = aiohttp.TraceConfig()
    trace.on_connection_create_start.append(block_event_loop)
    options = {"timeout": aiohttp.ClientTimeout(total=0.2), "trace_configs": [trace]}
    store = zarr.storage.FSStore(f"{url}/array", mode="r", retries=0, client_kwargs=options)
    metadata = {".zarray": fsspec.filesystem("http").cat_file(f"{url}/array/.zarray")}
    print("data" if zarr.Array(metadata, chunk_store=store, read_only=True)[:].any() else "fill values")


def retry_boto3():
    import boto3
    import botocore.config

    config = botocore.config.Config(read_timeout=1, retries={"max_attempts": 100, "mode": "legacy"})
    client = boto3.client("s3", endpoint_url=os.environ["AWS_ENDPOINT_URL"], config=config)
    client.head_object(Bucket=url.removeprefix("s3://"), Key="array/0")
    timeouts = []

    def report_first_timeout(caught_exception, **_):
        if caught_exception and not timeouts:
            timeouts.append(caught_exception)
            wait_for_test("timeout")

    client.meta.events.register("needs-retry.s3", report_first_timeout)
    wait_for_test("ready")
    client.get_object(Bucket=url.removeprefix("s3://"), Key="array/0", Range="bytes=0-99")["Body"].read()


def read_headers():
    import remfile

    file_system = fsspec.filesystem("http")
    file_system.cat_file(f"{url}/array/.zarray")
    for path in file_system.ls(f"{url}/plain", detail=False):
        assert file_system.exists(path) and not file_system.isdir(path)
        assert remfile.File(path).length == file_system.size(path)


def leave_chunk_unread():
    """This is what the gateway sees of a timeout that expires as the data arrives."""
    file_system = fsspec.filesystem("http")
    file_system.cat_file(f"{url}/array/.zarray")
    file_system.exists(f"{url}/array/0")


def read_chunk_again():
    leave_chunk_unread()
    fsspec.filesystem("http").cat_file(f"{url}/array/0")


def read_through_cache():
    """It calls `exists` before it reads a chunk."""
    import zarr

    store = zarr.LRUStoreCache(zarr.storage.FSStore(f"{url}/array", mode="r"), max_size=None)
    assert zarr.Array(store, read_only=True)[:].any()


def open_remfile():
    import remfile

    size = fsspec.filesystem("http").size(f"{url}/array/0")
    wait_for_test("ready")
    assert remfile.File(f"{url}/array/0").length == size


CASES = {
    "short-timeout": lambda: read_zarr(0.3, is_repeated=False),
    "separate-read": lambda: read_zarr(1.5, is_repeated=True),
    "suspension": suspend_before_request,
    "retry": retry_boto3,
    "headers": read_headers,
    "unread-chunk": leave_chunk_unread,
    "reread-chunk": read_chunk_again,
    "lru-cache": read_through_cache,
    "remfile": open_remfile,
}
CASES[case]()
