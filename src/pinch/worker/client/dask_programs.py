"""A program that a dask task starts gets the pins of the task's client, as a submitted job does."""

import contextlib
import functools
import os
import shlex
import subprocess
import sys
from collections.abc import Iterator, Mapping
from typing import Any

from pinch.worker.client.dask_pins import (
    RUNNING_STATES,
    ClientPins,
    get_annotation,
    list_actor_tasks,
    list_candidate_clients,
    list_clients,
    list_mutable_references,
    parse_annotation,
    record_resolved_references,
)
from pinch.worker.ipc.messages import AGENT_ADDRESS_VARIABLE
from pinch.worker.ipc.pins import (
    PINS_VARIABLE,
    TASK_PINS_VARIABLE,
    VERSION_VARIABLE,
    Pin,
    Pins,
    format_pins,
    read_inherited_pins,
)

POPEN_ENV_INDEX = 10
AGENT_MODULE = "pinch.worker.agent.process"


class TaskEnvironment:
    """Keeps TASK_PINS_VARIABLE in the C environment, for programs whose task is unknown.

    `os.environ` lacks it, so it has no effect on the worker itself or on its forks.
    """

    def __init__(self) -> None:
        self.value = ""
        self._tasks: dict[object, Any] = {}
        self._earlier_tasks: list[Any] | None = None  # Those that were running when pinch was imported.

    @contextlib.contextmanager
    def add_task(self, worker: Any, task: Any) -> Iterator[None]:
        if self._earlier_tasks is None:
            self._earlier_tasks = [item for item in worker.state.all_running_tasks if item is not task]
        if task and (client := parse_annotation(get_annotation(task))):
            export_own_run(client)
        self._tasks[token := object()] = task
        try:
            self._update_variable(worker)
            yield
        finally:
            del self._tasks[token]
            self._update_variable(worker)

    def _update_variable(self, worker: Any) -> None:
        self._earlier_tasks = [task for task in self._earlier_tasks or () if task.state in RUNNING_STATES]
        tasks = [*self._tasks.values(), *self._earlier_tasks, *list_actor_tasks(worker)]
        pins = find_common_pins(list_clients(tasks)) if self._tasks or worker.state.actors else {}
        value = format_pins(os.environ.get(VERSION_VARIABLE, ""), pins) if pins else ""
        if value != self.value:
            os.putenv(TASK_PINS_VARIABLE, value)  # Unlike `unsetenv`, this moves no other variable.
            self.value = value


task_environment = TaskEnvironment()


@functools.lru_cache(64)
def is_other_run(address: str) -> bool:
    from pinch.worker.client.task_workers import is_own_run

    return not is_own_run(address)


def export_own_run(client: ClientPins) -> None:
    address = client.address
    if client.pins and os.environ.get(AGENT_ADDRESS_VARIABLE) != address and not is_other_run(address):
        from pinch.worker.client.process_tree import find_main_pid
        from pinch.worker.client.task_workers import export_run

        export_run(find_main_pid(), client.pins)


def find_common_pins(clients: list[ClientPins | None]) -> Pins:
    """Return a pin for each name or tag of a client of another run. Its label is empty unless all agree."""
    pins: Pins = {}
    for client in clients:
        if client and client.pins and is_other_run(client.address):
            for reference in list_mutable_references(client.pins):
                labels = {other and other.pins.get(reference, Pin("")).label for other in clients}
                pins[reference] = Pin(client.pins[reference].label if len(labels) == 1 else "")
    return pins


def record_client_references() -> None:
    """The worker cannot observe which of its client's datasets another process reads."""
    for client in filter(None, list_candidate_clients()):
        record_resolved_references(list_mutable_references(client.pins))


