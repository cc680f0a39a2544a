"""Checks the assets and markets in the proof of account 0 against that proof's state."""

import struct

from .errors import InvalidProofError
from .models import AccountProof, Asset, Catalog, Market, StateProof
from .validator_sets import hash_bytes, require_proof

_ZERO = bytes(32)
_MERKLE_DEPTH = 16
_ASSET = struct.Struct("<IB?2xQ16s")
_MARKET = struct.Struct("<IIQQ7x?72x")
"""The preimage of a market's leaf."""
_STATE = struct.Struct("<96xI32s36xI32s")
"""Selects the length and root of the assets and of the markets."""


def _compute_root(nodes: list[bytes]) -> bytes:
    for _ in range(_MERKLE_DEPTH):
        groups = (b"".join(nodes[start : start + 4]).ljust(128, b"\0") for start in range(0, len(nodes), 4))
        nodes = [hash_bytes(children) if any(children) else _ZERO for children in groups]
    return nodes[0] if nodes else _ZERO


def _split_table(data: bytes, count: int, record_size: int) -> tuple[list[bytes], bytes]:
    """Returns the `count` records that follow their count in `data`, and the remaining bytes."""
    end = 4 + count * record_size
    require_proof(len(data) >= end and data[:4] == struct.pack("<I", count), "catalog has the wrong length")
    return [data[start : start + record_size] for start in range(4, end, record_size)], data[end:]


def verify_catalog(proof: AccountProof | StateProof) -> Catalog:
    """Returns the assets and markets of a `proof` that `verify_account_proof` has accepted."""
    if proof.catalog is None:
        raise InvalidProofError("proof is invalid: catalog is missing")
    asset_count, expected_assets_root, market_count, expected_markets_root = _STATE.unpack(proof.state)
    assets, rest = _split_table(proof.catalog, asset_count, _ASSET.size)
    markets, rest = _split_table(rest, market_count, _MARKET.size)
    assets_root, markets_root = _compute_root(assets), _compute_root(list(map(hash_bytes, markets)))
    policies, governance = rest[:36], rest[37:]
    if any(policies[:4]):
        markets_root = hash_bytes(b"mesa-policies" + markets_root + policies)
    if governance:
        assets_root = hash_bytes(b"mesa-validators" + assets_root + governance)
    require_proof(
        (assets_root, markets_root) == (expected_assets_root, expected_markets_root),
        "the assets or markets are not those of the block's state",
    )
    return Catalog(
        [_decode_asset(index, record) for index, record in enumerate(assets)],
        [Market(index, *_MARKET.unpack(record)) for index, record in enumerate(markets)],
    )


def _decode_asset(index: int, record: bytes) -> Asset:
    issuer, decimals, is_freezable, supply, symbol = _ASSET.unpack(record)
    return Asset(index, symbol.rstrip(b"\0").decode(), decimals, issuer, supply, is_freezable)
