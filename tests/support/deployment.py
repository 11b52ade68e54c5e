"""A cluster that is set up as docs/operations.md describes, with a directory for each machine.

Each node runs the command of its systemd unit, with the paths moved into its machine's directory.
"""

import configparser
import contextlib
import json
import os
import pwd
import shlex
import shutil
import socket
import subprocess

from click.testing import CliRunner

from pinch.cli._group import group
from pinch.common.config import load_client_config
from pinch.common.errors import PinchError
from pinch.tools.cluster.ports import reserve_port
from tests.support.waiting import TIMEOUT_SECONDS


class Deployment(contextlib.ExitStack):
    def __init__(self, directory):
        super().__init__()
        self.directory = directory
        self.cluster_directory = directory / "lab"
        self.environment = {"PINCH_CONFIG": str(self.cluster_directory / "client.toml")}
        self.processes = {}
        self.callback(lambda: self.stop_nodes(*self.processes))

    @property
    def config(self):
        return load_client_config(self.cluster_directory / "client.toml")

    def run_pinch(self, *arguments, check=True, input=None):
        """Run the command in this process, which saves its imports, and return a CompletedProcess."""
        result = CliRunner().invoke(group, list(map(str, arguments)), input=input, env=self.environment)
        status, stderr = result.exit_code, result.stderr
        if isinstance(result.exception, PinchError):
            status, stderr = result.exception.exit_status, f"{stderr}{result.exception}"
        elif not isinstance(result.exception, SystemExit | None):
            raise result.exception
        assert not check or status == 0, result.stdout + stderr
        return subprocess.CompletedProcess(arguments, status, result.stdout, stderr)

    def allocate_address(self):
        """The next port is reserved too."""
        while True:
            port = self.enter_context(reserve_port("127.0.0.1")).getsockname()[1]
            with contextlib.suppress(OSError):
                reservation = self.enter_context(socket.socket())
                reservation.bind(("127.0.0.1", port + 1))
                reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, True)
                return f"127.0.0.1:{port}"

    def get_root(self, name):
        return self.directory / "machines" / name.partition(".")[0]

    def get_unit_file(self, name):
        return self.get_root(name) / f"etc/systemd/system/pinch-{name}.service"

    def read_log(self, name):
        return [json.loads(line) for line in (self.directory / f"{name}.log").read_text().splitlines()]

    def join_node(self, name, *options):
        self.run_pinch(
            *("node", "join", self.cluster_directory / "nodes" / name, "--data-directory", "/srv/pinch data"),
            *("--root", self.get_root(name), "--user", pwd.getpwuid(os.getuid()).pw_name, *options),
        )

    def start_nodes(self, *names):
        for name in names:
            unit = configparser.ConfigParser(interpolation=None)
            unit.read(self.get_unit_file(name))
            program, *arguments = shlex.split(unit["Service"]["ExecStart"])
            arguments = [f"{self.get_root(name)}{item}" if item[0] == "/" else item for item in arguments]
            environment = dict(item.split("=", 1) for item in shlex.split(unit["Service"]["Environment"]))
            with (self.directory / f"{name}.log").open("ab") as log:
                self.processes[name] = subprocess.Popen([program, *arguments], env=environment, stderr=log)

    def stop_nodes(self, *names):
        for name in names:
            self.processes[name].terminate()
        for name in names:
            self.processes.pop(name).wait()

    def destroy_machines(self, *names):
        self.stop_nodes(*names)
        for name in names:
            shutil.rmtree(self.get_root(name))

    def add_storage_nodes(self, *names):
        rows = "".join(f"{name} {self.allocate_address()} rack-{name}\n" for name in names)
        self.run_pinch("node", "add", self.cluster_directory, "--file", "-", input=rows)
        for name in names:
            self.join_node(name)
        self.start_nodes(*names)

    def wait_until_healthy(self):
        return json.loads(self.run_pinch("cluster", "status", "--json", "--wait", TIMEOUT_SECONDS).stdout)
