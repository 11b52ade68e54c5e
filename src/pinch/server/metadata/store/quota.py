"""Keeps an etcd member's database under its quota, and clears the alarm that exceeding it raises.

Under a NOSPACE alarm every member refuses writes. etcd never clears one, not even when its member is removed,
and compaction alone does not shrink the file that the quota limits.
"""

import asyncio
import logging

import msgspec

from pinch.common.errors import UnavailableError
from pinch.server.metadata.store.gateway import EtcdGateway

QUOTA_BYTES = 2 << 30
FULL_SHARE = 0.9
CHECK_INTERVAL_SECONDS = 1
FULL_RETRY_SECONDS = 600  # Defragmentation blocks the member, so it is not repeated sooner in vain.
MAINTENANCE_TIMEOUT_SECONDS = 300

logger = logging.getLogger(__name__)


class _Alarm(msgspec.Struct):
    member_id: int = msgspec.field(name="memberID")
    alarm: str


class _AlarmList(msgspec.Struct):
    alarms: list[_Alarm] = []


async def reclaim_space(gateway: EtcdGateway) -> None:
    """Shrink this member's database if it is nearly full. If it then has room, clear all NOSPACE alarms.

    Another member that is still full raises its alarm again with the next write.
    """
    status = await gateway.get_status()
    if status.database_bytes > FULL_SHARE * QUOTA_BYTES:
        await _discard_history(gateway, status.header.revision)
        previous_bytes, status = status.database_bytes, await gateway.get_status()
        logger.warning("shrank etcd's database from %d to %d bytes", previous_bytes, status.database_bytes)
    if status.database_bytes < QUOTA_BYTES and any("NOSPACE" in error for error in status.errors):
        for alarm in (await gateway.call("maintenance/alarm", {"action": "GET"}, _AlarmList)).alarms:
            if alarm.alarm == "NOSPACE":
                request = {"action": "DEACTIVATE", "memberID": str(alarm.member_id), "alarm": alarm.alarm}
                await gateway.call("maintenance/alarm", request, dict)
    if status.database_bytes > FULL_SHARE * QUOTA_BYTES:
        logger.error("writes fail once etcd's records reach %d bytes: delete versions", QUOTA_BYTES)
        await asyncio.sleep(FULL_RETRY_SECONDS)


async def _discard_history(gateway: EtcdGateway, revision: int) -> None:
    request = {"revision": str(revision), "physical": True}
    try:
        await gateway.call("kv/compaction", request, dict, MAINTENANCE_TIMEOUT_SECONDS)
    except UnavailableError as error:
        if "has been compacted" not in str(error):  # By another member.
            raise
    await gateway.call("maintenance/defragment", {}, dict, MAINTENANCE_TIMEOUT_SECONDS)
