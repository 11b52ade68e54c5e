"""A stored reference leads to the data that it led to in the run, or the save, task or publish is refused."""

import json
import os
import random
import re
import shutil
import sys
import tarfile

import h5py
import numpy as np
import pytest

from pinch.model.digest import CHUNK_BYTES
from pinch.tools.publisher.hdf5_references import FileReference, has_signature, list_hdf5_references
from pinch.tools.publisher.references import MARKER, OWN_PATH_PATTERN, may_name_own_path
from pinch.tools.publisher.source import Piece, create_directory
from tests.support.cluster import create_dataset_name

KINDS = ["external link", "virtual source", "external storage"]
MOUNT_PATH = "/tmp/pinch-0/study-v1-0123456789ab/mount/data"
FUNCTIONS = """
import json, os, sys
import h5py

def write_target(path, value):
    os.makedirs(os.path.dirname(path), exist_ok=True)
    with h5py.File(path, "w", userblock_size=512) as file:
        file["x"] = [value]
    with open(path, "r+b") as file:  # External storage reads the user block.
        file.write(value.to_bytes(8, "little"))

def write_reference(path, kind, target):
    with h5py.File(path, "a") as file:
        if kind == "external link":
            file["group/x"] = h5py.ExternalLink(target, "x")
        elif kind == "external storage":
            file.create_dataset("group/x", (1,), "<i8", external=[(target, 0, 8)])
        else:
            layout = h5py.VirtualLayout((1,), "i8")
            layout[:] = h5py.VirtualSource(target, "x", (1,))
            file.create_virtual_dataset("group/x", layout)

def print_values(directory):
    values = {}
    for name in filter(lambda name: name.endswith(".nwb"), os.listdir(directory)):
        try:
            with h5py.File(f"{directory}/{name}") as file:
                values[name.removesuffix(".nwb")] = int(file["group/x"][0])
        except (KeyError, OSError):
            values[name.removesuffix(".nwb")] = 0
    print(json.dumps(values))
"""
WRITE_CASES = """
kind, directory, data, outside = sys.argv[1:]
write_target(f"{directory}/parts/own.h5", 2)
write_target(f"{directory}/beside.h5", 3)
write_target(f"{directory}/excluded.h5", 4)
write_target(f"{directory}/raw.h5", 5)
targets = {
    "relative_own": "parts/own.h5",
    "absolute_own": f"{directory}/parts/own.h5",
    "absolute_beside": f"{directory}/beside.h5",
    "relative_excluded": "excluded.h5",
    "relative_input": os.path.relpath(f"{data}/sub/raw.h5", directory),
    "absolute_input": f"{data}/sub/raw.h5",
    "absolute_outside": outside,
    "from_working_directory": "sub/raw.h5",
    "dangling": "absent.h5",
    "absolute_dangling": "/absent/absent.h5",
}
for name, target in targets.items():
    write_reference(f"{directory}/{name}.nwb", kind, target)
os.chdir(directory if kind == "external storage" else data)
print_values(directory)
"""
READ_CASES = """
os.chdir(sys.argv[2] if sys.argv[1] == "external storage" else "/")
print_values(sys.argv[2])
"""
functions = {}
exec(FUNCTIONS, functions)
write_target, write_reference = functions["write_target"], functions["write_reference"]


@pytest.fixture
def name(cluster, tmp_path):
    write_target(tmp_path / "source/sub/raw.h5", 1)
    return cluster.publish_directory(tmp_path / "source").dataset_name


def run_python(cluster, options, program, *arguments, check=True):
    command = [sys.executable, "-c", FUNCTIONS + program, *arguments]
    return cluster.run_pinch("run", *options, "--", *command, check=check)


