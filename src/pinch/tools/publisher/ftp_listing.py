"""Lists an FTP directory. fsspec's `ls` omits dot files, takes a link for a file, and ignores errors."""

import contextlib
import ftplib
import re
from typing import Any

from fsspec.implementations.ftp import FTPFileSystem

LIST_FIELD_COUNT = 9  # As in `ls -l`.
IGNORED_LINE_PATTERN = re.compile(r"|total \S+|.*-a'?: No such file or directory")
UNREADABLE_REPLY = "failed to open directory"  # vsftpd sends it with the code of a success.


def list_ftp_directory(file_system: FTPFileSystem, path: str, detail: bool = True) -> list[Any]:
    """Replaces the `ls` of `file_system`. A link or a special file has `islink`."""
    path = file_system._strip_protocol(path)
    try:
        entries = _request_entries(file_system.ftp, path)
    except ftplib.error_perm as error:
        raise PermissionError(f"the server cannot list it: {error}") from None
    except Exception:  # The server may have closed an idle connection. The caller retries.
        reconnect_ftp(file_system)
        raise
    listing = [
        facts
        | {
            "name": f"{path.rstrip('/')}/{name.lstrip('/')}",
            "type": "directory" if facts["type"] == "dir" else facts["type"],
            "size": int(facts["size"]) if facts["type"] == "file" else 0,
        }
        for name, facts in entries
        if name not in (".", "..") and facts["type"] not in ("cdir", "pdir")
    ]
    return listing if detail else [item["name"] for item in listing]


def _request_entries(ftp: ftplib.FTP, path: str) -> list[tuple[str, dict[str, Any]]]:
    with contextlib.suppress(ftplib.error_perm):  # Not every server has MLSD.
        return list(ftp.mlsd(path))
    ftp.cwd(path)  # LIST takes `path` for a pattern, and lists an inaccessible directory as a file.
    with contextlib.suppress(ftplib.error_perm):  # A server may take -a for a name.
        if entries := _request_lines(ftp, "LIST -a"):
            return entries
    return _request_lines(ftp, "LIST")


def _request_lines(ftp: ftplib.FTP, command: str) -> list[tuple[str, dict[str, Any]]]:
    lines: list[str] = []
    if UNREADABLE_REPLY in (reply := ftp.retrlines(command, lines.append)):
        raise ftplib.error_perm(reply)
    return [_parse_line(line) for line in lines if not IGNORED_LINE_PATTERN.fullmatch(line.strip())]


def _parse_line(line: str) -> tuple[str, dict[str, Any]]:
    fields = line.split(maxsplit=LIST_FIELD_COUNT - 1)
    kind, name = fields[0][0], fields[-1]
    # Spaces in a name can give another format nine fields. A device has two numbers instead of a size.
    if len(fields) != LIST_FIELD_COUNT or kind.isdigit() or not fields[4].rstrip(",").isdigit():
        raise ValueError(
            f"cannot parse the line {line!r} of the server's listing, which is not in the format of `ls -l`: "
            "download the source, and publish that directory"
        )
    facts = {
        "type": "dir" if kind == "d" else "file",
        "size": fields[4] if kind in "-l" else 0,
        "islink": kind not in "d-",
    }
    return name.partition(" -> ")[0] if kind == "l" else name, facts


def reconnect_ftp(file_system: FTPFileSystem) -> None:
    file_system.ftp.close()
    file_system._connect()
