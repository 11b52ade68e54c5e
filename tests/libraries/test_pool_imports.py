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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the result thread does not set PINCH_AGENT")
def test_program_joins_the_run_of_a_pool_that_precedes_the_import(cluster, tmp_path):
    code = """
        import multiprocessing, subprocess, sys

        def read_number(reference):
            import pinch
            return int(pinch.open(reference).open("number").read())

        with multiprocessing.get_context("fork").Pool(1) as pool:
            import pinch
            pool.apply(read_number, [f"{sys.argv[1]}@1"])
            command = [sys.executable, "-m", "pinch", "cat", f"{sys.argv[1]}/number"]
            print(int(subprocess.check_output(command)))
    """
    name = cluster.publish_files({"number": b"1"}).dataset_name
    cluster.publish_files({"number": b"2"}, name)
    result = run_script(cluster, code, tmp_path, name)
    result.check_returncode()
    assert result.stdout == "1\n"
