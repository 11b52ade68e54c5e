"""`pinch token list` and `pinch token revoke`."""

import json
import string
import time
import uuid

import msgspec
import pytest

from pinch.common.transport.tokens import CAPABILITY_LIFETIME_SECONDS, Claims, TokenSigner, TokenVerifier
from pinch.model.protocol import AdmissionRequest, Renewal
from tests.support.cluster import Cluster
from tests.support.runs import Analysis
from tests.support.waiting import wait_until
from tests.support.wire import Run, call_metadata, send_request

FILES = {"data": b"a" * 5000}
BASE64_DIGITS = string.ascii_uppercase + string.ascii_lowercase + string.digits + "-_"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("revocation")
    with Cluster(directory, 2, embedded_metadata=False, revocation_interval_seconds=0.2) as cluster:
        cluster.publish_files(FILES, "study")
        yield cluster


def create_config(cluster, user, role="publish"):
    arguments = ["--role", role, "--user", user, *(["--dataset", "study"] if role == "publish" else [])]
    token = cluster.run_pinch("token", "create", *arguments).stdout.strip()
    return msgspec.structs.replace(cluster.config, token=token)


def list_tokens(cluster, *arguments):
    return json.loads(cluster.run_pinch("token", "list", "--json", *arguments).stdout)


def get_admission_statuses(cluster, token):
    request = AdmissionRequest("study", "", uuid.uuid4().hex, None)
    return {
        send_request(cluster.config, address, "POST", "/v1/runs", request, token)[0]
        for address in cluster.config.metadata_addresses
    }


def get_read_statuses(run):
    chunk = run.admission.version.root.chunk
    return {run.request_chunk(node.address, chunk)[0] for node in run.cluster_map.nodes}


def get_renewal_path(run):
    return f"/v1/runs/{run.dataset_id}/{run.run_id}/renew"


def get_publish_path(run):
    return f"/v1/datasets/study/publishes/{run.run_id}"


def obtain_capabilities(run):
    """Return a renewal of the run's capability, and the capability of a publish with the run's token."""
    renewal = call_metadata(run.config, "POST", get_renewal_path(run), token=run.capability)[1]
    registration = call_metadata(run.config, "PUT", get_publish_path(run))[1]
    return [
        msgspec.msgpack.decode(renewal, type=Renewal).capability,
        msgspec.msgpack.decode(registration)["capability"],
    ]


def test_revocation_stops_one_token_and_all_of_its_capabilities(cluster):
    config = create_config(cluster, "ada")
    (listed,) = list_tokens(cluster, "--user", "ada")
    assert (listed["role"], listed["datasets"], listed["state"]) == ("publish", ["study"], "active")
    other_run, run = Run(create_config(cluster, "ada"), "study"), Run(config, "study")
    renewal_path, publish_path = get_renewal_path(run), get_publish_path(run)
    capabilities = obtain_capabilities(run)
    assert get_read_statuses(run) == {200}

    assert cluster.run_pinch("token", "revoke", listed["id"]).stdout == f"{listed['id']}\n"
    assert get_admission_statuses(cluster, config.token) == {401}
    assert call_metadata(config, "PUT", publish_path) == (401, b"the token has been revoked")
    assert call_metadata(config, "POST", renewal_path, token=run.capability)[0] == 401
    wait_until(lambda: get_read_statuses(run) == {401})
    for run.capability in capabilities:
        assert get_read_statuses(run) == {401}
    assert other_run.read_files() == FILES
    assert sorted(token["state"] for token in list_tokens(cluster, "--user=ada", "--all")) == [
        "active",
        "revoked",
    ]


def test_capabilities_and_their_renewals_expire_with_their_token(cluster):
    signer = TokenSigner(cluster.credentials.signing_key)
    verifier = TokenVerifier(signer.public_key)
    expires_at = int(time.time()) + 3600
    token = signer.sign_claims(Claims("publish", subject="fay", expires_at=expires_at))
    config = msgspec.structs.replace(cluster.config, token=token)
    run = Run(config, "study")
    for capability in (run.capability, *obtain_capabilities(run)):
        assert verifier.decode_token(capability).expires_at == expires_at

    # The renewal extends a capability whose token lasts longer, or does not expire.
    for token_expires_at in (None, expires_at + 2 * CAPABILITY_LIFETIME_SECONDS):
        holder = Claims("read", dataset_id="0", expires_at=expires_at, token_expires_at=token_expires_at)
        assert (
            verifier.decode_token(signer.create_capability("read", "0", holder=holder)).expires_at
            > expires_at
        )


def test_tokens_without_an_id_work_until_revoked_by_file_or_user(cluster, tmp_path):
    signer = TokenSigner(cluster.credentials.signing_key)
    tokens = [signer.sign_claims(Claims("read", subject=user)) for user in ("bea", "cai", "dov")]
    runs = [Run(msgspec.structs.replace(cluster.config, token=token), "study") for token in tokens]
    (tmp_path / "token").write_text(tokens[0] + "\r\n", "utf-8-sig")
    cluster.run_pinch("token", "revoke", "--file", tmp_path / "token", "--user", "cai")

    assert [get_admission_statuses(cluster, token) for token in tokens] == [{401}, {401}, {200}]
    wait_until(lambda: list(map(get_read_statuses, runs)) == [{401}, {401}, {200}])
    # The last digit of a signature has unused bits.
    variant = tokens[0][:-1] + BASE64_DIGITS[BASE64_DIGITS.index(tokens[0][-1]) + 1]
    assert get_admission_statuses(cluster, variant) == {401}
    assert get_admission_statuses(cluster, create_config(cluster, "cai").token) == {200}


