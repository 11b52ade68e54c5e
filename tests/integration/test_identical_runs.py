"""An earlier large run gets only an identical run refused."""

import contextlib
import os
import sqlite3
import subprocess
import sys
from unittest.mock import patch

import pytest

from pinch.worker.agent.earlier_runs import expand_pattern
from tests.support.trees import create_random_bytes, write_tree
from tests.support.waiting import TIMEOUT_SECONDS

FILES = {f"sub-{index}": create_random_bytes(1 << 20, index) for index in range(4)}
LONG_TIMEOUT_COMMAND = f"""
import runpy
from pinch.worker.agent import metadata_client
metadata_client.FINAL_TIMEOUT_SECONDS = {TIMEOUT_SECONDS}
runpy.run_module("pinch", run_name="__main__")
"""


def store_trace(run_analysis):
    """A run drops its trace if the upload is slow. The run under test is the unchanged program."""
    with patch("tests.support.cluster.PINCH_COMMAND", [sys.executable, "-c", LONG_TIMEOUT_COMMAND]):
        if (result := run_analysis("100%")).stdout != f"{4 << 20}\n":
            pytest.fail(f"the first run failed: {result.stderr}")


@pytest.mark.parametrize(
    "change", [None, "token", "variable", "directory", "standard input", "nested file", "named file"]
)
def test_run_with_another_input_is_admitted(cluster, tmp_path, change):
    version = cluster.publish_files(FILES)
    files = {"work/settings/subject": b"*", "named": b"*", "other/settings/subject": b"1"}
    directory = write_tree(tmp_path, files) / "work"
    # The narrowest selection wins.
    script = """
        read subject; subject=$(printf '%s\\n' "$subject" "$SUBJECT" "$(cat settings/subject)" "$(cat "$0")" |
            grep 1 || echo '*')
        grep -q student "$PINCH_CONFIG" && subject=1
        cat "$PINCH_DATA"/sub-$subject | wc -c
    """

    def run_analysis(max_fetch, **options):
        command = ["run", version.label, "--max-fetch", max_fetch, "sh", "-c", script, tmp_path / "named"]
        defaults = {"cwd": directory} | ({} if "stdin" in options else {"stdin": subprocess.DEVNULL})
        return cluster.run_pinch(*command, check=False, **defaults | options)

    store_trace(run_analysis)
    (directory / "first.log").write_text("text")
    options = {}
    if change == "token":
        config_file = tmp_path / "student.toml"
        grant = ["--role", "read", "--dataset", version.dataset_name, "--user", "student"]
        cluster.run_pinch("token", "create", *grant, "--output", config_file)
        config_file.write_text(config_file.read_text() + "\n# student\n")
        options["environment"] = cluster.environment | {"PINCH_CONFIG": str(config_file)}
    elif change == "variable":
        options["environment"] = cluster.environment | {"SUBJECT": "1"}
    elif change == "directory":
        options["cwd"] = tmp_path / "other"
    elif change in ("nested file", "named file"):
        (directory / "settings/subject" if change == "nested file" else tmp_path / "named").write_text("1")
    with open(tmp_path / "other/settings/subject") as file:
        result = run_analysis("50%", **options, **({"stdin": file} if change == "standard input" else {}))
    assert (result.returncode, result.stdout) == ((0, f"{1 << 20}\n") if change else (75, "")), result.stderr


COMPUTED_PATH_COMMAND = 'cat "$(dirname "$PWD")"/sub""ject'
QUERY_SCRIPT = """
import pathlib, sqlite3
print(*sqlite3.connect(pathlib.Path.cwd().parent / "database").execute("select * from subjects").fetchone())
"""


def select_subject(directory, subject):
    (directory / "subject").write_text(subject)
    with contextlib.closing(sqlite3.connect(directory / "database")) as database:
        database.executescript(f"drop table if exists subjects; create table subjects as select '{subject}'")


