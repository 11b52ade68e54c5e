"""HTTP and S3 under `pinch serve`."""

import http.client
import os
import re
import signal
import socket
import ssl
import subprocess
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import quote, unquote, urljoin, urlsplit

import aiohttp
import botocore.config
import botocore.exceptions
import botocore.session
import fsspec
import psutil
import pytest

from tests.support.gateways import OFFLINE_VARIABLES, serve_version
from tests.support.trees import create_random_bytes, write_tree
from tests.support.users import AS_NOBODY
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

LARGE = create_random_bytes((9 << 20) + 17, 1)
SIZE = len(LARGE)
UNUSUAL_NAME = "a b+c%20?#&<é>\r.txt"
LITERAL_NAMES = [
    "LFP band",
    "µV",
    "日本語",
    "a+b",
    "c=a",
    "probe(1),left@2",
    "12:00",
    "R&D",
    "a;b",
    "50%",
    "5%x",
]
ENCODED_NAMES = [UNUSUAL_NAME, " leading", "trailing ", "it's", '"a"', "[1]*", "a\\b", "a\xa0b", "http.log"]
ENCODED_NAMES += ["a%20b", "a?b", "a#b", "probe:1", "a&amp;b"]
FILES = {
    "large": LARGE,
    "empty": b"",
    "directory/small": b"small",
    "directory.txt": b"x",
    UNUSUAL_NAME: b"odd",
}
FILES |= {f"many/{index}": b"%d" % index for index in range(1100)}
DATE, EARLIER_DATE = "Sun, 09 Sep 2001 01:46:40 GMT", "Sun, 09 Sep 2001 01:46:39 GMT"
ORIGIN = "https://viewer.invalid"


@pytest.fixture(scope="module")
def endpoint(cluster, tmp_path_factory):
    source = write_tree(tmp_path_factory.mktemp("source"), FILES)
    os.utime(source / "large", (1e9, 1e9 + 0.5))
    with serve_version(cluster, cluster.publish_directory(source).label, "--cors", ORIGIN) as (_, result):
        yield result


@pytest.fixture
def create_s3_client(endpoint, monkeypatch):
    for name, value in (OFFLINE_VARIABLES | endpoint["environment"]).items():
        monkeypatch.setenv(name, value)
    url = endpoint["environment"]["AWS_ENDPOINT_URL"]
    return lambda **options: botocore.session.Session().create_client("s3", endpoint_url=url, **options)


def send_request(url, method="GET", headers=None):
    """Return the status, the headers and the body."""
    parts = urlsplit(url)
    connection = http.client.HTTPConnection(parts.netloc, timeout=TIMEOUT_SECONDS)
    connection.request(method, url.partition(parts.netloc)[2], headers=headers or {})
    with connection.getresponse() as response:
        result = response.status, response.headers, response.read()
    connection.close()
    return result


def get_error_status(function, **parameters):
    with pytest.raises(botocore.exceptions.ClientError) as error:
        function(**parameters)
    return error.value.response["ResponseMetadata"]["HTTPStatusCode"]


@pytest.mark.parametrize("path", ["large", "empty", "directory/small", UNUSUAL_NAME])
def test_file_has_the_local_content(endpoint, path):
    url = f"{endpoint['http']}/{quote(path)}"
    assert send_request(url)[::2] == (200, FILES[path])
    status, headers, body = send_request(url, "HEAD", {"Range": "bytes=0-0"})
    assert (status, int(headers["Content-Length"]), body) == (200, len(FILES[path]), b"")


@pytest.mark.parametrize(
    ("header", "start", "stop"),
    [
        ("bytes=0-0", 0, 1),
        ("bytes=4194300-8388700", 4194300, 8388701),
        ("bytes=100-", 100, SIZE),
        ("bytes=-5", SIZE - 5, SIZE),
        (f"bytes=-{SIZE + 1}", 0, SIZE),
        (f"BYTES={SIZE - 1}-{10**30}", SIZE - 1, SIZE),
    ],
)
def test_range_is_served(endpoint, header, start, stop):
    status, headers, body = send_request(f"{endpoint['http']}/large", headers={"Range": header})
    assert (status, headers["Content-Range"]) == (206, f"bytes {start}-{stop - 1}/{SIZE}")
    assert body == LARGE[start:stop]