@pytest.mark.node_fault
def test_paused_replica_and_restarted_node_miss_no_revocation_and_other_runs_survive_an_outage(cluster):
    config = create_config(cluster, "eve")
    revoked_run, other_run = Run(config, "study"), Run(cluster.config, "study")
    cluster.pause_node("metadata-2")
    try:
        cluster.run_pinch("token", "revoke", "--user", "eve")
    finally:
        cluster.resume_node("metadata-2")
    assert send_request(config, config.metadata_addresses[2], "GET", "/v1/datasets")[0] in (401, 503)

    checkpoint_files = [cluster.get_data_directory(name) / "checkpoint.bin" for name in cluster.storage_names]
    wait_until(lambda: all(b"user:eve" in path.read_bytes() for path in checkpoint_files))
    cluster.kill_nodes(*cluster.metadata_names, *cluster.storage_names)
    try:
        for name in cluster.storage_names:
            cluster.start_node(name)

        def is_serving():
            try:
                return get_read_statuses(other_run) == {200}
            except OSError:
                return False

        wait_until(is_serving)
        assert get_read_statuses(revoked_run) == {401}
    finally:
        cluster.start_nodes()


def test_revocations_that_would_disable_the_cluster_are_refused(cluster, tmp_path):
    (tmp_path / "text").write_text("no token")
    for arguments, message in [
        (["--file", cluster.config_file], "the token in use"),
        (["--user", "admin"], "the token in use"),
        (["--user", "metadata-1"], "is a metadata replica"),
        (["--file", cluster.directory / "nodes/metadata-1/node.toml"], "is a metadata replica"),
        (["--file", cluster.directory / "nodes/storage-0/node.toml"], "remove it first"),
        (["--file", tmp_path / "text"], "not issued by this cluster"),
        (["0123"], "no token has the ID"),
    ]:
        result = cluster.run_pinch("token", "revoke", *arguments, check=False)
        assert (result.returncode, message in result.stderr) == (2, True), result.stderr


def test_logs_name_tokens_by_id_and_hold_no_secret(cluster):
    create_config(cluster, "fay", "admin")
    (listed,) = list_tokens(cluster, "--user", "fay")
    text = "".join(path.read_text() for path in (cluster.directory / "logs").iterdir())
    records = [record for record in map(json.loads, text.splitlines()) if record.get("user") == "fay"]
    assert [(record["token_id"], record["requester"]) for record in records] == [(listed["id"], "admin")]
    for secret in ("eyJ", "[token]", "PRIVATE KEY", cluster.credentials.signing_key):
        assert secret not in text


def test_user_revocation_covers_node_tokens_except_a_storage_nodes_own(cluster):
    def get_status(token):
        return call_metadata(cluster.config, "GET", "/v1/revocations", token=token)[0]

    signer = TokenSigner(cluster.credentials.signing_key)
    unlisted_token = signer.sign_claims(Claims("node", subject="lost-cache", token_id="0" * 16))
    listed_tokens = [create_config(cluster, user, "node").token for user in ("grace", "storage-0")]
    users = ["--user", "grace", "--user", "storage-0", "--user", "lost-cache"]
    assert "'storage-0' is a storage node" in cluster.run_pinch("token", "revoke", *users).stderr
    assert [get_status(token) for token in (unlisted_token, *listed_tokens)] == [401] * 3
    settings = msgspec.toml.decode((cluster.directory / "nodes/storage-0/node.toml").read_bytes())
    assert get_status(settings["token"]) == get_status(create_config(cluster, "grace", "node").token) == 200


@pytest.mark.node_fault
def test_revoked_job_exits_while_a_replica_is_down(create_cluster, tmp_path):
    cluster = create_cluster(2)
    label = cluster.publish_files({"data": bytes(range(256)) * 100}, "study").label
    arguments = ["--role", "read", "--dataset", "study", "--user", "ada", "--output", tmp_path / "ada.toml"]
    cluster.run_pinch("token", "create", *arguments)
    code = """
        import os
        print(flush=True)
        input()
        open(os.environ["PINCH_DATA"] + "/data", "rb").read()
    """
    options = ["--no-prefetch", "--stall-timeout", "3600"]
    variables = {"PINCH_CONFIG": str(tmp_path / "ada.toml")}
    analysis = Analysis(cluster, label, code, tmp_path, options, variables=variables)
    assert analysis.process.stdout.readline() == "\n"
    cluster.run_pinch("token", "revoke", "--user", "ada")
    cluster.kill_nodes("storage-0")
    assert "the token has been revoked" in analysis.finish(69, "\n").stderr
