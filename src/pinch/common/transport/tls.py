"""TLS 1.3 contexts. Workers have little memory, so this module imports no other library."""

import ipaddress
import ssl
from pathlib import Path

from pinch.common.system.linux import create_memory_file


def requires_tls(host: str) -> bool:
    """Return True unless host is a loopback address or `localhost`. Names are never resolved."""
    try:
        return not ipaddress.ip_address(host.strip("[]")).is_loopback
    except ValueError:
        return host.lower() != "localhost"


def create_client_context(ca_certificate_pem: str) -> ssl.SSLContext:
    """Create a context that trusts only the cluster's CA and verifies the server's host name."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.hostname_checks_common_name = False  # That is the node's role, which a host may be named after.
    context.load_verify_locations(cadata=ca_certificate_pem)
    return context


def create_server_context(certificate_file: Path, key_file: Path) -> ssl.SSLContext:
    """Create a context that presents a node certificate. Clients authenticate with tokens."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.load_cert_chain(certificate_file, key_file)
    context.num_tickets = 0  # No client resumes a session.
    return context


def create_server_context_from_pem(certificate_and_key_pem: str) -> ssl.SSLContext:
    """OpenSSL loads keys only from files, so this one passes through a file that exists only in memory."""
    with open(create_memory_file("pinch-key"), "w") as file:
        print(certificate_and_key_pem, file=file, flush=True)
        path = Path(f"/proc/self/fd/{file.fileno()}")
        return create_server_context(path, path)


def create_pinning_context() -> ssl.SSLContext:
    """Create a context that verifies nothing, for a caller that compares the certificate's fingerprint."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    return context
