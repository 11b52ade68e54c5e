"""One etcd child process."""

import asyncio
import contextlib
import ctypes
import ipaddress
import logging
import math
import os
import platform
import re
import shutil
import signal
import subprocess
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Collection
from pathlib import Path
from typing import Literal, Self

from pinch.common.errors import UnavailableError, UsageError
from pinch.common.transport.addresses import format_address, parse_address
from pinch.common.transport.certificates import get_common_name
from pinch.server.metadata.store import quota
from pinch.server.metadata.store.client_listener import ClientListener
from pinch.server.metadata.store.directory import MemberDirectory
from pinch.server.metadata.store.interface import MAX_TRANSACTION_KEYS
from pinch.server.metadata.store.settings import MemberSettings

StartMode = Literal["create", "recover", "join", "inspect"]

POLL_SECONDS = 0.025
STEP_TIMEOUT_SECONDS = 300.0
EXIT_TIMEOUT_SECONDS = 1.0

_MODE_ARGUMENTS: dict[StartMode, list[str]] = {
    "create": ["--initial-cluster-state=new"],
    "recover": ["--initial-cluster-state=existing", "--force-new-cluster"],
    "join": ["--initial-cluster-state=existing"],
    "inspect": ["--initial-cluster-state=existing", "--force-new-cluster"],
}
_PR_SET_PDEATHSIG = 1
# 3.3 has no learners, early 3.5 releases lose committed writes in a crash, and 3.6 has other flags and
# another recovery procedure (journal/release-review.md).
_MIN_PATCH_VERSIONS = {"3.4": 16, "3.5": 6}
_INSTALL_ADVICE = (
    "Install it with `sudo apt-get install etcd-server` on Debian or Ubuntu 24.04, "
    "or with `conda install -c conda-forge 'etcd>=3.4.16,<3.6'`."
)
# Inherited ETCD_* and proxy variables would reconfigure etcd.
_ENVIRONMENT = {"ETCD_UNSUPPORTED_ARCH": "arm64"} if platform.machine() == "aarch64" else {}
# etcd keeps its last 5,000 log entries in memory, which is a whole restore. The default doubles that.
_ENVIRONMENT["GOGC"] = "30"

logger = logging.getLogger(__name__)


class EtcdExitedError(UnavailableError):
    def __init__(self, exit_status: int, reason: str) -> None:
        self.was_killed = exit_status in (-signal.SIGKILL, -signal.SIGTERM)
        if "incompatible with current running cluster" in reason:
            reason = "the other replicas run a later etcd, which this one cannot join: upgrade this one's"
        super().__init__(f"etcd exited with status {exit_status}: {'killed' if self.was_killed else reason}")


def find_etcd() -> str:
    """Return the path of a supported etcd executable, or raise UsageError with the install command."""
    if not (executable := shutil.which("etcd")):
        raise UsageError(f"etcd is not on PATH. {_INSTALL_ADVICE}")
    try:
        output = subprocess.run(
            [executable, "--version"], capture_output=True, text=True, env=_ENVIRONMENT
        ).stdout
    except OSError as error:
        raise UsageError(f"cannot run {executable}: {error.strerror}. {_INSTALL_ADVICE}") from None
    match = re.search(r"etcd Version: (\d+\.\d+)\.(\d+)", output)
    if not (match and int(match[2]) >= _MIN_PATCH_VERSIONS.get(match[1], math.inf)):
        supported = " or ".join(
            f"{series} from {series}.{patch}" for series, patch in _MIN_PATCH_VERSIONS.items()
        )
        version = f"version {match[1]}.{match[2]}" if match else "an unknown version"
        raise UsageError(f"{executable} has {version}, and Pinch needs etcd {supported}. {_INSTALL_ADVICE}")
    return executable


