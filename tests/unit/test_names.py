import pytest

from pinch.common.errors import UsageError
from pinch.model.names import normalize_path, parse_reference, parse_size
from pinch.policy.scheduler.limit import resolve_max_fetch
from pinch.worker.agent.identity import create_trace_query


@pytest.mark.parametrize(
    "text, expected",
    [
        ("128MiB", 128 << 20),
        ("128 mib", 128 << 20),
        ("128MB", 128_000_000),
        ("1.5g", 3 << 29),
        (" 77 ", 77),
        ("5B", 5),
    ],
)
def test_size_parses(text, expected):
    assert parse_size(text) == expected


@pytest.mark.parametrize("text", ["", "MiB", "-1", "1,5GB", "12 parsecs", "1e9", "nan"])
def test_malformed_size_is_refused(text):
    with pytest.raises(UsageError, match="invalid size"):
        parse_size(text)


@pytest.mark.parametrize("text, expected", [(None, 500), ("10%", 100), ("2.5 %", 25), ("1KiB", 1024)])
def test_max_fetch_resolves(text, expected):
    assert resolve_max_fetch(text, 1000, 300) == expected


@pytest.mark.parametrize("reference", ["", "@1", "a@", "a/b", "a@1@2", "a\n", "-a"])
def test_malformed_reference_is_refused(reference):
    with pytest.raises(UsageError, match="invalid dataset reference"):
        parse_reference(reference)


@pytest.mark.parametrize(
    "path, expected", [("", b""), (".", b""), ("//a//b/", b"a/b"), ("../a/./c/../b", b"a/b")]
)
def test_path_stays_inside_the_root(path, expected):
    assert normalize_path(path) == expected


def test_trace_keys_tell_reruns_from_edits_and_hide_arguments(tmp_path):
    script = tmp_path / "analysis.py"
    script.write_text("first")
    first = create_trace_query(["python", str(script), "secret"])
    assert create_trace_query(["/usr/bin/python3.12", "-u", str(script), "secret"]) == first
    assert "secret" not in repr(first)
    script.write_text("second")
    edited = create_trace_query(["python", str(script), "secret"])
    assert (edited.program_key, edited.argument_keys) == (first.program_key, first.argument_keys)
    assert edited.command_key != first.command_key
