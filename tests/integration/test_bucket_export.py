"""`pinch export` and `pinch verify` with an s3:// URL, against MinIO."""

import json
import os
import shutil
import uuid

import pytest
from fsspec.asyn import sync

from pinch.model.digest import CHUNK_BYTES, create_chunk_reference
from tests.support.cluster import create_dataset_name
from tests.support.object_store import create_client_environment, run_minio, run_proxy
from tests.support.saves import run_shell
from tests.support.trees import create_random_bytes, write_tree

RECORDING = create_random_bytes(9 * CHUNK_BYTES + 7, 0)
SMALL_FILES = {"sub-01/a b&c%20#é+?versionId=1": b"notes", "empty": b"", "sub-01.txt": b"x" * 5000}
FILES = SMALL_FILES | {"sub-01/raw.bin": RECORDING}
MARKER = ".pinch-export.partial"


@pytest.fixture(scope="module")
def minio(tmp_path_factory):
    with run_minio(tmp_path_factory.mktemp("minio")) as server:
        yield server


class Prefix:
    """Its bucket also has an object whose key starts with the same text."""

    def __init__(self, cluster, port, client):
        self.cluster, self.port, self.client, self.bucket = cluster, port, client, uuid.uuid4().hex
        self.working_directory = None
        self.url = f"s3://{self.bucket}/archive"
        client.mkdir(self.bucket)
        self.call_s3("put_object", Key="archive-2/other", Body=b"other")

    def call_s3(self, method, **parameters):
        return self.client.call_s3(method, Bucket=self.bucket, **parameters)

    def write_objects(self, objects):
        for path, data in objects.items():
            self.call_s3("put_object", Key=f"archive/{path}", Body=data)

    def read_objects(self):
        keys = [item["Key"] for item in self.call_s3("list_objects_v2")["Contents"]]
        keys.remove("archive-2/other")
        return {key.removeprefix("archive/"): self._read_object(key) for key in keys}

    def _read_object(self, key):
        body = self.call_s3("get_object", Key=key)["Body"]
        return sync(self.client.loop, body.read)

    def run_pinch(self, command, location, *options, status=0, port=None, **variables):
        environment = self.cluster.environment | create_client_environment(port or self.port) | variables
        arguments = (self.url, location) if command == "publish" else (location, self.url)
        result = self.cluster.run_pinch(
            command, *arguments, *options, environment=environment, check=False, cwd=self.working_directory
        )
        assert result.returncode == status, result.stderr
        return result


@pytest.fixture
def prefix(cluster, minio):
    yield (result := Prefix(cluster, *minio))
    for item in result.call_s3("list_objects_v2")["Contents"]:
        result.call_s3("delete_object", Key=item["Key"])


def test_export_is_the_version_and_can_be_imported(cluster, prefix, tmp_path):
    source = write_tree(tmp_path, FILES)
    (source / "unused/inner").mkdir(parents=True)
    (source / "link").symlink_to("sub-01.txt")
    (source / "alias").symlink_to("sub-01")
    label = cluster.publish_directory(source).label
    files = FILES | {"link": FILES["sub-01.txt"]}
    files |= {path.replace("sub-01/", "alias/"): data for path, data in FILES.items()}
    prefix.run_pinch("export", label)
    assert prefix.read_objects() == files | {"unused/inner/": b""}
    prefix.run_pinch("verify", label)
    result = json.loads(prefix.run_pinch("export", label, "--json").stdout)
    assert (result["existing_file_count"], result["downloaded_bytes"]) == (len(files), 0)
    prefix.run_pinch("publish", name := create_dataset_name())
    assert cluster.read_files(name) == files
    prefix.run_pinch("verify", name)


def test_export_and_verify_use_several_processes(cluster, prefix):
    files = {f"c/{index}": create_random_bytes(3000, index) for index in range(600)} | FILES
    label = cluster.publish_files(files).label
    prefix.run_pinch("export", label, "--processes", 2)
    prefix.run_pinch("verify", label, "--processes", 2, "--skip-replicas")
    assert prefix.read_objects() == files


