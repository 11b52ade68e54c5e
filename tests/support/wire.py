"""A blocking client of the wire protocol that shares no code with the agent."""

import contextlib
import http.client
import os
import uuid

import msgspec

from pinch.common.transport.addresses import parse_address
from pinch.common.transport.protocol_version import SCHEME
from pinch.common.transport.tls import create_client_context, requires_tls
from pinch.model.digest import DIGEST_BYTES, count_blocks, create_chunk_reference, hash_blocks
from pinch.model.manifest import Manifest, decode_page
from pinch.model.placement import ClusterMap
from pinch.model.protocol import Admission, AdmissionRequest
from tests.support.waiting import wait_until

REQUEST_TIMEOUT_SECONDS = 60
FAILOVER_TIMEOUT_SECONDS = 3


def send_request(config, address, method, path, message=None, token=None, timeout=REQUEST_TIMEOUT_SECONDS):
    """Return the status and the body. `token` defaults to the configuration's; "" sends none."""
    host, port = parse_address(address)
    if requires_tls(host):
        context = create_client_context(config.ca_certificate)
        connection = http.client.HTTPSConnection(host, port, timeout=timeout, context=context)
    else:
        connection = http.client.HTTPConnection(host, port, timeout=timeout)
    token = config.token if token is None else token
    body = message if message is None or isinstance(message, bytes) else msgspec.msgpack.encode(message)
    with contextlib.closing(connection):
        connection.request(method, path, body, {"Authorization": f"{SCHEME} {token}"} if token else {})
        response = connection.getresponse()
        return response.status, response.read()


def read_response(stream):
    status = int(stream.readline().split()[1])
    headers = dict(line.lower().split(b":", 1) for line in iter(stream.readline, b"\r\n"))
    return status, stream.read(int(headers[b"content-length"]))


def call_metadata(config, method, path, message=None, token=None):
    """Return the status and body of the first replica that is available."""

    def try_replicas():
        for address in config.metadata_addresses:
            with contextlib.suppress(OSError, http.client.HTTPException):
                response = send_request(
                    config, address, method, path, message, token, FAILOVER_TIMEOUT_SECONDS
                )
                if response[0] != 503:
                    return response

    return wait_until(try_replicas, f"a response to {method} {path}")


def create_range_path(dataset_id, reference, epoch, first=0, count=None):
    count = count_blocks(reference.size) if count is None else count
    return f"/v1/chunks/{dataset_id}/{reference.digest.hex()}?first={first}&count={count}&epoch={epoch}"


class Run:
    """A registered run. Leaving the context ends it."""

    def __init__(self, config, label, trace_query=None):
        self.config = config
        self.run_id = uuid.uuid4().hex
        name, _, version = label.partition("@")
        request = AdmissionRequest(name, version, self.run_id, trace_query)
        status, body = call_metadata(config, "POST", "/v1/runs", request)
        assert status == 200, body
        self.admission = msgspec.msgpack.decode(body, type=Admission)
        self.cluster_map = self.admission.cluster_map
        self.capability = self.admission.capability
        self.dataset_id = self.admission.version.dataset_id
        self._pages = {}
        self.manifest = Manifest(self.admission.version.root, self._get_page)

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        path = f"/v1/runs/{self.dataset_id}/{self.run_id}"
        assert call_metadata(self.config, "DELETE", path, token=self.capability)[0] == 200

    def request_chunk(self, address, reference, timeout=REQUEST_TIMEOUT_SECONDS):
        """Return the status, and the chunk's data if the response matches its digest."""
        path = create_range_path(self.dataset_id, reference, self.cluster_map.epoch)
        status, body = send_request(self.config, address, "GET", path, token=self.capability, timeout=timeout)
        data = body[count_blocks(reference.size) * DIGEST_BYTES :]
        is_valid = (
            status == 200 and create_chunk_reference(data) == reference and body == hash_blocks(data) + data
        )
        return status, data if is_valid else None

    def read_chunk(self, reference):
        """Fail over between nodes, and follow map changes, as a worker does."""

        def try_nodes():
            statuses = []
            for node in self.cluster_map.get_read_nodes(reference.digest):
                statuses.append(None)
                with contextlib.suppress(OSError, http.client.HTTPException):
                    statuses[-1], data = self.request_chunk(node.address, reference, FAILOVER_TIMEOUT_SECONDS)
                    if data is not None:
                        return data
            assert set(statuses) != {404}, f"every node reports that chunk {reference.digest.hex()} is absent"
            _, body = call_metadata(self.config, "GET", "/v1/map", token=self.capability)
            self.cluster_map = msgspec.msgpack.decode(body, type=ClusterMap)

        return wait_until(try_nodes, f"chunk {reference.digest.hex()}")

    def list_chunks(self):
        """Return the version's chunks, manifest pages included."""
        files = self.manifest.iterate_files()
        data_chunks = {chunk for file in files for chunk in self.manifest.iterate_chunks(file)}
        return data_chunks | set(self.manifest.iterate_pages())

    def read_files(self):
        """Return the content of every regular file, and the target of every symlink, by path."""
        return {
            os.fsdecode(file.path): self.manifest.read_inline_file(file)
            if file.is_inline
            else b"".join(map(self.read_chunk, self.manifest.iterate_chunks(file)))
            for file in self.manifest.iterate_files()
            if not file.is_directory
        }

    def _get_page(self, reference):
        if reference not in self._pages:
            self._pages[reference] = decode_page(self.read_chunk(reference))
        return self._pages[reference]
