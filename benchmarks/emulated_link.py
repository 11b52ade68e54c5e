"""Two network namespaces, cluster and worker, joined by link_emulator.c. Requires root and gcc."""

import contextlib
import subprocess
import tempfile
import uuid
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

CLUSTER_ADDRESS = "10.200.0.1"
WORKER_ADDRESS = "10.200.0.2"
# name: (round trip in ms, Gbit/s per storage node, Gbit/s per worker)
PROFILES = {"lan": (1, 1, 10), "campus": (2, 1, 10), "wan": (20, 1, 5), "narrow": (20, 1, 1.25)}


@dataclass(frozen=True)
class Link:
    """Command prefixes that run a program on one side of the link."""

    cluster_prefix: list[str]
    worker_prefix: list[str]

    def get_downloaded_bytes(self) -> int:
        table = subprocess.check_output([*self.worker_prefix, "cat", "/proc/net/dev"], text=True)
        return int(table.split("link0:")[1].split()[0])


@contextlib.contextmanager
def create_link(profile: str, limit_by: str = "port") -> Iterator[Link]:
    """Create the link. limit_by is "port" for storage nodes and "flow" for an object store."""
    namespaces = [f"{side}-{uuid.uuid4().hex[:8]}" for side in ("cluster", "worker")]
    with contextlib.ExitStack() as stack:
        executable = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "link_emulator"
        source = Path(__file__).with_name("link_emulator.c")
        subprocess.run(["gcc", "-O2", "-pthread", source, "-o", executable], check=True)
        for namespace in namespaces:
            subprocess.run(["ip", "netns", "add", namespace], check=True)
            stack.callback(subprocess.run, ["ip", "netns", "delete", namespace])
        command = [executable, *namespaces, *map(str, PROFILES[profile]), limit_by]
        emulator = stack.enter_context(
            subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        )
        stack.callback(emulator.kill)
        if emulator.stdout.readline() != b"ready\n":
            raise RuntimeError(f"link_emulator exited with status {emulator.wait()}")
        for namespace, address in zip(namespaces, (CLUSTER_ADDRESS, WORKER_ADDRESS), strict=True):
            script = (
                f"link set lo up\naddress add {address}/30 dev link0\nlink set link0 txqueuelen 10000 up\n"
            )
            subprocess.run(["ip", "-n", namespace, "-batch", "-"], input=script, text=True, check=True)
        emulator.stdin.write(b"\n")
        emulator.stdin.flush()
        yield Link(*(["nsenter", f"--net=/run/netns/{namespace}"] for namespace in namespaces))
