"""Executes one `pinch run`, injects its client-side fault, and records what it returned."""

import contextlib
import json
import shutil
import signal
import tempfile
import time
from dataclasses import asdict, dataclass
from pathlib import Path

from checker import analysis
from checker.allocation import RunObserver
from checker.analysis import FORKED_PATTERNS, GATEWAY_INTERFACES
from checker.commands import HANG_TIMEOUT_SECONDS, Pinch, signal_group, wait_until
from checker.disks import mount_tmpfs
from checker.firewall import worker_group_ids
from checker.history import Event, History
from checker.memory_limit import ANALYSIS_PREFIX, MemoryLimit
from checker.run_faults import PARTITION_FAULTS, RunFault, SharedAgent

LONG_STALL_TIMEOUT_SECONDS = 90
CLEANUP_TIMEOUT_SECONDS = 30
SAMPLE_INTERVAL_SECONDS = 0.05
SCRATCH_DISK_BYTES = 128 << 20


@dataclass(frozen=True)
class RunPlan:
    reference: str
    interface: str = "handles"
    pattern: str = "walk"
    seed: int = 0
    swallows_errors: bool = False
    budget_bytes: int = 8 << 20
    max_fetch_bytes: int | None = None
    stall_timeout: float = LONG_STALL_TIMEOUT_SECONDS
    is_buffered: bool = False
    memory_cgroup: str | None = None  # If set, the run starts under a `MemoryLimit` below this cgroup.
    slurm_memory_bytes: int | None = None  # A limit that nothing enforces, but which sizes the tiers.
    # One of `RunFault`, `fault_delay` seconds after the analysis has started and has finished any writes.
    fault: str | None = None
    fault_delay: float = 0
    # "load", "audit" (one node is down) or "data_loss" (every replica is damaged).
    phase: str = "load"
    client: str = "reader"
    sharing: str = "all"
    allows_cache_tier: bool = True
    site: str = ""
    fetch_process_count: int | None = None  # None leaves it to the load.
    output_directory: str | None = None


def build_arguments(plan: RunPlan, python: Path, report_path: Path, is_shared: bool) -> list[object]:
    return [
        *("run", plan.reference, "--report", report_path),
        *([] if is_shared else ["--cache-budget", plan.budget_bytes]),
        *(["--output-directory", plan.output_directory] if plan.output_directory else []),
        *("--max-fetch", plan.max_fetch_bytes or "100%", "--stall-timeout", plan.stall_timeout),
        *(["--no-mount"] if plan.interface == "handles" and plan.seed % 2 == 0 else []),
        *("--", *(ANALYSIS_PREFIX if plan.memory_cgroup else [])),
        *(["env", f"CHECKER_URL={{{plan.interface}}}"] if plan.interface in GATEWAY_INTERFACES else []),
        *(python, "-P", analysis.__file__, plan.interface, plan.pattern, plan.seed),
        "swallow" if plan.swallows_errors else "raise",
    ]


def has_budgeted_page_cache(plan: RunPlan) -> bool:
    """Outside the budget are buffered reads, output files, and what one of a file's mappings has left."""
    has_concurrent_mappings = plan.interface == "mmap" and plan.pattern in (*FORKED_PATTERNS, "threaded")
    return not (plan.is_buffered or plan.pattern == "writes" or has_concurrent_mappings)


def read_operations(log_path: Path) -> list[list]:
    lines = log_path.read_text().splitlines(keepends=True) if log_path.exists() else []
    return [json.loads(line) for line in lines if line.endswith("\n")]


