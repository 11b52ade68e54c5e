"""A saved HDF5 virtual dataset has its sources in the new version, or the save is refused."""

import re
import subprocess
import sys

import h5py
import pytest

from pinch.tools.publisher.hdf5_references import list_hdf5_references
from pinch.tools.publisher.references import OWN_PATH_PATTERN
from tests.support.cluster import create_dataset_name

# The arguments are the virtual dataset's file, its source, and a source file to create first, if any.
CREATE_DATASET = """
import sys, h5py
for path in sys.argv[3:]:
    with h5py.File(path, "w") as file:
        file["x"] = [1, 2, 3]
layout = h5py.VirtualLayout((3,), "i8")
layout[:] = h5py.VirtualSource(sys.argv[2], "x", (3,))
with h5py.File(sys.argv[1], "w") as file:
    file.create_virtual_dataset("x", layout)
    for index in range(8):
        file.attrs[f"origin{index}"] = sys.argv[1] + "x" * index
"""
SUM_DATASET = "import sys, h5py; print(h5py.File(sys.argv[1])['x'][:].sum())"


@pytest.fixture
def name(cluster, tmp_path):
    (tmp_path / "source/sub").mkdir(parents=True)
    with h5py.File(tmp_path / "source/sub/raw.h5", "w") as file:
        file["x"] = [1, 2, 3]
    return cluster.publish_directory(tmp_path / "source").dataset_name


@pytest.mark.parametrize(
    "arguments, suffix, options, saved_path",
    [
        ("{data}/all.h5 {data}/sub/raw.h5", "", ["all.h5"], None),
        ("{data}/sub/all.h5 {data}/sub/raw.h5", "-derived", ["sub/all.h5"], None),
        ("{results}/all.h5 {data}/sub/raw.h5", "", ["--into", "moved"], None),
        ("{results}/all.h5 {data}/sub/raw.h5", "", ["--into", "sub"], None),
        ("{data}/all.h5 {data}/new.h5 {data}/new.h5", "-derived", ["all.h5", "--exclude", "new.h5"], None),
        ("{data}/all.h5 sub/raw.h5", "", ["all.h5"], "all.h5"),
        ("{data}/sub/all.h5 {data}/sub/raw.h5", "", ["sub"], "sub/all.h5"),
        ("{data}/all.h5 {data}/new.h5 {data}/new.h5", "-derived", ["*.h5"], "all.h5"),
        ("{results}/all.h5 ../sub/raw.h5", "", ["--into", "moved"], "moved/all.h5"),
    ],
)
def test_saved_virtual_dataset_finds_its_source(
    cluster, name, tmp_path, arguments, suffix, options, saved_path
):
    """`saved_path` is None if the save must be refused."""
    directories = ["--output-directory", tmp_path / "output", "--results-directory", tmp_path / "results"]
    run = ["run", name, *directories, "--report", tmp_path / "report", "--", sys.executable, "-c"]
    cluster.run_pinch(*run, CREATE_DATASET, *arguments.split())
    result = cluster.run_pinch("save", tmp_path / "report", name + suffix, *options, check=False)
    if saved_path is None:
        assert result.returncode == 2 and "it has the HDF5 virtual source" in result.stderr
    else:
        assert result.returncode == 0, result.stderr
        command = [sys.executable, "-c", SUM_DATASET, f"{{data}}/{saved_path}"]
        assert cluster.run_pinch("run", name + suffix, "--", *command).stdout == "6\n"


def test_result_outside_the_mount_with_a_source_in_another_dataset_is_refused(cluster, name, tmp_path):
    label = cluster.publish_files({"value": b"1"}).label
    run = [
        "run",
        label,
        "--with",
        name,
        "--results-directory",
        tmp_path / "results",
        "--",
        sys.executable,
        "-c",
    ]
    cluster.run_pinch(*run, CREATE_DATASET, "{results}/all.h5", f"{{data:{name}}}/sub/raw.h5")
    result = cluster.run_pinch("save", tmp_path / "results", f"{name}-derived", "--into", "all", check=False)
    assert result.returncode == 2 and re.search(f"/{name}-v1-.*/sub/raw.h5'", result.stderr)


