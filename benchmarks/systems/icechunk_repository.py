"""Builds an Icechunk repository of virtual references to the Zarr arrays that the origin serves."""

from collections.abc import Iterator
from pathlib import Path

import icechunk
import numpy as np
import zarr

from benchmarks.peer_handles import DATA_BUCKET_URL
from benchmarks.systems.origin import ORIGIN_URL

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


def build_repository(repository_directory: Path, version_directory: Path) -> None:
    icechunk.set_logs_filter("error")
    # Icechunk's HTTP store requires TLS, so the references address the origin as an S3 bucket.
    bucket = icechunk.s3_store(
        region="local", endpoint_url=ORIGIN_URL, allow_http=True, force_path_style=True
    )
    version_url = f"{DATA_BUCKET_URL}{version_directory.name}"
    config = icechunk.RepositoryConfig.default()
    config.set_virtual_chunk_container(icechunk.VirtualChunkContainer(DATA_BUCKET_URL, bucket))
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
        references = list(list_references(source, directory, f"{version_url}/{path}"))
        if rejected := session.store.set_virtual_refs(path, references):
            raise RuntimeError(f"Icechunk rejected {len(rejected)} of {len(references)} references of {path}")
    session.commit("Reference the Zarr arrays")
