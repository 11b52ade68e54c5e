from pinch.common.system.files import write_private_file


def test_private_file_does_not_reuse_an_existing_temporary_path(tmp_path):
    (tmp_path / "public").write_bytes(b"public")
    (tmp_path / ".token.tmp").symlink_to("public")
    write_private_file(tmp_path / "token", b"secret")
    assert (tmp_path / "public").read_bytes() == b"public"
    assert (tmp_path / "token").read_bytes() == b"secret"
    assert (tmp_path / "token").lstat().st_mode & 0o777 == 0o600
