# Generated from `docs/openrpc.json` by `python/generate_models.py`. Do not edit.
"""The API's JSON objects as typed values, whose fields are snake_case here.

Amounts are `int` minor units, hashes and keys are hexadecimal `str`, and base64 fields are `bytes`.
"""

from __future__ import annotations

from typing import Any, Generic, Literal, TypeVar

from msgspec import Struct, field

from . import model_methods as _methods
from .model_methods import FIRST_TRADE_NONCE as FIRST_TRADE_NONCE
from .model_methods import Catalog as Catalog
from .model_methods import PredecessorTip as PredecessorTip
from .model_methods import is_trade_nonce as is_trade_nonce

T = TypeVar("T")


class Response(Struct, Generic[T]):
    context: Context
    value: T
    stale: Staleness | None = None


class UnknownEvent(Struct, tag_field="type", tag="unknown"):
    """An event of a later rules version. `fields` is its JSON object, and empty in a proven receipt."""

    fields: dict[str, Any] = field(default_factory=dict)


Commitment = Literal["confirmed", "finalized"]


PostingKind = Literal["fee", "debit", "credit"]


Side = Literal["buy", "sell"]


SignatureScheme = Literal["ed25519", "bls"]


class AccountBalance(Struct):
    id: int
    wallet: int
    asset: int
    balance: int


class Account(Struct, rename="camel"):
    id: int
    wallet: int
    asset: int
    balance: int
    held: int
    is_frozen: bool = False
    is_hidden: bool = False


class AccountListProofInfo(Struct):
    list: bytes
    state: bytes
    block: ResultProof


class AccountProof(Struct, rename="camel"):
    account: int
    record: bytes
    path: bytes
    state: bytes
    block: ResultProof
    catalog: bytes | None = None
    owner: OwnerProof | None = None
    policy: PolicyProof | None = None
    trade_sequence: bytes | None = None


class Asset(Struct, rename="camel"):
    id: int
    symbol: str
    decimals: int
    issuer: int
    supply: int
    is_freezable: bool = False


class BalanceChange(Struct, rename="camel"):
    account: int
    amount: int
    balance: int
    is_hidden: bool = False


class BlockOutcomes(Struct, rename="camel"):
    slot: int
    height: int
    sequences: list[int]
    codes: list[int]
    entry_indexes: list[int]
    expired: tuple[int, ...] = ()
    expired_ids: tuple[str, ...] = ()
    ids: tuple[str, ...] = ()
    partial: tuple[int, ...] = ()
    superseded: tuple[int, ...] = ()
    superseded_ids: tuple[str, ...] = ()


class Block(Struct, rename="camel"):
    id: str
    slot: int
    height: int
    parent_id: str
    timestamp_ms: int
    state_hash: str
    receipts_hash: str
    result_hash: str


class BlsIdentity(Struct):
    key: str
    proof_of_possession: str


class Book(Struct):
    bids: list[PriceLevel]
    asks: list[PriceLevel]


class ChainEnd(Struct, rename="camel"):
    successor_chain_id: str
    successor: Genesis
    last_confirmed: ResultProof | None = None


class Challenge(Struct):
    aud: str
    exp: int


class Condition(Struct):
    state: str
    reason: str


class Context(Struct):
    slot: int
    height: int
    commitment: Commitment


class DiskStatus(Struct, rename="camel"):
    size_bytes: int
    available_bytes: int
    growth_bytes_per_second: int | None = None


class ErrorData(Struct, rename="camel"):
    name: str
    actual: str | None = None
    expected: str | None = None
    is_permanent: bool | None = None
    is_restricted: bool | None = None
    pruned_timestamp_ms: int | None = None
    retry_after_ms: int | None = None


class Genesis(Struct, omit_defaults=True):
    version: int
    name: str
    state_hash: str
    scheme: SignatureScheme
    slot_duration_ms: int
    window_timeout_ms: int
    epoch_length_windows: int
    max_block_bytes: int
    validators: list[Validator]
    predecessor: Predecessor | None = None
    rules_version: int | None = None
    get_predecessor_tip = _methods.get_predecessor_tip
    list_inherited_wallets = _methods.list_inherited_wallets


class GenesisInfo(Struct, rename="camel"):
    chain_id: str
    genesis: Genesis
    operator: int
    treasury: int
    min_fee: int
    end: ChainEnd | None = None


