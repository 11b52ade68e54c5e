"""{data} is the same from run to run, and one run can mount several datasets."""

import os
import shlex
import subprocess
from pathlib import Path

import pytest

from tests.support.cluster import PINCH_COMMAND
from tests.support.runs import Analysis
from tests.support.users import USER_ID, create_user_prefix
from tests.support.waiting import TIMEOUT_SECONDS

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
def test_concurrent_runs_have_one_path_and_their_own_content(cluster, tmp_path, start_run, is_root):
    first = publish_value(cluster, tmp_path / "source", b"one\n")
    name = first.partition("@")[0]
    second = publish_value(cluster, tmp_path / "source", b"second\n", name)
    prefix = [] if is_root else create_user_prefix(has_user_namespaces=True)
    nested = f"{shlex.join(PINCH_COMMAND)} run {name} -- sh -c 'cat $PINCH_DATA/value'"
    runs = [
        start_run(prefix, first, f"touch {{data}}/written; {READ_TWICE}; {nested}"),
        start_run(prefix, first, READ_TWICE),
        start_run(prefix, second, READ_TWICE),
    ]
    expected_path = f"/tmp/pinch-mounts-{0 if is_root else USER_ID}/{name}"
    assert not os.path.exists(expected_path)
    outputs = [finish_run(process) for process, _ in runs]
    assert outputs == [["one", "value", "written", "one"], ["one", "value"], ["second", "value"]]
    assert {path for _, path in runs} == {expected_path}


def test_path_names_the_version_without_user_namespaces(cluster, tmp_path, start_run):
    label = publish_value(cluster, tmp_path / "source", b"one\n")
    paths = set()
    for _ in range(2):
        process, path = start_run(create_user_prefix(has_user_namespaces=False), label, READ_TWICE)
        assert finish_run(process) == ["one", "value"]
        paths.add(path)
    assert paths == {path} and f"/{label}-" in path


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
    second, _ = start_run(prefix, label, f"echo; read line; cat {first_path}/value || true")
    stdout, stderr = second.communicate("\n", timeout=TIMEOUT_SECONDS)
    assert finish_run(first) == ["one", "value", "one"]
    assert (second.returncode, stdout) == (69, "") and f"{first_path}, the mount of another run" in stderr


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
