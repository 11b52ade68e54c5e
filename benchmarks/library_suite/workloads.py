"""A workload is a directory with generate.py and one analyze.py or analyze.sh."""

import fcntl
import hashlib
import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path

SUBJECT_SEEDS = {"sub-01": 1, "sub-02": 2}


def list_workload_names(suite_directory: Path) -> list[str]:
    return sorted(path.parent.name for path in suite_directory.glob("*/generate.py"))


@dataclass(frozen=True)
class SuiteWorkload:
    directory: Path
    python: Path

    def build_command(self, subject_directory: str | Path) -> list[str]:
        script_path = next(self.directory.glob("analyze.*"))
        interpreter = {".py": str(self.python), ".sh": "bash"}[script_path.suffix]
        return [interpreter, str(script_path), str(subject_directory)]

    def generate_subjects(self, data_directory: Path) -> Path:
        """Return the directory of both subjects, and generate it unless data_directory has it.

        Its name includes a hash of generate.py, so that an edited generator never gets stale data.
        """
        script_path = self.directory / "generate.py"
        script_hash = hashlib.sha256(script_path.read_bytes()).hexdigest()[:8]
        source_directory = data_directory / f"{self.directory.name}-{script_hash}"
        data_directory.mkdir(parents=True, exist_ok=True)
        marker_path = Path(f"{source_directory}.complete")
        with open(f"{source_directory}.lock", "w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            if marker_path.exists() and source_directory.exists():
                return source_directory
            marker_path.unlink(missing_ok=True)
            shutil.rmtree(source_directory, ignore_errors=True)
            processes = []
            for subject, seed in SUBJECT_SEEDS.items():
                (source_directory / subject).mkdir(parents=True)
                command = [self.python, script_path, source_directory / subject, str(seed)]
                # The generators inherit the lock, because they can outlive a killed invocation.
                processes.append(subprocess.Popen(command, pass_fds=[lock_file.fileno()]))
            exit_statuses = [process.wait() for process in processes]
            if any(exit_statuses):
                raise SystemExit(f"{script_path} exited with the statuses {exit_statuses}")
            marker_path.touch()
        return source_directory


def load_page_cache(directory: Path) -> None:
    for path in directory.rglob("*"):
        if path.is_file():
            with path.open("rb", buffering=0) as file:
                while file.read(1 << 20):
                    pass
