"""Pinch's own processes fit the limits on address space, descriptors and processes, and a run always ends."""

import contextlib
import os
import signal
import subprocess
import tempfile
import uuid
import zlib
from pathlib import Path

import psutil
import pytest

from benchmarks.cgroup import create_memory_cgroup
from tests.support import users
from tests.support.cluster import PINCH_COMMAND
from tests.support.runs import Analysis
from tests.support.trees import create_random_bytes
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

pytestmark = pytest.mark.low_load

MIB = 1 << 20
CONTENT_BYTES = 64 * MIB
PARALLEL_READS = f"""
    import os, random, sys
    process_count = int(sys.argv[1])
    for seed in range(process_count):
        if not os.fork():
            generator, descriptor = random.Random(seed), os.open(os.environ["PINCH_DATA"] + "/data.bin", 0)
            for _ in range(640 // process_count):
                assert len(os.pread(descriptor, 65536, generator.randrange({CONTENT_BYTES} - 65536))) == 65536
            os._exit(0)
    sys.exit(any(os.wait()[1] for _ in range(process_count)))
"""


@pytest.fixture(scope="module")
def version(cluster):
    return cluster.publish_files({"data.bin": create_random_bytes(CONTENT_BYTES, 1)})


@contextlib.contextmanager
def create_pids_cgroup(limit):
    """Yield the file of its limit, and a command prefix that joins it."""
    root = Path("/sys/fs/cgroup")
    directory = (root / "pids" if (root / "pids").exists() else root) / f"pinch-test-{uuid.uuid4().hex[:8]}"
    directory.mkdir()
    try:
        (directory / "pids.max").write_text(str(limit))
        yield directory / "pids.max", ["sh", "-c", 'echo $$ > "$0" && exec "$@"', directory / "cgroup.procs"]
    finally:
        wait_until(lambda: not (directory / "cgroup.procs").read_text())
        directory.rmdir()


@pytest.mark.parametrize("limit", [f"--as={128 * MIB}", f"--as={256 * MIB}", "--nofile=64"])
def test_many_readers_of_the_mount_fit_the_limit(cluster, version, tmp_path, limit):
    options = ["--max-fetch", "100%"]
    Analysis(cluster, version.label, PARALLEL_READS, tmp_path, options, [64], ["prlimit", limit]).finish()


def test_more_reading_threads_than_the_agent_has_descriptors(cluster, version, tmp_path):
    code = """
        import multiprocessing, threading, zlib, pinch
        dataset, context = pinch.open(), multiprocessing.get_context("fork")
        barrier, results = context.Barrier(8 * 20), context.SimpleQueue()

        def read_window(index):
            with dataset.open("data.bin") as file:
                file.seek(index << 18)
                results.put(zlib.crc32(file.read(4096)))
            barrier.wait(100)

        def start_threads(first_index):
            for index in range(first_index, first_index + 20):
                threading.Thread(target=read_window, args=[index]).start()

        processes = [context.Process(target=start_threads, args=[20 * index]) for index in range(8)]
        for process in processes:
            process.start()
        for process in processes:
            process.join()
        print(sum(results.get() for _ in range(160) if not results.empty()))
    """
    options, prefix = ["--no-mount", "--max-fetch", "100%"], ["prlimit", "--nofile=128"]
    outcome = Analysis(cluster, version.label, code, tmp_path, options, (), prefix).finish()
    content = create_random_bytes(CONTENT_BYTES, 1)
    assert int(outcome.stdout) == sum(zlib.crc32(content[index << 18 :][:4096]) for index in range(160))


def test_run_continues_when_no_thread_can_start(cluster, version, tmp_path):
    code = """
        import mmap, os, zlib
        directory = os.environ["PINCH_DATA"]
        os.stat(directory)
        print("started", flush=True)
        input()
        with open(directory + "/data.bin", "rb") as file:
            for _ in range(2):
                file.seek(0)
                print(zlib.crc32(file.read()))
            print(zlib.crc32(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)))
        with open(directory + "/result", "w") as file:
            file.write("saved")
    """
    options = ["--max-fetch", "100%", "--cache-budget", "96MiB", "--output-directory", tmp_path / "output"]
    with create_pids_cgroup(1000) as (limit_file, prefix):
        variables = {"SLURM_MEM_PER_NODE": "64"}  # For a disk tier.
        analysis = Analysis(cluster, version.label, code, tmp_path, options, (), prefix, variables)
        assert analysis.process.stdout.readline() == "started\n"
        limit_file.write_text("1")
        outcome = analysis.finish(0, "\n")
    assert outcome.stdout == f"{zlib.crc32(create_random_bytes(CONTENT_BYTES, 1))}\n" * 3
    assert (tmp_path / "output/result").read_text() == "saved"


@pytest.mark.parametrize("name", ["ulimit -v", "ulimit -Hn", "pids.max", "/memory."])
def test_run_that_cannot_fit_is_refused(cluster, version, tmp_path, name):
    with create_pids_cgroup(6) as (_, pids_prefix), create_memory_cgroup(60 * MIB) as cgroup:
        prefix = {
            "ulimit -v": ["prlimit", f"--as={64 * MIB}"],
            "ulimit -Hn": ["prlimit", "--nofile=32"],
            "pids.max": pids_prefix,
            "/memory.": cgroup.build_prefix(),
        }[name]
        assert name in Analysis(cluster, version.label, "", tmp_path, prefix=prefix).finish(75).stderr


