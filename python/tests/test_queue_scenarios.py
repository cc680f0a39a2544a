"""Runs the same scenarios with the workers of the payment queue, each in its own process.

The store is SQLite, unless `.ci/with-postgres` has started a server.
"""

import asyncio
import contextlib
import json
import os
import shutil
import sqlite3
import subprocess
import sys
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any, NamedTuple

import pytest
from conftest import REPOSITORY, Cluster, reserve_ports, run_cluster
from test_payment_queue import PAYMENT, location, read_paid_amount
from test_successors import recover_chain, run_node, run_proxy, stop_validator

from mesa_client import Client, SignedTransaction, Wallet, instructions, is_applied

__all__ = ["location"]

PROGRAMS = {
    "python": [sys.executable, str(Path(__file__).with_name("queue_worker.py"))],
}
USES_POSTGRES = "MESA_TEST_POSTGRES_URL" in os.environ
TIMEOUT_SECONDS = 150
needs_postgres = pytest.mark.skipif(not USES_POSTGRES, reason="it runs under .ci/with-postgres")
needs_sqlite = pytest.mark.skipif(USES_POSTGRES, reason="it runs without .ci/with-postgres")


def execute_sql(store: str, sql: str) -> list[str]:
    """Returns the first column of each row."""
    if "://" in store:
        return subprocess.check_output(["psql", store, "-XqAtc", sql], text=True).splitlines()
    with contextlib.closing(
        sqlite3.connect(store, timeout=TIMEOUT_SECONDS, isolation_level=None)
    ) as connection:
        cursor = connection.execute(sql) if sql.startswith("SELECT") else connection.executescript(sql)
        return [str(row[0]) for row in cursor]


async def wait_until(condition: Callable[[], object]) -> None:
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while not await asyncio.to_thread(condition):  # noqa: ASYNC110
            await asyncio.sleep(0.02)


class Result(NamedTuple):
    code: str
    transaction_id: str
    height: int


@dataclass
class Worker:
    process: asyncio.subprocess.Process

    async def read_line(self) -> str:
        assert self.process.stdout is not None
        return (await asyncio.wait_for(self.process.stdout.readline(), TIMEOUT_SECONDS)).decode().strip()

    async def submit_payments(self, amounts: dict[str, int], *, is_settlement: bool = False) -> list[Result]:
        assert self.process.stdin is not None
        self.process.stdin.write(
            json.dumps([(*item, is_settlement) for item in amounts.items()]).encode() + b"\n"
        )
        return [Result(*result) for result in json.loads(await self.read_line())]

    async def submit_payment(self, payment_id: str) -> Result:
        return (await self.submit_payments({payment_id: 1}))[0]


@dataclass
class Launcher:
    program: Sequence[str]
    cluster: Cluster
    addresses: Sequence[str]

    @contextlib.asynccontextmanager
    async def _start_process(self, action: str, store: str) -> AsyncIterator[Worker]:
        command = [
            *self.program,
            action,
            store,
            str(self.cluster.directory / "wallets/alice.json"),
            *self.addresses,
        ]
        process = await asyncio.create_subprocess_exec(
            *command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, cwd=self.cluster.directory, limit=1 << 20
        )
        try:
            yield Worker(process)
        finally:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await process.communicate()

    @contextlib.asynccontextmanager
    async def run_worker(self, action: str, store: str) -> AsyncIterator[Worker]:
        """Kills the worker at the end."""
        async with self._start_process(action, store) as worker:
            assert await worker.read_line() == "ready"
            yield worker

    async def pay_once(self, action: str, store: str) -> Result:
        async with self.run_worker(action, store) as worker:
            result = await worker.submit_payment("INV-1")
        assert result.code == "applied"
        return result

    async def read_refusal(self, action: str, store: str) -> str:
        async with self._start_process(action, store) as worker:
            return await worker.read_line()


@pytest.fixture(params=PROGRAMS)
def program(request: pytest.FixtureRequest) -> Sequence[str]:
    return PROGRAMS[request.param]


@pytest.fixture
def launcher(program: Sequence[str], cluster: Cluster) -> Launcher:
    return Launcher(program, cluster, cluster.addresses)


