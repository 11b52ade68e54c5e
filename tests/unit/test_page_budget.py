"""The page budget, on a local file."""

import mmap
import os
import threading

import pytest

from pinch.worker.mount.filesystem.page_budget import INITIAL_REQUEST_BYTES, MAX_RANGE_BYTES, PageBudget
from pinch.worker.mount.filesystem.page_tables import PageTable

PAGE = mmap.PAGESIZE


@pytest.fixture
def descriptor():
    descriptor = os.memfd_create("data")
    os.write(descriptor, bytes(64 * MAX_RANGE_BYTES))
    yield descriptor
    os.close(descriptor)


@pytest.mark.parametrize("other_inodes", [set(), {0}], ids=["query", "text"])
def test_page_table_joins_the_mappings_of_a_file(descriptor, other_inodes):
    status = os.fstat(descriptor)
    with mmap.mmap(descriptor, 8 * PAGE) as first, mmap.mmap(descriptor, 8 * PAGE, offset=4 * PAGE) as second:
        first[PAGE] = first[5 * PAGE] = second[2 * PAGE] = 1  # A write maps no other page.
        device = f"{os.major(status.st_dev)}:{os.minor(status.st_dev)}"
        table = PageTable(os.getpid(), device, {status.st_ino, *other_inodes})
        ranges = list(table.iterate_unmapped_ranges(status.st_ino, PAGE, 16 * PAGE))
        table.close()
    assert ranges == [(2 * PAGE, 5 * PAGE), (7 * PAGE, 16 * PAGE)]


def test_unreadable_process_has_no_mapped_pages():
    assert list(PageTable(1 << 30, "0:1", {1}).iterate_unmapped_ranges(1, 0, PAGE)) == [(0, PAGE)]


def add_ranges(budget, descriptor, offsets):
    thread_id = threading.get_native_id()
    return [
        budget.try_add_range(1, descriptor, start, start + MAX_RANGE_BYTES, thread_id) for start in offsets
    ]


def test_full_budget_refuses_ranges_until_a_sweep(descriptor):
    budget, offsets = PageBudget(), range(0, 10 * MAX_RANGE_BYTES, MAX_RANGE_BYTES)
    budget.capacity_bytes = 8 * MAX_RANGE_BYTES
    assert add_ranges(budget, descriptor, [0, *offsets]) == [True] * 9 + [False] * 2
    assert budget.sweep_event.is_set()
    budget.sweep_ranges(set())
    assert budget.used_bytes == budget.get_kept_bytes()
    assert all(add_ranges(budget, descriptor, offsets[-2:]))
    budget.sweep_ranges({descriptor})
    assert budget.used_bytes == 0


@pytest.mark.parametrize("is_refault", [False, True])
def test_request_grows_only_for_faults_on_dropped_pages(descriptor, is_refault):
    budget, offsets = PageBudget(), range(0, 32 * MAX_RANGE_BYTES, 2 * MAX_RANGE_BYTES)
    budget.record_fault(1, 0)
    budget.capacity_bytes = INITIAL_REQUEST_BYTES
    add_ranges(budget, descriptor, offsets)
    budget.sweep_ranges({descriptor})
    for offset in offsets:
        budget.record_fault(1, offset + MAX_RANGE_BYTES * (not is_refault))
    assert budget.requested_bytes == INITIAL_REQUEST_BYTES * (1 + is_refault)
