"""The list of `publish --files-from`."""

import pytest

from pinch.common.errors import UsageError
from pinch.tools.publisher.remote.file_list import read_file_list

PATHS = {b"a b", "sub-01/é #1".encode(), b"sub-01/.zarray"}


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
@pytest.mark.parametrize("newline", ["\n", "\r\n", "\r"])
@pytest.mark.parametrize(
    "lines",
    [
        ["a b", "", "sub-01/", "sub-01/é #1", "sub-01/.zarray", "a b"],
        [".", "./a b", "./sub-01", "./sub-01/é #1", "./sub-01/.zarray", ""],
    ],
    ids=["rclone", "find"],
)
def test_list_is_read_as_tools_and_editors_save_it(tmp_path, lines, newline, encoding):
    (path := tmp_path / "list").write_bytes(newline.join(lines).encode(encoding))
    assert read_file_list(str(path)) == PATHS | ({b"sub-01"} if "./sub-01" in lines else set())


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (b"a\n/b", "line 2 .* is invalid"),
        (b"a\n../b", "line 2 .* is invalid"),
        (b"a\0b\0", "line 1 .* is invalid"),
        (b"https://host/study/a", "line 1 .* is invalid"),
        (b"a\nsub-01/\n", "line 2 .* no line names a file in it"),
        (b"\n \n", "names no file"),
        (b"\xe9\n", "as UTF-8"),
        (None, "No such file"),
    ],
)
def test_invalid_list_is_refused(tmp_path, content, message):
    if content is not None:
        (tmp_path / "list").write_bytes(content)
    with pytest.raises(UsageError, match=message):
        read_file_list(str(tmp_path / "list"))