async def test_store_is_created_only_on_request(launcher: Launcher, location: str) -> None:
    for _ in range(2):
        assert "call create_store once" in await launcher.read_refusal("open", location)
    assert not os.path.exists(location)  # noqa: ASYNC240
    outcome = await launcher.pay_once("create", location)
    assert "exists already" in await launcher.read_refusal("create", location)
    assert await launcher.pay_once("open", location) == outcome
    for action in "create", "open":
        refusal = await launcher.read_refusal(action, "host=db dbname=payments password=secret")
        assert "expected a postgres:// URL" in refusal and "secret" not in refusal


async def test_store_of_release_0_4_0_resumes(launcher: Launcher, alice: Wallet, location: str) -> None:
    [transaction] = await alice.sign_instructions([PAYMENT])
    dump = (Path(__file__).parent / "fixtures/queue-0.4.0.sql").read_text()
    serial = "BIGINT GENERATED ALWAYS AS IDENTITY PRIMARY KEY" if USES_POSTGRES else "INTEGER PRIMARY KEY"
    values = {"chain_id": launcher.cluster.chain_id, "serial": serial}
    execute_sql(
        location, dump.format(open_id=transaction.id, open_encoding=transaction.encoding.hex(), **values)
    )
    async with launcher.run_worker("open", location) as worker:
        results = await worker.submit_payments(
            {"Zoë": 1, "failed": 10**9, "bound": 1, "unbound": 1, "new": 1}
        )
    assert [result.code for result in results] == ["applied", "insufficient_funds", *["applied"] * 3]
    assert (results[0].height, results[2].transaction_id) == (39, transaction.id)
    query = """SELECT codes FROM mesa_transactions WHERE payment_ids = '["malformed"]'"""
    assert execute_sql(location, query) == ['["malformed"]']
    assert await read_paid_amount(alice.client) == 3


@needs_sqlite
async def test_file_with_a_second_name_is_refused(launcher: Launcher, location: str, tmp_path: Path) -> None:
    outcome = await launcher.pay_once("create", location)
    (link := tmp_path / "link.db").hardlink_to(location)
    assert "2 hard links" in await launcher.read_refusal("open", str(link))
    link.unlink()
    link.symlink_to(location)
    assert await launcher.pay_once("open", str(link)) == outcome


@needs_sqlite
async def test_file_that_is_mounted_alone_is_refused(
    launcher: Launcher, location: str, tmp_path: Path
) -> None:
    (target := tmp_path / "mounted file.db").touch()
    script = 'mount --bind "$1" "$2" && shift 2 && exec "$@"'
    prefix = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, "sh", location, str(target)]
    await launcher.pay_once("create", location)
    if await (await asyncio.create_subprocess_exec(*prefix, "true")).wait():
        pytest.skip("this machine permits no mount namespace")
    container = replace(launcher, program=[*prefix, *launcher.program])
    for action in "create", "open":
        assert "mounted as a single file" in await container.read_refusal(action, str(target))


@needs_postgres
async def test_another_schema_never_hides_the_store(
    launcher: Launcher, client: Client, location: str
) -> None:
    execute_sql(location, "CREATE SCHEMA queue")
    explicit = f"{location}?search_path=queue"
    outcome = await launcher.pay_once("create", explicit)
    for action in "create", "open":
        assert "schema queue has a store of wallet 1" in await launcher.read_refusal(action, location)
    # The default `search_path` lists the role's schema before `public`.
    execute_sql(location, "DROP SCHEMA public; ALTER SCHEMA queue RENAME TO public; CREATE SCHEMA mesa")
    async with launcher.run_worker("open", location) as worker:
        assert await worker.submit_payment("INV-1") == outcome
        # A worker of release 0.4.0 creates empty tables there, and this one reconnects.
        for table in "mesa_queue", "mesa_payments", "mesa_transactions":
            execute_sql(location, f"CREATE TABLE mesa.{table} (LIKE public.{table} INCLUDING ALL)")
        execute_sql(location, "INSERT INTO mesa.mesa_queue SELECT * FROM public.mesa_queue")
        sessions = "pg_stat_activity WHERE datname = current_database() AND pid <> pg_backend_pid()"
        execute_sql(location, f"SELECT pg_terminate_backend(pid) FROM {sessions}")
        assert await worker.submit_payment("INV-1") == outcome
    assert "schema public has a store of wallet 1" in await launcher.read_refusal("open", location)
    assert await launcher.pay_once("open", f"{location}?search_path=public") == outcome
    assert await read_paid_amount(client) == 1


