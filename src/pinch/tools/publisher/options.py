"""The arguments and the result of a publish."""

import sqlite3
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from pinch.common.transport.client import MetadataClient
from pinch.model.protocol import Provenance, Version
from pinch.model.studies import Seal
from pinch.tools.datasets.tree import VersionTree
from pinch.tools.publisher.changes import ChangeSummary
from pinch.tools.publisher.derivation import Derivation, DerivedManifestWriter
from pinch.tools.publisher.path_filter import PathFilter
from pinch.tools.publisher.transfer import ProgressCallback

DEFAULT_TIMEOUT_SECONDS = 120.0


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
    seal: Seal | None = None  # A study's batch. It creates a version even if only provenance changes.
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
    origin_digest: str = ""  # The manifest digest of a version that the writer reads.
    # Called while the publish is still registered: until then, a retry finds its version.
    acknowledge: Callable[[PublishResult], None] = lambda result: None