@pytest.mark.parametrize("header", [f"bytes={SIZE}-", "bytes=-0", "bytes=5-4", "bytes=-", "bytes=a-b"])
def test_unsatisfiable_range_is_refused(endpoint, header):
    status, headers, _ = send_request(f"{endpoint['http']}/large", headers={"Range": header})
    assert (status, headers["Content-Range"]) == (416, f"bytes */{SIZE}")


@pytest.mark.parametrize(
    ("headers", "expected_status"),
    [
        ({"If-Match": '"other", ETAG'}, 206),
        ({"If-Match": "*"}, 206),
        ({"If-Match": '"other"'}, 412),
        ({"If-Match": "W/ETAG"}, 412),
        ({"If-Unmodified-Since": DATE}, 206),
        ({"If-Unmodified-Since": EARLIER_DATE}, 412),
        ({"If-Unmodified-Since": "invalid"}, 206),
        ({"If-Match": "ETAG", "If-Unmodified-Since": EARLIER_DATE}, 206),
        ({"If-None-Match": "W/ETAG"}, 304),
        ({"If-None-Match": "*"}, 304),
        ({"If-Modified-Since": DATE}, 304),
        ({"If-Modified-Since": EARLIER_DATE}, 206),
        ({"If-None-Match": '"other"', "If-Modified-Since": DATE}, 206),
        ({"If-Match": '"other"', "If-None-Match": "ETAG"}, 412),
        ({"If-Range": "ETAG"}, 206),
        ({"If-Range": DATE}, 206),
        ({"If-Range": "W/ETAG"}, 200),
        ({"If-Range": EARLIER_DATE}, 200),
        ({"Range": "bytes=0-1,5-6"}, 200),
        ({"Range": "lines=0-1"}, 200),
    ],
    ids=str,
)
def test_conditions_have_the_precedence_of_rfc_9110(endpoint, headers, expected_status):
    url = f"{endpoint['http']}/large"
    etag = send_request(url, "HEAD")[1]["ETag"]
    headers = {"Range": "bytes=1-2"} | {name: value.replace("ETAG", etag) for name, value in headers.items()}
    status, _, body = send_request(url, headers=headers)
    assert status == expected_status
    assert status == 412 or body == {200: LARGE, 206: LARGE[1:3], 304: b""}[status]


def test_only_an_absent_path_has_status_404(endpoint):
    url, secret = endpoint["http"], endpoint["environment"]["AWS_ACCESS_KEY_ID"]
    assert url.endswith(f"/{secret}/{endpoint['version']}")
    expected_statuses = {
        f"{url}/absent": 404,
        f"{url}/large/child": 404,
        f"{url}/../large": 404,
        f"{url}/%00%ff": 404,
        f"{url}/directory": 301,
        f"{url}/directory/": 200,
        f"{url}//directory/../empty": 200,
        f"{url.replace('@1', '@2')}/empty": 403,
        f"{url.replace(secret, secret[::-1])}/empty": 403,
        f"{url.replace(f'/{secret}', '')}/empty": 403,
    }
    assert {url: send_request(url)[0] for url in expected_statuses} == expected_statuses
    assert [send_request(f"{url}/empty", method)[0] for method in ("PUT", "DELETE", "POST")] == [405] * 3


@pytest.fixture(scope="module")
def names_url(cluster):
    """Each directory has one file, whose content is its name."""
    files = {f"{index}/{name}": name.encode() for index, name in enumerate(LITERAL_NAMES + ENCODED_NAMES)}
    with serve_version(cluster, cluster.publish_files(files).label) as (_, endpoint):
        yield endpoint["http"]


def test_fsspec_lists_a_name_unchanged_or_raises(names_url):
    """Zarr and xarray take a link's text for the name of an array, without decoding it."""
    file_system = fsspec.filesystem("http", client_kwargs={"headers": {"User-Agent": "Mozilla/5.0"}})
    for index, name in enumerate(LITERAL_NAMES + ENCODED_NAMES):
        directory = f"{names_url}/{index}"
        assert file_system.exists(directory) and file_system.info(directory)
        if name in LITERAL_NAMES:
            assert file_system.cat(file_system.find(directory)) == {f"{directory}/{name}": name.encode()}
        else:
            with pytest.raises(aiohttp.ClientPayloadError):
                file_system.find(directory)


