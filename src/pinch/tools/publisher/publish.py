"""The publish order. journal/publishing.md has the safety argument.

1. Register, which fences off garbage collection.
2. Store every chunk, manifest pages included, on both of its owners.
3. Confirm that both owners still hold every chunk, in one epoch.
4. Compare the manifest with the latest version's.
5. Commit. The replica first copies the manifest to a majority, then compares the epoch, the registration and
   the latest version's number.

A derived version (journal/appending.md) repeats these steps for its new pages whenever its base changes.
"""

import contextlib
import os
import socket
import sqlite3
import time
import uuid
from collections.abc import Awaitable, Callable, Collection
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

from msgspec.structs import replace

from pinch.common.config import ClientConfig
from pinch.common.errors import ChunkUnavailableError, NotFoundError, UsageError
from pinch.common.transport.client import MetadataClient, decode_message
from pinch.common.transport.status import ConflictError, StaleEpochError
from pinch.common.transport.tasks import capture_error
from pinch.model.digest import ChunkReference, count_chunks
from pinch.model.manifest import PageReference
from pinch.model.messages import CommitRequest, CommitResult, PublishRegistration
from pinch.model.protocol import Admission, Provenance, Version
from pinch.model.studies import Seal
from pinch.tools.cluster.administration import call_cluster, parse_dataset_name
from pinch.tools.datasets.diff import Change, iterate_changes
from pinch.tools.datasets.fetcher import ChunkFetcher, Registration
from pinch.tools.datasets.tree import VersionTree
from pinch.tools.process_pool import ProcessPool, get_default_process_count
from pinch.tools.publisher.changes import ChangeSummary, check_file_count, summarize_changes
from pinch.tools.publisher.derivation import Derivation, DerivedManifestWriter, ManifestEditor
from pinch.tools.publisher.digest_cache import CommitAttempt, DigestCache
from pinch.tools.publisher.inherited import list_lost_paths, wait_for_inherited_chunks
from pinch.tools.publisher.local_source import LocalSource
from pinch.tools.publisher.manifest_writer import ManifestSummary, ManifestWriter
from pinch.tools.publisher.path_filter import PathFilter
from pinch.tools.publisher.publish_id import PublishIds
from pinch.tools.publisher.source import (
    PlaceholderError,
    Source,
    list_placeholders,
)
from pinch.tools.publisher.spool import FileTable, PieceTable, open_spool
from pinch.tools.publisher.transfer import ProgressCallback, Transfer
from pinch.tools.publisher.uploader import Confirmation
from pinch.tools.publisher.versions import VersionClient
from pinch.tools.saving.provenance import select_inherited_items

DEFAULT_TIMEOUT_SECONDS = 120.0
COMMIT_TIMEOUT_SECONDS_PER_PAGE = 0.01
MIN_LEASE_SECONDS = 1  # A publisher that dies with the lease delays the others by this much.


class PublishResult(NamedTuple):
    version: Version
    is_new: bool  # False if the tree equals the latest version, or the result of an interrupted attempt.
    uploaded_bytes: int
    previous_version: Version | None
    changes: ChangeSummary | None  # None if the previous version's manifest is unavailable.
    path_filter: PathFilter
    read_bytes: int  # From the source, without second reads.
    damaged_paths: list[bytes]  # The files that PublishOptions.removes_damaged has removed.


class PublishOptions(NamedTuple):
    derivation: Derivation | None = None
    provenance: Provenance | None = None
    message: str = ""
    seal: Seal | None = None  # Of a study's commit, which creates a version even if only provenance changes.
    allows_removal: bool = False
    removes_damaged: bool = False  # Also remove each inherited file that has a lost chunk.
    verifies_base: bool = False  # The nodes first hash every file of the dataset.
    process_count: int | None = None
    timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS
    report_progress: ProgressCallback = lambda step, done_bytes, total_bytes: None
    report_unused_patterns: Callable[[list[str]], None] = lambda patterns: None
    check_commit: Callable[[], None] = lambda: None  # Called before each attempt to commit. It may raise.
    check_base: Callable[[VersionTree], Awaitable[None]] | None = None  # Called with each base. It may raise.
    # Instead of `derivation`: the writer derives the version from the latest one, if there is any.
    create_writer: Callable[[sqlite3.Connection, MetadataClient], DerivedManifestWriter] | None = None
    # Called while the publish is still registered: until then, a retry finds its version.
    acknowledge: Callable[[PublishResult], None] = lambda result: None