class Hold(Struct, rename="camel"):
    from_account: int = field(name="from")
    to_account: int = field(name="to")
    hold_id: int
    amount: int
    expiry_slot: int
    deadline_ms: int | None = None
    terms_hash: str | None = None


class HoldState(Struct):
    hold: Hold | None = None
    ending: TransactionRecord | None = None
    placement: TransactionRecord | None = None


class InheritedWallets(Struct):
    chain_prefix: str
    wallet_count: int


class LevelChange(Struct):
    side: Side
    price: int
    added: int
    removed: int


class LimitsInfo(Struct, rename="camel"):
    number: int
    max_wallets: int
    max_accounts: int
    max_policies: int
    max_payment_logs: int
    max_payment_pages: int
    max_seats: int
    is_opening_restricted: bool
    payment_page_count: int
    page_price: int | None = None


class Lockout(Struct, rename="camel"):
    slot: int
    confirmation_count: int


class Market(Struct, rename="camel"):
    id: int
    base_asset: int
    quote_asset: int
    tick_size: int
    lot_size: int
    is_cancel_only: bool = False


class MarketSeat(Struct, rename="camel"):
    market: int
    base_free: int
    base_locked: int
    quote_free: int
    quote_locked: int
    orders: list[Order]
    cancel_at_ms: int | None = None
    cancel_at_slot: int | None = None
    is_base_frozen: bool = False
    is_quote_frozen: bool = False


class MemberInfo(Struct):
    id: int
    stake: int
    key: str
    address: str
    approval: str | None = None
    bls: BlsIdentity | None = None


class NetworkCounters(Struct, rename="camel"):
    connected_peer_count: int
    sent_messages: int
    sent_bytes: int
    received_messages: int
    received_bytes: int


class NodeStatus(Struct, rename="camel"):
    validator: int
    version: str
    readiness: str
    current_slot: int
    leader: int
    executed_slot: int
    tower: list[Lockout]
    auditor: str
    vetoes: list[VetoInfo]
    pending_transaction_count: int
    executed_transaction_count: int
    cpu_time_us: int
    resident_memory_bytes: int
    network: NetworkCounters
    condition: Condition | None = None
    disk: DiskStatus | None = None
    findings: tuple[ValidatorFinding, ...] = ()
    halt_reason: str | None = None
    is_archive: bool = False
    is_gateway: bool = False
    rules_upgrade: RulesUpgrade | None = None
    successor_chain_id: str | None = None


class Notification(Struct, rename="camel"):
    subscription: int
    context: Context
    previous_height: int
    update: Update
    block_id: str | None = None
    complete_after_height: int | None = None
    timestamp_ms: int | None = None


class OrderChange(Struct, rename="camel"):
    market: int
    wallet: int
    client_order_id: int
    side: Side
    price: int
    quantity: int


class Order(Struct, rename="camel"):
    client_order_id: int
    side: Side
    price: int
    quantity: int
    sequence: int
    deadline_ms: int | None = None
    expiry_slot: int | None = None


class OrderEvent(Struct, rename="camel"):
    kind: str
    market: int
    client_order_id: int
    side: Side
    price: int
    quantity: int
    remaining: int
    transaction_id: str
    cause: str | None = None


class OwnerProof(Struct):
    record: bytes
    path: bytes


class PaymentInfo(Struct, rename="camel"):
    status: str
    hold_id: int | None = None
    position: PositionInfo | None = None
    reason: str | None = None
    record: PaymentRecordInfo | None = None
    retry_position: PositionInfo | None = None
    terms: PaymentTerms | None = None
    transaction_id: str | None = None


class PaymentLogInfo(Struct, rename="camel"):
    page_count: int
    deposit: int
    first: PositionInfo
    end: PositionInfo


class PaymentRecordInfo(Struct, rename="camel"):
    index: int
    code: str
    terms_hash: str
    height: int
    timestamp_ms: int


class PaymentRecords(Struct, rename="camel"):
    records: bytes
    log: PaymentLogInfo
    chain_value: str | None = None


class PaymentTerms(Struct):
    from_account: int = field(name="from")
    to_account: int = field(name="to")
    amount: int
    reference: str


class Policy(Struct, rename="camel"):
    guardians: list[int]
    threshold: int
    requires_approval: bool


