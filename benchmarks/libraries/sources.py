"""The interfaces through which a library can be given a file or a Zarr store."""

import os
from dataclasses import dataclass
from typing import Any

import fsspec

import pinch


@dataclass
class PathSource:
    root: str

    def get_url(self, path: str) -> str:
        return f"{self.root}/{path}"

    get_file = get_store = get_url


@dataclass
class HandleSource:
    reference: str

    def get_file(self, path: str) -> Any:
        return pinch.open(self.reference).open(path)

    def get_store(self, path: str) -> Any:
        return pinch.open(self.reference).get_store(path)


@dataclass
class UrlSource:
    reference: str

    def get_url(self, path: str) -> str:
        return f"pinch://{self.reference}/{path}"

    get_store = get_url

    def get_file(self, path: str) -> Any:
        return fsspec.open(self.get_url(path)).open()


@dataclass
class RemfileSource:
    url: str

    def get_file(self, path: str) -> Any:
        import remfile

        return remfile.File(f"{self.url}/{path}")


def create_source(interface: str, local_directory: str, reference: str) -> Any:
    if interface in ("local", "mount"):
        return PathSource(local_directory if interface == "local" else os.environ["PINCH_DATA"])
    return {"handle": HandleSource, "url": UrlSource, "remfile": RemfileSource}[interface](reference)
