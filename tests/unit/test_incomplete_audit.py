"""An append waits for an audit in which every live holder has listed its files."""

import math
import time
from unittest.mock import AsyncMock, Mock

import pytest
from aiohttp.test_utils import make_mocked_request
from msgspec.structs import replace

from pinch.common.errors import UnavailableError
from pinch.common.transport.client import decode_message
from pinch.common.transport.status import ConflictError
from pinch.model.balancing import update_placement
from pinch.model.membership import add_nodes
from pinch.model.messages import ChunkDamage, Heartbeat, ReplicationStatus
from pinch.model.ownership import Member, Placement
from pinch.server.metadata import replication_endpoints
from pinch.server.metadata.auditor import DatasetAudit
from pinch.tools.publisher import inherited

PLACEMENT = add_nodes(Placement(), [Member(name, f"{name}:1", name, True) for name in "ab"])


def create_endpoints(monkeypatch, incarnations, update_dataset):
    """Only the nodes in `incarnations` answer."""
    monkeypatch.setattr(replication_endpoints, "get_claims", Mock())
    return replication_endpoints.ReplicationEndpoints(
        Mock(load_dataset=AsyncMock(return_value=Mock())),
        Mock(refresh_placement=AsyncMock(return_value=PLACEMENT), placement=PLACEMENT),
        Mock(
            probe_nodes=AsyncMock(),
            fetch_incarnations=AsyncMock(return_value=incarnations),
            is_answering=incarnations.__contains__,
            heartbeats={},
            latest_heartbeats={},
        ),
        Mock(update_dataset=AsyncMock(side_effect=update_dataset), get_damage_time=Mock(return_value=0)),
    )


async def fetch_status(endpoints, max_audit_age_ms):
    target = f"/?max_audit_age_ms={max_audit_age_ms}"
    request = make_mocked_request("GET", target, match_info={"name": "study", "number": "1"})
    return decode_message((await endpoints._get_replication(request)).body, ReplicationStatus)


@pytest.mark.parametrize("is_complete", [False, True])
async def test_audit_without_damage_is_current_only_if_it_is_complete(monkeypatch, is_complete):
    endpoints = create_endpoints(
        monkeypatch, {"a": "1", "b": "1"}, lambda *_: DatasetAudit(time.monotonic(), {}, is_complete)
    )
    status = await fetch_status(endpoints, 0)
    assert (status.is_audit_current, status.is_audit_running) == (is_complete, False)


@pytest.mark.parametrize(
    ("later_incarnations", "error_type"),
    [({"a": "1"}, UnavailableError), ({"a": "1", "b": "2"}, ConflictError)],
)
async def test_audit_is_outdated_by_the_loss_of_a_node_or_its_files(
    monkeypatch, later_incarnations, error_type
):
    audit = None
    incarnations = {"a": "1", "b": "1"}
    endpoints = create_endpoints(monkeypatch, incarnations, lambda *_: audit or DatasetAudit())
    assert (await fetch_status(endpoints, 0)).is_audit_running
    audit = DatasetAudit(time.monotonic(), {}, True, damaged_groups={3}, incarnations=incarnations.copy())
    status = await fetch_status(endpoints, 3_600_000)
    assert status.is_audit_current
    await endpoints.check_copies("", status.incarnations, 1)
    incarnations.clear()
    incarnations.update(later_incarnations)
    assert not (await fetch_status(endpoints, 3_600_000)).is_audit_current
    with pytest.raises(error_type):
        await endpoints.check_copies("", status.incarnations, 1)


async def test_loss_is_not_final_while_a_holder_that_answers_still_counts_as_dead(monkeypatch):
    members = [Member(name, f"{name}:1", name, True) for name in "abc"]
    placement = update_placement(
        add_nodes(Placement(), members), [*members[:2], replace(members[2], is_live=False)]
    )
    index = min(placement.migrating_groups)
    incarnations = {"a": "1", "b": "1"}
    audit = DatasetAudit(math.inf, {}, True, damaged_groups={index}, incarnations=incarnations)
    endpoints = create_endpoints(monkeypatch, incarnations, lambda *_: audit)
    endpoints._fence.placement = endpoints._fence.refresh_placement.return_value = placement
    endpoints._monitor.latest_heartbeats = endpoints._monitor.probe_nodes.return_value = {
        name: Heartbeat(name, len(placement.groups), {}, [], 0, 0, "") for name in "abc"
    }
    status = await fetch_status(endpoints, 0)
    assert (status.is_audit_current, status.under_replicated_group_count) == (True, 1)


async def wait_for_audits(monkeypatch, outcomes):
    """Each of `outcomes` answers one request, which takes 10 s of a simulated clock. The timeout is 25 s."""
    clock = Mock(monotonic=Mock(return_value=0))
    remaining_outcomes = iter(outcomes)

    async def send_request(*arguments, **options):
        clock.monotonic.return_value += 10
        outcome = next(remaining_outcomes)
        return ReplicationStatus(
            7, 0, ChunkDamage(), ChunkDamage(), outcome == "complete", outcome == "running"
        )

    monkeypatch.setattr(inherited, "time", clock)
    monkeypatch.setattr(inherited, "POLL_INTERVAL_SECONDS", 0)
    monkeypatch.setattr(inherited, "decode_message", lambda status, _: status)
    metadata = Mock(send_request=send_request, addresses=["replica"])
    return (await inherited.wait_for_inherited_chunks(metadata, Mock(), lambda path: True, 25)).epoch


async def test_long_audit_between_two_restarts_does_not_use_the_timeout(monkeypatch):
    assert await wait_for_audits(monkeypatch, ["incomplete", *["running"] * 9, "incomplete", "complete"]) == 7


async def test_audits_that_stay_incomplete_time_out(monkeypatch):
    with pytest.raises(UnavailableError, match="no audit has confirmed"):
        await wait_for_audits(monkeypatch, ["running", "incomplete"] * 9)
