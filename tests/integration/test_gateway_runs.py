"""{http} and {s3} in `pinch run`."""

import json
import shlex
import signal
import subprocess
import textwrap
from pathlib import Path

import psutil
import pytest

from pinch.model.digest import CHUNK_BYTES, create_chunk_reference
from tests.support.cluster import PINCH_COMMAND
from tests.support.gateways import OFFLINE_VARIABLES
from tests.support.runs import Analysis
from tests.support.studies import Study
from tests.support.trees import create_random_bytes, write_tree
from tests.support.users import AS_NOBODY

LARGE = create_random_bytes(3 * CHUNK_BYTES, 1)
FILES = {"large": LARGE, "small": b"small"}
WITHOUT_FUSE = ["unshare", "--mount", "sh", "-c", 'mount --bind /dev/null /dev/fuse && exec "$@"', "sh"]
CURL = "curl --silent --show-error --noproxy 127.0.0.1"
S3_CURL = f'{CURL} --aws-sigv4 aws:amz:us-east-1:s3 --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY"'
# Like zarr 2, this client takes every error for an absent file.
CLIENT_CODE = """
import http.client, sys, urllib.parse
url = urllib.parse.urlsplit(sys.argv[1])

def send_request(byte_range, path="large"):
    connection = http.client.HTTPConnection(url.netloc)
    connection.request("GET", f"{url.path}/{path}", headers={"Range": f"bytes={byte_range}"})
    return connection

def print_result(connection):
    try:
        response = connection.getresponse()
        print(response.status, len(b"".join(iter(lambda: response.read(65536), b""))), flush=True)
    except OSError as error:
        print(type(error).__name__, flush=True)

print_result(send_request("0-", "small"))
input()
"""


@pytest.fixture(scope="module")
def version(cluster):
    return cluster.publish_files(FILES)


def run_script(cluster, version, script, *options, prefix=(), variables=None, expected_status=0):
    command = [*prefix, *PINCH_COMMAND, "run", version.label, *options, "--", "sh", "-ec", script]
    environment = cluster.environment | OFFLINE_VARIABLES | (variables or {})
    result = subprocess.run(command, env=environment, capture_output=True, text=True)
    assert result.returncode == expected_status, result.stderr
    return result


def start_client(cluster, version, code, directory):
    """Return the run, once it has read a file and waits for a line, and its agent and gateway."""
    code = CLIENT_CODE + textwrap.dedent(code)
    analysis = Analysis(cluster, version.label, code, directory, ["--no-prefetch"], ["{http}"])
    assert analysis.process.stdout.readline() == "206 5\n"
    return analysis, *analysis.get_children()[:2]


def continue_client(analysis):
    """Return the client's next line."""
    print(file=analysis.process.stdin, flush=True)
    return analysis.process.stdout.readline()


def get_anonymous_bytes(process):
    memory = process.memory_info()
    return memory.rss - memory.shared


def test_run_with_only_the_gateway_needs_no_fuse(cluster, version):
    script = f"{CURL} {{http}}/small; echo ${{PINCH_DATA-unset}}"
    assert run_script(cluster, version, script, prefix=WITHOUT_FUSE).stdout == "smallunset\n"
    result = run_script(cluster, version, "ls {data}", prefix=WITHOUT_FUSE, expected_status=75)
    command = [*WITHOUT_FUSE, *PINCH_COMMAND, "doctor", "--json"]
    doctor = subprocess.run(command, env=cluster.environment, capture_output=True, text=True)
    assert "{http} or {s3}" in result.stderr and "{http} or {s3}" in doctor.stdout


def test_mount_and_gateway_share_one_cache(cluster, version, tmp_path):
    script = f"{CURL} {{http}}/large | cmp - {{data}}/large"
    run_script(cluster, version, script, "--report", tmp_path / "report.json")
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["bytes_read"] >= 2 * len(LARGE) > report["bytes_fetched"]


