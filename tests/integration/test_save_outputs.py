"""`pinch save` of an output directory that depends on its version, or was changed after its run."""

import json
import os
import shutil
import subprocess

import pytest

from pinch.worker.mount.processes import read_start_time
from tests.integration.test_mount_command import get_helpers, start_mount
from tests.integration.test_save import assert_refused, run_shell
from tests.integration.test_save_conflicts import create_write_script, save_script
from tests.libraries.test_mount_lifetime import kill_process
from tests.support.cluster import create_dataset_name
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

FILES = {"array/0": b"0\n", "array/1": b"0\n", "raw": b"0\n"}


@pytest.mark.parametrize(
    ("script", "removed_path"),
    [
        ("echo 1 > array/0", "array/0"),
        ("echo 1 > array/0", "array"),
        ("rm array/0; sync array; echo 1 > array/0", "array/0"),
        ("echo 1 > new; mv new array/0", "array/0"),
        ("rm -r array; mkdir array; echo 1 | tee array/0 array/1", "array"),
        ("rm -r array; mkdir array; echo 1 | tee array/.zarray array/0 array/1", "array/0"),
    ],
)
def test_rewritten_file_that_the_user_has_removed_stays_in_the_dataset(
    cluster, tmp_path, script, removed_path
):
    version, output_directory = cluster.publish_files(FILES), tmp_path / "output"
    run_shell(cluster, version, output_directory, f"{script}; echo 1 > result")
    shutil.move(output_directory / removed_path, tmp_path / "moved")
    assert_refused(cluster, "removed from the output directory", output_directory, version.dataset_name)
    pattern = "./array" if "mkdir" in script else "./array/0"
    assert_refused(cluster, f"exclude {pattern} ", output_directory, version.dataset_name, "--overwrite")
    cluster.run_pinch("save", output_directory, version.dataset_name, "--exclude", pattern)
    assert cluster.read_files(version.dataset_name) == FILES | {"result": b"1\n"}


def test_replaced_array_is_saved_after_the_user_has_removed_a_scratch_file(cluster, tmp_path):
    version, output_directory = cluster.publish_files(FILES), tmp_path / "output"
    script = "rm -r array; mkdir array; echo 1 | tee array/.zarray array/0 array/scratch"
    run_shell(cluster, version, output_directory, script)
    (output_directory / "array/scratch").unlink()
    assert cluster.run_pinch("save", output_directory, version.dataset_name, check=False).returncode == 0
    assert cluster.read_files(version.dataset_name) == {
        "array/.zarray": b"1\n",
        "array/0": b"1\n",
        "raw": b"0\n",
    }


@pytest.mark.parametrize(("marker", "chunk_directory"), [(".zarray", ""), ("zarr.json", "c/0/")])
def test_removed_chunk_is_detected_whatever_the_mtime(cluster, tmp_path, marker, chunk_directory):
    """The mtime stays before the run's end if the file server's clock is behind."""
    paths = [f"group/{array}/{name}" for array in "ab" for name in (marker, f"{chunk_directory}0")]
    version = cluster.publish_files(dict.fromkeys([*paths, f"group/b/{chunk_directory}1"], b"0\n"))
    output_directory = tmp_path / "output"
    run_shell(cluster, version, output_directory, f"rm -r group; {create_write_script(*paths)}")
    chunk_path = output_directory / paths[1]
    status = chunk_path.parent.stat()
    chunk_path.rename(tmp_path / "moved")
    os.utime(chunk_path.parent, ns=(status.st_atime_ns, status.st_mtime_ns))
    assert_refused(cluster, f"{paths[1]}: it was removed", output_directory, version.dataset_name)
    (tmp_path / "moved").rename(chunk_path)
    cluster.run_pinch("save", output_directory, version.dataset_name)
    assert cluster.read_files(version.dataset_name) == dict.fromkeys(paths, b"1\n")


