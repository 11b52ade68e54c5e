"""File systems that read through Pinch keep the run's version in copies, and equal those copies."""

import pytest

from tests.libraries.test_indirect_readers import name  # noqa: F401
from tests.support.runs import run_script

PREAMBLE = """
import fsspec, json, pathlib, pickle, sys, pinch
from fsspec.implementations.zip import ZipFileSystem

class Archive(ZipFileSystem):
    pass

class ArchiveWithConstructor(ZipFileSystem):
    def __init__(self, fo):
        super().__init__(fo)

path, name = pathlib.Path(sys.argv[1]), sys.argv[2]
archive_url, references = f"pinch://{name}/data.zip", {"number": [f"pinch://{name}/number"]}
metadata = dict(zarr_format=2, shape=[1], chunks=[1], dtype="|u1", order="C", fill_value=0)
array_references = {".zarray": json.dumps(metadata | dict(compressor=None, filters=None))}

def create_outer(protocol, target_protocol, target_options, **options):
    options |= dict(target_protocol=target_protocol, target_options=target_options)
    return fsspec.filesystem(protocol, **options)
"""


@pytest.fixture
def run_code(cluster, tmp_path, name):  # noqa: F811
    def run(code):
        result = run_script(cluster, PREAMBLE + code, tmp_path, tmp_path / "file", name)
        if result.returncode:
            raise RuntimeError(result.stderr)
        return result.stdout

    return run


@pytest.mark.parametrize(
    ("expression", "member"),
    [
        ("Archive(archive_url)", "number"),
        ('create_outer("simplecache", "zip", {"fo": archive_url})', "number"),
        ('create_outer("dir", "zip", {"fo": archive_url}, path="/")', "number"),
        ('create_outer("simplecache", "reference", {"fo": references})', "number"),
        ('create_outer("zip", "reference", {"fo": {"a": [archive_url]}}, fo="a")', "number"),
        ('create_outer("asyncwrapper", "pinch", {})', "{name}/number"),
        ('create_outer("zip", "pinch", {}, fo=f"simplecache::{archive_url}")', "number"),
        pytest.param(
            "ArchiveWithConstructor(archive_url)",
            "number",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="no argument can take pins"),
        ),
    ],
)
def test_serialized_nested_filesystem_keeps_the_version(run_code, expression, member):
    run_code(f"""
pinch.open(f"{{name}}@1")
filesystem = {expression}
path.write_bytes(pickle.dumps((pickle.dumps(filesystem), filesystem.to_json())))
""")
    for load in ("pickle.loads(items[0])", "fsspec.AbstractFileSystem.from_json(items[1])"):
        code = f'items = pickle.loads(path.read_bytes()); print(int({load}.cat_file(f"{member}")))'
        assert run_code(code) == "1\n"


@pytest.mark.parametrize("prefix", ["", "pinch://"])
@pytest.mark.parametrize("option", ['fs=fsspec.filesystem("pinch")', 'remote_protocol="pinch"'])
def test_zarr_array_over_references_gets_a_later_pin(run_code, prefix, option):
    run_code(f"""
import zarr
array_references["0"] = [f"{prefix}{{name}}/number", 0, 1]
mapper = fsspec.filesystem("reference", fo=array_references, {option}).get_mapper("")
array = zarr.open_array(mapper, mode="r", zarr_format=2)
pinch.open(f"{{name}}@1")
path.write_bytes(pickle.dumps(array))
""")
    assert run_code("print(chr(pickle.loads(path.read_bytes())[0]))") == "1\n"


@pytest.mark.parametrize("option", ['fs=fsspec.filesystem("pinch")', 'remote_protocol="pinch"'])
def test_zarr_array_over_unpickled_references_keeps_the_version(run_code, option):
    run_code(f"""
pinch.open(f"{{name}}@1")
array_references["0"] = [f"pinch://{{name}}/number", 0, 1]
path.write_bytes(pickle.dumps(fsspec.filesystem("reference", fo=array_references, {option})))
""")
    code = """
import zarr
print(chr(zarr.open_array(pickle.loads(path.read_bytes()).get_mapper(""), mode="r", zarr_format=2)[0]))
"""
    assert run_code(code) == "1\n"


def test_json_copy_that_precedes_the_first_open_gets_a_later_pin(run_code):
    run_code("""
filesystem = fsspec.AbstractFileSystem.from_json(fsspec.filesystem("pinch").to_json())
pinch.open(f"{name}@1")
path.write_bytes(pickle.dumps(filesystem))
""")
    assert run_code('print(int(pickle.loads(path.read_bytes()).cat_file(f"{name}/number")))') == "1\n"


def test_outer_filesystem_equals_its_copies_unless_they_have_another_version(run_code):
    code = """
pinch.open(f"{name}@NUMBER")
filesystems = [
    fsspec.filesystem("reference", fo=references),
    fsspec.filesystem("reference", fo=references | {"other": "text"}, fs={"pinch": {}}),
    fsspec.filesystem("dir", path=name, target_protocol="pinch"),
    fsspec.filesystem("filecache", target_protocol="pinch", cache_storage=f"{path}.cache"),
    fsspec.filesystem("zip", fo=archive_url),
    create_outer("dir", "zip", {"fo": archive_url}, path="/"),
    Archive(archive_url),
]
for filesystem in filesystems:
    json_copy = fsspec.AbstractFileSystem.from_json(filesystem.to_json())
    for duplicate in (pickle.loads(pickle.dumps(filesystem)), json_copy):
        assert duplicate == filesystem == duplicate and hash(duplicate) == hash(filesystem), filesystem
        assert filesystems.count(duplicate) == 1
if path.exists():
    assert not any(item in filesystems for item in pickle.loads(path.read_bytes()))
path.write_bytes(pickle.dumps(filesystems[:4]))
"""
    for number in "12":
        run_code(code.replace("NUMBER", number))


@pytest.mark.parametrize("protocol", ["filecache", "simplecache"])
def test_whole_file_cache_accepts_a_cache_type(run_code, protocol):
    code = f"""
filesystem = create_outer("{protocol}", "pinch", {{}}, compression="zip")
print(int(filesystem.open(f"{{name}}/data.zip", cache_type="none").read()))
"""
    assert run_code(code) == "2\n"


@pytest.mark.parametrize(
    ("expression", "member"),
    [
        ('fsspec.filesystem("reference", fo=references)', "number"),
        ('fsspec.filesystem("reference", fo=references, fs={"pinch": {}})', "number"),
        ('fsspec.filesystem("dir", path=name, target_protocol="pinch")', "number"),
        ('fsspec.url_to_fs(f"simplecache::pinch://{name}/number")[0]', "{name}/number"),
    ],
)
def test_second_pickle_opens_the_version(run_code, expression, member):
    run_code(f"""
pinch.open(f"{{name}}@1")
(filesystem := {expression}).cat_file(f"{member}")
path.write_bytes(pickle.dumps(filesystem))
""")
    code = 'pickle.dumps(pickle.loads(path.read_bytes())); print(int(pinch.open(name).open("number").read()))'
    assert run_code(code) == "1\n"
