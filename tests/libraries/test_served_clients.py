"""`pinch serve` reports the clients that it has left without data. No server sees the other failures."""

import contextlib
import socket
import subprocess
import sys
import urllib.request

import pytest

from pinch.tools.cluster.ports import reserve_port
from tests.libraries.launching import create_variables
from tests.support.gateways import serve_version
from tests.support.runs import write_script
from tests.support.trees import write_tree
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

FILES = {
    "array/.zarray": b'{"zarr_format": 2, "shape": [500000], "chunks": [500000], "dtype": "|u1", '
    b'"order": "C", "fill_value": 0, "compressor": null, "filters": null}',
    "array/0": b"\x07" * 500_000,
}
CLIENT_CODE = """
    import asyncio, sys, aiohttp, fsspec, zarr

    async def delay_request(*_):
        await asyncio.sleep(float(sys.argv[3]))

    url, trace = f"{sys.argv[1]}/array", aiohttp.TraceConfig()
    trace.on_connection_create_start.append(delay_request)
    timeout = aiohttp.ClientTimeout(total=float(sys.argv[2]))
    options = {"timeout": timeout, "trace_configs": [trace]}
    store = zarr.storage.FSStore(url, mode="r", retries=0, client_kwargs=options)
    headers = {"Connection": sys.argv[4]}
    metadata = {".zarray": fsspec.filesystem("http", headers=headers).cat_file(f"{url}/.zarray")}
    array = zarr.Array(metadata, chunk_store=store, read_only=True)
    print("ready", flush=True)
    input()
    print(array[0])
"""


@pytest.fixture(scope="module")
def label(cluster):
    return cluster.publish_files(FILES).label


def start_client(url, directory, timeout_seconds=TIMEOUT_SECONDS, delay_seconds=0, connection="keep-alive"):
    """Return the process, once it has opened the array."""
    arguments = [write_script(directory, CLIENT_CODE), url, timeout_seconds, delay_seconds, connection]
    pipes = dict.fromkeys(("stdin", "stdout"), subprocess.PIPE)
    client = subprocess.Popen(
        [sys.executable, *map(str, arguments)], env=create_variables(2), text=True, **pipes
    )
    assert client.stdout.readline() == "ready\n"
    return client


def read_value(client):
    output = client.communicate("\n", TIMEOUT_SECONDS)[0]
    assert client.returncode == 0
    return int(output)


@contextlib.contextmanager
def serve_with_nginx(directory):
    """Yield the URL of a local copy."""
    with reserve_port("127.0.0.1") as reservation:
        port = reservation.getsockname()[1]
    paths = "".join(
        f"{kind}_temp_path {directory};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    server = f"server {{ listen 127.0.0.1:{port}; root {write_tree(directory / 'copy', FILES)}; }}"
    settings = f"daemon off; master_process off; pid {directory}/pid; events {{}}"
    (directory / "nginx.conf").write_text(f"{settings} http {{ access_log off; {paths} {server} }}")

    def is_listening():
        with socket.socket() as probe:
            return not probe.connect_ex(("127.0.0.1", port))

    with subprocess.Popen(["nginx", "-e", "stderr", "-c", directory / "nginx.conf"]) as process:
        try:
            wait_until(is_listening, "nginx to start")
            yield f"http://127.0.0.1:{port}"
        finally:
            process.kill()


@contextlib.contextmanager
def serve_files(server, cluster, label, directory):
    if server == "nginx":
        with serve_with_nginx(directory) as url:
            yield url
    else:
        with serve_version(cluster, label) as (_, endpoint):
            yield endpoint["http"]


def test_finished_clients_leave_status_0(cluster, label, tmp_path):
    with serve_version(cluster, label) as (_, endpoint):
        assert read_value(start_client(endpoint["http"], tmp_path)) == 7
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        opener.open(f"{endpoint['http']}/array/.zarray").read()


@pytest.mark.low_load
def test_timeout_is_logged_at_once_and_gives_69(cluster, label, tmp_path):
    options = {"expected_status": 69, "stderr": subprocess.PIPE}
    with serve_version(cluster, label, "--max-fetch", "100kB", **options) as (server, endpoint):
        assert read_value(start_client(endpoint["http"], tmp_path, timeout_seconds=1)) == 0
        server.terminate()
        assert server.stderr.read().count(f"has abandoned `GET /{label}/array/0`") == 2


def test_stop_while_a_zarr_2_client_is_connected_gives_69(cluster, label, tmp_path):
    with serve_version(cluster, label, expected_status=69) as (_, endpoint):
        client = start_client(endpoint["http"], tmp_path)
    assert read_value(client) == 0


@pytest.mark.parametrize("server", ["nginx", "pinch"])
def test_disconnected_client_gets_fill_values_after_any_server_stops(cluster, label, tmp_path, server):
    with serve_files(server, cluster, label, tmp_path) as url:
        client = start_client(url, tmp_path, connection="close")
    assert read_value(client) == 0


@pytest.mark.parametrize("server", ["nginx", "pinch"])
def test_timeout_before_the_connection_gives_fill_values_with_any_server(cluster, label, tmp_path, server):
    with serve_files(server, cluster, label, tmp_path) as url:
        assert read_value(start_client(url, tmp_path, timeout_seconds=0.1, delay_seconds=0.2)) == 0
