"""Real clients read through {http} and {s3} what they read from the local copy."""

import pytest

from tests.libraries.launching import create_analysis_command, run_command
from tests.support.gateways import OFFLINE_VARIABLES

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
