from pinch.worker.agent.scan_merger import MIN_SCAN_BYTES, ScanMerger

MIB, LENGTH = 1 << 20, 128 << 10


def create_scan(stream, start, stop):
    return [(offset / MIB, 7, offset, LENGTH, stream) for offset in range(start, stop, LENGTH)]


def test_concurrent_scans_become_reads_of_a_mib_after_their_start():
    records = sorted(create_scan(1, 0, 3 * MIB) + create_scan(2, 0, 3 * MIB))
    merged = ScanMerger().merge_records(records)
    assert merged == sorted(merged)
    for stream in (1, 2):
        lengths = [record[3] for record in merged if record[4] == stream]
        assert lengths == [LENGTH] * 3 + [MIB - MIN_SCAN_BYTES + LENGTH, MIB, MIB]


def test_scan_continues_across_batches_and_misses():
    merger = ScanMerger()
    merger.merge_records(create_scan(1, 0, MIB))
    merger.add_read(7, MIB, LENGTH, 1)
    merged = merger.merge_records(create_scan(1, MIB + LENGTH, 2 * MIB))
    assert [record[2:4] for record in merged] == [(MIB + LENGTH, MIB - LENGTH)]


def test_reads_after_a_jump_or_of_another_file_stay_separate():
    records = [(9, 7, 2 * MIB - LENGTH // 2, 10, 1), (9, 7, 2 * MIB - 100, 100, 1), (9, 8, 2 * MIB, 100, 1)]
    assert ScanMerger().merge_records(create_scan(1, 0, 2 * MIB - LENGTH) + records)[-3:] == records
