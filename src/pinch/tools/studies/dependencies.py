"""Stores the paths that a task has used, and finds the tasks for which a version differs there."""

import os
import zlib
from collections.abc import Collection, Iterable, Iterator
from typing import NamedTuple

from pinch.common.errors import FormatError, NotFoundError
from pinch.common.transport.client import MetadataClient
from pinch.tools.cluster.administration import fetch_versions
from pinch.tools.datasets.diff import iterate_changes
from pinch.tools.datasets.fetcher import open_fetcher
from pinch.tools.datasets.tree import VersionTree
from pinch.tools.publisher.exclusions import iterate_ancestors
from pinch.tools.publisher.provenance import WriterRun
from pinch.worker.ipc.path_log import (
    LISTING,
    LOOKUP,
    MAX_DEPENDENCY_COUNT,
    SUBTREE,
    TERMINATOR,
    create_dependency,
    get_parent_depth,
    widen_dependency,
)

MAX_ENCODED_BYTES = 16 << 10
READ_BYTES = 1 << 20
ABSENT_RESULT_REASON = "the latest version lacks its committed result"


class TaskInputs(NamedTuple):
    writer: WriterRun
    dependencies: bytes | None  # From `encode_path_log`. None if they are unknown.

    def find_input(self, dataset_name: str) -> tuple[str, str] | None:
        """Return the label and the manifest digest of the task's version of that dataset."""
        inputs = self.writer.inputs.items()
        return next((item for item in inputs if item[0].partition("@")[0] == dataset_name), None)


def _iterate_records(descriptor: int) -> Iterator[list[bytes]]:
    rest, offset = b"", 0
    while data := os.pread(descriptor, READ_BYTES, offset):
        *records, rest = (rest + data).split(TERMINATOR)
        offset += len(data)
        yield records


def encode_path_log(descriptor: int) -> bytes:
    """The deepest paths are replaced with their directories' subtrees until the result is small."""
    dependencies: set[bytes] = set()
    encoded = b""
    for records in _iterate_records(descriptor):
        dependencies.update(records)
        while len(dependencies) > MAX_DEPENDENCY_COUNT:
            dependencies = _widen_deepest(dependencies)
    while len(encoded := zlib.compress(TERMINATOR.join(sorted(dependencies)))) > MAX_ENCODED_BYTES:
        dependencies = _widen_deepest(dependencies)
    return encoded


def _widen_deepest(dependencies: set[bytes]) -> set[bytes]:
    max_depth = get_parent_depth(dependencies)
    return {widen_dependency(item, max_depth) for item in dependencies}


async def _list_broken_dependencies(old_tree: VersionTree, new_tree: VersionTree) -> set[bytes]:
    """A listing depends on its entries' content too: the kernel opens a listed file without a lookup."""
    name, broken = new_tree.version.dataset_name, set()
    async for change in iterate_changes(old_tree, new_tree, b""):
        broken.add(create_dependency(LOOKUP, name, change.path))
        broken.add(create_dependency(LISTING, name, os.path.dirname(change.path)))
        broken.update(
            create_dependency(SUBTREE, name, item) for item in (b"", *iterate_ancestors(change.path))
        )
    return broken


async def find_stale_tasks(
    metadata: MetadataClient,
    tasks: Iterable[TaskInputs],
    reference: str,
    timeout_seconds: float,
    absent_names: Collection[str] = (),
) -> tuple[str, dict[str, str]]:
    """Return the label of `reference` and, by task name, why a task could have another result there."""
    async with open_fetcher(metadata, reference, timeout_seconds) as fetcher:
        new_tree = VersionTree(fetcher)
        name = new_tree.version.dataset_name
        versions = {item.manifest_digest: item for item in await fetch_versions(metadata, name)}
        readers = [(task, found) for task in tasks if (found := task.find_input(name))]
        if not readers and not absent_names:
            raise NotFoundError(f"no result of the study has the dataset {name!r} as an input")
        broken_by_digest: dict[str, set[bytes]] = {}
        reasons = dict.fromkeys(absent_names, ABSENT_RESULT_REASON)
        for (writer, dependencies), (label, digest) in readers:
            if digest == new_tree.version.manifest_digest:
                continue
            if digest not in versions:
                reasons[writer.task_name] = f"its input {label} is deleted"
            elif dependencies is None:
                reasons[writer.task_name] = "the record of its paths is incomplete"
            else:
                if digest not in broken_by_digest:
                    old_tree = VersionTree(fetcher, versions[digest])
                    broken_by_digest[digest] = await _list_broken_dependencies(old_tree, new_tree)
                # The kernel needs no lookup for the attributes of a mount's root.
                used = [create_dependency(LOOKUP, name, b""), *_decode_dependencies(dependencies)]
                if broken := broken_by_digest[digest].intersection(used):
                    reasons[writer.task_name] = _describe_dependency(max(broken, key=len))
        return new_tree.version.label, reasons


def _decode_dependencies(encoded: bytes) -> list[bytes]:
    try:
        return zlib.decompress(encoded).split(TERMINATOR)
    except zlib.error as error:
        raise FormatError(f"the record of a task's paths is malformed: {error}") from None


def _describe_dependency(dependency: bytes) -> str:
    path = repr(os.fsdecode(dependency.partition(b"/")[2] or b"."))
    subject = {LOOKUP: path, LISTING: f"an entry of {path}", SUBTREE: f"a path in {path}"}[dependency[:1]]
    return f"{subject} differs"
