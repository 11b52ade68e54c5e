"""Imports from an FTP server that has no MLSD, and otherwise answers as vsftpd does."""

import contextlib
import socket
import socketserver

import pytest

from pinch.common.errors import UsageError
from tests.integration.test_import_sources import DATA, import_url, serve_in_thread

DIRECTORY = "drwxr-xr-x", 4096
FILE = "-rw-r--r--", len(DATA)


@contextlib.contextmanager
def serve_ftp(entries, has_options=True, drops_connection=False, extra_lines=None):
    """Yield the URL of a directory with `entries`, the mode and size by path. Each file has DATA.

    `extra_lines` has a line for that directory's listing, by the argument of LIST.
    """
    entries = {"/study": DIRECTORY} | {f"/study/{path}": entry for path, entry in entries.items()}
    listed_paths = []

    def list_directory(path, lists_all):
        lines = ["drwxr-xr-x 2 0 0 4096 Jan 01 00:00 .\r\n"] * lists_all
        for child, (mode, size) in entries.items():
            parent, _, name = child.rpartition("/")
            if parent == path.rstrip("/") and (lists_all or name[0] != "."):
                lines.append(f"{mode} 1 0 0 {size} Jan 01 00:00 {name}{' -> a' * (mode[0] == 'l')}\r\n")
        return "".join(lines).encode()

    class Handler(socketserver.StreamRequestHandler):
        def handle(self):
            directory = "/"
            with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", 0)) as listener:
                self.wfile.write(b"220 ready\r\n")
                for line in self.rfile:
                    command, _, argument = line.decode().strip().partition(" ")
                    reply = "200 ok"
                    if command == "PASV":
                        listener.close()
                        listener = socket.create_server(("127.0.0.1", 0))
                        reply = "227 (127,0,0,1,{},{})".format(*divmod(listener.getsockname()[1], 256))
                    elif command == "MLSD" or (argument == "-a" and not has_options and not extra_lines):
                        reply = "500 unknown command"
                    elif command == "CWD":
                        is_searchable = entries.get(argument, DIRECTORY)[0][3] == "x"
                        directory, reply = (argument, reply) if is_searchable else (directory, "550 failed")
                    elif command == "RETR" and entries[argument][0][1] != "r":
                        reply = "550 Failed to open file."
                    elif command in ("LIST", "RETR"):
                        path = directory if argument in ("", "-a") else argument
                        listed_paths.append(path)
                        if drops_connection and path == "/study" and listed_paths.count(path) == 2:
                            break
                        is_readable = entries.get(path, DIRECTORY)[0][1] == "r"
                        data = DATA if command == "RETR" else list_directory(path, argument == "-a")
                        if argument == "-a" and not has_options:
                            data = b""
                        if path == "/study" and argument in (extra_lines or {}):
                            data += f"{extra_lines[argument]}\r\n".encode()
                        self.wfile.write(b"150 ok\r\n")
                        with listener.accept()[0] as connection:
                            connection.sendall(data * is_readable)
                        reply = "226 Transfer done" + " (but failed to open directory)." * (not is_readable)
                    self.wfile.write(f"{reply}\r\n".encode())
            listener.close()

    server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler)
    server.daemon_threads, server.server_port = True, server.server_address[1]
    with serve_in_thread(server) as port:
        yield f"ftp://127.0.0.1:{port}/study"


def test_dot_files_are_imported(cluster):
    with serve_ftp({"a.zarr": DIRECTORY, "a.zarr/.zarray": FILE, "empty": DIRECTORY, "b c": FILE}) as url:
        assert import_url(cluster, url) == {"a.zarr/.zarray": DATA, "b c": DATA}
        assert import_url(cluster, f"{url}/a.zarr/.zarray") == {".zarray": DATA}


def test_server_without_list_options_is_imported(cluster):
    with serve_ftp({"a": FILE, "empty": DIRECTORY}, has_options=False) as url:
        assert import_url(cluster, url) == {"a": DATA}


def test_listing_is_repeated_after_the_server_has_closed_the_connection(cluster):
    with serve_ftp({"a": FILE}, drops_connection=True) as url:
        assert import_url(cluster, url) == {"a": DATA}


@pytest.mark.parametrize(
    ("entry", "message"),
    [
        (("lrwxrwxrwx", 1), "it is a link"),
        (("-rw-r--r--", 1), "longer than its listed size"),
        (("----------", len(DATA)), "550 Failed to open file"),
        (("d---------", 4096), "cannot list it"),
        (("d--x--x--x", 4096), "cannot list it"),
    ],
)
def test_entry_that_would_be_incomplete_is_refused(cluster, entry, message):
    with serve_ftp({"a": FILE, "other": entry}) as url:
        with pytest.raises(UsageError, match=f"other: .*{message}"):
            import_url(cluster, url)
        assert import_url(cluster, url, "other") == {"a": DATA}


@pytest.mark.parametrize(
    "line",
    [
        "01-01-26  12:00AM                 1000 other",
        "01-01-26  12:00AM       <DIR>          a name of nine or more fields",
        "-rw-r--r-- 1 owner 1000 Jan 01 00:00 other",
        "drwxr-xr-x 2 owner 4096 Jan 01 00:00 other empty",
    ],
)
@pytest.mark.parametrize("arguments", [["-a"], ["-a", ""]])
def test_unparsable_listing_line_is_refused(cluster, line, arguments):
    with (
        serve_ftp({"a": FILE}, extra_lines=dict.fromkeys(arguments, line)) as url,
        pytest.raises(UsageError, match=f"cannot parse the line '{line}'"),
    ):
        import_url(cluster, url)


@pytest.mark.parametrize(
    ("has_options", "line"), [(True, "total 12"), (True, ""), (False, "ls: -a: No such file or directory")]
)
def test_listing_line_that_is_no_entry_is_ignored(cluster, has_options, line):
    with serve_ftp({"a": FILE}, has_options, extra_lines={"-a": line}) as url:
        assert import_url(cluster, url) == {"a": DATA}
