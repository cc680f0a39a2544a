"""The main key revokes a trade key that consumes the wallet's nonces."""

from conftest import Cluster

from mesa_client import Client, SigningKey, Wallet, instructions, is_applied, models


async def test_superseded_revocation_skips_nonces_and_fills_the_gap(client: Client, alice: Wallet) -> None:
    trade_key = SigningKey.generate()
    assert is_applied(await alice.execute_instruction(instructions.set_trade_key(trade_key.public_key)))
    trade_key.wallet = alice.id
    trader = await Wallet.open(client, trade_key)
    await trader.execute_instructions([instructions.noop()] * 5, "confirmed")
    outcome = await alice.execute_instruction(instructions.set_trade_key(None))
    assert isinstance(outcome, models.Executed) and is_applied(outcome) and outcome.nonce == 16
    info = (await client.get_wallet(alice.id)).value
    assert (info.trade_key, info.nonce) == (None, 17)


async def test_key_change_stays_superseded_without_a_trade_key(
    cluster: Cluster, client: Client, alice: Wallet
) -> None:
    other_process = await Wallet.open(client, cluster.read_key("alice"))
    assert is_applied(await other_process.execute_instruction(instructions.noop()))
    rotation = instructions.rotate_key(SigningKey.generate().public_key)
    assert await alice.execute_instruction(rotation) == models.Superseded()
