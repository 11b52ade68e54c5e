import itertools
import random

import pytest

from benchmarks.lru_simulation import LruSimulation
from benchmarks.readers import simulate_rerun
from pinch.policy.inference.protocol import Forecast
from pinch.policy.predictors.paths import Substitution, find_analogue, find_next_name, is_analogous
from pinch.policy.scheduler.budget import divide_budget
from pinch.policy.scheduler.scheduler import Scheduler
from pinch.policy.simulator.link import PROFILES
from pinch.policy.simulator.simulation import Simulation
from pinch.policy.simulator.workload import Read, create_manifest, split_reads

KIB, MIB = 1 << 10, 1 << 20
VOLUME_BYTES = 1_347_840
BUDGET = divide_budget(128 * MIB, 64 * MIB)
SUBJECTS = [b"sub-%02d/sub-%02d_ses-2026%04d.nwb" % (index, index, index * 37) for index in range(40)]
HASHED_PATHS = sorted(
    b"stimuli/%b/%010x.jpg" % (label, random.Random(label + b"%d" % index).getrandbits(40))
    for label in (b"body", b"face", b"house")
    for index in range(250)
)
SIZES = {
    b"large.bin": 8 << 30,
    **{path: 50 * MIB + index * 123_457 for index, path in enumerate(SUBJECTS)},
    **{b"array/c/%d/%d" % (row, column): 300 * KIB + row for row in range(200) for column in range(8)},
    **{b"flat/%d.%d" % (row, column): 300 * KIB for row in range(60) for column in range(5)},
    **{b"channels/CSC%d.ncs" % index: 30 * MIB for index in range(96)},
    **{b"%b/%d.png" % (name, index): 100 * KIB for name in (b"image", b"mask") for index in range(300)},
    **{b"volume/%d.%d.%d" % point: 100 * KIB for point in itertools.product(range(40), range(6), range(6))},
    **dict.fromkeys(HASHED_PATHS, 80 * KIB),
    **{b"animals/%b/%b.npy" % (name, name): MIB for name in (b"ada", b"bo", b"cy")},
}
MANIFEST = create_manifest(SIZES)
CHUNK_PATHS = [file.path for file in MANIFEST.iterate_files() if file.path.count(b"/") == 3]


def simulate(reads, names, earlier_reads=None):
    """Return the result with the named predictors, and the stall time without any."""
    reads = split_reads(reads, MIB)
    earlier = (
        [Simulation(MANIFEST, BUDGET, PROFILES["wan"], predictor_names=()).run(earlier_reads)]
        if earlier_reads
        else []
    )
    options = {} if names is None else {"predictor_names": names}
    result = Simulation(MANIFEST, BUDGET, PROFILES["wan"], earlier, **options).run(reads)
    return result, Simulation(MANIFEST, BUDGET, PROFILES["wan"], predictor_names=()).run(reads).stall_seconds


def read_large_file(offsets, length, streams=1):
    return [
        Read(b"large.bin", offset, length, 0.001 + length / 300e6, index % streams)
        for index, offset in enumerate(offsets)
    ]


def read_headers(paths):
    return [
        Read(path, offset, 512, 0.01)
        for path in paths
        for offset in (0, 300 * KIB, 900 * KIB, SIZES[path] - 4000)
    ]


def read_channels(channel_count, offsets, length):
    return [
        Read(b"channels/CSC%d.ncs" % index, offset, length, 0.002)
        for offset in offsets
        for index in range(channel_count)
    ]


def read_files(paths):
    return [Read(path, 0, SIZES[path], 0.003) for path in paths]


def read_regions(seed):
    cells = random.Random(seed).sample(list(itertools.product(range(6), repeat=2)), 16)
    return read_files(b"volume/%d.%d.%d" % (row, *cell) for cell in cells for row in range(40))


def read_series(offsets, length):
    return read_large_file(
        [index * VOLUME_BYTES + offset for offset in offsets for index in range(200)], length
    )


def fault_series(offsets):
    """A fault reads an aligned window, which then stays in the page cache."""
    windows = (read.offset - read.offset % (32 * KIB) for read in read_series(offsets, 1))
    return read_large_file(dict.fromkeys(windows), 32 * KIB)


