import itertools
import random
import tracemalloc

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from benchmarks.lru_simulation import LruSimulation
from pinch.common.errors import AdmissionError
from pinch.model.access import Access, get_block_keys
from pinch.model.digest import BLOCK_BYTES, BLOCKS_PER_CHUNK
from pinch.policy.predictors.ensemble import PREDICTOR_NAMES, Ensemble
from pinch.policy.predictors.traces import TraceLibrary
from pinch.policy.scheduler.budget import MIN_BUDGET_BYTES, SLOT_OVERHEAD_BYTES, divide_budget
from pinch.policy.scheduler.instructions import Fetch, Reply, Spill
from pinch.policy.scheduler.plan import Prediction
from pinch.policy.scheduler.scheduler import Scheduler
from pinch.policy.simulator.baselines import count_belady_misses, get_read_keys
from pinch.policy.simulator.link import PROFILES
from pinch.policy.simulator.simulation import Simulation
from pinch.policy.simulator.workload import Read, create_manifest
from pinch.worker.ipc.slot_memory import group_slots
from tests.support.scheduler import complete_instructions, read_blocks

MIB = 1 << 20
WAN = PROFILES["wan"]
MANIFEST = create_manifest({b"data": 64 << 30})


@given(st.integers(MIN_BUDGET_BYTES, 1 << 42), st.integers(0, 1 << 38))
@settings(derandomize=True)
def test_budget_parts_fit_the_budget(total_bytes, memory_bytes):
    budget = divide_budget(total_bytes, memory_bytes)
    slot_count = budget.memory_slot_count + budget.disk_slot_count
    used_memory = (
        budget.metadata_bytes + budget.memory_slot_count * BLOCK_BYTES + slot_count * SLOT_OVERHEAD_BYTES
    )
    assert budget.get_used_bytes(slot_count) <= total_bytes
    assert used_memory <= max(memory_bytes, MIN_BUDGET_BYTES)
    assert budget.max_request_blocks >= 2


def test_budget_has_room_for_the_private_memory_of_a_long_run():
    """Two passes over 47 GiB with this budget added 61 MiB to the agent's private memory."""
    budget = divide_budget(2720 * MIB, 160 * MIB)
    assert (budget.memory_slot_count + budget.disk_slot_count) * BLOCK_BYTES + 61 * MIB <= budget.total_bytes


@pytest.mark.parametrize("total_mib", [64, 128])
def test_budget_has_room_for_the_tables_of_one_block_in_each_chunk(total_mib):
    budget = divide_budget(total_mib * MIB, 64 * MIB)
    tracemalloc.start()
    try:
        scheduler = Scheduler(budget)
        for chunk_id in range(1 << 30, (1 << 30) + 3 * scheduler.cache.capacity):
            read_blocks(scheduler, range(chunk_id * BLOCKS_PER_CHUNK, chunk_id * BLOCKS_PER_CHUNK + 1))
        table_bytes = tracemalloc.get_traced_memory()[0]
    finally:
        tracemalloc.stop()
    assert budget.metadata_bytes + budget.memory_slot_count * BLOCK_BYTES + table_bytes <= 64 * MIB


def test_too_small_budget_is_refused():
    with pytest.raises(AdmissionError, match="at least 4 MiB"):
        divide_budget(MIN_BUDGET_BYTES - 1, 1 << 30)


