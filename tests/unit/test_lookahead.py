"""Lookahead finds the sequence of a loop in a real process, and forecasts its reads."""

import hashlib
import os
import shutil
import sys
import textwrap

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from pinch.policy.inference.engine import Engine
from pinch.policy.inference.source import Read
from pinch.policy.inference.targets import ContiguousArray
from pinch.worker.ipc.memory_access import pin_process
from pinch.worker.lookahead.containers import iterate_containers
from pinch.worker.lookahead.files import find_name_rule, list_cores
from pinch.worker.lookahead.memory import ProcessMemory, get_cached_page
from pinch.worker.lookahead.objects import iterate_fields, load_texts
from pinch.worker.lookahead.raw_arrays import POOL_BYTES, is_object_arena
from pinch.worker.lookahead.search import Search
from pinch.worker.lookahead.steps import find_period
from tests.support.index_simulation import DirectorySource
from tests.support.lookahead import run_loop

IMAGES = sorted(
    f"images/class-{index % 4}/{hashlib.md5(bytes(index)).hexdigest()[:10]}.png" for index in range(3000)
)
FILE_SIZES = dict.fromkeys([*IMAGES, *(f"cells/cell_{index}.npy" for index in range(3000))], 30_000)
FILE_SIZES |= {f"trials/t{index:04}/{name}.dat": 30_000 for index in range(1500) for name in ("a", "b")}
FILE_SIZES |= {f"sessions/day-{index}.bin": (2000 + 100 * index) * 100_000 + 128 for index in range(6)}
FILE_SIZES |= {f"takes/take-{index:03}.bin": 60_000_000 for index in range(400)}
FILE_SIZES["volume.raw"] = 1 << 30
FILE_SIZES |= {f"channels/{index}.dat": 80_000_000 for index in range(12)}
FILE_SIZES |= {
    f"clips/{clip:02}/frame-{index**2:05}.png": 30_000 for clip in range(25) for index in range(150 + clip)
}
LIST_IMAGES = (
    "import hashlib; from pathlib import Path; paths = sorted("
    "f'/data/images/class-{i % 4}/{hashlib.md5(bytes(i)).hexdigest()[:10]}.png' for i in range(3000))\n"
    "ranked = sorted(paths, key=lambda path: path[::-1])[:300]\n"
)
DRAW_RECORDS = """
import types
paths = [f"sessions/day-{day}.bin" for day in range(6)]
rows = [(random.randrange(6), random.randrange(2000)) for _ in range(300)]
def read_frame(path, frame): read(128 + 100_000 * frame, 100_000, path)
"""
DRAW_TASKS = "rows, read_task = draw_rows().tolist(), lambda row: read(770 * row)\n"
# The threads overtake each other in a seeded order, and not in that of the machine's scheduler.
THREAD_POOL = """
from concurrent.futures import ThreadPoolExecutor
order = (
    start + step
    for start in range(0, 300, 4)
    for step in (range(4) if start % shuffle_interval else random.sample(range(4), 4))
)
gates, indexes = [threading.Event() for _ in rows], {row: index for index, row in enumerate(rows)}
assert len(indexes) == len(rows)
def read_row(row):
    gates[indexes[row]].wait()
    try:
        read_task(row)
    finally:
        gates[next(order, 0)].set()
with ThreadPoolExecutor(4) as pool:
    results = pool.map(read_row, rows)
    gates[next(order)].set()
    list(results)
"""

