"""The store of a single replica, in one SQLite database."""

import asyncio
import sqlite3
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager, closing
from pathlib import Path
from typing import TypeVar

from detnewton import files
from detnewton.concurrency.coalescing import ReadCoalescer
from detnewton.errors import InputError
from detnewton.storage.consensus.directory import DATABASE_NAME, lock_directory
from detnewton.storage.consensus.store import (
    Condition,
    Operation,
    Put,
    RevisionEquals,
    Store,
    StoreEntry,
    StoreUnavailableError,
    UnknownOutcomeError,
    get_key_bounds,
)

T = TypeVar("T")

FORMAT_VERSION = 1
_SCHEMA = f"""
BEGIN;
CREATE TABLE entries (key BLOB PRIMARY KEY, value BLOB NOT NULL, revision INTEGER NOT NULL);
CREATE TABLE counter (revision INTEGER NOT NULL);
INSERT INTO counter VALUES (1);
PRAGMA user_version = {FORMAT_VERSION};
COMMIT;
"""


class SqliteStore(Store):
    """All statements run on one thread, so requests are serialized and the event loop never waits for the disk."""

    def __init__(self, connection: sqlite3.Connection, executor: ThreadPoolExecutor) -> None:
        self._connection = connection
        self._executor = executor
        self._watchers: dict[asyncio.Event, str] = {}
        self._reads = ReadCoalescer(self._fetch_entries, retry_interval=None)

    async def get_many(self, keys: Sequence[str], *, allow_stale: bool = False) -> list[StoreEntry | None]:
        return list(await self._reads.read_shared(tuple(keys)))

    async def get_range(
        self,
        prefix: str,
        *,
        after: str | None = None,
        limit: int | None = None,
        reverse: bool = False,
        allow_stale: bool = False,
    ) -> list[StoreEntry]:
        order = "DESC" if reverse else "ASC"
        query = f"SELECT key, value, revision FROM entries WHERE key >= ? AND key < ? ORDER BY key {order} LIMIT ?"
        parameters = (*get_key_bounds(prefix, after, reverse), -1 if limit is None else limit)
        rows = await self._run_read(lambda: self._connection.execute(query, parameters).fetchall())
        return [StoreEntry(key.decode(), value, revision) for key, value, revision in rows]

    async def watch_prefix(self, prefix: str) -> AsyncGenerator[None, None]:
        changed = asyncio.Event()
        self._watchers[changed] = prefix
        try:
            while True:
                changed.clear()
                yield
                await changed.wait()
        finally:
            del self._watchers[changed]

    async def _apply_transaction(self, conditions: Sequence[Condition], operations: Sequence[Operation]) -> int | None:
        result = asyncio.get_running_loop().run_in_executor(
            self._executor, self._commit_transaction, conditions, operations
        )
        # The commit continues if the caller is cancelled, so the notification must not depend on the caller.
        result.add_done_callback(lambda _: self._notify_watchers(operations))
        try:
            return await asyncio.shield(result)
        except sqlite3.Error as error:
            raise UnknownOutcomeError(f"SQLite write failed: {error}") from error

    def _notify_watchers(self, operations: Sequence[Operation]) -> None:
        for changed, prefix in self._watchers.items():
            if any(operation.key.startswith(prefix) for operation in operations):
                changed.set()

    async def _fetch_entries(self, keys: tuple[str, ...]) -> list[StoreEntry | None]:
        return await self._run_read(lambda: [self._select_entry(key) for key in keys])

    async def _run_read(self, function: Callable[[], T]) -> T:
        try:
            return await asyncio.get_running_loop().run_in_executor(self._executor, function)
        except sqlite3.Error as error:
            raise StoreUnavailableError(f"SQLite read failed: {error}") from error

    def _select_entry(self, key: str) -> StoreEntry | None:
        query = "SELECT value, revision FROM entries WHERE key = ?"
        rows = self._connection.execute(query, (key.encode(),)).fetchall()
        return StoreEntry(key, *rows[0]) if rows else None

    def _check_condition(self, condition: Condition) -> bool:
        entry = self._select_entry(condition.key)
        if isinstance(condition, RevisionEquals):
            return condition.revision == (entry.revision if entry else 0)
        return entry is not None and entry.value == condition.value

    def _commit_transaction(self, conditions: Sequence[Condition], operations: Sequence[Operation]) -> int | None:
        if not all(map(self._check_condition, conditions)):
            return None
        with self._connection as connection:
            if operations:
                connection.execute("UPDATE counter SET revision = revision + 1")
            revision: int = connection.execute("SELECT revision FROM counter").fetchall()[0][0]
            for operation in operations:
                key = operation.key.encode()
                if isinstance(operation, Put):
                    connection.execute("REPLACE INTO entries VALUES (?, ?, ?)", (key, operation.value, revision))
                else:
                    connection.execute("DELETE FROM entries WHERE key = ?", (key,))
        return revision


def _prepare_database(connection: sqlite3.Connection, path: Path) -> None:
    try:
        # In WAL mode, FULL syncs the log at every commit. The default of some builds, NORMAL, does not.
        connection.execute("PRAGMA locking_mode=EXCLUSIVE")
        connection.execute(f"PRAGMA synchronous={'FULL' if files.is_sync_enabled else 'OFF'}")
        connection.executescript("PRAGMA journal_mode=WAL;")
        [(format_version,)] = connection.execute("PRAGMA user_version").fetchall()
        if format_version == 0:
            connection.executescript(_SCHEMA)
            # A log that is left beside this empty database would be applied to one that an operator copies over it.
            connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        elif format_version != FORMAT_VERSION:
            raise InputError(f"{path} has format version {format_version}; this release reads {FORMAT_VERSION}")
    except sqlite3.Error as error:
        raise InputError(f"cannot open {path}: {error}") from error


@asynccontextmanager
async def open_sqlite_store(directory: Path) -> AsyncIterator[SqliteStore]:
    """Raises `InputError` if another process uses `directory`, or if the database is unreadable."""
    path = directory / DATABASE_NAME
    with (
        lock_directory(directory),
        closing(sqlite3.connect(path, check_same_thread=False)) as connection,
        ThreadPoolExecutor(1, thread_name_prefix="sqlite") as executor,
    ):
        _prepare_database(connection, path)
        yield SqliteStore(connection, executor)
