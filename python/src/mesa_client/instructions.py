"""One function per instruction of the specification. Amounts are minor units; keys are hexadecimal."""

from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass, field, replace
from enum import IntEnum
from typing import Literal

from .encoding import decode_hex, encode_choice, encode_integer, encode_list, encode_reason
from .models import Side

MAX_REFERENCE_BYTES = 64
MAX_PAYMENTS = 255
MAX_TRANSACTION_BYTES = 8192
_EMPTY_BATCH_BYTES, _COSIGNER_BYTES = 149, 100
_EXTENSION_BYTES, _ID_BYTES = 48, 20


class ResourceKind(IntEnum):
    WALLET = 0
    ACCOUNT = 1
    ASSET = 2
    MARKET = 3
    HOLDS = 4
    REGISTRY = 5


Resource = tuple[ResourceKind, int]
TRANSFER_TAG, PLACE_HOLD_TAG, EXTEND_HOLD_TAG = 1, 15, 34
HOLD_FEE_TAGS = (PLACE_HOLD_TAG, EXTEND_HOLD_TAG, 37, 38, 41)
RESERVE_LOG_TAG, RELEASE_LOG_TAG, CANCEL_PAYMENTS_TAG, IMPORT_PAYMENTS_TAG = 45, 46, 47, 48
TRANSFER_BATCH_TAG, ATOMIC_BATCH_TAG = 32, 33
_ATOMIC_TAGS = (1, 9, 10, 11, 12, 13, 14, 27, 28, 39, 40)
GRANT_TRADE_KEY_TAG, REVOKE_TRADE_KEY_TAG, FREEZE_WALLET_TAG = 29, 30, 31
KEY_CHANGE_TAGS = (18, 19, GRANT_TRADE_KEY_TAG, REVOKE_TRADE_KEY_TAG)
_HOLDS = (ResourceKind.HOLDS, 0)
_REGISTRY = (ResourceKind.REGISTRY, 0)


@dataclass(frozen=True, slots=True)
class Instruction:
    """An encoded instruction with the resources that it must declare."""

    encoding: bytes
    writes: Sequence[Resource] = ()
    reads: Sequence[Resource] = ()
    deadline_slot: int = field(default=0, compare=False)
    """The slot at which its order or hold expires, or its scheduled cancel is due. 0 means none."""
    deadline_ms: int = field(default=0, compare=False)
    """The same for an instruction that names a block time."""


@dataclass(frozen=True, slots=True)
class Leg:
    """One movement of funds between two accounts."""

    from_account: int
    to_account: int
    amount: int

    def encode(self) -> bytes:
        return _encode_ids(from_account=self.from_account, to_account=self.to_account) + encode_integer(
            "amount", self.amount, 8
        )


@dataclass(frozen=True, slots=True)
class Payment:
    """One payment of a `transfer_batch`."""

    to_account: int
    amount: int
    reference: str | bytes = ""

    def encode(self) -> bytes:
        to_account = encode_integer("to_account", self.to_account, 4)
        return to_account + encode_integer("amount", self.amount, 8) + _encode_reference(self.reference)


@dataclass(frozen=True, slots=True)
class Quote:
    """The terms of one order. `quantity` counts lots, and `price` is quote units per lot."""

    client_order_id: int
    side: Side
    price: int
    quantity: int

    def encode(self) -> bytes:
        side = encode_choice("side", self.side, ("buy", "sell"))
        return (
            _encode_values(client_order_id=self.client_order_id)
            + side
            + _encode_values(price=self.price, quantity=self.quantity)
        )


def _encode_ids(**fields: int) -> bytes:
    return b"".join([encode_integer(name, value, 4) for name, value in fields.items()])


def _encode_values(**fields: int) -> bytes:
    return b"".join([encode_integer(name, value, 8) for name, value in fields.items()])


def _encode_reference(reference: str | bytes) -> bytes:
    encoded = reference if isinstance(reference, bytes) else reference.encode()
    if len(encoded) > MAX_REFERENCE_BYTES:
        raise ValueError(f"reference has {len(encoded)} bytes, expected at most {MAX_REFERENCE_BYTES}")
    return bytes([len(encoded)]) + encoded


def _list_accounts(*accounts: int) -> list[Resource]:
    return [(ResourceKind.ACCOUNT, account) for account in accounts]


