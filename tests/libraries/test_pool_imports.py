"""A pool forks replacement workers from one thread, so its other threads must hold no module's lock."""

import pytest

from tests.support.runs import run_script


@pytest.mark.parametrize("task_limit", [None, 1])
def test_pool_imports_nothing_in_its_threads(cluster, tmp_path, task_limit):
    code = f"""
        import multiprocessing, os, sys, threading, pinch

        def read_number(_):
            return int(pinch.open(sys.argv[1]).open("number").read())

        def check_import(event, arguments):
            is_pool_thread = os.getpid() == main_pid and threading.get_native_id() != main_pid
            if event == "import" and arguments[0].startswith("pinch") and is_pool_thread:
                print("imported", arguments[0])

        main_pid = os.getpid()
        sys.addaudithook(check_import)
        with multiprocessing.get_context("fork").Pool(2, maxtasksperchild={task_limit}) as pool:
            print(sum(pool.map(read_number, range(8), chunksize=1)))
    """
    result = run_script(cluster, code, tmp_path, cluster.publish_files({"number": b"1"}).label)
    assert (result.returncode, result.stdout) == (0, "8\n"), result.stderr
