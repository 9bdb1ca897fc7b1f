"""The store that a path or a URI names, and the stores other than S3."""

import os
import re
import stat
import time
import uuid
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import lru_cache
from itertools import filterfalse
from typing import TYPE_CHECKING
from urllib.parse import SplitResult, parse_qsl, urlsplit

from pyarrow import NativeFile, fs

from detnewton.errors import InputError
from detnewton.readers.errors import DataUnavailableError
from detnewton.readers.names import get_format, sort_names
from detnewton.readers.stores.data_file import DataFile, Directory, FileStore, build_tree

if TYPE_CHECKING:
    from detnewton.readers.stores.gcs_prefixes import PrefixLister

URI_SCHEME = re.compile(r"[A-Za-z][A-Za-z0-9+.-]*://")
_URL_QUERY = re.compile(r"(https?://[^\s?]+)\?[^\s']+")
_AZURE_REFUSAL = re.compile(r"Azure Error: \[\w*\] 40[13] .*")
_AZURE_VERSION_SECONDS = 1.0
"""The resolution of its modification times."""
_GCS_RETRY_LIMIT_SECONDS = 16
"""Unless the URI has `retry_limit_seconds`. Arrow's default is 15 minutes."""
_MAX_LISTING_COUNT = 4
_BLOCK_BYTES = 8 * 2**20
_LOCAL_BLOCK_BYTES = 2**20
"""Each stalled read holds one block, and all of them may resume at once."""


@contextmanager
def _translate_arrow_errors() -> Iterator[None]:
    """Arrow quotes Azure's URLs with their SAS token, and reports Azure's refusals as a plain `OSError`."""
    try:
        yield
    except OSError as error:
        message = _URL_QUERY.sub(r"\1", str(error))
        if refusal := _AZURE_REFUSAL.search(message):
            raise PermissionError(f"access is denied: {refusal[0]}") from None
        if message != str(error):
            raise (ConnectionError if type(error) is OSError else type(error))(message) from None
        raise


class _ArrowStore(FileStore):
    def __init__(self, filesystem: fs.FileSystem) -> None:
        self._filesystem = filesystem

    @_translate_arrow_errors()
    def find_file(self, path: str) -> DataFile | None:
        self._wait_for_final_versions([entry := self._filesystem.get_file_info(path)])
        return self._create_file(entry)

    def list_directory(self, path: str) -> Directory:
        return self._list_entries(path, is_recursive=False)[path]

    def list_tree(self, path: str) -> Callable[[str], Directory]:
        if (file := self.find_file(path)) and file.size:
            raise NotADirectoryError(path)
        return self._list_entries(path, is_recursive=True).__getitem__

    @_translate_arrow_errors()
    def _list_entries(self, path: str, *, is_recursive: bool) -> dict[str, Directory]:
        """For an absent directory of GCS, Arrow would raise the same plain `OSError` as for an outage."""
        entries = self._fetch_entries(fs.FileSelector(path, allow_not_found=True, recursive=is_recursive))
        if not entries and self._filesystem.get_file_info(path).type != fs.FileType.Directory:
            raise FileNotFoundError(f"no object has the prefix {path}/")
        self._wait_for_final_versions(entries)
        return build_tree(path, ((entry.path.rstrip("/"), self._create_file(entry)) for entry in entries))

    def _fetch_entries(self, selector: fs.FileSelector) -> list[fs.FileInfo]:
        return list(self._filesystem.get_file_info(selector))

    def read_blocks(self, file: DataFile, start: int, stop: int) -> Iterator[memoryview]:
        block_bytes = _LOCAL_BLOCK_BYTES if self.is_local else _BLOCK_BYTES
        with _translate_arrow_errors(), self._filesystem.open_input_file(file.path) as source:
            self._check_encoding(source)
            for offset in range(start, stop, block_bytes):
                yield memoryview(source.read_at(min(block_bytes, stop - offset), offset))

    def _wait_for_final_versions(self, entries: list[fs.FileInfo]) -> None:
        """Return once no rewrite of one of `entries` can keep its version."""

    def _check_encoding(self, source: NativeFile) -> None:
        """Raise `InputError` if the store would send other bytes than the stored ones, whose size it lists."""

    @_translate_arrow_errors()
    def write_file(self, path: str, content: bytes) -> None:
        """An object store commits an upload as a whole, and Azure cannot rename a blob."""
        temporary_path = path if self._filesystem.type_name in ("gcs", "abfs") else f"{path}.{uuid.uuid4().hex}"
        with self._filesystem.open_output_stream(temporary_path) as sink:
            sink.write(content)
        if temporary_path != path:
            self._filesystem.move(temporary_path, path)

    def _create_file(self, entry: fs.FileInfo) -> DataFile | None:
        if not entry.is_file:
            return None
        time_ns = entry.mtime_ns or 0
        return DataFile(self, entry.path, entry.size, time_ns, get_format(entry.base_name), str(time_ns))


