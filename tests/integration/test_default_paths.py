"""{data} names one version, is the same in its next run, and one run can mount several datasets."""

import os
import re
import shutil
import subprocess
import tempfile

import psutil
import pytest

from tests.support.jobs import (
    USER_WITHOUT_NAMESPACES,
    USERS_WITH_NAMESPACES,
    RunFactory,
    has_exited,
    run_job,
    start_shell,
    suspend_process,
)
from tests.support.runs import Analysis
from tests.support.users import USER_ID
from tests.support.waiting import wait_until

ALL_USERS = [*USERS_WITH_NAMESPACES, USER_WITHOUT_NAMESPACES]
NO_NAMESPACE = {"PINCH_MOUNT_NAMESPACE": "off"}


@pytest.fixture
def label(cluster):
    return cluster.publish_files({"value": b"one\n"}).label


def publish_value(cluster, directory, content, *arguments):
    directory.mkdir(exist_ok=True)
    (directory / "value").write_bytes(content)
    return cluster.publish_directory(directory, *arguments).label


@pytest.mark.parametrize("user", ALL_USERS)
def test_path_names_one_version(cluster, label, on_node, job_directory, user):
    second = cluster.publish_files({"value": b"second\n"}, label.partition("@")[0]).label
    script = f"""export AFTER='cat {{data}}/value; test $(realpath {{data}}) = $PINCH_DATA'
        hold_run first {label}; hold_run second {second}; end_run first; end_run second
        hold_run third {label}; end_run third
        cat first.path second.path third.path; grep -c $PINCH_MOUNT_ROOT /proc/mounts || true"""
    *words, first_path, second_path, third_path, mount_count = run_job(
        cluster, on_node, job_directory, user, script
    ).stdout.split()
    assert words == ["one", "first:0", "second", "second:0", "one", "third:0"] and mount_count == "0"
    assert first_path == third_path != second_path
    assert re.search(rf"/pinch-\d+/{label.replace('@', '-v')}-[0-9a-f]{{12}}/mount/data$", first_path)


@pytest.mark.parametrize("user", ALL_USERS)
def test_write_beside_the_mount_lasts_or_fails(cluster, label, on_node, job_directory, user):
    script = f"""path=$(pinch run {label} -- sh -c 'echo result > $PINCH_DATA.csv && echo $PINCH_DATA.csv') ||
        exit 0; cat $path"""
    result = run_job(cluster, on_node, job_directory, user, script)
    if user == USER_WITHOUT_NAMESPACES:
        assert result.stdout == "result\n"
    else:
        assert result.stdout == "" and "Read-only file system" in result.stderr


def test_without_namespaces_a_second_run_is_refused_with_the_remedy(cluster, label, on_node, job_directory):
    script = f"""pinch doctor > doctor.log; hold_run first {label}; cat $(cat first.path)/value
        pinch run {label} true 2> refusal || echo $?
        eval pinch run {label} $(grep -o -- '--mount-path "[^"]*"' refusal) -- cat {{data}}/value
        end_run first; pinch run {label} -- cat {{data}}/value"""
    output = run_job(cluster, on_node, job_directory, USER_WITHOUT_NAMESPACES, script).stdout
    assert output.split() == ["one", "75", "one", "first:0", "one"]
    assert re.search(
        r"warning Mount namespaces: .* 75\n.*--mount-path", (job_directory / "doctor.log").read_text()
    )


def test_user_s_run_is_refused_while_a_worker_has_a_file_of_the_last_run(
    cluster, label, on_node, job_directory
):
    """Unlike root, the user cannot list the parent of the versions' paths."""
    script = f"""hold_run first {label} --mount-path data; exec 3< data/value; end_run first
        pinch run {label} --mount-path data true 3<&- || echo $?
        exec 3<&-; pinch run {label} --mount-path data -- cat {{data}}/value"""
    output = run_job(cluster, on_node, job_directory, USER_WITHOUT_NAMESPACES, script).stdout
    assert output.split() == ["first:0", "2", "one"]


@pytest.mark.parametrize("user", USERS_WITH_NAMESPACES)
def test_doctor_finds_namespaces(cluster, on_node, job_directory, user):
    assert "ok      Mount namespaces" in run_job(cluster, on_node, job_directory, user, "pinch doctor").stdout


@pytest.mark.parametrize("variables", [({}, NO_NAMESPACE), (NO_NAMESPACE, {})], ids=["private", "visible"])
def test_runs_with_and_without_a_namespace_exclude_each_other(cluster, label, tmp_path, variables):
    with RunFactory(cluster, label, tmp_path) as start_run:
        first = start_run(variables=variables[0])
        assert (
            "--mount-path" in Analysis(cluster, label, "", tmp_path, variables=variables[1]).finish(75).stderr
        )
        first.finish()
        second = start_run(variables=variables[1])
        assert (second.path, second.evaluate("(data / 'value').read_text()")) == (first.path, "'one\\n'")
        second.finish()


