"""What a publish refuses, skips and reports."""

import json
import os
import shutil
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor

import pytest

from pinch.common.errors import UsageError
from pinch.tools.publisher import publish
from tests.support.cluster import PINCH_COMMAND, create_dataset_name
from tests.support.trees import write_tree
from tests.support.wire import call_metadata

KEY = b"SHA256E-s3000000--%064d.bin" % 7
LFS_POINTER = b"version https://git-lfs.github.com/spec/v1\noid sha256:%064d\nsize 12345\n" % 7
DVC_POINTER = b"outs:\n- md5: a304afb96060aad90176268345e10355\n  size: 5\n  path: data.bin\n"
PLACEHOLDERS = {
    "annex": b"/annex/objects/%b\n" % KEY,
    "annex-crlf": b"/annex/objects/MD5E-s5--0.nii.gz\r\n",
    "annex-url": b"/annex/objects/URL--https&c%%example.org%a\n",
    "annex-long": b"/annex/objects/%b\n" % KEY + b"/annex/ a further line\n" * 200,
    "annex-link-as-file": b"../../.git/annex/objects/Xk/9f/%b/%b" % (KEY, KEY),
    "lfs": LFS_POINTER,
    "lfs-windows": b"\xef\xbb\xbf" + LFS_POINTER.replace(b"\n", b"\r\n"),
    "lfs-hawser": LFS_POINTER.replace(b"git-lfs", b"hawser"),
    "fat": b"#$# git-fat %040d %20d\n" % (7, 5000),
    "data.bin.dvc": DVC_POINTER,
    ".scan.nii.icloud": b"bplist00\xd3\\NSURLNameKey_\x10\x10NSURLFileSizeKey",
}
SESSIONS = {f"session-{index}/data": b"%d" % index for index in range(4)}


def assert_refused(cluster, source, message, *options, **keywords):
    name = create_dataset_name()
    result = cluster.run_pinch("publish", source, name, *options, check=False, **keywords)
    assert (result.returncode, result.stdout) == (2, "")
    assert message in result.stderr
    assert call_metadata(cluster.config, "GET", f"/v1/datasets/{name}/versions")[0] == 404
    return result.stderr


def test_every_placeholder_is_named(cluster, tmp_path):
    write_tree(tmp_path / "sub-01", PLACEHOLDERS)
    message = assert_refused(cluster, tmp_path, "git lfs pull")
    assert [name for name in PLACEHOLDERS if f"sub-01/{name}: it is " not in message] == []


def test_submodule_without_content_is_refused(cluster, tmp_path):
    modules = b'[submodule "raw"]\r\n\tpath = inputs/raw data\r\n\turl = ./raw\r\n'
    write_tree(tmp_path, {".gitmodules": modules, "inputs/notes": b""})
    for name in ("raw data", "empty"):
        (tmp_path / "inputs" / name).mkdir()
    for source in (tmp_path, tmp_path / "inputs"):
        assert_refused(cluster, source, "inputs/raw data: it is a git submodule")
    cluster.publish_directory(tmp_path, exclude_patterns=["raw data"])
    write_tree(tmp_path, {"inputs/raw data/signal": b"1"})
    cluster.publish_directory(tmp_path)


def test_hard_link_to_an_excluded_file_is_refused(cluster, tmp_path):
    write_tree(tmp_path, {"private/2024/subjects.csv": b"names", ".git/annex/objects/key": b"1"})
    (tmp_path / "annexed").hardlink_to(tmp_path / ".git/annex/objects/key")
    (tmp_path / "link").hardlink_to(tmp_path / "private/2024/subjects.csv")
    for pattern in ("private", "*.csv"):
        message = "link: it is a hard link to private/2024/subjects.csv"
        assert_refused(cluster, tmp_path, message, "--exclude", pattern)
    version = cluster.publish_directory(tmp_path, exclude_patterns=[".git", "private", "link"])
    assert cluster.read_files(version.label) == {"annexed": b"1"}
    cluster.run_pinch("publish", tmp_path, version.dataset_name, "--exclude=private", "--allow-hard-links")
    assert cluster.read_files(version.dataset_name) == {"annexed": b"1", "link": b"names"}


def test_text_about_placeholders_is_published(cluster, tmp_path):
    files = {
        "README": b"A pointer looks like this:\n" + LFS_POINTER,
        "notes": b"/annex/objects/ holds the content\n",
        "listing": b".git/annex/objects/a/b/%b\nREADME\n" % KEY,
        "data.bin.dvc": DVC_POINTER,
        "data.bin": b"12345",
    }
    assert cluster.read_files(cluster.publish_directory(write_tree(tmp_path, files)).label) == files


