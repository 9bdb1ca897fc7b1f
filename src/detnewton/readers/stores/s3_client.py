"""Single attempts at S3 requests. obstore transfers the objects: see journal/decisions/object-store-client.md."""

import os
import ssl
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from datetime import timedelta
from functools import lru_cache
from typing import TYPE_CHECKING

import botocore.session
import obstore
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from botocore.exceptions import BotoCoreError

from detnewton.readers.stores.s3_credentials import AccessKey
from detnewton.readers.stores.s3_errors import translate_client_error
from detnewton.readers.stores.s3_listing import BucketLister, ListingPage
from detnewton.readers.stores.s3_settings import S3Settings, resolve_settings

if TYPE_CHECKING:
    from obstore import GetOptions, ObjectMeta
    from obstore.store import ClientConfig, S3Config, S3Credential

_BLOCK_BYTES = 2**16
"""obstore copies the blocks that it receives until they add up to this size."""
_POOL_IDLE_TIMEOUT = timedelta(seconds=15)
"""Each dead connection in the pool would cost an attempt."""
_MAX_CLIENT_COUNT = 8


class BucketClient:
    """No method retries. Each raises a subclass of `OSError` with a short message: see `s3_errors.py`."""

    def __init__(self, bucket: str, options: Mapping[str, str], timeout_seconds: float) -> None:
        """`options` are the query parameters of the URI. This may request the bucket's region."""
        self._bucket = bucket
        try:
            self._settings = resolve_settings(options, botocore.session.Session())
        except BotoCoreError as error:
            raise ConnectionError(f"cannot read the AWS settings for bucket {bucket}: {error}") from None
        self._lister = self._create_lister()
        if not (self._settings.endpoint or options.get("region")):
            # The SDKs follow a redirect to the bucket's region, and obstore does not.
            region = self._lister.fetch_region(timeout_seconds)
            self._settings = self._settings._replace(region=region or self._settings.region)
            self._lister = self._create_lister()
        # An obstore client has fixed timeouts, and would keep a replaced key until its expiry.
        self._get_object_store = lru_cache(_MAX_CLIENT_COUNT)(self._create_object_store)

    def fetch_metadata(self, key: str, access_key: AccessKey | None, timeout_seconds: float) -> "ObjectMeta":
        with self._translate_errors():
            return self._get_object_store(access_key, timeout_seconds).head(key)

    def read_object(
        self, key: str, options: "GetOptions", access_key: AccessKey | None, timeout_seconds: float
    ) -> Iterator[memoryview]:
        with self._translate_errors():
            response = self._get_object_store(access_key, timeout_seconds).get(key, options=options)
            for block in response.stream(_BLOCK_BYTES):
                yield memoryview(block)

    def write_object(self, key: str, content: bytes, access_key: AccessKey | None, timeout_seconds: float) -> None:
        with self._translate_errors():
            self._get_object_store(access_key, timeout_seconds).put(key, content, use_multipart=False)

    def fetch_page(self, query: Mapping[str, str], access_key: AccessKey | None, timeout_seconds: float) -> ListingPage:
        def sign_request(request: AWSRequest) -> None:
            if _is_enabled("AWS_REQUEST_PAYER"):
                request.headers["x-amz-request-payer"] = "requester"
            if access_key:
                credentials = Credentials(access_key.key_id, access_key.secret, access_key.token)
                S3SigV4Auth(credentials, "s3", self._settings.region).add_auth(request)

        return self._lister.fetch_page(query, sign_request, timeout_seconds)

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except BaseException as error:
            if (translated := translate_client_error(self._bucket, error)) is error:
                raise
            raise translated from None

    def _create_object_store(self, access_key: AccessKey | None, timeout_seconds: float) -> obstore.store.S3Store:
        settings = self._settings
        # obstore would otherwise read either endpoint, and parts of the credentials, from the environment.
        config: S3Config = {"region": settings.region, "skip_signature": access_key is None}
        config["endpoint"] = config["aws_endpoint_url_s3"] = _get_endpoint(self._bucket, settings)

        def get_credential() -> "S3Credential":
            key_id, secret, token, _ = access_key or AccessKey("", "", None)
            return {"access_key_id": key_id, "secret_access_key": secret, "token": token, "expires_at": None}

        client_options: ClientConfig = {
            "allow_http": True,
            "connect_timeout": timedelta(seconds=timeout_seconds),
            "pool_idle_timeout": _POOL_IDLE_TIMEOUT,
            "read_timeout": timedelta(seconds=timeout_seconds),
            "timeout": timedelta(hours=1),
            "allow_invalid_certificates": not settings.verifies_certificates,
        }
        if settings.ca_paths:
            client_options["root_certificate"] = b"\n".join(path.read_bytes() for path in settings.ca_paths)
        return obstore.store.S3Store(
            self._bucket,
            config=config,
            client_options=client_options,
            retry_config={"max_retries": 0},  # Its own retries would bypass the process's request rate.
            credential_provider=get_credential,
        )

    def _create_lister(self) -> BucketLister:
        """Create a lister with the endpoint and the certificates of obstore's client."""
        url = _get_endpoint(self._bucket, self._settings).rstrip("/")
        if not _is_enabled("AWS_VIRTUAL_HOSTED_STYLE_REQUEST"):
            url += f"/{self._bucket}"
        context = ssl.create_default_context()
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT  # obstore accepts authorities without a key usage.
        for path in self._settings.ca_paths:
            try:
                context.load_verify_locations(path)
            except OSError as error:  # A `FileNotFoundError` would state that the requested object is absent.
                raise ConnectionError(f"cannot load the CA bundle {path}: {error}") from None
        if not self._settings.verifies_certificates:
            context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        return BucketLister(self._bucket, url, context)


def _get_endpoint(bucket: str, settings: S3Settings) -> str:
    prefix = f"{bucket}." if _is_enabled("AWS_VIRTUAL_HOSTED_STYLE_REQUEST") else ""
    suffix = ".cn" if settings.region.startswith("cn-") else ""
    return settings.endpoint or f"https://{prefix}s3.{settings.region}.amazonaws.com{suffix}"


def _is_enabled(variable: str) -> bool:
    return os.environ.get(variable, "").lower() in ("1", "true", "on", "yes", "y")
