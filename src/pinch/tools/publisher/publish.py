"""The publish order. docs/design.md has the safety argument.

1. Register, which fences off garbage collection.
2. Store every chunk, manifest pages included, on 2 of its owners.
3. Confirm that 2 owners still hold every chunk, in one epoch.
4. Compare the manifest with the latest version's.
5. Commit. The replica first copies the manifest to a majority, then compares the epoch, the registration and
   the latest version's number.

A derived version (journal/appending.md) repeats these steps for its new pages whenever its base changes.
"""

import contextlib
import os
import socket
import time
import uuid
from collections.abc import Collection
from functools import partial
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from pinch.common.config import ClientConfig
from pinch.common.errors import UsageError
from pinch.common.transport.client import MetadataClient, decode_message
from pinch.common.transport.status import ConflictError, StaleEpochError
from pinch.model.digest import ChunkReference, count_chunks
from pinch.model.manifest import PageReference
from pinch.model.messages import CommitRequest, CommitResult
from pinch.model.protocol import Admission, Version
from pinch.tools.cluster.administration import call_cluster, parse_dataset_name
from pinch.tools.datasets.fetcher import ChunkFetcher, ReaderRegistration
from pinch.tools.datasets.tree import VersionTree
from pinch.tools.process_pool import BatchProcessPool, get_default_process_count
from pinch.tools.publisher.changes import ChangeSummary
from pinch.tools.publisher.confirmation import ChunkConfirmer, RefusalLimit
from pinch.tools.publisher.derivation import Derivation
from pinch.tools.publisher.digest_cache import CommitAttempt, DigestCache
from pinch.tools.publisher.drafts import DraftContext, PublishInput, create_draft
from pinch.tools.publisher.local_source import LocalSource
from pinch.tools.publisher.manifest_writer import ManifestSummary
from pinch.tools.publisher.options import PublishOptions, PublishResult
from pinch.tools.publisher.publish_id import PublishIds
from pinch.tools.publisher.registration import AttemptLog, RegistrationClient, get_registration_path
from pinch.tools.publisher.source import PlaceholderError, PublishSource, list_placeholders
from pinch.tools.publisher.spool import PieceTable, SourceFileTable, open_spool
from pinch.tools.publisher.transfer import SourceTransfer
from pinch.tools.publisher.versions import VersionClient

COMMIT_TIMEOUT_SECONDS_PER_PAGE = 0.01
MIN_LEASE_SECONDS = 1  # A publisher that dies with the lease delays the others by this much.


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
    config: ClientConfig, source: PublishSource, dataset_name: str, options: PublishOptions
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
            lambda item: bool(cache.list_attempts(get_registration_path(dataset_name, item)))
        ) as reserved_id,
    ):
        options.report_progress("scanning", 0, 0)
        files = SourceFileTable(database, source.scan_files())
        exclusions = source.path_filter.exclusions
        options.report_unused_patterns(exclusions.check_unused_patterns(os.fsdecode(source.root)))
        source.prepare_reads(files.iterate_in_scan_order(), files.latest_ctime_ns)
        process_count = 1 if source.is_sequential else options.process_count or get_default_process_count()

        async def publish_files(metadata: MetadataClient) -> PublishResult:
            pool = BatchProcessPool(config, metadata, process_count)
            base = derivation.base if derivation else options.origin_digest if options.create_writer else None
            client = RegistrationClient(metadata, dataset_name, reserved_id, options.timeout_seconds, base)
            await client.register_publish()
            result = await _Pipeline(
                PublishInput(source, files, database, cache, options), pool, client
            ).run()
            await client.end_abandoned_publishes(publish_ids)
            return result

        try:
            result = call_cluster(publish_files, config)
        except PlaceholderError as error:
            messages = list_placeholders(source, files.iterate_in_scan_order())
            raise PlaceholderError("\n".join(messages) or str(error)) from None
        if source.keeps_digests:
            paths = (file.path for file in files.iterate_in_manifest_order())
            cache.retain_paths(paths, files.file_count + count_chunks(files.size))
        else:
            cache.retain_paths((), 0)
        return result


