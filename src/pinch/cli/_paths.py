"""Opens the NAME[@VERSION][/PATH] argument of `ls` and `cat`."""

import contextlib
import os
from collections.abc import Iterator

from pinch.cli._output import print_resolution
from pinch.common.config import load_client_config
from pinch.common.errors import NotFoundError, UsageError
from pinch.model.manifest import File
from pinch.model.names import parse_location
from pinch.worker.agent.scratch import get_max_memory_bytes
from pinch.worker.client.dataset import Dataset
from pinch.worker.client.reader import AgentClient, VersionReader
from pinch.worker.client.submitted_jobs import is_submitted_job
from pinch.worker.client.versions import check_url_reference
from pinch.worker.ipc.enclosing_run import find_enclosing_run
from pinch.worker.ipc.settings import AgentSettings
from pinch.worker.run.agents import start_agent

BUDGET_BYTES = 64 << 20


@contextlib.contextmanager
def open_location(
    location: str, path: str, follow_symlinks: bool = True, allows_bare_name: bool = True
) -> Iterator[tuple[Dataset, File]]:
    """`path` continues `location`. Inside a run, a bare name is always allowed.

    Inside a run, the reads are that run's. Elsewhere the user has named what to read, so no limit applies.
    """
    reference, full_path = parse_location(f"{location}/{path}")
    if location.startswith("pinch://"):
        check_url_reference(reference, os.fsdecode(full_path))
    config = load_client_config()
    reference, address = find_enclosing_run().pin_reference(reference, config, uses_agent=True)
    if "@" not in reference and not allows_bare_name:
        suffix = f"/{os.fsdecode(full_path)}"
        raise UsageError(
            f"{reference!r} names no version, and no enclosing `pinch run` has one for that dataset: "
            f"write {reference}@NUMBER{suffix}, {reference}@TAG{suffix} or {reference}@latest{suffix}"
        )
    with contextlib.ExitStack() as stack:
        if address is None or is_submitted_job(address):
            budget_bytes = min(BUDGET_BYTES, get_max_memory_bytes())
            agent, address = start_agent(AgentSettings(config, None, budget_bytes, "100%"))
            stack.callback(agent.stop)
        dataset = Dataset(VersionReader(AgentClient(address), reference))
        print_resolution(reference, dataset.version)
        file = dataset.find_file(full_path, follow_symlinks)
        if file is None:
            raise NotFoundError(f"{dataset.version} has no path {os.fsdecode(full_path)!r}")
        yield dataset, file
