"""The pool of transfer processes ends after any error, and imports nothing from the working directory."""

import asyncio
import os
import signal
import threading
from multiprocessing.connection import Connection

import pytest

from pinch.common.errors import PinchError, UsageError
from pinch.tools.cluster.administration import call_cluster
from pinch.tools.iteration import chain_items
from pinch.tools.process_pool import BatchProcessPool
from tests.support.cluster import create_dataset_name
from tests.support.trees import create_random_bytes, write_tree


def create_handler(metadata):
    return handle_batch


async def handle_batch(batch):
    if batch == "fail":
        await asyncio.sleep(0.5)
        raise UsageError("the batch has failed")
    if batch in ("stall", "die"):  # In the middle of a result.

        def send_header(connection, data):
            os.write(connection.fileno(), len(data).to_bytes(4, "big"))
            if batch == "die":
                os.kill(os.getpid(), signal.SIGKILL)
            threading.Event().wait()

        Connection._send_bytes = send_header
    return batch


def run_batches(cluster, batches):
    results = []

    async def run_pool(metadata):
        pool = BatchProcessPool(cluster.config, metadata, 2)
        await pool.run_batches(create_handler, chain_items(batches), lambda _, result: results.append(result))

    call_cluster(run_pool, cluster.config)
    return results


@pytest.fixture(autouse=True)
def import_path(monkeypatch, tmp_path):
    """The processes import this module from the repository, which must not be the working directory."""
    monkeypatch.chdir(tmp_path)


def test_results_are_recorded_in_order(cluster):
    assert run_batches(cluster, range(50)) == list(range(50))


@pytest.mark.parametrize(
    ("batches", "message"), [(["fail", "stall", 1, 2], "has failed"), (["die", 1, 2, 3], "was killed")]
)
def test_pool_ends_although_a_process_has_sent_part_of_a_result(cluster, batches, message):
    with pytest.raises(PinchError, match=message):
        run_batches(cluster, batches)


def test_publish_executes_no_module_of_the_working_directory(cluster, tmp_path):
    script = f"open('{tmp_path}/executed', 'w')".encode()
    names = ("select", "selectors", "pickle", "struct", "socket", "signal", "array", "click", "uvloop")
    files = {f"{name}.py": script for name in names} | {"large": create_random_bytes(150 << 20, 1)}
    source = write_tree(tmp_path / "source", files)
    cluster.run_pinch("publish", ".", create_dataset_name(), "--processes", 2, cwd=source)
    assert not (tmp_path / "executed").exists()
