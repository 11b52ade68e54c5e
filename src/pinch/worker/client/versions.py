"""Finds the version number for a name or a tag, and refuses a URL without one."""

import os
import sys

import msgspec

from pinch.common.errors import UnavailableError, UsageError
from pinch.common.system.os_errors import is_from_signal_handler
from pinch.model.names import is_immutable_version, parse_reference
from pinch.worker.client.process_tree import find_main_pid, get_marker_path, get_tree_address
from pinch.worker.client.submitted_jobs import can_join_agent
from pinch.worker.ipc.channel import AgentLostError, Channel
from pinch.worker.ipc.enclosing_run import create_version_error
from pinch.worker.ipc.messages import AGENT_ADDRESS_VARIABLE, Failure, ListVersions, VersionList
from pinch.worker.ipc.pins import find_label, read_inherited_pins


def has_number(reference: str) -> bool:
    return is_immutable_version(parse_reference(reference)[1])


def check_url_reference(reference: str, path: str) -> None:
    if not has_number(reference):
        name = parse_reference(reference)[0]
        raise UsageError(
            f"pinch://{reference}/{path} has no version number, so two processes could read different "
            f"versions: write pinch://{name}@NUMBER/{path}, or use "
            f'pinch.open(pinch.resolve("{reference}")).get_url("{path}"), or {{url}} in `pinch run`'
        )


def find_inherited_label(reference: str) -> str | None:
    """Return NAME@NUMBER if the launcher from which this process has its environment resolved `reference`."""
    return find_label(read_inherited_pins(), reference)


def check_inherited_version(reference: str) -> None:
    """A job that a run has submitted has another agent, but the same versions."""
    name, version = parse_reference(reference)
    if version.isdigit() and (label := find_inherited_label(name)) and label != f"{name}@{int(version)}":
        raise create_version_error(label, reference)


def find_opened_label(name: str) -> str | None:
    """Return the version of the dataset `name` that a process of this script has opened."""
    address = os.environ.get(AGENT_ADDRESS_VARIABLE, "")
    if not (address and can_join_agent(address)):
        address = get_tree_address(find_main_pid())
    has_had_agent = os.path.exists(get_marker_path(address))
    try:
        channel = Channel(address)
    except AgentLostError:
        if has_had_agent:  # Its versions are lost.
            raise
        return None
    channel.close_descriptors()
    labels = channel.call(ListVersions(), VersionList).labels
    return next((label for label in labels if parse_reference(label)[0] == name), None)


def request_label(reference: str) -> str:
    """Ask the cluster. This starts no agent, so a later `pinch.open` still chooses the agent's options."""
    import subprocess

    command = [sys.executable, "-P", "-m", "pinch.worker.agent.resolver", reference]
    try:
        result = subprocess.run(
            command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, start_new_session=True
        )
        reply: str | Failure = msgspec.msgpack.decode(result.stdout, type=str | Failure)
    except (OSError, msgspec.DecodeError) as error:
        if isinstance(error, OSError) and is_from_signal_handler(error):
            raise
        raise UnavailableError(f"the process that resolves {reference} has failed: {error}") from error
    if isinstance(reply, Failure):
        raise reply.create_error()
    return reply
