"""A validator alters, omits or replays one field of its replies to one method, for each field and method.

It is listed first, signs what it sends, and has correct validators beside it. Each operation must still pay
exactly once, and to the right wallet. The commands cover the Rust library.
"""

import asyncio
import contextlib
import copy
import json
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import urlsplit

import pytest
from blake3 import blake3
from conftest import PROGRAM, Cluster, run_cluster
from nacl.signing import SigningKey as Ed25519Key
from test_faults import ALICE_EUR, ALICE_USD, TEST_TIMEOUT_SECONDS, Proxy
from websockets.asyncio.server import ServerConnection, serve

from mesa_client import (
    Client,
    ClientOptions,
    PaymentOptions,
    SigningKey,
    Wallet,
    instructions,
    is_applied,
    models,
)
from mesa_client.addresses import encode_address
from mesa_client.keys import build_signed_message
from mesa_client.transactions import TransactionBody

EUR, RESPONSE_DOMAIN = 1, 11
FUNDS, EARLIER_AMOUNT, HELD_AMOUNT, AMOUNT, FEE_FUNDS = 1000, 100, 9, 7, 1000
CONCURRENT_CASES = 16
SHARED_METHODS = {
    "getGenesis",
    "getChallenge",
    "authenticate",
    "getSetProofs",
    "getAccountProof",
    "getStateProof",
}
"""Every command handles these with the same code, so only the transfer gets their faults."""
SEED = bytes(range(32))
FieldPath = tuple[str | int, ...]


class Fault(NamedTuple):
    method: str
    path: FieldPath
    kind: str
    recorded: Any
    """The field's value in an earlier operation of other wallets."""


def iter_fields(value: Any, path: FieldPath) -> Iterator[tuple[FieldPath, Any]]:
    """Yields `value` and its members. The last item of a list stands for the others."""
    yield path, value
    if isinstance(value, dict):
        for name, member in value.items():
            yield from iter_fields(member, (*path, name))
    elif isinstance(value, list) and value:
        yield from iter_fields(value[-1], (*path, -1))


def alter_value(value: Any) -> Any:
    """Returns another value that is as well-formed as possible."""
    match value:
        case bool():
            return not value
        case int():
            return value + 1
        case str() if value.isdecimal() and len(value) < 20:
            return str(int(value) + 1)
        case str():
            index = len(value) // 2
            return value[:index] + ("1" if value[index : index + 1] == "0" else "0") + value[index + 1 :]
        case list():
            return value + value[-1:]
    return 1


def apply_fault(fault: Fault, message: Any) -> None:
    with contextlib.suppress(LookupError, TypeError):
        for name in fault.path[:-1]:
            message = message[name]
        name = fault.path[-1]
        if fault.kind == "omit":
            del message[name]
        else:
            message[name] = (
                alter_value(message[name]) if fault.kind == "alter" else copy.deepcopy(fault.recorded)
            )


def list_faults(replies: dict[str, Any]) -> list[Fault]:
    faults = []
    for method, result in sorted(replies.items()):
        for path, value in iter_fields(result, ("result",)):
            kinds = ["omit", "replay"] if isinstance(value, dict) else ["omit", "replay", "alter"]
            faults += [Fault(method, path, kind, value) for kind in kinds]
    return faults


@dataclass
class Case:
    """Two wallets of its own. The payer has paid `EARLIER_AMOUNT`, and holds `HELD_AMOUNT` for the payee."""

    cluster: Cluster
    directory: Path
    wallets: Sequence[int]
    accounts: Sequence[int]
    participant_key: SigningKey
    addresses: list[str] = field(default_factory=list)

    def get_address(self, index: int) -> str:
        return encode_address(self.cluster.chain_id, self.wallets[index])

    async def run_command(self, signer_index: int, command: str) -> None:
        if not (key_path := self.directory / "key.json").exists():
            SigningKey(SEED, self.wallets[signer_index]).write_file(key_path)
        process = await asyncio.create_subprocess_exec(
            PROGRAM,
            *f"{command} --key key.json --state-dir state --rpc {','.join(self.addresses)}".split(),
            # Selecting a chain has a timeout of 3 s, which a loaded host exceeds.
            f"--chain-id={self.cluster.chain_id}",
            cwd=self.directory,
            stdout=asyncio.subprocess.DEVNULL,
            stderr=asyncio.subprocess.PIPE,
        )
        try:
            _, errors = await process.communicate()
        finally:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
        # A payout that has sent its row twice finds it paid.
        assert process.returncode in (0, 3), errors.decode()


async def run_transfer(case: Case) -> None:
    await case.run_command(0, f"transfer --to {case.get_address(1)} --asset EUR --amount 0.07")


