"""File operations that work in a local copy, and not yet under {data}."""

import subprocess
import sys

import pytest

from tests.support.trees import write_tree

FILES = {"file": b"content"}


@pytest.mark.xfail(reason="N13: the mount does not support it", raises=AssertionError)
@pytest.mark.parametrize(
    "statement",
    ["os.link('file', 'link')", "os.mkfifo('pipe')", "os.open('.', os.O_TMPFILE | os.O_WRONLY)"],
)
def test_operation_works_as_in_a_local_copy(cluster, tmp_path, statement):
    command = [sys.executable, "-c", f"import os, sys; os.chdir(sys.argv[1]); {statement}"]
    subprocess.run([*command, write_tree(tmp_path / "local", FILES)], check=True)
    label = cluster.publish_files(FILES).label
    result = cluster.run_pinch("run", label, "--", *command, "{data}", check=False, cwd=tmp_path)
    assert result.returncode == 0, result.stderr
