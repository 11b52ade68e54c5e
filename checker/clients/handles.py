"""Scripts without a launcher share a handle between threads, and swallow a failed read."""

import signal

from checker.programs.shared_handle import PIECE_BYTES, digest_pieces
from checker.programs.swallowed_error import CASES
from checker.workflows import RECORDING_PATH, Workflow


def share_handle(workflow: Workflow) -> None:
    content = workflow.get_recording()
    pieces = [content[offset : offset + PIECE_BYTES] for offset in range(0, len(content), PIECE_BYTES)]
    script = f"python $PROGRAMS/shared_handle.py $VERSION {RECORDING_PATH}"
    workflow.run_step("threads", script, f"{digest_pieces(pieces)}\nFalse\n")


def swallow_errors(workflow: Workflow) -> None:
    for case in CASES:
        start_method = workflow.random.choice(["fork", "spawn", "forkserver"])
        script = f"exec python $PROGRAMS/swallowed_error.py $VERSION {RECORDING_PATH} {case} {start_method}"
        workflow.run_failing_step(case, script, "", [-signal.SIGKILL if case == "nested_pools" else 69])
