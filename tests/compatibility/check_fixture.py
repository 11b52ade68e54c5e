"""Starts the cluster of an extracted fixture, and compares all that it holds with expected.json."""

import contextlib
import hashlib
import json
import os
import shutil
import sys
import zlib
from pathlib import Path

from pinch.common.config import load_client_config
from pinch.common.system.files import read_checked_file
from pinch.model.trace import Segment
from pinch.server.metadata.backup import Backup
from pinch.server.node.runner import DATA_FORMAT_VERSION
from pinch.tools.cluster.administration import call_cluster
from pinch.tools.cluster.backup import fetch_backup
from pinch.tools.cluster.launcher import stop_cluster
from pinch.tools.cluster.processes import load_local_cluster, save_local_cluster, start_process
from pinch.worker.agent.identity import create_trace_query
from tests.support.cluster import Cluster, run_pinch
from tests.support.waiting import wait_until
from tests.support.wire import Run, send_request

READ_FILES = """
import hashlib, json, pinch, sys
dataset = pinch.open()
print(json.dumps({path: hashlib.sha256(dataset.open(path).read()).hexdigest() for path in sys.argv[1:]}))
"""


def check_inline_files(cluster, label, tree):
    """Their location in the manifest depends on its format version. In each, they count as fetched."""
    digests = {path: description[2] for path, description in tree.items() if path.startswith("index/")}
    report_file = cluster.directory / "report.json"
    options = ["--no-mount", "--no-prefetch", "--report", report_file]
    result = cluster.run_pinch("run", label, *options, "--", sys.executable, "-c", READ_FILES, *digests)
    assert json.loads(result.stdout) == digests
    report = json.loads(report_file.read_text())
    assert report["distinct_bytes_fetched"] >= report["bytes_fetched"] > report["bytes_read"] > 0


def describe_tree(directory):
    """Return each path's mode, modification time and SHA-256 or symlink target."""
    tree = {}
    for path in directory.rglob("*"):
        status = path.lstat()
        tree[str(path.relative_to(directory))] = description = [status.st_mode, status.st_mtime_ns]
        if path.is_symlink():
            description.append(os.readlink(path))
        elif path.is_file():
            with path.open("rb") as file:
                description.append(hashlib.file_digest(file, "sha256").hexdigest())
    return tree


def read_trace(cluster, label, command):
    """Return the accesses of the command's complete trace, if every replica has it."""
    with Run(cluster.config, label, create_trace_query(command)) as run:
        if [(trace.is_complete, trace.segment_count) for trace in run.admission.traces] != [(True, 1)]:
            return None
        path = f"/v1/traces/{run.dataset_id}/{run.admission.traces[0].run_id}/0"
        addresses = cluster.config.metadata_addresses
        responses = {
            send_request(cluster.config, item, "GET", path, token=run.capability) for item in addresses
        }
    if [status for status, _ in responses] != [200]:
        return None
    segment = Segment.decode(responses.pop()[1])
    columns = zip(segment.path_indexes, segment.offsets, segment.lengths, strict=True)
    return [[os.fsdecode(segment.paths[index]), offset, length] for index, offset, length in columns]


def relocate_cluster(directory):
    state = json.loads((directory / "cluster.json").read_text())
    for node in state["nodes"]:
        node["data_directory"] = str(directory / "data" / node["name"])
    (directory / "cluster.json").write_text(json.dumps(state))


