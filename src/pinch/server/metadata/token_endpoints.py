"""Creates, lists and revokes tokens. journal/revocation.md has the design.

A replica accepts a token only under a lease on its copy of the revocations, and a revocation is
acknowledged only after every lease that precedes it has ended. It is also sent to every other server.
"""

import asyncio
import contextlib
import logging
import math
import re
import time
from collections.abc import Collection

import msgspec
from aiohttp import web
from blake3 import blake3

from pinch.common.errors import (
    REVOKED_TOKEN_MESSAGE,
    AuthorizationError,
    NotFoundError,
    PinchError,
    UsageError,
)
from pinch.common.transport.client import HttpClient, decode_message
from pinch.common.transport.revocations import (
    MAX_REVOCATIONS_BYTES,
    REPORT_PATH,
    RevocationRequest,
    RevocationResult,
    RevocationUpdate,
    TokenStatus,
)
from pinch.common.transport.server import create_response, get_claims, read_message, require_role
from pinch.common.transport.status import DiskFullError
from pinch.common.transport.tasks import (
    CoalescedCall,
    capture_error,
    gather_all,
    repeat_forever,
    run_for_each,
    wait_for_event,
)
from pinch.common.transport.timeouts import scale_timeout
from pinch.common.transport.tokens import (
    TOKEN_ID_BYTES,
    Claims,
    Revocations,
    TokenSigner,
    TokenVerifier,
    create_token_id,
    derive_token_id,
    get_node_key,
    get_user_key,
)
from pinch.model.messages import TokenRequest, get_highest_role
from pinch.model.ownership import Member
from pinch.server.metadata.catalog import Catalog, decode_record
from pinch.server.metadata.deduplication import get_request_guard
from pinch.server.metadata.store.interface import ABSENT, KeyValueStore, Transaction
from pinch.server.node.settings import NodeSettings

LEASE_SECONDS = 2
LEASE_RETRY_SECONDS = 0.05
CAPABILITY_LEASE_SECONDS = 8  # For manifest pages and traces. It outlasts an election.
REPORT_TIMEOUT_SECONDS = 12  # Storage nodes poll every 10 s. A new cluster may have none.
CLOCK_RATE_MARGIN = 1.05
PUSH_CONCURRENCY = 64
PUSH_TIMEOUT_SECONDS = 3  # For one storage node.
MAX_PUSH_SECONDS = 10
TOKEN_PREFIX = "tokens/"
REVOCATION_PREFIX = "revocations/"
REVOCATION_REVISION_KEY = "revocation-revision"  # Rewritten with every revocation.
# Replicas call these on each other in order to form a quorum, so they cannot wait for one.
_QUORUM_PATHS = ("/v1/replica/", "/v1/store/", "/v1/chunks/", "/v1/inventory")
_DATA_PATHS = ("/v1/chunks/", "/v1/traces/")
_LEASE_EXEMPT_PATHS = ("/v1/replica/state", REPORT_PATH)  # An operator asks for the state without a quorum.

logger = logging.getLogger(__name__)


def encode_revocations(revocations: Revocations) -> dict[str, bytes]:
    return {REVOCATION_PREFIX + key: msgspec.msgpack.encode(at) for key, at in revocations.items()}


async def wait_for_lease_expiry() -> None:
    """Return once no replica accepts a token whose revocation was committed before this call."""
    await asyncio.sleep(LEASE_SECONDS * CLOCK_RATE_MARGIN)