def shuffle_locally(offsets):
    generator = random.Random(1)
    return [
        offset
        for _, offset in sorted(
            (index + 3 * generator.random(), offset) for index, offset in enumerate(offsets)
        )
    ]


def sample_offsets(stop, count):
    return random.Random(2).sample(range(stop), count)


FIRST_RUNS = {
    "scan": ("run-length", read_large_file(range(0, 400 * MIB, 128 * KIB), 128 * KIB)),
    "stride": ("shift", read_large_file(range(17, 8 << 30, 9_000_001), 3000)),
    "backward scan": ("shift", read_large_file(range(300 * MIB, 0, -256 * KIB), 256 * KIB)),
    "descending stride": ("shift", read_large_file(range(7 << 30, 0, -9_000_001), 200_000)),
    "tile rows": (
        "shift",
        read_large_file([row * 30 * MIB + part * MIB for row in range(200) for part in (0, 2, 7)], 9000),
    ),
    "thread pool": ("shift", read_large_file(shuffle_locally(range(0, 8 << 30, 9 * MIB)), 9000, 4)),
    "stride with jitter": (
        "shift",
        read_large_file(
            [row * 9 * MIB + jitter for row, jitter in enumerate(sample_offsets(200_000, 300))], 9000
        ),
    ),
    "random tiles": (
        "shift",
        read_large_file(
            [start + row * MIB for start in sample_offsets(7 << 30, 30) for row in range(12)], 9000
        ),
    ),
    "scans of 12 files in turn": ("run-length", read_channels(12, range(0, 8 * MIB, 96 * KIB), 96 * KIB)),
    "scans of 96 files in turn": ("shift", read_channels(96, range(0, MIB, 64 * KIB), 64 * KIB)),
    "random windows of 96 files": ("shift", read_channels(96, sample_offsets(29 * MIB, 12), 9000)),
    "files in turn": (
        "shift",
        [Read(path, index * 100_000, 100_000, 0.001) for index in range(50) for path in SUBJECTS],
    ),
    "random epochs of chosen rows": (
        "shift",
        read_large_file(
            [
                row * 20 * MIB + epoch
                for epoch in sample_offsets(19 * MIB, 40)
                for row in sample_offsets(400, 30)
            ],
            50_000,
        ),
    ),
    "two files in random alternation": (
        "run-length",
        [
            Read(path, offset, 128 * KIB, 0.001)
            for offset in range(0, 48 * MIB, 128 * KIB)
            for path in random.Random(offset).sample(SUBJECTS[:2], 2)
        ],
    ),
    "pairs of files from two directories": (
        "replay",
        [
            Read(b"%b/%d.png" % (name, index), 0, 100 * KIB, 0.002)
            for index in range(300)
            for name in (b"image", b"mask")
        ],
    ),
    "headers of each subject": ("replay", read_headers(SUBJECTS)),
    "columns of a chunk grid": (
        "replay",
        [Read(b"array/c/%d/%d" % (row, column), 0, MIB, 0.003) for row in range(200) for column in (2, 5)],
    ),
    "rows of a grid in one directory": (
        "replay",
        [Read(b"flat/%d.%d" % (row, column), 0, MIB, 0.003) for row in range(60) for column in range(5)],
    ),
    "chunk files in reverse listing order": (
        "shift",
        [
            Read(CHUNK_PATHS[-1 - index], 0, MIB, 0.003, index % 3)
            for index in shuffle_locally(range(0, 1600, 2))
        ],
    ),
    "hashed names in listing order": ("shift", read_files(HASHED_PATHS)),
    "a third of the files in listing order": (
        "density",
        read_files(sorted(random.Random(3).sample(HASHED_PATHS, 250))),
    ),
    "a box of a grid in one directory": (
        "shift",
        read_files(b"volume/%d.%d.%d" % point for point in itertools.product(range(40), (1, 2, 3), (2, 3))),
    ),
    "descending columns of a grid in one directory": (
        "shift",
        read_files(b"volume/%d.%d.3" % (row, column) for column in (4, 0, 2) for row in range(39, -1, -1)),
    ),
    "columns of a grid in nested directories": (
        "shift",
        read_files(b"array/c/%d/%d" % (row, column) for column in (5, 0, 3) for row in range(200)),
    ),
    "time series of random regions": ("shift", read_regions(1)),
    "one slice after another": ("shift", read_series(range(0, 30 * 18_720, 18_720), 18_720)),
    "page faults of random voxels": ("shift", fault_series(sample_offsets(VOLUME_BYTES, 10))),
    "page faults of adjacent slices": ("shift", fault_series(range(0, 20 * 18_720, 18_720))),
    "shuffled files": ("density", read_files(random.Random(3).sample(HASHED_PATHS, 750))),
    "dense and ascending": ("density", read_large_file(sorted(sample_offsets(400 * MIB, 1200)), 9000)),
    "dense and unordered": ("density", read_large_file(sample_offsets(40 * MIB, 1200), 100)),
    "second pass": ("replay", read_large_file(sample_offsets(8 << 30, 150) * 8, 2 * MIB)),
}


