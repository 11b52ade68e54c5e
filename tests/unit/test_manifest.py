import stat

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from pinch.common.errors import FormatError
from pinch.model.digest import CHUNK_BYTES, count_chunks, create_chunk_reference
from pinch.model.manifest import (
    MAX_PAGE_BYTES,
    Entry,
    Manifest,
    Page,
    PageReference,
    build_manifest,
    create_entry_key,
    create_listing_prefix,
    decode_page,
)
from pinch.policy.simulator.workload import create_manifest

DIRECTORY = Entry(stat.S_IFDIR | 0o755, 0, 0)
names = st.binary(min_size=1, max_size=200).filter(
    lambda name: not {0, 47} & set(name) and name not in (b".", b"..")
)
directories = st.lists(st.sampled_from([b"a", b"a b", b"a\x01", b"\xff"]), max_size=3)


def build_pages(entries):
    pages = {}
    return build_manifest(entries, pages.__setitem__), pages


@given(st.lists(st.tuples(directories, names, st.integers(0, 3000)), max_size=120))
@settings(derandomize=True, deadline=None, max_examples=50)
def test_lookups_listings_and_ordinals_agree_with_the_tree(items):
    sizes = {b"/".join([*directory, b"f" + name]): size for directory, name, size in items}
    manifest = create_manifest(sizes)
    files = list(manifest.iterate_files())
    assert {file.path: file.entry.size for file in files if not file.is_directory} == sizes
    for ordinal, file in enumerate(files):
        assert manifest.find_file(file.path) == manifest.get_file(ordinal) == file
        assert manifest.find_file(file.path + b"\x02absent") is None
        children = [child.path for child in manifest.iterate_files(manifest.get_child_ordinals(file.path))]
        assert children == sorted(
            other.path for other in files[1:] if other.path.rpartition(b"/")[0] == file.path
        )
    assert manifest.get_file(len(files)) is None


def test_chunk_of_a_large_file_loads_few_pages():
    size = 50_000 * CHUNK_BYTES + 5
    digests = [index.to_bytes(32) for index in range(count_chunks(size))]
    root, pages = build_pages([(b"", DIRECTORY), (b"large", Entry(stat.S_IFREG, size, 0, b"".join(digests)))])
    loaded = set()
    manifest = Manifest(root, lambda chunk: loaded.add(chunk) or decode_page(pages[chunk]))
    file = manifest.find_file(b"large")
    assert msgspec.structs.astuple(manifest.get_chunk(file, 50_000)) == (digests[-1], 5)
    assert len(loaded) <= 5 < len(pages)
    assert [chunk.digest for chunk in manifest.iterate_chunks(file)][::997] == digests[::997]
    assert set(manifest.iterate_pages()) == set(pages)


@pytest.mark.parametrize("content", [b"", b"data"])
def test_insertion_changes_few_pages(content):
    entry = Entry(stat.S_IFREG, len(content), 0, content)
    entries = [(b"", DIRECTORY)] + [(b"%06d" % index, entry) for index in range(50_000)]
    _, before = build_pages(entries)
    _, after = build_pages([*entries, (b"000100x", entries[1][1])])
    assert len(before) > 30
    assert len(after.keys() - before.keys()) <= 4
    assert max(map(len, after.values())) <= MAX_PAGE_BYTES


@pytest.mark.parametrize("name", [b"..", b".", b"a/b", b"a\0b", b""])
def test_path_that_could_escape_is_refused(name):
    data = msgspec.msgpack.encode(Page(1, [create_listing_prefix(b"") + name], [DIRECTORY], []))
    manifest = Manifest(PageReference(create_chunk_reference(data), 1), lambda chunk: decode_page(data))
    with pytest.raises(FormatError, match="invalid path"):
        list(manifest.iterate_files())


def test_later_format_version_is_refused():
    with pytest.raises(FormatError, match="format version 3"):
        decode_page(msgspec.msgpack.encode(Page(3, [b"e"], [DIRECTORY], [])))


@pytest.mark.parametrize("target", [b"", b"/etc", b"../..", b"link/../..", b"a/..", b"a\0"])
def test_symlink_that_could_escape_is_refused(target):
    page = Page(2, [create_entry_key(b"a/link")], [Entry(stat.S_IFLNK, 0, 0, target)], [])
    manifest = Manifest(PageReference(create_chunk_reference(b"page"), 1), lambda chunk: page)
    with pytest.raises(FormatError, match="invalid symlink target"):
        manifest.resolve_file(b"a/link")
