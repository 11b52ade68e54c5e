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
def name(cluster, tmp_path_factory):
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
    return cluster.publish_directory(directory).dataset_name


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
def test_swallowed_read_of_another_file_fails_the_script(cluster, name, tmp_path, file, read):
    result = run_script(cluster, PREAMBLE + SWALLOWED_READ.format(file=file, read=read), tmp_path, name)
    assert (result.returncode, result.stdout) == (2, ""), result.stderr
    assert "through a file object" in result.stderr


def test_launcher_records_the_failure(cluster, name, tmp_path):
    code = (
        PREAMBLE
        + SWALLOWED_READ.format(file="handle", read="file['virtual'][:]")
        + "    import os; os._exit(0)"
    )
    outcome = Analysis(cluster, name, code, tmp_path, arguments=[name]).finish(69)
    assert "links.h5 through a file object" in outcome.report["failure"]


def test_data_within_one_file_is_read(cluster, name, tmp_path):
    code = """
    for _ in range(2):
        with h5py.File(handle) as file:
            print(file["values"][:].sum(), read_low_level(file["internal"].id).sum(), file.id.get_filesize())
    series = tifffile.imread(dataset.open("single.ome.tif"))
    print(series.sum(), tifffile.imread(dataset.open("0.tif"), key=0).sum())
    """
    result = run_script(cluster, PREAMBLE + code, tmp_path, name)
    assert result.returncode == 0, result.stderr
    assert [line.split()[:2] for line in result.stdout.splitlines()] == [["45.0", "45.0"]] * 2 + [
        ["50", "16"]
    ]


def test_buffered_raw_data_is_no_external_file_list(cluster, name, tmp_path):
    read = SWALLOWED_READ.format(
        file="io.BufferedReader(dataset.open('lookalike.h5'))", read="file['values'][1]"
    )
    result = run_script(cluster, PREAMBLE + read, tmp_path, name)
    assert (result.returncode, result.stdout) == (0, "65537\n"), result.stderr


def test_paths_derived_from_a_name_cannot_exist(cluster, name, tmp_path):
    code = """
    import os, pytest
    os.chdir(os.path.dirname(__file__))
    for path in (handle.name, repr(handle), h5py.File(handle).filename):
        pytest.raises(OSError, os.makedirs, os.path.dirname(path))
    """
    result = run_script(cluster, PREAMBLE + code, tmp_path, name)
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
    name = cluster.publish_directory(tmp_path / "source").dataset_name
    result = run_script(cluster, code, tmp_path / "code", name, path)
    assert (result.returncode, result.stdout) == expected_outcome, result.stderr


@pytest.mark.parametrize(
    "statement",
    [
        'path = path if os.path.exists(path) else "gain.txt"',
        'path = path if pathlib.Path(path).is_file() else "gain.txt"',
        'path = (glob.glob(os.path.dirname(path) + "/*.txt") or ["gain.txt"])[0]',
        'path = (glob.glob("g*", root_dir=os.path.dirname(path)) or ["gain.txt"])[0]',
        'path = (glob.glob(os.path.dirname(path) + "/**/*.txt", recursive=True) or ["gain.txt"])[0]',
        'path = (glob.glob(path) or ["gain.txt"])[0]',
        'path = next(pathlib.Path(path).parent.glob("*.txt"), "gain.txt")',
        'path = path if call_or_none(os.listdir, os.path.dirname(path)) else "gain.txt"',
        'path = path if call_or_none(open, path) else "gain.txt"',
        'path = path if call_or_none(io.open, path) else "gain.txt"',
        'path = path if call_or_none(original_open, path) else "gain.txt"',
        'path = next(pathlib.Path(path).parent.rglob("*.txt"), "gain.txt")',
        'path = path if call_or_none(os.open, path, os.O_RDONLY) else "gain.txt"',
        'path = path if call_or_none(pathlib.Path(path).read_text) else "gain.txt"',
        pytest.param(
            'path = path if ctypes.CDLL(None).access(path.encode(), os.R_OK) == 0 else "gain.txt"',
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="native code is not observed"),
        ),
        pytest.param(
            'del file; path = path if os.path.exists(path) else "gain.txt"',
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="no handle is in use"),
        ),
        'path = path if call_or_none(original_stat, path) else "gain.txt"',
        pytest.param(
            'path = path if call_or_none(stored_functions["stat"], path) else "gain.txt"',
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="that stat is not wrapped"),
        ),
    ],
)
def test_unknown_library_takes_no_file_from_the_working_directory(cluster, tmp_path, statement):
    label = cluster.publish_files({"signal.bin": b"", "gain.txt": b"published"}).label
    (tmp_path / "gain.txt").write_text("unrelated")
    code = f"""
        from os import stat as original_stat
        import contextlib, ctypes, glob, io, os, pathlib, sys, pinch

        original_open = open
        stored_functions = dict(stat=os.stat)

        def call_or_none(function, *arguments):
            with contextlib.suppress(OSError):
                return function(*arguments)

        os.chdir(os.path.dirname(__file__))
        file = pinch.open(sys.argv[1]).open("signal.bin")
        path = os.path.join(os.path.dirname(file.name), "gain.txt")
        {statement}
        print(open(path).read())
    """
    result = run_script(cluster, code, tmp_path, label)
    if result.returncode not in (0, 2):
        pytest.fail(f"the script neither succeeded nor was refused: {result}")
    assert (result.returncode, result.stdout) == (2, "")
    assert "cannot find gain.txt" in result.stderr or "cannot list ." in result.stderr