class PolicyProof(Struct, rename="camel"):
    record: bytes
    path: bytes
    policy_count: int
    markets_root: str


class PositionInfo(Struct, frozen=True, rename="camel"):
    index: int
    chain_value: str


class Posting(Struct, rename="camel"):
    height: int
    entry_index: int
    event_index: int
    timestamp_ms: int
    transaction_id: str
    type: PostingKind
    wallet: int
    account: int
    asset: int
    amount: int
    balance: int
    reference: str
    counterparty: int | None = None
    payment_id: str | None = None


class Predecessor(Struct):
    chain_id: str
    height: int
    slot: int
    block_id: str
    result_hash: str
    block_time_ms: int
    inherited_wallets: list[InheritedWallets]
    retirement_quorums: list[RetirementQuorum]
    destroyed_keys: list[str]


class PriceLevel(Struct):
    price: int
    quantity: int


class RawBlock(Struct):
    header: bytes
    payload: bytes
    receipts: bytes
    result: bytes
    confirmation: bytes | None = None


class Receipt(Struct):
    id: str
    code: str
    index: int
    events: list[Event]
    list_payment_codes = _methods.list_payment_codes
    list_skipped_quotes = _methods.list_skipped_quotes


class ReceiptProof(Struct, rename="camel"):
    entry_index: int
    receipt: bytes
    path: bytes
    block: ResultProof


class Refusals(Struct):
    sequences: list[int]
    error: ErrorObject


class ResultProof(Struct):
    header: bytes
    results: bytes
    confirmation: bytes | None = None


class RetirementQuorum(Struct):
    chain_id: str
    required_stake: int
    members: list[StakedKey]


class ErrorObject(Struct):
    code: int
    message: str
    data: ErrorData
    is_retryable = property(_methods.is_retryable)


class RulesUpgrade(Struct, rename="camel"):
    approved_by: list[int]
    approved_stake_percent: int
    outdated: list[int]


class Seat(Struct, rename="camel"):
    base_free: int
    base_locked: int
    quote_free: int
    quote_locked: int
    orders: list[Order]
    cancel_at_ms: int | None = None
    cancel_at_slot: int | None = None
    is_base_frozen: bool = False
    is_quote_frozen: bool = False


class SetInfo(Struct, rename="camel"):
    number: int
    hash: str
    start_slot: int
    min_fee: int
    members: list[MemberInfo]


class SignedHeight(Struct, rename="camel"):
    block_id: str
    signature: str


class StakedKey(Struct):
    stake: int
    key: str


class Staleness(Struct, rename="camel"):
    cause: str
    age_ms: int


class StateProof(Struct, rename="camel"):
    state: bytes
    catalog: bytes | None = None
    owner: OwnerProof | None = None
    policy: PolicyProof | None = None
    trade_sequence: bytes | None = None


class Status(Struct, rename="camel"):
    chain_id: str
    confirmed_slot: int
    confirmed_height: int
    finalized_slot: int
    finalized_height: int
    node: NodeStatus
    is_repairing: bool = False
    max_rules_version: int = 1
    rules_version: int = 1


class Termination(Struct):
    error: ErrorObject
    subscription: int | None = None


class Trade(Struct, rename="camel"):
    market: int
    transaction_id: str
    price: int
    quantity: int
    maker_side: Side
    maker_wallet: int
    maker_order_id: int
    maker_remaining: int
    taker_wallet: int
    taker_order_id: int


class TransactionKey(Struct, rename="camel"):
    id: str
    wallet: int
    nonce: int
    deadline_ms: int | None = None
    expiry_slot: int | None = None
    sequence: str | None = None


class TransactionRecord(Struct, rename="camel"):
    slot: int
    height: int
    timestamp_ms: int
    entry_index: int
    commitment: Commitment
    reference: str
    transaction: bytes
    receipt: Receipt
    credit_payment_ids: tuple[str, ...] = ()
    credit_references: tuple[str, ...] = ()
    is_log_hidden: bool = False
    nonce: int | None = None
    sequence: str | None = None
    sponsor: int | None = None
    wallet: int | None = None


class ValidatorFinding(Struct):
    validator: int
    condition: str


class Validator(Struct):
    stake: int
    key: str
    bls: BlsIdentity | None = None


class Validators(Struct):
    current: SetInfo
    next: SetInfo | None = None


class VetoInfo(Struct):
    validator: int
    slot: int


