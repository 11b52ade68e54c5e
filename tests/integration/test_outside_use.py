"""Only a run's processes see its {data}. Another process that uses the path makes the run exit with 69."""

import os
import re
import shlex
import shutil
import subprocess
import sys
import time
from pathlib import Path

import pytest

from pinch.common.errors import AdmissionError
from pinch.worker.mount import sentinel
from tests.support.cluster import PINCH_COMMAND
from tests.support.jobs import PINCH, RunFactory, run_job, start_shell
from tests.support.trees import create_random_bytes

FILES = {"value": b"one", "code/script.py": b"print('ran')", "signal": create_random_bytes(8 << 20, 0)}
WALK = f"{sys.executable} -c 'import os, sys; list(os.walk(sys.argv[1]))'"


@pytest.fixture
def version(cluster):
    return cluster.publish_files(FILES)


@pytest.fixture
def start_run(cluster, version, tmp_path):
    with RunFactory(cluster, version.label, tmp_path) as factory:
        yield factory


def run_outside(command, path):
    script = command.replace("PATH", shlex.quote(str(path)))
    return subprocess.run(["bash", "-c", script], capture_output=True, text=True)


@pytest.mark.parametrize(
    "command",
    [
        "stat PATH/value",
        "ls PATH",
        "cat PATH/value",
        "echo new > PATH/value",
        "mkdir -p PATH/new",
        "find PATH",
        "realpath -e PATH/value",
        "unshare -Urm cat PATH/value",
        "setpriv --reuid=65534 --regid=65534 --clear-groups cat PATH/value",
    ],
)
def test_outside_use_fails_and_fails_the_active_runs(start_run, command):
    runs = [start_run(), start_run()]
    assert run_outside(command, runs[0].path).returncode != 0
    later_run = start_run()
    for run in runs:  # They are not interrupted.
        assert run.evaluate("(data / 'value').read_text()") == "'one'"
        assert f"a process outside the run used {run.path}" in run.finish(69).report["failure"]
    later_run.finish()


@pytest.mark.parametrize(
    "command, expected",
    [
        ("stat -c %s PATH/value", "3"),
        ("ls PATH/code", "script.py"),
        ("echo two > PATH/new; cat PATH/new", "two"),
    ],
)
def test_mount_path_serves_an_outside_process(start_run, tmp_path, command, expected):
    run = start_run("--mount-path", tmp_path / "data")
    assert run_outside(command, run.path).stdout.strip() == expected
    run.finish()
    assert (run.output_directory / "new").exists() == ("new" in command)
    assert not (tmp_path / "data").exists()


def test_each_of_a_series_of_runs_detects_its_own_outside_use(start_run):
    """With `relatime`, only the first lookup of a day would change the atime of an ordinary symlink."""
    for _ in range(3):
        run = start_run()
        assert not os.path.exists(run.path)
        run.finish(69)


def test_message_has_the_time_the_remedy_and_the_command_that_accepts_the_output(
    cluster, version, start_run, tmp_path
):
    run = start_run("--results-directory", tmp_path / "my results", variables={"TZ": "UTC"})
    run.evaluate(
        "(data / 'result').write_text('7'), Path(os.environ['PINCH_RESULTS'], 'rate').write_text('8')"
    )
    first_second = int(time.time() - 1)
    os.path.exists(run.path)
    seconds = range(first_second, int(time.time()) + 1)
    outcome = run.finish(69)
    failure = outcome.report["failure"]
    assert failure in outcome.stderr and "--mount-path" in failure
    assert any(time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime(second)) in failure for second in seconds)
    assert not (run.output_directory / "result").exists()
    save = ["save", tmp_path / "my results", version.dataset_name, "--into", "rates"]
    assert cluster.run_pinch(*save, check=False).returncode == 2
    command = re.search(r"pinch output adopt .*", failure)[0].replace("pinch output", f"{PINCH} output")
    subprocess.run(command, shell=True, env=cluster.environment, check=True)
    assert (run.output_directory / "result").read_text() == "7"
    assert cluster.read_files(cluster.run_pinch(*save).stdout.strip())["rates/rate"] == b"8"


