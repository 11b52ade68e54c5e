"""Imports from archives that are damaged, or whose names need decoding."""

import bz2
import calendar
import gzip
import hashlib
import io
import lzma
import os
import random
import shutil
import socket
import subprocess
import tarfile
import zipfile
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

import pytest

from pinch.common.errors import UsageError
from pinch.model.digest import CHUNK_BYTES
from pinch.tools.publisher.options import PublishOptions
from pinch.tools.publisher.publish import publish_source
from pinch.tools.publisher.remote.source import RemoteSource
from tests.integration.test_export_versions import assert_refused
from tests.integration.test_import_sources import DATA, import_url
from tests.support.cluster import create_dataset_name
from tests.support.object_store import serve_in_thread
from tests.support.saves import run_shell
from tests.support.trees import create_random_bytes, create_random_files, write_tree

FILES = create_random_files(4, 100_000, 0)


def flip_bit(data, offset):
    return data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1 :]


def compute_sha256(path):
    return hashlib.sha256(path.read_bytes()).hexdigest()


def create_tar(tmp_path, compression):
    with tarfile.open(fileobj=(buffer := io.BytesIO()), mode=f"w:{compression}") as archive:
        archive.add(write_tree(tmp_path / "study", FILES), "study")
    return buffer.getvalue()


@pytest.mark.parametrize(
    "damage_archive",
    [
        lambda data, offset: flip_bit(data, offset + 5),
        lambda data, offset: data[:offset] + bytes(4096) + data[offset + 4096 :],
        lambda data, offset: data[:offset],
        lambda data, offset: data[: offset + 100],
        lambda data, offset: data[: offset - 5000] + bytes(20 << 20),
        lambda data, offset: data[: offset - 5000].ljust(len(data), b"\0"),
    ],
    ids=["flipped_bit", "zeroed_sector", "cut_at_header", "cut_in_header", "preallocated", "zero_tail"],
)
def test_tar_that_ends_early_is_refused(cluster, tmp_path, damage_archive):
    data, path = create_tar(tmp_path, ""), tmp_path / "a.tar"
    with tarfile.open(fileobj=io.BytesIO(data)) as archive:
        path.write_bytes(damage_archive(data, archive.getmembers()[3].offset))
    with pytest.raises(UsageError, match="damaged or incomplete"):
        import_url(cluster, f"tar://study::{path}")


def test_tar_with_zeros_from_its_last_member_is_refused(cluster, tmp_path):
    data, path = create_tar(tmp_path, ""), tmp_path / "a.tar"
    with tarfile.open(fileobj=io.BytesIO(data)) as archive:
        path.write_bytes(data[: archive.getmembers()[-1].offset_data + 5000].ljust(len(data), b"\0"))
    with pytest.raises(UsageError, match="damaged or incomplete"):
        import_url(cluster, f"tar://study::{path}")


@pytest.mark.parametrize("received_member_bytes", [5000, 19_990])
@pytest.mark.parametrize("member_index", [-1, -2])
def test_interrupted_download_into_a_sparse_file_is_refused(
    cluster, tmp_path, member_index, received_member_bytes
):
    files = create_random_files(4, 20_000, 0)
    source, path = write_tree(tmp_path / "study", files), tmp_path / "a.tar"
    with tarfile.open(path, "w") as archive:
        archive.add(source, "study")
    with tarfile.open(path) as archive:
        members, size = archive.getmembers(), path.stat().st_size
    os.truncate(path, members[member_index].offset_data + received_member_bytes)
    os.truncate(path, size)
    with pytest.raises(UsageError, match="damaged or incomplete"):
        import_url(cluster, f"tar://study::{path}")


