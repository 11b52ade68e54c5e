"""Tags, `pinch diff` and `pinch verify`."""

import json
import os
import subprocess

import pytest

from pinch.model.digest import CHUNK_BYTES, create_chunk_reference
from pinch.tools.cluster import collector
from pinch.tools.cluster.administration import call_cluster
from tests.support.cluster import create_dataset_name
from tests.support.faults import count_replicas, find_valid_copies, hide_damage_from_audit, list_chunks
from tests.support.trees import create_random_bytes, create_random_files, write_tree
from tests.support.waiting import wait_until
from tests.support.wire import Run, call_metadata, send_request

INVALID_NAME = os.fsdecode(b"caf\xe9")


def run_json(cluster, *arguments):
    result = cluster.run_pinch(*arguments, "--json", check=False)
    assert result.stdout, result.stderr
    return result.returncode, json.loads(result.stdout)


def corrupt_file(path):
    content = path.read_bytes()
    path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))


def test_tag_names_a_version_until_it_is_moved_or_deleted(cluster):
    name = create_dataset_name()
    for content in (b"first", b"second"):
        cluster.publish_files({"file": content}, name)
    assert cluster.run_pinch("tag", f"{name}@1", "paper").stdout == f"{name}@1\n"
    assert cluster.run_pinch("cat", f"{name}@paper/file").stdout == "first"
    assert [version["tags"] for version in run_json(cluster, "versions", name)[1]] == [["paper"], []]

    assert "pass --force" in cluster.run_pinch("tag", name, "paper", check=False).stderr
    assert "is tagged paper" in cluster.run_pinch("delete", f"{name}@1", "--force", check=False).stderr
    assert cluster.read_files(f"{name}@paper") == {"file": b"first"}

    cluster.run_pinch("tag", f"{name}@latest", "paper", "--force")
    assert cluster.read_files(f"{name}@paper") == {"file": b"second"}
    cluster.run_pinch("tag", "--delete", f"{name}@paper")
    assert "@paper does not exist" in cluster.run_pinch("ls", f"{name}@paper", check=False).stderr


@pytest.mark.parametrize("tag", ["7", "latest", "-a"])
def test_tag_that_could_mean_another_version_is_refused(cluster, tag):
    name = cluster.publish_files({"file": b""}).dataset_name
    request = {"version": "1", "force": False}
    status, body = call_metadata(cluster.config, "PUT", f"/v1/datasets/{name}/tags/{tag}", request)
    assert (status, b"invalid tag" in body) == (400, True)


def test_diff_classifies_changes(cluster, tmp_path):
    name = create_dataset_name()
    write_tree(tmp_path, {"same": b"1", "gone/file": b"2", "edited": bytes(5000), "mode": b"3", "kind": b""})
    cluster.publish_directory(tmp_path, name)
    (tmp_path / "gone/file").unlink()
    (tmp_path / "gone").rmdir()
    (tmp_path / "kind").unlink()
    (tmp_path / "mode").chmod(0o700)
    write_tree(tmp_path, {"edited": b"x" * 5000, "kind/a\nb": b"", INVALID_NAME: b"4"})
    cluster.publish_directory(tmp_path, name)

    status, report = run_json(cluster, "diff", f"{name}@1", name, "--exit-code")
    assert (status, report["new_version"]) == (1, f"{name}@2")
    assert {change["path"]: change["change"] for change in report["changes"]} == {
        INVALID_NAME: "added",
        "edited": "modified",
        "gone": "removed",
        "gone/file": "removed",
        "kind": "modified",
        "kind/a\nb": "added",
        "mode": "metadata",
    }
    output = cluster.run_pinch("diff", f"{name}@1", name, "kind").stdout
    assert output == "modified  kind/\nadded     'kind/a\\nb'\n"
    assert run_json(cluster, "diff", name, name, "--exit-code")[0] == 0
    assert "has no path 'absent'" in cluster.run_pinch("diff", name, name, "absent", check=False).stderr
    cluster.run_pinch("delete", f"{name}@1")  # No run remains registered.


