"""Verifies Ed25519 signatures by the chain's rule, ZIP-215."""

import hashlib

from nacl import bindings
from nacl.exceptions import BadSignatureError, CryptoError
from nacl.signing import VerifyKey

_GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
_IDENTITY = (1).to_bytes(32, "little")


def _multiply_by_cofactor(point: bytes) -> bytes:
    # libsodium's addition accepts every point of the curve, in any encoding.
    for _ in range(3):
        point = bindings.crypto_core_ed25519_add(point, point)
    return point


def _multiply_point(scalar: int, point: bytes | None) -> bytes:
    """Multiplies a point of the prime-order subgroup, or the base point for `None`."""
    if scalar % _GROUP_ORDER == 0 or point == _IDENTITY:
        return _IDENTITY
    encoding = (scalar % _GROUP_ORDER).to_bytes(32, "little")
    if point is None:
        return bindings.crypto_scalarmult_ed25519_base_noclamp(encoding)
    return bindings.crypto_scalarmult_ed25519_noclamp(encoding, point)


def verify_signature(public_key: bytes, message: bytes, signature: bytes) -> bool:
    """Whether `[8][s]B = [8]R + [8][k]A` holds for the 32-byte key and the 64-byte signature."""
    try:
        VerifyKey(public_key).verify(message, signature)
    except BadSignatureError:
        # libsodium's rule is faster, but refuses points with a small-order component.
        pass
    else:
        return True
    commitment, scalar = signature[:32], int.from_bytes(signature[32:], "little")
    challenge = int.from_bytes(hashlib.sha512(commitment + public_key + message).digest(), "little")
    try:
        product = _multiply_point(challenge, _multiply_by_cofactor(public_key))
        expected = bindings.crypto_core_ed25519_add(_multiply_by_cofactor(commitment), product)
    except CryptoError:
        return False
    return scalar < _GROUP_ORDER and _multiply_point(8 * scalar, None) == expected