def test_worker_in_a_run_of_another_version_is_an_outside_process(cluster, version, start_run):
    other_label = cluster.publish_files({"value": b"two"}, version.dataset_name).label
    run = start_run()
    assert cluster.run_pinch("run", other_label, "cat", f"{run.path}/value", check=False).returncode == 1
    run.finish(69)


def test_outside_use_of_another_dataset_of_the_run_fails_it(cluster, start_run):
    other = cluster.publish_files({"value": b"two"})
    run = start_run("--with", other.label)
    path = run.evaluate(f"os.environ['PINCH_DATA_{other.dataset_name.upper().replace('-', '_')}']").strip("'")
    assert not os.path.exists(path)
    assert path in run.finish(69).stderr


@pytest.mark.parametrize("command", ["find PATH", "du PATH", "grep -r absent PATH", "ls -l PATH/pinch-0"])
def test_search_of_the_mount_root_by_root_fails_no_run(start_run, mount_root, command):
    run = start_run()
    assert not run_outside(command, mount_root).stderr
    run.finish()


def test_walk_of_the_mount_root_by_the_user_fails_no_run(cluster, version, on_node, job_directory):
    script = f"""hold_run first {version.label}; root=$PINCH_MOUNT_ROOT
        for command in "ls -lR" "tar cf -" "tar chf -" "find -L" du "grep -R x" "rm -rf"; do
            $command $root 2>&1 | cat > /dev/null
        done
        {WALK} $root; end_run first
        hold_run second {version.label}; test ! -e $(cat second.path); end_run second"""
    assert run_job(cluster, on_node, job_directory, "user", script).stdout.split() == ["first:0", "second:69"]


@pytest.mark.parametrize("command", ["rm $(dirname PATH)", "rm -r $(dirname $(dirname PATH))"])
def test_removal_of_the_sentinel_fails_the_run(start_run, command):
    run = start_run()
    assert run_outside(command, run.path).returncode == 0
    run.finish(69)
    later_run = start_run()
    assert later_run.evaluate("(data / 'value').read_text()") == "'one'"
    later_run.finish()


def test_outside_process_cannot_unmount_the_path(start_run):
    run = start_run()
    assert run_outside("umount -lf PATH", run.path).returncode != 0
    assert run.evaluate("(data / 'value').read_text()") == "'one'"
    run.finish(69)


@pytest.mark.parametrize("options", ["relatime", "noatime", "strictatime"])
def test_outside_use_is_detected_with_any_mount_option(cluster, version, on_node, job_directory, options):
    script = f"""mount -t tmpfs -o {options} none $PINCH_MOUNT_ROOT; mount -t tmpfs none /dev/shm
        umask 077; hold_run first {version.label}; hold_run second {version.label}; end_run first
        setpriv --reuid=65534 test ! -e $(cat second.path); end_run second
        pinch run {version.label} -- cat {{data}}/value; echo; pinch doctor | grep -c /dev/shm || true"""
    expected = ["first:0", "second:69", "one", "1" if options == "noatime" else "0"]
    assert run_job(cluster, on_node, job_directory, "root", script).stdout.split() == expected


def test_outside_use_is_detected_if_a_container_image_has_the_sentinel(
    cluster, version, on_node, job_directory
):
    """overlayfs does not update the atime of a file in a lower layer."""
    script = f"""mkdir lower upper work; mount --bind lower $PINCH_MOUNT_ROOT
        pinch run {version.label} true; umount $PINCH_MOUNT_ROOT
        mount -t overlay -o lowerdir=lower,upperdir=upper,workdir=work none $PINCH_MOUNT_ROOT
        hold_run first {version.label}; hold_run second {version.label}; end_run first
        test ! -e $(cat second.path); end_run second"""
    assert run_job(cluster, on_node, job_directory, "root", script).stdout.split() == ["first:0", "second:69"]


