"""A scratch disk that fills or fails during a run, and `ulimit`."""

import contextlib
import hashlib
import json
import os
import resource
import shutil
import subprocess
import sys
import tempfile

import pytest

from benchmarks.cgroup import create_memory_cgroup
from pinch.worker.agent import scratch
from tests.faults.test_known_issues import check_symptom, mark_known_issue
from tests.support.cluster import PINCH_COMMAND
from tests.support.runs import Analysis
from tests.support.trees import create_random_bytes
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

MIB = 1 << 20
CONTENT = create_random_bytes(96 * MIB, 1)
READ_COUNT = 1500
RANDOM_READS = f"""
    import os, random
    descriptor, generator = os.open(os.environ["PINCH_DATA"] + "/data.bin", os.O_RDONLY), random.Random(1)
    print(flush=True)
    input()
    for _ in range({READ_COUNT}):
        assert len(os.pread(descriptor, 4096, generator.randrange({len(CONTENT)} // 4096) * 4096)) == 4096
"""
CHECKSUM = """
    import hashlib, os
    print(hashlib.file_digest(open(os.environ["PINCH_DATA"] + "/data.bin", "rb"), "md5").hexdigest())
"""


@pytest.fixture(scope="module")
def version(cluster):
    return cluster.publish_files({"data.bin": CONTENT})


@pytest.fixture
def scratch_directory(tmp_path):
    image, directory = tmp_path / "scratch.img", tmp_path / "scratch"
    directory.mkdir()
    with image.open("wb") as file:
        file.truncate(400 * MIB)
    subprocess.run(["mkfs.ext4", "-q", "-m0", image], check=True)
    subprocess.run(["mount", "-o", "loop", image, directory], check=True)
    yield directory
    subprocess.run(["umount", "--lazy", directory], check=True)
    image.unlink()


def fill_disk(directory, agent):
    status = os.statvfs(directory)
    with (directory / "intermediate.bin").open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, status.f_bavail * status.f_frsize - 8 * MIB)


def abort_file_system(directory, agent):
    """What ext4 does after an I/O error: every write fails."""
    subprocess.run(["mount", "-o", "remount,abort", directory], check=False, capture_output=True)


def limit_file_growth(directory, agent):
    """As under a quota, writes fail although the file system has free space."""
    resource.prlimit(agent.pid, resource.RLIMIT_FSIZE, (2 * MIB, 2 * MIB))


def start_random_reads(cluster, directory, cache_directory, options=()):
    version = cluster.publish_files({"data.bin": CONTENT})  # It has no traces.
    variables = {"SLURM_MEM_PER_NODE": "64", "PINCH_CACHE_DIR": str(cache_directory)}
    analysis = Analysis(cluster, version.label, RANDOM_READS, directory, options, variables=variables)
    analysis.process.stdout.readline()
    return analysis