@pytest.mark.parametrize("last_script", ["", "echo 1 > later"])
def test_second_save_does_not_keep_results_that_a_run_has_deleted(cluster, tmp_path, last_script):
    version, output_directory = cluster.publish_files(FILES), tmp_path / "output"
    name = version.dataset_name
    run_shell(cluster, version, output_directory, create_write_script("array/2", "new/a/b", "old", "moved"))
    cluster.run_pinch("save", output_directory, name)
    (output_directory / "moved").unlink()  # Not by a run, so it stays in the dataset.
    for script in filter(None, ["rm -r array/2 new; mv old renamed", last_script]):
        run_shell(cluster, version, output_directory, script)
    assert_refused(cluster, "pass --overwrite to remove it", output_directory, name)
    expected = FILES | dict.fromkeys(["moved", "renamed", *last_script.split()[-1:]], b"1\n")
    cluster.run_pinch("save", output_directory, name, "--overwrite", "--exclude", "./old")
    assert cluster.read_files(name) == expected | {"old": b"1\n"}
    for options in (["--overwrite"], []):
        cluster.run_pinch("save", output_directory, name, *options)
        assert cluster.read_files(name) == expected
    assert "new" not in cluster.run_pinch("ls", name).stdout


def test_deleted_results_do_not_remove_those_of_another_task(cluster, tmp_path):
    version, output_directory = cluster.publish_files(FILES), tmp_path / "output"
    name = version.dataset_name
    for script in (create_write_script("shared/own", "scratch"), "rm -r shared scratch; echo 1 > result"):
        run_shell(cluster, version, output_directory, script)
    cluster.run_pinch("save", output_directory, name)
    save_script(cluster, version, tmp_path / "other", create_write_script("shared/other"))
    cluster.run_pinch("save", output_directory, name, "--overwrite")
    assert cluster.read_files(name) == FILES | dict.fromkeys(["result", "shared/other"], b"1\n")


@pytest.mark.parametrize(("marker", "type_field"), [(".zarray", "dtype"), ("zarr.json", "data_type")])
@pytest.mark.parametrize("change", ["type", "scale", "removal", "shape"])
def test_chunks_are_saved_only_into_an_array_with_the_same_encoding(
    cluster, tmp_path, marker, type_field, change
):
    def create_files(data_type, length, attributes):
        metadata = {type_field: data_type, "shape": [length], "padding": "x" * 1000 * length}
        if marker == "zarr.json":
            return {"array/zarr.json": json.dumps(metadata | {"attributes": attributes}).encode()}
        return {
            "array/.zarray": json.dumps(metadata).encode(),
            "array/.zattrs": json.dumps(attributes).encode(),
        }

    version = cluster.publish_files(create_files("f4", 1, {}) | {"raw": bytes(20_000), "a": b"", "b": b""})
    name, output_directory = version.dataset_name, tmp_path / "output"
    run_shell(cluster, version, output_directory, "echo 1 > array/0")
    files = {
        "type": create_files("i4", 1, {}),
        "scale": create_files("f4", 1, {"scale_factor": 2}),
        "removal": {},
        "shape": create_files("f4", 3, {"note": "longer"}),
    }[change] | {"raw": bytes(20_000), "a": b"", "b": b""}
    cluster.publish_files(files, name)
    if change == "shape":
        cluster.run_pinch("save", output_directory, name)
        assert cluster.read_files(name) == files | {"array/0": b"1\n"}
    else:
        assert_refused(cluster, "encodes it differently", output_directory, name, "--overwrite")


def test_empty_file_that_runs_have_truncated_is_saved(cluster, tmp_path):
    version = cluster.publish_files({"errors.log": b""})
    for name in "ab":
        save_script(cluster, version, tmp_path / name, f"echo 1 > {name} 2> errors.log")
    assert cluster.read_files(version.dataset_name) == {"errors.log": b"", "a": b"1\n", "b": b"1\n"}


def test_replaced_array_may_have_a_symlink_into_the_mount(cluster, tmp_path):
    version, output_directory = cluster.publish_files(FILES), tmp_path / "output"
    run_shell(cluster, version, output_directory, 'rm -r array; mkdir array; ln -s "$PINCH_DATA/new" array/0')
    assert os.listdir(output_directory / "array") == ["0"]


@pytest.mark.parametrize("is_continued", [False, True])
def test_deletions_apply_after_the_user_has_removed_a_new_file(cluster, tmp_path, is_continued):
    version, output_directory = cluster.publish_files(FILES), tmp_path / "output"
    scripts = [
        "echo 1 | tee raw scratch; sync raw",
        "rm raw; rm -r array; mkdir array; echo 1 | tee array/0 array/scratch",
    ]
    for script in scripts if is_continued else ["; ".join(scripts)]:
        run_shell(cluster, version, output_directory, script)
    for path in ("scratch", "array/scratch"):
        (output_directory / path).unlink()
    cluster.run_pinch("save", output_directory, version.dataset_name)
    assert cluster.read_files(version.dataset_name) == {"array/0": b"1\n"}


