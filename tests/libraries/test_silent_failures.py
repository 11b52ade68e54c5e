"""Libraries turn read errors into fill values, None or shorter listings. The run fails all the same.

faults/test_run_faults.py covers np.fromfile and mmap.
"""

import json
import shutil
from concurrent.futures import ThreadPoolExecutor

import h5py
import pytest

from pinch.model.manifest import create_entry_key, decode_page
from tests.libraries.launching import create_analysis_command, run_command
from tests.support.cluster import Cluster
from tests.support.trees import write_tree
from tests.support.wire import Run

ALL_INTERFACES = ["mount", "handle", "url"]
LOST_ENTRY = "listed.zarr/signal/.zarray"


def damage_chunk(cluster, chunk, offset):
    """Flip a bit in every copy. Each file ends with the chunk's data."""
    for copy in list((cluster.directory / "data").rglob(f"*{chunk.digest.hex()[2:]}")):
        content = bytearray(copy.read_bytes())
        content[offset % chunk.size - chunk.size] ^= 1
        copy.chmod(0o600)
        copy.write_bytes(content)
    return chunk.digest


def damage_block(cluster, run, path, offset):
    """Corrupt one block on both replicas, and return its chunk's digest."""
    chunk = run.manifest.get_chunk(run.manifest.find_file(path.encode()), 0)
    return damage_chunk(cluster, chunk, offset)


def damage_manifest_page(cluster, run, path):
    """Corrupt the page that has the entry of `path`, and return its digest."""
    for chunk in run.manifest.iterate_pages():
        page = decode_page(run.read_chunk(chunk))
        if page.entries and create_entry_key(path.encode()) in page.keys:
            return damage_chunk(cluster, chunk, 0)


@pytest.fixture(scope="module")
def damaged_study(tmp_path_factory, study_directory):
    """A cluster, a version's label, and the digest of what is lost for each path."""
    source = shutil.copytree(study_directory, tmp_path_factory.mktemp("source") / "study")
    group = (source / "format2.zarr/.zgroup").read_bytes()
    files = {
        "annotated.zarr/.zgroup": group,
        "annotated.zarr/.zattrs": json.dumps({"notes": list(range(2000))}).encode(),
        "listed.zarr/.zgroup": group,
        LOST_ENTRY: (source / "format2.zarr/chunked/.zarray").read_bytes(),
    }
    # The lost entry's page has no entry of the study: these are before and after it.
    for directory in ("listed-/padding", "listed_/padding"):
        write_tree(source / directory, {f"{index:0200}": b"" for index in range(400)})
    write_tree(source, files)
    with h5py.File(source / "session-1.nwb") as file:
        units_offset = h5py.h5o.get_info(file["units"].id).addr
    offsets = {
        "format2.zarr/chunked/3.1": 0,
        "format3.zarr/sharded/c/0/0": -1,  # The shard's index.
        "power.zarr/power/c/4/0": 0,
        "annotated.zarr/.zattrs": 0,
        "signal.h5": 500_000,
        "session-1.nwb": units_offset,
        "pages.tif": 170_000,
    }
    with Cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        label = cluster.publish_directory(source).label
        with Run(cluster.config, label) as run:
            digests = {path: damage_block(cluster, run, path, offset) for path, offset in offsets.items()}
            digests[LOST_ENTRY] = damage_manifest_page(cluster, run, LOST_ENTRY)
        yield cluster, label, digests
    shutil.rmtree(cluster.directory)
    shutil.rmtree(source)


@pytest.mark.parametrize(
    "reader, zarr_version, lost_path, interfaces",
    [
        ("read_zarr_chunks", 2, "format2.zarr/chunked/3.1", ALL_INTERFACES),
        ("read_zarr_chunks", 3, "format2.zarr/chunked/3.1", ALL_INTERFACES),
        ("read_zarr_shards", 3, "format3.zarr/sharded/c/0/0", ALL_INTERFACES),
        ("reduce_with_xarray", 3, "power.zarr/power/c/4/0", ["mount", "url"]),
        ("read_zarr_attributes", 2, "annotated.zarr/.zattrs", ALL_INTERFACES),
        ("list_zarr_arrays", 2, LOST_ENTRY, ALL_INTERFACES),
        ("list_zarr_arrays", 3, LOST_ENTRY, ALL_INTERFACES),
        ("read_hdf5_dataset", 3, "signal.h5", ["mount", "handle"]),
        ("read_units", 3, "session-1.nwb", ["mount", "handle"]),
        ("count_tiff_pages", 3, "pages.tif", ["mount", "handle"]),
        ("search_with_fsspec", 3, LOST_ENTRY, ["mount", "url"]),
        ("check_existence", 3, LOST_ENTRY, ["mount"]),
        ("glob_directory", 3, LOST_ENTRY, ["mount"]),
    ],
    ids=lambda value: "+".join(value) if isinstance(value, list) else str(value),
)
def test_lost_data_fails_the_run_and_is_named(
    damaged_study, tmp_path, reader, zarr_version, lost_path, interfaces
):
    """The mount is under `pinch run`. Handles and URLs are in a script without a launcher."""
    cluster, label, digests = damaged_study
    # A metadata replica answers that it may still get the page, so only the timeout ends that wait.
    stall_timeout = 5 if lost_path == LOST_ENTRY else 300
    options = ["--stall-timeout", stall_timeout]

    def run_reader(interface):
        command = create_analysis_command("swallow_failure", "", label, reader, interface, stall_timeout)
        reference = label if interface == "mount" else None
        return run_command(cluster, command, tmp_path, reference, options, zarr_version, expected_status=69)

    with ThreadPoolExecutor() as pool:  # Each waits for seconds of retries.
        for result in pool.map(run_reader, interfaces):
            assert digests[lost_path].hex() in result.stderr
