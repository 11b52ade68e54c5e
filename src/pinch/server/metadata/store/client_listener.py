"""etcd's client listener: a loopback port that accepts only a certificate in its supervisor's memory.

With a Unix socket, the gateway of etcd 3.4.28 to 3.4.45 and 3.5.6 to 3.5.9 fails (journal/starting.md).
"""

import os
import socket
import ssl

from pinch.common.system.linux import create_memory_file
from pinch.common.transport.certificates import create_certificate_authority, issue_node_certificate
from pinch.common.transport.tls import create_client_context

HOST = "127.0.0.1"


class ClientListener:
    def __init__(self) -> None:
        # This socket reserves the port while etcd restarts, and never listens, so etcd can bind it too.
        self._reservation = socket.socket()
        self._reservation.bind((HOST, 0))
        self._reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, True)
        self.url = f"https://{HOST}:{self._reservation.getsockname()[1]}"
        authority = create_certificate_authority()
        credentials = issue_node_certificate(authority, HOST, "metadata")
        self.descriptors = [
            _write_memory_file(authority.certificate_pem),
            _write_memory_file(credentials.certificate_pem + credentials.key_pem),
        ]
        """The files that `etcd_arguments` names. etcd must inherit them."""
        authority_path, credentials_path = (f"/proc/self/fd/{item}" for item in self.descriptors)
        self.tls_context = create_client_context(authority.certificate_pem)
        self.tls_context.minimum_version = ssl.TLSVersion.TLSv1_2  # The maximum of etcd 3.4.16.
        self.tls_context.load_cert_chain(credentials_path)
        self.etcd_arguments = [
            f"--listen-client-urls={self.url}",
            f"--advertise-client-urls={self.url}",
            f"--trusted-ca-file={authority_path}",
            f"--cert-file={credentials_path}",
            f"--key-file={credentials_path}",
            "--client-cert-auth",
        ]
        self.isolated_peer_arguments = [
            f"--listen-peer-urls=https://{HOST}:0",
            f"--peer-trusted-ca-file={authority_path}",
            f"--peer-cert-file={credentials_path}",
            f"--peer-key-file={credentials_path}",
            "--peer-client-cert-auth",
        ]
        """For an etcd that no member may accept as a peer, and that accepts none."""

    def close(self) -> None:
        self._reservation.close()
        while self.descriptors:
            os.close(self.descriptors.pop())


def _write_memory_file(content: str) -> int:
    descriptor = create_memory_file("pinch-etcd-credentials")
    os.write(descriptor, content.encode())
    return descriptor
