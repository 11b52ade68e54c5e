"""Measures one machine and its nodes from outside, and injects faults into those nodes.

LOGS is the log directory of benchmarks.cluster.nodes, which holds each node's process ID.
"""

import contextlib
import signal
import socket
import sys
import time
from pathlib import Path

import click
import psutil

from benchmarks.cluster.nodes import find_node_processes, load_members
from benchmarks.scale.samples import START_TIME_OPTION, print_sample, sleep_until
from pinch.common.config import load_client_config
from pinch.common.transport.addresses import parse_address
from pinch.tools.cluster.administration import call_cluster, fetch_status

NODE_ROLES = ("storage", "cache", "metadata")
SAMPLE_INTERVAL_SECONDS = 1
DIRECTORY_TYPE = click.Path(exists=True, file_okay=False, path_type=Path)


class NodeUsage:
    """The counters of a node and its descendants. A process that has exited keeps its last sample."""

    def __init__(self, process):
        self._process = process
        self._counters = {}
        self.memory_bytes = 0
        self.sample_counters()
        self._initial_totals = self._sum_counters()

    def sample_counters(self):
        with contextlib.suppress(psutil.Error):
            processes = [self._process, *self._process.children(recursive=True)]
            for process in processes:
                self._counters[process] = sum(process.cpu_times()[:2]), process.io_counters().write_chars
            resident_bytes = sum(process.memory_info().rss for process in processes)
            self.memory_bytes = max(self.memory_bytes, resident_bytes)

    def get_fields(self):
        totals = self._sum_counters()
        differences = {key: totals[key] - self._initial_totals[key] for key in totals}
        return differences | {"memory_bytes": self.memory_bytes}

    def _sum_counters(self):
        return {
            key: sum(counters[index] for counters in self._counters.values())
            for index, key in enumerate(("cpu_seconds", "written_bytes"))
        }


def encode_endpoint(address):
    """Return an IPv4 address as /proc/net/tcp prints it."""
    host, port = parse_address(address)
    return f"{int.from_bytes(socket.inet_aton(socket.gethostbyname(host)), sys.byteorder):08X}:{port:04X}"


def list_connections(endpoints):
    """Return the connections to endpoints. Closed ones stay listed for 60 s, unless they were reset."""
    rows = (line.split(None, 3) for line in Path("/proc/net/tcp").read_text().splitlines())
    return {(local, remote) for _, local, remote, _ in rows if remote in endpoints}


def get_sent_bytes():
    return {name: item.bytes_sent for name, item in psutil.net_io_counters(True).items() if name != "lo"}


def sample_machine(node_usages):
    """Return the machine's cumulative counters. CPU times are in core-seconds."""
    cpu, disks = psutil.cpu_times(), psutil.disk_io_counters()
    return {
        "time": time.time(),
        "user": cpu.user + cpu.nice,
        "kernel": cpu.system + cpu.irq + cpu.softirq,
        "disk wait": cpu.iowait,
        "steal": cpu.steal,
        "idle": cpu.idle,
        "nodes": sum(usage.get_fields()["cpu_seconds"] for usage in node_usages),
        "sent_bytes": max(get_sent_bytes().values(), default=0),
        "disk_bytes": disks.read_bytes + disks.write_bytes if disks else 0,
    }


@click.group(help=__doc__)
def main():
    pass


@main.command("monitor")
@click.argument("role", type=click.Choice([*NODE_ROLES, "worker"]))
@START_TIME_OPTION
@click.option("--seconds", type=float, required=True, help="SIGTERM ends the measurement earlier.")
@click.option("--log-directory", type=DIRECTORY_TYPE, help="Measure the nodes in LOGS.")
@click.option("--cluster", type=DIRECTORY_TYPE, help="Count connections to this cluster's storage nodes.")
def monitor_machine(role, start_time, seconds, log_directory, cluster):
    """Print the CPU time and the traffic of this machine and of each of its nodes."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    endpoints = {encode_endpoint(member.address) for member in load_members(cluster)} if cluster else set()
    sleep_until(start_time)
    nodes = {
        (node_role, name): NodeUsage(process)
        for node_role in (NODE_ROLES if log_directory else ())
        for name, process in find_node_processes(log_directory, node_role).items()
    }
    earlier_connections, connections = list_connections(endpoints), set()
    started_at, cpu_times, sent_bytes = time.time(), psutil.cpu_times(), get_sent_bytes()
    series = [sample_machine(nodes.values())]
    with contextlib.suppress(KeyboardInterrupt):
        while time.time() < start_time + seconds:
            time.sleep(SAMPLE_INTERVAL_SECONDS)
            if endpoints:
                connections |= list_connections(endpoints)
            for usage in nodes.values():
                usage.sample_counters()
            series.append(sample_machine(nodes.values()))
    core_seconds = (time.time() - started_at) * psutil.cpu_count()
    cpu_seconds = core_seconds - (psutil.cpu_times().idle - cpu_times.idle)
    print_sample(
        kind=f"{role} machine",
        host=socket.gethostname(),
        core_count=psutil.cpu_count(),
        series=series,
        cpu_share=cpu_seconds / core_seconds,
        cpu_seconds=cpu_seconds,
        # The part of cpu_share in which a virtual core waited for its host.
        steal_share=(psutil.cpu_times().steal - cpu_times.steal) / core_seconds,
        # Not the sum: a tunnel's bytes are also counted on the device that carries it.
        sent_bytes=max((count - sent_bytes[name] for name, count in get_sent_bytes().items()), default=0),
        connection_count=len((connections | list_connections(endpoints)) - earlier_connections),
    )
    for (node_role, name), usage in nodes.items():
        usage.sample_counters()
        print_sample(kind=f"{node_role} node", name=name, **usage.get_fields())


@main.command("fault")
@click.argument("log_directory", metavar="LOGS", type=DIRECTORY_TYPE)
@click.argument("action", type=click.Choice(["kill", "pause"]))
@click.argument("name")
@START_TIME_OPTION
@click.option("--seconds", default=20.0, show_default=True, help="The duration of a pause.")
def inject_fault(log_directory, action, name, start_time, seconds):
    """Kill or pause the node NAME, if it runs on this machine. `leader` is the leading metadata replica."""
    if name == "leader":
        replicas = call_cluster(fetch_status, load_client_config()).metadata_replicas
        name = next(replica.name for replica in replicas if replica.is_leader)
    if node := find_node_processes(log_directory, name.partition("-")[0]).get(name):
        sleep_until(start_time)
        processes = [node, *node.children(recursive=True)]
        print_sample(kind="fault", action=action, name=name, time=time.time())
        with contextlib.ExitStack() as stack:
            for process in processes:
                process.suspend()
                stack.callback(process.kill if action == "kill" else process.resume)
            time.sleep(seconds if action == "pause" else 0)


if __name__ == "__main__":
    main()
