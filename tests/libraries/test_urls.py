"""A library gets the same result from a URL as from the local path."""

import os
import sys

import numpy as np
import pandas as pd
import pytest
import xarray

from tests.libraries.launching import run_command
from tests.support.cluster import create_dataset_name
from tests.support.runs import write_script
from tests.support.trees import write_tree

LINKS = {
    "flat/1.parquet": "../pilot/day=2/0.parquet",
    "hive/day=2": "../pilot/day=2",
    "cohort/sub-02": "../pilot/sub-02",
    "loop": "loop",
}
LISTINGS = """
    import sys, dask.bag, fsspec, pandas, pyarrow.dataset, xarray, zarr

    root = sys.argv[1]
    filesystem, prefix = fsspec.url_to_fs(root)
    cohort = f"{root}/cohort/*/power.zarr"
    for result in (
        len(pandas.read_parquet(f"{root}/flat")),
        len(pandas.read_parquet(f"{root}/hive")),
        pyarrow.dataset.dataset(f"{prefix}//hive", filesystem=filesystem).count_rows(),
        xarray.open_mfdataset(cohort, engine="zarr", consolidated=False).sizes["trial"],
        xarray.open_mfdataset(cohort.replace("*", "*/."), engine="zarr", consolidated=False).sizes["trial"],
        *(
            xarray.open_mfdataset(f"{root}/{pattern}/power.zarr", engine="zarr").trial.values.tolist()
            for pattern in ("cohort/.*", "cohort/?*", "cohort/**", "**/sub-01")
        ),
        pyarrow.dataset.dataset(f"{prefix}/hive//", filesystem=filesystem, partitioning="hive").schema.names,
        dask.bag.read_text(f"{root}/cohort/*/notes.txt").compute(scheduler="sync"),
        len(filesystem.glob(f"{prefix}/cohort/*/notes.txt")),
        len(filesystem.find(prefix)),
        sorted(fsspec.get_mapper(f"{root}/./flat")),
        sorted(zarr.open_group(f"{root}/cohort/sub-01/power.zarr", mode="r")),
        sorted(zarr.open_group(root, mode="r")["group"]),
        (filesystem.exists(f"{prefix}/loop"), filesystem.lexists(f"{prefix}/loop")),
    ):
        print(result)
"""
# The handler raises in the first query of the manifest, then in the second, and so on.
INTERRUPTED_CALLS = """
    import itertools, signal, sys, fsspec, pinch, zarr

    name = sys.argv[1]
    filesystem, manifest = fsspec.filesystem("pinch"), pinch.open(name).reader.manifest
    find_file = manifest.find_file

    def raise_timeout(*_):
        raise TimeoutError

    def find_file_with_signal(path):
        global remaining_count
        if (remaining_count := remaining_count - 1) == 0:
            signal.raise_signal(signal.SIGUSR1)
        return find_file(path)

    def read_group():
        group = zarr.open(f"pinch://{name}/group", mode="r")
        return dict(group.attrs), [(item[:].tolist(), item.nchunks_initialized) for _, item in group.arrays()]

    signal.signal(signal.SIGUSR1, raise_timeout)
    manifest.find_file = find_file_with_signal
    for function in (
        lambda: filesystem.glob(f"{name}/*/*/0"),
        lambda: filesystem.find(name, withdirs=True),
        lambda: list(filesystem.walk(name)),
        lambda: filesystem.isdir(f"{name}/group"),
        lambda: filesystem.du(name),
        lambda: filesystem.cat(name, recursive=True, on_error="omit"),
        lambda: filesystem.cat([f"{name}/group/.zattrs"], on_error="omit", end=3),
        lambda: filesystem.cat_ranges([f"{name}/group/.zattrs"], 0, 3),
        read_group,
    ):
        remaining_count = 0
        expected = function()
        for query_count in itertools.count(1):
            remaining_count = query_count
            try:
                result = function()
            except (TimeoutError, pinch.PinchError) as error:
                assert type(error) is TimeoutError or (
                    function is read_group and type(error.__cause__) is TimeoutError
                )
            else:
                assert result == expected and remaining_count > 0 and query_count > 1, (result, query_count)
                break
"""