LOOPS = {
    "array": "for row in draw_rows(): read(128 + 770 * row)",
    "sorted": "for row in np.sort(draw_rows()): read(770 * row)",
    "reversed view": "for row in draw_rows()[::-1]: read(770 * row)",
    "seconds": "for time in draw_rows() / 30_000 + 9: read(770 * int((time - 9) * 30_000))",
    "page faults": "for row in draw_rows(): read(770 * row // 4096 * 4096, 65536)",
    "frames": "for time in draw_rows() / 500: read(500_000 * int(time), 500_000)",
    "matrix column": """
        for event in np.column_stack([draw_rows(), draw_rows(), draw_rows()]):
            read(770 * event[1])
    """,
    "packed records": """
        spikes = np.zeros(300, [("channel", "u1"), ("sample", "i8")])
        spikes["sample"] = draw_rows()
        for spike in spikes: read(770 * spike["sample"])
    """,
    "list": "for row in draw_rows().tolist(): read(770 * row)",
    "list of large integers": """
        for offset in (draw_rows() * 1000 + (1 << 33)).tolist():
            read(offset - (1 << 33))
    """,
    "list of scalars": "for row in list(draw_rows()): read(770 * row)",
    "tuples": """
        for _, time in sorted((random.random(), row / 7) for row in draw_rows().tolist()):
            read(time * 7 * 770)
    """,
    "dicts": """
        for trial in [{'kind': 'a', 'row': row} for row in draw_rows().tolist()]:
            read(770 * trial['row'])
    """,
    "instances": """
        class Trial:
            def __init__(self, row): self.kind, self.row = "a", row
        for trial in list(map(Trial, draw_rows().tolist())): read(770 * trial.row)
    """,
    "numerals": "for row in [['a', str(row)] for row in draw_rows()]: read(770 * int(row[1]))",
    "keys of a dict": "for row in dict.fromkeys(draw_rows().tolist()): read(770 * row)",
    "raw array": "import array\nfor row in array.array('i', draw_rows().tolist()): read(770 * row)",
    "column of a raw matrix": """
        import array
        for row in memoryview(array.array("q", draw_rows(400 * 7).tolist()))[3::7]: read(770 * row)
    """,
    "indirect": """
        rows = draw_rows(300)
        for index in generator.permutation(300): read(770 * rows[index])
    """,
    "repeated values": "for row in generator.choice(draw_rows(400), 300): read(770 * row)",
    "channels": """
        for sample in draw_rows(100):
            for channel in range(4): read(channel * 200_000_000 + 100 * sample)
    """,
    "one file for each channel": """
        for sample in draw_rows(60):
            for channel in range(12): read(80 * sample, path=f"channels/{channel}.dat")
    """,
    "ranks in one directory after another": """
        for clip in generator.permutation(25).tolist():
            for index in [5 * segment + random.randrange(5) for segment in range(30)]:
                read_file(f"clips/{clip:02}/frame-{index**2:05}.png")
    """,
    "compressed blocks": """
        starts = tuple(np.cumsum(generator.integers(28_000, 32_000, 20_000)).astype(complex))
        for index in generator.integers(0, 19_999, 300): read(starts[index].real)
    """,
    "ragged rows": """
        offsets = np.cumsum(generator.lognormal(11, 1, 5000).astype(int))
        for index in generator.permutation(4999)[:300].copy():
            read(offsets[index], int(offsets[index + 1] - offsets[index]))
    """,
    "ascending ragged rows in whole chunks": """
        offsets = np.cumsum(generator.integers(8000, 26_000, 20_000))
        for index in np.cumsum(generator.geometric(1 / 24, 700)):
            first, last = offsets[index] // 54_000, offsets[index + 1] // 54_000
            read(54_000 * first, int(54_000 * (last + 1 - first)))
    """,
    "values and columns of a sparse matrix": """
        offsets = np.cumsum(generator.integers(8000, 26_000, 20_000))
        for index in np.cumsum(generator.geometric(1 / 24, 400)):
            first, last = offsets[index] // 54_000, offsets[index + 1] // 54_000
            for path, item_bytes in ("signal.bin", 1), ("volume.raw", 2):
                read(54_000 * item_bytes * first, int(54_000 * item_bytes * (last + 1 - first)), path)
    """,
    "starts and stops": """
        starts = 770 * draw_rows()
        for start, stop in zip(starts, starts + generator.lognormal(11, 1, 300).astype(int)):
            read(start, int(stop - start))
    """,
    "selection in another order": """
        cells = np.sort(generator.choice(3000, 300, replace=False))
        is_read = np.zeros(300, bool)
        while not is_read.all():
            is_read[index := int(np.argmax(generator.random(300) * ~is_read))] = True
            read_file(f"cells/cell_{cells[index]}.npy")
    """,
    "boxes": """
        for z, y, x in generator.integers(0, (4000, 2000, 1000), (300, 3)):
            read_box(slice(z, z + 8), slice(y, y + 8), slice(x, x + 8))
    """,
    "boxes from columns": """
        for z, y in zip(generator.integers(0, 4000, 300), generator.integers(0, 2000, 300)):
            read_box(slice(z, z + 1), slice(y, y + 1), slice(0, 64))
    """,
    "files by rank": LIST_IMAGES
    + "for index in generator.permutation(3000)[:300].copy(): read_file(paths[index])",
    "files by number": """
        for number in generator.permutation(3000)[:300]:
            read_file(f'cells/cell_{number}.npy')
    """,
    "files by name": LIST_IMAGES + "for path in [*random.sample(paths, 300)]: read_file(path)",
    "array of names": LIST_IMAGES + "for path in np.array(globals().pop('ranked')): read_file(path)",
    "paths": LIST_IMAGES + "for path in list(map(Path, globals().pop('ranked'))): read_file(path)",
    "directories": """
        for name in [f"t{index:04}" for index in random.sample(range(1500), 150)]:
            for part in "ab": read_file(f"trials/{name}/{part}.dat")
    """,
    "samples of several files": """
        starts = np.cumsum([0, *range(2000, 2600, 100)])
        for index in generator.permutation(starts[-1])[:300]:
            day = starts.searchsorted(index, "right") - 1
            read(128 + 100_000 * (index - starts[day]), 100_000, f"sessions/day-{day}.bin")
    """,
    "pairs of a path and a frame": DRAW_RECORDS
    + "for path, frame in [(paths[day], frame) for day, frame in rows]: read_frame(path, frame)",
    "matrix of files and frames": DRAW_RECORDS
    + "rows = np.array(rows)\nfor day, frame in rows: read_frame(paths[day], frame)",
    "records with a handle": DRAW_RECORDS
    + "files = [types.SimpleNamespace(path=path) for path in paths]\n"
    + "for record in [{'file': files[day], 'label': frame % 2, 'frame': frame} for day, frame in rows]:\n"
    + "    read_frame(record['file'].path, record['frame'])",
    "epochs of records": DRAW_RECORDS
    + "for start in range(0, 300, 100):\n"
    + "    for path, frame in [(paths[day], frame) for day, frame in rows[start : start + 100]]:\n"
    + "        read_frame(path, frame)",
    "thread pool": DRAW_TASKS + "shuffle_interval = 8\n" + THREAD_POOL,
    "thread pool over paths": LIST_IMAGES
    + "rows, read_task, shuffle_interval = [*random.sample(paths, 300)], read_file, 4\n"
    + THREAD_POOL,
    "pairs of paths": LIST_IMAGES
    + "for pair in itertools.islice(itertools.combinations(random.sample(paths, 151), 2), 150):\n"
    + "    read_file(pair[0]), read_file(pair[1])",
    "paths that a filter keeps": LIST_IMAGES
    + "del ranked; random.shuffle(paths)\nfor path in paths[:900:3]: read_file(path)",
    "values that a condition keeps": """
        for row in draw_rows(500).tolist():
            if random.random() < 0.7: read(770 * row)
    """,
    "indexes that a mask keeps": """
        mask = generator.random(3300) < 0.1
        for index in range(3300):
            if mask[index]: read(300_000 * index)
    """,
    "values that a mask drops": """
        rows, is_bad = draw_rows(2000), generator.random(2000) < 0.83
        for index in range(2000):
            if not is_bad[index]: read(770 * rows[index])
    """,
    "subset": """
        rows, subset = np.sort(draw_rows(900)), generator.permutation(900)[:300].tolist()
        for index in generator.permutation(300).tolist(): read(770 * rows[subset[index]])
    """,
    "pairs of rows": """
        for pair in list(map(tuple, draw_rows(600).reshape(-1, 2).tolist())):
            for row in pair: read(770 * row)
    """,
    "triplets from three arrays": """
        for rows in zip(draw_rows(200), draw_rows(200), draw_rows(200)):
            for row in rows: read(770 * row)
    """,
    "set": "for row in set(draw_rows(320).tolist()): read(770 * row)",
    "stack": "rows = draw_rows().tolist()\nwhile rows: read(770 * rows.pop())",
    "queue": "rows = draw_rows().tolist()\nwhile rows: read(770 * rows.pop(0))",
    "packed names": LIST_IMAGES
    + "import re; packed = bytes(8) + ''.join(globals().pop('ranked')).encode()\n"
    + "for match in re.finditer(rb'/data.*?png', packed): read_file(match[0].decode())",
    "records with packed names": DRAW_RECORDS
    + "packed = bytes(8) + ''.join(paths[day] for day, _ in rows).encode()\n"
    + "frames = np.array([frame for _, frame in globals().pop('rows')])\n"
    + "for index, frame in enumerate(frames): read_frame(packed[8 + 18 * index :][:18].decode(), frame)",
    "records of many files": """
        records = [(f"/data/takes/take-{random.randrange(400):03}.bin", row) for row in draw_rows().tolist()]
        for path, row in records: read(50 * row, 30_000, path.removeprefix("/data/"))
    """,
    "batches of a parent": """
        def read_batch(rows):
            for row in rows: read(770 * row)
        with multiprocessing.get_context("fork").Pool(3) as pool:
            rows = draw_rows(480).tolist()
            list(pool.imap(read_batch, (rows[start : start + 16] for start in range(0, 480, 16))))
    """,
}


