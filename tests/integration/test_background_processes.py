"""A run is its command and that command's descendants, and none of them outlives it."""

import os
import shlex
import signal
import subprocess
import sys

import pytest

from pinch.common.system.procfs import read_thread_state
from pinch.worker.ipc.channel import Channel
from pinch.worker.ipc.messages import Done, Failure, ReportFailure
from pinch.worker.mount.mountpoint import is_mounted
from tests.support.cluster import PINCH_COMMAND
from tests.support.jobs import (
    PINCH,
    USER_WITHOUT_NAMESPACES,
    USERS_WITH_NAMESPACES,
    has_exited,
    kill_process,
    run_job,
    start_shell,
)
from tests.support.runs import list_child_processes
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

# The ways to start the script `job` in the background, in the run's session.
JOB_STARTS = [
    "sh job &",
    ": > >(sh job)",
    "nohup sh job 2> /dev/null &",
    "( (sh job &) & )",
    "env -i PINCH_DATA=$PINCH_DATA /bin/sh job &",
    "set -m; sh job &",
]
DAEMON_STARTS = ["setsid sh job &", "setsid --fork env -i PINCH_DATA=$PINCH_DATA /bin/sh job"]
WAIT_FOREVER = ["--background-timeout", "inf"]
SLEEP = "exec sleep infinity"


@pytest.fixture
def label(cluster):
    return cluster.publish_files({"value": b"one\n", "large": b"l" * 10_000}).label


@pytest.fixture
def start_job(cluster, label, tmp_path, monkeypatch):
    """Return a function that returns the run and the job's process ID, once `preparation` is done.

    The command exits after a line of input. The job continues after a write to the FIFO `resume`.
    """
    monkeypatch.chdir(tmp_path)

    def start_run(start, options=(), preparation="true", rest=SLEEP, ending="exit 0"):
        for name in ("started", "resume"):
            os.mkfifo(name)
        (tmp_path / "job").write_text(f"{preparation}\necho $$ > started; read line < resume; {rest}")
        script = f"echo early > ${{PINCH_DATA:-.}}/early\n{start}\ncat started; read line; {ending}"
        options = [*options, *(["--output-directory", "output"] * ("--no-mount" not in options))]
        analysis, pid = start_shell(cluster, label, tmp_path, script, options)
        runs.append(analysis)
        return analysis, int(pid)

    runs = []
    yield start_run
    for analysis in runs:
        analysis.process.kill()


def end_command(analysis):
    """Return once the run waits for its background jobs."""
    print(file=analysis.process.stdin, flush=True)
    assert any("the run waits up to" in line for line in analysis.process.stderr)


def read_output(cluster, label, script):
    """The output directory is final and free as soon as the run has exited."""
    run = ["run", label, "--output-directory", "output", "sh", "-ec", f"cd {{data}}; {script}"]
    return cluster.run_pinch(*run).stdout


def list_killed(outcome):
    return {process["pid"]: process["is_daemon"] for process in outcome.report["killed_processes"]}


@pytest.mark.parametrize("start", JOB_STARTS)
def test_run_waits_for_a_job_and_keeps_its_writes(cluster, label, start_job, tmp_path, start):
    rest = "cd $PINCH_DATA; cat value early > late; rm value; printf L | dd of=large conv=notrunc"
    analysis, pid = start_job(start, WAIT_FOREVER, rest=rest)
    end_command(analysis)
    (tmp_path / "resume").write_text("\n")
    assert not list_killed(analysis.finish()) and has_exited(pid)
    assert read_output(cluster, label, "cat late; head -c 2 large; test ! -e value") == "one\nearly\nLl"


@pytest.mark.parametrize("ending, status", [("exit 3", 3), ("kill $$", 143)])
def test_file_that_is_open_at_the_command_s_end_keeps_its_later_writes(
    cluster, label, start_job, tmp_path, ending, status
):
    preparation = "exec 3> $PINCH_DATA/log; echo first >&3"
    analysis, _ = start_job(JOB_STARTS[0], WAIT_FOREVER, preparation, "echo second >&3", ending)
    end_command(analysis)
    (tmp_path / "resume").write_text("\n")
    analysis.finish(status)
    assert read_output(cluster, label, "cat log") == "first\nsecond\n"


