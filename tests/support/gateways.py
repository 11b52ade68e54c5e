"""Starts `pinch serve`, and keeps S3 clients on loopback."""

import contextlib
import json
import shutil
import subprocess

from pinch.common.system.linux import call_libc
from tests.support.cluster import PINCH_COMMAND, Cluster
from tests.support.waiting import TIMEOUT_SECONDS

CLONE_NEWNET = 0x40000000
OFFLINE_VARIABLES = {"AWS_EC2_METADATA_DISABLED": "true", "RCLONE_CONFIG": "/dev/null"}


@contextlib.contextmanager
def start_isolated_cluster(directory):
    """Yield a cluster in a network namespace with only loopback, which this thread's new processes share."""
    with open("/proc/thread-self/ns/net") as original_namespace:
        call_libc("unshare", CLONE_NEWNET)
        try:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            with Cluster(directory, 2) as cluster:
                yield cluster
        finally:
            call_libc("setns", original_namespace.fileno(), CLONE_NEWNET)
    shutil.rmtree(directory)


@contextlib.contextmanager
def serve_version(cluster, label, *options, expected_status=0, **process_options):
    """Yield the process, and the object that --json prints."""
    command = [*PINCH_COMMAND, "serve", label, "--json", "--max-fetch", "100%", *map(str, options)]
    with subprocess.Popen(
        command, env=cluster.environment, stdout=subprocess.PIPE, text=True, **process_options
    ) as process:
        try:
            lines = [process.stdout.readline()]
            while lines[-1] not in ("}\n", ""):
                lines.append(process.stdout.readline())
            yield process, json.loads("".join(lines))
            process.terminate()
            assert process.wait(TIMEOUT_SECONDS) == expected_status
        finally:
            process.kill()
