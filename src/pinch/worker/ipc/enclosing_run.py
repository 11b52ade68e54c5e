"""The run inside which a `pinch` command has started. Its agent resolves the command's references."""

import os
from typing import NamedTuple

import msgspec

from pinch.common.config import ClientConfig
from pinch.common.errors import AuthorizationError, NotFoundError, PinchError, UnavailableError, UsageError
from pinch.model.names import parse_reference
from pinch.worker.ipc.channel import AgentLostError, Channel
from pinch.worker.ipc.messages import AGENT_ADDRESS_VARIABLE, Done, GetFailure, OpenedVersion, OpenVersion

VERSION_VARIABLE = "PINCH_VERSION"


class PinnedReference(NamedTuple):
    reference: str
    agent_address: str | None = None  # Set if that agent has opened the version.


class EnclosingRun(msgspec.Struct, frozen=True):
    """Both fields are empty outside a run."""

    agent_address: str = ""
    version_label: str = ""

    def pin_reference(self, reference: str, config: ClientConfig) -> PinnedReference:
        """Resolve `reference` as a handle would. Raises UsageError for another version than a pinned one."""
        name, version = parse_reference(reference)
        if self.agent_address:
            try:
                channel = Channel(self.agent_address)
                channel.close_descriptors()
                opened = channel.call(OpenVersion(reference, config.ca_certificate), OpenedVersion)
                return PinnedReference(opened.version.label, self.agent_address)
            except NotFoundError:  # The command's own cluster may have it, and otherwise says so.
                return PinnedReference(reference)
            except (AgentLostError, AuthorizationError):
                pass  # The run has ended or is on another machine, or the command has another token.
        pinned_name, _, pinned_number = self.version_label.partition("@")
        if name != pinned_name or not pinned_number:
            return PinnedReference(reference)
        if version not in ("", pinned_number):
            raise create_version_error(self.version_label, reference)
        return PinnedReference(self.version_label)

    def check_failure(self) -> None:
        """Raise UnavailableError if the run has failed: its analysis may have ignored a failed read."""
        if not self.agent_address:
            return
        try:
            channel = Channel(self.agent_address)
        except UnavailableError:  # The run has ended or is on another machine.
            return
        channel.close_descriptors()
        try:
            channel.call(GetFailure(), Done)
        except PinchError as error:
            raise UnavailableError(f"the run that started this command has failed: {error}") from None


def find_enclosing_run() -> EnclosingRun:
    return EnclosingRun(os.environ.get(AGENT_ADDRESS_VARIABLE, ""), os.environ.get(VERSION_VARIABLE, ""))


def pin_reference(reference: str, config: ClientConfig) -> str:
    """Return the reference that a command of this process must use for `reference`."""
    return find_enclosing_run().pin_reference(reference, config).reference


def create_version_error(pinned_label: str, reference: str) -> UsageError:
    return UsageError(
        f"this run has pinned {pinned_label}, so it cannot open {reference}. A command that is no part of "
        f"the run can start with `env -u {AGENT_ADDRESS_VARIABLE} -u {VERSION_VARIABLE}`"
    )
