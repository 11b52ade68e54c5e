import mmap
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from benchmarks.cache_sampler import find_unlinked_files
from benchmarks.cgroup import create_memory_cgroup
from pinch.common.system.resources import get_memory_limit
from pinch.model.digest import BLOCK_BYTES
from pinch.worker.agent import scratch, scratch_file
from tests.support.cluster import PINCH_COMMAND
from tests.support.runs import Analysis
from tests.support.trees import create_random_bytes
from tests.support.users import AS_NOBODY
from tests.support.waiting import wait_until

pytestmark = pytest.mark.low_load

MIB = 1 << 20
CONTENT = create_random_bytes(MIB, 1)


@pytest.fixture(scope="module")
def version(cluster):
    return cluster.publish_files({"data.bin": CONTENT})


def test_preempted_job_without_root_leaves_nothing_after_its_requeue(
    cluster, version, job_directory, on_node
):
    environment = cluster.environment | {"TMPDIR": str(job_directory)}
    environment.pop("PINCH_CACHE_DIR", None)
    command = [*on_node, *AS_NOBODY, *PINCH_COMMAND, "run", version.label, "--"]
    with create_memory_cgroup(256 * MIB) as cgroup:
        # `wc` has exited before its result is printed, so every listed process still exists below.
        script = 'echo $(wc -c < "$PINCH_DATA/data.bin"); exec sleep 999'
        job = subprocess.Popen(
            [*cgroup.build_prefix(), *command, "sh", "-c", script], env=environment, stdout=subprocess.PIPE
        )
        assert int(job.stdout.readline()) == len(CONTENT)
        process_ids = cgroup.get_process_ids()
        cache_files = [os.readlink(path) for pid in process_ids for path in find_unlinked_files(pid)]
        assert any(path.startswith(f"{job_directory}/") for path in cache_files)
        for signal_number in (signal.SIGSTOP, signal.SIGKILL):
            for process_id in process_ids:
                os.kill(process_id, signal_number)
        job.communicate()
        wait_until(lambda: not cgroup.get_process_ids())
    lock_file, results_directory = sorted(job_directory.iterdir())  # The home directory is not writable.
    assert lock_file.name == f".pinch-lock-{results_directory.name}"
    lock_file.unlink()
    results_directory.rmdir()
    assert subprocess.check_output([*command, "cat", "{data}/data.bin"], env=environment) == CONTENT
    wait_until(lambda: not os.listdir(job_directory))


def test_shared_agent_works_without_root_and_serves_only_its_user(cluster, version, job_directory, on_node):
    environment = cluster.environment | dict.fromkeys(("TMPDIR", "PINCH_CACHE_DIR"), str(job_directory))

    def run_as_nobody(*arguments):
        command = [*on_node, *AS_NOBODY, *PINCH_COMMAND, *arguments]
        return subprocess.run(command, env=environment, capture_output=True, check=True)

    run_as_nobody("agent", "serve", "--detach")
    try:
        results = [run_as_nobody("run", version.label, "--", "cat", "{data}/data.bin") for _ in range(2)]
        assert cluster.run_pinch("agent", "status", environment=environment, check=False).returncode == 69
    finally:
        run_as_nobody("agent", "stop")
    assert [result.stdout for result in results] == [CONTENT] * 2
    assert b"1 MiB from the shared cache" in results[1].stderr


@pytest.mark.parametrize("signal_number", [signal.SIGUSR1, signal.SIGXCPU, signal.SIGTERM])
def test_signal_and_exit_status_pass_through(cluster, version, tmp_path, signal_number):
    code = """
        import resource, time
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        print(flush=True)
        time.sleep(999)
    """
    analysis = Analysis(cluster, version.label, code, tmp_path)
    analysis.process.stdout.readline()
    analysis.process.send_signal(signal_number)
    assert analysis.finish(128 + signal_number).report["status"] == "failed"


def test_run_needs_no_standard_streams(cluster, version, tmp_path):
    command = [*PINCH_COMMAND, "run", version.label, "--", "cp", "{data}/data.bin", tmp_path]
    subprocess.run(["sh", "-c", '"$@" <&- >&- 2>&-', "sh", *command], env=cluster.environment, check=True)
    assert (tmp_path / "data.bin").read_bytes() == CONTENT