class WalletInfo(Struct, rename="camel"):
    id: int
    key: str
    nonce: int
    accounts: list[Account]
    is_hidden: bool = False
    is_registrar: bool = False
    is_trade_key_granted: bool = False
    policy: Policy | None = None
    requires_acceptance: bool = False
    trade_key: str | None = None
    trade_nonce: int = FIRST_TRADE_NONCE
    get_nonce = _methods.get_nonce
    get_account = _methods.get_account


class Watermark(Struct):
    slot: int
    height: int


class Page(Struct, Generic[T], rename="camel"):
    items: list[T]
    next_cursor: str | None = None
    complete_after_height: int | None = None
    is_restricted: bool | None = None
    previous_chain_id: str | None = None


class Fee(BalanceChange, tag_field="type", tag="fee"):
    pass


class Debit(BalanceChange, tag_field="type", tag="debit"):
    pass


class Credit(BalanceChange, tag_field="type", tag="credit"):
    pass


class WalletOpened(Struct, tag_field="type", tag="wallet_opened"):
    wallet: int


class AccountOpened(Struct, tag_field="type", tag="account_opened"):
    account: int
    wallet: int
    asset: int


class AssetCreated(Struct, tag_field="type", tag="asset_created"):
    asset: int


class MarketCreated(Struct, tag_field="type", tag="market_created"):
    market: int


class OrderPlaced(OrderChange, tag_field="type", tag="order_placed"):
    pass


class OrderCancelled(OrderChange, tag_field="type", tag="order_cancelled"):
    pass


class Fill(Struct, tag_field="type", tag="fill"):
    maker: OrderChange
    remaining: int


class HoldPlaced(Struct, rename="camel", tag_field="type", tag="hold_placed"):
    from_account: int = field(name="from")
    to_account: int = field(name="to")
    hold_id: int
    amount: int
    expiry_slot: int


class HoldClosed(Struct, rename="camel", tag_field="type", tag="hold_closed"):
    from_account: int = field(name="from")
    to_account: int = field(name="to")
    hold_id: int
    amount: int
    reason: str


class SetScheduled(Struct, rename="camel", tag_field="type", tag="set_scheduled"):
    number: int
    start_slot: int


class AccountFrozen(Struct, rename="camel", tag_field="type", tag="account_frozen"):
    account: int
    is_frozen: bool


class SeatFrozen(Struct, rename="camel", tag_field="type", tag="seat_frozen"):
    market: int
    wallet: int
    asset: int
    is_frozen: bool


class WalletRecovered(Struct, tag_field="type", tag="wallet_recovered"):
    wallet: int


class OrderReduced(Struct, tag_field="type", tag="order_reduced"):
    order: OrderChange
    remaining: int


class OrderExpired(OrderChange, tag_field="type", tag="order_expired"):
    pass


class PaymentFailed(Struct, tag_field="type", tag="payment_failed"):
    index: int
    code: str


class InstructionStarted(Struct, tag_field="type", tag="instruction_started"):
    index: int


class HoldChanged(Struct, rename="camel", tag_field="type", tag="hold_changed"):
    from_account: int = field(name="from")
    to_account: int = field(name="to")
    hold_id: int
    amount: int
    expiry_slot: int


class MarketStatusSet(Struct, rename="camel", tag_field="type", tag="market_status_set"):
    market: int
    is_cancel_only: bool


class TimedHoldPlaced(Struct, rename="camel", tag_field="type", tag="timed_hold_placed"):
    from_account: int = field(name="from")
    to_account: int = field(name="to")
    hold_id: int
    amount: int
    deadline_ms: int


class TimedHoldChanged(Struct, rename="camel", tag_field="type", tag="timed_hold_changed"):
    from_account: int = field(name="from")
    to_account: int = field(name="to")
    hold_id: int
    amount: int
    deadline_ms: int


class AcceptanceRequested(Struct, rename="camel", tag_field="type", tag="acceptance_requested"):
    from_account: int = field(name="from")
    to_account: int = field(name="to")
    hold_id: int
    terms_hash: str


class HoldRejected(Struct, rename="camel", tag_field="type", tag="hold_rejected"):
    from_account: int = field(name="from")
    to_account: int = field(name="to")
    hold_id: int
    reason: str


