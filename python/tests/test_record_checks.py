"""Checks the receipts of the specification's execution vectors against their transactions."""

import json
import struct
from collections.abc import Iterator
from typing import Any

import msgspec
import pytest
from conftest import REPOSITORY
from msgspec.structs import replace

from mesa_client import InvalidResponseError, SignedTransaction, models
from mesa_client.connection import decode_json
from mesa_client.receipts import FINAL_CODE_NAMES, decode_receipt
from mesa_client.record_checks import check_record, read_instruction
from mesa_client.transactions import SPONSORED_VERSIONS, decode_body

CHAIN_ID = "07" * 32
RECEIPT_HEADER_BYTES = 40
FIRST_COSIGNER_OFFSET = 34
CODES = {name: number for number, name in FINAL_CODE_NAMES.items()}
ALTERED_FIELDS: dict[type, str] = {
    models.Debit: "account",
    models.Credit: "account",
    models.OrderPlaced: "quantity",
    models.HoldPlaced: "hold_id",
    models.HoldClosed: "hold_id",
    models.TimedHoldPlaced: "hold_id",
    models.PaymentRecorded: "wallet",
    models.PaymentLogResized: "wallet",
    models.GuardiansChanged: "wallet",
}


def encode_order(tag: int, order: models.OrderChange) -> bytes:
    fields = (
        order.market,
        order.wallet,
        order.client_order_id,
        order.side == "sell",
        order.price,
        order.quantity,
    )
    return struct.pack("<BIIQ?QQ", tag, *fields)


def encode_hold(tag: int, event: Any) -> bytes:
    return struct.pack("<BIIQ", tag, event.from_account, event.to_account, event.hold_id)


def compute_sequence_name(signed: SignedTransaction) -> str | None:
    extension = decode_body(body := signed.get_body()).extension
    sequence = extension.sequence if extension else None
    return sequence.compute_name(signed.encoding[len(body) :][:32]) if sequence else None


def encode_event(event: models.Event) -> bytes:
    """Encodes by field name, so that it does not repeat a mistake in the decoder's table."""
    match event:
        case models.BalanceChange():
            tag = (models.Fee, models.Debit, models.Credit).index(type(event))
            return struct.pack("<BIQQ", tag, event.account, event.amount, event.balance)
        case models.WalletOpened():
            return struct.pack("<BI", 3, event.wallet)
        case models.AccountOpened():
            return struct.pack("<BIII", 4, event.account, event.wallet, event.asset)
        case models.AssetCreated():
            return struct.pack("<BI", 5, event.asset)
        case models.MarketCreated():
            return struct.pack("<BI", 6, event.market)
        case models.SetScheduled():
            return struct.pack("<BIQ", 12, event.number, event.start_slot)
        case models.AccountFrozen():
            return struct.pack("<BI?", 13, event.account, event.is_frozen)
        case models.SeatFrozen():
            return struct.pack("<BIII?", 14, event.market, event.wallet, event.asset, event.is_frozen)
        case models.WalletRecovered():
            return struct.pack("<BI", 15, event.wallet)
        case models.PaymentFailed():
            return struct.pack("<BBH", 18, event.index, CODES[event.code])
        case models.InstructionStarted():
            return struct.pack("<BB", 19, event.index)
        case models.HoldChanged(source, target, hold_id, amount, expiry_slot):
            return struct.pack("<BIIQQQ", 20, source, target, hold_id, amount, expiry_slot)
        case models.MarketStatusSet():
            return struct.pack("<BI?", 21, event.market, event.is_cancel_only)
        case models.OrderReduced():
            return encode_order(16, event.order) + struct.pack("<Q", event.remaining)
        case models.OrderExpired():
            return encode_order(17, event)
        case models.OrderChange():
            return encode_order(7 if isinstance(event, models.OrderPlaced) else 8, event)
        case models.Fill():
            return encode_order(9, event.maker) + struct.pack("<Q", event.remaining)
        case models.TimedHoldPlaced() | models.TimedHoldChanged():
            tag = 22 if isinstance(event, models.TimedHoldPlaced) else 23
            return encode_hold(tag, event) + struct.pack("<QQ", event.amount, event.deadline_ms)
        case models.AcceptanceRequested():
            return encode_hold(24, event) + bytes.fromhex(event.terms_hash)
        case models.HoldRejected():
            return encode_hold(25, event) + event.reason.encode()
        case models.AcceptanceSet():
            return struct.pack("<BI?", 26, event.wallet, event.requires_acceptance)
        case models.GuardiansChanged():
            return struct.pack("<BII?", 27, event.wallet, event.guardian, event.is_added)
        case models.PaymentRecorded():
            hashes = bytes.fromhex(event.payment_id + event.terms_hash)
            return struct.pack("<BIQ40sH", 28, event.wallet, event.index, hashes, CODES[event.code])
        case models.PaymentRepeated():
            return struct.pack("<BIQQH", 29, event.wallet, event.index, event.height, CODES[event.code])
        case models.PaymentLogResized():
            return struct.pack("<BIIQQ", 30, event.wallet, event.page_count, event.first_index, event.deposit)
        case models.CapacitySet():
            return struct.pack("<BI", 31, event.number)
        case models.RegistrarSet():
            return struct.pack("<BI?", 32, event.wallet, event.is_registrar)
        case models.OpeningRestricted():
            return struct.pack("<B?", 33, event.is_opening_restricted)
    assert not isinstance(event, models.UnknownEvent)
    hold = struct.pack("<IIQQ", event.from_account, event.to_account, event.hold_id, event.amount)
    if isinstance(event, models.HoldPlaced):
        return b"\x0a" + hold + struct.pack("<Q", event.expiry_slot)
    return b"\x0b" + hold + bytes([{"captured": 0, "voided": 1, "expired": 2}[event.reason]])


