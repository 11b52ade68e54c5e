"""An analysis gets the memory that the cache and the prediction process hold, without an OOM kill."""

import contextlib
import os
import resource
import subprocess
import zlib

import psutil
import pytest

from benchmarks.cgroup import create_memory_cgroup
from tests.support.runs import Analysis
from tests.support.trees import create_random_bytes
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

MIB = 1 << 20
CONTENT_BYTES = 96 * MIB
READER_CODE = f"""
    import os, random, sys, time, zlib
    if sys.argv[1] == "mount":
        file = open(os.environ["PINCH_DATA"] + "/data.bin", "rb")
    else:
        import pinch
        file = pinch.open().open("data.bin")

    def print_checksum():
        checksum = 0
        for index in random.Random(1).sample(range({CONTENT_BYTES} >> 18), {CONTENT_BYTES} >> 18):
            file.seek(index << 18)
            checksum ^= zlib.crc32(file.read(1 << 18))
        print(checksum, flush=True)
        input()
"""
# The local peak is about 195 MiB. With a full memory tier or the prediction process, 256 MiB do not suffice.
CODE = f"""{READER_CODE}
    print(flush=True)
    input()
    print_checksum()
    buffers = []
    for _ in range(95):
        buffers.append(b"x" * (2 << 20))
        time.sleep(0.02)
    print_checksum()
    buffers.clear()
    print_checksum()
"""


class OomKillError(Exception):
    """Unlike AssertionError, a failed setup cannot raise it."""


def has_prediction_process(agent):
    for child in agent.children():
        with contextlib.suppress(psutil.NoSuchProcess):
            if child.status() != psutil.STATUS_ZOMBIE:
                return True
    return False


def are_children_idle(agent):
    try:
        return all(child.status() == psutil.STATUS_SLEEPING for child in agent.children())
    except psutil.NoSuchProcess:
        return False


@pytest.mark.parametrize(("interface", "budget"), [("mount", "128MiB"), ("handles", "64MiB")])
@pytest.mark.parametrize("is_disk_failing", [False, True])
def test_cache_and_prediction_process_yield_to_the_analysis(
    cluster, tmp_path, interface, budget, is_disk_failing
):
    content = create_random_bytes(CONTENT_BYTES, 1)
    version = cluster.publish_files({"data.bin": content})
    expected_checksum = 0
    for offset in range(0, CONTENT_BYTES, 1 << 18):
        expected_checksum ^= zlib.crc32(content[offset : offset + (1 << 18)])
    options = ["--cache-budget", budget, "--max-fetch", "100%"]
    with create_memory_cgroup(256 * MIB) as cgroup:
        analysis = Analysis(
            cluster, version.label, CODE, tmp_path, options, [interface], cgroup.build_prefix()
        )

        def run_next_phase():
            print(file=analysis.process.stdin, flush=True)
            assert analysis.process.stdout.readline() == f"{expected_checksum}\n"

        assert analysis.process.stdout.readline() == "\n"
        agent = analysis.get_children()[0]
        if is_disk_failing:  # The blocks then stay in memory that the kernel cannot reclaim.
            resource.prlimit(agent.pid, resource.RLIMIT_FSIZE, (MIB, MIB))
        run_next_phase()
        wait_until(lambda: has_prediction_process(agent))
        if is_disk_failing:
            wait_until(lambda: cgroup.get_unreclaimable_bytes() > 80 * MIB, "a full memory tier")
        else:
            wait_until(lambda: are_children_idle(agent), "the prediction process's imports")
        run_next_phase()
        wait_until(lambda: not has_prediction_process(agent), "the end of the prediction process")
        run_next_phase()
        analysis.finish(0, "\n")
        assert cgroup.get_oom_kill_count() == 0