def _build_market_instruction(
    tag: int, market: int, fields: bytes, accounts: Sequence[int] = ()
) -> Instruction:
    writes = [(ResourceKind.MARKET, market), *_list_accounts(*accounts)]
    return Instruction(bytes([tag]) + _encode_ids(market=market) + fields, writes)


def _build_supply_instruction(tag: int, asset: int, account: int, amount: int) -> Instruction:
    fields = _encode_ids(asset=asset, account=account) + _encode_values(amount=amount)
    return Instruction(bytes([tag]) + fields, [(ResourceKind.ASSET, asset), *_list_accounts(account)])


def noop() -> Instruction:
    """Consumes a nonce and a fee."""
    return Instruction(bytes([0]))


def transfer(from_account: int, to_account: int, amount: int, reference: str = "") -> Instruction:
    """Pays between two accounts in one asset."""
    fields = Leg(from_account, to_account, amount).encode() + _encode_reference(reference)
    return Instruction(bytes([1]) + fields, _list_accounts(from_account, to_account))


def settle(legs: Sequence[Leg], reference: str = "") -> Instruction:
    """Runs up to 64 legs atomically. The owner of each `from_account` must sign."""
    fields = encode_list("legs", [leg.encode() for leg in legs], 64) + _encode_reference(reference)
    accounts = [account for leg in legs for account in (leg.from_account, leg.to_account)]
    return Instruction(bytes([2]) + fields, _list_accounts(*accounts))


def transfer_batch(from_account: int, payments: Iterable[Payment]) -> Instruction:
    """Makes up to 255 payments. Each applies or fails alone, as `Receipt.list_payment_codes` shows."""
    return join_payments(from_account, [payment.encode() for payment in payments])


def join_payments(from_account: int, payments: Sequence[bytes]) -> Instruction:
    """Like `transfer_batch` for encoded payments."""
    fields = _encode_ids(from_account=from_account) + encode_list("payments", payments, MAX_PAYMENTS)
    return Instruction(bytes([TRANSFER_BATCH_TAG]) + fields, _list_accounts(from_account))


def split_payments(
    from_account: int, payments: Iterable[Payment], cosigner_count: int = 0
) -> list[Instruction]:
    """Returns the fewest `transfer_batch`es that each fit in a transaction. A sponsor is a cosigner."""
    batches = pack_payments(map(Payment.encode, payments), cosigner_count, has_ids=False)
    return [join_payments(from_account, batch) for batch in batches]


def pack_payments(payments: Iterable[bytes], cosigner_count: int, *, has_ids: bool) -> list[list[bytes]]:
    """Divides encoded payments into batches. With ids, each batch also has a temporary sequence."""
    batches: list[list[bytes]] = []
    max_bytes = MAX_TRANSACTION_BYTES - _EMPTY_BATCH_BYTES - _COSIGNER_BYTES * cosigner_count
    free_bytes = 0
    for encoding in payments:
        length = len(encoding) + _ID_BYTES * has_ids
        if length > free_bytes or len(batches[-1]) == MAX_PAYMENTS:
            batches.append([])
            free_bytes = max_bytes - _EXTENSION_BYTES * has_ids
        batches[-1].append(encoding)
        free_bytes -= length
    return batches


def count_payments(instruction: Instruction) -> int:
    """Returns the number of payments in a `transfer_batch`, and 0 for any other instruction."""
    return instruction.encoding[5] if instruction.encoding[0] == TRANSFER_BATCH_TAG else 0


def atomic_batch(parts: Sequence[Instruction]) -> Instruction:
    """Runs up to 32 instructions in order. If one fails, none has an effect."""
    for index, part in enumerate(parts):
        if (tag := part.encoding[0]) not in _ATOMIC_TAGS:
            raise ValueError(
                f"instruction {index} of an atomic batch has tag {tag}, expected a transfer, a deposit, "
                "a withdrawal, an order, a quote or a cancellation"
            )
    fields = encode_list("parts", [part.encoding for part in parts], 32)
    writes = [item for part in parts for item in part.writes]
    return Instruction(bytes([ATOMIC_BATCH_TAG]) + fields, writes, (), *find_deadlines(parts))


def find_deadlines(parts: Collection[Instruction]) -> tuple[int, int]:
    """Returns the earliest `deadline_slot` and `deadline_ms` of `parts`, each 0 if none has one."""
    slots, times = (part.deadline_slot for part in parts), (part.deadline_ms for part in parts)
    return min(filter(None, slots), default=0), min(filter(None, times), default=0)


