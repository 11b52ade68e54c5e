"""Finds the version number for a name or a tag, and refuses a URL without one."""

import contextlib
import os

from pinch.common.errors import UnavailableError, UsageError
from pinch.model.names import parse_reference
from pinch.worker.ipc.channel import Channel
from pinch.worker.ipc.messages import AGENT_ADDRESS_VARIABLE, ListVersions, VersionList
from pinch.worker.ipc.pins import find_label, read_inherited_pins


def has_number(reference: str) -> bool:
    return parse_reference(reference)[1].isdigit()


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


def find_opened_label(name: str) -> str | None:
    """Return the version of the dataset `name` that a process with this one's agent has opened."""
    if address := os.environ.get(AGENT_ADDRESS_VARIABLE):
        with contextlib.suppress(UnavailableError):
            channel = Channel(address)
            channel.close_descriptors()
            labels = channel.call(ListVersions(), VersionList).labels
            return next((label for label in labels if parse_reference(label)[0] == name), None)
    return None


def request_label(reference: str) -> str:
    """Ask the cluster. This starts no agent, so a later `pinch.open` still chooses the agent's options."""
    import asyncio
    from concurrent.futures import ThreadPoolExecutor

    from pinch.common.config import load_client_config
    from pinch.worker.agent.admission import AdmissionClient
    from pinch.worker.ipc.settings import AgentSettings

    async def request_admission() -> str:
        client = AdmissionClient(AgentSettings(load_client_config(), None), None, None)
        with contextlib.closing(client.metadata) as metadata:
            admission, run_id = await client.get_admission(*parse_reference(reference))
            await metadata.end_run(admission.version.dataset_id, run_id, admission.capability)
        return admission.version.label

    with ThreadPoolExecutor(1) as executor:  # A notebook's thread already runs an event loop.
        return executor.submit(lambda: asyncio.run(request_admission())).result()
