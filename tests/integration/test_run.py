import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import h5py
import numpy as np
import pytest

from pinch.model.digest import CHUNK_BYTES
from tests.support.cluster import PINCH_COMMAND
from tests.support.runs import Analysis, write_script
from tests.support.trees import create_random_bytes, write_tree
from tests.support.waiting import wait_until

MIB = 1 << 20
DESCRIBE_TREE = """
    import fcntl, hashlib, os, sys
    import h5py, numpy as np
    root = os.fsencode(sys.argv[1])
    for directory, directories, names in os.walk(root):
        if "PINCH_DATA" in os.environ:
            assert os.listdir(directory) == sorted(os.listdir(directory))
        directories.sort()
        for name in directories + sorted(names):
            path = os.path.join(directory, name)
            status = os.stat(path)
            print(path[len(root):], status.st_mode, status.st_mtime_ns)
            if name in names:
                with open(path, "rb") as file:
                    fcntl.flock(file, fcntl.LOCK_SH)
                    print(status.st_size, hashlib.sha256(file.read()).hexdigest())
    print(os.path.exists(root + b"/absent"), os.path.exists(root + b"/large.bin/child"))
    print(np.memmap(sys.argv[1] + "/large.bin", np.uint8, "r")[::1000].sum())
    with h5py.File(sys.argv[1] + "/session.h5") as file:
        print(file["signal"][1000:9000:7].sum())
"""
SCATTERED_READS = """
    import hashlib, os, random, sys, time
    generator, digest = random.Random(int(sys.argv[1])), hashlib.sha256()
    descriptor = os.open(os.environ["PINCH_DATA"] + "/large.bin", os.O_RDONLY)
    time.sleep(1)
    for _ in range(60):
        digest.update(os.pread(descriptor, 5000, generator.randrange(60 << 20)))
        time.sleep(0.02)
    print(digest.hexdigest())
"""


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    files = {
        "large.bin": create_random_bytes(16 * CHUNK_BYTES + 12345, 1),
        "empty": b"",
        "empty directory": None,
        "inline.txt": b"x" * 2048,
        "deep/é/small.bin": create_random_bytes(2049, 2),
        b"deep/\xff\xfe": b"not UTF-8",
        **{f"many/{index * 7919 % 1500}": b"%d" % index for index in range(1500)},
    }
    directory = write_tree(tmp_path_factory.mktemp("source"), files)
    with h5py.File(directory / "session.h5", "w") as file:
        file.create_dataset("signal", data=np.arange(640_000).reshape(-1, 64), compression="gzip")
    (directory / "inline.txt").chmod(0o751)
    os.utime(directory / "empty", ns=(0, -1_500_000_000))
    return directory


@pytest.fixture(scope="module")
def version(cluster, source):
    return cluster.publish_directory(source)


@pytest.mark.parametrize("variables", [{}, {"PINCH_BUFFERED_MOUNT": "1"}], ids=["direct", "buffered"])
def test_mount_equals_the_local_copy(cluster, source, version, tmp_path, variables):
    options = ["--cache-budget", "8MiB", "--max-fetch", "100%"]
    outcome = Analysis(
        cluster, version.label, DESCRIBE_TREE, tmp_path, options, ["{data}"], (), variables
    ).finish()
    command = [sys.executable, write_script(tmp_path, DESCRIBE_TREE), source]
    assert outcome.stdout == subprocess.check_output(command, text=True)
    assert (outcome.report["version"], outcome.report["status"]) == (version.label, "succeeded")
    assert outcome.report["manifest_digest"] == version.manifest_digest
    assert 0 < outcome.report["peak_cache_bytes"] <= outcome.report["cache_budget_bytes"] == 8 * MIB
    assert "fetched 99" in outcome.stderr or "fetched 100" in outcome.stderr


def test_analysis_owns_its_streams_and_exit_status(cluster, version, tmp_path):
    analysis = Analysis(cluster, version.dataset_name, "print(input().upper()); exit(7)", tmp_path)
    outcome = analysis.finish(7, "text\n")
    assert (outcome.stdout, outcome.report["status"], outcome.stderr.count("\n")) == ("TEXT\n", "failed", 1)


