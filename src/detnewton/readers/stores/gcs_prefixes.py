"""Listings of GCS through its XML API, for what Arrow omits: unmarked subdirectories, and pages after an error."""

import posixpath
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from datetime import timedelta
from typing import TYPE_CHECKING
from urllib.parse import SplitResult, parse_qsl

import obstore

if TYPE_CHECKING:
    from obstore import ObjectMeta
    from obstore.store import GCSConfig


class PrefixLister:
    def __init__(self, uri: SplitResult) -> None:
        """Send no request. Raise `NotImplementedError` if obstore cannot read the credentials, as of a federation."""
        options = dict(parse_qsl(uri.query))
        config: GCSConfig = {"skip_signature": uri.username == "anonymous"}
        if endpoint := options.get("endpoint_override"):
            config["base_url"] = f"{options.get('scheme', 'https')}://{endpoint}"
        try:
            self._store = obstore.store.GCSStore(
                uri.netloc.rpartition("@")[2],
                config=config,
                client_options={"allow_http": True},
                retry_config={"retry_timeout": timedelta(seconds=float(options.get("retry_limit_seconds", 16)))},
            )
        except obstore.exceptions.BaseError as error:
            raise NotImplementedError(str(error)) from None

    def list_children(self, path: str) -> tuple[list[str], list[str]]:
        """Return the names of the subdirectories, and of the non-empty objects. `path` starts with the bucket."""
        with _translate_errors():
            result = self._store.list_with_delimiter(path.partition("/")[2] or None)
        names = [prefix.rpartition("/")[2] for prefix in result["common_prefixes"]]
        return names, list(_iterate_relative_paths(path, result["objects"]))

    def iterate_objects(self, path: str, offset: str) -> Iterator[str]:
        """Yield the paths of the non-empty objects below `path` that sort after `offset`. Both are relative to it."""
        prefix = path.partition("/")[2]
        if "//" in offset:  # obstore can neither state nor list such a name.
            return
        with _translate_errors():
            start_after = posixpath.join(prefix, offset) if offset else None
            for objects in self._store.list(prefix or None, offset=start_after, chunk_size=1):
                yield from _iterate_relative_paths(path, objects)


def _iterate_relative_paths(path: str, objects: Iterable["ObjectMeta"]) -> Iterator[str]:
    prefix = f"{path}/".partition("/")[2]
    return (item["path"].removeprefix(prefix) for item in objects if item["size"] and item["path"].startswith(prefix))


@contextmanager
def _translate_errors() -> Iterator[None]:
    try:
        yield
    except obstore.exceptions.BaseError as error:
        raise ConnectionError(str(error).partition("\n")[0]) from None
