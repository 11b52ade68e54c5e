import os
import shutil
import subprocess
import sys

import h5py
import numpy as np
import pytest

from tests.support import file_operations
from tests.support.cluster import PINCH_COMMAND
from tests.support.runs import Analysis, write_script
from tests.support.trees import create_random_bytes, write_tree

MIB = 1 << 20
LIBRARY_WRITES = """
    import fcntl, multiprocessing, os, shutil, sqlite3, sys
    import h5py, numpy as np
    os.chdir(sys.argv[1])
    signal = np.memmap("large.bin", np.uint8)
    signal[5::1_000_003] += 1
    print(signal[:: 1_000_003 // 3].sum(), np.fromfile("large.bin", np.uint8, 10))
    with h5py.File("session.h5", "r+") as file:
        file["signal"][100:200] *= 2
        file["sums"] = file["signal"][::50].sum(axis=1)
        with open("session.h5") as other:
            try:
                fcntl.flock(other, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                print("locked")
    with h5py.File("session.h5") as file:
        print(file["sums"][:].sum())

    def insert_rows(index):
        connection = sqlite3.connect("results.db", timeout=100, isolation_level=None)
        for value in range(10):
            connection.execute("insert into results values (?)", (index * value,))
        np.memmap("result.npy", np.int64, "r+")[index] = index

    connection = sqlite3.connect("results.db")
    connection.executescript("pragma journal_mode=wal; create table results (value)")
    connection.close()
    np.memmap("result.npy", np.int64, "w+", shape=4)
    with multiprocessing.Pool(4) as pool:
        pool.map(insert_rows, range(4))
    print(sqlite3.connect("results.db").execute("select count(*), sum(value) from results").fetchall())
    print(np.fromfile("result.npy", np.int64))
    for index in range(0, 600, 2):
        open(f"many/{index}.new", "w").close()
    for entry in os.scandir("many"):
        os.unlink(entry)
    os.rmdir("many")
"""


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    files = {"large.bin": create_random_bytes(32 * MIB, 1), "notes.txt": b"one\n"}
    directory = write_tree(tmp_path_factory.mktemp("source"), files | {f"many/{i}": b"" for i in range(600)})
    with h5py.File(directory / "session.h5", "w") as file:
        file.create_dataset("signal", data=np.arange(64_000).reshape(-1, 64), compression="gzip")
    return directory


@pytest.fixture(scope="module")
def version(cluster, source):
    return cluster.publish_directory(source)


def run_shell(cluster, version, script, directory, *options):
    """Run `script` in the mount, with `directory` as the launcher's working directory."""
    command = ["run", version.label, *options, "--", "sh", "-ec", f"cd $PINCH_DATA; {script}"]
    return cluster.run_pinch(*command, cwd=directory, check=False)


@pytest.mark.parametrize("seed", range(int(os.environ.get("PINCH_TEST_SEED_COUNT", 8))))
def test_random_operations_equal_those_on_a_local_copy_across_runs(cluster, tmp_path, seed):
    sizes = {"a/a": 400_000, "a/b/a": 70_000, "a/b/b": 5, "a/c": 0, "b": 900_000, "c/a": 3000, "c/d": 200_000}
    files = {name: create_random_bytes(size, name) for name, size in sizes.items()} | {"c/b": None}
    local_copy = write_tree(tmp_path / "local", files)
    version = cluster.publish_directory(local_copy)
    environment = cluster.environment | ({"PINCH_BUFFERED_MOUNT": "1"} if seed % 4 == 3 else {})
    launcher = [*PINCH_COMMAND, "run", version.label, "--output-directory", tmp_path / "output", "--"]
    command = [sys.executable, file_operations.__file__]
    for count in ("60", "300", "0"):
        expected = subprocess.check_output([*command, local_copy, f"{seed}/{count}", count])
        actual = subprocess.check_output(
            [*launcher, *command, "{data}", f"{seed}/{count}", count], env=environment
        )
        assert actual.splitlines() == expected.splitlines()
    assert cluster.read_files(version.label)["b"] == files["b"]


@pytest.mark.parametrize("variables", [{}, {"PINCH_BUFFERED_MOUNT": "1"}], ids=["direct", "buffered"])
def test_libraries_write_as_on_a_local_copy(cluster, source, version, tmp_path, variables):
    local_copy, output_directory = shutil.copytree(source, tmp_path / "local"), tmp_path / "output"
    options = ["--output-directory", output_directory]
    analysis = Analysis(cluster, version.label, LIBRARY_WRITES, tmp_path, options, ["{data}"], (), variables)
    outcome = analysis.finish()
    command = [sys.executable, write_script(tmp_path, LIBRARY_WRITES), local_copy]
    assert outcome.stdout == subprocess.check_output(command, text=True)
    assert "locked" in outcome.stdout
    assert outcome.report["output_directory"] == str(output_directory)
    assert (output_directory / "result.npy").read_bytes() == (local_copy / "result.npy").read_bytes()
    # A partly written file would look complete if it were stored under its own name.
    assert not (output_directory / "large.bin").exists()
    comparison = run_shell(cluster, version, f"cmp large.bin {local_copy}/large.bin", tmp_path, *options)
    assert comparison.returncode == 0, comparison.stderr


