"""Publishing from URLs: MinIO's S3 and HTTP interfaces, and a web server without ranges or ETags."""

import hashlib
import json
import shutil
import uuid
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
import s3fs

from pinch.common.errors import UnavailableError, UsageError
from pinch.model.digest import CHUNK_BYTES
from pinch.tools.publisher import batches
from pinch.tools.publisher.options import PublishOptions
from pinch.tools.publisher.publish import publish_source
from pinch.tools.publisher.remote.source import RemoteSource
from tests.support.cluster import call_at_step, create_dataset_name, run_pinch
from tests.support.object_store import create_client_environment, run_minio, run_proxy, serve_in_thread
from tests.support.trees import create_random_bytes, write_tree

RECORDING = create_random_bytes(5 * CHUNK_BYTES + 7, 0)
FILES = {"sub-01/raw.bin": RECORDING, "sub-01/a b&c%20#é+.txt": b"notes", "empty": b"", "README": b"study"}


@pytest.fixture(scope="module")
def minio(tmp_path_factory):
    with run_minio(tmp_path_factory.mktemp("minio")) as server:
        yield server


def create_bucket(minio, files):
    minio[1].mkdir(bucket := uuid.uuid4().hex)
    for key, content in files.items():
        minio[1].call_s3("put_object", Bucket=bucket, Key=key, Body=content)
    return bucket


def run_import(cluster, port, *arguments, check=True, **variables):
    environment = cluster.environment | create_client_environment(port) | variables
    return run_pinch("publish", *arguments, environment=environment, check=check)


@pytest.fixture
def import_url(cluster, monkeypatch):
    """Imports in this process, with one chunk in each batch."""
    monkeypatch.setattr(batches, "BATCH_BYTES", CHUNK_BYTES)

    def publish_url(port, url, name, report_progress=lambda *_: None):
        for variable, value in create_client_environment(port).items():
            monkeypatch.setenv(variable, value)
        s3fs.S3FileSystem.clear_instance_cache()
        options = PublishOptions(process_count=1, report_progress=report_progress)
        return publish_source(cluster.config, RemoteSource(url, (), False, b"", 60), name, options)

    return publish_url


def test_import_equals_a_bucket_with_a_paged_listing(cluster, minio):
    files = FILES | {f"frames/{index:04}": b"%d" % index for index in range(1100)}
    skipped = {"private/names.csv": b"names", ".git/config": b"url", "marker/": b""}
    objects = {f"study/{path}": content for path, content in (files | skipped).items()}
    bucket, name = create_bucket(minio, objects | {"study-2/other": b"other"}), create_dataset_name()
    arguments = [f"s3://{bucket}/study", name, "--exclude", "private/", "--json"]
    run_import(cluster, minio[0], *arguments)
    assert cluster.read_files(name) == files
    assert "marker" in cluster.run_pinch("ls", name).stdout
    result = json.loads(run_import(cluster, minio[0], *arguments).stdout)
    assert not result["is_new"] and result["read_bytes"] == sum(map(len, files.values())) - len(RECORDING)
    run_import(cluster, minio[0], f"s3://{bucket}/study-2/other", name, "--base", name, "--into", "extra")
    assert cluster.read_files(name) == files | {"extra/other": b"other"}


def test_requests_do_not_grow_with_the_number_of_directories(cluster, minio):
    """As in Zarr 3, each object has directories of its own. Each scan lists all keys, and there are two."""
    files = {f"c/{index}/0/0": create_random_bytes(3000, index) for index in range(1100)}
    bucket, name = create_bucket(minio, {f"a.zarr/{key}": files[key] for key in files}), create_dataset_name()
    requests = []
    with run_proxy(minio[0], bool, requests.append) as port:
        run_import(cluster, port, f"s3://{bucket}/a.zarr/", name)
    assert cluster.read_files(name) == files
    requests = [request.lower() for request in requests if request.startswith((b"GET ", b"HEAD "))]
    listings = [request for request in requests if b"list-type=2" in request]
    assert len(listings) == 2 * 2 and not any(b"delimiter" in request for request in listings)
    reads = [request for request in requests if request.startswith(b"get ") and b"if-match" in request]
    marker_checks = [request for request in requests if b"/.pinch-export.partial " in request]
    assert len(marker_checks) == 2  # One for each scan and each directory above the URL.
    run_checks = [
        request for request in requests if b"/.pinch-results" in request or b"/.pinch-lock" in request
    ]
    assert len(run_checks) == 2  # A run's record and its lock, for each directory above the URL.
    other_count = len(listings) + len(marker_checks) + len(run_checks)
    assert (len(reads), len(requests)) == (len(files), other_count + len(files))


def test_keys_are_imported_whatever_their_order_in_the_listing(cluster, minio, tmp_path):
    """S3 lists `a.txt` between `a` and `a/b`."""
    files = dict.fromkeys(
        ["a/b", "a.txt", "a-1/b/c", "a0", "a b/c", "a/b.c/d", "a/b0", "b?versionId=1"], b"1"
    )
    url, name = f"s3://{create_bucket(minio, files)}", create_dataset_name()
    run_import(cluster, minio[0], url, name, "--exclude=b.c")
    assert cluster.read_files(name) == {path: b"1" for path in files if path != "a/b.c/d"}
    (tmp_path / "list").write_text("a.txt\na/b\n")
    run_import(cluster, minio[0], url, name, "--files-from", tmp_path / "list", "--allow-removal")
    assert cluster.read_files(name) == {"a.txt": b"1", "a/b": b"1"}


