"""Listings of GCS through its XML API, for what Arrow omits: unmarked subdirectories, and pages after an error."""

import posixpath
import re
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from datetime import timedelta
from typing import TYPE_CHECKING
from urllib.parse import SplitResult, parse_qsl
from urllib.request import urlopen
from xml.etree import ElementTree

import obstore

if TYPE_CHECKING:
    from obstore import ObjectMeta
    from obstore.store import GCSConfig

_TIMEOUT_SECONDS = 10
_MAX_REQUEST_COUNT = 4
"""For the end of one listing. A directory that is being written may have a newer object in every response."""


class UnsupportedApiError(NotImplementedError):
    """The endpoint has no XML API."""


class PrefixLister:
    """A method raises `NotImplementedError` if this API cannot list its `path`."""

    def __init__(self, uri: SplitResult) -> None:
        """Send no request. Raise `NotImplementedError` if obstore cannot read the credentials, as of a federation."""
        self._has_answered = False
        self._emulator_url: str | None = None
        options = dict(parse_qsl(uri.query))
        config: GCSConfig = {"skip_signature": uri.username == "anonymous"}
        if endpoint := options.get("endpoint_override"):
            config["base_url"] = f"{options.get('scheme', 'https')}://{endpoint}"
            self._emulator_url = f"{config['base_url']}/{uri.netloc.rpartition('@')[2]}?list-type=2"
        try:
            self._store = obstore.store.GCSStore(
                uri.netloc.rpartition("@")[2],
                config=config,
                client_options={"allow_http": True},
                retry_config={"retry_timeout": timedelta(seconds=float(options["retry_limit_seconds"]))},
            )
        except obstore.exceptions.BaseError as error:
            raise NotImplementedError(str(error)) from None

    def is_stub(self) -> bool:
        """Return whether an overridden endpoint lists its bucket as empty. obstore reports an error document so too."""
        if self._emulator_url is None:
            return False
        with suppress(OSError, ElementTree.ParseError), urlopen(self._emulator_url, timeout=_TIMEOUT_SECONDS) as page:
            root = ElementTree.parse(page).getroot()
            return root.tag.endswith("ListBucketResult") and root.find("{*}Contents") is None
        return False

    def list_children(self, path: str) -> tuple[list[str], list[str]]:
        """Return the names of the subdirectories, and of the non-empty objects. `path` starts with the bucket."""
        with self._translate_errors():
            result = self._store.list_with_delimiter(path.partition("/")[2] or None)
        names = [prefix.rpartition("/")[2] for prefix in result["common_prefixes"]]
        return names, list(_iterate_relative_paths(path, result["objects"]))

    def list_objects_after(self, path: str, last_name: str) -> list[str] | None:
        """Return the non-empty objects below `path` from about `last_name` on, which ends with "/" for a subdirectory.

        obstore takes an error document for an empty last page. Each request therefore starts before an object that is
        known to exist, and the result is None if that is absent. All paths are relative to `path`.
        """
        offset = last_name[:-1]
        if last_name.endswith("/"):
            if next(self._iterate_objects(path, offset), None) is None:
                return None
            offset, last_name = f"{offset}0", ""  # "0" follows "/", so this skips the subdirectory's objects.
        objects: list[ObjectMeta] = []
        for _ in range(_MAX_REQUEST_COUNT):
            if not (batch := list(self._iterate_objects(path, offset))):
                return None if last_name else []
            objects += batch
            previous_name, last_name = last_name, batch[-1]["path"].removeprefix(f"{path}/".partition("/")[2])
            if last_name == previous_name or len(batch) == 1:
                break
            offset = last_name[:-1]
        return list(_iterate_relative_paths(path, objects))

    def _iterate_objects(self, path: str, offset: str) -> Iterator["ObjectMeta"]:
        prefix = path.partition("/")[2]
        with self._translate_errors():
            start_after = posixpath.join(prefix, offset) if offset else None
            for objects in self._store.list(prefix or None, offset=start_after, chunk_size=1):
                self._has_answered = True
                yield from objects

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except (obstore.exceptions.InvalidPathError, ValueError) as error:  # A name has "//", or a component ".".
            raise NotImplementedError(str(error)) from None
        except (obstore.exceptions.BaseError, FileNotFoundError) as error:
            message = str(error).partition("\n")[0]
            if self._has_answered or not (match := re.search("status code: (400|404|405|501)", message)):
                raise ConnectionError(f"the listing is incomplete: {message}") from None
            # Status 404 may also be that of a bucket that has yet to be created.
            raise (UnsupportedApiError if match[1] in ("405", "501") else NotImplementedError)(message) from None
        self._has_answered = True


def _iterate_relative_paths(path: str, objects: Iterable["ObjectMeta"]) -> Iterator[str]:
    prefix = f"{path}/".partition("/")[2]
    return (item["path"].removeprefix(prefix) for item in objects if item["size"] and item["path"].startswith(prefix))
