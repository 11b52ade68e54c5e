"""The systems that the mix runs on."""

from abc import ABC, abstractmethod

from benchmarks.worker import Job, Measurement

LOCAL = "local"
PINCH_SYSTEMS = ("mount", "mount-no-prefetch", "handles", "handles-no-prefetch")
MOUNT_PEERS = ("rclone", "rclone-cache")
HANDLE_PEERS = ("fsspec", "remfile", "obstore", "icechunk")
PEERS = (*MOUNT_PEERS, *HANDLE_PEERS)
PEERS_WITHIN_BUDGET = ("rclone", *HANDLE_PEERS)


class System(ABC):
    def begin_pass(self) -> None:  # noqa: B027
        """Discard what the system learned in earlier passes of the mix. Most systems keep no state."""

    def can_run(self, job: Job) -> bool:
        """Whether the system can read the job's format."""
        return True

    @abstractmethod
    def measure_job(self, job: Job) -> Measurement: ...
