"""Only on a quiet cluster does prefetch spend the bytes of a round trip to avoid a miss."""

import random

import pytest

from pinch.model.digest import BLOCK_BYTES
from pinch.policy.scheduler.budget import divide_budget
from pinch.policy.scheduler.link import LinkEstimate
from pinch.policy.simulator.link import PROFILES
from pinch.policy.simulator.simulation import Simulation
from pinch.policy.simulator.workload import Read, create_manifest
from pinch.worker.agent import session

KIB, MIB = 1 << 10, 1 << 20
MANIFEST = create_manifest({b"small.bin": 100 * MIB, b"a.bin": 600 * MIB, b"b.bin": 600 * MIB})
BUDGET = divide_budget(128 * MIB, 32 * MIB)


def create_simulation(is_quiet=True, link="wan", manifest=MANIFEST, **options):
    simulation = Simulation(manifest, BUDGET, PROFILES[link], **options)
    simulation.scheduler.link.min_round_trip_seconds = PROFILES[link].round_trip_seconds
    simulation.scheduler.link.is_cluster_quiet = is_quiet
    return simulation


def draw_reads(path, stop, count, length, seed=0):
    return [
        Read(path, offset, length, 0.003)
        for offset in random.Random(seed).sample(range(stop - length), count)
    ]


def draw_passes(pass_count, count, length):
    return [
        read
        for seed in range(pass_count)
        for read in sorted(draw_reads(b"a.bin", 600 * MIB, count, length, seed))
    ]


def test_file_that_fits_is_fetched_once_its_misses_have_paid_for_it():
    reads = draw_reads(b"small.bin", 100 * MIB, 300, 4 * KIB)
    quiet, busy = create_simulation().run(reads), create_simulation(is_quiet=False).run(reads[:100])
    assert quiet.stall_seconds < 1
    assert quiet.fetched_blocks <= 1.1 * 100 * MIB / BLOCK_BYTES
    assert busy.fetched_blocks < 3 * busy.distinct_blocks


def test_few_misses_buy_nothing():
    result = create_simulation().run(draw_reads(b"small.bin", 100 * MIB, 7, 4 * KIB))
    assert result.fetched_blocks < 100


def test_later_sparse_passes_are_streamed_only_on_a_quiet_cluster():
    reads = draw_passes(3, 600, 60 * KIB)
    demand_only = create_simulation(predictor_names=()).run(reads)
    assert create_simulation().run(reads).stall_seconds < demand_only.stall_seconds / 6
    assert create_simulation(is_quiet=False).run(reads).fetched_blocks < 5 * demand_only.fetched_blocks


def test_streaming_of_sparse_passes_stops_when_the_nodes_report_a_high_load():
    reads, simulation = draw_passes(6, 600, 60 * KIB), create_simulation()
    idle_blocks = simulation.run(reads[:1800]).fetched_blocks
    simulation.scheduler.link.node_load = 0.9
    assert simulation.run(reads[1800:]).fetched_blocks - idle_blocks < idle_blocks / 2


async def test_run_that_starts_in_a_burst_gets_the_price_of_the_current_load(monkeypatch):
    monkeypatch.setattr(session, "STUDY_START_SECONDS", 0)
    monkeypatch.setattr(session, "LOAD_POLL_SECONDS", 0)
    link, prices = LinkEstimate(), []
    link.min_round_trip_seconds = 0.02
    loads = [0.1, 0.6, 0.9, 0.2]

    def get_load():
        prices.append(link.spare_blocks / link.min_round_trip_blocks)
        return loads.pop(0)

    with pytest.raises(IndexError):
        await session.follow_load(link, get_load)
    assert prices == pytest.approx([0, 1, 0.5, 0, 1])


def test_dense_scan_after_wasteful_sparse_passes_is_predicted_on_a_busy_cluster():
    sparse = draw_passes(4, 600, 4 * KIB)
    scan = [Read(b"a.bin", index * 256 * KIB, 256 * KIB, 0.002) for index in range(1000)]
    simulation = create_simulation(is_quiet=False)
    sparse_miss_count = simulation.run(sparse).miss_count
    assert simulation.run(scan).miss_count - sparse_miss_count < len(scan) / 10


