"""Admission before and after the approval of rules versions 4 and 5."""

import asyncio
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from conftest import PROGRAM, Cluster, run_cluster
from test_altered_replies import read_validator_key
from test_cluster import ALICE_USD, BOB_USD, require_applied
from test_known_issues import run_command
from test_successors import run_proxy

from mesa_client import Client, ClientOptions, SigningKey, Wallet, instructions, models
from mesa_client.instructions import Quote
from mesa_client.transactions import TransactionBody

MARKET = 0


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with run_cluster(tmp_path / "mesa-data", 1, "slot_duration_ms=4", "rules_version=3") as cluster:
        yield cluster


async def activate_version(version: int, cluster: Cluster, wallet: Wallet) -> None:
    def run_command(*arguments: str | Path) -> str:
        return subprocess.run([PROGRAM, *arguments], check=True, capture_output=True, text=True).stdout

    config = cluster.directory / "validator-0/config.toml"
    await asyncio.to_thread(run_command, "admin", "--config", config, "approve-rules", str(version))
    async with asyncio.timeout(120):
        while f"version {version} is active" not in await asyncio.to_thread(
            run_command, "status", "--rpc", cluster.addresses[0]
        ):
            require_applied(await wallet.execute_instruction(instructions.noop()))
    # Admission learns the version separately from the status.
    require_applied(await wallet.execute_instruction(instructions.noop()))


def get_refusal_name(outcome: object) -> str:
    assert isinstance(outcome, models.Refused), outcome
    return outcome.error.data.name


async def open_trader(client: Client, wallet: Wallet) -> Wallet:
    key = SigningKey.generate()
    require_applied(await wallet.execute_instruction(instructions.set_trade_key(key.public_key)))
    key.wallet = wallet.id
    return await Wallet.open(client, key)


async def test_admission_refuses_a_trade_key_as_a_guardian_under_version_3(
    cluster: Cluster, client: Client, alice: Wallet, bob: Wallet
) -> None:
    alice.add_cosigner(cluster.read_key("bob"))
    policy = instructions.set_guardians([bob.id], 1, requires_approval=True)
    require_applied(await alice.execute_instruction(policy))
    trader = await open_trader(client, bob)
    await trader.set_sponsor(cluster.read_key("alice"))
    assert get_refusal_name(await trader.execute_instruction(instructions.noop())) == "approval_required"


async def test_four_guardians_exit_without_fee_funds_from_version_4(
    cluster: Cluster, client: Client, alice: Wallet, bob: Wallet
) -> None:
    new_key = SigningKey.generate()
    require_applied(await bob.execute_instruction(instructions.open_wallet(new_key.public_key)))
    new_key.wallet = 4
    for key in [*map(cluster.read_key, ["operator", "bob", "carol"]), new_key]:
        alice.add_cosigner(key)
    policy = instructions.set_guardians([0, 2, 3, 4], 4, requires_approval=True)
    require_applied(await alice.execute_instruction(policy))
    amount = (await client.get_balance(ALICE_USD)).value.balance - 2
    require_applied(await alice.execute_instruction(instructions.deposit(MARKET, ALICE_USD, amount)))
    withdrawal = instructions.withdraw(MARKET, ALICE_USD, amount)
    assert get_refusal_name(await alice.execute_instruction(withdrawal)) == "fee_unaffordable"
    await activate_version(4, cluster, bob)
    require_applied(await alice.execute_instruction(withdrawal))


async def test_a_trade_key_pays_two_fee_units_from_version_4(
    cluster: Cluster, client: Client, alice: Wallet, bob: Wallet
) -> None:
    require_applied(await bob.execute_instruction(instructions.deposit(MARKET, BOB_USD, 10_000)))
    trader = await open_trader(client, bob)
    await trader.set_sponsor(cluster.read_key("carol"))
    quotes = instructions.replace_quotes(MARKET, [Quote(index, "buy", 100, 1) for index in range(32)])
    assert get_refusal_name(await trader.execute_instruction(quotes)) == "unauthorized_key"
    await activate_version(4, cluster, alice)
    require_applied(await trader.execute_instruction(quotes))


async def test_a_trade_key_is_revoked_before_and_after_version_5(
    cluster: Cluster, client: Client, alice: Wallet, bob: Wallet
) -> None:
    for wallet in (alice, bob):
        await open_trader(client, wallet)
    grant = instructions.grant_trade_key(SigningKey.generate().public_key)
    assert get_refusal_name(await alice.execute_instruction(grant)) == "malformed"
    # Every block would reject it with `wrong_nonce`, which costs no fee.
    body = TransactionBody(alice.id, models.FIRST_TRADE_NONCE, 2**40, 1, ALICE_USD, instructions.noop())
    transaction = body.attach_authorizations(cluster.chain_id, [cluster.read_key("alice")])
    assert get_refusal_name((await client.submit_transactions([transaction]))[0]) == "malformed"
    assert require_applied(await alice.revoke_trade_key()).nonce == 1
    await activate_version(5, cluster, alice)
    assert require_applied(await bob.revoke_trade_key()).nonce == models.FIRST_TRADE_NONCE
    require_applied(await alice.execute_instruction(grant))


@pytest.mark.parametrize("access", ["public", "private"])
async def test_reported_rules_version_changes_no_instruction(tmp_path: Path, access: str) -> None:
    settings = ["slot_duration_ms=4", "rules_version=4"]
    with run_cluster(tmp_path / "mesa-data", 1, *settings, tuning=[f"rpc.access={access}"]) as cluster:
        async with (
            run_proxy(cluster.addresses[0]) as proxy,
            await Client.connect(proxy.address, ClientOptions(trusts_node=True)) as client,
        ):

            async def run_through_proxy(command: str) -> str:
                command += f" --trust-node --rpc {proxy.address}"
                return (await asyncio.to_thread(run_command, cluster, command)).stdout

            # The commands have no participant's key, so a private node withholds their proofs.
            client.add_access_key(read_validator_key(cluster))
            alice = await Wallet.open(client, cluster.read_key("alice"))
            await open_trader(client, alice)
            proxy.alterations["getStatus"] = lambda status: status.update(rulesVersion=5)
            assert (await alice.prepare_revocation())[0] is alice

            await activate_version(5, cluster, alice)
            proxy.alterations["getStatus"] = lambda status: status.update(rulesVersion=2)
            assert (await alice.prepare_revocation())[0] is not alice
            await run_through_proxy(
                "hold place --key bob --to carol --amount 9 --asset EUR --reference INV-7 --expires-in 1h"
            )
            await run_through_proxy("hold capture --key carol --from bob --id 0 --amount 1 --keep-remainder")
            assert "INV-7" in await run_through_proxy("statement carol --asset EUR")
