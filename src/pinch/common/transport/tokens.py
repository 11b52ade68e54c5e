"""Tokens and capabilities: JSON Web Tokens signed with Ed25519.

Only metadata replicas hold the signing key. Every node verifies offline with the public key and its copy of
the revocations.
"""

import math
import secrets
import time
from fnmatch import fnmatchcase
from functools import lru_cache

import jwt
import msgspec
from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from jwt.algorithms import OKPAlgorithm

from pinch.common.errors import REVOKED_TOKEN_MESSAGE, AuthorizationError, UnavailableError
from pinch.common.transport.clock import ClusterClock
from pinch.common.transport.protocol_version import parse_authorization
from pinch.common.transport.status import ForbiddenError
from pinch.model.messages import DatasetRole, Role

CAPABILITY_LIFETIME_SECONDS = 30 * 86400
VERIFICATION_CACHE_SIZE = 8192
TOKEN_ID_BYTES = 8

Revocations = dict[str, int]
"""A token ID, get_user_key(subject) or get_node_key(subject) -> a Unix time.

The subject's tokens issued until then are revoked: those with the role `node` only by get_node_key.
"""

_GRANTED_ROLES: dict[Role, tuple[Role, ...]] = {
    "read": ("read",),
    "publish": ("read", "publish"),
    "node": ("node",),
    "metrics": ("metrics",),
    "admin": ("read", "publish", "node", "metrics", "admin"),
}


class Claims(msgspec.Struct, frozen=True, omit_defaults=True):
    """A user's token names datasets. A capability has a dataset ID, and a run ID if a run holds it."""

    role: Role = msgspec.field(name="r")
    dataset_names: list[str] | None = msgspec.field(name="n", default=None)  # None grants every dataset.
    dataset_id: str | None = msgspec.field(name="d", default=None)
    run_id: str | None = msgspec.field(name="u", default=None)
    subject: str = msgspec.field(name="sub", default="")
    expires_at: int | None = msgspec.field(name="exp", default=None)  # Unix time.
    # A capability has the subject, ID, time of issue and expiry of the token that obtained it.
    token_id: str = msgspec.field(name="i", default="")
    issued_at: int = msgspec.field(name="t", default=0)
    token_expires_at: int | None = msgspec.field(name="e", default=None)
    # Restricts the role `node` to what a cache node needs.
    is_cache: bool = msgspec.field(name="c", default=False)
    # A role for each name or "PREFIX*", beside dataset_names. `role` is then the highest of them.
    grants: dict[str, DatasetRole] | None = msgspec.field(name="g", default=None)

    def is_revoked(self, revocations: Revocations) -> bool:
        get_subject_key = get_node_key if self.role == "node" else get_user_key
        revoked_at = revocations.get(get_subject_key(self.subject), -1)
        return self.token_id in revocations or self.issued_at <= revoked_at

    def require_role(self, role: Role, permits_cache: bool = False) -> None:
        if self.is_cache and not permits_cache:
            raise ForbiddenError("a cache node's token does not grant this operation")
        if role not in _GRANTED_ROLES[self.role]:
            raise ForbiddenError(f"the token has the role {self.role!r}; this operation needs {role!r}")

    def grants_dataset_name(self, dataset_name: str, role: Role = "read") -> bool:
        if self.dataset_id is not None:
            return False
        if self.dataset_names is None or dataset_name in self.dataset_names:
            return role in _GRANTED_ROLES[self.role]
        return any(
            role in _GRANTED_ROLES[granted_role] and fnmatchcase(dataset_name, pattern)
            for pattern, granted_role in (self.grants or {}).items()
        )

    def require_dataset_name(self, role: Role, dataset_name: str) -> None:
        self.require_role(role)
        if not self.grants_dataset_name(dataset_name):
            raise ForbiddenError(f"the token does not grant access to the dataset {dataset_name!r}")
        if not self.grants_dataset_name(dataset_name, role):
            raise ForbiddenError(f"the token may only read the dataset {dataset_name!r}")

    def require_dataset_id(self, role: Role, dataset_id: str) -> None:
        """Require a capability for dataset_id, or a node's or administrator's token."""
        if self.is_cache or self.role not in ("node", "admin"):
            self.require_role(role)
            if self.dataset_id != dataset_id:
                raise ForbiddenError(f"the token is not a capability for the dataset ID {dataset_id}")

    def require_run(self, dataset_id: str, run_id: str) -> None:
        if self.role != "admin" and (self.dataset_id, self.run_id) != (dataset_id, run_id):
            raise ForbiddenError(f"the token is not the capability of the run {run_id}")


