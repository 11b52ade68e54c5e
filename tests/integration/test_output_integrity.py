"""Status 0 means that the output is whole and on disk, and it reads back as on a local copy."""

import gzip
import os
import shlex
import subprocess
import sys

import pytest

from pinch.worker.mount.mountpoint import is_mounted
from tests.support.cluster import PINCH_COMMAND
from tests.support.mounts import PIPES, get_helpers, start_mount
from tests.support.runs import Analysis
from tests.support.trees import create_random_bytes, write_tree
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

FILES = {name: create_random_bytes(100_000, name) for name in ("first", "second", "sessions/third")}


@pytest.fixture
def label(cluster):
    return cluster.publish_files(FILES).label


@pytest.fixture
def run_shell(cluster, label, tmp_path):
    def run_script(script, **options):
        arguments = ["--output-directory", tmp_path / "output", "bash", "-ec", f"cd $PINCH_DATA; {script}"]
        return cluster.run_pinch("run", label, *arguments, **options)

    return run_script


def test_output_survives_a_power_failure(cluster, label, tmp_path):
    """A copy of the disk's image has what a power failure would leave."""
    analysis = "cd $PINCH_DATA; mkdir -p new/deep; cat first > new/deep/result; cat first > second"
    script = f"""truncate -s 64M image; mkfs.ext4 -q image; mkdir disk; mount -o loop image disk
        {shlex.join(PINCH_COMMAND)} run {label} --output-directory disk/jobs/output -- sh -ec '{analysis}'
        cp image copy; umount disk; mount -o loop copy disk; cp -r disk/jobs/output output"""
    command = ["unshare", "--mount", "sh", "-ec", script]
    subprocess.run(command, cwd=tmp_path, env=cluster.environment, check=True, timeout=2 * TIMEOUT_SECONDS)
    assert not (tmp_path / "output/.pinch-overlay/unfinished").exists()
    for path in ("new/deep/result", "second"):
        assert (tmp_path / "output" / path).read_bytes() == FILES["first"]


def test_shared_mapping_keeps_concurrent_writes(cluster, tmp_path):
    code = """
        import mmap, os, sys, time
        COUNT = 20_000
        descriptor = os.open(sys.argv[1] + "/records", os.O_RDWR)
        progress = memoryview(mmap.mmap(-1, 8)).cast("q")
        if not os.fork():
            for index in range(COUNT):
                os.pwrite(descriptor, b"a" * 8, 16 * index)
                progress[0] = index + 1
            os._exit(0)
        with mmap.mmap(descriptor, 0) as mapping:
            for index in range(COUNT):
                while progress[0] < index:
                    os.sched_yield()
                mapping[16 * index + 8 : 16 * index + 16] = b"b" * 8
            assert os.wait()[1] == 0
        assert os.pread(descriptor, 16 * COUNT, 0) == (b"a" * 8 + b"b" * 8) * COUNT
    """
    label = cluster.publish_files({"records": bytes(1 << 20)}).label
    Analysis(cluster, label, code, tmp_path, ["--output-directory", tmp_path / "output"], ["{data}"]).finish()


@pytest.mark.parametrize("steps", [("exec > copy.gz", "gzip"), ("true", "gzip > copy.gz")])
def test_process_substitution_finishes_its_file(run_shell, tmp_path, steps):
    """The consumer has its redirections before the analysis exits, and writes only after that."""
    os.mkfifo(ready := tmp_path / "ready")
    consumer = f"{steps[0]}; echo > {ready}; while kill -0 $$; do sleep 0.1; done; sleep 0.5; {steps[1]}"
    run_shell(f"head -c 1000 first > >({consumer}); read line < {ready}")
    assert gzip.decompress((tmp_path / "output/copy.gz").read_bytes()) == FILES["first"][:1000]


@pytest.mark.parametrize("consumer", ["exec > copy.gz; sleep 0.5; gzip", "sleep 0.5; gzip > copy.gz"])
def test_process_substitution_that_starts_late_finishes_its_file(run_shell, tmp_path, consumer):
    run_shell(f"head -c 1000 first > >({consumer})")
    assert gzip.decompress((tmp_path / "output/copy.gz").read_bytes()) == FILES["first"][:1000]