@pytest.mark.parametrize(("word", "is_imported"), [("{data}", False), ("{http}", True)])
def test_only_a_gateway_imports_aiohttp(cluster, version, word, is_imported):
    result = run_script(cluster, version, f": {word}", variables={"PYTHONPROFILEIMPORTTIME": "1"})
    assert ("aiohttp" in result.stderr, "worker.gateway" in result.stderr) == (is_imported, is_imported)


def test_only_s3_changes_the_aws_variables(cluster, version):
    variables = {"AWS_ACCESS_KEY_ID": "own", "AWS_SESSION_TOKEN": "own", "http_proxy": "http://127.0.0.1:1"}
    script = 'curl --silent {http}/small; echo " $AWS_ACCESS_KEY_ID ${AWS_SESSION_TOKEN-unset}"'
    assert run_script(cluster, version, script, variables=variables).stdout == "small own own\n"
    words = run_script(cluster, version, f"{script} {{s3}}", variables=variables).stdout.split()
    assert (len(words[1]), words[2]) == (32, "unset")
    assert words[3].startswith(f"s3://{version.dataset_name}-v1-")


@pytest.mark.parametrize(
    ("request_text", "expected_http_status", "expected_status"),
    [
        (f"{S3_CURL} $AWS_ENDPOINT_URL/$bucket/small", 200, 0),
        (f"{S3_CURL} $AWS_ENDPOINT_URL/$bucket/absent", 404, 0),
        (f"{S3_CURL} $AWS_ENDPOINT_URL/other-bucket/small", 403, 69),
        (f"{CURL} $AWS_ENDPOINT_URL/public-bucket/small", 403, 69),
        (f"{CURL} $AWS_ENDPOINT_URL/$bucket/small", 403, 69),
        (f'url={{http}}; {CURL} "${{url%@1}}@2/small"', 403, 69),
        (f"{shlex.join(AS_NOBODY)} {CURL} {{http}}/small", 403, 69),
        (f"{shlex.join(AS_NOBODY)} {CURL} $AWS_ENDPOINT_URL/$bucket/small", 403, 0),
    ],
    ids=["file", "absent", "bucket", "public", "unsigned", "version", "other-user", "other-user-unsigned"],
)
def test_refusal_fails_the_run(cluster, version, request_text, expected_http_status, expected_status):
    script = f"bucket=$(basename {{s3}}); {request_text} --output /dev/null --write-out '%{{http_code}}'"
    result = run_script(cluster, version, script, expected_status=expected_status)
    assert result.stdout == str(expected_http_status)


@pytest.mark.parametrize(
    ("byte_range", "expected_result"), [(f"{2 * CHUNK_BYTES}-", "503"), ("0-", "ConnectionResetError")]
)
def test_lost_chunk_is_an_error_and_fails_the_run(cluster, tmp_path, byte_range, expected_result):
    version = cluster.publish_files(FILES)
    digest = create_chunk_reference(LARGE[2 * CHUNK_BYTES :]).digest
    for (path,) in cluster.find_chunk_files(version.dataset_id, digest).values():
        path.unlink()
    code = f"print_result(send_request({byte_range!r})); print_result(send_request('0-', 'absent'))"
    analysis, _, _ = start_client(cluster, version, code, tmp_path)
    outcome = analysis.finish(69, "\n")
    assert outcome.stdout.split()[0] == expected_result
    assert "chunk 2 of large" in outcome.stderr


def test_lost_agent_is_an_error_and_fails_the_run(cluster, version, tmp_path):
    analysis, agent, _ = start_client(cluster, version, "print_result(send_request('0-'))", tmp_path)
    agent.kill()
    assert analysis.finish(69, "\n").stdout.startswith("503 ")


def test_lost_gateway_ends_the_run(cluster, version, tmp_path):
    analysis, _, gateway = start_client(cluster, version, "", tmp_path)
    gateway.kill()
    analysis.process.wait()
    assert "the gateway exited" in analysis.finish(69).stderr


