"""`pinch study tasks --stale-on` and `--mixed-inputs`."""

import os
import shlex
import sys

import pytest

from tests.support.cluster import PINCH_COMMAND
from tests.support.studies import Study
from tests.support.trees import create_random_bytes, write_tree

PINCH = shlex.join(PINCH_COMMAND)
FILES = {
    "same/large": create_random_bytes(5000, 1),
    "same/small": b"same",
    "edited/large": create_random_bytes(5000, 2),
    "edited/small": b"old",
    "edited/other": b"same",
    "grown/old": b"same",
    "removed/file": b"old",
    "touched/file": b"same",
}


def run_python(code):
    return shlex.join([sys.executable, "-c", f"import pinch, pickle; d = pinch.open(); {code}"])


STALE_SCRIPTS = {
    "read": "cat $D/edited/large",
    "read-inline": "cat $D/edited/small",
    "absent": "test ! -e $D/grown/new",
    "absent-parent": "test ! -e $D/new/deep/file",
    "listed": "ls $D/grown",
    "read-after-listing": "cat $D/edited/l*",
    "listed-attributes": "ls -l $D/touched",
    "stat": "stat $D/touched/file",
    "removed": "test -e $D/removed/file",
    "link": "cat $D/link",
    "link-target": "cat $D/same-link",
    "handle": run_python("d.open('edited/large').read()"),
    "handle-absent": run_python("d.exists('new/deep/file')"),
    "handle-listed": run_python("d.listdir('grown')"),
    "handle-link": run_python("d.open('same-link').read()"),
    "url": run_python("import fsspec; fsspec.filesystem('pinch').glob(d.get_url('grown/*'))"),
    "cat": f"{PINCH} cat $PINCH_VERSION/edited/small",
    # These read no changed path, but Pinch cannot know that.
    "url-for-a-job": "echo {url}/edited/small",
    "url-with-a-variable": "echo {url}/edited/s$SUFFIX",
    "url-of-a-handle": run_python("print(d.get_url('edited'))"),
    "pickle": run_python("pickle.dumps(d)"),
    "export": f"{PINCH} export $PINCH_VERSION/same copy",
    "nested": f"{PINCH} run $PINCH_VERSION --no-mount true",
    "deleted-log": "rm $TMPDIR/pinch-paths-*; cat $D/same/small",
}
CURRENT_SCRIPTS = {
    "nothing": "true",
    "unchanged": "cat $D/same/*; ls -lR $D/same",
    "sibling": "cat $D/edited/other $D/grown/old",
    "still-absent": "test ! -e $D/grown/never",
    "unchanged-handle": run_python("d.open('same/large').read(); d.listdir('same'); d.exists('grown/never')"),
    "unchanged-url": "echo {url}/same '{url}/edited/other' {url}/same/*",
    "unchanged-url-of-a-handle": run_python("print(d.get_url('same/*'))"),
    "unchanged-cat": f"{PINCH} cat $PINCH_VERSION/same/small",
}


@pytest.fixture
def source(tmp_path):
    source = write_tree(tmp_path / "source", FILES)
    (source / "link").symlink_to("same/small")
    (source / "same-link").symlink_to("edited/small")
    return source


@pytest.fixture
def study(cluster, source, tmp_path):
    study = Study(cluster, cluster.publish_directory(source), tmp_path)
    study.environment["TMPDIR"] = str(tmp_path)
    return study


def publish_correction(study, source):
    """The edited files keep their sizes and times."""
    for path, data in (("edited/large", create_random_bytes(5000, 3)), ("edited/small", b"new")):
        status = (source / path).stat()
        (source / path).write_bytes(data)
        os.utime(source / path, ns=(status.st_atime_ns, status.st_mtime_ns))
    write_tree(source, {"grown/new": b"new", "new/deep/file": b"new"})
    (source / "removed/file").unlink()
    os.utime(source / "touched/file", (1, 1))
    (source / "link").unlink()
    (source / "link").symlink_to("same/large")
    return study.cluster.publish_directory(source, study.version.dataset_name)


