"""What --max-fetch counts, and what it stops."""

import os
import signal
import subprocess
import time

import pytest

from pinch.worker.agent.metadata_client import FINAL_TIMEOUT_SECONDS
from tests.support.runs import Analysis
from tests.support.trees import create_random_bytes, create_random_files
from tests.support.waiting import TIMEOUT_SECONDS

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


@pytest.fixture(scope="module")
def inline_version(cluster):
    return cluster.publish_files(create_random_files(2000, 2000, 3))


READ_ALL = """
    import os
    print(sum(len(open(entry.path, "rb").read()) for entry in os.scandir(os.environ["PINCH_DATA"])))
"""


def test_inline_files_stall_at_the_limit(cluster, inline_version, tmp_path):
    options = ["--max-fetch", "10%", "--stall-timeout", "0.2"]
    outcome = Analysis(cluster, inline_version.label, READ_ALL, tmp_path, options).finish(69)
    assert "was not fetched, because the run reached the --max-fetch limit" in outcome.stderr
    assert 0.1 < outcome.report["distinct_bytes_fetched"] / inline_version.size < 0.25


def test_raised_limit_resumes_reads_of_inline_files_and_the_share_counts_them(
    cluster, inline_version, tmp_path
):
    analysis = Analysis(
        cluster, inline_version.label, READ_ALL + "    pass", tmp_path, ["--max-fetch", "10%"]
    )
    notice = analysis.process.stderr.readline()
    cluster.run_pinch(*notice.rpartition(": pinch ")[2].split())
    outcome = analysis.finish()
    assert int(outcome.stdout) == outcome.report["bytes_read"] == inline_version.size
    assert inline_version.size < outcome.report["distinct_bytes_fetched"] < 1.1 * inline_version.size
    assert "fetched 100.00% of" in outcome.stderr


def test_listing_and_stat_transfer_no_file_contents(cluster, inline_version, tmp_path):
    code = """
        import os
        print(sum(entry.stat().st_size for entry in os.scandir(os.environ["PINCH_DATA"])))
    """
    outcome = Analysis(cluster, inline_version.label, code, tmp_path).finish()
    assert int(outcome.stdout) == inline_version.size
    assert 0 < outcome.report["bytes_fetched"] <= outcome.report["distinct_bytes_fetched"] < 40 * 2000


def test_suspension_of_the_launcher_alone_does_not_count_towards_a_stall(cluster, tmp_path):
    """Ctrl-Z does not reach the agent, which has its own session."""
    version = cluster.publish_files({"data.bin": create_random_bytes(4 << 20, 1)})
    code = 'import os; print(len(open(os.environ["PINCH_DATA"] + "/data.bin", "rb").read()))'
    analysis = Analysis(
        cluster, version.label, code, tmp_path, ["--max-fetch", "1MiB", "--stall-timeout", "10"]
    )
    line = next(line for line in analysis.process.stderr if "pinch limit " in line)
    os.killpg(analysis.process.pid, signal.SIGSTOP)
    try:
        time.sleep(11)
        cluster.run_pinch("limit", *line.split("pinch limit ")[1].split())
    finally:
        os.killpg(analysis.process.pid, signal.SIGCONT)
    assert analysis.finish().stdout == f"{4 << 20}\n"


@pytest.mark.node_fault
def test_repeat_is_refused_after_a_slow_upload_of_the_trace(create_cluster, tmp_path, monkeypatch):
    cluster = create_cluster()
    version = cluster.publish_files({"data.bin": create_random_bytes(4 * MIB, 1)})
    (directory := tmp_path / "work").mkdir()
    monkeypatch.chdir(directory)
    code = "import os; open(os.environ['PINCH_DATA'] + '/data.bin', 'rb').read()"
    options = ["--max-fetch", "1MiB"]
    analysis = Analysis(cluster, version.label, code, directory, options)
    assert "pinch limit" in analysis.process.stderr.readline()
    cluster.pause_node(cluster.metadata_names[0])
    analysis.process.terminate()
    with pytest.raises(subprocess.TimeoutExpired):  # Other runs end after FINAL_TIMEOUT_SECONDS.
        analysis.process.wait(3 * FINAL_TIMEOUT_SECONDS)
    cluster.resume_node(cluster.metadata_names[0])
    analysis.process.communicate(timeout=TIMEOUT_SECONDS)
    repeat = Analysis(cluster, version.label, code, directory, [*options, "--stall-timeout", "1"])
    assert "identical earlier run" in repeat.finish(75).stderr
