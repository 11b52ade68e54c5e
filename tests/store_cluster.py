"""Three store replicas as real processes, the faults to inject into them, and a checked write load."""

import asyncio
import contextlib
import itertools
import json
import secrets
import shutil
import socket
import ssl
import subprocess
import sys
import time
from pathlib import Path

import aiohttp
import msgspec
import psutil

from pinch.common.errors import UnavailableError
from pinch.common.transport.certificates import create_certificate_authority, issue_node_certificate
from pinch.server.metadata.store.gateway import EtcdMember
from pinch.server.metadata.store.interface import ABSENT, Record, StoreState
from pinch.server.metadata.store.settings import MemberSettings
from tests.store_replica import get_host
from tests.support.certificates import write_credentials

NAMES = ("a", "b", "c")
RESULT_TYPES = {
    "get": Record | None,
    "get_range": list[Record],
    "get_state": StoreState,
    "list_members": list[EtcdMember],
}


def create_settings(directory, use_proxies=False):
    """Return each member's settings and the HTTP port.

    A cluster has its own random loopback subnet and ports below the ephemeral range, so nothing takes a
    port while a member is down.
    """
    subnet = f"127.{1 + secrets.randbelow(250)}.{secrets.randbelow(256)}"
    peer_port = find_free_port(f"{subnet}.1", first_port=20000)
    hosts = {name: f"{subnet}.{index + 1}" for index, name in enumerate(NAMES)}
    authority = create_certificate_authority()
    write_credentials(authority, directory / "ca.pem", directory / "ca.key")
    settings = {}
    for index, (name, host) in enumerate(hosts.items()):
        certificate_file, key_file = directory / f"{name}.pem", directory / f"{name}.key"
        write_credentials(issue_node_certificate(authority, host, "metadata"), certificate_file, key_file)
        settings[name] = MemberSettings(
            name=name,
            data_directory=directory / name,
            cluster_id=subnet,
            peer_addresses={name: f"{host}:{peer_port}" for name, host in hosts.items()},
            ca_certificate_file=directory / "ca.pem",
            certificate_file=certificate_file,
            key_file=key_file,
            listen_host=f"{subnet}.{index + 101}" if use_proxies else None,
        )
    return settings, find_free_port(f"{subnet}.1", first_port=peer_port + 1)


def find_free_port(host, first_port):
    for port in itertools.count(first_port):
        with socket.socket() as probe, contextlib.suppress(OSError):
            probe.bind((host, port))
            return port


async def wait_until(condition, timeout_seconds=120):
    """Return the first true result of condition. UnavailableError counts as false."""
    async with asyncio.timeout(timeout_seconds):
        while True:
            with contextlib.suppress(UnavailableError):
                if result := await condition():
                    return result
            await asyncio.sleep(0.03)


def wait_for_status(process, status):
    """Wait until process has status or has exited."""
    deadline = time.monotonic() + 60
    with contextlib.suppress(psutil.NoSuchProcess):
        while True:
            if (actual_status := process.status()) == psutil.STATUS_ZOMBIE:
                if process.num_threads() == 1:  # Its sockets stay open until the other threads have exited.
                    return
            elif actual_status == status:
                return
            assert time.monotonic() < deadline, f"{process} did not reach status {status}"
            time.sleep(0.005)


