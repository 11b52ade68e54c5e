"""A library gets the same result from a URL as from the local path."""

import json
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
    import sys, dask.bag, fsspec, pandas, pinch, pyarrow.dataset, xarray, zarr

    root = sys.argv[1]
    filesystem, prefix = fsspec.url_to_fs(root)

    def list_trials(pattern):
        arguments = dict(engine="zarr", consolidated=False)
        return xarray.open_mfdataset(f"{root}/{pattern}/power.zarr", **arguments).trial.values.tolist()

    def open_table(path):
        options = dict(filesystem=filesystem) if "://" in root else {}
        return pyarrow.dataset.dataset(path, partitioning="hive", **options)

    for expression in sys.argv[2:]:
        try:
            print(eval(expression))
        except pinch.UsageError as error:
            print("refused" if "follow_symlinks" in str(error) else error)
"""
UNAMBIGUOUS_LISTINGS = [
    "open_table(f'{prefix}/pilot/day=2//').count_rows()",
    "list_trials('cohort/*-01')",
    "len(filesystem.glob(f'{prefix}/cohort/*'))",
    "len(filesystem.glob(f'{prefix}/*/*/1.parquet'))",
    "sorted(fsspec.get_mapper(f'{root}/./flat'))",
    "sorted(zarr.open_group(f'{root}/cohort/sub-01/power.zarr', mode='r'))",
    "sorted(zarr.open_group(root, mode='r')['group'])",
    "filesystem.exists(f'{prefix}/loop'), filesystem.lexists(f'{prefix}/loop')",
]
FILE_LINK_LISTING = "len(pandas.read_parquet(f'{root}/flat'))"
# On a local path, these enter a symlink to a directory.
FOLLOWING_LISTINGS = [
    "len(pandas.read_parquet(f'{root}/hive'))",
    "open_table(f'{prefix}//hive').count_rows()",
    "open_table(f'{prefix}/hive//').to_table().to_pydict()",
    "list_trials('cohort/s*')",
]
SKIPPING_LISTINGS = [
    "dask.bag.read_text(f'{root}/cohort/*/notes.txt').compute(scheduler='sync')",
    "len(filesystem.glob(f'{prefix}/cohort/*/notes.txt'))",
    "len(filesystem.glob(f'{prefix}/**/notes.txt'))",
    "len(filesystem.find(prefix))",
]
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
                assert TimeoutError in (type(error), type(error.__cause__))
            else:
                assert result == expected and remaining_count > 0 and query_count > 1, (result, query_count)
                break
"""


@pytest.fixture(scope="module")
def published_source(cluster, tmp_path_factory):
    """Return the local copy and the version's label."""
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
    return source, cluster.publish_directory(source, name).label


def run_listings(cluster, directory, root, expressions, **options):
    prefix = ["env", f"FSSPEC_PINCH={json.dumps(options)}"]
    command = [*prefix, sys.executable, write_script(directory, LISTINGS), root, *expressions]
    return run_command(cluster, command, directory).stdout.splitlines()


@pytest.mark.parametrize(
    "template, follows_symlinks",
    [("{}", True), ("{}", False), ("{}", None), ("{}/", True), ("{}/.", False), ("/{}", None)],
)
def test_listing_equals_that_of_the_local_path_or_is_refused(
    cluster, published_source, tmp_path, template, follows_symlinks
):
    source, label = published_source
    others = {
        True: [FILE_LINK_LISTING, *FOLLOWING_LISTINGS],
        False: SKIPPING_LISTINGS,
        None: [FILE_LINK_LISTING],
    }
    expressions = UNAMBIGUOUS_LISTINGS + others[follows_symlinks]
    expected = run_listings(cluster, tmp_path, source, expressions)
    assert expected[0] == "10" and "refused" not in expected
    if follows_symlinks is None:
        expressions += FOLLOWING_LISTINGS + SKIPPING_LISTINGS
        expected += ["refused"] * (len(expressions) - len(expected))
    url = f"pinch://{template.format(label)}"
    assert run_listings(cluster, tmp_path, url, expressions, follow_symlinks=follows_symlinks) == expected


