"""Parses a web server's listing of a directory."""

import re
from html.parser import HTMLParser
from urllib.parse import SplitResult, unquote, unquote_to_bytes, urljoin, urlsplit

GENERATED_TITLE_PATTERN = re.compile(r"(?i)\b(index|listing) (of|for)\s+\[?/|\bdirectory listing\b")
SCHEME_PATTERN = re.compile(r"(?i)(mailto|javascript|data|tel):|[a-z][a-z0-9+.-]*://")
PAGINATION_PATTERN = re.compile(
    r"(?i)(^|[&;])(page|offset|start|marker|cursor|continuation-token)=[^&;]*[^&;0]"
)


def _encode_path(path: str) -> bytes:
    return unquote_to_bytes(path.encode(errors="surrogateescape"))


def _split_path(url: SplitResult) -> list[bytes]:
    """Servers differ in which characters they escape, so only decoded names can be compared."""
    return [_encode_path(name) for name in url.path.split("/") if name]


class ListingPage(HTMLParser):
    def __init__(self, url: str, body: bytes) -> None:
        """`url` is the directory's, after any redirects."""
        super().__init__()
        self._url = self._base_url = url
        self._links: list[list[str]] = []  # The target and the text of each.
        self._tags: set[str] = set()
        self._open_tags: set[str] = set()
        self._title = ""  # With the main headings.
        self._heading = ""  # The text of <h1>, whose links may split a path.
        self._has_text = False  # Outside the links.
        self.feed(body.decode("utf-8-sig", "surrogateescape"))
        self.close()

    def handle_starttag(self, tag: str, attrs: list[tuple[str, str | None]]) -> None:
        self._tags.add(tag)
        self._open_tags.add(tag)
        target = (dict(attrs).get("href") or "").strip()
        if tag == "a":
            self._links.append([target, ""])
        elif tag == "base":
            self._base_url = urljoin(self._url, target)

    def handle_endtag(self, tag: str) -> None:
        self._open_tags.discard(tag)

    def handle_data(self, data: str) -> None:
        if self._open_tags & {"title", "h1", "h2"}:
            self._title += f" {data}"
        if "h1" in self._open_tags:
            self._heading += data
        if "a" in self._open_tags:
            self._links[-1][1] += data
        elif data.strip():
            self._has_text = True

    @property
    def has_listing_title(self) -> bool:
        """Whether it has a server's usual title, or one that ends with the directory's path."""
        path = unquote(urlsplit(self._url).path).rstrip("/")
        if "".join(self._heading.split()) == "".join(path.split()) + "/":
            return True
        path_pattern = rf"(^|\s){re.escape(path)}(/|\s|$)" if path else r"(^|\s)/\s*$"
        return bool(GENERATED_TITLE_PATTERN.search(self._title) or re.search(path_pattern, self._title))

    @property
    def has_only_links(self) -> bool:
        """Go's file server, for one, writes no title. Its listing of an empty directory is an empty <pre>."""
        return not self._has_text and ("pre" in self._tags or bool(self.list_children()))

    def list_children(self) -> dict[bytes, bool]:
        """Return whether each linked child is marked as a directory. Raises ValueError if that is not all."""
        directory, children, queried_names = urlsplit(self._url), {}, set()
        prefix = _split_path(directory)
        for target, text in self._links:
            if ":" in target.partition("/")[0] and not SCHEME_PATTERN.match(target):
                target = f"./{target}"  # A name with a colon.
            url = urlsplit(urljoin(self._base_url, target))
            names = _split_path(url)
            if url.hostname != directory.hostname or names[: len(prefix)] != prefix:
                continue
            if not (names := names[len(prefix) :]):
                if PAGINATION_PATTERN.search(url.query):
                    raise ValueError("its listing has several pages")
            elif len(names) > 1 or url.path.endswith("/") or text.strip().endswith("/"):
                children[names[0]] = True
            elif url.query:
                queried_names.add(names[0])
            else:
                children.setdefault(names[0], False)
        if unsure_names := queried_names - children.keys():
            raise ValueError(
                f"its listing links to {min(unsure_names).decode(errors='replace')} with a query"
            )
        return children
