"""Trade keys with their own nonces, and the revocation of one that shares the wallet's."""

import asyncio
from collections.abc import Callable, Sequence

import pytest
from conftest import Cluster, reserve_ports
from msgspec.structs import replace
from test_cluster import ALICE_USD, BOB_USD, require_applied
from test_successors import run_node, write_successor

from mesa_client import Client, ClientOptions, SigningKey, Wallet, instructions, models
from mesa_client.drafts import Draft
from mesa_client.errors import InvalidProofError, KeyChangeIncompleteError, OutcomeUnknownError
from mesa_client.models import FIRST_TRADE_NONCE
from mesa_client.proofs import verify_trade_sequence_proof
from mesa_client.submission import Outcome
from mesa_client.transactions import SignedTransaction

KeyChange = Callable[[str], instructions.Instruction]


async def open_trader(owner: Wallet, build_change: KeyChange, client: Client | None = None) -> Wallet:
    key = SigningKey.generate()
    require_applied(await owner.execute_instruction(build_change(key.public_key)))
    key.wallet = owner.id
    return await Wallet.open(client or owner.client, key)


def intercept_submissions(
    monkeypatch: pytest.MonkeyPatch, competitor: Wallet, error: BaseException | None = None
) -> list[SignedTransaction]:
    """Lets `competitor` send before each other submission. One with a trade nonce raises any `error`."""
    submit, submitted = Wallet.submit_transactions, list[SignedTransaction]()

    async def submit_after_burst(
        wallet: Wallet, transactions: Sequence[SignedTransaction], commitment: models.Commitment = "finalized"
    ) -> list[Outcome]:
        submitted.extend(transactions)
        await submit(competitor, await competitor.sign_instructions([instructions.noop()] * 5), "confirmed")
        if error and transactions[0].nonce >= FIRST_TRADE_NONCE:
            raise error
        return await submit(wallet, transactions, commitment)

    monkeypatch.setattr(Wallet, "submit_transactions", submit_after_burst)
    return submitted


async def test_granted_key_and_its_owner_do_not_supersede_each_other(client: Client, alice: Wallet) -> None:
    trader = await open_trader(alice, instructions.grant_trade_key)
    for first_nonce, outcomes in zip(
        (1, FIRST_TRADE_NONCE),
        await asyncio.gather(
            *(item.execute_instructions([instructions.noop()] * 50) for item in (alice, trader))
        ),
        strict=True,
    ):
        records = [require_applied(outcome) for outcome in outcomes]
        assert [record.nonce for record in records] == [*range(first_nonce, first_nonce + 50)]
        assert (await client.get_verified_nonce_receipt(alice.id, first_nonce)).value == records[0].receipt


@pytest.mark.parametrize("build_change", [instructions.set_trade_key, instructions.grant_trade_key])
async def test_revocation_needs_neither_the_keys_nonces_nor_fee_funds(
    client: Client, alice: Wallet, build_change: KeyChange, monkeypatch: pytest.MonkeyPatch
) -> None:
    trader = await open_trader(alice, build_change)
    amount = (await client.get_balance(ALICE_USD)).value.balance - 6
    require_applied(await alice.execute_instruction(instructions.transfer(ALICE_USD, BOB_USD, amount)))
    await trader.execute_instruction(instructions.noop())
    intercept_submissions(monkeypatch, trader)
    assert require_applied(await alice.revoke_trade_key()).receipt.events == []
    assert (await client.get_wallet(alice.id)).value.trade_key is None


@pytest.mark.parametrize(
    "build_change", [instructions.set_trade_key, instructions.grant_trade_key, instructions.rotate_key]
)
async def test_superseded_key_change_follows_a_revocation(
    client: Client, alice: Wallet, build_change: KeyChange, monkeypatch: pytest.MonkeyPatch
) -> None:
    submitted = intercept_submissions(monkeypatch, await open_trader(alice, instructions.set_trade_key))
    key = SigningKey.generate().public_key
    assert require_applied(await alice.execute_instruction(build_change(key))).receipt.id == submitted[-1].id
    attempts = [(item.nonce, bytes.fromhex(key) in item.encoding) for item in submitted]
    assert attempts == [(1, True), (FIRST_TRADE_NONCE, False), (11, True)]
    info = (await client.get_wallet(alice.id)).value
    assert key in (info.key, info.trade_key)


@pytest.mark.parametrize("has_granted_key", [False, True])
async def test_key_change_stays_superseded_without_a_shared_trade_key(
    cluster: Cluster, client: Client, alice: Wallet, has_granted_key: bool
) -> None:
    other_process, key = (
        await Wallet.open(client, cluster.read_key("alice")),
        SigningKey.generate().public_key,
    )
    instruction = instructions.grant_trade_key(key) if has_granted_key else instructions.noop()
    require_applied(await other_process.execute_instruction(instruction))
    rotation = instructions.rotate_key(SigningKey.generate().public_key)
    assert await alice.execute_instruction(rotation) == models.Superseded()
    assert (await client.get_wallet(alice.id)).value.is_trade_key_granted == has_granted_key


@pytest.mark.parametrize("error", [None, OutcomeUnknownError([], "id", "pending")])
async def test_incomplete_key_change_raises(
    cluster: Cluster, client: Client, alice: Wallet, error: Exception | None, monkeypatch: pytest.MonkeyPatch
) -> None:
    await open_trader(alice, instructions.set_trade_key)
    intercept_submissions(monkeypatch, await Wallet.open(client, cluster.read_key("alice")), error)
    with pytest.raises(KeyChangeIncompleteError, match="the trade key is or may be revoked"):
        await alice.execute_instruction(instructions.set_trade_key(SigningKey.generate().public_key))
    assert ((await client.get_wallet(alice.id)).value.trade_key is None) == (error is None)