@pytest.mark.parametrize(
    ("kind", "location", "is_same_dataset", "has_mount_path", "accepted_cases"),
    [
        ("external link", "results", False, False, ""),
        ("virtual source", "results", True, False, ""),
        ("external storage", "results", False, False, ""),
        ("external link", "results", True, True, "absolute_input"),
        ("external link", "output", True, False, "absolute_beside relative_input"),
        ("virtual source", "output", False, False, "absolute_beside"),
        ("external storage", "output", True, False, "relative_input"),
        (
            "virtual source",
            "output",
            True,
            True,
            "absolute_own absolute_beside relative_input absolute_input",
        ),
    ],
)
def test_saved_reference_gives_the_value_of_the_run(
    cluster, name, tmp_path, kind, location, is_same_dataset, has_mount_path, accepted_cases
):
    write_target(outside := tmp_path / "outside/atlas.h5", 6)
    mount_options = ["--mount-path", tmp_path / "mount"] * has_mount_path
    options = [name, f"--{location}-directory", tmp_path / "run", *mount_options]
    directory = "{results}" if location == "results" else "{data}/new"
    expected = json.loads(
        run_python(cluster, options, WRITE_CASES, kind, directory, "{data}", outside).stdout
    )
    moved = shutil.move(tmp_path / "run", tmp_path / "moved")
    saved_name = name if is_same_dataset else create_dataset_name()
    arguments = ["save", moved, saved_name, *["--into"] * (location == "results"), "new"]
    arguments += ["--exclude=excluded.h5"]
    while (result := cluster.run_pinch(*arguments, check=False)).returncode:
        match = re.search(rf"/(\w+\.nwb): it has the HDF5 {kind} ", result.stderr)
        assert result.returncode == 2 and match, result.stderr
        arguments.append(f"--exclude={match[1]}")
    shutil.rmtree(outside.parent)
    write_target(tmp_path / "run/beside.h5", 7)  # Another run reuses the directory.
    result = run_python(cluster, [saved_name, *mount_options], READ_CASES, kind, "{data}/new")
    actual = json.loads(result.stdout)
    assert actual == {case: expected[case] for case in actual}
    assert actual.keys() == {"relative_own", "dangling", "absolute_dangling", *accepted_cases.split()} | (
        {"from_working_directory"} if kind == "external storage" and location == "output" else set()
    )


@pytest.mark.parametrize("kind", ["symlink", "external link"])
def test_reference_to_a_file_that_a_later_version_has_changed_is_refused(cluster, name, tmp_path, kind):
    program = 'write_reference(sys.argv[1], "external link", "sub/raw.h5")'
    program = 'os.symlink("sub/raw.h5", sys.argv[1])' if kind == "symlink" else program
    run_python(cluster, [name, "--output-directory", tmp_path / "output"], program, "{data}/link")
    write_target(tmp_path / "source/sub/raw.h5", 2)
    cluster.publish_directory(tmp_path / "source", name)
    result = cluster.run_pinch("save", tmp_path / "output", name, "link", check=False)
    assert result.returncode == 2 and "'sub/raw.h5', which has other content" in result.stderr


@pytest.mark.parametrize(
    ("target", "has_default_directory", "is_refused"),
    [
        ("{data}/sub/raw.h5", True, True),
        ("{results}/beside.h5", False, True),
        ("{results}/beside.h5", True, False),
        ("beside.h5", False, False),
    ],
)
def test_task_with_a_broken_reference_fails_and_keeps_its_results(
    cluster, name, tmp_path, target, has_default_directory, is_refused
):
    program = """
write_target(f"{sys.argv[1]}/beside.h5", 3)
write_reference(f"{sys.argv[1]}/a.nwb", "virtual source", sys.argv[2])
print(sys.argv[1])"""
    options = [name, "--study", study := create_dataset_name(), "--task", "new"]
    options += ["--results-directory", tmp_path / "results"] * (not has_default_directory)
    result = run_python(cluster, options, program, "{results}", target, check=False)
    assert os.path.exists(f"{result.stdout.strip()}/a.nwb")
    shutil.rmtree(result.stdout.strip())
    if is_refused:
        assert result.returncode == 74 and "a.nwb: it has the HDF5 virtual source" in result.stderr
    else:
        cluster.run_pinch("study", "commit", study, "--expect", "1")
        assert json.loads(run_python(cluster, [study], READ_CASES, "", "{data}/new").stdout) == {"a": 3}


