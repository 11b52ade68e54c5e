"""A run's background job continues its --max-fetch count under its limit, and counts no block twice."""

import contextlib
import os
import select
import signal

import pytest

from tests.support.cluster import PINCH_COMMAND
from tests.support.runs import Analysis
from tests.support.trees import create_random_bytes
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

BACKGROUND_OPTIONS = ["--background-timeout", TIMEOUT_SECONDS]
CODE = """
    import os, sys, time
    def read_file(name):
        with open(f"{sys.argv[1]}/{name}", "rb", buffering=0) as file:
            print(name, len(file.read()), flush=True)
    read_file("0.bin")
    parent_pid = os.getpid()
    if not os.fork():
        while os.getppid() == parent_pid:
            time.sleep(0.01)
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
        ["--max-fetch", "2.5MiB", "--with", second_label, *BACKGROUND_OPTIONS],
        [f"{{data:{label.partition('@')[0]}}}"],
        ["sh", "-c", 'exec "$@" 2> "$0"', log_file],
    )
    for name in ("0.bin", "0.bin", "1.bin"):
        assert analysis.process.stdout.readline() == f"{name} {1 << 20}\n"
    wait_until(lambda: "pinch limit " in log_file.read_text())
    cluster.run_pinch("limit", log_file.read_text().split("pinch limit ")[1].split()[0], "100%")
    assert analysis.process.stdout.readline() == f"2.bin {1 << 20}\n"
    assert analysis.finish().report["distinct_bytes_read"] == 3 << 20
    assert log_file.read_text().count("transferred") == 1


@pytest.mark.parametrize("is_raised", [False, True])
@pytest.mark.parametrize(("is_first_dataset", "earlier_mib"), [(False, 20), (False, 0), (True, 0)])
def test_background_reader_has_the_limit_of_its_run(
    cluster, tmp_path, is_raised, is_first_dataset, earlier_mib
):
    """The version fits the run's budget, but not half of it."""
    code = """
        import os, subprocess, sys, time
        path, earlier_mib, *limit_command = sys.argv[1:]
        if limit_command:
            subprocess.run([*limit_command, os.environ["PINCH_AGENT"], "100%"], check=True, stdout=2)
        if int(earlier_mib):
            with open(path, "rb") as file:
                file.read(int(earlier_mib) << 20)
        parent_pid = os.getpid()
        if not os.fork():
            while os.getppid() == parent_pid:
                time.sleep(0.01)
            with open(path, "rb") as file:
                print(len(file.read()), flush=True)
    """
    label = cluster.publish_files({"data.bin": create_random_bytes(24 << 20, 1)}).label
    other_label = cluster.publish_files({"other": b"x"}).label
    main_label, second_label = (label, other_label) if is_first_dataset else (other_label, label)
    options = ["--cache-budget", "32MiB", "--with", second_label, *["--max-fetch", "1MiB"] * is_raised]
    arguments = [f"{{data:{label.partition('@')[0]}}}/data.bin", earlier_mib]
    arguments += [*PINCH_COMMAND, "limit"] * is_raised
    log_file = tmp_path / "stderr.txt"
    prefix = ["sh", "-c", 'exec "$@" 2> "$0"', log_file]
    log_file.touch()
    analysis = Analysis(cluster, main_label, code, tmp_path, options + BACKGROUND_OPTIONS, arguments, prefix)
    try:
        output = analysis.process.stdout
        wait_until(lambda: select.select([output], [], [], 0)[0] or "are stalled" in log_file.read_text())
        assert "are stalled" not in log_file.read_text()
        assert output.readline() == f"{24 << 20}\n"
        analysis.finish()
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(analysis.process.pid, signal.SIGKILL)