def test_run_is_refused_if_no_file_system_records_lookups(cluster, version, on_node, job_directory):
    script = f"""for path in $PINCH_MOUNT_ROOT /dev/shm; do mount -t tmpfs -o noatime none $path; done
        pinch run {version.label} true || echo $?
        pinch doctor > /dev/null || echo $?
        pinch run {version.label} --mount-path data -- cat {{data}}/value"""
    result = run_job(cluster, on_node, job_directory, "root", script)
    assert result.stdout.split() == ["75", "1", "one"] and "PINCH_MOUNT_ROOT" in result.stderr


def test_file_times_in_whole_seconds_are_too_coarse(tmp_path, monkeypatch):
    """An outside use could have the same atime as one that preceded the run."""
    assert sentinel.records_lookups(str(tmp_path))
    read_status = os.lstat

    def read_coarse_status(path):
        status = read_status(path)
        return os.stat_result(status, {"st_atime_ns": status.st_atime_ns // 10**9 * 10**9})

    monkeypatch.setattr(os, "lstat", read_coarse_status)
    monkeypatch.setattr(sentinel, "FALLBACK_ROOT", str(tmp_path))
    with pytest.raises(AdmissionError, match="records access times"):
        sentinel.plan_links(str(tmp_path / "mount"))


@pytest.mark.parametrize("is_symlink", [False, True])
def test_launch_that_names_the_path_fails_no_active_run(cluster, version, start_run, tmp_path, is_symlink):
    """The launcher reads the script, and the agent compares the files with those of an identical run."""
    run = start_run()
    (directory := tmp_path / "project").mkdir()
    (directory / "link").symlink_to(run.path)
    path = directory / "link" if is_symlink else run.path
    (directory / "read.sh").write_text(f"cat {path}/signal {path}/*.bin > /dev/null\n")
    options = {"cwd": directory, "check": False}
    options["environment"] = cluster.environment | {"PATH": f"{os.environ['PATH']}:{path}/bin"}
    script = [sys.executable, f"{path}/code/script.py"]
    assert cluster.run_pinch("run", version.label, *script, **options).stdout == "ran\n"
    greedy = ["run", version.label, "--max-fetch", "1MiB", "--stall-timeout", "1", "sh", "read.sh", path]
    assert [cluster.run_pinch(*greedy, **options).returncode for _ in range(2)] == [69, 75]
    for option in ("--output-directory", "--results-directory", "--mount-path"):
        result = cluster.run_pinch("run", version.label, option, f"{path}/new", "true", **options)
        assert result.returncode == 2 and "reserved for mounts" in result.stderr
    run.finish()


def test_command_inside_the_run_publishes_nothing_after_an_outside_use(cluster, version, tmp_path):
    (results := tmp_path / "results").mkdir()
    shutil.copy(__file__, results)
    script = f"echo $PINCH_DATA; read line; {PINCH} publish {results} {version.dataset_name}-copy; echo $?"
    analysis, path = start_shell(cluster, version.label, tmp_path, script)
    assert not Path(path).exists()
    assert analysis.finish(69, "\n").stdout == "69\n"


@pytest.mark.parametrize("prefix", [[], ["env", "-i"]])
@pytest.mark.parametrize("is_fallback", [False, True])
def test_run_that_uses_the_visible_mount_of_another_run_fails(
    cluster, start_run, tmp_path, prefix, is_fallback
):
    """That mount can fail, or end, without an error that reaches this run's status."""
    options, variables = (
        ([], {"PINCH_MOUNT_NAMESPACE": "off"}) if is_fallback else (["--mount-path", tmp_path / "data"], None)
    )
    run = start_run(*options, variables=variables)
    other_label = cluster.publish_files({"value": b"two"}).label
    command = [*PINCH_COMMAND, "run", other_label, "--", *prefix, "/bin/cat", f"{run.path}/value"]
    result = subprocess.run(command, env=cluster.environment, capture_output=True, text=True)
    assert result.returncode == 69 and "the mount of another run" in result.stderr
    run.finish()