@pytest.mark.parametrize("name", LOOPS)
def test_loop_is_forecast(name):
    outcome = run_loop(LOOPS[name], FILE_SIZES)
    is_approximate = name == "compressed blocks"
    assert outcome.read_count >= 300
    assert outcome.miss_count <= outcome.read_count * (0.2 if is_approximate else 0.1)
    assert is_approximate or outcome.unused_share < 0.4


@pytest.mark.parametrize(
    "name",
    [
        *("array", "sorted", "matrix column", "tuples", "keys of a dict", "indirect", "ragged rows", "boxes"),
        *("files by name", "pairs of a path and a frame"),
        *("ascending ragged rows in whole chunks", "values and columns of a sparse matrix"),
        *("batches of a parent", "stack"),
    ],
)
def test_loop_is_forecast_by_scans_if_the_stacks_are_unknown(monkeypatch, name):
    monkeypatch.setattr(ProcessMemory, "list_interpreter_regions", lambda memory: [])
    outcome = run_loop(LOOPS[name], FILE_SIZES)
    assert outcome.miss_count <= outcome.read_count * 0.1
    assert outcome.unused_share < 0.4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="No order of the reads is that of the list")
def test_pool_whose_threads_always_overtake_each_other_is_forecast():
    outcome = run_loop(DRAW_TASKS + "shuffle_interval = 4\n" + THREAD_POOL, FILE_SIZES)
    assert outcome.miss_count <= outcome.read_count * 0.1


