"""`pinch output adopt` accepts the writes of a failed or killed run, and loses nothing if it is killed."""

import re
import shlex
import shutil
import signal
import subprocess
import sys

import psutil
import pytest

from tests.support.mounts import kill_processes
from tests.support.runs import Analysis

FILES = {"large": bytes(100_000), "deleted": b"1", "d/rewritten": b"2"}
EARLIER = "echo kept > kept; echo old > d/replaced; echo old > removed"
LATER = "echo new | tee d/replaced d/rewritten new; rm removed deleted; echo patch | dd of=large conv=notrunc"
DESCRIBE_TREE = "find . -type f | sort | xargs cksum"
# Kills the command before the step with the index that its first argument has.
KILLED_COMMAND = """
import itertools, os, sys
from pinch.cli import main
steps = itertools.count(int(sys.argv.pop(1)), -1)
def count_step(event, arguments):
    if event in ("os.rename", "os.remove", "os.rmdir") and not next(steps):
        os.kill(os.getpid(), 9)
sys.addaudithook(count_step)
main()
"""


@pytest.fixture(scope="module")
def label(cluster):
    return cluster.publish_files(FILES).label


@pytest.fixture
def output(tmp_path):
    return tmp_path / "the output"


@pytest.fixture
def run_shell(cluster, label, output):
    def run_script(script, status=0, directory=output):
        command = ["sh", "-ec", f"cd {{data}}; {script}"]
        result = cluster.run_pinch("run", label, "--output-directory", directory, *command, check=False)
        assert result.returncode == status, result.stderr
        return result

    return run_script


@pytest.fixture
def trees(cluster, label, tmp_path):
    """The descriptions of a local copy after EARLIER, and after LATER too."""
    cluster.run_pinch("export", label, copy := tmp_path / "copy")
    return [
        subprocess.check_output(f"({script}) > /dev/null; {DESCRIBE_TREE}", shell=True, cwd=copy, text=True)
        for script in (EARLIER, LATER)
    ]


def find_adopt_arguments(text):
    return shlex.split(re.search(r"run: pinch (output adopt .*)", text)[1])


@pytest.mark.parametrize("status", [69, 74])
def test_printed_command_moves_the_writes_back(cluster, run_shell, output, trees, status):
    run_shell(EARLIER)
    arguments = find_adopt_arguments(run_shell(f"{LATER}; exit {status}", status).stderr)
    assert run_shell(DESCRIBE_TREE).stdout == trees[0]
    (output / "notes").write_text("added by the user")
    result = cluster.run_pinch(*arguments)
    assert result.stdout == f"{output}\n" and "count as deleted: deleted\n" in result.stderr
    assert run_shell(DESCRIBE_TREE).stdout == trees[1]
    (earlier,) = output.glob(".pinch-overlay/replaced-*")
    assert str(earlier) in result.stderr and (earlier / "notes").exists()
    assert not list(output.glob(".pinch-overlay/failed-*"))
    run_shell("echo changed >> kept")
    assert (earlier / "kept").read_text() == "kept\n"


def test_failed_directory_and_its_parent_are_not_taken_for_each_other(cluster, run_shell, output):
    run_shell(EARLIER)
    path = find_adopt_arguments(run_shell("touch new; exit 69", 69).stderr)[-1]
    for result in (cluster.run_pinch("output", "adopt", output, check=False), run_shell("true", 2, path)):
        assert result.returncode == 2 and f"pinch output adopt {shlex.quote(path)}" in result.stderr
    shutil.rmtree(path)
    cluster.run_pinch("output", "adopt", output)


def test_adoption_discards_no_later_run_s_results(cluster, run_shell, output, tmp_path):
    arguments = find_adopt_arguments(run_shell("touch first; exit 69", 69).stderr)
    run_shell("touch second")
    result = cluster.run_pinch(*arguments, check=False)
    assert result.returncode == 2 and "NEW_DIRECTORY" in result.stderr
    run_shell("test -e second && test ! -e first")
    cluster.run_pinch("output", "adopt", shutil.move(arguments[-1], tmp_path / "new"))
    run_shell("test -e first && test ! -e second", directory=tmp_path / "new")


