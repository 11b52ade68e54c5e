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


def ignore_job_signals() -> None:
    """A batch system signals every process of a job, and the analysis may read on while it handles that."""
    for signal_number in JOB_SIGNALS:
        signal.signal(signal_number, signal.SIG_IGN)