def mint(asset: int, account: int, amount: int) -> Instruction:
    """Creates units. The issuer must sign."""
    return _build_supply_instruction(3, asset, account, amount)


def burn(asset: int, account: int, amount: int) -> Instruction:
    """Destroys units. The issuer and the account's owner must sign."""
    return _build_supply_instruction(4, asset, account, amount)


def open_wallet(key: str) -> Instruction:
    """Opens a wallet with an account in asset 0. The `WalletOpened` event has its id."""
    return Instruction(bytes([5]) + decode_hex("key", key, 32), [_REGISTRY])


def open_account(wallet: int, asset: int) -> Instruction:
    """Opens an account for any wallet."""
    writes = [_REGISTRY, (ResourceKind.WALLET, wallet)]
    return Instruction(
        bytes([6]) + _encode_ids(wallet=wallet, asset=asset), writes, [(ResourceKind.ASSET, asset)]
    )


def create_asset(issuer: int, decimals: int, symbol: str) -> Instruction:
    """Creates an asset. The operator must sign."""
    if len(symbol.encode()) > 16:
        raise ValueError(f"symbol has {len(symbol.encode())} bytes, expected at most 16")
    fields = (
        _encode_ids(issuer=issuer)
        + encode_integer("decimals", decimals, 1)
        + symbol.encode().ljust(16, b"\0")
    )
    return Instruction(bytes([7]) + fields, [_REGISTRY])


def create_freezable_asset(issuer: int, decimals: int, symbol: str) -> Instruction:
    """Like `create_asset`, and lets the issuer freeze accounts and seats."""
    return Instruction(bytes([22]) + create_asset(issuer, decimals, symbol).encoding[1:], [_REGISTRY])


def freeze_account(asset: int, account: int, is_frozen: bool = True) -> Instruction:
    """Stops or resumes all debits and credits of an account. The issuer must sign."""
    fields = _encode_ids(asset=asset, account=account) + bytes([is_frozen])
    return Instruction(bytes([23]) + fields, _list_accounts(account), [(ResourceKind.ASSET, asset)])


def freeze_wallet(asset: int, account: int, is_frozen: bool = True) -> Instruction:
    """Like `freeze_account`, and also freezes each of its wallet's deposits of `asset` in the same step."""
    freeze = freeze_account(asset, account, is_frozen)
    return Instruction(
        bytes([FREEZE_WALLET_TAG]) + freeze.encoding[1:], [_REGISTRY, *freeze.writes], freeze.reads
    )


def freeze_seat(asset: int, market: int, wallet: int, is_frozen: bool = True) -> Instruction:
    """Like `freeze_account` for a wallet's deposit in a market. A freeze cancels its orders there."""
    fields = _encode_ids(asset=asset, market=market, wallet=wallet) + bytes([is_frozen])
    return Instruction(bytes([24]) + fields, [(ResourceKind.MARKET, market)], [(ResourceKind.ASSET, asset)])


def create_market(base_asset: int, quote_asset: int, tick_size: int, lot_size: int) -> Instruction:
    """Creates a market. The operator must sign."""
    assets = _encode_ids(base_asset=base_asset, quote_asset=quote_asset)
    return Instruction(
        bytes([8]) + assets + _encode_values(tick_size=tick_size, lot_size=lot_size), [_REGISTRY]
    )


def set_market_status(market: int, is_cancel_only: bool) -> Instruction:
    """Lets a market accept only cancellations, or orders again. The operator must sign."""
    return _build_market_instruction(36, market, bytes([is_cancel_only]))


def deposit(market: int, account: int, amount: int) -> Instruction:
    """Moves funds into the sender's seat."""
    return _build_market_instruction(
        9, market, _encode_ids(account=account) + _encode_values(amount=amount), [account]
    )


def withdraw(market: int, account: int, amount: int) -> Instruction:
    """Moves free funds out of the sender's seat."""
    return _build_market_instruction(
        10, market, _encode_ids(account=account) + _encode_values(amount=amount), [account]
    )


def _encode_order(quote: Quote, time_in_force: str, self_trade: str) -> bytes:
    return (
        quote.encode()
        + encode_choice("time_in_force", time_in_force, ("gtc", "ioc", "post_only", "fok"))
        + encode_choice("self_trade", self_trade, ("cancel_resting", "cancel_taking"))
    )


