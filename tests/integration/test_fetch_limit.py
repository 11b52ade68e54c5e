"""What --max-fetch counts, and what it stops."""

import pytest

from tests.support.runs import Analysis
from tests.support.trees import create_random_bytes

MIB = 1 << 20


@pytest.mark.parametrize("max_fetch", ["100%", "16MiB"])
def test_blocks_that_were_fetched_before_are_prefetched_at_the_limit(cluster, tmp_path, max_fetch):
    files = {"data.bin": create_random_bytes(16 * MIB, 1)}
    if max_fetch != "100%":
        files["unread.bin"] = create_random_bytes(MIB, 2)
    code = """
        import pinch
        dataset = pinch.open()
        for _ in range(4):
            with dataset.open("data.bin") as file:
                while file.read(1 << 16):
                    pass
    """
    options = ["--cache-budget", "4MiB", "--max-fetch", max_fetch, "--no-mount"]
    report = Analysis(cluster, cluster.publish_files(files).label, code, tmp_path, options).finish().report
    assert sum(item["used_blocks"] for item in report["predictors"].values()) > 2 * 256
