"""The checker excuses a failure only for a fault that the history records."""

import json

import pytest

from checker.promises.access import check_revocation
from checker.promises.availability import check_availability, check_failure_reporting
from checker.promises.copies import check_copies
from checker.promises.workflows import check_workflows
from checker.summary import count_loaded_faults

INTERVAL = {"start": 10, "end": 11}
PUBLISH = {"kind": "publish", "version": "study@1", "tree": "study initial 0 100000"}


def create_fault(target="storage", node="storage-0", start=9):
    fields = {"fault": "kill", "target": target, "node": node, "address": f"{node}:1", "is_outage": False}
    return {"kind": "fault", **fields, "start": start, "end": start + 3}


def create_fault_without_address(node):
    return {key: value for key, value in create_fault(node=node).items() if key != "address"}


def create_verification(status, unchecked_nodes=(), **counts):
    result = {"counts": counts, "unchecked_nodes": dict.fromkeys(unchecked_nodes, "timed out")}
    fields = {"versions": ["study@1"], "arguments": [], "entries": None, "was_killed": False, "stderr": ""}
    return {"kind": "verify", "status": status, "stdout": json.dumps(result), **fields, **INTERVAL}


@pytest.mark.parametrize(
    ("verification", "faults", "is_violation"),
    [
        (create_verification(0), [], False),
        (create_verification(0) | {"stdout": ""}, [], True),
        (create_verification(69, ["storage-0"]), [create_fault_without_address("storage-0")], False),
        (create_verification(69, ["storage-0"]), [create_fault_without_address("storage-1")], True),
        (create_verification(69), [create_fault()], True),
        (create_verification(69, ["storage-0"]), [], True),
        (create_verification(69, ["storage-0"]), [create_fault()], False),
        (create_verification(69, ["storage-0"]), [create_fault(start=20)], True),
        (create_verification(69, ["storage-1"]), [create_fault()], True),
        (create_verification(69, ["metadata-0:1"]), [create_fault("metadata", "metadata-0")], False),
        (create_verification(69, ["storage-0"]), [create_fault("metadata", "metadata-0")], True),
        (create_verification(0, ["storage-0"]), [create_fault()], True),
        (create_verification(1, damaged=1), [], True),
        (create_verification(1, damaged=1), [create_fault()], False),
        (create_verification(69, lost=1), [create_fault()], True),
    ],
)
def test_verify_fails_only_for_a_faulty_node(verification, faults, is_violation):
    assert bool(list(check_copies([PUBLISH, verification, *faults]))) == is_violation


@pytest.mark.parametrize(
    ("stdout", "stderr", "faults", "is_violation"),
    [
        ("written\n", "chunk 0 of file", [], False),
        ("", "chunk 0 of file", [], True),
        ("written\n", "an error", [], True),
        ("", "an error", [create_fault(start=20)], True),
        ("", "an error", [create_fault()], False),
    ],
)
def test_step_that_expects_status_69_has_its_output_checked(stdout, stderr, faults, is_violation):
    expected = {"statuses": [69], "stdout": "written\n", "stderr_parts": [], "stderr_pattern": r"chunk \d+"}
    step = {"kind": "step", "workflow": "retry", "step": "run", "expected": expected, **INTERVAL}
    step |= {"status": 69, "stdout": stdout, "stderr": stderr}
    assert bool(list(check_workflows([step, *faults]))) == is_violation


UNCONFIRMED_MESSAGE = "1 storage node(s) have not confirmed: storage-0."


def create_revocation(stderr):
    fields = {"token": "a", "status": 69, "stderr": stderr, "was_killed": False}
    return {"kind": "revocation", **fields, **INTERVAL}


@pytest.mark.parametrize(
    ("stderr", "faults", "is_violation"),
    [
        (UNCONFIRMED_MESSAGE, [create_fault()], False),
        (UNCONFIRMED_MESSAGE, [], True),
        (UNCONFIRMED_MESSAGE, [create_fault(start=20)], True),
        (UNCONFIRMED_MESSAGE, [create_fault(node="storage-1")], True),
        (UNCONFIRMED_MESSAGE, [create_fault("metadata", "metadata-0")], True),
        (UNCONFIRMED_MESSAGE, [create_fault("cluster", "metadata-0") | {"is_outage": True}], False),
        (UNCONFIRMED_MESSAGE, [create_fault(node="storage-1") | {"nodes": ["storage-0"]}], False),
        (UNCONFIRMED_MESSAGE.replace("0.", "0, storage-1. Reconnect them"), [create_fault()], True),
        ("an error", [create_fault()], True),
    ],
)
def test_revocation_is_unconfirmed_only_during_a_fault(stderr, faults, is_violation):
    assert bool(list(check_availability([create_revocation(stderr), *faults]))) == is_violation


@pytest.mark.parametrize(("status", "is_violation"), [(77, False), (0, True)])
def test_replicas_must_enforce_an_unconfirmed_revocation(status, is_violation):
    use = {"kind": "token_use", "token": "a", "status": status, "stderr": "", "start": 12, "end": 13}
    events = [create_revocation(UNCONFIRMED_MESSAGE), use, create_fault()]
    assert bool(list(check_revocation(events))) == is_violation


@pytest.mark.parametrize(
    ("interface", "error", "is_violation"),
    [
        ("s3", "FileNotFoundError()", True),
        ("s3", "OSError()", False),
        ("mount", "FileNotFoundError()", False),
    ],
)
def test_unavailable_path_is_not_reported_as_absent(interface, error, is_violation):
    run = {"kind": "run", "interface": interface, "operations": [["error", error]], "status": -9}
    run |= {"report": None, "has_hung": False, "fault": "launcher", "was_injected": True}
    assert bool(list(check_failure_reporting([run]))) == is_violation


def test_only_faults_that_overlap_a_reader_count_as_loaded():
    reader = {"kind": "run", "operations": [["read"], ["pushed", 10.5]], **INTERVAL}
    refused_run = {"kind": "run", "operations": [], "start": 20, "end": 21}
    assert count_loaded_faults([reader, refused_run, create_fault(), create_fault(start=20)]) == {
        "node faults beside reads": 1,
        "node faults beside pushed windows": 1,
        "pushed windows": 1,
    }
