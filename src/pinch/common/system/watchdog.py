"""Has the kernel end a process whose event loop is stuck in a callback that computes."""

import asyncio
import signal

LOOP_CPU_TIMEOUT_SECONDS = 60
RESET_INTERVAL_SECONDS = 1


def start_loop_watchdog(loop: asyncio.AbstractEventLoop) -> None:
    """The timer counts CPU time, so a wait for a disk, a suspension or a busy machine adds nothing."""

    def reset_timer() -> None:
        signal.setitimer(signal.ITIMER_PROF, LOOP_CPU_TIMEOUT_SECONDS)
        loop.call_later(RESET_INTERVAL_SECONDS, reset_timer)

    signal.signal(signal.SIGPROF, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGPROF])
    reset_timer()
