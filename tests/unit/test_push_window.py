import random
from mmap import PAGESIZE

import pytest

from pinch.model.digest import BLOCK_BYTES
from pinch.worker.mount.filesystem.push_window import FileRange, PushWindow, add_margins

MAX_BYTES = 4 << 20
WINDOW_BYTES = 64 << 10


def create_ranges(length, count=1000, seed=1):
    generator = random.Random(seed)
    starts = [
        index * (16 << 20) + generator.randrange(1 << 20) for index in generator.sample(range(9999), count)
    ]
    return [FileRange(2, start, start + length) for start in starts]


def round_to_blocks(item):
    return FileRange(2, item.start & -BLOCK_BYTES, -(-item.end & -BLOCK_BYTES))


def list_pages(item):
    return range(item.start // PAGESIZE, (item.end - 1) // PAGESIZE + 1)


def simulate_reader(reads, forecast, is_cached=lambda item: True):
    """Return the count of faults, and the pushed ranges."""
    window, present, fault_count, pushed = PushWindow(), set(), 0, []
    for page in (page for item in reads for page in list_pages(item)):
        if page not in present:
            fault_window = FileRange(2, page * PAGESIZE, page * PAGESIZE + WINDOW_BYTES)
            present.update(list_pages(fault_window))
            window.add_window(fault_window, fault_window.start)
            if not fault_count:
                window.set_forecast(forecast)
            fault_count += 1
            while item := window.take_next_range(MAX_BYTES, is_cached):
                assert (
                    window.batch_bytes == sum(pages.end - pages.start for pages in window.batch) <= MAX_BYTES
                )
                present.update(list_pages(window.batch[-1]))
                pushed.append(item)
    return fault_count, pushed


@pytest.mark.parametrize("rounds_to_blocks", [False, True])
@pytest.mark.parametrize("length, max_fault_share", [(100, 0.07), (63_000, 0.09), (1_200_000, 0.5)])
def test_right_forecast_avoids_most_faults(length, max_fault_share, rounds_to_blocks):
    reads = create_ranges(length)
    forecast = list(map(round_to_blocks, reads)) if rounds_to_blocks else reads
    assert simulate_reader(reads, forecast)[0] < max_fault_share * len(reads)


def test_scan_is_pushed_in_pieces_and_not_far_beyond_its_end():
    fault_count, pushed = simulate_reader([FileRange(2, 0, 200 << 20)], [FileRange(2, 0, 1 << 40)])
    assert fault_count < 120
    assert pushed[-1].end <= (200 << 20) + MAX_BYTES


@pytest.mark.parametrize("right_count", [0, 3, 10, 40, 500])
def test_wrong_forecast_wastes_at_most_half_of_what_was_right(right_count):
    forecast = create_ranges(50_000)
    reads = forecast[:right_count] + [
        item._replace(start=item.end << 1, end=(item.end << 1) + 1) for item in forecast
    ]
    pushed = simulate_reader(reads, forecast)[1]
    assert len(set(pushed) & set(forecast[right_count:])) <= min(right_count // 2, 32)


def test_process_of_a_pool_gets_few_ranges_of_the_others():
    forecast, generator = create_ranges(50_000), random.Random(2)
    reads = forecast[:1] + [item for item in forecast[1:] if generator.random() < 0.5]
    assert len(set(simulate_reader(reads, forecast)[1]) & set(forecast) - set(reads)) < 0.05 * len(reads)


def test_only_cached_ranges_are_pushed():
    reads = create_ranges(50_000)
    fault_count, pushed = simulate_reader(reads, reads, lambda item: item not in reads[::10])
    assert fault_count < 0.15 * len(reads)
    assert set(pushed).isdisjoint(reads[::10])


def test_margins_add_no_block():
    for item in create_ranges(4096) + list(map(round_to_blocks, create_ranges(4096))):
        pages = add_margins(item)
        assert pages.start <= item.start < item.end <= pages.end
        assert round_to_blocks(pages) == round_to_blocks(item)
