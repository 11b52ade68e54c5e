"""Imports from web servers and archives that are easy to misread."""

import base64
import contextlib
import hashlib
import os
import signal
import socket
import socketserver
import subprocess
import tarfile
import threading
import zipfile
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlsplit

import fsspec
import pytest

from pinch.common.errors import UsageError
from pinch.model.digest import CHUNK_BYTES
from pinch.tools.publisher.publish import PublishOptions, publish_source
from pinch.tools.publisher.remote_source import RemoteSource
from tests.support.cluster import PINCH_COMMAND, create_dataset_name
from tests.support.object_store import create_client_environment, serve_in_thread
from tests.support.trees import create_random_bytes, create_random_files, write_tree
from tests.support.waiting import TIMEOUT_SECONDS

DATA = create_random_bytes(5000, 0)
NO_RESPONSE = object()  # The server closes the connection, as nginx does for `return 444`.


@contextlib.contextmanager
def serve_responses(get_response):
    """`get_response` receives the request, and returns a file's bytes, a page's text, or a whole response."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            if (response := get_response(self)) is NO_RESPONSE:
                return
            if isinstance(response, str):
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


def create_listing(*targets):
    return "<title>Index of /study</title>" + "".join(f'<a href="{item}">{item}</a>' for item in targets)


def import_url(cluster, url, *patterns):
    name, source = create_dataset_name(), RemoteSource(url, patterns, False, b"", 60)
    publish_source(cluster.config, source, name, PublishOptions(process_count=1))
    return cluster.read_files(name)


def import_site(cluster, site, path="/study/", *patterns):
    with serve_responses(lambda request: site.get(unquote(urlsplit(request.path).path))) as port:
        return import_url(cluster, f"http://127.0.0.1:{port}{path}", *patterns)


@pytest.mark.parametrize("path", ["/study/", "/study/#top", "/study"])
def test_every_linked_file_is_imported(cluster, path):
    names = ["http_sync.csv", "sub's notes", "a:b", "a&b", "day=1/a", "bare/a", "moved/a", "unquoted"]
    files = {name: DATA + name.encode() for name in names}
    targets = [
        "http_sync.csv",
        "sub's%20notes",
        "a:b",
        "a&amp;b",
        "/study/day=1/",
        "bare",
        "moved",
        "?C=M;O=A",
    ]
    listing = create_listing(*targets, "../", "https://example.invalid/study/x") + "<A HREF=unquoted>x</A>"
    site = {f"/study/{name}": content for name, content in files.items()} | {
        "/study": listing,
        "/study/": listing,
        "/study/day=1/": create_listing("/study/day=1/a"),
        "/study/bare": create_listing("/study/bare/a"),
        "/study/bare/": create_listing("/study/bare/a"),
        "/study/moved": (301, {"Location": "/study/moved/"}, b""),
        "/study/moved/": create_listing("a"),
    }
    assert import_site(cluster, site, path) == files


STORED_LISTING = 200, {"Content-Type": "text/html", "ETag": '"1"'}, create_listing("a").encode()


@pytest.mark.parametrize(
    ("responses", "message"),
    [
        ({"/study/x/": "<h1>Welcome</h1><a href='a'>Download</a>"}, "no generated listing"),
        ({"/study/x/": ""}, "no generated listing"),
        ({"/study/x/": b'[{"name": "a"}]'}, "no generated listing"),
        ({"/study/x/": STORED_LISTING, "/study/x/index.html": STORED_LISTING}, "no generated listing"),
        ({"/study/x/": create_listing("a", "?page=2")}, "several pages"),
        ({"/study/x/": create_listing("a?id=1")}, "with a query"),
        ({"/study/x/a": (302, {"Location": "/login"}, b""), "/login": "Sign in"}, "redirects to the page"),
        ({"/study/x/": create_listing("0"), "/study/x/0": DATA, "/study/x/.zarray": (403, {}, b"")}, "Zarr"),
    ],
)
def test_page_whose_meaning_is_unsure_is_refused(cluster, responses, message):
    site = {"/study/": create_listing("a", "x/"), "/study/a": DATA, "/study/x/": create_listing("a")}
    site |= {"/study/x/a": DATA} | responses
    with pytest.raises(UsageError, match=message):
        import_site(cluster, site)
    assert import_site(cluster, site, "/study/", "x") == {"a": DATA}


def test_directory_with_a_query_is_refused(cluster):
    with pytest.raises(UsageError, match="cannot have a query") as error:
        import_site(cluster, {"/study/": create_listing("a"), "/study/a": DATA}, "/study/?token=secret")
    assert "secret" not in str(error.value)


def test_zarr_metadata_that_the_listing_hides_is_imported(cluster):
    files = {".zgroup": b"{}", ".zmetadata": b"{}", "a/.zarray": b"{}", "a/.zattrs": b"{}", "a/0": DATA}
    site = {f"/study/{name}": content for name, content in files.items()}
    assert (
        import_site(cluster, site | {"/study/": create_listing("a/"), "/study/a/": create_listing("0")})
        == files
    )


@pytest.mark.parametrize("marker", [".zarray", "zarr.json", None])
def test_zarr_directory_without_a_group_needs_an_array(cluster, marker):
    listings = {"": ["r.zarr/"], "r.zarr/": ["a/"], "r.zarr/a/": ["b/"], "r.zarr/a/b/": ["0"]}
    listings["r.zarr/a/b/"] += ["zarr.json"] * (marker == "zarr.json")
    files = {f"r.zarr/a/b/{name}": DATA for name in filter(None, ["0", marker])}
    site = {f"/study/{path}": create_listing(*names) for path, names in listings.items()}
    site |= {f"/study/{path}": content for path, content in files.items()}
    with contextlib.nullcontext() if marker else pytest.raises(UsageError, match="looks like a Zarr store"):
        assert import_site(cluster, site) == files


@pytest.mark.parametrize("key", ["headers", "client_kwargs"])
def test_configured_headers_are_sent(cluster, monkeypatch, key):
    options = {"headers": {"Authorization": "Bearer test"}}
    monkeypatch.setitem(fsspec.config.conf, "http", options if key == "headers" else {key: options})
    with serve_responses(lambda request: DATA if "Authorization" in request.headers else None) as port:
        assert import_url(cluster, f"http://127.0.0.1:{port}/a") == {"a": DATA}


def test_hidden_zarr_2_metadata_beside_zarr_json_is_imported(cluster):
    files = {"zarr.json": b"{}", ".zarray": b"{}", ".zattrs": b"{}", "0": DATA}
    site = {f"/study/{name}": content for name, content in files.items()}
    assert import_site(cluster, site | {"/study/": create_listing("zarr.json", "0")}) == files


def test_listing_whose_heading_splits_the_path_into_links_is_imported(cluster):
    """Caddy's has this form."""
    page = '<title>study</title><h1><a href="../">/</a><a href="">study</a>/</h1>Name <a href="./a">a</a>'
    assert import_site(cluster, {"/study/": page, "/study/a": DATA}) == {"a": DATA}


