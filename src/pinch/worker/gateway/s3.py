"""The parameters and XML documents of S3's read operations."""

import html
import re
import time
from collections.abc import Mapping
from http import HTTPStatus
from urllib.parse import quote

from pinch.model.names import decode_key, encode_key
from pinch.worker.client.reader import VersionReader
from pinch.worker.gateway.conditions import create_validators
from pinch.worker.gateway.listing import list_page

MAX_KEY_COUNT = 1000
NAMESPACE = "http://s3.amazonaws.com/doc/2006-03-01/"
# Any other parameter selects another operation, such as `acl` or `uploads`.
COMMON_PARAMETERS = re.compile(r"(?i)x-.*|response-.*|AWSAccessKeyId|Signature|Expires")
LISTING_PARAMETERS = {
    *("list-type", "prefix", "delimiter", "max-keys", "encoding-type", "fetch-owner"),
    *("continuation-token", "start-after", "marker", "location"),
}


class RequestError(Exception):
    """A response with an error status. It has S3's format for HTTP clients too."""

    def __init__(self, status: HTTPStatus, code: str, message: str, headers: dict[str, str] | None = None):
        super().__init__(message)
        self.status, self.code, self.headers = status, code, headers or {}

    def encode_document(self) -> bytes:
        return encode_document(f"<Error>{format_elements(Code=self.code, Message=str(self))}</Error>")


def find_access_key(authorization: str, query: Mapping[str, str]) -> str:
    """Return the access key of a request with signature version 4 or 2, in a header or presigned."""
    if match := re.search(r"(?:Credential=|^AWS )(\w+)", authorization):
        return match[1]
    return query.get("X-Amz-Credential", query.get("AWSAccessKeyId", "")).partition("/")[0]


def check_parameters(query: Mapping[str, str], is_listing: bool) -> None:
    for name in query:
        if not (COMMON_PARAMETERS.fullmatch(name) or (is_listing and name in LISTING_PARAMETERS)):
            message = f"the parameter {name!r} is not supported"
            raise RequestError(HTTPStatus.METHOD_NOT_ALLOWED, "MethodNotAllowed", message)


def format_elements(**values: object) -> str:
    """Omit the values that are None. An XML parser would turn a literal CR into LF."""
    texts = {name: html.escape(str(value)) for name, value in values.items() if value is not None}
    return "".join(f"<{name}>{text}</{name}>" for name, text in texts.items()).replace("\r", "&#13;")


def encode_document(root_element: str) -> bytes:
    return encode_key(f'<?xml version="1.0" encoding="UTF-8"?>\n{root_element}')


def create_bucket_document(reader: VersionReader, bucket: str, query: Mapping[str, str]) -> bytes:
    """Answer ListObjectsV2, ListObjects, which is rclone's default, or GetBucketLocation."""
    if "location" in query:
        return encode_document(f'<LocationConstraint xmlns="{NAMESPACE}"/>')
    prefix, delimiter, start_after, marker = (
        encode_key(query.get(name, "")) for name in ("prefix", "delimiter", "start-after", "marker")
    )
    token, max_keys = query.get("continuation-token"), query.get("max-keys", str(MAX_KEY_COUNT))
    if not (re.fullmatch("[0-9]{1,10}", max_keys) and re.fullmatch("([0-9a-f]{2})*", token or "")):
        message = f"max-keys {max_keys!r} or continuation-token {token!r} is invalid"
        raise RequestError(HTTPStatus.BAD_REQUEST, "InvalidArgument", message)
    max_count = min(int(max_keys), MAX_KEY_COUNT)
    after = bytes.fromhex(token or "") or start_after or marker
    page = list_page(reader.manifest, prefix, delimiter, after, max_count + 1)
    next_key = page[max_count - 1][0] if 0 < max_count < len(page) else None
    del page[max_count:]

    def format_key(key: bytes | None) -> str | None:
        return None if key is None else quote(key) if "encoding-type" in query else decode_key(key)

    elements = format_elements(
        Name=bucket,
        Prefix=format_key(prefix),
        Delimiter=format_key(delimiter or None),
        MaxKeys=max_count,
        EncodingType=query.get("encoding-type"),
        IsTruncated="true" if next_key else "false",
    )
    if "list-type" in query:
        elements += format_elements(
            KeyCount=len(page),
            StartAfter=format_key(start_after or None),
            ContinuationToken=token,
            NextContinuationToken=next_key.hex() if next_key else None,
        )
    else:
        elements += format_elements(Marker=format_key(marker), NextMarker=format_key(next_key))
    for key, file in page:
        if file:
            etag, modified_at = create_validators(reader.manifest_digest, file)
            date = time.strftime("%Y-%m-%dT%H:%M:%S.000Z", time.gmtime(modified_at))
            fields = format_elements(
                Key=format_key(key),
                LastModified=date,
                ETag=etag,
                Size=file.entry.size,
                StorageClass="STANDARD",
            )
            elements += f"<Contents>{fields}</Contents>"
    for key in (key for key, file in page if not file):
        elements += f"<CommonPrefixes>{format_elements(Prefix=format_key(key))}</CommonPrefixes>"
    return encode_document(f'<ListBucketResult xmlns="{NAMESPACE}">{elements}</ListBucketResult>')
