"""Starts `pinch serve`, and keeps S3 clients on loopback."""

import contextlib
import json
import subprocess

from tests.support.cluster import PINCH_COMMAND
from tests.support.waiting import TIMEOUT_SECONDS

OFFLINE_VARIABLES = {"AWS_EC2_METADATA_DISABLED": "true", "RCLONE_CONFIG": "/dev/null"}


@contextlib.contextmanager
def serve_version(cluster, label, *options, **process_options):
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
            assert process.wait(TIMEOUT_SECONDS) == 0
        finally:
            process.kill()
