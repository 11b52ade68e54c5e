"""A mount's later agents continue the --max-fetch count, and count no block twice."""

import json

import pytest

from tests.support.runs import Analysis
from tests.support.trees import create_random_bytes
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

CODE = """
    import os, sys, time
    def read_file(name):
        with open(f"{sys.argv[1]}/{name}", "rb", buffering=0) as file:
            print(name, len(file.read()), flush=True)
    read_file("0.bin")
    if not os.fork():
        sys.stdin.readline()
        for name in ("0.bin", "1.bin", "2.bin"):
            read_file(name)
"""


@pytest.mark.parametrize("is_first_dataset", [True, False])
def test_background_reader_continues_the_count_and_is_recorded(cluster, tmp_path, is_first_dataset):
    files = {f"{index}.bin": create_random_bytes(1 << 20, index) for index in range(3)}
    label, other_label = cluster.publish_files(files).label, cluster.publish_files({"other": b"x"}).label
    main_label, second_label = (label, other_label) if is_first_dataset else (other_label, label)
    log_file = tmp_path / "stderr.txt"
    analysis = Analysis(
        cluster,
        main_label,
        CODE,
        tmp_path,
        ["--max-fetch", "2.5MiB", "--with", second_label],
        [f"{{data:{label.partition('@')[0]}}}"],
        ["sh", "-c", 'exec "$@" 2> "$0"', log_file],
        {"XDG_STATE_HOME": str(tmp_path / "state")},
    )
    assert analysis.process.wait(TIMEOUT_SECONDS) == 0
    print(file=analysis.process.stdin, flush=True)
    for name in ("0.bin", "0.bin", "1.bin"):
        assert analysis.process.stdout.readline() == f"{name} {1 << 20}\n"
    wait_until(lambda: "pinch limit " in log_file.read_text())
    cluster.run_pinch("limit", log_file.read_text().split("pinch limit ")[1].split()[0], "100%")
    assert analysis.process.stdout.readline() == f"2.bin {1 << 20}\n"

    def read_history():
        texts = [path.read_text() for path in sorted((tmp_path / "state/pinch/runs").iterdir())]
        return len(texts) == 2 and all(text.endswith("}") for text in texts) and list(map(json.loads, texts))

    assert wait_until(read_history)[1]["distinct_bytes_read"] == 3 << 20
    assert log_file.read_text().count("transferred") == 2