async def run_capture(case: Case) -> None:
    await case.run_command(1, f"hold capture --from {case.get_address(0)} --id 1")


async def run_payout(case: Case) -> None:
    (case.directory / "rows.csv").write_text(f"wallet,amount,reference\n{case.get_address(1)},0.07,NEW\n")
    await case.run_command(0, "payout rows.csv --id may --asset EUR --expect-total 0.07")


async def run_python(case: Case) -> None:
    """On a private node, the client has a participant's key, because it would otherwise trust that node."""
    options = ClientOptions(
        chain_id=case.cluster.chain_id, hedge_delay=None, retry_timeout=TEST_TIMEOUT_SECONDS
    )
    async with await Client.connect(case.addresses, options) as client:
        client.add_access_key(case.participant_key)
        wallet = await Wallet.open(client, SigningKey(SEED, case.wallets[0]))
        payer, payee = [await client.get_verified_account(item, EUR) for item in case.wallets]
        outcome = await wallet.execute_instruction(instructions.transfer(payer.id, payee.id, AMOUNT))
        assert is_applied(outcome), outcome
        assert (await client.get_verified_nonce_receipt(wallet.id, 2)).value.id == outcome.receipt.id


async def run_python_id(case: Case) -> None:
    """A log without pages evicts the record, so the second worker scans and confirms it."""
    options = ClientOptions(
        chain_id=case.cluster.chain_id, hedge_delay=None, retry_timeout=TEST_TIMEOUT_SECONDS
    )
    async with await Client.connect(case.addresses, options) as client:
        client.add_access_key(case.participant_key)
        for _ in range(2):
            wallet = await Wallet.open(client, SigningKey(SEED, case.wallets[0]))
            wallet.payment_options = PaymentOptions(max_log_records=0)
            transfer = instructions.transfer(case.accounts[0], case.accounts[1], AMOUNT)
            outcome = await wallet.submit_payment("INV-1", transfer, "confirmed")
            assert (outcome.code, outcome.log_index) == ("applied", 0), outcome


Operation = Callable[[Case], Awaitable[None]]


def read_validator_key(cluster: Cluster) -> SigningKey:
    return SigningKey(
        bytes.fromhex(json.loads((cluster.directory / "validator-0/key.json").read_text())["seed"])
    )


async def create_cases(cluster: Cluster, client: Client, directory: Path, count: int) -> list[Case]:
    async def list_events(items: list[instructions.Instruction]) -> list[Any]:
        outcomes = await alice.execute_instructions(items, "confirmed")
        applied = [outcome for outcome in outcomes if is_applied(outcome)]
        assert len(applied) == len(items)
        return [event for outcome in applied for event in outcome.receipt.events]

    alice, key = await Wallet.open(client, cluster.read_key("alice")), SigningKey(SEED)
    events = await list_events([instructions.open_wallet(key.public_key)] * 2 * count)
    wallets = [event.wallet for event in events if isinstance(event, models.WalletOpened)]
    fee_accounts = [event.account for event in events if isinstance(event, models.AccountOpened)]
    events = await list_events([instructions.open_account(wallet, EUR) for wallet in wallets])
    accounts = [event.account for event in events if isinstance(event, models.AccountOpened)]
    await list_events(
        [instructions.transfer(ALICE_USD, account, FEE_FUNDS) for account in fee_accounts]
        + [instructions.transfer(ALICE_EUR, account, FUNDS) for account in accounts[::2]]
    )
    expiry_slot, hold_slot = await client.estimate_slot_after(100), await client.estimate_slot_after(3600)
    cases, transactions = [], []
    for index in range(0, 2 * count, 2):
        pair = accounts[index : index + 2]
        for nonce, instruction in enumerate(
            [
                instructions.transfer(pair[0], pair[1], EARLIER_AMOUNT, "EARLIER"),
                instructions.place_hold(pair[0], pair[1], HELD_AMOUNT, hold_slot, "HOLD"),
            ]
        ):
            body = TransactionBody(wallets[index], nonce, expiry_slot, 100, fee_accounts[index], instruction)
            transactions.append(body.attach_authorizations(cluster.chain_id, [key]))
        (case_directory := directory / f"wallet-{wallets[index]}").mkdir()
        cases.append(
            Case(cluster, case_directory, wallets[index : index + 2], pair, read_validator_key(cluster))
        )
    assert all(map(is_applied, await client.submit_transactions(transactions)))
    return cases


