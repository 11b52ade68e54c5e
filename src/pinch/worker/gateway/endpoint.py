"""A gateway's URLs and credentials."""

import os
from collections.abc import Mapping
from typing import NamedTuple

from pinch.model.protocol import Version

LOOPBACK_HOST = "127.0.0.1"
REGION = "us-east-1"
# With these, a client would send other credentials, or use another endpoint.
CONFLICTING_VARIABLES = (
    "AWS_PROFILE",
    "AWS_DEFAULT_PROFILE",
    "AWS_SESSION_TOKEN",
    "AWS_SECURITY_TOKEN",
    "AWS_CREDENTIAL_EXPIRATION",
    "AWS_IGNORE_CONFIGURED_ENDPOINT_URLS",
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
        return {
            "AWS_ENDPOINT_URL": self.origin,
            "AWS_ENDPOINT_URL_S3": self.origin,
            "AWS_ACCESS_KEY_ID": self.secret,
            "AWS_SECRET_ACCESS_KEY": self.secret,
            "AWS_REGION": REGION,
            "AWS_DEFAULT_REGION": REGION,
            "AWS_ALLOW_HTTP": "true",  # For obstore and Polars.
            "DUCKDB_S3_ENDPOINT": self.origin.partition("://")[2],
            "DUCKDB_S3_USE_SSL": "true" if self.origin.startswith("https") else "false",
        }

    def create_environment(self, inherited: Mapping[str, str], has_s3: bool) -> dict[str, str]:
        """Return the environment of a run's analysis. A proxy could not reach this machine's loopback."""
        environment = dict(inherited)
        if any(name.lower() in ("http_proxy", "all_proxy") for name in inherited):
            hosts = inherited.get("no_proxy") or inherited.get("NO_PROXY")
            if hosts != "*":
                hosts = ",".join(filter(None, (hosts, LOOPBACK_HOST)))
                environment |= {"no_proxy": hosts, "NO_PROXY": hosts}
        if has_s3:
            for name in CONFLICTING_VARIABLES:
                environment.pop(name, None)
            environment |= self.create_s3_variables()
        return environment


def create_endpoint(origin: str, version: Version) -> Endpoint:
    """With the digest, a client that ignores the endpoint is unlikely to find another bucket of that name."""
    bucket = f"{version.dataset_name}-v{version.number}-{version.manifest_digest[:12]}"
    return Endpoint(origin, os.urandom(16).hex(), version.label, bucket)