@pytest.mark.parametrize("variables", [{}, NO_NAMESPACE], ids=["private", "visible"])
def test_run_starts_after_a_whole_job_without_a_namespace_was_killed(cluster, label, tmp_path, variables):
    with RunFactory(cluster, label, tmp_path) as start_run:
        analysis = start_run(variables=NO_NAMESPACE).analysis
        processes = [
            psutil.Process(analysis.process.pid),
            analysis.get_supervisor(),
            *analysis.get_children(),
        ]
        for process in processes:
            suspend_process(process)
        for process in processes:
            process.kill()
        wait_until(lambda: all(has_exited(process.pid) for process in processes))
        run = start_run(variables=variables)
        assert run.evaluate("(data / 'value').read_text()") == "'one\\n'"
        run.finish()


@pytest.mark.parametrize("suffix", ["", "-namespace/mount/data"])
def test_path_that_an_earlier_release_has_stored_leads_to_the_version(cluster, tmp_path, mount_root, suffix):
    version = cluster.publish_files({"value": b"one"})
    name = f"{version.label.replace('@', '-v')}-{version.manifest_digest[:12]}"
    (former_path := mount_root / "pinch-mounts-0" / name).mkdir(0o700, parents=True)
    (former_path / "value").touch()  # It stands for the mount of such a run.
    assert "earlier release" in Analysis(cluster, version.label, "", tmp_path).finish(75).stderr
    (former_path / "value").unlink()
    with RunFactory(cluster, version.label, tmp_path) as start_run:
        run = start_run()
        assert run.evaluate(f"open('{former_path}{suffix}/value').read()") == "'one'"
        assert not os.path.exists(f"{former_path}{suffix}/value")
        run.finish(69)


@pytest.mark.parametrize("fault", ["owner", "mode", "symlink"])
def test_parent_that_another_user_can_change_is_refused(cluster, label, tmp_path, mount_root, fault):
    parent = mount_root / "pinch-0"
    parent.symlink_to(tmp_path) if fault == "symlink" else parent.mkdir()
    if fault != "symlink":
        os.chown(parent, USER_ID, USER_ID) if fault == "owner" else parent.chmod(0o777)
    assert "Set PINCH_MOUNT_ROOT" in Analysis(cluster, label, "", tmp_path).finish(75).stderr
    assert cluster.run_pinch("doctor", check=False).returncode == 1
    Analysis(cluster, label, "", tmp_path, variables={"PINCH_MOUNT_ROOT": str(tmp_path / "root")}).finish()


def test_stat_differs_between_versions_under_one_path(cluster, tmp_path):
    (source := tmp_path / "source").mkdir()
    arguments, outputs = [], []
    for content in ("gain 1", "gain 2"):
        (source / "value").write_text(content)
        os.utime(source / "value", (1000, 1000))
        label = cluster.publish_directory(source, *arguments).label
        arguments = [label.partition("@")[0]]
        command = [
            "run",
            label,
            "--mount-path",
            tmp_path / "data",
            "stat",
            "-c",
            "%n %s %y %z %i",
            "{data}/value",
        ]
        outputs.append({cluster.run_pinch(*command).stdout for _ in range(2)})
    assert len(outputs[0]) == len(outputs[1]) == 1 and outputs[0] != outputs[1]


def test_several_datasets_have_one_budget(cluster, tmp_path):
    size = 12 << 20
    main, other = (publish_value(cluster, tmp_path / text, text.encode() * size) for text in "ab")
    code = f"""
        import errno, os, sys
        for directory, byte in zip(sys.argv[1:], (b"a", b"b"), strict=True):
            assert open(directory + "/value", "rb").read() == byte * {size}
        assert sys.argv[2] in [value for name, value in os.environ.items() if name.startswith("PINCH_DATA_")]
        try:
            open(sys.argv[2] + "/new", "w")
        except OSError as error:
            print(errno.errorcode[error.errno])
    """
    options = ["--with", other, "--cache-budget", "8MiB", "--max-fetch", "100%"]
    arguments = ["{data}", f"{{data:{other.partition('@')[0]}}}"]
    outcome = Analysis(cluster, main, code, tmp_path, options, arguments).finish()
    assert outcome.stdout == "EROFS\n"
    assert outcome.report["distinct_bytes_read"] >= 2 * size
    assert outcome.report["peak_cache_bytes"] <= 8 << 20
    assert "cannot mount both" in Analysis(cluster, main, "", tmp_path, ["--with", main]).finish(2).stderr


def test_other_datasets_are_beside_the_mount_path_for_all_processes(cluster, label, tmp_path):
    other = cluster.publish_files({"value": b"other"})
    with RunFactory(cluster, label, tmp_path) as start_run:
        run = start_run("--mount-path", tmp_path / "data", "--with", other.label)
        assert (path := tmp_path / f"data-{other.dataset_name}/value").read_text() == "other"
        assert run.evaluate(f"'{path.parent}' in os.environ.values()") == "True"
        run.finish()
    assert not list(tmp_path.glob("data*"))


