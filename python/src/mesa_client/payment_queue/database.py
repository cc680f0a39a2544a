"""Runs the statements of `queue.sql` on SQLite or PostgreSQL."""

import asyncio
import contextlib
import functools
import re
import sqlite3
import time
from collections.abc import AsyncIterator, Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from importlib import resources
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple, TypeVar

from .errors import StoreError, StoreValueError

if TYPE_CHECKING:
    import asyncpg
    from asyncpg.prepared_stmt import PreparedStatement

T = TypeVar("T")
_OPERATION_TIMEOUT_SECONDS = 30
_LIST_POSTGRES_STORES = """
SELECT quote_ident(nspname), pg_table_is_visible(pg_class.oid),
    has_schema_privilege(relnamespace, 'USAGE') AND has_table_privilege(pg_class.oid, 'SELECT'),
    (SELECT source = 'client' FROM pg_settings WHERE name = 'search_path')
FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
WHERE relname = 'mesa_queue' AND relkind = 'r'
"""
_PIN_SCHEMA = "SELECT set_config('search_path', $1, false)"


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


def _check_single_location(path: Path) -> None:
    """SQLite keeps the latest commits in a log beside the file's name, so each name would have other ones."""
    mount_table = Path("/proc/self/mountinfo")
    escaped = re.sub(rb"[ \t\n\\]", lambda match: b"\\%03o" % ord(match[0]), bytes(path.resolve()))
    mounts = mount_table.read_bytes().split(b"\n") if mount_table.exists() else []
    if any(mount.split(b" ")[4:5] == [escaped] for mount in mounts):
        raise ValueError(
            f"the store {path} is mounted as a single file, without its -wal file; "
            "close every worker, and mount the directory that contains it"
        )
    if path.is_file() and (link_count := path.stat().st_nlink) > 1:
        raise ValueError(
            f"the store {path} has {link_count} hard links, expected 1; "
            "close every worker, and remove the other links"
        )


