"""Every endpoint refuses every token that does not grant it, and every malformed body."""

import time

import pytest

from pinch.common.config import load_client_config
from pinch.common.transport.tokens import Claims, TokenSigner, create_signing_key
from pinch.server.metadata.store.peers import PEER_PATH
from pinch.server.node.settings import load_node_settings
from tests.support.cluster import Cluster
from tests.support.trees import write_tree
from tests.support.wire import Run, send_request

ANY_TOKEN = {
    "read",
    "publish",
    "other read",
    "other publish",
    "run",
    "other run",
    "upload",
    "other dataset",
    "node",
}
READERS = {"run", "other run", "upload", "node"}
USERS = {"read", "publish"}
CHUNK_PATH = "/v1/chunks/{dataset_id}/" + "0" * 64
CHUNK_ENDPOINTS = [
    ("GET", CHUNK_PATH + "?first=0&count=1&epoch=1", READERS),
    ("GET", CHUNK_PATH + "?epoch=1&first=0&count=1", READERS),
    ("POST", "/v1/chunks/{dataset_id}/fetch", {"node"}),
    ("POST", "/v1/chunks/{dataset_id}/delete", set()),
    ("POST", "/v1/inventory", {"node"}),
    ("GET", "/v1/map", ANY_TOKEN),
    ("GET", "/metrics", {"metrics"}),
]
# Method, path, and the tokens that are accepted besides an administrator's.
ENDPOINTS = {
    "storage-0": [
        *CHUNK_ENDPOINTS,
        ("POST", "/v1/chunks/{dataset_id}/confirm", {"upload", "node"}),
        ("POST", "/v1/chunks/{dataset_id}/write", {"upload", "node"}),
        ("GET", "/v1/heartbeat?epoch=1", {"node"}),
        ("GET", "/v1/speed-probe", {"node"}),
        ("GET", "/v1/checkpoint?epoch=1", set()),
        ("POST", "/v1/revocations", set()),
        ("GET", "/v1/revocations", {"node"}),
        ("GET", "/v1/audit/fingerprints", {"node"}),
        ("GET", "/v1/audit/digests/{dataset_id}?start=0&stop=1", {"node"}),
        ("GET", "/v1/audit/incarnations/{dataset_id}", {"node"}),
        ("POST", "/v1/audit/repairs", {"node"}),
        ("POST", "/v1/audit/hashes/{dataset_id}", {"node"}),
    ],
    "metadata-0": [
        *CHUNK_ENDPOINTS,
        ("POST", "/v1/runs/{dataset_id}/{run_id}/renew", {"run"}),
        ("DELETE", "/v1/runs/{dataset_id}/{run_id}", {"run"}),
        ("PUT", "/v1/traces/{dataset_id}/{run_id}", {"run"}),
        ("GET", "/v1/traces/{dataset_id}/{run_id}/0", READERS - {"node"}),
        ("POST", "/v1/traces/{dataset_id}/search", READERS - {"node"}),
        ("GET", "/v1/datasets", ANY_TOKEN - {"node"}),
        ("GET", "/v1/datasets/study/versions", USERS),
        ("POST", "/v1/datasets/study/versions", {"publish"}),
        ("PUT", "/v1/datasets/study/publishes/{run_id}", {"publish"}),
        ("POST", "/v1/datasets/study/publishes/{run_id}/completion", {"publish"}),
        ("DELETE", "/v1/datasets/study/publishes/{run_id}", {"publish"}),
        ("DELETE", "/v1/datasets/study/versions/99", set()),
        ("POST", "/v1/datasets/study/collections", set()),
        ("POST", "/v1/relay/storage-0/inventory", {"node"}),
        ("POST", "/v1/relay/storage-0/chunks/{dataset_id}/fetch", {"node"}),
        ("GET", "/v1/placement", ANY_TOKEN),
        ("GET", "/v1/replicas", ANY_TOKEN),
        ("GET", "/v1/status", set()),
        ("POST", "/v1/nodes", set()),
        ("PUT", "/v1/nodes/unknown/draining", set()),
        ("DELETE", "/v1/nodes/unknown", set()),
        ("POST", "/v1/tokens", set()),
        ("GET", "/v1/tokens", set()),
        ("POST", "/v1/revocations", set()),
        ("GET", "/v1/revocations", {"node"}),
        ("GET", "/v1/records", set()),
        ("POST", "/v1/records", set()),
        ("DELETE", "/v1/collection-hold", set()),
        ("GET", "/v1/replica/state", set()),
        ("GET", "/v1/replica/nodes", set()),
        ("GET", "/v1/replica/cluster-time", set()),
        ("POST", "/v1/replica/revocations", set()),
        ("POST", "/v1/replica/revocation-reports", {"node"}),
        ("POST", "/v1/replica/traces", set()),
        ("POST", "/v1/replica/segments", set()),
        ("POST", "/v1/replica/manifests/{dataset_id}", set()),
        ("POST", PEER_PATH, set()),
    ],
}
MALFORMED_BODIES = [
    b"",
    b"\xc1",
    b"\x91" * 50_000,
    b"\xdd\xff\xff\xff\xff",
    b"\x81\xa1\xff\x01",
    b"\xa2\xff\xfe",
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("authorization"), 2, embedded_metadata=False) as cluster:
        for name in ("study", "other"):
            cluster.publish_files({"data": name.encode()}, name)
        yield cluster


