"""Writes a backup and its storage nodes as a fixture, with any release's `pinch` command. See README.md."""

import json
import os
import shutil
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

from tests.compatibility.check_fixture import describe_tree
from tests.compatibility.create_fixture import add_tasks, filter_member
from tests.support.trees import create_random_bytes, write_tree


def create_fixture(pinch, archive):
    with tempfile.TemporaryDirectory() as name:
        directory, source = Path(name, "cluster"), Path(name, "source")
        environment = os.environ | {"PINCH_CONFIG": str(directory / "client.toml")}

        def run_pinch(*arguments, check=True):
            subprocess.run([pinch, *arguments], env=environment, cwd=name, check=check)

        run_pinch("cluster", "up", directory, "--storage-nodes=2")
        trees = {}
        try:
            for number in (1, 2):
                write_tree(source, {f"sub-{number}/raw.bin": create_random_bytes(101, number) * 1000})
                run_pinch("publish", source, "study")
                trees[f"study@{number}"] = describe_tree(source)
            run_pinch("tag", "study@1", "paper")
            for user in ("reader", "revoked"):
                options = ["--role=read", "--dataset=study", "--days=0", f"--user={user}"]
                run_pinch("token", "create", *options, "--output", directory / f"{user}.toml")
            run_pinch("token", "revoke", "--user=revoked")
            add_tasks(run_pinch, "study@1")
            run_pinch("metadata", "backup", directory / "metadata.backup")
        finally:
            run_pinch("cluster", "down", directory)
        for replica_directory in directory.glob("data/metadata-*"):
            shutil.rmtree(replica_directory)
        (directory / "expected.json").write_text(json.dumps(trees))
        with tarfile.open(archive, "x:xz") as file:
            file.add(directory, ".", filter=filter_member)


if __name__ == "__main__":
    create_fixture(os.path.abspath(sys.argv[1]), sys.argv[2])
