"""The manifest items that record which run wrote a file. Later versions inherit them with the file.

An attribution has the state that the run gave its file, so it no longer applies once anything else has
changed that file. So a derived version keeps these items unread. A whole tree gets `select_inherited_items`.

Only a study's commit removes the record of a task's result. Another command that replaces or removes one of
its attributions keeps the state in a displaced item, so any version's files can be compared with the result.
"""

import os
import stat
from collections.abc import Iterable, Mapping
from operator import itemgetter
from typing import TypeVar

import msgspec
from blake3 import blake3

from pinch.common.errors import FormatError, NotFoundError, UsageError
from pinch.model.manifest import MAX_PATH_BYTES, Entry
from pinch.tools.datasets.diff import iterate_changes
from pinch.tools.datasets.tree import KeyRanges, VersionTree
from pinch.tools.publisher.manifest_merge import Edit
from pinch.tools.publisher.stored_files import FileFingerprint, iterate_subtrees, load_states

DEPENDENCIES_PREFIX = b"ud"  # Followed by a writer's ID.
ATTRIBUTION_PREFIX = b"uf"  # Followed by a path.
DISPLACED_PREFIX = b"ur"  # Followed by a writer's ID and a path.
WRITER_PREFIX = b"uw"  # Followed by its ID.
WRITER_ID_BYTES = 16

T = TypeVar("T")


class WriterRun(msgspec.Struct, frozen=True, omit_defaults=True):
    """A run, as the process that has uploaded its results states it."""

    run_id: str
    inputs: dict[str, str]  # Manifest digests by NAME@NUMBER.
    command: str  # Quoted for a shell.
    user: str
    ended_at: float  # Unix time. 0 if it is unknown.
    has_earlier_runs: bool = False  # The run has continued an output directory with earlier runs' files.
    is_adopted: bool = False  # The user has accepted the files, which may have been changed after the run.
    task_name: str = ""
    attempt_number: int = 0
    attempt_id: str = ""  # Release 0.3.0 has emptied it if a publish changed a part of the result.

    def compute_id(self) -> bytes:
        return blake3(msgspec.msgpack.encode(self)).digest(WRITER_ID_BYTES)


class Attribution(msgspec.Struct, frozen=True, array_like=True):
    writer_id: bytes
    state: FileFingerprint


def create_item(key: bytes, value: object) -> Edit:
    """None removes the item."""
    return key, None if value is None else Entry(0, 0, 0, msgspec.msgpack.encode(value))


def create_items(writer: WriterRun, states: Mapping[bytes, FileFingerprint | None]) -> list[Edit]:
    """Attribute each path to `writer`. A path without a state loses its attribution."""
    writer_id = writer.compute_id()
    return [
        create_item(WRITER_PREFIX + writer_id, writer),
        *(
            create_item(ATTRIBUTION_PREFIX + path, state and Attribution(writer_id, state))
            for path, state in states.items()
        ),
    ]


async def copy_items(tree: VersionTree, paths: Iterable[bytes]) -> list[Edit]:
    """Return the edits that give `paths` the provenance that they have in `tree`."""
    keys = [ATTRIBUTION_PREFIX + path for path in paths]
    items = await tree.find_items(keys)
    writer_ids = {decode_item(key, item, Attribution).writer_id for key, item in items.items()}
    writers = await tree.find_items(WRITER_PREFIX + item for item in writer_ids)
    return [*((key, items.get(key)) for key in keys), *writers.items()]


async def displace_attributions(tree: VersionTree | None, paths: Iterable[bytes]) -> list[Edit]:
    """Return the items that keep tasks' results recorded once `paths` have lost their attributions."""
    bounds = _list_key_bounds(ATTRIBUTION_PREFIX, paths)
    attributions = await _load_items(tree, ATTRIBUTION_PREFIX, bounds, Attribution)
    writers = await load_writers(tree, (item.writer_id for item in attributions.values()))
    return [
        create_item(DISPLACED_PREFIX + item.writer_id + path, item.state)
        for path, item in attributions.items()
        if item.writer_id in writers and writers[item.writer_id].task_name
    ]