def test_datalad_tree_publishes_its_annexed_content(cluster, tmp_path):
    data = create_random_bytes(5000, 0)
    write_tree(tmp_path, {".git/annex/objects/Xk/9f/MD5E-s5000--0.nii": data, "sub-01/anat": None})
    (tmp_path / "sub-01/anat/T1w.nii").symlink_to("../../.git/annex/objects/Xk/9f/MD5E-s5000--0.nii")
    (tmp_path / "sub-01/anat/T2w.nii").symlink_to("../../.git/annex/objects/ab/cd/MD5E-s9--1.nii")
    name = create_dataset_name()
    assert "datalad get" in cluster.run_pinch("publish", tmp_path, name, check=False).stderr
    exclusions = ["--exclude", "sub-*/anat/T2*"]
    assert run_json(cluster, "publish", tmp_path, name, *exclusions)[1]["file_count"] == 1
    assert cluster.read_files(name) == {"sub-01/anat/T1w.nii": data}
    assert run_json(cluster, "verify", name, tmp_path, *exclusions)[1]["differences"] == []


def test_git_repositories_are_published_only_on_request(cluster, tmp_path):
    files = {".gitattributes": b"* annex.backend=MD5E", "sub-01/data.git": b"data"}
    repositories = {".git/config": b"url = https://ada:secret@example.org", "sub-01/.git": b"gitdir: ../.git"}
    write_tree(tmp_path, files | repositories)
    name = create_dataset_name()
    result = cluster.run_pinch("publish", tmp_path, name, "--json")
    assert "skipped .git and 1 more (see --include-git)" in result.stderr
    assert json.loads(result.stdout)["skipped_repositories"] == [".git", "sub-01/.git"]
    assert cluster.read_files(name) == files

    assert "skipped" not in cluster.run_pinch("publish", tmp_path, name, "--include-git").stderr
    assert cluster.read_files(name) == files | repositories
    (tmp_path / ".git/config").write_bytes(b"changed")
    assert "has no copy of .git and 1 more" in cluster.run_pinch("verify", f"{name}@1", tmp_path).stderr
    assert run_json(cluster, "verify", f"{name}@2", tmp_path)[0] == 1


@pytest.mark.parametrize("path", ["client.toml", "credentials.json", "nodes/storage-0/node.toml"])
def test_credentials_are_not_published(cluster, tmp_path, path):
    write_tree(tmp_path, {"data": b"data", "code/settings": (cluster.directory / path).read_bytes()})
    name = create_dataset_name()
    result = cluster.run_pinch("publish", tmp_path, name, check=False)
    assert (result.returncode, "code/settings: it holds a Pinch token or key" in result.stderr) == (2, True)
    assert cluster.run_pinch("publish", tmp_path, name, "--exclude=settings").stdout == f"{name}@1\n"


@pytest.mark.parametrize("form", ["utf-16-le", "utf-16-be", "indented", "sorted"])
def test_credentials_that_an_editor_has_saved_are_not_published(cluster, tmp_path, form):
    if form.startswith("utf"):
        data = ("\ufeff" + " " * 1500 + cluster.config.token).encode(form)
    else:
        credentials = json.loads((cluster.directory / "credentials.json").read_text())
        data = json.dumps(
            credentials, indent=2 if form == "indented" else 40, sort_keys=form == "sorted"
        ).encode()
    name = "credentials.json" if form == "sorted" else "settings"
    result = cluster.run_pinch(
        "publish", write_tree(tmp_path, {name: data}), create_dataset_name(), check=False
    )
    assert result.returncode == 2 and "Pinch" in result.stderr, result.stderr