@pytest.mark.parametrize(
    ("paths", "is_refused"),
    [
        (["zarr.json", "c/0/0"], False),
        (["101/a", "102/a"], False),
        (["0/0", "1/0"], True),
        (["001", "002"], False),
        (["1", "1.2"], False),
    ],
)
def test_numeric_names_on_a_server_that_forbids_dot_files(cluster, paths, is_refused):
    def get_response(request):
        path = request.path.removeprefix("/study/")
        if "/." in request.path:
            return 403, {}, b""
        if path in paths:
            return DATA
        names = (item.removeprefix(path).partition("/") for item in paths if item.startswith(path))
        return create_listing(*(name + slash for name, slash, _ in names))

    expectation = pytest.raises(UsageError, match="Zarr store") if is_refused else contextlib.nullcontext()
    with serve_responses(get_response) as port, expectation:
        assert import_url(cluster, f"http://127.0.0.1:{port}/study/") == dict.fromkeys(paths, DATA)


@pytest.mark.parametrize(
    ("name", "headers"),
    [("menu.shtml", {}), ("menu.inc", {"Last-Modified": "Wed, 01 Jan 2020 00:00:00 GMT"})],
)
def test_page_of_links_is_a_file(cluster, name, headers):
    body = b'<a href="a">a</a>'
    response = 200, {"Content-Type": "text/html"} | headers, body
    assert import_site(cluster, {"/study/": create_listing(name), f"/study/{name}": response}) == {name: body}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no response reveals the unlisted name")
@pytest.mark.parametrize("name", [".bidsignore", "a~"])
def test_file_that_the_listing_hides_is_imported(cluster, name):
    site = {"/study/": create_listing("b"), "/study/b": DATA, f"/study/{name}": DATA}
    with contextlib.suppress(UsageError):
        assert import_site(cluster, site) == {"b": DATA, name: DATA}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the page equals a generated listing")
def test_index_file_of_links_does_not_hide_a_file(cluster):
    page = '<a href="a">a</a>'
    site = {"/study/": page, "/study/index.html": page, "/study/a": DATA, "/study/b": DATA}
    with contextlib.suppress(UsageError):
        assert "b" in import_site(cluster, site)


def test_index_file_of_links_is_a_listing(cluster):
    """A static host has no other."""
    page = 200, {"Content-Type": "text/html", "ETag": '"1"'}, b'<a href="a">a</a>'
    assert import_site(cluster, {"/study/": page, "/study/index.html": page, "/study/a": DATA}) == {"a": DATA}