class _Pipeline:
    """Steps 2 to 5, for any kind of Draft."""

    def __init__(
        self, publish_input: PublishInput, pool: BatchProcessPool, client: RegistrationClient
    ) -> None:
        source, files, database, cache, options = publish_input
        self._options = options
        self._path_filter = source.path_filter
        self._client = client
        self._versions = VersionClient(pool.metadata, client.dataset_name, options.timeout_seconds)
        self._attempts = AttemptLog(cache, client.path, client.registration.first_number)
        self._draft = create_draft(
            DraftContext(publish_input, self._versions, self._attempts, self._open_tree)
        )
        self._manifest = self._draft.manifest
        self._transfer = SourceTransfer(
            pool,
            client.registration,
            source,
            files,
            PieceTable(database),
            cache,
            self._manifest,
            options.timeout_seconds,
            options.report_progress,
        )
        self._confirmer = ChunkConfirmer(self._transfer, self._manifest, self._versions, options)
        self._fetcher: ChunkFetcher | None = None
        self._summary: ManifestSummary | None = None  # Describes the last uploaded manifest.
        self._base: Version | None = None  # The version that _summary is derived from.
        self._source: Version | None = None  # The same, or the version that has given it its provenance.
        self._previous_version: Version | None = None
        self._changes: ChangeSummary | None = None  # Since _previous_version.
        self._comparison: tuple[list[Version], PageReference, ChangeSummary | None] | None = None
        self._may_be_committed = False

    async def run(self) -> PublishResult:
        draft, transfer, call_with_versions = self._draft, self._transfer, self._versions.call_with_versions
        damaged_paths = []
        try:
            await call_with_versions(draft.check_versions)
            if self._options.removes_damaged:
                damaged_paths = await draft.remove_damaged_paths(self._confirmer.hashed_since)
            initial_tree = self._open_tree(draft.initial_version) if draft.initial_version else None
            await transfer.upload_source(initial_tree)
            if not self._options.create_writer:  # A save compares each reference with its run.
                await transfer.check_references(self._client.dataset_name)
            await call_with_versions(self._upload_manifest)
            await transfer.verify_source()
            await call_with_versions(self._confirm_version)  # An audit would outlast the lease.
            commit = await self._commit_version()
        except BaseException:
            if not self._may_be_committed:
                await self._client.end_publish()
            raise
        result = PublishResult(
            commit.version,
            commit.is_new,
            transfer.uploaded_bytes,
            self._previous_version,
            self._changes,
            self._path_filter,
            transfer.read_bytes,
            damaged_paths,
        )
        draft.record_version(commit.version)
        self._options.acknowledge(result)
        await self._client.end_publish()
        self._attempts.delete_attempts()
        return result

    def _open_tree(self, version: Version) -> VersionTree:
        if self._fetcher is None:
            cluster_map = self._transfer.uploader.placement.cluster_map
            admission = Admission(version, self._client.registration.capability, cluster_map, b"", [])
            registration = ReaderRegistration(admission, "", self._options.timeout_seconds)
            self._fetcher = ChunkFetcher(self._versions.metadata, registration)
        self._fetcher.version = version  # Errors name it.
        return VersionTree(self._fetcher, version, self._manifest.pages.find_value)

    async def _upload_manifest(self, versions: list[Version]) -> ManifestSummary:
        """Build and upload the manifest, unless that is done for the same base."""
        base = await self._draft.select_base(versions)
        source = self._draft.get_manifest_source(versions, base)
        if self._summary and source == self._source:
            return self._summary
        self._options.report_progress("saving the manifest", 0, 0)
        saved_count = self._manifest.pages.row_count
        summary = await self._draft.build_manifest(versions, base)
        pages = self._manifest.pages.iterate_items(saved_count)
        await self._transfer.upload_pages(ChunkReference(digest, len(data)) for digest, data in pages)
        await self._transfer.upload_pages(self._manifest.pending_chunks)
        self._manifest.pending_chunks.clear()
        self._base, self._source, self._summary = base, source, summary
        return summary

    async def _confirm_version(self, versions: list[Version]) -> tuple[ManifestSummary, int | None]:
        return await self._upload_manifest(versions), await self._confirmer.confirm_chunks(self._base)

    async def _compare_with_latest(self, versions: list[Version], summary: ManifestSummary) -> Version | None:
        """Set _previous_version and _changes. Return the version that the draft already is, if any."""
        self._previous_version = latest = versions[-1] if versions else None
        if latest is None:
            self._changes = ChangeSummary(summary.file_count, summary.size)
            return None
        first_number = self._draft.get_first_number(latest, summary.root)
        for version in reversed(versions):
            if version.number >= first_number and version.root == summary.root:
                self._previous_version, self._changes = version, ChangeSummary()
                return version
        # A comparison may take longer than a migration leaves between two epochs.
        if self._comparison is None or self._comparison[:2] != (versions, summary.root):
            self._comparison = versions, summary.root, await self._draft.compare_trees(versions, summary.root)
        self._changes = self._comparison[2]
        if self._changes == ChangeSummary() and not self._options.seal:
            return latest
        self._draft.check_rollback(latest, summary.root)
        return None

    async def _prepare_commit(self, nonce: str, versions: list[Version]) -> CommitRequest | Version | None:
        """Return the request, or the version that the draft already is, or None if `versions` is outdated."""
        summary, epoch = await self._confirm_version(versions)
        if epoch is None:
            return None
        self._options.report_progress("comparing with the latest version", 0, 0)
        if equal_version := await self._compare_with_latest(versions, summary):
            # The confirmation may have taken long, and no commit will compare the latest version's number.
            return equal_version if versions == await self._versions.fetch_versions() else None
        latest = self._previous_version
        return CommitRequest(
            *summary,
            epoch,
            self._client.registration.collection_epoch,
            self._draft.get_first_number(latest, summary.root) if latest else self._attempts.first_number,
            latest.number if latest else 0,
            nonce,
            self._base,
            self._options.provenance,
            publish_id=self._client.publish_id,
            message=self._options.message,
            seal=self._options.seal,
        )

    async def _commit_version(self) -> CommitResult:
        attempt_seconds = 0.0  # The duration of the last conflicting attempt, whose lease may have expired.
        refusals = RefusalLimit(self._options.timeout_seconds)
        prepare_commit = partial(self._prepare_commit, uuid.uuid4().hex)
        while True:
            self._options.report_progress("waiting for other publishes", 0, 0)
            await self._versions.acquire_lease(self._client.path, MIN_LEASE_SECONDS + 2 * attempt_seconds)
            started_at = time.monotonic()
            request = await self._versions.call_with_versions(prepare_commit)
            if request is None:
                continue
            self._options.check_commit()
            try:
                if isinstance(request, Version):
                    result = CommitResult(request, is_new=False)
                else:
                    result = await self._send_commit(request)
                if not result.is_new:
                    await self._client.complete_publish(self._confirmer.select_incarnations())
                return result
            except StaleEpochError:
                await self._transfer.uploader.refresh_placement()
            except ConflictError as error:
                attempt_seconds = time.monotonic() - started_at
                # Registering rewrites the dataset's record, which would fail the others' transactions.
                versions = await self._versions.fetch_versions()
                if isinstance(request, Version) or all(
                    version.number <= (request.latest_number or 0) for version in versions
                ):
                    refusals.record_refusal(error)
                    await self._renew_registration()

    async def _send_commit(self, request: CommitRequest) -> CommitResult:
        self._options.report_progress("committing", 0, 0)
        copy_seconds = COMMIT_TIMEOUT_SECONDS_PER_PAGE * self._manifest.pages.row_count
        self._may_be_committed = True
        self._attempts.add_attempt(
            CommitAttempt(request.root.chunk.digest, (request.latest_number or 0) + 1, self._manifest.time_ns)
        )
        try:
            body = await self._versions.metadata.send_request(
                "POST",
                f"/v1/datasets/{self._client.dataset_name}/versions",
                replace(
                    request,
                    confirmation_age_seconds=self._confirmer.get_age_seconds(),
                    incarnations=self._confirmer.select_incarnations(),
                ),
                retry_seconds=self._options.timeout_seconds + copy_seconds,
            )
            return decode_message(body, CommitResult)
        except (UsageError, ConflictError):
            self._may_be_committed = False
            raise

    async def _renew_registration(self) -> None:
        """A collection has begun, or a copy may have been lost, so every chunk is confirmed again."""
        await self._client.register_publish()
        placement, uploader = self._client.registration.placement, self._transfer.uploader
        if placement.epoch > uploader.placement.epoch:
            uploader.placement = placement
        self._confirmer.invalidate_chunks()
