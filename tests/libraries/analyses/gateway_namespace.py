"""Compares each interface with the local copy. Usage: DIRECTORY URL SEED

Keys and HTTP URLs are UTF-8 in every locale. A pinch:// URL or a handle's path is encoded like a local path.
"""

import os
import random
import sys

import fsspec
import zarr

directory, url, seed = sys.argv[1:]
generator = random.Random(seed)
file_system, root = fsspec.url_to_fs(url)
protocol = url.partition(":")[0]
decode_name = os.fsdecode if protocol == "pinch" else bytes.decode


def spell_path(path):
    """Insert empty names and dots."""
    first_name, *names = path.split(b"/")
    return first_name + b"".join(generator.choice((b"/", b"/", b"//", b"/./")) + name for name in names)


def list_names(path):
    """A marker, which is the directory's own key, has no name."""
    items = file_system.ls(path, detail=False)
    own_items = {f"{path}/"} if protocol == "s3" else set()
    return sorted(item.rstrip("/").rpartition("/")[2] for item in items if item not in own_items)


def compare_file_system(path, local_path):
    remote_path = f"{root}/{decode_name(path)}"
    for method, function in (
        ("exists", os.path.exists),
        ("isfile", os.path.isfile),
        ("isdir", os.path.isdir),
    ):
        if method == "exists" or protocol != "http":  # fsspec cannot tell a page of links from a file.
            file_system.invalidate_cache()
            assert getattr(file_system, method)(remote_path) == function(local_path), (method, path)
    if os.path.isfile(local_path):
        with open(local_path, "rb") as file:
            assert file_system.cat_file(remote_path) == file.read(), path
    elif os.path.isdir(local_path) and (protocol != "http" or os.listdir(local_path)):
        assert list_names(remote_path) == sorted(map(decode_name, os.listdir(local_path))), path


def compare_handle(path, local_path):
    import pinch

    dataset = pinch.open()
    assert dataset.exists(path) == os.path.exists(local_path), path
    if os.path.isdir(local_path):
        assert sorted(dataset.listdir(path)) == sorted(map(os.fsdecode, os.listdir(local_path))), path


def compare_s3_clients(paths):
    import boto3
    import obstore.store
    import pyarrow.fs

    files = sorted(
        path.decode() for path in paths if os.path.isfile(os.path.join(os.fsencode(directory), path))
    )
    assert sorted(item.removeprefix(f"{root}/") for item in file_system.find(root)) == files
    assert [item["Key"] for item in boto3.client("s3").list_objects_v2(Bucket=root)["Contents"]] == files
    store = obstore.store.S3Store(root)
    assert sorted(item["path"] for item in store.list().collect()) == files
    arrow_system = pyarrow.fs.FileSystem.from_uri(f"{url}?region=us-east-1")[0]
    for path in paths:
        is_directory = (
            arrow_system.get_file_info(f"{root}/{path.decode()}").type == pyarrow.fs.FileType.Directory
        )
        keys = [item["path"] for item in store.list(path.decode()).collect()]
        assert keys == [key for key in files if key.startswith(f"{path.decode()}/")], path
        assert is_directory == (path.decode() not in files), path


base = os.fsencode(directory)
paths = [
    os.path.relpath(os.path.join(parent, name), base)
    for parent, directories, names in os.walk(base, followlinks=True)
    for name in directories + names
]
for path in paths:
    for spelling in (path, spell_path(path), spell_path(path + b"/absent")):
        compare_file_system(spelling, base + b"/" + spelling)
        if protocol == "pinch":
            compare_handle(spelling, base + b"/" + spelling)
for group_path in ("groups/units.zarr", "groups//units.zarr", "groups/./units.zarr"):
    group = zarr.open_group(f"{url}/{group_path}", mode="r")
    assert {name: int(array[0]) for name, array in group.arrays()} == {"unit": 7}, group_path
if protocol == "s3":
    compare_s3_clients(paths)
