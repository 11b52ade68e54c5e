"""Installs a node on this machine as a systemd service."""

import os
import pwd
import re
import subprocess
import sys
from importlib.resources import files
from pathlib import Path

from pinch.common.errors import UsageError
from pinch.common.system.files import write_private_file
from pinch.server.metadata.store.process import find_etcd
from pinch.server.node.runner import BOOTSTRAP_FILE_NAME, IDENTITY_FILE_NAME, claim_data_directory
from pinch.server.node.settings import SETTINGS_FILE_NAME, NodeSettings, load_node_settings

CONFIGURATION_DIRECTORY = Path("/etc/pinch")
UNIT_DIRECTORY = Path("/etc/systemd/system")
# systemd expands or unescapes other characters, differently in each setting.
_UNIT_VALUE_PATTERN = re.compile(r"[\w /.,:@+=~-]+")


def create_unit(settings: NodeSettings, data_directory: Path, user: str) -> str:
    search_path = [os.path.dirname(os.path.abspath(find_etcd()))] if settings.role == "metadata" else []
    values = {
        "name": settings.name,
        "role": settings.role,
        "user": user,
        "python": sys.executable,
        "search_path": ":".join(dict.fromkeys([*search_path, "/usr/bin", "/bin"])),
        "node_directory": str(CONFIGURATION_DIRECTORY / settings.name),
        "data_directory": str(data_directory),
    }
    for value in values.values():
        if not _UNIT_VALUE_PATTERN.fullmatch(value):
            raise UsageError(f"{value!r} has a character that is special in a systemd unit")
    return (files(__package__) / "templates/node.service").read_text().format_map(values)


def check_account(account: pwd.struct_passwd) -> None:
    """Refuse an installation that the account cannot read, such as one in /root."""
    if account.pw_uid == os.getuid():
        return
    if os.getuid() != 0:
        raise UsageError(f"only root can install a node for the user {account.pw_name!r}")
    command = ["env", sys.executable, "-I", "-m", "pinch", "--version"]
    result = subprocess.run(
        command,
        user=account.pw_uid,
        group=account.pw_gid,
        extra_groups=os.getgrouplist(account.pw_name, account.pw_gid),
        cwd="/",
        capture_output=True,
    )
    if result.returncode:
        raise UsageError(
            f"the user {account.pw_name!r} cannot run Pinch with {sys.executable}: "
            "install Python and Pinch where all users can read them, such as /usr and /opt"
        )


def install_node(settings: NodeSettings, data_directory: Path, user: str, bootstrap: bool, root: Path) -> str:
    """Install or update the node's configuration and unit under `root`, and return the unit's name."""
    if bootstrap and settings.role != "metadata":
        raise UsageError("--bootstrap applies only to metadata replicas")
    try:
        account = pwd.getpwnam(user)
    except KeyError:
        raise UsageError(f"the user {user!r} does not exist: create it with `useradd --system`") from None
    check_account(account)
    unit = create_unit(settings, data_directory, user)
    node_directory, unit_directory, data_directory = (
        root / path.relative_to("/")
        for path in (CONFIGURATION_DIRECTORY / settings.name, UNIT_DIRECTORY, data_directory)
    )
    if (node_directory / SETTINGS_FILE_NAME).exists() and (
        load_node_settings(node_directory).cluster_id != settings.cluster_id
    ):
        raise UsageError(f"{node_directory} belongs to another cluster")
    existing_names = set(os.listdir(data_directory)) - {"lost+found"} if data_directory.exists() else set()
    if existing_names and IDENTITY_FILE_NAME not in existing_names:
        raise UsageError(f"{data_directory} is neither empty nor a node's data directory")

    for directory in (data_directory, node_directory):
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    claim_data_directory(settings, data_directory)
    if bootstrap:
        write_private_file(data_directory / BOOTSTRAP_FILE_NAME, b"")
    settings_file = Path(settings.directory, SETTINGS_FILE_NAME)
    for source in (settings.ca_certificate_file, settings.certificate_file, settings.key_file, settings_file):
        write_private_file(node_directory / source.name, source.read_bytes())
    for directory in (data_directory, node_directory):
        directory.chmod(0o700)
        for path in (directory, *directory.iterdir()):
            os.chown(path, account.pw_uid, account.pw_gid, follow_symlinks=False)
    unit_directory.mkdir(parents=True, exist_ok=True)
    unit_name = f"pinch-{settings.name}.service"
    (unit_directory / unit_name).write_text(unit)
    return unit_name
