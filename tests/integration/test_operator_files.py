"""What an operator installs by the runbooks: the package, and the files of Prometheus."""

import os
import re
import tomllib
from pathlib import Path

from tests.support.users import NOBODY_ID

REPOSITORY_DIRECTORY = Path(__file__).parents[2]


def test_unreleased_changes_have_a_version_that_no_release_has():
    """pip skips a wheel whose version is installed, with status 0."""
    version = tomllib.loads((REPOSITORY_DIRECTORY / "pyproject.toml").read_text())["project"]["version"]
    headings = re.findall(r"^## (.+)", (REPOSITORY_DIRECTORY / "CHANGELOG.md").read_text(), re.MULTILINE)
    assert headings[0] in ("Unreleased", version) and version not in headings[1:]


def test_new_monitoring_files_belong_to_the_owner_of_their_directory(cluster, tmp_path):
    os.chown(tmp_path, NOBODY_ID, NOBODY_ID)
    cluster.run_pinch("cluster", "monitoring", tmp_path)
    assert {(path.stat().st_uid, path.stat().st_gid) for path in tmp_path.iterdir()} == {
        (NOBODY_ID, NOBODY_ID)
    }
    assert (tmp_path / "token").stat().st_mode & 0o777 == 0o600
