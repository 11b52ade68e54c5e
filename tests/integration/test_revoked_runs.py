"""A run whose token is no longer valid cannot end its registration, which must not block `pinch delete`."""

import time

import msgspec

from pinch.common.transport.tokens import Claims, TokenSigner
from pinch.model.protocol import AdmissionRequest
from tests.support.waiting import wait_until
from tests.support.wire import Run, call_metadata


def create_config(cluster, user, **claims):
    claims = Claims("read", subject=user, issued_at=int(time.time()), **claims)
    token = TokenSigner(cluster.credentials.signing_key).sign_claims(claims)
    return msgspec.structs.replace(cluster.config, token=token)


def delete_version(cluster, version):
    return cluster.run_pinch("delete", version.label, check=False)


def test_only_runs_with_a_valid_token_block_a_deletion(cluster):
    version = cluster.publish_files({"a": b"1"})
    users = [f"{version.dataset_name}-{index}" for index in range(2)]
    for user in users:
        Run(create_config(cluster, user), version.dataset_name)
    cluster.run_pinch("token", "revoke", "--user", users[0])
    assert f"1 registered run(s), of {users[1]}:" in delete_version(cluster, version).stderr
    cluster.run_pinch("token", "revoke", "--user", users[1])
    assert delete_version(cluster, version).returncode == 0


def test_run_with_an_expired_token_blocks_no_deletion(cluster):
    version = cluster.publish_files({"a": b"1"})
    Run(create_config(cluster, "ada", expires_at=int(time.time()) + 15), version.dataset_name)
    wait_until(lambda: delete_version(cluster, version).returncode == 0)


def test_run_that_was_admitted_again_with_another_token_blocks_a_deletion(cluster, tmp_path):
    version = cluster.publish_files({"a": b"1"})
    config, other_config = (create_config(cluster, "bea", token_id=digit * 16) for digit in "ab")
    run = Run(config, version.dataset_name)
    request = AdmissionRequest(version.dataset_name, "", run.run_id, None)
    assert call_metadata(other_config, "POST", "/v1/runs", request)[0] == 200
    (tmp_path / "token").write_text(config.token)
    cluster.run_pinch("token", "revoke", "--file", tmp_path / "token")
    assert "1 registered run(s)" in delete_version(cluster, version).stderr