@pytest.mark.parametrize(("marker", "template"), [(".zarray", "array/0.{}"), ("zarr.json", "array/c/{}/0")])
@pytest.mark.parametrize("has_first_chunk", [False, True])
@pytest.mark.parametrize("content", ["1", "2"])
def test_rerun_is_not_merged_into_the_versions_array(
    cluster, tmp_path, marker, template, has_first_chunk, content
):
    paths = [template.format(index) for index in range(3)]
    version = cluster.publish_files(
        {f"array/{marker}": b"{}"} | ({paths[0]: b"0\n"} if has_first_chunk else {})
    )
    name, options = version.dataset_name, ["--overwrite"] * (content == "2")
    save_script(cluster, version, tmp_path / "a", create_write_script(*paths))
    run_shell(cluster, version, tmp_path / "b", create_write_script(paths[0], paths[2], content=content))
    assert_refused(cluster, f"{paths[1]} would become", tmp_path / "b", name, *options)
    assert_refused(cluster, f"run the analysis again on {name}@2", tmp_path / "b", name, *options)


@pytest.mark.parametrize(("marker", "template"), [(".zarray", "array/0.{}"), ("zarr.json", "array/c/{}/0")])
def test_reruns_that_clear_the_same_chunk_are_not_merged(cluster, tmp_path, marker, template):
    paths = [template.format(index) for index in range(4)]
    version = cluster.publish_files({f"array/{marker}": b"{}", paths[0]: b"0\n"})
    name = version.dataset_name
    save_script(cluster, version, tmp_path / "a", f"rm {paths[0]}; {create_write_script(paths[1])}")
    save_script(cluster, version, tmp_path / "region", create_write_script(paths[3]))
    cluster.run_pinch("save", tmp_path / "a", name)
    run_shell(cluster, version, tmp_path / "b", f"rm {paths[0]}; {create_write_script(paths[2])}")
    assert_refused(cluster, f"{paths[1]} would become", tmp_path / "b", name)
    run_shell(cluster, version, tmp_path / "c", create_write_script(paths[0], paths[2]))
    assert_refused(cluster, f"{paths[1]} would become", tmp_path / "c", name, "--overwrite")


def test_tasks_that_each_create_the_versions_array_again_are_merged(cluster, tmp_path):
    version = cluster.publish_files({"array/.zarray": b"{}\n", "array/0": b"0\n"})
    for index in (1, 2):
        script = f"rm array/.zarray array/0; echo {{}} > array/.zarray; echo 1 > array/{index}"
        save_script(cluster, version, tmp_path / str(index), script)
    assert set(cluster.read_files(version.dataset_name)) == {"array/.zarray", "array/1", "array/2"}


def test_regions_of_the_versions_array_are_saved_and_computed_again(cluster, tmp_path):
    version = cluster.publish_files({"array/.zarray": b"{}", "array/0": b"0\n", "array/4": b"0\n"})
    name = version.dataset_name
    for index in (0, 2):
        save_script(cluster, version, tmp_path / str(index), f"echo 1 | tee array/{index} array/{index + 1}")
    cluster.run_pinch("save", tmp_path / "0", name)
    save_script(cluster, version, tmp_path / "again", "echo 2 | tee array/0 array/1", name, "--overwrite")
    save_script(cluster, cluster.list_versions(name)[-1], tmp_path / "part", "echo 3 > array/2")
    assert [int(cluster.read_files(name)[f"array/{index}"]) for index in range(5)] == [2, 2, 3, 1, 0]


def test_symlink_to_a_file_of_the_version_is_saved(cluster, tmp_path):
    version = cluster.publish_files(FILES)
    name = version.dataset_name
    script = "mkdir sorting; ln -s ../raw sorting/input; ln -s array current; ln -s current/1 chunk"
    run_shell(cluster, version, tmp_path / "output", script)
    assert_refused(cluster, "dangling symlink", tmp_path / "output", create_dataset_name())
    assert_refused(cluster, "dangling symlink", tmp_path / "output", name, "--into", "results")
    cluster.run_pinch("save", tmp_path / "output", name)
    for path in ("sorting/input", "current/0", "chunk"):
        assert cluster.run_pinch("cat", f"{name}/{path}").stdout == "0\n"