@pytest.fixture
def own_memory():
    get_cached_page.cache_clear()
    with pin_process(os.getpid()) as directory:
        return ProcessMemory(os.getpid(), directory, lambda: os.open("/proc/self/mem", os.O_RDONLY))


def test_list_at_the_end_of_a_segment_is_found(own_memory):
    rows = list(range(1000, 1100))
    sequences = iterate_containers(own_memory, range(id(rows) - 1024, id(rows) + 16))
    assert id(rows) in [sequence.owner_address for sequence in sequences]


@pytest.mark.parametrize("neighbor", ["text", ["a", "list", "of", "other", "items", 1], 1 << 40])
def test_names_are_decoded_beside_objects_of_other_types(own_memory, neighbor):
    """A batch concatenates the sequences of one segment, so the memory layout decides their neighbors."""
    objects = [neighbor, ["/", "data", "a.png"], "b.png"]
    assert load_texts(own_memory, np.array(list(map(id, objects))))[1:] == ["//data/a.png", "b.png"]


def test_fields_of_a_neighbor_in_memory_are_not_an_objects_own(own_memory):
    class Record:
        __slots__ = ("first", "second", "third", "fourth")  # noqa: RUF023

    records = [Record() for _ in range(3000)]
    addresses = set(map(id, records))
    for index, record in enumerate(records):
        record.first = record.second = record.third = record.fourth = 1000 + index
    samples = [address for address in sorted(addresses) if address - sys.getsizeof(record) in addresses][:3]
    assert [field for field, _ in iterate_fields(own_memory, samples)] == [(16,), (24,), (32,), (40,)]


