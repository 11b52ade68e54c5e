"""Open bugs of notebooks, and of scripts without a launcher."""

import json
import subprocess
import sys

import pytest

from tests.libraries.launching import create_variables
from tests.support.runs import run_script, write_script
from tests.support.waiting import TIMEOUT_SECONDS

METADATA = {
    "zarr_format": 2,
    "dtype": "|u1",
    "order": "C",
    "fill_value": 0,
    "compressor": None,
    "filters": None,
}
FILES = {
    f"{name}/{key}": content
    for name, size in (("small", 50_000), ("large", 500_000))
    for key, content in (
        (".zarray", json.dumps(METADATA | {"shape": [size], "chunks": [size]}).encode()),
        ("0", b"\x01" * size),
    )
}


@pytest.mark.pinned
@pytest.mark.xfail(strict=True, reason="N24: an interrupt leaves Zarr's threads in their reads")
def test_zarr_reads_again_after_an_interrupted_read(cluster, tmp_path):
    """The limit stalls only the large array."""
    code = """
        import contextlib, os, signal, sys, pinch, zarr

        os.environ["PINCH_ON_FAILURE"] = "wait"
        zarr.config.set({"threading.max_workers": 1})
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        dataset = pinch.open(sys.argv[1], max_fetch="200kB")
        for array in [zarr.open(dataset.get_store(name), mode="r") for name in ("large", "small")]:
            signal.alarm(2)
            with contextlib.suppress(KeyboardInterrupt):
                print(array[0], flush=True)
        os._exit(0)
    """
    assert run_script(cluster, code, tmp_path, cluster.publish_files(FILES).label).stdout == "1\n"


@pytest.mark.xfail(strict=True, reason="N26: the message goes to pytest's capture, which it never prints")
def test_failed_read_under_pytest_names_the_chunk(cluster, tmp_path):
    code = f"""
        import pinch

        def test_read():
            label = {cluster.publish_files(FILES).label!r}
            pinch.open(label, max_fetch="100kB", stall_timeout=0.1).open("large/0").read()
    """
    command = [sys.executable, "-m", "pytest", "-p", "no:cacheprovider", write_script(tmp_path, code)]
    environment = cluster.environment | create_variables()
    result = subprocess.run(
        command, env=environment, cwd=tmp_path, capture_output=True, text=True, timeout=TIMEOUT_SECONDS
    )
    assert result.returncode == 69 and "chunk 0 of large/0" in result.stdout + result.stderr


@pytest.mark.xfail(strict=True, reason="F554: nothing wakes a process 1 that ignores SIGINT")
def test_process_1_that_ignores_interrupts_is_ended(cluster, tmp_path):
    code = """
        import os, signal, sys

        signal.signal(signal.SIGINT, signal.SIG_IGN)
        if not os.fork():
            import pinch
            pinch.open(sys.argv[1], max_fetch="100kB", stall_timeout=0.1).open("large/0").read()
        os.wait()
    """
    script, label = write_script(tmp_path, code), cluster.publish_files(FILES).label
    command = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc", sys.executable, script, label]
    environment = cluster.environment | {"TMPDIR": str(tmp_path)}
    with subprocess.Popen(command, env=environment, stderr=subprocess.PIPE, text=True) as process:
        try:
            next(line for line in process.stderr if "the run failed" in line)
            assert process.wait(3)
        finally:
            process.kill()
