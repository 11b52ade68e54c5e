"""A cluster directory: the cluster's credentials, and a configuration directory for each node.

credentials.json   the CA's key and the token signing key
client.toml        a client configuration with an administrator's token
nodes/NAME/        everything that the node NAME needs
"""

from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Literal, TypeVar

import msgspec
from msgspec.structs import replace

from pinch.common.config import ClientConfig, load_client_config
from pinch.common.config_file import read_configuration_file
from pinch.common.errors import AuthorizationError, UsageError
from pinch.common.system.files import write_private_file
from pinch.common.transport.addresses import format_address, parse_address, parse_new_address
from pinch.common.transport.certificates import (
    Credentials,
    create_certificate_authority,
    issue_node_certificate,
)
from pinch.common.transport.tokens import (
    Claims,
    TokenSigner,
    TokenVerifier,
    create_claims,
    create_signing_key,
    derive_token_id,
)
from pinch.model.ownership import Member
from pinch.server.node.settings import (
    SETTINGS_FILE_NAME,
    Enrollment,
    NodeRole,
    NodeSettings,
    Replica,
    Tuning,
    load_node_settings,
)

CREDENTIALS_FILE_NAME = "credentials.json"
CLIENT_CONFIG_FILE_NAME = "client.toml"
WRITE_THREAD_COUNT = 16  # Each file is synced.

T = TypeVar("T")


class ClusterCredentials(msgspec.Struct, frozen=True):
    format_version: Literal[1]
    authority: Credentials
    signing_key: str
    replicas: list[Replica]
    tuning: Tuning  # For nodes that are added later.
    first_public_key: str | None = None  # Identifies the cluster once its keys have been rotated.

    def create_client_config(self, claims: Claims) -> ClientConfig:
        token = TokenSigner(self.signing_key).sign_claims(claims)
        return ClientConfig(
            [replica.address for replica in self.replicas], token, self.authority.certificate_pem
        )

    def create_admin_config(self) -> ClientConfig:
        return self.create_client_config(create_claims("admin", "admin"))


def create_replica(name: str, address: str) -> Replica:
    """The replica's etcd member uses the port after that of `address`."""
    host, port = parse_new_address(address)
    etcd_address = format_address(host, port + 1)
    parse_address(etcd_address)
    return Replica(name, format_address(host, port), etcd_address)


def check_replica_addresses(replicas: list[Replica]) -> None:
    if len({address for item in replicas for address in (item.address, item.etcd_address)}) < 2 * len(
        replicas
    ):
        raise UsageError("two metadata replicas would share a port: each uses PORT and PORT + 1")


def create_cluster_directory(directory: Path, replicas: list[Replica], tuning: Tuning) -> ClusterCredentials:
    if (directory / CREDENTIALS_FILE_NAME).exists():
        raise UsageError(f"{directory} already holds a cluster")
    if (directory / CLIENT_CONFIG_FILE_NAME).exists():
        raise UsageError(f"{directory} already has a {CLIENT_CONFIG_FILE_NAME}, which would be overwritten")
    credentials = ClusterCredentials(
        1, create_certificate_authority(), create_signing_key(), replicas, tuning
    )
    for replica in replicas:
        write_node_directory(directory, credentials, replica.name, "metadata", replica.address)
    _save_credentials(directory, credentials, credentials.create_admin_config())
    return credentials


def move_replica(directory: Path, name: str, address: str) -> list[Replica]:
    """Give a replica a new address and certificate, in every file of the cluster directory."""
    credentials = load_credentials(directory)
    if not any(item.name == name and item.etcd_address for item in credentials.replicas):
        raise UsageError(f"the cluster in {directory} has no etcd replica named {name!r}")
    moved = create_replica(name, address)
    replicas = [moved if item.name == name else item for item in credentials.replicas]
    check_replica_addresses(replicas)
    credentials = replace(credentials, replicas=replicas)
    tuning = credentials.tuning
    for settings in _load_nodes(directory):
        save_settings(replace(settings, replicas=replicas))
        if settings.name == name:
            tuning = settings.tuning
    write_node_directory(directory, credentials, name, "metadata", moved.address, tuning)
    config = load_client_config(directory / CLIENT_CONFIG_FILE_NAME)
    addresses = [item.address for item in replicas]
    _save_credentials(directory, credentials, replace(config, metadata_addresses=addresses))
    return replicas


