"""Resolves a dataset, publishes its next version, and sends objects and URLs to a reader.

Usage: send_version.py NAME SOURCE_DIRECTORY TRANSPORT. It prints the result of `read_all` as JSON.
"""

import contextlib
import json
import multiprocessing
import os
import pickle
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor

from tests.libraries import version_readers

INITIAL_ENVIRONMENT = dict(os.environ)
READ_COMMAND = [sys.executable, "-m", version_readers.__name__]
FORWARD_PICKLE = "import pickle, sys; pickle.dump(pickle.load(sys.stdin.buffer), sys.stdout.buffer)"


def call_program(arguments, environment=None):
    return json.loads(subprocess.check_output(READ_COMMAND, input=pickle.dumps(arguments), env=environment))


def forward_pickle(arguments):
    """Another run loads the pickle and saves it again."""
    command = [sys.executable, "-c", FORWARD_PICKLE]
    data = subprocess.check_output(command, input=pickle.dumps(arguments), env=INITIAL_ENVIRONMENT)
    return json.loads(subprocess.check_output(READ_COMMAND, input=data, env=INITIAL_ENVIRONMENT))


def start_transport(transport, stack):
    """Return a function that calls `read_all` in the receiver. A worker starts before the first open."""
    if transport in ("fork", "spawn"):
        executor = stack.enter_context(ProcessPoolExecutor(1, multiprocessing.get_context(transport)))
        executor.submit(os.getpid).result()
    elif transport.endswith("dask"):
        import distributed

        worker_count = int(transport == "local dask")
        executor = distributed.Client(n_workers=worker_count, dashboard_address=None, host="127.0.0.1")
        stack.enter_context(executor)
        if not worker_count:
            options = [executor.scheduler.address, "--no-nanny", "--no-dashboard", "--host", "127.0.0.1"]
            stack.callback(subprocess.Popen([sys.executable, "-m", "dask", "worker", *options]).kill)
    else:
        return {
            "same process": lambda arguments: version_readers.read_all(*arguments),
            "program": call_program,
            "separate run": lambda arguments: call_program(arguments, INITIAL_ENVIRONMENT),
            "forwarded pickle": forward_pickle,
        }[transport]
    # dask would compute a collection that is an argument.
    return lambda arguments: executor.submit(read_pickle, pickle.dumps(arguments)).result()


def read_pickle(data):
    return version_readers.read_all(*pickle.loads(data))


def main(name, source_directory, transport):
    with contextlib.ExitStack() as stack:
        send = start_transport(transport, stack)
        import pinch

        url = f"pinch://{pinch.resolve(name)}"
        objects = version_readers.create_objects(url)
        for arguments in (["publish", source_directory, name, "--processes=1"], ["tag", f"{name}@2", "new"]):
            subprocess.run([sys.executable, "-m", "pinch", *arguments], check=True, stdout=sys.stderr)
        print(json.dumps(send((objects, [url, f"pinch://{name}", f"pinch://{name}@new"]))))


if __name__ == "__main__":
    main(*sys.argv[1:])
