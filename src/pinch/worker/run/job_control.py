"""Makes a shell's job, which is the launcher, stop, continue and own the terminal as the command would."""

import contextlib
import os
import signal

from pinch.common.system.procfs import iterate_descendants, read_process_file, read_thread_state

STOP_SIGNAL_MASK = sum(
    1 << number - 1 for number in (signal.SIGSTOP, signal.SIGTSTP, signal.SIGTTIN, signal.SIGTTOU)
)


def is_under_job_control() -> bool:
    terminal_device = read_process_file(os.getpid(), "stat").rpartition(b")")[2].split()[4]
    return bool(int(terminal_device)) and os.getpgrp() != os.getsid(0)


def is_waiting_for_terminal(pid: int, group_id: int) -> bool:
    """The last field is the signal that has stopped the process, or 0 before Linux 5.17."""
    fields = read_process_file(pid, "stat").rpartition(b")")[2].split()
    is_stopped_member = fields[:1] == [b"T"] and int(fields[2]) == group_id
    return is_stopped_member and int(fields[49]) not in (signal.SIGSTOP, signal.SIGTSTP)


def is_stopping(pid: int) -> bool:
    """A signal can stay pending for long: on a busy machine, or while a shell waits in `vfork`."""
    masks = read_process_file(pid, "status").partition(b"ShdPnd:")[2].split()[:1]
    return any(int(mask, 16) & STOP_SIGNAL_MASK for mask in masks) or read_thread_state(pid) == b"T"


class JobControl:
    """For the supervisor of a launcher that leads its process group. Call `check_job` periodically."""

    def __init__(self, launcher_pid: int, analysis_pid: int, may_move_terminal: bool) -> None:
        self._launcher_pid, self._analysis_pid = launcher_pid, analysis_pid
        self._may_move_terminal = may_move_terminal
        self._was_stopped = False  # The command, but not the launcher, at the last check.
        self._has_stopped_launcher = False
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTTOU])

    def check_job(self) -> None:
        with contextlib.suppress(OSError):  # The command has exited, or the terminal has hung up.
            is_launcher_stopped = is_stopping(self._launcher_pid)
            is_stopped = read_thread_state(self._analysis_pid) == b"T"
            was_stopped, self._was_stopped = self._was_stopped, False
            group_id = os.getpgid(self._analysis_pid)
            if is_launcher_stopped:
                if not is_stopping(self._analysis_pid):  # Otherwise this may be a later stop, by Ctrl-Z.
                    self._continue_launcher()
            elif self._has_stopped_launcher:  # The shell has continued it.
                self._has_stopped_launcher = False
                if group_id != self._launcher_pid:  # For the job's own group, it could cancel a new Ctrl-Z.
                    os.killpg(group_id, signal.SIGCONT)
            elif self._needs_terminal(group_id) and move_terminal(self._launcher_pid, group_id):
                os.killpg(group_id, signal.SIGCONT)
            elif is_stopped and was_stopped:  # One check may fall between the signals to a group's members.
                self._has_stopped_launcher = True
                os.kill(self._launcher_pid, signal.SIGSTOP)
            else:
                self._was_stopped = is_stopped

    def end_job(self) -> None:
        """Call this once the command has exited."""
        with contextlib.suppress(OSError):
            self._continue_launcher()
            move_terminal(self._analysis_pid, self._launcher_pid)

    def _needs_terminal(self, group_id: int) -> bool:
        """Without a launcher, the command would lead the job's group, and `setpgid` would change nothing."""
        if not (self._may_move_terminal and group_id == self._analysis_pid):
            return False
        return any(is_waiting_for_terminal(pid, group_id) for pid in iterate_descendants(os.getpid()))

    def _continue_launcher(self) -> None:
        if self._has_stopped_launcher:
            self._has_stopped_launcher = False
            os.kill(self._launcher_pid, signal.SIGCONT)


def move_terminal(old_group_id: int, new_group_id: int) -> bool:
    """Return False unless `old_group_id` was in the foreground. Raises OSError."""
    with open("/dev/tty", "rb", buffering=0) as terminal:
        if is_foreground := os.tcgetpgrp(terminal.fileno()) == old_group_id:
            os.tcsetpgrp(terminal.fileno(), new_group_id)
    return is_foreground