@pytest.mark.parametrize("interface", ["mount", "handles"])
def test_analysis_gets_the_memory_of_a_cache_that_is_in_the_page_cache(cluster, tmp_path, interface):
    """The agent is stopped, so only the kernel frees memory. Readers then find their blocks evicted."""
    content = create_random_bytes(CONTENT_BYTES, 1)
    version = cluster.publish_files({"data.bin": content})
    expected_checksum = 0
    for offset in range(0, CONTENT_BYTES, 1 << 18):
        expected_checksum ^= zlib.crc32(content[offset : offset + (1 << 18)])
    code = f"""{READER_CODE}
    print_checksum()
    print(len(b"x" * (170 << 20)), flush=True)
    print_checksum()
    """
    options = ["--max-fetch", "100%"]
    with create_memory_cgroup(256 * MIB) as cgroup:
        analysis = Analysis(
            cluster, version.label, code, tmp_path, options, [interface], cgroup.build_prefix()
        )
        assert analysis.process.stdout.readline() == f"{expected_checksum}\n"
        agent = analysis.get_children()[0]
        wait_until(lambda: has_prediction_process(agent) and are_children_idle(agent))
        wait_until(lambda: cgroup.read_counters("memory.stat")["shmem"] < 2 * MIB, "an empty memory tier")
        agent.suspend()
        try:
            print(file=analysis.process.stdin, flush=True)
            assert analysis.process.stdout.readline() == f"{170 * MIB}\n"
        finally:
            agent.resume()
        assert analysis.process.stdout.readline() == f"{expected_checksum}\n"
        assert analysis.finish(0, "\n").report["bytes_fetched"] < 1.25 * CONTENT_BYTES
        assert cgroup.get_oom_kill_count() == 0


def test_fixed_count_of_fetch_processes_is_lowered_to_what_fits(cluster, tmp_path):
    content = create_random_bytes(CONTENT_BYTES, 1)
    version = cluster.publish_files({"data.bin": content})
    code = """
        import os, zlib
        for _ in range(4):
            checksum = 0
            with open(os.environ["PINCH_DATA"] + "/data.bin", "rb") as file:
                while data := file.read(1 << 18):
                    checksum = zlib.crc32(data, checksum)
        print(checksum)
    """
    options, variables = ["--max-fetch", "100%"], {"PINCH_FETCH_PROCESSES": "8"}
    with create_memory_cgroup(128 * MIB) as cgroup:
        analysis = Analysis(
            cluster, version.label, code, tmp_path, options, (), cgroup.build_prefix(), variables
        )
        assert analysis.finish().stdout == f"{zlib.crc32(content)}\n"
        assert cgroup.get_oom_kill_count() == 0


def test_default_budgets_of_concurrent_runs_share_the_memory(cluster, tmp_path):
    """Four memory tiers of a quarter of the limit would leave nothing for any process."""
    version = cluster.publish_files({"data.bin": create_random_bytes(CONTENT_BYTES, 1)})
    code = """
        import os
        with open(os.environ["PINCH_DATA"] + "/data.bin", "rb") as file:
            print(sum(map(len, iter(lambda: file.read(1 << 18), b""))), flush=True)
        input()
    """
    with create_memory_cgroup(448 * MIB) as cgroup:
        analyses = []
        for index in range(4):
            (directory := tmp_path / str(index)).mkdir()
            analyses.append(Analysis(cluster, version.label, code, directory, prefix=cgroup.build_prefix()))
            assert analyses[-1].process.stdout.readline() == f"{CONTENT_BYTES}\n"
        for analysis in analyses:
            analysis.finish(0, "\n")
        assert cgroup.get_oom_kill_count() == 0


