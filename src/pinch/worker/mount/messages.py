"""What the owner of a mount sends to its server. The first packet is a Serve."""

from pinch.worker.ipc.messages import Message
from pinch.worker.ipc.settings import AgentSettings


class Serve(Message):
    """It carries the output directory's locks, and then the MountDescriptors."""

    label: str
    directory: bytes
    device: str | None
    keeps_directory: bool
    input_versions: dict[str, str]
    lock_count: int


class Succeed(Message):
    """The standard input of a successor, which inherits the descriptors."""

    label: str
    directory: bytes
    agent_address: str
    settings: AgentSettings
    descriptors: list[int]  # A SharedConnection.
    lock_descriptor: int


class Stop(Message):
    """Unmount once all readers other than `sender_pid` have exited."""

    sender_pid: int


class Detach(Message):
    """Close the output directory. If readers or `pids` are running, reply with one byte and serve them."""

    pids: list[int]
    caller_pid: int  # The owner's parent, which learns of the end of a run from its exit status.
    exit_time: float  # The analysis's, on the monotonic clock.
    exit_status: int | None = None  # The analysis's, if its background processes may finish their writes.


class Accept(Message):
    """The run's writes are kept, so its descendants may continue them."""


class Reject(Message):
    """The run's writes are not kept, so later ones fail."""