@pytest.mark.parametrize("command", ["seq 1000 > result", "(/bin/true; seq 1000 > result)"])
def test_background_redirection_finishes_its_file(cluster, label, tmp_path, command):
    for index in range(4):
        (output := tmp_path / str(index)).mkdir()
        script = f"cd $PINCH_DATA; {command} &"
        cluster.run_pinch("run", label, "--output-directory", output, "bash", "-ec", script)
        assert (output / "result").read_text().split() == [str(number) for number in range(1, 1001)]


def test_late_nested_command_finishes_its_file(run_shell, label, tmp_path):
    nested = f"{shlex.join(PINCH_COMMAND)} run {label} --no-mount -- echo done"
    run_shell(f"exec 3> result; (while kill -0 $$; do sleep 0.1; done; {nested} >&3) &")
    assert (tmp_path / "output/result").read_text() == "done\n"


def test_protected_subdirectory_fails_no_later_run(cluster, label, run_shell, tmp_path):
    run_shell("mkdir -p done/deep; echo 1 > done/deep/result")
    subprocess.run(["chmod", "-R", "a-w", tmp_path / "output/done"], check=True)
    options, prefix = ["--output-directory", tmp_path / "output"], ["setpriv", "--bounding-set=-dac_override"]
    code = "import sys; open(f'{sys.argv[1]}/{sys.argv[2]}', 'w').close(); sys.exit(int(sys.argv[3]))"
    for name, status in [("kept", 0), ("rejected", 69), ("later", 0)]:
        Analysis(cluster, label, code, tmp_path, options, ["{data}", name, str(status)], prefix).finish(
            status
        )
    assert sorted(os.listdir(tmp_path / "output")) == [".pinch-overlay", "done", "kept", "later"]
    assert (tmp_path / "output/done/deep/result").read_text() == "1\n"
    assert not (tmp_path / "output/done").stat().st_mode & 0o222


def test_temporary_file_keeps_an_earlier_directory_time(run_shell):
    run_shell("touch -d @1000 sessions")
    run_shell("touch temporary; rm temporary")
    assert run_shell("stat -c %Y sessions").stdout == "1000\n"


def test_writer_that_is_cut_off_fails_the_run(cluster, label, tmp_path):
    script = "exec 3> {data}/result; echo half >&3; sleep 1000 &> /dev/null &"
    options = ["--output-directory", tmp_path / "output", "--background-timeout", "0.1"]
    result = cluster.run_pinch("run", label, *options, "bash", "-c", script, check=False)
    assert result.returncode == 74 and "pinch output adopt" in result.stderr
    assert not (tmp_path / "output/result").exists()


def test_background_reader_of_a_mount_keeps_its_own_bytes(cluster, tmp_path):
    version, data = cluster.publish_files(FILES), tmp_path / "data"
    run = ["run", version.label, "--output-directory", tmp_path / "output", "bash", "-ec"]
    cluster.run_pinch(*run, "echo patched | dd of={data}/first conv=notrunc")
    code = """if True:
        import os
        for name in ("open", "closed", "deleted"):
            with open(name, "w") as file:
                file.write(name * 1000)
        os.symlink("old", "link")
        files = [open("open"), open("deleted")]
        os.unlink("deleted")
        print(flush=True)
        input()
        for file in [*files, open("closed")]:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            print(file.read() == file.name * 1000)
        print(os.readlink("link"), open("first", "rb").read(7).decode())
    """
    with (
        start_mount(cluster, version, tmp_path) as mount,
        subprocess.Popen([sys.executable, "-c", code], cwd=data, text=True, **PIPES) as reader,
    ):
        reader.stdout.readline()
        mount.terminate()
        assert "stays mounted" in mount.stderr.readline()
        mount.terminate()
        assert mount.wait(TIMEOUT_SECONDS) == 0
        script = "echo B > new; mv new open; echo B > closed; ln -sfn new link; echo new | dd of=first"
        cluster.run_pinch(*run, f"cd {{data}}; {script} conv=notrunc")
        assert reader.communicate("\n", TIMEOUT_SECONDS)[0].split() == ["True"] * 3 + ["old", "patched"]


def test_times_and_modes_continue_in_the_next_run(run_shell):
    listing = "stat -c '%n %a %y' . sessions sessions/new new new/deep"
    script = f"umask 002; mkdir -p new/deep; echo 1 > sessions/new; rm first; mv second new; {listing}"
    expected = run_shell(script, umask=0o077).stdout
    assert "new/deep 775" in expected and run_shell(listing).stdout == expected