@pytest.mark.parametrize(
    ("kind", "target", "is_archive"),
    [
        ("virtual source", f"{MOUNT_PATH}/sub/raw.h5", False),
        ("virtual source", f"{MOUNT_PATH}/sub/raw.h5", True),
        ("external link", f"../../..{MOUNT_PATH}/raw.h5", False),
        ("external storage", "/home/a/.local/state/pinch/results/20270101-120000-0123ab/raw.h5", False),
    ],
)
def test_publish_refuses_a_reference_to_a_path_of_pinch_each_time(
    cluster, tmp_path, kind, target, is_archive
):
    write_target(tmp_path / "source/raw.h5", 1)
    with h5py.File(path := tmp_path / "source/a.nwb", "w") as file:
        file["signal"] = np.zeros(2 * CHUNK_BYTES, "u1")
        file.attrs["origin"] = target
    cluster.run_pinch("publish", source := tmp_path / "source", name := create_dataset_name())
    write_reference(path, kind, target)
    if is_archive:
        with tarfile.open(tmp_path / "a.tar.gz", "w:gz") as archive:
            archive.add(source, ".")
        source = f"tar://::{tmp_path}/a.tar.gz"
    for _ in range(2):  # The second publish has cached digests.
        result = cluster.run_pinch("publish", source, name, check=False)
        assert result.returncode == 2 and f"a.nwb: it has the HDF5 {kind} {target!r}" in result.stderr


@pytest.mark.parametrize("libver", ["earliest", "latest"])
@pytest.mark.parametrize("source_count", [0, 1, 2000])
def test_only_mappings_are_sources(tmp_path, libver, source_count):
    rows = [(f"{MOUNT_PATH}/{'x' * length}", 1) for length in range(1, 80)]
    with h5py.File(path := tmp_path / "a.h5", "w", libver=libver, userblock_size=512) as file:
        file.attrs["note"] = MOUNT_PATH
        file["table"] = np.array(rows, [("path", "S128"), ("label", "i8")])
        layout = h5py.VirtualLayout((2001, 1), "i1")
        layout[2000] = h5py.VirtualSource(".", "data", shape=(1,))
        for index in range(source_count):
            layout[index] = h5py.VirtualSource(f"{MOUNT_PATH}/{index}.h5", "data", shape=(1,))
        file.create_virtual_dataset("virtual", layout)
    expected = {FileReference("virtual source", f"{MOUNT_PATH}/{i}.h5".encode()) for i in range(source_count)}
    with open(path, "rb") as file:
        assert set(list_hdf5_references(file)) == expected


def test_truncated_file_has_no_references(tmp_path):
    for kind in KINDS:
        write_reference(path := tmp_path / kind, kind, "raw.h5")
        os.truncate(path, random.Random(kind).randrange(8, path.stat().st_size))
        with open(path, "rb") as file:
            assert list_hdf5_references(file) == []


@pytest.mark.parametrize(
    ("parent", "suffix"),
    [
        ("pinch-7", "/mount/data"),
        *(("pinch-mounts-7", suffix) for suffix in ["", "-0123abcd", "-namespace/17/data"]),
    ],
)
def test_each_default_mount_path_is_recognized_across_chunks(parent, suffix):
    path = f"/tmp/{parent}/a-v2-v10-0123456789ab{suffix}/sub-1/raw.h5".encode()
    assert OWN_PATH_PATTERN.search(path).group("name", "path") == (b"a-v2", b"sub-1/raw.h5")
    piece = Piece(create_directory(b""), 1, 0)
    for index in range(len(path)):
        assert may_name_own_path(piece, path[:index]) or may_name_own_path(piece, path[index:])
    assert not may_name_own_path(piece, path.replace(MARKER, b"other"))


def test_tar_header_is_no_user_block(tmp_path):
    write_reference(tmp_path / "a.h5", "external link", "raw.h5")
    with tarfile.open(tmp_path / "a.tar", "w", format=tarfile.GNU_FORMAT) as archive:
        archive.add(tmp_path / "a.h5", "a.h5")
    write_target(tmp_path / "raw.h5", 1)
    for name, expected in {"a.h5": True, "raw.h5": True, "a.tar": False}.items():
        with open(tmp_path / name, "rb") as file:
            assert has_signature(file, os.path.getsize(file.name)) == expected


def test_task_may_refer_to_a_file_of_the_study_that_it_has_read(cluster, name):
    program = 'write_reference(f"{sys.argv[1]}/a.nwb", "virtual source", "../sub/raw.h5")'
    options = [name, "--task", "new", "--study"]
    result = run_python(cluster, [*options, create_dataset_name()], program, "{results}", check=False)
    assert result.returncode == 74 and "would not be found" in result.stderr
    run_python(cluster, [*options, name], program, "{results}")
    cluster.run_pinch("study", "commit", name, "--expect", "1")
    assert json.loads(run_python(cluster, [name], READ_CASES, "", "{data}/new").stdout) == {"a": 1}
