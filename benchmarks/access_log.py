"""Handles on a local directory that append each read to a log, to characterize an analysis."""

import io
import json
import os
from pathlib import Path


class LoggedFile(io.RawIOBase):
    def __init__(self, handles: "LoggedHandles", path: str) -> None:
        self.handles, self.path = handles, path
        self.file = io.FileIO(handles.directory / path)
        self.seek, self.tell = self.file.seek, self.file.tell

    def readable(self) -> bool:
        return True

    seekable = readable

    def readinto(self, buffer: memoryview) -> int:
        offset = self.file.tell()
        length = self.file.readinto(buffer)
        self.handles.log_read(self.path, offset, length)
        return length

    def readall(self) -> bytes:
        return self.read(os.fstat(self.file.fileno()).st_size)


class LoggedHandles:
    """argument is the JSON list [directory, log path]. Each log line is [path, offset, length]."""

    def __init__(self, argument: str) -> None:
        self.directory, log_path = map(Path, json.loads(argument))
        self.log_descriptor = os.open(log_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def log_read(self, path: str, offset: int, length: int) -> None:
        os.write(self.log_descriptor, json.dumps([path, offset, length]).encode() + b"\n")

    def open(self, path: str) -> LoggedFile:
        return LoggedFile(self, path)

    def listdir(self, path: str) -> list[str]:
        return sorted(os.listdir(self.directory / path))

    def get_store(self, path: str):
        from zarr.abc.store import RangeByteRequest, SuffixByteRequest
        from zarr.storage import LocalStore

        log_read = self.log_read

        class LoggedStore(LocalStore):
            async def get(self, key, prototype=None, byte_range=None):
                content = await super().get(key, prototype, byte_range)
                if content is not None:
                    offset = byte_range.start if isinstance(byte_range, RangeByteRequest) else 0
                    if isinstance(byte_range, SuffixByteRequest):
                        offset = (self.root / key).stat().st_size - len(content)
                    log_read(f"{path}/{key}", offset, len(content))
                return content

        return LoggedStore(self.directory / path, read_only=True)
