"""The kinds of publish. Each builds the new version's manifest, and refuses its own kind of conflict."""

import abc
import os
import sqlite3
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from pinch.common.errors import ChunkUnavailableError, NotFoundError, UsageError
from pinch.model.manifest import PageReference
from pinch.model.protocol import Version
from pinch.tools.datasets.diff import Change, iterate_changes
from pinch.tools.datasets.tree import VersionTree
from pinch.tools.publisher.changes import ChangeSummary, check_file_count, summarize_changes
from pinch.tools.publisher.derivation import DerivedManifestWriter, ManifestEditor
from pinch.tools.publisher.digest_cache import CommitAttempt, DigestCache
from pinch.tools.publisher.inherited import list_lost_paths
from pinch.tools.publisher.manifest_writer import ManifestSummary, ManifestWriter
from pinch.tools.publisher.options import PublishOptions
from pinch.tools.publisher.provenance import select_inherited_items
from pinch.tools.publisher.registration import AttemptLog
from pinch.tools.publisher.source import PublishSource
from pinch.tools.publisher.spool import SourceFileTable
from pinch.tools.publisher.versions import VersionClient

ChangeChecker = Callable[[Change], None]


class PublishInput(NamedTuple):
    source: PublishSource
    files: SourceFileTable  # The first scan of `source`.
    database: sqlite3.Connection
    cache: DigestCache
    options: PublishOptions


class DraftContext(NamedTuple):
    input: PublishInput
    versions: VersionClient
    attempts: AttemptLog
    open_tree: Callable[[Version], VersionTree]


class Draft(abc.ABC):
    """A version that is not yet committed. `versions` is always the dataset's current list, oldest first."""

    def __init__(self, context: DraftContext, manifest: ManifestWriter) -> None:
        self.manifest = manifest
        self.initial_version: Version | None = None  # The latest version at the start.
        self._input, self._versions, self._attempts, self._open_tree = context
        self._options = context.input.options
        self._dataset_name = context.versions.dataset_name

    async def check_versions(self, versions: list[Version]) -> None:
        """Set initial_version, and raise the errors that need no upload."""
        self.initial_version = versions[-1] if versions else None
        self._attempts.begin_tracking(versions)

    async def remove_damaged_paths(self, hashed_since: float | None) -> list[bytes]:
        """Remove and return the inherited files that have a lost chunk."""
        return []

    async def select_base(self, versions: list[Version]) -> Version | None:
        """Return the version whose chunks the draft inherits."""
        return None

    def get_manifest_source(self, versions: list[Version], base: Version | None) -> Version | None:
        """Return the version from which `build_manifest` takes any items."""
        return base

    @abc.abstractmethod
    async def build_manifest(self, versions: list[Version], base: Version | None) -> ManifestSummary: ...

    @abc.abstractmethod
    async def compare_trees(self, versions: list[Version], root: PageReference) -> ChangeSummary | None:
        """Return the changes from the latest version to `root`, or None if unknown. Raise a conflict."""

    def get_first_number(self, latest: Version, root: PageReference) -> int:
        """Return the lowest number of a version with `root` that completes this publish."""
        return self._attempts.get_first_number(latest, root.chunk.digest)

    def check_rollback(self, latest: Version, root: PageReference) -> None:  # noqa: B027
        """Raise UsageError if a new version with `root` may undo the changes of `latest` by mistake."""

    def record_version(self, version: Version) -> None:  # noqa: B027
        """Called with the result of the publish."""

    def _open_trees(self, version: Version, root: PageReference) -> tuple[VersionTree, VersionTree]:
        return self._open_tree(version), self._open_tree(replace(version, root=root))

    async def _compare_replacement(
        self, versions: list[Version], root: PageReference
    ) -> ChangeSummary | None:
        """compare_trees for a draft that is not derived from the latest version."""
        trees = self._open_trees(versions[-1], root)
        try:
            check_change = await self._create_change_checker(versions)
            return await summarize_changes(*trees, self._options.allows_removal, check_change)
        except ChunkUnavailableError as error:
            self._require_removal_option(error, versions[-1])
            return None

    async def _create_change_checker(self, versions: list[Version]) -> ChangeChecker | None:
        return None

    def _require_removal_option(self, error: ChunkUnavailableError, version: Version) -> None:
        if not self._options.allows_removal:
            raise ChunkUnavailableError(
                f"{error}; pass --allow-removal to publish without comparing with {version.label}"
            ) from None

    def _refuse_possible_rerun(self, latest: Version, is_candidate: Callable[[Version], bool]) -> None:
        """Raise UsageError if this may be either a rollback or the rerun of a publish that has committed."""
        for version in filter(is_candidate, self._attempts.unattributed_versions):
            if version != latest:
                raise UsageError(
                    f"{version.label} may be the result of an interrupted run of this command, and a new "
                    f"version would lack the changes of {latest.label}: check `pinch versions`, and run the "
                    "command again only to undo them"
                )


