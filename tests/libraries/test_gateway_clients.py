"""Real clients read through {http} and {s3} what they read from the local copy."""

import json
import sys

import pytest

from tests.libraries.launching import create_analysis_command, run_command
from tests.support.gateways import OFFLINE_VARIABLES
from tests.support.trees import write_tree

# rclone 1.60 cannot start an S3 client with AWS_CA_BUNDLE, which plain HTTP does not need.
ENVIRONMENT_PREFIX = [
    "env",
    "--unset=AWS_CA_BUNDLE",
    *(f"{name}={value}" for name, value in OFFLINE_VARIABLES.items()),
]
RCLONE_REMOTES = {
    "http": "--http-url {http} :http:",
    "s3": '--s3-provider Other --s3-env-auth --s3-endpoint "$AWS_ENDPOINT_URL" :s3:$(basename {s3})',
}


@pytest.mark.parametrize(
    ("client", "url", "zarr_version"),
    [
        *((client, url, 3) for client in ("fsspec", "pynwb", "zarr", "xarray") for url in ("{http}", "{s3}")),
        ("zarr", "{http}", 2),
        ("zarr", "{s3}", 2),
        ("remfile", "{http}", 3),
        ("duckdb", "{s3}", 3),
        ("boto3", "{s3}", 3),
    ],
)
def test_library_reads_the_local_content(
    cluster, study, study_directory, tmp_path, client, url, zarr_version
):
    command = [*ENVIRONMENT_PREFIX, *create_analysis_command("gateway_clients", client, study_directory, url)]
    run_command(cluster, command, tmp_path, study, zarr_version=zarr_version)


@pytest.mark.parametrize("protocol", RCLONE_REMOTES)
def test_rclone_copies_the_local_tree(cluster, study, study_directory, tmp_path, protocol):
    script = f"rclone copy --create-empty-src-dirs {RCLONE_REMOTES[protocol]} copy && diff -r copy $0"
    run_command(cluster, [*ENVIRONMENT_PREFIX, "sh", "-c", script, study_directory], tmp_path, study)


@pytest.mark.parametrize("zarr_version", [2, 3])
@pytest.mark.parametrize(
    ("url", "name", "expected_status"),
    [("{http}", "50% at 12:00", 0), ("{http}", "trial#1", 69), ("{s3}", "trial#1 a?b%20c", 0)],
)
def test_zarr_lists_the_local_names_or_fails(cluster, tmp_path, zarr_version, url, name, expected_status):
    metadata = {"zarr_format": 2, "shape": [1], "chunks": [1], "dtype": "|u1", "order": "C", "fill_value": 0}
    files = {
        "group/.zgroup": b'{"zarr_format": 2}',
        f"group/{name}/.zarray": json.dumps(metadata | {"compressor": None, "filters": None}).encode(),
        f"group/{name}/0": b"\x07",
    }
    code = (
        "import sys, zarr; group = zarr.open_group(sys.argv[1], mode='r')\n"
        "print({name: int(array[0]) for name, array in group.arrays()})"
    )
    command = [*ENVIRONMENT_PREFIX, sys.executable, "-c", code, f"{url}/group"]
    label = cluster.publish_files(files).label
    result = run_command(cluster, command, tmp_path, label, (), zarr_version, expected_status)
    assert ("{s3}" in result.stderr) if expected_status else result.stdout == f"{ {name: 7} }\n"


@pytest.mark.parametrize(
    "script",
    [
        f"rclone copy {RCLONE_REMOTES['http']} copy",
        "wget --quiet --no-proxy --recursive --no-parent --no-host-directories --cut-dirs=2 "
        "--directory-prefix=copy --execute robots=off {http}/ && find copy -name index.html -delete",
    ],
    ids=["rclone", "wget"],
)
def test_client_that_decodes_links_copies_unusual_names(cluster, tmp_path, script):
    names = ["50%", "a?b", "trial#1", "probe:1", "12:00", "it's", "a&amp;b", "[1]", "http.log", "µV x"]
    source = write_tree(tmp_path / "source", {f"directory/{name}/{name}": name.encode() for name in names})
    command = [*ENVIRONMENT_PREFIX, "sh", "-c", f"{script} && diff -r copy $0", source]
    run_command(cluster, command, tmp_path, cluster.publish_directory(source).label)
