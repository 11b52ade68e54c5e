"""Keeps a failed run's writes apart from the earlier content of its output directory (journal/overlay.md).

A mount's first change makes a snapshot of the directory from hard links, and the overlay copies a linked file
before it changes it. A run that ends well deletes the snapshot. Any other is rolled back to it, in steps that
can be repeated after a crash. An adoption moves a failed run's content back with the same steps.
"""

import contextlib
import errno
import fcntl
import os
import stat
import time

STATE_DIRECTORY_NAME = ".pinch-overlay"
# Directories in the state directory.
SNAPSHOT_NAME = "unfinished"
RESTORING_NAME = "restoring"  # The snapshot, once the failed run's content has been moved away.
FAILED_NAME = "failed"  # The failed run's content, until it has its final name.
ADOPTING_NAME = "adopting"  # A failed run's content that the user has accepted.
ADOPTED_NAME = "adopted"  # The same, once the content that it replaces has been moved away.
REPLACED_NAME = "replaced"  # The replaced content, until it has its final name.
TEMPORARY_NAME = "discarded"  # A snapshot that is being created or deleted.
KILLED_MOUNT_NAME = "temporary"  # The snapshot that a killed `pinch mount` of an earlier release has left.
FICLONE = 0x40049409


def has_unfinished_writes(output_directory: str | bytes | os.PathLike[str]) -> bool:
    """Whether a run that has failed, was killed or is still running has written to `output_directory`."""
    names = (SNAPSHOT_NAME, RESTORING_NAME, ADOPTING_NAME, ADOPTED_NAME)
    return _has_any(os.fsdecode(output_directory), names)


def is_rollback_interrupted(output_directory: str) -> bool:
    return _has_any(output_directory, (FAILED_NAME, RESTORING_NAME))


def _has_any(output_directory: str, names: tuple[str, ...]) -> bool:
    return any(os.path.exists(f"{output_directory}/{STATE_DIRECTORY_NAME}/{name}") for name in names)


def list_failed_directories(output_directory: str) -> list[str]:
    """Return the directories to which the writes of failed runs were moved, the oldest first."""
    state_directory = f"{output_directory}/{STATE_DIRECTORY_NAME}"
    names = sorted(name for name in os.listdir(state_directory) if name.startswith(f"{FAILED_NAME}-"))
    return [f"{state_directory}/{name}" for name in names]


def find_failed_origin(path: str) -> str | None:
    """If `path` is as `restore_snapshot` has left it, return the output directory of that call."""
    state_directory, name = os.path.split(path)
    if os.path.basename(state_directory) == STATE_DIRECTORY_NAME and name.startswith(f"{FAILED_NAME}-"):
        with contextlib.suppress(OSError):
            is_unused = not os.listdir(f"{path}/{STATE_DIRECTORY_NAME}/{SNAPSHOT_NAME}")
            if is_unused and not list_failed_directories(path):
                return os.path.dirname(state_directory)
    return None


def create_snapshot(output_directory: str) -> None:
    """Later writes are unfinished until `delete_snapshot`."""
    state_directory = f"{output_directory}/{STATE_DIRECTORY_NAME}"
    temporary_directory = f"{state_directory}/{TEMPORARY_NAME}"
    remove_tree(temporary_directory)
    paths = list_content(output_directory)
    os.makedirs(temporary_directory, 0o700)
    if paths:
        os.mkdir(f"{temporary_directory}/{STATE_DIRECTORY_NAME}", 0o700)
        for path in paths:
            link_tree(f"{output_directory}/{path}", f"{temporary_directory}/{path}")
        sync_content_directories(temporary_directory)
    os.rename(temporary_directory, f"{state_directory}/{SNAPSHOT_NAME}")
    sync_content_directories(output_directory)


def delete_snapshot(output_directory: str) -> None:
    """Accept what has been written since the snapshot, if there is one."""
    state_directory = f"{output_directory}/{STATE_DIRECTORY_NAME}"
    if os.path.exists(snapshot := f"{state_directory}/{SNAPSHOT_NAME}"):
        os.rename(snapshot, f"{state_directory}/{TEMPORARY_NAME}")
        sync_path(state_directory)
    remove_tree(f"{state_directory}/{TEMPORARY_NAME}")


def restore_snapshot(output_directory: str) -> str:
    """Return the directory that now has the content which the failed run left."""
    state_directory = f"{output_directory}/{STATE_DIRECTORY_NAME}"
    if _has_any(output_directory, (SNAPSHOT_NAME,)):
        # With an empty snapshot, it is itself an output directory that has unfinished writes.
        marker = f"{state_directory}/{FAILED_NAME}/{STATE_DIRECTORY_NAME}/{SNAPSHOT_NAME}"
        os.makedirs(marker, 0o700, exist_ok=True)
    path = _exchange_content(output_directory, SNAPSHOT_NAME, RESTORING_NAME, FAILED_NAME)
    return path or max(list_failed_directories(output_directory), default=output_directory)


def begin_adoption(output_directory: str, failed_directory: str) -> None:
    """Commit to `failed_directory` as the new content. Whoever locks the directory next completes that."""
    state_directory = f"{output_directory}/{STATE_DIRECTORY_NAME}"
    os.rename(failed_directory, f"{state_directory}/{ADOPTING_NAME}")
    sync_path(state_directory)


