"""The signals that are meant for a job."""

import signal

JOB_SIGNALS = (
    signal.SIGINT,
    signal.SIGTERM,
    signal.SIGHUP,
    signal.SIGQUIT,
    signal.SIGUSR1,
    signal.SIGUSR2,
    signal.SIGXCPU,
    signal.SIGALRM,
)
TERMINATING_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGQUIT)


def is_terminating(number: int) -> bool:
    """A signal that is blocked becomes pending even if it is ignored, as SIGHUP is under `nohup`."""
    return number in TERMINATING_SIGNALS and signal.getsignal(number) != signal.SIG_IGN


def describe_task_interruption(number: int) -> str:
    return f"{signal.Signals(number).name} has interrupted the task, so its results may be incomplete"


def find_pending_interruption() -> str | None:
    return next(map(describe_task_interruption, filter(is_terminating, signal.sigpending())), None)


def ignore_job_signals() -> None:
    """A batch system signals every process of a job, and the analysis may read on while it handles that."""
    for signal_number in JOB_SIGNALS:
        signal.signal(signal_number, signal.SIG_IGN)