@pytest.mark.low_load
@pytest.mark.parametrize(
    ("budget", "read_mib", "epoch_count", "has_process", "allocated_mib"),
    [
        ("128MiB", 96, 1, True, 144),
        (None, 96, 1, True, 158),
        ("16MiB", 96, 1, False, 186),
        ("32MiB", 96, 1, False, 176),
        pytest.param(
            *(None, 20, 1, False, 184),
            marks=pytest.mark.xfail(strict=False, raises=OomKillError, reason="N34: it shows in 3% of runs"),
        ),
        ("64MiB", 96, 4, None, 146),
        ("64MiB", 48, 4, None, 156),
        pytest.param(
            *(None, 1, 1, False, 215),
            marks=pytest.mark.xfail(
                strict=True, raises=OomKillError, reason="an empty tier cannot pay for the larger processes"
            ),
        ),
    ],
)
def test_allocation_fits_a_small_worker_without_the_agent_reacting(
    cluster, tmp_path, budget, read_mib, epoch_count, has_process, allocated_mib
):
    """No allocation is too fast if it fits while the agent is stopped. Each size fitted the first release.

    With `has_process` None, the prediction process may run or not.
    """
    version = cluster.publish_files({"data.bin": create_random_bytes(read_mib * MIB, 1)})
    code = f"""
        import mmap, os, random
        descriptor = os.open(os.environ["PINCH_DATA"] + "/data.bin", os.O_RDONLY)
        generator = random.Random(1)
        order = generator.sample(range({read_mib} * 4), {read_mib} * 4)
        for _ in range({epoch_count}):
            for index in order:
                os.pread(descriptor, 1 << 18, index << 18)
            generator.shuffle(order)
        print(flush=True)
        input()
        with mmap.mmap(-1, {allocated_mib} << 20, mmap.MAP_PRIVATE | mmap.MAP_POPULATE):
            pass
        print(flush=True)
    """
    options = ["--max-fetch", "100%", *(["--cache-budget", budget] if budget else [])]
    with create_memory_cgroup(256 * MIB) as cgroup:
        analysis = Analysis(cluster, version.label, code, tmp_path, options, (), cgroup.build_prefix())
        assert analysis.process.stdout.readline() == "\n"
        agent = analysis.get_children()[0]
        if has_process:
            wait_until(lambda: has_prediction_process(agent))
        wait_until(lambda: are_children_idle(agent), "the end of the prediction process's imports")
        agent.suspend()
        try:
            print(file=analysis.process.stdin, flush=True)
            analysis.process.stdout.readline()
        finally:
            with contextlib.suppress(psutil.NoSuchProcess):  # The OOM killer has chosen it.
                agent.resume()
        if kill_count := cgroup.get_oom_kill_count():
            analysis.process.communicate(timeout=TIMEOUT_SECONDS)
            raise OomKillError(f"{kill_count} OOM kills")
        analysis.finish()