class CompleteDraft(Draft):
    """`pinch publish` without --base: the version is the whole source."""

    def __init__(self, context: DraftContext) -> None:
        super().__init__(context, ManifestWriter(context.input.database))
        # The digest cache has the last version that was published from the source's mount under this key.
        self._mount_key = f"/v1/datasets/{self._dataset_name} {context.input.source.mount_id}"

    async def check_versions(self, versions: list[Version]) -> None:
        await super().check_versions(versions)
        if (
            versions
            and versions[-1].number < self._attempts.first_number
            and not self._options.allows_removal
        ):
            check_file_count(versions[-1], self._input.files.file_count)

    async def build_manifest(self, versions: list[Version], base: Version | None) -> ManifestSummary:
        root = await self._inherit_provenance(versions, self.manifest.finish_manifest())
        return ManifestSummary(root, self._input.files.size, self._input.files.file_count)

    async def compare_trees(self, versions: list[Version], root: PageReference) -> ChangeSummary | None:
        return await self._compare_replacement(versions, root)

    def check_rollback(self, latest: Version, root: PageReference) -> None:
        self._refuse_possible_rerun(latest, lambda version: version.root == root)

    def record_version(self, version: Version) -> None:
        if self._input.source.mount_id:
            attempt = CommitAttempt(version.root.chunk.digest, version.number, 0)
            self._input.cache.set_attempts(self._mount_key, [attempt])

    def get_manifest_source(self, versions: list[Version], base: Version | None) -> Version | None:
        return versions[-1] if versions else None

    async def _inherit_provenance(self, versions: list[Version], root: PageReference) -> PageReference:
        """Provenance comes from the latest version. A rerun takes the root that it may have committed."""
        if not versions:
            return root
        old_tree, new_tree = self._open_trees(versions[-1], root)
        try:
            for version in self._attempts.list_possible_results(versions):
                if not await anext(iterate_changes(*self._open_trees(version, root), b""), None):
                    return version.root
            items = await select_inherited_items(old_tree, new_tree)
        except ChunkUnavailableError as error:
            self._require_removal_option(error, versions[-1])
            return root
        return await self.manifest.extend_manifest(new_tree, items) if items else root

    async def _create_change_checker(self, versions: list[Version]) -> ChangeChecker | None:
        """Return a function that refuses to undo what was published since the source's mounted version.

        If this mount has been published before, only the changes since then count.
        """
        mounted = next(
            (item for item in versions[:-1] if item.label == self._input.source.mounted_label), None
        )
        if mounted is None or self._options.allows_removal:
            return None
        own_versions = {
            (item.number, item.root_digest) for item in self._input.cache.list_attempts(self._mount_key)
        }
        origin = next(
            (item for item in versions if (item.number, item.root.chunk.digest) in own_versions), mounted
        )
        changes = iterate_changes(self._open_tree(origin), self._open_tree(versions[-1]), b"")
        later_paths = {change.path async for change in changes if change.kind != "metadata"}

        def check_change(change: Change) -> None:
            if change.kind != "metadata" and change.path in later_paths:
                raise UsageError(
                    f"the source is a mount of {mounted.label}, so the new version would undo the change to "
                    f"{os.fsdecode(change.path)!r} in {versions[-1].label}: copy the changed files, and add "
                    f"them with --base {self._dataset_name}, or pass --allow-removal"
                )

        return check_change


class DerivedDraft(Draft):
    """A change to whichever version is the latest at the commit. Saves and studies use it as it is."""

    manifest: DerivedManifestWriter

    async def select_base(self, versions: list[Version]) -> Version | None:
        if self.initial_version and not versions:
            raise NotFoundError(f"the base {self.initial_version.label} was deleted during the publish")
        return versions[-1] if versions else None

    async def build_manifest(self, versions: list[Version], base: Version | None) -> ManifestSummary:
        base_tree = self._open_tree(base) if base else None
        if base_tree and self._options.check_base:
            await self._options.check_base(base_tree)
        await self.manifest.select_edits(base_tree, partial(self._find_tree, versions))
        return await self.manifest.derive_manifest(base_tree)

    async def compare_trees(self, versions: list[Version], root: PageReference) -> ChangeSummary | None:
        """`select_edits` has checked for conflicts."""
        changes = await summarize_changes(*self._open_trees(versions[-1], root), True, None)
        if changes == ChangeSummary():  # A directory's time counts only if it is a result.
            changes.directory_count = self.manifest.retimed_count
        return changes

    def get_first_number(self, latest: Version, root: PageReference) -> int:
        """A change to the latest version is complete only if the latest has it."""
        return latest.number

    def _find_tree(self, versions: list[Version], manifest_digest: str) -> VersionTree | None:
        matches = (version for version in versions if version.manifest_digest == manifest_digest)
        return next(map(self._open_tree, matches), None)


