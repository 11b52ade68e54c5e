"""Times a publish, a first run, a rerun, a run that writes, an append and a verify, over loopback."""

import hashlib
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import click

from benchmarks.cluster.fixtures import create_cluster, create_source

FILE_COUNT = 256
FILE_BYTES = 4 * 2**20
READ_STRIDE = 3
WRITTEN_FILE_COUNT = 500
WRITE_SCRIPT = 'for index in $(seq "$1"); do head -c 65536 /dev/zero > "$0/result-$index"; done'


def measure_build(python: str, source: Path, addition: Path, directory: Path) -> dict[str, float]:
    """Return the seconds of each command on a new cluster of the build that `python` has installed."""
    paths = [f"0/{index}" for index in range(0, FILE_COUNT, READ_STRIDE)]
    expected_digests = [hashlib.sha256((source / path).read_bytes()).hexdigest() for path in paths]
    run = ["run", "study@1", "--cache-budget", "128MiB", "--"]
    read = [*run, "sha256sum", *(f"{{data}}/{path}" for path in paths)]
    commands = {
        "publish": ["publish", str(source), "study"],
        "first run": read,
        "rerun": read,
        "run that writes": [*run, "sh", "-c", WRITE_SCRIPT, "{data}", str(WRITTEN_FILE_COUNT)],
        "append": ["publish", str(addition), "study", "--base", "study", "--into", "added"],
        "verify": ["verify", "study@1"],
    }
    seconds = {}
    with (
        create_cluster(directory, 4, python=python) as (_, _, cluster_directory),
        tempfile.TemporaryDirectory(dir=directory) as home,
    ):
        environment = os.environ | {"PINCH_CONFIG": str(cluster_directory / "client.toml"), "HOME": home}
        for label, arguments in commands.items():
            started_at = time.monotonic()
            output = subprocess.check_output(
                [python, "-m", "pinch", *arguments], env=environment, cwd=home, text=True
            )
            seconds[label] = time.monotonic() - started_at
            if arguments is read and [line.split()[0] for line in output.splitlines()] != expected_digests:
                raise SystemExit(f"the {label} of {python} printed wrong digests")
    return seconds


@click.command(help=__doc__)
@click.argument("directory", type=click.Path(exists=True, file_okay=False, resolve_path=True, path_type=Path))
@click.option(
    "--python",
    "interpreters",
    multiple=True,
    default=[sys.executable],
    help="The interpreter of a build. Repeat the option to time several alternately.",
)
@click.option("--repeats", "repeat_count", default=3, show_default=True)
def main(directory: Path, interpreters: tuple[str, ...], repeat_count: int) -> None:
    with (
        create_source(directory, FILE_COUNT, FILE_BYTES) as source,
        create_source(directory, 1, 2**20) as addition,
    ):
        for _ in range(repeat_count):
            for python in interpreters:
                seconds = measure_build(os.path.abspath(python), source, addition, directory)
                print(
                    python,
                    "; ".join(f"{label} {value:.2f} s" for label, value in seconds.items()),
                    flush=True,
                )


if __name__ == "__main__":
    main()
