"""A gateway's URLs and credentials."""

import json
import os
import re
from collections.abc import Mapping
from typing import NamedTuple

from pinch.model.protocol import Version

LOOPBACK_HOST = "127.0.0.1"
REGION = "us-east-1"
# With these, a client would send other credentials, or use another endpoint.
CONFLICTING_VARIABLES = re.compile(
    r"AWS_(DEFAULT_)?PROFILE|AWS_(SESSION_|SECURITY_)?TOKEN|AWS_CREDENTIAL_EXPIRATION|FSSPEC_S3A_.*"
    r"|AWS_(ENDPOINT|PROXY_URL|S3_EXPRESS|SKIP_SIGNATURE|VIRTUAL_HOSTED_STYLE_REQUEST)"  # obstore and Polars.
    r"|AWS_(S3_ENDPOINT|NO_SIGN_REQUEST|VIRTUAL_HOSTING)"  # GDAL.
    r"|DUCKDB_S3_.*"
)


class Endpoint(NamedTuple):
    origin: str  # SCHEME://HOST:PORT
    secret: str  # The first name in the path of `http_url`, and S3's access key.
    label: str
    bucket: str

    @property
    def http_url(self) -> str:
        return f"{self.origin}/{self.secret}/{self.label}"

    @property
    def s3_url(self) -> str:
        return f"s3://{self.bucket}"

    def create_s3_variables(self) -> dict[str, str]:
        """They take precedence over the clients' configuration files."""
        # s3fs pickles these, so a worker with other settings reads here too.
        s3fs_options = {
            **dict.fromkeys(("token", "profile", "username", "password")),
            **{"endpoint_url": self.origin, "key": self.secret, "secret": self.secret},
            **{"anon": False, "version_aware": False, "client_kwargs": {}},
        }
        return {
            "AWS_ENDPOINT_URL": self.origin,
            "AWS_ENDPOINT_URL_S3": self.origin,
            "AWS_ACCESS_KEY_ID": self.secret,
            "AWS_SECRET_ACCESS_KEY": self.secret,
            "AWS_REGION": REGION,
            "AWS_DEFAULT_REGION": REGION,
            "AWS_IGNORE_CONFIGURED_ENDPOINT_URLS": "false",
            "AWS_USE_DUALSTACK_ENDPOINT": "false",
            "AWS_USE_FIPS_ENDPOINT": "false",
            "FSSPEC_S3A": json.dumps(s3fs_options),  # s3fs applies the settings of s3a after those of s3.
            "S3_ENDPOINT_URL": self.origin,  # For s5cmd.
            "AWS_ALLOW_HTTP": "true",  # For obstore and Polars.
            "DUCKDB_S3_ENDPOINT": self.origin.partition("://")[2],
            "DUCKDB_S3_USE_SSL": "true" if self.origin.startswith("https") else "false",
        }

    def create_environment(self, inherited: Mapping[str, str], has_s3: bool) -> dict[str, str]:
        """Return the environment of a run's analysis. A proxy could not reach this machine's loopback."""
        environment = dict(inherited)
        if (hosts := inherited.get("no_proxy") or inherited.get("NO_PROXY")) != "*":
            hosts = ",".join(filter(None, (hosts, LOOPBACK_HOST)))
        environment |= {"no_proxy": hosts, "NO_PROXY": hosts}
        if has_s3:
            for name in filter(CONFLICTING_VARIABLES.fullmatch, inherited):
                del environment[name]
            environment |= self.create_s3_variables()
        return environment


def create_endpoint(origin: str, version: Version) -> Endpoint:
    """With the digest, a client that ignores the endpoint is unlikely to find another bucket of that name.

    Capitals make it invalid, so another store can answer 400. Zarr takes its 404 for an absent chunk.
    """
    bucket = f"{version.dataset_name}-v{version.number}-{version.manifest_digest[:12]}-PINCH"
    return Endpoint(origin, os.urandom(16).hex(), version.label, bucket)
