"""The mounts of one run, as its launcher sees them."""

import contextlib
import os
import socket

from pinch.common.errors import UsageError
from pinch.common.system.linux import forbid_id_changes
from pinch.common.system.notices import print_notice
from pinch.common.system.procfs import has_single_user_namespace, iterate_ancestor_pids, read_cpu_seconds
from pinch.model.protocol import Version
from pinch.worker.ipc.enclosing_run import list_enclosing_addresses, request_launcher_status
from pinch.worker.ipc.messages import Report
from pinch.worker.ipc.settings import AgentSettings
from pinch.worker.ipc.supervisors import iterate_run_addresses
from pinch.worker.mount.mountpoint import allows_other_ids, is_mounted
from pinch.worker.mount.other_runs import fail_run
from pinch.worker.mount.process import Mount
from pinch.worker.mount.version_paths import VersionPaths, get_version_path, is_in_private_run
from pinch.worker.outputs.directory import OutputDirectory, is_rejected
from pinch.worker.run.plan import MountPlan
from pinch.worker.run.status import connect_inner_run, end_inner_run
from pinch.worker.run.survivors import record_run, remove_record

NESTING_REMEDY = "pass --mount-path to the enclosing run"


def escape_text(text: str) -> str:
    return text.encode(errors="backslashreplace").decode()


def has_changes(owner_address: str, path: str) -> bool:
    return request_launcher_status(owner_address).changed_directory == escape_text(path)


