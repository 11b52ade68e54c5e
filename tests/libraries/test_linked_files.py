"""Given a file object, libraries take the data of other files from fill values or the working directory."""

import h5py
import mne
import numpy as np
import pytest
import tifffile

from tests.support.runs import Analysis, run_script

PREAMBLE = """
    import contextlib, io, sys, fsspec, h5py, numpy, pinch, tifffile

    class Wrapper(io.RawIOBase):
        def __init__(self, file):
            self.file = file
        def seek(self, *arguments):
            return self.file.seek(*arguments)
        def readinto(self, buffer):
            return self.file.readinto(buffer)

    def read_low_level(dataset_id):
        dataset_id.read(h5py.h5s.ALL, h5py.h5s.ALL, values := numpy.empty(10))
        return values

    def fail_open(handle):
        with contextlib.suppress(OSError, ValueError):
            h5py.File(handle, "r", swmr=True)
            sys.exit("the open has succeeded")
        return handle

    dataset = pinch.open(sys.argv[1])
    handle = dataset.open("links.h5")
"""
SWALLOWED_READ = """
    with contextlib.suppress(Exception), h5py.File({file}) as file:
        print({read})
"""


@pytest.fixture(scope="module")
def label(cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("source")
    with h5py.File(directory / "target.h5", "w") as file:
        file["values"] = np.ones(10)
    with h5py.File(directory / "links.h5", "w") as file:
        file["values"] = np.arange(10.0)
        file.create_group("group")["link"] = h5py.ExternalLink("target.h5", "values")
        file.create_dataset("external", (10,), "f8", external=[("/dev/zero", 0, 80)])
        for name, path in [("virtual", "target.h5"), ("internal", ".")]:
            layout = h5py.VirtualLayout((10,), "f8")
            layout[:] = h5py.VirtualSource(path, "values", (10,))
            file.create_virtual_dataset(name, layout)
    with h5py.File(directory / "latest.h5", "w", libver="latest", userblock_size=512) as file:
        file.create_dataset("external", (10,), "f8", external=[("/dev/zero", 0, 80)])
        group = file.create_group("group", track_order=True)
        for index in range(50):
            group[f"link{index}"] = h5py.ExternalLink("target.h5", "values")
    for page_bytes in (512, 4096):
        with h5py.File(
            directory / f"paged-{page_bytes}.h5", "w", fs_strategy="page", fs_page_size=page_bytes
        ) as file:
            for index in range(20):
                file[f"values{index}"] = np.ones(100)
            file.create_dataset("external", (10,), "f8", external=[("/dev/zero", 0, 80)])
    with h5py.File(directory / "user-block.h5", "w", userblock_size=1 << 18) as file:
        file.create_dataset("external", (10,), "f8", external=[("/dev/zero", 0, 80)])
    with h5py.File(directory / "lookalike.h5", "w") as file:  # Its raw data resembles an external file list.
        file["values"] = np.array([1, 0x10001, 0, 0, 8, 0], "<i4")
    frames = "".join(
        f'<TiffData FirstT="{index}" PlaneCount="1"><UUID FileName="{index}.tif">{index}</UUID></TiffData>'
        for index in range(2)
    )
    for index in range(2):
        description = (
            f'<?xml version="1.0"?><OME UUID="{index}"><Image><Pixels DimensionOrder="XYCZT" Type="uint8" '
            f'SizeX="4" SizeY="4" SizeC="1" SizeZ="1" SizeT="2">{frames}</Pixels></Image></OME>'
        )
        tifffile.imwrite(
            directory / f"{index}.tif", np.ones((4, 4), "u1"), description=description, metadata=None
        )
    assert tifffile.imread(directory / "0.tif").sum() == 32
    tifffile.imwrite(directory / "single.ome.tif", np.ones((2, 5, 5), "u1"))
    return cluster.publish_directory(directory).label


@pytest.mark.parametrize(
    "file, read",
    [
        ("handle", "file.get('group/link')"),
        ("fsspec.open(f'pinch://{dataset.version}/links.h5').open()", "numpy.array(file.get('virtual'))"),
        ("io.BufferedReader(handle)", "file['virtual'][:]"),
        ("Wrapper(handle)", "file['virtual'][:]"),
        ("handle", "read_low_level(h5py.h5o.open(file.id, b'group/link'))"),
        ("Wrapper(handle)", "read_low_level(h5py.h5d.open(file.id, b'virtual'))"),
        ("handle", "(str(handle), repr(handle), handle.name, file['virtual'][:])"),
        ("handle", "file['external'][:]"),
        ("Wrapper(handle)", "file['external'][:]"),
        ("io.BufferedReader(handle)", "file['external'][:]"),
        ("dataset.open('latest.h5')", "file['external'][:]"),
        ("dataset.open('paged-512.h5'), page_buf_size=1 << 20", "file['external'][:]"),
        ("dataset.open('paged-4096.h5'), page_buf_size=1 << 20", "file['external'][:]"),
        ("io.BufferedReader(dataset.open('user-block.h5'))", "file['external'][:]"),
        ("fail_open(handle)", "file['virtual'][:]"),
        ("handle", "(fail_open(handle), file['virtual'][:])"),
        ("dataset.open('latest.h5')", "file.get('group/link40')"),
        ("handle", "tifffile.imread(dataset.open('0.tif'))"),
    ],
)
def test_swallowed_read_of_another_file_fails_the_script(cluster, label, tmp_path, file, read):
    result = run_script(cluster, PREAMBLE + SWALLOWED_READ.format(file=file, read=read), tmp_path, label)
    assert (result.returncode, result.stdout) == (2, ""), result.stderr
    assert "through a file object" in result.stderr


def test_launcher_records_the_failure(cluster, label, tmp_path):
    code = (
        PREAMBLE
        + SWALLOWED_READ.format(file="handle", read="file['virtual'][:]")
        + "    import os; os._exit(0)"
    )
    outcome = Analysis(cluster, label, code, tmp_path, arguments=[label]).finish(69)
    assert "links.h5 through a file object" in outcome.report["failure"]


def test_data_within_one_file_is_read(cluster, label, tmp_path):
    code = """
    for _ in range(2):
        with h5py.File(handle) as file:
            print(file["values"][:].sum(), read_low_level(file["internal"].id).sum(), file.id.get_filesize())
    series = tifffile.imread(dataset.open("single.ome.tif"))
    print(series.sum(), tifffile.imread(dataset.open("0.tif"), key=0).sum())
    """
    result = run_script(cluster, PREAMBLE + code, tmp_path, label)
    assert result.returncode == 0, result.stderr
    assert [line.split()[:2] for line in result.stdout.splitlines()] == [["45.0", "45.0"]] * 2 + [
        ["50", "16"]
    ]


def test_buffered_raw_data_is_no_external_file_list(cluster, label, tmp_path):
    read = SWALLOWED_READ.format(
        file="io.BufferedReader(dataset.open('lookalike.h5'))", read="file['values'][1]"
    )
    result = run_script(cluster, PREAMBLE + read, tmp_path, label)
    assert (result.returncode, result.stdout) == (0, "65537\n"), result.stderr


def test_paths_derived_from_a_name_cannot_exist(cluster, label, tmp_path):
    code = """
    import os, pytest
    os.chdir(os.path.dirname(__file__))
    for path in (handle.name, repr(handle), h5py.File(handle).filename):
        pytest.raises(OSError, os.makedirs, os.path.dirname(path))
    """
    result = run_script(cluster, PREAMBLE + code, tmp_path, label)
    assert result.returncode == 0, result.stderr


def save_recording(path, value, split_size):
    info = mne.create_info(8, 1000.0, "eeg")
    mne.io.RawArray(np.full((8, 50_000), value), info).save(path, split_size=split_size)


@pytest.mark.parametrize(
    "path, split_size, expected_outcome",
    [
        ("rest_raw.fif", "2MB", (2, "")),
        ("rest_raw.fif.gz", "2MB", (2, "")),
        # MNE 1.12, the last for numpy 1.26, rejects any file object whose name is no local path.
        pytest.param("rest_raw.fif", "2GB", (0, "1.0\n"), marks=pytest.mark.pinned),
        pytest.param("rest_raw.fif.gz", "2GB", (0, "1.0\n"), marks=pytest.mark.pinned),
    ],
)
def test_mne_reads_no_part_from_outside_the_version(cluster, tmp_path, path, split_size, expected_outcome):
    for directory in ("source", "code"):
        (tmp_path / directory).mkdir()
    save_recording(tmp_path / "source" / path, 1.0, split_size)
    save_recording(tmp_path / path, 2.0, split_size)
    code = """
        import contextlib, gzip, os, sys, mne, pinch
        os.chdir(os.path.dirname(__file__))
        with contextlib.suppress(Exception):
            file = pinch.open(sys.argv[1]).open(sys.argv[2])
            file = gzip.open(file) if sys.argv[2].endswith(".gz") else file
            print(mne.io.read_raw_fif(file, preload=True, verbose="error").get_data().max())
    """
    label = cluster.publish_directory(tmp_path / "source").label
    result = run_script(cluster, code, tmp_path / "code", label, path)
    assert (result.returncode, result.stdout) == expected_outcome, result.stderr


def test_library_that_takes_a_file_object_for_a_path_does_so_without_pinch_too(tmp_path, monkeypatch):
    """A file object has no directory, so h5py reads the raw data of the working directory."""
    for value, name in enumerate(["dataset", "elsewhere"], 1):
        (tmp_path / name).mkdir()
        monkeypatch.chdir(tmp_path / name)
        with h5py.File("signal.h5", "w") as file:
            file.create_dataset("values", data=[value], dtype="u1", external=[("raw.bin", 0, 1)])
    with open(tmp_path / "dataset/signal.h5", "rb") as local_file, h5py.File(local_file) as file:
        assert file["values"][0] == 2


def test_file_that_refers_to_another_is_read_by_its_path(cluster, label, tmp_path):
    code = """
        import os, h5py
        with h5py.File(os.environ["PINCH_DATA"] + "/links.h5") as file:
            print(file["virtual"][:].sum(), file["group/link"][:].sum())
    """
    assert Analysis(cluster, label, code, tmp_path).finish().stdout == "10.0 10.0\n"
