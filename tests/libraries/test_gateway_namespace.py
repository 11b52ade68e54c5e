"""{s3}, {http}, URLs and handles name the local copy's files, in any locale and with any client settings."""

import json
import random
import subprocess
import sys

import pytest

from tests.libraries.launching import create_analysis_command, run_command
from tests.support.gateways import OFFLINE_VARIABLES, start_isolated_cluster
from tests.support.object_store import create_client_environment, run_minio
from tests.support.trees import write_tree

NAMES = ["a", "a.txt", "a-b", "10µm", "müller", "日本語", "LFP band", "c=a", "a+b"]
ZARR_FILES = {
    "groups/units.zarr/.zgroup": b'{"zarr_format": 2}',
    "groups/units.zarr/unit/.zarray": b'{"zarr_format": 2, "shape": [1], "chunks": [1], "dtype": "|u1", '
    b'"order": "C", "fill_value": 0, "compressor": null, "filters": null}',
    "groups/units.zarr/unit/0": b"\x07",
}
OTHER_STORE = "http://127.0.0.1:1"
DUMMY_VARIABLES = OFFLINE_VARIABLES | {
    "AWS_ENDPOINT_URL": OTHER_STORE,
    "AWS_ACCESS_KEY_ID": "dummy",
    "AWS_SECRET_ACCESS_KEY": "dummy",
}
S3FS_OPTIONS = {
    "anon": True,
    "profile": "absent",
    "token": "dummy",
    "version_aware": True,
    "client_kwargs": {"endpoint_url": OTHER_STORE, "aws_access_key_id": "dummy"},
}
AWS_CONFIG = f"""[default]
endpoint_url = {OTHER_STORE}
ignore_configured_endpoint_urls = true
use_dualstack_endpoint = true
s3 =
    addressing_style = virtual
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_isolated_cluster(tmp_path_factory.mktemp("cluster")) as isolated_cluster:
        yield isolated_cluster


def write_random_tree(directory, seed):
    generator, files = random.Random(seed), ZARR_FILES | {"10µm/empty": None, "10µm/müller": b"1"}

    def add_children(path, depth):
        for name in generator.sample(NAMES, generator.randrange(2 if path == "random" else 0, 4)):
            if depth and generator.random() < 0.5:
                files[f"{path}/{name}"] = None
                add_children(f"{path}/{name}", depth - 1)
            else:
                files[f"{path}/{name}"] = generator.randbytes(generator.choice((0, 10, 100_000)))

    add_children("random", 2)
    write_tree(directory, {path.encode(): content for path, content in files.items()})
    (directory / "link").symlink_to("random")
    return directory


def create_settings(kind, directory):
    """Return the variables."""
    if kind == "latin-1":
        subprocess.run(
            ["localedef", "-i", "POSIX", "-f", "ISO-8859-1", directory / "latin"], capture_output=True
        )
        assert (directory / "latin/LC_CTYPE").exists()
        return {"LOCPATH": directory, "LC_ALL": "", "LC_CTYPE": "latin", "PYTHONUTF8": "0"}
    if kind == "ascii":
        return {"LC_ALL": "C", "PYTHONUTF8": "0"}
    if kind == "variables":
        endpoint_names = (
            "FSSPEC_S3_ENDPOINT_URL",
            "FSSPEC_S3A_ENDPOINT_URL",
            "AWS_ENDPOINT",
            "AWS_PROXY_URL",
        )
        flag_names = ("AWS_SKIP_SIGNATURE", "AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "AWS_USE_FIPS_ENDPOINT")
        variables = dict.fromkeys((*endpoint_names, "http_proxy"), OTHER_STORE) | dict.fromkeys(
            flag_names, "true"
        )
        return variables | {
            "FSSPEC_S3": json.dumps(S3FS_OPTIONS),
            "FSSPEC_S3_KEY": "dummy",
            "AWS_PROFILE": "absent",
        }
    fsspec_config = json.dumps({"s3": S3FS_OPTIONS, "s3a": {"username": "dummy"}})
    write_tree(directory, {"fsspec/s3.json": fsspec_config.encode(), "aws": AWS_CONFIG.encode()})
    return {"FSSPEC_CONFIG_DIR": directory / "fsspec", "AWS_CONFIG_FILE": directory / "aws"}


@pytest.mark.parametrize(
    ("url", "kind"),
    [
        *((url, kind) for url in ("{s3}", "{http}", "{url}") for kind in ("latin-1", "ascii")),
        *(("{s3}", kind) for kind in ("variables", "files")),
        ("{http}", "variables"),
    ],
)
def test_interface_has_the_local_files(cluster, tmp_path, monkeypatch, url, kind):
    source = write_random_tree(tmp_path / "source", f"{url}/{kind}")
    label = cluster.publish_directory(source).label
    for name, value in (DUMMY_VARIABLES | create_settings(kind, tmp_path)).items():
        monkeypatch.setenv(name, str(value))
    run_command(cluster, create_analysis_command("gateway_namespace", source, url, kind), tmp_path, label)


def test_key_with_a_leading_slash_fails_the_run(cluster, tmp_path, monkeypatch):
    """s3fs reads such a key, but lists its directory without that slash, so a Zarr group has no members."""
    for name, value in DUMMY_VARIABLES.items():
        monkeypatch.setenv(name, value)
    code = "import sys, zarr; print(list(zarr.open_group(sys.argv[1], mode='r')))"
    command = [sys.executable, "-c", code, "{s3}//groups/units.zarr"]
    result = run_command(
        cluster, command, tmp_path, cluster.publish_files(ZARR_FILES).label, expected_status=69
    )
    assert "remove the second slash" in result.stderr


def test_s3fs_sees_an_empty_directory_as_in_any_object_store(cluster, tmp_path, monkeypatch):
    """Its `isdir` and its `walk` send one request, so a directory that exists has an entry without a name."""
    code = """if True:
        import sys, boto3, fsspec

        file_system, root = fsspec.url_to_fs(sys.argv[1], use_listings_cache=False)
        if sys.argv[2] == "create":
            file_system.mkdir(root)
            boto3.client("s3").put_object(Bucket=root, Key="empty/")
        path = f"{root}/empty"
        print(file_system.isdir(path), next(file_system.walk(path))[1:], len(file_system.find(path)))
    """
    label = cluster.publish_files({"empty": None, "file": b"1"}).label
    with run_minio(tmp_path) as (port, _):
        for name, value in create_client_environment(port).items():
            monkeypatch.setenv(name, value)
        expected = run_command(cluster, [sys.executable, "-c", code, "s3://copy", "create"], tmp_path).stdout
    actual = run_command(cluster, [sys.executable, "-c", code, "{s3}", "read"], tmp_path, label).stdout
    assert actual == expected == "True ([], ['']) 1\n"
