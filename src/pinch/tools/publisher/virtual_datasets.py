"""Refuses to save an HDF5 virtual dataset whose source is under a default mount path.

That path names one version and one user, and HDF5 returns fill values for a source that it does not find.
"""

import contextlib
import os
import re
import stat
from collections.abc import Callable, Iterable, Iterator

from pinch.tools.publisher.bookkeeping import OutputError, load_output_state
from pinch.tools.publisher.exclusions import iterate_ancestors
from pinch.tools.publisher.local_source import LocalSource
from pinch.tools.publisher.source import create_source_error

SIGNATURE = b"\x89HDF\r\n\x1a\n"
SIGNATURE_OFFSETS = (0, 512, 1024, 2048, 4096)  # A user block may precede it.
READ_BYTES, MAX_MAPPING_BYTES = 4 << 20, 16 << 10
# Mappings are in a collection of the global heap. Its header has a signature, a version and its size.
HEAP_PATTERN = re.compile(rb"GCOL\x01\0\0\0(?P<size>(?s:.{8}))")
# A mapping has the source's file name, its dataset name or (from HDF5 2.0) the index of a mapping with that
# name, and then the type and the version of a selection.
MAPPING_PATTERN = re.compile(
    rb"/pinch-(?:mounts-)?\d+/(?P<name>[^/\0]+)-v\d+-[0-9a-f]{12}"
    rb"(?:/mount/data|(?:-[0-9a-f]{8})?(?:-namespace/\w+/data)?)"  # Or an earlier release's path.
    rb"/(?P<path>[^\0]+)\0(?:[^\0]+\0|(?s:.{4})\0{4})[\0-\3]\0\0\0[\1-\3]\0\0\0"
)


def has_signature(local_path: bytes) -> bool:
    with open(local_path, "rb") as file:
        header = file.read(SIGNATURE_OFFSETS[-1] + len(SIGNATURE))
    return any(header.startswith(SIGNATURE, offset) for offset in SIGNATURE_OFFSETS)


def iterate_mounted_sources(local_path: bytes) -> Iterator[tuple[str, bytes]]:
    """Yield the dataset name and the path in the mount of each such source of an HDF5 file."""
    with open(local_path, "rb") as file:
        data, heaps = b"", list[range]()  # The ranges of file offsets.
        while block := file.read(READ_BYTES):
            data = data[-MAX_MAPPING_BYTES:] + block
            offset = file.tell() - len(data)
            heaps = [heap for heap in heaps if heap.start < offset < heap.stop]
            for match in HEAP_PATTERN.finditer(data):
                start = offset + match.start()
                heaps.append(range(start, start + int.from_bytes(match["size"], "little")))
            matches = (
                match
                for heap in heaps
                for match in MAPPING_PATTERN.finditer(
                    data, max(heap.start - offset, 0), min(heap.stop - offset, len(data))
                )
            )
            for match in matches:
                yield os.fsdecode(match["name"]), os.path.normpath(match["path"].lstrip(b"/"))


def check_virtual_datasets(
    root: bytes,
    paths: Iterable[bytes],
    root_in_mount: bytes | None,
    run_dataset_name: str,
    dataset_name: str,
    prefix: bytes,
    is_kept: Callable[[bytes], bool] = lambda path: True,
) -> None:
    """Raise SourceError if a virtual dataset would miss a source in the saved version of `dataset_name`.

    HDF5 also looks for a source's base name beside the virtual dataset's file, so such a source is found.
    `paths` are the regular files to add, relative to `root`. That directory was at `root_in_mount` under the
    run's {data}, if it was there at all, and goes to `prefix`. `is_kept` rejects the deleted paths.
    """
    path = b""
    try:
        hdf5_paths = set()
        for path in paths:
            if has_signature(os.path.join(root, path)):
                hdf5_paths.add(path)
        for path in sorted(hdf5_paths):
            for name, mounted_path in iterate_mounted_sources(os.path.join(root, path)):
                sibling = os.path.join(os.path.dirname(path), os.path.basename(mounted_path))
                is_sibling = (
                    root_in_mount is not None
                    and name == run_dataset_name
                    and mounted_path == os.path.normpath(os.path.join(root_in_mount, sibling))
                )
                is_inherited = name == dataset_name and mounted_path == os.path.join(prefix, sibling)
                if not ((is_inherited and is_kept(mounted_path)) or (is_sibling and sibling in hdf5_paths)):
                    problem = (
                        f"its virtual dataset has an absolute path to {os.fsdecode(mounted_path)} in a mount "
                        f"of {name}. That path changes with the version, and HDF5 then returns fill values. "
                        "Create the file again, with source paths that are relative to its directory or "
                        "under a --mount-path that its readers use too, or pass --exclude"
                    )
                    raise create_source_error(root, path, problem)
    except OSError as error:
        raise create_source_error(root, path, str(error.strerror)) from None


def check_published_output(source: LocalSource, base_name: str, prefix: bytes) -> None:
    """Apply `check_virtual_datasets` if `source` is an output directory, or is in one.

    `base_name` is the dataset whose files the new version inherits, or empty.
    """
    for path in iterate_ancestors(os.path.realpath(source.root)):
        with contextlib.suppress(OutputError):  # The scan reports it.
            if state := load_output_state(path):
                paths = (file.path for file in source.scan_files() if stat.S_ISREG(file.mode))
                root_in_mount = os.path.relpath(os.path.realpath(source.root), path)
                run_name = state.version.partition("@")[0]
                check_virtual_datasets(source.root, paths, root_in_mount, run_name, base_name, prefix)
                return