@pytest.mark.parametrize(("index", "name"), [(0, "agent"), (1, "mount server")])
def test_sigterm_ends_a_run_whose_helper_hangs(cluster, version, tmp_path, index, name):
    code = """
        import os
        descriptor = os.open(os.environ["PINCH_DATA"] + "/data.bin", os.O_RDONLY)
        print("started", flush=True)
        input()
        print("reading", flush=True)
        os.read(descriptor, 4096)
    """
    analysis = Analysis(cluster, version.label, code, tmp_path)
    assert analysis.process.stdout.readline() == "started\n"
    helper = analysis.get_children()[index]
    helper.suspend()
    try:
        print(file=analysis.process.stdin, flush=True)
        assert analysis.process.stdout.readline() == "reading\n"
        os.kill(analysis.process.pid, signal.SIGTERM)
        analysis.process.wait(TIMEOUT_SECONDS)
        assert f"the {name} was killed after hanging" in analysis.finish(69).stderr
    finally:
        with contextlib.suppress(psutil.NoSuchProcess):
            helper.kill()


def test_run_near_the_process_limit_of_a_user_is_refused_or_succeeds(cluster, version, on_node, monkeypatch):
    """Root is exempt from `ulimit -u`, which counts all tasks of a user, so each run has its own user ID."""
    statuses, content = [], create_random_bytes(CONTENT_BYTES, 1)[:100_000]
    with tempfile.TemporaryDirectory() as directory:
        os.chmod(directory, 0o777)
        config = Path(directory, "client.toml")
        config.write_bytes(Path(cluster.environment["PINCH_CONFIG"]).read_bytes())
        for limit in range(1, 15):
            monkeypatch.setattr(users, "USER_ID", 1_000_000 + os.getpid() * 16 + limit)
            (home := Path(directory, str(limit))).mkdir()
            os.chown(home, users.USER_ID, users.USER_ID)
            environment = cluster.environment | {"PINCH_CONFIG": str(config)}
            environment |= dict.fromkeys(("HOME", "XDG_STATE_HOME", "PINCH_CACHE_DIR", "TMPDIR"), str(home))
            command = [*on_node, *users.create_user_prefix(True), "env", "-C", home]
            command += ["prlimit", f"--nproc={limit}", *PINCH_COMMAND, "run", version.label]
            command += ["--", "cmp", "-n", "100000", "{data}/data.bin", "-"]
            result = subprocess.run(
                command, env=environment, input=content, capture_output=True, timeout=TIMEOUT_SECONDS
            )
            assert result.returncode in (0, 75) and b"Traceback" not in result.stderr, (limit, result.stderr)
            assert result.returncode == 0 or b"`ulimit -u`" in result.stderr, (limit, result.stderr)
            statuses.append(result.returncode)
    assert (statuses[0], statuses[-1]) == (75, 0)


def test_many_mapped_files_fit_the_descriptor_limit(cluster, tmp_path):
    code = """
        import mmap, os, sys
        for index in range(100):
            with open(f"{sys.argv[1]}/{index}", "rb") as file:
                mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)[:40_000]
        for index in range(20):  # Each takes a descriptor of the mount server.
            os.write(os.open(f"{sys.argv[1]}/{index}.new", os.O_WRONLY | os.O_CREAT), b"1")
    """
    label = cluster.publish_files({str(index): bytes(50_000) for index in range(100)}).label
    options = ["--output-directory", tmp_path / "output"]
    Analysis(cluster, label, code, tmp_path, options, ["{data}"], ["prlimit", "--nofile=64"]).finish()


def test_agent_does_not_inherit_an_ignored_sigchld(cluster, version, tmp_path):
    """It signals its children by ID, which is safe only until they are reaped."""
    prefix = ["env", "--ignore-signal=CHLD"]
    analysis = Analysis(cluster, version.label, "print(flush=True); input()", tmp_path, prefix=prefix)
    analysis.process.stdout.readline()
    status = Path(f"/proc/{analysis.get_children()[0].pid}/status").read_text()
    analysis.finish(0, "\n")
    assert not int(status.partition("SigIgn:")[2].split()[0], 16) >> signal.SIGCHLD - 1 & 1


def test_concurrent_stats_and_writes_of_a_mapped_file_fit_the_process_limit(cluster, version, tmp_path):
    code = """
        import mmap, os, sys, threading
        mapping = mmap.mmap(descriptor := os.open(sys.argv[1] + "/data.bin", os.O_RDWR), 0)
        mapping[0] = os.pwrite(descriptor, b"1", 1) + bool(os.fstat(descriptor))
        barrier = threading.Barrier(16)
        def use_file():
            barrier.wait()
            for index in range(50):
                mapping[0] = os.pwrite(descriptor, b"1", 1) + bool(os.fstat(descriptor))
        threads = [threading.Thread(target=use_file) for _ in range(15)]
        for thread in threads:
            thread.start()
        print(flush=True)
        input()
        use_file()
        for thread in threads:
            thread.join()
    """
    options = ["--output-directory", tmp_path / "output"]
    with create_pids_cgroup(1000) as (limit_file, prefix):
        analysis = Analysis(cluster, version.label, code, tmp_path, options, ["{data}"], prefix)
        analysis.process.stdout.readline()
        limit_file.write_text("1")
        analysis.finish(0, "\n")
