"""Runs the payment queue of each language behind the faulty validator of `test_altered_replies.py`.

For each fault, one worker pays, and a second one must stop after a restore of the store.
"""

import asyncio
import contextlib
import copy
import shutil
from collections.abc import Awaitable, Callable, Iterator
from pathlib import Path
from typing import Any

import pytest
from conftest import Cluster, run_cluster
from test_altered_replies import (
    AMOUNT,
    CONCURRENT_CASES,
    EARLIER_AMOUNT,
    FUNDS,
    SEED,
    Case,
    Fault,
    apply_fault,
    create_cases,
    list_faults,
    read_validator_key,
    run_faulty_validator,
    run_relay,
)
from test_faults import TEST_TIMEOUT_SECONDS
from test_queue_restores import STOP_MESSAGE
from test_queue_scenarios import execute_sql

from mesa_client import Client, ClientOptions, SigningKey, Wallet, instructions
from mesa_client.payment_queue import PaymentQueue

AMOUNTS = {"excessive": FUNDS, "paid": AMOUNT}
METHODS = {"getAccountProof", "getReceiptProof", "getTransactionByNonce", "submitAndWait"}
MAX_PATH_LENGTH = 3
RunWorker = Callable[[Case, Path], Awaitable[list[str]]]
"""It submits `AMOUNTS` to a store, and returns each code or error."""


def is_selected(fault: Fault) -> bool:
    """`test_altered_replies.py` covers the libraries' handling of the other methods and of deeper fields."""
    is_outer_field = fault.method in METHODS and len(fault.path) <= MAX_PATH_LENGTH
    return is_outer_field or fault.path[-1] == "rulesVersion"


async def run_python_worker(case: Case, store: Path) -> list[str]:
    options = ClientOptions(
        chain_id=case.cluster.chain_id, hedge_delay=None, retry_timeout=TEST_TIMEOUT_SECONDS
    )
    async with (
        await Client.connect(case.addresses, options) as client,
        await PaymentQueue.open(await Wallet.open(client, SigningKey(SEED, case.wallets[0])), store) as queue,
    ):
        calls = [
            queue.submit_payment(
                payment_id, instructions.transfer(case.accounts[0], case.accounts[1], amount)
            )
            for payment_id, amount in AMOUNTS.items()
        ]
        results = await asyncio.gather(*calls, return_exceptions=True)
    return [str(result) if isinstance(result, BaseException) else result.code for result in results]


@pytest.fixture(scope="module")
def validators(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with run_cluster(tmp_path_factory.mktemp("cluster") / "mesa-data", 4) as cluster:
        yield cluster


async def run_case(
    case: Case, client: Client, run_worker: RunWorker, alter_message: Callable[[str, Any], object]
) -> None:
    async def run_with_faults(path: Path) -> list[str]:
        def handle_message(method: str, message: Any) -> None:
            has_answered.set()
            alter_message(method, message)

        has_answered = asyncio.Event()
        async with contextlib.AsyncExitStack() as stack, asyncio.timeout(TEST_TIMEOUT_SECONDS):
            nodes = [run_faulty_validator(case.cluster, read_validator_key(case.cluster), handle_message)]
            nodes += [run_relay(address, has_answered) for address in case.cluster.addresses[1:]]
            case.addresses = [await stack.enter_async_context(node) for node in nodes]
            return await run_worker(case, path)

    store, backup = case.directory / "store.db", case.directory / "backup.db"
    await PaymentQueue.create_store(await Wallet.open(client, SigningKey(SEED, case.wallets[0])), store)
    # The workers then also check a transaction of another payer.
    execute_sql(str(store), "UPDATE mesa_transactions SET height = 1")
    shutil.copy(store, backup)
    codes = await run_with_faults(store)
    assert codes == ["insufficient_funds", "applied"], codes
    errors = await run_with_faults(backup)
    assert all(STOP_MESSAGE in error for error in errors), errors


@pytest.mark.parametrize("run_worker", [run_python_worker])
async def test_queue_pays_once_after_each_fault(
    validators: Cluster, tmp_path: Path, run_worker: RunWorker
) -> None:
    replies: dict[str, Any] = {}
    failures: list[str] = []
    reached_faults = set[object]()
    semaphore = asyncio.Semaphore(CONCURRENT_CASES)

    def record_reply(method: str, message: Any) -> None:
        if "result" in message:
            replies[method] = copy.deepcopy(message["result"])

    async def check_fault(case: Case, fault: Fault) -> None:
        def alter_message(method: str, message: Any) -> None:
            if method == fault.method:
                reached_faults.add(fault[:3])
                apply_fault(fault, message)

        async with semaphore:
            try:
                await run_case(case, client, run_worker, alter_message)
            except Exception as error:
                failures.append(f"{fault[:3]}: {error!r}")

    async with await validators.connect() as client:
        await run_case(
            (await create_cases(validators, client, tmp_path, 1))[0], client, run_worker, record_reply
        )
        faults = list(filter(is_selected, list_faults(replies)))
        cases = await create_cases(validators, client, tmp_path, len(faults))
        await asyncio.gather(*map(check_fault, cases, faults))
        paid_amount = EARLIER_AMOUNT + AMOUNT
        for case, fault in zip(cases, faults, strict=True):
            accounts = (await client.get_balances(case.accounts)).value
            balances = [account.balance for account in accounts if account]
            if balances != [FUNDS - paid_amount, paid_amount]:
                failures.append(f"{fault[:3]}: the balances are {balances}")
    assert not failures, "\n".join(failures)
    # A hedged request can avoid the faulty validator.
    assert len(reached_faults) > len(faults) / 2
