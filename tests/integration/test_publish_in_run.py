"""`pinch publish` inside a run."""

import shlex

import pytest

from tests.support.cluster import PINCH_COMMAND
from tests.support.trees import create_random_bytes, write_tree

FILES = {f"sub-{index}/raw.bin": create_random_bytes(5000, index) for index in range(3)}


@pytest.fixture
def version(cluster):
    return cluster.publish_files(FILES)


@pytest.mark.parametrize("prefix", [[], ["env", "-u", "PINCH_AGENT", "-u", "PINCH_VERSION"]])
def test_publish_from_a_mount_does_not_undo_a_later_version(cluster, version, prefix):
    name = version.dataset_name
    cluster.publish_files(FILES | {"appended": b"1"}, name)
    arguments = [
        "run",
        version.label,
        "--max-fetch",
        "100%",
        "--",
        *prefix,
        *PINCH_COMMAND,
        "publish",
        "{data}",
        name,
    ]
    result = cluster.run_pinch(*arguments, check=False)
    assert result.returncode == 2 and "would undo the change to 'appended'" in result.stderr, result.stderr
    cluster.run_pinch(*arguments, "--allow-removal")
    assert cluster.read_files(name) == FILES


def test_mount_may_replace_only_the_changes_that_it_has_published(cluster, version, tmp_path):
    name, pinch = version.dataset_name, shlex.join(PINCH_COMMAND)
    publish = f"{pinch} publish . {name}"
    other = write_tree(tmp_path / "other", {"appended": b"1"})
    script = f"""cd $PINCH_DATA; echo 1 | tee notes removed; {publish}; echo 2 > notes; rm removed; {publish}
        {pinch} publish {other} {name} --base {name}@3; echo 3 > notes; {publish}"""
    for index, text in enumerate([script, f"cd $PINCH_DATA; {publish}"]):
        options = ["--output-directory", tmp_path / str(index), "--max-fetch", "100%"]
        result = cluster.run_pinch("run", version.label, *options, "--", "sh", "-ec", text, check=False)
        assert result.returncode == 2 and "would undo the change to 'appended'" in result.stderr, (
            result.stderr
        )
    assert cluster.read_files(name) == FILES | {"notes": b"2\n", "appended": b"1"}


def test_base_tag_is_resolved_once_in_a_run(cluster, version, tmp_path):
    name, pinch = version.dataset_name, shlex.join(PINCH_COMMAND)
    cluster.publish_files(FILES | {"later": b"1"}, name)
    cluster.run_pinch("tag", version.label, "stable")
    script = f"""env -u PINCH_AGENT -u PINCH_VERSION {pinch} tag {name}@2 stable --force
        {pinch} publish {name} --base {name}@stable --remove sub-0"""
    cluster.run_pinch("run", f"{name}@stable", "--", "sh", "-ec", script)
    assert sorted(cluster.read_files(name)) == ["sub-1/raw.bin", "sub-2/raw.bin"]
