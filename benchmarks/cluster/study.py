"""Times what --study adds to a task, and the commit of many real tasks' results, over an emulated link."""

import os
import shlex
import statistics
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click

from benchmarks.cluster.fixtures import PINCH_COMMAND, create_cluster
from benchmarks.emulated_link import CLUSTER_ADDRESS, PROFILES, create_link
from pinch.common.system.files import read_checked_file
from pinch.server.metadata.backup import Backup

# One result is inline and one has chunks. Both depend on the subject.
SCRIPT = (
    'sleep {seconds}; cd "$PINCH_RESULTS"; md5sum < "$0"/data > sum; '
    '{{ cat "$0"/data; head -c {size} /dev/urandom; }} > result'
)


@click.command()
@click.argument("directory", type=click.Path(exists=True, path_type=Path))
@click.option("--tasks", "task_count", default=1500, show_default=True)
@click.option("--concurrency", default=8, show_default=True)
@click.option("--repeats", "repeat_count", default=7, show_default=True)
@click.option("--link", "profile", type=click.Choice(list(PROFILES)), default="wan", show_default=True)
def main(directory: Path, task_count: int, concurrency: int, repeat_count: int, profile: str) -> None:
    """DIRECTORY holds the temporary cluster, of 16 storage nodes. It needs root."""
    with (
        create_link(profile) as link,
        create_cluster(directory, 16, CLUSTER_ADDRESS, link.cluster_prefix) as (_, _, root),
    ):
        environment = os.environ | {"PINCH_CONFIG": f"{root}/client.toml", "XDG_STATE_HOME": f"{root}/state"}

        def time_command(arguments: str) -> tuple[float, str]:
            started_at = time.monotonic()
            command = [*link.worker_prefix, *PINCH_COMMAND, *shlex.split(arguments)]
            result = subprocess.run(command, env=environment, cwd=root, capture_output=True, text=True)
            assert result.returncode == 0, result.stderr
            return time.monotonic() - started_at, result.stdout

        def time_task(
            options: str, index: int, seconds: int = 0, size: int = 100_000, number: int = 1
        ) -> float:
            script = shlex.quote(SCRIPT.format(seconds=seconds, size=size))
            return time_command(f"run raw@{number} {options} -- sh -c {script} {{data}}/sub-{index}")[0]

        def print_time(arguments: str) -> str:
            seconds, output = time_command(arguments)
            print(f"pinch {arguments}: {seconds:.2f} s", flush=True)
            return output

        for index in range(max(task_count, 1)):
            (root / f"raw/sub-{index}").mkdir(parents=True)
            (root / f"raw/sub-{index}/data").write_bytes(os.urandom(5000))
        time_command("publish raw raw")
        for seconds, size in ((2, 0), (2, 100_000), (2, 10_000_000), (0, 100_000)) if repeat_count else ():
            differences = [
                time_task("--study pairs --task task", 0, seconds, size) - time_task("", 0, seconds, size)
                for _ in range(repeat_count)
            ]
            print(
                f"{seconds} s, {size} bytes: --study adds {statistics.median(differences):.2f} s "
                f"({min(differences):.2f} to {max(differences):.2f})",
                flush=True,
            )
        if not task_count:
            return
        with ThreadPoolExecutor(concurrency, initializer=os.nice, initargs=[15]) as executor:
            list(
                executor.map(
                    lambda index: time_task(f"--study all --task sub-{index}", index), range(task_count)
                )
            )
        print_time("study status all")
        print_time(f"report --study all -o {directory.resolve()}/study.html")
        backup_path = time_command(f"metadata backup {root}/backups")[1].strip()
        records = read_checked_file(Path(backup_path), Backup).select_records("tasks/")
        print(f"largest task record: {max(len(key) + len(value) for key, value in records.items())} bytes")
        print_time("study tasks all --stale-on raw@1")
        print_time("gc all")
        print_time(f"study commit all --expect {task_count}")
        time_command("export all export")
        for index in range(task_count):
            data = (root / f"raw/sub-{index}/data").read_bytes()
            assert (root / f"export/sub-{index}/result").read_bytes().startswith(data)
        (root / "raw/sub-0/data").write_bytes(os.urandom(5000))
        time_command("publish raw raw")
        assert print_time("study tasks all --stale-on raw@2") == "sub-0\n"
        time_task("--study all --task sub-0", 0, number=2)
        print_time("study commit all --expect 1 --mixed-inputs")
        print_time("provenance all/sub-0/result")


if __name__ == "__main__":
    main()
