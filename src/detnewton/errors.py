"""Exceptions shared by every layer."""


class DetnewtonError(Exception):
    """An expected failure whose message is meant for the user. Commands exit with status 1."""


class InputError(DetnewtonError):
    """Invalid data, configuration or arguments. Commands exit with status 2."""


class MissingClassError(InputError):
    """The training rows lack one of the two labels, or both."""


class AuditError(DetnewtonError):
    """A stored record violates a guarantee."""
