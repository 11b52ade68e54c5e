"""What a run will mount and execute, as far as its options and versions determine that. It does no I/O."""

import math
import re
from typing import NamedTuple

from pinch.common.errors import UsageError
from pinch.model.names import parse_reference
from pinch.worker.run.placeholder import CommandTemplate, get_placeholder_variable, parse_command

DEFAULT_BACKGROUND_TIMEOUT_SECONDS = 60.0
GATEWAY_PLACEHOLDERS = frozenset({"http", "s3"})


class RunOptions(NamedTuple):
    """The options of `pinch run` that concern neither the agent nor the report."""

    reference: str
    command: tuple[str, ...]
    other_references: tuple[str, ...] = ()
    is_mounted: bool = True
    mount_path: str | None = None
    output_directory: str | None = None
    results_directory: str | None = None
    placeholder: str | None = None
    background_timeout_seconds: float | None = None
    kills_background: bool = False
    allows_setuid: bool = False


class MountPlan(NamedTuple):
    mount_path: str | None  # None for the version's own path.
    output_directory: str | None
    is_read_only: bool


class RunPlan(NamedTuple):
    options: RunOptions
    references: list[str]
    mounts: list[MountPlan]  # One for each reference, or none.
    template: CommandTemplate
    background_timeout_seconds: float

    @property
    def gateway_protocols(self) -> frozenset[str]:
        return GATEWAY_PLACEHOLDERS.intersection(self.template.list_placeholders())


def create_plan(options: RunOptions) -> RunPlan:
    """Raises UsageError."""
    references = [options.reference, *options.other_references]
    check_references(references)
    names = [parse_reference(reference)[0] for reference in references]
    template = parse_command(list(options.command), options.placeholder, names)
    check_directories(options)
    if options.is_mounted and not uses_only_gateway(options, template):
        mounts = [MountPlan(options.mount_path, options.output_directory, False)]
        prefix = options.mount_path and options.mount_path.rstrip("/")
        mounts += [MountPlan(prefix and f"{prefix}-{name}", None, True) for name in names[1:]]
    else:
        check_unmounted(options, template)
        mounts = []
    return RunPlan(options, references, mounts, template, get_background_timeout(options))


def uses_only_gateway(options: RunOptions, template: CommandTemplate) -> bool:
    names = template.list_placeholders()
    return not (
        GATEWAY_PLACEHOLDERS.isdisjoint(names)
        or any(name.startswith("data") for name in names)
        or options.mount_path
        or options.output_directory
        or options.other_references
    )


def get_data_variable(name: str) -> str:
    return get_placeholder_variable(f"data:{name}")


def check_references(references: list[str]) -> None:
    """Raise UsageError unless all are valid and have distinct variables."""
    owners: dict[str, str] = {}
    for reference in references:
        if (variable := get_data_variable(parse_reference(reference)[0])) in owners:
            raise UsageError(
                f"one run cannot mount both {owners[variable]} and {reference}: each would be ${variable}"
            )
        owners[variable] = reference


def check_directories(options: RunOptions) -> None:
    for name, path in (
        ("--mount-path", options.mount_path),
        ("--output-directory", options.output_directory),
        ("--results-directory", options.results_directory),
    ):
        if path == "":  # As from an unset variable.
            raise UsageError(f"{name} is empty: name a directory")
        if path and re.match(r"\{(data|results)\b", path):
            raise UsageError(f"{name} cannot be {path}: placeholders are replaced only in COMMAND")
        if path and "://" in path:
            raise UsageError(f"{name} must be a local directory, not the URL {path}")
    last_name = (options.mount_path or "x").rstrip("/").rpartition("/")[2]
    if options.other_references and last_name in ("", ".", ".."):
        raise UsageError("--with mounts a dataset on DIRECTORY-NAME, so --mount-path must end with a name")


def check_unmounted(options: RunOptions, template: CommandTemplate) -> None:
    for name in template.list_placeholders():
        if name.startswith("data"):
            raise UsageError(f"{options.placeholder or f'{{{name}}}'} needs the mount: remove --no-mount")
    if options.mount_path or options.output_directory:
        raise UsageError("--mount-path and --output-directory need the mount: remove --no-mount")
    if options.other_references:
        raise UsageError("--with needs the mount: remove --no-mount")


def get_background_timeout(options: RunOptions) -> float:
    seconds = options.background_timeout_seconds
    if seconds is None:
        return 0 if options.kills_background else DEFAULT_BACKGROUND_TIMEOUT_SECONDS
    if options.kills_background:
        raise UsageError("--kill-background waits for no job: remove it or --background-timeout")
    if math.isnan(seconds) or seconds < 0:
        raise UsageError(f"--background-timeout must be a number of seconds, not {seconds}")
    return seconds


def create_placeholder_values(labels: list[str], directories: list[str], results_path: str) -> dict[str, str]:
    """`labels` and `directories` are in the order of `RunPlan.references`. Without a mount, one is empty."""
    values = {"url": f"pinch://{labels[0]}", "results": results_path}
    for label, directory in zip(labels, directories, strict=False):
        values.setdefault("data", directory)
        values[f"data:{parse_reference(label)[0]}"] = directory
    return values


def create_environment(inherited: dict[str, str], values: dict[str, str]) -> dict[str, str]:
    """Return `inherited` with a variable for each directory among the placeholders' `values`."""
    environment = {name: value for name, value in inherited.items() if name != "PINCH_DATA"}
    return environment | {
        get_placeholder_variable(name): value for name, value in values.items() if name != "url"
    }