def iter_records(file_name: str) -> Iterator[models.TransactionRecord]:
    for block in json.loads((REPOSITORY / "docs" / file_name).read_text())["blocks"]:
        payload = bytes.fromhex(block["payload"])
        for receipt in map(bytes.fromhex, block["receipts"][:-1]):
            end = 2 + int.from_bytes(payload[:2], "little")
            entry, payload = payload[2:end], payload[end:]
            if struct.unpack_from("<H", receipt, 32)[0] in FINAL_CODE_NAMES:
                signed, reference = SignedTransaction.decode(CHAIN_ID, entry), read_instruction(entry)[2]
                decoded = decode_receipt(receipt)
                assert b"".join(map(encode_event, decoded.events)) == receipt[RECEIPT_HEADER_BYTES:]
                is_sponsored = entry[0] in SPONSORED_VERSIONS
                yield models.TransactionRecord(
                    0,
                    0,
                    0,
                    0,
                    "finalized",
                    reference.decode(errors="replace"),
                    entry,
                    decoded,
                    wallet=signed.wallet,
                    nonce=signed.nonce,
                    sequence=compute_sequence_name(signed),
                    sponsor=struct.unpack_from("<I", entry, FIRST_COSIGNER_OFFSET)[0]
                    if is_sponsored
                    else None,
                )


@pytest.mark.parametrize(
    "file_name", [f"execution-vectors{suffix}.json" for suffix in ("", "-2", "-3", "-4", "-5", "-7")]
)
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


def test_private_batch_needs_no_fee_event() -> None:
    debit, credit = models.Debit(4, 5, 0, is_hidden=True), models.Credit(7, 5, 5)
    record = replace(next(iter_records("execution-vectors-5.json")), transaction=b"")

    def check_events(*events: models.Event) -> None:
        check_record(CHAIN_ID, replace(record, receipt=models.Receipt("00" * 32, "applied", 0, list(events))))

    check_events(debit, credit)
    check_events(models.InstructionStarted(1), debit, credit)
    with pytest.raises(InvalidResponseError):
        check_events(replace(debit, is_hidden=False), credit)


