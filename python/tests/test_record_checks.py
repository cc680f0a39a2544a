"""Checks the receipts of the specification's execution vectors against their transactions."""

import json
import struct
from collections.abc import Iterator

import pytest
from conftest import REPOSITORY
from msgspec.structs import replace

from mesa_client import InvalidResponseError, SignedTransaction, models
from mesa_client.receipts import FINAL_CODE_NAMES, decode_receipt
from mesa_client.record_checks import check_record, read_instruction

CHAIN_ID = "07" * 32
ALTERED_FIELDS: dict[type, str] = {
    models.Debit: "account",
    models.Credit: "account",
    models.OrderPlaced: "quantity",
    models.HoldPlaced: "hold_id",
    models.HoldClosed: "hold_id",
}


def iter_records(file_name: str) -> Iterator[models.TransactionRecord]:
    for block in json.loads((REPOSITORY / "docs" / file_name).read_text())["blocks"]:
        payload = bytes.fromhex(block["payload"])
        for receipt in map(bytes.fromhex, block["receipts"][:-1]):
            end = 2 + int.from_bytes(payload[:2], "little")
            entry, payload = payload[2:end], payload[end:]
            if struct.unpack_from("<H", receipt, 32)[0] in FINAL_CODE_NAMES:
                signed, reference = SignedTransaction.decode(CHAIN_ID, entry), read_instruction(entry)[2]
                yield models.TransactionRecord(
                    0,
                    0,
                    0,
                    0,
                    "finalized",
                    signed.wallet,
                    signed.nonce,
                    reference,
                    entry,
                    decode_receipt(receipt),
                )


@pytest.mark.parametrize("file_name", ["execution-vectors.json", "execution-vectors-2.json"])
def test_receipts_pass_and_altered_ones_fail(file_name: str) -> None:
    alteration_count = 0
    for record in iter_records(file_name):
        check_record(CHAIN_ID, record)
        for index, event in enumerate(record.receipt.events):
            if name := ALTERED_FIELDS.get(type(event)):
                events = list(record.receipt.events)
                events[index] = replace(event, **{name: getattr(event, name) + 1})
                with pytest.raises(InvalidResponseError):
                    check_record(CHAIN_ID, replace(record, receipt=replace(record.receipt, events=events)))
                alteration_count += 1
    assert alteration_count > 50
