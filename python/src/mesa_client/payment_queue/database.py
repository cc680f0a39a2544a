"""Runs the statements of `queue.sql` on SQLite or PostgreSQL."""

import asyncio
import contextlib
import functools
import os
import sqlite3
import time
from collections.abc import AsyncIterator, Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from importlib import resources
from typing import TYPE_CHECKING, Any, NamedTuple, TypeVar

from .errors import StoreError

if TYPE_CHECKING:
    import asyncpg

T = TypeVar("T")
_OPERATION_TIMEOUT_SECONDS = 30


class Statement(NamedTuple):
    """A statement of `queue.sql` with its parameters."""

    name: str
    parameters: Sequence[str | int] = ()
    expected_row_count: int | None = None
    """`commit_statements` rolls back unless the statement changes this many rows."""


def _load_statements(serial: str, rows: str, in_list: str, lock_schema: str) -> dict[str, str]:
    text = (resources.files(__package__) / "queue.sql").read_text()
    sections = text.format(serial=serial, rows=rows, in_list=in_list).split("-- name: ")[1:]
    return dict(section.split("\n", 1) for section in sections) | {"lock_schema": lock_schema}


class SqliteDatabase:
    """One connection on its own thread. It is opened again after any failure."""

    def __init__(self, path: str) -> None:
        if sqlite3.sqlite_version_info < (3, 38):
            raise StoreError(f"SQLite has version {sqlite3.sqlite_version}, expected at least 3.38")
        statements = _load_statements(
            "INTEGER PRIMARY KEY", "json_each($1)", "IN (SELECT value FROM json_each($1))", "SELECT 1"
        )
        self._statements = {name: sql.replace("$", "?") for name, sql in statements.items()}
        self._path, self._executor = os.path.abspath(path), ThreadPoolExecutor(1)
        self._connection: sqlite3.Connection | None = None

    def _execute_sql(self, sql: str, parameters: Sequence[str | int] = ()) -> tuple[list[Any], int]:
        """Returns the selected rows and the number of changed rows."""
        if self._connection is None:
            # SQLite's own retry delay grows to 100 ms, so this method retries instead.
            self._connection = sqlite3.connect(self._path, timeout=0.001, isolation_level=None)
            for setting in (
                "journal_mode = WAL",
                "synchronous = FULL",
                "fullfsync = ON",
                "cache_size = -65536",
            ):
                self._execute_sql(f"PRAGMA {setting}")
        deadline, change_count = time.monotonic() + _OPERATION_TIMEOUT_SECONDS, self._connection.total_changes
        while True:
            try:
                rows = self._connection.execute(sql, parameters).fetchall()
                return rows, self._connection.total_changes - change_count
            except sqlite3.OperationalError as error:
                if error.sqlite_errorcode & 0xFF != sqlite3.SQLITE_BUSY or time.monotonic() >= deadline:
                    raise

    def _close_connection(self) -> None:
        if self._connection:
            self._connection.close()
        self._connection = None

    async def _run_operation(self, operation: Callable[[], T]) -> T:
        def run_on_thread() -> T:
            try:
                return operation()
            except sqlite3.Error as error:
                self._close_connection()
                raise StoreError(error) from error

        return await asyncio.wrap_future(self._executor.submit(run_on_thread))

    async def fetch_rows(self, name: str, *parameters: str | int) -> list[Any]:
        return await self._run_operation(lambda: self._execute_sql(self._statements[name], parameters)[0])

    async def execute_statement(self, name: str, *parameters: str | int) -> int:
        """Commits one statement, and returns the number of changed rows."""
        return await self._run_operation(lambda: self._execute_sql(self._statements[name], parameters)[1])

    async def commit_statements(self, statements: Sequence[Statement]) -> bool:
        """Commits all `statements`, or returns false and commits none if a row count is unexpected."""

        def run_transaction() -> bool:
            self._execute_sql("BEGIN IMMEDIATE")
            is_expected = all(
                expected in (None, self._execute_sql(self._statements[name], parameters)[1])
                for name, parameters, expected in statements
            )
            self._execute_sql("COMMIT" if is_expected else "ROLLBACK")
            return is_expected

        return await self._run_operation(run_transaction)

    async def close(self) -> None:
        await self._run_operation(self._close_connection)
        self._executor.shutdown(wait=False)


class PostgresDatabase:
    """Like `SqliteDatabase`. The server ends a transaction whose worker is paused for `lock_timeout`."""

    def __init__(self, url: str, lock_timeout: float) -> None:
        try:
            import asyncpg
        except ImportError as error:
            raise ImportError("a PostgreSQL store needs the extra mesa-client[postgres]") from error
        # A plan that was cached while a table was small would scan it when it is large.
        settings = {
            "synchronous_commit": "on",
            "default_transaction_isolation": "read committed",
            "plan_cache_mode": "force_custom_plan",
            "idle_in_transaction_session_timeout": str(round(1000 * lock_timeout)),
        }
        self._open_connection = functools.partial(asyncpg.connect, url, server_settings=settings)
        self._errors = OSError, asyncpg.PostgresError, asyncpg.InterfaceError, asyncpg.InternalClientError
        self._statements = _load_statements(
            "BIGINT GENERATED ALWAYS AS IDENTITY PRIMARY KEY",
            "json_array_elements($1::text::json)",
            "= ANY (ARRAY(SELECT json_array_elements_text($1::text::json)))",
            "SELECT 1 FROM pg_advisory_xact_lock(hashtext('mesa_queue'))",
        )
        self._connection: asyncpg.Connection[Any] | None = None
        self._lock = asyncio.Lock()

    @contextlib.asynccontextmanager
    async def _use_connection(self) -> AsyncIterator["asyncpg.Connection[Any]"]:
        """An operation that fails or is cancelled ends the connection, which rolls its transaction back."""
        async with self._lock:
            connection, self._connection = self._connection, None
            try:
                async with asyncio.timeout(_OPERATION_TIMEOUT_SECONDS):
                    connection = connection or await self._open_connection()
                    yield connection
                self._connection = connection
            except self._errors as error:
                raise StoreError(repr(error)) from error
            finally:
                if connection and not self._connection:
                    connection.terminate()

    async def fetch_rows(self, name: str, *parameters: str | int) -> list[Any]:
        async with self._use_connection() as connection:
            return await connection.fetch(self._statements[name], *parameters)

    async def execute_statement(self, name: str, *parameters: str | int) -> int:
        async with self._use_connection() as connection:
            return int((await connection.execute(self._statements[name], *parameters)).split()[-1])

    async def commit_statements(self, statements: Sequence[Statement]) -> bool:
        async with self._use_connection() as connection:
            await connection.execute("BEGIN")
            for name, parameters, expected in statements:
                status = await connection.execute(self._statements[name], *parameters)
                if expected is not None and int(status.split()[-1]) != expected:
                    await connection.execute("ROLLBACK")
                    return False
            await connection.execute("COMMIT")
            return True

    async def close(self) -> None:
        if self._connection:
            self._connection.terminate()


Database = SqliteDatabase | PostgresDatabase


def create_database(location: str, lock_timeout: float) -> Database:
    scheme, separator, _ = location.partition("://")
    if not separator:
        return SqliteDatabase(location)
    if scheme in ("postgres", "postgresql"):
        return PostgresDatabase(location, lock_timeout)
    raise ValueError(
        f"store has the scheme {scheme!r}, expected a postgres:// URL or the path of an SQLite file"
    )
