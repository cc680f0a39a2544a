"""The API's JSON objects as typed values. `docs/openrpc.json` has the fields, which are snake_case here.

Amounts are `int` minor units, hashes and keys are hexadecimal `str`, and base64 fields are `bytes`.
"""

import itertools
import re
from typing import Any, Generic, Literal, TypeVar

from msgspec import Struct, field

T = TypeVar("T")
Commitment = Literal["confirmed", "finalized"]
Side = Literal["buy", "sell"]


class _Model(Struct, rename="camel"):
    pass


class _TypedModel(_Model, tag_field="type"):
    pass


class Context(_Model):
    """The block that a response reflects."""

    slot: int
    height: int
    commitment: Commitment


class Staleness(_Model):
    """Why the validator's state may be old: `halted`, `behind` or `stalled`."""

    cause: str
    age_ms: int | None = None


class Response(_Model, Generic[T]):
    context: Context
    value: T
    stale: Staleness | None = None


class Page(_Model, Generic[T]):
    items: list[T]
    next_cursor: str | None
    previous_chain_id: str | None = None
    is_restricted: bool | None = None
    """Whether `findTransactions` searched only the wallets of the access keys. Release 0.4.0 omits it."""
    complete_after_height: int | None = None
    """For `getPostings` with a guardian: blocks up to this height may lack a former customer's postings."""
    new_customers: tuple[int, ...] = ()
    """For `getPostings` with a guardian: the wallets that have named it in the page's blocks."""


class ErrorData(_Model):
    name: str
    expected: str | None = None
    actual: str | None = None
    retry_after_ms: int | None = None
    pruned_timestamp_ms: int | None = None
    is_permanent: bool | None = None


class ErrorObject(_Model):
    code: int
    message: str
    data: ErrorData

    @property
    def is_retryable(self) -> bool:
        return 2000 <= self.code < 3000 or self.data.name in ("internal_error", "slow_consumer")


class BlsIdentity(Struct):
    key: str
    proof_of_possession: str


class Validator(Struct):
    stake: int
    key: str
    bls: BlsIdentity | None = None


class InheritedWallets(Struct):
    """The wallets that an earlier chain had when it ended. Their addresses stay valid."""

    chain_prefix: str
    wallet_count: int


class StakedKey(Struct):
    stake: int
    key: str


class RetirementQuorum(Struct):
    chain_id: str
    required_stake: int
    members: list[StakedKey]


class PredecessorTip(Struct, frozen=True):
    """The chain that a successor continues, and its last block."""

    chain_id: str
    height: int
    result_hash: str


class Predecessor(PredecessorTip, frozen=True):
    slot: int
    block_id: str
    block_time_ms: int
    inherited_wallets: list[InheritedWallets]
    retirement_quorums: list[RetirementQuorum]
    destroyed_keys: list[str]


class Genesis(Struct, omit_defaults=True):
    """The content of `genesis.json`."""

    version: int
    name: str
    state_hash: str
    scheme: Literal["ed25519", "bls"]
    slot_duration_ms: int
    window_timeout_ms: int
    epoch_length_windows: int
    max_block_bytes: int
    validators: list[Validator]
    rules_version: int | None = None
    predecessor: Predecessor | None = None

    def get_predecessor_tip(self) -> PredecessorTip | None:
        """Returns the chain that this one continues. Version 1 states it in `name`."""
        if self.version > 1:
            tip = self.predecessor
            return PredecessorTip(tip.chain_id, tip.height, tip.result_hash) if tip else None
        pattern = ".* after height ([0-9]+) of chain ([0-9a-f]{64}) with result ([0-9a-f]{64})"
        match = re.match(pattern, self.name, re.DOTALL)
        return PredecessorTip(match[2], int(match[1]), match[3]) if match else None

    def list_inherited_wallets(self) -> list[InheritedWallets]:
        """Lists the wallets of every earlier chain, oldest chain first. Version 1 states them in `name`."""
        if self.version > 1:
            return self.predecessor.inherited_wallets if self.predecessor else []
        _, marker, suffix = self.name.rpartition(", with the addresses of ")
        entries = re.findall("([0-9a-f]{10}):([0-9]+)", suffix.partition(",")[0] if marker else "")
        return [InheritedWallets(prefix, int(count)) for prefix, count in entries]


class GenesisInfo(_Model):
    chain_id: str
    genesis: Genesis
    operator: int
    treasury: int
    min_fee: int
    end: "ChainEnd | None" = None
    """Present on the archive of a chain that a disaster recovery has ended."""


class Condition(_Model):
    state: str
    reason: str