def test_read_only_file_keeps_its_mode_in_later_runs(run_shell):
    run_shell("echo one > result; chmod 444 result")
    assert (
        run_shell("stat -c %a result; chmod u+w result; echo two >> result; chmod 440 result").stdout
        == "444\n"
    )
    assert run_shell("stat -c %a result; cat result").stdout == "440\none\ntwo\n"


def test_time_of_a_directory_alone_is_kept(run_shell):
    run_shell("touch -d @1000 sessions")
    assert run_shell("stat -c %Y sessions").stdout == "1000\n"


def test_listing_omits_the_files_of_its_own_loop(cluster, label, tmp_path):
    code = """
        import os, sys
        for round_index in range(3):
            expected, names = os.listdir(sys.argv[1]) if round_index else ["first", "second", "sessions"], []
            for entry in os.scandir(sys.argv[1]):
                names.append(entry.name)
                for index in range(30 * (len(names) < 5)):
                    open(f"{entry.path}-{round_index}-{index}", "w").close()
                assert round_index < 2 or len(os.listdir(sys.argv[1])) > len(expected)
            assert names == expected
    """
    Analysis(cluster, label, code, tmp_path, ["--output-directory", tmp_path / "output"], ["{data}"]).finish()


@pytest.mark.parametrize("change", ["create", "delete"])
def test_listing_is_complete_after_another_refills_the_kernel_cache(cluster, tmp_path, change):
    (source := tmp_path / "trials").mkdir()
    # With "." and "..", the second listing has a multiple of the 128 entries that fill a page of the cache.
    file_count = 3072 - 2 + (-1 if change == "create" else 128)
    for index in range(file_count):
        (source / f"{index:04}").touch()
    code = """
        import os, sys
        os.chdir(sys.argv[1])
        expected, entries = os.listdir(), os.scandir()
        names = [next(entries).name]
        if sys.argv[2] == "create":
            open("new", "w").close()
        else:
            for name in expected[:3072]:
                os.unlink(name)
        os.listdir()
        names += [entry.name for entry in entries]
        assert names[-100:] == expected[-100:] and len(names) == len(set(names)), len(names)
    """
    label, options = cluster.publish_directory(source).label, ["--output-directory", tmp_path / "output"]
    Analysis(cluster, label, code, tmp_path, options, ["{data}", change]).finish()


def test_link_and_unlink_leak_no_descriptor(cluster, label, tmp_path):
    code = """
        import os, sys
        os.chdir(sys.argv[1])
        for index in range(600):
            open("temporary", "w").close()
            os.link("temporary", str(index))
            os.unlink("temporary")
    """
    options, prefix = ["--output-directory", tmp_path / "output"], ["prlimit", "--nofile=400"]
    Analysis(cluster, label, code, tmp_path, options, ["{data}"], prefix).finish()


def test_deep_directory_is_continued(cluster, label, tmp_path):
    code = """
        import os, sys
        os.chdir(sys.argv[1])
        for _ in range(1100):
            os.path.isdir("d") or os.mkdir("d")
            os.chdir("d")
        with open("value", "a+") as file:
            file.write("x")
            print(file.tell())
    """
    options = ["--output-directory", tmp_path / "output"]
    try:
        for expected in ("1\n", "2\n"):
            assert Analysis(cluster, label, code, tmp_path, options, ["{data}"]).finish().stdout == expected
    finally:  # It is too deep for pytest's cleanup.
        subprocess.run(["rm", "-rf", tmp_path / "output"], check=True)


def test_replaced_symlink_stays_readable(cluster, label, tmp_path):
    """A descriptor holds the link, as a path lookup does for a moment."""
    code = """
        import os, sys
        os.chdir(sys.argv[1])
        os.symlink("first", "latest")
        descriptor = os.open("latest", os.O_PATH | os.O_NOFOLLOW)
        os.symlink("second", "new")
        os.replace("new", "latest")
        assert os.readlink("", dir_fd=descriptor) == "first"
    """
    Analysis(cluster, label, code, tmp_path, ["--output-directory", tmp_path / "output"], ["{data}"]).finish()


def test_write_protected_output_can_be_read_and_changed(cluster, label, run_shell, tmp_path):
    run_shell("echo one > result")
    (tmp_path / "output/result").chmod(0o444)
    prefix = ["setpriv", "--bounding-set=-dac_override", "--inh-caps=-dac_override"]
    script = "cat {data}/result; chmod u+w {data}/result; echo two >> {data}/result; cat {data}/result"
    command = [
        *prefix,
        *PINCH_COMMAND,
        "run",
        label,
        "--output-directory",
        tmp_path / "output",
        "sh",
        "-ec",
        script,
    ]
    assert subprocess.check_output(command, env=cluster.environment, text=True) == "one\none\ntwo\n"