def test_rerun_finds_the_trace(cluster, version, tmp_path):
    first, second, demand_only = (
        Analysis(cluster, version.label, SCATTERED_READS, tmp_path, options, ["5"]).finish()
        for options in (["--no-prefetch"], [], ["--no-prefetch"])
    )
    assert first.stdout == second.stdout == demand_only.stdout
    assert second.report["predictors"]["replay"]["used_blocks"] >= 40
    assert demand_only.report["predictors"] == {}


def test_max_fetch_fails_the_run_and_refuses_its_repeat(cluster, version, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)  # A change below the working directory makes two runs differ.
    code = """
        import contextlib, os
        with contextlib.suppress(OSError), open(os.environ["PINCH_DATA"] + "/large.bin", "rb") as file:
            while file.read(100_000):
                pass
    """
    options = ["--cache-budget", "8MiB"]
    # The timeout also applies to the fetches before the limit, which a busy machine delays.
    outcome = Analysis(cluster, version.label, code, tmp_path, [*options, "--stall-timeout", "10"]).finish(69)
    assert "--max-fetch" in outcome.stderr
    assert outcome.report["missing_chunks"][0]["path"] == "large.bin"
    assert outcome.report["distinct_bytes_fetched"] <= version.size // 2 + 8 * MIB
    assert (
        "identical earlier run" in Analysis(cluster, version.label, code, tmp_path, options).finish(75).stderr
    )
    Analysis(cluster, version.label, code, tmp_path, [*options, "--max-fetch", "100%"]).finish()


def test_limit_can_be_raised_for_a_stalled_run(cluster, version, tmp_path):
    code = "import os; print(len(open(os.environ['PINCH_DATA'] + '/large.bin', 'rb').read()))"
    analysis = Analysis(cluster, version.label, code, tmp_path, ["--max-fetch", "3MiB"])
    cluster.run_pinch(*analysis.process.stderr.readline().rpartition(": pinch ")[2].split())
    assert analysis.finish().stdout == f"{16 * CHUNK_BYTES + 12345}\n"


@pytest.mark.parametrize(
    "suffix, options, exit_status, message",
    [
        ("-absent", [], 2, "-absent"),
        ("@9", [], 2, "9"),
        ("", ["--cache-budget", "lots"], 2, "invalid size 'lots'"),
        ("", ["--max-fetch", "x%"], 2, "invalid percentage"),
        ("", ["--stall-timeout", "nan"], 2, "--stall-timeout must be a positive number"),
        ("", ["--cache-budget", "1MiB"], 75, "at least 4 MiB"),
        ("", ["--cache-budget", "900TiB"], 75, "of scratch space"),
    ],
)
def test_bad_input_starts_nothing(cluster, version, tmp_path, suffix, options, exit_status, message):
    outcome = Analysis(cluster, version.dataset_name + suffix, "print('ran')", tmp_path, options).finish(
        exit_status
    )
    assert (outcome.stdout, outcome.stderr.count("\n"), outcome.report["status"]) == ("", 1, "refused")
    assert message in outcome.stderr


@pytest.mark.parametrize(
    "field, exit_status, message", [("token", 77, "token"), ("address", 69, "no metadata replica")]
)
def test_bad_configuration_is_named(cluster, version, tmp_path, field, exit_status, message):
    # The cluster's ports are bound on 127.0.0.1 only.
    old, new = (cluster.config.token, "wrong") if field == "token" else ("127.0.0.1:", "127.0.0.2:")
    (tmp_path / "client.toml").write_text(cluster.config_file.read_text().replace(old, new))
    variables = {"PINCH_CONFIG": str(tmp_path / "client.toml")}
    options = ["--stall-timeout", "1"]
    outcome = Analysis(cluster, version.label, "", tmp_path, options, variables=variables).finish(exit_status)
    assert message in outcome.stderr
    assert outcome.stderr.count("\n") == 1


def test_configuration_may_be_a_pipe(cluster, version, tmp_path):
    variables = {"PINCH_CONFIG": "/dev/stdin"}
    analysis = Analysis(cluster, version.label, "print('ran')", tmp_path, variables=variables)
    assert analysis.finish(text=cluster.config_file.read_text()).stdout == "ran\n"


