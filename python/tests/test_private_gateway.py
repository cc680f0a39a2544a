"""The manual's commands and programs behind a private gateway that prunes, with tokens that expire."""

import asyncio
import contextlib
import json
import os
import re
import subprocess
import sys
import time
import tomllib
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from conftest import PROGRAM, REPOSITORY, Cluster, reserve_ports, run_cluster
from test_cluster import require_applied
from test_faults import BOB_ACME, BOB_USD
from test_payments import PAYMENT, evict_records, start_worker
from test_private_commands import Shell

from mesa_client import Client, ClientOptions, Wallet, instructions
from mesa_client.models import Page, Response, TransactionRecord

TIMEOUT_SECONDS = 300
TOKEN_LIFETIME_SECONDS = 4
TUNING = [
    "rpc.access=private",
    f"rpc.token_lifetime_seconds={TOKEN_LIFETIME_SECONDS}",
    "history_retention_blocks=400",
    "snapshot_interval_blocks=100",
    "snapshot_min_interval_s=1",
    'history_store={location="../history-store",is_writer=true}',
]
HISTORY_COMMAND = re.compile(r"history|statement|export|hold capture|order events|payout .* --dry-run")
FEED_VERSION, FEED_SYNC_TAG, BINARY_FRAME = 1, 2, 0x82
CLIENT_OPTIONS = ClientOptions(trusts_node=True, retry_timeout=120)
RUST_EXAMPLES = REPOSITORY / "target/debug/examples"
TRUSTING_ENVIRONMENT = os.environ | {"MESA_TRUST_NODE": "true"}


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with run_cluster(
        tmp_path / "mesa-data", 1, "slot_duration_ms=4", tuning=TUNING, gateway_count=1
    ) as cluster:
        yield cluster