@contextlib.asynccontextmanager
async def run_faulty_validator(
    cluster: Cluster, key: SigningKey, alter_message: Callable[[str, Any], object]
) -> AsyncIterator[str]:
    """Yields the address of validator 0 with `alter_message`."""

    async def relay_messages(client: ServerConnection) -> None:
        requests: dict[int, Any] = {}

        def sign_message(method: str, message: Any) -> None:
            alter_message(method, message)
            if "attestation" in message:
                request = requests[message["id"]]
                exchange = [method, request.get("params"), message.get("result"), message.get("error")]
                text = json.dumps(exchange, sort_keys=True, separators=(",", ":"), ensure_ascii=False)
                content = bytes.fromhex(request["challenge"]) + text.encode()
                digest = blake3(content, key=bytes.fromhex(cluster.chain_id)).digest()
                signed = signer.sign(build_signed_message(RESPONSE_DOMAIN, digest))
                message["attestation"]["signature"] = signed.signature.hex()

        proxy = Proxy(cluster.addresses[0], alter_message=sign_message)
        proxy.alter_request = lambda request: requests.update({request["id"]: request})
        await proxy.relay_messages(client)

    signer = Ed25519Key(key._seed)
    async with serve(relay_messages, "127.0.0.1", 0) as server:
        yield f"127.0.0.1:{next(iter(server.sockets)).getsockname()[1]}"


@contextlib.asynccontextmanager
async def run_relay(upstream: str, is_open: asyncio.Event) -> AsyncIterator[str]:
    """Yields an address of `upstream` that waits for `is_open`, and then lags as the faulty validator does.

    Otherwise the clients would avoid that validator whenever this process is slow.
    """

    async def copy_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while chunk := await reader.read(1 << 16):
                writer.write(chunk)

    async def relay_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        await is_open.wait()
        server_reader, server_writer = await asyncio.open_connection(url.hostname, url.port)
        await asyncio.gather(copy_bytes(reader, server_writer), copy_bytes(server_reader, writer))

    url = urlsplit(upstream)
    with contextlib.closing(await asyncio.start_server(relay_bytes, "127.0.0.1", 0)) as server:
        yield f"127.0.0.1:{server.sockets[0].getsockname()[1]}"


@pytest.fixture(scope="module", params=["public", "private"])
def validators(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    directory, tuning = tmp_path_factory.mktemp("cluster") / "mesa-data", [f"rpc.access={request.param}"]
    with run_cluster(directory, 4, tuning=tuning) as cluster:
        yield cluster


@pytest.mark.parametrize("operation", [run_transfer, run_capture, run_payout, run_python, run_python_id])
async def test_operation_pays_once_after_each_fault(
    validators: Cluster, tmp_path: Path, operation: Operation
) -> None:
    key = read_validator_key(validators)
    replies: dict[str, Any] = {}
    failures: list[str] = []
    reached_faults: list[tuple[str, FieldPath, str]] = []
    semaphore = asyncio.Semaphore(CONCURRENT_CASES)

    async def run_case(case: Case, alter_message: Callable[[str, Any], object]) -> None:
        def handle_message(method: str, message: Any) -> None:
            has_answered.set()
            alter_message(method, message)

        has_answered = asyncio.Event()
        async with contextlib.AsyncExitStack() as stack, asyncio.timeout(TEST_TIMEOUT_SECONDS):
            nodes = [run_faulty_validator(validators, key, handle_message)]
            nodes += [run_relay(address, has_answered) for address in validators.addresses[1:]]
            case.addresses = [await stack.enter_async_context(node) for node in nodes]
            await operation(case)

    def record_reply(method: str, message: Any) -> None:
        if "result" in message:
            replies[method] = copy.deepcopy(message["result"])

    async def check_fault(case: Case, fault: Fault) -> None:
        def alter_message(method: str, message: Any) -> None:
            if method == fault.method:
                reached_faults.append(fault[:3])
                apply_fault(fault, message)

        async with semaphore:
            try:
                await run_case(case, alter_message)
            except Exception as error:
                failures.append(f"{fault[:3]}: {error!r}")

    async with await validators.connect() as client:
        client.add_access_key(key)
        await run_case((await create_cases(validators, client, tmp_path, 1))[0], record_reply)
        skipped_methods = SHARED_METHODS if operation in (run_capture, run_payout, run_python_id) else set()
        faults = [fault for fault in list_faults(replies) if fault.method not in skipped_methods]
        cases = await create_cases(validators, client, tmp_path, len(faults))
        await asyncio.gather(*map(check_fault, cases, faults))
        paid_amount = EARLIER_AMOUNT + (HELD_AMOUNT if operation is run_capture else AMOUNT)
        for case, fault in zip(cases, faults, strict=True):
            accounts = (await client.get_balances(case.accounts)).value
            balances = [account.balance for account in accounts if account]
            if balances != [FUNDS - paid_amount, paid_amount]:
                failures.append(f"{fault[:3]}: the balances are {balances}")
    assert not failures, "\n".join(failures)
    # A hedged request can avoid the faulty validator.
    assert len(set(reached_faults)) > len(faults) / 2
