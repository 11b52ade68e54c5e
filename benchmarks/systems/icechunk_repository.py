"""Builds an Icechunk repository of virtual references to the Zarr arrays that the origin serves."""

from collections.abc import Iterator
from pathlib import Path

import icechunk
import numpy as np
import zarr

ABSENT_CHUNK = 2**64 - 1
CHECKSUM_BYTES = 4


def list_references(array: zarr.Array, directory: Path, url: str) -> Iterator[icechunk.VirtualChunkSpec]:
    """Yield one reference per chunk. Those of a shard point at its inner chunks, which saves index reads."""
    for path in (directory / "c").rglob("*"):
        if not path.is_file():
            continue
        index = np.array(path.relative_to(directory / "c").parts, int)
        location = f"{url}/{path.relative_to(directory)}"
        if array.shards is None:
            yield icechunk.VirtualChunkSpec(index.tolist(), location, 0, path.stat().st_size)
            continue
        grid_shape = np.array(array.shards) // array.chunks
        word_count = 2 * grid_shape.prod()
        offset = path.stat().st_size - CHECKSUM_BYTES - 8 * word_count
        extents = np.fromfile(path, "<u8", word_count, offset=offset).reshape(*grid_shape, 2)
        for inner_index in np.argwhere(extents[..., 0] != ABSENT_CHUNK):
            chunk_index = (index * grid_shape + inner_index).tolist()
            yield icechunk.VirtualChunkSpec(chunk_index, location, *extents[tuple(inner_index)].tolist())


def build_repository(repository_directory: Path, version_directory: Path, version_url: str) -> None:
    icechunk.set_logs_filter("error")
    config = icechunk.RepositoryConfig.default()
    config.set_virtual_chunk_container(
        icechunk.VirtualChunkContainer(f"{version_url}/", icechunk.http_store())
    )
    repository = icechunk.Repository.create(
        icechunk.local_filesystem_storage(str(repository_directory)), config
    )
    session = repository.writable_session("main")
    for directory in sorted(version_directory.glob("*/*/*.zarr")):
        path = str(directory.relative_to(version_directory))
        source = zarr.open_array(directory, mode="r")
        zarr.create_array(
            session.store,
            name=path,
            shape=source.shape,
            dtype=source.dtype,
            chunks=source.chunks,
            compressors=source.compressors,
            attributes=source.attrs.asdict(),
        )
        session.store.set_virtual_refs(
            path, list(list_references(source, directory, f"{version_url}/{path}"))
        )
    session.commit("Reference the Zarr arrays")
