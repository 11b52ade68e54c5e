"""The result of one check."""

from typing import Literal

import msgspec

from pinch.worker.reports.formatting import escape_unprintable


class Finding(msgspec.Struct):
    check: str
    status: Literal["ok", "warning", "failed"]  # With a warning, runs work.
    detail: str
    remedy: str | None = None  # None if `detail` is an error message that names it.

    def __post_init__(self) -> None:
        self.detail = escape_unprintable(self.detail)