class _AzureStore(_ArrowStore):
    """Its versions are whole seconds of the server's clock, because Arrow lists no ETags."""

    _elapsed_time_ns = 0
    """A modification time whose second has ended on the server."""

    def _fetch_entries(self, selector: fs.FileSelector) -> list[fs.FileInfo]:
        """Arrow takes an error document with status 200 for the last page, so one listing is never trusted.

        If the second lacks an entry of the first, it was cut or the entry was deleted, and a third replaces it.
        """
        first_paths = {entry.path for entry in super()._fetch_entries(selector)}
        entries = super()._fetch_entries(selector)
        return entries if first_paths <= {entry.path for entry in entries} else super()._fetch_entries(selector)

    def _wait_for_final_versions(self, entries: list[fs.FileInfo]) -> None:
        """The server has stated each time, so its second ends within one more, whatever the local clock says."""
        newest_time_ns = max((entry.mtime_ns or 0 for entry in entries if entry.is_file), default=0)
        if newest_time_ns > self._elapsed_time_ns:
            time.sleep(_AZURE_VERSION_SECONDS)
            self._elapsed_time_ns = max(self._elapsed_time_ns, newest_time_ns)


class _GcsStore(_ArrowStore):
    """See journal/decisions/gcs-and-azure.md."""

    def __init__(self, filesystem: fs.FileSystem, uri: SplitResult) -> None:
        from detnewton.readers.stores.gcs_prefixes import PrefixLister

        super().__init__(filesystem)
        self._lister: PrefixLister | None = None
        with suppress(NotImplementedError):
            self._lister = PrefixLister(uri)

    def _list_entries(self, path: str, *, is_recursive: bool) -> dict[str, Directory]:
        """Arrow and obstore take an error document with status 200 for the last page, so further requests check it."""
        from detnewton.readers.stores.gcs_prefixes import UnsupportedApiError

        tree = None
        try:
            tree = self._list_with_check(lister, path, is_recursive) if (lister := self._lister) else None
        except NotImplementedError as error:
            self._lister = None if isinstance(error, UnsupportedApiError) else self._lister
        if (tree := self._list_repeatedly(path) if tree is None else tree) == {}:
            raise FileNotFoundError(f"no object has the prefix {path}/")
        return tree

    def _list_once(self, path: str, is_recursive: bool) -> dict[str, Directory]:
        """The result is empty if `path` is absent."""
        try:
            return super()._list_entries(path, is_recursive=is_recursive)
        except FileNotFoundError:
            return {}

    def _list_with_check(self, lister: "PrefixLister", path: str, is_recursive: bool) -> dict[str, Directory]:
        def is_listed(relative_path: str) -> bool:
            relative_path = relative_path if is_recursive else relative_path.partition("/")[0]
            parent, _, name = f"{path}/{relative_path}".rpartition("/")
            return name in tree.get(parent, ())

        omitted_paths: list[str] | None = None
        for _ in range(2):
            tree, object_names = self._list_once(path, is_recursive), list[str]()
            if tree and not is_recursive:
                subdirectories, object_names = lister.list_children(path)
                tree[path] |= dict.fromkeys(subdirectories)
                last_name = max([*object_names, *(f"{name}/" for name in subdirectories)], default="")
            else:
                last_name = _find_last_path(tree)[len(path) + 1 :]
            # A directory that is being written may have a newer object at every check.
            if omitted_paths and all(map(is_listed, omitted_paths)):
                return tree
            later_paths = lister.list_objects_after(path, last_name)
            omitted_paths = None if later_paths is None else list(filterfalse(is_listed, [*object_names, *later_paths]))
            if omitted_paths == []:
                return tree
        if omitted_paths is None and lister.is_stub():
            raise NotImplementedError("the endpoint's XML API lists no object at all")
        cause = f"it omits {omitted_paths[0]}" if omitted_paths else f"the request that checks it omits {last_name}"
        raise ConnectionError(f"the listing of {path} is incomplete: {cause}")

    def _list_repeatedly(self, path: str) -> dict[str, Directory]:
        """Without the XML API, return a listing that ends at the same object as the previous one, or keeps growing.

        Only a recursive listing has the subdirectories without marker objects.
        """
        last_paths: list[str] = []
        for _ in range(_MAX_LISTING_COUNT):
            last_paths.append(_find_last_path(tree := self._list_once(path, True)))
            if last_paths[-2:] == [max(last_paths)] * 2:
                return tree
        if last_paths == sorted(set(last_paths)):
            return tree
        raise ConnectionError(f"the listing of {path} is incomplete: only one of its repetitions has {max(last_paths)}")

    def _check_encoding(self, source: NativeFile) -> None:
        metadata = source.metadata()
        is_gzip = b"gzip" in metadata.get("Content-Encoding", b"").lower()
        if is_gzip and b"no-transform" not in metadata.get("Cache-Control", b"").lower():
            raise InputError(
                "it has Content-Encoding: gzip, so GCS decompresses it and serves no byte ranges: upload it "
                "without that encoding, with a name such as NAME.csv.gz if it is compressed"
            )


