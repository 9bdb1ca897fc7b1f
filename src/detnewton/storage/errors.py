"""Errors of the version log and the archive."""

from detnewton.errors import DetnewtonError


class HistoryUnavailableError(DetnewtonError):
    """This replica cannot confirm, read or store the history at present. An append may or may not have been saved."""


class ListingQueueTimeoutError(HistoryUnavailableError):
    """Other listings of versions have kept this one waiting. Nothing has failed, so it can be queued again."""


class HistoryConflictError(HistoryUnavailableError):
    """The store's head contradicts a replica's disk: it is of another cluster, rolled back, or diverges."""


class UploadTooLargeError(HistoryUnavailableError):
    """A replica has no room for a new version's blobs, although it has room for documents."""


class CommitDelayedError(DetnewtonError):
    """The version was not saved, because too few replicas have room for it. It may be sent again in the same term."""


class CommitRejectedError(DetnewtonError):
    """The version was not saved and cannot be saved later: the fence is superseded, or the version number is taken."""


class InvalidCommitError(DetnewtonError):
    """The version was not saved, and no other leader could save it either."""


class UnknownVersionError(DetnewtonError):
    """The requested version does not exist."""


class CorruptFileError(DetnewtonError):
    """A file is missing, unreadable, or does not match its checksum."""


class UnsupportedFormatError(DetnewtonError):
    """Stored data has a format version that this release cannot read."""