class RandomDriver:
    """Completes and fails instructions in random order, and models the content of every slot."""

    def __init__(self, budget, generator):
        self.scheduler = Scheduler(budget)
        self.generator = generator
        self.memory = [None] * budget.memory_slot_count
        self.disk = [None] * budget.disk_slot_count
        self.pending = []
        self.requests = {}
        self.answered = set()

    def step(self):
        for slot in self.scheduler.retire_slots(8):
            self.memory[slot] = None
        for instruction in self.scheduler.take_instructions():
            if isinstance(instruction, Reply):
                if instruction.request_id in self.requests:
                    self.answered.add(instruction.request_id)
            else:
                self.pending += self.split_instruction(instruction)
                if not isinstance(instruction, Spill):
                    for slot in instruction.slots:
                        self.memory[slot] = None
        written_slots = [slot for item in self.pending for slot in item.slots]
        assert len(written_slots) == len(set(written_slots))
        for request_id in self.answered:
            keys = self.requests[request_id]
            assert [self.memory[slot] for slot in self.scheduler.cache.get_resident_slots(keys)] == list(keys)

    def split_instruction(self, instruction):
        """Return the parts in which the extent is reported."""
        keys = instruction.keys
        assert keys[0] // BLOCKS_PER_CHUNK == keys[-1] // BLOCKS_PER_CHUNK
        starts = [0, *(index for index in range(1, len(keys)) if self.generator.random() < 0.3)]
        parts = []
        for start, stop in itertools.pairwise([*starts, len(keys)]):
            part = replace(instruction, first_key=keys[start], slots=instruction.slots[start:stop])
            if not isinstance(part, Fetch):
                part = replace(part, disk_slots=part.disk_slots[start:stop])
            parts.append(part)
        return parts

    def complete_instruction(self):
        instruction = self.pending.pop(self.generator.randrange(len(self.pending)))
        keys, is_success = instruction.keys, self.generator.random() > 0.1
        if isinstance(instruction, Fetch):
            if is_success:
                for key, slot in zip(keys, instruction.slots, strict=True):
                    self.memory[slot] = key
                self.scheduler.complete_blocks(keys, len(keys) * BLOCK_BYTES)
            else:
                self.scheduler.fail_blocks(keys)
        elif isinstance(instruction, Spill):
            for slot, disk_slot in zip(instruction.slots, instruction.disk_slots, strict=True):
                self.disk[disk_slot] = self.memory[slot] if is_success else None
            self.scheduler.complete_spill(keys, is_success)
        else:
            for slot, disk_slot in zip(instruction.slots, instruction.disk_slots, strict=True):
                self.memory[slot] = self.disk[disk_slot] if is_success else None
            self.scheduler.complete_load(keys, is_success)

    def release(self, request_id):
        del self.requests[request_id]
        self.answered.discard(request_id)
        self.scheduler.release_request(request_id)


def count_blocks(masks):
    return sum(mask.bit_count() for mask in masks)


