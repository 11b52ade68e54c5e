"""Stores a task's results as a publish would, and records them in its attempt instead of a version."""

import asyncio
import contextlib
import tempfile
import time
from collections.abc import Iterator
from functools import partial
from urllib.parse import unquote_to_bytes

from msgspec.structs import replace

from pinch.common.config import ClientConfig
from pinch.common.errors import NotFoundError, UsageError
from pinch.common.transport.client import MetadataClient, decode_message
from pinch.common.transport.status import ConflictError, StaleEpochError
from pinch.common.transport.tasks import capture_error, gather_all
from pinch.model.digest import ChunkReference
from pinch.model.messages import AttemptEnd, CommitRequest, PublishRegistration
from pinch.model.studies import Attempt
from pinch.tools.cluster.administration import call_cluster
from pinch.tools.datasets.fetcher import open_fetcher
from pinch.tools.datasets.tree import VersionTree
from pinch.tools.process_pool import BatchProcessPool, get_default_process_count
from pinch.tools.publisher.confirmation import RefusalLimit
from pinch.tools.publisher.digest_cache import DigestCache
from pinch.tools.publisher.provenance import DEPENDENCIES_PREFIX, create_item
from pinch.tools.publisher.spool import PieceTable, SourceFileTable, open_spool
from pinch.tools.publisher.transfer import SourceTransfer
from pinch.tools.publisher.uploader import Confirmation
from pinch.tools.saving.plan import SavePlan
from pinch.tools.saving.references import RunResolver, StoredReferences, check_references, scan_references
from pinch.tools.saving.run_directory import RunDirectory, describe_writer
from pinch.tools.saving.run_view import compute_results_view
from pinch.tools.saving.selection import escape_path
from pinch.tools.saving.source import RecordedSource
from pinch.tools.saving.writer import SaveWriter
from pinch.tools.studies.dependencies import encode_path_log
from pinch.tools.studies.messages import RunEnd, TaskIdentity
from pinch.worker.outputs.record import PENDING_RECORD_NAME, load_record
from pinch.worker.outputs.results import decode_report_path
from pinch.worker.outputs.state import load_state

MAX_DEFERRED_BYTES = 32 << 20  # Such results are read twice, to send their chunks together with their pages.


@contextlib.contextmanager
def _open_results(end: RunEnd) -> Iterator[RunDirectory]:
    """The launcher keeps the directory locked, and commits the record once the results are stored."""
    assert end.run is not None
    if end.results_directory is None:  # The launcher has removed an empty default directory.
        with tempfile.TemporaryDirectory() as path:
            yield RunDirectory(path, end.run, {}, None)
        return
    record = load_record(path := decode_report_path(end.results_directory), PENDING_RECORD_NAME)
    if record is None or record.run.run_id != end.run.run_id or load_state(path):
        raise UsageError(f"another run has written to {path}")
    yield RunDirectory(path, end.run, {unquote_to_bytes(file.path): file for file in record.files}, None)


async def _check_references(
    source: RecordedSource, references: StoredReferences, task: TaskIdentity, metadata: MetadataClient
) -> None:
    """If the task has read a version of its own study, the other tasks' files there are valid targets."""
    async with contextlib.AsyncExitStack() as stack:
        tree, run = None, source.directory.run
        if run.version.partition("@")[0] == task.study_name:
            with contextlib.suppress(NotFoundError):
                fetcher = open_fetcher(
                    metadata, f"{task.study_name}@{run.manifest_digest}", task.timeout_seconds
                )
                tree = VersionTree(await stack.enter_async_context(fetcher))
        view = await compute_results_view(tree, source.directory, source.prefix)
        resolver = RunResolver(source, view, tree)
        resolved = await resolver.resolve_references(references, metadata, task.timeout_seconds)
        await check_references(source, resolved, view.files, tree, (), tree)