def test_directory_with_a_hidden_open_file_can_be_removed(run_shell, tmp_path):
    """The file stands for the one that NFS keeps in place of a deleted open file."""
    run_shell(f"mkdir scratch; touch {tmp_path}/output/scratch/.nfs0001; rmdir scratch; touch result")
    assert run_shell("ls").stdout.split() == ["first", "result", "second", "sessions"]


@pytest.mark.parametrize("shares_file_locks", [True, False])
def test_run_on_another_machine_takes_no_output_unnoticed(cluster, label, tmp_path, shares_file_locks):
    """Moving the content to a new directory loses the lock of the old one, as another machine would."""
    output, moved = tmp_path / "output", tmp_path / "moved"
    code = """
        import sys
        open(sys.argv[1] + "/part-1", "w").close()
        print(flush=True)
        input()
        open(sys.argv[1] + "/part-2", "w").close()
    """
    analysis = Analysis(cluster, label, code, tmp_path, ["--output-directory", output], ["{data}"])
    analysis.process.stdout.readline()
    moved.mkdir()
    (moved / "part-1").hardlink_to(output / "part-1")
    (output / ".pinch-overlay").rename(moved / ".pinch-overlay")
    output.rename(tmp_path / "locked")
    moved.rename(output)
    if not shares_file_locks:
        (output / ".pinch-overlay/lock").unlink(missing_ok=True)
    second = cluster.run_pinch(
        "run", label, "--output-directory", output, "touch", "{data}/other", check=False
    )
    if shares_file_locks:
        assert second.returncode == 2 and "in use" in second.stderr
        analysis.finish(0, "\n")
        assert (output / "part-1").exists()
    else:
        assert "another mount has used it" in analysis.finish(74, "\n").stderr
        assert not (output / "part-2").exists()


def test_rewritten_file_survives_a_power_failure_under_a_mount(cluster, tmp_path):
    label = cluster.publish_files({"appended": b"row\n", "rewritten": bytes(10_000)}).label
    script = f"""truncate -s 64M image; mkfs.ext4 -q image; mkdir disk copy; mount -o loop image disk
        {shlex.join(PINCH_COMMAND)} mount {label} data --output-directory disk/output > ready &
        until [ -s ready ]; do kill -0 $!; sleep 0.05; done
        echo new >> data/appended; echo new > data/rewritten; touch data/other; sync data/other
        cp image image.copy; kill $!; wait $!
        mount -o loop image.copy copy; cd copy/output; cat appended rewritten"""
    command = ["unshare", "--mount", "sh", "-ec", script]
    output = subprocess.check_output(
        command, cwd=tmp_path, env=cluster.environment, timeout=2 * TIMEOUT_SECONDS
    )
    assert output == b"row\nnew\nnew\n"


def test_synchronous_write_is_recorded_before_it_returns(cluster, label, tmp_path):
    code = """
        import os, sys
        for name, flag in (("first", os.O_SYNC), ("second", os.O_DSYNC)):
            os.pwrite(os.open(f"{sys.argv[1]}/{name}", os.O_WRONLY | flag), b"synced", 10)
            assert f'"path":"{name}"' in open(sys.argv[2] + "/.pinch-overlay/changes.json").read()
    """
    output = tmp_path / "output"
    Analysis(cluster, label, code, tmp_path, ["--output-directory", output], ["{data}", output]).finish()


PREPARATION = """
for name in ("first", "second"):
    descriptor = os.open(name, os.O_RDWR)
    os.pwrite(descriptor, b"SYNCED", 50_000)
os.mkdir("new")
os.rename("sessions/third", "new/third")
with open("new/notes", "w") as file:
    file.write("notes")
os.fsync(descriptor)
"""
STEPS = [
    'os.rename("plain", "backup"); open("plain", "w").close()',
    'os.rename("plain", "backup"); os.rename("new/third", "plain"); os.rename("backup", "new/third")',
    'os.unlink("other"); os.rename("plain", "other"); open("plain", "w").close()',
    'os.rename("plain", "new/third"); os.rename("new/third", "plain")',
    'os.rename("first", "backup"); open("first", "w").close()',
    'os.truncate("second", 10_000)',
    'os.rename("new", "renamed")',
    'os.rename("first", "new/notes")',
    'os.rename("first", "second")',
    'os.rename("new/third", "third"); os.unlink("new/notes"); os.rmdir("new")',
]
DESCRIBE_TREE = "find . -type f | sort | xargs cksum"


