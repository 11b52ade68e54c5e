"""Changes how many copies of each chunk a cluster keeps."""

from collections import Counter

from pinch.common.errors import UsageError
from pinch.common.transport.client import MetadataClient, decode_message
from pinch.common.transport.tasks import run_for_each
from pinch.model.membership import set_copy_count
from pinch.model.messages import NodeStatus
from pinch.model.names import format_size
from pinch.model.ownership import UNREPORTED_CAPACITY, Placement
from pinch.server.storage.client import fetch_placement
from pinch.tools.cluster.administration import fetch_status

NODE_CONCURRENCY = 256
MEASUREMENT_TIMEOUT_SECONDS = 86400  # A node takes the status of every chunk file.
USABLE_FREE_FRACTION = 0.9


async def change_copy_count(metadata: MetadataClient, copy_count: int) -> None:
    placement = await fetch_placement(metadata)
    if copy_count > placement.copy_count and (raised := set_copy_count(placement, copy_count)):
        await _check_space(metadata, placement, raised)
    await metadata.send_request("PUT", "/v1/copies", copy_count)


async def _check_space(metadata: MetadataClient, current: Placement, raised: Placement) -> None:
    """Refuse unless each file system has room for its final share, including what has yet to migrate."""
    nodes = [node for node in (await fetch_status(metadata)).storage_nodes if node.free_bytes is not None]
    sizes: dict[str, int] = {}

    async def measure_node(node: NodeStatus) -> None:
        body = await metadata.http.send_request(
            node.address, "GET", "/v1/audit/size", timeout_seconds=MEASUREMENT_TIMEOUT_SECONDS
        )
        sizes[node.name] = decode_message(body, int)

    await run_for_each(measure_node, nodes, NODE_CONCURRENCY)
    # A new owner in a migration may have nothing yet, and its source has the whole group.
    stored_count = sum(
        min(sum(current.members[index].name in sizes for index in group.holders), current.copy_count)
        for group in current.groups
    )
    group_bytes = sum(sizes.values()) / max(stored_count, 1)
    group_counts = Counter(raised.members[index].name for group in raised.groups for index in group.homes)
    for member in raised.members:
        if group_counts[member.name] and member.name not in sizes and sum(sizes.values()):
            if member.capacity_mebibytes == UNREPORTED_CAPACITY:
                raise UsageError(f"the size of the disk of {member.name} is unknown: start that node first")
            if (
                0
                < USABLE_FREE_FRACTION * (member.capacity_mebibytes << 20)
                < group_counts[member.name] * group_bytes
            ):
                raise UsageError(f"{raised.copy_count} copies do not fit on {member.name}: add nodes first")
    required_sizes: Counter[tuple[str, int | None]] = Counter()  # By file system.
    for node in nodes:
        final_bytes = int(group_counts[node.name] * group_bytes)
        required_sizes[node.machine_id, node.device_number] += final_bytes - sizes[node.name]
    for node in nodes:
        required_bytes, free_bytes = required_sizes[node.machine_id, node.device_number], node.free_bytes or 0
        if required_bytes > USABLE_FREE_FRACTION * free_bytes:
            raise UsageError(
                f"{raised.copy_count} copies need about {format_size(required_bytes)} more on the disk of "
                f"{node.name}, which has {format_size(free_bytes)} free: add nodes first"
            )
