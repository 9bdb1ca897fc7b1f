"""Refusals that the HTTP API reports to its caller."""

from detnewton.api import ErrorCode
from detnewton.errors import DetnewtonError


class ApiError(DetnewtonError):
    def __init__(self, code: ErrorCode, message: str) -> None:
        super().__init__(message)
        self.code = code


class LowerCoverageError(ApiError):
    """An attempt would replace its own retrain's model by one that has less of the same data."""


class StaleRoundError(DetnewtonError):
    """A round's attempt has ended, or another runner has saved a round of it since."""