def test_differences_are_reported_refused_and_removed(cluster, prefix):
    label = cluster.publish_files(FILES | {"missing": b"1"}).label
    changes = {"sub-01/raw.bin": RECORDING[:-1] + b"\0", "empty": b"1", "extra/": b"", "sub-01/extra": b"1"}
    kept_objects = {"sub-01/": b"", "private/notes": b"mine", ".git/config": b"url"}
    prefix.write_objects(objects := FILES | changes | kept_objects)
    result = prefix.run_pinch("verify", label, "--exclude", "./private", status=1)
    assert [line.split() for line in result.stdout.splitlines()] == [
        ["modified", "empty"],
        ["extra", "extra/"],
        ["missing", "missing"],
        ["extra", "sub-01/extra"],
        ["modified", "sub-01/raw.bin"],
    ]
    assert "no copy of .git" in result.stderr
    options = ["--exclude", "./private", "--exclude", ".git"]
    assert "4 existing path(s)" in prefix.run_pinch("export", label, *options, status=1).stderr
    assert "git repository" in prefix.run_pinch("export", label, "--delete", status=1).stderr
    prefix.run_pinch("export", label, "--delete", "--exclude", "./privte", status=2)
    assert prefix.read_objects() == objects
    result = json.loads(prefix.run_pinch("export", label, *options, "--delete", "--json").stdout)
    assert (result["replaced_count"], result["removed_count"]) == (2, 2)
    assert prefix.read_objects() == FILES | {"missing": b"1"} | kept_objects
    prefix.run_pinch("verify", label, *options)


def test_part_of_a_version_is_exported(cluster, prefix):
    label = cluster.publish_files({"a/b/c": b"1", "a/d": b"2", "e": b"3"}).label
    prefix.run_pinch("export", f"{label}/a", "--exclude", "./d")
    prefix.run_pinch("verify", f"{label}/a", "--exclude", "a/d")
    prefix.run_pinch("export", f"{label}/e", "--delete")
    assert prefix.read_objects() == {"b/c": b"1", "e": b"3"}


def test_url_is_not_taken_for_an_existing_directory(cluster, prefix, tmp_path):
    label, local_path = cluster.publish_files({"a": b"1"}).label, f"s3:/{prefix.bucket}/archive/a"
    prefix.working_directory = write_tree(tmp_path, {local_path: b"1"})
    prefix.run_pinch("verify", label, "--skip-replicas", status=1)
    prefix.run_pinch("export", label)
    assert prefix.read_objects() == {"a": b"1"}


@pytest.mark.parametrize(
    ("url", "problem"),
    [("s3://{}/archive?versionId=1", "versionId"), ("s3://{}//archive", "slash"), ("s3://", "no bucket")],
)
def test_ambiguous_url_is_refused_before_any_change(cluster, prefix, url, problem):
    label = cluster.publish_files({"file": b"new"}).label
    prefix.write_objects({"file": b"old"})
    valid_url, prefix.url = prefix.url, url.format(prefix.bucket)
    result = prefix.run_pinch("export", label, "--delete", status=2)
    assert problem in result.stderr
    assert prefix.read_objects() == {"file": b"old"}
    prefix.url = valid_url
    prefix.run_pinch("export", label, "--delete")
    assert prefix.read_objects() == {"file": b"new"}


@pytest.mark.parametrize("command", ["export", "verify"])
@pytest.mark.parametrize("suffix", ["", "/"])
def test_prefix_that_is_an_object_is_refused_before_any_change(cluster, prefix, command, suffix):
    label = cluster.publish_files({"file": b"new"}).label
    prefix.write_objects({"file": b"old"})
    prefix.call_s3("put_object", Key="archive", Body=b"object")
    prefix.url += suffix
    assert "it is an object, not a prefix" in prefix.run_pinch(command, label, status=2).stderr
    prefix.call_s3("delete_object", Key="archive")
    assert prefix.read_objects() == {"file": b"old"}