@pytest.fixture
def own_database() -> Iterator[str]:
    """A database on a server whose settings the test may change."""
    command = [f"{REPOSITORY}/.ci/with-postgres", "run", "sh", "-c", 'echo "$MESA_TEST_POSTGRES_URL"; cat']
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout is not None
        yield f"{process.stdout.readline().strip()}/postgres"


@needs_postgres
async def test_nothing_is_sent_after_a_cancelled_replication_wait(
    launcher: Launcher, client: Client, own_database: str
) -> None:
    def set_standby_names(names: str) -> None:
        execute_sql(own_database, f"ALTER SYSTEM SET synchronous_standby_names = '{names}'")
        execute_sql(own_database, "SELECT pg_reload_conf()")

    async def cancel_wait() -> None:
        query = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
        await wait_until(lambda: execute_sql(own_database, query))

    async with launcher.run_worker("create", own_database) as worker:
        await worker.submit_payment("INV-1")
        set_standby_names("absent")
        await cancel_wait()
        call = asyncio.create_task(worker.submit_payment("INV-2"))
        for _ in range(12):
            await cancel_wait()
        assert (await client.get_wallet(1, commitment="confirmed")).value.nonce == 1
        set_standby_names("")
        assert (await call).code == "applied"
    assert await read_paid_amount(client) == 2


@needs_postgres
@pytest.mark.parametrize("encoding", ["SQL_ASCII", "LATIN1"])
async def test_id_that_the_database_cannot_store_fails_alone(
    launcher: Launcher, location: str, encoding: str
) -> None:
    name = location.rpartition("/")[2]
    execute_sql(location, f"CREATE DATABASE {name}_2 TEMPLATE template0 ENCODING '{encoding}'")
    async with launcher.run_worker("create", f"{location}_2") as worker:
        first, unusual, *others = await worker.submit_payments(
            dict.fromkeys(["a", "Dvořák", "Müller", "b", "c"], 1)
        )
    assert [result.code for result in [first, *others]] == ["applied"] * 4
    assert ("cannot be stored" if encoding == "LATIN1" else "applied") in unusual.code


@needs_postgres
async def test_round_needs_no_statement_per_transaction(launcher: Launcher, location: str) -> None:
    async with launcher.run_worker("create", location) as worker:
        execute_sql(
            location,
            """CREATE TABLE statements (commit_id xid8 DEFAULT pg_current_xact_id());
            CREATE FUNCTION count_statement() RETURNS trigger LANGUAGE plpgsql
                AS 'BEGIN INSERT INTO statements DEFAULT VALUES; RETURN NULL; END';
            CREATE TRIGGER counter AFTER INSERT OR UPDATE ON mesa_transactions
                EXECUTE FUNCTION count_statement()""",
        )
        results = await worker.submit_payments(
            {f"INV-{index}": 1 for index in range(200)}, is_settlement=True
        )
    assert {result.code for result in results} == {"applied"}
    assert set(execute_sql(location, "SELECT count(*) FROM statements GROUP BY commit_id")) <= {"1", "2"}


async def test_healthy_worker_replaces_one_whose_node_does_not_answer(
    launcher: Launcher, client: Client, location: str
) -> None:
    async with (
        run_proxy(launcher.addresses[0]) as proxy,
        replace(launcher, addresses=[proxy.address]).run_worker("create", location) as stalled,
    ):
        await stalled.submit_payment("INV-1")
        proxy.is_frozen = True
        async with launcher.run_worker("open", location) as healthy:
            assert (await healthy.submit_payment("INV-2")).code == "applied"
    assert await read_paid_amount(client) == 2


