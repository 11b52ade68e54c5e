"""The scripts in scripts/. Each exits with 1 while its bug shows, and with 2 if its setup fails."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).with_name("scripts")
OPEN_BUGS = {}


def create_parameter(name):
    reason = OPEN_BUGS.get(name)
    marks = [pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)] if reason else []
    return pytest.param(name, marks=marks)


@pytest.mark.parametrize("name", [create_parameter(path.stem) for path in sorted(DIRECTORY.glob("*.sh"))])
def test_script_shows_no_bug(name):
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}", "CONTROL": "0"}
    result = subprocess.run(["bash", DIRECTORY / f"{name}.sh"], env=environment, stdin=subprocess.DEVNULL)
    if result.returncode != 1:
        result.check_returncode()
    assert result.returncode == 0
