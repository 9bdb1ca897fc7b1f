"""S3 buckets. Every request of a process to one bucket shares one request rate and one set of credentials."""

import itertools
import os
import re
import threading
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from functools import cache, lru_cache, partial
from typing import TYPE_CHECKING, TypeVar
from urllib.parse import parse_qsl, unquote, urlsplit

from detnewton.errors import InputError
from detnewton.readers.names import FileFormat, get_format, is_auxiliary, is_hidden
from detnewton.readers.stores.data_file import DataFile, Directory, FileStore, build_tree
from detnewton.readers.stores.request_retries import RequestSender, TransientError
from detnewton.readers.stores.s3_client import BucketClient
from detnewton.readers.stores.s3_credentials import AccessKey, CredentialCache, CredentialError, find_access_key
from detnewton.readers.stores.s3_errors import BadRequestError, ExpiredTokenError, InvalidKeyError
from detnewton.readers.stores.s3_listing import ListingPage, list_pages

if TYPE_CHECKING:
    from obstore import GetOptions, ObjectMeta

Result = TypeVar("Result")

_PREFIX_CACHE_SECONDS = 60
_MAX_CACHED_PREFIX_COUNT = 1024
_EPOCH = datetime.fromtimestamp(0, UTC)
_OPTIONS = {"region", "scheme", "endpoint_override", "tls_ca_file_path", "tls_ca_dir_path", "tls_verify_certificates"}
_IGNORED_OPTIONS = {"allow_bucket_creation", "allow_bucket_deletion", "allow_delayed_open", "smart_defaults"}
"""The other options of a URI for `pyarrow.fs`."""
_UNREADABLE_COMPONENT = re.compile(r"(?:^|(?<=/))(?:\.{0,2}/|\.{1,2}\Z|[^/]*[\x00-\x1f\x7f])")
"""S3 allows such a component in a key, but obstore cannot address it."""


def resolve_s3_uri(uri: str) -> tuple[FileStore, str]:
    """Return the process's one store for the bucket and the options, and `BUCKET/KEY`. Send no request."""
    parts = urlsplit(uri)
    with _stores_lock:
        store = _get_store(parts.netloc, parts.query)
    return store, store.bucket + unquote(parts.path).rstrip("/")


