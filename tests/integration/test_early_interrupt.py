"""Ctrl-C ends `pinch run` at any point of its start."""

import signal
import subprocess
import sys

import pytest

from tests.support.runs import write_script
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

# Python ignores a KeyboardInterrupt in a finalizer, such as those that its imports run.
INTERRUPT_IN_FINALIZER = """
import os, runpy, signal, sys
signal.signal(signal.SIGINT, signal.default_int_handler)
launcher_pid, module_name = os.getpid(), sys.argv.pop(1)

class Interrupter:
    def __del__(self):
        signal.raise_signal(signal.SIGINT)

def interrupt_import(event, arguments):
    if event == "import" and arguments[0] == module_name and os.getpid() == launcher_pid:
        Interrupter()

sys.addaudithook(interrupt_import)
runpy.run_module("pinch", run_name="__main__")
"""


@pytest.mark.parametrize("module_name", ["msgspec", "pinch.cli._run"])
def test_interrupt_during_an_import_ends_the_run(cluster, module_name):
    version = cluster.publish_files({"file": b"content"})
    command = [sys.executable, "-c", INTERRUPT_IN_FINALIZER, module_name, "run", version.label, "echo", "ran"]
    result = subprocess.run(command, env=cluster.environment, capture_output=True, timeout=TIMEOUT_SECONDS)
    assert (result.returncode, result.stdout, result.stderr) == (-signal.SIGINT, b"", b"")


def test_interrupt_during_an_import_ends_the_export(cluster, tmp_path):
    version, directory = cluster.publish_files({"file": b"content"}), tmp_path / "copy"
    command = [sys.executable, "-c", INTERRUPT_IN_FINALIZER, "uvloop", "export", version.label, directory]
    result = subprocess.run(command, env=cluster.environment, capture_output=True, timeout=TIMEOUT_SECONDS)
    assert (result.returncode, result.stderr.strip(), directory.exists()) == (1, b"Aborted!", False)


# The agent gets the answer to its second request for admission only after its owner has gone.
DELAYED_ADMISSION = """
import asyncio, os, sys

if "pinch.worker.agent.process" in sys.orig_argv:
    from pinch.worker.agent import admission, agent

    request_admission, close_agent = admission.request_admission, agent.Agent.close
    is_closing = asyncio.Event()

    async def request_with_delay(*arguments):
        result = await request_admission(*arguments)
        if result.version.label == os.environ["DELAYED_LABEL"]:
            open("registered", "w").close()
            await is_closing.wait()
        return result

    async def announce_and_close(*arguments, **options):
        is_closing.set()
        await close_agent(*arguments, **options)

    admission.request_admission, agent.Agent.close = request_with_delay, announce_and_close
"""


def test_run_that_ends_during_an_admission_leaves_no_registration(cluster, tmp_path):
    first, second = (cluster.publish_files({"file": b"content"}).label for _ in range(2))
    (tmp_path / "sitecustomize.py").write_text(DELAYED_ADMISSION)
    script = write_script(tmp_path, "import sys, pinch; pinch.open(sys.argv[1]); pinch.open(sys.argv[2])")
    environment = cluster.environment | {"PYTHONPATH": str(tmp_path), "DELAYED_LABEL": second}
    with subprocess.Popen([sys.executable, script, first, second], env=environment, cwd=tmp_path) as process:
        try:
            wait_until((tmp_path / "registered").exists, "the second registration")
        finally:
            process.kill()
    wait_until(lambda: not cluster.run_pinch("delete", second, check=False).returncode, "the deletion")