@pytest.mark.parametrize("steps", STEPS)
@pytest.mark.parametrize("is_run", [False, True], ids=["mount", "run"])
def test_killed_mount_leaves_a_state_that_existed(cluster, tmp_path, steps, is_run):
    label = cluster.publish_files(FILES | {"plain": b"1" * 5000, "other": b"2" * 5000}).label

    def run_shell(script):
        options = ["--output-directory", tmp_path / "output", "--max-fetch", "100%"]
        return cluster.run_pinch("run", label, *options, "sh", "-ec", f"cd {{data}}; {script}")

    directory, local_copy = tmp_path / "data", tmp_path / "local"
    cluster.run_pinch("export", label, local_copy)
    states = []
    for code in (PREPARATION, *steps.split("; ")):
        subprocess.run([sys.executable, "-c", f"import os\n{code}"], cwd=local_copy, check=True)
        states.append(subprocess.check_output(DESCRIBE_TREE, shell=True, cwd=local_copy, text=True))
    command = [*PINCH_COMMAND, "mount", label, directory, "--output-directory", tmp_path / "output"]
    if is_run:
        options = ["--mount-path", directory, "--output-directory", tmp_path / "output"]
        command = [*PINCH_COMMAND, "run", label, *options, "sh", "-c", "echo; read line"]
    with subprocess.Popen(command, env=cluster.environment, **PIPES) as mount:
        try:
            assert mount.stdout.readline()
            server = get_helpers(mount)[1]
            code = f"import os\nos.chdir({str(directory)!r}){PREPARATION}{steps}\nos.kill({server.pid}, 9)"
            subprocess.run([sys.executable, "-c", code], check=True, timeout=TIMEOUT_SECONDS)
            assert mount.wait(TIMEOUT_SECONDS) == 69
        finally:
            mount.terminate()
    wait_until(lambda: not is_mounted(str(directory)))
    assert run_shell("ls").stdout.split() == ["first", "other", "plain", "second", "sessions"]
    cluster.run_pinch("output", "adopt", *tmp_path.glob("output/.pinch-overlay/failed-*"))
    assert run_shell(DESCRIBE_TREE).stdout in states
    assert not [path for path in (tmp_path / "output/.pinch-overlay").iterdir() if path.is_dir()]


RANDOM_RENAMES = """
import contextlib, os, random, sys
random.seed(sys.argv[1])
for index in range(150):
    paths = sorted(f"{parent}/{name}" for parent, *names in os.walk(".") for name in sum(names, []))
    new_path = f"{random.choice(['.', *filter(os.path.isdir, paths)])}/{random.choice('abcdef')}"
    with contextlib.suppress(OSError):
        if (choice := random.random()) < 0.7:
            os.rename(random.choice(paths), new_path)
        elif choice < 0.8:
            (os.rmdir if os.path.isdir(path := random.choice(paths)) else os.unlink)(path)
        else:
            with open(new_path, "w") as file:
                file.write(str(index))
open("last", "w").close()
"""


@pytest.mark.parametrize("seed", range(6))
def test_killed_mount_keeps_the_changes_that_precede_a_creation(cluster, tmp_path, seed):
    files = {
        f"{i}/{j}/{k}": create_random_bytes(3000, i + j + k) for i in "abc" for j in "ab" for k in "abcdef"
    }
    version, local_copy = cluster.publish_files(files), write_tree(tmp_path / "local", files)
    subprocess.run([sys.executable, "-c", RANDOM_RENAMES, str(seed)], cwd=local_copy, check=True)
    with start_mount(cluster, version, tmp_path) as mount:
        code = f"{RANDOM_RENAMES}os.kill({get_helpers(mount)[1].pid}, 9)"
        subprocess.run([sys.executable, "-c", code, str(seed)], cwd=tmp_path / "data", check=True)
        assert mount.wait(TIMEOUT_SECONDS) == 69
    cluster.run_pinch("output", "adopt", *tmp_path.glob("output/.pinch-overlay/failed-*"))
    options = ["--output-directory", tmp_path / "output", "--max-fetch", "100%"]
    result = cluster.run_pinch(
        "run", version.label, *options, "diff", "-r", "{data}", local_copy, check=False
    )
    assert result.returncode == 0, result.stdout + result.stderr