@pytest.mark.parametrize("marker_key", [MARKER, f"archive/{MARKER}", f"archive/sub-01/{MARKER}"])
def test_part_of_an_unfinished_export_is_not_imported(cluster, prefix, marker_key):
    prefix.write_objects({"sub-01/signal.zarr/0": b"chunk"})
    prefix.call_s3("put_object", Key=marker_key, Body=b"unfinished")
    prefix.url += "/sub-01/signal.zarr"
    name = create_dataset_name()
    assert "has not finished" in prefix.run_pinch("publish", name, status=2).stderr
    prefix.call_s3("delete_object", Key=marker_key)
    prefix.run_pinch("publish", name)
    assert cluster.read_files(name) == {"0": b"chunk"}


def test_invalid_key_is_refused_before_any_change(cluster, prefix):
    label = cluster.publish_files({"a": b"1", os.fsdecode(b"b\xff"): b"2"}).label
    assert "UTF-8" in prefix.run_pinch("export", label, status=1).stderr
    assert prefix.read_objects() == {}
    prefix.run_pinch("export", label, "--exclude", "b*")


def test_failed_export_is_marked_and_resumed(cluster, prefix):
    version = cluster.publish_files(FILES)
    digest = create_chunk_reference(RECORDING[8 * CHUNK_BYTES : 9 * CHUNK_BYTES]).digest
    for (path,) in cluster.find_chunk_files(version.dataset_id, digest).values():
        path.unlink()
    assert "chunk 8 of" in prefix.run_pinch("export", version.label, status=69).stderr
    objects = prefix.read_objects()
    assert MARKER in objects and "sub-01/raw.bin" not in objects
    assert not prefix.call_s3("list_multipart_uploads", Prefix="archive/sub-01/raw.bin").get("Uploads")
    assert "has not finished" in prefix.run_pinch("publish", create_dataset_name(), status=2).stderr
    cluster.publish_files(FILES, version.dataset_name)
    prefix.run_pinch("export", version.label)
    assert prefix.read_objects() == FILES


def test_concurrent_writer_fails_the_export(cluster, prefix):
    label = cluster.publish_files(SMALL_FILES).label

    def write_other_object(request):
        if request.startswith(b"PUT ") and b"/empty " in request:
            prefix.write_objects({"other": b"1"})

    with run_proxy(prefix.port, bool, write_other_object) as port:
        assert "another writer" in prefix.run_pinch("export", label, port=port, status=1).stderr
    assert MARKER in prefix.read_objects()


@pytest.mark.parametrize("command", ["export", "verify"])
def test_invalid_key_pair_is_reported_at_once(cluster, prefix, command):
    label = cluster.publish_files(SMALL_FILES).label
    result = prefix.run_pinch(command, label, "--timeout", 1e6, status=2, AWS_SECRET_ACCESS_KEY="invalid")
    assert f"cannot access {prefix.url}" in result.stderr


def test_keys_are_utf8_in_any_locale(cluster, prefix, tmp_path):
    locale = {"LC_ALL": "C", "PYTHONUTF8": "0", "PYTHONCOERCECLOCALE": "0"}
    label = cluster.publish_files(files := {"10µm/深度.txt": b"1", "müller": b"2"}).label
    prefix.url += "/größe"
    prefix.run_pinch("export", label, **locale)
    assert prefix.read_objects() == {f"größe/{path}": data for path, data in files.items()}
    prefix.run_pinch("verify", label, **locale)
    prefix.run_pinch("publish", name := create_dataset_name(), **locale)
    assert cluster.read_files(name) == files
    for protocol in ("tar", "zip"):
        path = shutil.make_archive(tmp_path / "é", protocol, write_tree(tmp_path / "tree/ö", files).parent)
        prefix.url = f"{protocol}://ö::{path}"
        prefix.run_pinch("publish", name := create_dataset_name(), **locale)
        assert cluster.read_files(name) == files


