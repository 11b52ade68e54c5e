import contextlib
import ssl
import subprocess
import sys
from datetime import UTC, datetime, timedelta

import pytest
from cryptography import x509

from pinch.common.errors import UsageError
from pinch.common.transport.certificates import create_certificate_authority, issue_node_certificate
from pinch.common.transport.tls import create_client_context, create_server_context, requires_tls
from tests.support.certificates import write_credentials


@pytest.fixture(scope="module")
def authority():
    return create_certificate_authority()


def create_node_context(directory, authority, host):
    files = directory / "node.pem", directory / "node.key"
    write_credentials(issue_node_certificate(authority, host, "storage"), *files)
    return create_server_context(*files)


def perform_handshake(client_context, server_context, host):
    """Connect the two contexts in memory, and return the negotiated protocol version."""
    to_server, to_client = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(to_client, to_server, server_hostname=host)
    server = server_context.wrap_bio(to_server, to_client, server_side=True)
    for endpoint in client, server, client, server:
        with contextlib.suppress(ssl.SSLWantReadError):
            endpoint.do_handshake()
    return client.version()


@pytest.mark.parametrize("host", ["127.0.0.1", "127.8.9.10", "::1", "[::1]", "localhost"])
def test_loopback_does_not_require_tls(host):
    assert not requires_tls(host)


@pytest.mark.parametrize(
    "host", ["10.0.0.1", "0.0.0.0", "::", "", "node0", "localhost.example", "127.example"]
)
def test_other_hosts_require_tls(host):
    assert requires_tls(host)


@pytest.mark.parametrize("host", ["192.0.2.1", "2001:db8::1", "node0", "storage.lab.example"])
def test_client_accepts_certificate_under_strict_verification(tmp_path, authority, host):
    client_context = create_client_context(authority.certificate_pem)
    client_context.verify_flags |= ssl.VERIFY_X509_STRICT
    assert (
        perform_handshake(client_context, create_node_context(tmp_path, authority, host), host) == "TLSv1.3"
    )


@pytest.mark.parametrize(("issued_host", "host"), [("node0", "node1"), ("192.0.2.1", "pinch-storage")])
def test_client_rejects_certificate_of_another_host(tmp_path, authority, issued_host, host):
    server_context = create_node_context(tmp_path, authority, issued_host)
    with pytest.raises(ssl.SSLCertVerificationError, match="mismatch"):
        perform_handshake(create_client_context(authority.certificate_pem), server_context, host)


def test_client_rejects_certificate_of_another_cluster(tmp_path, authority):
    server_context = create_node_context(tmp_path, create_certificate_authority(), "node0")
    with pytest.raises(ssl.SSLCertVerificationError):
        perform_handshake(create_client_context(authority.certificate_pem), server_context, "node0")


def test_server_rejects_tls_1_2(tmp_path, authority):
    client_context = create_client_context(authority.certificate_pem)
    client_context.minimum_version = client_context.maximum_version = ssl.TLSVersion.TLSv1_2
    with pytest.raises(ssl.SSLError, match="UNSUPPORTED_PROTOCOL"):
        perform_handshake(client_context, create_node_context(tmp_path, authority, "node0"), "node0")


def test_certificates_are_valid_under_clock_skew(authority):
    skew, now = timedelta(days=50 * 365), datetime.now(UTC)
    for credentials in authority, issue_node_certificate(authority, "node0", "metadata"):
        certificate = x509.load_pem_x509_certificate(credentials.certificate_pem.encode())
        assert certificate.not_valid_before_utc < now - skew < now + skew < certificate.not_valid_after_utc


def test_private_key_is_not_exposed(authority):
    assert "PRIVATE KEY" not in repr(authority)


def test_invalid_host_is_a_usage_error(authority):
    with pytest.raises(UsageError, match=r"'a\.\.b'"):
        issue_node_certificate(authority, "a..b", "storage")


def test_tls_module_does_not_import_cryptography():
    code = "import sys, pinch.common.transport.tls; print({'aiohttp', 'cryptography'} & set(sys.modules))"
    assert subprocess.check_output([sys.executable, "-c", code], text=True).strip() == "set()"
