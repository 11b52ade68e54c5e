"""Lookahead under a real agent: what it predicts, and the rules for reading the analysis's memory."""

import contextlib
import functools
import hashlib
import json
import os
import re
import struct
import subprocess
import sys
import textwrap
from pathlib import Path

import msgspec
import numpy as np
import psutil
import pytest

from checker.allocation import find_script_agent
from pinch.model.digest import BLOCK_BYTES
from pinch.model.timeline import decode_timeline
from pinch.worker.reports.history import load_run
from tests.support.cluster import PINCH_COMMAND, create_dataset_name
from tests.support.users import AS_NOBODY, NOBODY_ID, USER_ID, create_user_prefix
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

SIGNAL = np.random.default_rng(0).bytes(96 << 20)
READ_BYTES = 4096
# In distinct blocks that are far apart, so that no other predictor fetches one of them.
OFFSETS = (np.random.default_rng(1).permutation(380) * 4 * BLOCK_BYTES + 8 * READ_BYTES).tolist()
DIGEST = hashlib.sha256(b"".join(SIGNAL[offset : offset + READ_BYTES] for offset in OFFSETS)).hexdigest()
# The first number is aligned like the offsets, so lookahead takes it for one. It rejects the second.
SECRET_NUMBERS, SECRET_TEXT = (382 * 4 * BLOCK_BYTES + 8 * READ_BYTES, 73_519_487), "hunter2-swordfish"
# Lookahead searches only after misses, so `follow` reads on, slowly, until five steps in a row are cached.
PROLOGUE = """
import ctypes, hashlib, mmap, os, sys, time
import numpy as np
import pinch
mode, label = sys.argv[1:3]
dataset = pinch.open(label)
offsets = np.random.default_rng(1).permutation(380)
offsets *= 4 * 65536  # In place, so that no freed copy explains the reads.
offsets += 8 * 4096
def open_signal(dataset):
    if mode == "handles":
        return dataset.open("signal.bin")
    file = open(os.environ["PINCH_DATA"] + "/signal.bin", "rb", buffering=0)
    return mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) if mode == "mmap" else file
def is_cached(dataset, path, offset):
    return dataset.reader.read_if_cached(dataset.find_file(path), int(offset), 1) is not None
def follow(offsets, dataset=dataset, waits=True, on_step=lambda index: None):
    signal, digest, hit_count = open_signal(dataset), hashlib.sha256(), 0
    for index, offset in enumerate(offsets):
        on_step(index)
        if waits and index > 12 and hit_count < 5:
            hit_count = hit_count + 1 if is_cached(dataset, "signal.bin", offset) else 0
            time.sleep(0 if hit_count else min(0.1 * (index - 12), 3))
        signal.seek(int(offset))
        digest.update(signal.read(4096))
    return digest.hexdigest()
def pause():
    print("paused", flush=True)
    sys.stdin.readline()
"""
LOOP = "print(follow(offsets))"
# Without lookahead there is nothing to wait for, except the search itself.
PAUSED_LOOP = "print(follow(offsets, waits=False, on_step=lambda index: index == 40 and pause()))"


