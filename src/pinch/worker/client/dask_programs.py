"""A program that a dask task starts gets the pins of the task's client, as a submitted job does."""

import functools
import os
import shlex
import subprocess
from collections.abc import Mapping
from typing import Any

from pinch.worker.client.dask_pins import list_candidate_clients
from pinch.worker.ipc.messages import AGENT_ADDRESS_VARIABLE
from pinch.worker.ipc.pins import PINS_VARIABLE, VERSION_VARIABLE, format_pins, read_inherited_pins

POPEN_ENV_INDEX = 10


@functools.cache
def wrap_process_creation() -> None:
    """Tasks of different clients run concurrently, so `os.environ` cannot hold their pins."""
    popen_type: Any = subprocess.Popen
    initialize_popen, run_shell = popen_type.__init__, os.system

    @functools.wraps(initialize_popen)
    def initialize_popen_with_pins(process: Any, *arguments: Any, **options: Any) -> None:
        if len(arguments) <= POPEN_ENV_INDEX:
            entries = os.environ.copy() if options.get("env") is None else options["env"]
            environment = {os.fsdecode(name): os.fsdecode(value) for name, value in entries.items()}
            if changes := get_environment_changes(environment):
                merged = environment | changes
                options["env"] = {name: value for name, value in merged.items() if value is not None}
        initialize_popen(process, *arguments, **options)

    def run_shell_with_pins(command: Any) -> int:
        prefix = "".join(
            f"unset {name}; " if value is None else f"export {name}={shlex.quote(value)}; "
            for name, value in get_environment_changes(os.environ).items()
        )
        return run_shell(prefix + os.fsdecode(command))

    run_shell_with_pins.__module__, run_shell_with_pins.__qualname__ = "os", "system"  # For pickle.
    popen_type.__init__, os.system = initialize_popen_with_pins, run_shell_with_pins


def get_environment_changes(environment: Mapping[str, str]) -> dict[str, str | None]:
    """Return the changes that give a program's `environment` the client's pins. None unsets a variable."""
    clients = list_candidate_clients()
    if len(clients) != 1 or (client := clients[0]) is None:
        return {}
    from pinch.worker.client.failures import MAIN_PID_VARIABLE
    from pinch.worker.client.process_tree import SCRIPT_ADDRESS_PREFIX
    from pinch.worker.client.task_workers import get_initial_run, is_own_run

    initial_address, initial_pins = get_initial_run()
    # `environment` may be a copy from before the worker's first read.
    worker_addresses = (initial_address, os.environ.get(AGENT_ADDRESS_VARIABLE, ""))
    if environment.get(AGENT_ADDRESS_VARIABLE, "") not in worker_addresses or is_own_run(client.address):
        return {}  # The caller has chosen the program's run, or the worker is part of the client's.
    pins = read_inherited_pins(environment)
    # Any further pin may be that of an earlier client.
    if client.pins.items() <= pins.items() and pins.keys() <= client.pins.keys() | initial_pins.keys():
        return {}
    # No agent has this address, so the program starts its own. The worker's may have other versions.
    address = f"{SCRIPT_ADDRESS_PREFIX}{os.urandom(16).hex()}"
    return {
        AGENT_ADDRESS_VARIABLE: address,
        PINS_VARIABLE: format_pins(address, client.pins),
        VERSION_VARIABLE: label if (label := os.environ.get(VERSION_VARIABLE)) in client.pins else None,
        MAIN_PID_VARIABLE: None,
    }
