"""A directory's page of links. fsspec, and so Zarr and xarray, takes a link for a name without decoding."""

import html
import os
import re
from urllib.parse import quote

from aiohttp.web import BaseRequest

from pinch.model.manifest import File, Manifest, join_path
from pinch.model.names import decode_key
from pinch.worker.gateway.listing import iterate_children

DECODING_USER_AGENTS = ("curl/", "Wget/", "rclone/")
# These have a meaning in a URL, in HTML or in fsspec's patterns. fsspec omits a link that starts with http.
LINK_SYNTAX = re.compile(r"""[?#\\"'<>*\[\]]|%[0-9a-fA-F]{2}|^[a-zA-Z][-+.0-9a-zA-Z]*:|^http|^ | /?$""")


class AmbiguousLinkError(Exception):
    """A name needs percent-encoding, and the client may take the encoded link for the name."""


def is_link_decoder(request: BaseRequest) -> bool:
    """Return whether the request's headers state that its client interprets HTML."""
    accept, user_agent = (request.headers.get(name, "") for name in ("Accept", "User-Agent"))
    return "text/html" in accept or user_agent.startswith(DECODING_USER_AGENTS)


def create_index(manifest: Manifest, directory: File, encodes_links: bool) -> bytes:
    """Without `encodes_links`, each link is the name itself, or AmbiguousLinkError is raised."""
    lines = ["<!DOCTYPE html>\n"]
    for name, _ in iterate_children(manifest, directory):
        link = quote(name) if encodes_links else decode_key(name)
        if not (encodes_links or is_literal_link(link)):
            raise AmbiguousLinkError(
                f"the gateway has refused to list {os.fsdecode(join_path(directory.path, name))!r} over "
                "HTTP, since fsspec, Zarr and xarray would get another name: use the S3 URL, {s3}. A "
                "client that decodes links may send `Accept: text/html`"
            )
        lines.append(f'<a href="{link}">{html.escape(name.decode(errors="replace"))}</a><br>\n')
    return "".join(lines).encode()


def is_literal_link(name: str) -> bool:
    """Return whether `name` as a link selects that name, whether or not the client decodes it."""
    return name.isprintable() and not LINK_SYNTAX.search(name) and html.unescape(name) == name