def test_save_includes_the_writes_of_a_job(cluster, label, start_job, tmp_path):
    rest = "echo data > $PINCH_DATA/late; echo results > $PINCH_RESULTS/late"
    analysis, _ = start_job(JOB_STARTS[0], [*WAIT_FOREVER, "--results-directory", "results"], rest=rest)
    end_command(analysis)
    (tmp_path / "resume").write_text("\n")
    analysis.finish()
    name = label.partition("@")[0]
    cluster.run_pinch("save", "output", name, ".")
    cluster.run_pinch("save", "results", name, "--into", "results")
    expected_files = {"early": b"early\n", "late": b"data\n", "results/late": b"results\n"}
    assert cluster.read_files(name) == cluster.read_files(label) | expected_files


@pytest.mark.parametrize("fault, status", [(None, 0), ("refused write", 74), ("max_fetch", 69)])
def test_failure_that_a_job_swallows_fails_the_run(cluster, label, start_job, tmp_path, fault, status):
    """The failure follows the command's exit. The job's marker would vouch for an incomplete output."""
    options = [*WAIT_FOREVER, *["--max-fetch", "1kB", "--stall-timeout", "0.1"] * (fault == "max_fetch")]
    rest = "cd $PINCH_DATA; cp large new/copy; touch marker"
    analysis, _ = start_job(JOB_STARTS[0], options, "mkdir $PINCH_DATA/new", rest)
    end_command(analysis)
    if fault == "refused write":
        (tmp_path / "output/new").rmdir()
    (tmp_path / "resume").write_text("\n")
    analysis.finish(status)
    expected_names = ["large", "value"] if fault else ["early", "large", "marker", "new", "value"]
    assert read_output(cluster, label, "ls").split() == expected_names


# Its child writes a row through a mapping and then a marker, once the command has exited.
MAPPED_WRITER = """
import mmap, os, signal, sys
data = os.environ["PINCH_DATA"]
os.ftruncate(descriptor := os.open(f"{data}/rows", os.O_RDWR | os.O_CREAT), 1)
rows, marker = mmap.mmap(descriptor, 1), open(f"{data}/marker", "wb", buffering=0)
receiver, sender = os.pipe()
if os.fork():
    os._exit(0)
os.close(sender), os.read(receiver, 1)
rows[0] = ord("1")
marker.write(b"done")
print(flush=True)
signal.pause() if sys.argv[1] == "True" else os._exit(0)
"""


@pytest.mark.parametrize("is_killed", [False, True])
def test_output_has_no_marker_without_its_mapped_row(cluster, label, tmp_path, monkeypatch, is_killed):
    monkeypatch.chdir(tmp_path)
    run = ["run", label, *WAIT_FOREVER, "--output-directory", "output", "--", sys.executable, "-c"]
    command = [*PINCH_COMMAND, *run, MAPPED_WRITER, str(is_killed)]
    pipes = dict.fromkeys(("stdout", "stderr"), subprocess.PIPE)
    with subprocess.Popen(command, env=cluster.environment, text=True, **pipes) as process:
        assert process.stdout.readline()
        if is_killed:
            assert any("the run waits up to" in line for line in process.stderr)
            process.terminate()
        process.communicate(timeout=TIMEOUT_SECONDS)
    assert process.returncode == (74 if is_killed else 0)
    assert read_output(cluster, label, "cat rows marker || true") == ("" if is_killed else "1done")


def test_waiting_run_keeps_its_version_and_its_directories(cluster, label, start_job, tmp_path):
    options = [*WAIT_FOREVER, "--results-directory", "results", "--mount-path", "data"]
    analysis, _ = start_job(JOB_STARTS[0], options, rest="cat $PINCH_DATA/value")
    end_command(analysis)
    assert cluster.run_pinch("delete", label, check=False).returncode != 0
    for option in (["--output-directory", "output"], options[2:4], options[4:]):
        assert cluster.run_pinch("run", label, *option, "true", check=False).returncode == 2
    (tmp_path / "resume").write_text("\n")
    assert analysis.finish().stdout == "one\n"
    cluster.run_pinch("run", label, "--output-directory", "output", *options[2:], "true")
    cluster.run_pinch("delete", label)


