"""A Pinch cluster that is already running, on other machines."""

import subprocess
import uuid
from pathlib import Path

from benchmarks.generate import VERSIONS, get_version_directory
from benchmarks.mix import build_environment


class RemoteCluster:
    link = None

    def __init__(self, executable: Path, config_path: Path, data_directory: Path) -> None:
        self.executable = executable
        self.environment = {"PINCH_CONFIG": str(config_path)}
        self.references: dict[str, str] = {}
        self._data_directory = data_directory

    def restart_without_traces(self) -> None:
        """Traces belong to a dataset, so each pass publishes the data under a new name."""
        name = f"benchmark-{uuid.uuid4().hex[:8]}"
        for version in VERSIONS:
            if (source := get_version_directory(self._data_directory, version)).exists():
                command = [self.executable, "publish", source, name]
                output = subprocess.check_output(
                    command, env=build_environment() | self.environment, text=True
                )
                self.references[str(version)] = output.splitlines()[-1]
