"""In random trees of symlinks, every path leads to the same content in the version as in the source."""

import itertools
import os
import random

import pytest

from pinch.model.manifest import Entry, Manifest, build_manifest, decode_page
from pinch.tools.publisher.source_filter import SourceFilter

NAMES = ["a", "b", "l", "m"]
DIRECTORIES = ["source", "source/a", "source/a/a", "outside", "outside/a"]


def create_source(root, generator):
    """Each file `b` holds its own path. No link dangles."""
    for directory in DIRECTORIES:
        (root / directory).mkdir(parents=True)
        (root / directory / "b").write_text(directory)
    for directory, name in generator.sample(list(itertools.product(DIRECTORIES, "lm")), 5):
        for _ in range(200):
            names = generator.choices(
                [*NAMES, "..", "..", ".", "source", "outside"], k=generator.randint(1, 4)
            )
            target = "/".join([str(root)] * (generator.random() < 0.3) + names)
            real_path = os.path.realpath(path := os.path.join(root, directory, target))
            is_cyclic_copy = (directory, real_path) == ("outside/a", f"{root}/outside")
            if os.path.exists(path) and real_path.startswith(f"{root}/") and not is_cyclic_copy:
                (root / directory / name).symlink_to(target)
                break
    return root / "source"


def scan_manifest(source):
    entries, pages = [], {}
    for file in SourceFilter(bytes(source), [], False).scan_source():
        content = (source / os.fsdecode(file.path)).read_bytes() if file.size else file.link_target
        entries.append((file.path, Entry(file.mode, file.size, 0, content)))
    return Manifest(build_manifest(entries, pages.__setitem__), lambda chunk: decode_page(pages[chunk]))


@pytest.mark.parametrize("seed", range(60))
def test_paths_resolve_as_in_the_source(tmp_path, seed):
    source = create_source(tmp_path / "root", random.Random(seed))
    manifest = scan_manifest(source)
    for depth in range(1, 5):
        for path in map("/".join, itertools.product(NAMES, repeat=depth)):
            file = manifest.resolve_file(path.encode())
            assert (file is not None) == (source / path).exists(), path
            if file and not file.is_directory:
                assert manifest.read_inline_file(file) == (source / path).read_bytes(), path
    paths = [file.path for file in manifest.iterate_files() if file.entry.size]
    real_paths = [os.path.realpath(source / os.fsdecode(path)) for path in paths]
    assert sum(path.startswith(str(source)) for path in real_paths) == 3, "a file of the tree was copied"
