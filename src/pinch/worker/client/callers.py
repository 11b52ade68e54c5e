"""Where a library treats a URL otherwise than a local path, the file system adapts to that caller.

Each case is compared with the real library in tests/libraries/test_urls.py.
"""

import dis
import functools
import os
import sys
import traceback
from collections.abc import Callable
from types import FrameType
from typing import ParamSpec, SupportsIndex, TypeVar

from pinch.common.errors import PinchError
from pinch.common.system.os_errors import is_from_signal_handler

# For a local path these follow symlinks, instead of using fsspec's LocalFileSystem, which does not.
SYMLINK_FOLLOWING_PACKAGES = ("pyarrow", "xarray")
MAX_NATIVE_FRAME_COUNT = 32
MAPPER_ERROR_TYPES = FileNotFoundError, IsADirectoryError, NotADirectoryError

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")


def get_module_name(frame: FrameType | None) -> str:
    return "" if frame is None else str(frame.f_globals.get("__name__"))


def get_package_name(frame: FrameType | None) -> str:
    return get_module_name(frame).partition(".")[0]


def follows_local_symlinks(caller: FrameType | None) -> bool:
    return get_package_name(caller) in SYMLINK_FOLLOWING_PACKAGES


def is_zarr_key_listing(caller: FrameType | None) -> bool:
    """For a local path, zarr 2 lists keys with `os.walk`, which omits a symlink to a directory."""
    return (
        get_module_name(caller) == "fsspec.mapping" and get_package_name(caller and caller.f_back) == "zarr"
    )


def is_zarr_copy() -> bool:
    """zarr 3 makes a file system asynchronous through its JSON. That copy stays in this process."""
    frames = traceback.walk_stack(sys._getframe())
    return any(get_module_name(frame).startswith("zarr.storage.") for frame, _ in frames)


def is_block_cache(caller: FrameType | None) -> bool:
    """fsspec's whole-file caches are in the same module, but override this method."""
    return caller is not None and caller.f_code.co_qualname == "CachingFileSystem._open"


def is_duckdb_glob(caller: FrameType | None) -> bool:
    """DuckDB is native code, so `caller` is absent, or is in a call whose expression does not name `glob`."""
    if "duckdb" not in sys.modules or not has_duckdb_native_frame():
        return False
    if caller is None:
        return True
    instructions = [item for item in dis.get_instructions(caller.f_code) if item.offset <= caller.f_lasti]
    start_line = instructions[-1].positions and instructions[-1].positions.lineno
    return not any(
        item.argval == "glob" and item.positions and (item.positions.lineno or 0) >= (start_line or 0)
        for item in instructions
    )


def has_duckdb_native_frame() -> bool:
    """An indirect call from Python, as through an executor, does not name `glob` either."""
    import ctypes

    libc = ctypes.CDLL(None)
    if not hasattr(libc, "backtrace"):  # musl.
        return False
    addresses = (ctypes.c_void_p * MAX_NATIVE_FRAME_COUNT)()
    symbol = (ctypes.c_char_p * 4)()  # Dl_info, which starts with the library's path.
    return any(
        libc.dladdr(ctypes.c_void_p(address), symbol) and b"duckdb" in os.path.basename(symbol[0] or b"")
        for address in addresses[: libc.backtrace(addresses, len(addresses))]
    )


def protect_handler_errors(method: Callable[Parameters, Result]) -> Callable[Parameters, Result]:
    """zarr 2's FSStore takes any OSError, such as a signal handler's TimeoutError, for an absent key.

    fsspec's mapper does so for MAPPER_ERROR_TYPES.
    """

    @functools.wraps(method)
    def call_method(*args: Parameters.args, **kwargs: Parameters.kwargs) -> Result:
        try:
            return method(*args, **kwargs)
        except OSError as error:
            if is_from_signal_handler(error) and any(
                (
                    get_module_name(frame) == "zarr.storage"
                    and frame.f_code.co_qualname in ("FSStore.__getitem__", "FSStore.listdir")
                )
                or (get_module_name(frame) == "fsspec.mapping" and isinstance(error, MAPPER_ERROR_TYPES))
                for frame, _ in traceback.walk_stack(sys._getframe())
            ):
                raise PinchError(
                    f"a signal handler raised {error!r} during a read, which the caller would take for an "
                    "absent key. The read can be repeated"
                ) from error
            raise

    return call_method


class ListedPath(str):
    """zarr 3 removes the directory from a listed path, then the store's path from the name, and then a slash.

    A store at a version's root has the path NAME, with which a member's name can start.
    """

    def __reduce__(self) -> tuple[type[str], tuple[str]]:
        return str, (str(self),)

    def replace(self, old: str, new: str, count: SupportsIndex = -1, /) -> str:
        name = super().replace(old, new, count)
        is_zarr = get_module_name(sys._getframe().f_back).startswith("zarr.storage.")
        return f"/{name}" if is_zarr and "/" not in name else name
