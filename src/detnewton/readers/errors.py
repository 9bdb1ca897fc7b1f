"""Classification of read failures into invalid content and temporary unavailability."""

import errno
import re
from collections.abc import Iterator
from contextlib import contextmanager

from detnewton.errors import DetnewtonError, InputError
from detnewton.readers.system_memory import get_machine_memory_bytes

FILE_CHANGED_MESSAGE = "it changed while it was being read, or since it was listed"
_OBJECT_STORE_MARKERS = ("google::cloud", "Azure Error")


class DataUnavailableError(DetnewtonError):
    """A file is missing or an I/O operation failed. A later attempt may succeed."""


class EmptyShardError(DataUnavailableError):
    """The snapshot's directory was listed, and has no data file of the shard."""


class AmbiguousEscapeError(InputError):
    """A cell of a CSV file has two readings. The file's other columns can be read."""


class BucketAbsentError(OSError):
    """Not a `FileNotFoundError`, which would state that a listing is complete and empty."""


@contextmanager
def translate_path_errors() -> Iterator[None]:
    """Raise `InputError` if a path that the user gave is absent or forbidden. An outage is not bad input."""
    try:
        yield
    except DataUnavailableError as error:
        cause: BaseException | None = error
        while isinstance(cause, DataUnavailableError):
            cause = cause.__context__
        is_bad_path = isinstance(cause, FileNotFoundError | NotADirectoryError | PermissionError | BucketAbsentError)
        if is_bad_path or (isinstance(cause, OSError) and cause.errno in (errno.ELOOP, errno.ENAMETOOLONG)):
            raise InputError(str(error)) from error
        raise


@contextmanager
def translate_read_errors(context: str) -> Iterator[None]:
    """Raise `InputError` or `DataUnavailableError`, with `context` before the cause, for any failure to read data."""
    try:
        yield
    except (InputError, DataUnavailableError) as error:
        raise type(error)(f"{context}: {error}") from None
    except MemoryError as error:
        if (match := re.search(r"alloc of size (\d+)", str(error))) and int(match[1]) > get_machine_memory_bytes():
            raise InputError(f"{context}: a length is corrupt, or exceeds this machine's memory: {error}") from error
        raise DataUnavailableError(f"{context}: memory is exhausted, or a length is corrupt: {error}") from error
    except (OSError, ValueError, LookupError, NotImplementedError) as error:  # The bases of Arrow's errors.
        if _is_storage_error(error):
            raise DataUnavailableError(f"{context}: {error}") from error
        if isinstance(error, NotImplementedError):
            cause = "Arrow cannot read one of its column types or encodings, or it is corrupt"
            raise InputError(f"{context}: {cause}: {error}") from error
        raise InputError(f"{context}: the content is truncated, corrupt or in another format: {error}") from error


def _is_storage_error(error: Exception) -> bool:
    """Arrow also raises OSError for undecodable content, but then with no errno and no object store status."""
    if not isinstance(error, OSError):
        return False
    return (
        error.errno is not None
        or isinstance(error, FileNotFoundError | PermissionError | ConnectionError)
        or any(marker in str(error) for marker in _OBJECT_STORE_MARKERS)
    )
