"""ListObjectsV2 with a check of every page. obstore's own listing takes any XML document for a last page."""

import ipaddress
import random
import ssl
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import suppress
from datetime import datetime
from http import HTTPStatus
from http.client import HTTPException
from typing import TYPE_CHECKING, NamedTuple
from urllib.error import HTTPError
from urllib.parse import quote, unquote_plus, urlencode, urlsplit
from xml.etree import ElementTree

from botocore.awsrequest import AWSRequest

from detnewton.readers.errors import BucketAbsentError

if TYPE_CHECKING:
    from obstore import ObjectMeta
    from obstore.store import RetryConfig

_DEFAULT_PORTS = {"http": 80, "https": 443}
_MAX_CAUSE_LENGTH = 300
_MAX_ERROR_BYTES = 2**16
_TRANSIENT_STATUSES = {HTTPStatus.REQUEST_TIMEOUT, HTTPStatus.TOO_MANY_REQUESTS}


class ListingPage(NamedTuple):
    objects: list["ObjectMeta"]
    prefixes: list[str]
    """Each ends with the delimiter."""
    next_token: str
    """Empty in the last page."""


class ListingRefusedError(OSError):
    """The server's answer would be the same for a repeated request."""


class BucketLister:
    def __init__(
        self,
        bucket_url: str,
        sign_request: Callable[[AWSRequest], None],
        tls_context: ssl.SSLContext,
        timeout_seconds: float,
        retry_config: "RetryConfig",
    ) -> None:
        self._bucket_url = _normalize_host(bucket_url)
        self._sign_request = sign_request
        self._opener = urllib.request.build_opener(
            urllib.request.ProxyHandler(_find_proxies(self._bucket_url)),
            urllib.request.HTTPSHandler(context=tls_context),
        )
        self._timeout_seconds = timeout_seconds
        self._retry_config = retry_config

    def list_pages(self, prefix: str, *, is_recursive: bool, page_size: int | None = None) -> Iterator[ListingPage]:
        """Yield every page of the keys that start with `prefix`, or raise `OSError`."""
        query = {"list-type": "2", "encoding-type": "url", "prefix": prefix}
        query |= {} if is_recursive else {"delimiter": "/"}
        query |= {"max-keys": str(page_size)} if page_size else {}
        used_tokens: set[str] = set()
        while True:
            page = self._fetch_with_retries(query)
            if page.next_token in used_tokens:
                raise ConnectionError("the server repeats a continuation token, so the listing would not end")
            yield page
            if not page.next_token:
                return
            used_tokens.add(page.next_token)
            query["continuation-token"] = page.next_token

    def find_first_object(self, prefix: str) -> "ObjectMeta | None":
        pages = self.list_pages(prefix, is_recursive=True, page_size=1)
        return next((item for page in pages for item in page.objects), None)

    def fetch_region(self) -> str | None:
        """Return the bucket's region, which AWS also states in a redirect or a refusal."""
        request = urllib.request.Request(self._bucket_url, method="HEAD")
        try:
            response = self._opener.open(request, timeout=self._timeout_seconds)
        except HTTPError as error:
            response = error
        with response:
            region: str | None = response.headers.get("x-amz-bucket-region")
            if region is None and response.status >= HTTPStatus.INTERNAL_SERVER_ERROR:
                raise ConnectionError(f"cannot get the region of the bucket: status code: {response.status}")
            return region

    def _fetch_with_retries(self, query: dict[str, str]) -> ListingPage:
        config, backoff = self._retry_config, self._retry_config["backoff"]
        deadline, retry_count = time.monotonic() + config["retry_timeout"].total_seconds(), 0
        while True:
            self._sign_request(request := AWSRequest("GET", f"{self._bucket_url}?{urlencode(query, quote_via=quote)}"))
            try:
                return self._fetch_page(request, query["prefix"])
            except (ListingRefusedError, BucketAbsentError):
                raise
            except (OSError, HTTPException, ElementTree.ParseError, ValueError) as error:
                if retry_count == config["max_retries"] or time.monotonic() > deadline:
                    cause = f"{type(error).__name__}: {error}"[:_MAX_CAUSE_LENGTH]
                    raise ConnectionError(f"the listing has failed after {retry_count} retries: {cause}") from None
            delay = min(backoff["init_backoff"] * backoff["base"] ** retry_count, backoff["max_backoff"])
            time.sleep(delay.total_seconds() * random.uniform(0.5, 1))
            retry_count += 1

    def _fetch_page(self, signed: AWSRequest, prefix: str) -> ListingPage:
        request = urllib.request.Request(signed.url)
        for name, value in signed.headers.items():
            request.add_unredirected_header(name, value)
        try:
            with self._opener.open(request, timeout=self._timeout_seconds) as response:
                return _decode_page(response.read(), prefix)
        except HTTPError as error:
            with error:
                cause = f"status code: {error.code}: {_describe_document(error.read(_MAX_ERROR_BYTES))}"
            if error.code >= 500 or error.code in _TRANSIENT_STATUSES or "RequestTimeout" in cause:
                raise ConnectionError(cause) from None
            raise (BucketAbsentError if "NoSuchBucket" in cause else ListingRefusedError)(cause) from None