@pytest.mark.parametrize("start", JOB_STARTS)
def test_job_that_outlasts_the_timeout_is_killed_and_named(cluster, label, start_job, tmp_path, start):
    analysis, pid = start_job(start, ["--background-timeout", "0.2"])
    outcome = analysis.finish(74, "\n")
    assert has_exited(pid) and list_killed(outcome)[pid] is False
    assert f"{pid} (sh)" in outcome.report["failure"] and "--kill-background" in outcome.stderr
    assert list(tmp_path.glob("output/.pinch-overlay/failed-*/early"))
    assert read_output(cluster, label, "ls") == "large\nvalue\n"


@pytest.mark.parametrize(
    "options, ending, status",
    [
        (["--kill-background"], "exit 0", 0),
        (["--kill-background"], "exit 3", 3),
    ],
)
def test_killed_job_keeps_the_status(cluster, label, start_job, options, ending, status):
    analysis, pid = start_job(JOB_STARTS[0], options, ending=ending)
    outcome = analysis.finish(status, "\n")
    assert has_exited(pid) and list_killed(outcome) == {pid: False} and f"{pid} (sh)" in outcome.stderr
    assert read_output(cluster, label, "cat early") == "early\n"


@pytest.mark.parametrize("start", DAEMON_STARTS)
@pytest.mark.parametrize("options", [[], ["--no-mount"], ["--mount-path", "data"]])
def test_daemon_is_killed_and_named_without_a_wait(start_job, tmp_path, start, options):
    """It reads a file of the mount, and writes one elsewhere."""
    preparation = "exec 3< ${PINCH_DATA:-.}/early 4> elsewhere"
    analysis, pid = start_job(start, [*WAIT_FOREVER, *options], preparation)
    outcome = analysis.finish(0, "\n")
    assert has_exited(pid) and list_killed(outcome) == {pid: True} and f"{pid} (sh)" in outcome.stderr
    assert not is_mounted(str(tmp_path / "data"))


@pytest.mark.parametrize(
    "argument",
    [
        "$PINCH_RESULTS",
        pytest.param(
            "",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="N10: it looks like a server"),
        ),
    ],
)
def test_kill_of_a_daemon_that_would_write_later_fails_the_run(start_job, argument):
    options = ["--background-timeout", "0.2", "--results-directory", "results"]
    analysis, _ = start_job(f"setsid sh job {argument} &", options, rest="touch $PINCH_RESULTS/late")
    analysis.finish(74, "\n")


def test_daemon_lives_as_long_as_a_job_that_may_need_it(start_job, tmp_path):
    start = "setsid sh -c 'echo $$ > daemon.pid; exec sleep infinity' & sh job &"
    analysis, _ = start_job(start, WAIT_FOREVER, rest="kill -0 $(cat daemon.pid) && echo alive")
    wait_until(lambda: (tmp_path / "daemon.pid").exists() and (tmp_path / "daemon.pid").read_text())
    end_command(analysis)
    (tmp_path / "resume").write_text("\n")
    outcome = analysis.finish()
    assert outcome.stdout == "alive\n" and list(list_killed(outcome).values()) == [True]


def test_job_of_a_command_that_starts_a_session_is_no_daemon(cluster, label):
    command = ["setsid", "sh", "-c", "sleep infinity &"]
    assert (
        cluster.run_pinch("run", label, "--background-timeout", "0", *command, check=False).returncode == 74
    )