class NodeStatus(_Model):
    validator: int
    version: str
    readiness: str
    halt_reason: str | None
    current_slot: int
    leader: int
    auditor: str
    pending_transaction_count: int
    executed_transaction_count: int
    is_archive: bool = False
    condition: Condition | None = None


class Status(_Model):
    chain_id: str
    confirmed_slot: int
    confirmed_height: int
    finalized_slot: int
    finalized_height: int
    node: NodeStatus
    rules_version: int = 1


class Account(_Model):
    id: int
    wallet: int
    asset: int
    balance: int
    held: int
    is_frozen: bool = False
    is_hidden: bool = False
    """Whether a private node has replaced `balance` and `held` with 0."""


class AccountBalance(_Model):
    """An account's balance at a past height, which is 0 if it was opened later."""

    id: int
    wallet: int
    asset: int
    balance: int


class Policy(_Model):
    guardians: list[int]
    threshold: int
    requires_approval: bool


FIRST_TRADE_NONCE = 2**52


def is_trade_nonce(nonce: int) -> bool:
    return nonce // FIRST_TRADE_NONCE == 1


class WalletInfo(_Model):
    id: int
    key: str
    trade_key: str | None
    nonce: int
    accounts: list[Account]
    policy: Policy | None = None
    trade_nonce: int = FIRST_TRADE_NONCE
    is_trade_key_granted: bool = False
    """Whether the trade key uses `trade_nonce`. Otherwise it shares `nonce`."""
    is_hidden: bool = False
    """Whether a private node withholds the nonces and the policy, which then have their defaults."""

    def get_nonce(self, is_trade: bool) -> int:
        return self.trade_nonce if is_trade else self.nonce

    def get_account(self, asset: int) -> Account:
        """Returns the wallet's account in `asset`."""
        for account in self.accounts:
            if account.asset == asset:
                return account
        raise LookupError(f"wallet {self.id} has no account in asset {asset}")


class Asset(_Model):
    id: int
    symbol: str
    decimals: int
    issuer: int
    supply: int
    is_freezable: bool = False


class Market(_Model):
    id: int
    base_asset: int
    quote_asset: int
    tick_size: int
    lot_size: int
    is_cancel_only: bool = False


class Catalog(_Model):
    """The assets and markets of one state, by id."""

    assets: list[Asset]
    markets: list[Market]


class PriceLevel(_Model):
    price: int
    quantity: int


class Book(_Model):
    bids: list[PriceLevel]
    asks: list[PriceLevel]


class Order(_Model):
    client_order_id: int
    side: Side
    price: int
    quantity: int
    sequence: int
    expiry_slot: int | None = None


class Seat(_Model):
    base_free: int
    base_locked: int
    quote_free: int
    quote_locked: int
    cancel_at_slot: int | None
    orders: list[Order]
    is_base_frozen: bool = False
    is_quote_frozen: bool = False


class Hold(_Model):
    from_account: int = field(name="from")
    to_account: int = field(name="to")
    hold_id: int
    amount: int
    expiry_slot: int


class Block(_Model):
    id: str
    slot: int
    height: int
    parent_id: str
    timestamp_ms: int
    state_hash: str
    receipts_hash: str
    result_hash: str


class RawBlock(_Model):
    header: bytes
    payload: bytes
    receipts: bytes
    result: bytes
    confirmation: bytes | None


class BalanceChange(_TypedModel):
    account: int
    amount: int
    balance: int
    is_hidden: bool = False
    """Whether a private node has replaced `balance` with 0."""


class Fee(BalanceChange, tag="fee"):
    pass


class Debit(BalanceChange, tag="debit"):
    pass


class Credit(BalanceChange, tag="credit"):
    pass


class WalletOpened(_TypedModel, tag="wallet_opened"):
    wallet: int


class AccountOpened(_TypedModel, tag="account_opened"):
    account: int
    wallet: int
    asset: int


class AssetCreated(_TypedModel, tag="asset_created"):
    asset: int


class MarketCreated(_TypedModel, tag="market_created"):
    market: int


class OrderChange(_Model):
    market: int
    wallet: int
    client_order_id: int
    side: Side
    price: int
    quantity: int


class OrderPlaced(OrderChange, tag="order_placed"):
    pass


class OrderCancelled(OrderChange, tag="order_cancelled"):
    """With `quantity` 0, it reports a quote that `replace_quotes` skipped."""


class Fill(_TypedModel, tag="fill"):
    maker: OrderChange
    remaining: int


class OrderReduced(_TypedModel, tag="order_reduced"):
    """`order.quantity` counts the removed lots."""

    order: OrderChange
    remaining: int


class OrderExpired(OrderChange, tag="order_expired"):
    pass


class HoldPlaced(Hold, tag="hold_placed"):
    pass