def test_pools_of_small_objects_are_told_from_arrays(own_memory):
    numbers, array = list(map(float, range(10_000))), np.arange(POOL_BYTES)
    pool_address = id(numbers[-1]) - id(numbers[-1]) % POOL_BYTES
    assert is_object_arena(own_memory.read_bytes(pool_address, POOL_BYTES), pool_address)
    assert not is_object_arena(array.view(np.uint8), 0)


ARCHIVE_LOOPS = {
    "zip": """
        archive = zipfile.ZipFile(ReportingFile(path))
        names = [name for name in archive.namelist() if name.endswith(".png")]
        for name in random.sample(names, 100): archive.read(name)
    """,
    "tar": """
        archive = tarfile.TarFile(fileobj=ReportingFile(path))
        members = {os.path.basename(member.name)[:-4]: member for member in archive if member.isfile()}
        is_reported = True
        for stem in random.sample(list(members), 100): archive.extractfile(members[stem]).read()
    """,
}


@pytest.mark.parametrize("kind", ARCHIVE_LOOPS)
def test_members_of_an_archive_are_forecast_by_name(tmp_path, kind):
    generator, path = np.random.default_rng(0), tmp_path / f"calls.{kind}"
    for index in range(200):
        member = tmp_path / "calls" / f"bird-{index % 7}" / IMAGES[index].rpartition("/")[2]
        member.parent.mkdir(parents=True, exist_ok=True)
        member.write_bytes(generator.bytes(generator.integers(70_000, 200_000)))
    shutil.make_archive(tmp_path / "calls", kind, tmp_path / "calls")
    source = f"""
        import io, tarfile, zipfile
        path, is_reported = {str(path)!r}, {kind == "zip"}
        class ReportingFile(io.FileIO):
            def read(self, length=-1):
                if is_reported and length > 0: read(self.tell(), length, {path.name!r})
                return super().read(length)
    """
    outcome = run_loop(source + ARCHIVE_LOOPS[kind], {path.name: path.stat().st_size})
    assert outcome.read_count >= 100
    assert outcome.miss_count <= 15
    assert outcome.unused_share < 0.1


def test_values_that_are_read_from_a_file_one_by_one_are_forecast(tmp_path):
    rows = np.random.default_rng(0).integers(0, 1_000_000, 300)
    (tmp_path / "trials.csv").write_text("trial,row\n" + "".join(f"a,{row}\n" for row in rows))
    size, engine = (tmp_path / "trials.csv").stat().st_size, Engine(DirectorySource(tmp_path), ())
    engine.add_reads([Read("trials.csv", size, 0, size, 0, False)])
    loop = f"""
        import csv
        for trial in csv.DictReader(open("{tmp_path}/trials.csv")): read(770 * int(trial["row"]))
    """
    assert run_loop(loop, list_file_columns=engine.list_columns).miss_count <= 8


def test_rows_of_a_file_that_a_condition_keeps_are_forecast(tmp_path):
    generator = np.random.default_rng(0)
    rows = zip(generator.choice(list("abcdef"), 300), generator.integers(0, 1_000_000, 300), strict=True)
    (tmp_path / "trials.csv").write_text("kind,row\n" + "".join(f"{kind},{row}\n" for kind, row in rows))
    size, engine = (tmp_path / "trials.csv").stat().st_size, Engine(DirectorySource(tmp_path), ())
    engine.add_reads([Read("trials.csv", size, 0, size, 0, False)])
    loop = f"""
        import csv
        for kind in "db":
            for trial in csv.DictReader(open("{tmp_path}/trials.csv")):
                if trial["kind"] == kind: read(770 * int(trial["row"]))
    """
    outcome = run_loop(loop, list_file_columns=engine.list_columns)
    assert outcome.miss_count <= 8
    assert outcome.unused_share < 0.1