def test_publish_export_and_verify_share_the_rules_of_exclude(cluster, tmp_path):
    write_tree(tmp_path / "source", {"private/subjects.csv": b"names", "rate.txt": b"1", "a/b": b"2"})
    assert_refused(
        cluster, "source", "'source/privat' matches nothing", "--exclude=source/privat", cwd=tmp_path
    )
    name, options = create_dataset_name(), ["--exclude=source/private/", "--exclude=*.tmp"]
    for arguments in (["publish", "source", name], ["verify", name, "source"]):
        result = cluster.run_pinch(*arguments, *options, cwd=tmp_path)
        assert result.stderr.count("matches nothing") == result.stderr.count("'*.tmp' matches nothing") == 1
    assert cluster.read_files(name) == {"rate.txt": b"1", "a/b": b"2"}

    for arguments in (["verify", name, "source"], ["verify", name], ["export", name, "copy"]):
        result = cluster.run_pinch(*arguments, "--exclude=a/c", cwd=tmp_path, check=False)
        assert (result.returncode, "'a/c' matches nothing" in result.stderr) == (2, True)
    assert not (tmp_path / "copy").exists()
    for pattern in ("./b", "a/b", "copy/b"):
        cluster.run_pinch("export", f"{name}/a", "copy", "--exclude", pattern, cwd=tmp_path)
        assert os.listdir(tmp_path / "copy") == []


def test_excluded_files_neither_abort_a_publish_nor_create_a_version(cluster, tmp_path):
    write_tree(tmp_path, {"a/data": bytes(5000)})

    def create_and_delete_file(*_):
        (tmp_path / "a/status.tmp").touch()
        (tmp_path / "a/status.tmp").unlink()
        tempfile.mkdtemp(".tmp", dir=tmp_path / "a")

    options = {"exclude_patterns": ["*.tmp"], "report_progress": create_and_delete_file}
    version = cluster.publish_directory(tmp_path, **options)
    assert cluster.publish_directory(tmp_path, version.dataset_name, **options) == version
    (tmp_path / "a/empty").mkdir()
    assert cluster.publish_directory(tmp_path, version.dataset_name, **options).number == 2


def test_publish_states_its_changes(cluster, tmp_path):
    name = cluster.publish_directory(write_tree(tmp_path, SESSIONS)).dataset_name
    (tmp_path / "session-0/data").unlink()
    os.utime(tmp_path / "session-2/data", (1, 1))
    write_tree(tmp_path, {"session-1/data": b"abc", "new/a": b"12", "new/b": b"345"})
    report = json.loads(cluster.run_pinch("publish", tmp_path, name, "--json").stdout)
    assert report["previous_version"] == f"{name}@1"
    assert report["changes"] == {
        "added_count": 2,
        "added_bytes": 5,
        "modified_count": 1,
        "modified_bytes": 3,
        "removed_count": 1,
        "removed_bytes": 1,
        "metadata_count": 1,
        "directory_count": 1,
    }
    (tmp_path / "new/a").unlink()
    result = cluster.run_pinch("publish", tmp_path, name)
    assert result.stdout == f"{name}@3\n"
    assert f"compared with {name}@2: 0 added (0 B), 0 modified (0 B), 1 removed (2 B)" in result.stderr


@pytest.mark.parametrize(
    ("old_files", "new_files"),
    [
        (SESSIONS, {"data": b"4"}),
        (SESSIONS, {f"other/{path}": content for path, content in SESSIONS.items()}),
        (SESSIONS, {}),
        (SESSIONS | {"recording": bytes(100_000)}, SESSIONS),
    ],
    ids=["one session", "other paths", "empty", "most bytes"],
)
def test_most_of_a_version_is_removed_only_on_request(cluster, tmp_path, old_files, new_files):
    name = cluster.publish_files(old_files).dataset_name
    result = cluster.run_pinch("publish", write_tree(tmp_path, new_files), name, check=False)
    assert (result.returncode, f"would remove most of {name}@1" in result.stderr) == (2, True)
    cluster.run_pinch("gc", name)  # The publish is no longer registered.
    assert cluster.run_pinch("publish", tmp_path, name, "--allow-removal").stdout == f"{name}@2\n"