@pytest.mark.parametrize("last_bytes", [b"1", b"\0"])
def test_intact_tar_that_was_copied_with_holes_is_imported(cluster, tmp_path, last_bytes):
    """If its data ends in zeros too, only --sha256 tells it from an interrupted download."""
    source, path = (
        write_tree(tmp_path / "study", files := {"a": b"1" * 9000 + last_bytes}),
        tmp_path / "a.tar",
    )
    subprocess.run(["tar", "-cf", path, "-C", source.parent, "study"], check=True)
    data = path.read_bytes()
    os.truncate(path, len(data.rstrip(b"\0")))
    os.truncate(path, len(data))
    sha256 = compute_sha256(path) if last_bytes == b"\0" else ""
    assert import_url(cluster, f"tar://study::{path}", sha256=sha256) == files


@pytest.mark.parametrize("member_index", [-1, -2])
def test_short_tail_of_zeros_is_imported_as_tar_extracts_it_and_sha256_detects_it(
    cluster, tmp_path, member_index
):
    """Such an interrupted download is a valid archive of other files, also without Pinch."""
    files = create_random_files(4, 20_000, 0)
    source, path = write_tree(tmp_path / "study", files), tmp_path / "a.tar"
    with tarfile.open(path, "w") as archive:
        archive.add(source, "study")
    with tarfile.open(path) as archive:
        received_bytes = archive.getmembers()[member_index].offset_data + 5000
    url, sha256, size = f"tar://study::{path}", compute_sha256(path), path.stat().st_size
    assert import_url(cluster, url, sha256=sha256) == files
    path.write_bytes(path.read_bytes()[:received_bytes].ljust(size, b"\0"))  # It has no hole.
    subprocess.run(["tar", "-xf", path, "-C", write_tree(tmp_path / "extracted", {})], check=True)
    extracted_files = {item.name: item.read_bytes() for item in (tmp_path / "extracted/study").iterdir()}
    assert import_url(cluster, url) == extracted_files != files
    with pytest.raises(UsageError, match=f"SHA-256 {compute_sha256(path)}, not {sha256}"):
        import_url(cluster, url, sha256=sha256)


def test_tar_whose_last_member_ends_in_zeros_needs_sha256(cluster, tmp_path):
    source, path = write_tree(tmp_path / "study", files := {"a": b"1" + bytes(100_000)}), tmp_path / "a.tar"
    subprocess.run(["tar", "-cf", path, "-C", source.parent, "study"], check=True)
    arguments = ["publish", f"tar://study::{path}", name := create_dataset_name()]
    for options in ([], ["--sha256="], ["--sha256", "0" * 64]):
        result = cluster.run_pinch(*arguments, *options, check=False)
        assert result.returncode == 2 and "sha256" in result.stderr.lower().replace("-", ""), result.stderr
    cluster.run_pinch(*arguments, "--sha256", compute_sha256(path).upper())
    assert cluster.read_files(name) == files


def test_sha256_admits_no_truncated_tar_and_needs_an_archive(cluster, tmp_path):
    data, path = create_tar(tmp_path, ""), tmp_path / "a.tar"
    with tarfile.open(fileobj=io.BytesIO(data)) as archive:
        path.write_bytes(data[: archive.getmembers()[-1].offset])
    with pytest.raises(UsageError, match="damaged or incomplete"):
        import_url(cluster, f"tar://study::{path}", sha256=compute_sha256(path))
    with pytest.raises(UsageError, match="applies to an archive"):
        import_url(cluster, "memory://a", sha256=compute_sha256(path))


@pytest.mark.parametrize("suffix", ["tgz", "tbz2", "txz", "tar.gz", "tar.bz2", "tar.xz"])
def test_compressed_tar_with_a_decimal_record_size_is_imported(cluster, tmp_path, suffix):
    source, path = write_tree(tmp_path / "study", FILES), tmp_path / f"a.{suffix}"
    subprocess.run(["tar", "-b", "1000", "-cf", tmp_path / "plain", "-C", source.parent, "study"], check=True)
    compress = {"gz": gzip.compress, "z2": bz2.compress, "xz": lzma.compress}[suffix[-2:]]
    path.write_bytes(compress((tmp_path / "plain").read_bytes()))
    assert import_url(cluster, f"tar://study::{path}", sha256=compute_sha256(path)) == FILES


