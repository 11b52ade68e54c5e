import math
import os

import pytest

from pinch.common.errors import UsageError
from pinch.worker.ipc.mount_root import get_parent_directory, is_version_path, resolve_path
from pinch.worker.run.plan import (
    MountPlan,
    RunOptions,
    create_environment,
    create_placeholder_values,
    create_plan,
)


def plan_run(*command, **options):
    return create_plan(RunOptions("study@3", command or ("true",), **options))


def test_other_datasets_are_read_only_beside_the_mount_path():
    options = {"other_references": ("raw@1", "a.b"), "output_directory": "output"}
    assert plan_run(mount_path="/mnt/data/", **options).mounts == [
        MountPlan("/mnt/data/", "output", False),
        MountPlan("/mnt/data-raw", None, True),
        MountPlan("/mnt/data-a.b", None, True),
    ]
    assert [mount.mount_path for mount in plan_run(**options).mounts] == [None] * 3
    assert plan_run("cat", "{url}/x", "{results}", is_mounted=False).mounts == []


@pytest.mark.parametrize(
    "options, expected_seconds",
    [({}, 60), ({"kills_background": True}, 0), ({"background_timeout_seconds": math.inf}, math.inf)],
)
def test_background_timeout(options, expected_seconds):
    assert plan_run(**options).background_timeout_seconds == expected_seconds


@pytest.mark.parametrize(
    "command, options, message",
    [
        (["{data}"], {"is_mounted": False}, "{data} needs the mount"),
        (["{data:study}"], {"is_mounted": False}, "{data:study} needs the mount"),
        (["@"], {"is_mounted": False, "placeholder": "@"}, "@ needs the mount"),
        ([], {"is_mounted": False, "mount_path": "data"}, "remove --no-mount"),
        ([], {"is_mounted": False, "output_directory": "output"}, "remove --no-mount"),
        ([], {"is_mounted": False, "other_references": ("raw",)}, "remove --no-mount"),
        ([], {"other_references": ("study@4",)}, "cannot mount both"),
        ([], {"other_references": ("a.b", "a-b")}, "PINCH_DATA_A_B"),
        ([], {"other_references": ("raw",), "mount_path": "."}, "must end with a name"),
        ([], {"mount_path": ""}, "--mount-path is empty"),
        ([], {"output_directory": "s3://bucket/output"}, "not the URL"),
        ([], {"results_directory": "{data}/results"}, "only in COMMAND"),
        ([], {"background_timeout_seconds": math.nan}, "number of seconds"),
        ([], {"background_timeout_seconds": -1}, "number of seconds"),
        ([], {"background_timeout_seconds": 5, "kills_background": True}, "remove it or"),
    ],
)
def test_contradictory_options_are_refused(command, options, message):
    with pytest.raises(UsageError) as error:
        plan_run(*command, **options)
    assert message in str(error.value)


def test_command_and_environment_name_the_same_directories():
    plan = plan_run(
        "{data}", "{data:study}/x", "{data:raw-1}", "{url}/y", "{results}", other_references=("raw-1",)
    )
    values = create_placeholder_values(["study@3", "raw-1@7"], ["/study", "/raw"], "/results")
    expected = ["/study", "/study/x", "/raw", "pinch://study@3/y", "/results"]
    assert plan.template.expand_placeholders(values) == expected
    assert create_environment({"HOME": "/home"}, values) == {
        "HOME": "/home",
        "PINCH_DATA": "/study",
        "PINCH_DATA_STUDY": "/study",
        "PINCH_DATA_RAW_1": "/raw",
        "PINCH_RESULTS": "/results",
    }


def test_run_without_a_mount_inherits_no_data_variable():
    values = create_placeholder_values(["study@3"], [], "/results")
    inherited = {"PINCH_DATA": "/outer", "PINCH_RESULTS": "/outer-results"}
    assert create_environment(inherited, values) == {"PINCH_RESULTS": "/results"}


def test_path_is_resolved_like_realpath(tmp_path, monkeypatch):
    (tmp_path / "a/b").mkdir(parents=True)
    for name, target in {"relative": "a/b", "absolute": tmp_path / "a", "a/up": "../relative/.."}.items():
        (tmp_path / name).symlink_to(target)
    (tmp_path / "loop").symlink_to("loop")
    monkeypatch.chdir(tmp_path)
    for path in ("", "/", "relative/..", "absolute/up/b", "absent/../relative//x/", f"{tmp_path}/./loop/x"):
        assert resolve_path(path) == os.path.realpath(path)


def test_version_path_is_recognized_without_a_lookup(tmp_path, monkeypatch):
    (tmp_path / "link").symlink_to(path := f"{get_parent_directory()}/study-v1-0/mount/data")
    looked_up_paths, read_link = [], os.readlink
    monkeypatch.setattr(os, "readlink", lambda item: looked_up_paths.append(item) or read_link(item))
    assert is_version_path(path) and is_version_path(os.fsencode(tmp_path / "link/code"))
    assert not is_version_path(f"{get_parent_directory()}0/x") and not is_version_path(str(tmp_path))
    assert not [item for item in looked_up_paths if "study" in item]