def _normalize_host(url: str) -> str:
    """botocore signs the host in lower case and without a default port, and urllib sends it as the URL has it."""
    parts = urlsplit(url)
    return parts._replace(netloc=parts.netloc.lower().removesuffix(f":{_DEFAULT_PORTS.get(parts.scheme)}")).geturl()


def _find_proxies(url: str) -> dict[str, str]:
    """Choose the proxy as obstore does. urllib and botocore ignore `ALL_PROXY`, and address ranges in `NO_PROXY`."""
    parts, proxies = urlsplit(url), urllib.request.getproxies()
    for entry in proxies.get("no", "").split(","):
        with suppress(ValueError):  # urllib compares the names.
            if ipaddress.ip_address(parts.hostname or "") in ipaddress.ip_network(entry.strip(), strict=False):
                return {}
    proxy = proxies.get(parts.scheme) or proxies.get("all")
    return {parts.scheme: proxy} if proxy else {}


def _decode_page(content: bytes, prefix: str) -> ListingPage:
    """Raise `ValueError` or `ParseError` unless `content` is a whole page that states whether another follows."""
    root = ElementTree.fromstring(content)
    if not root.tag.endswith("ListBucketResult"):
        raise ValueError(f"the response is not a listing: {_describe_document(content)}")
    namespace = root.tag.removesuffix("ListBucketResult")
    is_encoded = root.findtext(namespace + "EncodingType") == "url"

    def read_field(element: ElementTree.Element, name: str) -> str:
        if not (text := element.findtext(namespace + name)):
            raise ValueError(f"the listing lacks the element {name}")
        return text

    def read_key(element: ElementTree.Element, name: str) -> str:
        key = unquote_plus(read_field(element, name)) if is_encoded else read_field(element, name)
        if not key.startswith(prefix):
            raise ValueError(f"the listing of the prefix {prefix!r} has the key {key!r}")
        return key

    objects: list[ObjectMeta] = [
        {
            "path": read_key(item, "Key"),
            "size": int(read_field(item, "Size")),
            "last_modified": datetime.fromisoformat(read_field(item, "LastModified")),
            "e_tag": item.findtext(namespace + "ETag"),
            "version": None,
        }
        for item in root.findall(namespace + "Contents")
    ]
    prefixes = [read_key(item, "Prefix") for item in root.findall(namespace + "CommonPrefixes")]
    is_last = read_field(root, "IsTruncated").lower() == "false"
    return ListingPage(objects, prefixes, "" if is_last else read_field(root, "NextContinuationToken"))


def _describe_document(content: bytes) -> str:
    """Return the code and the message of an error document. Its other elements may repeat the credentials."""
    try:
        root = ElementTree.fromstring(content)
    except ElementTree.ParseError:
        return "the body is not XML"
    words = f"{root.findtext('{*}Code', root.tag)} {root.findtext('{*}Message', '')}".split()
    return " ".join(words)[:_MAX_CAUSE_LENGTH]