def rotate_keys(directory: Path) -> list[Path]:
    """Replace the CA, the signing key and all that they have signed, and return the node directories.

    The cluster's ID stays, so its data and backups remain valid. After an interruption, call it again.
    """
    credentials = load_credentials(directory)
    nodes = _load_nodes(directory)
    credentials = replace(
        credentials,
        authority=create_certificate_authority(),
        signing_key=create_signing_key(),
        first_public_key=credentials.first_public_key or TokenSigner(credentials.signing_key).public_key,
    )
    public_key = TokenSigner(credentials.signing_key).public_key
    node_directories = _map_in_threads(
        lambda node: write_node_directory(
            directory,
            credentials,
            node.name,
            node.role,
            node.address,
            node.tuning,
            node.listen_address,
            node.machine_id,
            node.site,
            node.cache_bytes,
            # A cache node may have been revoked by name for the leak that this rotation answers.
            None if node.role == "cache" else _read_issue_time(node),
            derive_token_id(public_key, node.name) if node.role == "cache" else None,
        ),
        nodes,
    )
    _save_credentials(directory, credentials, credentials.create_admin_config())
    return node_directories


def load_credentials(directory: Path) -> ClusterCredentials:
    try:
        text = read_configuration_file(directory / CREDENTIALS_FILE_NAME)
        return msgspec.json.decode(text, type=ClusterCredentials)
    except (OSError, ValueError) as error:
        raise UsageError(f"{directory} is not a cluster directory: {error}") from None


def get_node_directory(directory: Path, name: str) -> Path:
    return directory / "nodes" / name


def add_node_directories(
    directory: Path,
    credentials: ClusterCredentials,
    members: list[Member],
    get_issue_time: Callable[[str], int],
) -> None:
    _map_in_threads(
        lambda item: write_node_directory(
            directory, credentials, item.name, "storage", item.address, issued_at=get_issue_time(item.name)
        ),
        members,
    )


def write_node_directory(
    directory: Path,
    credentials: ClusterCredentials,
    name: str,
    role: NodeRole,
    address: str,
    tuning: Tuning | None = None,
    listen_address: str | None = None,
    machine_id: str | None = None,
    site: str | None = None,
    cache_bytes: int | None = None,
    issued_at: int | None = None,
    token_id: str | None = None,
) -> Path:
    certificate = issue_node_certificate(credentials.authority, parse_address(address)[0], role)
    signer = TokenSigner(credentials.signing_key)
    claims = create_claims("admin" if role == "metadata" else "node", name, role == "cache", issued_at)
    node_directory = get_node_directory(directory, name)
    settings = NodeSettings(
        format_version=1,
        name=name,
        role=role,
        address=address,
        listen_address=listen_address,
        machine_id=machine_id,
        public_key=signer.public_key,
        first_public_key=credentials.first_public_key,
        signing_key=credentials.signing_key if role == "metadata" else None,
        token=signer.sign_claims(replace(claims, token_id=token_id or claims.token_id)),
        replicas=credentials.replicas,
        tuning=tuning or credentials.tuning,
        site=site,
        cache_bytes=cache_bytes,
        directory=str(node_directory),
    )
    save_enrollment(node_directory, Enrollment(settings, credentials.authority.certificate_pem, certificate))
    return node_directory


def save_enrollment(node_directory: Path, enrollment: Enrollment) -> None:
    settings = replace(enrollment.settings, directory=str(node_directory))
    node_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    write_private_file(settings.ca_certificate_file, enrollment.ca_certificate.encode())
    write_private_file(settings.certificate_file, enrollment.credentials.certificate_pem.encode())
    write_private_file(settings.key_file, enrollment.credentials.key_pem.encode())
    save_settings(settings)


def _read_issue_time(node: NodeSettings) -> int | None:
    """A rotation keeps it, since this machine's clock may be ahead of a later revocation of the node."""
    try:
        return TokenVerifier(node.public_key).decode_token(node.token).issued_at
    except AuthorizationError:  # The rotation replaces a damaged token too.
        return None


def _load_nodes(directory: Path) -> list[NodeSettings]:
    return [
        load_node_settings(path.parent) for path in sorted(directory.glob(f"nodes/*/{SETTINGS_FILE_NAME}"))
    ]


def save_settings(settings: NodeSettings) -> None:
    content = msgspec.toml.encode(replace(settings, directory=""))
    write_private_file(Path(settings.directory, SETTINGS_FILE_NAME), content)


def _save_credentials(directory: Path, credentials: ClusterCredentials, config: ClientConfig) -> None:
    write_private_file(directory / CLIENT_CONFIG_FILE_NAME, msgspec.toml.encode(config))
    write_private_file(directory / CREDENTIALS_FILE_NAME, msgspec.json.encode(credentials))


def _map_in_threads(function: Callable[[T], Path], items: Iterable[T]) -> list[Path]:
    with ThreadPoolExecutor(WRITE_THREAD_COUNT) as executor:
        return list(executor.map(function, items))
