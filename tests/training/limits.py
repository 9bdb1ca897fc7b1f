"""Limits on time and work that the scheduler is known to exceed in some simulations."""

import pytest


class LimitExceededError(AssertionError):
    """The only error that `expect_exceeded_limit` accepts, so that an expected failure cannot hide a wrong result."""


def check_limit(value, limit):
    if not value <= limit:
        raise LimitExceededError(f"value={value} exceeds limit={limit}")


def expect_exceeded_limit(reason):
    return pytest.mark.xfail(reason=reason, raises=LimitExceededError, strict=True)
