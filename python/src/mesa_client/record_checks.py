"""Checks a record's fields and events against the transaction that was signed."""

import struct
from collections.abc import Sequence

from . import models
from .batches import list_parts, measure_fields, split_events
from .errors import InvalidResponseError
from .extensions import ZERO_HASH, compute_terms_hash
from .models import Credit, Debit, Event, Fill, OrderCancelled, OrderPlaced
from .receipts import FINAL_CODE_NAMES, REJECTION_NAMES
from .transactions import MAX_TRANSACTION_VERSION, SPONSORED_VERSIONS, SignedTransaction, decode_body

_LEG = struct.Struct("<IIQ")
_QUOTE = struct.Struct("<Q?QQ")
_FEE_OFFSET, _LISTS_OFFSET = 21, 33
_IOC, _POST_ONLY, _FOK = 1, 2, 3
_FUNDING_OFFSET = 31
_REFERENCE_OFFSETS = {1: 16, 15: 24, 21: 24, 35: 24, 37: 24, 41: 24, 42: 36}
_LATEST_TAG = 51
FIRST_PAYMENT_HOLD_ID = 2**51
_LogEvent = models.PaymentRecorded | models.PaymentRepeated
_Leg = tuple[int, int, int]
_Quote = tuple[int, bool, int, int]
"""The client order id, whether it sells, the price and the quantity."""


def require(condition: bool, failure: str) -> None:
    """Raises `InvalidResponseError` with `failure` unless `condition` holds."""
    if not condition:
        raise InvalidResponseError(f"response is invalid: {failure}")


