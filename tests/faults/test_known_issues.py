"""Known issues of the README. Only an issue's own symptom is an expected failure: a broken setup fails."""

import subprocess
import tomllib
import uuid
from pathlib import Path

import pytest

from pinch.common.errors import UsageError
from pinch.model.protocol import AdmissionRequest
from pinch.tools.cluster.processes import find_process
from tests.faults.test_late_requests import drop_publish_end
from tests.faults.test_replica_restart import request_path
from tests.integration.test_import_sources import DATA, create_listing, import_url, serve_responses
from tests.libraries.test_unreported_failures import FILE_BYTES, create_script
from tests.support.cluster import PINCH_COMMAND
from tests.support.runs import Analysis, run_script
from tests.support.trees import create_random_files, write_tree
from tests.support.waiting import TIMEOUT_SECONDS, wait_until
from tests.support.wire import Run, call_metadata, send_request


class KnownIssueError(Exception):
    """The symptom of a known issue. Unlike AssertionError, no helper or fixture raises it."""


def mark_known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=KnownIssueError, reason=reason)


def check_symptom(is_present, details):
    if is_present:
        raise KnownIssueError(details)


def create_clock_prefix(directory, offset_days):
    """Return a command prefix that adds `offset_days` to `time.time` in a Python process."""
    (directory / "sitecustomize.py").write_text(
        f"import time\nget_time = time.time\ntime.time = lambda: get_time() + {offset_days} * 86400\n"
    )
    return ["sh", "-c", 'PYTHONPATH="$0${PYTHONPATH:+:$PYTHONPATH}" exec "$@"', str(directory)]


@mark_known_issue("a refusal is recorded only in a memory file, which ends with its descriptor")
def test_closing_all_descriptors_hides_no_refusal(cluster, tmp_path):
    label = cluster.publish_files({"data.bin": bytes(FILE_BYTES)}).label
    body = "print(count_bytes({'cache_budget': '1kB'})); os.closerange(3, 999)"
    result = run_script(cluster, create_script(body), tmp_path, label)
    assert result.stdout == "0\n" and "budget" in result.stderr, result.stderr
    check_symptom(result.returncode == 0, result.stderr)
    assert result.returncode == 75, result.stderr


@mark_known_issue("a task worker without a socket cannot be told from a script")
def test_task_worker_without_a_socket_returns_no_result_after_a_failure(cluster, tmp_path):
    label = cluster.publish_files({"data.bin": bytes(FILE_BYTES)}).label
    body = """
        import subprocess
        if len(sys.argv) == 2:
            pipes = dict.fromkeys(("stdin", "stdout"), subprocess.PIPE)
            with subprocess.Popen([sys.executable, *sys.argv, "worker"], text=True, **pipes) as worker:
                print("task", file=worker.stdin, flush=True)
                print(worker.stdout.readline(), end="")
        else:
            import pinch
            for _ in sys.stdin:
                print(count_bytes(LIMITED), flush=True)
    """
    result = run_script(cluster, create_script(body), tmp_path, label)
    assert "chunk 0 of data.bin" in result.stderr, result.stderr
    check_symptom((result.returncode, result.stdout) == (0, "0\n"), result.stderr)


@mark_known_issue("the responses equal those for a Zarr 2 array whose .zarray is forbidden")
def test_numeric_file_names_are_imported_from_a_server_that_forbids_dot_files(cluster):
    files = {"101": DATA, "102": DATA}
    site = {"/study/": create_listing(*files)} | {f"/study/{name}": DATA for name in files}
    with serve_responses(
        lambda request: (403, {}, b"") if "/." in request.path else site.get(request.path)
    ) as port:
        try:
            assert import_url(cluster, f"http://127.0.0.1:{port}/study/") == files
        except UsageError as error:
            check_symptom("Zarr store" in str(error), error)
            raise


@mark_known_issue("the calling thread resolves each path in the manifest")
def test_prefetch_does_not_wait_for_a_manifest_page(create_cluster, tmp_path):
    """The page is unavailable from the start, so that it cannot be read ahead. A wait ends with an error."""
    cluster = create_cluster(2)
    files = create_random_files(200, 2000, 0)
    version = cluster.publish_files(files)
    with Run(cluster.config, version.label) as run:
        digests = {page.digest for page in run.manifest.iterate_pages()} - {version.root.chunk.digest}
    assert digests
    for digest in digests:
        for (path,) in cluster.find_chunk_files(version.dataset_id, digest).values():
            path.unlink()
    code = """
        import sys, pinch
        dataset = pinch.open(sys.argv[1], stall_timeout=2)
        print("opened")
        dataset.prefetch(sys.argv[2])
        print("returned")
    """
    result = run_script(cluster, code, tmp_path, version.label, max(files))
    check_symptom(result.stdout == "opened\n" and "manifest page" in result.stderr, result.stderr)
    assert result.stdout == "opened\nreturned\n", result.stderr