class StoreCluster:
    def __init__(self, directory, use_proxies=False):
        self.directory = directory
        self.settings, self._http_port = create_settings(directory, use_proxies)
        self._processes = {}
        self._session = aiohttp.ClientSession()
        self._proxies = []
        self._proxied_connections = {}  # By task, since asyncio references a task only weakly.
        self._isolated_name = None
        self._cut_names = set()

    async def __aenter__(self):
        for settings in self.settings.values():
            if settings.listen_host:
                await self._start_proxy(settings)
        return self

    async def __aexit__(self, *_):
        self._isolated_name = None
        self.kill(*self._processes)
        await self._session.close()
        for proxy in self._proxies:
            proxy.close()
        for _, writer in self._proxied_connections.values():
            writer.close()
        async with asyncio.timeout(60):
            while self._proxied_connections:
                await asyncio.sleep(0.01)
        for name in NAMES:
            self.erase_disk(name)
            shutil.rmtree(self.directory / f"{name}.backup", ignore_errors=True)

    def start(self, *names, bootstrap=False):
        for name in names:
            settings_file = self.directory / f"{name}.json"
            settings_file.write_bytes(msgspec.json.encode(self.settings[name], enc_hook=str))
            command = [sys.executable, Path(__file__).with_name("store_replica.py"), settings_file]
            command += [str(self._http_port), *["--bootstrap"] * bootstrap]
            with (self.directory / f"{name}.log").open("ab") as log:
                self._processes[name] = subprocess.Popen(command, stdout=log, stderr=log)

    def get_processes(self, name):
        """Return the member's supervisor, followed by its etcd if that is running."""
        supervisor = psutil.Process(self._processes[name].pid)
        return [supervisor, *supervisor.children()]

    def kill(self, *names):
        """Send SIGKILL to the supervisors only, and wait for their etcd processes to exit too."""
        children = [child for name in names for child in self.get_processes(name)[1:]]
        for name in names:
            self._processes[name].kill()
        for name in names:
            self._processes.pop(name).wait()
        for child in children:
            wait_for_status(child, psutil.STATUS_ZOMBIE)

    async def terminate(self, name):
        self._processes[name].terminate()
        await asyncio.to_thread(self._processes.pop(name).wait)

    def pause(self, name):
        supervisor = psutil.Process(self._processes[name].pid)
        supervisor.suspend()
        wait_for_status(supervisor, psutil.STATUS_STOPPED)
        for etcd in supervisor.children():
            etcd.suspend()
            wait_for_status(etcd, psutil.STATUS_STOPPED)

    def resume(self, name):
        for process in self.get_processes(name):
            with contextlib.suppress(psutil.NoSuchProcess):
                process.resume()

    async def isolate(self, name):
        """Drop all traffic between the member and its peers. Clients still reach it. Needs proxies."""
        self._isolated_name = name
        for names, writer in self._proxied_connections.values():
            writer.is_dropping |= name in names
        await self.call(name, "set_connected", False)

    async def cut_link(self, first_name, second_name):
        """Drop all traffic between two members, until restore_link. Needs proxies."""
        self._cut_names = {first_name, second_name}
        for names, writer in self._proxied_connections.values():
            writer.is_dropping |= self._cut_names == set(names)
        await self.call(first_name, "set_unreachable", [second_name])
        await self.call(second_name, "set_unreachable", [first_name])

    async def restore_link(self):
        names, self._cut_names = self._cut_names, set()
        for _, writer in self._proxied_connections.values():
            if writer.is_dropping:
                writer.close()
        for name in names:
            await self.call(name, "set_unreachable", [])

    async def reconnect(self):
        name, self._isolated_name = self._isolated_name, None
        for _, writer in self._proxied_connections.values():
            if writer.is_dropping:
                writer.close()
        await self.call(name, "set_connected", True)

    def erase_disk(self, name):
        shutil.rmtree(self.directory / name, ignore_errors=True)

    def back_up_disk(self, name):
        """Copy the data directory of a running member."""
        backup = self.directory / f"{name}.backup"
        shutil.rmtree(backup, ignore_errors=True)
        self.pause(name)
        subprocess.run(["cp", "-a", "--sparse=always", self.directory / name, backup], check=True)
        self.resume(name)

    def roll_back_disk(self, name):
        self.erase_disk(name)
        (self.directory / f"{name}.backup").rename(self.directory / name)

    async def call(self, name, operation, *arguments):
        url = f"http://{get_host(self.settings[name], name)}:{self._http_port}/test/{operation}"
        try:
            async with self._session.post(url, data=json.dumps(arguments)) as response:
                body = await response.read()
        except aiohttp.ClientError as error:
            raise UnavailableError(f"{name}: {error}") from error
        if response.status == 503:
            raise UnavailableError(body.decode())
        assert response.status == 200, body
        return msgspec.json.decode(body, type=RESULT_TYPES.get(operation, object))

    async def wait_for_state(self, name, phase, detail=""):
        async def has_state():
            state = await self.call(name, "get_state")
            return state.phase == phase and detail in state.detail

        await wait_until(has_state)

    async def wait_until_serving(self, *names):
        for name in names:
            await self.wait_for_state(name, "serving")

    async def find_leader(self):
        async def get_leader():
            return next(iter([n for n in NAMES if (await self.call(n, "get_state")).is_leader]), None)

        return await wait_until(get_leader)

    async def list_members(self, name):
        return await wait_until(lambda: self.call(name, "list_members"))

    def occupy_peer_port(self, name):
        host, port = self.settings[name].peer_addresses[name].split(":")
        return socket.create_server((host, int(port)))

    async def _start_proxy(self, settings):
        """The proxy terminates TLS, because only the certificate tells which member has connected."""
        host, port = settings.peer_addresses[settings.name].split(":")
        sources = {
            ssl.PEM_cert_to_DER_cert(item.certificate_file.read_text()): item
            for item in self.settings.values()
        }

        async def handle_connection(reader, writer):
            async def forward(source, destination):
                with contextlib.suppress(OSError), contextlib.closing(destination):
                    while data := await source.read(65536):
                        if not writer.is_dropping:
                            destination.write(data)

            source = sources[writer.get_extra_info("ssl_object").getpeercert(binary_form=True)]
            names = (source.name, settings.name)
            writer.is_dropping = self._isolated_name in names or self._cut_names == set(names)
            self._proxied_connections[asyncio.current_task()] = names, writer
            with contextlib.suppress(OSError), contextlib.closing(writer):
                context = create_tls_context(source, ssl.Purpose.SERVER_AUTH)
                etcd_reader, etcd_writer = await asyncio.open_connection(
                    settings.listen_host, port, ssl=context, server_hostname=host
                )
                await asyncio.gather(forward(reader, etcd_writer), forward(etcd_reader, writer))
            del self._proxied_connections[asyncio.current_task()]

        context = create_tls_context(settings, ssl.Purpose.CLIENT_AUTH)
        self._proxies.append(await asyncio.start_server(handle_connection, host, port, ssl=context))