@pytest.fixture(scope="module")
def published_source(cluster, tmp_path_factory):
    """Return the dataset's name, and what LISTINGS prints for its local copy."""
    source, name = tmp_path_factory.mktemp("source"), create_dataset_name()
    variables = {key: ("time", np.arange(5.0)) for key in (name, f"{name}_filtered", "speed")}
    xarray.Dataset(variables).to_zarr(source, group="group", consolidated=False)
    for index, path in enumerate(["flat/0.parquet", "hive/day=1/0.parquet", "pilot/day=2/0.parquet"]):
        (source / path).parent.mkdir(parents=True)
        pd.DataFrame({"trial": np.arange(10) + 10 * index}).to_parquet(source / path)
    for index, path in enumerate(["cohort/sub-01", "pilot/sub-02", "cohort/.sub-03"]):
        power = xarray.Dataset({"power": ("trial", np.ones(10))}, {"trial": np.arange(10) + 10 * index})
        power.to_zarr(source / path / "power.zarr", consolidated=False)
        (source / path / "notes.txt").write_text(path)
    for path, target in LINKS.items():
        (source / path).symlink_to(target)
    cluster.publish_directory(source, name)
    directory = tmp_path_factory.mktemp("local")
    command = [sys.executable, write_script(directory, LISTINGS), source]
    return name, run_command(cluster, command, directory).stdout


@pytest.mark.parametrize("template", ["{}", "{}/", "{}/.", "/{}"])
def test_listings_equal_those_of_the_local_path(cluster, published_source, tmp_path, template):
    name, expected = published_source
    command = [sys.executable, write_script(tmp_path, LISTINGS), f"pinch://{template.format(name)}"]
    assert expected.startswith("20\n" * 5) and f"{name}_filtered" in expected
    assert run_command(cluster, command, tmp_path).stdout == expected


def test_dataset_resolves_paths_as_os_does(cluster, tmp_path):
    source = write_tree(tmp_path / "source", {"file": b"data", "directory/nested/file": b""})
    os.utime(source / "file", ns=(0, 1_700_000_000_123_456_836))
    for path, target in {"link": "directory/nested", "file-link": "file", "loop": "loop"}.items():
        (source / path).symlink_to(target)
    code = """
        import itertools, os, sys, pinch

        def describe_path(module, path, follow_symlinks):
            try:
                status = module.stat(path, follow_symlinks=follow_symlinks)
            except OSError as error:
                return error.errno
            return status.st_mode, status.st_mtime

        dataset = pinch.open(sys.argv[1])
        names = ["file", "directory", "link", "file-link", "loop", "absent", ".", "..", ""]
        paths = ["/".join(parts) for count in (1, 2, 3) for parts in itertools.product(names, repeat=count)]
        for path in paths:
            if path[:1] not in ("", "/") and "source" in os.path.realpath(path).split("/"):
                assert dataset.exists(path) == os.path.exists(path), path
                for follows in (True, False):
                    assert describe_path(dataset, path, follows) == describe_path(os, path, follows), path
        assert not dataset.exists("../file")
    """
    label = cluster.publish_directory(source).label
    run_command(cluster, [sys.executable, write_script(tmp_path, code), label], source)


@pytest.mark.pinned
def test_error_of_a_signal_handler_is_never_an_absent_path(cluster, tmp_path):
    code = "import zarr; group = zarr.open('source/group'); group.attrs['a'] = 1; group['values'] = [1, 2]"
    run_command(cluster, [sys.executable, "-c", code], tmp_path, zarr_version=2)
    label = cluster.publish_directory(tmp_path / "source").label
    command = [sys.executable, write_script(tmp_path, INTERRUPTED_CALLS), label]
    run_command(cluster, command, tmp_path, zarr_version=2)


