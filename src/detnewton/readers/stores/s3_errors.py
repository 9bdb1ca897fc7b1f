"""Translates the failure of one attempt at an S3 request into the `OSError` that decides what happens next."""

import re

import obstore

from detnewton.readers.errors import FILE_CHANGED_MESSAGE, BucketAbsentError
from detnewton.readers.stores.request_retries import AttemptTimeoutError, ThrottledError, TransientError

_THROTTLING_STATUSES = {429, 503}
_REQUEST_TIMEOUT_STATUS = 408
_INVALID_KEY_CODES = re.compile("InvalidAccessKeyId|InvalidToken|SignatureDoesNotMatch|TokenRefreshRequired")


class ExpiredTokenError(TransientError):
    """Not a `PermissionError`, which would state that the path stays forbidden, so that it may be skipped."""


class InvalidKeyError(PermissionError):
    """The store has refused the credentials themselves, and not only this request."""


class BadRequestError(ConnectionError):
    """Status 400. The response to HEAD has no body, so its cause may be an expired token."""


def translate_response(bucket: str, status: int, cause: str) -> OSError:
    """`cause` has the code of the error document, if the response had one."""
    if status in _THROTTLING_STATUSES:
        return ThrottledError(cause)
    if "RequestTimeTooSkewed" in cause:
        return ConnectionError(f"this machine's clock differs from that of bucket {bucket}: correct it ({cause})")
    if status >= 500 or status == _REQUEST_TIMEOUT_STATUS or "RequestTimeout" in cause:
        return TransientError(cause)
    denial = f"access to bucket {bucket} is denied: check the access key and its permissions ({cause})"
    if "ExpiredToken" in cause:
        return ExpiredTokenError(denial)
    if _INVALID_KEY_CODES.search(cause):
        return InvalidKeyError(denial)
    if status in (401, 403):
        return PermissionError(denial)
    if "NoSuchBucket" in cause:
        return BucketAbsentError(cause)
    return BadRequestError(cause) if status == 400 else ConnectionError(cause)


def translate_client_error(bucket: str, error: BaseException) -> BaseException:
    """Return the translation of an error of obstore, or any other `error` unchanged."""
    if type(error).__name__ == "PanicException":  # PyO3 does not export the class.
        return ConnectionError(f"the client of bucket {bucket} has failed: {error}")
    if isinstance(error, obstore.exceptions.PreconditionError):
        return FileNotFoundError(FILE_CHANGED_MESSAGE)
    if not isinstance(error, obstore.exceptions.BaseError | OSError):
        return error
    cause = _summarize_error(error)
    if isinstance(error, FileNotFoundError):
        return FileNotFoundError(cause)
    if match := re.search(r"status code: (\d+)", cause):
        return translate_response(bucket, int(match[1]), cause)
    if "HTTP error" not in cause:
        return ConnectionError(cause)
    return (AttemptTimeoutError if "kind: Timeout" in str(error) else TransientError)(cause)


def _summarize_error(error: Exception) -> str:
    """obstore's messages hold the response's XML, and a dump of nested errors, which alone names a network failure.

    The request's duration is removed, because a retrain's status reports each change of its reason.
    """
    message, _, dump = str(error).partition("Debug source:")
    message = re.sub(r" in [\d.]+\w?s\b", "", message)
    message = " ".join(re.sub(r"<\?.*?>|<(?!Code|Message)(\w+)>[^<]*</\1>|</?\w+>", " ", message).split())
    causes = re.findall(r'(?:source|message|error): "?(\w[\w :]*\w)', dump) if "HTTP error" in message else []
    return ": ".join([message, *causes[-1:]])