def check_invariants(scheduler, budget, requests):
    """Each slot has one use, the counts agree with the masks, and only a holder's blocks are pinned."""
    cache = scheduler.cache
    chunks = cache.chunks.values()
    slots = [slot for chunk in chunks for slot in chunk.memory] + cache.memory.free
    assert len(slots) == len(set(slots)) == budget.memory_slot_count - cache.memory.retired_count
    assert set(slots) <= set(range(budget.memory_slot_count))
    assert len(cache.memory.free) == cache.memory.free_count
    disk_slots = [slot for chunk in chunks for slot in chunk.disk]
    assert len(disk_slots) == len(set(disk_slots) & set(range(budget.disk_slot_count)))
    assert cache.evictable.block_count == count_blocks(chunk.evictable for chunk in chunks)
    assert cache.disk_block_count == count_blocks(chunk.disk.mask & ~chunk.memory.mask for chunk in chunks)
    assert cache.fetching_count == count_blocks(chunk.in_flight & ~chunk.loading for chunk in chunks)
    assert cache.loading_count == count_blocks(chunk.loading & chunk.disk.mask for chunk in chunks)
    assert cache.spilling_count == count_blocks(chunk.spilling for chunk in chunks)
    assert cache.frequent_count == count_blocks(chunk.frequent for chunk in chunks)
    assert cache.working_set.returned_count == count_blocks(chunk.returned for chunk in chunks)
    assert cache.working_set.speculative_count == count_blocks(
        chunk.unread & ~chunk.returned for chunk in chunks
    )
    assert all(chunk.memory.mask | chunk.disk.mask | chunk.pinned for chunk in chunks)
    unexplained = {chunk.id: chunk.pinned for chunk in chunks}
    for plan in scheduler.plans:
        window = list(plan.iterate_pinned_blocks())
        assert plan.pinned_count == count_blocks(mask for _, mask in window)
        for chunk_id, mask in window:
            assert not mask & ~cache.chunks[chunk_id].pinned
            unexplained[chunk_id] &= ~mask
    recent_count = min(32, budget.memory_slot_count // 8)
    assert count_blocks(unexplained.values()) <= recent_count + sum(map(len, requests))


@pytest.mark.parametrize("resize_probability", [0, 0.1])
@given(st.integers(0, 1 << 32), st.sampled_from([(4, 4), (8, 4), (12, 8), (32, 32)]), st.integers(1, 12))
@settings(derandomize=True, max_examples=80, deadline=None)  # Half of them have a slow disk.
def test_every_request_gets_its_blocks_within_the_slots(resize_probability, seed, sizes, reader_count):
    generator = random.Random(seed)
    budget = divide_budget(sizes[0] * MIB, sizes[1] * MIB)
    driver = RandomDriver(budget, generator)
    scheduler, file = driver.scheduler, MANIFEST.find_file(b"data")
    library = TraceLibrary("0" * 32, budget.trace_bytes, None, None)
    ensemble = Ensemble(MANIFEST, library, scheduler, 0, PREDICTOR_NAMES)
    max_bytes = (budget.max_request_blocks - 1) * BLOCK_BYTES
    loop = [
        (generator.randrange(64 * MIB), generator.randint(1, max_bytes))
        for _ in range(generator.randint(1, 40))
    ]
    ensemble.hints.add_hints(
        [(file.ordinal, offset, length) for offset, length in generator.choices(loop, k=20)]
    )
    for request_id in range(150):
        offset, length = loop[request_id % len(loop)] if generator.random() < 0.9 else generator.choice(loop)
        driver.requests[request_id] = get_block_keys(file.ordinal, offset, length)
        blocks = scheduler.record_read(request_id % reader_count, driver.requests[request_id])
        scheduler.request_blocks(request_id, driver.requests[request_id])
        ensemble.observe(Access(request_id % reader_count, file, offset, length, request_id / 1000), blocks)
        if generator.random() < 0.05:
            driver.release(generator.choice(list(driver.requests)))
        if resize_probability and generator.random() < resize_probability:
            scheduler.resize_memory(generator.choice([scheduler.min_slot_count, budget.memory_slot_count]))
        if resize_probability and generator.random() < resize_probability / 4:
            scheduler.truncate_disk(generator.randint(0, budget.disk_slot_count))
        if seed % 2:  # The disk is slow at times.
            scheduler.cache.disk_speed.record_job(4096, generator.choice([0.1, 0.1, 10]), 1)
        driver.step()
        while len(driver.requests) >= reader_count or (request_id == 149 and driver.requests):
            assert driver.pending or driver.answered, "deadlock"
            if driver.answered and (not driver.pending or generator.random() < 0.3):
                driver.release(generator.choice(sorted(driver.answered)))
            else:
                for _ in range(min(len(driver.pending), 8)):
                    driver.complete_instruction()
            driver.step()
            check_invariants(scheduler, budget, driver.requests.values())


def create_scattered_reads(seed, total_bytes, length=MIB, bytes_per_second=200e6):
    indexes = random.Random(seed).sample(range((64 << 30) // length), total_bytes // length)
    return [Read(b"data", index * length, length, length / bytes_per_second) for index in indexes]


def simulate_rerun(reads, budget, earlier_reads=None):
    first = Simulation(MANIFEST, budget, WAN, predictor_names=()).run(earlier_reads or reads)
    return Simulation(MANIFEST, budget, WAN, [first], is_same_command=True).run(reads)


@pytest.mark.parametrize("multiple, pass_count", [(2, 3), (10, 2), (50, 1)])
def test_recorded_sequence_fetches_nearly_as_little_as_belady(multiple, pass_count):
    budget = divide_budget(48 * MIB, 48 * MIB)
    reads = create_scattered_reads(1, multiple * budget.total_bytes) * pass_count
    result = simulate_rerun(reads, budget)
    keys = [key for keys in get_read_keys(MANIFEST, reads) for key in keys]
    assert result.fetched_blocks <= 1.2 * count_belady_misses(keys, budget.total_bytes // BLOCK_BYTES)
    assert result.unused_blocks <= 0.02 * result.fetched_blocks
    assert result.stall_seconds < 0.1 * result.compute_seconds + 0.3


@pytest.mark.parametrize("budget_mib", [4, 16, 64])
def test_prefetched_blocks_evict_each_other_only_under_unpaced_replay(budget_mib):
    budget = divide_budget(budget_mib * MIB, budget_mib * MIB)
    reads = create_scattered_reads(2, 10 * budget.total_bytes, 4 * BLOCK_BYTES, 50e6)
    unpaced = LruSimulation(MANIFEST, budget.memory_slot_count, WAN).run(reads, is_replayed=True)
    result = simulate_rerun(reads, budget)
    assert unpaced.fetched_blocks > 1.5 * result.distinct_blocks
    assert result.fetched_blocks == result.distinct_blocks
    assert result.stall_seconds < unpaced.stall_seconds / 3


@pytest.mark.parametrize("kind", ["wrong", "truncated", "shuffled"])
def test_bad_trace_costs_little(kind):
    budget = divide_budget(128 * MIB, 64 * MIB)
    reads = create_scattered_reads(3, 600 * MIB)
    earlier_reads = {
        "wrong": create_scattered_reads(4, 600 * MIB),
        "truncated": reads[:200],
        "shuffled": random.Random(5).sample(reads, len(reads)),
    }[kind]
    without_trace = Simulation(MANIFEST, budget, WAN).run(reads)
    result = simulate_rerun(reads, budget, earlier_reads)
    assert result.fetched_blocks <= 1.2 * without_trace.fetched_blocks
    assert result.stall_seconds <= 1.1 * without_trace.stall_seconds


def test_replay_realigns_after_inserted_and_removed_steps():
    budget = divide_budget(128 * MIB, 64 * MIB)
    earlier_reads = create_scattered_reads(6, 900 * MIB)
    reads = (
        earlier_reads[:200]
        + create_scattered_reads(7, 10 * MIB)
        + earlier_reads[200:400]
        + earlier_reads[700:]
    )
    assert simulate_rerun(reads, budget, earlier_reads).miss_count < 30


def test_scan_does_not_flush_the_hot_set():
    budget = divide_budget(64 * MIB, 32 * MIB)
    hot_reads = create_scattered_reads(8, 16 * MIB)
    reads = hot_reads * 2 + create_scattered_reads(9, 256 * MIB) + hot_reads
    result = Simulation(MANIFEST, budget, WAN, predictor_names=()).run(reads)
    assert result.fetched_blocks == result.distinct_blocks


def test_prefetch_from_a_slow_disk_tier_drops_no_block():
    budget = divide_budget(64 * MIB, 16 * MIB)
    scheduler, file = Scheduler(budget), MANIFEST.find_file(b"data")
    keys = get_block_keys(file.ordinal, 0, 40 * MIB)
    for key in keys:
        read_blocks(scheduler, range(key, key + 1))
    library = TraceLibrary("0" * 32, budget.trace_bytes, None, None)
    Ensemble(MANIFEST, library, scheduler, 0, PREDICTOR_NAMES).hints.add_read([(file.ordinal, 0, 16 * MIB)])
    for _ in range(10):
        complete_instructions(scheduler, completes_spills=False)
    assert scheduler.cache.get_resident_slots(keys[:1])
    assert scheduler.cache.find_absent_key(keys) is None


@pytest.mark.parametrize("predictor_names", [(), PREDICTOR_NAMES])
def test_working_set_within_the_budget_stays_cached_while_spills_lag(predictor_names):
    """Only the blocks that were dropped before the first refetch are fetched twice."""
    simulation = Simulation(
        MANIFEST, divide_budget(64 * MIB, 32 * MIB), PROFILES["lan"], predictor_names=predictor_names
    )
    simulation.disk_bytes_per_second = 4 * MIB
    reads = [Read(b"data", index * MIB // 4, MIB // 4, 0) for index in range(4 * 48)]
    generator = random.Random(1)
    result = simulation.run([read for _ in range(10) for read in generator.sample(reads, len(reads))])
    assert result.fetched_blocks <= 1.5 * result.distinct_blocks


def test_large_tier_still_spills_to_a_slow_disk():
    """Only a job can show that the disk is fast again."""
    scheduler = Scheduler(divide_budget(1024 * MIB, 512 * MIB))
    scheduler.cache.disk_speed.record_job(4096, 100, 1)
    for start in range(0, 2 * scheduler.cache.slot_count, 16):
        read_blocks(scheduler, range(start, start + 16))
    assert scheduler.cache.disk_block_count > scheduler.cache.slot_count / 2


def test_next_ranges_follow_each_stream_in_the_plan():
    scheduler, file = Scheduler(divide_budget(64 * MIB, 64 * MIB)), MANIFEST.find_file(b"data")
    ranges = [(file.ordinal, index * MIB + offset, 100) for index in range(2000) for offset in (7, 500)]
    plan = scheduler.start_plan(Prediction("hint", 0, ((file, *item[1:]) for item in ranges), 64), 0)
    for index in range(0, 1000, 2):
        stream = index // 2 % 2
        scheduler.match_plan(plan, scheduler.record_read(stream, get_block_keys(*ranges[index])), 0)
        complete_instructions(scheduler)
        assert scheduler.list_next_ranges(stream, 5) == ranges[index : index + 5]
    assert scheduler.list_next_ranges(0, 5) == ranges[996:1001]
    scheduler.record_read(0, get_block_keys(file.ordinal, 5000 * MIB, 1))
    assert not scheduler.list_next_ranges(0, 5)


@pytest.mark.parametrize("total_mib", [128, 256])
def test_slots_of_concurrent_scans_stay_adjacent(total_mib):
    """Unaligned reads once scattered the slots until no two were adjacent."""
    simulation = Simulation(MANIFEST, divide_budget(total_mib * MIB, 128 * MIB), WAN)
    take_instructions, fetches, generator = simulation.scheduler.take_instructions, [], random.Random(1)

    def record_fetches():
        instructions = take_instructions()
        fetches.extend(instruction for instruction in instructions if isinstance(instruction, Fetch))
        return instructions

    simulation.scheduler.take_instructions = record_fetches
    simulation.run_readers(
        [
            [
                Read(b"data", (stream << 30) + offset, 900_000, generator.uniform(0.004, 0.02), stream)
                for offset in range(0, 400 * MIB, 900_000)
            ]
            for stream in range(4)
        ]
    )
    slot_lists = [fetch.slots for fetch in fetches[-200:]]
    assert sum(map(len, slot_lists)) > 8 * sum(len(group_slots(slots)) for slots in slot_lists)


def test_passes_beyond_the_trace_come_from_the_disk_tier():
    budget = divide_budget(256 * MIB, 32 * MIB)
    reads = create_scattered_reads(10, 128 * MIB, 2 * MIB)
    result = simulate_rerun(3 * reads, budget, reads)
    assert result.fetched_blocks - result.unused_blocks == result.distinct_blocks


def count_transfers(scheduler, keys):
    """Read each of `keys`, and return the blocks fetched and the blocks spilled."""
    instructions = [item for key in keys for item in read_blocks(scheduler, range(key, key + 1))]
    return [
        sum(len(item.slots) for item in instructions if isinstance(item, kind)) for kind in (Fetch, Spill)
    ]


def test_uniform_reads_beyond_the_budget_rarely_write_to_disk_and_keep_their_hits():
    scheduler, generator = Scheduler(divide_budget(128 * MIB, 64 * MIB)), random.Random(1)
    keys = range(2 * scheduler.cache.capacity)
    count_transfers(scheduler, generator.choices(keys, k=8000))
    fetched_count, spilled_count = count_transfers(scheduler, generator.choices(keys, k=8000))
    assert fetched_count < 0.56 * 8000
    assert spilled_count < 0.15 * 8000


@pytest.mark.parametrize("is_sliding", [False, True])
def test_new_working_set_replaces_the_disk_tier_after_uniform_reads(is_sliding):
    scheduler, generator = Scheduler(divide_budget(128 * MIB, 64 * MIB)), random.Random(2)
    capacity = scheduler.cache.capacity
    count_transfers(scheduler, generator.choices(range(2 * capacity), k=8000))
    starts = [10 * capacity + is_sliding * index // 8 for index in range(20_000)]
    keys = [start + generator.randrange(capacity * 2 // 3) for start in starts]
    assert count_transfers(scheduler, keys)[0] < 1.3 * len(set(keys))
