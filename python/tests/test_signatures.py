"""The client accepts exactly the Ed25519 signatures that the chain accepts."""

import hashlib
import struct

import pytest
from nacl import bindings

from mesa_client import InvalidProofError
from mesa_client.keys import VOTE_DOMAIN, build_signed_message
from mesa_client.models import Validator
from mesa_client.transactions import hash_keyed
from mesa_client.validator_sets import ValidatorSet

GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
CHAIN_ID, VOTE = "11" * 32, bytes(range(136))
# The identity, a point of order 2, one of order 8, and two noncanonical encodings.
SMALL_ORDER_POINTS = [
    bytes.fromhex(text)
    for text in (
        "01" + "00" * 31,
        "ec" + "ff" * 30 + "7f",
        "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
        "01" + "00" * 30 + "80",
        "ee" + "ff" * 31,
    )
]


def multiply_base(scalar: int) -> bytes:
    return bindings.crypto_scalarmult_ed25519_base_noclamp(scalar.to_bytes(32, "little"))


def verify_vote(key: bytes, commitment: bytes, scalar: int) -> None:
    confirmation = VOTE + struct.pack("<IBBI", 1, 1, 0, 1) + commitment + scalar.to_bytes(32, "little")
    ValidatorSet(CHAIN_ID, False, [Validator(1, key.hex(), None)], b"").verify_confirmation(confirmation)


@pytest.mark.parametrize("point", SMALL_ORDER_POINTS, ids=bytes.hex)
def test_vote_with_a_small_order_component_is_valid(point: bytes) -> None:
    message, key = build_signed_message(VOTE_DOMAIN, hash_keyed(CHAIN_ID, VOTE)), multiply_base(12_345)
    for commitment, nonce in (point, 0), (bindings.crypto_core_ed25519_add(multiply_base(99), point), 99):
        challenge = int.from_bytes(hashlib.sha512(commitment + key + message).digest(), "little")
        scalar = (nonce + challenge * 12_345) % GROUP_ORDER
        verify_vote(key, commitment, scalar)
        for invalid_scalar in scalar + 1, scalar + GROUP_ORDER, 0:
            with pytest.raises(InvalidProofError):
                verify_vote(key, commitment, invalid_scalar)
    verify_vote(point, point, 0)
    with pytest.raises(InvalidProofError):
        verify_vote(point, (2).to_bytes(32, "little"), 0)
