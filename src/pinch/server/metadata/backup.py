"""The format of a catalog backup."""

from datetime import UTC, datetime
from typing import Literal

import msgspec

from pinch.server.metadata.store.interface import Cursor


class Backup(msgspec.Struct, frozen=True):
    """Every record, as of one revision. Manifest pages are chunks on storage nodes too, so it has none."""

    cluster_id: str
    created_at: int  # Unix time.
    records: dict[str, bytes]
    format_version: Literal[1, 2] = 2  # Rises with DATA_FORMAT_VERSION.
    revision: int = 0
    """The last write's revision before the backup, or before a recovery from one disk. 0 if unknown."""

    @property
    def date(self) -> str:
        return f"{datetime.fromtimestamp(self.created_at, UTC):%Y-%m-%d %H:%M:%S} UTC"

    def select_records(self, prefix: str) -> dict[str, bytes]:
        return {key: value for key, value in self.records.items() if key.startswith(prefix)}

    def describe_content(self) -> str:
        dataset_count, version_count = (len(self.select_records(key)) for key in ("datasets/", "versions/"))
        return f"{dataset_count} dataset(s) and {version_count} version(s) as of {self.date}"


class BackupPage(Backup, frozen=True):
    """A response with a part of the records, whose `revision` is that of this part."""

    next_cursor: Cursor | None = None
