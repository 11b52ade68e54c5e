"""{data} names one version, is the same in its next run, and one run can mount several datasets."""

import contextlib
import os
import shlex
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.cluster import PINCH_COMMAND
from tests.support.runs import Analysis
from tests.support.users import USER_ID, create_user_prefix
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

READ_TWICE = 'realpath "$PINCH_DATA"; read line; cat {data}/value; ls {data}'


def publish_value(cluster, directory, content, *arguments):
    directory.mkdir(exist_ok=True)
    (directory / "value").write_bytes(content)
    return cluster.publish_directory(directory, *arguments).label


@pytest.fixture
def start_run(cluster, on_node, job_directory):
    job_directory.chmod(0o777)
    config = job_directory / "client.toml"
    config.write_bytes(Path(cluster.environment["PINCH_CONFIG"]).read_bytes())
    environment = cluster.environment | {"PINCH_CONFIG": str(config)}
    environment |= dict.fromkeys(("HOME", "XDG_STATE_HOME", "PINCH_CACHE_DIR", "TMPDIR"), str(job_directory))

    def start_process(prefix, label, script):
        command = [*on_node, *prefix, *PINCH_COMMAND, "run", label, "--", "sh", "-ec", script]
        command[command.index("--wd") :] = ["env", "-C", job_directory, *command[command.index("--wd") + 1 :]]
        pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
        process = subprocess.Popen(command, env=environment, text=True, **pipes)
        return process, process.stdout.readline().strip()

    return start_process


def finish_run(process):
    stdout, stderr = process.communicate("\n", timeout=TIMEOUT_SECONDS)
    assert process.returncode == 0, stderr
    return stdout.split()


@pytest.mark.parametrize("is_root", [True, False])
def test_path_names_one_version_for_every_process(cluster, tmp_path, on_node, start_run, is_root):
    """The user has no passwd entry, so fusermount3 fails and the run needs a namespace."""
    first = publish_value(cluster, tmp_path / "source", b"one\n")
    name = first.partition("@")[0]
    second = publish_value(cluster, tmp_path / "source", b"second\n", name)
    prefix = [] if is_root else create_user_prefix(has_user_namespaces=True)
    nested = f"{shlex.join(PINCH_COMMAND)} run {name} -- sh -c 'cat $PINCH_DATA/value $0/value' $PINCH_DATA"
    runs = [
        start_run(prefix, first, f"touch {{data}}/written; {READ_TWICE}; {nested}"),
        start_run(prefix, first, READ_TWICE),
        start_run(prefix, second, READ_TWICE),
    ]
    paths = [path for _, path in runs]
    assert len(set(paths)) == 3
    as_user = [] if is_root else ["setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups"]
    outside = subprocess.check_output(
        [*on_node, *as_user, "cat", *(f"{path}/value" for path in paths)], text=True
    )
    assert outside.split() == ["one", "one", "second"]
    outputs = [finish_run(process) for process, _ in reversed(runs)][::-1]
    assert outputs == [["one", "value", "written", "one", "one"], ["one", "value"], ["second", "value"]]
    assert not any(map(os.path.exists, paths))
    process, path = start_run(prefix, first, READ_TWICE)
    assert finish_run(process) == ["one", "value"]
    assert path == paths[0] and f"/{first.replace('@', '-v')}-" in path


@pytest.mark.parametrize("is_root", [True, False])
def test_write_beside_the_mount_lasts_or_fails(cluster, tmp_path, start_run, is_root):
    label = publish_value(cluster, tmp_path / "source", b"one\n")
    prefix = [] if is_root else create_user_prefix(has_user_namespaces=True)
    script = 'realpath "$PINCH_DATA"; read line; if echo result > "$PINCH_DATA.csv"; then echo written; fi'
    process, path = start_run(prefix, label, script)
    assert finish_run(process) == ["written"] * is_root
    if is_root:
        assert Path(f"{path}.csv").read_text() == "result\n"
        os.unlink(f"{path}.csv")


def test_runs_inside_a_run_see_its_mounts(cluster, tmp_path):
    first = publish_value(cluster, tmp_path / "source", b"one\n")
    second = publish_value(cluster, tmp_path / "source", b"second\n", first.partition("@")[0])
    other = publish_value(cluster, tmp_path / "other", b"other\n")
    pinch = shlex.join(PINCH_COMMAND)
    inner = f"env -u PINCH_AGENT -u PINCH_VERSION {pinch} run {second} -- sh -c"
    script = f"""cd "$0"; {inner} 'cat "$0/value" "$1/value" "$PINCH_DATA/value"' "$0" "$1"
        {pinch} run {first} -- cat "$1/value" """
    for options in ([], ["--mount-path", tmp_path / "data"]):
        arguments = ["sh", "-ec", script, "{data}", f"{{data:{other.partition('@')[0]}}}"]
        result = cluster.run_pinch("run", first, "--with", other, *options, "--", *arguments)
        assert result.stdout.split() == ["one", "other", "second", "other"]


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


def test_path_names_the_version_without_user_namespaces(cluster, tmp_path, start_run):
    label = publish_value(cluster, tmp_path / "source", b"one\n")
    paths = set()
    for _ in range(2):
        process, path = start_run(create_user_prefix(has_user_namespaces=False), label, READ_TWICE)
        assert finish_run(process) == ["one", "value"]
        paths.add(path)
    assert paths == {path} and f"/{label.replace('@', '-v')}-" in path