class EtcdProcess:
    """Runs etcd on copy until the context exits or this process dies.

    member_names is the membership to join, this member included. In the mode `inspect`, copy is a clone
    that has this member's ID, so etcd gets no certificate that a peer accepts.
    """

    _process: asyncio.subprocess.Process
    _log_task: asyncio.Task[str]

    def __init__(
        self,
        settings: MemberSettings,
        directory: MemberDirectory,
        listener: ClientListener,
        copy: Path,
        mode: StartMode,
        member_names: Collection[str] = (),
    ) -> None:
        members = [f"{name}={settings.get_peer_url(name)}" for name in member_names or [settings.name]]
        self._directory = directory
        self._descriptors = [directory.descriptor, *listener.descriptors]
        self._copy = copy
        self._arguments = [
            f"--data-dir={copy}",
            "--initial-cluster=" + ",".join(members),
            *_MODE_ARGUMENTS[mode],
            *listener.etcd_arguments,
            *(listener.isolated_peer_arguments if mode == "inspect" else _get_peer_arguments(settings)),
            *_get_common_arguments(settings),
        ]

    async def __aenter__(self) -> Self:
        await self._start()
        return self

    async def __aexit__(self, *_: object) -> None:
        await self._kill()

    async def restart(self) -> None:
        await self._kill()
        await self._start()

    async def suspend(self) -> None:
        """Send SIGSTOP, and wait until no thread of etcd runs."""
        with contextlib.suppress(ProcessLookupError, ChildProcessError):
            self._process.send_signal(signal.SIGSTOP)
            options = os.WSTOPPED | os.WEXITED | os.WNOHANG | os.WNOWAIT
            while os.waitid(os.P_PID, self._process.pid, options) is None:
                await asyncio.sleep(0.005)
                self._process.send_signal(signal.SIGSTOP)  # A SIGCONT discards a pending SIGSTOP.

    def resume(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            self._process.send_signal(signal.SIGCONT)

    def check_running(self) -> None:
        """Raise EtcdExitedError if the process has exited."""
        if self._log_task.done() and self._process.returncode is not None:
            raise EtcdExitedError(self._process.returncode, self._log_task.result())

    @contextlib.asynccontextmanager
    async def report_exit(self) -> AsyncIterator[None]:
        """Replace the UnavailableError of a request during which etcd has exited with EtcdExitedError."""
        try:
            yield
        except UnavailableError as error:
            if type(error) is UnavailableError:
                await asyncio.wait([self._log_task], timeout=EXIT_TIMEOUT_SECONDS)
                if self._log_task.done():
                    await self._process.wait()
                self.check_running()
            raise

    def has_snapshot(self) -> bool:
        return any((self._copy / "member" / "snap").glob("*.snap"))

    async def _start(self) -> None:
        set_process_option = ctypes.CDLL(None).prctl
        supervisor_pid = os.getpid()

        def set_parent_death_signal() -> None:
            set_process_option(_PR_SET_PDEATHSIG, int(signal.SIGKILL))
            if os.getppid() != supervisor_pid:
                os._exit(1)

        self._process = await asyncio.create_subprocess_exec(
            await asyncio.to_thread(find_etcd),  # A package upgrade may have replaced it.
            *self._arguments,
            cwd=self._directory.path,
            env=_ENVIRONMENT,
            stdin=asyncio.subprocess.DEVNULL,
            stdout=asyncio.subprocess.DEVNULL,
            stderr=asyncio.subprocess.PIPE,
            limit=2**24,
            pass_fds=self._descriptors,
            preexec_fn=set_parent_death_signal,
        )
        assert self._process.stderr is not None
        self._log_task = asyncio.create_task(_forward_log(self._process.stderr))

    async def _kill(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            self._process.kill()
        await self._process.wait()


async def wait_until(
    process: EtcdProcess,
    condition: Callable[[], Awaitable[bool]],
    check: Callable[[], Awaitable[None]] | None = None,
) -> None:
    """Poll condition, ignoring its UnavailableErrors, until it holds, etcd exits, or check raises."""
    deadline = time.monotonic() + STEP_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with contextlib.suppress(UnavailableError):
            if await condition():
                return
        process.check_running()
        if check is not None:
            await check()
        await asyncio.sleep(POLL_SECONDS)
    raise UnavailableError(f"etcd did not catch up or find a second member in {STEP_TIMEOUT_SECONDS:g} s")


async def _forward_log(stream: asyncio.StreamReader) -> str:
    """Log each line, and return the one most likely to explain the exit."""
    line = fatal_line = ""
    async for raw_line in stream:
        line = raw_line.decode(errors="replace").rstrip().partition(',"stacktrace"')[0][:500]
        logger.debug("etcd: %s", line)
        if not fatal_line and ("panic" in line or "fatal" in line):
            fatal_line = line
    return fatal_line or line


def _get_peer_arguments(settings: MemberSettings) -> list[str]:
    return [
        f"--listen-peer-urls=https://{get_listen_address(settings)}",
        f"--peer-trusted-ca-file={settings.ca_certificate_file.absolute()}",
        f"--peer-cert-file={settings.certificate_file.absolute()}",
        f"--peer-key-file={settings.key_file.absolute()}",
        "--peer-client-cert-auth",
        f"--peer-cert-allowed-cn={get_common_name('metadata')}",
        # A host with several addresses may connect from one that its certificate does not name.
        "--experimental-peer-skip-client-san-verification",
    ]


def _get_common_arguments(settings: MemberSettings) -> list[str]:
    return [
        f"--name={settings.name}",
        f"--initial-cluster-token={settings.cluster_id}",
        f"--initial-advertise-peer-urls={settings.get_peer_url(settings.name)}",
        # An election takes 0.5 to 1 s, so even a split vote stays within a 3 s pause.
        "--heartbeat-interval=50",
        "--election-timeout=500",
        "--pre-vote",
        # The check delays each join by 5 s. A member only ever removes its own stopped predecessor.
        "--strict-reconfig-check=false",
        "--snapshot-count=500",
        "--max-wals=2",
        "--auto-compaction-mode=revision",
        "--auto-compaction-retention=1000",
        f"--quota-backend-bytes={quota.QUOTA_BYTES}",
        f"--max-txn-ops={MAX_TRANSACTION_KEYS + 8}",
        "--enable-v2=false",
        "--logger=zap",
        "--log-level=warn",
    ]


def get_listen_address(settings: MemberSettings) -> str:
    host, port = parse_address(settings.peer_addresses[settings.name])
    host = settings.listen_host or host
    try:
        ipaddress.ip_address(host)
    except ValueError:  # etcd binds no DNS name except localhost.
        host = host if host == "localhost" else "0.0.0.0"
    return format_address(host, port)