class HoldClosed(_TypedModel, tag="hold_closed"):
    from_account: int = field(name="from")
    to_account: int = field(name="to")
    hold_id: int
    amount: int
    reason: str


class SetScheduled(_TypedModel, tag="set_scheduled"):
    number: int
    start_slot: int


class AccountFrozen(_TypedModel, tag="account_frozen"):
    account: int
    is_frozen: bool


class SeatFrozen(_TypedModel, tag="seat_frozen"):
    market: int
    wallet: int
    asset: int
    is_frozen: bool


class WalletRecovered(_TypedModel, tag="wallet_recovered"):
    wallet: int


class PaymentFailed(_TypedModel, tag="payment_failed"):
    """A payment of a `transfer_batch` that had no effect."""

    index: int
    code: str


class InstructionStarted(_TypedModel, tag="instruction_started"):
    """Precedes the events of one instruction of an `atomic_batch`."""

    index: int


class HoldChanged(Hold, tag="hold_changed"):
    """A hold's values after an extension or a partial capture."""


class MarketStatusSet(_TypedModel, tag="market_status_set"):
    market: int
    is_cancel_only: bool


class UnknownEvent(_TypedModel, tag="unknown"):
    """An event of a later rules version. `fields` is its JSON object, and empty in a proven receipt."""

    fields: dict[str, Any] = field(default_factory=dict)


Event = (
    Fee
    | Debit
    | Credit
    | WalletOpened
    | AccountOpened
    | AssetCreated
    | MarketCreated
    | OrderPlaced
    | OrderCancelled
    | Fill
    | OrderReduced
    | OrderExpired
    | HoldPlaced
    | HoldClosed
    | SetScheduled
    | AccountFrozen
    | SeatFrozen
    | WalletRecovered
    | PaymentFailed
    | InstructionStarted
    | HoldChanged
    | MarketStatusSet
    | UnknownEvent
)


class Receipt(_Model):
    """`code` is `applied` or names the failure."""

    id: str
    code: str
    index: int
    events: list[Event]

    def list_payment_codes(self, payment_count: int) -> list[str]:
        """Returns the results of a `transfer_batch` that has `payment_count` payments. Only `applied` paid.

        Raises `ValueError` if a payment failed, and a private node or an event of a later rules version hides
        a result.
        """
        codes = {event.index: event.code for event in self.events if isinstance(event, PaymentFailed)}
        # The `index` of an applied batch is 0 unless a payment failed.
        if self.code == "applied" and self.index:
            known_events = itertools.takewhile(lambda event: not isinstance(event, UnknownEvent), self.events)
            payments = [event for event in known_events if isinstance(event, Debit | PaymentFailed)]
            shown_count = len(payments)
            # An index that differs from the failure's position shows an omitted payment.
            has_gap = any(
                isinstance(event, PaymentFailed) and event.index != position
                for position, event in enumerate(payments)
            )
            # The others' payments are omitted only for a reader that sees neither of these accounts.
            is_unrestricted = any(
                isinstance(event, Fee | Debit) and not event.is_hidden for event in self.events
            )
            if not (is_unrestricted or (codes and not has_gap and shown_count == payment_count)):
                shown_count = 0
            if hidden_indexes := set(range(shown_count, payment_count)) - codes.keys():
                raise ValueError(
                    f"a private node or an unknown event hides the result of payment {min(hidden_indexes)} "
                    f"of transaction {self.id}; present the payer's key, or upgrade the client"
                )
        return [codes.get(index, self.code) for index in range(payment_count)]

    def list_skipped_quotes(self) -> list[OrderCancelled]:
        """Returns the quotes of an applied `replace_quotes` that do not rest."""
        return [event for event in self.events if isinstance(event, OrderCancelled) and not event.quantity]


class TransactionRecord(_Model):
    slot: int
    height: int
    timestamp_ms: int
    entry_index: int
    commitment: Commitment
    wallet: int | None
    nonce: int | None
    reference: str
    transaction: bytes
    receipt: Receipt
    sponsor: int | None = None
    credit_references: tuple[str, ...] = ()


class HoldState(_Model):
    """The hold while it is live, or else the record that closed it."""

    hold: Hold | None
    ending: TransactionRecord | None


class Executed(TransactionRecord, tag_field="status", tag="executed"):
    """The transaction consumed its nonce. `receipt.code` tells whether it applied."""


class Superseded(_Model, tag_field="status", tag="superseded"):
    """Another transaction consumed the nonce. This one had no effect. As an outcome, it is proven."""


class Expired(_Model, tag_field="status", tag="expired"):
    """The expiry slot passed. That the transaction did not execute before is unverified."""


