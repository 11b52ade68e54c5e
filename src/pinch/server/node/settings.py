"""A node's configuration directory: node.toml and its certificate files."""

from pathlib import Path
from typing import Annotated, Literal

import msgspec

from pinch.common.config import ClientConfig
from pinch.common.config_file import read_configuration_file
from pinch.common.errors import UsageError
from pinch.common.system.machine import read_machine_id
from pinch.common.transport.certificates import Credentials
from pinch.model.ownership import Address, Name

SETTINGS_FILE_NAME = "node.toml"
MIN_CACHE_BYTES = 1 << 20

NodeRole = Literal["storage", "metadata", "cache"]
Positive = Annotated[float, msgspec.Meta(gt=0)]
HexKey = Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{64}$")]


class Tuning(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """docs/operations.md describes each setting."""

    failure_timeout_seconds: Positive = 10
    disk_timeout_seconds: Positive = 15
    repair_bytes_per_second: Positive | None = None
    capacity_bytes: Annotated[int, msgspec.Meta(gt=0)] | None = None
    reconcile_interval_seconds: Positive = 3600
    revocation_interval_seconds: Positive = 10
    scrub_bytes_per_second: Positive = 16 << 20
    scrub_interval_seconds: Positive = 86400
    task_timeout_seconds: Positive = 120
    trace_retention_bytes: Positive = 8 << 30
    trace_retention_seconds: Positive = 180 * 86400


class Replica(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    name: Name
    address: Address
    etcd_address: Address | None = None  # None for the single embedded replica.


class NodeSettings(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    format_version: Literal[1]
    name: Name
    role: NodeRole
    address: Address
    listen_address: Address | None = None  # By default `address`.
    machine_id: Name | None = None  # By default derived from the kernel's boot ID.
    public_key: HexKey  # Verifies tokens.
    first_public_key: HexKey | None = None  # Set once the keys have been rotated.
    signing_key: HexKey | None = None  # Metadata replicas only.
    token: str
    replicas: list[Replica]
    tuning: Tuning = Tuning()
    site: Name | None = None  # Cache nodes only, like cache_bytes.
    cache_bytes: Annotated[int, msgspec.Meta(ge=MIN_CACHE_BYTES)] | None = None
    directory: str = ""  # Set on loading.

    @property
    def cluster_id(self) -> str:
        return self.first_public_key or self.public_key

    @property
    def ca_certificate_file(self) -> Path:
        return Path(self.directory, "ca.pem")

    @property
    def certificate_file(self) -> Path:
        return Path(self.directory, "certificate.pem")

    @property
    def key_file(self) -> Path:
        return Path(self.directory, "key.pem")

    def resolve_machine_id(self) -> str:
        return self.machine_id or read_machine_id()

    def create_client_config(self) -> ClientConfig:
        addresses = [replica.address for replica in self.replicas]
        return ClientConfig(addresses, self.token, read_configuration_file(self.ca_certificate_file))


class Enrollment(msgspec.Struct, frozen=True):
    """The content of a node's configuration directory."""

    settings: NodeSettings
    ca_certificate: str
    credentials: Credentials


def load_node_settings(directory: Path, role: NodeRole | None = None) -> NodeSettings:
    path = directory / SETTINGS_FILE_NAME
    try:
        settings = msgspec.toml.decode(read_configuration_file(path), type=NodeSettings)
    except (OSError, ValueError) as error:
        raise UsageError(f"cannot read the node configuration {path}: {error}") from None
    if role not in (None, settings.role):
        raise UsageError(f"{path} configures a {settings.role} node: use `pinch {settings.role} serve`")
    return msgspec.structs.replace(settings, directory=str(directory.resolve()))
