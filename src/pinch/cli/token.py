"""`pinch token`."""

import time
import tomllib
from pathlib import Path
from typing import get_args

import click
import msgspec

from pinch.cli._output import print_json, print_table
from pinch.common.config import load_client_config
from pinch.common.config_file import read_configuration_file
from pinch.common.errors import UnavailableError, UsageError
from pinch.common.system.files import report_file_errors, write_private_file
from pinch.common.transport.client import decode_message
from pinch.common.transport.revocations import RevocationRequest, RevocationResult, TokenStatus
from pinch.model.messages import DatasetRole, GrantPattern, Role, TokenRequest, get_highest_role
from pinch.tools.cluster.administration import call_cluster, create_token, parse_dataset_name
from pinch.tools.cluster.provisioning import load_credentials


class TokenSummary(msgspec.Struct, frozen=True):
    id: str
    user: str
    role: Role
    datasets: list[str] | None  # None grants every dataset.
    state: str
    issued_at: int
    expires_at: int | None
    grants: dict[str, DatasetRole]

    @classmethod
    def from_status(cls, status: TokenStatus) -> "TokenSummary":
        claims = status.claims
        is_expired = claims.expires_at is not None and claims.expires_at < time.time()
        state = "revoked" if status.is_revoked else "expired" if is_expired else "active"
        return cls(
            claims.token_id,
            claims.subject,
            claims.role,
            claims.dataset_names,
            state,
            claims.issued_at,
            claims.expires_at,
            claims.grants or {},
        )

    def format_datasets(self) -> str:
        grants = [f"{role}:{pattern}" for pattern, role in self.grants.items()]
        return ",".join(grants or self.datasets or ["*"]) if self.role in ("read", "publish") else ""


def parse_grants(texts: tuple[str, ...]) -> dict[str, DatasetRole]:
    grants: dict[str, DatasetRole] = {}
    for text in texts:
        role, _, pattern = text.partition(":")
        try:
            [(pattern, parsed_role)] = msgspec.convert(
                {pattern: role}, dict[GrantPattern, DatasetRole]
            ).items()
        except msgspec.ValidationError:
            raise UsageError(
                f"invalid --grant {text!r}: expected read: or publish:, then a dataset's name or PREFIX*"
            ) from None
        grants[pattern] = "publish" if grants.get(pattern) == "publish" else parsed_role
    return grants


@click.group()
def command() -> None:
    """Create, list and revoke tokens. Needs an administrator's token."""


@command.command("create")
@click.option(
    "--grant",
    "grant_texts",
    multiple=True,
    metavar="ROLE:NAME",
    help="Grant `read` or `publish` on a dataset, or on all that start with PREFIX if NAME is PREFIX*. "
    "Repeatable. It replaces --role and --dataset.",
)
@click.option("--role", type=click.Choice(get_args(Role)), help="`publish` includes `read`.")
@click.option(
    "--dataset", "dataset_names", multiple=True, metavar="NAME", help="A dataset to grant; repeatable."
)
@click.option("--all-datasets", is_flag=True, help="Grant every dataset, future ones included.")
@click.option(
    "--user", default="", help="The holder's name, for `pinch token list`, `pinch token revoke` and messages."
)
@click.option(
    "--days", type=click.IntRange(0, 36500), default=365, show_default=True, help="Lifetime; 0 is unlimited."
)
@click.option(
    "--output",
    type=click.Path(path_type=Path, dir_okay=False),
    help="Write a client configuration with the token to this new file, instead of printing the token.",
)
@click.option(
    "--cluster-directory",
    type=click.Path(path_type=Path, file_okay=False),
    help="Authenticate with this directory's credentials.json, if no administrator's token is left.",
)
def issue_token(
    grant_texts: tuple[str, ...],
    role: Role | None,
    dataset_names: tuple[str, ...],
    all_datasets: bool,
    user: str,
    days: int,
    output: Path | None,
    cluster_directory: Path | None,
) -> None:
    """Create a token."""
    grants = parse_grants(grant_texts)
    if grants and (role or dataset_names or all_datasets):
        raise UsageError("--grant states the roles and datasets: remove --role, --dataset and --all-datasets")
    if not (grants or role):
        raise UsageError("expected --grant or --role")
    if role in ("read", "publish") and bool(dataset_names) == all_datasets:
        raise UsageError(f"the role {role!r} needs either --dataset or --all-datasets")
    if output is not None and (output.exists() or not output.parent.is_dir()):
        raise UsageError(f"{output} already exists, or its directory does not")
    config = (
        load_credentials(cluster_directory).create_admin_config()
        if cluster_directory
        else load_client_config()
    )
    names = [] if grants else list(map(parse_dataset_name, dataset_names)) or None
    request = TokenRequest(role or get_highest_role(grants), names, user, days * 86400 or None, grants)
    token = call_cluster(lambda metadata: create_token(metadata, request), config)
    if output is None:
        click.echo(token)
        return
    with report_file_errors():
        write_private_file(output, msgspec.toml.encode(msgspec.structs.replace(config, token=token)))


