"""The client of the chunk endpoints."""

from collections.abc import Iterable, Iterator, Mapping, Sequence

from msgspec.structs import replace

from pinch.common.transport.client import REQUEST_TIMEOUT_SECONDS, HttpClient, MetadataClient, decode_message
from pinch.model.digest import ChunkReference
from pinch.model.messages import (
    MAX_BATCH_BYTES,
    MAX_BATCH_CHUNK_COUNT,
    MAX_KNOWN_DIGEST_COUNT,
    MAX_REFERENCE_COUNT,
    MAX_VERIFICATION_BYTES,
    Chunk,
    ConfirmationResult,
    Inventory,
    InventoryRequest,
    VerificationResult,
)
from pinch.model.ownership import Placement


def split_into_batches(
    references: Iterable[ChunkReference], max_bytes: int = MAX_BATCH_BYTES
) -> Iterator[list[ChunkReference]]:
    batch: list[ChunkReference] = []
    size = 0
    for reference in references:
        if batch and (size + reference.size > max_bytes or len(batch) == MAX_BATCH_CHUNK_COUNT):
            yield batch
            batch, size = [], 0
        batch.append(reference)
        size += reference.size
    if batch:
        yield batch


async def fetch_placement(metadata: MetadataClient) -> Placement:
    """Return a placement that was current at some time during this call."""
    return decode_message(await metadata.send_request("GET", "/v1/placement"), Placement)


def group_by_owner(
    placement: Placement, references: Iterable[ChunkReference]
) -> dict[int, list[ChunkReference]]:
    """Return the references that each member owns."""
    owned: dict[int, list[ChunkReference]] = {}
    for reference in references:
        for index in placement.get_group(reference.digest).owners:
            owned.setdefault(index, []).append(reference)
    return owned


class ChunkClient:
    """Requests to one node. Those with an epoch raise StaleEpochError if the node has a later one."""

    def __init__(self, http: HttpClient, address: str) -> None:
        self.incarnation = ""  # Of the first response to confirm_chunks.
        self._http = http
        self._address = address

    async def confirm_chunks(
        self, dataset_id: str, references: Sequence[ChunkReference], epoch: int, verifies: bool
    ) -> list[ChunkReference]:
        """Return the references that the node lacks. It holds all the others durably.

        If `verifies`, it also reads them from its disk and hashes them, and lacks those that are damaged.
        """
        starts = range(0, len(references), MAX_REFERENCE_COUNT)
        missing = []
        for batch in (
            split_into_batches(references, MAX_VERIFICATION_BYTES)
            if verifies
            else (references[start : start + MAX_REFERENCE_COUNT] for start in starts)
        ):
            body = await self._post(f"/v1/chunks/{dataset_id}/confirm", batch, epoch, verify=int(verifies))
            result = decode_message(body, ConfirmationResult)
            missing += result.missing
            self.incarnation = self.incarnation or result.incarnation
        return missing

    async def write_chunks(self, dataset_id: str, chunks: Mapping[ChunkReference, Chunk], epoch: int) -> None:
        for batch in split_into_batches(chunks):
            await self._post(f"/v1/chunks/{dataset_id}/write", [chunks[item] for item in batch], epoch)

    async def fetch_chunks(
        self,
        dataset_id: str,
        batch: Sequence[ChunkReference],
        timeout_seconds: float = REQUEST_TIMEOUT_SECONDS,
        is_background: bool = False,
    ) -> list[Chunk]:
        """Return the chunks of one batch that the node holds. The caller verifies them."""
        path = f"/v1/chunks/{dataset_id}/fetch"
        body = await self._post(path, batch, timeout_seconds=timeout_seconds, background=int(is_background))
        return decode_message(body, list[Chunk])

    async def verify_chunks(
        self, dataset_id: str, batch: Sequence[ChunkReference], timeout_seconds: float
    ) -> VerificationResult:
        """Have the node hash its copies of one batch, and repair those that fail."""
        body = await self._post(f"/v1/chunks/{dataset_id}/verify", batch, timeout_seconds=timeout_seconds)
        return decode_message(body, VerificationResult)

    async def delete_chunks(self, dataset_id: str, references: Sequence[ChunkReference], epoch: int) -> None:
        # A deletion delays the node's next epoch, so each is short.
        for start in range(0, len(references), MAX_BATCH_CHUNK_COUNT):
            batch = references[start : start + MAX_BATCH_CHUNK_COUNT]
            await self._post(f"/v1/chunks/{dataset_id}/delete", batch, epoch)

    async def request_repair(self, digest: bytes) -> None:
        """Have the node compare the group of `digest` with its other holders."""
        await self._post("/v1/audit/repairs", [digest])

    async def list_chunks(
        self, selection: InventoryRequest, epoch: int = 0, timeout_seconds: float = REQUEST_TIMEOUT_SECONDS
    ) -> Inventory:
        """An epoch of 0 accepts any. Many known_digests take several requests."""
        digests = sorted(selection.known_digests.items())
        (first_id, last_stop_id), pages = selection.dataset_range, []
        for start in range(0, len(digests) or 1, MAX_KNOWN_DIGEST_COUNT):
            stop = start + MAX_KNOWN_DIGEST_COUNT
            stop_id = digests[stop][0] if stop < len(digests) else last_stop_id
            page = replace(
                selection, known_digests=dict(digests[start:stop]), dataset_range=(first_id, stop_id)
            )
            pages.append(
                decode_message(await self._post("/v1/inventory", page, epoch, timeout_seconds), Inventory)
            )
            first_id = stop_id
        return Inventory(
            {dataset_id: chunks for item in pages for dataset_id, chunks in item.chunks.items()},
            all(item.is_reconciled for item in pages),
            all(item.is_intact for item in pages),
            pages[0].quarantined_digests,
            pages[0].incarnation,
        )

    async def _post(
        self,
        path: str,
        message: object,
        epoch: int = 0,
        timeout_seconds: float = REQUEST_TIMEOUT_SECONDS,
        **query: int,
    ) -> bytes:
        return await self._http.send_request(
            self._address,
            "POST",
            path,
            message,
            query={"epoch": epoch, **query},
            timeout_seconds=timeout_seconds,
        )