@pytest.mark.parametrize(
    "script",
    ["ln -s absent link", "ln -s array/0 link; rm -r array", "ln -s ../raw link", "ln -s $PWD/raw link"],
)
def test_symlink_that_would_dangle_in_the_dataset_is_refused(cluster, tmp_path, script):
    version = cluster.publish_files(FILES)
    run_shell(cluster, version, tmp_path / "output", script)
    assert_refused(cluster, "link: it is a dangling symlink", tmp_path / "output", version.dataset_name)


def write_earlier_state(output_directory, **fields):
    """Rewrite the state as 820a07a does, which records no writer."""
    path = output_directory / ".pinch-overlay/changes.json"
    state = json.loads(path.read_text())
    names = ("format_version", "version", "manifest_digest", "changes")
    path.write_text(json.dumps({name: state[name] for name in names} | fields))


def test_later_deletion_by_an_earlier_release_is_not_saved(cluster, tmp_path):
    version, output_directory = cluster.publish_files(FILES), tmp_path / "output"
    run_shell(cluster, version, output_directory, "echo 1 > result")
    write_earlier_state(output_directory, changes=[{"path": "raw"}])
    assert_refused(cluster, "is not the output of run", output_directory, version.dataset_name)


@pytest.mark.parametrize("first_status", [0, 3])
def test_reader_of_an_earlier_release_is_not_taken_for_the_writer(cluster, tmp_path, first_status):
    version, output_directory = cluster.publish_files(FILES), tmp_path / "output"
    environment = cluster.environment | {"XDG_STATE_HOME": str(tmp_path)}
    arguments = ["run", version.label, "--output-directory", output_directory, "--", "sh", "-c"]
    script = f"echo 1 > $PINCH_DATA/result; exit {first_status}"
    cluster.run_pinch(*arguments, script, environment=environment, check=False)
    state_path = output_directory / ".pinch-overlay/changes.json"
    mtime_ns = state_path.stat().st_mtime_ns
    write_earlier_state(output_directory)
    os.utime(state_path, ns=(mtime_ns, mtime_ns))
    cluster.run_pinch(*arguments, "true", environment=environment)
    for path in tmp_path.glob("pinch/runs/*.json"):  # 820a07a records the directory for a reader too.
        path.write_text(
            json.dumps(json.loads(path.read_text()) | {"output_directory": str(output_directory)})
        )
    name = create_dataset_name()
    result = cluster.run_pinch("save", output_directory, name, environment=environment, check=False)
    if first_status:
        assert result.returncode == 2 and "has failed with status 3" in result.stderr, result.stderr
    else:
        assert "result" in cluster.list_versions(name)[0].provenance.command


@pytest.mark.parametrize(
    ("script", "option"),
    [
        ("rm array/1", "--remove=array/1"),
        ("rm array/1", "--exclude=./array/1"),
        ("rm -r array; mkdir array", "--remove=array"),
        ("rm -r array; mkdir array", "--exclude=.pinch-overlay"),
    ],
)
@pytest.mark.parametrize("part", ["", "array"])
def test_append_of_an_output_directory_does_not_drop_its_deletions(cluster, tmp_path, script, part, option):
    version, output_directory = cluster.publish_files(FILES), tmp_path / "output"
    name = version.dataset_name
    run_shell(cluster, version, output_directory, f"{script}; echo 1 > array/0")
    arguments = [output_directory / part, name, "--base", name, "--overwrite", *["--into", part] * bool(part)]
    result = cluster.run_pinch("publish", *arguments, check=False)
    assert result.returncode == 2 and f"--remove {script.partition(';')[0].split()[-1]} " in result.stderr, (
        result.stderr
    )
    cluster.run_pinch("publish", *arguments, option)
    expected_files = FILES | {"array/0": b"1\n"}
    if option.startswith("--remove"):
        del expected_files["array/1"]
    assert cluster.read_files(name) == expected_files


def test_append_of_an_output_directory_ignores_deletions_elsewhere(cluster, tmp_path):
    version, output_directory = cluster.publish_files(FILES), tmp_path / "output"
    name, other_name = version.dataset_name, cluster.publish_files(FILES).dataset_name
    run_shell(cluster, version, output_directory, "rm array/1; mv raw moved; mkdir new; echo 1 > new/a")
    cluster.run_pinch("publish", output_directory / "new", name, "--base", name, "--into", "new")
    cluster.run_pinch("publish", output_directory, name, "--base", name, "--into", "other", "--exclude=moved")
    cluster.run_pinch("publish", output_directory, other_name, "--base", other_name, "--exclude=moved")
    cluster.run_pinch("publish", name, "--base", name, "--remove=array/1")
    cluster.run_pinch("publish", output_directory, name, "--base", name, "--exclude=moved")
    assert cluster.read_files(name).keys() == {"array/0", "raw", "new/a", "other/new/a"}


