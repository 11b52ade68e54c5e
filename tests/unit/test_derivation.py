"""A derived manifest equals the one that is built from the whole tree, and costs only the change."""

import os
import random
import stat
import time
from types import SimpleNamespace
from unittest import mock

import pytest

from pinch.model import manifest
from pinch.model.digest import CHUNK_BYTES, DIGEST_BYTES, count_chunks
from pinch.model.manifest import MAX_INLINE_BYTES, Entry, build_manifest
from pinch.model.protocol import Version
from pinch.tools.datasets.tree import VersionTree
from pinch.tools.publisher.batches import iterate_pieces
from pinch.tools.publisher.derivation import Derivation, ManifestEditor
from pinch.tools.publisher.exclusions import iterate_ancestors
from pinch.tools.publisher.source import SourceFile
from pinch.tools.publisher.spool import SourceFileTable, open_spool

DIRECTORY = Entry(stat.S_IFDIR | 0o755, 0, 0)
NOW_NS = 10**18


def create_entries(generator, file_count):
    entries = {b"": DIRECTORY}
    for _ in range(file_count):
        directory = b"/".join(b"d%d" % generator.randrange(4) for _ in range(generator.randrange(4)))
        entries |= dict.fromkeys(iterate_ancestors(directory), DIRECTORY)
        size = generator.choice([0, 1, 100, 3000, 3000, CHUNK_BYTES + 1, 70 * CHUNK_BYTES, 129 * CHUNK_BYTES])
        content = generator.randbytes(size if size <= MAX_INLINE_BYTES else count_chunks(size) * DIGEST_BYTES)
        path = manifest.join_path(directory, b"f%d" % generator.randrange(file_count))
        entries[path] = Entry(stat.S_IFREG | 0o644, size, 0, content)
    return entries


def create_tree(entries):
    pages = {}
    root = build_manifest(entries.items(), pages.__setitem__)

    async def fetch_chunk(chunk, path):
        return pages[chunk]

    sizes = [entry.size for entry in entries.values() if entry.mode != DIRECTORY.mode]
    version = Version("study", "0" * 32, 1, root, sum(sizes), len(sizes), 0)
    return VersionTree(SimpleNamespace(fetch_chunk=fetch_chunk), version), pages


async def check_derivation(base_entries, source_entries, derivation):
    """Return the numbers of pages in the base, of those loaded, and of those written."""
    base, pages = create_tree(base_entries)
    with open_spool() as database:
        files = SourceFileTable(
            database,
            (SourceFile(path, entry.mode, entry.size, 0, 0, 0, 1) for path, entry in source_entries.items()),
        )
        editor = ManifestEditor(database, files, derivation)
        async for piece in iterate_pieces(files.iterate_in_manifest_order()):
            content, start = source_entries[piece.file.path].content, piece.chunk_index * DIGEST_BYTES
            editor.add_piece(piece, content if piece.is_inline else content[start : start + DIGEST_BYTES])
        with mock.patch.object(time, "time_ns", return_value=NOW_NS):
            actual = await editor.derive_manifest(base)
    entries = {
        path: entry
        for path, entry in base_entries.items()
        if derivation.removed_paths.isdisjoint(iterate_ancestors(path))
    }
    kept_paths = set(entries)
    entries |= dict.fromkeys(iterate_ancestors(derivation.directory), DIRECTORY)
    entries |= {editor.get_version_path(path): entry for path, entry in source_entries.items()}
    touched_paths = kept_paths & {os.path.dirname(path) for path in {*base_entries, *entries} - kept_paths}
    entries |= dict.fromkeys(touched_paths, Entry(DIRECTORY.mode, 0, NOW_NS))
    expected = create_tree(entries)[0].version
    assert actual == (expected.root, expected.size, expected.file_count)
    return len(pages), len(base.loaded_pages), editor.pages.row_count


@pytest.mark.parametrize("base_file_count", [0, 3, 30, 400])
async def test_derived_manifest_equals_a_full_build(monkeypatch, base_file_count):
    monkeypatch.setattr(manifest, "MIN_PAGE_BYTES", 150)  # For trees of many levels.
    monkeypatch.setattr(manifest, "MEAN_EXTRA_PAGE_BYTES", 100)
    for seed in range(60):
        generator = random.Random(seed)
        base_entries = create_entries(generator, base_file_count)
        fraction = generator.choice([0, 0.02, 0.3, 1])
        derivation = Derivation(
            directory=generator.choice([b"", b"d1", b"a/b", b"z/z/z/z/z"]),
            removed_paths=frozenset(path for path in base_entries if path and generator.random() < fraction),
        )
        await check_derivation(
            base_entries, create_entries(generator, generator.choice([0, 1, 40])), derivation
        )


async def test_small_change_loads_and_writes_few_pages():
    generator = random.Random(0)
    page_count, loaded_count, written_count = await check_derivation(
        create_entries(generator, 30_000), create_entries(generator, 10), Derivation(directory=b"d1/session")
    )
    assert page_count > 800
    assert max(loaded_count, written_count) < 20