def test_payment_after_an_unknown_event_has_a_result_only_if_none_failed() -> None:
    def decode_batch(index: int, third_event: bytes) -> models.Receipt:
        payment = encode_event(models.Debit(4, 5, 0)) + encode_event(models.Credit(7, 5, 5))
        return decode_receipt(struct.pack("<32xHHI", 0, index, 5) + payment + third_event + payment)

    known, hidden = (decode_batch(code, struct.pack("<BBH", 18, 1, code)) for code in (124, 999))
    assert known.list_payment_codes(3) == ["applied", "frozen", "applied"]
    assert hidden.list_payment_codes(1) == ["applied"]
    with pytest.raises(ValueError, match="hides the result of payment 1"):
        hidden.list_payment_codes(3)
    assert decode_batch(0, b"\xfa").list_payment_codes(2) == ["applied"] * 2


def test_count_of_the_shown_payments_reports_no_failure_as_applied() -> None:
    fee, debit = models.Fee(4, 1, 0, is_hidden=True), models.Debit(4, 5, 0, is_hidden=True)
    events: list[models.Event] = [fee, debit, models.Credit(7, 5, 5), models.PaymentFailed(2, "frozen")]
    with pytest.raises(ValueError, match="hides the result of payment 0"):
        models.Receipt("00" * 32, "applied", 124, events).list_payment_codes(2)


def decode_and_check(record: models.TransactionRecord, **receipt_fields: Any) -> models.Receipt:
    """Sends `record` through JSON with other receipt fields."""
    value = msgspec.to_builtins(record)
    value["receipt"].update(receipt_fields)
    decoded = decode_json(json.dumps(value).encode(), models.TransactionRecord)
    check_record(CHAIN_ID, decoded)
    return decoded.receipt


def test_values_of_a_later_version_pass_and_known_ones_are_checked() -> None:
    records = iter_records("execution-vectors.json")
    record = next(
        item
        for item in records
        if read_instruction(item.transaction)[0] == 1 and item.receipt.code == "applied"
    )
    fee, debit, credit = msgspec.to_builtins(record.receipt.events)
    unknown = {"type": "screened", "score": 7}
    assert decode_and_check(record, events=[fee, debit, unknown, credit]).events[2] == models.UnknownEvent(
        unknown
    )
    assert decode_and_check(record, code="sanctioned", events=[fee]).code == "sanctioned"
    for fields in (
        {"code": "sanctioned"},
        {"code": "wrong_nonce", "events": [fee]},
        {"events": [fee, debit, unknown]},
        {"events": [fee, debit, unknown, credit | {"amount": "x"}]},
    ):
        with pytest.raises(InvalidResponseError):
            decode_and_check(record, **fields)
    tag_offset = len(record.transaction) - len(read_instruction(record.transaction)[1]) - 1
    for offset in (0, tag_offset):
        later = replace(
            record, transaction=record.transaction[:offset] + b"\xc8" + record.transaction[offset + 1 :]
        )
        later_id = SignedTransaction.decode(CHAIN_ID, later.transaction).id
        assert decode_and_check(later, id=later_id).events == record.receipt.events
        with pytest.raises(InvalidResponseError):
            decode_and_check(later)


def test_proven_receipt_is_decoded_up_to_its_first_unknown_event() -> None:
    fee = models.Fee(1, 2, 3)
    events = encode_event(fee) + b"\xc8\x09\x09"
    receipt = decode_receipt(struct.pack("<32xHHI", 900, 0, 3) + events)
    assert (receipt.code, receipt.events) == ("unknown", [fee, models.UnknownEvent(), models.UnknownEvent()])
    for code, event_count in ((99, 3), (0, 1), (0, 2**32 - 1)):
        with pytest.raises(ValueError, match="the receipt has"):
            decode_receipt(struct.pack("<32xHHI", code, 0, event_count) + events)
