"""The mount server fills the predicted windows of a mapped file, and records only those that are read."""

import json

import pytest

from pinch.model.digest import BLOCK_BYTES
from pinch.mount.prefill import MAX_CREDIT
from tests.support.runs import Analysis
from tests.support.trees import create_random_bytes
from tests.support.waiting import TIMEOUT_SECONDS

WINDOW_COUNT = 300
CONTENT = create_random_bytes(WINDOW_COUNT * 3 * BLOCK_BYTES, 1)
CODE = f"""
    import ctypes, json, os, random, sys, time
    import numpy as np
    import pinch
    array = np.memmap(os.environ["PINCH_DATA"] + "/data.bin", np.uint8, sys.argv[1])
    offsets = [index * 3 * {BLOCK_BYTES} + 8192 for index in range(len(array) // (3 * {BLOCK_BYTES}))]
    random.Random(1).shuffle(offsets)
    pinch.open().prefetch([("data.bin", offset, 12_000) for offset in offsets])
    windows, remaining = {{}}, iter(offsets)

    def is_cached(offset):
        state, address = (ctypes.c_ubyte * 1)(), ctypes.c_void_p(array.ctypes.data + offset + 8192)
        assert ctypes.CDLL(None).mincore(address, 1, state) == 0
        return state[0] & 1

    def wait_until(condition):
        deadline = time.monotonic() + {TIMEOUT_SECONDS}
        while not condition():
            assert time.monotonic() < deadline
            time.sleep(0.001)

    def read_window(offset):
        windows[offset] = array[offset : offset + 12_000].tobytes().hex()

    for offset in remaining:  # Until the predictions have earned credit.
        time.sleep(0.005 + len(windows) / 2000)
        was_cached = is_cached(offset)
        read_window(offset)
        if was_cached:
            break
    remaining = list(remaining)
    skipped = remaining[30:60:10]
    if sys.argv[1] == "r+":  # Beyond the window, in a page that is filled with it.
        wait_until(lambda: is_cached(remaining[0]))
        array[remaining[0] + 50_000] ^= 1
        expected_byte = array[remaining[0] + 50_000]
    for offset in remaining[:70]:
        wait_until(lambda: is_cached(offset))
        if offset not in skipped:
            read_window(offset)
    wait_until(lambda: is_cached(remaining[69 + {MAX_CREDIT}]))
    assert not any(map(is_cached, skipped + remaining[70 + {MAX_CREDIT} :]))
    assert sys.argv[1] == "r" or array[remaining[0] + 50_000] == expected_byte
    print(json.dumps(windows))
"""


@pytest.mark.parametrize("mode", ["r", "r+"])
def test_predicted_windows_are_filled_and_only_the_read_ones_are_recorded(cluster, tmp_path, mode):
    version = cluster.publish_files({"data.bin": CONTENT})
    options = ["--cache-budget", "64MiB", "--max-fetch", "100%", "--output-directory", tmp_path / "output"]
    outcome = Analysis(cluster, version.label, CODE, tmp_path, options, [mode]).finish()
    windows = json.loads(outcome.stdout)
    assert all(CONTENT.startswith(bytes.fromhex(content), int(offset)) for offset, content in windows.items())
    assert outcome.report["distinct_bytes_read"] == len(windows) * BLOCK_BYTES


LIMITED_CODE = f"""
    import mmap, os, random, time
    import pinch
    mapping = mmap.mmap(os.open(os.environ["PINCH_DATA"] + "/data.bin", os.O_RDONLY), 0, prot=mmap.PROT_READ)
    offsets = random.Random(1).sample(range(0, len(mapping), 3 * {BLOCK_BYTES}), {WINDOW_COUNT})
    pinch.open().prefetch([("data.bin", offset, 12_000) for offset in offsets])
    for offset in offsets:
        print(len(mapping[offset : offset + 12_000]), flush=True)
        time.sleep(0.005)
"""


def test_a_predicted_reader_of_a_mapping_stops_at_the_fetch_limit(cluster, tmp_path):
    version = cluster.publish_files({"data.bin": CONTENT})
    options = ["--cache-budget", "8MiB", "--max-fetch", str(150 * BLOCK_BYTES), "--stall-timeout", "1"]
    outcome = Analysis(cluster, version.label, LIMITED_CODE, tmp_path, options).finish(69)
    assert len(outcome.stdout.split()) == 150
    assert outcome.report["distinct_bytes_read"] == 150 * BLOCK_BYTES