def test_background_process_reads_the_second_dataset(cluster, label):
    other = cluster.publish_files({"value": b"b" * 100_000})
    script = f"(while kill -0 $$; do sleep 0.01; done; wc -c < {{data:{other.dataset_name}}}/value) &"
    assert cluster.run_pinch("run", label, "--with", other.label, "sh", "-c", script).stdout == "100000\n"


# The status of `ls` is lost, as if a library had swallowed its error.
LIST_AS_OTHER_GROUP = ["setpriv", "--regid=1", "--clear-groups", "sh", "-c", "ls {data}; true"]


@pytest.mark.parametrize("has_mount_path", [False, True])
def test_process_with_another_group_finds_the_files_of_a_private_path(
    cluster, label, tmp_path, has_mount_path
):
    options = ["--mount-path", tmp_path / "data"] * has_mount_path
    assert cluster.run_pinch("run", label, *options, "--", *LIST_AS_OTHER_GROUP).stdout == "value\n"


def test_change_of_group_fails_where_it_would_hide_the_files(cluster, label):
    with tempfile.TemporaryDirectory(dir="/tmp") as directory:
        os.chmod(directory, 0o755)
        run = ["run", label, "--mount-path", f"{directory}/data"]
        result = cluster.run_pinch(*run, "--", *LIST_AS_OTHER_GROUP, check=False)
        assert result.returncode != 0 and "not permitted" in result.stderr
        script = "setpriv --regid=1 --clear-groups id -g; ls {data}"
        assert cluster.run_pinch(*run, "--allow-setuid", "sh", "-c", script).stdout == "1\nvalue\n"


@pytest.mark.parametrize(
    "user, options, has_changed",
    [
        ("user", "", False),
        (USER_WITHOUT_NAMESPACES, "", False),
        (USER_WITHOUT_NAMESPACES, "--allow-setuid", True),
    ],
)
def test_setgid_program_gains_no_group_that_could_not_read_the_mount(
    cluster, label, on_node, job_directory, user, options, has_changed
):
    """A setgid copy of `id` stands for `sg`, since the test's users belong to no second group."""
    os.chown(program := shutil.copy("/usr/bin/id", job_directory), 0, 1)
    os.chmod(program, 0o2755)
    script = f"./id -g; pinch run {label} {options} -- ./id -g"
    outside_id, inside_id = run_job(cluster, on_node, job_directory, user, script).stdout.split()
    assert outside_id == "1" and (inside_id == "1") == has_changed


def test_only_the_run_s_own_process_reads_the_default_path_as_another_user(cluster, label, tmp_path):
    as_user = ["setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups"]
    script = f"echo $$ $PINCH_DATA $({' '.join(as_user)} sh -c 'cat $PINCH_DATA/*'); read line"
    analysis, line = start_shell(
        cluster, label, tmp_path, script, prefix=["sh", "-c", 'umask 077; exec "$@"', "-"]
    )
    pid, path, *values = line.split()
    result = subprocess.run(
        [*as_user, "cat", f"/proc/{pid}/root{path}/value"], capture_output=True, text=True
    )
    analysis.finish(0, "\n")
    assert values == ["one"] and result.returncode == 1 and "Permission denied" in result.stderr


def test_user_with_an_ambient_capability_has_namespaces(cluster, label, on_node, job_directory):
    script = f"""grep -q 'CapEff:.*800000000' /proc/self/status
        hold_run first {label}; pinch run {label} -- cat {{data}}/value; end_run first"""
    result = run_job(cluster, on_node, job_directory, "user with a capability", script)
    assert result.stdout.split() == ["one", "first:0"]


def test_runs_with_different_process_limits_share_no_user_namespace(cluster, label, on_node, job_directory):
    script = f"""RUN=first hold_run first {label}
        print_namespace() {{ pinch run {label} -- readlink /proc/self/ns/user; }}
        print_namespace; print_namespace; (ulimit -Su 5000; print_namespace); end_run first"""
    first, second, limited, _ = run_job(cluster, on_node, job_directory, "user", script).stdout.split()
    assert first == second != limited


def test_concurrent_runs_of_a_user_reach_each_other_s_processes(cluster, label, on_node, job_directory):
    """As MPI's ranks do. The third run starts after the one that has created the user namespace has ended."""
    script = f"""export BEFORE='echo $$ > $RUN.analysis'
        RUN=first hold_run first {label}; RUN=second hold_run second {label}; end_run first
        pinch run {label} -- sh -c "readlink /proc/$(cat second.analysis)/fd/0; echo new > {{data}}/value"
        pinch run {label} -- cat {{data}}/value; end_run second"""
    output = run_job(cluster, on_node, job_directory, "user", script)
    assert output.stdout.split() == ["first:0", f"{job_directory}/second.input", "one", "second:0"]