@pytest.mark.parametrize("encoding", ["utf-16-le", "utf-16-be"])
@pytest.mark.parametrize("comment_length", [0, 1500])
def test_token_in_utf_16_without_a_mark_is_not_published(cluster, tmp_path, encoding, comment_length):
    text = f"# é{' ' * comment_length}\n{cluster.config.token}"
    source = write_tree(tmp_path, {"settings": text.encode(encoding)})
    result = cluster.run_pinch("publish", source, create_dataset_name(), check=False)
    assert result.returncode == 2 and "holds a Pinch token" in result.stderr, result.stderr


@pytest.mark.parametrize(("command", "path"), [("ls", ""), ("cat", "/a")])
def test_full_standard_output_is_reported_without_a_traceback(cluster, command, path):
    label = cluster.publish_files({"a": b"1"}).label
    with open("/dev/full", "wb") as stdout:
        options = {"capture_output": False, "stdout": stdout, "stderr": subprocess.PIPE, "check": False}
        result = cluster.run_pinch(command, label + path, **options)
    assert (result.returncode, result.stderr) == (1, "pinch: [Errno 28] No space left on device\n")


def test_ls_quotes_control_characters_only_on_a_terminal(cluster):
    label = cluster.publish_files({"a\x1b[2J": b""}).label
    assert cluster.run_pinch("ls", label).stdout == "a\x1b[2J\n"
    controller, terminal = os.openpty()
    with open(controller, "rb") as output, open(terminal, "wb") as stdout:
        cluster.run_pinch("ls", label, capture_output=False, stdout=stdout)
        assert output.readline() == b"'a\\x1b[2J'\r\n"


def test_verify_compares_a_directory_by_content(cluster, tmp_path):
    large = create_random_bytes(2 * CHUNK_BYTES + 1, 0)
    write_tree(tmp_path, {"a/large": large, "a/gone": b"1", "b/time": b"2", "empty": None, "small": b"abc"})
    label = cluster.publish_directory(tmp_path).label
    os.utime(tmp_path / "b/time", (1, 1))
    assert run_json(cluster, "verify", label, tmp_path)[0] == 0

    for path, content in (("a/large", b"!" + large[1:]), ("small", b"abd")):
        status = (tmp_path / path).stat()
        (tmp_path / path).write_bytes(content)
        os.utime(tmp_path / path, ns=(status.st_atime_ns, status.st_mtime_ns))
    (tmp_path / "a/gone").unlink()
    write_tree(tmp_path, {"empty/new": b"", "b/new/file": b"", INVALID_NAME: b""})
    status, report = run_json(cluster, "verify", label, tmp_path)
    assert (status, report["is_equal"]) == (1, False)
    assert {item["path"]: item["difference"] for item in report["differences"]} == {
        "a/large": "modified",
        "small": "modified",
        "a/gone": "missing",
        "b/time": "metadata",
        "b/new": "extra",
        "empty/new": "extra",
        INVALID_NAME: "extra",
    }
    assert run_json(cluster, "verify", f"{label}/a", tmp_path / "a")[1]["counts"]["modified"] == 1