@pytest.mark.parametrize("protocol", ["tar", "zip"])
def test_archive_in_a_bucket_is_imported(cluster, minio, tmp_path, protocol):
    data = Path(
        shutil.make_archive(tmp_path / "a", protocol, write_tree(tmp_path / "study", FILES))
    ).read_bytes()
    bucket = create_bucket(minio, {"archive": data})
    for url in (f"s3://{bucket}/archive", minio[1].url(f"{bucket}/archive")):
        name = create_dataset_name()
        run_import(
            cluster, minio[0], f"{protocol}://::{url}", name, "--sha256", hashlib.sha256(data).hexdigest()
        )
        assert cluster.read_files(name) == FILES


def test_closed_connections_are_retried(cluster, minio):
    bucket, name = create_bucket(minio, FILES), create_dataset_name()
    sizes, interruption_offsets = [], [9_000_000, 5_000_000, 1_000_000, 1500]

    def is_forwarded(data):
        sizes.append(len(data))
        return not (
            interruption_offsets and sum(sizes) > interruption_offsets[-1] and interruption_offsets.pop()
        )

    with run_proxy(minio[0], is_forwarded) as port:
        run_import(cluster, port, f"s3://{bucket}", name)
    assert not interruption_offsets
    assert cluster.read_files(name) == FILES


def test_interrupted_import_resumes_within_an_object(cluster, minio, import_url):
    url, name = f"s3://{create_bucket(minio, {'raw.bin': RECORDING})}", create_dataset_name()

    def interrupt_import(step, done_bytes, total_bytes):
        if done_bytes == 3 * CHUNK_BYTES:
            raise UnavailableError("interrupted")

    with pytest.raises(UnavailableError, match="interrupted"):
        import_url(minio[0], url, name, interrupt_import)
    assert import_url(minio[0], url, name).read_bytes == len(RECORDING) - 3 * CHUNK_BYTES
    assert cluster.read_files(name) == {"raw.bin": RECORDING}


@pytest.mark.parametrize("content", [RECORDING[::-1], b"short"], ids=["same size", "truncated"])
@pytest.mark.parametrize("offset", [0, CHUNK_BYTES, len(RECORDING)])
def test_object_that_changes_meanwhile_is_an_error(cluster, minio, import_url, content, offset):
    bucket, name = create_bucket(minio, {"raw.bin": RECORDING}), create_dataset_name()
    replace_object = call_at_step(
        ("uploading", offset), lambda: minio[1].pipe_file(f"{bucket}/raw.bin", content)
    )
    with pytest.raises(UsageError, match=r"raw\.bin: it changed during the publish"):
        import_url(minio[0], f"s3://{bucket}", name, lambda *progress: replace_object(progress[:2]))
    assert import_url(minio[0], f"s3://{bucket}", name).version.number == 1
    assert cluster.read_files(name) == {"raw.bin": content}


def test_signed_url_is_imported_and_never_printed(cluster, minio):
    bucket, name = create_bucket(minio, {"raw.bin": RECORDING}), create_dataset_name()
    url = minio[1].url(f"{bucket}/raw.bin")
    run_import(cluster, minio[0], url, name)
    assert cluster.read_files(name) == {"raw.bin": RECORDING}
    result = run_import(cluster, minio[0], url.replace("raw.bin", "other.bin"), name, check=False)
    assert result.returncode == 2 and "403" in result.stderr and "Signature" not in result.stderr


def test_web_directory_without_ranges_is_imported(cluster, tmp_path):
    write_tree(tmp_path / "study", FILES)
    name, handler = create_dataset_name(), partial(SimpleHTTPRequestHandler, directory=tmp_path)
    (list_path := tmp_path / "list").write_text("\n".join(FILES))
    with serve_in_thread(ThreadingHTTPServer(("127.0.0.1", 0), handler)) as port:
        for url in (f"http://127.0.0.1:{port}/study/", f"http://127.0.0.1:{port}/study"):
            result = run_import(cluster, port, url, name, check=False)
            assert result.returncode == 2 and "--files-from" in result.stderr, result.stderr
        run_import(cluster, port, url, name, "--files-from", list_path)
    assert cluster.read_files(name) == FILES
    result = run_import(
        cluster, port, f"http://127.0.0.1:{port}/study", name, "--timeout", "0.1", check=False
    )
    assert result.returncode == 69 and "cannot read http://" in result.stderr


def test_invalid_sources_are_refused(cluster, minio):
    pointer = b"version https://git-lfs.github.com/spec/v1\noid sha256:%064d\nsize 9\n" % 7
    bucket, name = create_bucket(minio, {"lfs/raw.bin": pointer}), create_dataset_name()
    for url, variables, message in [
        (f"s3://{bucket}/absent", {}, "absent"),
        (f"s3://{bucket}/lfs", {}, "Git LFS pointer"),
        (f"s3://{bucket}/lfs", {"AWS_SECRET_ACCESS_KEY": "incorrect"}, "PermissionError"),
        ("unknown://bucket", {}, "Protocol not known"),
    ]:
        result = run_import(cluster, minio[0], url, name, check=False, **variables)
        assert result.returncode == 2 and message in result.stderr, result.stderr
