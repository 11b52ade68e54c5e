"""The parser for ordinary command lines agrees with click on every one that it accepts."""

import random

import click
import pytest

from pinch.cli._group import group
from pinch.cli._run_options import OPTIONS, parse_ordinary_arguments

VALUES = [
    "study@1",
    "python",
    "5",
    "0",
    "nan",
    "",
    "a=b",
    "s3://bucket",
    "absent/file",
    "-",
    "-1",
    "--",
    "--help",
]


def normalize_parameters(parameters):
    if file := parameters["report_file"]:
        file.close()
    return {name: repr(getattr(value, "name", value)) for name, value in parameters.items()}


def test_accepted_arguments_mean_the_same_as_for_click(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    command, generator = group.get_command(click.Context(group), "run"), random.Random(1)
    accepted_flags = set()
    for _ in range(2000):
        arguments = []
        for _ in range(generator.randrange(7)):
            flag, value = generator.choice([*OPTIONS, "--unknown"]), generator.choice(VALUES)
            arguments += generator.choice([[value], [value], [flag], [flag, value], [f"{flag}={value}"]])
        if parameters := parse_ordinary_arguments(arguments):
            with command.make_context("run", list(arguments)) as context:
                assert normalize_parameters(parameters) == normalize_parameters(context.params), arguments
            accepted_flags |= set(arguments[: -len(parameters["analysis"])])
    assert accepted_flags >= OPTIONS.keys()


@pytest.mark.parametrize(
    "arguments",
    ["study@1 -- python a.py --help", "study --cache-budget 1GiB python -u a.py", "--no-mount study true"],
)
def test_ordinary_arguments_need_no_click(arguments):
    assert parse_ordinary_arguments(arguments.split())