@pytest.mark.parametrize("pattern", FIRST_RUNS)
@pytest.mark.parametrize("is_alone", [True, False], ids=["alone", "with the others"])
def test_first_run_stalls_a_quarter_as_long(pattern, is_alone):
    name, reads = FIRST_RUNS[pattern]
    result, demand_seconds = simulate(reads, [name] if is_alone else None)
    assert result.stall_seconds < demand_seconds / 4


def test_trace_of_another_seed_costs_few_bytes():
    without_trace, _ = simulate(read_regions(2), None)
    with_trace, _ = simulate(read_regions(2), None, read_regions(1))
    assert with_trace.fetched_blocks <= 1.2 * without_trace.fetched_blocks
    assert with_trace.stall_seconds <= 1.1 * without_trace.stall_seconds


def test_small_random_sample_of_files_prefetches_no_collection():
    simulation = Simulation(MANIFEST, BUDGET, PROFILES["wan"])
    simulation.run(read_files(random.Random(3).sample(HASHED_PATHS, 30)))
    assert "density.collection" not in simulation.scheduler.statistics


def test_loop_over_unpadded_numbers_in_listing_order_ends(monkeypatch):
    names = []

    def record_next_name(manifest, step):
        names.append(find_next_name(manifest, step))
        return names[-1]

    monkeypatch.setattr("pinch.policy.predictors.substitution.find_next_name", record_next_name)
    paths = sorted(b"channels/CSC%d.ncs" % index for index in range(96))
    simulation = Simulation(MANIFEST, BUDGET, PROFILES["wan"], predictor_names=["replay"])
    simulation.run([Read(path, 0, 16 * KIB, 0.001) for path in paths])
    assert 0 < len(names) < 20 * len(paths)


def test_split_reads_cost_one_round_trip_and_waste_little():
    reads = read_large_file([index * 4 * MIB for index in sample_offsets(2048, 150)], 4 * MIB)
    result, demand_seconds = simulate(reads, None)
    assert result.stall_seconds < demand_seconds / 2
    assert result.fetched_blocks < 1.1 * result.distinct_blocks


def test_reads_of_one_subject_transfer_to_the_next_ones():
    offsets = sample_offsets(40 * MIB, 100)
    reads = [
        read
        for path in SUBJECTS[:12]
        for read in read_headers([path]) + [Read(path, offset, 100, 0.004) for offset in offsets]
    ]
    result, demand_seconds = simulate(reads, ["replay"])
    assert result.stall_seconds < demand_seconds / 8


@pytest.mark.parametrize("length", [4 * KIB, 400 * KIB, 4 * MIB])
def test_random_reads_cost_no_more_than_without_prefetch(length):
    reads = read_large_file(sample_offsets((8 << 30) - length, 400), length)
    result, demand_seconds = simulate(reads, None)
    chunk_cache = LruSimulation(MANIFEST, 2048, PROFILES["wan"], 64).run(reads)
    assert result.stall_seconds <= 1.05 * demand_seconds
    assert result.fetched_blocks <= min(1.1 * chunk_cache.fetched_blocks, 1.5 * result.distinct_blocks)


def test_a_loop_over_chunk_files_continues_in_the_next_row():
    assert simulate(FIRST_RUNS["rows of a grid in one directory"][1], ["replay"])[0].miss_count < 15


