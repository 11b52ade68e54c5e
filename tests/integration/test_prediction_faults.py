"""An exception in prediction code costs only speed."""

import subprocess
import sys
import textwrap

import pytest

from tests.support.runs import write_script
from tests.support.trees import create_random_bytes, write_tree

ANALYSIS = """
    import hashlib, os, random, sys
    descriptor, digest = os.open(sys.argv[1] + "/large.bin", os.O_RDONLY), hashlib.sha256()
    for index in [*range(40), *random.Random(1).sample(range(40, 120), 30)]:
        digest.update(os.pread(descriptor, 100_000, index * 100_000))
    print(digest.hexdigest())
"""
# The agent is a fork of the launcher, and so inherits the replaced method.
LAUNCHER = """
    import pkgutil, sys
    from pinch.cli import main

    def raise_error(*arguments):
        raise ZeroDivisionError

    owner, name = sys.argv.pop(1).rsplit(".", 1)
    setattr(pkgutil.resolve_name(f"pinch.{owner}"), name, raise_error)
    main()
"""
METHODS = [
    "policy.predictors.arbiter.Arbiter.score_plans",
    "policy.predictors.ensemble.Ensemble.__init__",
    "policy.predictors.ensemble.Ensemble.start_trace",
    "policy.predictors.index.IndexPredictor.observe",
    "policy.predictors.history.History.add_access",
    "policy.predictors.traces.TraceLibrary.add_segment",
    "policy.predictors.traces.TraceLibrary.iterate_accesses",
    "policy.predictors.traces.TraceLibrary.record_access",
    "policy.scheduler.plan.Plan.match_blocks",
    "policy.scheduler.plan.Plan.peek_blocks",
    "model.trace.Segment.encode",
]


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    return write_tree(tmp_path_factory.mktemp("source"), {"large.bin": create_random_bytes(12_000_000, 1)})


@pytest.mark.parametrize("method", METHODS)
def test_exception_in_prediction_fails_no_run(cluster, source, tmp_path, method):
    command = [sys.executable, write_script(tmp_path, ANALYSIS)]
    arguments = [
        "run",
        cluster.publish_directory(source).label,
        "--max-fetch",
        "100%",
        "--",
        *command,
        "{data}",
    ]
    cluster.run_pinch(*arguments)  # Stores a trace.
    launcher = [sys.executable, "-c", textwrap.dedent(LAUNCHER), method]
    result = subprocess.run([*launcher, *arguments], env=cluster.environment, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    assert result.stdout == subprocess.check_output([*command, source], text=True)
    assert result.stderr.count("a predictor failed") == 1
