"""A cluster directory: the cluster's credentials, and a configuration directory for each node.

credentials.json   the CA's key and the token signing key
client.toml        a client configuration with an administrator's token
nodes/NAME/        everything that the node NAME needs
"""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Literal

import msgspec
from msgspec.structs import replace

from pinch.config import ClientConfig, load_client_config
from pinch.errors import UsageError
from pinch.model.ownership import Member
from pinch.node.settings import (
    SETTINGS_FILE_NAME,
    NodeRole,
    NodeSettings,
    Replica,
    Tuning,
    load_node_settings,
)
from pinch.system.files import write_private_file
from pinch.transport.addresses import format_address, parse_address
from pinch.transport.certificates import Credentials, create_certificate_authority, issue_node_certificate
from pinch.transport.tokens import Claims, TokenSigner, create_claims, create_signing_key

CREDENTIALS_FILE_NAME = "credentials.json"
CLIENT_CONFIG_FILE_NAME = "client.toml"
WRITE_THREAD_COUNT = 16  # Each file is synced.


class ClusterCredentials(msgspec.Struct, frozen=True):
    format_version: Literal[1]
    authority: Credentials
    signing_key: str
    replicas: list[Replica]
    tuning: Tuning  # For nodes that are added later.

    def create_client_config(self, claims: Claims) -> ClientConfig:
        token = TokenSigner(self.signing_key).sign_claims(claims)
        return ClientConfig(
            [replica.address for replica in self.replicas], token, self.authority.certificate_pem
        )

    def create_admin_config(self) -> ClientConfig:
        return self.create_client_config(create_claims("admin", "admin"))


def create_replica(name: str, address: str) -> Replica:
    """Its etcd member uses the next port."""
    host, port = parse_address(address)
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
    credentials = ClusterCredentials(
        1, create_certificate_authority(), create_signing_key(), replicas, tuning
    )
    for replica in replicas:
        write_node_directory(directory, credentials, replica.name, "metadata", replica.address)
    write_private_file(
        directory / CLIENT_CONFIG_FILE_NAME, msgspec.toml.encode(credentials.create_admin_config())
    )
    write_private_file(directory / CREDENTIALS_FILE_NAME, msgspec.json.encode(credentials))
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
    for path in directory.glob(f"nodes/*/{SETTINGS_FILE_NAME}"):
        settings = replace(load_node_settings(path.parent), replicas=replicas, directory="")
        write_private_file(path, msgspec.toml.encode(settings))
    write_node_directory(directory, credentials, name, "metadata", moved.address)
    config_file = directory / CLIENT_CONFIG_FILE_NAME
    config = replace(load_client_config(config_file), metadata_addresses=[item.address for item in replicas])
    write_private_file(config_file, msgspec.toml.encode(config))
    write_private_file(directory / CREDENTIALS_FILE_NAME, msgspec.json.encode(credentials))
    return replicas


def load_credentials(directory: Path) -> ClusterCredentials:
    try:
        return msgspec.json.decode((directory / CREDENTIALS_FILE_NAME).read_bytes(), type=ClusterCredentials)
    except (OSError, ValueError) as error:
        raise UsageError(f"{directory} is not a cluster directory: {error}") from None


def get_node_directory(directory: Path, name: str) -> Path:
    return directory / "nodes" / name


def add_node_directories(directory: Path, credentials: ClusterCredentials, members: list[Member]) -> None:
    with ThreadPoolExecutor(WRITE_THREAD_COUNT) as executor:
        for future in [
            executor.submit(write_node_directory, directory, credentials, item.name, "storage", item.address)
            for item in members
        ]:
            future.result()


def write_node_directory(
    directory: Path, credentials: ClusterCredentials, name: str, role: NodeRole, address: str
) -> Path:
    certificate = issue_node_certificate(credentials.authority, parse_address(address)[0], role)
    signer = TokenSigner(credentials.signing_key)
    settings = NodeSettings(
        format_version=1,
        name=name,
        role=role,
        address=address,
        public_key=signer.public_key,
        signing_key=credentials.signing_key if role == "metadata" else None,
        token=signer.sign_claims(create_claims("admin" if role == "metadata" else "node", name)),
        replicas=credentials.replicas,
        tuning=credentials.tuning,
    )
    node_directory = get_node_directory(directory, name)
    node_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    files = replace(settings, directory=str(node_directory))
    for path, content in (
        (files.ca_certificate_file, credentials.authority.certificate_pem.encode()),
        (files.certificate_file, certificate.certificate_pem.encode()),
        (files.key_file, certificate.key_pem.encode()),
        (node_directory / SETTINGS_FILE_NAME, msgspec.toml.encode(settings)),
    ):
        write_private_file(path, content)
    return node_directory