def test_indexes_of_rows_are_found_after_two_steps():
    array = ContiguousArray("signal.bin", "frames", 0, (1000, 500, 1000), 2)

    def locate_rows(reads):
        return [(read, array.locate(read.offset, read.length)[0]) for read in reads]

    loop = "for row in [24, 56, 64, 96, 104, 144, 152, 168, 200, 224].copy(): read(row * 10**6, 4 * 10**6)"
    outcome = run_loop(loop, locate_reads=locate_rows)
    assert outcome.miss_count == 2
    assert outcome.unused_share < 0.1


def test_records_whose_first_two_have_one_file_are_not_followed_in_that_file_alone():
    paths = [f"sessions/day-{day}.bin" for day in range(2)]
    arrays = {path: ContiguousArray(path, "frames", 0, (2000, 100, 500), 2) for path in paths}

    def locate_rows(reads):
        return [(read, arrays[read.path].locate(read.offset, read.length)[0]) for read in reads]

    loop = f"""
        days = [0, 0, 1, *random.choices([0, 1], k=297)]
        for path, row in [({paths}[day], random.randrange(2000)) for day in days]:
            read(100_000 * row, 100_000, path)
    """
    outcome = run_loop(loop, FILE_SIZES, locate_rows)
    assert outcome.miss_count <= 30
    assert outcome.unused_share < 0.2


def test_ascending_values_that_join_into_steps_are_forecast():
    """As through a mapping, a fault reads a window, and a later value within it causes no read."""
    outcome = run_loop("""
        stop = 0
        for row in np.sort(generator.integers(0, 250_000, 600)):
            start = max(770 * row // 4096 * 4096, stop)
            if start < 770 * row + 60_000:
                read(start, 100_000)
                stop = start + 100_000
    """)
    assert outcome.miss_count <= outcome.read_count * 0.1


def test_forecast_steps_are_followed_without_being_located():
    located_reads = []

    def record_reads(reads):
        located_reads.extend(reads)
        return []

    loop = "for row in draw_rows(1500): read(770 * row, 4096), read(770 * row + 4096)"
    outcome = run_loop(loop, None, record_reads)
    assert outcome.miss_count <= 16
    assert len(located_reads) <= outcome.read_count * 0.1


def test_batches_lead_to_the_sequence_of_which_they_are_slices():
    """The second epoch's order is a list, so the restart finds only the batches, which are arrays."""
    outcome = run_loop("""
        for row in draw_rows(30): read(770 * row)
        rows = draw_rows(640).tolist()
        for start in range(0, 640, 16):
            for row in np.array(rows[start : start + 16]): read(770 * row)
    """)
    assert outcome.miss_count <= 16


@pytest.mark.parametrize(
    "epoch",
    [
        "for path in random.choices(paths, k=40): read_file(path)",
        "for index in generator.integers(len(paths), size=40): read_file(paths[index])",
    ],
)
def test_restarted_loop_over_names_costs_one_miss(epoch):
    outcome = run_loop(f"{LIST_IMAGES}random.shuffle(paths)\nfor _ in range(12):\n    {epoch}", FILE_SIZES)
    assert outcome.miss_count <= 8 + 12
    assert outcome.unused_share < 0.1


def test_restarted_loop_costs_one_miss():
    outcome = run_loop("""
        rows = np.sort(draw_rows(50_000))
        for _ in range(12):
            for row in np.sort(generator.choice(rows, 40)): read(770 * row)
    """)
    assert outcome.miss_count <= 8 + 12
    assert outcome.unused_share < 0.1


