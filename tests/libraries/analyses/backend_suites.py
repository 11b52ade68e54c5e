"""The read-only parts of the suites that zarr and fsspec provide for backends. pytest runs this file.

It has a process of its own, since opening a dataset attaches the process to a run.
"""

import asyncio
import os
import tempfile
from pathlib import Path

import fsspec
import pytest
from fsspec.tests import abstract
from zarr.core.buffer import cpu
from zarr.testing import store as zarr_suite

import pinch
from pinch.common.config import load_client_config
from pinch.tools.publisher.publish import publish_directory
from pinch.worker.client.zarr_store import PinchStore
from tests.support.cluster import create_dataset_name
from tests.support.trees import write_tree

SCENARIO_NAMES = [
    "bulk_operations_scenario_0",
    "glob_edge_cases_files",
    "dir_and_file_with_same_name_prefix",
    "10_files_with_hashed_names",
]


def publish_source(directory):
    return publish_directory(load_client_config(), Path(directory), create_dataset_name()).version.label


class RepublishingStore(PinchStore):
    """The suite writes what it reads. Here a write publishes a dataset, and every read is PinchStore's."""

    def __init__(self, dataset, read_only=True):
        super().__init__(dataset, "root")
        self.files = {}

    async def set(self, key, value):
        await self._set_many([(key, value)])

    async def _set_many(self, values):
        self.files |= {f"root/{key}": value.to_bytes() for key, value in values}
        with tempfile.TemporaryDirectory() as directory:
            source = write_tree(Path(directory), self.files)
            self.dataset = pinch.open(await asyncio.to_thread(publish_source, source))


class TestZarrStore(zarr_suite.StoreTests):
    store_cls = RepublishingStore
    buffer_cls = cpu.Buffer

    # These test writes.
    test_set = test_set_not_open = test_set_many = test_set_if_not_exists = test_set_sync = None
    test_delete = test_delete_dir = test_delete_nonexistent_key_does_not_raise = test_clear = None
    test_delete_sync = test_delete_sync_missing = test_with_read_only_store = None
    test_sync_async_set_get_parity = test_delete_sync_visible_to_async_get = None

    async def set(self, store, key, value):
        await store.set(key, value)

    @pytest.fixture
    def store_kwargs(self):
        return {"dataset": pinch.open()}

    def test_store_repr(self, store):
        assert repr(store) == f"pinch://{store.dataset.version}/root"

    def test_store_supports_writes(self, store):
        assert not store.supports_writes

    def test_store_supports_listing(self, store):
        assert store.supports_listing

    def test_store_read_only(self, store):
        assert store.read_only and store.with_read_only(True) == store
        with pytest.raises(ValueError):
            store.with_read_only(False)

    async def test_store_open_read_only(self, store):
        assert store._is_open and store.read_only

    async def test_read_only_store_raises(self):
        store = pinch.open().get_store()
        for write in (store.set("key", cpu.Buffer.from_bytes(b"value")), store.delete("key")):
            with pytest.raises(ValueError, match="read-only"):
                await write


class TestFileSystem(abstract.AbstractFixtures, abstract.AbstractGetTests):
    """The scenarios are written to a local directory and published."""

    @pytest.fixture(scope="class")
    @classmethod
    def fs_path(cls, tmp_path_factory, local_fs):
        directory = write_tree(tmp_path_factory.mktemp("scenarios"), {"src/file": b""})
        for name in SCENARIO_NAMES:
            getattr(cls(), f"_{name}")(local_fs, os.path.join, f"{directory}/{name}")
        return publish_source(directory)

    @pytest.fixture
    def fs(self):
        return fsspec.filesystem("pinch")

    @pytest.fixture
    def fs_bulk_operations_scenario_0(self, fs_path):
        return f"{fs_path}/bulk_operations_scenario_0/source"

    @pytest.fixture
    def fs_glob_edge_cases_files(self, fs_path):
        return f"{fs_path}/glob_edge_cases_files/source"

    @pytest.fixture
    def fs_dir_and_file_with_same_name_prefix(self, fs_path):
        return f"{fs_path}/dir_and_file_with_same_name_prefix/source"

    @pytest.fixture
    def fs_10_files_with_hashed_names(self, fs_path):
        return f"{fs_path}/10_files_with_hashed_names/source"

    def test_get_directory_recursive(self, fs, fs_path, local_fs, local_target, monkeypatch):
        for name in ("mkdir", "touch"):  # What the test creates with these is published already.
            monkeypatch.setattr(fs, name, lambda path: None)
        super().test_get_directory_recursive(fs, os.path.join, fs_path, local_fs, os.path.join, local_target)
