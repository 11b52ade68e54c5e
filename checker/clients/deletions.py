"""`delete` and `gc` beside a reader that is alive, and has not read yet."""

import hashlib
import signal
from functools import partial

from checker.commands import HANG_TIMEOUT_SECONDS, signal_group, wait_until
from checker.workflows import Workflow

# Both readers exit once `ready` is removed.
READER_SCRIPT = """
ls $1 > /dev/null; touch ready
until [ -e collected ]; do [ -e ready ] || exit 0; sleep 0.1; done
sha256sum < $1/signal.bin > digest; touch finished
"""
HANDLE_PROGRAM = """
import hashlib, os, pathlib, time, pinch
file = pinch.open(os.environ["DATASET"] + "@1").open("signal.bin")
pathlib.Path("ready").touch()
while not os.path.exists("collected"):
    os.stat("ready")
    time.sleep(0.1)
pathlib.Path("digest").write_text(hashlib.sha256(file.read()).hexdigest())
pathlib.Path("finished").touch()
"""
READERS = {
    "run": "pinch run $DATASET@1 --no-prefetch -- sh reader.sh {data}",
    "mount": "pinch mount $DATASET@1 data > mounted & until [ -s mounted ]; do kill -0 $!; sleep 0.1; done; "
    "sh reader.sh data; kill $!; wait",
    "handle": "python reader.py",
}


def publish_two_versions(workflow: Workflow) -> str:
    """Return the digest of the first version's file."""
    contents = [workflow.random.randbytes(300_000) for _ in range(2)]
    for content in contents:
        workflow.write_files("source", {"signal.bin": content})
        workflow.publish_source()
    workflow.write_files("", {"reader.sh": READER_SCRIPT.encode(), "reader.py": HANDLE_PROGRAM.encode()})
    return hashlib.sha256(contents[0]).hexdigest()


def delete_and_read(workflow: Workflow, reader: str, expected_digest: str, resume=lambda: None) -> None:
    step = workflow.run_step(f"delete beside {reader}", "pinch delete $DATASET@1", None, [1], ["--force"])
    if step["status"] == 0:  # The reader might wait without a timeout.
        return
    workflow.load.history.append("gc", **workflow.pinch.call("gc", workflow.dataset))
    resume()
    (workflow.directory / "collected").touch()
    digest = workflow.wait_for_file("finished") and (workflow.directory / "digest").read_text()[:64]
    workflow.record_observation("the reader's digest", digest, expected_digest)


def delete_beside_reader(workflow: Workflow, script: str, description: str, is_suspended: bool) -> None:
    digest = publish_two_versions(workflow)
    process, ready_path = workflow.start_script(script), workflow.directory / "ready"
    resume = partial(signal_group, process.pid, signal.SIGCONT)
    try:
        wait_until(lambda: process.poll() is not None or ready_path.exists(), HANG_TIMEOUT_SECONDS)
        if ready_path.exists():  # Other clients check the failures of admission.
            if is_suspended:
                signal_group(process.pid, signal.SIGSTOP)
            delete_and_read(workflow, description, digest, resume)
    finally:
        resume()
        ready_path.unlink(missing_ok=True)
        wait_until(lambda: process.poll() is not None, HANG_TIMEOUT_SECONDS)
        signal_group(process.pid)
        process.communicate()


def delete_beside_background_reader(workflow: Workflow) -> None:
    script = "pinch run $DATASET@1 --no-prefetch --background-timeout inf -- sh -c 'sh reader.sh {data} &'"
    delete_beside_reader(workflow, script, "a background process", is_suspended=False)


def delete_beside_suspended_reader(workflow: Workflow) -> None:
    reader = workflow.random.choice(list(READERS))
    delete_beside_reader(workflow, READERS[reader], f"a suspended {reader}", is_suspended=True)