def create_user_token(cluster, role, name):
    return cluster.run_pinch(
        "token", "create", "--role", role, "--dataset", name, "--user", "admin"
    ).stdout.strip()


def test_endpoints_accept_exactly_the_tokens_that_grant_them(cluster):
    run = Run(cluster.config, "study")
    signer = TokenSigner(cluster.credentials.signing_key)
    tokens = {
        "admin": cluster.config.token,
        "node": load_node_settings(cluster.directory / "nodes/storage-0", "storage").token,
        "read": create_user_token(cluster, "read", "study"),
        "publish": create_user_token(cluster, "publish", "study"),
        "other read": signer.sign_claims(Claims("read", ["other"])),
        "other publish": signer.sign_claims(Claims("publish", ["other"])),
        "metrics": signer.sign_claims(Claims("metrics")),
        "run": run.capability,
        "other run": Run(cluster.config, "study").capability,
        "upload": signer.create_capability("publish", run.dataset_id),
        "other dataset": signer.create_capability("publish", Run(cluster.config, "other").dataset_id),
    }
    invalid_tokens = [
        "",
        "garbage",
        cluster.config.token[:-8] + "A" * 8,
        signer.sign_claims(Claims("admin", expires_at=int(time.time()) - 60)),
        TokenSigner(create_signing_key()).sign_claims(Claims("admin")),
    ]
    admission = {"dataset_name": "study", "version": "", "run_id": "1" * 32, "trace_query": None}
    cases = [(name, *endpoint, None) for name, endpoints in ENDPOINTS.items() for endpoint in endpoints]
    for name, method, template, expected, message in [
        *cases,
        ("metadata-0", "POST", "/v1/runs", USERS, admission),
    ]:
        path = template.format(dataset_id=run.dataset_id, run_id=run.run_id)
        request = (cluster.config, cluster.get_node(name).address, method, path, message)
        statuses = {kind: send_request(*request, token)[0] for kind, token in tokens.items()}
        assert {kind for kind, status in statuses.items() if status != 403} == {"admin", *expected}, path
        assert not {401, 405, 500} & set(statuses.values()), path
        assert {send_request(*request, token)[0] for token in invalid_tokens} == {401}, path


def test_malformed_bodies_are_refused(cluster):
    run = Run(cluster.config, "study")
    cases = [(name, *endpoint[:2]) for name, endpoints in ENDPOINTS.items() for endpoint in endpoints]
    for name, method, template in [*cases, ("metadata-0", "POST", "/v1/runs")]:
        if method in ("POST", "PUT") and not any(
            word in template for word in ("renew", "publishes", "collections")
        ):
            path = template.format(dataset_id=run.dataset_id, run_id=run.run_id)
            for body in MALFORMED_BODIES:
                assert (
                    send_request(cluster.config, cluster.get_node(name).address, method, path, body)[0] == 400
                ), path


def test_client_configuration_is_limited_to_its_role_and_datasets(cluster, tmp_path):
    config_file = tmp_path / "reader.toml"
    cluster.run_pinch("token", "create", "--role", "read", "--dataset", "study", "--output", config_file)
    assert config_file.stat().st_mode & 0o077 == 0
    with Run(load_client_config(config_file), "study") as run:
        assert run.read_files() == {"data": b"study"}
    environment = {**cluster.environment, "PINCH_CONFIG": str(config_file)}
    listing = cluster.run_pinch("versions", environment=environment).stdout
    assert ("study@1" in listing, "other@1" in listing) == (True, False)
    result = cluster.run_pinch(
        "publish", write_tree(tmp_path / "source", {}), "study", environment=environment, check=False
    )
    assert (result.returncode, result.stderr) == (
        77,
        "pinch: the token has the role 'read'; this operation needs 'publish'\n",
    )


@pytest.mark.parametrize("arguments", [["--role", "read"], ["--role", "admin", "--dataset", "study"]])
def test_token_with_an_unclear_scope_is_refused(cluster, arguments):
    result = cluster.run_pinch("token", "create", *arguments, check=False)
    assert (result.returncode, result.stdout) == (2, "")