def get_user_key(subject: str) -> str:
    return f"user:{subject}"


def get_node_key(subject: str) -> str:
    return f"node:{subject}"


def read_token_subject(token: str) -> str:
    """Return the user of a token that the cluster has accepted. The signature is not verified."""
    return str(jwt.decode(token, options={"verify_signature": False}).get("sub", ""))


def create_token_id() -> str:
    return secrets.token_hex(TOKEN_ID_BYTES)


def derive_token_id(public_key: str, node_name: str) -> str:
    """Return the ID of the unlisted token that the rotation to public_key gives to a cache node."""
    return blake3(f"{public_key}/{node_name}".encode()).hexdigest(TOKEN_ID_BYTES)


def create_claims(role: Role, subject: str, is_cache: bool = False, issued_at: int | None = None) -> Claims:
    """Return the claims of a new token that does not expire. issued_at defaults to this machine's time."""
    issued_at = int(time.time()) if issued_at is None else issued_at
    return Claims(role, subject=subject, token_id=create_token_id(), issued_at=issued_at, is_cache=is_cache)


class TokenSigner:
    def __init__(self, signing_key: str, clock: ClusterClock | None = None) -> None:
        self._clock = clock or ClusterClock()
        key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(signing_key))
        self.public_key = key.public_key().public_bytes_raw().hex()
        self._key = _convert_key(key)

    def sign_claims(self, claims: Claims) -> str:
        return jwt.encode(msgspec.to_builtins(claims), self._key, "EdDSA", headers={"typ": None})

    def create_capability(
        self, role: Role, dataset_id: str, run_id: str | None = None, holder: Claims | None = None
    ) -> str:
        """`holder` is the requester. The capability ends when that token expires or is revoked."""
        holder = holder or Claims(role)
        token_expires_at = holder.token_expires_at if holder.dataset_id else holder.expires_at
        expires_at = int(self._clock.get_time()) + CAPABILITY_LIFETIME_SECONDS
        capability = msgspec.structs.replace(
            holder,
            role=role,
            dataset_names=None,
            grants=None,
            dataset_id=dataset_id,
            run_id=run_id,
            expires_at=min(expires_at, token_expires_at or expires_at),
            token_expires_at=token_expires_at,
        )
        return self.sign_claims(capability)


class TokenVerifier:
    def __init__(self, public_key: str) -> None:
        self._key = _convert_key(Ed25519PublicKey.from_public_bytes(bytes.fromhex(public_key)))
        self._get_claims = lru_cache(VERIFICATION_CACHE_SIZE)(self._decode_header)
        self.clock = ClusterClock()
        self.revocations: Revocations = {}  # Replaced, never modified.
        self.lease_deadline = math.inf  # The monotonic time after which `revocations` may be too old.

    def has_lease(self) -> bool:
        return time.monotonic() <= self.lease_deadline

    def check_lease(self) -> None:
        if not self.has_lease():
            raise UnavailableError("the node reaches too few others to tell which tokens are revoked")

    def add_revocations(self, revocations: Revocations) -> None:
        if changes := {key: at for key, at in revocations.items() if at > self.revocations.get(key, -1)}:
            self.revocations = self.revocations | changes
            self._get_claims.cache_clear()

    def verify_header(self, authorization: str) -> Claims:
        """Return the claims of an Authorization header's value."""
        claims = self._get_claims(authorization)
        if claims.expires_at is not None and claims.expires_at < self.clock.get_time():
            raise AuthorizationError("the token has expired")
        return claims

    def _decode_header(self, authorization: str) -> Claims:
        claims = self.decode_token(parse_authorization(authorization))
        if claims.is_revoked(self.revocations):
            raise AuthorizationError(REVOKED_TOKEN_MESSAGE)
        return claims

    def decode_token(self, token: str) -> Claims:
        """Verify only the signature."""
        try:
            payload = jwt.decode(token, self._key, ["EdDSA"], options={"verify_exp": False})
            # A token without an ID is known by its signed part, since a signature has several encodings.
            default_id = blake3(token.rpartition(".")[0].encode()).hexdigest(TOKEN_ID_BYTES)
            return msgspec.convert({"i": default_id, **payload}, Claims)
        except (jwt.PyJWTError, ValueError):
            raise AuthorizationError("the token is not valid for this cluster") from None


def _convert_key(key: Ed25519PrivateKey | Ed25519PublicKey) -> jwt.PyJWK:
    return jwt.PyJWK.from_json(OKPAlgorithm.to_jwk(key))


def create_signing_key() -> str:
    return Ed25519PrivateKey.generate().private_bytes_raw().hex()
