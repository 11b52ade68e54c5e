"""A version's paths as S3's keys, in the order of their bytes."""

from bisect import bisect_left
from collections.abc import Iterator
from itertools import chain

from pinch.model.manifest import File, Manifest, join_path
from pinch.worker.client.paths import is_path_error, resolve_file

Item = tuple[bytes, File]  # A key, which ends with a slash for a directory, and the target of any symlink.


def find_target(manifest: Manifest, path: bytes) -> File | None:
    """Return None if the version lacks `path`, or if it is a dangling or cyclic symlink."""
    try:
        return resolve_file(manifest, path, follows_last=True)
    except OSError as error:
        if not is_path_error(error):
            raise
        return None


def iterate_children(manifest: Manifest, directory: File, start: bytes = b"") -> Iterator[Item]:
    """Yield the children by key. Those whose keys precede the name `start` may be omitted.

    The manifest is sorted by name, so it has the directory `a` before the file `a.txt`, which precedes `a/`.
    """
    ordinals = manifest.get_child_ordinals(directory.path)
    start_path = join_path(directory.path, start)
    index = bisect_left(
        ordinals, start_path, key=lambda ordinal: getattr(manifest.get_file(ordinal), "path", b"")
    )
    earlier_names = (start[:length] for length in range(1, len(start)) if start[length] < ord("/"))
    earlier_files = filter(
        None, (manifest.find_file(join_path(directory.path, name)) for name in earlier_names)
    )
    pending_items: list[Item] = []  # In descending order.
    for file in chain(earlier_files, manifest.iterate_files(ordinals[index:])):
        name = file.path.rpartition(b"/")[2]
        while pending_items and pending_items[-1][0] < name:
            yield pending_items.pop()
        if target := find_target(manifest, file.path) if file.entry.is_symlink else file:
            pending_items.append((name + b"/" * target.is_directory, target))
    yield from reversed(pending_items)


def find_marker(manifest: Manifest, key: bytes) -> File | None:
    """Return the empty directory that `key` names with a final slash. S3 has an empty object there."""
    directory = find_target(manifest, key) if key.endswith(b"/") else None
    return directory if directory and not next(iterate_children(manifest, directory), None) else None


def iterate_keys(manifest: Manifest, prefix: bytes, after: bytes, is_recursive: bool) -> Iterator[Item]:
    """Yield the keys that start with `prefix` and follow `after`. With `is_recursive`, only those of files.

    The directory of `prefix` is resolved as a read's path is, and the keys keep its spelling. A symlink to
    a directory that the walk is in is not followed.
    """
    start = max(prefix, after)

    def walk_directory(directory: File, directory_key: bytes, ancestors: set[int]) -> Iterator[Item]:
        first_name = (
            start[len(directory_key) :].partition(b"/")[0] if start.startswith(directory_key) else b""
        )
        for name, file in iterate_children(manifest, directory, first_name):
            key = directory_key + name
            if not key.startswith(prefix):
                if key > prefix:
                    return
            elif not (file.is_directory and is_recursive):
                if key > after:
                    yield key, file
            elif (key > after or after.startswith(key)) and file.ordinal not in ancestors:
                yield from walk_directory(file, key, ancestors | {file.ordinal})

    root_key = prefix[: prefix.rfind(b"/") + 1]
    if root := find_target(manifest, root_key):
        yield from walk_directory(root, root_key, {root.ordinal})


def list_page(
    manifest: Manifest, prefix: bytes, delimiter: bytes, after: bytes, max_count: int
) -> list[tuple[bytes, File | None]]:
    """Return up to `max_count` keys with their files, and common prefixes with None.

    Only a delimited listing of an empty directory has its marker, which most clients count as a file.
    """
    if delimiter and prefix > after and (directory := find_marker(manifest, prefix)):
        return [(prefix, directory)]
    page: list[tuple[bytes, File | None]] = []
    for key, file in iterate_keys(manifest, prefix, after, is_recursive=delimiter != b"/"):
        index = key.find(delimiter, len(prefix)) if delimiter else -1
        if index < 0:
            page.append((key, file))
        elif (common_prefix := key[: index + len(delimiter)]) > (page[-1][0] if page else after):
            page.append((common_prefix, None))
        if len(page) == max_count:
            break
    return page