@pytest.mark.parametrize("failure", [NO_RESPONSE, (502, {}, b"")], ids=["dropped", "dropped_behind_proxy"])
def test_server_that_drops_requests_for_dot_files(cluster, failure):
    site = {"/study/": create_listing("a"), "/study/a": DATA}
    site |= {"/array/": create_listing("0.0"), "/array/0.0": DATA}
    with serve_responses(lambda request: failure if "/." in request.path else site.get(request.path)) as port:
        assert import_url(cluster, f"http://127.0.0.1:{port}/study/") == {"a": DATA}
        with pytest.raises(UsageError, match="Zarr store"):
            import_url(cluster, f"http://127.0.0.1:{port}/array/")


def test_server_that_drops_requests_for_absent_files_serves_zarr_metadata(cluster):
    site = {"/study/": create_listing("0"), "/study/0": DATA, "/study/.zarray": b"{}"}
    with serve_responses(lambda request: site.get(request.path, NO_RESPONSE)) as port:
        assert import_url(cluster, f"http://127.0.0.1:{port}/study/") == {"0": DATA, ".zarray": b"{}"}


@pytest.mark.parametrize("is_outage", [False, True])
def test_transient_failure_does_not_hide_zarr_metadata(cluster, is_outage):
    site = {"/study/": create_listing("a"), "/study/a": DATA, "/study/.zgroup": b"{}"}
    failed_paths = []

    def get_response(request):
        if (request.path.endswith(".zgroup") or (is_outage and failed_paths)) and len(failed_paths) < 8:
            failed_paths.append(request.path)
            return NO_RESPONSE
        return site.get(request.path)

    with serve_responses(get_response) as port:
        assert import_url(cluster, f"http://127.0.0.1:{port}/study/") == {"a": DATA, ".zgroup": b"{}"}


def test_time_before_the_range_of_a_manifest_is_imported_as_unknown(cluster):
    response = 200, {"Last-Modified": "Mon, 01 Jan 1601 00:00:00 GMT"}, DATA
    assert import_site(cluster, {"/a": response}, "/a") == {"a": DATA}


def test_dvc_file_is_refused_only_without_its_data(cluster):
    pointer = b"outs:\n- md5: 0123456789abcdef0123456789abcdef\n  path: a\n"
    site = {"/study/": create_listing("a.dvc"), "/study/a.dvc": pointer}
    with pytest.raises(UsageError, match="DVC pointer"):
        import_site(cluster, site)
    site |= {"/study/": create_listing("a", "a.dvc"), "/study/a": DATA}
    assert import_site(cluster, site) == {"a": DATA, "a.dvc": pointer}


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
            if key.startswith(prefix[0]) and "/" not in key.removeprefix(prefix[0])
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
        ({"study/a?versionId=null": DATA[::-1]}, "study", "another object"),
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


def test_prefix_without_keys_is_an_empty_directory(cluster):
    def get_response(request):
        response = get_s3_response({"study/a": DATA}, request)
        if parse_qs(urlsplit(request.path).query).get("prefix") == ["study/"]:
            prefix = b"<CommonPrefixes><Prefix>study/empty/</Prefix></CommonPrefixes>"
            return response.replace(b"<Contents>", prefix + b"<Contents>")
        return response

    name = create_dataset_name()
    with serve_responses(get_response) as port:
        environment = cluster.environment | create_client_environment(port)
        cluster.run_pinch("publish", "s3://bucket/study", name, environment=environment)
    assert "empty" in cluster.run_pinch("ls", name).stdout


def test_ftp_server_without_abor_serves_a_file_of_several_chunks(cluster):
    data = create_random_bytes(max(2 * CHUNK_BYTES, 6 << 20) + 1, 0)
    listings = {"": b"type=dir; study\r\n", "study": b"type=file;size=%d; a\r\n" % len(data)}

    class Handler(socketserver.StreamRequestHandler):
        def handle(self):
            offset = 0
            with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", 0)) as listener:
                self.wfile.write(b"220 ready\r\n")
                for line in self.rfile:
                    command, _, argument = line.decode().strip().partition(" ")
                    reply = "200 ok"
                    if command == "PASV":
                        reply = "227 (127,0,0,1,{},{})".format(*divmod(listener.getsockname()[1], 256))
                    elif command == "REST":
                        offset, reply = int(argument), "350 ok"
                    elif command == "ABOR":
                        return
                    elif command in ("MLSD", "RETR"):
                        self.wfile.write(b"150 ok\r\n")
                        with listener.accept()[0] as connection, contextlib.suppress(OSError):
                            is_listing = command == "MLSD"
                            connection.sendall(listings[argument.strip("/")] if is_listing else data[offset:])
                        offset, reply = 0, "226 done"
                    self.wfile.write(f"{reply}\r\n".encode())

    server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler)
    server.daemon_threads, server.server_port = True, server.server_address[1]
    with serve_in_thread(server) as port:
        assert import_url(cluster, f"ftp://127.0.0.1:{port}/study") == {"a": data}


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
