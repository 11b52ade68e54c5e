"""Imports from a tar file that is a member of another."""

import tarfile

import pytest

from tests.integration.test_import_archives import FILES, create_tar
from tests.integration.test_import_sources import import_url


@pytest.mark.parametrize(
    ("outer_compression", "outer_name"), [("", "b.tar"), ("gz", "b.tar.gz"), ("gz", "b.tgz")]
)
@pytest.mark.parametrize(
    ("compression", "name"),
    [("", "a.tar"), ("gz", "a.tar.gz"), ("bz2", "a.tar.bz2"), ("xz", "a.tar.xz"), ("gz", "a.dat")],
)
def test_nested_tar_is_imported(cluster, tmp_path, outer_compression, outer_name, compression, name):
    (tmp_path / name).write_bytes(create_tar(tmp_path, compression))
    outer_path = tmp_path / outer_name
    with tarfile.open(outer_path, f"w:{outer_compression}") as archive:
        archive.add(tmp_path / name, name)
    assert import_url(cluster, f"tar://study::tar://{name}::{outer_path}") == FILES