@functools.cache
def wrap_process_creation() -> None:
    """Tasks of different clients run concurrently, so `os.environ` cannot hold their pins."""
    popen_type: Any = subprocess.Popen
    initialize_popen, run_shell = popen_type.__init__, os.system

    @functools.wraps(initialize_popen)
    def initialize_popen_with_pins(process: Any, *arguments: Any, **options: Any) -> None:
        is_agent = bool(arguments) and isinstance(arguments[0], list) and AGENT_MODULE in arguments[0]
        if len(arguments) <= POPEN_ENV_INDEX and not is_agent:
            options["env"] = prepare_environment(options.get("env"))
        initialize_popen(process, *arguments, **options)

    def run_shell_with_pins(command: Any) -> int:
        record_client_references()
        prefix = "".join(
            f"unset {name}; " if value is None else f"export {name}={shlex.quote(value)}; "
            for name, value in get_environment_changes(os.environ).items()
        )
        return run_shell(prefix + os.fsdecode(command))

    run_shell_with_pins.__module__, run_shell_with_pins.__qualname__ = "os", "system"  # For pickle.
    popen_type.__init__, os.system = initialize_popen_with_pins, run_shell_with_pins
    os.register_at_fork(before=record_client_references)
    for name in ("execve", "posix_spawn", "posix_spawnp"):  # `spawnve` and pexpect call the first.
        wrap_program_start(name)


def wrap_program_start(name: str) -> None:
    """Replace a function of `os` whose third argument is the program's environment."""
    function = getattr(os, name)

    def start_program_with_pins(*arguments: Any, **options: Any) -> Any:
        # The wrapper of Popen has decided for `subprocess`.
        if len(arguments) == 3 and sys._getframe(1).f_globals.get("__name__") != "subprocess":
            arguments = (*arguments[:2], prepare_environment(arguments[2]))
        return function(*arguments, **options)

    start_program_with_pins.__module__, start_program_with_pins.__qualname__ = "os", name  # For pickle.
    setattr(os, name, start_program_with_pins)


def prepare_environment(entries: Mapping[Any, Any] | None) -> Mapping[Any, Any] | None:
    """Return the environment of a program that is about to start. None stands for that of this process."""
    record_client_references()
    items = (os.environ.copy() if entries is None else entries).items()
    environment = {os.fsdecode(name): os.fsdecode(value) for name, value in items}
    if not (changes := get_environment_changes(environment)):
        return entries
    return {name: value for name, value in (environment | changes).items() if value is not None}


def get_environment_changes(environment: Mapping[str, str]) -> dict[str, str | None]:
    """Return the changes that give a program's `environment` the client's pins. None unsets a variable."""
    clients = list_candidate_clients()
    changes = get_client_changes(environment, clients[0]) if len(clients) == 1 and clients[0] else {}
    if task_environment.value:
        changes[TASK_PINS_VARIABLE] = None if len(clients) == 1 else task_environment.value
    return changes


def get_client_changes(environment: Mapping[str, str], client: ClientPins) -> dict[str, str | None]:
    from pinch.worker.client.attachment import request_run_pins
    from pinch.worker.client.failures import MAIN_PID_VARIABLE
    from pinch.worker.client.process_tree import SCRIPT_ADDRESS_PREFIX
    from pinch.worker.client.task_workers import get_initial_run, is_own_run

    initial_address, initial_pins = get_initial_run()
    # `environment` may be a copy from before the worker's first read.
    worker_addresses = (initial_address, os.environ.get(AGENT_ADDRESS_VARIABLE, ""))
    if environment.get(AGENT_ADDRESS_VARIABLE, "") not in worker_addresses or is_own_run(client.address):
        return {}  # The caller has chosen the program's run, or the worker is part of the client's.
    pins = read_inherited_pins(environment)
    if client.pins.items() <= pins.items():
        if agent_address := environment.get(AGENT_ADDRESS_VARIABLE):  # It has the pins of earlier programs.
            pins |= request_run_pins(agent_address)
        # Any further pin may be that of an earlier client.
        if pins.keys() <= client.pins.keys() | initial_pins.keys():
            return {}
    # No agent has this address, so the program starts its own. The worker's may have other versions.
    address = f"{SCRIPT_ADDRESS_PREFIX}{os.urandom(16).hex()}"
    return {
        AGENT_ADDRESS_VARIABLE: address,
        PINS_VARIABLE: format_pins(address, client.pins),
        VERSION_VARIABLE: label if (label := os.environ.get(VERSION_VARIABLE)) in client.pins else None,
        MAIN_PID_VARIABLE: None,
    }