class RunMounts(contextlib.ExitStack):
    """Call `start_servers`, `serve_versions`, `detach` before the agent ends, and then `stop_servers`."""

    def __init__(self, plans: list[MountPlan]) -> None:
        super().__init__()
        self.directories: list[str] = []  # One for each plan.
        self.owner_addresses: list[str] = []  # Of the enclosing runs whose mounts this run uses or covers.
        self.mount_paths: dict[str, bytes] = {}  # As in LauncherStatus.
        # A supervisor's address will be unreadable from this run's user namespace.
        self._enclosing_addresses = [*list_enclosing_addresses(), *iterate_run_addresses(os.getpid())]
        self._shared_paths: dict[str, str] = {}  # The owner's address, for each such mount that it uses.
        self._owner_connections: list[socket.socket] = []
        self._plans = plans
        self._mounts: list[Mount] = []
        self._paths: VersionPaths | None = None
        self._has_user_namespace = False
        self._agent_address = ""
        self._visible_directories: list[str] = []

    def start_servers(self, agent_address: str, settings: AgentSettings, run_id: str) -> None:
        self._agent_address = agent_address
        if self._plans and self._plans[0].mount_path is None:
            self._paths = VersionPaths(agent_address)
        elif self._plans and is_in_private_run():
            raise UsageError(
                "no process outside the enclosing run could see this run's --mount-path: "
                f"remove it, or {NESTING_REMEDY} too"
            )
        self._has_user_namespace = has_single_user_namespace()
        for plan in self._plans:
            mount = Mount(agent_address, settings, plan.mount_path, plan.output_directory, run_id=run_id)
            self._mounts.append(mount)
            self.callback(mount.close)

    def serve_versions(self, versions: list[Version], input_versions: dict[str, str]) -> None:
        """`input_versions` has the manifest digest, by label, of each version that the run may read."""
        for plan, mount, version in zip(self._plans, list(self._mounts), versions, strict=False):
            if path := self._share_enclosing_mount(plan, version):
                self._mounts.remove(mount)
                mount.close()
                self.directories.append(path)
            else:
                mount.serve(version, self._paths, plan.is_read_only, input_versions)
                self.directories.append(mount.directory)
                if plan.mount_path:
                    self.mount_paths[version.label] = os.fsencode(mount.directory)
                if not (self._paths and self._paths.is_private):
                    record_run(mount.directory, self._agent_address)
                    self._visible_directories.append(mount.directory)

    def _find_enclosing_mount(self, paths: VersionPaths, version: Version) -> tuple[str, str] | None:
        """Return the owner's address and the path of the innermost mount of `version` around this run."""
        default_owner = paths.find_enclosing_owner(version)
        addresses = {*self._enclosing_addresses, *filter(None, [default_owner])}
        statuses = {address: request_launcher_status(address) for address in addresses}
        for pid in iterate_ancestor_pids(os.getpid()) if statuses else ():
            for address, status in statuses.items():
                if status.launcher_pid == pid and address == default_owner:
                    return address, get_version_path(version)
                path = os.fsdecode(status.mount_paths.get(version.label, b""))
                is_same = status.input_versions.get(version.label) == version.manifest_digest
                if status.launcher_pid == pid and is_same and is_mounted(path):
                    return address, path
        return (default_owner, get_version_path(version)) if default_owner else None

    def _share_enclosing_mount(self, plan: MountPlan, version: Version) -> str | None:
        """Return its path, or None if this run needs a mount of its own.

        Raise UsageError if this run can neither use nor cover the mount that is on the version's path.
        """
        if not self._paths or not (owner := self._find_enclosing_mount(self._paths, version)):
            return None
        owner_address, path = owner
        if plan.is_read_only or not (plan.output_directory or os.statvfs(path).f_flag & os.ST_RDONLY):
            print_notice(
                f"{version.label} is read through the mount of the enclosing run, with that run's cache, "
                "limits and output directory"
            )
            self._shared_paths[path] = owner_address
            self.owner_addresses.append(owner_address)
            if plan.is_read_only and self._paths.is_private:
                self._paths.protect_mount(path)
            return path
        if not (owner_address := self._paths.find_enclosing_owner(version) or ""):
            return None
        self.owner_addresses.append(owner_address)
        if has_changes(owner_address, path := get_version_path(version)):
            raise UsageError(
                f"this run's own copy of {version.label} would hide what the enclosing run has written under "
                f"{path}: remove --output-directory, or {NESTING_REMEDY}"
            )
        if f"{os.readlink('/proc/self/cwd')}/".startswith(f"{path}/"):
            raise UsageError(
                f"the working directory is in the enclosing run's copy of {version.label}, and {path} would "
                f"be this run's own: start it in another directory, or {NESTING_REMEDY}"
            )
        return None

    def get_connections(self) -> dict[int, int]:
        """Return the /dev/fuse descriptor of each server, by its process ID."""
        return {mount.server.pid: mount.connection for mount in self._mounts}

    def prepare_process(self, allows_setuid: bool) -> None:
        """Call this in the analysis's process, before its exec. It may wait for a server."""
        is_private = self._paths and self._paths.is_private  # Root's private mounts admit every ID.
        if self._has_user_namespace:  # No change of ID is possible there.
            # Until its first stat, a mount's root belongs to user 0. If that is unmapped, writes get EACCES.
            for directory in self.directories[:1]:
                with contextlib.suppress(OSError):
                    os.stat(directory)
        elif not (allows_setuid or is_private or all(map(allows_other_ids, self.directories))):
            forbid_id_changes()  # With another ID, a process would find the files absent.

    def get_changed_directory(self) -> str | None:
        return next((escape_text(mount.directory) for mount in self._mounts if mount.has_changes()), None)

    def find_failure(self) -> str | None:
        """Return why reads or writes may have failed without the agent's knowledge. Call before `detach`."""
        return next(filter(None, (mount.find_failure() for mount in self._mounts)), None)

    def find_outside_use(self) -> str | None:
        return self._paths.find_outside_use() if self._paths else None

    def get_write_failure(self) -> str | None:
        return next(filter(None, (mount.get_write_failure() for mount in self._mounts)), None)

    def measure_cpu_seconds(self) -> float:
        """Call before `stop_servers`."""
        return sum(read_cpu_seconds(mount.server.pid) for mount in self._mounts)

    def detach(self) -> None:
        """Call this once the run's processes have ended."""
        for directory in self._visible_directories:
            remove_record(directory)
        for mount in self._mounts:
            mount.detach()

    def stop_servers(self) -> str | None:
        """Return why reads may have failed."""
        return next(filter(None, [mount.stop_server() for mount in self._mounts]), None)

    @property
    def outputs(self) -> list[OutputDirectory]:
        return [mount.output for mount in self._mounts]

    def prepare_end(self, report: Report) -> None:
        """The first mount has the writes, so it gets the other mounts' failures."""
        for mount in reversed(self._mounts):
            mount.prepare_end(report)

    def join_owners(self) -> None:
        """Until `leave_owners`, the end of this process rejects the output of the runs around it.

        A job that has only inherited a run's environment may outlive that run.
        """
        for address in {*self._enclosing_addresses, *self._shared_paths.values()}:
            is_ancestor = request_launcher_status(address).launcher_pid in iterate_ancestor_pids(os.getpid())
            if is_ancestor or address in self._shared_paths.values():
                self._owner_connections.append(connect_inner_run(address))

    def leave_owners(self, report: Report | None) -> None:
        """`report` has the final outcome. It is None if the command has not started."""
        for path, address in self._shared_paths.items():  # Those writes cannot be rejected alone.
            if report and is_rejected(report) and has_changes(address, path):
                fail_run(
                    address,
                    f"an inner run has exited with {report.exit_status}, so what it has written under {path} "
                    "may be incomplete",
                )
        while self._owner_connections:
            end_inner_run(self._owner_connections.pop())