def test_changed_content_is_no_removal(cluster):
    name = cluster.publish_files({"signal": bytes(100_000), "long": bytes(100), "short": b""}).dataset_name
    assert cluster.publish_files({"signal": b"2", "short": b""}, name, allows_removal=False).number == 2


def test_version_that_is_committed_meanwhile_is_compared_too(cluster, tmp_path):
    name = create_dataset_name()

    def publish_sessions(step, *_):
        if step == "committing":
            with ThreadPoolExecutor(1) as pool:  # Event loops cannot be nested.
                pool.submit(cluster.publish_files, SESSIONS, name).result()

    with pytest.raises(UsageError, match="would remove most"):
        publish.publish_directory(
            cluster.config, write_tree(tmp_path, {"a": b""}), name, report_progress=publish_sessions
        )
    assert cluster.read_files(name) == SESSIONS


def run_shell(cluster, output_directory, script):
    label = cluster.publish_files({"signal": bytes(5000)}).label
    options = ["--output-directory", output_directory, "--", "sh", "-c", f'cd "$PINCH_DATA"; {script}']
    cluster.run_pinch("run", label, *options, check=False)


def test_output_directory_is_published_without_its_state(cluster, tmp_path):
    run_shell(cluster, tmp_path / "results", "echo 1 > mean; rm signal")
    assert (tmp_path / "results/.pinch-overlay").exists()
    label = cluster.publish_directory(tmp_path / "results").label
    assert cluster.read_files(label) == {"mean": b"1\n"}
    cluster.run_pinch("verify", label, tmp_path / "results")
    assert cluster.read_files(cluster.publish_directory(tmp_path).label) == {"results/mean": b"1\n"}


@pytest.mark.parametrize("script", ["echo 1 >> signal", "mv signal renamed"])
def test_output_directory_whose_files_lack_a_result_is_refused(cluster, tmp_path, script):
    run_shell(cluster, tmp_path / "results", f"echo 1 > mean; {script}")
    assert_refused(cluster, tmp_path / "results", "only as a change to")
    version = cluster.publish_directory(tmp_path / "results", exclude_patterns=[".pinch-overlay"])
    assert cluster.read_files(version.label) == {"mean": b"1\n"}


def test_output_of_an_unfinished_or_killed_run_is_refused(cluster, tmp_path):
    def assert_writes_refused(directory, *other_sources):
        other = write_tree(tmp_path / f"link-to-{directory.name}", {})
        (other / "link").symlink_to(directory / "means/a")
        for source in (directory, directory / "means", other, *other_sources):
            assert_refused(cluster, source, "a run that has failed", "--exclude=.pinch-overlay")

    label, output = cluster.publish_files({"signal": bytes(5000)}).label, tmp_path / "parent/output"
    script = 'cd "$PINCH_DATA"; mkdir means; echo 1 > means/a; echo; cat; kill -KILL $PPID'
    command = [*PINCH_COMMAND, "run", label, "--output-directory", output, "--", "sh", "-c", script]
    pipes = dict.fromkeys(("stdin", "stdout"), subprocess.PIPE)
    with subprocess.Popen(command, env=cluster.environment, **pipes) as process:
        assert process.stdout.readline() == b"\n"
        assert_writes_refused(output, output.parent)
    assert process.returncode != 0
    assert_writes_refused(*output.glob(".pinch-overlay/failed-*"))
    assert cluster.publish_directory(output).file_count == 0


@pytest.mark.parametrize("name", ["credentials.json", "node.toml", "identity.json"])
def test_directory_of_a_cluster_or_node_is_refused(cluster, tmp_path, name):
    write_tree(tmp_path, {"state/key.pem": b"secret", f"unrelated/{name}": b"{}"})
    parents = [
        cluster.directory,
        cluster.directory / "nodes/storage-0",
        cluster.get_data_directory("storage-0"),
    ]
    shutil.copy(next(parent / name for parent in parents if (parent / name).exists()), tmp_path / "state")
    assert_refused(cluster, tmp_path, "state: it is a Pinch ", f"--exclude=state/{name}")
    assert cluster.publish_directory(tmp_path, exclude_patterns=["state"]).file_count == 1


def test_history_of_runs_is_skipped(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    write_tree(tmp_path, {"state/pinch/runs/1.json": b"{}", "runs/1.json": b"{}"})
    assert cluster.read_files(cluster.publish_directory(tmp_path).label) == {"runs/1.json": b"{}"}