def create_tls_context(settings, purpose):
    context = ssl.create_default_context(purpose, cafile=settings.ca_certificate_file)
    context.load_cert_chain(settings.certificate_file, settings.key_file)
    context.verify_mode = ssl.CERT_REQUIRED
    return context


class WriteLoad:
    """Creates unique keys through every member, and checks each answer against the acknowledged writes."""

    def __init__(self, cluster):
        self._cluster = cluster
        self._counter = itertools.count()
        self._attempted_keys = set()
        self._tasks = []
        self.acknowledged_keys = []
        self.acknowledgement_times = {name: [] for name in NAMES}

    async def __aenter__(self):
        self._tasks = [asyncio.create_task(self._write_keys(name)) for name in NAMES for _ in range(2)]
        return self

    async def __aexit__(self, *_):
        for task in self._tasks:
            task.cancel()
        for task in self._tasks:
            with contextlib.suppress(asyncio.CancelledError):
                await task

    async def wait_for_writes(self, *names, write_count=10):
        """Wait until each member has acknowledged write_count more writes."""
        targets = {name: len(self.acknowledgement_times[name]) + write_count for name in names}

        async def has_progressed():
            for task in self._tasks:
                if task.done():
                    task.result()
            return all(len(self.acknowledgement_times[name]) >= count for name, count in targets.items())

        await wait_until(has_progressed)

    async def check_all_members(self):
        """Check that every member accepts writes and returns every acknowledged write."""
        await self.wait_for_writes(*NAMES)
        for name in NAMES:
            expected_keys = set(self.acknowledged_keys)
            records = await wait_until(lambda name=name: self._cluster.call(name, "get_range", "load/"))
            assert expected_keys <= {record.key for record in records} <= self._attempted_keys
            assert all(record.value == get_value(record.key).encode() for record in records)

    async def _write_keys(self, name):
        while True:
            key = f"load/{next(self._counter):08}"
            self._attempted_keys.add(key)
            try:
                is_created = await self._cluster.call(name, "commit", {key: ABSENT}, {key: get_value(key)})
                assert is_created, f"{name} reports a conflict on the unique key {key}"
                self.acknowledged_keys.append(key)
                self.acknowledgement_times[name].append(time.monotonic())
            except UnavailableError:
                await asyncio.sleep(0.05)
            if self.acknowledged_keys:
                latest_key = self.acknowledged_keys[-1]
                with contextlib.suppress(UnavailableError):
                    record = await self._cluster.call(name, "get", latest_key)
                    assert record is not None, f"{name} does not have the acknowledged key {latest_key}"
            await asyncio.sleep(0.01)


def get_value(key):
    return f"value of {key}"