@mark_known_issue("the token is unlisted, and its time of issue is later than the revocation")
def test_revocation_covers_a_cache_token_from_a_fast_clock(create_cluster, tmp_path):
    cluster = create_cluster(2)
    command = [
        *create_clock_prefix(tmp_path, 1),
        *PINCH_COMMAND,
        "cache",
        "add",
        cluster.directory,
        "cache-1",
    ]
    options = ["127.0.0.1:1", "--size", "16MiB", "--site", "east"]
    node_directory = subprocess.check_output([*command, *options], text=True, timeout=TIMEOUT_SECONDS).strip()
    token = tomllib.loads(Path(node_directory, "node.toml").read_text())["token"]
    assert call_metadata(cluster.config, "GET", "/v1/revocations", token=token)[0] == 200
    cluster.run_pinch("token", "revoke", "--user", "cache-1")
    status, _ = call_metadata(cluster.config, "GET", "/v1/revocations", token=token)
    check_symptom(status == 200, "the revoked token is accepted")
    assert status == 401


@mark_known_issue("nothing repeats the request that ends a run's registration")
def test_run_that_is_cut_off_at_its_end_does_not_block_deletion(create_cluster, tmp_path):
    cluster = create_cluster(2)
    label = cluster.publish_files({"file": DATA}).label
    code = "import pinch; print(len(pinch.open().open('file').read()), flush=True); input()"
    analysis = Analysis(cluster, label, code, tmp_path, ["--no-mount"])
    assert analysis.process.stdout.readline() == f"{len(DATA)}\n"
    cluster.kill_nodes(*cluster.metadata_names)
    analysis.finish(text="\n")
    cluster.start_nodes()
    result = cluster.run_pinch("delete", label, check=False)
    check_symptom(result.returncode != 0 and "1 registered run" in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr


@mark_known_issue("without a commit, only a separate request ends the registration")
def test_unchanged_publish_that_is_cut_off_at_its_end_does_not_block_collection(
    cluster, monkeypatch, tmp_path
):
    source = write_tree(tmp_path / "source", {"file": DATA})
    name = cluster.publish_directory(source).dataset_name
    drop_publish_end(monkeypatch)
    assert cluster.publish_directory(source, name).number == 1
    result = cluster.run_pinch("gc", name, check=False)
    check_symptom("1 unfinished publish" in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr


@mark_known_issue("a starting replica breaks the tie between two clocks with its own")
def test_replica_that_starts_with_a_wrong_clock_while_another_is_down_admits_runs(create_cluster, tmp_path):
    cluster = create_cluster(2, embedded_metadata=False, revocation_interval_seconds=0.2)
    name = cluster.publish_files({"file": DATA}).dataset_name
    token = cluster.run_pinch(
        "token", "create", "--role", "read", "--all-datasets", "--days", 30
    ).stdout.strip()

    def wait_for_quorum():
        wait_until(lambda: request_path(cluster, "metadata-1", "/v1/datasets")[0] == 200, "a quorum", 240)

    def request_admission():
        address, request = (
            cluster.get_node("metadata-1").address,
            AdmissionRequest(name, "1", uuid.uuid4().hex, None),
        )
        response = send_request(cluster.config, address, "POST", "/v1/runs", request, token)
        return response[0] != 503 and response

    cluster.kill_nodes("metadata-2")
    wait_for_quorum()
    assert wait_until(request_admission, "an admission")[0] == 200
    find_process(cluster.get_node("metadata-1")).terminate()
    wait_until(lambda: find_process(cluster.get_node("metadata-1")) is None, "the exit")
    cluster.start_node("metadata-1", create_clock_prefix(tmp_path, 40))
    wait_for_quorum()
    status, body = wait_until(request_admission, "an admission")
    check_symptom(status == 401 and b"the token has expired" in body, body)
    assert status == 200, body