def complete_adoption(output_directory: str) -> str | None:
    """Return the directory that now has the earlier content, if there was any and an adoption had begun."""
    if not _has_any(output_directory, (ADOPTING_NAME, ADOPTED_NAME)):
        return None
    return _exchange_content(output_directory, ADOPTING_NAME, ADOPTED_NAME, REPLACED_NAME)


def _exchange_content(output_directory: str, new_name: str, moving_name: str, old_name: str) -> str | None:
    """Move the content to `old_name` with a suffix, and that of `new_name` into its place.

    `new_name` becomes `moving_name` between the two. Return None if this call has named no directory.
    """
    state_directory = f"{output_directory}/{STATE_DIRECTORY_NAME}"
    new, moving, old = (f"{state_directory}/{name}" for name in (new_name, moving_name, old_name))
    if os.path.exists(new):
        if list_content(output_directory) or os.path.exists(old):
            os.makedirs(f"{old}/{STATE_DIRECTORY_NAME}", 0o700, exist_ok=True)
            move_content(output_directory, old)
        os.rename(new, moving)
        sync_path(state_directory)
    move_content(moving, output_directory)
    final_path = None
    if os.path.exists(old):
        os.rename(old, final_path := f"{old}-{create_unique_suffix()}")
    remove_tree(moving)
    sync_path(state_directory)
    return final_path


def create_unique_suffix() -> str:
    return f"{time.strftime('%Y%m%d-%H%M%S')}-{os.urandom(3).hex()}"


def list_content(directory: str) -> list[str]:
    """Return the relative paths of the top-level entries, the patches and the record of changes."""
    paths = [name for name in os.listdir(directory) if name != STATE_DIRECTORY_NAME]
    with contextlib.suppress(FileNotFoundError), os.scandir(f"{directory}/{STATE_DIRECTORY_NAME}") as entries:
        paths += [
            f"{STATE_DIRECTORY_NAME}/{entry.name}"
            for entry in entries
            if entry.name.endswith((".patch", ".json"))
        ]
    return paths


def move_content(source: str, destination: str) -> None:
    for path in list_content(source):
        old_path, new_path = f"{source}/{path}", f"{destination}/{path}"
        mode = os.lstat(old_path).st_mode
        # Moving a directory changes its ".." entry, which needs write permission.
        if is_protected := stat.S_ISDIR(mode) and not os.access(old_path, os.W_OK):
            os.chmod(old_path, stat.S_IMODE(mode) | stat.S_IWUSR)
        os.rename(old_path, new_path)
        if is_protected:
            os.chmod(new_path, stat.S_IMODE(mode))
    sync_content_directories(destination)


def link_tree(source: str, destination: str) -> None:
    status = os.lstat(source)
    if stat.S_ISDIR(status.st_mode):
        os.mkdir(destination, 0o700)
        for name in os.listdir(source):
            link_tree(f"{source}/{name}", f"{destination}/{name}")
        copy_attributes(status, destination)
        sync_path(destination)
    elif stat.S_ISLNK(status.st_mode):
        os.symlink(os.readlink(source), destination)
        copy_attributes(status, destination)
    else:
        link_file(source, destination)


def link_file(source: str, destination: str) -> None:
    try:
        os.link(source, destination)
    except OSError:  # The file system has no hard links, or the file has another owner.
        with open(source, "rb") as file:
            copy_file(file.fileno(), destination, os.fstat(file.fileno()).st_size)


def copy_file(source_descriptor: int, destination: str, size: int) -> None:
    """Copy the first `size` bytes and the attributes. Holes stay holes, and blocks are shared if possible."""
    descriptor = os.open(destination, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
    try:
        try:
            fcntl.ioctl(descriptor, FICLONE, source_descriptor)
        except OSError:
            copy_data(source_descriptor, descriptor, size)
        os.ftruncate(descriptor, size)
        if size:  # The file replaces data that may have been synced.
            os.fsync(descriptor)
    finally:
        os.close(descriptor)
    copy_attributes(os.fstat(source_descriptor), destination)


def copy_data(source_descriptor: int, descriptor: int, size: int) -> None:
    offset = 0
    while offset < size:
        try:
            offset = os.lseek(source_descriptor, offset, os.SEEK_DATA)
        except OSError as error:
            if error.errno == errno.ENXIO:  # The rest is a hole.
                return
            raise
        end = min(os.lseek(source_descriptor, offset, os.SEEK_HOLE), size)
        os.lseek(descriptor, offset, os.SEEK_SET)
        while offset < end and (count := os.sendfile(descriptor, source_descriptor, offset, end - offset)):
            offset += count


def copy_attributes(status: os.stat_result, path: str) -> None:
    if not stat.S_ISLNK(status.st_mode):
        os.chmod(path, stat.S_IMODE(status.st_mode))
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns), follow_symlinks=False)


def remove_tree(path: str) -> None:
    if os.path.exists(path):
        import shutil  # A run that writes nothing does not pay for it.

        try:
            shutil.rmtree(path)
        except PermissionError:  # A snapshot has the modes of the directories that the user has protected.
            for directory, _, _ in os.walk(path):
                os.chmod(directory, stat.S_IRWXU)
            shutil.rmtree(path)


def sync_path(path: str | bytes) -> None:
    """Unlike that of `common.system.files`, it adds no import of pathlib (5 ms) to a launch."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def sync_content_directories(directory: str) -> None:
    sync_path(f"{directory}/{STATE_DIRECTORY_NAME}")
    sync_path(directory)
