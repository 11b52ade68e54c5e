"""The gateway's S3 listings, against a sorted list of the keys."""

import stat

from hypothesis import given
from hypothesis import strategies as st

from pinch.model.manifest import Entry, Manifest, build_manifest, decode_page
from pinch.worker.gateway.listing import find_target, list_page

# "-" and "." precede "/", and the others follow it.
NAMES = st.text("a-.0", min_size=1, max_size=3).filter(lambda name: name not in (".", ".."))
PATHS = st.lists(NAMES, min_size=1, max_size=3).map(lambda names: "/".join(names).encode())
KEY_PARTS = st.text("a-.0/", max_size=4).map(str.encode)


def create_manifest(file_paths, links=()):
    entries = {path: Entry(stat.S_IFREG | 0o644, 0, 0) for path in file_paths}
    entries |= {path: Entry(stat.S_IFLNK | 0o777, 0, 0, target) for path, target in links}
    for path in list(entries):
        while path:
            path = path.rpartition(b"/")[0]
            entries[path] = Entry(stat.S_IFDIR | 0o755, 0, 0)
    pages = {}
    root = build_manifest(entries.items(), pages.__setitem__)
    keys = sorted(path for path, entry in entries.items() if stat.S_ISREG(entry.mode))
    return Manifest(root, lambda chunk: decode_page(pages[chunk])), keys


def list_keys(manifest, prefix=b"", delimiter=b"", after=b"", page_size=1000):
    keys = []
    while page := list_page(manifest, prefix, delimiter, keys[-1] if keys else after, page_size):
        assert len(page) <= page_size
        keys += (key for key, _ in page)
    return keys


def spell_keys(manifest, keys, prefix):
    """Return the keys below the directory of `prefix`, as a read resolves it, in the spelling of `prefix`."""
    spelling = prefix[: prefix.rfind(b"/") + 1]
    if not (directory := find_target(manifest, spelling)):
        return []
    start = directory.path + b"/" * bool(directory.path)
    return [spelling + key.removeprefix(start) for key in keys if key.startswith(start)]


@given(st.sets(PATHS, min_size=1, max_size=30), st.data(), st.integers(1, 4))
def test_pages_have_each_key_and_common_prefix_once_and_in_order(paths, data, page_size):
    manifest, keys = create_manifest(paths)
    key_prefixes = st.sampled_from(keys).flatmap(lambda key: st.integers(0, 8).map(lambda size: key[:size]))
    for delimiter in (b"", b"/", b".", b"/a"):
        prefix, after = (data.draw(st.just(b"") | key_prefixes | KEY_PARTS) for _ in range(2))
        expected_keys = set()
        for key in (key for key in spell_keys(manifest, keys, prefix) if key.startswith(prefix)):
            index = key.find(delimiter, len(prefix)) if delimiter else -1
            expected_keys.add(key if index < 0 else key[: index + len(delimiter)])
        expected = sorted(key for key in expected_keys if key > after)
        assert list_keys(manifest, prefix, delimiter, after, page_size) == expected


def test_symlinks_are_followed_unless_they_are_cyclic_or_dangling():
    links = {
        b"alias": b"data",
        b"copy": b"data/file",
        b"data/up": b"..",
        b"loop": b"loop",
        b"void": b"absent",
    }
    manifest, _ = create_manifest([b"data/file"], links.items())
    assert list_keys(manifest, page_size=1) == [b"alias/file", b"copy", b"data/file"]
    assert list_keys(manifest, delimiter=b"/") == [b"alias/", b"copy", b"data/"]
