"""Decides what a save writes, and refuses what needs no upload to be refused."""

import contextlib
import os
from collections.abc import AsyncIterator
from typing import NamedTuple

from pinch.common.errors import NotFoundError, UsageError
from pinch.common.transport.client import MetadataClient, decode_message
from pinch.model.protocol import Version
from pinch.tools.datasets.fetcher import open_fetcher
from pinch.tools.datasets.tree import VersionTree
from pinch.tools.publisher.stored_files import find_entries, iterate_subtrees
from pinch.tools.saving.plan import SavePlan, create_missing_origin_error
from pinch.tools.saving.references import RunResolver, StoredReferences
from pinch.tools.saving.replacement import list_parents
from pinch.tools.saving.run_view import (
    RunView,
    compute_output_view,
    compute_results_view,
    list_outside_changes,
    list_roots,
)
from pinch.tools.saving.source import RecordedSource


class OutsideChangesError(UsageError):
    def __init__(self, paths: list[bytes], file_paths: list[bytes]) -> None:
        rest = f" and {len(paths) - 1} more path(s)" * (len(paths) > 1)
        super().__init__(f"the run has also changed {os.fsdecode(paths[0])!r}{rest}, outside every PATH")
        self.paths = paths  # None is below another.
        self.file_paths = file_paths  # The same changes, with each new directory's files instead of it.


class _DatasetTrees(NamedTuple):
    trees: list[VersionTree]  # One tree for each version of a dataset, the latest last.

    def find_tree(self, manifest_digest: str) -> VersionTree | None:
        """After a restore or a deletion, another number may have the run's content."""
        return next((tree for tree in self.trees if tree.version.manifest_digest == manifest_digest), None)


@contextlib.asynccontextmanager
async def _open_history(
    metadata: MetadataClient, name: str, timeout_seconds: float
) -> AsyncIterator[_DatasetTrees]:
    async with contextlib.AsyncExitStack() as stack:
        trees = []
        with contextlib.suppress(NotFoundError):
            fetcher = await stack.enter_async_context(open_fetcher(metadata, name, timeout_seconds))
            path = f"/v1/datasets/{name}/versions"
            body = await metadata.send_request("GET", path, retry_seconds=timeout_seconds)
            versions = sorted(decode_message(body, list[Version]), key=lambda version: version.number)
            trees = [VersionTree(fetcher, version) for version in versions]
        yield _DatasetTrees(trees)


async def prepare_save(
    source: RecordedSource,
    references: StoredReferences,
    name: str,
    replaces: bool,
    timeout_seconds: float,
    metadata: MetadataClient,
) -> SavePlan:
    """Raises OutsideChangesError or another PinchError if the results cannot be saved in `name`."""
    directory, selection = source.directory, source.selection
    run_name = directory.run.version.partition("@")[0]
    async with contextlib.AsyncExitStack() as stack:
        history = await stack.enter_async_context(_open_history(metadata, name, timeout_seconds))
        origin = history.find_tree(directory.run.manifest_digest) if name == run_name else None
        run_tree = origin
        if directory.state is None:
            view = await compute_results_view(origin, directory, source.prefix)
        else:
            run_history = history
            if name != run_name:
                run_history = await stack.enter_async_context(
                    _open_history(metadata, run_name, timeout_seconds)
                )
            if (run_tree := run_history.find_tree(directory.run.manifest_digest)) is None:
                raise create_missing_origin_error(directory.run)
            view = await compute_output_view(run_tree, directory.files, directory.state, selection)
            if paths := await list_outside_changes(view, run_tree, selection):
                parents = list_parents(paths)
                roots = {*paths, *(parents & view.replaced_roots)}
                new_parents = parents - (await find_entries(run_tree, parents)).keys()
                raise OutsideChangesError(list_roots(roots), list_roots(roots - new_parents))
            if origin is None:
                await _refuse_inherited_paths(source, view, run_tree, name)
        resolver = RunResolver(source, view, run_tree)
        resolved = await resolver.resolve_references(references, metadata, timeout_seconds)
        plan = SavePlan(source, view, origin is not None, replaces, resolved)
        await plan.compute_edits(history.trees[-1] if history.trees else None, history.find_tree)
    return plan


async def _refuse_inherited_paths(
    source: RecordedSource, view: RunView, origin: VersionTree, name: str
) -> None:
    selection = source.selection
    async for path in iterate_subtrees(origin, [selection.root], selection.can_contain_selected):
        if path not in view.files and selection.is_selected(path):
            raise UsageError(
                f"cannot save {os.fsdecode(path)!r} in {name}: it is part of {origin.version.label}, not a "
                "result, and datasets share no chunks. Name only the results as PATH, or exclude it"
            )
