"""Run unmodified analyses on workers far smaller than their datasets."""

import atexit
import os
import sys
from typing import TYPE_CHECKING

from pinch.errors import (
    AdmissionError,
    AuthorizationError,
    ChunkUnavailableError,
    NotFoundError,
    PinchError,
    UnavailableError,
    UsageError,
)

if TYPE_CHECKING:
    from pinch.client.dataset import Dataset
    from pinch.client.dataset import open_dataset as open

__all__ = [
    "AdmissionError",
    "AuthorizationError",
    "ChunkUnavailableError",
    "Dataset",
    "NotFoundError",
    "PinchError",
    "UnavailableError",
    "UsageError",
    "open",
]


@atexit.register
def _finish_run_of_workers() -> None:
    """A script whose multiprocessing workers do all the reading has no other exit handler."""
    if "multiprocessing.util" in sys.modules and "PINCH_AGENT" not in os.environ:
        from pinch.client.process_tree import call_after_workers, finish_tree_run

        call_after_workers(finish_tree_run, os.getpid())


def __getattr__(name: str) -> object:
    # Every process of Pinch imports this package, and most need no handles.
    if name not in ("Dataset", "open"):
        raise AttributeError(f"module 'pinch' has no attribute {name!r}")
    from pinch.client.dataset import Dataset, open_dataset

    return Dataset if name == "Dataset" else open_dataset
