"""Refuses to publish an HDF5 file that refers to one of Pinch's own paths (journal/references.md).

Such a path is valid for one version or run, and HDF5 returns fill values for a source that it does not find.
"""

import functools
import io
import os
import re
from collections.abc import Callable, Iterable

from pinch.common.system.linux import contains_bytes
from pinch.model.digest import CHUNK_BYTES
from pinch.tools.publisher.chunked_reader import ChunkedReader
from pinch.tools.publisher.hdf5_references import (
    EXTERNAL_LINK,
    EXTERNAL_STORAGE,
    SYMLINK,
    VIRTUAL_SOURCE,
    FileReference,
    has_signature,
    list_hdf5_references,
)
from pinch.tools.publisher.source import (
    Piece,
    PieceReader,
    PublishSource,
    SourceFile,
    create_piece,
    create_source_error,
)

MARKER = b"pinch"  # Each match of OWN_PATH_PATTERN has it.
CACHED_CHUNK_COUNT = 8
# A default mount path of this or an earlier release, a placeholder's symlink, or a default results directory.
OWN_PATH_PATTERN = re.compile(
    rb"(?s)(?:\A|/)(?:pinch-(?:mounts-)?\d+/(?P<name>[^/]+)-v\d+-(?P<digest>[0-9a-f]{12})"
    rb"(?:/mount/data|(?:-[0-9a-f]{8})?(?:-namespace/\w+/data)?)"
    rb"|pinch(?:/links|-links-\d+)/[0-9a-f]{16}"
    rb"|pinch(?:/results/|-results-)\d{8}-\d{6}-[0-9a-f]{6})(?:/|\Z)(?P<path>.*)"
)
REMEDIES = {
    SYMLINK: "Write a copy instead of the symlink",
    EXTERNAL_LINK: "Copy the data into the file (in pynwb, with `write(..., link_data=False)`)",
    VIRTUAL_SOURCE: "Copy the data into the file",
    EXTERNAL_STORAGE: "Copy the data into the file",
}


def describe_broken_reference(reference: FileReference, problem: str) -> str:
    subject = "it is a symlink to" if reference.kind == SYMLINK else f"it has the HDF5 {reference.kind}"
    return (
        f"{subject} {os.fsdecode(reference.target)!r}, {problem}. {REMEDIES[reference.kind]}, or store the "
        "target with it, and refer to that by a path that is relative to the referring file's directory"
    )


def may_name_own_path(piece: Piece, data: bytes) -> bool:
    """Filter the chunks that an upload reads anyway, so that HDF5 parses hardly any file of a publish."""
    if piece.chunk_index == 0 and not has_signature(io.BytesIO(data), len(data)):
        return False
    # If MARKER spans two chunks, one of them has at least 3 of its bytes.
    return (
        data.endswith((MARKER[:3], MARKER[:4]))
        or data.startswith((MARKER[-3:], MARKER[-4:]))
        or contains_bytes(data, MARKER)
    )


def check_own_paths(
    source: PublishSource,
    files: Iterable[SourceFile],
    dataset_name: str,
    get_version_path: Callable[[bytes], bytes],
    has_file: Callable[[bytes], bool],
) -> None:
    """Raise SourceError for such a reference in `files`, unless HDF5 finds the same file beside that one.

    `has_file` tells whether the new version has a path, which is relative to the source.
    """
    for file in files:
        reader = io.BufferedReader(_SourceFileReader(source.read_pieces, file))
        if not has_signature(reader, min(file.size, CHUNK_BYTES)):
            continue
        for reference in list_hdf5_references(reader):
            if not (match := OWN_PATH_PATTERN.search(os.path.normpath(reference.target))):
                continue
            sibling = os.path.join(os.path.dirname(file.path), os.path.basename(reference.target))
            if match["name"]:
                is_same = (match["name"], match["path"]) == (dataset_name.encode(), get_version_path(sibling))
            else:
                is_same = os.path.join(source.root, sibling).endswith(b"/" + match["path"])
            is_searched = os.path.isabs(reference.target) and reference.kind != EXTERNAL_STORAGE
            if not (is_searched and is_same and sibling != file.path and has_file(sibling)):
                problem = "a path that Pinch provides only for one version or run"
                raise create_source_error(
                    source.root, file.path, describe_broken_reference(reference, problem)
                )


class _SourceFileReader(ChunkedReader):
    def __init__(self, read_pieces: PieceReader, file: SourceFile) -> None:
        super().__init__(file.size)
        self._read_chunk = functools.lru_cache(CACHED_CHUNK_COUNT)(
            lambda index: next(iter(read_pieces([create_piece(file, index)])))[0]
        )

    def get_chunk(self, index: int) -> bytes:
        return self._read_chunk(index)
