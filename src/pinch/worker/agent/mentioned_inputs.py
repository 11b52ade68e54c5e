"""Finds inputs of an analysis that only the text of its command or of its source files mentions."""

import os
import re

SOURCE_SUFFIXES = (b".py", b".sh", b".R", b".r", b".m", b".jl", b".smk", b"Snakefile", b"Makefile")
SETTINGS_SUFFIXES = (b".toml", b".yaml", b".yml", b".json", b".ini", b".cfg")
MAX_SOURCE_BYTES = 256 << 10
# A quoted path may have spaces.
PATH_PATTERNS = (rb"[\w\x80-\xff.~+@/*?-]+", rb"'([^'\n]*)'", rb'"([^"\n]*)"')
CLIENT_PATTERN = (
    rb"(?i)sql|duckdb|psycopg|postgres|mariadb|mongo|odbc|jdbc|datajoint|dbConnect|"
    rb"\b(?:redis|dbm|shelve|requests|urllib3?|httpx|aiohttp|socket|curl|wget|boto3|ssh)\b"
)


def mentions_client(text: bytes) -> bool:
    """Whether `text` names a database or network client, whose answers Pinch cannot compare between runs."""
    return re.search(CLIENT_PATTERN, text) is not None


def list_mentioned_paths(text: bytes) -> list[bytes]:
    text = re.sub(rb"\$\{?HOME\b\}?", b"~", text)
    words = {word for pattern in PATH_PATTERNS for word in re.findall(pattern, text)}
    return sorted(os.path.expanduser(word) for word in words if b"/" in word)


def get_change_time(path: bytes) -> float:
    """Return the latest `ctime` of a file and a symlink to it, or that of an absent file's directory."""
    if os.path.isfile(path):
        return max(os.stat(path).st_ctime, os.lstat(path).st_ctime)
    directory = os.path.dirname(path)
    if directory != b"/" and not os.path.exists(path) and os.path.isdir(directory):
        return os.stat(directory).st_ctime
    return 0


def read_source(path: bytes, is_program: bool) -> bytes:
    """Return the start of a script or a settings file, and nothing for any other file."""
    if not (is_program or path.endswith(SOURCE_SUFFIXES + SETTINGS_SUFFIXES)):
        return b""
    with open(path, "rb") as file:
        text = file.read(MAX_SOURCE_BYTES)
    return b"" if b"\0" in text else text
