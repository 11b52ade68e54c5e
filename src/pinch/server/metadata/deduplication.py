"""Gives every mutating request one outcome, however often and however late its copies arrive.

All hedges and retries of a call have one `request_id`. The transaction of the request's effect also creates
the record of its outcome, and a refusal commits that record before it is sent. Any other copy fails to create
the record, and answers with its content.

A client that gives up knows no outcome. No transaction starts after its `deadline` or its disconnection, and
one that has started fails if a later request has rewritten a record that it compares.
"""

import math
import time
from collections.abc import Awaitable, Callable
from contextvars import ContextVar
from typing import Literal

import msgspec
from aiohttp import web
from blake3 import blake3

from pinch.common.errors import PinchError, UnavailableError
from pinch.common.transport.client import decode_message
from pinch.common.transport.server import create_response, get_claims, get_integer_parameter
from pinch.common.transport.status import StaleEpochError, create_error, get_error_status
from pinch.server.metadata.store.interface import ABSENT, MAX_TRANSACTION_KEYS, KeyValueStore, Transaction

REQUEST_PREFIX = "requests/"
OUTCOME_LIFETIME_SECONDS = 7 * 86400
MIN_OBSERVATION_SECONDS = 86400  # On the monotonic clock, so that a wrong wall clock expires no new outcome.
MAX_REFUSAL_BYTES = 2000

Replay = Callable[[bytes], Awaitable[web.StreamResponse]]
"""Builds the response from an encoded result."""


class RequestOutcome(msgspec.Struct, frozen=True, omit_defaults=True):
    created_at: int  # Unix time.
    body: bytes  # The encoded result or, unless the status is 200, the refusal's text.
    status: int = 200
    format_version: Literal[1] = 1


class _DuplicateRequestError(Exception):
    def __init__(self, outcome: RequestOutcome) -> None:
        self.outcome = outcome


def encode_outcome(result: object) -> bytes:
    return msgspec.msgpack.encode(RequestOutcome(int(time.time()), msgspec.msgpack.encode(result)))


class RequestGuard:
    """Commits the transaction of one request. Without a `key`, it adds nothing to the transaction."""

    def __init__(
        self,
        store: KeyValueStore,
        key: str = "",
        is_abandoned: Callable[[], bool] = lambda: False,
        age_seconds: float = 0,
        check_catalog: Callable[[], Awaitable[None]] | None = None,
    ) -> None:
        """check_catalog raises if the catalog must not change."""
        self._check_catalog = check_catalog
        self.started_at = time.monotonic() - age_seconds  # Of the client's first attempt.
        self.is_in_use = False
        self.is_recorded = not key
        self.replay: Replay | None = None
        self._store = store
        self._key = key
        self._is_abandoned = is_abandoned

    async def commit(self, transaction: Transaction, result: object = None) -> bool:
        """Return False if a revision differs. `result` answers other copies, and must hold no token."""
        if self._check_catalog:
            await self._check_catalog()
        self.check_client()
        return await self.check_result(await self._store.commit(*self.add_outcome(transaction, result)))

    def check_client(self) -> None:
        if self._is_abandoned():
            raise UnavailableError("the request's deadline has passed, or its client has disconnected")

    def add_outcome(self, transaction: Transaction, result: object = None) -> Transaction:
        """For a caller that commits the transaction itself, and then calls check_result."""
        if not self._key:
            return transaction
        return transaction._replace(
            expected_revisions={**transaction.expected_revisions, self._key: ABSENT},
            puts={**transaction.puts, self._key: encode_outcome(result)},
        )

    async def check_result(self, is_committed: bool) -> bool:
        """Return is_committed, or end the handler if the request has an outcome from another commit."""
        if is_committed:
            self.is_recorded = True
        elif self._key and (record := await self._store.get(self._key)):
            raise _DuplicateRequestError(decode_message(record.value, RequestOutcome))
        return is_committed

    async def record_outcome(self, body: bytes, status: int) -> None:
        """Commit an outcome that has no effect, unless the request has one."""
        value = msgspec.msgpack.encode(RequestOutcome(int(time.time()), body, status))
        while not self.is_recorded:
            await self.check_result(await self._store.commit({self._key: ABSENT}, {self._key: value}))