@pytest.mark.parametrize(
    ("compression", "name"),
    [
        ("", "a.tgz"),
        ("gz", "download"),
        ("xz", "a.tgz"),
        ("", "a.tar.gz"),
        ("gz", "a.tar"),
        ("bz2", "a.tar.gz"),
    ],
)
def test_compression_is_detected_by_content(cluster, tmp_path, compression, name):
    (tmp_path / name).write_bytes(data := create_tar(tmp_path, compression))
    assert import_url(cluster, f"tar://study::{tmp_path / name}") == FILES
    with zipfile.ZipFile(tmp_path / "outer.zip", "w") as archive:
        archive.writestr(name, data)
    assert import_url(cluster, f"tar://study::zip://{name}::{tmp_path}/outer.zip") == FILES


def test_zero_tail_that_fills_a_decimal_record_is_refused(cluster, tmp_path):
    path = tmp_path / "a.tar"
    path.write_bytes(create_tar(tmp_path, "")[:150_000].ljust(1000 * tarfile.BLOCKSIZE, b"\0"))
    with pytest.raises(UsageError, match="damaged or incomplete"):
        import_url(cluster, f"tar://study::{path}")


@pytest.mark.parametrize("blocking_factor", [1, 20, 126, 128, 500, 1000, 2000, 2048, 8192, 10000])
def test_tar_with_any_usual_record_size_is_imported(cluster, tmp_path, blocking_factor):
    source, path = write_tree(tmp_path / "study", FILES), tmp_path / "a.tar"
    subprocess.run(["tar", "-b", str(blocking_factor), "-cf", path, "-C", source.parent, "study"], check=True)
    sha256 = compute_sha256(path) if blocking_factor > 128 else ""
    assert import_url(cluster, f"tar://study::{path}", sha256=sha256) == FILES


def test_tar_that_was_compressed_with_a_zero_tail_is_refused(cluster, tmp_path):
    data, path = create_tar(tmp_path, ""), tmp_path / "a.tar.gz"
    with tarfile.open(fileobj=io.BytesIO(data)) as archive:
        path.write_bytes(gzip.compress(data[: archive.getmembers()[-1].offset] + bytes(500_000)))
    with pytest.raises(UsageError, match="damaged or incomplete"):
        import_url(cluster, f"tar://study::{path}")


@pytest.mark.parametrize("suffix", ["gz", "xz", "bz2"])
def test_compressed_tar_with_an_unaligned_large_record_is_imported(cluster, tmp_path, suffix):
    source, path = write_tree(tmp_path / "study", FILES), tmp_path / f"a.tar.{suffix}"
    with tarfile.open(path, f"w:{suffix}") as archive:
        archive.add(source, "study")
        archive.fileobj.write(bytes(500_000))
    assert import_url(cluster, f"tar://study::{path}", sha256=compute_sha256(path)) == FILES


@pytest.mark.parametrize(("compression", "suffix"), [("gz", "gz"), ("xz", "xz")])
def test_compressed_tar_is_imported_only_if_it_is_intact(cluster, tmp_path, compression, suffix):
    data, path = create_tar(tmp_path, compression), tmp_path / f"a.tar.{suffix}"
    path.write_bytes(data)
    assert import_url(cluster, f"tar://study::{path}") == FILES
    for damaged_data in (flip_bit(data, 150_000), data[:150_000], data[:-4]):
        path.write_bytes(damaged_data)
        with pytest.raises(UsageError):
            import_url(cluster, f"tar://study::{path}")


