"""Lists the other files that an HDF5 file refers to, without opening them."""

import contextlib
import io
from typing import Any, NamedTuple

SIGNATURE = b"\x89HDF\r\n\x1a\n"
MIN_USER_BLOCK_BYTES = 512
TAR_SIGNATURE, TAR_SIGNATURE_OFFSET = b"ustar", 257
SYMLINK, EXTERNAL_LINK, VIRTUAL_SOURCE = "symlink", "external link", "virtual source"
EXTERNAL_STORAGE = "external storage"


class FileReference(NamedTuple):
    kind: str
    target: bytes  # The path as the file stores it.


def has_signature(file: io.BufferedIOBase, size: int) -> bool:
    """Search the first `size` bytes. A user block, whose size is a power of 2, may precede the signature."""
    offset = 0
    while offset < size:
        file.seek(offset)
        if file.read(len(SIGNATURE)) == SIGNATURE:
            file.seek(TAR_SIGNATURE_OFFSET)  # A tar file's headers are no user block.
            return offset == 0 or file.read(len(TAR_SIGNATURE)) != TAR_SIGNATURE
        offset = max(2 * offset, MIN_USER_BLOCK_BYTES)
    return False


def list_hdf5_references(file: io.BufferedIOBase) -> list[FileReference]:
    """A part of `file` that HDF5 cannot parse has no references, since no reader can follow them."""
    import h5py

    references: set[FileReference] = set()
    ignore_damage = contextlib.suppress(OSError, KeyError, RuntimeError, ValueError)

    def visit_link(name: bytes, info: Any) -> None:
        with ignore_damage:
            if info.type == h5py.h5l.TYPE_EXTERNAL:
                references.add(FileReference(EXTERNAL_LINK, root.id.links.get_val(name)[0]))
            elif info.type == h5py.h5l.TYPE_HARD and isinstance(
                item := h5py.h5o.open(root.id, name), h5py.h5d.DatasetID
            ):
                properties = item.get_create_plist()
                for index in range(properties.get_external_count()):
                    references.add(FileReference(EXTERNAL_STORAGE, properties.get_external(index)[0]))
                if properties.get_layout() == h5py.h5d.VIRTUAL:
                    for index in range(properties.get_virtual_count()):
                        references.add(FileReference(VIRTUAL_SOURCE, _get_source_path(properties, index)))

    with ignore_damage, h5py.File(file, "r") as root:
        root.id.links.visit(visit_link, info=True)
    return sorted(references - {FileReference(VIRTUAL_SOURCE, b".")})  # "." is the file itself.


def _get_source_path(properties: Any, index: int) -> bytes:
    """For a series of files, whose name has the number as %b, return the first."""
    try:
        name: bytes = properties.get_virtual_filename(index).encode(errors="surrogateescape")
    except UnicodeDecodeError as error:
        name = error.object
    return b"%".join(part.replace(b"%b", b"0") for part in name.split(b"%%"))