def upload_results(
    config: ClientConfig,
    task: TaskIdentity,
    attempt: Attempt,
    end: RunEnd,
    log_descriptor: int | None,
    early_registration: bytes | None,
) -> None:
    """Return once the results are as durable as a version. Without log_descriptor, the paths are unknown.

    early_registration may be outdated: the nodes and the replica compare its epochs.
    """
    prefix = task.task_name.encode()
    with _open_results(end) as directory, open_spool() as database:
        source = RecordedSource(directory, [escape_path(prefix)], (), prefix)
        references = scan_references(source)
        files = SourceFileTable(database, source.scan_files())
        writer = replace(
            describe_writer(directory, attempt.user),
            task_name=task.task_name,
            attempt_number=attempt.number,
            attempt_id=task.attempt_id,
        )
        dependencies = None if log_descriptor is None else encode_path_log(log_descriptor)
        extra_items = [create_item(DEPENDENCIES_PREFIX + writer.compute_id(), dependencies)]

        async def store_results(metadata: MetadataClient) -> None:
            send_request = partial(
                metadata.send_request, "POST", retry_seconds=task.timeout_seconds, waits_for_start=True
            )

            async def prepare_upload() -> PublishRegistration:
                return decode_message(await send_request(f"{task.study_path}/uploads"), PublishRegistration)

            if references:
                await _check_references(source, references, task, metadata)
            plan = SavePlan(source, await compute_results_view(None, directory, prefix), False, False, [])
            manifest = SaveWriter(plan, writer, database, extra_items)
            await manifest.select_edits(None, lambda manifest_digest: None)
            # The connection for the last request is opened meanwhile.
            connecting = asyncio.create_task(capture_error(metadata.send_request("GET", "/v1/clock")))
            registration = (
                decode_message(early_registration, PublishRegistration)
                if early_registration
                else await prepare_upload()
            )
            transfer = SourceTransfer(
                BatchProcessPool(config, metadata, get_default_process_count()),
                registration,
                source,
                files,
                PieceTable(database),
                DigestCache(None),
                manifest,
                task.timeout_seconds,
                lambda *_: None,
            )
            uploader, upload_epoch = transfer.uploader, registration.placement.epoch
            dataset_id = registration.dataset_id
            is_small = files.size <= MAX_DEFERRED_BYTES
            await transfer.upload_source(
                None, is_small
            )  # `manifest` compares each file with the run's record.
            chunks = {chunk for bucket in manifest.chunks.values() for chunk in bucket} if is_small else set()
            summary = await manifest.derive_manifest(None)
            pages = (ChunkReference(digest, len(data)) for digest, data in manifest.pages.iterate_items())
            await gather_all([transfer.upload_pages(pages), transfer.upload_missing_chunks(chunks)])
            confirmations: set[Confirmation] = set()
            confirmed_at, refusals = time.monotonic(), RefusalLimit(task.timeout_seconds)
            while True:
                epoch, missing = await uploader.confirm_chunks(manifest.chunks, confirmations, upload_epoch)
                if missing:
                    await transfer.upload_missing_chunks(missing)
                    continue
                commit = CommitRequest(
                    *summary,
                    epoch,
                    registration.collection_epoch,
                    0,
                    confirmation_age_seconds=time.monotonic() - confirmed_at,
                    incarnations=uploader.select_incarnations(manifest.chunks),
                )
                try:
                    await send_request(
                        f"{task.attempt_path}/end",
                        AttemptEnd(task.task_name, end.outcome, commit, dataset_id),
                    )
                    connecting.cancel()
                    return
                except StaleEpochError:
                    await uploader.refresh_placement()
                except ConflictError as error:  # A collection has begun, or a copy may have been lost.
                    refusals.record_refusal(error)
                    registration = await prepare_upload()
                    await uploader.refresh_placement()
                    confirmations.clear()
                    confirmed_at = time.monotonic()

        call_cluster(store_results, config)
