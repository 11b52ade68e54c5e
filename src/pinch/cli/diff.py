"""`pinch diff`."""

import os
import stat
import sys
from typing import get_args

import click

from pinch.cli._datasets import call_with_version, json_option, open_pinned_version, timeout_option
from pinch.cli._output import RecordPrinter, quote_path
from pinch.model.manifest import Entry
from pinch.model.names import normalize_path
from pinch.tools.datasets.diff import ChangeKind, iterate_changes
from pinch.tools.datasets.tree import VersionTree
from pinch.tools.process_pool import BatchProcessPool
from pinch.worker.ipc.enclosing_run import find_enclosing_run


def describe_entry(entry: Entry | None) -> dict[str, object] | None:
    if entry is None:
        return None
    return {
        "type": "directory" if stat.S_ISDIR(entry.mode) else "symlink" if entry.is_symlink else "file",
        "size": entry.stat_size,
        "mode": stat.S_IMODE(entry.mode),
        "mtime_ns": entry.mtime_ns,
    }


@click.command()
@click.argument("old_reference", metavar="NAME[@VERSION]")
@click.argument("new_reference", metavar="NAME[@VERSION]")
@click.argument("path", default="")
@click.option("--exit-code", is_flag=True, help="Exit with status 1 if there is a change.")
@timeout_option
@json_option
def command(
    old_reference: str, new_reference: str, path: str, exit_code: bool, timeout: float, as_json: bool
) -> None:
    """List the paths that the second version adds, removes or modifies, optionally below PATH.

    `metadata` means that only the mode or the modification time differs. No chunk of a file is fetched.
    """
    counts = dict.fromkeys(get_args(ChangeKind), 0)
    printer = RecordPrinter("changes", as_json)

    async def print_changes(pool: BatchProcessPool, old_tree: VersionTree) -> None:
        pinned = find_enclosing_run().pin_reference(new_reference, pool.config)
        async with open_pinned_version(pool.metadata, pinned, timeout) as fetcher:
            changes = iterate_changes(old_tree, VersionTree(fetcher), normalize_path(path))
            async for kind, changed_path, old, new in changes:
                counts[kind] += 1
                is_directory = any(stat.S_ISDIR(entry.mode) for entry in [new or old] if entry)
                printer.print_record(
                    f"{kind:<8}  {quote_path(changed_path)}{'/' * is_directory}",
                    {
                        "change": kind,
                        "path": os.fsdecode(changed_path),
                        "old": describe_entry(old),
                        "new": describe_entry(new),
                    },
                )
        old_label, new_label = old_tree.version.label, fetcher.version.label
        printer.print_summary(
            f"{old_label} to {new_label}: {', '.join(f'{count} {kind}' for kind, count in counts.items())}",
            {"old_version": old_label, "new_version": new_label, "counts": counts},
        )

    call_with_version(print_changes, old_reference, timeout)
    if exit_code and any(counts.values()):
        sys.exit(1)