class Job:
    """One run of a new dataset, whose files are all in `directory`."""

    def __init__(self, cluster, label, directory):
        self.directory, self.label = directory, label
        self.environment = cluster.environment | dict.fromkeys(
            ("TMPDIR", "PINCH_CACHE_DIR", "XDG_STATE_HOME"), str(directory)
        )

    def start(self, code, mode="handles", has_launcher=True, prefix=(), inner_prefix=(), **variables):
        launcher = [*PINCH_COMMAND, "run", self.label, "--max-fetch", "100%", "--"] * has_launcher
        script = [sys.executable, "-c", PROLOGUE + textwrap.dedent(code), mode, self.label]
        self.process = subprocess.Popen(
            list(map(str, [*prefix, *launcher, *inner_prefix, *script])),
            env=self.environment | variables,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )
        return self

    def wait_for_predictor(self):
        """Return the prediction process once it has its limits."""

        def find_process():
            parent = find_script_agent(self.process.pid) or psutil.Process(self.process.pid)
            for child in parent.children(recursive=True):
                with contextlib.suppress(psutil.Error, OSError, IndexError):
                    is_ready = read_limit(child, "data size") != "unlimited"
                    if is_ready and "lookahead.process" in " ".join(child.cmdline()):
                        return child
            return None

        return wait_until(find_process)

    def wait_for_pause(self):
        assert self.process.stdout.readline() == "paused\n", self.process.stderr.read()

    def finish(self, expected_output=DIGEST):
        stdout, self.stderr = self.process.communicate("\n", timeout=2 * TIMEOUT_SECONDS)
        assert (self.process.returncode, stdout.strip()) == (0, expected_output), self.stderr
        assert "a predictor failed" not in self.stderr
        return self.load_report()

    def load_report(self):
        return load_run(str(max((self.directory / "pinch" / "runs").glob("*.json"))))


def read_limit(process, name):
    """prlimit on another user's process would need CAP_SYS_RESOURCE."""
    return Path(f"/proc/{process.pid}/limits").read_text().partition(f"Max {name}")[2].split()[0]


def count_used_blocks(report):
    return report.predictors["lookahead"].used_blocks if "lookahead" in report.predictors else 0


def get_state(report):
    return decode_timeline(report.timeline).lookahead_state


@pytest.fixture(scope="module")
def publish(cluster, tmp_path_factory):
    """A function that publishes the files as a dataset without traces, and returns its label."""
    directory = tmp_path_factory.mktemp("signal")
    (directory / "signal.bin").write_bytes(SIGNAL)
    return lambda: cluster.publish_directory(directory, create_dataset_name()).label


@pytest.fixture
def job(cluster, publish, job_directory):
    job = Job(cluster, publish(), job_directory)
    yield job
    if hasattr(job, "process"):
        job.process.kill()


@pytest.fixture
def as_nobody(on_node):
    return [*on_node, *AS_NOBODY]


def create_strace_prefix(job, *options):
    return ["strace", "-f", "-qq", "-y", "--seccomp-bpf", "-o", job.directory / "strace.log", *options]


@pytest.mark.parametrize(
    ("mode", "has_launcher"), [("read", True), ("mmap", True), ("handles", True), ("handles", False)]
)
def test_computed_order_is_prefetched_without_root(job, as_nobody, mode, has_launcher):
    report = job.start(LOOP, mode, has_launcher, as_nobody).finish()
    assert count_used_blocks(report) and get_state(report) == "searched"


@pytest.mark.parametrize(
    ("mode", "workers"), [("read", "none"), ("mmap", "none"), ("read", "fork"), ("read", "exec")]
)
def test_computed_order_is_prefetched_in_a_user_namespace(job, on_node, mode, workers):
    """The user has no capabilities, and the agent is outside the analysis's namespace."""
    job.directory.chmod(0o777)
    config = job.directory / "client.toml"
    config.write_bytes(Path(job.environment["PINCH_CONFIG"]).read_bytes())
    code = f"""
        import multiprocessing, subprocess
        assert open("/proc/self/uid_map").read().split() == ["{USER_ID}", "{USER_ID}", "1"]
        def follow_half(index):
            return follow(offsets[190 * index : 190 * (index + 1)])
        if sys.argv[3:]:
            print(follow_half(int(sys.argv[3])))
        elif {workers == "exec"}:
            commands = [[*sys.orig_argv, index] for index in "01"]
            children = [subprocess.Popen(command, stdout=subprocess.PIPE, text=True) for command in commands]
            print(*(child.communicate()[0].strip() for child in children))
        elif {workers == "fork"}:
            with multiprocessing.get_context("fork").Pool(2) as pool:
                print(*pool.map(follow_half, range(2)))
        else:
            print(*map(follow_half, range(2)))
    """
    expected_digests = [
        hashlib.sha256(b"".join(SIGNAL[offset : offset + READ_BYTES] for offset in half)).hexdigest()
        for half in (OFFSETS[:190], OFFSETS[190:])
    ]
    prefix = [*on_node, "env", "-C", job.directory, *create_user_prefix(has_user_namespaces=True)]
    report = job.start(code, mode, prefix=prefix, PINCH_CONFIG=str(config)).finish(" ".join(expected_digests))
    assert count_used_blocks(report) and get_state(report) == "searched"


