"""What the owner of a mount sends to its server. The first packet is a Serve."""

from pinch.worker.ipc.messages import Message


class Serve(Message):
    """It carries the /dev/fuse descriptor, and then the output directory's locks."""

    label: str
    directory: bytes
    device: str | None
    keeps_directory: bool
    input_versions: dict[str, str]


class Stop(Message):
    """Unmount once all readers other than `sender_pid` have exited."""

    sender_pid: int


class Detach(Message):
    """Close the output directory. If readers or `pids` are running, reply with one byte and serve them."""

    pids: list[int]
    caller_pid: int  # The owner's parent, which learns of the end of a run from its exit status.
    exit_status: int | None = None  # The analysis's, if its background processes may finish their writes.
