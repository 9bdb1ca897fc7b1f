"""Expected failures that accept no error from a test's set-up."""

import pytest


class KnownIssueError(AssertionError):
    """The only error that `expect_known_issue` accepts."""


def check_expectation(is_met, actual):
    if not is_met:
        raise KnownIssueError(f"actual={actual!r}")


def expect_known_issue(reason):
    return pytest.mark.xfail(reason=reason, raises=KnownIssueError, strict=True)
