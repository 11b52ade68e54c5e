"""A script without a launcher, whose multiprocessing workers read through handles and swallow errors.

Usage: python script.py START_METHOD WORKER_COUNT SEED imports|omits OPTIONS. The main process `imports` pinch
or `omits` that. OPTIONS are those of `pinch.open`, as JSON.
"""

import importlib
import json
import multiprocessing
import runpy
import sys
from pathlib import Path


def run_worker(seed, options):
    analysis_class = runpy.run_path(Path(__file__).with_name("analysis.py"))["Analysis"]
    analysis_class("handles", seed, True, **options).run_pattern("passes")


if __name__ == "__main__":
    start_method, worker_count, seed, import_policy, options = sys.argv[1:]
    if import_policy == "imports":
        importlib.import_module("pinch")
    workers = [
        multiprocessing.get_context(start_method).Process(
            target=run_worker, args=(int(seed) + index, json.loads(options))
        )
        for index in range(int(worker_count))
    ]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join()  # Their exit statuses are ignored.
