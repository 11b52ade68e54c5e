"""Continues the mount on a version's path after its server's death, like the server of a run that has ended.

It belongs to no run, and shows the unchanged version. The agent of the run that has started it only opens the
version.
"""

import os
import socket
import sys

import msgspec

from pinch.common.errors import PinchError
from pinch.common.system.notices import print_notice
from pinch.common.system.signals import ignore_job_signals
from pinch.common.system.threads import reduce_thread_address_space, try_start_thread
from pinch.worker.ipc.memory_access import mark_as_infrastructure
from pinch.worker.mount.fallback_links import FallbackLinks
from pinch.worker.mount.guard import MountGuard
from pinch.worker.mount.lifetime import MountLifetime
from pinch.worker.mount.messages import Succeed
from pinch.worker.mount.mountpoint import MountPoint
from pinch.worker.mount.other_runs import NO_LAUNCHER_PID
from pinch.worker.mount.output import OutputDirectory
from pinch.worker.mount.process import BUFFERED_MOUNT_VARIABLE
from pinch.worker.mount.served_path import ServedPath
from pinch.worker.mount.server import FuseServer
from pinch.worker.mount.shared_connection import ConnectionState, SharedConnection


def run_successor(message: Succeed) -> int:
    """Return the exit status."""
    os.chdir("/")
    directory, shared = os.fsdecode(message.directory), SharedConnection(*message.descriptors)
    shared.publish_descriptors()
    state, served_path = ConnectionState(message.lock_descriptor), ServedPath(directory)
    try:
        server = FuseServer(
            shared.connection,
            directory,
            message.agent_address,
            message.label,
            OutputDirectory(None, None, is_standalone=False),
            print_notice,
            not os.environ.get(BUFFERED_MOUNT_VARIABLE),
            message.settings,
            None,
            NO_LAUNCHER_PID,
            served_path,
            state,
        )
        server.resume_connection(state)
    except PinchError:  # That run has ended or failed.
        return os.EX_UNAVAILABLE
    server.readers.add_processes(served_path.load_readers())
    if not (server.threads.start_thread() and try_start_thread(shared.serve_copies)):
        return os.EX_OSERR
    point, links = MountPoint(directory, state.device, False), FallbackLinks(shared.covered_directory)
    guard = MountGuard(point, shared.connection, "", links, server.list_root_names, state.descriptor)
    owner = socket.socketpair()[0]  # Its peer is closed.
    MountLifetime(server, owner, point, guard, "", served_path).serve_as_successor()
    return 0


if __name__ == "__main__":
    ignore_job_signals()
    reduce_thread_address_space()
    marker = mark_as_infrastructure()
    os._exit(run_successor(msgspec.msgpack.decode(sys.stdin.buffer.read(), type=Succeed)))