class Refused(_Model, tag_field="status", tag="refused"):
    """The validator did not admit the transaction."""

    error: ErrorObject


class Pending(_Model, tag_field="status", tag="pending"):
    missing_nonce: int | None


class Unknown(_Model, tag_field="status", tag="unknown"):
    pass


TransactionStatus = Executed | Superseded | Expired | Refused | Pending | Unknown


class ResultProof(_Model):
    header: bytes
    results: bytes
    confirmation: bytes | None
    """`None` if `results` ends with the last block of an ended chain."""


class ChainEnd(_Model):
    successor_chain_id: str
    successor: Genesis
    last_confirmed: ResultProof | None


class OwnerProof(_Model):
    record: bytes
    path: bytes


class PolicyProof(_Model):
    record: bytes
    path: bytes
    policy_count: int
    markets_root: str


class AccountProof(_Model):
    account: int
    record: bytes
    path: bytes
    state: bytes
    block: ResultProof
    owner: OwnerProof | None = None
    catalog: bytes | None = None
    policy: PolicyProof | None = None
    trade_sequence: bytes | None = None


class StateProof(_Model):
    """The fields of an `AccountProof` that hold no balance."""

    state: bytes
    owner: OwnerProof | None = None
    catalog: bytes | None = None
    policy: PolicyProof | None = None
    trade_sequence: bytes | None = None


class Challenge(_Model):
    """The chain id and the expiry time of an access token."""

    aud: str
    exp: int


class ReceiptProof(_Model):
    entry_index: int
    receipt: bytes
    path: bytes
    block: ResultProof


class SlotsTopic(_TypedModel, tag="slots"):
    pass


class BlocksTopic(_TypedModel, tag="blocks"):
    pass


class AccountsTopic(_TypedModel, tag="accounts"):
    accounts: list[int]


class BookTopic(_TypedModel, tag="book"):
    market: int


class TradesTopic(_TypedModel, tag="trades"):
    market: int


class FillsTopic(_TypedModel, tag="fills"):
    wallet: int


class OrdersTopic(_TypedModel, tag="orders"):
    wallet: int


class PostingsTopic(_TypedModel, tag="postings"):
    """Every change of a balance, or only those of one guardian's wallets or of one asset."""

    guardian: int | None = None
    asset: int | None = None


Topic = (
    SlotsTopic
    | BlocksTopic
    | AccountsTopic
    | BookTopic
    | TradesTopic
    | FillsTopic
    | OrdersTopic
    | PostingsTopic
)


class LevelChange(_Model):
    side: Side
    price: int
    added: int
    removed: int


class Trade(_Model):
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


class SlotUpdate(_TypedModel, tag="slot"):
    """Every block of `SlotsTopic`, and a periodic cursor on a topic without changes."""


class BlockUpdate(Block, tag="block"):
    pass


class TransactionsUpdate(_TypedModel, tag="transactions"):
    transactions: list[TransactionRecord]


class BookSnapshot(Book, tag="book_snapshot"):
    pass


class BookDelta(_TypedModel, tag="book_delta"):
    changes: list[LevelChange]


class TradesUpdate(_TypedModel, tag="trades"):
    trades: list[Trade]


class MarketSeat(Seat, kw_only=True):
    market: int


class OrdersSnapshot(_TypedModel, tag="orders_snapshot"):
    seats: list[MarketSeat]


class OrderEvent(_Model):
    """What happened to `quantity` lots of the wallet's own order, of which `remaining` stay open."""

    kind: str
    cause: str | None
    market: int
    client_order_id: int
    side: Side
    price: int
    quantity: int
    remaining: int
    transaction_id: str


class OrdersUpdate(_TypedModel, tag="orders"):
    events: list[OrderEvent]


class Posting(_Model):
    """One change of one account's balance. Its height and its two indexes identify it on its chain."""

    height: int
    entry_index: int
    event_index: int
    timestamp_ms: int
    transaction_id: str
    type: Literal["fee", "debit", "credit"]
    wallet: int
    account: int
    asset: int
    amount: int
    balance: int
    counterparty: int | None
    reference: str


class PostingsUpdate(_TypedModel, tag="postings"):
    postings: list[Posting]


Update = (
    SlotUpdate
    | BlockUpdate
    | TransactionsUpdate
    | BookSnapshot
    | BookDelta
    | TradesUpdate
    | OrdersSnapshot
    | OrdersUpdate
    | PostingsUpdate
)


class Notification(_Model):
    context: Context
    previous_height: int
    update: Update
    block_id: str
    timestamp_ms: int | None = None
    """The block's time, with an update of a book, of trades or of orders."""
    complete_after_height: int | None = None
    new_customers: tuple[int, ...] = ()