def test_paths_are_related_by_numbers_and_by_names():
    assert is_analogous(SUBJECTS[0], SUBJECTS[1])
    assert is_analogous(b"animals/ada/ada.npy", b"animals/bo/bo.npy")
    assert not is_analogous(b"animals/ada/ada.npy", b"animals/bo/other.npy")
    assert (
        find_analogue(MANIFEST, Substitution(b"", b"sub-00", b"sub-07").apply(SUBJECTS[0])).path
        == SUBJECTS[7]
    )
    assert find_next_name(MANIFEST, Substitution(b"animals", b"ada", b"bo")) == b"cy"
    assert find_next_name(MANIFEST, Substitution(b"array/c", b"6", b"9")) == b"12"
    assert find_next_name(MANIFEST, Substitution(b"array/c", b"198", b"199")) is None


def interleave_streams(sequences, speeds):
    """Merge the readers' sequences as if each ran at its own speed."""
    timed = [
        (index / speed, Read(b"large.bin", offset, 200 * KIB, 0.001, stream + 100 * speed))
        for stream, (offsets, speed) in enumerate(zip(sequences, speeds, strict=True))
        for index, offset in enumerate(offsets)
    ]
    return [read for _, read in sorted(timed)]


@pytest.mark.parametrize("speeds", [(10, 11, 9, 10), (5, 10, 20, 13)])
def test_replay_follows_processes_whose_speeds_change(speeds):
    offsets = [index * MIB for index in sample_offsets(8000, 4000)]
    sequences = [offsets[start::4] for start in range(4)]
    result, demand_seconds = simulate(
        interleave_streams(sequences, speeds), None, interleave_streams(sequences, (1, 1, 1, 1))
    )
    assert result.stall_seconds < demand_seconds / 40
    assert result.fetched_blocks < 1.1 * result.distinct_blocks


def test_sidecars_and_headers_arrive_with_the_first_miss_in_a_directory():
    sizes = {b"a/events.tsv": 90 * KIB, b"a/times.npy": 500 * KIB, b"a/signal.h5": 900 * MIB, b"b/other": MIB}
    reads = [
        Read(b"a/events.tsv", 0, 4 * KIB, 0.01),
        Read(b"a/times.npy", 0, 500 * KIB, 0.01),
        Read(b"a/signal.h5", 0, 512, 0.01),
        Read(b"a/signal.h5", 900 * MIB - 512, 512, 0.01),
    ]
    result = Simulation(create_manifest(sizes), BUDGET, PROFILES["wan"], predictor_names=["density"]).run(
        reads
    )
    assert (result.miss_count, result.fetched_blocks) == (1, 12)


def test_the_tail_of_a_buffered_read_arrives_with_its_first_piece():
    offsets = sample_offsets(8 << 30, 400)
    reads = [
        Read(b"large.bin", offset + start, length, 0.001)
        for offset in offsets
        for start, length in ((0, 448 * KIB), (448 * KIB, 4 * KIB))
    ]
    result = simulate(reads, ["run-length"])[0]
    assert result.stall_seconds < 1.01 * simulate(reads[::2], [])[1]


def test_random_chunk_files_rarely_restart_transfer_plans(monkeypatch):
    sources = []
    start_plan = Scheduler.start_plan

    def record_plan(scheduler, prediction, file_id_base):
        sources.append(prediction.source)
        return start_plan(scheduler, prediction, file_id_base)

    monkeypatch.setattr(Scheduler, "start_plan", record_plan)
    simulate([Read(CHUNK_PATHS[index], 0, MIB, 0.003) for index in sample_offsets(1600, 400)], ["replay"])
    assert 0 < sources.count("replay.loop") < 50


@pytest.mark.parametrize(
    "budget_bytes, extent_bytes, max_stall_share",
    [(128 * MIB, 150 * MIB, 0.5), (128 * MIB, 600 * MIB, 0.92), (800 * MIB, 600 * MIB, 0.3)],
)
def test_random_reads_fill_the_cache_once(budget_bytes, extent_bytes, max_stall_share):
    reads = read_large_file(sample_offsets(extent_bytes, 1000), 20 * KIB)
    budget = divide_budget(budget_bytes, 64 * MIB)
    result = Simulation(MANIFEST, budget, PROFILES["wan"]).run(reads)
    demand_only = Simulation(MANIFEST, budget, PROFILES["wan"], predictor_names=()).run(reads)
    assert result.stall_seconds < max_stall_share * demand_only.stall_seconds
    filled_blocks = min(budget_bytes, extent_bytes) // (64 * KIB)
    assert result.fetched_blocks < demand_only.fetched_blocks + 1.5 * filled_blocks


