"""Changes how many copies of each chunk a cluster keeps."""

from collections import Counter

from pinch.common.errors import UsageError
from pinch.common.transport.client import MetadataClient, decode_message
from pinch.common.transport.tasks import run_for_each
from pinch.model.membership import set_copy_count
from pinch.model.names import format_size
from pinch.model.ownership import Placement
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
    """Refuse unless each file system has room for its new groups. Nodes that do not answer are left out."""
    nodes = [node for node in (await fetch_status(metadata)).storage_nodes if node.free_bytes is not None]
    sizes: list[int] = []

    async def measure_node(address: str) -> None:
        body = await metadata.http.send_request(
            address, "GET", "/v1/audit/size", timeout_seconds=MEASUREMENT_TIMEOUT_SECONDS
        )
        sizes.append(decode_message(body, int))

    await run_for_each(measure_node, (node.address for node in nodes), NODE_CONCURRENCY)
    group_bytes = sum(sizes) / max(sum(node.group_count for node in nodes), 1)
    added_counts = Counter(raised.members[index].name for group in raised.groups for index in group.homes)
    added_counts.subtract(current.members[index].name for group in current.groups for index in group.homes)
    required_sizes: Counter[tuple[str, int | None]] = Counter()  # By file system.
    for node in nodes:
        required_sizes[node.machine_id, node.device_number] += int(added_counts[node.name] * group_bytes)
    for node in nodes:
        required_bytes, free_bytes = required_sizes[node.machine_id, node.device_number], node.free_bytes or 0
        if required_bytes > USABLE_FREE_FRACTION * free_bytes:
            raise UsageError(
                f"{raised.copy_count} copies need about {format_size(required_bytes)} more on the disk of "
                f"{node.name}, which has {format_size(free_bytes)} free: add nodes first"
            )
