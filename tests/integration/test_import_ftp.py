"""Imports from an FTP server that, like some real ones, closes the connection after ABOR."""

import contextlib
import socket
import socketserver

import pytest

from pinch.common.errors import UsageError
from pinch.model.digest import CHUNK_BYTES
from tests.integration.test_import_sources import DATA, import_url
from tests.support.object_store import serve_in_thread
from tests.support.trees import create_random_bytes


@contextlib.contextmanager
def serve_ftp(files, sizes=None, dropped_command=None):
    """Yield the URL of a directory with `files`. A content of None cannot be read.

    `sizes` overrides the replies to SIZE. The first `dropped_command` closes the connection.
    """
    sizes = {path: len(content or b"") for path, content in files.items()} | (sizes or {})
    commands = []

    class Handler(socketserver.StreamRequestHandler):
        def handle(self):
            offset = 0
            with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", 0)) as listener:
                self.wfile.write(b"220 ready\r\n")
                for line in self.rfile:
                    command, _, argument = line.decode().strip().partition(" ")
                    commands.append(command)
                    path, reply = argument.removeprefix("/study/"), "200 ok"
                    if command == "ABOR" or (command == dropped_command and commands.count(command) == 1):
                        return
                    if command == "PASV":
                        reply = "227 (127,0,0,1,{},{})".format(*divmod(listener.getsockname()[1], 256))
                    elif command == "REST":
                        offset, reply = int(argument), "350 ok"
                    elif command == "SIZE":
                        reply = f"213 {sizes[path]}" if path in sizes else "550 Could not get file size."
                    elif command == "RETR" and files.get(path) is None:
                        reply = "550 Failed to open file."
                    elif command == "RETR":
                        self.wfile.write(b"150 ok\r\n")
                        with listener.accept()[0] as connection, contextlib.suppress(OSError):
                            connection.sendall(files[path][offset:])
                        offset, reply = 0, "226 done"
                    self.wfile.write(f"{reply}\r\n".encode())

    with serve_in_thread(socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler)) as port:
        yield f"ftp://127.0.0.1:{port}/study"
    assert {"LIST", "MLSD", "NLST"}.isdisjoint(commands)


def test_version_has_exactly_the_listed_files(cluster):
    files = {"a.zarr/.zarray": DATA, "b c": create_random_bytes(2 * CHUNK_BYTES + 1, 0), "é": b""}
    with serve_ftp(files | {"unlisted": DATA}) as url:
        assert import_url(cluster, url, listed_paths=files) == files
        assert import_url(cluster, f"{url}/a.zarr/.zarray") == {".zarray": DATA}


@pytest.mark.parametrize("suffix", ["", "/"])
def test_directory_is_refused_without_a_list(cluster, suffix):
    with serve_ftp({"a": DATA}) as url:
        with pytest.raises(UsageError, match="--files-from"):
            import_url(cluster, url + suffix)
        assert import_url(cluster, url + suffix, listed_paths=["a"]) == {"a": DATA}


@pytest.mark.parametrize("command", ["SIZE", "RETR"])
def test_request_is_repeated_after_the_server_has_closed_the_connection(cluster, command):
    with serve_ftp({"a": DATA}, dropped_command=command) as url:
        assert import_url(cluster, url, listed_paths=["a"]) == {"a": DATA}


@pytest.mark.parametrize(
    ("files", "sizes", "message"),
    [
        ({}, {}, "550 Could not get file size"),
        ({"other": None}, {"other": 4096}, "550 Failed to open file"),
        ({"other": DATA}, {"other": 1}, "longer than the 1 bytes"),
    ],
    ids=["absent or pipe", "unreadable or directory", "size of a symlink"],
)
def test_file_that_would_be_incomplete_is_refused(cluster, files, sizes, message):
    with serve_ftp({"a": DATA} | files, sizes) as url:
        with pytest.raises(UsageError, match=f"other: .*{message}"):
            import_url(cluster, url, listed_paths=["a", "other"])
        assert import_url(cluster, url, "other", listed_paths=["a", "other"]) == {"a": DATA}
