"""Checks of the client configuration, the token, and the connection to each node."""

import time
from collections.abc import AsyncIterator

import jwt

from pinch.common.config import load_client_config
from pinch.common.errors import AuthorizationError, PinchError
from pinch.common.transport.client import HttpClient, MetadataClient, decode_message
from pinch.common.transport.tasks import run_for_each
from pinch.model.names import format_list
from pinch.model.placement import OWNER_FORMATS, ClusterMap
from pinch.tools.cluster.administration import call_cluster, fetch_datasets
from pinch.tools.doctor.finding import Finding
from pinch.worker.fetch.scaling import read_fixed_count
from pinch.worker.fetch.tier_settings import create_tier, read_mode, read_ports
from pinch.worker.reports.formatting import format_time

TIMEOUT_SECONDS = 5
CONCURRENCY = 256
CONFIG_REMEDY = "Get this cluster's client.toml from its operator, and set PINCH_CONFIG to its path"
CA_REMEDY = f"The configuration is of another cluster, or its keys have been rotated since. {CONFIG_REMEDY}"
TOKEN_REMEDY = "Have an operator issue a new one with `pinch token create`"
EXPIRY_WARNING_SECONDS = 30 * 86400
NETWORK_REMEDY = (
    "Let this machine connect to these addresses through any firewall, or have an operator look at "
    "`pinch cluster status`. `pinch cluster up DIRECTORY` restarts a local cluster"
)


def check_cluster(dataset_name: str | None) -> list[Finding]:
    async def collect_findings(metadata: MetadataClient) -> list[Finding]:
        return [finding async for finding in iterate_findings(metadata, config.token, dataset_name)]

    try:
        read_mode()
        read_ports()
        create_tier()
        read_fixed_count()
    except PinchError as error:
        return [Finding("Configuration", "failed", str(error))]
    try:
        config = load_client_config()
        return call_cluster(collect_findings, config)
    except PinchError as error:
        return [Finding("Configuration", "failed", str(error), CONFIG_REMEDY)]


async def iterate_findings(
    metadata: MetadataClient, token: str, dataset_name: str | None
) -> AsyncIterator[Finding]:
    """A check is left out if one that it depends on has failed."""
    yield Finding("Configuration", "ok", "metadata replicas at " + ", ".join(metadata.addresses))
    errors = await probe_nodes(metadata.http, metadata.addresses)
    # A replica that refuses the token is reachable.
    errors = {
        address: error for address, error in errors.items() if not isinstance(error, AuthorizationError)
    }
    is_available = len(errors) < len(set(metadata.addresses))
    yield describe_probes("Metadata replicas", len(set(metadata.addresses)), errors, is_available)
    if not is_available:
        return
    metadata.addresses.sort(key=errors.__contains__)
    try:
        datasets = await fetch_datasets(metadata)
        cluster_map = decode_message(await metadata.send_request("GET", "/v1/map"), ClusterMap)
    except AuthorizationError as error:
        yield Finding("Token", "failed", str(error), TOKEN_REMEDY)
        return
    except PinchError as error:
        yield Finding("Token", "failed", f"could not be checked: {error}", NETWORK_REMEDY)
        return
    yield describe_token(token, sorted(datasets), dataset_name)
    errors = await probe_nodes(metadata.http, [node.address for node in cluster_map.nodes])
    is_readable = bool(cluster_map.nodes) and all(
        any(
            cluster_map.nodes[node_index].address not in errors
            for node_index in cluster_map.overrides.get(index) or owners
        )
        for index, owners in enumerate(OWNER_FORMATS[cluster_map.copy_count].iter_unpack(cluster_map.owners))
    )
    yield describe_probes("Storage nodes", len(cluster_map.nodes), errors, is_readable)


def describe_token(token: str, dataset_names: list[str], expected_name: str | None) -> Finding:
    """The cluster has accepted `token`."""
    readable = f"can read {format_list(dataset_names)}" if dataset_names else "is valid, with no dataset yet"
    if expected_name is not None and expected_name not in dataset_names:
        remedy = "Check the name, publish the dataset, or have an operator issue a token for it"
        return Finding("Token", "failed", f"grants no dataset {expected_name!r}; it {readable}", remedy)
    expires_at = jwt.decode(token, options={"verify_signature": False}).get("exp")
    if expires_at is not None and expires_at < time.time() + EXPIRY_WARNING_SECONDS:
        return Finding(
            "Token", "warning", f"{readable}, but expires at {format_time(expires_at)}", TOKEN_REMEDY
        )
    return Finding("Token", "ok", readable)


async def probe_nodes(http: HttpClient, addresses: list[str]) -> dict[str, PinchError]:
    """Return the error of each node that does not answer an authenticated request."""
    errors = {}

    async def probe_node(address: str) -> None:
        try:
            await http.send_request(address, "GET", "/v1/map", timeout_seconds=TIMEOUT_SECONDS)
        except PinchError as error:
            errors[address] = error

    await run_for_each(probe_node, addresses, CONCURRENCY)
    return errors


def describe_probes(check: str, node_count: int, errors: dict[str, PinchError], can_run: bool) -> Finding:
    detail = f"{node_count - len(errors)} of {node_count} answer"
    if can_run and not errors:
        return Finding(check, "ok", detail)
    if not node_count:
        return Finding(check, "failed", "the cluster has none", "Have an operator add storage nodes")
    messages = sorted(
        str(error) if address in str(error) else f"{address}: {error}" for address, error in errors.items()
    )
    is_other_cluster = any("certificate verify failed" in message for message in messages)
    return Finding(
        check,
        "warning" if can_run else "failed",
        f"{detail}, which is {'enough' if can_run else 'too few'} for runs: "
        + format_list(messages, separator="; "),
        CA_REMEDY if is_other_cluster else NETWORK_REMEDY,
    )