def test_xarray_matches_hidden_names_in_any_url_without_pinch_too(cluster, published_source, tmp_path):
    """For a local path it calls `glob.glob`, and for a URL fsspec's `glob`."""
    source, label = published_source
    roots, expressions = (
        [source, f"local://{source}", f"pinch://{label}"],
        ["len(list_trials('cohort/*0[13]'))"],
    )
    assert [run_listings(cluster, tmp_path, root, expressions) for root in roots] == [["10"], ["20"], ["20"]]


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
def test_zarr_2_lists_the_keys_of_the_local_path_or_is_refused(cluster, tmp_path):
    source = write_tree(tmp_path / "source", {f"{name}/.zgroup": b'{"zarr_format": 2}' for name in "ab"})
    for path, target in {"a/file-link": "../b/.zgroup", "b/group-link": "../a"}.items():
        (source / path).symlink_to(target)
    code = """
        import sys, pinch, zarr
        for name in "ab":
            store, copy = zarr.open(f"{sys.argv[1]}/{name}", mode="r").store, {}
            try:
                print(zarr.copy_store(store, copy), sorted(copy.items()), sorted(store), len(store))
            except pinch.UsageError:
                print("refused")
    """
    roots = source, f"pinch://{cluster.publish_directory(source).label}"
    commands = ([sys.executable, write_script(tmp_path, code), root] for root in roots)
    expected, actual = (run_command(cluster, command, tmp_path, zarr_version=2) for command in commands)
    assert actual.stdout.splitlines() == [expected.stdout.splitlines()[0], "refused"]
    assert "file-link" in actual.stdout


def query_duckdb(cluster, tmp_path, paths, patterns, links=()):
    """Return the rows for the local path, for fsspec's own local file system, and for Pinch's URL."""
    source = write_tree(tmp_path / "source", {path: b"n\n%d\n" % index for index, path in enumerate(paths)})
    for path, target in links:
        (source / path).symlink_to(target)
    code = """
        import json, sys, duckdb, fsspec
        from fsspec.implementations.local import LocalFileSystem

        class DiskFileSystem(LocalFileSystem):
            protocol = "disk"

            @classmethod
            def _strip_protocol(cls, path):
                return super()._strip_protocol(path.removeprefix("disk://"))

        def read_rows(path):
            try:
                return [row[0] for row in duckdb.sql(f"select n from read_csv('{path}')").fetchall()]
            except duckdb.Error as error:
                return "refused" if "follow_symlinks" in str(error) else "error"

        for filesystem in (DiskFileSystem(), fsspec.filesystem("pinch")):
            duckdb.register_filesystem(filesystem)
        roots = sys.argv[1], f"disk://{sys.argv[1]}", f"pinch://{sys.argv[2]}"
        print(json.dumps([[read_rows(f"{root}/{pattern}") for pattern in sys.argv[3:]] for root in roots]))
    """
    command = [sys.executable, write_script(tmp_path, code), source, cluster.publish_directory(source).label]
    return json.loads(run_command(cluster, [*command, *patterns], tmp_path).stdout)


@pytest.mark.pinned
def test_duckdb_reads_the_files_of_the_local_path_or_is_refused(cluster, tmp_path):
    paths = ["flat/0.csv", "hive/day=1/0.csv", "pilot/day=2/0.csv"]
    links = [("flat/1.csv", "../pilot/day=2/0.csv"), ("hive/day=2", "../pilot/day=2")]
    patterns = [
        "flat/0.csv",
        "flat/*.csv",
        "pilot/**/*.csv",
        "hive/*1/*",
        "absent/*",
        "hive/*/*",
        "hive/**/*.csv",
    ]
    local_rows, _, rows = query_duckdb(cluster, tmp_path, paths, patterns, links)
    assert local_rows == [[0], [0, 2], [2], [1], "error", [1, 2], [1]]
    assert rows == [*local_rows[:-2], "refused", "refused"]


@pytest.mark.pinned
def test_duckdb_expands_a_pattern_as_with_any_fsspec_file_system(cluster, tmp_path):
    """It sorts the files of a URL by path, and those of a local path by depth."""
    paths = ["a/x.csv", "b.csv", "c.csv", "d/unit[2].csv", "run[1]/x.csv"]
    patterns = ["**/*.csv", *paths[3:], "**/**/x.csv", "*/../b.csv", "a", "a/**", "*/./x.csv"]
    local_rows, fsspec_rows, rows = query_duckdb(cluster, tmp_path, paths, patterns)
    assert rows == fsspec_rows
    assert rows[0] != local_rows[0] and sorted(rows[0]) == sorted(local_rows[0])
    # No other difference is silent: one of the two queries fails.
    assert all(pair[0] == pair[1] or "error" in pair for pair in zip(local_rows[1:], rows[1:], strict=True))
    assert rows[3] == [0, 4]  # No file is read twice.
