import random
from mmap import PAGESIZE

import pytest

from pinch.worker.mount.filesystem.fault_windows import FaultWindows


def create_ranges(length, count=300, seed=1):
    generator = random.Random(seed)
    offsets = [generator.randrange(1 << 38) for _ in range(count)]
    return [range(offset // PAGESIZE, (offset + length - 1) // PAGESIZE + 1) for offset in offsets]


def touch_pages(windows, ranges):
    """Return the faults for each range, and the pages read for each page touched."""
    resident, fault_count = set(), 0
    for page in (page for pages in ranges for page in pages):
        if page not in resident:
            extent, start, end = windows.choose_window(page * PAGESIZE)
            assert 0 <= start <= page * PAGESIZE < end
            windows.confirm_window(extent, start, end)
            resident.update(range(start // PAGESIZE, end // PAGESIZE))
            fault_count += 1
    return fault_count / len(ranges), len(resident) / len({page for pages in ranges for page in pages})


@pytest.mark.parametrize("length", [20_000, 69_300, 200_000])
def test_windows_converge_on_the_length_that_the_reader_touches(length):
    fault_ratio, page_ratio = touch_pages(FaultWindows(), create_ranges(length))
    assert fault_ratio < 1.15
    assert page_ratio < 1.2


def test_occasional_longer_runs_do_not_lengthen_the_windows():
    ranges = create_ranges(69_300, 900) + create_ranges(300_000, 100, seed=2)
    random.Random(3).shuffle(ranges)
    assert touch_pages(FaultWindows(), ranges)[1] < 1.15


def test_windows_shrink_when_the_reader_turns_to_single_values():
    windows = FaultWindows()
    touch_pages(windows, create_ranges(1 << 20, 20))
    touch_pages(windows, create_ranges(8, 60, seed=2))
    assert touch_pages(windows, create_ranges(8, seed=3))[1] < 8.1


@pytest.mark.parametrize(
    "pages, max_fault_count",
    [(range(50_000), 500), (range(0, 50_000, 7), 500), (range(50_000, -1, -1), 2000)],
)
def test_scans_get_large_windows(pages, max_fault_count):
    assert touch_pages(FaultWindows(), [pages])[0] < max_fault_count


def test_interleaved_scans_get_large_windows():
    pages = [start + page for page in range(10_000) for start in range(0, 400_000, 100_000)]
    assert touch_pages(FaultWindows(), [pages])[0] < 500


@pytest.mark.parametrize("page_count", [2, 5, 10])
def test_rows_that_are_read_in_turn_get_about_one_fault_for_each_block(page_count):
    starts = [row * 300 + start for start in range(0, 250, page_count) for row in range(384)]
    ranges = [range(start, start + page_count) for start in starts]
    fault_ratio, page_ratio = touch_pages(FaultWindows(), ranges)
    assert fault_ratio * len(starts) < 1.5 * 384 * 250 / 16
    assert page_ratio < 1.1


def test_reader_that_skips_pages_and_returns_for_them_gets_whole_runs():
    """A transposed copy of a volume touches every third page in each of three passes."""
    ranges = [[*pages[::3], *pages[1::3], *pages[2::3]] for pages in create_ranges(700_000)]
    fault_ratio, page_ratio = touch_pages(FaultWindows(), ranges)
    assert fault_ratio < 2
    assert page_ratio < 1.2


@pytest.mark.parametrize("learning_count", range(3, 12))
def test_fixed_estimate_that_has_overshot_adds_no_block(learning_count):
    windows, starts = FaultWindows(), range(0, 1 << 20, 1024)
    touch_pages(windows, [range(start, start + 15) for start in starts[:learning_count]])
    for start in starts[learning_count:50]:
        assert windows.choose_window(start * PAGESIZE, is_estimate_fixed=True)[2] <= (start + 16) * PAGESIZE