def test_directory_that_loses_its_last_object_gets_a_marker(cluster, prefix, tmp_path):
    (write_tree(tmp_path, {"kept": b"1"}) / "emptied/inner").mkdir(parents=True)
    label = cluster.publish_directory(tmp_path).label
    prefix.write_objects({"emptied/inner/old": b"1", "emptied/inner/deeper/": b""})
    prefix.run_pinch("export", label, "--delete")
    assert prefix.read_objects() == {"kept": b"1", "emptied/inner/": b""}
    prefix.run_pinch("verify", label)


def test_lost_response_to_the_completion_of_an_upload_is_no_failure(cluster, prefix):
    label, lost_responses = cluster.publish_files({"raw.bin": RECORDING}).label, []

    def is_forwarded(data):
        if is_lost := b"CompleteMultipartUploadResult" in data and not lost_responses:
            lost_responses.append(data)
        return not is_lost

    with run_proxy(prefix.port, is_forwarded) as port:
        prefix.run_pinch("export", label, port=port)
    assert lost_responses and prefix.read_objects() == {"raw.bin": RECORDING}


def test_listed_object_that_is_named_like_a_directory_is_refused(cluster, prefix, tmp_path):
    (tmp_path / "list").write_text("recording\nrecording/events.txt\n")
    prefix.write_objects(files := {"recording/events.txt": b"1"})
    prefix.run_pinch("publish", name := create_dataset_name(), "--files-from", tmp_path / "list")
    assert cluster.read_files(name) == files
    prefix.write_objects({"recording": b"2"})
    result = prefix.run_pinch("publish", name, "--files-from", tmp_path / "list", status=2)
    prefix.call_s3("delete_object", Key="archive/recording")
    assert "recording: it is both a file and a directory" in result.stderr


@pytest.mark.parametrize("command", ["export", "publish"])
def test_old_s3fs_is_refused_with_the_remedy(cluster, prefix, tmp_path, command):
    write_tree(tmp_path, {"s3fs-0.4.2.dist-info/METADATA": b"Name: s3fs\nVersion: 0.4.2\n"})
    name = cluster.publish_files(SMALL_FILES).dataset_name
    result = prefix.run_pinch(command, name, status=2, PYTHONPATH=str(tmp_path))
    assert "s3fs 0.4.2 is too old: run `pip install --upgrade 'pinchfs[s3]'`" in result.stderr


@pytest.mark.parametrize("protocol", ["s3", "gztar", "zip"])
def test_results_of_a_failed_or_killed_run_are_not_imported(cluster, prefix, tmp_path, protocol):
    version, source = cluster.publish_files({"a": b"1"}), tmp_path / "source"
    for name, exit_status in {"succeeded": 0, "failed": 3}.items():
        run_shell(cluster, version, tmp_path / name, f"put 1 d/a; exit {exit_status}", in_results=True)
        shutil.copytree(tmp_path / name, source / name)
    write_tree(source, {"killed/d/a": b"1", ".pinch-lock-killed": b"", ".pinch-lock-removed": b""})
    if protocol == "s3":
        paths = filter(os.path.isfile, source.rglob("*"))
        prefix.write_objects({path.relative_to(source): path.read_bytes() for path in paths})
        template = prefix.url + "/{}"
    else:
        template = f"{protocol[-3:]}://{{}}::{shutil.make_archive(tmp_path / 'a', protocol, source)}"
    name = create_dataset_name()
    for path, options, message in [
        ("", ["--exclude=killed"], "has failed with status 3"),
        ("failed/d", [], "has failed with status 3"),
        ("", ["--exclude=failed"], "was killed"),
        ("killed", [], "was killed"),
    ]:
        prefix.url = template.format(path)
        assert message in prefix.run_pinch("publish", name, *options, status=2).stderr
    prefix.url = template.format("")
    prefix.run_pinch("publish", name, "--exclude=failed", "--exclude=killed")
    assert cluster.read_files(name) == {"succeeded/d/a": b"1\n"}