def wait_until(description: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"not true after {TIMEOUT_SECONDS} s: {description}"
        time.sleep(0.05)


def wait_for_pruning(cluster: Cluster) -> None:
    """Waits until the gateway has deleted each volume of its history that exists now."""
    directory = cluster.directory / "gateway-0/data/history"

    def list_first_heights() -> list[int]:
        return [int(path.name) for path in directory.iterdir() if path.name.isdigit()]

    wait_until("the gateway has a volume", lambda: bool(list_first_heights()))
    # The blocks that no volume has yet are in the next one or two.
    height = max(list_first_heights()) + 200
    wait_until(f"height {height} is pruned", lambda: min(list_first_heights(), default=0) > height)


def list_code_blocks(page: str, language: str) -> list[str]:
    return re.findall(rf"```{language}\n(.*?)```", (REPOSITORY / f"docs/{page}.md").read_text(), re.DOTALL)


def run_pages(shell: Shell, *pages: str) -> None:
    """Runs each command with its actor's key. Those that read the history find it in the store."""
    participant_key = shell.cluster.directory / "validator-0/key.json"
    access_keys = {"transaction": "alice", "balances": participant_key, "export": participant_key}
    is_pruned = False
    for line in "".join(block for page in pages for block in list_code_blocks(page, "sh")).splitlines():
        # Only a participant gets proofs.
        command = line.removeprefix("mesa ").split(" #")[0].replace(" --verify", "")
        name = command.split()[0]
        reads_history = name == "transaction" or bool(HISTORY_COMMAND.match(command))
        if reads_history and not is_pruned:
            wait_for_pruning(shell.cluster)
        is_pruned = (reads_history or is_pruned) and "--key" not in command and name != "settle"
        shell.assert_success(command + (f" --access-key {access_keys[name]}" if name in access_keys else ""))


def test_payments_and_trades_reach_the_statement_and_a_running_export(
    cluster: Cluster, tmp_path: Path
) -> None:
    shell = Shell(cluster, tmp_path / "shell")
    (shell.directory / "payroll.csv").write_text(list_code_blocks("payouts", "csv")[0])
    arguments = [
        "export",
        "postings",
        "--asset=USD",
        "--follow",
        "--out=followed.jsonl",
        "--cursor-file=cursor",
    ]
    arguments += [f"--rpc={cluster.addresses[0]}", f"--access-key={cluster.directory}/validator-0/key.json"]
    with subprocess.Popen([PROGRAM, *arguments, "--trust-node"], cwd=shell.directory) as follower:
        try:
            run_pages(shell, "payments", "payouts", "statements", "trading", "wallets")
            expected = (shell.directory / "postings.jsonl").read_text()
            assert {"INV-1001", "January salary"} <= {
                json.loads(row)["reference"] for row in expected.splitlines()
            }
            followed_path = shell.directory / "followed.jsonl"
            wait_until(
                "the follower has the last page's fees",
                lambda: len(followed_path.read_text()) > len(expected),
            )
            assert followed_path.read_text().startswith(expected) and follower.poll() is None
        finally:
            follower.kill()
    assert (shell.directory / "statement.csv").read_text().endswith(",,closing_balance,,,,1002437.19,\n")
    balances = shell.run_command("balance bob").stdout.replace(",", "").split()
    assert {"1002135.68", "999040.00", "10003"} <= set(balances)
    assert "needs a token of its owner" in shell.run_command("history 2 --access-key carol").stderr


@pytest.mark.parametrize("page", ["banks", "batches"])
def test_each_command_of_a_page_succeeds(cluster: Cluster, tmp_path: Path, page: str) -> None:
    run_pages(Shell(cluster, tmp_path / "shell"), page)


def run_program(cluster: Cluster, source: str) -> subprocess.CompletedProcess[str]:
    """Runs a program of the manual with the option that the manual requires on a private node."""
    connection = f"Client.connect({cluster.addresses[0]!r}, ClientOptions(trusts_node=True))"
    source = "from mesa_client import ClientOptions\n" + re.sub(r"Client\.connect\(.*?\)", connection, source)
    return subprocess.run(
        [sys.executable, "-c", source], cwd=cluster.directory.parent, capture_output=True, text=True
    )


def test_program_pays_once_across_the_pruning_of_its_payment(cluster: Cluster, tmp_path: Path) -> None:
    """After its payment, the program reads the payee's balance, which the payer's key does not cover."""
    program = list_code_blocks("python", "python")[0]
    assert "needs a token of its owner" in run_program(cluster, program).stderr
    wait_for_pruning(cluster)
    assert "needs a token of its owner" in run_program(cluster, program).stderr
    balances = Shell(cluster, tmp_path / "shell").run_command("balance bob").stdout.replace(",", "").split()
    assert "1000012.50" in balances


async def test_payments_continue_after_a_token_expires_and_evicted_records_are_pruned(
    cluster: Cluster, tmp_path: Path
) -> None:
    async with await Client.connect(cluster.addresses, CLIENT_OPTIONS) as client:
        first = await (wallet := await start_worker(cluster, client)).submit_payment("INV-1", PAYMENT)
        await asyncio.sleep(TOKEN_LIFETIME_SECONDS + 1)
        await evict_records(wallet)
        await asyncio.to_thread(wait_for_pruning, cluster)
        wallet = await start_worker(cluster, client)
        repeated, new = await wallet.submit_payments([("INV-1", PAYMENT), ("INV-2", PAYMENT)])
    assert (repeated.is_repeated, repeated.height, repeated.code) == (True, first.height, "applied")
    assert new.is_applied
    balances = Shell(cluster, tmp_path / "shell").run_command("balance bob").stdout.replace(",", "").split()
    assert "1000000.62" in balances


def test_rust_example_pays_on_a_private_node(cluster: Cluster) -> None:
    command = [str(RUST_EXAMPLES / "wallet"), str(cluster.directory), cluster.addresses[0]]
    assert "is Applied" in subprocess.check_output(command, env=TRUSTING_ENVIRONMENT, text=True)


@pytest.mark.parametrize("language", ["python", "rust"])
async def test_example_bot_follows_a_fill_after_its_first_token_has_expired(
    cluster: Cluster, language: str
) -> None:
    source = (REPOSITORY / "python/examples/market_maker.py").read_text()
    source = source.replace("ClientOptions(", "ClientOptions(trusts_node=True, ")
    command = {
        "python": [sys.executable, "-c", source],
        "rust": [str(RUST_EXAMPLES / "market_maker"), str(cluster.directory)],
    }[language]
    async with await Client.connect(cluster.addresses, CLIENT_OPTIONS) as client:

        async def wait_for_asks(prices: list[int]) -> None:
            async with asyncio.timeout(TIMEOUT_SECONDS):
                while [level.price for level in (await client.get_book(0)).value.asks] != prices:  # noqa: ASYNC110
                    await asyncio.sleep(0.05)

        bob = await Wallet.open(client, cluster.read_key("bob"))
        bot = await asyncio.create_subprocess_exec(
            *command, cluster.addresses[0], cwd=cluster.directory.parent, env=TRUSTING_ENVIRONMENT
        )
        try:
            await wait_for_asks([10_025])
            await asyncio.sleep(TOKEN_LIFETIME_SECONDS + 1)
            quote = instructions.Quote(1, "buy", 10_025, 2)
            await wait_for_asks([10_025])
            require_applied(
                await bob.execute_instruction(
                    instructions.place_order(0, quote, "ioc", funding=(BOB_ACME, BOB_USD))
                )
            )
            await wait_for_asks([10_050])
        finally:
            bot.kill()
            await bot.wait()


async def test_failed_payment_is_found_by_its_reference_only_on_request(
    cluster: Cluster, tmp_path: Path
) -> None:
    shell = Shell(cluster, tmp_path / "shell")
    payments = "--payment bob,12.50,INV-1 --payment carol,99999999,INV-2"
    assert "insufficient_funds" in shell.run_command(f"transfer-batch --key alice {payments}").stderr
    wait_for_pruning(cluster)
    assert "failed in batch" in shell.run_command("transaction --reference INV-2 --access-key alice").stderr
    record_counts = {}
    for name in "alice", "bob":
        async with await Client.connect(cluster.addresses, CLIENT_OPTIONS) as client:
            client.add_access_key(cluster.read_key(name))
            searches = ({"reference": "INV-2"}, {"reference": "INV-2", "includeFailed": True})
            pages = [
                await client.call_method("findTransactions", params, Response[Page[TransactionRecord]])
                for params in searches
            ]
            record_counts[name] = [len(page.value.items) for page in pages]
    assert record_counts == {"alice": [0, 1], "bob": [0, 0]}


async def test_new_gateway_installs_a_snapshot_although_each_feed_connection_ends(cluster: Cluster) -> None:
    """A node closes a feed when its token expires. This proxy closes each at its second sync request."""
    original_config = (cluster.directory / "gateway-0/config.toml").read_text()
    (validator_address,) = tomllib.loads(original_config)["validator_addresses"]
    sync_request_prefix = bytes([FEED_VERSION, FEED_SYNC_TAG])

    async def relay_bytes(
        reader: asyncio.StreamReader, writer: asyncio.StreamWriter, is_client: bool
    ) -> None:
        request_count = 0
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(1 << 16):
                # A short binary frame has 2 bytes of header and 4 of mask.
                if is_client and data[0] == BINARY_FRAME and data[1] & 0x7F < 126:
                    prefix = bytes(left ^ right for left, right in zip(data[2:4], data[6:8], strict=True))
                    request_count += prefix == sync_request_prefix
                if request_count == 2:
                    return
                writer.write(data)
                await writer.drain()

    async def relay_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        node_reader, node_writer = await asyncio.open_connection(*validator_address.split(":"))
        await asyncio.gather(relay_bytes(reader, node_writer, True), relay_bytes(node_reader, writer, False))

    wait_for_pruning(cluster)
    async with await asyncio.start_server(relay_connection, "127.0.0.1", 0) as proxy:
        with reserve_ports() as port:
            settings = {
                "genesis_file": "genesis.json",
                "genesis_snapshot_file": "genesis.snapshot",
                "data_directory": "new-gateway",
                "rpc_listen": f"127.0.0.1:{port}",
                "monitoring_listen": f"127.0.0.1:{port + 1}",
                "validator_addresses": [f"127.0.0.1:{proxy.sockets[0].getsockname()[1]}"],
                "tuning.core_count": 2,
            }
            config_path = cluster.directory / "new-gateway.toml"
            config_path.write_text(
                "".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items())
            )
            key_option = f"--access-key={cluster.directory}/validator-0/key.json"
            gateway = await asyncio.create_subprocess_exec(
                PROGRAM, "gateway", f"--config={config_path}", key_option, stderr=subprocess.PIPE
            )
            try:
                assert gateway.stderr
                async with asyncio.timeout(TIMEOUT_SECONDS):
                    while b"to load the snapshot" not in (line := await gateway.stderr.readline()):
                        assert line, "the gateway has exited"
            finally:
                gateway.kill()
                await gateway.wait()