@pytest.mark.parametrize("length", [128 * KIB, MIB])
def test_dense_scan_after_a_sparse_pass_is_predicted(length):
    """The replay of the sparse pass is right too, and must not take the scan's slots."""
    simulation = create_simulation()
    sparse = [Read(b"a.bin", offset, 128 * KIB, 0.001) for offset in range(0, 600 * MIB, 1536 * KIB)]
    sparse_miss_count = simulation.run(sparse).miss_count
    scan = [Read(b"a.bin", offset, length, length / 150e6) for offset in range(0, 600 * MIB, length)]
    assert simulation.run(scan).miss_count - sparse_miss_count < len(scan) / 20


def test_sparse_pass_after_a_dense_one_is_predicted():
    dense = [
        Read(path, index * 384 * KIB, 256 * KIB, 0.002)
        for path in (b"a.bin", b"b.bin")
        for index in range(400)
    ]
    generator = random.Random(0)
    conditions = [generator.randrange(3) for _ in dense]
    sparse = [
        read
        for condition in range(3)
        for read, other in zip(dense, conditions, strict=True)
        if other == condition
    ]
    assert create_simulation().run(dense + sparse).miss_count < len(sparse) / 8


@pytest.mark.parametrize("link", PROFILES)
@pytest.mark.parametrize(
    "reads",
    [
        draw_passes(4, 60, 60 * KIB),
        draw_passes(2, 150, 60 * KIB),
        draw_reads(b"a.bin", 600 * MIB, 400, 4 * KIB),
    ],
    ids=["sparse passes", "denser passes", "random"],
)
def test_price_makes_no_run_slower_than_without_prefetch(reads, link):
    demand_only = create_simulation(link=link, predictor_names=()).run(reads)
    assert create_simulation(link=link).run(reads).stall_seconds <= 1.05 * demand_only.stall_seconds


def test_unrelated_trace_of_the_same_file_starts_few_plans(monkeypatch):
    earlier = create_simulation(predictor_names=()).run(draw_passes(4, 1000, 60 * KIB))
    simulation = create_simulation(earlier_runs=[earlier])
    start_plan, sources = simulation.scheduler.start_plan, []

    def record_plan(prediction, file_id_base):
        sources.append(prediction.source)
        return start_plan(prediction, file_id_base)

    monkeypatch.setattr(simulation.scheduler, "start_plan", record_plan)
    simulation.run([Read(b"a.bin", index * 128 * KIB, 128 * KIB, 0.001) for index in range(2000)])
    assert sources.count("replay") < 50


def test_stream_yields_to_a_reader_that_overlaps_its_own_misses():
    """As a Parquet reader: the first reads come one by one, and the others 32 at a time."""
    reads = sorted(draw_reads(b"a.bin", 600 * MIB, 640, 70 * KIB))
    readers = [[read._replace(gap_seconds=0) for read in reads[32 + index :: 32]] for index in range(32)]
    simulation = create_simulation()
    simulation.run(reads[:32])
    assert 0 < simulation.run_readers(readers).statistics["density.stream"].prefetched_blocks < 1500


def simulate_frame_sampler(select_frames, is_quiet=True):
    """Read the frames that `select_frames` returns from each of 60 directories, in random order."""
    rng, size = random.Random(0), 90 * KIB
    videos = [
        [b"video%02d/frame%05d.tif" % (video, frame) for frame in sorted(rng.sample(range(90_000), 120))]
        for video in range(60)
    ]
    manifest = create_manifest({path: size for paths in videos for path in paths})
    paths = [path for frames in rng.sample(videos, len(videos)) for path in select_frames(frames, rng)]
    return create_simulation(is_quiet, manifest=manifest).run([Read(path, 0, size, 0.002) for path in paths])


@pytest.mark.parametrize("is_quiet", [True, False])
def test_sparse_sweep_of_each_directory_fetches_no_other_directory(is_quiet):
    result = simulate_frame_sampler(
        lambda frames, rng: [frames[start + rng.randrange(8)] for start in range(0, 120, 8)], is_quiet
    )
    assert result.fetched_blocks < 8.5 * result.distinct_blocks
    assert not is_quiet or result.stall_seconds < 4


def test_consecutive_frames_do_not_buy_their_directory():
    result = simulate_frame_sampler(lambda frames, rng: frames[rng.randrange(40) :][:10])
    assert result.fetched_blocks < 3 * result.distinct_blocks


@pytest.mark.xfail(strict=True, reason="F580: a part of a region that does not fit is fetched too")
def test_random_reads_of_a_file_that_does_not_fit_fetch_little_more_than_they_need():
    result = create_simulation().run(draw_reads(b"a.bin", 190 * MIB, 200, 4 * KIB))
    assert result.fetched_blocks <= 2 * result.distinct_blocks