def get_request_guard(replay: Replay | None = None) -> RequestGuard:
    """A handler calls this after authorizing, and before the first read that can lead to a refusal.

    Without `replay`, the committed result is the response to a duplicate.
    """
    guard = _GUARD.get()
    guard.is_in_use, guard.replay = True, replay
    return guard


_GUARD = ContextVar[RequestGuard]("guard")  # Each handler runs in a task of its own.


class Deduplicator:
    def __init__(
        self, store: KeyValueStore, check_catalog: Callable[[], Awaitable[None]] | None = None
    ) -> None:
        self._check_catalog = check_catalog
        self._store = store
        self._observed_at, self._observed_revision = -math.inf, ABSENT

    def get_routes(self) -> list[web.RouteDef]:
        return [web.get("/v1/clock", self._get_clock), web.get("/v1/replica/clock", self._get_clock)]

    def guard_route(self, route: web.RouteDef) -> web.RouteDef:
        async def call_handler(request: web.Request, guard: RequestGuard) -> web.StreamResponse:
            try:
                response: web.StreamResponse = await route.handler(request)
            except PinchError as error:
                is_final = isinstance(error, StaleEpochError) or not isinstance(error, UnavailableError)
                if is_final and guard.is_in_use:
                    text = str(error).encode(errors="replace")[:MAX_REFUSAL_BYTES]
                    await guard.record_outcome(text, get_error_status(error))
                raise
            assert guard.is_recorded or not guard.is_in_use, f"{route.path} has committed no outcome"
            return response

        async def handle_request(request: web.Request) -> web.StreamResponse:
            _GUARD.set(guard := self._create_guard(request))
            try:
                return await call_handler(request, guard)
            except _DuplicateRequestError as duplicate:
                outcome = duplicate.outcome
            if outcome.status != 200:
                raise create_error(outcome.status, outcome.body.decode(errors="replace"))
            if guard.replay:
                return await guard.replay(outcome.body)
            return create_response(msgspec.Raw(outcome.body))

        if route.method == "GET":
            return route
        return web.route(route.method, route.path, handle_request, **route.kwargs)

    async def expire_outcomes(self) -> None:
        """Delete the outcomes that are older than OUTCOME_LIFETIME_SECONDS and that the last pass saw."""
        if time.monotonic() - self._observed_at < MIN_OBSERVATION_SECONDS:
            return
        records = await self._store.get_range(REQUEST_PREFIX)
        keys = [
            record.key
            for record in records
            if record.revision <= self._observed_revision
            and time.time() - decode_message(record.value, RequestOutcome).created_at
            > OUTCOME_LIFETIME_SECONDS
        ]
        for start in range(0, len(keys), MAX_TRANSACTION_KEYS):
            await self._store.commit(deletes=keys[start : start + MAX_TRANSACTION_KEYS])
        self._observed_at = time.monotonic()
        self._observed_revision = max((record.revision for record in records), default=ABSENT)

    async def _get_clock(self, request: web.Request) -> web.Response:
        """A request's `deadline` refers to this clock, so the client's need not be right."""
        return create_response(_get_clock_milliseconds())

    def _create_guard(self, request: web.Request) -> RequestGuard:
        deadline = get_integer_parameter(request, "deadline", 0)

        def is_abandoned() -> bool:
            transport = request.transport
            return transport is None or transport.is_closing() or 0 < deadline < _get_clock_milliseconds()

        key = ""
        if request_id := request.query.get("request_id"):
            identity = (get_claims(request).token_id, request.method, request.path, request_id)
            key = REQUEST_PREFIX + blake3(repr(identity).encode()).hexdigest(16)
        now = _get_clock_milliseconds()
        age_seconds = max(now - get_integer_parameter(request, "started_at", now), 0) / 1000
        return RequestGuard(self._store, key, is_abandoned, age_seconds, self._check_catalog)


def _get_clock_milliseconds() -> int:
    return int(1000 * time.time())
