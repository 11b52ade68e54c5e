"""The run inside which a `pinch` command has started. Its agent resolves the command's references."""

import contextlib
import os
import socket
from collections.abc import Iterator
from typing import NamedTuple

import msgspec

from pinch.common.config import ClientConfig
from pinch.common.errors import (
    AuthorizationError,
    NotFoundError,
    PinchError,
    ReadRefusedError,
    UnavailableError,
)
from pinch.model.names import parse_reference
from pinch.worker.ipc.channel import AgentLostError, Channel
from pinch.worker.ipc.credentials import is_same_user
from pinch.worker.ipc.messages import (
    AGENT_ADDRESS_VARIABLE,
    MAX_MESSAGE_BYTES,
    Done,
    GetFailure,
    OpenedVersion,
    OpenVersion,
    RunEndedError,
)
from pinch.worker.ipc.pins import VERSION_VARIABLE, Pins, find_label, read_inherited_pins
from pinch.worker.ipc.supervisors import check_outside_task

# The agent addresses of all runs from whose analyses a process descends, the outermost first.
RUNS_VARIABLE = "PINCH_RUNS"
SCRIPT_ADDRESS_PREFIX = "pinch-script-"  # Of the agent of a script that has no launcher.


class LauncherStatus(msgspec.Struct):
    failure: str | None = None
    is_running: bool = False  # The analysis has not ended, so the agent must answer.
    input_versions: dict[str, str] = {}  # The manifest digest of each mounted version, by label.
    changed_directory: str | None = None  # The run's {data}, if that differs from the version.
    mount_paths: dict[str, bytes] = {}  # By label, of the mounts that it serves on a --mount-path.
    launcher_pid: int = 0


class PinnedReference(NamedTuple):
    reference: str
    agent_address: str | None = None  # Set if that agent has opened the version.

    @contextlib.contextmanager
    def require_version(self) -> Iterator[None]:
        """Surround the request for admission. If a run's version is gone, data is missing: no usage error."""
        try:
            yield
        except NotFoundError as error:
            if self.agent_address is None:
                raise
            raise UnavailableError(f"this run has pinned {self.reference}, which is gone: {error}") from None


class EnclosingRun(msgspec.Struct, frozen=True):
    """All fields are empty outside a run."""

    agent_address: str = ""
    pins: Pins = {}  # They apply if the agent is out of reach.

    def pin_reference(
        self, reference: str, config: ClientConfig, uses_agent: bool = False
    ) -> PinnedReference:
        """Return the run's version for `reference`, if it has one. Raises UsageError for another version.

        `uses_agent` states that the caller reads the version only through the run's agent.
        """
        name = parse_reference(reference)[0]
        if self.agent_address:
            try:
                channel = Channel(self.agent_address)
                channel.close_descriptors()
                request = OpenVersion(reference, config.ca_certificate, has_unlogged_reads=not uses_agent)
                opened = channel.call(request, OpenedVersion)
                return PinnedReference(opened.version.label, self.agent_address)
            except NotFoundError:  # The command's own cluster may have it, and otherwise says so.
                return PinnedReference(reference)
            except (AgentLostError, RunEndedError, AuthorizationError):
                check_outside_task()  # The run has ended or is elsewhere, or the command has another token.
        if label := find_label(self.pins, reference):
            return PinnedReference(label)
        if name in self.pins:
            raise create_version_error(self.pins[name], reference)
        return PinnedReference(reference)

    def check_failure(self) -> None:
        """Raise UnavailableError if the run has failed: its analysis may have ignored a failed read."""
        if self.agent_address:
            check_runs([*list_enclosing_addresses(), self.agent_address])


def list_enclosing_addresses() -> list[str]:
    return os.environ.get(RUNS_VARIABLE, "").split()


def check_runs(agent_addresses: list[str]) -> None:
    """Raise UnavailableError if one of these runs has failed. An ended or unreachable one passes."""
    for address in dict.fromkeys(agent_addresses):
        failure, is_agent_lost = None, False
        try:
            channel = Channel(address, checks_protocol=False)
        except UnavailableError as error:
            is_agent_lost = isinstance(error, AgentLostError)
        else:
            channel.close_descriptors()
            try:
                channel.call(GetFailure(), Done)
            except (AgentLostError, RunEndedError):
                is_agent_lost = True
            except PinchError as error:
                failure = str(error)
        if failure is None:
            status = request_launcher_status(address)
            failure = "its agent has exited" if is_agent_lost and status.is_running else status.failure
        if failure is not None:
            raise UnavailableError(f"the run that started this command has failed: {failure}")


def get_launcher_address(agent_address: str) -> str:
    return f"\0{agent_address}-launcher"


def request_launcher_status(agent_address: str) -> LauncherStatus:
    """Return an empty status if the run has no launcher, or no longer has one."""
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as connection:
        connection.settimeout(None)
        try:
            connection.connect(get_launcher_address(agent_address))
            packet = connection.recv(MAX_MESSAGE_BYTES) if is_same_user(connection) else b""
        except ConnectionError:
            packet = b""
    return msgspec.msgpack.decode(packet, type=LauncherStatus) if packet else LauncherStatus()


def get_launcher_agent_address() -> str:
    """Return $PINCH_AGENT, unless a script without a launcher has set it."""
    address = os.environ.get(AGENT_ADDRESS_VARIABLE, "")
    return "" if address.startswith(SCRIPT_ADDRESS_PREFIX) else address


def find_enclosing_run() -> EnclosingRun:
    if not (address := get_launcher_agent_address()):
        check_outside_task()
    return EnclosingRun(address, read_inherited_pins())


def pin_reference(reference: str, config: ClientConfig) -> str:
    """Return the reference that a command of this process must use for `reference`."""
    return find_enclosing_run().pin_reference(reference, config).reference


def create_version_error(pinned_label: str, reference: str) -> ReadRefusedError:
    return ReadRefusedError(
        f"this run has pinned {pinned_label}, so it cannot open {reference}: a run opens one version of each "
        "dataset. Restart a notebook's kernel or the command of a standing worker, such as `dask worker`, "
        "or start a separate run with "
        f"`env -u {AGENT_ADDRESS_VARIABLE} -u {VERSION_VARIABLE} COMMAND`"
    )
