"""Imported by `import pinch`, so that a script without a launcher exits with its workers' failure."""

import atexit
import os
import sys


@atexit.register
def finish_run_of_workers() -> None:
    """A script whose multiprocessing workers do all the reading has no other exit handler."""
    if "multiprocessing.util" in sys.modules and "PINCH_AGENT" not in os.environ:
        from pinch.client.process_tree import call_after_workers, finish_tree_run

        call_after_workers(finish_tree_run, os.getpid())