class AppendDraft(DerivedDraft):
    """`pinch publish --base NAME`."""

    manifest: ManifestEditor
    _initial_base: Version

    async def check_versions(self, versions: list[Version]) -> None:
        await super().check_versions(versions)
        self._initial_base, *earlier = await self._list_initial_bases(versions)
        trees = [self._open_tree(version) for version in (self._initial_base, *earlier)]
        await self.manifest.check_removed_paths(trees)
        await self.manifest.check_replacements(self._open_tree(self._initial_base))

    async def remove_damaged_paths(self, hashed_since: float | None) -> list[bytes]:
        """The files join the removed paths, so that a concurrent replacement of one is a conflict."""
        self._options.report_progress("auditing the base", 0, 0)
        lost_paths = await list_lost_paths(
            self._versions.metadata, self._initial_base, self._options.timeout_seconds, hashed_since
        )
        paths = sorted(filter(self.manifest.is_inherited, lost_paths))
        derivation = self.manifest.derivation
        self.manifest.derivation = derivation._replace(removed_paths=derivation.removed_paths.union(paths))
        return paths

    async def compare_trees(self, versions: list[Version], root: PageReference) -> ChangeSummary | None:
        old_tree, new_tree = self._open_trees(versions[-1], root)
        initial = self.initial_version
        check_change = await self.manifest.create_change_checker(
            self._open_tree(initial) if initial else None, old_tree, initial not in versions
        )
        return await summarize_changes(old_tree, new_tree, True, check_change)

    async def _list_initial_bases(self, versions: list[Version]) -> list[Version]:
        """Return the base, and that of an interrupted attempt, which may have committed its removals."""
        if not versions:
            raise NotFoundError(f"the base {self._dataset_name!r} does not exist or has no versions")
        return [versions[-1], *self._attempts.list_earlier_versions(versions)[-1:]]


class PinnedAppendDraft(AppendDraft):
    """`pinch publish --base NAME@VERSION`."""

    async def select_base(self, versions: list[Version]) -> Version | None:
        return await self._versions.find_version(versions, str(self._initial_base.number))

    async def compare_trees(self, versions: list[Version], root: PageReference) -> ChangeSummary | None:
        if self._initial_base == versions[-1]:
            return await super().compare_trees(versions, root)
        return await self._compare_replacement(versions, root)

    def get_first_number(self, latest: Version, root: PageReference) -> int:
        return self._attempts.get_first_number(latest, root.chunk.digest)

    def check_rollback(self, latest: Version, root: PageReference) -> None:
        if self.initial_version and latest.number > self.initial_version.number:
            raise UsageError(
                f"{latest.label} was published meanwhile, and the new version would lack its changes: "
                f"pass --base {self._dataset_name} to add to the latest version"
            )
        # Roots cannot be compared, because the directories that an attempt changes get its time.
        self._refuse_possible_rerun(latest, lambda version: version.base_number == self._initial_base.number)

    async def _list_initial_bases(self, versions: list[Version]) -> list[Version]:
        """Also take the time of an attempt that has committed, so that the draft gets the same root."""
        base = await self._versions.find_version(versions, self.manifest.derivation.base)
        digests = {item.root.chunk.digest for item in versions if item.number >= self._attempts.first_number}
        for attempt in self._attempts.attempts:
            if attempt.root_digest in digests:
                self.manifest.repeated_time_ns = attempt.time_ns
        return [base]


def create_draft(context: DraftContext) -> Draft:
    source, files, database, _, options = context.input
    if options.create_writer:
        return DerivedDraft(context, options.create_writer(database, context.versions.metadata))
    if options.derivation:
        draft_type = PinnedAppendDraft if options.derivation.base else AppendDraft
        editor = ManifestEditor(database, files, options.derivation, source.list_retimed_directories())
        return draft_type(context, editor)
    return CompleteDraft(context)