@pytest.mark.parametrize(
    ("selector", "has_new_package"),
    [
        (COMPUTED_PATH_COMMAND, True),
        ("cat ../subject", False),
        ("sh select.sh", False),
        (f"{sys.executable} query.py", False),
        pytest.param(
            COMPUTED_PATH_COMMAND,
            False,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="Pinch cannot see that input"),
        ),
    ],
    ids=["package", "path in the command", "path in a script", "database", "computed path"],
)
def test_run_with_an_input_that_no_argument_names_is_admitted(cluster, tmp_path, selector, has_new_package):
    version = cluster.publish_files(FILES)
    packages = "environment/lib/python3.11/site-packages"
    scripts = {"select.sh": f"cat {tmp_path}/subject", "query.py": QUERY_SCRIPT}
    files = {"work": None, "environment/bin": None, f"{packages}/subject-1.dist-info": None}
    files |= {f"work/{name}": text.encode() for name, text in scripts.items() if name in selector}
    select_subject(write_tree(tmp_path, files), "*")
    environment = cluster.environment | {"PATH": f"{tmp_path}/environment/bin:{os.environ['PATH']}"}
    script = f'subject=$({selector}); cat "$PINCH_DATA"/sub-$subject | wc -c'

    def run_analysis(max_fetch):
        command = ["run", version.label, "--max-fetch", max_fetch, "sh", "-c", script]
        options = {"cwd": tmp_path / "work", "stdin": subprocess.DEVNULL, "environment": environment}
        return cluster.run_pinch(*command, check=False, **options)

    store_trace(run_analysis)
    select_subject(tmp_path, "1")
    if has_new_package:
        (tmp_path / packages / "subject-1.dist-info").rename(tmp_path / packages / "subject-2.dist-info")
    if (result := run_analysis("50%")).returncode not in (0, 75):
        pytest.fail(f"the second run was neither admitted nor refused: {result.stderr}")
    assert result.stdout == f"{1 << 20}\n"


@pytest.mark.parametrize("change", [None, "rewritten", "symlink", "deleted", "emptied", "glob"])
def test_any_change_to_a_mentioned_file_admits_the_run(cluster, tmp_path, change):
    version = cluster.publish_files(FILES)
    write_tree(tmp_path, {"work": None, "müller lab/all": b"*", "müller lab/one": b"1", "list/subject": b"*"})
    path = tmp_path / "müller lab/subject"
    path.symlink_to("all")
    selector = f"cat {tmp_path}/list/s*" if change == "glob" else f"grep -s . '{path}' || echo 1"
    (tmp_path / "work/analysis.sh").write_text(f'cat "$PINCH_DATA"/sub-$({selector}) | wc -c')

    def run_analysis(max_fetch):
        command = ["run", version.label, "--max-fetch", max_fetch, "sh", "analysis.sh"]
        return cluster.run_pinch(*command, check=False, cwd=tmp_path / "work", stdin=subprocess.DEVNULL)

    store_trace(run_analysis)
    if change in ("symlink", "deleted"):
        path.unlink()
    if change == "symlink":
        path.symlink_to("one")
    elif change in ("rewritten", "emptied"):
        path.write_text("1" * (change == "rewritten"))
    elif change == "glob":
        (tmp_path / "list/subject").write_text("1")
    result = run_analysis("50%")
    assert (result.returncode, result.stdout) == ((0, f"{1 << 20}\n") if change else (75, "")), result.stderr


def test_scan_does_not_block_the_agent_on_its_own_mount(cluster, tmp_path):
    mounted = cluster.publish_files({"events.json": b" " * (1 << 20)})
    version = cluster.publish_files(FILES)
    script = f"""
import pinch
open({str(tmp_path / "data/events.json")!r}).close()
dataset = pinch.open({version.label!r})
print(sum(len(dataset.open(name).read()) for name in {list(FILES)}))
"""
    write_tree(tmp_path, {"work/analysis.py": script.encode(), "data": None})

    def run_analysis(max_fetch):
        options = ["--mount-path", tmp_path / "data", "--max-fetch", max_fetch]
        command = ["run", mounted.label, *options, sys.executable, "analysis.py"]
        return cluster.run_pinch(*command, check=False, cwd=tmp_path / "work", stdin=subprocess.DEVNULL)

    store_trace(run_analysis)
    result = run_analysis("50%")
    assert result.returncode != 0 and "an identical earlier run" in result.stderr, result.stderr


def test_pattern_is_expanded_only_in_one_named_directory(tmp_path):
    """The text after a variable, as in `"$PINCH_DATA"/*/*.bin`, looks like an absolute pattern."""
    root = bytes(write_tree(tmp_path, {"list/subject": b"1"}))
    assert expand_pattern(root + b"/list/s*") == [root + b"/list/subject"]
    for pattern in (b"/*", b"/*/*", root + b"/*/subject"):
        assert expand_pattern(pattern) == [pattern]
