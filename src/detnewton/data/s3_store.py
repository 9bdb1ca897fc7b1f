"""S3 buckets. obstore sends the requests, and botocore finds the credentials. See journal/object-store-client.md."""

import itertools
import os
import re
import threading
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from functools import cache
from pathlib import Path
from typing import TYPE_CHECKING
from urllib.parse import parse_qsl, unquote, urlsplit

import botocore.session
import obstore
from botocore.exceptions import BotoCoreError, ClientError, NoCredentialsError
from pyarrow import fs

from detnewton.data.data_file import DataFile, Directory, FileStore, build_tree
from detnewton.data.errors import FILE_CHANGED_MESSAGE
from detnewton.data.names import get_format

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
        self._client: obstore.store.S3Store | None = None
        self._lock = threading.Lock()

    def find_file(self, path: str) -> DataFile | None:
        try:
            with self._use_client() as client:
                return self._create_file(client.head(key)) if (key := _get_key(path)) else None
        except FileNotFoundError:
            return None

    def list_directory(self, path: str) -> Directory:
        with self._use_client() as client:
            listing = client.list_with_delimiter(_get_key(path))
        return self._build_tree(path, listing["objects"], listing["common_prefixes"])[path]

    def list_tree(self, path: str) -> Callable[[str], Directory]:
        with self._use_client() as client:
            pages = client.list(_get_key(path), chunk_size=1000)
            return self._build_tree(path, (item for page in pages for item in page), []).__getitem__

    def read_blocks(self, file: DataFile, start: int, stop: int) -> Iterator[memoryview]:
        options: GetOptions = {"range": (start, stop)}
        if file.has_etag:
            options["if_match"] = file.version
        with self._use_client() as client:
            for block in client.get(_get_key(file.path), options=options).stream(_BLOCK_BYTES):
                yield memoryview(block)

    def write_file(self, path: str, content: bytes) -> None:
        with self._use_client() as client:
            client.put(_get_key(path), content, use_multipart=False)

    def _build_tree(self, path: str, objects: Iterable["ObjectMeta"], prefixes: Iterable[str]) -> dict[str, Directory]:
        files = list(map(self._create_file, objects))
        directories = [(f"{self.bucket}/{prefix}", None) for prefix in prefixes]
        if not files and not directories and path != self.bucket:
            raise FileNotFoundError(f"no object has the prefix {path}/")
        return build_tree(path, itertools.chain(directories, ((file.path, file) for file in files)))

    def _create_file(self, item: "ObjectMeta") -> DataFile:
        time_ns = (item["last_modified"] - _EPOCH) // timedelta(microseconds=1) * 1000
        etag = (item["e_tag"] or "").strip('"')
        version = f'"{etag}"' if etag and not etag.startswith("W/") else str(time_ns)  # A weak ETag never matches.
        file_format = get_format(item["path"].rpartition("/")[2])
        return DataFile(self, f"{self.bucket}/{item['path']}", item["size"], time_ns, file_format, version)

    @contextmanager
    def _use_client(self) -> Iterator[obstore.store.S3Store]:
        """Raise a subclass of `OSError`, with a short message, for each error of the libraries."""
        try:
            with self._lock:
                client = self._client = self._client or self._create_client()
            yield client
        except obstore.exceptions.PreconditionError:
            raise FileNotFoundError(FILE_CHANGED_MESSAGE) from None
        except (BotoCoreError, ClientError) as error:
            raise ConnectionError(f"cannot get credentials for bucket {self.bucket}: {error}") from error
        except (obstore.exceptions.BaseError, OSError) as error:
            cause = _summarize_error(error)
            if re.search(r"status code: 40[13]|ExpiredToken|InvalidToken", cause):
                self._client = None  # The next request looks for credentials again.
                raise PermissionError(
                    f"access to bucket {self.bucket} is denied: check the access key and its permissions ({cause})"
                ) from None
            raise (FileNotFoundError if isinstance(error, FileNotFoundError) else ConnectionError)(cause) from None

    def _create_client(self) -> obstore.store.S3Store:
        options, environment = self._options, os.environ
        scheme = options.get("scheme", "https")
        endpoint = (
            options.get("endpoint_override")
            or environment.get("AWS_ENDPOINT_URL_S3")
            or environment.get("AWS_ENDPOINT_URL")
        )
        session = botocore.session.Session()
        if endpoint:
            region = options.get("region") or environment.get("AWS_REGION") or session.get_config_variable("region")
        else:
            region = options.get("region") or fs.resolve_s3_region(self.bucket)
        config: S3Config = {"region": region or "us-east-1"}
        if endpoint:
            config["endpoint"] = config["aws_endpoint_url_s3"] = (
                endpoint if "://" in endpoint else f"{scheme}://{endpoint}"
            )
        elif region.startswith("cn-"):
            config["endpoint"] = f"https://s3.{region}.amazonaws.com.cn"
        client_options: ClientConfig = {
            "allow_http": True,
            "connect_timeout": _TIMEOUT,
            "pool_idle_timeout": 3 * _TIMEOUT,  # Dead connections in the pool would use up a request's retries.
            "read_timeout": _TIMEOUT,
            "timeout": timedelta(hours=1),
            "allow_invalid_certificates": options.get("tls_verify_certificates", "").lower() in ("false", "0"),
        }
        ca_paths = list(Path(options["tls_ca_dir_path"]).glob("*.[0-9]")) if "tls_ca_dir_path" in options else []
        ca_paths += [Path(options["tls_ca_file_path"])] if "tls_ca_file_path" in options else []
        if ca_paths:
            client_options["root_certificate"] = b"\n".join(path.read_bytes() for path in ca_paths)
        config["skip_signature"] = not self._user_info and session.get_credentials() is None
        return obstore.store.S3Store(
            self.bucket,
            config=config,
            client_options=client_options,
            retry_config=_RETRY_CONFIG,
            credential_provider=self._find_credentials,
        )

    def _find_credentials(self) -> "S3Credential":
        """A new session reads the files again, so that a rotated key takes effect."""
        if self._user_info:
            key, _, secret = map(unquote, self._user_info.partition(":"))
            return {"access_key_id": key, "secret_access_key": secret, "expires_at": None}
        if (credentials := botocore.session.Session().get_credentials()) is None:
            raise NoCredentialsError
        current = credentials.get_frozen_credentials()
        return {
            "access_key_id": current.access_key,
            "secret_access_key": current.secret_key,
            "token": current.token,
            "expires_at": datetime.now(UTC) + _CREDENTIAL_LIFETIME,
        }


_get_store = cache(_S3Store)
_stores_lock = threading.Lock()


def _summarize_error(error: Exception) -> str:
    """obstore's messages hold the response's XML, and a dump of nested errors, which alone names a network failure."""
    message, _, dump = str(error).partition("Debug source:")
    message = " ".join(re.sub(r"<\?.*?>|<(?!Code|Message)(\w+)>[^<]*</\1>|</?\w+>", " ", message).split())
    causes = re.findall(r'(?:source|message|error): "?(\w[\w :]*\w)', dump) if "HTTP error" in message else []
    return ": ".join([message, *causes[-1:]])


def _get_key(path: str) -> str:
    return path.partition("/")[2]