class AcceptanceSet(Struct, rename="camel", tag_field="type", tag="acceptance_set"):
    wallet: int
    requires_acceptance: bool


class GuardiansChanged(Struct, rename="camel", tag_field="type", tag="guardians_changed"):
    wallet: int
    guardian: int
    is_added: bool


class PaymentRecorded(Struct, rename="camel", tag_field="type", tag="payment_recorded"):
    wallet: int
    index: int
    payment_id: str
    terms_hash: str
    code: str


class PaymentRepeated(Struct, tag_field="type", tag="payment_repeated"):
    wallet: int
    index: int
    height: int
    code: str


class PaymentLogResized(Struct, rename="camel", tag_field="type", tag="payment_log_resized"):
    wallet: int
    page_count: int
    first_index: int
    deposit: int


class CapacitySet(Struct, tag_field="type", tag="capacity_set"):
    number: int


class RegistrarSet(Struct, rename="camel", tag_field="type", tag="registrar_set"):
    wallet: int
    is_registrar: bool


class OpeningRestricted(Struct, rename="camel", tag_field="type", tag="opening_restricted"):
    is_opening_restricted: bool


Event = Fee | Debit | Credit | WalletOpened | AccountOpened | AssetCreated | MarketCreated | OrderPlaced | OrderCancelled | Fill | HoldPlaced | HoldClosed | SetScheduled | AccountFrozen | SeatFrozen | WalletRecovered | OrderReduced | OrderExpired | PaymentFailed | InstructionStarted | HoldChanged | MarketStatusSet | TimedHoldPlaced | TimedHoldChanged | AcceptanceRequested | HoldRejected | AcceptanceSet | GuardiansChanged | PaymentRecorded | PaymentRepeated | PaymentLogResized | CapacitySet | RegistrarSet | OpeningRestricted | UnknownEvent


class SlotsTopic(Struct, tag_field="type", tag="slots"):
    pass


class BlocksTopic(Struct, tag_field="type", tag="blocks"):
    pass


class AccountsTopic(Struct, tag_field="type", tag="accounts"):
    accounts: list[int]


class BookTopic(Struct, tag_field="type", tag="book"):
    market: int


class TradesTopic(Struct, tag_field="type", tag="trades"):
    market: int


class FillsTopic(Struct, tag_field="type", tag="fills"):
    wallet: int


class OrdersTopic(Struct, tag_field="type", tag="orders"):
    wallet: int


class PostingsTopic(Struct, tag_field="type", tag="postings"):
    guardian: int | None = None
    asset: int | None = None


Topic = SlotsTopic | BlocksTopic | AccountsTopic | BookTopic | TradesTopic | FillsTopic | OrdersTopic | PostingsTopic


class Pending(Struct, rename="camel", tag_field="status", tag="pending"):
    missing_nonce: int | None = None


class Executed(TransactionRecord, tag_field="status", tag="executed"):
    pass


class Superseded(Struct, tag_field="status", tag="superseded"):
    pass


class Expired(Struct, tag_field="status", tag="expired"):
    pass


class Unknown(Struct, tag_field="status", tag="unknown"):
    pass


class Refused(Struct, tag_field="status", tag="refused"):
    error: ErrorObject


TransactionStatus = Pending | Executed | Superseded | Expired | Unknown | Refused


class SlotUpdate(Struct, tag_field="type", tag="slot"):
    pass


class BlockUpdate(Block, tag_field="type", tag="block"):
    pass


class TransactionsUpdate(Struct, tag_field="type", tag="transactions"):
    transactions: list[TransactionRecord]


class BookSnapshot(Book, tag_field="type", tag="book_snapshot"):
    pass


class BookDelta(Struct, tag_field="type", tag="book_delta"):
    changes: list[LevelChange]


class TradesUpdate(Struct, tag_field="type", tag="trades"):
    trades: list[Trade]


class OrdersSnapshot(Struct, tag_field="type", tag="orders_snapshot"):
    seats: list[MarketSeat]


class OrdersUpdate(Struct, tag_field="type", tag="orders"):
    events: list[OrderEvent]


class PostingsUpdate(Struct, tag_field="type", tag="postings"):
    postings: list[Posting]


Update = SlotUpdate | BlockUpdate | TransactionsUpdate | BookSnapshot | BookDelta | TradesUpdate | OrdersSnapshot | OrdersUpdate | PostingsUpdate
