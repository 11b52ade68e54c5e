"""Reads named files from an FTP server. fsspec provides the login and its settings."""

import contextlib
import ftplib
from collections.abc import Iterator
from functools import cached_property
from typing import Any

from fsspec.core import url_to_fs

from pinch.model.digest import CHUNK_BYTES
from pinch.model.names import encode_key
from pinch.tools.publisher.remote.files import LIST_REMEDY, RemoteFiles, create_remote_file
from pinch.tools.publisher.remote.timeouts import create_timeout_options
from pinch.tools.publisher.source import Piece, SourceError, SourceFile


class FtpFiles(RemoteFiles):
    """fsspec's `info` parses a listing, and its `cat_file` awaits replies that not every server sends."""

    @cached_property
    def _location(self) -> tuple[Any, str]:
        options = create_timeout_options("ftp", self._stall_seconds)
        file_system, path = url_to_fs(self.url, skip_instance_cache=True, **options)
        file_system.ftp.voidcmd("TYPE I")
        return file_system, path

    def find_file_name(self) -> bytes:
        if not (name := self.url.partition("://")[2].partition("/")[2].rpartition("/")[2]):
            return b""
        try:
            self.fetch_file(b"")
        except SourceError as error:
            raise SourceError(f"{error}. If it is a directory, {LIST_REMEDY}") from None
        return encode_key(name)

    def _request_file(self, path: bytes) -> SourceFile:
        with self._use_connection(path) as (connection, remote_path):
            if (size := connection.size(remote_path)) is None:
                raise ValueError("the server gives no size")
            return create_remote_file(path, size, None)

    def _request_range(self, piece: Piece) -> bytes:
        offset = piece.chunk_index * CHUNK_BYTES
        with self._use_connection(piece.file.path) as (connection, remote_path):
            transfer = connection.transfercmd(f"RETR {remote_path}", offset or None)
            with transfer, transfer.makefile("rb") as stream:
                data = stream.read(piece.size)
                is_complete = not stream.read(1)
            if is_complete:
                connection.voidresp()
                return data
        self._close_connection()  # Servers differ in their replies to an unfinished transfer.
        if offset + piece.size == piece.file.size:
            raise ValueError(f"it is longer than the {piece.file.size} bytes that the server has announced")
        return data

    @contextlib.contextmanager
    def _use_connection(self, path: bytes) -> Iterator[tuple[ftplib.FTP, str]]:
        """Yield the connection and the server's name for `path`. An error closes the connection."""
        file_system, root = self._location
        try:
            yield file_system.ftp, self._get_remote_path(root.rstrip("/"), path)
        except Exception:
            self._close_connection()
            raise

    def _close_connection(self) -> None:
        vars(self).pop("_location")[0].ftp.close()