@pytest.fixture(scope="module")
def fetched_bytes_without_disk(cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("control")
    options = ["--cache-budget", "16MiB", "--max-fetch", "1GiB"]
    return start_random_reads(cluster, directory, directory, options).finish(0, "\n").report["bytes_fetched"]


@pytest.mark.parametrize("inject_fault", [fill_disk, abort_file_system, limit_file_growth])
def test_failing_scratch_disk_causes_no_fetch_storm(
    cluster, tmp_path, scratch_directory, fetched_bytes_without_disk, inject_fault
):
    analysis = start_random_reads(cluster, tmp_path, scratch_directory)
    inject_fault(scratch_directory, analysis.get_children()[0])
    report = analysis.finish(0, "\n").report
    assert report["cache_budget_bytes"] > len(CONTENT)
    assert report["bytes_fetched"] < 2 * fetched_bytes_without_disk + len(CONTENT)


def test_default_budgets_of_concurrent_runs_share_the_disk(cluster, tmp_path, scratch_directory):
    """Each run starts with half of the disk as its budget, and together they read more than it holds."""
    free_bytes = shutil.disk_usage(scratch_directory).free
    label = cluster.publish_files({"data.bin": CONTENT}).label
    code = f"    print(flush=True)\n    input()\n{CHECKSUM}\n    print(flush=True)\n    input()"
    variables = {"SLURM_MEM_PER_NODE": "64", "PINCH_CACHE_DIR": str(scratch_directory)}
    analyses = []
    for index in range(6):
        (directory := tmp_path / str(index)).mkdir()
        analyses.append(Analysis(cluster, label, code, directory, ["--no-prefetch"], variables=variables))
        assert analyses[-1].process.stdout.readline() == "\n"
    for analysis in analyses:
        print(file=analysis.process.stdin, flush=True)
    for analysis in analyses:
        assert analysis.process.stdout.readline() == hashlib.md5(CONTENT).hexdigest() + "\n"
    assert shutil.disk_usage(scratch_directory).free > free_bytes // 5
    assert (
        sum(analysis.finish(0, "\n").report["cache_budget_bytes"] for analysis in analyses) > 2 * free_bytes
    )


@pytest.fixture
def limit_prefix(request):
    """Below 1 GiB, the disk tier is buffered."""
    with create_memory_cgroup(request.param * MIB) as cgroup:
        yield cgroup.build_prefix()


@pytest.mark.parametrize("limit_prefix", [256], indirect=True)
@pytest.mark.parametrize("inject_fault", [fill_disk, abort_file_system, limit_file_growth])
def test_buffered_disk_tier_fails_between_two_passes(
    cluster, version, tmp_path, scratch_directory, limit_prefix, inject_fault
):
    code = f"{CHECKSUM}\n    print(flush=True)\n    input()\n{CHECKSUM}"
    options, variables = ["--max-fetch", "100%"], {"PINCH_CACHE_DIR": str(scratch_directory)}
    analysis = Analysis(cluster, version.label, code, tmp_path, options, (), limit_prefix, variables)
    expected_line = hashlib.md5(CONTENT).hexdigest() + "\n"
    assert [analysis.process.stdout.readline() for _ in range(2)] == [expected_line, "\n"]
    inject_fault(scratch_directory, analysis.get_children()[0])
    print(file=analysis.process.stdin, flush=True)
    outcome = analysis.finish()
    assert outcome.stdout == expected_line
    assert outcome.report["bytes_fetched"] < 2.5 * len(CONTENT)


@pytest.mark.parametrize(
    ("fetch_process_count", "limit_prefix"), [("0", 2048), ("2", 2048), ("0", 256)], indirect=["limit_prefix"]
)
def test_run_ends_while_its_scratch_disk_hangs(
    cluster, tmp_path, scratch_directory, fetch_process_count, limit_prefix
):
    """The first pass fills the disk tier. In the second, writes block every disk thread."""
    label = cluster.publish_files({"data.bin": CONTENT}).label
    code = f"{CHECKSUM}\n    print(flush=True)\n    input()\n{CHECKSUM}"
    variables = {"SLURM_MEM_PER_NODE": "64", "PINCH_CACHE_DIR": str(scratch_directory)}
    variables["PINCH_FETCH_PROCESSES"] = fetch_process_count
    analysis = Analysis(cluster, label, code, tmp_path, ["--max-fetch", "100%"], (), limit_prefix, variables)
    expected_line = hashlib.md5(CONTENT).hexdigest() + "\n"
    assert [analysis.process.stdout.readline() for _ in range(2)] == [expected_line, "\n"]
    subprocess.run(["fsfreeze", "--freeze", scratch_directory], check=True)
    try:
        print(file=analysis.process.stdin, flush=True)
        assert analysis.finish().stdout == expected_line  # It reads both pipes to their end.
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", scratch_directory], check=True)


@pytest.mark.parametrize(
    ("variable", "options"),
    [("PINCH_CACHE_DIR", []), ("PINCH_CACHE_DIR", ["--cache-budget", "200MiB"]), ("SLURM_TMPDIR", [])],
)
def test_run_starts_while_its_scratch_disk_hangs(
    cluster, version, tmp_path, scratch_directory, variable, options
):
    variables = {"SLURM_MEM_PER_NODE": "64", "PINCH_CACHE_DIR": "", variable: str(scratch_directory)}
    # An explicit budget above the version's size must still raise the default --max-fetch.
    options = ["--stall-timeout", "5", *(options or ["--max-fetch", "100%"])]
    subprocess.run(["fsfreeze", "--freeze", scratch_directory], check=True)
    try:
        outcome = Analysis(cluster, version.label, CHECKSUM, tmp_path, options, variables=variables).finish()
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", scratch_directory], check=True)
    assert outcome.stdout == hashlib.md5(CONTENT).hexdigest() + "\n"
    assert "the cache has no disk tier" in outcome.stderr


@contextlib.contextmanager
def freeze_disk(directory):
    subprocess.run(["fsfreeze", "--freeze", directory], check=True)
    try:
        yield
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", directory], check=True)


def call_pinch(environment, *arguments):
    """Read both pipes to their end. Unlike `subprocess.run`, a timeout does not wait for the exit."""
    pipes = dict.fromkeys(("stdout", "stderr"), subprocess.PIPE)
    process = subprocess.Popen([*PINCH_COMMAND, *arguments], env=environment, text=True, **pipes)
    stdout, stderr = process.communicate(timeout=TIMEOUT_SECONDS)
    assert process.returncode == 0, (stdout, stderr)
    return stdout, stderr


@pytest.mark.parametrize("variable", ["PINCH_CACHE_DIR", "TMPDIR"])
def test_doctor_ends_while_the_scratch_disk_hangs(cluster, scratch_directory, variable):
    environment = cluster.environment | {"PINCH_CACHE_DIR": "", variable: str(scratch_directory)}
    with freeze_disk(scratch_directory):
        stdout, _ = call_pinch(environment, "doctor")
    assert "warning Scratch space: the scratch disk has not responded" in stdout
    assert "ok      FUSE" in stdout


def test_plan_ends_while_the_scratch_disk_hangs(cluster, scratch_directory):
    label = cluster.publish_files({"data.bin": CONTENT[:MIB]}).label
    command = ["--", "sh", "-c", 'md5sum "$PINCH_DATA/data.bin"']
    call_pinch(cluster.environment, "run", label, *command)
    variables = {"SLURM_MEM_PER_NODE": "64", "PINCH_CACHE_DIR": str(scratch_directory)}
    with freeze_disk(scratch_directory):
        stdout, stderr = call_pinch(cluster.environment | variables, "plan", label, "--json", *command)
    assert json.loads(stdout)["cache_budget_bytes"] == 16 * MIB
    assert "the estimate has no disk tier" in stderr


@pytest.mark.parametrize("options", [[], ["--cache-budget", "200MiB"]])
def test_shared_agent_starts_while_its_scratch_disk_hangs(
    cluster, version, tmp_path, scratch_directory, options
):
    variables = {"PINCH_CACHE_DIR": str(scratch_directory)}
    environment = cluster.environment | variables
    try:
        with freeze_disk(scratch_directory):
            _, stderr = call_pinch(environment, "agent", "serve", "--detach", *options)
            assert "the agent has no disk cache" in stderr
            status = json.loads(call_pinch(environment, "agent", "status", "--json")[0])
            outcome = Analysis(cluster, version.label, CHECKSUM, tmp_path, variables=variables).finish()
    finally:
        cluster.run_pinch("agent", "stop", "--force", environment=environment, check=False)
    assert outcome.stdout == hashlib.md5(CONTENT).hexdigest() + "\n"
    assert outcome.report["cache_budget_bytes"] == status["cache_budget_bytes"]
    assert "no disk tier" not in outcome.stderr  # A private agent would print that.


def test_runs_of_a_shared_agent_return_their_shares_while_its_disk_hangs(
    cluster, version, tmp_path, scratch_directory
):
    variables = {"PINCH_CACHE_DIR": str(scratch_directory)}
    environment = cluster.environment | variables
    cluster.run_pinch(
        "agent", "serve", "--detach", "--cache-budget", "200MiB", "--max-runs", 1, environment=environment
    )
    subprocess.run(["fsfreeze", "--freeze", scratch_directory], check=True)
    try:
        for _ in range(2):
            analysis = Analysis(cluster, version.label, CHECKSUM, tmp_path, variables=variables)
            assert analysis.finish().stdout == hashlib.md5(CONTENT).hexdigest() + "\n"
            wait_until(
                lambda: (
                    not json.loads(
                        cluster.run_pinch("agent", "status", "--json", environment=environment).stdout
                    )["runs"]
                )
            )
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", scratch_directory], check=True)
        cluster.run_pinch("agent", "stop", "--force", environment=environment)


@pytest.mark.parametrize("upper_type", ["tmpfs", "ext4"])
def test_overlay_is_a_disk_only_if_its_upper_layer_is(tmp_path, scratch_directory, upper_type):
    script = f"""set -e
        [ {upper_type} = ext4 ] || mount -t tmpfs none {scratch_directory}
        cd {scratch_directory}; mkdir lower upper work merged
        mount -t overlay -o lowerdir=lower,upperdir=upper,workdir=work none merged
        {sys.executable} -c 'from pinch.worker.agent.scratch import *; print(get_free_disk_bytes("merged"))'
    """
    free_bytes = int(subprocess.check_output(["unshare", "--mount", "sh", "-c", script]))
    assert (free_bytes > 0) == (upper_type == "ext4")


@pytest.mark.parametrize("upper_type", ["tmpfs", "ext4"])
def test_fuse_file_system_is_a_disk_only_if_the_one_below_it_is(scratch_directory, monkeypatch, upper_type):
    """As through fuse-overlayfs, `stat` shows the upper layer, but seals and the type do not."""
    monkeypatch.setattr(scratch, "get_file_system_type", lambda descriptor: 0x65735546)
    monkeypatch.setattr(scratch, "F_GET_SEALS", -1)
    with tempfile.TemporaryDirectory(dir="/dev/shm" if upper_type == "tmpfs" else scratch_directory) as path:
        assert (scratch.get_free_disk_bytes(path) > 0) == (upper_type == "ext4")
        assert not os.listdir(path)


def test_fuse_overlay_on_tmpfs_is_no_disk(cluster, version, tmp_path):
    """A run's own mount is a FUSE overlay, whose upper layer is the output directory."""
    code = """
        import os
        from pinch.worker.agent.scratch import get_free_disk_bytes
        print(get_free_disk_bytes(os.environ["PINCH_DATA"]))
    """
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        options = ["--output-directory", f"{directory}/output"]
        free_bytes = int(Analysis(cluster, version.label, code, tmp_path, options).finish().stdout)
    assert free_bytes == 0


def test_budget_beyond_the_tables_is_lowered_openly_or_refused(cluster, version, tmp_path, scratch_directory):
    def start_analysis(budget):
        variables = {"SLURM_MEM_PER_NODE": "16", "PINCH_CACHE_DIR": str(scratch_directory)}
        return Analysis(cluster, version.label, "", tmp_path, ["--cache-budget", budget], variables=variables)

    outcome = start_analysis("200MiB").finish()
    assert 100 * MIB < outcome.report["cache_budget_bytes"] < 110 * MIB
    assert "the lower budget is in force" in outcome.stderr
    assert "Lower --cache-budget" in start_analysis("1GiB").finish(75).stderr


@pytest.mark.parametrize("limit_mib", [4, 30])
def test_default_budget_fits_the_file_size_limit(cluster, version, tmp_path, limit_mib):
    prefix = ["prlimit", f"--fsize={limit_mib * MIB}"]
    outcome = Analysis(
        cluster, version.label, CHECKSUM, tmp_path, ["--max-fetch", "100%"], (), prefix
    ).finish()
    assert outcome.stdout == hashlib.md5(CONTENT).hexdigest() + "\n"
    assert outcome.report["cache_budget_bytes"] <= 2 * limit_mib * MIB


def test_default_budget_fits_the_address_space_limit(cluster, version, tmp_path):
    prefix = ["prlimit", f"--as={1000 * MIB}"]
    outcome = Analysis(cluster, version.label, CHECKSUM, tmp_path, prefix=prefix).finish()
    assert outcome.stdout == hashlib.md5(CONTENT).hexdigest() + "\n"


@pytest.mark.parametrize("limit_mib, options", [(1, []), (30, ["--cache-budget", "256MiB"])])
def test_cache_above_the_file_size_limit_is_refused(cluster, version, tmp_path, limit_mib, options):
    prefix = ["prlimit", f"--fsize={limit_mib * MIB}"]
    stderr = Analysis(cluster, version.label, "", tmp_path, options, (), prefix).finish(75).stderr
    assert "`ulimit -f` allows" in stderr and "Traceback" not in stderr


@pytest.mark.parametrize(("file_count", "is_buffered"), [(1, False), (1, True), (2, True)])
def test_run_starts_if_its_scratch_disk_hangs_after_a_first_file(
    cluster, version, tmp_path, scratch_directory, file_count, is_buffered
):
    """The disk is frozen once the agent has created the file of its probe, or that of its cache.

    Only a buffered tier has a probe.
    """
    (site_directory := tmp_path / "site").mkdir()
    (site_directory / "sitecustomize.py").write_text(
        f"""if True:
        import itertools, os, subprocess

        def open_and_freeze(path, *arguments, counter=itertools.count(1), open=os.open, **options):
            descriptor = open(path, *arguments, **options)
            if str(path) == {str(scratch_directory)!r} and next(counter) == {file_count}:
                subprocess.run(["fsfreeze", "--freeze", path], check=True)
            return descriptor

        os.open = open_and_freeze
        """
    )
    variables = {"PINCH_CACHE_DIR": str(scratch_directory), "PYTHONPATH": str(site_directory)}
    if not is_buffered:
        variables["SLURM_MEM_PER_NODE"] = "64"
    options = ["--cache-budget", "200MiB"]
    with create_memory_cgroup((256 if is_buffered else 2048) * MIB) as cgroup:
        try:
            prefix = cgroup.build_prefix()
            outcome = Analysis(
                cluster, version.label, CHECKSUM, tmp_path, options, (), prefix, variables
            ).finish()
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", scratch_directory], check=True)
    assert outcome.stdout == hashlib.md5(CONTENT).hexdigest() + "\n"


@pytest.mark.parametrize("cache", ["default", "stated", "buffered", "shared"])
def test_cache_releases_scratch_space_to_the_analysis(cluster, tmp_path, scratch_directory, cache):
    """The output fits only without the cache. The second pass finds a truncated disk tier."""
    label = cluster.publish_files({"data.bin": CONTENT}).label
    output_mib = shutil.disk_usage(scratch_directory).free // MIB - 16
    code = f"""{CHECKSUM}
    print(flush=True)
    input()
    with open({str(scratch_directory / "output.bin")!r}, "wb") as file:
        for _ in range({output_mib}):
            file.write(b"x" * (1 << 20))
            file.flush()
            os.fsync(file.fileno())
    {CHECKSUM}"""
    variables = {"SLURM_MEM_PER_NODE": "96", "PINCH_CACHE_DIR": str(scratch_directory)}
    environment = cluster.environment | variables
    options = ["--max-fetch", "100%", *(["--cache-budget", "200MiB"] if cache == "stated" else [])]
    expected_line = hashlib.md5(CONTENT).hexdigest() + "\n"
    with contextlib.ExitStack() as stack:
        prefix = (
            stack.enter_context(create_memory_cgroup(256 * MIB)).build_prefix() if cache == "buffered" else []
        )
        if cache == "shared":
            cluster.run_pinch("agent", "serve", "--detach", "--max-runs", 1, environment=environment)
            stack.callback(cluster.run_pinch, "agent", "stop", "--force", environment=environment)
        analysis = Analysis(cluster, label, code, tmp_path, options, (), prefix, variables)
        assert [analysis.process.stdout.readline() for _ in range(2)] == [expected_line, "\n"]
        wait_until(lambda: shutil.disk_usage(scratch_directory).free < output_mib * MIB)
        print(file=analysis.process.stdin, flush=True)
        assert analysis.finish().stdout == expected_line


@mark_known_issue("N16: the disk tier yields only to space that has been taken")
def test_one_large_allocation_gets_the_space_of_the_cache(cluster, version, tmp_path, scratch_directory):
    status = os.statvfs(scratch_directory)
    code = f"""{CHECKSUM}
    try:
        descriptor = os.open("{scratch_directory}/large.bin", os.O_WRONLY | os.O_CREAT)
        os.posix_fallocate(descriptor, 0, {status.f_bavail * status.f_frsize - 16 * MIB})
    except OSError as error:
        print(error)
    """
    variables = {"SLURM_MEM_PER_NODE": "64", "PINCH_CACHE_DIR": str(scratch_directory)}
    outcome = Analysis(
        cluster, version.label, code, tmp_path, ["--max-fetch", "100%"], variables=variables
    ).finish()
    check_symptom("No space left" in outcome.stdout, outcome.stdout)