def check_output_directory(directory):
    """A new mount shows the version with the stored changes, as a local copy with the same changes does."""
    script = """
    describe() { (cd "$1" && find . -mindepth 1 -printf '%p %y %m %l\\n' | sort); }
    diff -r "$1" "$2" && diff <(describe "$1") <(describe "$2")
    """
    state = json.loads((directory / "output/.pinch-overlay/changes.json").read_text())
    with Cluster(directory, 2, embedded_metadata=False) as cluster:
        command = ["bash", "-c", script, "bash", "{data}", directory / "expected"]
        arguments = ["run", "study@1", "--output-directory", directory / "output", "--", *command]
        result = cluster.run_pinch(*arguments, check=False)
        if "writer_run_id" not in state:  # It does not distinguish a deletion from a lost rewrite.
            assert result.returncode == 2 and "lacks a/deleted, a/renamed, b:" in result.stderr
            cluster.run_pinch("output", "adopt", directory / "output")
            result = cluster.run_pinch(*arguments, check=False)
        assert result.returncode == 0, result.stderr
        check_save(cluster, directory)


def check_save(cluster, directory):
    """Everything but the patched and renamed files is saved. See create_output_fixture.py."""
    kept_paths = ["a/patched", "a/appended", "a/truncated", "a/private", "a/renamed", "moved", "b", "c"]
    expected = cluster.read_files("study@1") | {"a/rewritten": b"new\n", "new/file": b"1\n"}
    del expected["a/deleted"]
    exclusions = [f"--exclude=./{path}" for path in [*kept_paths, "new/link"]]
    cluster.run_pinch("save", directory / "output", "study", ".", "--replace", *exclusions)
    assert cluster.read_files("study@2") == expected


def check_tokens(cluster, reference, digest):
    """The configurations reader.toml and revoked.toml hold a valid and a revoked token."""
    results = [
        cluster.run_pinch(
            "cat",
            reference,
            environment=cluster.environment | {"PINCH_CONFIG": str(cluster.directory / f"{user}.toml")},
            text=False,
            check=False,
        )
        for user in ("reader", "revoked")
    ]
    assert [result.returncode for result in results] == [0, os.EX_NOPERM], results[0].stderr
    assert hashlib.sha256(results[0].stdout).hexdigest() == digest


def list_versions(cluster):
    """Omit those of the study that check_tasks examines."""
    listing = json.loads(cluster.run_pinch("versions", "--json").stdout)
    return [item for item in listing if not item["version"].startswith("rates@")]


def check_tasks(cluster):
    """Releases from 2fda4512 on leave a study. Its pending result survives a collection."""
    wait_until(
        lambda: len(call_cluster(fetch_backup, cluster.config).select_records("tasks/")) == 1,
        "all but the pending task to be packed",
    )
    tasks = json.loads(cluster.run_pinch("study", "status", "rates", "--json").stdout)["tasks"]
    expected_states = {"committed": "succeeded", "failed": "failed", "pending": "succeeded"}
    assert {task["name"]: task["state"] for task in tasks} == expected_states
    cluster.run_pinch("metadata", "allow-gc")
    cluster.run_pinch("gc")
    cluster.run_pinch("study", "discard", "rates", "--task=failed")
    cluster.run_pinch("study", "commit", "rates", "--expect=1")
    assert cluster.read_files("rates") == {
        f"{name}/out": b"".join(b"%d\n" % number for number in range(start, 2001))
        for name, start in (("committed", 1), ("pending", 2))
    }
    provenance = json.loads(cluster.run_pinch("provenance", "rates@1/committed/out", "--json").stdout)
    assert "study@1" in json.dumps(provenance)


def check_format_versions(cluster):
    """Every earlier release refuses an identity with another version and a valid checksum."""
    for node in cluster.nodes:
        path = Path(node.data_directory, "identity.json")
        assert json.loads(path.read_bytes())["format_version"] == DATA_FORMAT_VERSION > 1, node.name
        assert path.with_suffix(".crc32").read_bytes() == b"%08x" % zlib.crc32(path.read_bytes())
    backup_path = Path(cluster.run_pinch("metadata", "backup", cluster.directory).stdout.strip())
    assert read_checked_file(backup_path, Backup).format_version == DATA_FORMAT_VERSION


