"""Modules that a run does not need stay out of its processes, where each costs start-up time and memory."""

import subprocess
import sys

import pytest

UNNEEDED_MODULES = {"aiohttp", "cryptography", "hashlib", "http", "numpy", "shutil", "tempfile"}
UNNEEDED_MODULES |= {"pinch.model.studies", "pinch.tools.studies", "pinch.worker.ipc.path_log"}


@pytest.mark.parametrize(
    ("module_names", "excluded_modules"),
    [
        ("pinch.cli.run, pinch.worker.run.launcher, pinch.worker.mount.run_server", {"asyncio", "ssl"}),
        ("pinch.worker.agent.lifetime, pinch.worker.agent.agent", {"click"}),
    ],
    ids=["launcher", "agent"],
)
def test_process_imports_no_unneeded_module(module_names, excluded_modules):
    code = f"import sys; before = set(sys.modules); import {module_names}; print(*set(sys.modules) - before)"
    imported_modules = set(subprocess.check_output([sys.executable, "-c", code], text=True).split())
    assert "msgspec" in imported_modules
    assert not imported_modules & (UNNEEDED_MODULES | excluded_modules)
