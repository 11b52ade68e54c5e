"""Refuses a URL wherever a command would take it for a local path, such as a directory named `s3:`."""

import re
from typing import Any

import click

# fsspec chains protocols with `::`. RFC 8089 allows file:/PATH, and pathlib makes s3:/BUCKET of s3://BUCKET.
URL_PATTERN = re.compile(r"([\w+.-]+::)*[A-Za-z][\w+.-]*://?")
# The names of the parameters that interpret a URL themselves, or that are free text.
URL_PARAMETER_NAMES = {"locations", "location", "reference", "placeholder", "message", "cors_origins"}


class NonUrlType(click.ParamType):  # type: ignore[type-arg]  # It is not generic in click 8.2.
    """Checks the text before `inner_type` normalizes it or opens a file."""

    def __init__(self, inner_type: "click.ParamType[Any]") -> None:
        self.name = inner_type.name
        self._inner_type = inner_type

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        if isinstance(value, str) and (match := URL_PATTERN.match(value)):
            # The rest of a URL may have a password or a signature.
            self.fail(f"{match[0]}... is a URL, which is not supported here: pass a local path", param, ctx)
        return self._inner_type.convert(value, param, ctx)

    def shell_complete(self, ctx: click.Context, param: click.Parameter, incomplete: str) -> list[Any]:
        return self._inner_type.shell_complete(ctx, param, incomplete)


def is_bucket_url(text: str) -> bool:
    return text.startswith("s3://")


class DirectoryOrBucketType(NonUrlType):
    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        return value if is_bucket_url(value) else super().convert(value, param, ctx)


def refuse_url_arguments(command: click.Command) -> None:
    """Give NonUrlType to each text, path or file parameter of `command` and of its subcommands."""
    for parameter in command.params:
        is_text = parameter.type is click.STRING or isinstance(parameter.type, click.Path | click.File)
        if is_text and parameter.name not in URL_PARAMETER_NAMES:
            parameter.type = NonUrlType(parameter.type)
    for subcommand in command.commands.values() if isinstance(command, click.Group) else ():
        refuse_url_arguments(subcommand)
