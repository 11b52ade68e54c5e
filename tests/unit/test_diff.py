"""Streaming and comparing manifests, against dictionaries of their entries."""

import random
import stat
from types import SimpleNamespace

import msgspec
import pytest

from pinch.common.errors import FormatError
from pinch.model import manifest
from pinch.model.digest import CHUNK_BYTES, create_chunk_reference
from pinch.model.manifest import Entry, build_manifest
from pinch.tools.datasets.diff import iterate_changes
from pinch.tools.datasets.tree import VersionTree

DIRECTORY = Entry(stat.S_IFDIR | 0o755, 0, 0)
DIRECTORIES = [b"", b"a", b"a b", b"a/a", b"a/a/\xff", b"a0", b"a\x01"]


def build_version_1_manifest(entries, write_page):
    keys, values = zip(
        *sorted((manifest.create_entry_key(path), entry) for path, entry in entries), strict=True
    )
    data = msgspec.msgpack.encode([1, keys, values, []])
    write_page(reference := create_chunk_reference(data), data)
    return manifest.PageReference(reference, len(keys))


def create_tree(entries, build=build_manifest):
    pages = {}

    async def fetch_chunk(reference, path):
        return pages[reference]

    root = build(entries.items(), pages.__setitem__)
    return VersionTree(SimpleNamespace(version=SimpleNamespace(root=root), fetch_chunk=fetch_chunk))


def create_file(generator, chunk_count):
    return Entry(stat.S_IFREG, chunk_count * CHUNK_BYTES, 0, generator.randbytes(32 * chunk_count))


async def list_changes(old, new, root=b""):
    return sorted([(change.path, change.kind) async for change in iterate_changes(old, new, root)])


@pytest.mark.parametrize("seed", range(30))
async def test_diff_and_subtrees_agree_with_dictionaries(seed, monkeypatch):
    monkeypatch.setattr(manifest, "MIN_PAGE_BYTES", 200)
    monkeypatch.setattr(manifest, "MEAN_EXTRA_PAGE_BYTES", 100)
    generator = random.Random(seed)

    def create_files(count):
        return {
            manifest.join_path(generator.choice(DIRECTORIES), b"%d" % generator.randrange(100)): create_file(
                generator, generator.choice([1, 1, 1, 2, 64, 65, 130])
            )
            for _ in range(count)
        }

    files = create_files(generator.choice([0, 5, 300]))
    old = dict.fromkeys(DIRECTORIES, DIRECTORY) | files
    removed = generator.sample(sorted(files), generator.choice([0, len(files) // 50, len(files)]))
    new = {path: old[path] for path in old.keys() - removed} | create_files(generator.choice([0, 3, 200]))
    for root in DIRECTORIES:
        paths = {path for path in old | new if not root or (path + b"/").startswith(root + b"/")}
        assert await list_changes(create_tree(old), create_tree(new), root) == sorted(
            (path, "added" if path not in old else "removed" if path not in new else "modified")
            for path in paths
            if old.get(path) != new.get(path)
        )
        contents = {}
        async for piece in create_tree(new).iterate_pieces(root, lambda path: False):
            contents[piece.path] = contents.get(piece.path, b"") + piece.content
        assert contents == {path: new[path].content for path in paths & new.keys()}


async def test_diff_loads_only_the_pages_on_the_path_to_a_change():
    generator = random.Random(0)
    old = {b"": DIRECTORY, b"large": create_file(generator, 100_000)}
    old |= {b"%06d" % index: create_file(generator, 1) for index in range(50_000)}
    large = old[b"large"]
    new = old | {
        b"025000": create_file(generator, 1),
        b"large": Entry(large.mode, large.size, 0, large.content[:-32] + bytes(32)),
    }
    old_tree, new_tree = create_tree(old), create_tree(new)
    assert await list_changes(old_tree, new_tree) == [(b"025000", "modified"), (b"large", "modified")]
    assert len(old_tree.loaded_pages | new_tree.loaded_pages) <= 12


@pytest.mark.parametrize("old_format_version", [1, 2])
async def test_inline_files_are_compared_by_their_data(old_format_version):
    def create_entries(contents):
        return {b"": DIRECTORY} | {
            name: Entry(stat.S_IFREG, len(data), mtime_ns, data)
            for name, (data, mtime_ns) in contents.items()
        }

    old = create_entries(dict.fromkeys([b"equal", b"emptied", b"same time", b"touched", b"x"], (b"old", 0)))
    new = create_entries(
        {b"equal": (b"old", 0), b"emptied": (b"", 0), b"same time": (b"new", 0), b"touched": (b"old", 1)}
    )
    old_tree = create_tree(old, build_version_1_manifest if old_format_version == 1 else build_manifest)
    changes = [(b"emptied", "modified"), (b"same time", "modified"), (b"touched", "metadata")]
    assert await list_changes(old_tree, create_tree(new)) == [*changes, (b"x", "removed")]
    assert await list_changes(create_tree(new), old_tree) == [*changes, (b"x", "added")]


async def test_path_below_a_symlink_is_refused():
    link = Entry(stat.S_IFLNK, 0, 0, b"..")
    tree = create_tree({b"": DIRECTORY, b"a": DIRECTORY, b"a/link": link, b"a/link/escape": link})
    with pytest.raises(FormatError, match="no parent directory"):
        async for _ in tree.iterate_pieces(b"", lambda path: False):
            pass
