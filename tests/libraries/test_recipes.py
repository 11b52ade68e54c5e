"""Runs the recipes of docs/libraries.md."""

import re
import shlex
import sys

import pytest

from tests.libraries.launching import REPOSITORY_DIRECTORY, run_command


def read_recipes(language, study):
    text = (REPOSITORY_DIRECTORY / "docs/libraries.md").read_text()
    text = re.sub(r"study(@\d+)?", study, text)
    return "".join(re.findall(rf"^```{language}\n(.*?)^```$", text, re.MULTILINE | re.DOTALL))


@pytest.mark.parametrize("language, zarr_version", [("python", 3), ("python zarr2", 2)])
def test_python_recipes_succeed(cluster, study, tmp_path, language, zarr_version):
    code = read_recipes(language, study)
    assert "pinch" in code
    run_command(cluster, [sys.executable, "-c", code], tmp_path, study, zarr_version=zarr_version)


def test_shell_recipe_succeeds(cluster, study, tmp_path):
    command = [sys.executable, "-m", *shlex.split(read_recipes("sh", study))]
    assert 'GROUP "acquisition"' in run_command(cluster, command, tmp_path).stdout