@pytest.mark.parametrize("has_launcher", [True, False])
def test_owner_opens_the_memory_for_a_shared_agent_that_cannot(job, as_nobody, has_launcher):
    """Every open of a `mem` file fails in the agent and its children, as it does under Yama."""
    strace = create_strace_prefix(job, "-P", "mem", "-e", "trace=openat", "-e", "inject=openat:error=EACCES")
    run_command = functools.partial(subprocess.run, env=job.environment, capture_output=True)
    command = [*as_nobody, *PINCH_COMMAND, "agent"]
    with subprocess.Popen([*strace, *command, "serve"], env=job.environment):
        try:
            wait_until(lambda: run_command([*command, "status"]).returncode == 0)
            assert count_used_blocks(job.start(LOOP, "handles", has_launcher, as_nobody).finish())
        finally:
            run_command([*command, "stop", "--force"])


def test_readers_of_a_standalone_mount_are_followed(job):
    directory = job.directory / "mount"
    command = [*PINCH_COMMAND, "mount", job.label, directory, "--max-fetch", "100%"]
    # A read that the mount answers from its cache is not visible to the reader.
    code = "print(follow(offsets, waits=False, on_step=lambda index: time.sleep(0.1 * (index < 100))))"
    with subprocess.Popen(command, env=job.environment, stdout=subprocess.PIPE) as mount:
        try:
            assert mount.stdout.readline()
            job.start(code, "read", has_launcher=False, PINCH_DATA=str(directory)).finish()
        finally:
            mount.terminate()
    assert count_used_blocks(job.load_report())


def test_handle_in_another_pid_namespace_is_followed(job):
    namespace = ["unshare", "--pid", "--fork", "--mount-proc"]
    assert count_used_blocks(job.start(LOOP, inner_prefix=namespace).finish())


@pytest.mark.parametrize("has_launcher", [True, False])
def test_off_switch_opens_no_memory(job, has_launcher):
    prefix = create_strace_prefix(job, "-e", "trace=open,openat")
    job.start(PAUSED_LOOP, "handles", has_launcher, prefix, PINCH_LOOKAHEAD="off").wait_for_pause()
    job.wait_for_predictor()
    report = job.finish()
    assert (get_state(report), count_used_blocks(report)) == ("off", 0)
    assert not re.search(r'["/](mem|pagemap)"', (job.directory / "strace.log").read_text())


def test_bad_value_is_a_usage_error(cluster, job):
    options = {"environment": job.environment | {"PINCH_LOOKAHEAD": "0"}, "check": False}
    for arguments in (["run", job.label, "--", "true"], ["mount", job.label, job.directory / "mount"]):
        result = cluster.run_pinch(*arguments, **options)
        assert (result.returncode, "PINCH_LOOKAHEAD is '0'" in result.stderr) == (2, True)
    assert (
        "PINCH_LOOKAHEAD is '0'"
        in job.start(LOOP, has_launcher=False, PINCH_LOOKAHEAD="0").process.stderr.read()
    )


