"""Writes a compatibility fixture with the current code. See README.md."""

import json
import os
import sys
import tarfile
import tempfile
from pathlib import Path

import click

from pinch.model.digest import CHUNK_BYTES
from pinch.model.manifest import CHUNKS_PER_SEGMENT
from pinch.tools.cluster.launcher import stop_cluster
from pinch.tools.cluster.processes import load_local_cluster, save_local_cluster
from tests.compatibility.check_fixture import describe_tree, read_trace
from tests.support.cluster import Cluster
from tests.support.trees import create_random_bytes, write_tree
from tests.support.waiting import wait_until

NEVER_SECONDS = 1e12
READS = [["sub-01/raw.bin", offset, 1000] for offset in (CHUNK_BYTES + 70_000, 0, 3_000_000, 500_000)]
ANALYSIS = f"""
import pinch
for path, offset, length in {READS}:
    with pinch.open().open(path) as file:
        file.seek(offset)
        file.read(length)
"""


def populate_cluster(cluster, source):
    """Return the content of expected.json."""
    files = {f"index/{index:04}": b"%d" % index for index in range(1500)}  # Several manifest pages.
    files |= {
        "sub-01/raw.bin": create_random_bytes(1009, 0) * 5000,
        "sub-01/café au lait.tsv": create_random_bytes(5000, 1),
        os.fsdecode(b"caf\xe9"): b"",
        "empty": None,
    }
    write_tree(source, files)
    (source / "sub-01/raw.bin").chmod(0o440)
    for path, target in {"latest": "sub-01", "sub-01/link.bin": "raw.bin", "loop": "loop"}.items():
        (source / path).symlink_to(target)
    versions = {}

    def publish_source(directory, name):
        version = cluster.publish_directory(directory, name)
        versions[version.label] = {
            "manifest_digest": version.manifest_digest,
            "tags": [],
            "tree": describe_tree(directory),
        }

    publish_source(source, "study")
    write_tree(source, {"sub-02/events.tsv": create_random_bytes(3000, 2)})
    publish_source(source, "study")
    with (source / "sub-02/segmented.bin").open("wb") as file:
        file.seek(CHUNKS_PER_SEGMENT * CHUNK_BYTES)
        file.write(b"end")
    publish_source(source, "study")
    publish_source(source / "sub-01", "pilot")
    cluster.run_pinch("delete", "study@2")
    del versions["study@2"]
    cluster.run_pinch("gc")
    for label, tag in (("study@1", "paper"), ("study@3", "v2.0")):
        cluster.run_pinch("tag", label, tag)
        versions[label]["tags"].append(tag)
    for user in ("reader", "revoked"):
        options = ["--role=read", "--dataset=study", "--days=0", f"--user={user}"]
        cluster.run_pinch("token", "create", *options, "--output", cluster.directory / f"{user}.toml")
    cluster.run_pinch("token", "revoke", "--user=revoked")
    command = ["python", "-c", ANALYSIS]
    cluster.run_pinch("run", "study@1", "--no-mount", "--", sys.executable, *command[1:])
    trace = wait_until(lambda: read_trace(cluster, "study@1", command), "the trace")
    cluster.run_pinch("cluster", "set", "copies", "3")
    add_tasks(cluster.run_pinch, "study@1")
    return {
        "copy_count": 3,
        "versions": versions,
        "next_version": "study@4",
        "trace": {"version": "study@1", "command": command, "accesses": trace},
    }


def add_tasks(run_pinch, label):
    """Leave the study that check_fixture.check_tasks expects. `run_pinch` takes `check`."""

    def run_task(name, script, check=True):
        run_pinch("run", label, "--study=rates", f"--task={name}", "--", "sh", "-c", script, check=check)

    run_task("committed", "seq 1 2000 > {results}/out")
    run_pinch("study", "commit", "rates", "--expect=1")
    run_task("pending", "seq 2 2000 > {results}/out")
    run_task("failed", "exit 3", check=False)


def filter_member(member):
    if Path(member.name).name == "logs":
        return None
    member.uid = member.gid = 0
    member.uname = member.gname = ""
    return member


@click.command()
@click.argument("archive", type=click.Path(dir_okay=False, path_type=Path))
def main(archive):
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name, "cluster")
        with Cluster(directory, embedded_metadata=False, trace_retention_seconds=NEVER_SECONDS) as cluster:
            expected = populate_cluster(cluster, Path(name, "source"))
            cluster.wait_until_healthy()
            stop_cluster(directory)
        (directory / "expected.json").write_text(json.dumps(expected))
        state = load_local_cluster(directory)
        for node in state.nodes:
            node.data_directory = os.path.relpath(node.data_directory, cluster.directory)
        save_local_cluster(directory, state)
        with tarfile.open(archive, "x:xz") as file:
            file.add(directory, ".", filter=filter_member)


if __name__ == "__main__":
    main()