def publish_directory(
    config: ClientConfig,
    source_directory: Path,
    dataset_name: str,
    *,
    exclude_patterns: Collection[str] = (),
    includes_git: bool = False,
    allows_hard_links: bool = False,
    **options: Any,
) -> PublishResult:
    """`options` are the fields of PublishOptions."""
    prefix = (options.get("derivation") or Derivation()).directory
    source = LocalSource(source_directory, exclude_patterns, includes_git, allows_hard_links, prefix)
    return publish_source(config, source, dataset_name, PublishOptions(**options))


def publish_source(
    config: ClientConfig, source: Source, dataset_name: str, options: PublishOptions
) -> PublishResult:
    """Publish the tree and return once the version is saved.

    A large tree is uploaded by spawned processes, so the main module must be safe to import.
    """
    dataset_name = parse_dataset_name(dataset_name)
    source_id = uuid.uuid5(uuid.NAMESPACE_URL, f"{socket.gethostname()}{source.identity}")
    # The same command has the same ID, so a rerun finds the registration of a killed attempt.
    publish_id = source_id
    if derivation := options.derivation:
        publish_id = uuid.uuid5(source_id, repr((derivation.directory, sorted(derivation.removed_paths))))
    publish_ids = PublishIds(publish_id, f"{dataset_name} {config.ca_certificate}")
    with (
        open_spool() as database,
        contextlib.closing(DigestCache(source_id.hex)) as cache,
        publish_ids.reserve_id(
            lambda item: bool(cache.list_attempts(_get_registration_path(dataset_name, item)))
        ) as reserved_id,
    ):
        options.report_progress("scanning", 0, 0)
        files = FileTable(database, source.scan_files())
        exclusions = source.path_filter.exclusions
        options.report_unused_patterns(exclusions.check_unused_patterns(os.fsdecode(source.root)))
        source.prepare_reads(files.iterate_in_scan_order(), files.latest_ctime_ns)
        process_count = 1 if source.is_sequential else options.process_count or get_default_process_count()
        try:
            result = call_cluster(
                lambda metadata: _Publish(
                    ProcessPool(config, metadata, process_count),
                    source,
                    database,
                    files,
                    cache,
                    dataset_name,
                    reserved_id,
                    publish_ids,
                    options,
                ).run(),
                config,
            )
        except PlaceholderError as error:
            messages = list_placeholders(source, files.iterate_in_scan_order())
            raise PlaceholderError("\n".join(messages) or str(error)) from None
        if source.keeps_digests:
            paths = (file.path for file in files.iterate_in_manifest_order())
            cache.retain_paths(paths, files.file_count + count_chunks(files.size))
        else:
            cache.retain_paths((), 0)
        return result


def _get_registration_path(dataset_name: str, publish_id: str) -> str:
    return f"/v1/datasets/{dataset_name}/publishes/{publish_id}"