@pytest.mark.parametrize(
    "variables, free_mib, memory_mib, disk_mib",
    [
        ({"SLURM_MEM_PER_NODE": "1024"}, 1000, 256, 500),
        ({"SLURM_MEM_PER_CPU": "128", "SLURM_CPUS_ON_NODE": "2"}, 50_000, 64, 1024),
        ({"SLURM_MEM_PER_GPU": "256", "SLURM_GPUS_ON_NODE": "2"}, 1000, 128, 500),
        ({"SLURM_MEM_PER_NODE": "1024"}, 0, 256, 0),
    ],
)
def test_default_budget_fits_the_job(monkeypatch, variables, free_mib, memory_mib, disk_mib):
    for name, value in variables.items():
        monkeypatch.setenv(name, value)
    monkeypatch.setattr(scratch, "get_free_bytes", lambda descriptor: free_mib * MIB)
    budget = scratch.resolve_budget(None)
    assert get_memory_limit() == 4 * memory_mib * MIB
    assert budget.total_bytes == (memory_mib + disk_mib) * MIB
    assert budget.disk_slot_count * BLOCK_BYTES == disk_mib * MIB


@pytest.mark.parametrize(
    ("variables", "expected_mib"),
    [
        ({"TASKS_PER_NODE": "8", "NTASKS": "8"}, 32),
        ({"TASKS_PER_NODE": "8", "NTASKS_PER_NODE": "8"}, 32),
        ({"TASKS_PER_NODE": "128"}, 256),  # The CPUs of an exclusive job.
        ({"TASKS_PER_NODE": "8", "STEP_TASKS_PER_NODE": "2"}, 128),
        ({"TASKS_PER_NODE": "8(x2),4,1", "NTASKS": "21", "NODEID": "1"}, 32),
        ({"TASKS_PER_NODE": "8(x2),4,1", "NTASKS": "21", "NODEID": "2"}, 64),
        ({"TASKS_PER_NODE": "none", "NTASKS": "1", "NODEID": "-1"}, 256),
    ],
)
def test_tasks_of_a_job_share_its_memory(monkeypatch, variables, expected_mib):
    for name, value in (variables | {"MEM_PER_NODE": "1024"}).items():
        monkeypatch.setenv(f"SLURM_{name}", value)
    for budget in map(scratch.resolve_budget, (None, 512 * MIB)):
        assert budget.total_bytes - budget.disk_slot_count * BLOCK_BYTES < expected_mib * MIB + BLOCK_BYTES
    assert scratch.get_default_memory_bytes() == expected_mib * MIB
    assert scratch.get_default_memory_bytes(is_shared=True) == 256 * MIB


def test_memory_high_is_a_memory_limit(monkeypatch):
    contents = {
        "/proc/self/cgroup": "0::/job/step\n",
        "/sys/fs/cgroup/job/memory.high": f"{200 * MIB}\n",
        "/sys/fs/cgroup/job/step/memory.max": f"{300 * MIB}\n",
    }
    monkeypatch.setattr(Path, "read_text", lambda path: contents.get(str(path), "max\n"))
    assert get_memory_limit() == 200 * MIB


@pytest.mark.parametrize("directory", ["/dev/shm", "/absent"])
def test_temporary_directory_that_is_no_disk_is_not_used(monkeypatch, directory):
    monkeypatch.delenv("PINCH_CACHE_DIR", raising=False)
    monkeypatch.setenv("TMPDIR", directory)
    assert scratch.get_cache_directory() == Path("/var/tmp")


def test_default_cache_stops_growing_before_the_disk_is_full(monkeypatch, tmp_path):
    file, views = scratch.ScratchFile(tmp_path, 100 * MIB), [memoryview(mmap.mmap(-1, BLOCK_BYTES))]
    assert file.write_views(views, 0)
    monkeypatch.setattr(scratch_file, "get_free_bytes", lambda descriptor: 49 * MIB)
    assert not file.write_views(views, BLOCK_BYTES)
    assert file.write_views(views, 0)
    file.close()


def test_headroom_of_a_slurm_step_counts_the_rss_of_all_its_processes(tmp_path):
    """Without a cgroup, Slurm's OverMemoryKill counts shared memory once for each process."""
    code = """
import mmap, os
from pinch.common.system.memory_headroom import get_memory_headroom
memory, (read_end, write_end) = mmap.mmap(-1, 100 << 20), os.pipe()
pid = os.fork()
memory[:: mmap.PAGESIZE] = bytes(len(memory) // mmap.PAGESIZE)
if pid:
    os.write(write_end, b"1")
    os.wait()
else:
    os.read(read_end, 1)
    print(get_memory_headroom() >> 20)
"""
    (step := tmp_path / "slurmstepd").symlink_to("/bin/sh")
    command = [step, "-c", '"$@"; true', "sh", sys.executable, "-c", code]
    output = subprocess.check_output(command, env=os.environ | {"SLURM_MEM_PER_NODE": "1024"})
    assert 700 < int(output) < 824
