"""Errors as a worker reports them to the leader."""

from detnewton.errors import DetnewtonError, InputError
from detnewton.formats.splits import MAX_ERROR_LENGTH, SplitSize
from detnewton.scheduler.messages import SplitFailure


def describe_error(error: Exception) -> str:
    message = str(error) if isinstance(error, DetnewtonError) else f"{type(error).__name__}: {error}"
    return message[:MAX_ERROR_LENGTH].encode(errors="backslashreplace").decode()  # A path may contain surrogates.


def describe_failure(error: Exception, size: SplitSize) -> SplitFailure:
    return SplitFailure(message=describe_error(error), is_input_error=isinstance(error, InputError), size=size)