@pytest.mark.node_fault
def test_verify_finds_and_repairs_bad_replicas(create_cluster):
    cluster = create_cluster(3)
    files = create_random_files(20, 5000, 0)
    version = cluster.publish_files(files)
    chunks = list_chunks(cluster, version)
    status, report = run_json(cluster, "verify", version.label)
    assert (status, report["replica_count"]) == (0, 2 * len(chunks) + 1)

    def find_replicas(path):
        digest = create_chunk_reference(files[path]).digest
        return [
            (node, paths[0]) for node, paths in cluster.find_chunk_files(version.dataset_id, digest).items()
        ]

    damaged_node, damaged_file = find_replicas("file-00001")[0]
    missing_node, missing_file = find_replicas("file-00002")[0]
    corrupt_file(damaged_file)
    hide_damage_from_audit(damaged_file)
    missing_file.unlink()
    status, report = run_json(cluster, "verify", version.label)
    assert status == 1
    assert {(item["problem"], item["node"], item["path"]) for item in report["problems"]} == {
        ("damaged", damaged_node, "file-00001"),
        ("missing", missing_node, "file-00002"),
    }
    wait_until(lambda: count_replicas(cluster, version, chunks) == {2}, "the repair")

    page = version.root.chunk

    def is_page_valid():
        return all(find_valid_copies(cluster, version.dataset_id, [page], ["metadata-0"]).values())

    def verify_corrupt_page():
        corrupt_file(cluster.find_chunk_files(version.dataset_id, page.digest)["metadata-0"][0])
        status, report = run_json(cluster, "verify", version.label)
        return status, [(item["problem"], item["node"], item["path"]) for item in report["problems"]]

    result = verify_corrupt_page()
    # A replica checks each new version once, and that check may repair the page before `verify` reads it.
    if result == (0, []) and is_page_valid():
        result = verify_corrupt_page()
    assert result == (1, [("damaged", cluster.get_node("metadata-0").address, None)])
    wait_until(is_page_valid, "the repair of the page")

    for _, path in find_replicas("file-00003"):
        corrupt_file(path)
    status, report = run_json(cluster, "verify", version.label)
    assert (status, report["problems"][-1]["problem"], report["problems"][-1]["path"]) == (
        69,
        "lost",
        "file-00003",
    )

    cluster.kill_nodes("storage-0")
    status, report = run_json(cluster, "verify", version.label, "--exclude", "file-00003")
    assert (status, list(report["unchecked_nodes"])) == (69, ["storage-0"])


def test_run_that_meets_a_corrupt_replica_starts_its_repair(create_cluster):
    cluster = create_cluster(2)
    data = b"text" * 5000
    version = cluster.publish_files({"file": data})
    chunk = create_chunk_reference(data)
    (path,) = cluster.find_chunk_files(version.dataset_id, chunk.digest)["storage-0"]
    corrupt_file(path)
    hide_damage_from_audit(path)

    def read_and_count_replicas():  # Each run reads one of the two replicas.
        assert cluster.run_pinch("cat", f"{version.label}/file").stdout == data.decode()
        return count_replicas(cluster, version, [chunk]) == {2}

    wait_until(read_and_count_replicas, "the repair")


def test_verification_needs_a_capability_for_the_dataset(cluster):
    version, other = (cluster.publish_files({"file": bytes(5000)}) for _ in range(2))
    address = cluster.get_node("storage-0").address
    with Run(cluster.config, version.label) as run:
        for dataset_id, expected_status in ((version.dataset_id, 200), (other.dataset_id, 403)):
            path = f"/v1/chunks/{dataset_id}/verify"
            assert (
                send_request(cluster.config, address, "POST", path, [], run.capability)[0] == expected_status
            )


def test_collection_pages_through_inventories(create_cluster, monkeypatch):
    monkeypatch.setattr(collector, "INVENTORY_PAGE_SIZE", 7)
    monkeypatch.setattr(collector, "MIN_MERGE_COUNT", 5)
    cluster = create_cluster(2)
    files = create_random_files(300, 3000, 0)
    old = cluster.publish_files(files, "study")
    new = cluster.publish_files(dict(list(files.items())[::2]), "study")
    cluster.run_pinch("delete", old.label)
    result = call_cluster(lambda metadata: collector.collect_garbage(metadata, "study"), cluster.config)
    assert result.errors == []
    stored = {path.name for path in cluster.find_chunk_files(new.dataset_id)["storage-0"]}
    assert stored == {chunk.digest.hex() for chunk in list_chunks(cluster, new)}


def test_published_results_directory_equals_its_version(cluster, tmp_path):
    """The run's record in it is not published."""
    label, results = cluster.publish_files({"a": b"1"}).label, tmp_path / "results"
    cluster.run_pinch("run", label, "--results-directory", results, "sh", "-c", "echo > $PINCH_RESULTS/b")
    result = cluster.run_pinch("verify", cluster.publish_directory(results).label, results)
    assert ".pinch-results.json" in result.stderr