@pytest.mark.parametrize(
    ("path", "has_base", "is_refused"),
    [("all.h5", True, True), ("sub/all.h5", True, False), ("sub/all.h5", False, True)],
)
def test_published_output_directory_has_the_sources_of_its_virtual_datasets(
    cluster, name, tmp_path, path, has_base, is_refused
):
    run = ["run", name, "--output-directory", tmp_path / "output", "--", sys.executable, "-c"]
    cluster.run_pinch(*run, CREATE_DATASET, f"{{data}}/{path}", "{data}/sub/raw.h5")
    options = ["--base", name] if has_base else ["--allow-removal"]
    result = cluster.run_pinch("publish", tmp_path / "output", name, *options, check=False)
    if is_refused:
        assert result.returncode == 2 and "it has the HDF5 virtual source" in result.stderr
    else:
        assert result.returncode == 0, result.stderr
        command = [sys.executable, "-c", SUM_DATASET, f"{{data}}/{path}"]
        assert cluster.run_pinch("run", name, "--", *command).stdout == "6\n"


def test_absolute_source_gives_fill_values_after_a_local_move_as_after_a_publish(cluster, name, tmp_path):
    """A publish stores the file's bytes exactly, and so does `mv`."""

    def run_python(*arguments):
        return subprocess.check_output([sys.executable, "-c", *arguments], text=True)

    run_python(CREATE_DATASET, tmp_path / "source/all.h5", tmp_path / "source/sub/raw.h5")
    assert run_python(SUM_DATASET, tmp_path / "source/all.h5") == "6\n"
    label = cluster.publish_directory(tmp_path / "source", name).label
    (tmp_path / "source").rename(tmp_path / "moved")
    assert run_python(SUM_DATASET, tmp_path / "moved/all.h5") == "0\n"
    assert (
        cluster.run_pinch("run", label, "--", sys.executable, "-c", SUM_DATASET, "{data}/all.h5").stdout
        == "0\n"
    )
    assert cluster.read_files(label)["all.h5"] == (tmp_path / "moved/all.h5").read_bytes()


@pytest.mark.parametrize("libver", ["earliest", "latest"])
@pytest.mark.parametrize(
    ("parent", "suffix"),
    [
        ("pinch-7", "/mount/data"),
        *(("pinch-mounts-7", suffix) for suffix in ["", "-0123abcd", "-namespace/17/data"]),
    ],
)
def test_source_is_found_under_each_default_path(cluster, tmp_path, libver, parent, suffix):
    """The last three are the mount paths of earlier releases."""
    paths = [f"/tmp/{parent}/a-v2-v10-0123456789ab{suffix}/sub-{index}/raw.h5" for index in range(3)]
    layout = h5py.VirtualLayout((3, 3), "i8")
    for index, path in enumerate(paths):
        layout[index] = h5py.VirtualSource(path, "acquisition/signal", (3,))
    (source := tmp_path / "source").mkdir()
    with h5py.File(source / "all.h5", "w", libver=libver, userblock_size=512) as file:
        file.create_virtual_dataset("x", layout)
    with open(source / "all.h5", "rb") as file:
        targets = [reference.target for reference in list_hdf5_references(file)]
    sources = {OWN_PATH_PATTERN.search(target).group("name", "path") for target in targets}
    assert sources == {(b"a-v2", b"sub-%d/raw.h5" % index) for index in range(3)}
    result = cluster.run_pinch("publish", source, create_dataset_name(), check=False)
    assert result.returncode == 2
    assert any(f"all.h5: it has the HDF5 virtual source {path!r}" in result.stderr for path in paths)
