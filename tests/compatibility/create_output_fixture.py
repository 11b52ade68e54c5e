"""Writes an output directory as a fixture, with any release's `pinch` command. See README.md."""

import os
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

from tests.compatibility.create_fixture import filter_member
from tests.support.trees import create_random_bytes, write_tree

CHANGES = """
set -e; umask 022; cd "$1"
printf patch | dd of=a/patched bs=1 seek=70000 conv=notrunc status=none
printf more >> a/appended; truncate -s 5000 a/truncated; echo new > a/rewritten; chmod 600 a/private
rm a/deleted; mv a/renamed moved; mv b c; mkdir new; echo 1 > new/file; ln -s ../moved new/link
"""


def write_source(directory):
    names = ["patched", "appended", "truncated", "rewritten", "private", "deleted", "renamed", "../b/file"]
    files = {
        os.path.normpath(f"a/{name}"): create_random_bytes(101, index) * 1000
        for index, name in enumerate(names)
    }
    return write_tree(directory, files)


def create_fixture(pinch, archive):
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        environment = os.environ | {"PINCH_CONFIG": f"{name}/cluster/client.toml"}

        def run_pinch(*arguments):
            subprocess.run([pinch, *arguments], cwd=directory, env=environment, check=True)

        run_pinch("cluster", "up", "cluster", "--storage-nodes=2")
        try:
            run_pinch("publish", write_source(directory / "source"), "study")
            run_pinch("run", "study", "--output-directory=output", "--", "sh", "-c", CHANGES, "sh", "{data}")
        finally:
            run_pinch("cluster", "down", "cluster")
        subprocess.run(["sh", "-c", CHANGES, "sh", directory / "source"], check=True)
        with tarfile.open(archive, "x:xz") as file:
            for source, target in {"cluster": ".", "output": "output", "source": "expected"}.items():
                file.add(directory / source, target, filter=filter_member)


if __name__ == "__main__":
    create_fixture(os.path.abspath(sys.argv[1]), sys.argv[2])
