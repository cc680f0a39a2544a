"""The main key revokes a trade key that consumes the wallet's nonces."""

import asyncio
from collections.abc import Callable, Sequence

import pytest
from conftest import Cluster

from mesa_client import Client, ClientOptions, SigningKey, Wallet, instructions, is_applied, models
from mesa_client.errors import KeyChangeIncompleteError, OutcomeUnknownError
from mesa_client.submission import Outcome
from mesa_client.transactions import SignedTransaction


async def supersede_submissions(
    owner: Wallet, burst_count: int, submission_count: int
) -> list[SignedTransaction]:
    """Lets a new trade key consume `burst_count` nonces before each of the owner's next submissions."""
    trade_key = SigningKey.generate()
    assert is_applied(await owner.execute_instruction(instructions.set_trade_key(trade_key.public_key)))
    trade_key.wallet = owner.id
    trader, submit = await Wallet.open(owner.client, trade_key), owner.submit_transactions
    submitted: list[SignedTransaction] = []

    async def submit_after_burst(
        transactions: Sequence[SignedTransaction], commitment: models.Commitment = "finalized"
    ) -> list[Outcome]:
        submitted.extend(transactions)
        if len(submitted) <= submission_count:
            await trader.execute_instructions([instructions.noop()] * burst_count, "confirmed")
        return await submit(transactions, commitment)

    owner.submit_transactions = submit_after_burst  # type: ignore[method-assign]
    return submitted


async def test_superseded_revocation_skips_nonces_and_fills_the_gap(client: Client, alice: Wallet) -> None:
    await supersede_submissions(alice, 5, 2)
    outcome = await alice.execute_instruction(instructions.set_trade_key(None))
    assert isinstance(outcome, models.Executed) and is_applied(outcome) and outcome.nonce == 31
    info = (await client.get_wallet(alice.id)).value
    assert (info.trade_key, info.nonce) == (None, 32)


@pytest.mark.parametrize(("submission_count", "fee_count"), [(1, 14), (2, 2)])
async def test_revocation_keeps_the_funds_for_its_own_fee(
    client: Client, alice: Wallet, bob: Wallet, submission_count: int, fee_count: int
) -> None:
    """The first retry skips no nonce, and the second skips (4 - 2) / 2."""
    account, other = [(await client.get_wallet(item.id)).value.get_account(0) for item in (alice, bob)]
    assert is_applied(
        await alice.execute_instruction(instructions.transfer(account.id, other.id, account.balance - 28))
    )
    await supersede_submissions(alice, 11, submission_count)
    assert is_applied(await alice.execute_instruction(instructions.set_trade_key(None)))
    assert (await client.get_balance(account.id)).value.balance == fee_count


@pytest.mark.parametrize("build_change", [instructions.set_trade_key, instructions.rotate_key])
async def test_new_key_skips_no_nonce_and_follows_a_revocation(
    client: Client, alice: Wallet, build_change: Callable[[str], instructions.Instruction]
) -> None:
    submitted, key = await supersede_submissions(alice, 5, 2), SigningKey.generate().public_key
    outcome = await alice.execute_instruction(build_change(key))
    assert (
        isinstance(outcome, models.Executed)
        and is_applied(outcome)
        and outcome.receipt.id == submitted[-1].id
    )
    attempts = [(item.nonce, bytes.fromhex(key) in item.encoding) for item in submitted]
    assert attempts == [(1, True), (6, True), (31, False), (32, True)]
    info = (await client.get_wallet(alice.id)).value
    assert key in (info.key, info.trade_key)


async def supersede_new_key(cluster: Cluster, owner: Wallet, key: str, conflict_count: int) -> None:
    """Sets an idle trade key, and lets the main key supersede `conflict_count` submissions of `key`."""
    await supersede_submissions(owner, 0, 0)
    submit, conflicts = owner.submit_transactions, iter(range(conflict_count))

    async def submit_after_conflict(
        transactions: Sequence[SignedTransaction], commitment: models.Commitment = "finalized"
    ) -> list[Outcome]:
        if bytes.fromhex(key) in transactions[0].encoding and next(conflicts, None) is not None:
            other_process = await Wallet.open(owner.client, cluster.read_key("alice"))
            assert is_applied(await other_process.execute_instruction(instructions.noop(), "confirmed"))
        return await submit(transactions, commitment)

    owner.submit_transactions = submit_after_conflict  # type: ignore[method-assign]


