"""`pinch ls`."""

import stat
import sys
import time

import click

from pinch.cli._output import quote_path
from pinch.cli._paths import open_location


@click.command()
@click.argument("location", metavar="NAME[@VERSION][/PATH]")
@click.argument("path", default="")
@click.option("-l", "--long", "is_long", is_flag=True, help="Also show mode, size and modification time.")
@click.option("-R", "--recursive", is_flag=True, help="List everything below the directory.")
def command(location: str, path: str, is_long: bool, recursive: bool) -> None:
    """List a directory of a version. Names of directories end in a slash.

    A symlink is listed, not followed, unless it is PATH and leads to a directory. A name with a line break is
    quoted.
    """
    output = sys.stdout.buffer
    is_terminal = output.isatty()  # A name's control characters must not reach it.
    with open_location(location, path, follow_symlinks=False) as (dataset, target):
        if (resolved := dataset.find_file(target.path)) and resolved.is_directory:
            target = resolved
        files = dataset.iterate_descendants(target) if recursive else dataset.iterate_children(target)
        prefix = target.path if target.is_directory else b""
        for file in files if target.is_directory else [target]:
            if is_long:
                modified = time.strftime("%Y-%m-%d %H:%M", time.localtime(file.entry.mtime_ns // 10**9))
                output.write(
                    f"{stat.filemode(file.entry.mode)} {file.entry.stat_size:>14} {modified} ".encode()
                )
            name = file.path.removeprefix(prefix).lstrip(b"/")
            if is_long and file.entry.is_symlink:
                name += b" -> " + file.entry.content
            if is_terminal or b"\n" in name or b"\r" in name:
                name = quote_path(name).encode()
            output.write(name + b"/" * file.is_directory + b"\n")
        output.flush()