class _S3Store(FileStore):
    def __init__(self, authority: str, query: str) -> None:
        self._user_info, _, self.bucket = authority.rpartition("@")
        self._options = dict(parse_qsl(query))
        if not re.fullmatch(r"[\w.-]+", self.bucket):
            raise ValueError("expected s3://BUCKET/PATH, or s3://KEY:SECRET@BUCKET/PATH with a percent-encoded SECRET")
        if unknown_names := self._options.keys() - _OPTIONS - _IGNORED_OPTIONS:
            raise ValueError(f"unknown query parameters {sorted(unknown_names)}: expected {sorted(_OPTIONS)}")
        self._client: BucketClient | None = None
        self._client_lock = threading.Lock()
        self._credentials = CredentialCache(partial(find_access_key, self._user_info))
        self._sender = RequestSender()
        self._probe_prefix = lru_cache(_MAX_CACHED_PREFIX_COUNT)(self._request_prefix)
        self._prefix_lock = threading.Lock()

    def find_file(self, path: str) -> DataFile | None:
        """A refused HEAD has no body, and some stores deny absent keys, so a listing then decides."""
        if not (key := _get_key(path)):
            return None
        try:
            return self._create_file(self._send_request(lambda client: partial(client.fetch_metadata, key)))
        except FileNotFoundError:
            return None
        except (PermissionError, BadRequestError):
            item = self._find_first_object(key)
        return self._create_file(item) if item and item["path"] == key else None

    def may_have_prefix(self, prefix: str) -> bool:
        """The splits of one directory share an answer, and concurrent ones wait for it."""
        with self._prefix_lock:
            return self._probe_prefix(prefix, time.monotonic() // _PREFIX_CACHE_SECONDS)

    def _request_prefix(self, prefix: str, _cache_period: float) -> bool:
        with suppress(PermissionError):
            return self._find_first_object(_get_key(prefix)) is not None
        return True

    def list_directory(self, path: str) -> Directory:
        return build_tree(path, self._list_entries(path, is_recursive=False))[path]

    def list_tree(self, path: str) -> Callable[[str], Directory]:
        return build_tree(path, self._list_entries(path, is_recursive=True)).__getitem__

    def read_blocks(self, file: DataFile, start: int, stop: int) -> Iterator[memoryview]:
        """An interrupted response continues with a new request, which has a new deadline because bytes have arrived."""
        while start < stop:
            blocks = self._open_range(file, start, stop)
            with suppress(TransientError):
                for block in blocks:
                    self._sender.record_progress()
                    start += len(block)
                    yield block
                return

    def write_file(self, path: str, content: bytes) -> None:
        self._send_request(lambda client: partial(client.write_object, _get_key(path), content))

    def _open_range(self, file: DataFile, start: int, stop: int) -> Iterator[memoryview]:
        """Return the blocks of a response whose first block has arrived."""
        options: GetOptions = {"range": (start, stop)}
        if file.has_etag:
            options["if_match"] = file.version

        def read_first_block(client: BucketClient, key: AccessKey | None, seconds: float) -> Iterator[memoryview]:
            blocks = client.read_object(_get_key(file.path), options, key, seconds)
            return itertools.chain(list(itertools.islice(blocks, 1)), blocks)

        return self._send_request(lambda client: partial(read_first_block, client), file.observer.check_needed)

    def _find_first_object(self, prefix: str) -> "ObjectMeta | None":
        pages = list_pages(self._fetch_page, prefix, {"max-keys": "1"})
        return next((item for page in pages for item in page.objects), None)

    def _fetch_page(self, query: Mapping[str, str]) -> ListingPage:
        return self._send_request(lambda client: partial(client.fetch_page, query))

    def _list_entries(self, path: str, *, is_recursive: bool) -> Iterator[tuple[str, DataFile | None]]:
        """Yield the entries for `build_tree`. An unreadable key is omitted only if it holds none of `path`'s rows."""
        prefix, is_present = _get_key(path + "/"), path == self.bucket
        for page in list_pages(self._fetch_page, prefix, {} if is_recursive else {"delimiter": "/"}):
            is_present = is_present or bool(page.objects or page.prefixes)
            for key in page.prefixes:
                if not _UNREADABLE_COMPONENT.search(key, len(prefix)):
                    yield f"{self.bucket}/{key[:-1]}", None
            for item in page.objects:
                key = item["path"]
                if is_recursive and _UNREADABLE_COMPONENT.search(key, len(prefix)):
                    _check_unreadable_key(key, key[len(prefix) :])
                elif key.endswith("/"):  # The marker of a directory.
                    yield f"{self.bucket}/{key[:-1]}", None
                else:
                    yield f"{self.bucket}/{key}", self._create_file(item)
        if not is_present:
            raise FileNotFoundError(f"no object has the prefix {path}/")

    def _create_file(self, item: "ObjectMeta") -> DataFile:
        time_ns = (item["last_modified"] - _EPOCH) // timedelta(microseconds=1) * 1000
        etag = (item["e_tag"] or "").strip('"')
        version = f'"{etag}"' if etag and not etag.startswith("W/") else str(time_ns)  # A weak ETag never matches.
        file_format = get_format(item["path"].rpartition("/")[2])
        return DataFile(self, f"{self.bucket}/{item['path']}", item["size"], time_ns, file_format, version)

    def _send_request(
        self,
        bind_request: Callable[[BucketClient], Callable[[AccessKey | None, float], Result]],
        check_needed: Callable[[], object] | None = None,
    ) -> Result:
        """`bind_request` returns the function that makes one attempt with an access key and a timeout in seconds."""
        if _get_first_process_id() != os.getpid():  # obstore's threads do not exist in the child, and it would hang.
            raise ConnectionError("S3 cannot be used in a fork of a process that has used it: use the method 'spawn'")

        def make_attempt(timeout_seconds: float) -> Result:
            request = bind_request(self._get_client(timeout_seconds))
            key = self._get_access_key()
            try:
                return request(key, timeout_seconds)
            except (PermissionError, ExpiredTokenError) as error:
                is_invalid = isinstance(error, InvalidKeyError | ExpiredTokenError)
                if not self._credentials.replace_key(key, is_invalid=is_invalid):
                    raise
            return request(self._get_access_key(), timeout_seconds)

        return self._sender.send_request(make_attempt, check_needed)

    def _get_client(self, timeout_seconds: float) -> BucketClient:
        with self._client_lock:
            self._client = self._client or BucketClient(self.bucket, self._options, timeout_seconds)
            return self._client

    def _get_access_key(self) -> AccessKey | None:
        try:
            return self._credentials.get_key()
        except CredentialError as error:
            raise ConnectionError(f"cannot get credentials for bucket {self.bucket}: {error}") from None


_get_store = cache(_S3Store)
_stores_lock = threading.Lock()
_get_first_process_id = cache(os.getpid)


def _check_unreadable_key(key: str, relative_key: str) -> None:
    """Raise `InputError` unless a listing would skip the object anyway."""
    *directories, name = relative_key.split("/")
    is_skipped = any(is_hidden(item) and item not in (".", "..") and "=" not in item for item in directories)
    is_marker = is_hidden(name) and (name[0] == "." or get_format(name) is FileFormat.UNKNOWN)
    if name and not (is_skipped or is_marker or is_auxiliary(name)):
        raise InputError(
            f"the object {key!r} may hold rows, but it cannot be read: rename it so that its key has no '//', "
            "no component '.' or '..', and no control character"
        )


def _get_key(path: str) -> str:
    return path.partition("/")[2]
