"""Workers that are cut off from the cluster, or whose disks fill. Needs `--isolate`."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

from checker.analysis import GATEWAY_INTERFACES, INTERFACES
from checker.clients.appends import check_content, publish_base
from checker.clients.studies import STUDY, collect_garbage, complete_task, format_task
from checker.disks import mount_tmpfs
from checker.firewall import partition_worker, worker_group_ids
from checker.load import Load
from checker.memory_limit import DISK_TIER_BUDGET_BYTES, INITIAL_LIMIT_BYTES
from checker.workflows import Workflow, run_workflow

OUTPUT_DISK_BYTES = 1 << 20


def partition_superseded_task(workflow: Workflow) -> None:
    """An attempt is cut off before it can record its results, and returns after another has succeeded."""
    inputs, group_id = publish_base(workflow), next(worker_group_ids)
    wait_command = "touch started; until test -e released; do sleep 0.1; done"
    script = f"setpriv --regid {group_id} --clear-groups {format_task('sub-0', 'old', 1, wait_command)}"
    with ThreadPoolExecutor(1) as pool:
        attempt = pool.submit(workflow.run_step, "partitioned attempt", script, None, [74])
        while not (attempt.done() or (workflow.directory / "started").exists()):
            time.sleep(0.1)
        with partition_worker(group_id):
            (workflow.directory / "released").touch()
            workflow.load.history.append("worker_fault", fault="task_partition")
            complete_task(workflow, "sub-0", "new")
            collect_garbage(workflow)
        attempt.result()
    workflow.run_step("commit", f"pinch study commit {STUDY} --expect 1")
    check_content(workflow, "content", {"sub-0/new.bin": b"new" + inputs["sub-0/raw.bin"]}, STUDY)


def fill_output_directory(workflow: Workflow) -> None:
    disk_directory = workflow.directory / "disk"
    disk_directory.mkdir()
    analysis = f"head -c {2 * OUTPUT_DISK_BYTES} /dev/urandom > {{data}}/new.bin || true"
    with mount_tmpfs(disk_directory, OUTPUT_DISK_BYTES):
        run = "pinch run $VERSION --output-directory disk/output --"
        workflow.run_step("swallowed write error", f"{run} sh -c '{analysis}'", None, [74])
        workflow.load.history.append("worker_fault", fault="full_output_disk")
        workflow.run_step("no partial output", "test ! -e disk/output/new.bin")


def run_faulty_workers(load: Load, generator: random.Random) -> None:
    disk_tier = {"slurm_memory_bytes": INITIAL_LIMIT_BYTES, "budget_bytes": DISK_TIER_BUDGET_BYTES}
    variants = [
        {"fault": "partition"},
        {"fault": "long_partition", "stall_timeout": 1.5},
        {"fault": "full_scratch", "reference": load.large_version, **disk_tier},
        {"fault": "disk_cache", **disk_tier},
    ]
    plans = [
        replace(
            load.draw_plain_plan(generator),
            interface=generator.choice(INTERFACES + GATEWAY_INTERFACES),
            pattern="passes",
            client="workers",
            **variant,
        )
        for variant in variants
    ]
    load.execute_plans(plans, 2)
    for function in (partition_superseded_task, fill_output_directory):
        run_workflow(load, generator, function)
