"""The cluster's certificate authority (CA) and node certificates, all ECDSA P-256."""

import ipaddress
from dataclasses import dataclass, field
from datetime import UTC, datetime

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from pinch.common.errors import FormatError, UsageError

# Validity depends on no clock, so a node whose clock is wrong still connects. The end date is
# RFC 5280's value for "no expiration". `pinch cluster rotate-keys` replaces them all.
NOT_VALID_BEFORE = datetime(1970, 1, 1, tzinfo=UTC)
NOT_VALID_AFTER = datetime(9999, 12, 31, 23, 59, 59, tzinfo=UTC)


@dataclass(frozen=True)
class Credentials:
    """A certificate and its private key."""

    certificate_pem: str
    key_pem: str = field(repr=False)


def get_common_name(role: str) -> str:
    """Return the subject common name of the certificates issued for role."""
    return f"pinch-{role}"


def create_certificate_authority() -> Credentials:
    """Create a self-signed CA that can sign node certificates but no other CA."""
    return _create_self_signed_certificate("ca", is_authority=True)


def create_peer_certificate() -> Credentials:
    """Create a worker's or cache node's certificate, which no CA signs: clients are told the fingerprint."""
    return _create_self_signed_certificate("worker", is_authority=False)


def get_self_signed_fingerprint(certificate_pem: bytes) -> bytes:
    """Return the certificate's SHA-256, or nothing if a CA has signed it."""
    certificate = x509.load_pem_x509_certificate(certificate_pem)
    return certificate.fingerprint(hashes.SHA256()) if certificate.issuer == certificate.subject else b""


def _create_self_signed_certificate(role: str, is_authority: bool) -> Credentials:
    key = ec.generate_private_key(ec.SECP256R1())
    certificate = (
        _create_builder(role, key, issuer_key=key, is_authority=is_authority)
        .issuer_name(_create_name(role))
        .sign(key, hashes.SHA256())
    )
    return _encode_credentials(certificate, key)


def issue_node_certificate(authority: Credentials, host: str, role: str) -> Credentials:
    """Issue a server and client certificate for host, an IP address or a DNS name.

    role is `storage`, `metadata` or `worker`. etcd accepts only `metadata` certificates from its peers.
    """
    issuer = x509.load_pem_x509_certificate(authority.certificate_pem.encode())
    issuer_key = serialization.load_pem_private_key(authority.key_pem.encode(), password=None)
    if not isinstance(issuer_key, ec.EllipticCurvePrivateKey):
        raise FormatError("the CA's private key is not an ECDSA key")
    key = ec.generate_private_key(ec.SECP256R1())
    usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    certificate = (
        _create_builder(role, key, issuer_key=issuer_key, is_authority=False)
        .issuer_name(issuer.subject)
        .add_extension(x509.SubjectAlternativeName([_parse_host(host)]), critical=False)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        .sign(issuer_key, hashes.SHA256())
    )
    return _encode_credentials(certificate, key)


def _parse_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host.strip("[]")))
    except ValueError:
        pass
    try:
        return x509.DNSName(host.encode("idna").decode())
    except ValueError as error:
        raise UsageError(f"host {host!r} is neither an IP address nor a DNS name") from error


def _create_name(role: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, get_common_name(role))])


def _create_builder(
    role: str, key: ec.EllipticCurvePrivateKey, issuer_key: ec.EllipticCurvePrivateKey, is_authority: bool
) -> x509.CertificateBuilder:
    key_usage = x509.KeyUsage(
        digital_signature=True,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(_create_name(role))
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(NOT_VALID_BEFORE)
        .not_valid_after(NOT_VALID_AFTER)
        .add_extension(x509.BasicConstraints(is_authority, 0 if is_authority else None), critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
        .add_extension(
            x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer_key.public_key()), critical=False
        )
    )


def _encode_credentials(certificate: x509.Certificate, key: ec.EllipticCurvePrivateKey) -> Credentials:
    key_pem = key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    return Credentials(certificate.public_bytes(serialization.Encoding.PEM).decode(), key_pem.decode())
