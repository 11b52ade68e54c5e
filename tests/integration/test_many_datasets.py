"""The agent's memory in a run that reads many datasets."""

import random

import pytest

from pinch.model.access import MAX_OPEN_VERSION_COUNT
from tests.support.runs import Analysis, run_script

pytestmark = pytest.mark.low_load

MIB = 1 << 20
DATASET_COUNT, FILE_COUNT = 20, 2000


def test_agent_does_not_remember_the_reads_of_every_dataset(cluster, tmp_path):
    files = {f"{index:04}.bin": bytes([index % 4]) * 3000 for index in range(FILE_COUNT)}
    labels = [cluster.publish_files(files).label for _ in range(DATASET_COUNT)]
    code = f"""
        import sys, pinch
        for index, label in enumerate(sys.argv[1:]):
            dataset = pinch.open(label)
            for number in range({FILE_COUNT}):
                with dataset.open(f"{{number:04}}.bin") as file:
                    assert file.read() == bytes([number % 4]) * 3000
            if index in (0, {DATASET_COUNT - 1}):
                print(flush=True)
                input()
    """
    options = ["--no-mount", "--cache-budget", "32MiB", "--max-fetch", "100%"]
    variables = {"SLURM_MEM_PER_NODE": "4096"}
    analysis = Analysis(cluster, labels[0], code, tmp_path, options, labels, variables=variables)
    sizes = []
    for _ in range(2):
        assert analysis.process.stdout.readline() == "\n"
        memory = analysis.get_children()[0].memory_info()
        sizes.append(memory.rss - memory.shared)
        print(file=analysis.process.stdin, flush=True)
    analysis.finish()
    assert sizes[1] - sizes[0] < 32 * MIB


@pytest.mark.parametrize("job_memory_mib", [768, 4096])
def test_finished_datasets_do_not_evict_a_working_set(cluster, tmp_path, job_memory_mib):
    files = {f"{index:04}.bin": bytes([index % 4]) * 3000 for index in range(FILE_COUNT)}
    labels = [cluster.publish_files(files).label for _ in range(4)]
    label = cluster.publish_files({"data": random.Random(0).randbytes(24 * MIB)}).label
    code = f"""
        import sys, pinch
        for label in sys.argv[1:]:
            dataset = pinch.open(label)
            for number in range({FILE_COUNT}):
                with dataset.open(f"{{number:04}}.bin") as file:
                    file.read()
        with pinch.open("{label}").open("data") as file:
            for _ in range(60):
                file.seek(0)
                while file.read(1 << 18):
                    pass
    """
    options = ["--no-mount", "--cache-budget", "32MiB", "--max-fetch", "100%"]
    variables = {"SLURM_MEM_PER_NODE": str(job_memory_mib)}
    outcome = Analysis(cluster, label, code, tmp_path, options, labels, variables=variables).finish()
    assert outcome.report["bytes_fetched"] < 6 * 24 * MIB


def test_dataset_beyond_the_limit_fails_the_run(cluster, tmp_path):
    labels = [cluster.publish_files({"value": b"1"}).label for _ in range(MAX_OPEN_VERSION_COUNT + 1)]
    code = """
        import contextlib, sys, pinch
        for label in sys.argv[1:]:
            with contextlib.suppress(Exception):
                print(pinch.open(label).version)
    """
    result = run_script(cluster, code, tmp_path, *labels)
    assert (result.returncode, result.stdout.split()) == (75, labels[:-1]) and "at most" in result.stderr
    Analysis(cluster, labels[0], code, tmp_path, ["--no-mount"], labels).finish(69)


def test_datasets_whose_state_exceeds_the_budget_are_refused(cluster, tmp_path):
    labels = [cluster.publish_files({"value": b"1"}).label for _ in range(24)]
    code = """
        import sys, pinch
        for label in sys.argv[1:]:
            pinch.open(label)
    """

    def start_analysis(budget):
        return Analysis(cluster, labels[0], code, tmp_path, ["--no-mount", "--cache-budget", budget], labels)

    assert "raise --cache-budget" in start_analysis("4MiB").finish(69).stderr
    start_analysis("16MiB").finish()