async def select_inherited_items(old_tree: VersionTree, new_tree: VersionTree) -> list[Edit]:
    """Return, in key order, the provenance of new_tree's unchanged files, and tasks' recorded results."""
    if not (writers := await load_writers(old_tree)):
        return []
    attributions, changed_paths = await load_attributions(old_tree, [b""]), []
    async for kind, path, old, new in iterate_changes(old_tree, new_tree, b""):
        is_only_touched = kind == "metadata" and old and new and old.mode == new.mode
        if not is_only_touched and path in attributions:
            del attributions[path]
            changed_paths.append(path)
    used_ids = {item.writer_id for item in attributions.values()}
    writers = {key: item for key, item in writers.items() if item.task_name or key in used_ids}
    dependencies = await load_dependencies(old_tree, writers)
    displaced = await load_displaced_states(old_tree, writers)
    items = [create_item(ATTRIBUTION_PREFIX + path, item) for path, item in attributions.items()]
    items += (create_item(WRITER_PREFIX + key, item) for key, item in writers.items())
    items += (create_item(DEPENDENCIES_PREFIX + key, item) for key, item in dependencies.items())
    items += (create_item(DISPLACED_PREFIX + key, item) for key, item in displaced.items())
    items += await displace_attributions(old_tree, changed_paths)
    return sorted(dict(items).items(), key=itemgetter(0))


def decode_item(key: bytes, item: Entry, item_type: type[T]) -> T:
    try:
        return msgspec.msgpack.decode(item.content, type=item_type)
    except msgspec.DecodeError as error:
        raise FormatError(f"the manifest item {os.fsdecode(key)!r} is malformed: {error}") from None


async def load_attributions(tree: VersionTree | None, roots: Iterable[bytes]) -> dict[bytes, Attribution]:
    """Return those at and below `roots`, none of which is below another. Their files may have changed."""
    bounds = []
    for key in (ATTRIBUTION_PREFIX + root for root in roots):
        bounds += [(key, key + b"\0"), (key + b"/", key + b"0")] if key[2:] else [_get_prefix_bounds(key)]
    return await _load_items(tree, ATTRIBUTION_PREFIX, bounds, Attribution)


async def load_writers(
    tree: VersionTree | None, ids: Iterable[bytes] | None = None
) -> dict[bytes, WriterRun]:
    """Return the writers with these IDs, by default all."""
    if ids is None:
        return await _load_items(tree, WRITER_PREFIX, [_get_prefix_bounds(WRITER_PREFIX)], WriterRun)
    return await _load_items(tree, WRITER_PREFIX, _list_key_bounds(WRITER_PREFIX, ids), WriterRun)


async def load_dependencies(tree: VersionTree | None, writer_ids: Iterable[bytes]) -> dict[bytes, bytes]:
    """Return each writer's encoded dependencies, unless they are unknown."""
    bounds = _list_key_bounds(DEPENDENCIES_PREFIX, writer_ids)
    return await _load_items(tree, DEPENDENCIES_PREFIX, bounds, bytes)


async def load_displaced_states(
    tree: VersionTree | None, writer_ids: Iterable[bytes]
) -> dict[bytes, FileFingerprint]:
    """Return them by a writer's ID followed by a path."""
    prefixes = (DISPLACED_PREFIX + writer_id for writer_id in set(writer_ids))
    bounds = [(prefix, prefix + b"\xff" * (MAX_PATH_BYTES + 1)) for prefix in prefixes]
    return await _load_items(tree, DISPLACED_PREFIX, bounds, FileFingerprint)


async def find_writer(tree: VersionTree, path: bytes) -> WriterRun:
    """Raises UsageError unless one recorded run has written all files at and below `path`, as they are."""
    root = (await tree.resolve_file(path)).path
    states = await load_states(tree, [item async for item in iterate_subtrees(tree, [root])])
    files = {item: state for item, state in states.items() if not stat.S_ISDIR(state.mode)} or states
    attributions = await load_attributions(tree, [root])
    writers = await load_writers(tree, (item.writer_id for item in attributions.values()))
    writer_ids = set()
    for file_path, state in files.items():
        attribution = attributions.get(file_path)
        if not (attribution and attribution.state == state and attribution.writer_id in writers):
            raise NotFoundError(
                f"no run is recorded for {os.fsdecode(file_path)!r} in {tree.version.label}: "
                "it is from `pinch publish` or an earlier release. `pinch versions` lists the authors"
            )
        writer_ids.add(attribution.writer_id)
    if len(writer_ids) > 1:
        raise UsageError(
            f"{len(writer_ids)} runs have written below {os.fsdecode(root or b'.')!r}: name a file"
        )
    return writers[writer_ids.pop()]


def _get_prefix_bounds(prefix: bytes) -> tuple[bytes, bytes]:
    return prefix, prefix[:-1] + bytes([prefix[-1] + 1])


def _list_key_bounds(prefix: bytes, names: Iterable[bytes]) -> list[tuple[bytes, bytes]]:
    return [(prefix + name, prefix + name + b"\0") for name in set(names)]


async def _load_items(
    tree: VersionTree | None, prefix: bytes, bounds: list[tuple[bytes, bytes]], item_type: type[T]
) -> dict[bytes, T]:
    if tree is None or not bounds:
        return {}
    items = tree.iterate_items(KeyRanges(bounds))
    return {key.removeprefix(prefix): decode_item(key, item, item_type) async for key, item in items}