@pytest.mark.parametrize("build_change", [instructions.set_trade_key, instructions.rotate_key])
async def test_new_key_is_retried_after_its_revocation(
    cluster: Cluster, client: Client, alice: Wallet, build_change: Callable[[str], instructions.Instruction]
) -> None:
    key = SigningKey.generate().public_key
    await supersede_new_key(cluster, alice, key, 6)
    assert is_applied(await alice.execute_instruction(build_change(key)))
    info = (await client.get_wallet(alice.id)).value
    assert key in (info.key, info.trade_key)


async def test_retry_limit_after_a_revocation_raises(cluster: Cluster, client: Client, alice: Wallet) -> None:
    key = SigningKey.generate().public_key
    await supersede_new_key(cluster, alice, key, 100)
    with pytest.raises(KeyChangeIncompleteError, match="the revocation applied"):
        await alice.execute_instruction(instructions.set_trade_key(key))
    assert (await client.get_wallet(alice.id, commitment="confirmed")).value.trade_key is None


async def interrupt_revocation(owner: Wallet, error: BaseException) -> list[SignedTransaction]:
    """Supersedes two submissions, and raises `error` instead of the third, which is the revocation."""
    submitted, submit = await supersede_submissions(owner, 1, 2), owner.submit_transactions

    async def submit_or_raise(
        transactions: Sequence[SignedTransaction], commitment: models.Commitment = "finalized"
    ) -> list[Outcome]:
        if len(submitted) == 2:
            submitted.extend(transactions)
            raise error
        return await submit(transactions, commitment)

    owner.submit_transactions = submit_or_raise  # type: ignore[method-assign]
    return submitted


async def test_unknown_outcome_of_the_revocation_raises(alice: Wallet) -> None:
    await interrupt_revocation(alice, OutcomeUnknownError([], "id", "pending"))
    with pytest.raises(KeyChangeIncompleteError, match="the trade key is or may be revoked"):
        await alice.execute_instruction(instructions.set_trade_key(SigningKey.generate().public_key))


class TradeKeyRemovedError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=TradeKeyRemovedError, reason="no rule binds a revocation to one key")
async def test_known_issue_abandoned_revocation_keeps_a_later_trade_key(
    cluster: Cluster, client: Client, alice: Wallet, monkeypatch: pytest.MonkeyPatch
) -> None:
    # The revocation must not expire during a stall of the host.
    monkeypatch.setattr("mesa_client.wallet._BASE_REVOCATION_SECONDS", 600)
    async with await Client.connect(cluster.addresses, ClientOptions(transaction_lifetime=600)) as connection:
        signer = await Wallet.open(connection, cluster.read_key("alice"))
        submitted = await interrupt_revocation(signer, asyncio.CancelledError())
        with pytest.raises(asyncio.CancelledError):
            await signer.execute_instruction(instructions.set_trade_key(None))
    other_machine, key = (
        await Wallet.open(client, cluster.read_key("alice")),
        SigningKey.generate().public_key,
    )
    outcome, revocation = (
        await other_machine.execute_instruction(instructions.set_trade_key(key)),
        submitted[-1],
    )
    assert is_applied(outcome) and outcome.nonce is not None
    await other_machine.execute_instructions([instructions.noop()] * (revocation.nonce - outcome.nonce - 1))
    # The revocation arrives late.
    await alice.resubmit_transactions([revocation])
    if (await client.get_wallet(alice.id)).value.trade_key != key:
        raise TradeKeyRemovedError


@pytest.mark.parametrize("method", ["resolve_transaction", "cancel_transaction"])
async def test_abandoned_revocation_resolves_without_fees(
    cluster: Cluster, client: Client, alice: Wallet, method: str
) -> None:
    async with await Client.connect(cluster.addresses, ClientOptions(transaction_lifetime=3)) as other_client:
        signer = await Wallet.open(other_client, cluster.read_key("alice"))
        batch = [instructions.noop()] * 5 + [instructions.set_trade_key(None)]
        revocation = (await signer.sign_instructions(batch))[-1]
    assert (await getattr(alice, method)(revocation)).receipt is None
    assert (await client.get_wallet(alice.id)).value.nonce == 0


async def test_key_change_stays_superseded_without_a_trade_key(
    cluster: Cluster, client: Client, alice: Wallet
) -> None:
    other_process = await Wallet.open(client, cluster.read_key("alice"))
    assert is_applied(await other_process.execute_instruction(instructions.noop()))
    rotation = instructions.rotate_key(SigningKey.generate().public_key)
    assert await alice.execute_instruction(rotation) == models.Superseded()