def place_order(
    market: int,
    quote: Quote,
    time_in_force: Literal["gtc", "ioc", "post_only", "fok"] = "gtc",
    self_trade: Literal["cancel_resting", "cancel_taking"] = "cancel_resting",
    funding: tuple[int, int] | None = None,
) -> Instruction:
    """Places an order from the seat or, if `ioc` or `fok`, from the base and quote accounts in `funding`."""
    fields = _encode_order(quote, time_in_force, self_trade) + (
        b"\1" + _encode_ids(base_account=funding[0], quote_account=funding[1]) if funding else b"\0"
    )
    return _build_market_instruction(11, market, fields, funding or ())


def place_expiring_order(
    market: int,
    quote: Quote,
    expiry_slot: int,
    time_in_force: Literal["gtc", "post_only"] = "gtc",
    self_trade: Literal["cancel_resting", "cancel_taking"] = "cancel_resting",
) -> Instruction:
    """Places an order from the sender's seat that cannot be filled after `expiry_slot`."""
    fields = _encode_order(quote, time_in_force, self_trade) + _encode_values(expiry_slot=expiry_slot)
    return replace(_build_market_instruction(28, market, fields), deadline_slot=expiry_slot)


def reduce_order(market: int, client_order_id: int, quantity: int) -> Instruction:
    """Lowers a resting order to at most `quantity` lots. It keeps its time priority."""
    return _build_market_instruction(
        27, market, _encode_values(client_order_id=client_order_id, quantity=quantity)
    )


def cancel_order(market: int, client_order_id: int) -> Instruction:
    """Cancels one of the sender's orders."""
    return _build_market_instruction(12, market, _encode_values(client_order_id=client_order_id))


def replace_quotes(market: int, quotes: Iterable[Quote]) -> Instruction:
    """Replaces all of the sender's orders with up to 32 post-only quotes, skipping those that cannot rest."""
    return _build_market_instruction(
        13, market, encode_list("quotes", [quote.encode() for quote in quotes], 32)
    )


def schedule_cancel(market: int, cancel_at_slot: int) -> Instruction:
    """Cancels all of the sender's orders at a slot, and lets none rest until the next call. 0 clears it."""
    fields = _encode_values(cancel_at_slot=cancel_at_slot)
    return replace(_build_market_instruction(14, market, fields), deadline_slot=cancel_at_slot)


def place_hold(
    from_account: int, to_account: int, amount: int, expiry_slot: int, reference: str = ""
) -> Instruction:
    """Reserves funds until a slot, which an outage delays, so prefer `build_hold`.

    Without a payment id, the hold's id is the transaction's nonce.
    """
    fields = Leg(from_account, to_account, amount).encode() + _encode_values(expiry_slot=expiry_slot)
    writes = [_HOLDS, *_list_accounts(from_account)]
    encoding = bytes([PLACE_HOLD_TAG]) + fields + _encode_reference(reference)
    return Instruction(encoding, writes, _list_accounts(to_account), expiry_slot)


def capture_hold(from_account: int, to_account: int, hold_id: int, amount: int) -> Instruction:
    """Takes `amount` of a hold and releases the rest. The recipient must sign."""
    fields = _encode_ids(from_account=from_account, to_account=to_account) + _encode_values(
        hold_id=hold_id, amount=amount
    )
    return Instruction(bytes([16]) + fields, [_HOLDS, *_list_accounts(from_account, to_account)])


def capture_hold_with_reference(
    from_account: int, to_account: int, hold_id: int, amount: int, reference: str | bytes
) -> Instruction:
    """Like `capture_hold`. `Client.build_capture` looks up the hold's reference."""
    capture = capture_hold(from_account, to_account, hold_id, amount)
    return Instruction(bytes([21]) + capture.encoding[1:] + _encode_reference(reference), capture.writes)


def capture_hold_part(
    from_account: int, to_account: int, hold_id: int, amount: int, reference: str | bytes = ""
) -> Instruction:
    """Takes `amount` of a hold and keeps the rest held. The recipient must sign."""
    capture = capture_hold_with_reference(from_account, to_account, hold_id, amount, reference)
    return Instruction(bytes([35]) + capture.encoding[1:], capture.writes)


def extend_hold(
    from_account: int, to_account: int, hold_id: int, added_amount: int = 0, expiry_slot: int = 0
) -> Instruction:
    """Adds to a hold, and keeps it live until at least `expiry_slot`. The payer must sign."""
    void = void_hold(from_account, to_account, hold_id)
    fields = void.encoding[1:] + _encode_values(added_amount=added_amount, expiry_slot=expiry_slot)
    return Instruction(bytes([EXTEND_HOLD_TAG]) + fields, void.writes, void.reads, expiry_slot)


