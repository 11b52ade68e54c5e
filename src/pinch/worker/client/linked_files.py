"""Detects a library that needs another file of the version and has only a file object.

Such a library returns fill values or the wrong file's data, and a file object cannot supply the other file.
Each check recognizes the calls that the library makes on the file object at that moment.
"""

from types import FrameType
from typing import NoReturn

from pinch.common.errors import UsageError
from pinch.worker.client.failures import fail_run

HDF5_LINKS = "h5py cannot follow a virtual dataset or an external link"
HDF5_SIGNATURE_BYTES = 8
# These ask whether the file has a descriptor just before they would open the series' other files.
TIFF_SERIES_FUNCTIONS = ("series_ome", "series_mmstack", "is_ndtiff")


def check_seek_to_end(name: str, caller: FrameType | None) -> None:
    """HDF5 opens a link's target by reopening the same file object, and first seeks to its end."""
    module = get_module_name(skip_wrappers(caller, "seek"))
    if module.startswith("h5py._hl.") and module != "h5py._hl.files":
        refuse_linked_file(HDF5_LINKS, name)


def is_hdf5_signature_read(buffer: object, length: int) -> bool:
    """Whether a read at offset 0 is the first of an open by h5py's driver for file objects."""
    return length == HDF5_SIGNATURE_BYTES and type(buffer).__module__.startswith("h5py.")


def check_hdf5_reopen(name: str, caller: FrameType | None) -> None:
    """The low-level API leaves no frame, so any second open but that of `h5py.File` counts as a link."""
    if get_module_name(skip_wrappers(caller, "readinto")) != "h5py._hl.files":
        refuse_linked_file(f"{HDF5_LINKS} (or repeat h5f.open)", name)


def check_descriptor_query(name: str, caller: FrameType | None) -> None:
    caller = skip_wrappers(caller, "fileno", "is_file")
    is_tifffile = get_module_name(caller).startswith("tifffile.")
    if caller and is_tifffile and caller.f_code.co_name.endswith(TIFF_SERIES_FUNCTIONS):
        refuse_linked_file("tifffile cannot read the other files of the multi-file series", name)


def skip_wrappers(frame: FrameType | None, *function_names: str) -> FrameType | None:
    while frame is not None and frame.f_code.co_name in function_names:
        frame = frame.f_back
    return frame


def get_module_name(frame: FrameType | None) -> str:
    return "" if frame is None else str(frame.f_globals.get("__name__", ""))


def refuse_linked_file(problem: str, name: str) -> NoReturn:
    error = UsageError(
        f"{problem} of {name} through a file object: open the file by its path under $PINCH_DATA "
        "(`pinch run`) or under `pinch mount`"
    )
    fail_run(error)
    raise error