def test_tasks_are_stale_if_a_path_that_they_used_differs(study, source):
    for task, script in (STALE_SCRIPTS | CURRENT_SCRIPTS).items():
        study.run_task(task, f"({script}) > out")
    corrected = publish_correction(study, source)
    assert study.list_tasks("--stale-on", study.version.label) == []
    assert study.list_tasks("--stale-on", corrected.label) == sorted(STALE_SCRIPTS)
    study.commit_results("--expect", len(STALE_SCRIPTS | CURRENT_SCRIPTS))
    study.call_command("discard")
    lines = study.list_tasks("--stale-on", corrected.label, "--explain")
    assert [line.partition("\t")[0] for line in lines] == sorted(STALE_SCRIPTS)
    assert "read\t'edited/large' differs" in lines
    study.run_pinch("delete", study.version.label)
    assert study.list_tasks("--stale-on", corrected.label) == sorted(STALE_SCRIPTS | CURRENT_SCRIPTS)


def test_task_that_continued_an_output_directory_is_stale(study, source, tmp_path):
    for task in ("first", "second"):
        study.run_task(task, "echo 1 >> $D/cache", "--output-directory", tmp_path / "output")
    assert study.list_tasks("--stale-on", publish_correction(study, source).label) == ["second"]


def test_paths_are_recorded_through_a_shared_agent(study, source, tmp_path):
    study.environment["PINCH_CACHE_DIR"] = str(tmp_path / "cache")
    study.run_pinch("agent", "serve", "--detach", "--cache-budget", "200MiB", "--max-runs", 2)
    try:
        for task in ("same", "edited"):
            study.run_task(task, f"cat $D/{task}/large > out")
    finally:
        study.run_pinch("agent", "stop")
    assert study.list_tasks("--stale-on", publish_correction(study, source).label) == ["edited"]


def test_every_input_of_a_task_is_recorded(study, source, cluster):
    other = cluster.publish_files({"edited/small": b"same"})
    name = study.version.dataset_name
    variable = "PINCH_DATA_" + name.upper().replace("-", "_")
    study.run_task("with", f"cat ${variable}/edited/small", "--with", name, version=other)
    study.run_task("opened", run_python(f"pinch.open('{name}@1').exists('new')"), version=other)
    study.run_task("same-path", "cat $D/edited/small", "--with", name, version=other)
    study.run_task("unrelated", "cat $D/edited/small", version=other)
    assert study.list_tasks("--stale-on", publish_correction(study, source).label) == ["opened", "with"]
    unused = cluster.publish_files({"file": b""})
    assert "as an input" in study.call_command("tasks", "--stale-on", unused.label, status=2).stderr


@pytest.mark.parametrize("prefix", ["", "setsid --wait", "unshare --user --map-root-user"])
def test_process_of_a_task_cannot_use_a_dataset_without_the_agent(study, prefix):
    label, code = study.version.label, "import pinch, sys; pinch.open(sys.argv[1]).open('same/small').read()"
    for command in (
        shlex.join([sys.executable, "-c", code, label]),
        f"{PINCH} cat {label}/same/small",
        f"{PINCH} export {label}/same $(mktemp -d)",
        f"{PINCH} run {label} --no-mount true",
    ):
        cleared = f"{prefix} env -i PINCH_CONFIG=$PINCH_CONFIG HOME=$TMPDIR PATH=$PATH"
        result = study.run_task("task", f"{cleared} {command} || true", status=69)
        assert "belongs to a study's task" in result.stderr
        study.run_task("task", f"{cleared} PINCH_AGENT=$PINCH_AGENT {command}")


def test_container_with_the_variables_of_a_task_cannot_use_a_dataset(study):
    """It sees neither the task's agent nor its supervisor."""
    container = "unshare --net --pid --fork --mount-proc"
    code = "import contextlib, pinch\nwith contextlib.suppress(Exception): pinch.open()"
    for command in (shlex.join([sys.executable, "-c", code]), f"{PINCH} cat $PINCH_VERSION/same/small"):
        assert (
            "belongs to a study's task" in study.run_task("task", f"{container} {command}", status=2).stderr
        )


@pytest.mark.xfail(strict=True, reason="F543: a container has no channel to the task's run")
def test_ignored_refusal_of_a_container_fails_the_task(study):
    command = f"unshare --net --pid --fork --mount-proc {PINCH} cat $PINCH_VERSION/same/small"
    study.run_task("task", f"{command} || true", status=69)