@pytest.mark.pinned
def test_duckdb_gets_the_files_of_the_local_path(cluster, tmp_path):
    source = tmp_path / "source"
    for index, path in enumerate(["flat/0.parquet", "hive/day=1/0.parquet", "pilot/day=2/0.parquet"]):
        (source / path).parent.mkdir(parents=True)
        pd.DataFrame({"trial": [1 << index]}).to_parquet(source / path)
    for path in ("flat/1.parquet", "hive/day=2"):
        (source / path).symlink_to(LINKS[path])
    code = """
        import concurrent.futures, sys, duckdb, fsspec

        root = sys.argv[1]
        filesystem, prefix = fsspec.url_to_fs(root)
        duckdb.register_filesystem(fsspec.filesystem("pinch"))
        for pattern in "flat flat/ flat/** hive hive/*/* hive/*/./* hive/** hive/**/*.parquet */**".split():
            query = f"select sum(trial) from read_parquet('{root}/{pattern}', hive_partitioning = false)"
            print(pattern, duckdb.sql(query).fetchall())
        for pattern in "* */* ** hive/*/**/*.parquet hive/**/day=2/* **/[!0].parq?et absent/*".split():
            paths = duckdb.sql(f"from glob('{root}/{pattern}')").fetchall()
            print(pattern, sorted(path.removeprefix(root) for path, in paths))
        with concurrent.futures.ThreadPoolExecutor() as pool:
            print(len(pool.submit(filesystem.glob, f"{prefix}/*").result()))
    """
    roots = source, f"pinch://{cluster.publish_directory(source).label}"
    script = write_script(tmp_path, code)
    expected, actual = (run_command(cluster, [sys.executable, script, root], tmp_path) for root in roots)
    assert actual.stdout == expected.stdout and expected.stdout.startswith("flat [(")


@pytest.mark.pinned
def test_zarr_2_lists_the_keys_of_the_local_path(cluster, tmp_path):
    source = write_tree(tmp_path / "source", {"a/.zgroup": b'{"zarr_format": 2}', "b/0": b"chunk"})
    for path, target in {"a/group-link": "../b", "a/file-link": "../b/0"}.items():
        (source / path).symlink_to(target)
    code = """
        import sys, zarr
        store, copy = zarr.open(f"{sys.argv[1]}/a", mode="r").store, {}
        print(zarr.copy_store(store, copy), sorted(copy.items()), sorted(store), len(store))
    """
    roots = source, f"pinch://{cluster.publish_directory(source).label}"
    commands = ([sys.executable, write_script(tmp_path, code), root] for root in roots)
    expected, actual = (run_command(cluster, command, tmp_path, zarr_version=2) for command in commands)
    assert actual.stdout == expected.stdout and "file-link" in expected.stdout


def query_duckdb(cluster, tmp_path, paths, patterns):
    """Return the output for the local path and for the URL. Each file has one row."""
    source = write_tree(tmp_path / "source", {path: b"n\n%d\n" % index for index, path in enumerate(paths)})
    code = """
        import sys, duckdb, fsspec

        duckdb.register_filesystem(fsspec.filesystem("pinch"))
        for pattern in sys.argv[2:]:
            try:
                print(duckdb.sql(f"from read_csv('{sys.argv[1]}/{pattern}')").fetchall())
            except (duckdb.Error, ValueError):
                print("error")
    """
    roots = source, f"pinch://{cluster.publish_directory(source).label}"
    commands = ([sys.executable, write_script(tmp_path, code), root, *patterns] for root in roots)
    return [run_command(cluster, command, tmp_path).stdout for command in commands]


@pytest.mark.pinned
def test_duckdb_reads_a_path_with_brackets_and_no_file_twice(cluster, tmp_path):
    paths = ["a/unit[2].csv", "run[1]/x.csv", "top.csv"]
    expected, actual = query_duckdb(cluster, tmp_path, paths, [*paths[:2], "**/**/x.csv", "*/../top.csv"])
    assert actual == expected == "[(0,)]\n[(1,)]\nerror\n[(2,)]\n"


@pytest.mark.pinned
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="DuckDB sorts the paths that fsspec returns")
def test_duckdb_reads_files_in_the_local_order(cluster, tmp_path):
    expected, actual = query_duckdb(cluster, tmp_path, ["a/x.csv", "b.csv", "c.csv"], ["**/*.csv"])
    assert actual == expected
