"""Machines on which a cluster or a run must start, or say promptly why it cannot."""

import os
import shutil
import subprocess
import sys
import textwrap

import pytest

from pinch.tools.cluster import launcher
from tests.support.cluster import PINCH_COMMAND, run_pinch
from tests.support.waiting import TIMEOUT_SECONDS

# The script runs in new mount and network namespaces, and `on_worker` in a second pair of them.
TWO_MACHINES = """
    set -eu
    ip link set lo up
    mount -t tmpfs none /run
    ip netns add worker
    ip link add server0 type veth peer name worker0 netns worker
    ip address add 192.0.2.1/24 dev server0
    ip link set server0 up
    ip -n worker address add 192.0.2.2/24 dev worker0
    ip -n worker link set worker0 up
    ip -n worker link set lo up
    mount --bind server-hosts /etc/hosts
    on_worker() { ip netns exec worker sh -c 'mount --bind worker-hosts /etc/hosts && exec "$@"' sh "$@"; }
    export PINCH_CONFIG=$PWD/cluster/client.toml
    trap 'pinch cluster down cluster' EXIT
    mkdir source
    head -c 1M /dev/urandom > source/data.bin
"""
PUBLISH_AND_RUN = """
    on_worker pinch publish source study
    on_worker pinch doctor study
    on_worker pinch run study --stall-timeout 30 -- cmp {data}/data.bin source/data.bin
"""
# Both machines prefer the name's IPv6 address, whose neighbor does not exist.
DROP_IPV6 = """
    ip -n worker address add 2001:db8::2/64 dev worker0 nodad
    ip -n worker neighbor add 2001:db8::1 lladdr 02:00:00:00:00:01 dev worker0 nud permanent
    ip address add 2001:db8::3/64 dev server0 nodad
    ip neighbor add 2001:db8::1 lladdr 02:00:00:00:00:01 dev server0 nud permanent
    on_worker getent ahosts server | head -n 1 | grep -q 2001:db8::1
"""
DUAL_STACK_HOSTS = "2001:db8::1 server\n192.0.2.1 server\n"


@pytest.mark.parametrize(
    "server_hosts, worker_hosts, setup, options",
    [
        ("127.0.1.1 server\n", "192.0.2.1 server\n", "", ""),
        (DUAL_STACK_HOSTS, "192.0.2.1 server\n", "", "--embedded-metadata"),
        ("192.0.2.1 server\n", DUAL_STACK_HOSTS, DROP_IPV6, "--embedded-metadata"),
        (DUAL_STACK_HOSTS, DUAL_STACK_HOSTS, DROP_IPV6, ""),
    ],
    ids=["own name is loopback", "own IPv6 address is absent", "IPv6 is dropped", "also between nodes"],
)
def test_cluster_is_reached_by_its_host_name(tmp_path, server_hosts, worker_hosts, setup, options):
    (tmp_path / "server-hosts").write_text(server_hosts)
    (tmp_path / "worker-hosts").write_text(worker_hosts)
    start = f"    pinch cluster up cluster --host server --storage-nodes 2 {options}"
    result = subprocess.run(
        ["unshare", "--mount", "--net", "bash", "-c", TWO_MACHINES + setup + start + PUBLISH_AND_RUN],
        cwd=tmp_path,
        env=os.environ | {"PATH": f"{os.path.dirname(sys.executable)}:{os.environ['PATH']}"},
        capture_output=True,
        text=True,
        timeout=3 * TIMEOUT_SECONDS,
    )
    assert result.returncode == 0, result.stdout + result.stderr


def test_doctor_warns_of_an_unsupported_kernel():
    command = ["setarch", "--uname-2.6", *PINCH_COMMAND, "doctor", "--no-mount"]
    output = subprocess.run(
        command, env=os.environ | {"PINCH_CONFIG": ""}, capture_output=True, text=True
    ).stdout
    assert "warning Kernel: Linux 2.6" in output and "Use Linux 4.18 or later" in output


def install_program(directory, name, script):
    """Return an environment in which the shell script replaces the program, whose path is in $program."""
    path = directory / name
    path.write_text(f"#!/bin/bash\nprogram={shutil.which(name)}\n{textwrap.dedent(script)}")
    path.chmod(0o755)
    return os.environ | {"PATH": f"{directory}:{os.environ['PATH']}"}


def test_cluster_up_reports_why_etcd_cannot_start(tmp_path):
    script = """
        [ "$1" = --version ] && exec "$program" "$@"
        exec "$program" "$@" --election-timeout=1
    """
    result = run_pinch(
        *("cluster", "up", tmp_path / "cluster", "--storage-nodes", 2),
        environment=install_program(tmp_path, "etcd", script),
        check=False,
        timeout=launcher.START_TIMEOUT_SECONDS - 10,
    )
    assert result.returncode == 69
    assert "cannot start: etcd exited" in result.stderr and "--election-timeout" in result.stderr


def test_cluster_starts_with_an_etcd_that_cannot_serve_a_unix_socket(tmp_path):
    """As etcd 3.4.28 to 3.4.45 and 3.5.6 to 3.5.9."""
    script = """
        [[ "$*" == *unix://* ]] && echo "fatal: invalid (non-empty) authority" >&2 && exit 1
        exec "$program" "$@"
    """
    directory = tmp_path / "cluster"
    run_pinch("cluster", "up", directory, environment=install_program(tmp_path, "etcd", script))
    run_pinch("cluster", "down", directory)