@pytest.mark.low_load
@pytest.mark.xfail(strict=True, raises=OomKillError, reason="N34: blocks take memory until their spill ends")
def test_allocation_fits_a_small_worker_while_spills_are_due(cluster, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(
        "from pinch.policy.scheduler.cache import Cache; Cache._count_early_spills = lambda cache: 0"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    test_allocation_fits_a_small_worker_without_the_agent_reacting(cluster, tmp_path, None, 20, 1, True, 184)


@pytest.mark.parametrize(
    ("budget", "working_set_mib"),
    [("16MiB", 12), ("32MiB", 24), ("64MiB", 40), ("64MiB", 48), ("48MiB", 30), ("128MiB", 96)],
)
def test_working_set_within_the_budget_stays_cached(cluster, tmp_path, budget, working_set_mib):
    version = cluster.publish_files({"data.bin": create_random_bytes(working_set_mib * MIB, 1)})
    code = f"""
        import os, random
        descriptor = os.open(os.environ["PINCH_DATA"] + "/data.bin", os.O_RDONLY)
        order, generator = list(range({working_set_mib} * 4)), random.Random(1)
        for _ in range(20):
            generator.shuffle(order)
            for index in order:
                os.pread(descriptor, 1 << 18, index << 18)
    """
    options = ["--cache-budget", budget]
    with create_memory_cgroup(256 * MIB) as cgroup:
        outcome = Analysis(
            cluster, version.label, code, tmp_path, options, (), cgroup.build_prefix()
        ).finish()
    # The prediction process displaces up to 30 MiB, which the tier regains after 4 MiB of refetches.
    assert outcome.report["bytes_fetched"] <= (working_set_mib + 48) * MIB


def test_scans_of_a_working_set_within_the_budget_fetch_it_less_than_twice(cluster, tmp_path):
    version = cluster.publish_files({"data.bin": create_random_bytes(24 * MIB, 1)})
    code = """
        import pinch
        with pinch.open().open("data.bin") as file:
            for _ in range(30):
                file.seek(0)
                while file.read(1 << 18):
                    pass
    """
    with create_memory_cgroup(256 * MIB) as cgroup:
        outcome = Analysis(
            cluster, version.label, code, tmp_path, ["--cache-budget", "32MiB"], (), cgroup.build_prefix()
        ).finish()
    assert outcome.report["bytes_fetched"] <= 48 * MIB


@pytest.mark.parametrize("constraint", ["tmpfs", "file_size_limit", "free_space"])
def test_budget_is_admitted_without_scratch_space_for_the_margin(cluster, tmp_path, constraint):
    """In 256 MiB, a budget of 128 MiB has a disk tier of 64 MiB, or 69.5 MiB with the margin."""
    content = create_random_bytes(CONTENT_BYTES, 1)
    version = cluster.publish_files({"data.bin": content})
    code = """
        import os, zlib
        for _ in range(2):
            checksum = 0
            with open(os.environ["PINCH_DATA"] + "/data.bin", "rb") as file:
                while data := file.read(1 << 20):
                    checksum = zlib.crc32(data, checksum)
            print(checksum)
    """
    with contextlib.ExitStack() as stack:
        prefix, variables = [], {}
        if constraint == "tmpfs":
            variables["PINCH_CACHE_DIR"] = "/dev/shm"
        elif constraint == "file_size_limit":
            prefix = ["prlimit", f"--fsize={64 * MIB}"]
        else:
            image, directory = tmp_path / "scratch.img", tmp_path / "scratch"
            directory.mkdir()
            subprocess.run(["mkfs.ext4", "-q", "-m0", image, "100M"], check=True)
            subprocess.run(["mount", "-o", "loop", image, directory], check=True)
            stack.callback(subprocess.run, ["umount", "--lazy", directory], check=True)
            status = os.statvfs(directory)
            with (directory / "other.bin").open("wb") as file:
                os.posix_fallocate(file.fileno(), 0, status.f_bavail * status.f_frsize - 67 * MIB)
            variables["PINCH_CACHE_DIR"] = str(directory)
        prefix = [*stack.enter_context(create_memory_cgroup(256 * MIB)).build_prefix(), *prefix]
        options = ["--cache-budget", "128MiB"]
        outcome = Analysis(cluster, version.label, code, tmp_path, options, (), prefix, variables).finish()
    assert outcome.stdout.split() == [str(zlib.crc32(content))] * 2


@pytest.mark.parametrize(("limit_mib", "budget"), [(900, "32MiB"), (512, "16MiB"), (244, None)])
def test_prediction_process_starts_beside_a_small_memory_tier(cluster, tmp_path, limit_mib, budget):
    version = cluster.publish_files({"data.bin": create_random_bytes(CONTENT_BYTES, 1)})
    code = f"""
        import os, random
        descriptor = os.open(os.environ["PINCH_DATA"] + "/data.bin", os.O_RDONLY)
        for index in random.Random(1).sample(range({CONTENT_BYTES} >> 18), {CONTENT_BYTES} >> 18):
            os.pread(descriptor, 1 << 18, index << 18)
        print(flush=True)
        input()
    """
    options = ["--max-fetch", "100%", *(["--cache-budget", budget] if budget else [])]
    with create_memory_cgroup(limit_mib * MIB) as cgroup:
        analysis = Analysis(cluster, version.label, code, tmp_path, options, (), cgroup.build_prefix())
        assert analysis.process.stdout.readline() == "\n"
        try:
            wait_until(lambda: has_prediction_process(analysis.get_children()[0]))
        finally:
            analysis.finish(0, "\n")