@pytest.mark.parametrize(
    "headers", [{"Accept": "text/html,*/*"}, {"User-Agent": "curl/8"}, {"User-Agent": "Wget/1.21"}], ids=str
)
def test_client_that_interprets_html_gets_a_link_for_each_name(names_url, headers):
    for index, name in enumerate(LITERAL_NAMES + ENCODED_NAMES):
        directory = f"{names_url}/{index}/"
        (link,) = re.findall('href="(.*?)"', send_request(directory, headers=headers)[2].decode())
        assert (unquote(link), send_request(urljoin(directory, link))[2]) == (name, name.encode())


def test_only_the_named_origin_gets_cors_headers(endpoint):
    url = f"{endpoint['http']}/empty"
    request_headers = {"Origin": ORIGIN, "Access-Control-Request-Headers": "range,if-match"}
    status, headers, _ = send_request(url, "OPTIONS", request_headers)
    assert (status, headers["Access-Control-Allow-Headers"]) == (204, "range,if-match")
    for target in (url, f"{url}-absent"):
        headers = send_request(target, headers={"Origin": ORIGIN})[1]
        assert headers["Access-Control-Allow-Origin"] == ORIGIN
        assert "Content-Range" in headers["Access-Control-Expose-Headers"]
    assert "Access-Control-Allow-Origin" not in send_request(url, headers={"Origin": "http://a.invalid"})[1]


@pytest.mark.parametrize("operation", ["list_objects_v2", "list_objects"])
def test_s3_listing_has_pages(endpoint, create_s3_client, operation):
    paginator, bucket = create_s3_client().get_paginator(operation), endpoint["s3"].removeprefix("s3://")
    pages = [page["Contents"] for page in paginator.paginate(Bucket=bucket)]
    assert list(map(len, pages)) == [1000, len(FILES) - 1000]
    expected = sorted((path, len(data)) for path, data in FILES.items())
    assert [(item["Key"], item["Size"]) for page in pages for item in page] == expected
    result = paginator.paginate(Bucket=bucket, Delimiter="/", PaginationConfig={"PageSize": 2})
    keys = result.search("[Contents[].Key, CommonPrefixes[].Prefix][]")
    assert sorted(keys) == [UNUSUAL_NAME, "directory.txt", "directory/", "empty", "large", "many/"]


def test_s3_objects_and_errors(endpoint, create_s3_client):
    client, bucket = create_s3_client(), endpoint["s3"].removeprefix("s3://")
    (item,) = client.list_objects_v2(Bucket=bucket, Prefix="lar")["Contents"]
    head = client.head_object(Bucket=bucket, Key="large")
    assert (head["ETag"], head["LastModified"]) == (item["ETag"], item["LastModified"])
    response = client.get_object(Bucket=bucket, Key="large", Range="bytes=5-9", IfMatch=item["ETag"])
    assert response["Body"].read() == LARGE[5:10]
    assert client.get_object(Bucket=bucket, Key=UNUSUAL_NAME)["Body"].read() == b"odd"
    assert client.list_objects_v2(Bucket=bucket, MaxKeys=0)["KeyCount"] == 0
    for signature in ("s3", "s3v4"):
        signer = create_s3_client(config=botocore.config.Config(signature_version=signature))
        url = signer.generate_presigned_url("get_object", {"Bucket": bucket, "Key": "directory/small"})
        assert send_request(url)[::2] == (200, b"small")
    other_client = create_s3_client(aws_access_key_id="other", aws_secret_access_key="other")
    assert [
        get_error_status(client.get_object, Bucket=bucket, Key="absent"),
        get_error_status(client.head_object, Bucket=bucket, Key="directory"),
        get_error_status(client.get_object, Bucket="other-bucket", Key="large"),
        get_error_status(other_client.get_object, Bucket=bucket, Key="large"),
        get_error_status(client.put_object, Bucket=bucket, Key="large", Body=b"new"),
        get_error_status(client.get_object_acl, Bucket=bucket, Key="large"),
        get_error_status(client.list_objects_v2, Bucket=bucket, ContinuationToken="invalid"),
    ] == [404, 404, 403, 403, 405, 405, 400]


