"""However a task's paths are widened, each stays covered."""

import os
import random
import zlib

import pytest

from pinch.model.manifest import Entry, build_manifest, decode_page
from pinch.model.protocol import Version
from pinch.tools.publisher.exclusions import iterate_ancestors
from pinch.tools.studies import dependencies
from pinch.worker.ipc import path_log
from pinch.worker.ipc.path_log import LISTING, LOOKUP, SUBTREE, LoggedManifest, create_dependency


def create_manifest(log_path, reports):
    pages = {}
    root = build_manifest([(b"", Entry(0o40755, 0, 0))], pages.__setitem__)
    version = Version("raw", "0" * 32, 1, root, 0, 0, 0)
    return LoggedManifest(
        version,
        lambda chunk: decode_page(pages[chunk]),
        None,
        os.fsencode(log_path),
        lambda: reports.append(1),
    )


@pytest.mark.parametrize(("path_count", "is_exact"), [(20, True), (300, False), (3000, False)])
@pytest.mark.parametrize("seed", range(5))
def test_record_covers_every_used_path(tmp_path, monkeypatch, seed, path_count, is_exact):
    monkeypatch.setattr(path_log, "MAX_DEPENDENCY_COUNT", 200)
    monkeypatch.setattr(dependencies, "MAX_DEPENDENCY_COUNT", 150)
    monkeypatch.setattr(dependencies, "MAX_ENCODED_BYTES", 300)
    monkeypatch.setattr(dependencies, "READ_BYTES", 100)
    (log_path := tmp_path / "log").touch()
    generator, reports, uses = random.Random(seed), [], []
    manifests = [create_manifest(log_path, reports) for _ in range(2)]
    for _ in range(path_count):
        path = b"/".join(b"%d" % generator.randrange(8) for _ in range(generator.randrange(6)))
        manifest, kind = generator.choice(manifests), generator.choice([LOOKUP, LISTING])
        (manifest.find_file if kind == LOOKUP else manifest.get_child_ordinals)(path)
        uses.append((kind, path))
    with log_path.open() as file:
        encoded = dependencies.encode_path_log(file.fileno())
    assert len(encoded) <= 300 and not reports
    recorded = set(zlib.decompress(encoded).split(b"\0"))
    assert (recorded == {create_dependency(kind, "raw", path) for kind, path in uses}) == is_exact
    for kind, path in uses:
        subtrees = (create_dependency(SUBTREE, "raw", item) for item in (b"", *iterate_ancestors(path)))
        assert recorded & {create_dependency(kind, "raw", path), *subtrees}


def test_failed_write_is_reported_once():
    manifest = create_manifest("/dev/full", reports := [])
    assert manifest.find_file(b"") and not manifest.find_file(b"absent")
    assert reports == [1]
