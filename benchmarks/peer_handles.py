"""The handle peers behind the interface of analyses/study_io.py. Runs inside the analysis's process.

Each class imports its library on use, so that a run pays for no other peer's import time or memory.
"""

import io
import json
from dataclasses import dataclass
from typing import Any


@dataclass
class HttpHandles:
    origin_url: str
    version: int
    cache_bytes: int
    options: dict[str, Any]

    def get_url(self, path: str) -> str:
        return f"{self.origin_url}/data/v{self.version}/{path}"

    def listdir(self, path: str) -> list[str]:
        from urllib.request import urlopen

        with urlopen(f"{self.origin_url}/names/v{self.version}/{path}/") as response:
            return sorted(entry["name"] for entry in json.load(response))

    def get_store(self, path: str):
        raise TypeError(f"{type(self).__name__} cannot open the Zarr store {path}")


class FsspecHandles(HttpHandles):
    def open(self, path: str):
        import fsspec

        options = dict(self.options)
        if options.get("cache_type") in ("blockcache", "background"):
            options["cache_options"] = {"maxblocks": self.cache_bytes // options["block_size"]}
        return fsspec.filesystem("http").open(self.get_url(path), **options)

    def get_store(self, path: str):
        from zarr.storage import FsspecStore

        return FsspecStore.from_url(self.get_url(path), read_only=True)


class RemfileHandles(HttpHandles):
    def open(self, path: str):
        import remfile

        limits = {"_max_cache_size": self.cache_bytes, "_max_chunk_size": self.cache_bytes // 4}
        return remfile.File(self.get_url(path), **limits, **self.options)


class ObstoreHandles(HttpHandles):
    def create_object_store(self, path: str):
        from obstore.store import HTTPStore

        return HTTPStore.from_url(self.get_url(path), client_options={"allow_http": True})

    def open(self, path: str):
        """Download the whole file: the Zarr analyses open only small index files this way."""
        return io.BytesIO(self.create_object_store("").get(path).bytes())

    def get_store(self, path: str):
        from zarr.storage import ObjectStore

        return ObjectStore(self.create_object_store(path), read_only=True)


class IcechunkHandles(ObstoreHandles):
    def get_store(self, path: str):
        import icechunk
        from zarr.storage import StorePath

        storage = icechunk.s3_storage(
            bucket="icechunk",
            prefix=f"v{self.version}",
            region="local",
            endpoint_url=self.origin_url,
            allow_http=True,
            force_path_style=True,
            access_key_id="dummy",
            secret_access_key="dummy",
        )
        config = icechunk.RepositoryConfig.default()
        if self.options.get("uses_cache"):
            config.caching = icechunk.CachingConfig(num_bytes_chunks=self.cache_bytes)
        if request_bytes := self.options.get("request_bytes"):
            concurrency = icechunk.StorageConcurrencySettings(ideal_concurrent_request_size=request_bytes)
            config.storage = icechunk.StorageSettings(concurrency=concurrency)
        repository = icechunk.Repository.open(storage, config, {self.get_url(""): None})
        return StorePath(repository.readonly_session("main").store, path)


HANDLE_CLASSES = {
    "fsspec": FsspecHandles,
    "remfile": RemfileHandles,
    "obstore": ObstoreHandles,
    "icechunk": IcechunkHandles,
}


def create_handles(argument: str) -> HttpHandles:
    fields = json.loads(argument)
    return HANDLE_CLASSES[fields.pop("peer")](**fields)