def execute_run(
    pinch: Pinch,
    history: History,
    work_directory: Path,
    plan: RunPlan,
    shared_agent: SharedAgent | None = None,
    **fields: object,
) -> Event:
    directory = Path(tempfile.mkdtemp(prefix="run-", dir=work_directory))
    log_path, report_path, stderr_path = directory / "log", directory / "report", directory / "stderr"
    cache_directory = directory / "cache"
    cache_directory.mkdir()
    environment = {"CHECKER_LOG": str(log_path), "PINCH_CACHE_DIR": str(cache_directory)}
    environment |= {"PINCH_SHARING": plan.sharing, "PINCH_SITE": plan.site, "XDG_STATE_HOME": str(directory)}
    if not plan.allows_cache_tier:
        environment["PINCH_PROXY_COUNT"] = "0"
    if shared_agent:
        environment |= shared_agent.pinch.environment
    if plan.fetch_process_count is not None:
        environment["PINCH_FETCH_PROCESSES"] = str(plan.fetch_process_count)
    if plan.is_buffered:
        environment["PINCH_BUFFERED_MOUNT"] = "1"
    if plan.slurm_memory_bytes:
        environment |= {"SLURM_JOB_ID": "1", "SLURM_MEM_PER_NODE": str(plan.slurm_memory_bytes >> 20)}
    cleanup = contextlib.ExitStack()
    if plan.fault == "full_scratch":
        cleanup.enter_context(mount_tmpfs(cache_directory, SCRATCH_DISK_BYTES))
    group_id = next(worker_group_ids) if plan.fault in PARTITION_FAULTS else None
    command: list[object] = [pinch.executable]
    if memory_limit := plan.memory_cgroup and MemoryLimit(Path(plan.memory_cgroup), directory.name):
        environment["CHECKER_LIMIT_PATH"] = str(memory_limit.limit_path)
        command[:0] = memory_limit.get_launcher_prefix()
    start_time = time.time()
    with stderr_path.open("w") as stderr:
        arguments = build_arguments(plan, pinch.python, report_path, shared_agent is not None)
        launcher = pinch.start_program(
            *command,
            *arguments,
            environment=environment,
            stdout=stderr,
            stderr=stderr,
            cwd=directory,
            group=group_id,
        )
    observer = RunObserver(launcher.pid, cache_directory)
    fault = RunFault(
        plan.fault, plan.fault_delay, plan.seed, launcher.pid, observer, shared_agent, group_id, cleanup
    )
    start_record = None

    def get_output_prefixes() -> tuple[str, ...]:
        record = plan.output_directory and (start_record or next(iter(read_operations(log_path)), None))
        return (f"{plan.output_directory}/", f"{record[3]}/") if record else ()

    while launcher.poll() is None and time.time() < start_time + HANG_TIMEOUT_SECONDS:
        observer.sample_allocation(get_output_prefixes)
        start_record = start_record or next(iter(read_operations(log_path)), None)
        if start_record and start_record[3] and not observer.private_superblock:
            observer.record_private_mount(start_record[3])
            if has_budgeted_page_cache(plan):
                observer.include_page_cache(start_record[3], maps_files=plan.interface == "mmap")
        is_due = plan.fault and start_record and time.time() > start_record[4] + plan.fault_delay
        if is_due and (plan.pattern != "writes" or ["written"] in read_operations(log_path)):
            fault.inject(start_record[1])
        time.sleep(SAMPLE_INTERVAL_SECONDS)
    end_time, has_hung = time.time(), launcher.poll() is None
    mount_point = start_record[3] if start_record else None
    is_clean = wait_until(lambda: not observer.list_leftovers(mount_point), CLEANUP_TIMEOUT_SECONDS)
    leftovers = [] if is_clean else observer.list_leftovers(mount_point)
    if has_hung:
        signal_group(launcher.pid)
    observer.signal_processes(signal.SIGKILL)
    cleanup.close()
    oom_kill_count = memory_limit.count_oom_kills() if memory_limit else 0
    if memory_limit:
        memory_limit.remove()
    operations = read_operations(log_path)
    if plan.fault == "memory_cache" and fault.was_injected:
        # A run trusts its own memory, so only its peers' reads are checked.
        operations = [operation for operation in operations if operation[0] in ("start", "error", "end")]
    report_text = report_path.read_text() if report_path.exists() else ""
    event = history.append(
        "run",
        **asdict(plan),
        start=start_time,
        end=end_time,
        status=launcher.wait(),
        has_hung=has_hung,
        was_injected=fault.was_injected,
        has_lost_agent=bool(shared_agent and shared_agent.kill_time < end_time),
        **fields,
        stderr=stderr_path.read_text(errors="replace")[-6000:],
        report=json.loads(report_text) if report_text.rstrip().endswith("}") else None,
        peak_allocated_bytes=observer.peak_allocated_bytes,
        peak_page_cache_bytes=observer.peak_page_cache_bytes,
        has_private_mount=bool(observer.private_superblock),
        has_disk_tier=bool(observer.disk_cache_paths),
        oom_kill_count=oom_kill_count,
        leftovers=leftovers,
        operations=operations,
    )
    shutil.rmtree(directory, ignore_errors=True)
    return event
