"""Options whose meaning has gone. Each is an error that prints the new command, and never an alias."""

import shlex
import sys
from collections.abc import Callable
from typing import Any, TypeVar

import click

from pinch.common.errors import UsageError

Command = TypeVar("Command", bound=Callable[..., Any])


def create_removed_option(flag: str, reason: str, *replacement: str) -> Callable[[Command], Command]:
    """Return a hidden flag whose error has the command line with `replacement` instead of `flag`."""

    def refuse_flag(context: click.Context, parameter: click.Parameter, is_given: bool) -> None:
        if is_given:
            arguments = [new for old in sys.argv[1:] for new in (replacement if old == flag else [old])]
            raise UsageError(f"{flag} no longer exists: {reason}. Run: pinch {shlex.join(arguments)}")

    return click.option(flag, is_flag=True, hidden=True, expose_value=False, callback=refuse_flag)
