"""Without --force, `delete` removes no version that a running publish or save needs."""

import shlex
import subprocess

import pytest

from tests.support.saves import INTERLEAVED_COMMAND, REPOSITORY
from tests.support.studies import format_pinch_command
from tests.support.trees import write_tree


@pytest.mark.parametrize("kind", ["pinned append", "append to the only version", "save"])
def test_base_is_kept_until_the_publish_ends(cluster, tmp_path, kind):
    base = cluster.publish_files({"first": b"first"})
    name, source = base.dataset_name, write_tree(tmp_path / "source", {"new": b"new"})
    if kind != "append to the only version":
        cluster.publish_files({"first": b"first", "second": b"second"}, name)
    if kind == "save":
        script = "echo -n new > {data}/new"
        cluster.run_pinch("run", base.label, "--output-directory", tmp_path / "out", "--", "sh", "-c", script)
        arguments = ["save", tmp_path / "out", name, "new"]
    elif kind == "pinned append":
        arguments = ["publish", source, name, "--base", base.label, "--allow-removal"]
    else:
        arguments = ["publish", source, name, "--base", name]
    command = f"! {format_pinch_command('delete', base.label)} 2> {shlex.quote(str(tmp_path / 'error'))}"
    words = [*INTERLEAVED_COMMAND, "uploading", command, *arguments]
    subprocess.run(words, env=cluster.environment, cwd=REPOSITORY, check=True)
    assert "is the base of 1 unfinished publish" in (tmp_path / "error").read_text()
    assert cluster.read_files(name)["new"] == b"new"
    cluster.run_pinch("delete", base.label)