class TokenEndpoints:
    def __init__(
        self,
        settings: NodeSettings,
        store: KeyValueStore,
        catalog: Catalog,
        signer: TokenSigner,
        verifier: TokenVerifier,
        http: HttpClient,
    ) -> None:
        self._http = http
        self._peer_addresses = [item.address for item in settings.replicas if item.name != settings.name]
        self._replica_names = {replica.name for replica in settings.replicas}
        # A rotation of the keys invalidates all tokens, so it starts a new list.
        self._token_prefix = TOKEN_PREFIX + (f"{settings.public_key}/" if settings.first_public_key else "")
        self._rotated_public_key = settings.public_key if settings.first_public_key else None
        self._store = store
        self._catalog = catalog
        self._signer = signer
        self._verifier = verifier
        self._renew_lease = CoalescedCall(self._load_revocations)
        self._lease_deadline = verifier.lease_deadline = -math.inf
        # The storage nodes' revocations apply while the catalog has no placement, or is outdated.
        self._reported_revocations: Revocations = {}
        self._has_report = asyncio.Event()
        self._revision = -1
        self._digest = ""

    def get_routes(self) -> list[web.RouteDef]:
        return [
            *require_role(
                "admin",
                web.post("/v1/tokens", self._create_token),
                web.get("/v1/tokens", self._list_tokens),
                web.post("/v1/revocations", self._revoke_tokens),
                web.get("/v1/replica/cluster-time", self._get_cluster_time),
                web.post("/v1/replica/revocations", self._add_revocations),
            ),
            *require_role("node", web.post(REPORT_PATH, self._record_report)),
            *require_role("node", web.get("/v1/revocations", self._get_revocations), permits_cache=True),
        ]

    def require_lease(self, route: web.RouteDef) -> web.RouteDef:
        """A replica's own token cannot be revoked. A capability needs a lease only to get data."""
        is_for_quorum, has_data = route.path.startswith(_QUORUM_PATHS), route.path.startswith(_DATA_PATHS)

        async def handle_request(request: web.Request) -> web.StreamResponse:
            if (claims := get_claims(request)).dataset_id is not None:
                if has_data and not self._verifier.has_lease():
                    await self._renew_lease()
            elif not (is_for_quorum and claims.role == "admin" and claims.subject in self._replica_names):
                await self._check_token(request)
            return await route.handler(request)

        if route.path in _LEASE_EXEMPT_PATHS:
            return route
        return web.route(route.method, route.path, handle_request, **route.kwargs)

    async def _check_token(self, request: web.Request) -> None:
        if time.monotonic() > self._lease_deadline:
            await self._renew_lease()
        if (claims := get_claims(request)).role != "node" and await self._needs_report():
            await wait_for_event(
                self._has_report, 0 if self._catalog.rollback_message else REPORT_TIMEOUT_SECONDS
            )
            self._has_report.set()
            if claims.is_revoked(self._reported_revocations):
                raise AuthorizationError(REVOKED_TOKEN_MESSAGE)

    async def _needs_report(self) -> bool:
        return bool(self._catalog.rollback_message) or not await self._catalog.has_placement()

    async def run(self) -> None:
        async def renew_lease() -> None:
            await self._renew_lease()
            await asyncio.sleep(LEASE_SECONDS / 2 - LEASE_RETRY_SECONDS)

        await repeat_forever(renew_lease, LEASE_RETRY_SECONDS)

    async def _load_revocations(self) -> None:
        started_at = time.monotonic()
        record = await self._store.get(REVOCATION_REVISION_KEY)
        if (revision := record.revision if record else ABSENT) != self._revision:
            self._verifier.add_revocations(
                {
                    item.key.removeprefix(REVOCATION_PREFIX): decode_record(item, int)
                    for item in await self._store.get_range(REVOCATION_PREFIX)
                }
            )
            encoded = msgspec.msgpack.encode(self._verifier.revocations, order="sorted")
            self._revision, self._digest = revision, blake3(encoded).hexdigest(16)
        self._lease_deadline = started_at + LEASE_SECONDS
        self._verifier.lease_deadline = started_at + CAPABILITY_LEASE_SECONDS

    async def _add_revocations(self, request: web.Request) -> web.Response:
        self._verifier.add_revocations(await read_message(request, Revocations, MAX_REVOCATIONS_BYTES))
        return create_response()

    async def _record_report(self, request: web.Request) -> web.Response:
        for key, revoked_at in (await read_message(request, Revocations, MAX_REVOCATIONS_BYTES)).items():
            self._reported_revocations[key] = max(revoked_at, self._reported_revocations.get(key, 0))
        self._has_report.set()
        return create_response(self._verifier.revocations)

    async def _get_revocations(self, request: web.Request) -> web.Response:
        needs_report = await self._needs_report()
        is_known = request.query.get("base") == self._digest
        revocations = {} if is_known else self._verifier.revocations
        return create_response(
            RevocationUpdate(self._digest, revocations, self._verifier.clock.get_time(), True, needs_report)
        )

    async def _get_cluster_time(self, request: web.Request) -> web.Response:
        """The response is 0 until three clocks have been compared."""
        clock = self._verifier.clock
        return create_response(clock.get_time() if clock.is_confirmed else 0.0)

    async def _create_token(self, request: web.Request) -> web.Response:
        """A retry that has the same `id` gets the same token."""
        message = await read_message(request, TokenRequest)
        token_id = request.query.get("id") or create_token_id()
        if not re.fullmatch(f"[0-9a-f]{{{2 * TOKEN_ID_BYTES}}}", token_id):
            raise UsageError(f"id must have {2 * TOKEN_ID_BYTES} hexadecimal digits")
        if message.role not in ("read", "publish") and message.dataset_names is not None:
            raise UsageError(f"a token with the role {message.role!r} cannot be limited to datasets")
        if message.grants and (
            message.dataset_names != [] or message.role != get_highest_role(message.grants)
        ):
            raise UsageError("a token with grants needs empty dataset_names, and the highest of their roles")
        if message.subject in self._replica_names or not message.subject.isprintable():
            raise UsageError(f"the user {message.subject!r} is unprintable, or names a metadata replica")
        lifetime_seconds = message.lifetime_seconds
        claims = Claims(
            message.role,
            message.dataset_names,
            subject=message.subject,
            expires_at=lifetime_seconds and int(self._verifier.clock.get_time()) + lifetime_seconds,
            token_id=token_id,
            grants=message.grants or None,
        )
        return create_response(await self.issue_token(claims, get_claims(request).subject))

    async def issue_token(self, claims: Claims, requester: str) -> str:
        """Set the time of issue, and list the token, so that a revocation of its subject needs no clock."""
        revoked_at = self._verifier.revocations.get(get_user_key(claims.subject), 0)
        issued_at = max(int(self._verifier.clock.get_time()), revoked_at + 1)
        claims = msgspec.structs.replace(claims, issued_at=issued_at)
        key = self._token_prefix + claims.token_id
        if await self._store.commit({key: ABSENT}, {key: msgspec.msgpack.encode(claims)}):
            details = {"token_id": claims.token_id, "role": claims.role, "user": claims.subject}
            logger.info("created a token", extra={**details, "requester": requester})
        elif record := await self._store.get(key):
            claims = decode_record(record, Claims)
        return self._signer.sign_claims(claims)

    async def _load_tokens(self) -> dict[str, Claims]:
        records = await self._store.get_range(self._token_prefix)
        tokens = (decode_record(record, Claims) for record in records)
        return {claims.token_id: claims for claims in tokens}

    async def _list_tokens(self, request: web.Request) -> web.Response:
        tokens = (await self._load_tokens()).values()
        revocations = self._verifier.revocations
        return create_response([TokenStatus(claims, claims.is_revoked(revocations)) for claims in tokens])

    async def _revoke_tokens(self, request: web.Request) -> web.Response:
        message = await read_message(request, RevocationRequest)
        requester = get_claims(request)

        revocations: Revocations = {}

        async def complete_revocation(result: RevocationResult) -> web.Response:
            result, _ = await asyncio.gather(
                self._push_revocations(revocations, result), wait_for_lease_expiry()
            )
            return create_response(result)

        guard = get_request_guard(lambda body: complete_revocation(decode_message(body, RevocationResult)))
        listed = await self._load_tokens()
        if unknown_ids := set(message.token_ids) - listed.keys():
            raise NotFoundError(f"no token has the ID {min(unknown_ids)[:32]!r}: see `pinch token list`")
        try:
            presented = [self._verifier.decode_token(token) for token in message.tokens]
        except AuthorizationError:
            raise UsageError("the token to revoke was not issued by this cluster") from None
        members = (await self._catalog.read_placement()).member_indexes
        now = int(self._verifier.clock.get_time())
        for subject in message.subjects:
            # Another replica's clock may be ahead.
            issue_times = (claims.issued_at for claims in listed.values() if claims.subject == subject)
            key = get_user_key(subject)
            # An unlisted token may have been issued one second after the previous revocation.
            revocations[key] = max(now, self._verifier.revocations.get(key, 0) + 1, *issue_times)
            if subject not in members:  # A storage node keeps its own token, which is not listed.
                revocations[get_node_key(subject)] = revocations[key]
                if self._rotated_public_key:  # The rotation's clock may have been ahead.
                    revocations[derive_token_id(self._rotated_public_key, subject)] = now
        # A user with a storage node's name has got no node key above.
        revocations |= {
            claims.token_id: now
            for claims in listed.values()
            if claims.role == "node" and claims.subject in message.subjects and claims.subject in members
        }
        revocations |= dict.fromkeys([*message.token_ids, *(claims.token_id for claims in presented)], now)
        if requester.is_revoked(revocations):
            raise UsageError("this would revoke the token in use: create another admin token, and use that")
        if names := self._replica_names & {*message.subjects, *(claims.subject for claims in presented)}:
            raise UsageError(f"{min(names)} is a metadata replica, which holds the signing key")
        if names := members.keys() & {claims.subject for claims in presented if claims.role == "node"}:
            raise UsageError(f"{min(names)} is a storage node of the cluster: remove it first")
        selected = (claims for claims in (*listed.values(), *presented) if claims.is_revoked(revocations))
        unlisted_subjects = set(message.subjects) - {claims.subject for claims in listed.values()}
        result = RevocationResult(
            sorted({claims.token_id for claims in selected}),
            sorted(unlisted_subjects),
            sorted(members.keys() & set(message.subjects)),
        )
        # A revocation by ID is permanent. Rewriting those could exceed MAX_TRANSACTION_KEYS.
        records = await self._store.get_range(REVOCATION_PREFIX)
        revoked_ids = listed.keys() & {record.key.removeprefix(REVOCATION_PREFIX) for record in records}
        changes = {key: at for key, at in revocations.items() if key not in revoked_ids}
        puts = {**encode_revocations(changes), REVOCATION_REVISION_KEY: b""}
        await guard.commit(Transaction(puts=puts), result)
        logger.info("revoked tokens", extra={"revoked": list(revocations), "requester": requester.subject})
        return await complete_revocation(result)

    async def _push_revocations(self, keys: Collection[str], result: RevocationResult) -> RevocationResult:
        """Send the committed revocations among `keys`. Add the nodes that did not confirm to `result`."""
        await self._renew_lease()
        committed = self._verifier.revocations
        revocations = {key: committed[key] for key in keys if key in committed}
        members = (await self._catalog.read_placement()).members
        unconfirmed_names = {member.name for member in members}
        full_names: list[str] = []

        async def push_revocations(member: Member) -> None:
            request = self._http.send_request(
                member.address,
                "POST",
                "/v1/revocations",
                revocations,
                timeout_seconds=scale_timeout(PUSH_TIMEOUT_SECONDS),
            )
            if isinstance(response := await capture_error(request), DiskFullError):
                full_names.append(member.name)
            elif not isinstance(response, PinchError):
                unconfirmed_names.remove(member.name)

        async def push_to_storage_nodes() -> None:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(scale_timeout(MAX_PUSH_SECONDS)):
                    await run_for_each(push_revocations, members, PUSH_CONCURRENCY)

        async def push_to_replica(address: str) -> None:
            """A replica that does not confirm stops serving capabilities when its lease ends."""
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(CAPABILITY_LEASE_SECONDS * CLOCK_RATE_MARGIN):
                    request = self._http.send_request(address, "POST", "/v1/replica/revocations", revocations)
                    if isinstance(await capture_error(request), PinchError):
                        await asyncio.Event().wait()

        await gather_all([push_to_storage_nodes(), *map(push_to_replica, self._peer_addresses)])
        return msgspec.structs.replace(
            result, unconfirmed_names=sorted(unconfirmed_names), full_names=sorted(full_names)
        )