@pytest.mark.parametrize("protocol", ["tar", "zip"])
@pytest.mark.parametrize("added_name", ["0", "z"])  # It precedes or follows the other members.
def test_archive_that_is_rewritten_during_the_import_is_refused(cluster, tmp_path, protocol, added_name):
    def write_archive(files):
        write_tree(tmp_path / "study", files)
        if protocol == "tar":
            with tarfile.open(path, "w") as archive:
                archive.add(tmp_path / "study", "study")
        else:
            with zipfile.ZipFile(path, "w") as archive:
                for name in sorted(os.listdir(tmp_path / "study")):
                    archive.write(tmp_path / "study" / name, f"study/{name}")

    path, files = tmp_path / "archive", {name: create_random_bytes(100_000, ord(name)) for name in "abc"}
    write_archive(files)
    source = RemoteSource(f"{protocol}://study::{path}", [], False, b"", 60)
    write_archive({added_name: DATA})
    with pytest.raises(UsageError, match="cannot publish"):
        publish_source(cluster.config, source, create_dataset_name(), PublishOptions(process_count=1))
    assert import_url(cluster, f"{protocol}://study::{path}") == files | {added_name: DATA}


@pytest.mark.parametrize("protocol", ["tar", "zip"])
@pytest.mark.parametrize("root", ["", "study", "study/sourcedata"])
def test_uninstalled_submodule_in_an_archive_is_refused(cluster, tmp_path, protocol, root):
    files = {".gitmodules": b'[submodule "raw"]\n\tpath = sourcedata/raw\n', "sourcedata/notes": DATA}
    source = write_tree(tmp_path / "tree/study", files)
    for name in ("raw", "empty"):
        (source / "sourcedata" / name).mkdir()
    url = f"{protocol}://{root}::{shutil.make_archive(tmp_path / 'a', protocol, source.parent, 'study')}"
    with pytest.raises(UsageError, match="raw: it is a git submodule without its content"):
        import_url(cluster, url)
    assert DATA in import_url(cluster, url, "raw").values()
    (source / "sourcedata/raw/file").write_bytes(b"installed")
    shutil.make_archive(tmp_path / "a", protocol, source.parent, "study")
    assert b"installed" in import_url(cluster, url).values()


@pytest.mark.parametrize("excluded_name", ["a", "z"])  # It has the data, or the link.
def test_hard_link_to_an_excluded_member_is_refused(cluster, tmp_path, excluded_name):
    source = write_tree(tmp_path / "study", {f"{excluded_name}/names": b"private", "other": DATA})
    os.link(source / excluded_name / "names", source / "link")
    with tarfile.open(tmp_path / "a.tar", "w") as archive:
        archive.add(source, "./study")
    url, pattern = f"tar://study::{tmp_path}/a.tar", f"{excluded_name}/"
    with pytest.raises(UsageError, match=f"link: it is a hard link to {excluded_name}/names"):
        import_url(cluster, url, pattern)
    assert import_url(cluster, url, pattern, "link") == {"other": DATA}


@pytest.mark.parametrize("protocol", ["tar", "zip"])
def test_archive_on_a_stalled_server_fails_after_the_timeout(cluster, protocol):
    with socket.create_server(("127.0.0.1", 0)) as listener:  # It never accepts.
        url = f"{protocol}://::http://127.0.0.1:{listener.getsockname()[1]}/archive"
        result = cluster.run_pinch("publish", url, create_dataset_name(), "--timeout", "2", check=False)
    assert result.returncode == 69, result.stderr


@pytest.mark.parametrize("protocol", ["tar", "zip"])
def test_file_entry_that_hides_members_is_refused(cluster, tmp_path, protocol):
    names = ["sub-01", "sub-01/ses-01/trials.csv"]
    with tarfile.open(tmp_path / "a.tar", "w") as tar, zipfile.ZipFile(tmp_path / "a.zip", "w") as archive:
        for name in names:
            tar.addfile(tarfile.TarInfo(name))
            archive.writestr(name, b"")
    with pytest.raises(UsageError, match="sub-01: it is both a file and a directory"):
        import_url(cluster, f"{protocol}://::{tmp_path}/a.{protocol}")


def test_zip_member_of_several_chunks_is_checked(cluster, tmp_path):
    with zipfile.ZipFile(path := tmp_path / "a.zip", "w") as archive:
        archive.writestr("a", data := create_random_bytes(CHUNK_BYTES + 100_000, 0))
    assert import_url(cluster, f"zip://::{path}") == {"a": data}
    path.write_bytes(flip_bit(path.read_bytes(), 5000))
    with pytest.raises(UsageError, match="CRC"):
        import_url(cluster, f"zip://::{path}")