@pytest.mark.parametrize(
    "loop",
    [
        "for rows in units: read_unit(rows)",
        "for rows in [rows.tolist() for rows in globals().pop('units')]: read_unit(rows)",
        "for unit in [{'id': 1, 'rows': rows} for rows in globals().pop('units')]: read_unit(unit['rows'])",
        "with ProcessPoolExecutor(1) as pool: list(pool.map(read_unit, globals().pop('units')))",
    ],
)
def test_inner_sequences_that_exist_in_advance_cost_no_miss(loop):
    outcome = run_loop(
        "from concurrent.futures import ProcessPoolExecutor\n"
        "units = [draw_rows(10 if index % 4 < 3 else 3) for index in range(80)]\n"
        "def read_unit(rows):\n    for row in rows: read(770 * row)\n" + loop
    )
    assert outcome.miss_count <= 40
    assert outcome.unused_share < 0.1


def test_restart_is_found_at_the_short_read_that_fills_a_buffer():
    outcome = run_loop("""
        for _ in range(30):
            for row in draw_rows(8):
                read(770 * row, 1000), read(770 * row + 1000, 100_000)
    """)
    assert outcome.miss_count <= 2 * 8 + 30


def test_files_that_are_read_beside_each_listed_one_are_forecast():
    """Neither the masks' ranks nor their names are in memory, and the movies are read only at their start."""
    sizes = dict.fromkeys(IMAGES, 30_000)
    for index, path in enumerate(IMAGES):
        stem = path.removeprefix("images/").removesuffix(".png")
        sizes |= {f"labels/{stem}_mask.npy": 30_000, f"labels/{stem}.avi": 1 << 22}
        sizes |= {f"labels/{stem}_{number}.npy": 1 for number in range(index % 3)}
    outcome = run_loop(
        LIST_IMAGES
        + textwrap.dedent("""
        for path in [*random.sample(paths, 100)]:
            stem = path.replace("images", "labels").removesuffix(".png")
            read_file(stem + "_mask.npy"), read_file(path), read_file(stem + ".avi")
        """),
        sizes,
    )
    assert outcome.miss_count <= 15
    assert outcome.unused_share < 0.1


def test_positions_drawn_before_each_read_cause_no_forecast():
    outcome = run_loop("for _ in range(40): read(770 * random.randrange(1_000_000))")
    assert outcome == (40, 40, 0)


def test_failed_search_is_repeated_only_after_many_more_steps(monkeypatch):
    passes = []

    def record_pass(search, kind, memories):
        passes.append(memories)
        return iter(())

    monkeypatch.setattr(Search, "start_pass", record_pass)
    run_loop("for _ in range(300): read(770 * random.randrange(1_000_000))")
    assert 4 <= len(passes) <= 10


@settings(max_examples=8, derandomize=True, deadline=None)
@given(
    dtype=st.sampled_from(["i2", "u2", "i4", "u4", "i8", ">i8", "f4", "f8"]),
    step=st.sampled_from([1, -1, 2, 5, -3]),
    scale=st.integers(5_000, 30_000),
    origin=st.integers(0, 1 << 20),
)
def test_any_numeric_view_is_forecast(dtype, step, scale, origin):
    outcome = run_loop(f"""
        for row in generator.integers(1, 30_000, 100 * {abs(step)}).astype("{dtype}")[::{step}]:
            read({origin} + {scale} * int(row))
    """)
    assert outcome.miss_count <= 12


@given(
    period=st.integers(2, 40),
    stride=st.integers(1 << 20, 1 << 24),
    starts=st.lists(st.integers(0, 1000), min_size=5, max_size=5, unique=True),
)
@settings(derandomize=True)
def test_period_is_never_misjudged(period, stride, starts):
    offsets = find_period([100 * start + stride * row for start in starts for row in range(period)], 0)
    assert offsets in ((), tuple(stride * row for row in range(1, period)))


def test_name_rule_extends_to_names_that_differ_in_more_characters():
    paths = [f"sub-{number}/eeg/sub-{number}_raw.fif" for number in ("0012", "0047", "0031")]
    (core, *_) = next(cores for cores in list_cores(paths) if cores[0] == "12")
    rule = find_name_rule(["sub-0012", "sub-0047", "sub-0031"], paths, core)
    assert rule.create_path("sub-9876") == "sub-9876/eeg/sub-9876_raw.fif"
