import random

import pytest
from hypothesis import given
from hypothesis import strategies as st

from pinch.policy.predictors.table import match_paths
from pinch.policy.scheduler.budget import divide_budget
from pinch.policy.simulator.link import PROFILES
from pinch.policy.simulator.simulation import Simulation
from pinch.policy.simulator.workload import Read, create_manifest

FILE_BYTES = 80_000
GENERATOR = random.Random(1)
RECORDS = [
    (b"%012x" % GENERATOR.getrandbits(48), GENERATOR.choice([b"face", b"house"]), GENERATOR.randrange(3))
    for _ in range(1500)
]
ROW_FORMATS = {
    "paths": lambda name, label, fold: b"images/%b/%b.png,%d\n" % (label, name, fold),
    "quoted relative paths": lambda name, label, fold: b'"%d", "%b/%b.png"\r\n' % (fold, label, name),
    "identifiers and classes": lambda name, label, fold: b"%b\t%d\t%b\n" % (name, fold, label),
    "decimal commas": lambda name, label, fold: b"%b;%b;%b\n" % ([b"1", b"1,5", b"2,5"][fold], label, name),
    "JSON lines": lambda name, label, fold: b'{"file": "%b/%b.png", "fold": %d}\n' % (label, name, fold),
}


@pytest.mark.parametrize("row_format", ROW_FORMATS)
@pytest.mark.parametrize("folds", [(0, 1, 2), (1,), (0, 2)], ids=str)
def test_files_that_a_table_names_are_prefetched(row_format, folds):
    text = b"Title, with a comma\nheader\nunits\n" + b"".join(
        ROW_FORMATS[row_format](*record) for record in RECORDS
    )
    paths = {b"images/%b/%b.png" % (label, name): fold for name, label, fold in RECORDS}
    manifest = create_manifest({b"labels.csv": len(text)} | dict.fromkeys(paths, FILE_BYTES))
    reads = [Read(path, 0, FILE_BYTES, 0.003) for path, fold in paths.items() if fold in folds][:300]
    simulation = Simulation(manifest, divide_budget(128 << 20, 64 << 20), PROFILES["wan"])
    simulation.ensemble.table.read_cached = lambda file, length: text[:length]
    result = simulation.run([Read(b"labels.csv", 0, len(text), 0), *reads])
    assert result.miss_count < len(reads) / 8
    assert result.unused_blocks < 2 * len(reads)


@given(st.text('ab./,\n\r "', max_size=60), st.lists(st.text("ab./", max_size=6), min_size=3, max_size=3))
def test_match_in_arbitrary_text_names_every_stem(text, paths):
    match = match_paths(text.encode(), [path.encode() for path in paths])
    assert match is None or paths[0].rpartition("/")[2].partition(".")[0] in text
