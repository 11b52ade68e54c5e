"""The copies of a moving group count only if they are on different machines."""

from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from pinch.model.ownership import Group, Member, Placement
from pinch.server.metadata.audit_client import AuditClient, Fingerprints
from pinch.server.metadata.dataset_audit import DatasetIndex


@pytest.mark.parametrize(
    ("machine_ids", "holder_indexes", "is_replicated"),
    [
        ("aba", (0, 2), False),
        ("aba", (0, 1), True),
        ("aba", (1, 2), True),
        ("aba", (0, 1, 2), True),
        ("aab", (0, 1), True),  # The cluster grows to a second machine.
        ("aaa", (0, 2), True),
        ("abc", (0, 2), True),
    ],
)
async def test_source_and_new_owner_on_one_machine_are_one_copy(machine_ids, holder_indexes, is_replicated):
    """The members are the source, the owner that stays, and the new owner."""
    members = [
        Member(f"n{index}", str(index), "d", True, False, item) for index, item in enumerate(machine_ids)
    ]
    placement = Placement(2, members, [Group((1, 2), {1: 1, 2: 2}, (0,))])
    index = DatasetIndex(None)
    index.prefixes = np.array([7], np.uint64)

    async def send_request(address, *arguments):
        return msgspec.msgpack.encode((7).to_bytes(8) * (int(address) in holder_indexes))

    client = AuditClient(SimpleNamespace(send_request=send_request), lambda name: True, ())
    fingerprints = Fingerprints(placement, {"dataset": dict.fromkeys(range(3), b"")})
    (count,), _ = await client.count_copies("dataset", index, fingerprints)
    assert min(count, 2) == (2 if is_replicated else 1)