@pytest.mark.xfail(strict=True, reason="N27: the subtree of a URL is logged without resolving symlinks")
def test_task_is_stale_if_its_url_is_a_symlink_to_a_changed_file(study, source):
    study.run_task("task", "echo {url}/same-link > out")
    assert study.list_tasks("--stale-on", publish_correction(study, source).label) == ["task"]


def test_mixed_inputs_are_committed_only_without_a_stale_task(study, source):
    scripts = {"a": "cp $D/edited/small .", "b": "cp -p $D/same/small .", "c": "ls $D/grown > small"}
    for task, script in scripts.items():
        study.run_task(task, script)
    study.commit_results("--expect", 3)
    corrected = publish_correction(study, source)
    study.run_task("a", scripts["a"], version=corrected)
    assert study.list_tasks("--stale-on", corrected.label) == ["c"]
    study.assert_commit_refused("pass --mixed-inputs", "--expect", 1)
    study.assert_commit_refused("pass --mixed-inputs", "--partial")
    study.assert_commit_refused(f"stale on {corrected.label}: c (", "--expect", 1, "--mixed-inputs")
    study.run_task("c", scripts["c"], version=corrected)
    study.commit_results("--expect", 2, "--mixed-inputs")
    assert study.read_files() == {"a/small": b"new", "b/small": b"same", "c/small": b"new\nold\n"}
    assert study.get_provenance("/b/small")["inputs"][0]["version"] == study.version.label
    study.run_task("b", scripts["b"], version=corrected)  # Only its provenance changes.
    assert study.commit_results("--expect", 1) == f"{study.name}@3"
    assert study.get_provenance("/b/small")["inputs"][0]["version"] == corrected.label


def test_task_that_reads_the_mode_of_the_root_is_stale_if_that_differs(study, source):
    study.run_task("task", "stat -c %a $D > out")
    assert study.list_tasks("--stale-on", publish_correction(study, source).label) == []
    source.chmod(0o711)
    changed = study.cluster.publish_directory(source, study.version.dataset_name)
    assert study.list_tasks("--stale-on", changed.label, "--explain") == ["task\t'.' differs"]


def test_task_is_stale_if_the_latest_version_lacks_its_committed_result(study, source):
    for task in ("a", "b"):
        study.run_task(task, "cp $D/same/small .")
        study.commit_results("--expect", 1)
    corrected = publish_correction(study, source)
    assert study.list_tasks("--stale-on", corrected.label) == []
    study.run_pinch("delete", f"{study.name}@2")
    assert study.list_tasks("--stale-on", corrected.label) == ["b"]
    study.run_pinch("delete", f"{study.name}@1")
    assert study.list_tasks("--stale-on", corrected.label) == ["a", "b"]
    study.run_task("a", "cp $D/same/small .")
    assert study.list_tasks("--stale-on", corrected.label) == ["b"]


def test_update_works_after_a_publish_of_the_whole_study(study, source, tmp_path):
    scripts = {"a": "cp $D/edited/small .", "b": "cp $D/same/small ."}
    for task, script in scripts.items():
        study.run_task(task, script)
    study.run_pinch("export", study.commit_results("--expect", 2), tmp_path / "copy")
    study.run_pinch("publish", write_tree(tmp_path / "copy", {"README": b"notes"}), study.name)
    corrected = publish_correction(study, source)
    assert study.list_tasks("--stale-on", corrected.label) == ["a"]
    study.run_task("a", scripts["a"], version=corrected)
    study.assert_commit_refused("pass --mixed-inputs", "--expect", 1)
    study.commit_results("--expect", 1, "--mixed-inputs")
    assert study.read_files() == {"a/small": b"new", "b/small": b"same", "README": b"notes"}
    study.run_pinch("publish", tmp_path / "copy", study.name)  # It has the first result of `a`.
    assert study.list_tasks("--stale-on", corrected.label) == ["a"]
    study.run_task("c", version=corrected)
    study.assert_commit_refused("lacks the committed results of a,", "--expect", 1, "--mixed-inputs")
