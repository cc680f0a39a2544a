"""Checks the encoder against the published vectors, without a cluster."""

import base64
import json
from pathlib import Path
from typing import Any

import pytest
from conftest import REPOSITORY

from mesa_client import SignedTransaction, SigningKey, TransactionBody, instructions
from mesa_client.batches import measure_fields
from mesa_client.extensions import (
    FIRST_POSITION,
    Extension,
    PaymentReturn,
    TemporarySequence,
    compute_terms_hash,
)
from mesa_client.instructions import Instruction, Leg, Quote
from mesa_client.models import PositionInfo
from mesa_client.payments.attempts import PAYMENT_TAGS
from mesa_client.payments.positions import advance_position
from mesa_client.receipts import FINAL_CODE_NAMES
from mesa_client.transactions import decode_body

DOCUMENT = json.loads((REPOSITORY / "docs/test-vectors.json").read_bytes())
KEYS = {key["wallet"]: SigningKey(bytes.fromhex(key["seed"])) for key in DOCUMENT["keys"]}


def convert_fields(fields: dict[str, Any]) -> dict[str, Any]:
    """Converts a vector's fields to keyword arguments."""
    arguments: dict[str, Any] = {}
    for name, value in fields.items():
        if name == "legs":
            value = [Leg(**convert_fields(leg)) for leg in value]
        elif name == "payments":
            value = [instructions.Payment(**convert_fields(payment)) for payment in value]
        elif name == "parts":
            value = [getattr(instructions, part.pop("name"))(**part) for part in map(convert_fields, value)]
        elif name == "quotes":
            value = [Quote(**convert_fields(quote)) for quote in value]
        elif name == "quote":
            value = Quote(**convert_fields(value))
        elif name == "funding" and value:
            value = (value["base_account"], value["quote_account"])
        elif isinstance(value, str) and value.isdigit():
            value = int(value)
        arguments[f"{name}_account" if name in ("from", "to") else name] = value
    return arguments


@pytest.mark.parametrize("vector", DOCUMENT["vectors"], ids=lambda vector: vector["instruction"]["name"])
def test_vector_is_reproduced(vector: dict[str, Any]) -> None:
    fields, chain_id = convert_fields(vector["instruction"]), DOCUMENT["chain_id"]
    instruction: Instruction = getattr(instructions, fields.pop("name"))(**fields)
    envelope = [int(vector[name]) for name in ("wallet", "nonce", "expiry_slot", "fee", "fee_account")]
    wallet, nonce, expiry_slot, fee, fee_account = envelope
    cosigners = [*vector["cosigners"]]
    sponsor = cosigners.pop(0) if vector["is_sponsored"] else None
    body = TransactionBody(
        wallet,
        nonce,
        expiry_slot,
        fee,
        fee_account,
        instruction,
        cosigners,
        vector["salt"],
        sponsor,
        vector["salt"] is not None,
    )
    assert 1 + measure_fields(instruction.encoding[0], instruction.encoding[1:]) == len(instruction.encoding)
    assert (body.encode().hex(), body.compute_id(chain_id)) == (vector["body"], vector["id"])
    transaction = body.attach_authorizations(
        chain_id, [KEYS[signer] for signer in (wallet, *body.list_cosigners())]
    )
    assert transaction == SignedTransaction.decode(chain_id, base64.b64decode(vector["transaction"]))


@pytest.mark.parametrize(
    "vector", DOCUMENT["version_5_vectors"], ids=lambda item: item["instruction"]["name"]
)
def test_vector_of_version_5_is_reproduced(vector: dict[str, Any]) -> None:
    fields = convert_fields(vector["instruction"])
    fields.update({name: vector["instruction"][name] for name in fields.keys() & {"terms_hash"}})
    instruction: Instruction = getattr(instructions, fields.pop("name"))(**fields)
    sequence, position = vector["sequence"], vector["position"]
    extension = Extension(
        sequence and TemporarySequence(sequence["number"], sequence["deadline_ms"]),
        PositionInfo(**position) if position else FIRST_POSITION,
        PaymentReturn(**vector["return"]) if vector["return"] else vector["payment_ids"] or (),
    )
    wallet, nonce, deadline_ms, fee, fee_account = (
        int(vector[name]) for name in ("wallet", "nonce", "deadline_ms", "fee", "fee_account")
    )
    body = TransactionBody(wallet, nonce, deadline_ms, fee, fee_account, instruction, extension=extension)
    assert (body.encode().hex(), body.compute_required_fee(1)) == (vector["body"], fee)
    decoded = decode_body(body.encode())
    assert (decoded.instruction.encoding, decoded.extension) == (instruction.encoding, extension)
    assert list(extension.list_ids()) == vector["payment_ids"]
    if extension.sequence:
        assert extension.sequence.compute_name(bytes.fromhex(KEYS[wallet].public_key)) == sequence["name"]
    if vector["payment_ids"] and instruction.encoding[0] in PAYMENT_TAGS:
        assert [compute_terms_hash(instruction.encoding)] == vector["terms_hashes"]


def test_chain_value_of_the_vector_is_reproduced() -> None:
    step = DOCUMENT["payment_log_step"]
    position = advance_position(PositionInfo(9, step["chain_value"]), bytes.fromhex(step["record"]))
    assert position == PositionInfo(10, step["next_chain_value"])


def test_code_names_match_the_openrpc_document() -> None:
    names = json.loads((REPOSITORY / "docs/openrpc.json").read_bytes())["components"]["schemas"]["Code"][
        "enum"
    ]
    assert list(FINAL_CODE_NAMES.values()) == ["applied", *names[names.index("invalid_fee_account") :]]


def test_invalid_fields_are_named() -> None:
    with pytest.raises(ValueError, match="amount is -1, expected 0 to 18446744073709551615"):
        instructions.transfer(1, 2, -1)
    with pytest.raises(TypeError, match=r"amount is 12\.5, expected an int"):
        instructions.transfer(1, 2, 12.5)  # type: ignore[arg-type]
    with pytest.raises(ValueError, match="reference has 66 bytes"):
        instructions.transfer(1, 2, 1, "é" * 33)
    with pytest.raises(ValueError, match="legs has 65 items"):
        instructions.settle([Leg(1, 2, 3)] * 65)


def test_key_file_is_private_and_never_overwritten(tmp_path: Path) -> None:
    key, path = SigningKey.generate(), tmp_path / "key.json"
    key.write_file(path)
    assert SigningKey.read_file(path).public_key == key.public_key
    with pytest.raises(FileExistsError):
        SigningKey.generate().write_file(path)
    path.chmod(0o644)
    with pytest.raises(PermissionError, match="mode 644"):
        SigningKey.read_file(path)
