"""The final writeback of a run's mount needs a thread while other requests wait for its end."""

import os
import subprocess
import sys

from tests.support.waiting import TIMEOUT_SECONDS, wait_until

# The writeback starts once the server has read as many MKDIR requests as it has threads.
EXHAUSTED_THREADS = """
import os, runpy, threading
from pinch.worker.mount.fuse import kernel, polling, threads
from pinch.worker.mount import server
threads.MAX_THREAD_COUNT = 4
requests, read_request = threading.Semaphore(0), polling.RequestReader.read_request
def count_request(self, buffers):
    length = read_request(self, buffers)
    if kernel.IN_HEADER.unpack_from(buffers[0])[0] == kernel.Opcode.MKDIR and os.path.exists("paused"):
        requests.release()
    return length
polling.RequestReader.read_request = count_request
invalidate_open_files = server.FuseServer.invalidate_open_files
def start_writeback(self):
    if not self._writeback_end.is_set() and not os.path.exists("paused"):
        open("paused", "w").close()
        open("resume", "w").close()
        for _ in range(threads.MAX_THREAD_COUNT):
            requests.acquire()
    invalidate_open_files(self)
server.FuseServer.invalidate_open_files = start_writeback
runpy.run_module("pinch", run_name="__main__")
"""
WRITER = """
import concurrent.futures, mmap, os, signal
data = os.environ["PINCH_DATA"]
for index in range(8):
    os.mkdir(f"{data}/{index}")
os.ftruncate(descriptor := os.open(f"{data}/rows", os.O_RDWR | os.O_CREAT), 1)
rows = mmap.mmap(descriptor, 1)
if os.fork():
    os.kill(os.getpid(), signal.SIGTERM)
open("resume").read()
rows[0] = 1
with concurrent.futures.ThreadPoolExecutor(8) as executor:
    futures = [executor.submit(os.mkdir, f"{data}/{index}/new") for index in range(8)]
with open("errors.new", "w") as file:
    file.write("".join(str(future.exception() or "") for future in futures))
os.rename("errors.new", "errors")
"""


def test_more_late_writers_than_threads_continue_the_output(cluster, tmp_path):
    label = cluster.publish_files({"value": b"one\n"}).label
    os.mkfifo(tmp_path / "resume")
    arguments = ["run", label, "--output-directory", "output", "--", sys.executable, "-c", WRITER]
    subprocess.run(
        [sys.executable, "-c", EXHAUSTED_THREADS, *arguments],
        cwd=tmp_path,
        env=cluster.environment,
        timeout=TIMEOUT_SECONDS,
    )
    wait_until((tmp_path / "errors").exists)
    assert (tmp_path / "errors").read_text() == ""
    assert len(list(tmp_path.glob("output/*/new"))) == 8