# Python's mmap keeps a descriptor.
MAP_AND_CLOSE = """import ctypes, os, sys
os.ftruncate(descriptor := os.open(sys.argv[1], os.O_RDWR | os.O_CREAT), 1)
ctypes.CDLL(None).mmap(None, ctypes.c_size_t(4096), 3, 1, descriptor, ctypes.c_long(0))
os.close(descriptor)
open("started", "w").write(f"{os.getpid()}\\n")
__import__("signal").pause()"""
WRITERS = {
    "descriptor": "exec 3> DIRECTORY/rows",
    "mapping": f"exec {sys.executable} -c {shlex.quote(MAP_AND_CLOSE)} DIRECTORY/rows",
    "container": "mkdir bound; exec unshare --mount sh -c "
    "'mount --bind DIRECTORY bound; exec 3> bound/rows; echo $$ > started; exec sleep infinity'",
}


@pytest.mark.parametrize("writer", WRITERS)
@pytest.mark.parametrize("directory", ["$PINCH_DATA", "$PINCH_RESULTS"])
@pytest.mark.parametrize(
    "start, options",
    [(JOB_STARTS[0], ["--kill-background"]), (DAEMON_STARTS[0], ["--background-timeout", "0.3"])],
)
def test_kill_of_a_writer_always_fails_the_run(cluster, label, start_job, writer, directory, start, options):
    options = [*options, "--results-directory", "results"]
    analysis, pid = start_job(start, options, WRITERS[writer].replace("DIRECTORY", directory))
    outcome = analysis.finish(74, "\n")
    assert has_exited(pid) and "/rows open for writing" in outcome.report["failure"]
    assert read_output(cluster, label, "ls") == "large\nvalue\n"
    save = ["save", "results", label.partition("@")[0], "--into", "results"]
    assert cluster.run_pinch(*save, check=False).returncode == 2


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT, signal.SIGHUP])
def test_signal_ends_the_wait(start_job, number):
    analysis, pid = start_job(JOB_STARTS[0], WAIT_FOREVER)
    end_command(analysis)
    analysis.process.send_signal(number)
    assert list_killed(analysis.finish(74)) == {pid: False} and has_exited(pid)


def test_signal_that_ends_the_command_lets_a_job_save_its_state(cluster, label, start_job, tmp_path):
    """A batch system signals the whole job, and a wrapper script dies before its program has finished."""
    analysis, _ = start_job(
        JOB_STARTS[0], WAIT_FOREVER, "trap '' TERM USR1", "echo 7 > $PINCH_DATA/checkpoint"
    )
    os.killpg(analysis.process.pid, signal.SIGTERM)
    assert any("the run waits up to" in line for line in analysis.process.stderr)
    analysis.process.send_signal(signal.SIGUSR1)
    (tmp_path / "resume").write_text("\n")
    analysis.finish(143)
    assert read_output(cluster, label, "cat checkpoint") == "7\n"


@pytest.mark.parametrize("cause", ["status 69", "failed read", "agent"])
def test_failed_run_does_not_wait(start_job, cause):
    """The job's dirty mapping must not delay its exit either."""
    ending = "exit 69" if cause == "status 69" else "exit 0"
    preparation = WRITERS["mapping"].replace("DIRECTORY", "$PINCH_DATA")
    analysis, pid = start_job(JOB_STARTS[0], WAIT_FOREVER, preparation, ending=ending)
    agent, _, command = analysis.get_children()
    if cause == "agent":
        kill_process(agent)
    elif cause == "failed read":
        channel = Channel(command.environ()["PINCH_AGENT"])
        channel.close_descriptors()
        channel.call(ReportFailure(Failure("ChunkUnavailableError", "a chunk is unavailable")), Done)
    assert list_killed(analysis.finish(69, "\n")) == {pid: False} and has_exited(pid)


