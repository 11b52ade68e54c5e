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
