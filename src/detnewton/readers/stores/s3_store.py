"""S3 buckets. obstore transfers the objects, and botocore finds the credentials.

See journal/decisions/object-store-client.md.
"""

import os
import re
import ssl
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from datetime import UTC, datetime, timedelta
from functools import cache
from typing import TYPE_CHECKING, NamedTuple
from urllib.parse import parse_qsl, unquote, urlsplit

import botocore.session
import obstore
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from botocore.exceptions import BotoCoreError, ClientError, CredentialRetrievalError, NoCredentialsError

from detnewton.errors import InputError
from detnewton.readers.errors import FILE_CHANGED_MESSAGE, BucketAbsentError, ExpiredTokenError
from detnewton.readers.names import FileFormat, get_format, is_auxiliary, is_hidden
from detnewton.readers.stores.data_file import DataFile, Directory, FileStore, build_tree
from detnewton.readers.stores.s3_listing import BucketLister
from detnewton.readers.stores.s3_settings import S3Settings, resolve_settings

if TYPE_CHECKING:
    from obstore import GetOptions, ObjectMeta
    from obstore.store import ClientConfig, RetryConfig, S3Config, S3Credential

_TIMEOUT = timedelta(seconds=5)
"""For a connection, and for a response that makes no progress."""
_RETRY_CONFIG: "RetryConfig" = {
    "max_retries": 7,
    "retry_timeout": timedelta(seconds=16),
    "backoff": {"init_backoff": timedelta(milliseconds=50), "max_backoff": timedelta(seconds=2), "base": 3},
}
_CREDENTIAL_LIFETIME = timedelta(minutes=10)
"""obstore renews credentials 5 minutes before they expire."""
_BLOCK_BYTES = 2**16
"""obstore copies the blocks that it receives until they add up to this size."""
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


class _BucketClients(NamedTuple):
    objects: obstore.store.S3Store
    lister: BucketLister


