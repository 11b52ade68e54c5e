"""Neither `import pinch` nor a read changes Python or another library."""

from tests.support.runs import Analysis, run_script

PREAMBLE = """
    import atexit, builtins, copyreg, io, multiprocessing.connection, multiprocessing.pool, os, pathlib
    import contextlib, pickle, signal, subprocess, sys, threading
    with contextlib.suppress(ImportError):
        import typing_extensions  # It patches `typing`.
    import fsspec, fsspec.implementations.reference, fsspec.implementations.zip

    audit_events = []
    sys.addaudithook(lambda event, _: event == "sys.addaudithook" and audit_events.append(event))
    MODULES = [module for name, module in sys.modules.items() if name != "__main__"]
    CLASSES = [item for module in MODULES for item in vars(module).values() if isinstance(item, type)]

    def describe_process():
        status = dict(line.split(":", 1) for line in open("/proc/self/status"))
        return {
            "functions": {
                (repr(owner), name): getattr(item, "__func__", item)
                for owner in MODULES + CLASSES
                for name, item in list(vars(owner).items())
                if callable(item) or isinstance(item, classmethod)
            },
            "finders": [*sys.meta_path, *sys.path_hooks],
            "handlers": [signal.getsignal(number) for number in signal.valid_signals()],
            "kernel": [status.get(key) for key in ("Seccomp", "NoNewPrivs", "SigCgt", "SigIgn", "SigBlk")],
            "hooks": [sys.gettrace(), sys.getprofile(), len(audit_events)],
            "threads": threading.enumerate(),
            "reducers": [item for item in copyreg.dispatch_table if not item.__module__.startswith("pinch.")],
        }

    def list_changes(before):
        after = describe_process()
        old, new = before["functions"], after.pop("functions")
        changes = [key for key in after if after[key] != before[key]]
        return changes + [key for key in old if new[key] is not old[key]]

    before, environment, handler_count = describe_process(), dict(os.environ), atexit._ncallbacks()
"""
READ = """
    import pinch
    file = pinch.open(sys.argv[1]).open("value")
    print(pickle.loads(pickle.dumps(file)).read(), file.name == repr(file))
    print(fsspec.open(f"pinch://{sys.argv[1]}/value").open().read(), list_changes(before))
"""


def test_import_changes_nothing(cluster, tmp_path):
    code = """
    import pinch
    print(list_changes(before), dict(os.environ) == environment, atexit._ncallbacks() - handler_count)
    os._exit = lambda status: None  # The control.
    signal.signal(signal.SIGUSR1, print)
    print(len(list_changes(before)))
    """
    result = run_script(cluster, PREAMBLE + code, tmp_path)
    assert result.stdout == "[] True 0\n3\n", result.stderr


def test_read_installs_no_wrapper_hook_or_handler(cluster, tmp_path):
    label = cluster.publish_files({"value": b"1"}).label
    result = run_script(cluster, PREAMBLE + READ, tmp_path, label)
    assert result.stdout == "b'1' True\nb'1' []\n", result.stderr
    assert (
        Analysis(cluster, label, PREAMBLE + READ, tmp_path, ["--no-mount"], [label]).finish().stdout
        == result.stdout
    )


def test_dask_is_unchanged_and_shares_the_result_of_a_program(cluster, tmp_path):
    """Only the first client reads a dataset, and the scheduler is in its process."""
    code = """
        import subprocess, sys, distributed

        def run_program(client):
            return client.submit(subprocess.check_output, ["date", "+%N"])

        if len(sys.argv) == 2:
            options = {"dashboard_address": None, "protocol": "tcp", "host": "127.0.0.1"}
            classes = distributed.Client, distributed.Scheduler, distributed.Worker, subprocess.Popen
            with distributed.Client(processes=False, **options) as client:
                methods = [dict(vars(item)) for item in classes]
                import pinch
                pinch.open(sys.argv[1]).open("value").read()
                print((future := run_program(client)).result(), flush=True)
                subprocess.run([sys.executable, *sys.argv, client.scheduler.address], env={}, check=True)
                assert methods == [dict(vars(item)) for item in classes]
        else:
            with distributed.Client(sys.argv[2]) as client:
                print(run_program(client).result())
    """
    result = run_script(cluster, code, tmp_path, cluster.publish_files({"value": b"1"}).label)
    assert result.returncode == 0, result.stderr
    first_output, second_output = result.stdout.splitlines()
    assert first_output == second_output