def test_directory_in_use_or_without_a_state_is_refused(cluster, label, output, tmp_path):
    code = "import sys; open(sys.argv[1], 'w').close(); print(flush=True); input()"
    analysis = Analysis(cluster, label, code, tmp_path, ["--output-directory", output], ["{data}/new"])
    analysis.process.stdout.readline()
    for path, text in {output: "in use", tmp_path: "pinch publish", tmp_path / "absent": "exist"}.items():
        result = cluster.run_pinch("output", "adopt", path, check=False)
        assert result.returncode == 2 and text in result.stderr
    analysis.finish(0, "\n")
    assert not (tmp_path / "absent").exists()
    cluster.run_pinch("output", "adopt", output)


def kill_run_after(cluster, label, output, script):
    code = "import os, sys; os.system(sys.argv[1]); print(flush=True); input()"
    arguments = [f"cd {{data}}; ({script}) > /dev/null; sync ."]
    analysis = Analysis(cluster, label, code, output.parent, ["--output-directory", output], arguments)
    with analysis.process:
        analysis.process.stdout.readline()
        launcher = psutil.Process(analysis.process.pid)
        kill_processes(launcher, *launcher.children(recursive=True))


@pytest.mark.parametrize("is_killed", [False, True], ids=["failed", "killed"])
def test_adopted_directory_can_be_saved(cluster, tmp_path, output, is_killed):
    version = cluster.publish_files({"deleted": b"1", "kept": b"2"})
    script, selector = "cd {data}; echo new > new; rm deleted", output
    if is_killed:
        kill_run_after(cluster, version.label, path := output, script)
    else:
        selector = tmp_path / "report.json"
        command = ["--output-directory", output, "--report", selector, "sh", "-c", f"{script}; exit 69"]
        path = find_adopt_arguments(cluster.run_pinch("run", version.label, *command, check=False).stderr)[-1]
    for directory in {output, path, selector}:
        assert cluster.run_pinch("save", directory, version.dataset_name, ".", check=False).returncode
    cluster.run_pinch("output", "adopt", path)
    label = cluster.run_pinch("save", selector, version.dataset_name, ".").stdout.strip()
    assert cluster.read_files(label) == {"kept": b"2", "new": b"new\n"}


@pytest.mark.parametrize("origin", ["failed run", "killed run", "killed rollback"])
def test_adoption_can_be_killed_at_every_step(cluster, label, run_shell, output, tmp_path, trees, origin):
    """A mount then shows one of the two trees, and the later one after another adoption."""
    run_shell(EARLIER)
    if origin == "failed run":
        run_shell(f"{LATER}; exit 69", 69)
    else:
        kill_run_after(cluster, label, output, LATER)
    if origin == "killed rollback":
        (output / ".pinch-overlay/failed/.pinch-overlay/unfinished").mkdir(parents=True)
        (output / "new").rename(output / ".pinch-overlay/failed/new")

    def adopt_writes(directory, step_index=-1):
        path = next(directory.glob(".pinch-overlay/failed-*"), directory)
        command = [sys.executable, "-c", KILLED_COMMAND, str(step_index), "output", "adopt", path]
        return subprocess.run(command, capture_output=True, env=cluster.environment).returncode

    observed_trees = set()
    for step_index in range(100):
        copies = [tmp_path / f"{name}-{step_index}" for name in ("mounted", "adopted")]
        subprocess.run(["cp", "-a", output, copies[0]], check=True)
        status = adopt_writes(copies[0], step_index)
        assert status in (0, -signal.SIGKILL)
        subprocess.run(["cp", "-a", *copies], check=True)
        observed_trees.add(tree := run_shell(DESCRIBE_TREE, directory=copies[0]).stdout)
        for directory in copies if tree == trees[0] else copies[1:]:
            assert adopt_writes(directory) == 0
            assert run_shell(DESCRIBE_TREE, directory=directory).stdout == trees[1], step_index
        if status == 0:
            break
    assert (status, tree, observed_trees) == (0, trees[1], set(trees))