def check_backup(directory, has_tasks):
    """Restore the catalog on empty replicas, as docs/runbooks.md says."""
    trees = json.loads((directory / "expected.json").read_text())
    state = load_local_cluster(directory)
    for node in state.nodes:
        start_process(directory, node, bootstrap=True)
    save_local_cluster(directory, state)
    try:
        environment = os.environ | {"PINCH_CONFIG": str(directory / "client.toml")}
        config = load_client_config(directory / "client.toml")
        wait_until(lambda: all(is_serving(config, node) for node in state.nodes), "the nodes")
        run_pinch("metadata", "restore", directory / "metadata.backup", environment=environment)
        with Cluster(directory, 2, embedded_metadata=False) as cluster:
            cluster.wait_until_healthy()
            assert {item["version"]: item["tags"] for item in list_versions(cluster)} == {
                "study@1": ["paper"],
                "study@2": [],
            }
            for label, tree in trees.items():
                cluster.run_pinch("export", label, directory / label, "--processes=1")
                assert describe_tree(directory / label) == tree, label
            check_tokens(cluster, "study@1/sub-1/raw.bin", trees["study@1"]["sub-1/raw.bin"][2])
            # The replicas copy each version's only manifest page from the storage nodes in the background.
            dataset_id = cluster.list_versions("study")[0].dataset_id
            expected_counts = [len(trees)] * 3
            wait_until(
                lambda: count_replica_pages(cluster, dataset_id) == expected_counts, "the manifest pages"
            )
            for label in trees:
                cluster.run_pinch("verify", label)
            check_format_versions(cluster)
            if has_tasks:
                check_tasks(cluster)
    finally:
        stop_cluster(directory)


def count_replica_pages(cluster, dataset_id):
    directories = map(cluster.get_data_directory, cluster.metadata_names)
    return [len(list(directory.glob(f"chunks/{dataset_id}/*/*"))) for directory in directories]


def is_serving(config, node):
    path = "/v1/placement" if node.role == "metadata" else "/metrics"
    with contextlib.suppress(ConnectionError):
        return send_request(config, node.address, "GET", path)[0] == 200


def check_fixture(directory, has_tasks):
    relocate_cluster(directory)
    if (directory / "output").exists():
        check_output_directory(directory)
        return
    if (directory / "metadata.backup").exists():
        check_backup(directory, has_tasks)
        return
    expected = json.loads((directory / "expected.json").read_text())
    with Cluster(directory, embedded_metadata=False) as cluster:
        assert cluster.wait_until_healthy().copy_count == expected.get("copy_count", 2)
        trace = expected["trace"]
        assert read_trace(cluster, trace["version"], trace["command"]) == trace["accesses"]

        listing = list_versions(cluster)
        assert {item["version"]: (item["manifest_digest"], item["tags"]) for item in listing} == {
            label: (item["manifest_digest"], item["tags"]) for label, item in expected["versions"].items()
        }
        for label, version in expected["versions"].items():
            name = label.partition("@")[0]
            reference = f"{name}@{version['tags'][0]}" if version["tags"] else label
            cluster.run_pinch("verify", reference)
            cluster.run_pinch("export", reference, directory / "export", "--processes=1")
            assert describe_tree(directory / "export") == version["tree"], label
            shutil.rmtree(directory / "export")

        check_inline_files(cluster, trace["version"], expected["versions"][trace["version"]]["tree"])
        path = trace["accesses"][0][0]
        digest = expected["versions"][trace["version"]]["tree"][path][2]
        check_tokens(cluster, f"{trace['version']}/{path}", digest)

        assert cluster.publish_files({"new": b""}, "study").label == expected["next_version"]
        check_format_versions(cluster)
        if has_tasks:
            check_tasks(cluster)
        for node in cluster.nodes:
            assert not list(Path(node.data_directory).glob("**/corrupt-*")), node.name
            assert not list(Path(node.data_directory).glob("quarantine/*")), node.name


if __name__ == "__main__":
    check_fixture(Path(sys.argv[1]).resolve(), "--has-tasks" in sys.argv)
