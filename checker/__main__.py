"""Check Pinch's promises from outside, under load and faults. Exits with status 1 on a violation."""

import argparse
import json
import os
import shutil
import signal
import sys
import time
from pathlib import Path

from checker.clients import CLIENTS
from checker.cluster import LocalCluster, enter_network_namespace
from checker.commands import Pinch
from checker.history import History, load_events
from checker.load import Load, LoadOptions
from checker.metrics import record_metrics
from checker.promises import find_violations
from checker.scenario import PHASES, run_scenario
from checker.summary import summarize_events
from checker.upgrade import run_upgrade

MIB = 1 << 20


def parse_path(text: str) -> Path:
    return Path(text).absolute()


def build_parser() -> argparse.ArgumentParser:
    clients = argparse.ArgumentParser(add_help=False)
    clients.add_argument("directory", type=parse_path, help="for history.jsonl and scratch files")
    default_pinch = Path(sys.executable).with_name("pinch")
    clients.add_argument("--pinch", type=parse_path, default=default_pinch, help="with `python` beside it")
    clients.add_argument("--seed", type=int, default=1)
    clients.add_argument("--readers", type=int, default=4)
    clients.add_argument("--publishers", type=int, default=3, help="two share each dataset")
    clients.add_argument("--recording-mib", type=int, default=12, help="a version has three recordings")
    clients.add_argument("--budgets-mib", type=int, nargs="+", default=[4, 6, 16])
    clients.add_argument("--memory-cgroup", metavar="DIRECTORY", help="adds runs that have a disk tier")
    clients.add_argument("--clients", nargs="*", choices=CLIENTS, help="further clients")
    clients.add_argument("--herd-size", type=int, default=40, help="six of these runs get a fault")
    clients.add_argument("--herd-period", type=float, default=20, metavar="SECONDS")
    clients.add_argument("--seconds", type=float, default=300, help="the duration of the load")
    local = argparse.ArgumentParser(add_help=False, parents=[clients])
    local.add_argument("--storage-nodes", type=int, default=4)
    local.add_argument("--machines", type=int, default=0, help="put the storage nodes on 2 or more machines")
    local.add_argument(
        "--isolate", action="store_true", help="add TLS and partitions, in a network namespace"
    )
    remote = argparse.ArgumentParser(add_help=False, parents=[clients])
    remote.set_defaults(isolate=False)
    remote.add_argument("--config", type=parse_path, required=True, help="an administrator's client.toml")

    parser = argparse.ArgumentParser(prog="python -m checker", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", parents=[local], help="start a cluster, inject faults, audit, check")
    run.add_argument("--faults", type=int, default=10**6, help="end the load after this many node faults")
    run.add_argument("--longest-fault", type=float, default=15, metavar="SECONDS")
    run.add_argument(
        "--disk-faults", choices=("no", "also", "only"), default="no", help="fail the disks of running nodes"
    )
    run.add_argument(
        "--metadata-faults",
        choices=("no", "also", "only"),
        default="no",
        help="pause etcd, and recover with a damaged disk or one from before the restore",
    )
    run.add_argument(
        "--disks-mib", type=int, nargs="+", default=[], help="give each node a tmpfs, and fill it at times"
    )
    run.add_argument("--copies", type=int, choices=(2, 3), default=2, help="3 adds two losses at once")
    run.add_argument(
        "--fault-kinds", nargs="+", default=[], metavar="KIND", help="inject only these of the enabled faults"
    )
    run.add_argument("--audited-nodes", type=int, help="stop only this many nodes in the audit")
    run.add_argument(
        "--phases", nargs="*", choices=PHASES, default=PHASES, help="only these follow the faults"
    )
    upgrade = commands.add_parser(
        "upgrade", parents=[local], help="upgrade a cluster of an earlier protocol version"
    )
    upgrade.add_argument("--old-pinch", type=parse_path, required=True, help="with `python` beside it")
    commands.add_parser("load", parents=[remote], help="record the load on an existing cluster")
    commands.add_parser("audit", parents=[remote], help="record a full read of the load's versions")
    commands.add_parser(
        "monitor", parents=[remote], help="record the bytes that the nodes forward as proxies"
    )
    check = commands.add_parser("check", help="check recorded histories, whose clocks must agree")
    check.add_argument("histories", type=parse_path, nargs="+")
    return parser


def create_load(pinch: Pinch, arguments: argparse.Namespace) -> Load:
    options = LoadOptions(
        arguments.seed,
        arguments.readers,
        arguments.publishers,
        arguments.recording_mib * MIB,
        [budget * MIB for budget in arguments.budgets_mib],
        arguments.memory_cgroup,
        {name: CLIENTS[name] for name in arguments.clients},
        arguments.herd_size,
        arguments.herd_period,
        arguments.isolate,
    )
    return Load(pinch, History(arguments.directory / "history.jsonl"), arguments.directory, options)


def check_histories(paths: list[Path]) -> int:
    events = load_events(paths)
    violations = find_violations(events)
    print(json.dumps(summarize_events(events) | {"violations": violations}, indent=1))
    return 1 if violations else 0


def main() -> int:
    parser = build_parser()
    arguments = parser.parse_args()
    if arguments.command == "check":
        return check_histories(arguments.histories)
    if arguments.clients is None:
        arguments.clients = [name for name in CLIENTS if arguments.isolate or name != "workers"]
    elif "workers" in arguments.clients and not arguments.isolate:
        parser.error("--clients workers needs --isolate")
    is_local = arguments.command in ("run", "upgrade")
    needs_publisher = is_local or arguments.readers or set(arguments.clients) - {"herd", "tokens"}
    if needs_publisher and not arguments.publishers:
        parser.error("--publishers 0 needs `load`, --readers 0, and no --clients but herd and tokens")
    if arguments.command == "run" and arguments.disks_mib and arguments.disk_faults != "no":
        parser.error("--disks-mib and --disk-faults exclude each other")
    os.umask(0o022)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    arguments.directory.mkdir(parents=True, exist_ok=not is_local)
    if is_local:
        if arguments.isolate:
            enter_network_namespace()
        cluster_directory = arguments.directory / "cluster"
        executable = arguments.old_pinch if arguments.command == "upgrade" else arguments.pinch
        cluster = LocalCluster(executable, cluster_directory, arguments.storage_nodes, arguments.isolate)
        cluster.assign_machines(arguments.machines)
        load = create_load(cluster.pinch, arguments)
        if arguments.command == "upgrade":
            run_upgrade(cluster, load, Pinch(arguments.pinch, cluster.pinch.config), arguments.seconds)
        else:
            with cluster.mount_small_disks([size * MIB for size in arguments.disks_mib]):
                run_scenario(
                    cluster,
                    load,
                    arguments.faults,
                    arguments.seconds,
                    arguments.longest_fault,
                    arguments.disk_faults,
                    arguments.metadata_faults,
                    arguments.audited_nodes,
                    arguments.copies,
                    arguments.fault_kinds,
                    arguments.phases,
                )
        status = check_histories([load.history.path])
        if status == 0:
            shutil.rmtree(cluster_directory)
        return status
    load = create_load(Pinch(arguments.pinch, arguments.config), arguments)
    if arguments.command == "audit":
        load.audit_versions()
    elif arguments.command == "monitor":
        record_metrics(load.pinch, load.history, arguments.directory / "monitoring", arguments.seconds)
    else:
        with load.run_clients(is_single_pass=arguments.seconds == 0):
            time.sleep(arguments.seconds)
    return 0


if __name__ == "__main__":
    sys.exit(main())
