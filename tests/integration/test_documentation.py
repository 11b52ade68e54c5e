"""Runs the examples of the docs, and compares the reference with the code. CONTRIBUTING.md has the rules."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from pinch.tools.cluster.launcher import stop_cluster
from pinch.worker.client.dataset import Dataset
from pinch.worker.reports.history import RecordedRun
from scripts import generate_commands
from tests.support.waiting import TIMEOUT_SECONDS

ROOT = Path(__file__).parents[2]
PAGES = sorted([*ROOT.glob("*.md"), *ROOT.glob("docs/*.md")])
MARKER = "<!-- The tests run this page's examples. -->"
TESTED_PAGES = [page for page in PAGES if MARKER in page.read_text().splitlines()]


def create_script(text):
    """Join the `sh` and `python` blocks. A block whose fence has a second word is left out."""
    blocks = re.findall(r"^```(.*?)\n(.*?)^```$", text, re.MULTILINE | re.DOTALL)
    templates = {"sh": "{}", "python": "python - <<'END_OF_EXAMPLE'\n{}END_OF_EXAMPLE\n"}
    return "".join(templates[language].format(code) for language, code in blocks if language in templates)


def test_the_manual_is_tested():
    assert {"README.md", "quickstart.md", "reference.md"} <= {page.name for page in TESTED_PAGES}


@pytest.mark.parametrize("page", TESTED_PAGES, ids=lambda page: page.name)
def test_examples_succeed(page, tmp_path, create_cluster):
    script = create_script(page.read_text())
    assert "pinch" in script
    directory = tmp_path / "work"
    directory.mkdir()
    (directory / "examples").symlink_to(ROOT / "examples")
    environment = {
        **os.environ,
        "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
        "PINCH_CACHE_DIR": str(tmp_path / "cache"),
        "XDG_STATE_HOME": str(tmp_path / "state"),
    }
    if "pinch cluster up" not in script:
        subprocess.run(
            [sys.executable, "examples/create_recordings.py", "recordings"], cwd=directory, check=True
        )
        cluster = create_cluster()
        cluster.publish_directory(directory / "recordings", "study")
        environment["PINCH_CONFIG"] = str(cluster.config_file)
    try:
        subprocess.run(
            ["bash", "-euxo", "pipefail", "-c", script],
            cwd=directory,
            env=environment,
            stdin=subprocess.DEVNULL,
            timeout=4 * TIMEOUT_SECONDS,
            check=True,
        )
    finally:
        for state_file in directory.glob("*/cluster.json"):
            stop_cluster(state_file.parent)
    shutil.rmtree(directory)


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
def test_links_have_targets(page):
    for path, anchor in re.findall(r"\]\((?!https?:)([^)#\s]*)#?([^)\s]*)\)", page.read_text()):
        target = page.parent / path if path else page
        assert target.exists(), path
        if anchor:
            headings = re.findall(r"^#+ (.*)", target.read_text().lower(), re.MULTILINE)
            assert anchor in [re.sub(r"[^\w -]", "", heading).replace(" ", "-") for heading in headings], path


def test_the_readme_links_every_page():
    readme = (ROOT / "README.md").read_text()
    assert [page.name for page in ROOT.glob("docs/*.md") if f"(docs/{page.name})" not in readme] == []


def test_the_command_reference_is_current():
    assert generate_commands.PAGE_PATH.read_text() == generate_commands.create_page(), (
        generate_commands.__doc__
    )


def test_the_reference_names_every_report_field():
    reference = (ROOT / "docs" / "reference.md").read_text()
    assert [name for name in RecordedRun.__struct_fields__ if f"`{name}`" not in reference] == []


def test_the_reference_names_only_members_of_dataset():
    table = (
        (ROOT / "docs" / "reference.md").read_text().partition("| `Dataset` member |")[2].partition("\n\n")[0]
    )
    names = [name for row in table.splitlines()[2:] for name in re.findall(r"`(\w+)\(", row.split("|")[1])]
    assert "open" in names
    assert [name for name in names if not hasattr(Dataset, name)] == []
