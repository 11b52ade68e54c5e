"""The options of `pinch run`, and a parser for its ordinary command lines, which spares a run click.

click parses every other command line, so it alone prints the help and the errors.
"""

import contextlib
from typing import Any, NamedTuple

from pinch.worker.ipc.settings import DEFAULT_STALL_TIMEOUT_SECONDS
from pinch.worker.run.plan import DEFAULT_BACKGROUND_TIMEOUT_SECONDS


class Option(NamedTuple):
    parameter_name: str
    metavar: str | None  # None for a flag.
    help: str


OPTIONS = {
    "--with": Option(
        "other_references",
        "NAME[@VERSION]",
        "Also mount this dataset, read-only, at {data:NAME}, under the same budget. Repeatable.",
    ),
    "--study": Option("study", "NAME", "Store {results} in this study, until `pinch study commit`."),
    "--task": Option("task_name", "PATH", "The task's name, which is its directory in the study."),
    "--cache-budget": Option(
        "cache_budget",
        "SIZE",
        "Limit on memory and scratch disk for the cache. [default: the shared agent's, "
        "or else a quarter of the memory limit and half of the free scratch space]",
    ),
    "--max-fetch": Option(
        "max_fetch",
        "SIZE|PERCENT",
        "Limit on the distinct data that the analysis reads. [default: 50%, and at least the budget]",
    ),
    "--stall-timeout": Option(
        "stall_timeout",
        "SECONDS",
        "How long a read, or the admission, may wait without progress before the run fails.",
    ),
    "--no-prefetch": Option("no_prefetch", None, "Fetch on demand only."),
    "--no-mount": Option("no_mount", None, "Do not mount; the analysis reads through pinch.open."),
    "--mount-path": Option(
        "mount_path",
        "DIRECTORY",
        "Mount on this empty or absent directory, which processes outside the run can use too, such as a "
        "standing dask cluster. A --with dataset goes to DIRECTORY-NAME.",
    ),
    "--allow-setuid": Option(
        "allow_setuid",
        None,
        "Permit sudo, sg and other changes of ID where FUSE would hide the mount from them. "
        "Pass it only if no such process uses {data}.",
    ),
    "--output-directory": Option(
        "output_directory",
        "DIRECTORY",
        "Keep what is written under {data} here. [default: a new ./pinch-output-*, if anything is written]",
    ),
    "--results-directory": Option(
        "results_directory",
        "DIRECTORY",
        "Use this empty or absent directory as {results}. [default: a new one in $XDG_STATE_HOME/pinch]",
    ),
    "--background-timeout": Option(
        "background_timeout",
        "SECONDS",
        "How long to wait for background jobs after COMMAND has exited. Then they are killed, and status 0 "
        f"becomes 74. [default: {DEFAULT_BACKGROUND_TIMEOUT_SECONDS:g}]",
    ),
    "--kill-background": Option(
        "kill_background", None, "Kill background jobs when COMMAND exits, and keep its status."
    ),
    "--placeholder": Option(
        "placeholder",
        "TEXT",
        "Replace every TEXT in COMMAND by the mounted version, and leave the other placeholders as "
        "they are. An empty TEXT replaces nothing.",
    ),
    "--report": Option("report_file", "FILENAME", "Write a JSON report here."),
}


def parse_ordinary_arguments(arguments: list[str]) -> dict[str, Any] | None:
    """Return what click would pass to the command, or None, without side effects, if click must decide."""
    values: dict[str, Any] = {
        item.parameter_name: None if item.metavar else False for item in OPTIONS.values()
    }
    values |= {"other_references": (), "stall_timeout": DEFAULT_STALL_TIMEOUT_SECONDS}
    positionals: list[str] = []
    words = iter(arguments)
    while len(positionals) < 2 and (word := next(words, "--")) != "--":
        flag, separator, value = word.partition("=")
        if not word.startswith("-"):
            positionals.append(word)
        elif (option := OPTIONS.get(flag)) is None or (separator and not option.metavar):
            return None
        elif not option.metavar:
            values[option.parameter_name] = True
        elif (value := value if separator else next(words, "-")).startswith("-") or ":/" in value:
            return None  # The value is missing, a standard stream, or perhaps a URL.
        else:
            values[option.parameter_name] = (
                (*values["other_references"], value) if flag == "--with" else value
            )
    positionals += words
    with contextlib.suppress(ValueError, OSError):
        for name in ("stall_timeout", "background_timeout"):
            values[name] = None if values[name] is None else float(values[name])
        if len(positionals) >= 2 and values["stall_timeout"] > 0:
            if values["report_file"] is not None:
                values["report_file"] = open(values["report_file"], "wb")  # noqa: SIM115
            return values | {"reference": positionals[0], "analysis": tuple(positionals[1:])}
    return None
