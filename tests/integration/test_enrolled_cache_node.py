"""Workers read from a cache node that has enrolled itself, with a self-signed certificate."""

import subprocess
import zlib

from tests.support.cluster import PINCH_COMMAND
from tests.support.runs import Analysis
from tests.support.trees import create_random_bytes
from tests.support.waiting import wait_until

TLS_LOOPBACK_HOST = "127.1"  # It resolves to loopback, but Pinch takes it for a name, which needs TLS.


def test_run_reads_from_a_self_signed_cache_node(create_cluster, tmp_path):
    cluster, content = create_cluster(2), create_random_bytes(16 << 20, 1)
    version = cluster.publish_files({"data.bin": content})
    options = ["--host", TLS_LOOPBACK_HOST, "--size", "64MiB", "--site", "cloud"]
    command = [*PINCH_COMMAND, "cache", "serve", tmp_path / "cache", *options]
    code = "import os, zlib; print(zlib.crc32(open(os.environ['PINCH_DATA'] + '/data.bin', 'rb').read()))"
    with subprocess.Popen(command, env=cluster.environment) as process:
        try:
            wait_until(lambda: "live" in cluster.run_pinch("cluster", "status").stdout.partition("cache-")[2])
            outcome = Analysis(
                cluster, version.label, code, tmp_path, ["--no-prefetch"], variables={"PINCH_SITE": "cloud"}
            ).finish()
        finally:
            process.kill()
    assert outcome.stdout == f"{zlib.crc32(content)}\n"
    assert outcome.report["bytes_from_caches"] > 0
