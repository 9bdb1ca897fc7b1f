"""ListObjectsV2 with a check of every page. obstore's own listing takes any XML document for a last page."""

import ipaddress
import ssl
import urllib.request
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from datetime import datetime
from http import HTTPStatus
from http.client import HTTPException
from typing import TYPE_CHECKING, NamedTuple
from urllib.error import HTTPError
from urllib.parse import quote, unquote_plus, urlencode, urlsplit
from xml.etree import ElementTree

from botocore.awsrequest import AWSRequest

from detnewton.readers.stores.request_retries import AttemptTimeoutError, TransientError
from detnewton.readers.stores.s3_errors import translate_response

if TYPE_CHECKING:
    from obstore import ObjectMeta

_DEFAULT_PORTS = {"http": 80, "https": 443}
_MAX_CAUSE_LENGTH = 300
_MAX_ERROR_BYTES = 2**16


class ListingPage(NamedTuple):
    objects: list["ObjectMeta"]
    prefixes: list[str]
    """Each ends with the delimiter."""
    next_token: str
    """Empty in the last page."""


def list_pages(
    fetch_page: Callable[[Mapping[str, str]], ListingPage], prefix: str, options: Mapping[str, str]
) -> Iterator[ListingPage]:
    """Yield every page of the keys that start with `prefix`. `options` are further query parameters."""
    query = {"list-type": "2", "encoding-type": "url", "prefix": prefix, **options}
    used_tokens: set[str] = set()
    while True:
        page = fetch_page(query)
        if page.next_token in used_tokens:
            raise ConnectionError("the server repeats a continuation token, so the listing would not end")
        yield page
        if not page.next_token:
            return
        used_tokens.add(page.next_token)
        query["continuation-token"] = page.next_token


class BucketLister:
    """Each method makes one attempt."""

    def __init__(self, bucket: str, bucket_url: str, tls_context: ssl.SSLContext) -> None:
        self._bucket = bucket
        self._bucket_url = _normalize_host(bucket_url)
        self._opener = urllib.request.build_opener(
            urllib.request.ProxyHandler(_find_proxies(self._bucket_url)),
            urllib.request.HTTPSHandler(context=tls_context),
        )

    def fetch_region(self, timeout_seconds: float) -> str | None:
        """Return the bucket's region, which AWS also states in a redirect or a refusal."""
        request = urllib.request.Request(self._bucket_url, method="HEAD")
        with _translate_transfer_errors("cannot get the region of the bucket"):
            try:
                response = self._opener.open(request, timeout=timeout_seconds)
            except HTTPError as error:
                response = error
        with response:
            region: str | None = response.headers.get("x-amz-bucket-region")
        if region is None and response.status >= HTTPStatus.INTERNAL_SERVER_ERROR:
            cause = f"cannot get the region of the bucket: status code: {response.status}"
            raise translate_response(self._bucket, response.status, cause)
        return region

    def fetch_page(
        self, query: Mapping[str, str], sign_request: Callable[[AWSRequest], None], timeout_seconds: float
    ) -> ListingPage:
        signed = AWSRequest("GET", f"{self._bucket_url}?{urlencode(query, quote_via=quote)}")
        sign_request(signed)
        request = urllib.request.Request(signed.url)
        for name, value in signed.headers.items():
            request.add_unredirected_header(name, value)
        with _translate_transfer_errors("the listing has failed"):
            try:
                with self._opener.open(request, timeout=timeout_seconds) as response:
                    return _decode_page(response.read(), query["prefix"])
            except HTTPError as error:
                with error:
                    status, document = error.code, error.read(_MAX_ERROR_BYTES)
        raise translate_response(self._bucket, status, f"status code: {status}: {_describe_document(document)}")


@contextmanager
def _translate_transfer_errors(context: str) -> Iterator[None]:
    try:
        yield
    except (OSError, HTTPException, ElementTree.ParseError, ValueError) as error:
        is_timeout = isinstance(getattr(error, "reason", error), TimeoutError)
        cause = f"{type(error).__name__}: {error}"[:_MAX_CAUSE_LENGTH]
        raise (AttemptTimeoutError if is_timeout else TransientError)(f"{context}: {cause}") from None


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