def void_hold(from_account: int, to_account: int, hold_id: int) -> Instruction:
    """Releases a hold. The recipient must sign."""
    fields = _encode_ids(from_account=from_account, to_account=to_account) + _encode_values(hold_id=hold_id)
    return Instruction(
        bytes([17]) + fields, [_HOLDS, *_list_accounts(from_account)], _list_accounts(to_account)
    )


def set_guardians(guardians: Sequence[int], threshold: int, requires_approval: bool = False) -> Instruction:
    """Lets `threshold` of up to 7 wallets replace the sender's key. `[], 0` removes them.

    With `requires_approval`, they must also cosign each transaction of the sender, starting with this one.
    """
    fields = encode_list("guardians", [_encode_ids(guardian=wallet) for wallet in guardians], 7)
    fields += encode_integer("threshold", threshold, 1) + bytes([requires_approval])
    return Instruction(bytes([25]) + fields, [_REGISTRY])


def recover_wallet(wallet: int, key: str) -> Instruction:
    """Replaces the key of `wallet` and revokes its trade key. Its guardians must sign."""
    fields = _encode_ids(wallet=wallet) + decode_hex("key", key, 32)
    return Instruction(bytes([26]) + fields, [(ResourceKind.WALLET, wallet)])


def rotate_key(key: str) -> Instruction:
    """Replaces the sender's key and revokes its trade key."""
    return Instruction(bytes([18]) + decode_hex("key", key, 32))


def set_trade_key(key: str | None) -> Instruction:
    """Like `grant_trade_key`, but the key shares the sender's nonces. `None` removes any trade key."""
    return Instruction(bytes([19]) + (bytes(32) if key is None else decode_hex("key", key, 32)))


def grant_trade_key(key: str) -> Instruction:
    """Sets the key that may trade from the sender's seats, with nonces of its own."""
    return Instruction(bytes([GRANT_TRADE_KEY_TAG]) + decode_hex("key", key, 32), [_REGISTRY])


def revoke_trade_key(key: str) -> Instruction:
    """Removes the trade key if it is `key`. `Wallet.revoke_trade_key` also selects the nonce."""
    return Instruction(bytes([REVOKE_TRADE_KEY_TAG]) + decode_hex("key", key, 32), [_REGISTRY])


def _convert_to_timed(tag: int, instruction: Instruction) -> Instruction:
    """The instruction with `tag` has the same fields, with a deadline for the slot."""
    encoding = bytes([tag]) + instruction.encoding[1:]
    return replace(instruction, encoding=encoding, deadline_slot=0, deadline_ms=instruction.deadline_slot)


def place_timed_hold(
    from_account: int, to_account: int, amount: int, deadline_ms: int, reference: str = ""
) -> Instruction:
    """Like `place_hold`, until a block time. It needs rules version 7, as do all instructions below."""
    return _convert_to_timed(37, place_hold(from_account, to_account, amount, deadline_ms, reference))


def extend_timed_hold(
    from_account: int, to_account: int, hold_id: int, added_amount: int = 0, deadline_ms: int = 0
) -> Instruction:
    """Like `extend_hold` for a timed hold."""
    return _convert_to_timed(38, extend_hold(from_account, to_account, hold_id, added_amount, deadline_ms))


def place_timed_order(
    market: int,
    quote: Quote,
    deadline_ms: int,
    time_in_force: Literal["gtc", "post_only"] = "gtc",
    self_trade: Literal["cancel_resting", "cancel_taking"] = "cancel_resting",
) -> Instruction:
    """Like `place_expiring_order`, until a block time."""
    return _convert_to_timed(39, place_expiring_order(market, quote, deadline_ms, time_in_force, self_trade))


def schedule_timed_cancel(market: int, deadline_ms: int) -> Instruction:
    """Like `schedule_cancel`, at a block time."""
    return _convert_to_timed(40, schedule_cancel(market, deadline_ms))


def request_acceptance(
    from_account: int, to_account: int, amount: int, deadline_ms: int, reference: str = ""
) -> Instruction:
    """Places a timed hold that the payee accepts or rejects as a whole. It needs a payment id."""
    return _convert_to_timed(41, place_hold(from_account, to_account, amount, deadline_ms, reference))


