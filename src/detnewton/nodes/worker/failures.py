"""Errors as a worker reports them to the leader."""

from detnewton.errors import DetnewtonError, InputError, MemoryLimitError, MissingIndicatorError
from detnewton.formats.splits import MAX_ERROR_LENGTH, SplitSize
from detnewton.training.scheduler.messages import SplitFailure


def shorten_message(message: str) -> str:
    return message[:MAX_ERROR_LENGTH].encode(errors="backslashreplace").decode()  # A path may contain surrogates.


def describe_error(error: Exception) -> str:
    return shorten_message(str(error) if isinstance(error, DetnewtonError) else f"{type(error).__name__}: {error}")


def describe_failure(error: Exception, size: SplitSize) -> SplitFailure:
    return SplitFailure(
        message=describe_error(error),
        is_input_error=isinstance(error, InputError),
        lacks_indicator=isinstance(error, MissingIndicatorError),
        required_memory_limit=error.required_memory_limit if isinstance(error, MemoryLimitError) else 0,
        size=size,
    )
