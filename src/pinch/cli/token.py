"""`pinch token`."""

from pathlib import Path
from typing import get_args

import click
import msgspec

from pinch.cluster.administration import call_cluster, parse_dataset_name
from pinch.cluster.files import write_private_file
from pinch.config import load_client_config
from pinch.errors import UsageError
from pinch.model.messages import Role, TokenRequest
from pinch.transport.client import decode_message


@click.group()
def command() -> None:
    """Issue tokens."""


@command.command("create")
@click.option("--role", type=click.Choice(get_args(Role)), required=True, help="`publish` includes `read`.")
@click.option(
    "--dataset", "dataset_names", multiple=True, metavar="NAME", help="A dataset to grant; repeatable."
)
@click.option("--all-datasets", is_flag=True, help="Grant every dataset, future ones included.")
@click.option(
    "--user", default="", help="The holder's name, shown in messages about their runs and publishes."
)
@click.option(
    "--days", type=click.IntRange(0, 36500), default=365, show_default=True, help="Lifetime; 0 is unlimited."
)
@click.option(
    "--output",
    type=click.Path(path_type=Path, dir_okay=False),
    help="Write a client configuration with the token to this new file, instead of printing the token.",
)
def create_token(
    role: Role, dataset_names: tuple[str, ...], all_datasets: bool, user: str, days: int, output: Path | None
) -> None:
    """Create a token. Needs an administrator's token."""
    if role in ("read", "publish") and bool(dataset_names) == all_datasets:
        raise UsageError(f"the role {role!r} needs either --dataset or --all-datasets")
    if output is not None and output.exists():
        raise UsageError(f"{output} already exists")
    config = load_client_config()
    request = TokenRequest(
        role, list(map(parse_dataset_name, dataset_names)) or None, user, days * 86400 or None
    )
    token = decode_message(
        call_cluster(lambda metadata: metadata.send_request("POST", "/v1/tokens", request), config), str
    )
    if output is None:
        click.echo(token)
        return
    try:
        write_private_file(output, msgspec.toml.encode(msgspec.structs.replace(config, token=token)))
    except OSError as error:
        raise UsageError(f"cannot write {output}: {error.strerror}") from None