def require_equal(subject: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise InvalidResponseError(f"response is invalid: {subject} is {actual!r}, expected {expected!r}")


def check_record(chain_id: str, record: models.TransactionRecord) -> None:
    """Checks that `record` describes its own `transaction`, and that its events are a possible result."""
    require(_has_continuous_balances(record.receipt.events), "a receipt's balances contradict its amounts")
    if not record.transaction:
        # A private node omits the bytes of another wallet's batch. A fee of 0 has no event.
        match record.receipt.events[:1]:
            case [models.Fee(is_hidden=True) | models.Debit(is_hidden=True) | models.InstructionStarted()]:
                return require_equal("the code of a batch", record.receipt.code, "applied")
        has_debit = any(isinstance(event, models.Fee | Debit) for event in record.receipt.events)
        require(
            not (record.reference or record.credit_references or has_debit),
            f"the record of {record.receipt.id} has a reference or a debit, but no transaction",
        )
        sender = record.wallet, record.nonce, record.sponsor
        return require_equal("the block receipt's sender, nonce and sponsor", sender, (None, None, None))
    require(
        not (record.credit_references or record.credit_payment_ids),
        f"the record of {record.receipt.id} has a transaction and creditReferences or creditPaymentIds",
    )
    try:
        _check_transaction_record(SignedTransaction.decode(chain_id, record.transaction), record)
    except (ValueError, IndexError, struct.error):
        require(False, f"the record of {record.receipt.id} has a malformed transaction")


def read_instruction(encoding: bytes) -> tuple[int, bytes, bytes]:
    """Returns the tag of a transaction's instruction, the bytes after it, and the payment reference."""
    offset = _LISTS_OFFSET
    for item_bytes in (4, 5, 5):
        offset += 1 + item_bytes * encoding[offset]
    tag, fields = encoding[offset], encoding[offset + 1 :]
    return tag, fields, _read_reference(tag, fields)


def _read_reference(tag: int, fields: bytes) -> bytes:
    start = 1 + _LEG.size * fields[0] if tag == 2 else _REFERENCE_OFFSETS.get(tag)
    return fields[start + 1 : start + 1 + fields[start]] if start else b""


def _is_known_transaction(encoding: bytes) -> bool:
    """Whether this release knows the version, the instruction and an order's flags. The id covers them."""
    if encoding[0] > MAX_TRANSACTION_VERSION:
        return False
    tag, fields, _ = read_instruction(encoding)
    try:
        if encoding[0] >= 5:
            measure_fields(tag, fields)
        return all(_is_known_instruction(*part) for part in list_parts(tag, fields))
    except KeyError:
        return False


def _is_known_instruction(tag: int, fields: bytes) -> bool:
    if tag in (11, 28, 39):
        time_in_force, self_trade, funding = fields[_FUNDING_OFFSET - 2 : _FUNDING_OFFSET + 1]
        return time_in_force <= _FOK and self_trade <= 1 and (tag != 11 or funding <= 1)
    return tag <= _LATEST_TAG


def _check_transaction_record(signed: SignedTransaction, record: models.TransactionRecord) -> None:
    receipt, encoding = record.receipt, signed.encoding
    require_equal(
        "id, wallet and nonce",
        (receipt.id, record.wallet, record.nonce),
        (signed.id, signed.wallet, signed.nonce),
    )
    require(receipt.code not in REJECTION_NAMES, "a record has a code that consumes no nonce")
    is_live = (
        record.timestamp_ms < signed.expiry_slot
        if signed.has_extension
        else record.slot <= signed.expiry_slot
    )
    require(is_live, "a record's block is beyond its transaction's expiry slot or deadline")
    is_known, is_exit = _is_known_transaction(encoding), False
    if is_known:
        tag, fields, reference = read_instruction(encoding)
        # `findTransactions` gives a batch the reference by which it was found.
        references = (_read_reference(*part) for part in list_parts(tag, fields))
        if record.reference.encode() not in references:
            require_equal("reference", record.reference, reference.decode(errors="replace"))
        is_sponsored = encoding[0] in SPONSORED_VERSIONS
        require_equal(
            "sponsor",
            record.sponsor,
            struct.unpack_from("<xI", encoding, _LISTS_OFFSET)[0] if is_sponsored else None,
        )
        is_exit = tag in (10, 12, 30) or (tag == 13 and fields[4] == 0)

    signed_fee, fee_account = struct.unpack_from("<QI", encoding, _FEE_OFFSET)
    fee, effects = 0, receipt.events
    if effects and isinstance(first := effects[0], models.Fee) and first.account == fee_account:
        fee, effects = first.amount, effects[1:]
    effects = [event for event in effects if not isinstance(event, models.UnknownEvent)]
    has_known_fee = is_known and receipt.code in FINAL_CODE_NAMES.values()
    may_pay_less = (
        is_exit
        or not has_known_fee
        or receipt.code
        in (
            "invalid_fee_account",
            "insufficient_fee_funds",
            "approval_required",
        )
    )
    if not (may_pay_less and fee < signed_fee):
        require_equal("the fee", fee, signed_fee)
    if is_known:
        _check_extension(signed, record, effects)
    effects = [event for event in effects if not isinstance(event, _LogEvent)]
    if receipt.code == "applied":
        is_partial = bool(receipt.list_skipped_quotes()) or models.PaymentFailed in map(type, effects)
        is_valid = not is_known or (
            is_partial == bool(receipt.index) and _matches_instruction(signed, tag, fields, effects)
        )
    else:
        is_valid = not effects
    require(is_valid, f"the events of {signed.id} contradict its instruction and its code {receipt.code}")


def _list_terms_hashes(instruction: bytes, attachment_digest: bytes, id_count: int) -> list[str]:
    tag, fields = instruction[0], instruction[1:]
    match tag:
        case 32:
            return [
                compute_terms_hash(b"\1" + part, attachment_digest) for _, part in list_parts(tag, fields)
            ]
        case 47:
            return [ZERO_HASH] * id_count
        case 48:
            return [item.hex() for (item,) in struct.iter_unpack("20s", fields[1:])]
    return [compute_terms_hash(instruction, attachment_digest)]


def _check_extension(
    signed: SignedTransaction, record: models.TransactionRecord, events: list[Event]
) -> None:
    """Checks the sequence, a new hold's id and terms, and that exactly the ids that ran have a record."""
    sequence_name, code, payments = None, record.receipt.code, list[tuple[str, str]]()
    if signed.has_extension:
        body = decode_body(encoding := signed.get_body())
        assert body.extension
        if sequence := body.extension.sequence:
            sequence_name = sequence.compute_name(signed.encoding[len(encoding) :][:32])
        if ids := body.extension.list_ids():
            digest = body.extension.attachment.digest if body.extension.attachment else b""
            payments += zip(ids, _list_terms_hashes(body.instruction.encoding, digest, len(ids)), strict=True)
    require_equal("sequence", record.sequence, sequence_name)
    records = [event for event in events if isinstance(event, models.PaymentRecorded)]
    hold_id = FIRST_PAYMENT_HOLD_ID + records[0].index if records else signed.nonce
    for event in events:
        if isinstance(event, models.HoldPlaced | models.TimedHoldPlaced) and not record.is_log_hidden:
            require_equal("the hold's id", event.hold_id, hold_id)
        elif isinstance(event, models.AcceptanceRequested):
            require_equal("the hold's terms", [event.terms_hash], [terms for _, terms in payments])
    is_valid = not any(isinstance(event, _LogEvent) for event in events)
    if payments and not record.is_log_hidden:
        failures = {event.index: event.code for event in events if isinstance(event, models.PaymentFailed)}
        actual = [(item.wallet, item.payment_id, item.terms_hash, item.code) for item in reversed(records)]
        success = "payment_cancelled" if body.instruction.encoding[0] == 47 else "applied"
        is_valid = True
        for index, payment in enumerate(payments):
            result = failures.get(index, code)
            expected = (signed.wallet, *payment, success if result == "applied" else result)
            # An id that fails its check has no record.
            if result != "payment_cancelled" and actual[-1:] == [expected]:
                actual.pop()
            else:
                is_valid &= result != "applied"
        is_valid &= not actual
    require(is_valid, f"the payment records of {signed.id} contradict its payment ids and its code {code}")


def _has_continuous_balances(events: Sequence[Event]) -> bool:
    balances: dict[int, int] = {}
    for event in events:
        if isinstance(event, models.BalanceChange) and not event.is_hidden:
            before = event.balance + (-event.amount if isinstance(event, Credit) else event.amount)
            if before < 0 or balances.get(event.account, before) != before:
                return False
            balances[event.account] = event.balance
    return True


def _matches_changes(events: Sequence[Event], expected: Sequence[tuple[type, int, int]]) -> bool:
    changes = [event for event in events if isinstance(event, models.BalanceChange)]
    return len(changes) == len(events) and expected == [
        (type(item), item.account, item.amount) for item in changes
    ]


def _matches_legs(events: Sequence[Event], legs: Sequence[_Leg]) -> bool:
    pairs = [((Debit, source, amount), (Credit, target, amount)) for source, target, amount in legs]
    return _matches_changes(events, [change for pair in pairs for change in pair])


def _get_terms(order: models.OrderChange) -> tuple[int, int, _Quote]:
    return (
        order.market,
        order.wallet,
        (order.client_order_id, order.side == "sell", order.price, order.quantity),
    )


def _matches_seat_freezes(signed: SignedTransaction, fields: bytes, events: list[Event]) -> bool:
    """Whether `events` are those of one wallet's `freeze_seat`s, with the `fields` of a `freeze_wallet`."""
    asset, is_frozen = struct.unpack_from("<I4x?", fields)
    seats = [(index, event) for index, event in enumerate(events) if isinstance(event, models.SeatFrozen)]
    for index, seat in reversed(seats):
        seat_fields = struct.pack("<III?", asset, seat.market, seats[0][1].wallet, is_frozen)
        if not _matches_instruction(signed, 24, seat_fields, events[index:]):
            return False
        events = events[:index]
    return not events


def _matches_instruction(signed: SignedTransaction, tag: int, fields: bytes, events: list[Event]) -> bool:
    """`tag` and `fields` are those of section 3 of the specification."""
    match tag, events:
        case 1, _:
            return _matches_legs(events, [_LEG.unpack_from(fields)])
        case 2, _:
            return _matches_legs(events, list(_LEG.iter_unpack(fields[1 : 1 + _LEG.size * fields[0]])))
        case 3 | 4 | 9 | 10, _:
            _, account, amount = _LEG.unpack_from(fields)
            return _matches_changes(events, [(Credit if tag in (3, 10) else Debit, account, amount)])
        case 5, [models.WalletOpened(wallet), models.AccountOpened() as opened]:
            return (opened.wallet, opened.asset) == (wallet, 0)
        case 6, [models.AccountOpened() as opened]:
            return (opened.wallet, opened.asset) == struct.unpack_from("<II", fields)
        case 11, _:
            return _matches_order(signed.wallet, fields, events)
        case 28 | 39, _:
            return _matches_order(signed.wallet, fields[:_FUNDING_OFFSET] + b"\0", events)
        case 27, [models.OrderReduced(order, remaining)]:
            return order.wallet == signed.wallet and (
                order.market,
                order.client_order_id,
                remaining,
            ) == struct.unpack_from("<IQQ", fields)
        case 27, []:
            return True
        case 12, [OrderCancelled(market, wallet, order_id)]:
            return wallet == signed.wallet and (market, order_id) == struct.unpack_from("<IQ", fields)
        case 13, _:
            return _matches_replacement(signed.wallet, fields, events)
        case (15, [models.HoldPlaced(source, target, _, amount, expiry)]) | (
            37,
            [models.TimedHoldPlaced(source, target, _, amount, expiry)],
        ):
            return (source, target, amount, expiry) == struct.unpack_from("<IIQQ", fields)
        case 41, [models.TimedHoldPlaced() as hold, models.AcceptanceRequested(source, target, hold_id)]:
            is_own_hold = (hold.from_account, hold.to_account, hold.hold_id) == (source, target, hold_id)
            return is_own_hold and _matches_instruction(signed, 37, fields, [hold])
        case 42, [models.HoldClosed(amount=held), *_]:
            return _matches_instruction(signed, 16, fields[: _LEG.size] + struct.pack("<Q", held), events)
        case 43, [closing, models.HoldRejected(source, target, hold_id, reason)]:
            is_own_hold = (source, target, hold_id, reason.encode()) == struct.unpack_from(
                "<IIQ20x4s", fields
            )
            return is_own_hold and _matches_instruction(signed, 17, fields, [closing])
        case 44, [models.AcceptanceSet(wallet, is_required)]:
            return (wallet, is_required) == (signed.wallet, fields[0])
        case 45, [Debit(account, amount), resizing]:
            own_account, max_deposit = struct.unpack_from("<I5xQ", fields)
            is_own_deposit = account == own_account and amount <= max_deposit
            return is_own_deposit and _matches_instruction(signed, tag, fields, [resizing])
        case 46, [Credit(account), resizing]:
            is_own_refund = (account,) == struct.unpack_from("<I", fields)
            return is_own_refund and _matches_instruction(signed, tag, fields, [resizing])
        case 45 | 46, [models.PaymentLogResized(wallet)]:
            return wallet == signed.wallet
        case 47 | 48, _:
            return all(isinstance(event, models.PaymentFailed) for event in events)
        case 49, [models.CapacitySet(number)]:
            return (number,) == struct.unpack_from("<4xI", fields)
        case 50, [models.RegistrarSet(wallet, is_registrar)]:
            return (wallet, is_registrar) == struct.unpack_from("<I?", fields)
        case 51, [models.OpeningRestricted(is_restricted)]:
            return is_restricted == fields[0]
        case 25, _:
            guardians = struct.unpack_from(f"<x{fields[0]}I", fields)
            return all(
                isinstance(event, models.GuardiansChanged)
                and (event.wallet, event.is_added) == (signed.wallet, event.guardian in guardians)
                for event in events
            )
        case 16 | 21, [models.HoldClosed(source, target, hold_id, held, "captured"), *payment]:
            (amount,) = struct.unpack_from("<Q", fields, _LEG.size)
            is_own_hold = (source, target, hold_id) == _LEG.unpack_from(fields)
            return is_own_hold and amount <= held and _matches_legs(payment, [(source, target, amount)])
        case 17, [models.HoldClosed(source, target, hold_id, _, "voided")]:
            return (source, target, hold_id) == _LEG.unpack_from(fields)
        case 20, [models.SetScheduled(number)]:
            return (number,) == struct.unpack_from("<I", fields)
        case 23, [models.AccountFrozen(account, is_frozen)]:
            return (account, is_frozen) == struct.unpack_from("<4xI?", fields)
        case 24, [models.SeatFrozen(market, wallet, asset, is_frozen), *cancellations]:
            return (asset, market, wallet, is_frozen) == struct.unpack_from("<III?", fields) and all(
                is_frozen
                and isinstance(event, OrderCancelled)
                and (event.market, event.wallet) == (market, wallet)
                for event in cancellations
            )
        case 31, [account_event, *seat_events]:
            return _matches_instruction(signed, 23, fields, [account_event]) and _matches_seat_freezes(
                signed, fields, seat_events
            )
        case 32 | 33, _:
            parts, groups = list_parts(tag, fields), split_events(tag, events)
            return len(parts) == len(groups) and all(
                _matches_part(signed, tag, index, parts[index], group) for index, group in enumerate(groups)
            )
        case 34 | 38, [
            models.HoldChanged(source, target, hold_id, held, expiry)
            | models.TimedHoldChanged(source, target, hold_id, held, expiry) as change
        ]:
            added_amount, min_expiry = struct.unpack_from("<QQ", fields, _LEG.size)
            is_own_hold = (source, target, hold_id) == _LEG.unpack_from(fields)
            has_unit = not min_expiry or isinstance(change, models.TimedHoldChanged) == (tag == 38)
            return is_own_hold and has_unit and held > added_amount and expiry >= min_expiry
        case 35, [
            models.HoldChanged(source, target, hold_id) | models.TimedHoldChanged(source, target, hold_id),
            *payment,
        ]:
            *hold_key, amount = struct.unpack_from("<IIQQ", fields)
            return [source, target, hold_id] == hold_key and _matches_legs(
                payment, [(source, target, amount)]
            )
        case 35, [models.HoldClosed(amount=held), Debit(amount=amount), _]:
            return held == amount and _matches_instruction(signed, 16, fields, events)
        case 36, [models.MarketStatusSet(market, is_cancel_only)]:
            return (market, is_cancel_only) == struct.unpack_from("<I?", fields)
        case 26, [models.WalletRecovered(wallet)]:
            return (wallet,) == struct.unpack_from("<I", fields)
        case 0 | 14 | 18 | 19 | 20 | 29 | 30 | 40 | 49, _:
            return not events
        case (7 | 22, [models.AssetCreated()]) | (8, [models.MarketCreated()]):
            return True
    return False


def _matches_part(
    signed: SignedTransaction, batch_tag: int, index: int, part: tuple[int, bytes], events: list[Event]
) -> bool:
    """Whether `events` are those of the payment or instruction at `index` of a batch."""
    match batch_tag, events:
        case 32, [models.PaymentFailed(actual_index, code)]:
            return actual_index == index and code != "applied"
        case 32, _:
            return _matches_instruction(signed, *part, events)
    return events[0] == models.InstructionStarted(index) and _matches_instruction(signed, *part, events[1:])


def _matches_replacement(sender: int, fields: bytes, events: Sequence[Event]) -> bool:
    """A kept quote has no event, and other wallets' orders may be evicted."""
    market, count = struct.unpack_from("<IB", fields)
    quotes = _QUOTE.iter_unpack(fields[5 : 5 + _QUOTE.size * count])
    for event in events:
        if not isinstance(event, models.OrderChange) or event.market != market:
            return False
        # A skipped quote is reported as a cancellation with quantity 0.
        if (is_placed := isinstance(event, OrderPlaced)) or not event.quantity:
            candidates = (quote if is_placed else (*quote[:3], 0) for quote in quotes)
            if event.wallet != sender or _get_terms(event)[2] not in candidates:
                return False
    return True


def _matches_order(sender: int, fields: bytes, events: list[Event]) -> bool:
    """Whether the fills respect the limit, the quantity and price priority, and imply the other events."""
    market, order_id, is_sell, limit, open_quantity, time_in_force, _, has_accounts = struct.unpack_from(
        "<IQ?QQBB?", fields
    )
    prices, quote_amount, rest = [], 0, []
    for event in events:
        if isinstance(event, Fill):
            maker = event.maker
            open_quantity -= maker.quantity
            is_opposite = (
                maker.market == market and maker.wallet != sender and (maker.side == "sell") != is_sell
            )
            if not (is_opposite and maker.quantity and open_quantity >= 0) or (
                event.remaining and open_quantity
            ):
                return False
            prices.append(maker.price)
            quote_amount += maker.price * maker.quantity
        elif not (isinstance(event, OrderCancelled | models.OrderExpired) and event.market == market):
            rest.append(event)
    if [*prices, limit] != sorted([*prices, limit], reverse=is_sell) or (
        prices and time_in_force == _POST_ONLY
    ):
        return False
    match rest:
        case _ if time_in_force == _FOK and open_quantity:
            return False
        case [Debit() as debit, Credit() as credit] if has_accounts:
            base, quote = (debit, credit) if is_sell else (credit, debit)
            accounts = struct.unpack_from("<II", fields, 32)
            return (base.account, quote.account) == accounts and quote.amount == quote_amount
        case [OrderPlaced() as placed] if time_in_force != _IOC:
            return _get_terms(placed) == (market, sender, (order_id, is_sell, limit, open_quantity))
        case []:
            return not prices if has_accounts else time_in_force != _POST_ONLY
    return False