@pytest.mark.parametrize("stopped_role", ["agent", "gateway"])
@pytest.mark.parametrize("next_range", ["0-99", "100-199"])
def test_abandoned_request_fails_the_run(cluster, version, tmp_path, stopped_role, next_range):
    code = f"""
        connection = send_request("0-99")
        connection.sock.settimeout(3)
        print_result(connection)
        connection.close()
        input()
        print_result(send_request({next_range!r}))
    """
    analysis, agent, gateway = start_client(cluster, version, code, tmp_path)
    process = agent if stopped_role == "agent" else gateway
    process.send_signal(signal.SIGSTOP)
    assert continue_client(analysis) == "TimeoutError\n"
    process.send_signal(signal.SIGCONT)
    assert continue_client(analysis) == "206 100\n"
    assert "has abandoned" in analysis.finish(69).stderr


@pytest.mark.low_load
@pytest.mark.parametrize("headers", [{}, {"Range": "bytes=0-"}], ids=["whole", "open-ended"])
@pytest.mark.parametrize(
    ("read_bytes", "expected_line", "expected_status"),
    [(100, "100", 0), (1 << 16, "65536", 0), (2 << 20, "TimeoutError", 69)],
    ids=["unread", "all-read", "timeout"],
)
def test_client_may_leave_a_body_unless_it_has_waited(
    cluster, version, tmp_path, headers, read_bytes, expected_line, expected_status
):
    """Only the first 64 KiB are cached."""
    code = f"""
        print_result(send_request("0-65535"))
        input()
        connection = http.client.HTTPConnection(url.netloc)
        connection.request("GET", f"{{url.path}}/large", headers={headers!r})
        with connection.getresponse() as response:
            connection.sock.settimeout(0.5)
            try:
                result = len(response.read({read_bytes}))
            except TimeoutError:
                result = "TimeoutError"
        connection.close()
        print(result, flush=True)
    """
    analysis, agent, _ = start_client(cluster, version, code, tmp_path)
    assert continue_client(analysis) == "206 65536\n"
    agent.send_signal(signal.SIGSTOP)
    line = continue_client(analysis)
    agent.send_signal(signal.SIGCONT)
    assert line == f"{expected_line}\n"
    analysis.finish(expected_status)


def test_unread_data_does_not_count_as_read(cluster, tmp_path):
    files = {str(index): create_random_bytes(2 << 20, index) for index in range(16)}
    code = """
        import sys, time, urllib.request

        for index in range(16):
            headers = {"Range": "bytes=100000-"} if index % 2 else {}
            request = urllib.request.Request(f"{sys.argv[1]}/{index}", headers=headers)
            with urllib.request.urlopen(request) as file:
                print(file.read(4096)[-8:].hex())
                time.sleep(0.02)
    """
    options = ["--max-fetch", "1200KiB", "--stall-timeout", "1"]
    outcome = Analysis(
        cluster, cluster.publish_files(files).label, code, tmp_path, options, ["{http}"]
    ).finish()
    expected = [data[index % 2 * 100000 :][4088:4096].hex() for index, data in enumerate(files.values())]
    assert outcome.stdout.split() == expected


def test_lost_chunk_after_unread_data_does_not_fail_the_run(cluster, tmp_path):
    version = cluster.publish_files(FILES)
    digest = create_chunk_reference(LARGE[CHUNK_BYTES : 2 * CHUNK_BYTES]).digest
    for (path,) in cluster.find_chunk_files(version.dataset_id, digest).values():
        path.unlink()
    code = f"""
        import time
        with (connection := send_request("{CHUNK_BYTES - 65536}-")).getresponse() as response:
            print(len(response.read(52000)))
            time.sleep(4)  # The gateway gives up on a lost chunk sooner.
    """
    analysis, _, _ = start_client(cluster, version, code, tmp_path)
    assert analysis.finish(0, "\n").stdout == "52000\n"


