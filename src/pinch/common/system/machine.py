"""The identity of the running kernel."""

from pathlib import Path


def read_machine_id() -> str:
    """Containers share the boot ID with their host. Unlike /etc/machine-id, clones of an image do not."""
    return Path("/proc/sys/kernel/random/boot_id").read_text().replace("-", "")[:16]
