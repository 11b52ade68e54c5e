"""Options whose meaning has gone. Each is an error that prints the new command, and never an alias."""

import shlex
import sys
from collections.abc import Callable
from typing import Any, TypeVar

import click

from pinch.common.errors import UsageError

Command = TypeVar("Command", bound=Callable[..., Any])


class RemovedOption(click.Option):
    def __init__(self, *arguments: Any, reason: str, replacement: tuple[str, ...], **options: Any) -> None:
        super().__init__(*arguments, **options)
        self.reason = reason
        self.replacement = replacement


def create_removed_option(flag: str, reason: str, *replacement: str) -> Callable[[Command], Command]:
    """Return a hidden flag whose error has the command line with `replacement` instead of `flag`."""
    return click.option(
        flag,
        cls=RemovedOption,
        reason=reason,
        replacement=replacement,
        is_flag=True,
        hidden=True,
        expose_value=False,
        callback=_refuse_removed_options,
    )


def _refuse_removed_options(context: click.Context, parameter: click.Parameter, is_given: bool) -> None:
    if not is_given:
        return
    arguments, problems = sys.argv[1:], []
    for option in context.command.params:
        if isinstance(option, RemovedOption) and (flag := option.opts[0]) in arguments:
            problems.append(f"{flag} no longer exists: {option.reason}")
            replacement = () if shlex.join(option.replacement) in arguments else option.replacement
            arguments = [new for old in arguments for new in (replacement if old == flag else [old])]
    raise UsageError(f"{'. '.join(problems)}. Run: pinch {shlex.join(arguments)}")