def test_retained_chunks_are_released_when_the_reader_leaves_their_file():
    random_reads = read_large_file(sample_offsets(300 * MIB, 200), 20 * KIB)
    scan = [Read(path, 0, 40 * MIB, 0.1) for path in SUBJECTS[:2]]
    once, twice = (simulate(random_reads + scan * count, ["density"])[0] for count in (1, 2))
    assert once.statistics["density.region"].prefetched_blocks > 1000
    assert twice.fetched_blocks - once.fetched_blocks < 8 * MIB // (64 * KIB)


@pytest.mark.parametrize("thread_count", [8, 9, 64])
def test_each_thread_has_its_own_pattern(thread_count):
    """Each thread reads the same epoch of 16 rows, for epochs of its own."""
    readers = [
        [
            Read(b"large.bin", row * 500 * MIB + epoch, 9000, 0.001 * thread_count, stream)
            for epoch in random.Random(stream).sample(range(400 * MIB), 12)
            for row in sorted(random.Random(4).sample(range(16), 16), key=lambda row: row * row % 17)
        ]
        for stream in range(thread_count)
    ]
    result = Simulation(MANIFEST, BUDGET, PROFILES["wan"]).run_readers(readers)
    assert result.miss_count < 0.25 * result.read_count


@pytest.mark.parametrize(
    "schedule, reader_count",
    [
        ("own samples", 2),
        ("own batches", 4),
        ("own samples", 64),
        ("queue of samples", 64),
        ("queue of batches", 16),
    ],
)
def test_rerun_follows_concurrent_readers(schedule, reader_count):
    result, belady_count = simulate_rerun(schedule, reader_count, BUDGET)
    assert result.miss_count <= 0.02 * result.read_count
    assert result.fetched_blocks <= 1.2 * belady_count


def test_few_small_random_reads_fetch_little():
    reads = read_large_file(sample_offsets(190 * MIB, 200), 4 * KIB)
    result, _ = simulate(reads, None)
    assert result.fetched_blocks <= 2 * result.distinct_blocks


def test_failing_searches_back_off_on_a_short_link(monkeypatch):
    searches = []
    monkeypatch.setattr("pinch.policy.predictors.shift.find_unordered_rounds", searches.append)
    Simulation(MANIFEST, BUDGET, PROFILES["lan"]).run(read_large_file(sample_offsets(8 << 30, 3000), 100))
    assert 0 < len(searches) < 1000


def test_guesses_pause_while_a_forecast_explains_the_reads():
    """The reads are dense and ascending, and a forecast names the first 1,000."""
    reads = read_large_file(sorted(sample_offsets(600 * MIB, 1800)), 9000)

    def run_reads(count):
        simulation = Simulation(MANIFEST, BUDGET, PROFILES["wan"])
        simulation.run(reads[:50])
        extents = [("large.bin", read.offset, read.length) for read in reads[50:1000]]
        simulation.ensemble.index.apply_forecast(Forecast(0, [], extents, 64, 3, False, "lookahead"))
        return simulation.run(reads[50:count])

    early, explained, whole = map(run_reads, (200, 1000, 1800))
    assert early.statistics["density.stream"] == explained.statistics["density.stream"]
    assert whole.miss_count - explained.miss_count < 40


def test_chance_alignments_of_random_reads_fetch_little_on_a_short_link():
    sizes, generator = {b"%04d.bin" % index: 70_000 for index in range(1000)}, random.Random(0)
    reads = [
        Read(path, generator.randrange(69_000), 100, 1e-4) for path in generator.choices(list(sizes), k=3000)
    ]
    arguments = create_manifest(sizes), divide_budget(32 * MIB, 32 * MIB), PROFILES["lan"]
    demand_only = Simulation(*arguments, predictor_names=()).run(reads)
    assert Simulation(*arguments).run(reads).fetched_blocks <= 1.1 * demand_only.fetched_blocks