@pytest.mark.parametrize(("value", "status"), [("on", "ok"), ("off", "ok"), ("0", "failed"), ("", "warning")])
def test_doctor_checks_lookahead(job, value, status):
    # The kernel may lack Yama, so the probe's read is made to fail.
    code = "import os, runpy; os.pread = lambda *_: os.read(-1, 1); "
    refusing_command = [sys.executable, "-c", code + "runpy.run_module('pinch', run_name='__main__')"]
    command = [
        *(refusing_command if status == "warning" else PINCH_COMMAND),
        "doctor",
        "--json",
        "--no-mount",
    ]
    result = subprocess.run(command, env=job.environment | {"PINCH_LOOKAHEAD": value}, capture_output=True)
    (finding,) = (item for item in json.loads(result.stdout) if item["check"] == "Lookahead")
    assert finding["status"] == status and "PINCH_LOOKAHEAD" in str(finding)


def test_secrets_stay_in_the_process_and_the_analysis_is_left_alone(cluster, job_directory):
    """The secrets are computed at run time, and lie next to the offsets and among the names."""
    names = [f"{hashlib.md5(bytes([index])).hexdigest()[:8]}.png" for index in range(200)]
    files = {f"images/{name}": SIGNAL[index << 17 :][:70_000] for index, name in enumerate(names)}
    job = Job(cluster, cluster.publish_files(files | {"signal.bin": SIGNAL}).label, job_directory)
    code = f"""
        number, unaligned = (value + len(sys.argv[:1]) for value in {[value - 1 for value in SECRET_NUMBERS]})
        text = {SECRET_TEXT[::-1]!r}[::-1]
        values = np.concatenate([[number], offsets[:200], [number], offsets[200:], [number], [unaligned] * 8])
        offsets[:] = 0
        digest = follow(values[index] for index in range(1, 382) if index != 201)
        names = [hashlib.md5(bytes([index])).hexdigest()[:8] + ".png" for index in range(200)]
        names[190:190] = [text, text + ".png"]
        waits = True
        for name in names[:190]:
            waits = waits and not is_cached(dataset, "images/" + name, 0)
            time.sleep(0.3 * waits)
            dataset.open("images/" + name).read()
        assert not waits
        print(digest)
        print(os.getpid(), file=sys.stderr)
    """
    calls = "write,writev,sendto,sendmsg,openat,ptrace,process_vm_writev,kill,tgkill,pidfd_send_signal"
    prefix = create_strace_prefix(job, "-s", "30000", "-x", "-e", f"trace={calls}", "-e", "signal=all")
    report = job.start(code, prefix=[word for word in prefix if word != "-y"]).finish()
    assert count_used_blocks(report)
    log_file = job.directory / "strace.log"
    log, pid = log_file.read_text(), job.stderr.split()[0]
    log_file.unlink()
    assert not re.search(
        rf"(?m)^\d+ +(ptrace|process_vm_writev|pidfd_send_signal|(tg)?kill\({pid},)|^{pid} +---", log
    )
    assert set(re.findall(r'"mem", (O_[A-Z]+)', log)) == {"O_RDONLY"}
    secrets = [SECRET_TEXT.encode()]
    for number in SECRET_NUMBERS:
        secrets += [b"%d" % number, msgspec.msgpack.encode(number)]
        secrets += [struct.pack(code, number) for code in ("<q", "<d")]
    paths = [*job.directory.rglob("*"), *(cluster.directory / "logs").iterdir()]
    paths += [path for path in (cluster.directory / "data").rglob("*") if "trace" in str(path)]
    contents = [log.encode(), job.stderr.encode(), msgspec.msgpack.encode(decode_timeline(report.timeline))]
    contents += [path.read_bytes() for path in paths if path.is_file()]
    for secret in secrets:
        escaped = "".join(f"\\x{byte:02x}" for byte in secret).encode()
        assert not any(secret in content or escaped in content for content in contents), secret