@pytest.mark.parametrize("options", [[], ["--no-mount"]])
def test_url_and_results_are_given_to_the_command(cluster, version, tmp_path, options):
    script = """echo {url} $PINCH_VERSION; test "{results}" = "$PINCH_RESULTS"
        ls -A {results}; echo 7 > {results}/x"""
    run = ["run", version.dataset_name, *options, "--report", tmp_path / "report.json"]
    directory = tmp_path / "results"
    result = cluster.run_pinch(*run, "--results-directory", directory, "sh", "-ec", script)
    assert result.stdout.split() == [f"pinch://{version.label}", version.label]
    assert (directory / "x").read_text() == "7\n"
    assert cluster.run_pinch(*run, "--results-directory", directory, "true", check=False).returncode == 2
    stderr = cluster.run_pinch(*run, "sh", "-ec", script).stderr
    default_directory = json.loads((tmp_path / "report.json").read_text())["results_directory"]
    assert default_directory in stderr and Path(default_directory, "x").read_text() == "7\n"


@pytest.mark.parametrize("option", ["--output-directory", "--mount-path"])
@pytest.mark.parametrize("paths", [("a", "a"), ("a/b", "a"), ("a", "a/b")])
def test_results_directory_overlaps_no_other(cluster, version, tmp_path, option, paths):
    options = ["--results-directory", paths[0], option, paths[1]]
    result = cluster.run_pinch("run", version.label, *options, "true", cwd=tmp_path, check=False)
    assert result.returncode == 2 and "may contain the other" in result.stderr and not os.listdir(tmp_path)


def test_missing_command_is_named(cluster, version):
    result = cluster.run_pinch("run", version.label, "--", "no-such-program", check=False)
    assert (result.returncode, result.stderr) == (
        127,
        "pinch: cannot run 'no-such-program': No such file or directory\n",
    )


def test_signal_reaches_the_analysis_which_can_still_read(cluster, version, tmp_path):
    code = """
        import os, signal
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
        print("ready", flush=True)
        signal.sigwait([signal.SIGTERM])
        print(len(open(os.environ["PINCH_DATA"] + "/deep/é/small.bin", "rb").read()))
        exit(3)
    """
    analysis = Analysis(cluster, version.label, code, tmp_path)
    analysis.process.stdout.readline()
    for process in (analysis.process, *analysis.get_children()[:2]):
        process.send_signal(signal.SIGTERM)
    assert analysis.finish(3).stdout == "2049\n"


def test_killed_launcher_leaves_nothing(cluster, version, tmp_path):
    analysis = Analysis(cluster, version.label, "import time; print(flush=True); time.sleep(999)", tmp_path)
    analysis.process.stdout.readline()
    children = analysis.get_children()
    analysis.process.kill()
    analysis.process.communicate()
    wait_until(lambda: not any(child.is_running() and child.status() != "zombie" for child in children))
    assert len(children) == 3
    assert not analysis.list_leftovers()


@pytest.mark.parametrize("index, message", [(0, "the agent exited"), (1, "the mount server exited")])
def test_run_fails_if_a_helper_process_dies(cluster, version, tmp_path, index, message):
    code = """
        import contextlib, os
        print(flush=True)
        input()
        with contextlib.suppress(OSError):
            open(os.environ["PINCH_DATA"] + "/large.bin", "rb").read(100)
    """
    analysis = Analysis(cluster, version.label, code, tmp_path)
    analysis.process.stdout.readline()
    analysis.get_children()[index].kill()
    assert message in analysis.finish(69, "\n").stderr


def test_ls_and_cat(cluster, source, version):
    assert (
        cluster.run_pinch("ls", f"{version.label}/deep", text=False).stdout == "é/\n".encode() + b"\xff\xfe\n"
    )
    assert "small.bin" in cluster.run_pinch("ls", "-lR", version.label, errors="replace").stdout
    content = cluster.run_pinch("cat", version.label, "large.bin", text=False).stdout
    assert content == (source / "large.bin").read_bytes()
    for path, message in (("absent", "has no path 'absent'"), ("deep", "is a directory")):
        result = cluster.run_pinch("cat", f"{version.label}/{path}", check=False)
        assert result.returncode == 2
        assert message in result.stderr


def test_unbuffered_cat_loses_no_bytes_when_it_is_suspended(cluster, source, version):
    command = [*PINCH_COMMAND, "cat", version.label, "large.bin"]
    environment = cluster.environment | {"PYTHONUNBUFFERED": "1"}
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE) as process:
        process.stdout.peek()  # A write of a whole chunk has begun, and cannot complete.
        process.send_signal(signal.SIGSTOP)
        os.waitpid(process.pid, os.WUNTRACED)
        process.send_signal(signal.SIGCONT)
        content = process.stdout.read()
    assert (process.returncode, content == (source / "large.bin").read_bytes()) == (0, True), len(content)