class _S3Store(FileStore):
    def __init__(self, authority: str, query: str) -> None:
        self._user_info, _, self.bucket = authority.rpartition("@")
        self._options = dict(parse_qsl(query))
        if not re.fullmatch(r"[\w.-]+", self.bucket):
            raise ValueError("expected s3://BUCKET/PATH, or s3://KEY:SECRET@BUCKET/PATH with a percent-encoded SECRET")
        if unknown_names := self._options.keys() - _OPTIONS - _IGNORED_OPTIONS:
            raise ValueError(f"unknown query parameters {sorted(unknown_names)}: expected {sorted(_OPTIONS)}")
        self._client: _BucketClients | None = None
        self._credentials: S3Credential | None = None
        self._lock = threading.Lock()

    def find_file(self, path: str) -> DataFile | None:
        return self._find_object(path, renews_credentials=True)

    def find_optional_file(self, path: str) -> DataFile | None:
        """Without the permission to list, S3 denies each absent key. A renewal for each would take too long."""
        return self._find_object(path, renews_credentials=False)

    def _find_object(self, path: str, *, renews_credentials: bool) -> DataFile | None:
        try:
            with self._use_client(renews_credentials=renews_credentials) as client:
                return self._create_file(client.objects.head(key)) if (key := _get_key(path)) else None
        except FileNotFoundError:
            return None

    def may_have_prefix(self, prefix: str) -> bool:
        with suppress(PermissionError), self._use_client(renews_credentials=False) as client:
            return client.lister.find_first_object(_get_key(prefix)) is not None
        return True

    def list_directory(self, path: str) -> Directory:
        return build_tree(path, self._list_entries(path, is_recursive=False))[path]

    def list_tree(self, path: str) -> Callable[[str], Directory]:
        return build_tree(path, self._list_entries(path, is_recursive=True)).__getitem__

    def read_blocks(self, file: DataFile, start: int, stop: int) -> Iterator[memoryview]:
        options: GetOptions = {"range": (start, stop)}
        if file.has_etag:
            options["if_match"] = file.version
        with self._use_client() as client:
            for block in client.objects.get(_get_key(file.path), options=options).stream(_BLOCK_BYTES):
                yield memoryview(block)

    def write_file(self, path: str, content: bytes) -> None:
        with self._use_client() as client:
            client.objects.put(_get_key(path), content, use_multipart=False)

    def _list_entries(self, path: str, *, is_recursive: bool) -> Iterator[tuple[str, DataFile | None]]:
        """Yield the entries for `build_tree`. An unreadable key is omitted only if it holds none of `path`'s rows."""
        prefix, is_present = _get_key(path + "/"), path == self.bucket
        with self._use_client() as client:
            for page in client.lister.list_pages(prefix, is_recursive=is_recursive):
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

    @contextmanager
    def _use_client(self, *, renews_credentials: bool = True) -> Iterator[_BucketClients]:
        """Raise a subclass of `OSError`, with a short message, for each error of the libraries."""
        if _get_first_process_id() != os.getpid():  # obstore's threads do not exist in the child, and it would hang.
            raise ConnectionError("S3 cannot be used in a fork of a process that has used it: use the method 'spawn'")
        try:
            with self._lock:
                client = self._client = self._client or self._create_client()
            yield client
        except obstore.exceptions.PreconditionError:
            raise FileNotFoundError(FILE_CHANGED_MESSAGE) from None
        except (BotoCoreError, ClientError) as error:
            raise ConnectionError(f"cannot get credentials for bucket {self.bucket}: {error}") from error
        except BucketAbsentError:
            raise
        except (obstore.exceptions.BaseError, OSError) as error:
            cause = _summarize_error(error)
            if re.search(r"status code: 40[13]|ExpiredToken|InvalidToken", cause):
                if renews_credentials or "Token" in cause:
                    self._client = self._credentials = None  # The next request looks for credentials again.
                raise (ExpiredTokenError if "ExpiredToken" in cause else PermissionError)(
                    f"access to bucket {self.bucket} is denied: check the access key and its permissions ({cause})"
                ) from None
            raise (FileNotFoundError if isinstance(error, FileNotFoundError) else ConnectionError)(cause) from None
        except BaseException as error:
            if type(error).__name__ != "PanicException":  # PyO3 does not export the class.
                raise
            self._client = self._credentials = None
            raise ConnectionError(f"the client of bucket {self.bucket} has failed: {error}") from None

    def _create_client(self) -> _BucketClients:
        session = botocore.session.Session()
        settings = resolve_settings(self._options, session)
        is_signed = bool(self._user_info) or session.get_credentials() is not None
        lister = self._create_lister(settings, is_signed)
        if not (settings.endpoint or self._options.get("region")):
            # The SDKs follow a redirect to the bucket's region, and obstore does not.
            settings = settings._replace(region=lister.fetch_region() or settings.region)
            lister = self._create_lister(settings, is_signed)
        # obstore would otherwise read either endpoint from the environment.
        config: S3Config = {"region": settings.region, "skip_signature": not is_signed}
        config["endpoint"] = config["aws_endpoint_url_s3"] = self._get_endpoint(settings)
        client_options: ClientConfig = {
            "allow_http": True,
            "connect_timeout": _TIMEOUT,
            "pool_idle_timeout": 3 * _TIMEOUT,  # Dead connections in the pool would use up a request's retries.
            "read_timeout": _TIMEOUT,
            "timeout": timedelta(hours=1),
            "allow_invalid_certificates": not settings.verifies_certificates,
        }
        if settings.ca_paths:
            client_options["root_certificate"] = b"\n".join(path.read_bytes() for path in settings.ca_paths)
        objects = obstore.store.S3Store(
            self.bucket,
            config=config,
            client_options=client_options,
            retry_config=_RETRY_CONFIG,
            credential_provider=self._get_credentials,
        )
        return _BucketClients(objects, lister)

    def _get_endpoint(self, settings: S3Settings) -> str:
        prefix = f"{self.bucket}." if _is_enabled("AWS_VIRTUAL_HOSTED_STYLE_REQUEST") else ""
        suffix = ".cn" if settings.region.startswith("cn-") else ""
        return settings.endpoint or f"https://{prefix}s3.{settings.region}.amazonaws.com{suffix}"

    def _create_lister(self, settings: S3Settings, is_signed: bool) -> BucketLister:
        """It has the endpoint, the certificates and the credentials of obstore's client."""
        url = self._get_endpoint(settings).rstrip("/")
        if not _is_enabled("AWS_VIRTUAL_HOSTED_STYLE_REQUEST"):
            url += f"/{self.bucket}"
        context = ssl.create_default_context()
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT  # obstore accepts authorities without a key usage.
        for path in settings.ca_paths:
            try:
                context.load_verify_locations(path)
            except OSError as error:  # A `FileNotFoundError` would state that the requested object is absent.
                raise ConnectionError(f"cannot load the CA bundle {path}: {error}") from None
        if not settings.verifies_certificates:
            context.check_hostname, context.verify_mode = False, ssl.CERT_NONE

        def sign_request(request: AWSRequest) -> None:
            if _is_enabled("AWS_REQUEST_PAYER"):
                request.headers["x-amz-request-payer"] = "requester"
            if is_signed:
                current = self._get_credentials()
                credentials = Credentials(current["access_key_id"], current["secret_access_key"], current.get("token"))
                S3SigV4Auth(credentials, "s3", settings.region).add_auth(request)

        return BucketLister(url, sign_request, context, _TIMEOUT.total_seconds(), _RETRY_CONFIG)

    def _get_credentials(self) -> "S3Credential":
        current = self._credentials
        if current is None or (current["expires_at"] or _EPOCH) - datetime.now(UTC) <= _CREDENTIAL_LIFETIME / 2:
            current = self._credentials = self._find_credentials()
        return current

    def _find_credentials(self) -> "S3Credential":
        """A new session reads the files again, so that a rotated key takes effect."""
        if self._user_info:
            key, _, secret = map(unquote, self._user_info.partition(":"))
            token = None
        elif (credentials := botocore.session.Session().get_credentials()) is None:
            raise NoCredentialsError
        else:
            current = credentials.get_frozen_credentials()
            key, secret, token = current.access_key, current.secret_key, current.token
        return {
            "access_key_id": _clean_header_value("access key", key),
            "secret_access_key": secret.strip("\r\n"),
            "token": _clean_header_value("session token", token) if token else None,
            "expires_at": datetime.now(UTC) + _CREDENTIAL_LIFETIME,
        }


_get_store = cache(_S3Store)
_stores_lock = threading.Lock()
_get_first_process_id = cache(os.getpid)


def _clean_header_value(name: str, value: str) -> str:
    """Remove the line break with which a file ends. obstore panics on a value that is invalid in a header."""
    if not (value := value.strip()).isprintable():
        raise CredentialRetrievalError(
            provider="the configured source", error_msg=f"the {name} has a control character"
        )
    return value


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


def _is_enabled(variable: str) -> bool:
    return os.environ.get(variable, "").lower() in ("1", "true", "on", "yes", "y")


def _summarize_error(error: Exception) -> str:
    """obstore's messages hold the response's XML, and a dump of nested errors, which alone names a network failure."""
    message, _, dump = str(error).partition("Debug source:")
    message = " ".join(re.sub(r"<\?.*?>|<(?!Code|Message)(\w+)>[^<]*</\1>|</?\w+>", " ", message).split())
    causes = re.findall(r'(?:source|message|error): "?(\w[\w :]*\w)', dump) if "HTTP error" in message else []
    return ": ".join([message, *causes[-1:]])


def _get_key(path: str) -> str:
    return path.partition("/")[2]
