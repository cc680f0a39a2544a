"""Wallet addresses: a wallet id with its chain and a checksum (`docs/addresses.md`)."""

import re
import struct
from collections.abc import Sequence

import bech32

from .models import InheritedWallets

_HUMAN_READABLE_PART = "mesa"
_TEXT_PREFIX = "mesa1"
_TEXT_LENGTH = 27
_FORMAT_VERSION = 0
_PAYLOAD = struct.Struct(">B5sI")
_WALLET_ID_LIMIT = 2**32


def encode_address(chain_id: str, wallet: int) -> str:
    """Returns the address of `wallet` on the chain with the hexadecimal `chain_id`."""
    if not 0 <= wallet < _WALLET_ID_LIMIT:
        raise ValueError(f"wallet is {wallet}, expected 0 to {_WALLET_ID_LIMIT - 1}")
    payload = _PAYLOAD.pack(_FORMAT_VERSION, bytes.fromhex(chain_id), wallet)
    return bech32.bech32_encode(_HUMAN_READABLE_PART, bech32.convertbits(payload, 8, 5) or [])


def parse_wallet(chain_id: str, text: str, inherited: Sequence[InheritedWallets] = ()) -> int:
    """Returns the id in an address of the chain or in a decimal number. Raises `ValueError` otherwise.

    A successor chain also accepts the addresses of its `inherited` wallets. Higher ids are refused.
    """
    address = text.strip().lower()
    if re.fullmatch("[0-9]{1,10}", address) and int(address) < _WALLET_ID_LIMIT:
        if any(int(address) >= chain.wallet_count for chain in inherited):
            raise ValueError(
                f"wallet id {address} may have been someone else's before this chain was restored;"
                " use the wallet's address"
            )
        return int(address)
    if not address.startswith(_TEXT_PREFIX):
        raise ValueError(
            f"wallet is {text!r}, expected a wallet id such as 42 or an address that starts with mesa1"
        )
    # Bech32 alone can miss an inserted or deleted character.
    if len(address) != _TEXT_LENGTH:
        raise ValueError(f"address {address!r} has {len(address)} characters, expected {_TEXT_LENGTH}")
    human_readable_part, groups = bech32.bech32_decode(address)
    if human_readable_part != _HUMAN_READABLE_PART or groups is None:
        raise ValueError(f"address {address!r} is mistyped: its checksum does not match")
    version, chain_prefix, wallet = _PAYLOAD.unpack(bytes(bech32.convertbits(groups, 5, 8) or []))
    if version != _FORMAT_VERSION:
        raise ValueError(f"address {address!r} has version {version}, expected {_FORMAT_VERSION}")
    is_inherited = any(
        chain.chain_prefix == chain_prefix.hex() and wallet < chain.wallet_count for chain in inherited
    )
    if not is_inherited and not bytes.fromhex(chain_id).startswith(chain_prefix):
        raise ValueError(
            f"address {address} belongs to another chain, whose id starts with {chain_prefix.hex()},"
            f" expected chain {chain_id}"
        )
    return int(wallet)
