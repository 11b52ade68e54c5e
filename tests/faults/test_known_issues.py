"""Known issues of the README. Only an issue's own symptom is an expected failure: a broken setup fails."""

import pytest

from tests.libraries.test_unreported_failures import FILE_BYTES, create_script
from tests.support.runs import run_script


class KnownIssueError(Exception):
    """The symptom of a known issue. Unlike AssertionError, no helper or fixture raises it."""


def mark_known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=KnownIssueError, reason=reason)


def check_symptom(is_present, details):
    if is_present:
        raise KnownIssueError(details)


@mark_known_issue("a task worker without a socket cannot be told from a script")
def test_task_worker_without_a_socket_returns_no_result_after_a_failure(cluster, tmp_path):
    label = cluster.publish_files({"data.bin": bytes(FILE_BYTES)}).label
    body = """
        import subprocess
        if len(sys.argv) == 2:
            pipes = dict.fromkeys(("stdin", "stdout"), subprocess.PIPE)
            with subprocess.Popen([sys.executable, *sys.argv, "worker"], text=True, **pipes) as worker:
                print("task", file=worker.stdin, flush=True)
                print(worker.stdout.readline(), end="")
        else:
            import pinch
            for _ in sys.stdin:
                print(count_bytes(LIMITED), flush=True)
    """
    result = run_script(cluster, create_script(body), tmp_path, label)
    assert "chunk 0 of data.bin" in result.stderr, result.stderr
    check_symptom((result.returncode, result.stdout) == (0, "0\n"), result.stderr)
