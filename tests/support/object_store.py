"""MinIO on loopback, and a proxy that interrupts transfers."""

import contextlib
import os
import socket
import socketserver
import subprocess
import threading

import s3fs

from pinch.tools.cluster.ports import reserve_port
from tests.support.waiting import wait_until

ACCESS_KEY, SECRET_KEY = "pinch-test", "pinch-test-secret"


def create_client_environment(port):
    return {
        "AWS_ENDPOINT_URL": f"http://127.0.0.1:{port}",
        "AWS_ACCESS_KEY_ID": ACCESS_KEY,
        "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
        "AWS_DEFAULT_REGION": "us-east-1",
        "AWS_EC2_METADATA_DISABLED": "true",
        "NO_PROXY": "127.0.0.1",
        "no_proxy": "127.0.0.1",
    }


@contextlib.contextmanager
def run_minio(directory):
    """Yield the port and a client."""
    with reserve_port("127.0.0.1") as reservation:
        port = reservation.getsockname()[1]
    environment = {
        "PATH": os.environ["PATH"],
        "HOME": str(directory),
        "MINIO_ROOT_USER": ACCESS_KEY,
        "MINIO_ROOT_PASSWORD": SECRET_KEY,
        "MINIO_UPDATE": "off",
        "MINIO_BROWSER": "off",
        "MINIO_CALLHOME_ENABLE": "off",
    }

    def is_ready():
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port)) as connection:
            connection.sendall(b"GET /minio/health/cluster HTTP/1.0\r\nHost: 127.0.0.1\r\n\r\n")
            return b" 200 " in connection.recv(20)

    command = ["minio", "server", "--quiet", "--address", f"127.0.0.1:{port}", directory / "objects"]
    with subprocess.Popen(command, env=environment) as server:
        try:
            wait_until(is_ready, "MinIO to start")
            endpoint = f"http://127.0.0.1:{port}"
            yield (
                port,
                s3fs.S3FileSystem(
                    key=ACCESS_KEY, secret=SECRET_KEY, endpoint_url=endpoint, use_listings_cache=False
                ),
            )
        finally:
            server.kill()


@contextlib.contextmanager
def serve_in_thread(server):
    """Yield the port."""
    server.daemon_threads = True
    with server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            yield server.server_address[1]
        finally:
            server.shutdown()


def run_proxy(port, is_forwarded, record_request=bool):
    """Close a connection in place of each part of a response for which `is_forwarded` returns False.

    `record_request` receives each part of a request.
    """

    def forward_request(data):
        record_request(data)
        return True

    def copy_data(source, destination, is_allowed):
        with contextlib.suppress(OSError):
            while (data := source.recv(1 << 16)) and is_allowed(data):
                destination.sendall(data)
            destination.shutdown(socket.SHUT_RDWR)

    def handle_connection(client, *_):
        with socket.create_connection(("127.0.0.1", port)) as server:
            threading.Thread(target=copy_data, args=(client, server, forward_request), daemon=True).start()
            copy_data(server, client, is_forwarded)

    return serve_in_thread(socketserver.ThreadingTCPServer(("127.0.0.1", 0), handle_connection))
