"""`pinch publish`."""

import os
import re
from pathlib import Path
from urllib.parse import unquote_to_bytes

import click

from pinch.cli._datasets import (
    exclude_option,
    json_option,
    processes_option,
    timeout_option,
)
from pinch.cli._publishing import (
    into_option,
    message_option,
    overwrite_option,
    publish_and_print,
    verify_base_option,
)
from pinch.cli._removed_options import create_removed_option
from pinch.cli._urls import URL_PATTERN
from pinch.common.config import load_client_config
from pinch.common.errors import UsageError
from pinch.model.names import parse_reference
from pinch.tools.cluster.administration import parse_dataset_name
from pinch.tools.publisher.derivation import Derivation, parse_version_path
from pinch.tools.publisher.local_source import EmptySource, LocalSource
from pinch.tools.publisher.options import PublishOptions
from pinch.tools.publisher.output_deletions import DeletionChecker
from pinch.tools.publisher.source import PublishSource
from pinch.worker.ipc.enclosing_run import pin_reference


def parse_derivation(
    name: str, base: str | None, into: str | None, remove: tuple[str, ...], overwrite: bool
) -> Derivation | None:
    if base is None:
        if into is not None or remove or overwrite:
            raise UsageError(f"--into, --remove and --overwrite need a base: pass --base {name}")
        return None
    base_name, base_version = parse_reference(base)
    if base_name != name:
        raise UsageError(f"--base must be a version of {name!r}, not {base!r}: datasets share no chunks")
    if base_version and not base_version.isdigit():  # Inside a run, a tag is resolved once.
        base_version = parse_reference(pin_reference(base, load_client_config()))[1]
    removed_paths = frozenset(parse_version_path(path, "--remove") for path in remove)
    if b"" in removed_paths:
        raise UsageError("--remove cannot remove the root directory: publish without --base")
    directory = b"" if into is None else parse_version_path(into, "--into")
    return Derivation(base_version, directory, removed_paths, overwrite)


def convert_file_url(location: str) -> str:
    """Return the path of a file: URL, and any other valid `location` as it is."""
    if not (match := URL_PATTERN.match(location)):
        return location
    if not match[0].lower().startswith("file:/"):
        if not match[0].endswith("//"):
            raise UsageError(f"invalid SOURCE {match[0]}...: expected {match[0]}/..., or ./{match[0]}...")
        return location
    path = location.partition(":")[2].removeprefix("//")
    if not path.startswith("/"):
        raise UsageError(f"invalid SOURCE {location!r}: expected file:///PATH, without a host")
    return os.fsdecode(unquote_to_bytes(os.fsencode(path)))


def parse_sha256(context: click.Context, parameter: click.Parameter, text: str | None) -> str | None:
    if text is not None and not re.fullmatch("[0-9a-fA-F]{64}", text):
        raise click.BadParameter("expected 64 hexadecimal digits, as `sha256sum` prints them")
    return text and text.lower()


@click.command()
@click.argument("locations", metavar="[SOURCE]", nargs=-1)
@click.argument("name")
@click.option(
    "--base",
    metavar="NAME[@VERSION]",
    help="Add SOURCE to this version. Without @VERSION, concurrent additions of different paths all succeed.",
)
@into_option
@click.option(
    "--remove", metavar="PATH", multiple=True, help="First remove this file or directory of the base."
)
@click.option(
    "--remove-damaged", is_flag=True, help="First remove every file of the base that has a lost chunk."
)
@verify_base_option
@overwrite_option
@message_option
@exclude_option
@click.option(
    "--files-from",
    metavar="FILE",
    help="Import exactly these paths below the URL, one on a line. HTTP and FTP directories need it.",
)
@click.option(
    "--sha256", metavar="HEX", callback=parse_sha256, help="Refuse an archive that has another checksum."
)
@click.option(
    "--include-git", is_flag=True, help="Also publish each .git, with its history and any credentials in it."
)
@click.option(
    "--allow-removal",
    is_flag=True,
    help="Publish even if most of the latest version's files or bytes are gone.",
)
@click.option(
    "--allow-hard-links", is_flag=True, help="Also publish files that are hard links to excluded ones."
)
@create_removed_option("--allow-damage", "no version inherits a lost chunk", "--remove-damaged")
@processes_option
@timeout_option
@json_option
def command(
    locations: tuple[str, ...],
    name: str,
    base: str | None,
    into: str | None,
    remove: tuple[str, ...],
    remove_damaged: bool,
    verify_base: bool,
    overwrite: bool,
    message: str,
    exclude: tuple[str, ...],
    files_from: str | None,
    sha256: str | None,
    include_git: bool,
    allow_removal: bool,
    allow_hard_links: bool,
    processes: int | None,
    timeout: float,
    as_json: bool,
) -> None:
    """Publish SOURCE as the next version of the dataset NAME, and print NAME@VERSION.

    SOURCE is a directory or a URL such as s3://bucket/prefix, and is optional with --remove. Only chunks
    that the dataset lacks are uploaded, so running the command again resumes it. A tree that equals the
    latest version creates no new one.
    """
    if len(locations) > 1 or not (locations or remove or remove_damaged):
        raise UsageError(f"expected the arguments SOURCE and NAME, but got {len(locations) + 1}")
    if (remove_damaged or verify_base) and base is None:
        raise UsageError(f"--remove-damaged and --verify-base need a base: pass --base {name}")
    derivation = parse_derivation(parse_dataset_name(name), base, into, remove, overwrite)
    if exclude and not locations:
        raise UsageError("--exclude applies to SOURCE, not to the paths of --remove")
    prefix = derivation.directory if derivation else b""
    location = convert_file_url(locations[0]) if locations else None
    if (files_from is not None or sha256) and not URL_PATTERN.match(location or ""):
        raise UsageError("--files-from and --sha256 apply to a SOURCE that is a URL, and not a file:// one")
    source: PublishSource
    if location is None:
        source = EmptySource()
    elif URL_PATTERN.match(location):
        from pinch.tools.publisher.remote.file_list import read_file_list
        from pinch.tools.publisher.remote.source import RemoteSource

        source = RemoteSource(
            location,
            exclude,
            include_git,
            prefix,
            timeout,
            allow_hard_links,
            listed_paths=() if files_from is None else read_file_list(files_from),
            sha256=sha256 or "",
        )
    elif location:
        source = LocalSource(Path(location), exclude, include_git, allow_hard_links, prefix)
    else:  # An unset shell variable must not mean the working directory.
        raise UsageError("invalid SOURCE: the path is empty")
    options = PublishOptions(
        derivation,
        message=message,
        allows_removal=allow_removal,
        removes_damaged=remove_damaged,
        verifies_base=verify_base,
        process_count=processes,
        timeout_seconds=timeout,
    )
    if derivation and isinstance(source, LocalSource):
        checker = DeletionChecker(source, parse_dataset_name(name), derivation)
        options = options._replace(check_base=checker.check_base)
    publish_and_print(source, name, options, as_json)