def test_run_is_saved_once_its_deleted_version_is_published_again(cluster, tmp_path):
    version, output_directory = cluster.publish_files(FILES), tmp_path / "output"
    name = version.dataset_name
    cluster.run_pinch("export", name, tmp_path / "source")
    cluster.publish_files(FILES | {"later": b"1"}, name)
    run_shell(cluster, version, output_directory, "rm array/1; echo 1 > raw")
    cluster.run_pinch("delete", version.label, "--force")
    assert_refused(cluster, "publish its content again", output_directory, name, "--overwrite")
    assert cluster.publish_directory(tmp_path / "source", name).manifest_digest == version.manifest_digest
    cluster.run_pinch("save", output_directory, name)
    assert cluster.read_files(name) == {"array/0": b"0\n", "raw": b"1\n"}


def test_save_of_a_subdirectory_does_not_drop_its_deletions(cluster, tmp_path):
    version, output_directory = cluster.publish_files(FILES), tmp_path / "output"
    run_shell(cluster, version, output_directory, "rm array/1; echo 1 > array/new")
    arguments = [output_directory, version.dataset_name, "--from", output_directory / "array", "--into"]
    assert_refused(cluster, "array/1: the run has deleted it", *arguments, "array")
    cluster.run_pinch("save", *arguments, "other")
    cluster.run_pinch("save", *arguments, "array", "--exclude", "./array/1")
    assert cluster.read_files(version.dataset_name).keys() == {*FILES, "array/new", "other/new"}


def test_chunk_is_overwritten_beside_one_that_the_run_has_seen(cluster, tmp_path):
    version = cluster.publish_files(FILES | {"array/.zarray": b"{}"})
    name = version.dataset_name
    save_script(cluster, version, tmp_path / "cleared", "rm array/0")
    version = cluster.list_versions(name)[-1]
    save_script(cluster, version, tmp_path / "a", "echo 1 > array/0")
    save_script(cluster, version, tmp_path / "b", "echo 2 > array/0", name, "--overwrite")
    assert cluster.read_files(name)["array/0"] == b"2\n"


def test_output_directory_whose_name_is_not_utf_8_is_saved(cluster, tmp_path):
    output_directory = tmp_path / os.fsdecode(b"r\xe9sultats")
    run_shell(cluster, cluster.publish_files(FILES), output_directory, "echo 1 > result")
    for selector in (output_directory, f"{output_directory}.json"):
        cluster.run_pinch("save", selector, name := create_dataset_name())
        assert cluster.read_files(name) == {"result": b"1\n"}


def test_rerun_that_clears_the_common_chunk_is_refused(cluster, tmp_path):
    version = cluster.publish_files({"array/.zarray": b"{}", "array/0": b"0\n"})
    save_script(cluster, version, tmp_path / "a", "echo 1 | tee array/0 array/1")
    run_shell(cluster, version, tmp_path / "b", "rm array/0; echo 2 > array/2")
    assert_refused(cluster, "array/1 would become", tmp_path / "b", version.dataset_name, "--overwrite")


def test_symlink_to_the_version_is_refused_without_a_base(cluster, tmp_path):
    version = cluster.publish_files(FILES)
    run_shell(cluster, version, tmp_path / "output", "ln -s raw link")
    cluster.run_pinch("delete", version.label, "--force")
    assert_refused(cluster, "link: it is a dangling symlink", tmp_path / "output", version.dataset_name)


def test_append_keeps_a_file_whose_rewrite_was_discarded(cluster, tmp_path):
    version, output_directory = cluster.publish_files(FILES), tmp_path / "output"
    run_shell(cluster, version, output_directory, "echo 1 | tee raw result")
    (output_directory / "raw").unlink()
    cluster.run_pinch("publish", output_directory, version.dataset_name, "--base", version.dataset_name)
    assert cluster.read_files(version.dataset_name) == FILES | {"result": b"1\n"}


