"""The inference process under a real agent."""

import hashlib

import numpy as np
import psutil
import pytest

from tests.support.runs import Analysis
from tests.support.waiting import wait_until

ROW_BYTES = 512
READ_BYTES = 4096
SAMPLE_COUNT = 80_000
EVENT_COUNT = 40
# It reports after 12 events and continues on a line of input. With "wait", it first polls the cache until
# the next event is there, so that nothing depends on how fast inference is.
EVOKED_RESPONSE = """
    import csv, hashlib, io, mmap, os, sys, time
    import pinch
    dataset = pinch.open(os.environ["PINCH_VERSION"])
    if root := os.environ.get("PINCH_DATA"):
        text = open(root + "/events.tsv").read()
        with open(root + "/signal.bin", "rb") as mapped_file:
            signal = mmap.mmap(mapped_file.fileno(), 0, prot=mmap.PROT_READ)
    else:
        text, signal = dataset.open("events.tsv").read().decode(), dataset.open("signal.bin")
    events = csv.DictReader(io.StringIO(text), delimiter="\\t")
    offsets = [512 * int(event["sample"]) for event in events if event["type"] == "left"]
    digest = hashlib.sha256()
    for index, offset in enumerate(offsets):
        if index == 12:
            print("ready", flush=True)
            if sys.stdin.readline() == "wait\\n":
                while dataset.reader.read_if_cached(dataset.find_file("signal.bin"), offset, 4096) is None:
                    time.sleep(0.01)
        signal.seek(offset)
        digest.update(signal.read(4096))
    print(digest.hexdigest())
"""


@pytest.fixture(scope="module")
def study():
    """Return the files and the analysis's output. The table is small enough to be inline in the manifest."""
    generator = np.random.default_rng(0)
    signal = generator.bytes(SAMPLE_COUNT * ROW_BYTES)
    samples = np.cumsum(generator.integers(300, 1500, 2 * EVENT_COUNT))
    types = generator.permutation(["left", "right"] * EVENT_COUNT)
    # The 13th event lies far before the first 12, where no other predictor would fetch it.
    first_row = np.flatnonzero(types == "left")[-12]
    samples, types = np.roll(samples, -first_row), np.roll(types, -first_row)
    table = "sample\ttype\n" + "".join(map("{}\t{}\n".format, samples, types))
    windows = b"".join(
        signal[offset : offset + READ_BYTES] for offset in ROW_BYTES * samples[types == "left"]
    )
    return {"signal.bin": signal, "events.tsv": table.encode()}, hashlib.sha256(windows).hexdigest()


def start_analysis(cluster, reference, directory, *options):
    """Return the analysis, paused after its first events, and the agent's children."""
    analysis = Analysis(cluster, reference, EVOKED_RESPONSE, directory, options)
    assert analysis.process.stdout.readline() == "ready\n"
    return analysis, analysis.get_children()[0].children


def has_exited(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


@pytest.mark.parametrize("options", [(), ("--no-mount",)], ids=["mmap", "handles"])
def test_first_run_is_predicted(cluster, study, tmp_path, options):
    files, expected = study
    analysis, get_children = start_analysis(cluster, cluster.publish_files(files).label, tmp_path, *options)
    wait_until(get_children)
    (process,) = get_children()
    outcome = analysis.finish(text="wait\n")
    assert outcome.stdout.strip() == expected
    assert outcome.report["predictors"]["lookahead"]["used_blocks"]
    if options:
        assert outcome.report["bytes_read"] == (EVENT_COUNT + 1) * READ_BYTES + len(files["events.tsv"])
    wait_until(lambda: has_exited(process))


@pytest.mark.parametrize("action", ["kill", "suspend"])
def test_run_outlives_the_process(cluster, study, tmp_path, action):
    files, expected = study
    analysis, get_children = start_analysis(
        cluster, cluster.publish_files(files).label, tmp_path, "--no-mount"
    )
    wait_until(get_children)
    (process,) = get_children()
    # It asks to die with the agent once it has started.
    wait_until(lambda: process.rlimit(psutil.RLIMIT_DATA)[0] != psutil.RLIM_INFINITY)
    getattr(process, action)()
    assert analysis.finish(text="\n").stdout.strip() == expected
    wait_until(lambda: has_exited(process))


@pytest.mark.parametrize("options", [(), ("--no-prefetch",)], ids=["rerun", "no-prefetch"])
def test_process_is_not_started_needlessly(cluster, study, tmp_path, options):
    files, expected = study
    reference = cluster.publish_files(files).label
    start_analysis(cluster, reference, tmp_path, "--no-mount")[0].finish(text="\n")
    analysis, get_children = start_analysis(cluster, reference, tmp_path, "--no-mount", *options)
    assert not get_children()
    assert analysis.finish(text="\n").stdout.strip() == expected


def test_process_that_is_suspended_during_its_imports_ends_with_the_run(cluster, study, tmp_path):
    files, expected = study
    analysis = Analysis(
        cluster, cluster.publish_files(files).label, EVOKED_RESPONSE, tmp_path, ["--no-mount"]
    )
    wait_until(lambda: analysis.get_children() and analysis.get_children()[0].children())
    (process,) = analysis.get_children()[0].children()
    wait_until(lambda: "serve_agent" in " ".join(process.cmdline()))  # Until then, the agent is in vfork.
    process.suspend()
    assert analysis.process.stdout.readline() == "ready\n"
    assert analysis.finish(text="\n").stdout.strip() == expected
    wait_until(lambda: has_exited(process))
