"""The credentials of one S3 store. botocore finds them, and each is kept until its successor has arrived."""

import math
import threading
import time
from collections.abc import Callable
from typing import NamedTuple
from urllib.parse import unquote

import botocore.session
from botocore.exceptions import BotoCoreError, ClientError

_RENEWAL_MARGIN_SECONDS = 15 * 60
"""Before a stated expiry, as in the AWS SDKs."""
_REREAD_SECONDS = 5 * 60
"""The interval at which credentials without an expiry are read again, so that a rotated file takes effect."""
_MIN_LOOKUP_INTERVAL_SECONDS = 30
"""While the current credentials may still be valid."""


class AccessKey(NamedTuple):
    key_id: str
    secret: str
    token: str | None
    expiry_time: float = math.inf
    """In Unix seconds."""


class CredentialError(ConnectionError):
    """The source of the credentials has failed, or has returned invalid ones."""


class CredentialCache:
    """Any thread may call it. `find_key` returns None if no source has credentials, so that requests are unsigned."""

    def __init__(self, find_key: Callable[[], AccessKey | None], get_time: Callable[[], float] = time.time) -> None:
        self._find_key = find_key
        self._get_time = get_time
        self._lock = threading.Lock()
        """Held during a lookup."""
        self._key: AccessKey | None = None
        self._lookup_time = -math.inf
        """When the last lookup ended, with or without a result."""
        self._renewal_time = -math.inf
        self._lookup_error: CredentialError | None = None
        self._has_result = False

    def get_key(self) -> AccessKey | None:
        """Raise `CredentialError` only if the lookup fails and no unexpired key is known."""
        request_time = self._get_time()
        if request_time >= self._renewal_time or not self._is_usable():
            # A lookup may take seconds during an outage, and the other threads meanwhile use the current key.
            if self._lock.acquire(blocking=not self._is_usable()):
                try:
                    self._look_up_key(request_time)
                finally:
                    self._lock.release()
            if self._lookup_error and not self._is_usable():
                raise CredentialError(str(self._lookup_error))
        return self._key

    def replace_key(self, refused_key: AccessKey | None, *, is_invalid: bool) -> bool:
        """Look for the successor of a key whose request was refused, and return whether there is one.

        `is_invalid` means that the store has blamed the key. Other denials are usual for keys with limited permissions.
        """
        request_time = self._get_time()
        with self._lock:
            is_due = is_invalid or request_time >= self._lookup_time + _MIN_LOOKUP_INTERVAL_SECONDS
            if is_due and self._key == refused_key:
                self._look_up_key(request_time)
            return (self._key and self._key[:3]) != (refused_key and refused_key[:3])

    def _is_usable(self) -> bool:
        return self._has_result and (self._key is None or self._get_time() < self._key.expiry_time)

    def _look_up_key(self, request_time: float) -> None:
        """Threads that have waited for the lock since `request_time` share the result of one lookup."""
        if self._lookup_time > request_time:
            return
        try:
            key = self._find_key()
            if key is None and self._key is not None:  # An instance's metadata service reports an outage so.
                raise CredentialError("no source has credentials")
        except CredentialError as error:
            self._lookup_error = error
            renewal_time = -math.inf
        else:
            self._key, self._lookup_error, self._has_result = key, None, True
            renewal_time = self._get_time() + _REREAD_SECONDS
            if key is not None and math.isfinite(key.expiry_time):
                renewal_time = key.expiry_time - _RENEWAL_MARGIN_SECONDS
        self._lookup_time = self._get_time()
        self._renewal_time = max(renewal_time, self._lookup_time + _MIN_LOOKUP_INTERVAL_SECONDS)


def find_access_key(user_info: str) -> AccessKey | None:
    """Return the key in the `user_info` of a URI, or else that of the AWS SDK's first source that has one."""
    if user_info:
        key_id, _, secret = map(unquote, user_info.partition(":"))
        return _clean_key(AccessKey(key_id, secret, None))
    try:
        # A new session reads the files again, so that a rotated key takes effect.
        if (credentials := botocore.session.Session().get_credentials()) is None:
            return None
        frozen = credentials.get_frozen_credentials()
    except (BotoCoreError, ClientError, RuntimeError) as error:  # botocore raises the last for an expired result.
        raise CredentialError(str(error)) from None
    expiry = getattr(credentials, "_expiry_time", None)  # botocore has no public accessor.
    expiry_time = expiry.timestamp() if expiry else math.inf
    return _clean_key(AccessKey(frozen.access_key, frozen.secret_key, frozen.token, expiry_time))


def _clean_key(key: AccessKey) -> AccessKey:
    """Remove the line break with which a file ends. obstore panics on a value that is invalid in a header."""
    key_id, token = key.key_id.strip(), (key.token or "").strip()
    for name, value in ("access key", key_id), ("session token", token):
        if not value.isprintable():
            raise CredentialError(f"the {name} has a control character")
    return AccessKey(key_id, key.secret.strip("\r\n"), token or None, key.expiry_time)
