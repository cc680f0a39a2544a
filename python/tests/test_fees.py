"""A wallet signs the fee that lets its transaction apply around an increase, and its noops are its own."""

import asyncio

from conftest import Cluster
from known_issues import KnownIssueError, known_issue
from test_cluster import require_applied
from test_faults import ALICE_ACME, ALICE_USD, BOB_USD, INITIAL_BALANCE, PAYMENT, open_wallet
from test_trade_keys import open_trader
from test_validator_sets import apply_change, schedule_change

from mesa_client import Client, ClientOptions, Wallet, instructions, is_applied


async def test_only_an_exit_without_fee_funds_pays_the_current_fee_before_an_increase(
    cluster: Cluster,
) -> None:
    async with open_wallet(cluster, 1) as (wallet, _):
        require_applied(await wallet.execute_instruction(instructions.deposit(0, ALICE_ACME, 100)))
        await schedule_change(cluster, "change", "--delay 30m --min-fee 5")
        await wallet.client.refresh_sets()
        withdrawal = instructions.withdraw(0, ALICE_ACME, 100)
        assert (await wallet.prepare_draft(withdrawal)).body.fee == 5
        transfer = instructions.transfer(ALICE_USD, BOB_USD, INITIAL_BALANCE - 1 - 5)
        require_applied(await wallet.execute_instruction(transfer))
        require_applied(await wallet.execute_instruction(withdrawal))


async def test_cancellation_learns_a_new_fee_from_its_refusal(cluster: Cluster, client: Client) -> None:
    async with open_wallet(cluster, 1) as (wallet, _):
        [payment] = await wallet.sign_instructions([PAYMENT])
        await apply_change(cluster, client, "change", "--min-fee 5")
        await client.get_wallet(wallet.id)
        assert not (await wallet.cancel_transaction(payment, "confirmed")).is_applied


async def test_trade_key_learns_a_new_fee_from_its_refusal(
    cluster: Cluster, client: Client, alice: Wallet
) -> None:
    async with await cluster.connect() as trader_client:
        trader = await open_trader(alice, instructions.grant_trade_key, trader_client)
        require_applied(await trader.execute_instruction(instructions.noop(), "confirmed"))
        await apply_change(cluster, client, "change", "--min-fee 5")
        # This one may have the old fee.
        await trader.execute_instruction(instructions.noop(), "confirmed")
        require_applied(await trader.execute_instruction(instructions.noop(), "confirmed"))


async def test_noops_of_two_processes_do_not_share_an_execution(alice: Wallet) -> None:
    first, second = await alice.sign_instructions([instructions.noop()] * 2)
    # These bytes exclude the nonce and the signature.
    assert first.encoding[13:-96] != second.encoding[13:-96]


@known_issue
async def test_known_issue_an_exit_waits_for_unaffordable_orders(cluster: Cluster) -> None:
    """The orders are resubmitted after the transfer, as they are after a validator has dropped them."""
    options = ClientOptions(retry_timeout=120, transaction_lifetime=600)
    async with await Client.connect(cluster.addresses, options) as client:
        alice = await Wallet.open(client, cluster.read_key("alice"))
        first_order, *orders = (
            instructions.place_order(0, instructions.Quote(index, "buy", 1, 1)) for index in range(3)
        )
        for instruction in instructions.deposit(0, ALICE_USD, 5000), first_order:
            require_applied(await alice.execute_instruction(instruction))
        funds = (await client.get_balance(ALICE_USD)).value.balance
        transfer = instructions.transfer(ALICE_USD, BOB_USD, funds - 1)
        signed_transfer, *signed_orders = await alice.sign_instructions([transfer, *orders])
        require_applied((await alice.submit_transactions([signed_transfer]))[0])
        assert (await client.get_balance(ALICE_USD)).value.balance == 0
        resubmission = asyncio.create_task(alice.resubmit_transactions(signed_orders))
        try:
            outcome = await alice.execute_instruction(instructions.replace_quotes(0, []), "confirmed")
        finally:
            resubmission.cancel()
            await asyncio.gather(resubmission, return_exceptions=True)
    if not is_applied(outcome):
        assert "fee_unaffordable" in str(outcome)
        raise KnownIssueError("the cancellation was signed above the nonces of the refused orders")
