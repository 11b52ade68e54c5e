"""The key-value interface that both stores implement."""

from abc import ABC, abstractmethod
from collections.abc import Collection, Mapping, Sequence
from typing import Literal, NamedTuple

import msgspec
from aiohttp import web

from pinch.common.errors import UnavailableError, UsageError

ABSENT = 0
"""The revision to expect for a key that must not exist."""

MAX_TRANSACTION_KEYS = 4096
"""A restore's batch or a revocation has about 1024 keys, to which the replica adds its own."""
MAX_TRANSACTION_BYTES = 1024 * 1024


class Record(msgspec.Struct, frozen=True):
    key: str
    value: bytes
    revision: int
    """The revision of the transaction that last wrote the key. Revisions only increase."""


class Cursor(msgspec.Struct, frozen=True):
    """A position in a snapshot of all records, on any replica. The default begins a new snapshot."""

    first_key: str = ""
    revision: int = 0
    limit: int = 0  # Of the page's record count.


class CompactedRevisionError(UnavailableError):
    """The store has discarded the revision of a snapshot."""


class Transaction(NamedTuple):
    """The arguments of KeyValueStore.commit."""

    expected_revisions: Mapping[str, int] = {}
    puts: Mapping[str, bytes] = {}
    deletes: Collection[str] = ()


class StoreState(msgspec.Struct, frozen=True):
    """One replica's state, for `pinch cluster status` and readiness checks."""

    phase: Literal["stopped", "waiting", "joining", "serving"]
    """Only a `serving` replica answers, and only while it reaches a quorum."""
    is_leader: bool = False
    detail: str = ""
    """What the replica is waiting for, if anything."""
    is_failing: bool = False
    """The member's start has failed repeatedly, for the reason in `detail`, and is still retried."""

    @property
    def has_quorum(self) -> bool:
        return self.phase == "serving" and not self.detail


class KeyValueStore(ABC):
    """A linearizable store of small records.

    Reads and commits raise UnavailableError when there is no quorum. A commit that raises it has an
    unknown outcome, and may still take effect later: read the keys back, or retry with the same
    expected_revisions.
    """

    @abstractmethod
    async def start(self) -> None:
        """Take the data directory and return. A replica then joins its cluster in the background."""

    async def prepare_stop(self) -> None:  # noqa: B027
        """Call this before `stop` if the disk works. The next start may then need only one peer."""

    @abstractmethod
    async def stop(self) -> None:
        """Release the data directory and end every process and task of the store."""

    @abstractmethod
    def get_state(self) -> StoreState:
        """Return this replica's state. Needs no quorum."""

    def get_routes(self) -> list[web.RouteDef]:
        """Return the POST routes that other replicas call. Mount them behind the node token."""
        return []

    @abstractmethod
    async def get(self, key: str) -> Record | None:
        """Return the record of key, or None if it does not exist."""

    @abstractmethod
    async def get_range(self, prefix: str, first_key: str = "") -> list[Record]:
        """Return the records from first_key on whose key starts with prefix, as of one revision, in order."""

    async def read_snapshot_page(self, cursor: Cursor) -> tuple[list[Record], Cursor | None]:
        """Return the next records of a snapshot, and the cursor for the rest. Raises CompactedRevisionError.

        A store that keeps no earlier revisions returns all in one page.
        """
        return await self.get_range(""), None

    async def commit(
        self,
        expected_revisions: Mapping[str, int] | None = None,
        puts: Mapping[str, bytes] | None = None,
        deletes: Collection[str] = (),
    ) -> bool:
        """Apply puts and deletes atomically if every key in expected_revisions has that revision.

        Returns False, having changed nothing, if a revision differs.
        """
        transactions = [Transaction(expected_revisions or {}, puts or {}, set(deletes))]
        _validate_transactions(transactions)
        return (await self._apply_transaction(transactions))[0]

    async def commit_batch(self, transactions: Sequence[Transaction]) -> list[bool]:
        """In one commit, apply each of `transactions` whose expected_revisions hold before the commit.

        Returns for each whether it is known to be applied. If the store had to repeat its request, all
        results may be False: read the keys back. A transaction is skipped if an earlier one puts its key.
        """
        _validate_transactions(transactions)
        put_keys: set[str] = set()
        selected = {}
        for index, transaction in enumerate(transactions):
            if put_keys.isdisjoint(transaction.puts):
                put_keys.update(transaction.puts)
                selected[index] = transaction
        results = dict(zip(selected, await self._apply_transaction(list(selected.values())), strict=True))
        return [results.get(index, False) for index in range(len(transactions))]

    @abstractmethod
    async def _apply_transaction(self, transactions: Sequence[Transaction]) -> list[bool]:
        """Implement commit_batch for validated arguments. The result for a single transaction is exact."""


def _validate_transactions(transactions: Sequence[Transaction]) -> None:
    keys = [key for transaction in transactions for part in transaction for key in part]
    size_bytes = sum(len(key.encode()) for key in keys)
    size_bytes += sum(len(value) for transaction in transactions for value in transaction.puts.values())
    if len(keys) > MAX_TRANSACTION_KEYS or size_bytes > MAX_TRANSACTION_BYTES:
        raise UsageError(
            f"transaction has {len(keys)} keys and {size_bytes} bytes; "
            f"the limits are {MAX_TRANSACTION_KEYS} and {MAX_TRANSACTION_BYTES}"
        )
    if "" in keys:
        raise UsageError("transaction has an empty key")
    deleted_keys = {key for transaction in transactions for key in transaction.deletes}
    if overlap := deleted_keys & {key for transaction in transactions for key in transaction.puts}:
        raise UsageError(f"transaction both puts and deletes {sorted(overlap)}")


def get_key_range(prefix: str, first_key: str = "") -> tuple[bytes, bytes]:
    """Return the half-open range of encoded keys that start with prefix. UTF-8 never contains 0xFF."""
    return max(prefix.encode(), first_key.encode()), prefix.encode() + b"\xff"
