"""Exceptions shared by every layer, and the formatting of their messages."""

_LISTED_NAME_COUNT = 8


class DetnewtonError(Exception):
    """An expected failure whose message is meant for the user. Commands exit with status 1."""


class InputError(DetnewtonError):
    """Invalid data, configuration or arguments. Commands exit with status 2."""


class CellError(InputError):
    """An invalid cell, at `row_index` of the rows that were passed."""

    def __init__(self, row_index: int, cause: str) -> None:
        super().__init__(cause)
        self.row_index = row_index


class MissingIndicatorError(InputError):
    """A numeric column has a missing cell, but the encoding with which it is loaded has no indicator for it."""


class MissingClassError(InputError):
    """The training rows lack one of the two labels, or both."""


class MemoryLimitError(InputError):
    """A file cannot be read within this worker's memory limit, but can be within `required_memory_limit` bytes."""

    def __init__(self, message: str, required_memory_limit: int = 0) -> None:
        super().__init__(message)
        self.required_memory_limit = required_memory_limit


class AuditError(DetnewtonError):
    """A stored record violates a guarantee."""


def format_names(names: list[str]) -> str:
    listed = ", ".join(repr(name[:80]) for name in names[:_LISTED_NAME_COUNT])
    return f"[{listed}, and {len(names) - _LISTED_NAME_COUNT} more]" if names[_LISTED_NAME_COUNT:] else f"[{listed}]"
