"""The supervisor's checks, against processes whose states the test sets."""

import signal

import pytest

from pinch.worker.run import job_control

LAUNCHER_PID, COMMAND_PID = 11, 12


@pytest.mark.parametrize("group_id", [LAUNCHER_PID, COMMAND_PID])
def test_only_a_group_that_the_shell_does_not_know_is_continued(monkeypatch, group_id):
    """A late SIGCONT for the job's own group would cancel the user's next Ctrl-Z."""
    states, statuses, sent = {LAUNCHER_PID: b"S", COMMAND_PID: b"T"}, {}, []
    monkeypatch.setattr(job_control, "read_thread_state", states.get)
    monkeypatch.setattr(job_control, "read_process_file", lambda pid, name: statuses.get(pid, b""))
    monkeypatch.setattr(job_control.signal, "pthread_sigmask", lambda *_: None)
    monkeypatch.setattr(job_control.os, "getpgid", lambda pid: group_id)
    for name in ("kill", "killpg"):
        monkeypatch.setattr(job_control.os, name, lambda *arguments: sent.append(arguments))
    control = job_control.JobControl(LAUNCHER_PID, COMMAND_PID, may_move_terminal=False)
    control.check_job()
    control.check_job()
    statuses[LAUNCHER_PID] = b"ShdPnd: %x" % (1 << signal.SIGSTOP - 1)
    control.check_job()
    assert sent == [(LAUNCHER_PID, signal.SIGSTOP)]
    states[COMMAND_PID], statuses[COMMAND_PID] = b"D", b"ShdPnd: %x" % (1 << signal.SIGTSTP - 1)
    control.check_job()  # It has missed `fg` and a Ctrl-Z, which the command has not acted on yet.
    assert sent == [(LAUNCHER_PID, signal.SIGSTOP)]
    statuses.clear()  # The shell has continued the job.
    control.check_job()
    assert sent[1:] == [(COMMAND_PID, signal.SIGCONT)] * (group_id == COMMAND_PID)