def accept_hold(
    from_account: int, to_account: int, hold_id: int, terms_hash: str, reference: str | bytes = ""
) -> Instruction:
    """Takes the whole of a hold that `request_acceptance` has placed. The recipient must sign."""
    fields = void_hold(from_account, to_account, hold_id).encoding[1:] + decode_hex(
        "terms_hash", terms_hash, 20
    )
    writes = [_HOLDS, *_list_accounts(from_account, to_account)]
    return Instruction(bytes([42]) + fields + _encode_reference(reference), writes)


def reject_hold(
    from_account: int, to_account: int, hold_id: int, terms_hash: str, reason: str
) -> Instruction:
    """Releases a hold that `request_acceptance` has placed. The recipient must sign."""
    void = void_hold(from_account, to_account, hold_id)
    fields = void.encoding[1:] + decode_hex("terms_hash", terms_hash, 20) + encode_reason(reason)
    return replace(void, encoding=bytes([43]) + fields)


def set_acceptance(requires_acceptance: bool) -> Instruction:
    """Makes each payment to the sender need its acceptance, or ends that."""
    return Instruction(bytes([44, requires_acceptance]), [_REGISTRY])


def release_payment_log(account: int, page_count: int, max_step: int = 255) -> Instruction:
    """Shrinks the sender's payment log towards `page_count` pages of 16 records, and refunds the deposit."""
    fields = _encode_ids(account=account, page_count=page_count) + encode_integer("max_step", max_step, 1)
    return Instruction(bytes([RELEASE_LOG_TAG]) + fields, [_REGISTRY, *_list_accounts(account)])


def reserve_payment_log(account: int, page_count: int, max_step: int, max_deposit: int) -> Instruction:
    """Grows the sender's payment log by up to `max_step` pages. `Wallet.submit_payment` does it as needed."""
    release = release_payment_log(account, page_count, max_step)
    fields = release.encoding[1:] + _encode_values(max_deposit=max_deposit)
    return replace(release, encoding=bytes([RESERVE_LOG_TAG]) + fields)


def cancel_payments() -> Instruction:
    """Makes the transaction's payment ids unpayable. `Wallet.cancel_payment` sends it."""
    return Instruction(bytes([CANCEL_PAYMENTS_TAG]))


def import_payments(terms_hashes: Sequence[str]) -> Instruction:
    """Records the transaction's payment ids as applied, and moves no funds."""
    hashes = [decode_hex("terms_hash", item, 20) for item in terms_hashes]
    return Instruction(bytes([IMPORT_PAYMENTS_TAG]) + encode_list("terms_hashes", hashes, 255))


def set_registrar(wallet: int, is_registrar: bool) -> Instruction:
    """Lets `wallet` open wallets and accounts while that is restricted. The operator must sign."""
    fields = _encode_ids(wallet=wallet) + bytes([is_registrar])
    return Instruction(bytes([50]) + fields, [_REGISTRY, (ResourceKind.WALLET, wallet)])


def restrict_opening(is_opening_restricted: bool) -> Instruction:
    """Lets only the operator and the registrars open wallets and accounts. The operator must sign."""
    return Instruction(bytes([51, is_opening_restricted]), [_REGISTRY])


@dataclass(frozen=True, slots=True)
class Expiry:
    """A block time in ms or, below rules version 7, a slot. `Client.estimate_expiry_after` returns one."""

    value: int
    is_timed: bool


def build_hold(
    from_account: int, to_account: int, amount: int, expiry: Expiry, reference: str = ""
) -> Instruction:
    """Builds `place_timed_hold` or `place_hold`, whichever has the unit of `expiry`."""
    build = place_timed_hold if expiry.is_timed else place_hold
    return build(from_account, to_account, amount, expiry.value, reference)


def build_expiring_order(
    market: int,
    quote: Quote,
    expiry: Expiry,
    time_in_force: Literal["gtc", "post_only"] = "gtc",
    self_trade: Literal["cancel_resting", "cancel_taking"] = "cancel_resting",
) -> Instruction:
    """Builds `place_timed_order` or `place_expiring_order`, whichever has the unit of `expiry`."""
    build = place_timed_order if expiry.is_timed else place_expiring_order
    return build(market, quote, expiry.value, time_in_force, self_trade)


def build_scheduled_cancel(market: int, expiry: Expiry) -> Instruction:
    """Builds `schedule_timed_cancel` or `schedule_cancel`, whichever has the unit of `expiry`."""
    return (schedule_timed_cancel if expiry.is_timed else schedule_cancel)(market, expiry.value)
