"""The `pinch` command. Each subcommand is the `command` attribute of one public module, imported on use."""

import errno
import gc
import io
import os
import signal
import sys

from pinch.common.errors import (
    AdmissionError,
    AuthorizationError,
    PinchError,
    ReadRefusedError,
    UnavailableError,
)
from pinch.common.system.notices import print_notice

# An analysis may depend on their output. For `verify` and `cluster status`, unavailability is a result.
READING_COMMANDS = ("cat", "ls", "export", "diff", "mount", "run", "serve")


def buffer_standard_output() -> None:
    """With PYTHONUNBUFFERED, Python drops the rest of a partial write, which Ctrl-Z or a full disk causes."""
    stream = sys.stdout
    if stream is not None and isinstance(stream.buffer, io.RawIOBase):
        sys.stdout = open(1, "w", 1, stream.encoding, stream.errors, closefd=False)  # noqa: SIM115


def fail_enclosing_run(error: PinchError) -> None:
    if type(error) is AuthorizationError:  # Revoked or expired. A token's scope gives ForbiddenError instead.
        error = UnavailableError(f"a nested command could not read its data: {error}")
    if (
        isinstance(error, UnavailableError | AdmissionError | ReadRefusedError)
        and "PINCH_AGENT" in os.environ
    ):
        from pinch.worker.client.failures import report_to_launcher

        report_to_launcher(error)


def enable_gil() -> None:
    """On a free-threaded Python, start again with the GIL, on which the threads of Pinch's servers rely."""
    if "t" in sys.abiflags and sys._xoptions.get("gil") != "1":
        with open("/proc/self/environ", "rb") as file:  # Python may have added LC_CTYPE to os.environ.
            environment = dict(entry.split(b"=", 1) for entry in file.read().split(b"\0") if b"=" in entry)
        os.execve(sys.executable, [sys.executable, "-Xgil=1", *sys.orig_argv[1:]], environment)


def is_shell(program: str) -> bool:
    """A shell continues its script after Ctrl-C unless its child dies by SIGINT, which it reports as 130.

    Other callers would see a signal instead of the documented status.
    """
    from pinch.worker.mount.processes import SHELL_NAMES

    return os.path.basename(program) in SHELL_NAMES


def is_parent_shell() -> bool:
    from pinch.common.system.procfs import read_process_link

    return is_shell(read_process_link(os.getppid(), "exe"))


def start_run() -> None:
    """Return only if click must parse the arguments."""
    # An import may swallow a KeyboardInterrupt, or crash. The kernel sends process 1 no default signal.
    if signal.getsignal(signal.SIGINT) is signal.default_int_handler and os.getpid() != 1:
        signal.signal(signal.SIGINT, signal.SIG_DFL)
    gc.disable()  # Until the imports are done.
    from pinch.worker.run.spare_agent import fork_spare_agent

    fork_spare_agent()
    from pinch.cli._run_options import parse_ordinary_arguments

    # In process 1, click handles the KeyboardInterrupt.
    if os.getpid() != 1 and (parameters := parse_ordinary_arguments(sys.argv[2:])):
        from pinch.cli._run import run_command

        run_command(**parameters)


def invoke_group() -> None:
    from pinch.cli._group import group

    try:
        group(prog_name="pinch")
    except SystemExit:
        if group.is_interrupted and is_parent_shell():
            sys.excepthook = lambda *arguments: None
            raise KeyboardInterrupt from None  # Python runs its exit handlers, and then dies by SIGINT.
        raise
    finally:  # Python would print a KeyboardInterrupt of its exit handlers with a traceback.
        for number in (signal.SIGINT, signal.SIGTERM):
            if signal.getsignal(number) is signal.default_int_handler:
                signal.signal(number, signal.SIG_DFL)


def main() -> None:
    enable_gil()
    buffer_standard_output()
    try:
        if sys.argv[1:2] == ["run"]:
            start_run()
        invoke_group()
    except PinchError as error:
        print_notice(str(error))  # An unwritable standard error must not change the status.
        if sys.argv[1] in READING_COMMANDS:
            fail_enclosing_run(error)
        sys.exit(error.exit_status)
    except OSError as error:
        if error.errno not in (errno.ENOSPC, errno.EDQUOT):
            raise
        print_notice(str(error))
        os.dup2(os.open(os.devnull, os.O_WRONLY), 1)  # Python flushes standard output again at its exit.
        sys.exit(1)