@pytest.mark.parametrize("is_waiting", [False, True])
@pytest.mark.parametrize(
    "victim, status", [("launcher", -9), ("process group", -9), ("supervisor", 69), ("server", 69)]
)
def test_kill_of_the_run_leaves_no_process_mount_or_write(
    cluster, label, start_job, tmp_path, victim, status, is_waiting
):
    start = "setsid env -i /bin/sleep infinity & sh job &"
    analysis, _ = start_job(start, [*WAIT_FOREVER, "--mount-path", "data"], "exec 3> $PINCH_DATA/log")
    server, supervisor = analysis.get_children()[1], analysis.get_supervisor()
    pids = [child.pid for child in list_child_processes(analysis.process.pid)]
    pids += [child.pid for child in supervisor.children(recursive=True)]
    if is_waiting:
        end_command(analysis)
    launcher_pid = analysis.process.pid
    targets = {"launcher": launcher_pid, "process group": -launcher_pid, "supervisor": supervisor.pid}
    os.kill(targets.get(victim, server.pid), signal.SIGKILL)
    assert analysis.process.wait(TIMEOUT_SECONDS) == status
    if status < 0:
        wait_until(lambda: all(map(has_exited, pids)))
    assert all(map(has_exited, pids)) and not (tmp_path / "data").exists()
    assert read_output(cluster, label, "ls") == "large\nvalue\n"
    assert list(tmp_path.glob("output/.pinch-overlay/failed-*/early"))


@pytest.mark.parametrize("user", ["root", USER_WITHOUT_NAMESPACES])
@pytest.mark.parametrize("options", ["--mount-path data", ""])
def test_rerun_is_refused_while_a_process_of_a_killed_run_could_write_to_it(
    cluster, label, on_node, job_directory, user, options
):
    """The process survives since the launcher and the supervisor are both stopped before they are killed."""
    script = f"""export PINCH_MOUNT_NAMESPACE=off
        wait_for_exit() {{
            for pid; do while grep -qs '^State:.[^Z]' /proc/$pid/task/*/status; do sleep 0.02; done; done
        }}
        BEFORE='sleep infinity > /dev/null & echo $! > survivor.pid' hold_run first {label} {options}
        launcher=$(cat first.pid); pids="$launcher $(cat /proc/$launcher/task/$launcher/children)"
        kill -STOP $pids; kill -KILL $pids; wait_for_exit $pids
        pinch run {label} {options} true || echo $?
        pinch run {label} {options} true || echo $?
        kill $(cat survivor.pid); wait_for_exit $(cat survivor.pid)
        pinch run {label} {options} -- cat {{data}}/value"""
    result = run_job(cluster, on_node, job_directory, user, script)
    assert result.stdout.split() == ["2", "2", "one"]
    assert f"{int((job_directory / 'survivor.pid').read_text())} (sleep)" in result.stderr


def test_survivor_of_a_killed_script_writes_to_a_local_directory_too(tmp_path):
    """Without Pinch. A run does not find such a survivor if it has also cleared its environment."""
    os.mkfifo(tmp_path / "resume")
    script = "env -i /bin/sh -c 'echo; read line < resume; echo row >> rows'; true"
    with subprocess.Popen(["sh", "-c", script], cwd=tmp_path, stdout=subprocess.PIPE) as first:
        first.stdout.readline()
        first.kill()
        subprocess.run(["sh", "-c", "echo row > rows; echo > resume"], cwd=tmp_path, check=True)
        first.stdout.read()
    assert (tmp_path / "rows").read_text() == "row\nrow\n"


def test_no_process_sees_the_end_of_a_killed_writer_s_pipe(start_job, tmp_path):
    """A consumer would take its truncated input for the whole."""
    start = "sh job | { cat; echo complete > marker; } &"
    analysis, _ = start_job(start, ["--kill-background"])
    assert len(list_killed(analysis.finish(0, "\n"))) >= 2 and not (tmp_path / "marker").exists()


def test_processes_that_keep_forking_are_all_killed(start_job, tmp_path):
    rest = "while :; do setsid sh -c 'echo $$ >> pids; exec sleep infinity' & sleep 0.005; done"
    analysis, _ = start_job(JOB_STARTS[0], ["--kill-background"], rest=rest)
    (tmp_path / "resume").write_text("\n")
    wait_until(lambda: (tmp_path / "pids").exists() and len((tmp_path / "pids").read_text().split()) > 120)
    assert len(list_killed(analysis.finish(0, "\n"))) == 100
    assert all(has_exited(int(pid)) for pid in (tmp_path / "pids").read_text().split())