@pytest.mark.parametrize("has_encodings", [True, False], ids=["current", "release_0_4_0"])
async def test_outcomes_follow_the_kept_fork(
    program: Sequence[str], location: str, tmp_path: Path, has_encodings: bool
) -> None:
    """The validator's disk is rolled back, which forks its chain, and the archive's proxy makes the kept
    blocks unconfirmed."""
    with (
        run_cluster(tmp_path / "mesa-data", 1, "slot_duration_ms=25") as cluster,
        reserve_ports() as archive_port,
    ):
        launcher, address = Launcher(program, cluster, cluster.addresses), cluster.addresses[0]
        config_path, data_path = (
            cluster.directory / "validator-0/config.toml",
            cluster.directory / "validator-0/data",
        )
        early = await launcher.pay_once("create", location)
        stop_validator(cluster)
        shutil.copytree(data_path, tmp_path / "backup", ignore=shutil.ignore_patterns("*.sock"))

        async with (
            run_node("validator", config_path, address),
            await cluster.connect() as client,
            launcher.run_worker("open", location) as worker,
        ):
            both = await worker.submit_payment("both")
            other_payer = await Wallet.open(client, cluster.read_key("alice"))
            await other_payer.execute_instruction(instructions.noop())
            replacement, lost = await worker.submit_payment("superseded"), await worker.submit_payment("lost")
            assert (both.code, replacement.code, lost.code) == ("applied",) * 3
            query = "SELECT encoding FROM mesa_transactions WHERE revision = 0 OR payment_ids = '[\"both\"]'"
            transactions = [
                SignedTransaction.decode(cluster.chain_id, bytes.fromhex(row))
                for row in execute_sql(location, query)
            ]
            kept = sorted(transactions, key=lambda item: item.nonce)[:2]
        if not has_encodings:
            execute_sql(location, "UPDATE mesa_transactions SET encoding = NULL WHERE codes IS NOT NULL")
            execute_sql(location, "DELETE FROM mesa_transactions WHERE revision = 0")

        shutil.rmtree(data_path)
        shutil.copytree(tmp_path / "backup", data_path)
        async with run_node("validator", config_path, address), await cluster.connect() as client:
            while (await client.get_block()).value.height <= lost.height:  # noqa: ASYNC110
                await asyncio.sleep(0.1)
            records = [outcome for outcome in await client.submit_transactions(kept) if is_applied(outcome)]
        recover_chain(cluster, archive_port)

        def hide_confirmation(method: str, message: Any) -> None:
            """Ends at the first lookup, whose proofs need the confirmation."""
            if method.endswith("Proof") or method.startswith("getTransaction"):
                proxy.alter_message = lambda *_: None
            elif method == "getGenesis":
                message["result"]["value"]["end"]["lastConfirmed"] = None

        archive = f"http://127.0.0.1:{archive_port}"
        async with (
            run_node("validator", cluster.directory / "next/validator-0/config.toml", address),
            run_node("archive", cluster.directory / "next/predecessor/archive.toml", archive),
            run_proxy(archive) as proxy,
        ):
            proxy.alter_message = hide_confirmation
            launcher, action = replace(launcher, addresses=[address, proxy.address]), "open"
            if not has_encodings:
                async with launcher.run_worker("open", location) as worker:
                    result, action = await worker.submit_payment("superseded"), "resume=superseded"
                assert f"lacks its executed transaction {kept[1].id}" in result.code
            async with launcher.run_worker(action, location) as worker:
                assert await worker.submit_payment("INV-1") == early
                results = await worker.submit_payments({"both": 1, "superseded": 1, "lost": 1})
        expected = [("applied", record.receipt.id, record.height) for record in records]
        assert results[0] == expected[0]
        assert results[1] == expected[1] if has_encodings else "passed to resume_store" in results[1].code
        assert "whose block a disaster recovery has lost" in results[2].code


async def test_overstated_rules_version_does_not_stop_a_worker(
    program: Sequence[str], location: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    # The refused batch is resolved only once it has expired.
    monkeypatch.setenv("MESA_TEST_LIFETIME_SECONDS", "5")
    with run_cluster(tmp_path / "older", 1, "rules_version=4") as cluster:
        async with run_proxy(cluster.addresses[0]) as proxy:
            proxy.alterations["getStatus"] = lambda status: status.update(rulesVersion=5)
            await Launcher(program, cluster, [proxy.address]).pay_once("create", location)
