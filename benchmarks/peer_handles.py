"""The handle peers behind the interface of analyses/study_io.py. Runs inside the analysis's process.

Each class imports its library on use, so that a run pays for no other peer's import time or memory.
"""

import io
import json
from dataclasses import dataclass
from typing import Any

DATA_BUCKET_URL = "s3://data/"


@dataclass
class HttpHandles:
    origin_url: str
    version: int
    budget_bytes: int
    options: dict[str, Any]

    def get_url(self, path: str) -> str:
        return f"{self.origin_url}/data/v{self.version}/{path}"

    def listdir(self, path: str) -> list[str]:
        from urllib.request import urlopen

        with urlopen(f"{self.origin_url}/names/v{self.version}/{path}/") as response:
            return sorted(entry["name"] for entry in json.load(response))

    def create_store(self, path: str):
        """Return a Zarr store and the path of the array in it."""
        raise TypeError(f"{type(self).__name__} cannot open the Zarr store {path}")

    def get_store(self, path: str):
        from zarr.experimental.cache_store import CacheStore
        from zarr.storage import MemoryStore, StorePath

        store, array_path = self.create_store(path)
        if self.options.get("uses_cache"):
            store = CacheStore(store, cache_store=MemoryStore(), max_size=self.budget_bytes)
        return StorePath(store, array_path)


class FsspecHandles(HttpHandles):
    def open(self, path: str):
        import fsspec

        options = {key: self.options[key] for key in ("cache_type", "block_size") if key in self.options}
        if options.get("cache_type") in ("blockcache", "background"):
            # Closed files keep their blocks until a garbage collection, so larger caches run out of memory.
            options["cache_options"] = {"maxblocks": min(4, self.budget_bytes // 2 // options["block_size"])}
        return fsspec.filesystem("http").open(self.get_url(path), **options)

    def create_store(self, path: str):
        from zarr.storage import FsspecStore

        return FsspecStore.from_url(self.get_url(path), read_only=True), ""


class RemfileHandles(HttpHandles):
    def open(self, path: str):
        import remfile

        # The cache is in the analysis's heap. Half of the budget leaves room for remfile's copies.
        limits = {"_max_cache_size": self.budget_bytes // 2, "_max_chunk_size": self.budget_bytes // 8}
        return remfile.File(self.get_url(path), **limits, **self.options)


class ObstoreHandles(HttpHandles):
    def create_object_store(self, path: str):
        from obstore.store import HTTPStore

        return HTTPStore.from_url(self.get_url(path), client_options={"allow_http": True})

    def open(self, path: str):
        """Download the whole file: the Zarr analyses open only small index files this way."""
        return io.BytesIO(self.create_object_store("").get(path).bytes())

    def create_store(self, path: str):
        from zarr.storage import ObjectStore

        return ObjectStore(self.create_object_store(path), read_only=True), ""


class IcechunkHandles(ObstoreHandles):
    def create_store(self, path: str):
        import icechunk

        keys = {"access_key_id": "dummy", "secret_access_key": "dummy"}
        storage = icechunk.s3_storage(
            bucket="icechunk",
            prefix=f"v{self.version}",
            region="local",
            endpoint_url=self.origin_url,
            allow_http=True,
            force_path_style=True,
            **keys,
        )
        config = icechunk.RepositoryConfig.default()
        if request_bytes := self.options.get("request_bytes"):
            concurrency = icechunk.StorageConcurrencySettings(ideal_concurrent_request_size=request_bytes)
            config.storage = icechunk.StorageSettings(concurrency=concurrency)
        credentials = icechunk.containers_credentials({DATA_BUCKET_URL: icechunk.s3_credentials(**keys)})
        repository = icechunk.Repository.open(storage, config, credentials)
        return repository.readonly_session("main").store, path


HANDLE_CLASSES = {
    "fsspec": FsspecHandles,
    "remfile": RemfileHandles,
    "obstore": ObstoreHandles,
    "icechunk": IcechunkHandles,
}


def create_handles(argument: str) -> HttpHandles:
    fields = json.loads(argument)
    return HANDLE_CLASSES[fields.pop("peer")](**fields)