def test_suspension_of_the_run_does_not_count_towards_the_timeout(start_job, tmp_path):
    """The launcher stops before the command exits, and for longer than the timeout."""
    analysis, pid = start_job(JOB_STARTS[0], ["--background-timeout", "0.2"], rest="true")
    command, supervisor = analysis.get_children()[-1], analysis.get_supervisor()
    analysis.process.send_signal(signal.SIGSTOP)
    wait_until(lambda: read_thread_state(analysis.process.pid) == b"T")
    print(file=analysis.process.stdin, flush=True)
    wait_until(lambda: not command.is_running())
    switch_count = supervisor.num_ctx_switches().voluntary
    wait_until(lambda: has_exited(pid) or supervisor.num_ctx_switches().voluntary > switch_count + 20)
    assert not has_exited(pid)
    (tmp_path / "resume").write_text("\n")
    wait_until(lambda: has_exited(supervisor.pid))
    analysis.process.send_signal(signal.SIGCONT)
    analysis.finish()


def test_earlier_child_of_the_launcher_s_process_is_no_part_of_the_run(cluster, label):
    script = f"sleep infinity <&- >&- 2>&- & echo $!; exec {PINCH} run {label} true"
    pid = int(subprocess.check_output(["sh", "-c", script], env=cluster.environment, timeout=TIMEOUT_SECONDS))
    assert not has_exited(pid)
    os.kill(pid, signal.SIGKILL)


def test_helpers_of_multiprocessing_are_not_reported(cluster, label):
    code = "import multiprocessing as m; print(m.get_context('forkserver').Pool(2).map(abs, [-1]))"
    result = cluster.run_pinch("run", label, sys.executable, "-c", code)
    assert result.stdout == "[1]\n" and "killed" not in result.stderr


@pytest.mark.parametrize("user", [*USERS_WITH_NAMESPACES, USER_WITHOUT_NAMESPACES])
def test_each_kind_of_user_gets_the_same_statuses(cluster, label, on_node, job_directory, user):
    script = f"""mkfifo started
        run() {{ pinch run {label} --output-directory output "$@" && echo 0 || echo $?; }}
        daemon='setsid sh -c "echo \\$\\$ > started; exec sleep infinity"'
        run --background-timeout inf -- sh -c '(sleep 0.3; cp {{data}}/value {{data}}/late) &'
        run --background-timeout 0 -- sh -c 'sleep infinity &'
        run -- sh -c "$daemon & cat started > pids"
        run --background-timeout 0.3 -- sh -c "$daemon > {{data}}/log & cat started >> pids"
        cat output/late; ls output; for pid in $(cat pids); do test ! -e /proc/$pid; done"""
    output = run_job(cluster, on_node, job_directory, user, script).stdout
    assert output.split() == ["0", "74", "0", "74", "one", "late"]


def test_daemon_that_hides_its_files_fails_the_run(cluster, label, on_node, job_directory):
    """It is not dumpable, like ssh-agent."""
    code = "import ctypes, os, signal; os.setsid(); ctypes.CDLL(None).prctl(4, ctypes.c_ulong(0)); "
    code += "open('started', 'w').close(); signal.pause()"
    script = f"""mkfifo started; export code={shlex.quote(code)}
        pinch run {label} --background-timeout 0.3 -- sh -c 'python -c "$code" & cat started' || echo $?"""
    result = run_job(cluster, on_node, job_directory, "user", script)
    assert result.stdout == "74\n" and "hides its open files" in result.stderr


def test_process_of_another_user_is_named_and_not_awaited(cluster, label, tmp_path):
    """Without CAP_KILL, root cannot signal it, as a user cannot signal what `sudo` has started."""
    os.mkfifo(tmp_path / "started")
    job = "setpriv --reuid=1 sh -c 'echo $$ >&3; exec sleep infinity' 3> started <&- >&- 2>&-"
    script = f"cd {tmp_path}; {job} & head -1 started"
    options, prefix = ["--kill-background"], ["setpriv", "--bounding-set=-kill"]
    analysis, pid = start_shell(cluster, label, tmp_path, script, options, prefix)
    try:
        assert "could not be killed" in analysis.finish(74).report["failure"]
    finally:
        os.kill(int(pid), signal.SIGKILL)
