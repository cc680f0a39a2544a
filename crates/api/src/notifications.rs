//! Messages that the server sends on a WebSocket without a request.

use mesa_types::{AccountId, BlockId, MarketId, Side, Slot, TransactionId, WalletId};

use crate::encoding::{Decimal, IdPrefix};
use crate::{
    BlockSummary, Book, Context, MarketSeat, OrderUpdate, Posting, PostingFilter, RpcError, TransactionRecord,
};

define_objects! {
    /// The streamed transactions that one confirmed block ended.
    #[derive(Default)]
    pub struct BlockOutcomes {
        /// The block's slot.
        pub slot: Slot,
        /// The block's height.
        pub height: u64,
        /// The sequence numbers of the transactions that the block executed.
        pub sequences: Vec<u64>,
        /// The receipt code of each of `sequences`; 0 means applied.
        pub codes: Vec<u16>,
        /// The index in the block of each of `sequences`.
        pub entry_indexes: Vec<u32>,
        /// The id in the receipt of each of `sequences`.
        #[serde(default)]
        pub ids: Vec<IdPrefix>,
        /// Those of `sequences` that applied with a failed payment or a skipped quote. Their receipts name it.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub partial: Vec<u64>,
        /// The transactions whose nonce another transaction consumed, in this block or an earlier one.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub superseded: Vec<u64>,
        /// The id of each of `superseded`.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub superseded_ids: Vec<IdPrefix>,
        /// The transactions that can no longer apply.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub expired: Vec<u64>,
        /// The id of each of `expired`.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub expired_ids: Vec<IdPrefix>,
    }

    /// Streamed transactions that the validator did not admit.
    pub struct Refusals {
        /// Their sequence numbers.
        pub sequences: Vec<u64>,
        /// The cause that they share.
        pub error: RpcError,
    }

    /// The latest finalized block. Every outcome at or below `height` is finalized.
    #[derive(Copy)]
    pub struct Watermark {
        /// The block's slot.
        pub slot: Slot,
        /// The block's height.
        pub height: u64,
    }

    /// One block's contribution to a subscription.
    pub struct Notification {
        /// The `subscription` that the client chose.
        pub subscription: u64,
        /// The block. Resume with `afterHeight` set to its height.
        pub context: Context,
        /// The block's id. Only a history that was recorded from release 0.3.0 lacks it.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub block_id: Option<BlockId>,
        /// The block's time, on the topics `book`, `trades`, `fills` and `orders`. A heartbeat has none, and neither has a
        /// node of release 0.5.0.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub timestamp_ms: Option<u64>,
        /// The height of the subscription's previous notification, or the height that it started after.
        pub previous_height: u64,
        /// The content.
        pub update: Update,
        /// Set for `postings` with `guardian`, as in a page of `getPostings`.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub complete_after_height: Option<u64>,

    }

    /// Ends one subscription, or the connection.
    pub struct Termination {
        /// The subscription, or null if the server closes the connection.
        pub subscription: Option<u64>,
        /// The cause.
        pub error: RpcError,
    }

    /// One block's net change to a price level.
    #[derive(Copy)]
    pub struct LevelChange {
        /// The side of the book.
        pub side: Side,
        /// The level's price.
        #[serde(with = "Decimal")]
        pub price: u64,
        /// The lots to add. At most one of `added` and `removed` is above 0.
        #[serde(with = "Decimal")]
        pub added: u64,
        /// The lots to subtract.
        #[serde(with = "Decimal")]
        pub removed: u64,
    }

    /// One fill.
    #[derive(Copy)]
    #[allow(missing_docs, reason = "each field names its value")]
    pub struct Trade {
        pub market: MarketId,
        /// The taker's transaction.
        pub transaction_id: TransactionId,
        #[serde(with = "Decimal")]
        pub price: u64,
        #[serde(with = "Decimal")]
        pub quantity: u64,
        pub maker_side: Side,
        pub maker_wallet: WalletId,
        #[serde(with = "Decimal")]
        pub maker_order_id: u64,
        /// The lots that remain of the maker's order.
        #[serde(with = "Decimal")]
        pub maker_remaining: u64,
        pub taker_wallet: WalletId,
        #[serde(with = "Decimal")]
        pub taker_order_id: u64,
    }
}

define_unions! {
    "type",
    /// What a subscription reports.
    #[allow(missing_docs, reason = "each field names its value")]
    pub enum Topic {
        /// The slot and height of every block.
        Slots,
        /// The summary of every block.
        Blocks,
        /// The receipts that concern any of `accounts`.
        Accounts { accounts: Vec<AccountId> },
        /// A snapshot of the price levels, unless the subscription resumes, and then their changes.
        Book { market: MarketId },
        /// Every fill in `market`.
        Trades { market: MarketId },
        /// Every fill in which `wallet` is the maker or the taker.
        Fills { wallet: WalletId },
        /// A snapshot of the seats of `wallet`, unless the subscription resumes, and then every event of its orders.
        Orders { wallet: WalletId },
        /// Every change of the selected balances.
        Postings(PostingFilter),
    }

    /// The content of a notification.
    #[allow(missing_docs, reason = "each field names its value")]
    pub enum Update {
        /// Only the context: every block of `slots`, and a periodic cursor on a topic without changes.
        Slot,
        /// For `blocks`.
        Block(BlockSummary),
        /// For `accounts`.
        Transactions { transactions: Vec<TransactionRecord> },
        /// For `book`: every level.
        BookSnapshot(Book),
        /// For `book`: the levels that changed.
        BookDelta { changes: Vec<LevelChange> },
        /// For `trades` and `fills`.
        Trades { trades: Vec<Trade> },
        /// For `orders`: every seat, by ascending market.
        OrdersSnapshot { seats: Vec<MarketSeat> },
        /// For `orders`: the events in execution order.
        Orders { events: Vec<OrderUpdate> },
        /// For `postings`.
        Postings { postings: Vec<Posting> },
    }
}

impl Trade {
    /// A private node gives both wallets of other clients' trade this id, and zeroes the other ids.
    pub const HIDDEN_WALLET: WalletId = WalletId(u32::MAX);
}

impl Topic {
    /// Whether a subscription without `afterHeight` starts with a snapshot.
    pub fn has_snapshot(&self) -> bool {
        matches!(self, Self::Book { .. } | Self::Orders { .. })
    }
}

impl Update {
    /// Whether it holds a state, and not a block's changes.
    pub fn is_snapshot(&self) -> bool {
        matches!(self, Self::BookSnapshot(_) | Self::OrdersSnapshot { .. })
    }
}

/// The `method` and `params` of a JSON-RPC notification from the server.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize, schemars::JsonSchema)]
#[serde(tag = "method", content = "params", rename_all = "camelCase")]
pub enum ServerMessage {
    /// For `streamTransactions`.
    Outcomes(BlockOutcomes),
    /// For `streamTransactions`.
    Refusals(Refusals),
    /// For `streamTransactions`.
    Finalized(Watermark),
    /// For `subscribe`.
    Subscription(Box<Notification>),
    /// The end of a subscription or of the connection.
    Termination(Termination),
}
