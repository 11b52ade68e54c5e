"""The spellings of --exclude, and the other routes to an excluded file."""

import itertools
import os
import random
import unicodedata

import pytest

from pinch.common.errors import UsageError
from pinch.tools.publisher.exclusions import Exclusions
from pinch.tools.publisher.source_filter import SourceFilter
from tests.support.trees import write_tree

PRIVATE_PATH = "private/subjects.csv"


@pytest.fixture
def source(tmp_path, monkeypatch):
    directory = tmp_path / "lab [2024]"
    source = write_tree(directory / "source", {PRIVATE_PATH: b"names", "rate.txt": b"1"})
    (directory / "alias").symlink_to("source")
    monkeypatch.chdir(directory)
    monkeypatch.setenv("HOME", str(directory))
    return source


def scan_files(source, *patterns):
    """Return the paths of the files, and the unused patterns."""
    source_filter = SourceFilter(bytes(source), patterns, False)
    paths = [os.fsdecode(file.path) for file in source_filter.scan_source() if not file.is_directory]
    return paths, source_filter.exclusions.check_unused_patterns("source")


@pytest.mark.parametrize("prefix", ["", "./", "/", "source/", "./source//", "{}/", "~/source/", "alias/"])
@pytest.mark.parametrize(
    "path",
    [
        *("private", "private/", "private/.", "private//subjects.csv", "private/../private", "private/*"),
        *("private/**", "**/private", "**/subjects.csv", "priv*/", "private\\subjects.csv", "private\r"),
    ],
)
def test_spellings_of_a_path_match(source, prefix, path):
    assert scan_files(source, prefix.format(source) + path) == (["rate.txt"], [])


@pytest.mark.parametrize("pattern", ["*/private", "*/private/*", "*/private/", "*/*.csv"])
def test_leading_wildcard_may_be_the_source_directory_before_a_name(source, pattern):
    write_tree(source, {f"sub-01/{PRIVATE_PATH}": b"names", "public.csv": b""})
    assert scan_files(source, pattern) == (["public.csv", "rate.txt"], [])


def test_path_may_be_relative_to_a_working_directory_in_the_source(source, monkeypatch):
    monkeypatch.chdir(source / "private")
    for pattern in ("./subjects.csv", "../private"):
        assert scan_files(source, pattern) == (["rate.txt"], [])


@pytest.mark.parametrize("prefix", ["", "source/private/"])
@pytest.mark.parametrize(
    ("name", "pattern"),
    [
        ("scan[1].nii", "scan[1].nii"),
        ("a b (1)", r"a\ b\ \(1\)"),
        (unicodedata.normalize("NFD", "Zoë"), "Zoë"),
        ("Zoë", unicodedata.normalize("NFD", "Zoë")),
        (os.fsdecode(b"caf\xe9"), os.fsdecode(b"caf\xe9")),
        ("~$notes.docx", "~$notes.docx"),
    ],
)
def test_unusual_names_match(source, prefix, name, pattern):
    write_tree(source, {f"private/{name}": b""})
    assert scan_files(source, prefix + pattern) == ([PRIVATE_PATH, "rate.txt"], [])


@pytest.mark.parametrize(
    "pattern",
    [
        "privat/",
        "./Private",
        "source/privat",
        "/absent/private",
        "../other",
        "{}",
        "{}/privat",
        "~/",
        "",
        " ",
    ],
)
def test_path_that_matches_nothing_is_an_error(source, pattern):
    with pytest.raises(UsageError, match=r"--exclude .*(matches nothing|is empty)"):
        scan_files(source, "rate.txt", pattern.format(source))


def test_unused_name_or_glob_is_returned(source):
    patterns = [".DS_Store", "*.tmp", "logs/*", "source"]
    assert scan_files(source, *patterns) == ([PRIVATE_PATH, "rate.txt"], patterns)


def test_overlapping_patterns_are_all_used(source):
    assert scan_files(source, "private", "./private", f"source/{PRIVATE_PATH}") == (["rate.txt"], [])


@pytest.mark.parametrize("target", ["private", PRIVATE_PATH, "../alias/private", "../link", ".git/config"])
def test_symlink_to_an_excluded_path_is_refused(source, target):
    write_tree(source, {".git/config": b"secret"})
    (source.parent / "link").symlink_to(source / PRIVATE_PATH)
    (source / "table").symlink_to(target)
    with pytest.raises(UsageError, match=r"table: it is a symlink to .*, which is excluded"):
        scan_files(source, "./private")
    assert scan_files(source, "./private", "table") == (["rate.txt"], [])


@pytest.mark.parametrize("pattern", ["mounted/key", "source/mounted/key", "external/key", "~/external/k*"])
def test_path_below_an_external_symlink_matches_through_each_route(source, pattern):
    external = write_tree(source.parent / "external", {"key": b"secret", "data": b""})
    for name in ("mounted", "second"):
        (source / name).symlink_to(external)
    assert scan_files(source, pattern) == (["mounted/data", PRIVATE_PATH, "rate.txt", "second/data"], [])


def test_path_through_an_internal_symlink_excludes_the_real_file(source):
    (source / "latest").symlink_to("private")
    assert not [path for path in scan_files(source, "latest/subjects.csv")[0] if "subjects" in path]


def test_annexed_content_is_published_although_its_repository_is_excluded(source):
    write_tree(source, {".git/annex/objects/a/b/key": b"data"})
    (source / "scan").symlink_to(".git/annex/objects/a/b/key")
    assert scan_files(source, ".git", "private") == (["rate.txt", "scan"], [])


def is_model_match(tokens, text):
    if not tokens:
        return not text
    token, rest = tokens[0], tokens[1:]
    if token == "*":
        offsets = range(len(text) + 1)
    elif token == "**/":
        offsets = [0, *(index + 1 for index, character in enumerate(text) if character == "/")]
    else:
        offsets = [1] if text and text[0] in {"?": "ab", "[!a]": "b"}.get(token, token) else []
    return any(is_model_match(rest, text[offset:]) for offset in offsets)


def test_generated_patterns_match_as_the_documented_table_says(tmp_path):
    generator = random.Random(0)
    paths = [
        "/".join(names)
        for depth in range(1, 5)
        for names in itertools.product(["a", "b", "ab"], repeat=depth)
    ]
    names = [
        ["a"],
        ["b"],
        ["a", "b"],
        ["a", "*"],
        ["*", "b"],
        ["a", "*", "b"],
        ["a", "?", "b"],
        ["a", "[!a]", "b"],
    ]
    for _ in range(400):
        tokens = []
        for _ in range(generator.randrange(5)):
            tokens += generator.choice([["**/"], [*generator.choice(names), "/"]])
        is_name = not tokens
        tokens += generator.choice(names)
        pattern = "".join(tokens) + generator.choice(["", "/"])
        exclusions = Exclusions([pattern], bytes(tmp_path))
        expected = [
            path for path in paths if is_model_match(tokens, os.path.basename(path) if is_name else path)
        ]
        assert [path for path in paths if exclusions.is_excluded(path.encode())] == expected, pattern