@pytest.mark.parametrize("byte_range", ["0-", f"0-{len(LARGE) - 1}"])
def test_open_responses_hold_bounded_memory(cluster, version, tmp_path, byte_range):
    code = f"""
        responses = [send_request({byte_range!r}).getresponse() for _ in range(300)]
        print(sum(len(response.read(2048)) for response in responses), flush=True)
        input()
    """
    analysis, _, gateway = start_client(cluster, version, code, tmp_path)
    initial_bytes = get_anonymous_bytes(gateway)
    assert continue_client(analysis) == f"{300 * 2048}\n"
    (port,) = {item.laddr.port for item in gateway.net_connections()}
    sockets = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:])
    queued_bytes = sum(int(fields[4][:8], 16) for fields in sockets if fields[1].endswith(f":{port:04X}"))
    held_bytes = get_anonymous_bytes(gateway) - initial_bytes
    analysis.finish(0 if byte_range == "0-" else 69, "\n")
    assert held_bytes + queued_bytes < 80 << 20


def test_request_that_is_abandoned_just_before_the_exit_fails_the_run(cluster, version):
    script = f"{CURL} {{http}}/small; {CURL} --max-time 0.5 --range 0-999999 {{http}}/large || true"
    result = run_script(cluster, version, script, "--max-fetch", "200kB", expected_status=69)
    assert "waited for chunk 0 of large" in result.stderr


@pytest.mark.low_load
@pytest.mark.parametrize(("wait_seconds", "expected_status"), [(0.2, 0), (5.5, 69)])
def test_polars_may_cancel_a_request_soon(cluster, version, wait_seconds, expected_status):
    script = (
        f"{CURL} --user-agent polars/0.55 --max-time {wait_seconds} --range 0-999999 {{http}}/large || true"
    )
    run_script(cluster, version, script, "--max-fetch", "200kB", expected_status=expected_status)


def test_gateway_ends_with_a_killed_launcher(cluster, version, tmp_path):
    analysis, _, gateway = start_client(cluster, version, "", tmp_path)
    analysis.process.kill()
    analysis.process.communicate()  # The gateway has the same standard error.
    assert not psutil.pid_exists(gateway.pid) or not gateway.net_connections()


def test_tasks_are_stale_if_a_path_that_they_requested_differs(cluster, tmp_path):
    source = write_tree(tmp_path / "source", {"edited/file": b"old", "grown/file": b"a", "same/file": b"a"})
    study = Study(cluster, cluster.publish_directory(source), tmp_path)
    s3_request = f"{S3_CURL} $AWS_ENDPOINT_URL/$(basename {{s3}})"
    stale_scripts = {
        "read": f"{CURL} {{http}}/edited/file",
        "head": f"{CURL} --head {{http}}/edited/file",
        "absent": f"{CURL} {{http}}/grown/new",
        "absent-parent": f"{CURL} {{http}}/new/deep/file",
        "index": f"{CURL} {{http}}/grown/",
        "s3-read": f"{s3_request}/edited/file",
        "s3-absent": f"{s3_request}/grown/new",
        "s3-listing": f"{s3_request}'?list-type=2&prefix=gro'",
        "s3-absent-listing": f"{s3_request}'?list-type=2&prefix=new/deep/'",
    }
    current_scripts = {
        "unchanged": f"{CURL} {{http}}/same/ {{http}}/same/file {{http}}/grown/file {{http}}/grown/never",
        "s3-unchanged": f"{s3_request}'?list-type=2&prefix=same/'",
    }
    for task, script in (stale_scripts | current_scripts).items():
        study.run_task(task, f"{script} > out")
    write_tree(source, {"edited/file": b"new", "grown/new": b"new", "new/deep/file": b"new"})
    corrected = cluster.publish_directory(source, study.version.dataset_name)
    assert study.list_tasks("--stale-on", study.version.label) == []
    assert study.list_tasks("--stale-on", corrected.label) == sorted(stale_scripts)