def test_occupied_visible_path_is_not_shared(cluster, tmp_path, start_run):
    label = publish_value(cluster, tmp_path / "source", b"one\n")
    prefix = ["env", "PINCH_MOUNT_NAMESPACE=off"]
    first, first_path = start_run(prefix, label, f"touch {{data}}/written; {READ_TWICE}")
    second, second_path = start_run(prefix, label, READ_TWICE)
    assert second_path != first_path and f"another run is using {first_path}" in second.stderr.readline()
    assert finish_run(first) == ["one", "value", "written"]
    assert finish_run(second) == ["one", "value"]


def test_run_that_follows_a_stored_path_into_another_run_fails(cluster, tmp_path, start_run):
    label = publish_value(cluster, tmp_path / "source", b"one\n")
    prefix = ["env", "PINCH_MOUNT_NAMESPACE=off"]
    nested = f'{shlex.join(PINCH_COMMAND)} run {label} -- cat "$PINCH_DATA/value"'
    first, first_path = start_run(prefix, label, f"{READ_TWICE}; {nested}")
    script = (
        f"echo; read line; cat {first_path}/value; mkdir {first_path}/new || rm {first_path}/value || true"
    )
    second, _ = start_run(prefix, label, script)
    stdout, stderr = second.communicate("\n", timeout=TIMEOUT_SECONDS)
    assert finish_run(first) == ["one", "value", "one"]
    assert (second.returncode, stdout) == (
        69,
        "one\n",
    ) and f"{first_path}, the mount of another run" in stderr


@pytest.mark.parametrize("is_root", [True, False])
@pytest.mark.parametrize("access", ["cat {}/value", "ls {}"])
def test_stored_path_outlasts_the_run_that_had_it(cluster, tmp_path, on_node, start_run, is_root, access):
    label = publish_value(cluster, tmp_path / "source", b"value\n")
    prefix = [] if is_root else create_user_prefix(has_user_namespaces=True)
    first, first_path = start_run(prefix, label, READ_TWICE)
    second, _ = start_run(prefix, label, f"echo; read line; {access.format(first_path)} || true")
    finish_run(first)
    stdout, stderr = second.communicate("\n", timeout=TIMEOUT_SECONDS)
    assert (second.returncode, stdout) == (0, "value\n"), stderr
    wait_until(lambda: subprocess.run([*on_node, "test", "-e", first_path], check=False).returncode)


@contextlib.contextmanager
def start_standing_worker():
    """Yield a function that reads a file in a process outside any run."""
    code = "import sys\nfor line in sys.stdin: print(open(line.strip()).read().strip(), flush=True)"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", code], text=True, **pipes) as worker:

        def read_file(path):
            print(path, file=worker.stdin, flush=True)
            return worker.stdout.readline().strip()

        yield read_file


def start_shell_run(cluster, label, directory, script="true"):
    """Return the run, which ends after a line of input, and its {data}."""
    directory.mkdir()
    code = f"import os, sys; os.system({script!r}); print(sys.argv[1], flush=True); input()"
    analysis = Analysis(
        cluster, label, code, directory, ["--output-directory", directory / "out"], ["{data}"]
    )
    return analysis, analysis.process.stdout.readline().strip()


@pytest.mark.parametrize("has_changes", [True, False])
@pytest.mark.parametrize("uses_stored_path", [True, False])
def test_standing_worker_passes_on_no_changes_of_an_ended_run(
    cluster, tmp_path, has_changes, uses_stored_path
):
    label = publish_value(cluster, tmp_path / "source", b"one\n")
    script = "echo changed > $PINCH_DATA/value" if has_changes else "true"
    with start_standing_worker() as read_file:
        first, first_path = start_shell_run(cluster, label, tmp_path / "first", script)
        read_file(f"{first_path}/value")
        first.finish(text="\n")
        second, second_path = start_shell_run(cluster, label, tmp_path / "second")
        content = read_file(f"{first_path if uses_stored_path else second_path}/value")
        assert (content != "one") == (has_changes and uses_stored_path)
        _, stderr = second.process.communicate("\n", timeout=TIMEOUT_SECONDS)
        assert second.process.returncode == (0 if content == "one" else 69), stderr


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


def test_background_process_reads_the_second_dataset(cluster, tmp_path):
    main, other = (publish_value(cluster, tmp_path / text, text.encode() * 100_000) for text in "ab")
    code = """
        import os, sys
        if not os.fork():
            sys.stdin.readline()
            print(open(sys.argv[1]).read().count("b"))
    """
    arguments = [f"{{data:{other.partition('@')[0]}}}/value"]
    analysis = Analysis(cluster, main, code, tmp_path, ["--with", other], arguments)
    analysis.process.wait(TIMEOUT_SECONDS)
    assert analysis.finish(text="\n").stdout == "100000\n"


def test_process_with_another_group_finds_the_files_or_is_refused(cluster, tmp_path):
    label = publish_value(cluster, tmp_path / "source", b"one\n")
    command = ["--", "sg", "daemon", "-c", "cat {data}/value"]
    assert cluster.run_pinch("run", label, *command).stdout == "one\n"
    (script := tmp_path / "job.sh").write_text("sg daemon -c 'cat $PINCH_DATA/value; true'\n")
    for arguments in (command, ["sh", script]):
        result = cluster.run_pinch("run", label, "--mount-path", tmp_path / "data", *arguments, check=False)
        assert result.returncode == 2 and "Change the group first" in result.stderr
    script.write_text("cat $PINCH_DATA/value\nsg daemon -c true\n")
    assert cluster.run_pinch("run", label, "--mount-path", tmp_path / "data", "sh", script).stdout == "one\n"


def test_other_user_cannot_read_the_default_path(cluster, tmp_path):
    label = publish_value(cluster, tmp_path / "source", b"one\n")
    as_user = ["setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups"]
    result = cluster.run_pinch("run", label, "--", *as_user, "cat", "{data}/value", check=False)
    assert result.returncode == 1 and "Permission denied" in result.stderr