@pytest.mark.parametrize(
    ("system", "stored_name", "expected_name"),
    [
        (3, "Müller/a".encode(), "Müller/a"),
        (0, "Müller/a".encode(), "Müller/a"),
        (0, "Müller/a".encode("cp437"), "Müller/a"),
        (0, b"sub-01\\a", "sub-01/a"),
        (3, b"sub-01\\a", "sub-01\\a"),
    ],
)
def test_zip_member_keeps_its_name_and_time(cluster, tmp_path, system, stored_name, expected_name):
    member = zipfile.ZipInfo("X" * len(stored_name), (2020, 1, 2, 3, 4, 6))
    member.create_system = system
    with zipfile.ZipFile(path := tmp_path / "a.zip", "w") as archive:
        archive.writestr(member, DATA)
    path.write_bytes(path.read_bytes().replace(member.filename.encode(), stored_name))
    assert import_url(cluster, f"zip://::{path}") == {expected_name: DATA}
    *_, file = RemoteSource(f"zip://::{path}", (), False, b"", 60).scan_files()
    assert file.mtime_ns == calendar.timegm(member.date_time) * 10**9


def test_export_refuses_a_long_name_before_it_replaces_anything(cluster, tmp_path):
    name, copy = cluster.publish_files({"a": b"1"}).dataset_name, tmp_path / "copy"
    cluster.run_pinch("export", name, copy)
    with zipfile.ZipFile(path := tmp_path / "a.zip", "w") as archive:
        for member in ("a", "notes/" + "x" * 300):
            archive.writestr(member, b"2")
    cluster.run_pinch("publish", f"zip://::{path}", name)
    assert_refused(cluster, copy, "too long", name, copy, "--delete")
    cluster.run_pinch("export", name, copy, "--delete", "--exclude", "x*")
    assert (copy / "a").read_bytes() == b"2"


@pytest.mark.parametrize(
    ("offset", "value", "message"), [(8, 1, "is encrypted"), (10, 9, "compression method is not supported")]
)
def test_zip_member_that_cannot_be_decoded_is_refused(cluster, tmp_path, offset, value, message):
    """`offset` is that of the flags or of the method in the central directory. Method 9 is Deflate64."""
    with zipfile.ZipFile(buffer := io.BytesIO(), "w") as archive:
        archive.writestr("a", DATA)
        archive.writestr("b", DATA)
    data = bytearray(buffer.getvalue())
    data[data.rindex(b"PK\1\2") + offset] = value
    (path := tmp_path / "a.zip").write_bytes(data)
    with pytest.raises(UsageError, match=f"b: .*{message}"):
        import_url(cluster, f"zip://::{path}")
    assert import_url(cluster, f"zip://::{path}", "b") == {"a": DATA}


@pytest.mark.parametrize("url", ["tar://a.tar", "zip://a.zip", "tar://::study", "zip://::tar://a.tar"])
def test_url_that_names_no_archive_is_refused(cluster, tmp_path, url):
    (tmp_path / "a.tar").write_bytes(create_tar(tmp_path, ""))
    name = create_dataset_name()
    result = cluster.run_pinch("publish", url, name, "--timeout", "5", cwd=tmp_path, check=False)
    assert result.returncode == 2, result.stderr
    cluster.run_pinch("publish", "tar://::a.tar", name, cwd=tmp_path)


@pytest.mark.parametrize(("protocol", "archive_format"), [("tar", "tar"), ("tar", "gztar"), ("zip", "zip")])
def test_archive_is_imported_from_a_server_without_ranges(cluster, tmp_path, protocol, archive_format):
    files = FILES | {"large": create_random_bytes(2 * CHUNK_BYTES + 1, 1)}
    source = write_tree(tmp_path / "study", files)
    path = tmp_path / shutil.make_archive(tmp_path / "archive", archive_format, source)
    handler = partial(SimpleHTTPRequestHandler, directory=tmp_path)
    with serve_in_thread(ThreadingHTTPServer(("127.0.0.1", 0), handler)) as port:
        url = f"{protocol}://::http://127.0.0.1:{port}/{path.name}"
        assert import_url(cluster, url, sha256=compute_sha256(path)) == files


