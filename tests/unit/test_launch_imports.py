"""Modules that a run does not need stay out of its processes, where each costs start-up time and memory."""

import subprocess
import sys

import pytest

UNNEEDED_MODULES = {"aiohttp", "cryptography", "hashlib", "http", "numpy", "shutil", "tempfile"}
UNNEEDED_MODULES |= {"pinch.model.studies", "pinch.tools.studies", "pinch.worker.ipc.path_log"}
READ_PATH_MODULES = {"pinch.policy.scheduler.scheduler", "pinch.worker.fetch.fetcher"}


# Only Pinch's own modules are counted, since the others depend on the releases of Python and the libraries.
@pytest.mark.parametrize(
    ("module_names", "max_module_count", "excluded_modules"),
    [
        ("pinch.cli, pinch.worker.run.spare_agent", 30, {"asyncio", "click", "inspect", "msgspec", "ssl"}),
        ("pinch.worker.agent.process", 45, {"asyncio", "click", "ssl"}),
        ("pinch.worker.agent.lifetime", 85, {"click", *READ_PATH_MODULES}),
        (
            "pinch.cli._run, pinch.worker.run.launcher, pinch.worker.mount.run_server",
            145,
            {"asyncio", "click", "ssl"},
        ),
        ("pinch.worker.agent.lifetime, pinch.worker.agent.agent", 150, {"click"}),
    ],
    ids=["before the connection", "before the fork", "before the announcement", "launcher", "agent"],
)
def test_stage_imports_no_unneeded_module(module_names, max_module_count, excluded_modules):
    code = f"import sys; before = set(sys.modules); import {module_names}; print(*set(sys.modules) - before)"
    imported_modules = set(subprocess.check_output([sys.executable, "-c", code], text=True).split())
    assert not imported_modules & (UNNEEDED_MODULES | excluded_modules)
    assert 0 < sum(name.startswith("pinch.") for name in imported_modules) <= max_module_count
