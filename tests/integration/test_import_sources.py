"""Imports from web servers and archives that are easy to misread."""

import base64
import contextlib
import hashlib
import os
import signal
import subprocess
import tarfile
import threading
import zipfile
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlsplit

import fsspec
import pytest

from pinch.common.errors import UsageError
from pinch.tools.publisher.options import PublishOptions
from pinch.tools.publisher.publish import publish_source
from pinch.tools.publisher.remote.source import RemoteSource
from tests.support.cluster import PINCH_COMMAND, create_dataset_name
from tests.support.object_store import create_client_environment, serve_in_thread
from tests.support.trees import create_random_bytes, create_random_files, write_tree
from tests.support.waiting import TIMEOUT_SECONDS

DATA = create_random_bytes(5000, 0)
PAGE = '<title>Index of /study</title><a href="a">a</a>'


@contextlib.contextmanager
def serve_responses(get_response):
    """`get_response` receives the request, and returns a file's bytes, a page's text, or a whole response."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            if isinstance(response := get_response(self), str):
                response = 200, {"Content-Type": "text/html"}, response.encode()
            elif not isinstance(response, tuple):
                response = (404, {}, b"") if response is None else (200, {}, response)
            status, headers, body = response
            with contextlib.suppress(OSError):
                self.send_response(status)
                for header in ({"Content-Length": len(body)} | headers).items():
                    self.send_header(*header)
                self.end_headers()
                self.wfile.write(body * (self.command == "GET"))

        def do_HEAD(self):
            self.do_GET()

    with serve_in_thread(ThreadingHTTPServer(("127.0.0.1", 0), Handler)) as port:
        yield port


def import_url(cluster, url, *patterns, listed_paths=(), sha256=""):
    name, listed_paths = create_dataset_name(), set(map(os.fsencode, listed_paths))
    source = RemoteSource(url, patterns, False, b"", 60, listed_paths=listed_paths, sha256=sha256)
    publish_source(cluster.config, source, name, PublishOptions(process_count=1))
    return cluster.read_files(name)


def import_site(cluster, site, path="/study/", *patterns, listed_paths=()):
    with serve_responses(lambda request: site.get(unquote(urlsplit(request.path).path))) as port:
        return import_url(cluster, f"http://127.0.0.1:{port}{path}", *patterns, listed_paths=listed_paths)


@pytest.mark.parametrize("path", ["/study/", "/study/#top", "/study"])
def test_version_has_exactly_the_listed_files(cluster, path):
    """That includes names that nginx and Apache hide in their listings, or behind an index.html."""
    names = ["sub's notes", "a:b", "a&b?#%20", "day=1/a", "é", ".bidsignore", "a~", "a.zarr/.zarray", "101"]
    files = {name: DATA + name.encode() for name in names} | {"empty": b""}
    site = {f"/study/{name}": content for name, content in files.items()}
    site |= dict.fromkeys(["/study/", "/study/index.html"], PAGE) | {"/study/unlisted": DATA}
    actual = import_site(cluster, site, path, listed_paths=[*files, "index.html"])
    assert actual == files | {"index.html": PAGE.encode()}


@pytest.mark.parametrize(
    ("path", "response"),
    [
        ("/study/", PAGE),
        ("/study", PAGE),
        ("/study", (301, {"Location": "/study/"}, b"")),
        ("/study/", b'[{"name": "a"}]'),
        ("", PAGE),
    ],
)
def test_directory_is_refused_without_a_list(cluster, path, response):
    site = {"/study/": b"a\n", "/study/a": DATA, path: response}
    with pytest.raises(UsageError, match="--files-from"):
        import_site(cluster, site, path)
    assert import_site(cluster, site, listed_paths=["a"]) == {"a": DATA}


@pytest.mark.parametrize("method", ["HEAD and GET", "GET"])  # A session may expire between the two.
@pytest.mark.parametrize(
    ("name", "response", "message"),
    [
        ("b", None, "404"),
        ("b", (403, {}, b""), "403"),
        ("b", (202, {}, b""), "status 202"),
        ("b", (302, {"Location": "/login?next=b"}, b""), "redirects to the page"),
        ("b.html", (302, {"Location": "/login"}, b""), "redirects to the page"),
        ("b", (301, {"Location": "/study/b/"}, b""), "redirects to the page"),
        ("b", "Sign in".ljust(len(DATA)), "HTML page"),
    ],
)
def test_listed_file_that_the_server_withholds_is_an_error(cluster, name, response, message, method):
    site = {"/study/a": DATA, f"/study/{name}": response, "/study/b/": DATA, "/login": PAGE.ljust(len(DATA))}

    def get_response(request):
        return site.get(urlsplit(request.path).path) if request.command in method else DATA

    with serve_responses(get_response) as port:
        url = f"http://127.0.0.1:{port}/study"
        with pytest.raises(UsageError, match=f"study/{name}: .*{message}"):
            import_url(cluster, url, listed_paths=["a", name])
        assert import_url(cluster, url, name, listed_paths=["a", name]) == {"a": DATA}


def test_redirect_to_a_download_is_followed(cluster):
    attachment = 200, {"Content-Type": "text/html", "Content-Disposition": "attachment"}, DATA
    site = {"/study/a": (302, {"Location": "/blobs/1"}, b""), "/blobs/1": DATA, "/study/b": attachment}
    assert import_site(cluster, site, listed_paths=["a", "b"]) == {"a": DATA, "b": DATA}


def test_query_is_sent_for_each_listed_file_and_never_printed(cluster):
    with serve_responses(lambda request: DATA if request.path == "/study/a?token=secret" else None) as port:
        url = f"http://127.0.0.1:{port}/study/?token=secret"
        assert import_url(cluster, url, listed_paths=["a"]) == {"a": DATA}
        with pytest.raises(UsageError, match="404") as error:
            import_url(cluster, url, listed_paths=["b"])
    assert "secret" not in str(error.value)


def test_list_is_read_from_standard_input_and_needs_a_url(cluster, tmp_path):
    name, options = create_dataset_name(), ["--files-from", "-"]
    with serve_responses(lambda request: DATA) as port:
        cluster.run_pinch("publish", f"HTTP://127.0.0.1:{port}", name, *options, input="a\r\nb/c\r\n")
    assert cluster.read_files(name) == {"a": DATA, "b/c": DATA}
    result = cluster.run_pinch(
        "publish", write_tree(tmp_path, {"a": b""}), name, *options, input="a", check=False
    )
    assert result.returncode == 2 and "is a URL" in result.stderr


def test_object_stores_file_is_read_with_if_match_and_no_further_head(cluster):
    requests = []

    def get_response(request):
        requests.append((request.command, request.headers["If-Match"]))
        return 200, {"ETag": '"1"', "x-amz-request-id": "1"}, DATA

    with serve_responses(get_response) as port:
        assert import_url(cluster, f"http://127.0.0.1:{port}/a") == {"a": DATA}
    assert requests == [("HEAD", None), ("GET", '"1"'), ("HEAD", None)]  # One HEAD for each scan.


@pytest.mark.parametrize("key", ["headers", "client_kwargs"])
def test_configured_headers_are_sent(cluster, monkeypatch, key):
    options = {"headers": {"Authorization": "Bearer test"}}
    monkeypatch.setitem(fsspec.config.conf, "http", options if key == "headers" else {key: options})
    with serve_responses(lambda request: DATA if "Authorization" in request.headers else None) as port:
        assert import_url(cluster, f"http://127.0.0.1:{port}/a") == {"a": DATA}


def test_time_before_the_range_of_a_manifest_is_imported_as_unknown(cluster):
    response = 200, {"Last-Modified": "Mon, 01 Jan 1601 00:00:00 GMT"}, DATA
    assert import_site(cluster, {"/a": response}, "/a") == {"a": DATA}


def test_dvc_file_is_refused_only_without_its_data(cluster):
    pointer = b"outs:\n- md5: 0123456789abcdef0123456789abcdef\n  path: a\n"
    site = {"/study/a.dvc": pointer, "/study/a": DATA}
    with pytest.raises(UsageError, match="DVC pointer"):
        import_site(cluster, site, listed_paths=["a.dvc"])
    assert import_site(cluster, site, listed_paths=["a", "a.dvc"]) == {"a": DATA, "a.dvc": pointer}


def test_length_in_a_head_response_is_not_trusted(cluster):
    with serve_responses(lambda request: DATA * (request.command == "GET")) as port:
        assert import_url(cluster, f"http://127.0.0.1:{port}/a") == {"a": DATA}
    with (
        serve_responses(lambda request: DATA[: 10 if request.command == "HEAD" else None]) as port,
        pytest.raises(UsageError, match="announced 10 bytes"),
    ):
        import_url(cluster, f"http://127.0.0.1:{port}/a")


def test_retries_print_no_signature(cluster):
    with serve_responses(lambda request: DATA if request.command == "HEAD" else (503, {}, b"")) as port:
        url = f"http://127.0.0.1:{port}/a?signature=secret"
        result = cluster.run_pinch("publish", url, create_dataset_name(), "--timeout", "1", check=False)
    assert result.returncode == 69 and "secret" not in result.stderr, result.stderr


def test_tar_members_keep_their_bytes(cluster, tmp_path):
    files = create_random_files(200, 100_000, 0)
    with tarfile.open(tmp_path / "a.tar", "w") as archive:
        archive.add(write_tree(tmp_path / "study", files), "study")
    assert import_url(cluster, f"tar://study::{tmp_path}/a.tar") == files


@pytest.mark.parametrize("protocol", ["tar", "zip"])
def test_symlink_in_an_archive_is_refused(cluster, tmp_path, protocol):
    source, path = write_tree(tmp_path / "study", {"x/a": DATA}), tmp_path / f"a.{protocol}"
    (source / "link").symlink_to("x")
    if protocol == "tar":
        with tarfile.open(path, "w") as archive:
            archive.add(source, "study")
    else:
        with zipfile.ZipFile(path, "w") as archive:
            archive.writestr("study/x/a", DATA)
            member = zipfile.ZipInfo("study/link")
            member.external_attr = os.lstat(source / "link").st_mode << 16
            archive.writestr(member, "x")
    with pytest.raises(UsageError, match="link: it is a link"):
        import_url(cluster, f"{protocol}://study::{path}")
    assert import_url(cluster, f"{protocol}://study::{path}", "link") == {"x/a": DATA}


def test_caching_url_is_refused(cluster, tmp_path):
    with pytest.raises(UsageError, match="earlier content"):
        import_url(cluster, f"filecache://::file://{write_tree(tmp_path, {'a': DATA})}")


def get_s3_response(objects, request):
    """S3 allows an object beside a prefix of its name, which MinIO hides."""
    url = urlsplit(request.path)
    headers = {"ETag": '"1"', "Last-Modified": "Wed, 01 Jan 2020 00:00:00 GMT"}
    if prefix := parse_qs(url.query).get("prefix"):
        items = [
            f'<Contents><Key>{key}</Key><Size>{len(data)}</Size><ETag>"1"</ETag>'
            "<LastModified>2020-01-01T00:00:00Z</LastModified></Contents>"
            for key, data in objects.items()
            if key.startswith(prefix[0])
        ]
        return (
            f"<ListBucketResult><KeyCount>{len(items)}</KeyCount>{''.join(items)}</ListBucketResult>".encode()
        )
    data = objects.get(unquote(url.path).removeprefix("/bucket/"))
    return None if data is None else (200, headers, data)


@pytest.mark.parametrize(
    ("extra_objects", "url", "message"),
    [
        ({"study": b""}, "study", None),
        ({"study": b"data"}, "study/", None),
        ({"study": b"data"}, "study", "both an object and a directory"),
        ({"study/a/b": b"data"}, "study", "a: it is both a file and a directory"),
        ({"study/b//c": b"data"}, "study", "no valid file name"),
        ({"study//c": b"data"}, "study", "no valid file name"),
        ({"study/../c": b"data"}, "study", "no valid file name"),
        ({"study/b/": b"data"}, "study", "no valid file name"),
    ],
)
def test_ambiguous_keys_are_not_misread(cluster, extra_objects, url, message):
    name, objects = create_dataset_name(), {"study/a": DATA} | extra_objects
    with serve_responses(lambda request: get_s3_response(objects, request)) as port:
        environment = cluster.environment | create_client_environment(port)
        result = cluster.run_pinch(
            "publish", f"s3://bucket/{url}", name, environment=environment, check=False
        )
    if message:
        assert result.returncode == 2 and message in result.stderr, result.stderr
    else:
        assert cluster.read_files(name) == {"a": DATA}


@pytest.mark.parametrize("operation", ["list", "get"])
@pytest.mark.parametrize(("code", "expected_status"), [("ExpiredToken", 2), ("RequestTimeout", 0)])
def test_bad_request_is_permanent_unless_it_is_a_timeout(cluster, operation, code, expected_status):
    failures = [(400, {}, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode())]

    def get_response(request):
        is_selected = "Range" in request.headers if operation == "get" else "list-type" in request.path
        return failures.pop() if is_selected and failures else get_s3_response({"study/a": DATA}, request)

    with serve_responses(get_response) as port:
        environment = cluster.environment | create_client_environment(port)
        arguments = ["publish", "s3://bucket/study/", create_dataset_name()]
        result = cluster.run_pinch(*arguments, environment=environment, check=False)
    assert (result.returncode, code in result.stderr) == (expected_status, bool(expected_status)), (
        result.stderr
    )
    assert not failures


def test_other_revision_is_refused_although_the_server_ignores_if_match(cluster):
    def get_response(request):
        is_read = "Range" in request.headers
        return (200, {"ETag": '"2"'}, DATA[::-1]) if is_read else get_s3_response({"study/a": DATA}, request)

    with serve_responses(get_response) as port:
        environment = cluster.environment | create_client_environment(port)
        arguments = ["publish", "s3://bucket/study/", create_dataset_name()]
        result = cluster.run_pinch(*arguments, environment=environment, check=False)
    assert result.returncode == 2 and "changed during the publish" in result.stderr, result.stderr


def test_directory_of_another_backend_is_imported(cluster):
    root, files = f"memory://{create_dataset_name()}", {"a.txt": DATA, "a/b/c": b"1", "private/d": b"2"}
    fsspec.filesystem("memory").pipe({f"{root}/{path}": data for path, data in files.items()})
    assert import_url(cluster, root, "private") == {"a.txt": DATA, "a/b/c": b"1"}
    assert import_url(cluster, f"{root}/a.txt") == {"a.txt": DATA}
    with pytest.raises(UsageError, match="a: it is a directory"):
        import_url(cluster, root, listed_paths=["a"])


@pytest.mark.parametrize("ending", ["timeout", "signal"])
@pytest.mark.parametrize("protocol", ["s3", "http"])
def test_import_ends_while_the_server_stalls(cluster, protocol, ending):
    has_stalled, has_ended, stalled_requests = threading.Event(), threading.Event(), []

    def get_response(request):
        if has_stalled.is_set() or "Range" in request.headers:
            stalled_requests.append(request.path)
            has_stalled.set()
            has_ended.wait()
        return get_s3_response({"a": DATA}, request)

    with serve_responses(get_response) as port:
        url = "s3://bucket/a" if protocol == "s3" else f"http://127.0.0.1:{port}/bucket/a"
        timeout = "4" if ending == "timeout" else "100000"
        command = [*PINCH_COMMAND, "publish", url, create_dataset_name(), "--timeout", timeout]
        with subprocess.Popen(command, env=cluster.environment | create_client_environment(port)) as process:
            try:
                if ending == "signal":
                    assert has_stalled.wait(TIMEOUT_SECONDS)
                    process.send_signal(signal.SIGTERM)
                assert process.wait(TIMEOUT_SECONDS) == (69 if ending == "timeout" else 1)
            finally:
                process.kill()
                has_ended.set()
    assert len(stalled_requests) <= 3


def test_interrupted_import_does_not_trust_a_web_servers_etag(cluster):
    contents, name = [DATA], create_dataset_name()

    def refuse_commit():
        raise UsageError("interrupted")

    with serve_responses(lambda request: (200, {"ETag": '"size-mtime"'}, contents[-1])) as port:
        source = RemoteSource(f"http://127.0.0.1:{port}/a", (), False, b"", 60)
        with pytest.raises(UsageError, match="interrupted"):
            publish_source(cluster.config, source, name, PublishOptions(check_commit=refuse_commit))
        contents.append(DATA[::-1])
        publish_source(cluster.config, source, name, PublishOptions())
    assert cluster.read_files(name) == {"a": DATA[::-1]}


@pytest.mark.parametrize("is_changed", [False, True])
def test_interrupted_import_resumes_if_the_server_sends_a_digest(cluster, is_changed):
    contents, name = [DATA], create_dataset_name()

    def refuse_commit():
        raise UsageError("interrupted")

    def get_response(request):
        digest = base64.b64encode(hashlib.sha256(contents[-1]).digest()).decode()
        return 200, {"ETag": '"size-mtime"', "Repr-Digest": f"sha-256=:{digest}:"}, contents[-1]

    with serve_responses(get_response) as port:
        source = RemoteSource(f"http://127.0.0.1:{port}/a", (), False, b"", 60)
        with pytest.raises(UsageError, match="interrupted"):
            publish_source(cluster.config, source, name, PublishOptions(check_commit=refuse_commit))
        contents += [DATA[::-1]] * is_changed
        result = publish_source(cluster.config, source, name, PublishOptions())
    assert result.read_bytes == len(DATA) * is_changed
    assert cluster.read_files(name) == {"a": contents[-1]}
