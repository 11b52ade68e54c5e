"""Drops packets in the checker's private network namespace. Only for `--isolate`."""

import contextlib
import itertools
import subprocess
from collections.abc import Iterator

from checker.cluster import ISOLATED_HOST

# Each worker that may be cut off has a Unix group of its own, by which the firewall recognizes its packets.
worker_group_ids = itertools.count(20_000)


@contextlib.contextmanager
def drop_packets(table_name: str, matches: list[str]) -> Iterator[None]:
    # The input hook drops silently; the output hook would report EPERM to the sender.
    rules = " ".join(f"{match} meta mark set 1;" for match in matches)
    table = (
        f"table inet {table_name} {{ chain output {{ type filter hook output priority 0; {rules} }};"
        " chain input { type filter hook input priority 0; meta mark 1 drop; }; }\n"
    )
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "inet", table_name], check=True)


def partition_worker(group_id: int) -> contextlib.AbstractContextManager[None]:
    """Drop what the group's processes send to nodes and peers. Their loopback traffic passes."""
    return drop_packets(f"worker{group_id}", [f"meta skgid {group_id} ip daddr {ISOLATED_HOST}"])
