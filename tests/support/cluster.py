"""A cluster of real processes that a test can kill, pause and restart."""

import contextlib
import os
import signal
import subprocess
import sys
import uuid
from pathlib import Path

from pinch.common.config import load_client_config
from pinch.common.errors import UnavailableError
from pinch.server.node.settings import Tuning
from pinch.tools.cluster.administration import call_cluster, fetch_status, fetch_versions
from pinch.tools.cluster.launcher import start_cluster, stop_cluster
from pinch.tools.cluster.processes import (
    find_process,
    load_local_cluster,
    save_local_cluster,
    start_process,
    stop_processes,
)
from pinch.tools.cluster.provisioning import load_credentials
from pinch.tools.publisher.publish import publish_directory
from tests.support.trees import write_tree
from tests.support.waiting import TIMEOUT_SECONDS, wait_until
from tests.support.wire import Run

PINCH_COMMAND = [sys.executable, "-m", "pinch"]
NEVER_SECONDS = 1e9


def create_dataset_name():
    return f"dataset-{uuid.uuid4().hex[:12]}"


def call_at_step(step, function):
    """Return a progress callback that calls `function` once."""
    pending = [function]
    return lambda current_step, *_: current_step == step and pending and pending.pop()()


def run_pinch(*arguments, environment=None, check=True, **options):
    """Run the `pinch` command and return the CompletedProcess, with text output by default."""
    options = {"capture_output": True, "text": True, "timeout": 2 * TIMEOUT_SECONDS, **options}
    result = subprocess.run([*PINCH_COMMAND, *map(str, arguments)], env=environment, **options)
    assert not check or result.returncode == 0, result.stderr
    return result


class Cluster:
    """Use as a context manager. Methods take nodes by name; each node has the fields of cluster.json.

    Keyword arguments are fields of Tuning. By default no node is ever declared dead, so that chunks stay
    where they were published: pass failure_timeout_seconds to test repair.
    """

    def __init__(self, directory, storage_node_count=3, embedded_metadata=True, host=None, **tuning):
        self.directory = Path(directory).resolve()
        self.config_file = self.directory / "client.toml"
        self._options = (storage_node_count, host, embedded_metadata)
        self._tuning = Tuning(**{"failure_timeout_seconds": NEVER_SECONDS, **tuning})
        self._reservations = contextlib.ExitStack()

    def __enter__(self):
        start_cluster(self.directory, *self._options, self._tuning, self._reservations)
        self.config = load_client_config(self.config_file)
        self.credentials = load_credentials(self.directory)
        return self

    def __exit__(self, *exception):
        with self._reservations:
            stop_processes(self.nodes, signal.SIGKILL)
            stop_cluster(self.directory)
        for log_file in sorted((self.directory / "logs").iterdir()):
            log = log_file.read_text(errors="replace")
            print(f"--- {log_file.name}\n{log[-4000:]}")
            assert "Traceback" not in log, f"{log_file.name} has an unhandled exception:\n{log}"

    @property
    def environment(self):
        return {**os.environ, "PINCH_CONFIG": str(self.config_file)}

    @property
    def nodes(self):
        return load_local_cluster(self.directory).nodes

    @property
    def storage_names(self):
        return [node.name for node in self.nodes if node.role == "storage"]

    @property
    def metadata_names(self):
        return [node.name for node in self.nodes if node.role == "metadata"]

    def get_node(self, name):
        return next(node for node in self.nodes if node.name == name)

    def get_data_directory(self, name):
        return Path(self.get_node(name).data_directory)

    def run_pinch(self, *arguments, **options):
        return run_pinch(*arguments, **{"environment": self.environment, **options})

    def publish_directory(self, source_directory, name=None, **options):
        """Return the Version. The name defaults to a new one. The tree need not resemble the previous one."""
        options = {"allows_removal": True, **options}
        return publish_directory(
            self.config, source_directory, name or create_dataset_name(), **options
        ).version

    def publish_files(self, files, name=None, **options):
        """Publish a dictionary from path to content, and return the Version."""
        source_directory = write_tree(self.directory / "sources" / uuid.uuid4().hex, files)
        return self.publish_directory(source_directory, name, **options)

    def list_versions(self, name):
        return call_cluster(lambda metadata: fetch_versions(metadata, name), self.config)

    def read_files(self, label):
        """Read and verify the version through the wire protocol."""
        with Run(self.config, label) as run:
            return run.read_files()

    def find_chunk_files(self, dataset_id, digest=None):
        """Return the files that hold the chunk, or any chunk of the dataset, by node name."""
        pattern = f"chunks/{dataset_id}/*/{digest.hex() if digest else '*'}"
        files = {node.name: sorted(Path(node.data_directory).glob(pattern)) for node in self.nodes}
        return {name: paths for name, paths in files.items() if paths}

    def kill_nodes(self, *names):
        """Send SIGKILL and wait for the processes to exit."""
        stop_processes(map(self.get_node, names), signal.SIGKILL)

    def pause_node(self, name):
        """Send SIGSTOP to the node and, for a metadata replica, to its etcd member."""
        process = find_process(self.get_node(name))
        process.suspend()
        for child in process.children():
            child.suspend()

    def resume_node(self, name):
        process = find_process(self.get_node(name))
        for child in process.children():
            child.resume()
        process.resume()

    def start_node(self, name, command_prefix=()):
        """Start one stopped node, without waiting for it."""
        state = load_local_cluster(self.directory)
        start_process(
            self.directory, next(node for node in state.nodes if node.name == name), False, command_prefix
        )
        save_local_cluster(self.directory, state)

    def start_nodes(self, storage_node_count=None):
        """Start every stopped node, as `pinch cluster up` does, and wait until all answer."""
        start_cluster(self.directory, storage_node_count, port_reservations=self._reservations)

    def get_status(self):
        return call_cluster(lambda metadata: fetch_status(metadata, TIMEOUT_SECONDS), self.config)

    def wait_for_status(self, condition):
        statuses = [None]

        def check_status():
            with contextlib.suppress(UnavailableError):
                statuses[0] = self.get_status()
                return condition(statuses[0]) and statuses[0]

        try:
            return wait_until(check_status, "the cluster status")
        except TimeoutError as error:
            raise AssertionError(f"the last status was {statuses[0]}") from error

    def wait_until_reconciled(self):
        """Unlike wait_until_healthy, this also returns if chunks are lost."""
        return self.wait_for_status(
            lambda status: (
                all(node.state == "live" for node in status.storage_nodes)
                and not (status.under_replicated_group_count or status.migrating_group_count)
            )
        )

    def wait_until_healthy(self):
        return self.wait_for_status(lambda status: status.is_healthy)