@command.command("list")
@click.option("--user", help="List only this user's tokens.")
@click.option("--all", "show_all", is_flag=True, help="Include revoked and expired tokens.")
@click.option("--json", "as_json", is_flag=True, help="Print a JSON array.")
def list_tokens(user: str | None, show_all: bool, as_json: bool) -> None:
    """List the tokens that `pinch token create` has issued. The tokens themselves are not stored."""
    body = call_cluster(lambda metadata: metadata.send_request("GET", "/v1/tokens"))
    tokens = [
        TokenSummary.from_status(status)
        for status in decode_message(body, list[TokenStatus])
        if user in (None, status.claims.subject)
    ]
    tokens = [token for token in tokens if show_all or token.state == "active"]
    tokens.sort(key=lambda token: (token.user, token.issued_at))
    if as_json:
        print_json(tokens)
        return
    print_table(
        ("ID", "USER", "ROLE", "STATE", "ISSUED", "EXPIRES", "DATASETS"),
        (
            (
                token.id,
                token.user,
                token.role,
                token.state,
                format_date(token.issued_at),
                format_date(token.expires_at) if token.expires_at else "never",
                token.format_datasets(),
            )
            for token in tokens
        ),
    )


@command.command("revoke")
@click.argument("token_ids", metavar="[ID]...", nargs=-1)
@click.option(
    "--user", "users", multiple=True, help="Revoke every token that this user has now, listed or not."
)
@click.option(
    "--file",
    "paths",
    type=click.Path(path_type=Path, dir_okay=False),
    multiple=True,
    help="Revoke the token in this file: a token alone, a client configuration or a node.toml.",
)
def revoke_tokens(token_ids: tuple[str, ...], users: tuple[str, ...], paths: tuple[Path, ...]) -> None:
    """Revoke tokens for good, and print their IDs.

    New runs and publishes are refused once this returns. Running ones lose access within 20 seconds.
    While a storage node has not confirmed, this names it and exits with 69: it may still serve the tokens.
    """
    if not (token_ids or users or paths):
        raise UsageError("expected an ID, --user or --file")
    if "" in users:
        raise UsageError("--user is empty: revoke a token without a user by its ID, or with --file")
    request = RevocationRequest(list(token_ids), list(map(read_token_file, paths)), list(users))
    body = call_cluster(lambda metadata: metadata.send_request("POST", "/v1/revocations", request))
    result = decode_message(body, RevocationResult)
    for token_id in result.token_ids:
        click.echo(token_id)
    for name in result.storage_node_subjects:
        click.echo(
            f"pinch: {name!r} is a storage node of the cluster, and keeps its own token: "
            "to revoke that, remove the node and run this again",
            err=True,
        )
    for user in sorted(set(result.unlisted_subjects) - set(result.storage_node_subjects)):
        click.echo(
            f"pinch: {user!r} has no listed token: check the spelling. Any unlisted one is revoked.", err=True
        )
    if names := result.unconfirmed_names:
        message = f"the revocation is recorded, but {len(names)} storage node(s) have not confirmed: "
        message += f"{', '.join(names)}. "
        if len(result.full_names) < len(names):
            message += "One that is cut off serves the tokens for up to a minute. Reconnect or remove them. "
        if result.full_names:
            message += (
                f"The disk is full on {', '.join(result.full_names)}, so the revocation applies there only "
                "until a restart: free space. "
            )
        raise UnavailableError(f"{message}Then run this again")


def read_token_file(path: Path) -> str:
    try:
        text = read_configuration_file(path)
    except (OSError, ValueError) as error:
        raise UsageError(f"cannot read the token file {path}: {error}") from None
    try:
        return str(tomllib.loads(text).get("token", ""))
    except tomllib.TOMLDecodeError:
        return text.strip()


def format_date(unix_time: int) -> str:
    return time.strftime("%Y-%m-%d", time.gmtime(unix_time))