@pytest.mark.parametrize(
    "is_same_machine",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing records that run"),
        ),
    ],
)
def test_rewrite_that_an_earlier_release_has_removed_is_a_deletion(cluster, tmp_path, is_same_machine):
    version, output_directory = cluster.publish_files(FILES), tmp_path / "output"
    run_shell(cluster, version, output_directory, "echo 1 > raw")
    state_path = output_directory / ".pinch-overlay/changes.json"
    first_state = state_path.read_bytes()
    arguments = ["run", version.label, "--output-directory", output_directory, "--"]
    environment = cluster.environment | ({} if is_same_machine else {"XDG_STATE_HOME": str(tmp_path)})
    cluster.run_pinch(*arguments, "rm", "{data}/raw", environment=environment)
    state_path.write_bytes(first_state)  # 820a07a does not rewrite it for a name that is hidden already.
    result = cluster.run_pinch(*arguments, "true", check=False)
    assert result.returncode == 0, result.stderr
    cluster.run_pinch("save", output_directory, version.dataset_name)
    assert cluster.read_files(version.dataset_name).keys() == FILES.keys() - {"raw"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="deletions apply only at the run's own paths")
@pytest.mark.parametrize(("suffix", "options"), [("-results", []), ("", ["--into", "task"])])
def test_second_save_elsewhere_does_not_keep_a_deleted_result(cluster, tmp_path, suffix, options):
    version = cluster.publish_files(FILES)
    name = version.dataset_name + suffix
    for script in ("echo 1 | tee old kept", "rm old; echo 1 > new"):
        save_script(cluster, version, tmp_path / "output", script, name, "--overwrite", *options)
    assert "old" not in map(os.path.basename, cluster.read_files(name))


def kill_mount(mount, target):
    """`target` is "server", "command" or "both". Return once the server has exited."""
    server = get_helpers(mount)[1]
    if target != "server":
        if target == "both":
            server.suspend()
        mount.kill()
    if target != "command":
        kill_process(server)
    mount.wait(TIMEOUT_SECONDS)
    wait_until(lambda: read_start_time(server.pid) is None)


NO_SURVIVOR = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no process records the deletions")


@pytest.mark.parametrize("target", ["server", "command", pytest.param("both", marks=NO_SURVIVOR)])
def test_second_save_does_not_keep_a_result_that_a_killed_mount_has_deleted(cluster, tmp_path, target):
    version, output_directory = cluster.publish_files(FILES), tmp_path / "output"
    name = version.dataset_name
    save_script(cluster, version, output_directory, "echo 1 | tee old kept")
    with start_mount(cluster, version, tmp_path) as mount:
        (tmp_path / "data/old").unlink()
        kill_mount(mount, target)
    save_script(cluster, version, output_directory, "echo 1 > new", name, "--overwrite")
    assert "old" not in cluster.read_files(name)


@pytest.mark.parametrize("target", ["server", "both"])
def test_result_that_the_user_deletes_after_a_killed_mount_stays_in_the_dataset(cluster, tmp_path, target):
    version, output_directory = cluster.publish_files(FILES), tmp_path / "output"
    name = version.dataset_name
    save_script(cluster, version, output_directory, "echo 1 | tee old kept")
    with start_mount(cluster, version, tmp_path) as mount:
        subprocess.run(["touch", tmp_path / "data/note"], check=True)  # The mount waits for its readers.
        kill_mount(mount, target)
    (output_directory / "old").unlink()
    save_script(cluster, version, output_directory, "echo 1 > new", name, "--overwrite")
    assert {"old", "kept", "note", "new"} <= cluster.read_files(name).keys()


@pytest.mark.parametrize("is_array_inherited", [True, False])
def test_chunks_of_a_deleted_version_are_saved_only_with_their_array(cluster, tmp_path, is_array_inherited):
    files = {"raw": bytes(20_000), "a": b"", "b": b""}
    version = cluster.publish_files(files | {"array/.zarray": b'{"dtype": "f4"}'})
    name, output_directory = version.dataset_name, tmp_path / "output"
    script = "echo 1 > array/0" if is_array_inherited else create_write_script("new/.zarray", "new/0", "1")
    run_shell(cluster, version, output_directory, script)
    cluster.publish_files(files | {"array/.zarray": b'{"dtype": "i4"}'}, name)
    cluster.run_pinch("delete", version.label, "--force")
    if is_array_inherited:
        assert_refused(cluster, "array: the version in which the run has written", output_directory, name)
    else:
        cluster.run_pinch("save", output_directory, name)
        assert cluster.read_files(name)["new/0"] == b"1\n"