def test_analysis_may_end_before_the_mount_server_has_attached(cluster, version, tmp_path):
    code = """
        import time
        from pinch.cli import main
        from pinch.worker.mount import run_server
        attach = run_server.VersionReader
        run_server.VersionReader = lambda *arguments: time.sleep(1) or attach(*arguments)
        main()
    """
    command = [sys.executable, write_script(tmp_path, code), "run", version.label, "--", "true"]
    assert subprocess.run(command, env=cluster.environment).returncode == 0


@pytest.mark.parametrize(
    "options, exit_status, output", [(["--no-mount"], 0, "small.bin"), ([], 75, "pass --no-mount")]
)
def test_without_fuse_only_handles_work(cluster, version, options, exit_status, output):
    analysis = "import pinch; print(pinch.open().listdir('deep/é'))"
    script = 'mount -t tmpfs none /dev && touch /dev/null && exec "$@"'
    command = ["unshare", "--mount", "sh", "-c", script, "sh", *PINCH_COMMAND, "run", version.label]
    result = subprocess.run(
        [*command, *options, "--", sys.executable, "-c", analysis],
        env=cluster.environment,
        capture_output=True,
        text=True,
    )
    assert result.returncode == exit_status, result.stderr
    assert output in result.stdout + result.stderr


def test_cache_hits_cannot_pass_max_fetch(cluster, version, tmp_path):
    code = """
        import contextlib, pinch, time
        dataset = pinch.open()
        file, size = dataset.open("large.bin"), 0
        dataset.prefetch("large.bin", 0, 4 << 20)
        time.sleep(0.5)
        with contextlib.suppress(pinch.ChunkUnavailableError):
            for offset in [*range(32 << 20, 35 << 20, 1 << 16), *range(0, 4 << 20, 1 << 16)]:
                file.seek(offset)
                size += len(file.read(1 << 16))
        print(size)
    """
    options = ["--max-fetch", "4MiB", "--stall-timeout", "0.2"]
    outcome = Analysis(cluster, version.label, code, tmp_path, options).finish(69)
    assert int(outcome.stdout) == outcome.report["distinct_bytes_read"] == 4 * MIB


@pytest.mark.parametrize("separator", [[], ["--"]])
def test_options_after_the_command_are_its_own(cluster, version, tmp_path, separator):
    arguments = ["--report", "own.txt", "--no-mount", "--help", "--", "--output-directory=x", "${data}"]
    options = ["--no-prefetch", version.label, "--report", "run.json", "--max-fetch=1%"]
    result = cluster.run_pinch("run", *options, *separator, "printf", "%s ", *arguments, cwd=tmp_path)
    assert (result.stdout.split(), os.listdir(tmp_path)) == (arguments, ["run.json"])
    result = cluster.run_pinch("plan", version.label, *separator, "program", "--help", check=False)
    assert "no trace" in result.stderr


def test_program_text_keeps_its_own_data_variable(cluster, version):
    program = 'data = open("{data}/many/0").read(); print(f"rate {data}")'
    assert cluster.run_pinch("run", version.label, sys.executable, "-c", program).stdout == "rate 0\n"
    result = cluster.run_pinch(
        "run", version.label, "--placeholder", "@", "sh", "-c", "echo {data}; cat @/many/0"
    )
    assert result.stdout == "{data}\n0"


@pytest.mark.parametrize(
    "options, exit_status, message",
    [
        (["--report", "/dev/full"], 74, "No space left"),
        (["--cache-budget", "99999999PiB"], 2, "invalid size"),
        (["--max-fetch", "99999999PiB"], 2, "invalid size"),
        (["--max-fetch", "9" * 400 + "%"], 0, "fetched"),
    ],
)
def test_extreme_options_give_no_traceback(cluster, version, options, exit_status, message):
    result = cluster.run_pinch(
        "run", version.label, *options, "cat", "{data}/deep/é/small.bin", check=False, errors="replace"
    )
    assert (result.returncode, message in result.stderr, "Traceback" in result.stderr) == (
        exit_status,
        True,
        False,
    )


def test_ls_prints_one_line_for_each_name(cluster):
    version = cluster.publish_files({"a\nb": b"", "c d": b""})
    assert cluster.run_pinch("ls", version.label).stdout == "'a\\nb'\nc d\n"
