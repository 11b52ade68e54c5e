"""One run, from admission to its final record."""

import contextlib
import os
import re

from pinch.agent.identity import read_program
from pinch.agent.settings import AgentSettings
from pinch.errors import AdmissionError, UnavailableError
from pinch.ipc.channel import Channel, finish_agent
from pinch.ipc.messages import (
    AGENT_ADDRESS_VARIABLE,
    Interrupt,
    OpenedVersion,
    OpenVersion,
    Report,
)
from pinch.launcher.children import start_agent, start_mount

DATA_PLACEHOLDER = "{data}"


def launch_run(settings: AgentSettings, reference: str, command: list[str], is_mounted: bool) -> Report:
    """Run `command` and return the final record. Raises PinchError if the command was never started."""
    mount_statuses: list[int] = []
    with contextlib.ExitStack() as stack:
        agent, address = start_agent(settings)
        stack.callback(agent.stop)
        # These imports overlap with the agent's start.
        from pinch.launcher.analysis import run_analysis
        from pinch.mount.mountpoint import remove_mount

        environment = {**os.environ, AGENT_ADDRESS_VARIABLE: address}
        environment.pop("PINCH_DATA", None)
        with contextlib.ExitStack() as mount_stack:
            try:
                mount, directory = start_mount(address) if is_mounted else (None, "")
            except AdmissionError:
                if not uses_only_handles(command):
                    raise
                mount = None
            if mount is not None:
                stop_mount = mount.stop
                mount_stack.callback(remove_mount, directory)
                mount_stack.callback(lambda: mount_statuses.append(stop_mount()))
                environment["PINCH_DATA"] = directory
                command = [word.replace(DATA_PLACEHOLDER, directory) for word in command]
            channel = Channel(address)
            channel.close_descriptors()
            version = channel.call(OpenVersion(reference), OpenedVersion).version
            if mount is not None:
                mount.send(version.label.encode())
            environment["PINCH_VERSION"] = version.label
            exit_status = run_analysis(command, environment, lambda: interrupt_reads(channel))
            report = finish_agent(address, exit_status)
            report.version, report.manifest_digest = version.label, version.manifest_digest
    if any(mount_statuses):
        report.mark_unavailable(
            f"the mount server exited with status {mount_statuses[0]}, so reads may have failed"
        )
    return report


def uses_only_handles(command: list[str]) -> bool:
    """Whether the command and its script name Pinch's handles, and neither names the mount."""
    text = b" ".join([*map(os.fsencode, command), read_program(command)])
    return bool(re.search(rb"pinch(\.open|://)", text)) and not re.search(rb"\{data\}|PINCH_DATA", text)


def interrupt_reads(channel: Channel) -> None:
    with contextlib.suppress(UnavailableError):
        channel.send(Interrupt())