async def test_abandoned_revocation_keeps_a_later_trade_key(
    cluster: Cluster, client: Client, alice: Wallet, monkeypatch: pytest.MonkeyPatch
) -> None:
    # The revocation must not expire during a stall of the host.
    async with await Client.connect(cluster.addresses, ClientOptions(transaction_lifetime=600)) as connection:
        signer = await Wallet.open(connection, cluster.read_key("alice"))
        trader = await open_trader(signer, instructions.set_trade_key)
        submitted = intercept_submissions(monkeypatch, trader, asyncio.CancelledError())
        with pytest.raises(asyncio.CancelledError):
            await signer.execute_instruction(instructions.set_trade_key(None))
    monkeypatch.undo()
    other_machine = await Wallet.open(client, cluster.read_key("alice"))
    trader = await open_trader(other_machine, instructions.set_trade_key)
    trades = await trader.sign_instructions([instructions.noop()] * 40)
    # The revocation arrives late.
    [outcome] = await alice.resubmit_transactions(submitted[-1:])
    assert isinstance(outcome, models.Executed) and outcome.receipt.code == "invalid_key"
    for outcome in await trader.submit_transactions(trades):
        require_applied(outcome)


@pytest.mark.parametrize("method", ["resolve_transaction", "cancel_transaction"])
async def test_abandoned_revocation_resolves_without_a_wallet_nonce(
    client: Client, alice: Wallet, method: str
) -> None:
    await open_trader(alice, instructions.set_trade_key)
    signer, instruction = await alice.prepare_revocation()
    [revocation] = await signer.sign_instructions([instruction])
    is_applied = (await getattr(alice, method)(revocation)).is_applied
    info = (await client.get_wallet(alice.id)).value
    assert is_applied == (info.trade_key is None) == (method == "resolve_transaction")
    assert (info.nonce, info.trade_nonce) == (1, FIRST_TRADE_NONCE + 1)


async def test_transactions_of_a_revoked_key_end_with_proofs(
    cluster: Cluster, client: Client, alice: Wallet
) -> None:
    async with await Client.connect(cluster.addresses, ClientOptions(transaction_lifetime=3)) as connection:
        trader = await open_trader(alice, instructions.grant_trade_key, connection)
        unsent = await trader.sign_instructions([instructions.noop()])
        require_applied(await alice.revoke_trade_key())
        assert (await trader.resolve_transaction(unsent[0])).receipt is None
    receipt = (await alice.resolve_transaction(unsent[0])).receipt
    assert receipt and receipt.code == "invalid_key"
    response = await client.call_method(
        "getAccountProof", {"account": ALICE_USD}, models.Response[models.AccountProof]
    )
    proof, encoding = response.value, response.value.trade_sequence or b""
    assert verify_trade_sequence_proof(alice.id, proof) == FIRST_TRADE_NONCE + 1
    for wallet_id, altered in [
        (2, encoding),
        (alice.id, None),
        (alice.id, encoding[:8] + b"\0" + encoding[9:]),
    ]:
        with pytest.raises(InvalidProofError):
            verify_trade_sequence_proof(wallet_id, replace(proof, trade_sequence=altered))


async def test_payments_have_client_fields_only_on_request(cluster: Cluster, alice: Wallet) -> None:
    payment = instructions.transfer(ALICE_USD, BOB_USD, 1, "invoice")
    assert require_applied(await alice.execute_instruction(payment)).transaction[0] == 1
    async with await Client.connect(
        cluster.addresses, ClientOptions(uses_transaction_version_3=True)
    ) as client:
        wallet = await Wallet.open(client, cluster.read_key("alice"))
        assert require_applied(await wallet.execute_instruction(payment)).transaction[0] == 3
        await wallet.set_sponsor(cluster.read_key("bob"))
        assert require_applied(await wallet.execute_instruction(payment)).transaction[0] == 4
        draft = Draft.decode_json(cluster.chain_id, (await wallet.prepare_draft(payment)).encode_json())
        assert draft.has_instruction(payment) and draft.body.has_client_fields and draft.body.sponsor == 2


async def test_an_unsent_first_revocation_resolves_after_a_recovery(cluster: Cluster, alice: Wallet) -> None:
    await open_trader(alice, instructions.set_trade_key)
    signer, instruction = await alice.prepare_revocation()
    other_instruction = instructions.revoke_trade_key(SigningKey.generate().public_key)
    revocation, other_revocation = await signer.sign_instructions([instruction, other_instruction])
    with reserve_ports() as archive_port:
        write_successor(cluster, archive_port)
        address, archive = cluster.addresses[0], f"http://127.0.0.1:{archive_port}"
        async with (
            run_node("validator", cluster.directory / "next/validator-0/config.toml", address),
            run_node("archive", cluster.directory / "next/predecessor/archive.toml", archive),
            await Client.connect(address, ClientOptions(retry_timeout=60, old_archives=[archive])) as client,
        ):
            wallet = await Wallet.open(client, cluster.read_key("alice"))
            assert not (await wallet.resolve_transaction(revocation)).is_applied
            # The wallet's record does not show that this one had no effect.
            with pytest.raises(InvalidProofError, match="tradeSequence is missing"):
                await wallet.resolve_transaction(other_revocation)