class _Publish:
    def __init__(
        self,
        pool: ProcessPool,
        source: Source,
        database: sqlite3.Connection,
        files: FileTable,
        cache: DigestCache,
        dataset_name: str,
        publish_id: str,
        publish_ids: PublishIds,
        options: PublishOptions,
    ) -> None:
        self._pool = pool
        self._metadata = pool.metadata
        self._source = source
        self._files = files
        self._cache = cache
        self._untracked_pieces = PieceTable(database)
        self._editor = ManifestEditor(database, files, options.derivation) if options.derivation else None
        self._derived_writer = (
            options.create_writer(database, pool.metadata) if options.create_writer else self._editor
        )
        self._manifest = self._derived_writer or ManifestWriter(database)
        self._dataset_name = dataset_name
        self._dataset_path = f"/v1/datasets/{dataset_name}"
        self._versions = VersionClient(pool.metadata, dataset_name, options.timeout_seconds)
        self._options = options
        self._timeout_seconds = options.timeout_seconds
        self._report_progress = options.report_progress
        self._publish_id = publish_id
        self._publish_ids = publish_ids
        self._registration_path = _get_registration_path(dataset_name, publish_id)
        self._attempts = cache.list_attempts(self._registration_path)
        self._mount_key = (
            f"{self._dataset_path} {source.mount_id}"  # Of the mount's last version, in `cache`.
        )
        self._unattributed_versions: list[Version] = []  # An unrecorded attempt may have committed one.
        self._confirmations: set[Confirmation] = set()
        self._may_be_committed = False
        self._origin: Version | None = None  # The latest version at the start.
        self._base: Version | None = None  # Of _summary.
        self._summary: ManifestSummary | None = None
        self._fetcher: ChunkFetcher | None = None
        self._pinned_base: Version | None = None
        self._hashed_since = time.monotonic() if options.verifies_base else None
        self._inherited_epoch = 0  # The last in which the base's chunks were confirmed.
        self._confirmed_at: float | None = None  # Monotonic: the end of the last confirmation of all chunks.
        self._previous_version: Version | None = None
        self._changes: ChangeSummary | None = None

    async def run(self) -> PublishResult:
        await self._register_publish()
        self._transfer = Transfer(
            self._pool,
            self._registration,
            self._source,
            self._files,
            self._untracked_pieces,
            self._cache,
            self._manifest,
            self._timeout_seconds,
            self._report_progress,
        )
        self._uploader = self._transfer.uploader
        self._upload_epoch = self._registration.placement.epoch
        self._first_number = self._registration.first_number
        # `cache` has an entry for this key if it lists every commit attempt of the registration.
        self._tracking_key = f"{self._registration_path} {self._first_number}"
        try:
            await self._versions.call_with_versions(self._check_versions)
            damaged_paths = await self._remove_damaged_paths() if self._options.removes_damaged else []
            await self._transfer.upload_source(self._open_tree(self._origin) if self._origin else None)
            result = await self._commit_version()
            if not result.is_new:
                await self._complete_publish()
        except BaseException:
            if not self._may_be_committed:
                await self._end_publish()
            raise
        published = PublishResult(
            result.version,
            result.is_new,
            self._transfer.uploaded_bytes,
            self._previous_version,
            self._changes,
            self._source.path_filter,
            self._transfer.read_bytes,
            damaged_paths,
        )
        if self._source.mount_id and not self._derived_writer:
            attempt = CommitAttempt(result.version.root.chunk.digest, result.version.number, 0)
            self._cache.set_attempts(self._mount_key, [attempt])
        self._options.acknowledge(published)
        await self._end_publish()
        self._cache.set_attempts(self._registration_path, [])
        self._cache.set_attempts(self._tracking_key, [])
        await self._end_abandoned_publishes()
        return published

    async def _register_publish(self) -> None:
        body = await self._metadata.send_request(
            "PUT", self._registration_path, retry_seconds=self._timeout_seconds, waits_for_start=True
        )
        self._registration = decode_message(body, PublishRegistration)

    async def _complete_publish(self) -> None:
        """Nobody reruns a publish that has succeeded, so its registration must stop excluding `gc` first."""
        await self._metadata.send_request(
            "POST", f"{self._registration_path}/completion", retry_seconds=self._timeout_seconds
        )

    async def _end_publish(self) -> None:
        await self._end_registration(self._registration_path)

    async def _end_registration(self, registration_path: str) -> bool:
        """Return whether a replica has confirmed the end."""
        request = self._metadata.send_request("DELETE", registration_path, retry_seconds=10)
        return isinstance(await capture_error(request), bytes)

    async def _end_abandoned_publishes(self) -> None:
        """End the registrations of this command's killed attempts that overlapped another."""
        if other_ids := set(self._registration.registered_ids) - {self._publish_id}:
            with self._publish_ids.reserve_abandoned_ids(other_ids) as abandoned_ids:
                for publish_id in abandoned_ids:
                    if not await self._end_registration(
                        _get_registration_path(self._dataset_name, publish_id)
                    ):
                        break

    def _open_tree(self, version: Version) -> VersionTree:
        if self._fetcher is None:
            cluster_map = self._uploader.placement.cluster_map
            admission = Admission(version, self._registration.capability, cluster_map, b"", [])
            self._fetcher = ChunkFetcher(self._metadata, Registration(admission, "", self._timeout_seconds))
        self._fetcher.version = version  # Errors name it.
        return VersionTree(self._fetcher, version, self._manifest.pages.find_value)

    def _find_tree(self, versions: list[Version], manifest_digest: str) -> VersionTree | None:
        matches = (version for version in versions if version.manifest_digest == manifest_digest)
        return next(map(self._open_tree, matches), None)

    async def _check_versions(self, versions: list[Version]) -> None:
        """Set _origin and _pinned_base, and refuse what needs no upload to be refused."""
        self._origin = latest = versions[-1] if versions else None
        if not self._cache.list_attempts(self._tracking_key):
            self._unattributed_versions = [item for item in versions if item.number >= self._first_number]
            if not self._unattributed_versions:
                self._cache.set_attempts(self._tracking_key, [CommitAttempt(b"", self._first_number, 0)])
        # A later version may be the result of an interrupted attempt.
        earlier = [version for version in versions if version.number < self._registration.first_number][-1:]
        if self._editor is None:
            if latest and [latest] == earlier and not (self._derived_writer or self._options.allows_removal):
                check_file_count(latest, self._files.file_count)
            return
        derivation = self._editor.derivation
        if derivation.base:
            self._pinned_base, earlier = await self._versions.find_version(versions, derivation.base), []
            digests = {item.root.chunk.digest for item in versions if item.number >= self._first_number}
            for attempt in self._attempts:
                if attempt.root_digest in digests:
                    self._editor.repeated_time_ns = attempt.time_ns
        if base := self._pinned_base or latest:
            await self._editor.check_removed_paths([self._open_tree(item) for item in (base, *earlier)])
            await self._editor.check_replacements(self._open_tree(base))
        else:
            raise NotFoundError(f"the base {self._dataset_name!r} does not exist or has no versions")

    async def _remove_damaged_paths(self) -> list[bytes]:
        """Add the base's lost files to the removed paths, so that a concurrent replacement is a conflict."""
        base = self._pinned_base or self._origin
        if self._editor is None or base is None:
            return []
        self._report_progress("auditing the base", 0, 0)
        lost_paths = await list_lost_paths(self._metadata, base, self._timeout_seconds, self._hashed_since)
        paths = sorted(filter(self._editor.is_inherited, lost_paths))
        derivation = self._editor.derivation
        self._editor.derivation = derivation._replace(removed_paths=derivation.removed_paths.union(paths))
        return paths

    async def _compare_with_latest(
        self, versions: list[Version], manifest: ManifestSummary
    ) -> Version | None:
        """Set _previous_version and _changes. Return the version that this tree already is, if any."""
        self._previous_version = latest = versions[-1] if versions else None
        if latest is None:
            self._changes = ChangeSummary(manifest.file_count, manifest.size)
            return None
        self._changes, root = ChangeSummary(), manifest.root
        for version in reversed(versions):
            if version.number >= self._get_first_number(latest, root) and version.root == root:
                self._previous_version = version
                return version
        old_tree, new_tree = map(self._open_tree, (latest, replace(latest, root=root)))
        allows_removal = self._options.allows_removal
        if self._editor and self._pinned_base in (None, latest):
            origin_tree = self._open_tree(self._origin) if self._origin else None
            check_change = await self._editor.create_change_checker(
                origin_tree, old_tree, self._origin not in versions
            )
            self._changes = await summarize_changes(old_tree, new_tree, True, check_change)
        elif self._derived_writer and not self._editor:  # It has checked its own changes.
            self._changes = await summarize_changes(old_tree, new_tree, True, None)
        else:
            try:
                self._changes = await summarize_changes(
                    old_tree, new_tree, allows_removal, await self._create_mount_checker(versions)
                )
            except ChunkUnavailableError as error:
                self._require_removal_option(error, latest)
                self._changes = None
        if self._changes == ChangeSummary() and not self._options.seal:
            return latest
        if self._pinned_base and self._origin and latest.number > self._origin.number:
            raise UsageError(
                f"{latest.label} was published meanwhile, and the new version would lack its changes: "
                f"pass --base {self._dataset_name} to add to the latest version"
            )
        self._check_unattributed_versions(latest, root)
        return None

    def _require_removal_option(self, error: ChunkUnavailableError, version: Version) -> None:
        if not self._options.allows_removal:
            raise ChunkUnavailableError(
                f"{error}; pass --allow-removal to publish without comparing with {version.label}"
            ) from None

    def _check_unattributed_versions(self, latest: Version, root: PageReference) -> None:
        """Raise UsageError if this may be either a rollback or the rerun of a publish that has committed."""
        base = self._pinned_base
        for version in self._unattributed_versions if base or not self._derived_writer else ():
            # The directories that a derived version changes get the time of each attempt.
            is_candidate = version.base_number == base.number if base else version.root == root
            if is_candidate and version != latest:
                raise UsageError(
                    f"{version.label} may be the result of an interrupted run of this command, and a new "
                    f"version would lack the changes of {latest.label}: check `pinch versions`, and run the "
                    "command again only to undo them"
                )

    async def _create_mount_checker(self, versions: list[Version]) -> Callable[[Change], None] | None:
        """Return a function that refuses to undo what was published since the source's mounted version.

        If this mount has been published before, only the changes since then count.
        """
        mounted = next((item for item in versions[:-1] if item.label == self._source.mounted_label), None)
        if mounted is None or self._editor or self._options.allows_removal:
            return None
        own_versions = {
            (item.number, item.root_digest) for item in self._cache.list_attempts(self._mount_key)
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

    def _get_first_number(self, latest: Version | None, root: PageReference) -> int:
        """Return the lowest number of a version with `root` that completes this publish.

        An earlier version than the latest does only if this command has sent its commit: a registration may
        remain from other content. A change to the latest version is complete only if the latest has it.
        """
        if latest is None:
            return self._first_number
        numbers = [item.number for item in self._attempts if item.root_digest == root.chunk.digest]
        if self._derived_writer and not self._pinned_base:
            return latest.number
        return max(self._first_number, min(numbers, default=latest.number))

    async def _save_manifest(self, versions: list[Version]) -> ManifestSummary:
        """Build and upload the manifest, unless that is done for the same base."""
        base = await self._select_base(versions)
        if self._summary and base == self._base:
            return self._summary
        if base and self._base and base.number < self._base.number:
            self._inherited_epoch = 0
        self._report_progress("saving the manifest", 0, 0)
        saved_count = self._manifest.pages.row_count
        if self._derived_writer:
            base_tree = self._open_tree(base) if base else None
            if base_tree and self._options.check_base:
                await self._options.check_base(base_tree)
            await self._derived_writer.select_edits(base_tree, partial(self._find_tree, versions))
            manifest = await self._derived_writer.derive_manifest(base_tree)
        else:
            root = await self._inherit_provenance(versions, self._manifest.finish_manifest())
            manifest = ManifestSummary(root, self._files.size, self._files.file_count)
        pages = self._manifest.pages.iterate_items(saved_count)
        await self._transfer.upload_pages(ChunkReference(digest, len(data)) for digest, data in pages)
        await self._transfer.upload_pages(self._manifest.pending_chunks)
        self._manifest.pending_chunks.clear()
        self._base, self._summary = base, manifest
        return manifest

    async def _inherit_provenance(self, versions: list[Version], root: PageReference) -> PageReference:
        """It comes from the last version before the registration, so a rerun computes the same root."""
        if not (earlier := [version for version in versions if version.number < self._first_number]):
            return root
        old_tree, new_tree = map(self._open_tree, (earlier[-1], replace(earlier[-1], root=root)))
        try:
            items = await select_inherited_items(old_tree, new_tree)
        except ChunkUnavailableError as error:
            self._require_removal_option(error, earlier[-1])
            return root
        return await self._manifest.extend_manifest(new_tree, items) if items else root

    async def _select_base(self, versions: list[Version]) -> Version | None:
        if self._pinned_base:
            return await self._versions.find_version(versions, str(self._pinned_base.number))
        if self._derived_writer and self._origin and not versions:
            raise NotFoundError(f"the base {self._origin.label} was deleted during the publish")
        return versions[-1] if self._derived_writer and versions else None

    async def _confirm_chunks(self, base: Version | None) -> int | None:
        """Return an epoch in which every chunk is on 2 nodes, or None if `base` was deleted."""
        while True:
            self._report_progress("confirming replicas", 0, 0)
            epoch, missing = await self._uploader.confirm_chunks(
                self._manifest.chunks, self._confirmations, self._upload_epoch
            )
            if missing:
                await self._transfer.upload_missing_chunks(missing)
            # What a later base adds in the same epoch was confirmed by its own publisher.
            elif self._derived_writer is None or base is None or epoch == self._inherited_epoch:
                self._confirmed_at = self._confirmed_at or time.monotonic()
                return epoch
            else:
                self._report_progress("confirming the base's replicas", 0, 0)
                try:
                    self._inherited_epoch = await wait_for_inherited_chunks(
                        self._metadata,
                        base,
                        self._derived_writer.is_inherited,
                        self._timeout_seconds,
                        hashed_since=self._hashed_since,
                    )
                except NotFoundError:
                    if base in await self._versions.fetch_versions():
                        raise
                    return None
                if self._inherited_epoch != epoch:
                    await capture_error(self._uploader.refresh_placement())

    async def _confirm_version(self, versions: list[Version]) -> tuple[ManifestSummary, int | None]:
        return await self._save_manifest(versions), await self._confirm_chunks(self._base)

    async def _prepare_commit(self, nonce: str, versions: list[Version]) -> CommitRequest | Version | None:
        """Return the request, or the version that this tree already is, or None if the base was deleted."""
        manifest, epoch = await self._confirm_version(versions)
        if epoch is None:
            return None
        self._report_progress("comparing with the latest version", 0, 0)
        if equal_version := await self._compare_with_latest(versions, manifest):
            # The confirmation may have taken long, and no commit will compare the latest version's number.
            return equal_version if versions == await self._versions.fetch_versions() else None
        latest = self._previous_version
        return CommitRequest(
            *manifest,
            epoch,
            self._registration.collection_epoch,
            self._get_first_number(latest, manifest.root),
            latest.number if latest else 0,
            nonce,
            self._base,
            self._options.provenance,
            publish_id=self._publish_id,
            message=self._options.message,
            seal=self._options.seal,
        )

    async def _commit_version(self) -> CommitResult:
        await self._versions.call_with_versions(self._save_manifest)
        attempt_seconds = 0.0  # Of the last attempt that has lost a race, perhaps because its lease expired.
        await self._transfer.verify_source()
        await self._versions.call_with_versions(self._confirm_version)  # An audit would outlast the lease.
        prepare_commit = partial(self._prepare_commit, uuid.uuid4().hex)
        while True:
            self._report_progress("waiting for other publishes", 0, 0)
            await self._versions.acquire_lease(
                self._registration_path, MIN_LEASE_SECONDS + 2 * attempt_seconds
            )
            started_at = time.monotonic()
            request = await self._versions.call_with_versions(prepare_commit)
            if request is None:
                continue
            self._options.check_commit()
            if isinstance(request, Version):
                return CommitResult(request, is_new=False)
            self._report_progress("committing", 0, 0)
            copy_seconds = COMMIT_TIMEOUT_SECONDS_PER_PAGE * self._manifest.pages.row_count
            self._may_be_committed = True
            time_ns = self._derived_writer.time_ns if self._derived_writer else 0
            self._attempts.append(
                CommitAttempt(request.root.chunk.digest, (request.latest_number or 0) + 1, time_ns)
            )
            self._cache.set_attempts(self._registration_path, self._attempts)
            try:
                body = await self._metadata.send_request(
                    "POST",
                    f"{self._dataset_path}/versions",
                    replace(request, confirmation_age_seconds=time.monotonic() - (self._confirmed_at or 0)),
                    retry_seconds=self._timeout_seconds + copy_seconds,
                )
                return decode_message(body, CommitResult)
            except StaleEpochError:
                await self._uploader.refresh_placement()
            except UsageError:
                self._may_be_committed = False
                raise
            except ConflictError:
                self._may_be_committed = False
                attempt_seconds = time.monotonic() - started_at
                # Registering rewrites the dataset's record, which would fail the others' transactions.
                if any(
                    item.number > (request.latest_number or 0)
                    for item in await self._versions.fetch_versions()
                ):
                    continue
                await self._register_publish()
                if self._registration.placement.epoch > self._uploader.placement.epoch:
                    self._uploader.placement = self._registration.placement
                # A collection has begun, or a copy may have been lost.
                self._confirmations.clear()
                self._inherited_epoch, self._confirmed_at = 0, None
