"""A wallet signs the fee that lets its transaction apply around an increase, and its noops are its own."""

from conftest import Cluster
from test_cluster import require_applied
from test_faults import ALICE_ACME, ALICE_USD, BOB_USD, INITIAL_BALANCE, PAYMENT, open_wallet
from test_trade_keys import open_trader
from test_validator_sets import apply_change, schedule_change

from mesa_client import Client, Wallet, instructions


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
