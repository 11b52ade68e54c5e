"""Checks of how a run would mount its version on this machine."""

import contextlib
import os
import sys
import tempfile

from pinch.common.errors import AdmissionError
from pinch.tools.doctor.finding import Finding
from pinch.worker.ipc.mount_root import MOUNT_ROOT_VARIABLE, get_parent_directory
from pinch.worker.mount import sentinel
from pinch.worker.mount.mountpoint import FUSE_CONFIG_PATH, allows_other_ids, create_mount
from pinch.worker.mount.version_paths import (
    NAMESPACE_VARIABLE,
    create_parent_directory,
    find_namespace_obstacle,
)

APPARMOR_SETTING_PATH = "/proc/sys/kernel/apparmor_restrict_unprivileged_userns"


def check_mounts() -> list[Finding]:
    obstacle = find_namespace_obstacle()
    try:
        create_parent_directory()
        if obstacle:
            return check_visible_mount(obstacle)
        links = sentinel.plan_links(f"{get_parent_directory()}/sentinel")
    except OSError as error:
        remedy = f"Set {MOUNT_ROOT_VARIABLE} to another directory"
        return [Finding("FUSE", "failed", f"cannot use {get_parent_directory()}: {error}", remedy)]
    except AdmissionError as error:
        return [Finding("FUSE", "failed", str(error))]
    detail = f"each run has a mount of its own in {get_parent_directory()}"
    if len(links) > 1:
        detail += f", which records no access times, so {sentinel.FALLBACK_ROOT} does"
    return [Finding("FUSE", "ok", "mounted and unmounted"), Finding("Mount namespaces", "ok", detail)]


def check_visible_mount(obstacle: str) -> list[Finding]:
    """Raises AdmissionError."""
    with tempfile.TemporaryDirectory(dir=get_parent_directory()) as directory:
        point, descriptor = create_mount(f"{directory}/data")
        admits_other_ids = allows_other_ids(point.directory)
        os.close(descriptor)
        point.remove()
    detail = f"mounted and unmounted in {get_parent_directory()}"
    if not admits_other_ids:
        detail += (
            f". Without `user_allow_other` in {FUSE_CONFIG_PATH}, sudo and sg could not read the mount, "
            "so they fail in a run unless it has --allow-setuid"
        )
    consequence = f"unavailable ({obstacle}), so a second concurrent run of one version is refused with 75"
    remedy = f"Give each such run its own --mount-path, or {describe_namespace_remedy(obstacle)}"
    return [Finding("FUSE", "ok", detail), Finding("Mount namespaces", "warning", consequence, remedy)]


def describe_namespace_remedy(obstacle: str) -> str:
    if NAMESPACE_VARIABLE in obstacle:
        return f"unset {NAMESPACE_VARIABLE}"
    with contextlib.suppress(OSError), open(APPARMOR_SETTING_PATH) as file:
        if file.read().strip() == "1":
            program = os.path.realpath(sys.executable)
            profile = f"abi <abi/4.0>, profile pinch {program} flags=(unconfined) {{ userns, }}"
            return (
                f"have an administrator write `{profile}` to /etc/apparmor.d/pinch and load it with "
                "`apparmor_parser -r`, which lets every program of that interpreter create user namespaces"
            )
    return "have an administrator allow user namespaces (the sysctl user.max_user_namespaces)"
