"""Fault injection and invariant checks for a Cluster."""

import contextlib
import json
import shutil
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import msgspec
from msgspec.structs import replace

from pinch.common.transport.addresses import parse_address
from pinch.model.digest import DIGEST_BYTES, count_blocks, create_chunk_reference, hash_blocks
from pinch.server.node.settings import SETTINGS_FILE_NAME, NodeSettings
from tests.support.waiting import wait_until
from tests.support.wire import Run


def list_chunks(cluster, version):
    with Run(cluster.config, version.label) as run:
        return run.list_chunks()


def find_valid_copies(cluster, dataset_id, chunks, names):
    """Return, for each chunk, the nodes among `names` whose disks hold it undamaged."""
    copies = {chunk: set() for chunk in chunks}
    for name in names:
        directory = cluster.get_data_directory(name) / "chunks" / dataset_id
        for chunk in chunks:
            with contextlib.suppress(FileNotFoundError):
                content = (directory / chunk.digest.hex()[:2] / chunk.digest.hex()).read_bytes()
                data = content[8 + count_blocks(chunk.size) * DIGEST_BYTES :]
                if create_chunk_reference(data) == chunk and content[8:] == hash_blocks(data) + data:
                    copies[chunk].add(name)
    return copies


def count_replicas(cluster, version, chunks, excluded_names=()):
    """Return the set of the chunks' replica counts on the storage nodes that are not excluded."""
    names = set(cluster.storage_names).difference(excluded_names)
    return set(map(len, find_valid_copies(cluster, version.dataset_id, chunks, names).values()))


def wait_for_exactly_two_replicas(cluster, version, chunks, excluded_names=()):
    wait_until(lambda: count_replicas(cluster, version, chunks, excluded_names) == {2}, "exactly 2 replicas")


def hide_damage_from_audit(path):
    """Move the node's evidence past the last change of a chunk file, as if its ctime had not changed."""
    record_path = path.parents[3] / "hashed" / path.parents[1].name
    record_path.parent.mkdir(exist_ok=True)
    record_path.write_text(json.dumps({"hashed_before": time.time()}))


def wait_for_node_state(cluster, name, *states):
    return cluster.wait_for_status(
        lambda status: any(node.name == name and node.state in states for node in status.storage_nodes)
    )


def save_disk(cluster, name, destination):
    """Copy the data directory of a stopped node."""
    return shutil.copytree(cluster.get_data_directory(name), destination)


def replace_disk(cluster, name, saved_directory=None):
    """Give a stopped node an earlier copy of its data directory, or an empty one."""
    shutil.rmtree(cluster.get_data_directory(name))
    if saved_directory is not None:
        shutil.copytree(saved_directory, cluster.get_data_directory(name))


def set_machine_ids(cluster, machine_ids):
    """Restart the storage nodes that machine_ids names, as if each ran on that machine."""
    cluster.kill_nodes(*machine_ids)
    for name, machine_id in machine_ids.items():
        update_settings(cluster, name, partial(replace, machine_id=machine_id))
    cluster.start_nodes()


def update_settings(cluster, name, transform):
    """Replace the NodeSettings of a stopped node with transform(settings)."""
    path = cluster.directory / "nodes" / name / SETTINGS_FILE_NAME
    settings = msgspec.toml.decode(path.read_bytes(), type=NodeSettings)
    path.write_bytes(msgspec.toml.encode(transform(settings)))


def create_small_disk_prefix(cluster, name, size):
    """Return a command prefix that mounts a private tmpfs on the node's data directory."""
    script = f'mount -t tmpfs -o size={size} tmpfs "$0" && exec "$@"'
    return [
        "unshare",
        "--map-root-user",
        "--mount",
        "sh",
        "-c",
        script,
        str(cluster.get_data_directory(name)),
    ]


@contextlib.contextmanager
def repeat_in_background(function):
    """Call `function` repeatedly, and once more after the block ends. Its exception fails the block."""
    is_stopping = threading.Event()

    def repeat_calls():
        while not is_stopping.wait(0.02):
            function()
        function()

    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(repeat_calls)
        try:
            yield
        finally:
            is_stopping.set()
        future.result()


@contextlib.contextmanager
def read_in_background(cluster, version, files):
    """Keep reading the version in one run, whose cluster map becomes stale."""
    with Run(cluster.config, version.label) as run:

        def check_files():
            assert run.read_files() == files

        with repeat_in_background(check_files):
            yield


class Partition:
    """Restarts a storage node behind proxies, whose traffic stalls while `is_connected` is clear.

    `inbound` covers every connection to the node; `outbound`, its connections to the metadata replicas.
    """

    def __init__(self, cluster, name, inbound, outbound):
        self.is_connected = threading.Event()
        self.is_connected.set()
        self._sockets = []
        cluster.kill_nodes(name)
        path = cluster.directory / "nodes" / name / SETTINGS_FILE_NAME
        settings = msgspec.toml.decode(path.read_bytes(), type=NodeSettings)
        if inbound:
            # The same port on another loopback address.
            settings = replace(settings, listen_address=f"127.0.0.2:{parse_address(settings.address)[1]}")
            self._start_proxy(parse_address(settings.address), settings.listen_address)
        if outbound:
            replicas = [
                replace(item, address=self._start_proxy(("127.0.0.1", 0), item.address))
                for item in settings.replicas
            ]
            settings = replace(settings, replicas=replicas)
        path.write_bytes(msgspec.toml.encode(settings))
        cluster.start_nodes()

    def close(self):
        self.is_connected.set()
        for connection in self._sockets:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
            connection.close()

    def _start_proxy(self, listen_address, target_address):
        listener = socket.create_server(listen_address)
        self._sockets.append(listener)
        threading.Thread(
            target=self._accept_connections, args=(listener, target_address), daemon=True
        ).start()
        return f"127.0.0.1:{listener.getsockname()[1]}"

    def _accept_connections(self, listener, target_address):
        with contextlib.suppress(OSError):
            while True:
                client, _ = listener.accept()
                try:
                    server = socket.create_connection(parse_address(target_address))
                except OSError:
                    client.close()
                    continue
                self._sockets += [client, server]
                for pair in ((client, server), (server, client)):
                    threading.Thread(target=self._forward_bytes, args=pair, daemon=True).start()

    def _forward_bytes(self, source, destination):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                self.is_connected.wait()
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


def wait_for_replica_errors(send_request, replica_names, error):
    """Wait for a cache's 502 that gives `error` for each replica. Under load, one may first time out."""
    expected = {f"{name}: {error}" for name in replica_names}

    def has_errors():
        status, body = send_request()
        assert status in (425, 502), (status, body[:200])
        return set(body.decode().split("; ")) == expected

    wait_until(has_errors, f"the errors {expected}")
