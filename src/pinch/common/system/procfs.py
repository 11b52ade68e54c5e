"""Reads of /proc."""


def read_process_file(pid: int, name: str) -> bytes:
    """Return no bytes if the process has exited or belongs to another user."""
    try:
        with open(f"/proc/{pid}/{name}", "rb", buffering=0) as file:
            return file.read()
    except OSError:
        return b""
