"""Decodes the receipt that a proof covers (specification, section 5)."""

import struct
from collections.abc import Callable

from . import models

_HEADER = struct.Struct("<32sHHI")
_FIRST_FAILURE_CODE = 100
_FAILURE_NAMES = (
    "invalid_fee_account",
    "insufficient_fee_funds",
    "undeclared_resource",
    "invalid_amount",
    "unknown_wallet",
    "unknown_account",
    "unknown_asset",
    "unknown_market",
    "asset_mismatch",
    "not_authorized",
    "insufficient_funds",
    "overflow",
    "limit_exceeded",
    "invalid_key",
    "invalid_parameter",
    "invalid_price",
    "no_seat",
    "duplicate_order_id",
    "would_cross",
    "unknown_order",
    "account_exists",
    "unknown_hold",
    "hold_expired",
    "seat_suspended",
    "frozen",
    "approval_required",
    "not_filled",
    "order_expired",
    "change_pending",
    "cancel_only",
    "duplicate_payment",
    "payment_conflict",
    "payment_cancelled",
    "position_evicted",
    "invalid_position",
    "no_payment_log",
    "acceptance_required",
    "wrong_hold_kind",
    "capacity_exhausted",
    "earlier_failure",
)
FINAL_CODE_NAMES = {0: "applied", **dict(enumerate(_FAILURE_NAMES, _FIRST_FAILURE_CODE))}
"""The codes with which a transaction consumes its nonce."""
REJECTION_NAMES = (
    "block_cost_exceeded",
    "malformed",
    "invalid_signature",
    "expired",
    "fee_too_low",
    "unknown_signer",
    "unauthorized_key",
    "wrong_nonce",
    "sequence_too_long",
)
_SIDES: tuple[models.Side, ...] = ("buy", "sell")
_HOLD_CLOSE_REASONS = ("captured", "voided", "expired")


def _name_side(fields: tuple[int, ...]) -> tuple[int, int, int, models.Side, int, int]:
    market, wallet, client_order_id, side, price, quantity = fields[:6]
    return market, wallet, client_order_id, _SIDES[side], price, quantity


# The field layout and the constructor of each event, by tag.
_EVENTS: dict[int, tuple[str, Callable[..., models.Event]]] = {
    0: ("<IQQ", models.Fee),
    1: ("<IQQ", models.Debit),
    2: ("<IQQ", models.Credit),
    3: ("<I", models.WalletOpened),
    4: ("<III", models.AccountOpened),
    5: ("<I", models.AssetCreated),
    6: ("<I", models.MarketCreated),
    7: ("<IIQBQQ", lambda *fields: models.OrderPlaced(*_name_side(fields))),
    8: ("<IIQBQQ", lambda *fields: models.OrderCancelled(*_name_side(fields))),
    9: ("<IIQBQQQ", lambda *fields: models.Fill(models.OrderChange(*_name_side(fields)), fields[6])),
    10: ("<IIQQQ", models.HoldPlaced),
    11: (
        "<IIQQB",
        lambda *fields: models.HoldClosed(
            fields[0], fields[1], fields[2], fields[3], _HOLD_CLOSE_REASONS[fields[4]]
        ),
    ),
    12: ("<IQ", models.SetScheduled),
    13: ("<I?", models.AccountFrozen),
    14: ("<III?", models.SeatFrozen),
    15: ("<I", models.WalletRecovered),
    16: ("<IIQBQQQ", lambda *fields: models.OrderReduced(models.OrderChange(*_name_side(fields)), fields[6])),
    17: ("<IIQBQQ", lambda *fields: models.OrderExpired(*_name_side(fields))),
    18: ("<BH", lambda index, code: models.PaymentFailed(index, FINAL_CODE_NAMES[code])),
    19: ("<B", models.InstructionStarted),
    20: ("<IIQQQ", models.HoldChanged),
    21: ("<I?", models.MarketStatusSet),
    22: ("<IIQQQ", models.TimedHoldPlaced),
    23: ("<IIQQQ", models.TimedHoldChanged),
    24: (
        "<IIQ20s",
        lambda source, target, hold_id, terms: models.AcceptanceRequested(
            source, target, hold_id, terms.hex()
        ),
    ),
    25: (
        "<IIQ4s",
        lambda source, target, hold_id, reason: models.HoldRejected(source, target, hold_id, reason.decode()),
    ),
    26: ("<I?", models.AcceptanceSet),
    27: ("<II?", models.GuardiansChanged),
    28: (
        "<IQ20s20sH",
        lambda wallet, index, payment_id, terms, code: models.PaymentRecorded(
            wallet, index, payment_id.hex(), terms.hex(), FINAL_CODE_NAMES[code]
        ),
    ),
    29: (
        "<IQQH",
        lambda wallet, index, height, code: models.PaymentRepeated(
            wallet, index, height, FINAL_CODE_NAMES[code]
        ),
    ),
    30: ("<IIQQ", models.PaymentLogResized),
    31: ("<I", models.CapacitySet),
    32: ("<I?", models.RegistrarSet),
    33: ("<?", models.OpeningRestricted),
}


def decode_receipt(encoding: bytes) -> models.Receipt:
    """Raises `ValueError` unless `encoding` is the receipt of an applied or failed transaction.

    A failure of a later rules version has the code `unknown`. An event has no length prefix, so each event
    from the first unknown one on is an `UnknownEvent`.
    """
    try:
        receipt_id, code, index, event_count = _HEADER.unpack_from(encoding)
        offset = _HEADER.size
        events: list[models.Event] = []
        for _ in range(event_count):
            if event_count - len(events) > len(encoding) - offset:
                raise ValueError(f"the receipt has {len(encoding)} bytes, too few for {event_count} events")
            try:
                layout, build_event = _EVENTS[encoding[offset]]
                events.append(build_event(*struct.unpack_from(layout, encoding, offset + 1)))
            except LookupError:
                events += [models.UnknownEvent() for _ in range(event_count - len(events))]
                offset = len(encoding)
                break
            offset += 1 + struct.calcsize(layout)
    except struct.error:
        raise ValueError("the receipt is malformed") from None
    if 0 < code < _FIRST_FAILURE_CODE:
        raise ValueError(f"the receipt has code {code}, expected one that consumes the nonce")
    if offset != len(encoding):
        raise ValueError(f"the receipt has {len(encoding)} bytes, expected {offset}")
    return models.Receipt(receipt_id.hex(), FINAL_CODE_NAMES.get(code, "unknown"), index, events)