def _find_last_path(tree: dict[str, Directory]) -> str:
    return max((file.path for entries in tree.values() for file in entries.values() if file and file.size), default="")


class _LocalStore(_ArrowStore):
    is_local = True

    def find_file(self, path: str) -> DataFile | None:
        try:
            status = os.stat(path.encode())
        except (FileNotFoundError, NotADirectoryError):
            return None
        return self._describe_status(path, status) if stat.S_ISREG(status.st_mode) else None

    def list_directory(self, path: str) -> Directory:
        """Arrow would omit dangling symbolic links, whose rows would then be left out of the snapshot unnoticed."""
        descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
        try:
            # Objects that are created in sorted order spare every later pass over them its cache misses.
            names = map(bytes.decode, sort_names(os.listdir(path.encode())))
            return {name: self._describe_entry(descriptor, path, name) for name in names}
        finally:
            os.close(descriptor)

    def list_tree(self, path: str) -> Callable[[str], Directory]:
        if not stat.S_ISDIR(os.stat(path.encode()).st_mode):
            raise NotADirectoryError(path)
        return self.list_directory

    def _describe_entry(self, descriptor: int, directory: str, name: str) -> DataFile | None:
        try:
            status = os.stat(name.encode(), dir_fd=descriptor)
        except FileNotFoundError:
            return DataFile(self, f"{directory}/{name}", 0, None, get_format(name), "0")
        return None if stat.S_ISDIR(status.st_mode) else self._describe_status(f"{directory}/{name}", status)

    def _describe_status(self, path: str, status: os.stat_result) -> DataFile:
        time_ns, file_format = status.st_mtime_ns, get_format(path.rpartition("/")[2])
        return DataFile(
            self, path, status.st_size, time_ns, file_format, str(time_ns), b"", b"", status.st_ctime_ns, status.st_ino
        )


LOCAL_STORE = _LocalStore(fs.LocalFileSystem())
_arrow_stores: dict[SplitResult, FileStore] = {}


def resolve_uri(uri: str) -> tuple[FileStore, str]:
    """Return the store and the path that a local path or an object store URI names."""
    return _resolve_uri(uri if uri.startswith("/") or URI_SCHEME.match(uri) else os.path.abspath(uri))


@lru_cache(maxsize=1024)
def _resolve_uri(uri: str) -> tuple[FileStore, str]:
    if uri.startswith("/"):
        return LOCAL_STORE, os.path.normpath(uri)
    # Messages omit the URI, which may contain credentials.
    scheme = uri.partition(":")[0]
    if scheme in ("gs", "gcs") and "retry_limit_seconds" not in dict(parse_qsl(query := urlsplit(uri).query)):
        uri = f"{uri.removesuffix('?')}{'&' if query else '?'}retry_limit_seconds={_GCS_RETRY_LIMIT_SECONDS}"
    try:
        if scheme == "s3":
            from detnewton.readers.stores.s3_store import resolve_s3_uri  # Its libraries take 0.2 s to import.

            return resolve_s3_uri(uri)
        filesystem, path = fs.FileSystem.from_uri(uri)
    except (ValueError, NotImplementedError) as error:
        cause = str(error).replace(uri, f"{scheme}://...")
        raise InputError(f"invalid or unsupported {scheme} URI: {cause}") from None
    except OSError as error:
        raise DataUnavailableError(f"cannot open the {scheme} file system: {error}") from error
    if isinstance(filesystem, fs.LocalFileSystem):
        return LOCAL_STORE, path.rstrip("/")
    if (key := urlsplit(uri)._replace(path="")) not in _arrow_stores:
        if filesystem.type_name == "gcs":
            _arrow_stores.setdefault(key, _GcsStore(filesystem, key))
        else:
            _arrow_stores.setdefault(key, (_AzureStore if filesystem.type_name == "abfs" else _ArrowStore)(filesystem))
    return _arrow_stores[key], path.rstrip("/")
