"""The protocol number, which every request states as the scheme of its Authorization header.

Every release checks that header before it executes a request, also one that predates the number. So a node
never acts on a request of another protocol, and the check is part of the cached verification of the token.
"""

from pinch.common.errors import AuthorizationError, ProtocolMismatchError

# Increment it with each change of an endpoint or a message that the previous release would misread.
PROTOCOL_VERSION = 3
SCHEME_PREFIX = "Pinch-"
SCHEME = f"{SCHEME_PREFIX}{PROTOCOL_VERSION}"
BEARER_SCHEME = "Bearer"  # Of protocol 1, and of Prometheus.
MISMATCH_PREFIX = "protocol mismatch: "  # Starts the message of the refusal, whose status is 401.
_PROTOCOL_1_REFUSAL = "the request has no bearer token"


def format_authorization(token: str) -> str:
    return f"{SCHEME} {token}"


def format_request(
    address: str, method: str, target: str, token: str, body: bytes | None, headers: str = ""
) -> bytes:
    """Return a worker's HTTP/1.1 request. Each line of `headers` ends with CRLF."""
    head = f"{method} {target} HTTP/1.1\r\nHost: {address}\r\nAuthorization: {SCHEME} {token}\r\n"
    if body is not None:
        head += f"Content-Length: {len(body)}\r\n"
    return f"{head}{headers}\r\n".encode() + (body or b"")


def parse_authorization(authorization: str) -> str:
    """Return the token in an Authorization header's value, if that states PROTOCOL_VERSION."""
    scheme, _, token = authorization.partition(" ")
    if scheme == SCHEME:
        return token
    if scheme == BEARER_SCHEME:
        raise ProtocolMismatchError(_describe_mismatch(1, PROTOCOL_VERSION))
    number = scheme.removeprefix(SCHEME_PREFIX)
    if number != scheme and number.isascii() and number.isdigit() and len(number) < 10:
        raise ProtocolMismatchError(_describe_mismatch(int(number), PROTOCOL_VERSION))
    raise AuthorizationError(f"the request lacks the header `Authorization: {SCHEME} TOKEN`")


def parse_mismatch(status: int, message: str) -> str | None:
    """Return the description of a protocol mismatch, if the response with `status` and `message` is one."""
    if status != 401:
        return None
    if message == _PROTOCOL_1_REFUSAL:
        return _describe_mismatch(PROTOCOL_VERSION, 1)
    return message if message.startswith(MISMATCH_PREFIX) else None


def _describe_mismatch(client_version: int, node_version: int) -> str:
    """A worker prints only the first 200 bytes."""
    target = "the client's machine" if client_version < node_version else "the cluster's nodes"
    return (
        f"{MISMATCH_PREFIX}the client uses protocol {client_version} and the node uses protocol "
        f"{node_version}: upgrade Pinch on {target}"
    )