def test_absent_and_file_backed_pages_are_not_touched(job):
    """A list points to both mappings. A read of either would make its page present."""
    code = """
        size = 64 * 4096
        with open(os.path.join(os.environ["TMPDIR"], "mapped"), "w+b") as file:
            file.write(b"x" * size)
            file.flush()
            mappings = [mmap.mmap(number, size, mmap.MAP_PRIVATE) for number in (-1, file.fileno())]
        addresses = [ctypes.addressof(ctypes.c_char.from_buffer(mapping)) for mapping in mappings]
        mappings[0].madvise(mmap.MADV_NOHUGEPAGE)
        pointers = np.array([address + 4096 * index for address in addresses for index in range(64)])
        items = [None] * len(pointers)
        items_address = ctypes.c_void_p.from_address(id(items) + 24).value
        import gc; gc.disable(); gc.freeze(); ctypes.pythonapi.Py_IncRef(ctypes.py_object(items))
        ctypes.memmove(items_address, pointers.ctypes.data, pointers.nbytes)  # A collection would now crash.
        digest = follow(offsets)
        with open("/proc/self/pagemap", "rb", buffering=0) as file:
            entries = b"".join(os.pread(file.fileno(), 8 * 64, address // 512) for address in addresses)
        print(digest, (np.frombuffer(entries, np.uint64) >> np.uint64(63)).sum(), flush=True)
        os._exit(0)
    """
    assert count_used_blocks(job.start(code).finish(f"{DIGEST} 0"))


@pytest.mark.parametrize("has_launcher", [True, False])
def test_run_succeeds_when_access_is_refused(job, as_nobody, has_launcher):
    code = f"ctypes.CDLL(None).prctl(4, ctypes.c_ulong(0))\n{PAUSED_LOOP}"
    job.start(code, "handles", has_launcher, as_nobody).wait_for_pause()
    job.wait_for_predictor()
    report = job.finish()
    assert count_used_blocks(report) == 0 and get_state(report) != "searched"


@pytest.mark.parametrize(
    "change", ["array[:] = np.random.randint(-2**62, 2**62, 380)", "del array; mapping.close()"]
)
def test_run_succeeds_when_memory_changes_under_the_search(job, change):
    code = f"""
        texts = [hex(offset) for offset in offsets]
        def iterate_offsets():
            for start in range(0, 380, 20):
                mapping = mmap.mmap(-1, 1 << 20, mmap.MAP_PRIVATE)
                array = np.frombuffer(mapping, np.int64, 380)
                array[:] = [int(text, 16) for text in texts]
                yield from (int(text, 16) for text in texts[start : start + 10])
                {change}
                garbage = [list(range(1000)) for _ in range(100)]
                yield from (int(text, 16) for text in texts[start + 10 : start + 20])
        del offsets
        on_step = lambda index: pause() if index == 40 else time.sleep(0.003)
        print(follow(iterate_offsets(), waits=False, on_step=on_step))
    """
    job.start(code).wait_for_pause()
    job.wait_for_predictor()
    job.finish()


def test_run_outlives_a_paused_process_that_its_user_cannot_read(job, as_nobody):
    job.start(PAUSED_LOOP, prefix=as_nobody).wait_for_pause()
    process = job.wait_for_predictor()
    process.suspend()
    assert read_limit(process, "core file size") == "0"
    # The files of a process that is not dumpable belong to root.
    assert (process.uids().real, os.stat(f"/proc/{process.pid}/mem").st_uid) == (NOBODY_ID, 0)
    assert Path(f"/proc/{process.pid}/oom_score_adj").read_text() == "1000\n"
    job.finish()


def test_killed_process_is_started_again(job):
    job.start(f"follow(offsets[-8:] + 2 * 65536, waits=False)\npause()\n{LOOP}")
    job.wait_for_pause()
    job.wait_for_predictor().kill()
    assert count_used_blocks(job.finish())


def test_second_dataset_does_not_wait_for_the_first(job, publish):
    code = f"""
        follow(offsets[-8:] + 2 * 65536, waits=False)
        pause()
        print(follow(offsets, pinch.open({publish()!r})))
    """
    job.start(code).wait_for_pause()
    job.wait_for_predictor().suspend()
    assert count_used_blocks(job.finish())