def test_reading_a_name_loads_no_lazy_module_and_keeps_stat_picklable(cluster, tmp_path):
    label = cluster.publish_files({"signal.bin": b""}).label
    code = """
        from os import stat
        import importlib.util, pickle, sys, pinch

        spec = importlib.util.find_spec("this")  # It prints when it is loaded.
        spec.loader = importlib.util.LazyLoader(spec.loader)
        sys.modules["this"] = module = importlib.util.module_from_spec(spec)
        file = pinch.open(sys.argv[1]).open("signal.bin")
        spec.loader.exec_module(module)
        file.name
        print(pickle.loads(pickle.dumps(stat))("/").st_ino == stat("/").st_ino)
    """
    result = run_script(cluster, code, tmp_path, label)
    assert (result.returncode, result.stdout) == (0, "True\n"), result.stderr


def test_lookup_beside_the_filename_of_h5py_is_refused(cluster, tmp_path):
    with h5py.File(tmp_path / "signal.h5", "w"):
        pass
    label = cluster.publish_files(
        {"signal.h5": (tmp_path / "signal.h5").read_bytes(), "gain.txt": b"1"}
    ).label
    code = """
        import os, sys, h5py, pinch
        with h5py.File(pinch.open(sys.argv[1]).open("signal.h5")) as file:
            print(os.path.exists(os.path.join(os.path.dirname(file.filename), "gain.txt")))
    """
    result = run_script(cluster, code, tmp_path, label)
    assert result.returncode == 2 and "cannot find gain.txt" in result.stderr, result


def test_lookups_that_a_local_copy_would_not_answer_otherwise_fail_no_run(cluster, tmp_path):
    label = cluster.publish_files({"directory/signal.bin": b"", "directory/gain.txt": b"1"}).label
    code = """
        import glob, os, pathlib, pickle, shutil, sys, pinch
        original_open = open
        files = [pinch.open(sys.argv[1]).open(f"directory/{name}") for name in ("signal.bin", "gain.txt")]
        names = [files[0].name, repr(files.pop())]
        assert not any(map(os.path.exists, [*names, names[0] + ".json", os.path.dirname(names[0])]))
        assert os.stat in os.supports_dir_fd and type("Holder", (), {"stat": os.stat})().stat(path="/")
        assert pickle.loads(pickle.dumps(os.stat))("/") == os.stat("/", follow_symlinks=False)
        shutil.copy2(__file__, __file__ + ".copy")
        assert not glob.glob(os.path.dirname(names[0]) + "/*")  # Both files have had a handle.
        for function in (open, original_open, pathlib.Path(__file__).open):
            arguments = [__file__] * (function in (open, original_open))
            pickle.loads(pickle.dumps(function))(*arguments).close()
        os.makedirs(__file__ + ".tree/directory")
        assert len(list(os.fwalk(__file__ + ".tree"))) == 2
        shutil.rmtree(__file__ + ".tree")
    """
    result = run_script(cluster, code, tmp_path, label)
    assert result.returncode == 0, result.stderr


def test_reading_a_name_leaves_open_and_pathlib_as_they_are(cluster, tmp_path):
    label = cluster.publish_files({"signal.bin": b""}).label
    code = """
        import os, pathlib, pickle, sys, pinch

        def list_functions():
            return [open, os.open, os.listdir, os.scandir, pathlib.Path.open, pathlib.Path.glob]

        class Logger:
            def __del__(self, open=open, path=__file__ + ".log"):
                open(path, "w").close()

        functions, os.logger = list_functions(), Logger()  # It is finalized late in the interpreter's exit.
        assert pinch.open(sys.argv[1]).open("signal.bin").name
        assert all(first is second for first, second in zip(functions, list_functions()))
        assert pickle.loads(pickle.dumps(functions)) == functions
    """
    result = run_script(cluster, code, tmp_path, label)
    assert result.returncode == 0 and "Exception ignored" not in result.stderr, result.stderr
    assert (tmp_path / "analysis.py.log").exists()


def test_search_for_a_file_that_the_version_lacks_fails_no_run(cluster, tmp_path):
    label = cluster.publish_files({"a.bin": b"", "b.bin": b""}).label
    code = """
        import glob, pathlib, sys, pinch
        file = pinch.open(sys.argv[1]).open("a.bin")
        directory = pathlib.Path(file.name).parent
        assert not list(directory.glob("*.json")) and not glob.glob(f"{directory}/*.json")
        assert not glob.glob("*.json", root_dir=directory)
    """
    result = run_script(cluster, code, tmp_path, label)
    assert result.returncode == 0, result.stderr
