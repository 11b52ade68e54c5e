"""The writable layer over a version (journal/overlay.md).

New files are ordinary files in the output directory. Writes to a file of the version go to a sparse patch
file, and never fetch anything. Callers hold one lock around every method that changes something.

Steps are ordered so that a kill leaves a tree that has existed, which the user may adopt.
"""

import contextlib
import errno
import itertools
import os
import stat
import time
from collections.abc import Callable
from urllib.parse import quote_from_bytes

from pinch.model.manifest import File, Manifest, join_path
from pinch.model.protocol import Version
from pinch.worker.mount.fuse.kernel import MAX_NAME_BYTES, OperationError
from pinch.worker.mount.overlay.nodes import FIRST_CREATED_NODE_ID, ROOT_NODE_ID, Node
from pinch.worker.mount.overlay.records import describe_move, get_directory_times, iterate_changes
from pinch.worker.mount.overlay.retained_files import RetainedFiles
from pinch.worker.outputs.directory import OutputDirectory
from pinch.worker.outputs.snapshot import (
    STATE_DIRECTORY_NAME,
    copy_file,
    create_unique_suffix,
    link_file,
    sync_path,
)
from pinch.worker.outputs.state import OutputChange, PendingStep, append_move


class Overlay:
    def __init__(
        self, manifest: Manifest, version: Version, output: OutputDirectory, pass_lead: Callable[[], None]
    ) -> None:
        """`pass_lead` is called before a slow step, so that another thread serves requests meanwhile."""
        self._pass_lead = pass_lead
        self.manifest, self.version, self.output = manifest, version, output
        self.nodes: dict[int, Node] = {}
        self.version_nodes: dict[int, Node] = {}
        self.has_state = False
        self.has_changes = False  # By this mount.
        self.has_unsaved_changes = False
        self.has_outdated_state = False  # A killed server left it. A mount that only reads leaves it too.
        self.has_unsaved_times = False
        self.has_set_directory_time = False  # Explicitly, for a directory of the version.
        self.restored_times: dict[Node, int] = {}  # The mtime_ns that earlier mounts gave such directories.
        self._has_unsaved_renames = False
        self._discarded_directories: list[str] = []
        self._rewritten_nodes: set[Node] = set()  # The stored files that were the version's.
        self.unsynced_patches: set[Node] = set()
        self.unsynced_rewrites: set[Node] = set()
        self.unsynced_directories: set[Node] = set()
        self.retained_files: RetainedFiles | None = None  # Set once the output directory is released.
        self._node_ids = itertools.count(FIRST_CREATED_NODE_ID)

    def get_node(self, node_id: int) -> Node:
        """Return the node, adding it and its ancestors if they have been only the version's so far."""
        if node := self.nodes.get(node_id):
            return node
        file = self.manifest.get_file(node_id - 1)
        assert file is not None
        if node_id == ROOT_NODE_ID:
            return self.add_node(Node.from_file(file))
        directory = self.manifest.find_file(file.path.rpartition(b"/")[0])
        assert directory is not None
        return self._inherit_child(self.get_node(directory.ordinal + 1), file)

    def find_child(self, parent: Node, name: bytes) -> Node | File | None:
        if name in parent.children:
            return parent.children[name]
        return parent.source and self.manifest.find_file(join_path(parent.source.path, name))

    def get_child(self, parent: Node, name: bytes) -> Node | None:
        child = self.find_child(parent, name)
        return self._inherit_child(parent, child) if isinstance(child, File) else child

    def add_node(self, node: Node) -> Node:
        self.nodes[node.node_id] = node
        if node.source:
            self.version_nodes[node.node_id] = node
        return node

    def add_stored_node(self, status: os.stat_result, mode: int) -> Node:
        node = Node(next(self._node_ids), mode, status.st_size, status.st_mtime_ns)
        node.is_stored = True
        return self.add_node(node)

    def add_unstored_directory(self, parent: Node, name: bytes) -> Node:
        node = self.add_node(Node(next(self._node_ids), stat.S_IFDIR | 0o700, 0, time.time_ns()))
        parent.attach_child(name, node)
        return node

    def forget_node(self, node_id: int) -> None:
        """The kernel has dropped the inode, so a deleted file can no longer be read."""
        node = self.nodes.get(node_id)
        if node and not node.exists and not node.open_count:
            del self.nodes[node_id]
            self.version_nodes.pop(node_id, None)
            self._rewritten_nodes.discard(node)
            self.unsynced_rewrites.discard(node)
            self.unsynced_directories.discard(node)
            node.close_descriptor()

    def create_node(self, parent: Node, name: bytes, mode: int, link_target: bytes = b"") -> Node:
        path = self._prepare_new_name(parent, name)
        if stat.S_ISDIR(mode):
            os.mkdir(path, get_stored_mode(mode))
        elif stat.S_ISLNK(mode):
            os.symlink(link_target, path)
        elif stat.S_ISREG(mode):
            os.close(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, get_stored_mode(mode)))
        else:
            raise OperationError(errno.EPERM)
        node = self.add_stored_node(undo_umask(path, mode), mode)
        node.link_target = link_target
        node.mtime_ns = time.time_ns()  # The file system's clock lags behind the one that writes use.
        self._link_node(parent, name, node)
        if stat.S_ISLNK(mode):  # `sync_output` stores the times of the other types.
            self._store_attributes(node)
        return node

    def create_hard_link(self, node: Node, parent: Node, name: bytes) -> None:
        if node.source:  # Tools then copy instead.
            raise OperationError(errno.EXDEV)
        os.link(self.get_stored_path(node), self._prepare_new_name(parent, name), follow_symlinks=False)
        self._link_node(parent, name, node)

    def remove_child(self, parent: Node, name: bytes) -> None:
        node = self._get_existing_child(parent, name)
        self._prepare_removal(node)
        if node.is_stored or node.has_patch:
            self._save_renames()
        self.begin_change(node)
        if node.is_stored:
            (self.remove_directory if node.is_directory else os.unlink)(self._get_child_path(parent, name))
        if node.has_patch:
            os.unlink(self.get_stored_path(node))
        parent.detach_child(name)
        self._record_move(node, parent, name)
        node.ctime_ns = self._touch_directory(parent)
        self.release_descriptor(node)  # It may have another name.

    def rename_child(self, parent: Node, name: bytes, new_parent: Node, new_name: bytes) -> None:
        node, replaced = self._get_existing_child(parent, name), self.get_child(new_parent, new_name)
        new_path = self._get_child_path(new_parent, new_name)
        if replaced:
            self._prepare_removal(replaced)
        self.begin_change(node)
        removed_path = None  # Of the one step on disk that completes the rename.
        if node.is_stored:
            self._save_renames()
            self._store_directory(new_parent)
            removed_path = self._get_child_path(parent, name)
        elif replaced and (replaced.is_stored or replaced.has_patch):
            removed_path = self.get_stored_path(replaced) if replaced.has_patch else new_path
        is_recorded = has_version_node(node)
        is_pending = is_recorded and removed_path is not None
        earlier_records = self._list_records() if is_pending else None

        def rename_node() -> None:
            if replaced:
                new_parent.detach_child(new_name)
                replaced.ctime_ns = time.time_ns()
            parent.detach_child(name)
            self._touch_directory(parent)
            self._link_node(new_parent, new_name, node)

        if earlier_records and removed_path:  # A kill must leave the records that fit the disk.
            self.sync_files(self.unsynced_patches)
            rename_node()
            relative_path = quote_from_bytes(removed_path[len(os.fsencode(self.output.path)) + 1 :])
            step = PendingStep(relative_path, *self._list_records())
            self.output.save_state(self.version, *earlier_records, step)
        if node.is_stored and removed_path:
            os.rename(removed_path, new_path)
        elif replaced and removed_path:
            (self.remove_directory if replaced.is_directory else os.unlink)(removed_path)
        if replaced and replaced.has_patch and node.is_stored:
            os.unlink(self.get_stored_path(replaced))
        self.has_unsaved_changes |= is_recorded or bool(replaced and replaced.source)
        if earlier_records and removed_path:
            for path in (removed_path, new_path) if node.is_stored else (removed_path,):
                sync_path(os.path.dirname(path))
            self.save_changes()
        else:
            rename_node()
            if replaced:
                self._record_move(replaced, new_parent, new_name)
            # A patch would need a sync, and a directory changes the paths of other records.
            self._has_unsaved_renames |= is_recorded and (node.has_patch or node.is_directory)
            self._record_move(node, parent, name)
        if replaced:
            self.release_descriptor(replaced)

    def _record_move(self, node: Node, old_parent: Node, old_name: bytes) -> None:
        """With unsaved renames, the next change on disk saves the whole state first."""
        if node.source and not self._has_unsaved_renames:
            append_move(self.output.path, describe_move(node, node.source, old_parent, old_name))

    def save_changes(self, includes_times: bool = False) -> None:
        """Unless `includes_times`, the mtime of a directory alone is no reason to write the state."""
        # After a power failure, a range that is recorded as written must not read as zeros.
        self.sync_files(self.unsynced_patches)
        if self.has_unsaved_changes or (includes_times and self.has_unsaved_times):
            self.output.save_state(self.version, *self._list_records())
            self.has_unsaved_changes = self.has_unsaved_times = self._has_unsaved_renames = False

    def sync_directory(self, directory: Node | None) -> None:
        """Sync the changed names of `directory` and of its ancestors."""
        while directory and directory.exists and self.has_state:
            if directory in self.unsynced_directories and (directory.is_stored or not directory.links):
                sync_path(self.get_stored_path(directory))
                self.unsynced_directories.remove(directory)
            directory = directory.links[0][0] if directory.links else None

    def _list_records(self) -> tuple[list[OutputChange], dict[str, int]]:
        nodes = self.version_nodes.values()
        return list(iterate_changes(nodes)), get_directory_times(nodes)

    def sync_files(self, nodes: set[Node]) -> None:
        """Sync and remove the members of `unsynced_patches` or `unsynced_rewrites`."""
        while nodes:
            if (node := nodes.pop()).exists:
                was_open = node.descriptor is not None  # As after `_prepare_removal`.
                os.fsync(self.get_descriptor(node))
                if not was_open:
                    self.release_descriptor(node)

    def _save_renames(self) -> None:
        """Call this before a name changes on disk, where it could hide an entry under its recorded name."""
        if self._has_unsaved_renames:
            self.save_changes()

    def remove_directory(self, path: bytes) -> None:
        """NFS and sshfs keep a deleted file under a hidden name until this process has closed it."""
        try:
            os.rmdir(path)
        except OSError as error:
            if error.errno != errno.ENOTEMPTY:
                raise
            discarded_path = f"{self.output.state_directory}/{create_unique_suffix()}.deleted"
            os.rename(path, discarded_path)
            self._discarded_directories.append(discarded_path)

    def remove_discarded_directories(self) -> None:
        for path in self._discarded_directories:
            with contextlib.suppress(OSError):  # A background process has a file open.
                os.rmdir(path)

    def read_pieces(self, node: Node, offset: int, length: int) -> list[bytes | tuple[File, int, int]]:
        """Return the written pieces of a range, and the file, offset and length of the inherited ones."""
        return [
            (node.source, start, size)
            if is_inherited and node.source
            else self._read_stored(node, start, size)
            for start, size, is_inherited in node.split_range(offset, min(offset + length, node.size))
        ]

    def _read_stored(self, node: Node, offset: int, length: int) -> bytes:
        data = os.pread(self.get_descriptor(node), length, offset)
        if len(data) < length:
            raise OSError(
                errno.EIO, "something else has truncated it", os.fsdecode(self.get_stored_path(node))
            )
        return data

    def write_file(self, node: Node, offset: int, data: memoryview) -> None:
        self._prepare_write(node, node.size)
        end = offset + len(data)
        remaining = data
        while remaining:
            remaining = remaining[os.pwrite(self.get_descriptor(node), remaining, end - len(remaining)) :]
        node.remove_inherited_range(offset, end)
        self._finish_write(node, max(node.size, end))

    def truncate_file(self, node: Node, size: int) -> None:
        if size != node.size or (node.source and not size):  # That rewrites an empty file of the version.
            is_recorded_first = node.has_patch and size < node.size
            self._prepare_write(node, node.size if is_recorded_first else min(size, node.size))
            if is_recorded_first:  # Otherwise a kill would leave zeros in place of the patch's end.
                node.remove_inherited_range(size, node.size)
                node.size, node.mtime_ns = size, time.time_ns()
                self.save_changes()
                self._prepare_write(node, size)
            os.ftruncate(self.get_descriptor(node), size)
            node.remove_inherited_range(size, max(size, node.size))
            self._finish_write(node, size)
            self.release_descriptor(node)

    def allocate_range(self, node: Node, offset: int, length: int) -> None:
        self._prepare_write(node, node.size)
        os.posix_fallocate(self.get_descriptor(node), offset, length)
        self._finish_write(node, max(node.size, offset + length))

    def set_attributes(self, node: Node, mode: int, mtime_ns: int) -> None:
        if (mode, mtime_ns) != (node.mode, node.mtime_ns):
            self.begin_change(node)
            self.has_set_directory_time |= bool(
                node.source and node.is_directory and mtime_ns != node.mtime_ns
            )
            node.mode, node.mtime_ns, node.ctime_ns = mode, mtime_ns, time.time_ns()
            if node.links and not node.source:
                if node.is_directory:
                    self._store_directory(node)
                self._copy_from_snapshot(node, node.size)
                self.release_descriptor(node)
                self._store_attributes(node)

    def get_descriptor(self, node: Node) -> int:
        if node.descriptor is None:
            path = self.get_stored_path(node)
            if self.retained_files:
                node.descriptor = self.retained_files.reopen_file(node, path)
            else:
                # A file of the snapshot is copied before any write, and the user may have protected it.
                access_mode = os.O_RDONLY if node.is_in_snapshot else os.O_RDWR
                node.descriptor = os.open(path, access_mode | os.O_NOFOLLOW)
        return node.descriptor

    def release_descriptor(self, node: Node) -> None:
        if (
            node.exists
            and not node.open_count
            and (not self.retained_files or self.retained_files.can_reopen(node))
        ):
            node.close_descriptor()

    def get_stored_path(self, node: Node) -> bytes:
        if node.source and not node.is_directory:
            return os.fsencode(f"{self.output.state_directory}/{node.source.ordinal}.patch")
        return self._get_child_path(*node.links[0]) if node.links else os.fsencode(self.output.path)

    def _get_child_path(self, parent: Node, name: bytes) -> bytes:
        if not parent.exists:
            raise OperationError(errno.ENOENT)
        if len(name) > MAX_NAME_BYTES:
            raise OperationError(errno.ENAMETOOLONG)
        if parent.node_id == ROOT_NODE_ID and name == STATE_DIRECTORY_NAME.encode():
            raise OperationError(errno.EPERM)
        return b"%b/%b" % (self.get_stored_path(parent), name)

    def _inherit_child(self, parent: Node, file: File) -> Node:
        node = self.add_node(Node.from_file(file))
        node.is_at_source_path = True
        parent.attach_child(file.path.rpartition(b"/")[2], node)
        return node

    def _get_existing_child(self, parent: Node, name: bytes) -> Node:
        if child := self.get_child(parent, name):
            return child
        raise OperationError(errno.ENOENT)

    def begin_change(self, node: Node | None = None) -> None:
        if not self.has_changes:
            self._pass_lead()
            self.output.begin_writes(self.version)
            self.has_unsaved_changes |= self.has_outdated_state
            self.has_changes = self.has_state = True
        self.has_unsaved_changes |= bool(node and node.source)

    def _store_directory(self, directory: Node) -> None:
        if directory.links and not directory.is_stored:
            self._store_directory(directory.links[0][0])
            os.mkdir(path := self.get_stored_path(directory), get_stored_mode(directory.mode))
            self.unsynced_directories.add(directory.links[0][0])
            if not directory.source:
                undo_umask(path, directory.mode)
            directory.is_stored = True

    def _store_attributes(self, node: Node) -> None:
        path = self.get_stored_path(node)
        if not stat.S_ISLNK(node.mode):
            os.chmod(path, get_stored_mode(node.mode))
        os.utime(path, ns=(node.mtime_ns, node.mtime_ns), follow_symlinks=False)

    def _prepare_new_name(self, parent: Node, name: bytes) -> bytes:
        path = self._get_child_path(parent, name)
        if self.find_child(parent, name):
            raise OperationError(errno.EEXIST)
        self.begin_change()
        self._save_renames()
        self._store_directory(parent)
        return path

    def _prepare_removal(self, node: Node) -> None:
        if node.is_directory:
            inherited_count = len(self.manifest.get_child_ordinals(node.source.path)) if node.source else 0
            if any(node.children.values()) or inherited_count > len(node.hidden_names):
                raise OperationError(errno.ENOTEMPTY)
        elif node.has_patch or (node.is_stored and stat.S_ISREG(node.mode)):
            self.get_descriptor(node)  # An open file outlives its name.
        self.begin_change(node)

    def _link_node(self, parent: Node, name: bytes, node: Node) -> None:
        parent.attach_child(name, node)
        node.ctime_ns = self._touch_directory(parent)

    def _touch_directory(self, directory: Node) -> int:
        """Record that its names have changed, and return the time."""
        directory.mtime_ns = directory.ctime_ns = time.time_ns()
        self.has_unsaved_times |= directory.source is not None
        self.unsynced_directories.add(directory)
        return directory.mtime_ns

    def _copy_from_snapshot(self, node: Node, kept_bytes: int) -> None:
        """Replace a file that the snapshot has a hard link to by a copy of its first `kept_bytes`."""
        if not node.is_in_snapshot:
            return
        self._pass_lead()
        if node.source:
            paths = [self.get_stored_path(node)] * node.exists
        else:
            paths = [self._get_child_path(*link) for link in node.links]
        copy_path = f"{self.output.state_directory}/{create_unique_suffix()}.new"
        link_path = f"{copy_path}.link"
        try:
            copy_file(self.get_descriptor(node), copy_path, kept_bytes)
            if not os.access(copy_path, os.W_OK):
                os.chmod(copy_path, get_stored_mode(node.mode))
            for path in paths[1:]:
                link_file(copy_path, link_path)
                os.rename(link_path, path)
            node.close_descriptor()
            node.descriptor = os.open(copy_path, os.O_RDWR)
            if paths:
                os.rename(copy_path, paths[0])
            self.unsynced_directories.update(parent for parent, _ in node.links)
        finally:
            with contextlib.suppress(FileNotFoundError):
                os.unlink(copy_path)
        node.is_in_snapshot = False

    def _prepare_write(self, node: Node, kept_bytes: int) -> None:
        self.begin_change(node)
        self._copy_from_snapshot(node, kept_bytes)
        if node.source:
            self.unsynced_patches.add(node)
        elif node in self._rewritten_nodes:
            self.unsynced_rewrites.add(node)
        if node.source and not node.has_patch:
            path = self.get_stored_path(node)
            node.close_descriptor()
            node.descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_TRUNC, 0o600)
            if not node.exists:
                os.unlink(path)
            if node.source.is_inline and node.size:
                with open(node.descriptor, "wb", closefd=False) as file:
                    file.write(self.manifest.read_inline_file(node.source))
                node.inherited = []
            node.has_patch = True

    def _finish_write(self, node: Node, size: int) -> None:
        node.size = size
        node.mtime_ns = node.ctime_ns = time.time_ns()
        if node.source and node.exists and not node.inherited:  # The patch has become the whole file.
            os.ftruncate(self.get_descriptor(node), size)
            self.unsynced_patches.discard(node)
            self.unsynced_rewrites.add(node)
            self._save_renames()
            self._store_directory(node.links[0][0])
            self.unsynced_directories.add(node.links[0][0])
            self.has_unsaved_changes = True
            self._rewritten_nodes.add(node)
            os.rename(self.get_stored_path(node), self._get_child_path(*node.links[0]))
            node.hide_source()
            *hiding_changes, change = describe_move(node, node.source, *node.links[0])
            append_move(self.output.path, [*hiding_changes, OutputChange("", change.source)])
            node.source, node.has_patch, node.is_stored = None, False, True
            del self.version_nodes[node.node_id]
            self._store_attributes(node)


def has_version_node(node: Node) -> bool:
    """Whether `node` is or contains an entry of the version, whose place the state records."""
    children = node.children.values() if node.is_directory else ()
    return node.source is not None or any(map(has_version_node, filter(None, children)))


def undo_umask(path: bytes, mode: int) -> os.stat_result:
    """Return the status of a new entry. The kernel has applied the writer's umask to `mode` already."""
    status = os.lstat(path)
    if missing_bits := get_stored_mode(mode) & ~status.st_mode:
        with contextlib.suppress(PermissionError):  # The file system has fixed modes.
            os.chmod(path, stat.S_IMODE(status.st_mode) | missing_bits)
    return status


def get_stored_mode(mode: int) -> int:
    """The server must be able to reopen what it stores, and stores no set-user-ID bit."""
    return mode & 0o777 | (0o700 if stat.S_ISDIR(mode) else 0o600)