class SqliteDatabase:
    """One connection on its own thread. It is opened again after any failure."""

    def __init__(self, path: str) -> None:
        if sqlite3.sqlite_version_info < (3, 38):
            raise StoreError(f"SQLite has version {sqlite3.sqlite_version}, expected at least 3.38")
        statements = _load_statements(
            "INTEGER PRIMARY KEY", "json_each($1)", "IN (SELECT value FROM json_each($1))", "SELECT 1"
        )
        self._statements = {name: sql.replace("$", "?") for name, sql in statements.items()}
        self._path, self._executor, self._mode = Path(path).absolute(), ThreadPoolExecutor(1), "rw"
        self._connection: sqlite3.Connection | None = None

    def _execute_sql(self, sql: str, parameters: Sequence[str | int] = ()) -> tuple[list[Any], int]:
        """Returns the selected rows and the number of changed rows."""
        if self._connection is None:
            # SQLite's own retry delay grows to 100 ms, so this method retries instead.
            uri = f"{self._path.as_uri()}?mode={self._mode}"
            self._connection = sqlite3.connect(uri, timeout=0.001, isolation_level=None, uri=True)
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

    async def locate_store(self, wallet: int, chain_id: str) -> bool:
        """Returns whether the store exists. Raises if workers with this location could use different ones."""

        def find_table() -> bool:
            _check_single_location(self._path)
            query = "SELECT 1 FROM sqlite_master WHERE name = 'mesa_queue'"
            return self._path.exists() and bool(self._execute_sql(query)[0])

        return await self._run_operation(find_table)

    async def create_tables(self, statements: Sequence[Statement]) -> bool:
        """Like `commit_statements`, and creates the file."""
        self._mode = "rwc"
        return await self.commit_statements(statements)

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
        # The driver would print the start of such a password as a port or a host.
        if re.search("://[^/?#]*[/?#][^=]*@", url):
            raise ValueError("store has an @ after its host, expected percent-encoding in a password")
        # A plan that was cached while a table was small would scan it when it is large.
        settings = {
            "synchronous_commit": "on",
            "client_min_messages": "warning",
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
        self._value_error = asyncpg.DataError
        self._connection: asyncpg.Connection[Any] | None = None
        self._prepared: dict[str, PreparedStatement[Any]] = {}
        self._lock, self._schema, self._warning = asyncio.Lock(), "", ""

    def _record_warning(self, _: object, message: "asyncpg.PostgresLogMessage") -> None:
        self._warning = str(message)

    @contextlib.asynccontextmanager
    async def _use_connection(self) -> AsyncIterator["asyncpg.Connection[Any]"]:
        """An operation that fails or is cancelled ends the connection, which rolls its transaction back."""
        async with self._lock:
            connection, self._connection = self._connection, None
            try:
                async with asyncio.timeout(_OPERATION_TIMEOUT_SECONDS):
                    if not connection:
                        connection, self._prepared = await self._open_connection(), {}
                        connection.add_log_listener(self._record_warning)
                        if self._schema:
                            await connection.execute(_PIN_SCHEMA, self._schema)
                    yield connection
                self._connection = connection
            except self._value_error as error:
                raise StoreValueError(repr(error)) from error
            except self._errors as error:
                raise StoreError(repr(error)) from error
            finally:
                if connection and not self._connection:
                    connection.terminate()

    async def _commit_durably(self, connection: "asyncpg.Connection[Any]", sql: str, *values: object) -> str:
        """A commit whose wait for the synchronous standby is cancelled succeeds, with only a warning."""
        self._warning = ""
        status = await connection.execute(sql, *values)
        if self._warning:
            raise StoreError(f"a commit may not be durable: {self._warning}")
        return status

    async def locate_store(self, wallet: int, chain_id: str) -> bool:
        """Looks in `search_path`, and from then on uses only the schema in which it has found the store."""
        async with self._use_connection() as connection:
            stores = await connection.fetch(_LIST_POSTGRES_STORES)
            for schema, is_visible, is_readable, is_path_explicit in stores:
                query = f"SELECT 1 FROM {schema}.mesa_queue WHERE wallet = $1 AND chain_id = $2"
                if is_visible:
                    self._schema = schema
                elif is_readable and not is_path_explicit and await connection.fetch(query, wallet, chain_id):
                    raise ValueError(
                        f"schema {schema} has a store of wallet {wallet} that search_path does not select; "
                        "add search_path=SCHEMA to the URL of every worker, with the schema of one store"
                    )
            if self._schema:
                await connection.execute(_PIN_SCHEMA, self._schema)
            return bool(self._schema)

    async def create_tables(self, statements: Sequence[Statement]) -> bool:
        """Like `commit_statements`, for statements that cannot be prepared before the earlier ones ran."""
        async with self._use_connection() as connection:
            return await self._run_transaction(connection, statements)

    async def fetch_rows(self, name: str, *parameters: str | int) -> list[Any]:
        async with self._use_connection() as connection:
            return await connection.fetch(self._statements[name], *parameters)

    async def execute_statement(self, name: str, *parameters: str | int) -> int:
        async with self._use_connection() as connection:
            status = await self._commit_durably(connection, self._statements[name], *parameters)
            return int(status.split()[-1])

    async def commit_statements(self, statements: Sequence[Statement]) -> bool:
        async with self._use_connection() as connection:
            # The server counts a session that prepares as active, and would let a paused one keep its locks.
            for name in {statement.name for statement in statements} - self._prepared.keys():
                self._prepared[name] = await connection.prepare(self._statements[name])
            return await self._run_transaction(connection, statements)

    async def _run_transaction(
        self, connection: "asyncpg.Connection[Any]", statements: Sequence[Statement]
    ) -> bool:
        await connection.execute("BEGIN")
        for name, parameters, expected in statements:
            prepared = self._prepared.get(name) or await connection.prepare(self._statements[name])
            await prepared.fetch(*parameters)
            if expected is not None and (prepared.get_statusmsg() or "").split()[-1] != str(expected):
                await connection.execute("ROLLBACK")
                return False
        await self._commit_durably(connection, "COMMIT")
        return True

    async def close(self) -> None:
        if self._connection:
            self._connection.terminate()


Database = SqliteDatabase | PostgresDatabase


def create_database(location: str, lock_timeout: float) -> Database:
    # The message omits `location`, which may contain a password.
    if re.match(r"[A-Za-z_\s]+=", location):
        raise ValueError(
            "store starts with keyword=value, expected a postgres:// URL; write ./ before a file of that name"
        )
    scheme, separator, _ = location.partition("://")
    if not separator:
        return SqliteDatabase(location)
    if scheme in ("postgres", "postgresql"):
        return PostgresDatabase(location, lock_timeout)
    raise ValueError(
        f"store has the scheme {scheme!r}, expected a postgres:// URL or the path of an SQLite file"
    )
