"""Installs nodes on this machine as systemd services."""

import contextlib
import os
import pwd
import re
import subprocess
import sys
from collections import Counter
from collections.abc import Sequence
from importlib.resources import files
from pathlib import Path

import msgspec

from pinch.common.errors import UsageError
from pinch.common.system.files import write_private_file
from pinch.server.metadata.store.process import find_etcd
from pinch.server.node.runner import BOOTSTRAP_FILE_NAME, IDENTITY_FILE_NAME, claim_data_directory
from pinch.server.node.settings import SETTINGS_FILE_NAME, NodeSettings, load_node_settings

CONFIGURATION_DIRECTORY = Path("/etc/pinch")
UNIT_DIRECTORY = Path("/etc/systemd/system")
PUBLIC_DIRECTORY_MODE = 0o755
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
    if not _can_run_command(account, ["env", sys.executable, "-I", "-m", "pinch", "--version"], Path("/")):
        raise UsageError(
            f"the user {account.pw_name!r} cannot run Pinch with {sys.executable}: "
            "install Python and Pinch where all users can read them, such as /usr and /opt"
        )


def check_parent_directories(account: pwd.struct_passwd, data_directory: Path, root: Path) -> None:
    """Refuse a data_directory below an existing directory of `root` that the account cannot enter."""
    if account.pw_uid == os.getuid():
        return
    relative_path = data_directory.relative_to(root)
    for path in [*(root / parent for parent in reversed(relative_path.parents[:-1])), data_directory]:
        if not path.is_dir():
            return
        if path.is_symlink() and not _can_run_command(account, ["test", "-e", f"./{path.name}"], path.parent):
            raise UsageError(
                f"the user {account.pw_name!r} cannot follow the symlink {path} to {path.resolve()}: "
                "run `chmod a+x` on the directories that lead there"
            )
        if path != data_directory and not _can_run_command(account, ["test", "-x", "."], path):
            raise UsageError(f"the user {account.pw_name!r} cannot enter {path}: run `chmod a+x` on it")


def _can_run_command(account: pwd.struct_passwd, command: list[str], working_directory: Path) -> bool:
    result = subprocess.run(
        command,
        user=account.pw_uid,
        group=account.pw_gid,
        extra_groups=os.getgrouplist(account.pw_name, account.pw_gid),
        cwd=working_directory,
        capture_output=True,
    )
    return result.returncode == 0


def assign_data_directories(names: Sequence[str], disks: Sequence[Path], root: Path) -> dict[str, Path]:
    """Return each node's data directory: the one that it has, or a new one on the disk with fewest nodes."""
    if len(set(names)) < len(names):
        raise UsageError(f"the node {Counter(names).most_common(1)[0][0]} is listed twice")
    directories: dict[str, Path] = {}
    node_counts = dict.fromkeys(disks, 0)
    for disk in node_counts:
        for pattern in (IDENTITY_FILE_NAME, f"*/{IDENTITY_FILE_NAME}"):
            for path in (root / disk.relative_to("/")).glob(pattern):
                name, directory = read_node_name(path.parent), "/" / path.parent.relative_to(root)
                if directories.setdefault(name, directory) != directory and name in names:
                    raise UsageError(f"{name} has two data directories: {directories[name]} and {directory}")
                node_counts[disk] += 1
    if len(names) == len(disks) == 1 and set(directories.values()) <= set(disks):
        return {names[0]: disks[0]}
    for name in names:
        if name not in directories:
            disk = min(node_counts, key=node_counts.__getitem__)
            directories[name] = disk / name
            node_counts[disk] += 1
    if unused_disks := [disk for disk, count in node_counts.items() if not count]:
        raise UsageError(
            f"no node is left for {unused_disks[0]}: add one for each disk with `pinch node add`"
        )
    return {name: directories[name] for name in names}


def read_node_name(data_directory: Path) -> str:
    """A node writes a damaged identity file again. Until then, the directory's name is the best evidence."""
    try:
        return str(msgspec.json.decode((data_directory / IDENTITY_FILE_NAME).read_bytes(), type=dict)["name"])
    except (ValueError, KeyError):
        return data_directory.name


def create_public_directory(directory: Path) -> None:
    """Create what is missing of `directory`, so that the node's user can enter it whatever the umask."""
    for path in reversed([path for path in (directory, *directory.parents) if not path.exists()]):
        path.mkdir()
        path.chmod(PUBLIC_DIRECTORY_MODE)


def _change_owner(directory: Path, account: pwd.struct_passwd) -> None:
    """A reinstalled machine may have another user ID. A file keeps its ctime if its owner is right."""
    owner = account.pw_uid, account.pw_gid
    for _, directory_names, file_names, descriptor in os.fwalk(directory.resolve()):
        for name in (".", *directory_names, *file_names):
            with contextlib.suppress(FileNotFoundError):  # The node may be running.
                status = os.stat(name, dir_fd=descriptor, follow_symlinks=False)
                if (status.st_uid, status.st_gid) != owner:
                    os.chown(name, *owner, dir_fd=descriptor, follow_symlinks=False)


def install_nodes(
    nodes: Sequence[NodeSettings], disks: Sequence[Path], user: str, bootstrap: bool, root: Path
) -> list[str]:
    """Each node has its own unit, so that a disk that cannot be mounted stops only the nodes on it."""
    directories = assign_data_directories([node.name for node in nodes], disks, root)
    return [install_node(node, directories[node.name], user, bootstrap, root) for node in nodes]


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
    check_parent_directories(account, data_directory, root)
    if (node_directory / SETTINGS_FILE_NAME).exists() and (
        load_node_settings(node_directory).cluster_id != settings.cluster_id
    ):
        raise UsageError(f"{node_directory} belongs to another cluster")
    existing_names = set(os.listdir(data_directory)) - {"lost+found"} if data_directory.exists() else set()
    if existing_names and IDENTITY_FILE_NAME not in existing_names:
        raise UsageError(f"{data_directory} is neither empty nor a node's data directory")

    for directory in (data_directory, node_directory):
        create_public_directory(directory.parent)
        directory.mkdir(mode=0o700, exist_ok=True)
    node_directory.parent.chmod(PUBLIC_DIRECTORY_MODE)  # An earlier installation may have used the umask.
    claim_data_directory(settings, data_directory)
    if bootstrap:
        write_private_file(data_directory / BOOTSTRAP_FILE_NAME, b"")
    settings_file = Path(settings.directory, SETTINGS_FILE_NAME)
    for source in (settings.ca_certificate_file, settings.certificate_file, settings.key_file, settings_file):
        write_private_file(node_directory / source.name, source.read_bytes())
    for directory in (data_directory, node_directory):
        directory.chmod(0o700)
        _change_owner(directory, account)
    create_public_directory(unit_directory)
    unit_name = f"pinch-{settings.name}.service"
    (unit_directory / unit_name).write_text(unit)
    return unit_name