def test_each_server_has_a_new_secret_and_another_host_needs_tls(cluster, endpoint, tmp_path):
    result = cluster.run_pinch("serve", endpoint["version"], "--host", "0.0.0.0", check=False)
    assert (result.returncode, "needs --tls-certificate" in result.stderr) == (2, True)
    certificate = tmp_path / "certificate.pem"
    certificate.write_text(create_self_signed_pem())
    with serve_version(cluster, endpoint["version"], "--tls-certificate", certificate) as (_, other):
        assert other["environment"]["AWS_ACCESS_KEY_ID"] not in endpoint["http"]
        handler = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=certificate))
        opener = urllib.request.build_opener(handler, urllib.request.ProxyHandler({}))
        assert opener.open(f"{other['http']}/large").read() == LARGE


def test_other_user_cannot_read_with_the_secret(endpoint):
    command = ["curl", "--silent", "--noproxy", "*", f"{endpoint['http']}/directory/small"]
    assert subprocess.check_output(command) == b"small"
    assert b"AccessDenied" in subprocess.check_output([*AS_NOBODY, *command])


@pytest.mark.xfail(strict=True, reason="N21: the access key is the secret, and signatures are not checked")
def test_presigned_url_does_not_reveal_the_secret(endpoint, create_s3_client):
    """Signing sends no request."""
    parameters = {"Bucket": endpoint["s3"].removeprefix("s3://"), "Key": "empty"}
    url = create_s3_client().generate_presigned_url("get_object", parameters)
    assert endpoint["http"].split("/")[3] not in url


def test_request_waits_for_unavailable_data_and_for_a_new_agent(cluster, tmp_path):
    version = cluster.publish_files({"large": LARGE, "other": LARGE[::-1]})
    chunk_paths = [path for paths in cluster.find_chunk_files(version.dataset_id).values() for path in paths]
    saved_chunks = {path: path.read_bytes() for path in chunk_paths if path.stat().st_size > 4 << 20}
    log_path = tmp_path / "log"
    with (
        open(log_path, "w") as log,
        serve_version(cluster, version.label, stderr=log) as (process, endpoint),
        ThreadPoolExecutor() as executor,
    ):
        for path in saved_chunks:
            path.unlink()
        future = executor.submit(send_request, f"{endpoint['http']}/large")
        wait_until(lambda: "chunk 0 of large" in log_path.read_text() or future.done(), "the chunk's name")
        assert not future.done()
        for path, data in saved_chunks.items():
            path.write_bytes(data)
        assert future.result()[::2] == (200, LARGE)
        for agent in psutil.Process(process.pid).children():
            agent.send_signal(signal.SIGKILL)
        assert send_request(f"{endpoint['http']}/other")[::2] == (200, LARGE[::-1])


@pytest.mark.parametrize("max_fetch", ["100%", "1500kB"], ids=["sending", "stalled"])
def test_response_is_reset_when_the_server_stops(cluster, max_fetch):
    version = cluster.publish_files({"large": LARGE * 4})
    with serve_version(cluster, version.label, "--max-fetch", max_fetch, expected_status=69) as (_, endpoint):
        parts = urlsplit(endpoint["http"])
        connection = socket.create_connection((parts.hostname, parts.port), TIMEOUT_SECONDS)
        connection.sendall(f"GET {parts.path}/large HTTP/1.0\r\n\r\n".encode())
        assert connection.recv(12).endswith(b"200")
    with connection, pytest.raises(ConnectionResetError):
        while connection.recv(1 << 20):
            pass


def create_self_signed_pem():
    command = "openssl req -x509 -newkey ed25519 -nodes -keyout - -subj /CN=test -addext"
    return subprocess.check_output(
        [*command.split(), "subjectAltName=IP:127.0.0.1"], text=True, stderr=subprocess.DEVNULL
    )
