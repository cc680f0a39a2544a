"""Checks addresses against the published vectors, and pays one on a cluster."""

import json
from typing import Any

import pytest
from conftest import REPOSITORY

from mesa_client import Client, Wallet, encode_address, instructions, is_applied, parse_wallet
from mesa_client.models import InheritedWallets

VECTORS = json.loads((REPOSITORY / "docs/address-vectors.json").read_bytes())


@pytest.mark.parametrize("case", VECTORS["addresses"])
def test_address_is_encoded(case: dict[str, Any]) -> None:
    assert encode_address(case["chain_id"], case["wallet"]) == case["text"]


@pytest.mark.parametrize("case", VECTORS["addresses"] + VECTORS["accepted"])
def test_text_is_accepted(case: dict[str, Any]) -> None:
    assert parse_wallet(case["chain_id"], case["text"]) == case["wallet"]


@pytest.mark.parametrize("case", VECTORS["refused"])
def test_text_is_refused(case: dict[str, Any]) -> None:
    with pytest.raises(ValueError, match=case["error"]):
        parse_wallet(case["chain_id"], case["text"])


async def test_address_is_paid_on_its_own_chain_only(client: Client, alice: Wallet, bob: Wallet) -> None:
    payer = (await client.get_wallet(alice.address)).value.get_account(1)
    payee = (await client.get_wallet(bob.address)).value.get_account(1)
    assert (payer.wallet, payee.wallet) == (alice.id, bob.id)
    assert is_applied(await alice.execute_instruction(instructions.transfer(payer.id, payee.id, 5)))
    assert (await client.get_verified_nonce_receipt(alice.address, 0)).value.code == "applied"
    assert (await client.get_orders(0, bob.address)).value is None
    with pytest.raises(ValueError, match="another chain"):
        await client.get_wallet(encode_address("00" * 32, bob.id))


def test_a_restored_chain_accepts_only_the_addresses_of_archived_wallets() -> None:
    old_chain, new_chain = "01" * 32, "02" * 32
    inherited = [InheritedWallets("0303030303", 9), InheritedWallets("0101010101", 5)]
    assert parse_wallet(new_chain, encode_address(old_chain, 4), inherited) == 4
    with pytest.raises(ValueError, match="another chain"):
        parse_wallet(new_chain, encode_address(old_chain, 5), inherited)
    assert parse_wallet(new_chain, "4", inherited) == 4
    with pytest.raises(ValueError, match="use the wallet's address"):
        parse_wallet(new_chain, "5", inherited)