def test_writes_fetch_nothing(cluster, version, tmp_path):
    code = """
        import os
        os.chdir(os.environ["PINCH_DATA"])
        descriptor = os.open("large.bin", os.O_RDWR)
        for offset in range(7, 32 << 20, 100_000):
            os.pwrite(descriptor, b"changed", offset)
        os.ftruncate(descriptor, 30_000_000)
        os.rename("large.bin", "many/moved.bin")
        print(os.pread(os.open("many/moved.bin", os.O_RDONLY), 7, 100_007))
    """
    outcome = Analysis(
        cluster, version.label, code, tmp_path, ["--output-directory", tmp_path / "o"]
    ).finish()
    assert outcome.stdout == "b'changed'\n"
    assert outcome.report["bytes_read"] == 0
    assert sum(path.stat().st_blocks for path in (tmp_path / "o").rglob("*")) * 512 < 4 * MIB


def test_default_output_directory_is_private_and_named(cluster, version, tmp_path):
    result = run_shell(cluster, version, "echo two >> notes.txt; echo new > many/result", tmp_path)
    (output_directory,) = tmp_path.iterdir()
    assert f"wrote to {output_directory}: 2 new or rewritten file(s)\n" in result.stderr
    assert output_directory.stat().st_mode & 0o777 == 0o700
    assert (output_directory / "notes.txt").read_text() == "one\ntwo\n"
    assert (output_directory / "many/result").read_text() == "new\n"
    assert run_shell(cluster, version, "cat notes.txt", tmp_path).stdout == "one\n"


@pytest.mark.parametrize("options", [[], ["--output-directory", "output"]], ids=["default", "named"])
@pytest.mark.parametrize("script", [": <> large.bin", "touch many/lock; rm many/lock"])
def test_nothing_remains_if_nothing_has_changed(cluster, version, tmp_path, options, script):
    result = run_shell(cluster, version, script, tmp_path, *options)
    assert result.returncode == 0, result.stderr
    assert not os.listdir(tmp_path)
    assert "output" not in result.stderr


def test_full_disk_under_a_mapping_fails_the_run(cluster, version, tmp_path):
    code = """
        import os, numpy as np
        np.memmap(os.environ["PINCH_DATA"] + "/result.bin", np.uint8, "w+", shape=4 << 20)[:] = 1
        print("finished")
    """
    (disk := tmp_path / "disk").mkdir()
    prefix = ["unshare", "--mount", "sh", "-c", f'mount -t tmpfs -o size=1m none {disk} && exec "$@"', "sh"]
    outcome = Analysis(
        cluster, version.label, code, tmp_path, ["--output-directory", disk], (), prefix
    ).finish(74)
    assert outcome.stdout == "finished\n"
    assert "No space left on device" in outcome.stderr
    assert outcome.report["status"] == "failed"


def test_unusable_directories_are_refused(cluster, version, tmp_path):
    write_tree(tmp_path, {"occupied/file": b"x"})
    other_version = cluster.publish_files({"file": b"other"})
    assert (
        run_shell(cluster, other_version, "rm file", tmp_path, "--output-directory", "other").returncode == 0
    )
    for options, message in (
        (["--output-directory", "occupied"], "is not empty"),
        (["--output-directory", "occupied/file"], "cannot use the output directory"),
        (["--output-directory", "other"], f"holds changes to {other_version.label}"),
        (["--mount-path", "occupied"], "is not empty"),
        (["--mount-path", "data", "--output-directory", "data/output"], "may contain the other"),
    ):
        result = run_shell(cluster, version, "echo started", tmp_path, *options)
        assert (result.returncode, result.stdout) == (2, "")
        assert message in result.stderr
    assert sorted(os.listdir(tmp_path)) == ["occupied", "other"]


def test_fixed_directories_serve_one_run_at_a_time(cluster, version, tmp_path):
    mount_option, output_option = ["--mount-path", tmp_path / "data"], ["--output-directory", tmp_path / "o"]
    code = "import os; print(os.environ['PINCH_DATA'], flush=True); input()"
    analysis = Analysis(cluster, version.label, code, tmp_path, mount_option + output_option)
    assert analysis.process.stdout.readline() == f"{tmp_path}/data\n"
    for options in (mount_option, output_option):
        assert "is in use" in run_shell(cluster, version, "true", tmp_path, *options).stderr
    assert (tmp_path / "data/notes.txt").read_text() == "one\n"
    analysis.finish(0, "\n")
    assert not (tmp_path / "data").exists()


def test_access_fallocate_and_ctime_are_as_on_a_local_copy(cluster, source, version, tmp_path):
    script = """
        test -x notes.txt || echo no; test -x many; chmod +x notes.txt; test -x notes.txt
        fallocate -l 1M new.bin; fallocate -l 9 notes.txt; fallocate -o 1M -l 1M session.h5
        cksum new.bin notes.txt session.h5
        touch -d 2001-01-01 notes.txt; find notes.txt -newerct 2002-01-01
    """
    result = run_shell(cluster, version, script, tmp_path)
    local_copy = shutil.copytree(source, tmp_path / "local")
    expected = subprocess.check_output(["sh", "-ec", script], cwd=local_copy, text=True)
    assert (result.returncode, result.stdout) == (0, expected)