@pytest.mark.parametrize("has_sha256", [False, True])
@pytest.mark.parametrize(
    ("archive_format", "pass_count"), [("zip", 1), ("tar", 2), ("tar.gz", 2), ("tar-in-zip", 2)]
)
def test_archive_is_downloaded_once_or_twice(cluster, tmp_path, archive_format, pass_count, has_sha256):
    """It has a member of many chunks, small ones in random order, and hard links."""
    files = create_random_files(100, 100_000, 0) | {"large": create_random_bytes(6 * CHUNK_BYTES + 1, 1)}
    source, names = write_tree(tmp_path / "study", files), random.Random(0).sample(sorted(files), len(files))
    for name in names[:5]:
        os.link(source / name, source / f"{name}-link")
        files[f"{name}-link"] = files[name]
        names.append(f"{name}-link")
    path, url = tmp_path / "archive", "zip://::" if archive_format == "zip" else "tar://::"
    if archive_format != "zip":
        options = {"mode": "w:gz", "compresslevel": 0} if archive_format == "tar.gz" else {"mode": "w"}
        with tarfile.open(path, **options) as archive:
            for name in names:
                archive.add(source / name, name)
    if archive_format == "tar-in-zip":
        source, names, path, url = tmp_path, ["archive"], tmp_path / "outer", "tar://::zip://archive::"
    if "zip" in archive_format:
        with zipfile.ZipFile(path, "w", zipfile.ZIP_DEFLATED, compresslevel=0) as archive:
            for name in names:
                archive.write(source / name, name)
    content, sent_sizes = memoryview(path.read_bytes()), []

    class RangeHandler(SimpleHTTPRequestHandler):
        def do_HEAD(self):
            first, _, last = self.headers.get("Range", "bytes=0-").removeprefix("bytes=").partition("-")
            body = content[int(first) : int(last or len(content)) + 1]
            self.send_response(206 if "Range" in self.headers else 200)
            self.send_header("Content-Range", f"bytes {first}-{int(first) + len(body) - 1}/{len(content)}")
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            return body

        def do_GET(self):
            sent_sizes.append(len(body := self.do_HEAD()))
            self.wfile.write(body)

    with serve_in_thread(ThreadingHTTPServer(("127.0.0.1", 0), RangeHandler)) as port:
        sha256 = compute_sha256(path) if has_sha256 else ""
        assert import_url(cluster, f"{url}http://127.0.0.1:{port}/archive", sha256=sha256) == files
    assert sum(sent_sizes) <= (2 if has_sha256 else pass_count) * len(content) + 2 * CHUNK_BYTES


def test_tar_whose_data_changes_after_its_index_is_refused(cluster, tmp_path):
    (path := tmp_path / "a.tar").write_bytes(data := create_tar(tmp_path, ""))
    source = RemoteSource(f"tar://::{path}", [], False, b"", 60)
    path.write_bytes(flip_bit(data, 150_000))
    with pytest.raises(UsageError, match="changed during the publish"):
        publish_source(cluster.config, source, create_dataset_name(), PublishOptions())


@pytest.mark.xfail(
    reason="F723: only the listed paths are searched for a run's record", raises=AssertionError
)
def test_listed_results_of_a_failed_run_are_not_imported(cluster, tmp_path):
    version = cluster.publish_files({"a": b"1"})
    run_shell(cluster, version, tmp_path / "results", "put 1 a; exit 3", in_results=True)
    archive = shutil.make_archive(tmp_path / "archive", "tar", tmp_path, "results")
    (tmp_path / "list").write_text("a\n")
    arguments = [
        "publish",
        f"tar://results::{archive}",
        create_dataset_name(),
        "--files-from",
        tmp_path / "list",
    ]
    assert cluster.run_pinch(*arguments, check=False).returncode != 0
