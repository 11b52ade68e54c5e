"""Marks the tests of open bugs. Only a bug's own symptom is an expected failure: a broken setup fails."""

import pytest


class KnownIssueError(Exception):
    """The symptom of a known issue. Unlike AssertionError, no helper or fixture raises it."""


def mark_known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=KnownIssueError, reason=reason)


def check_symptom(is_present, details):
    if is_present:
        raise KnownIssueError(details)
