//! The content of the topic `orders`.

use std::borrow::Cow;

use mesa_types::{MarketId, Side, TransactionId};

use crate::SeatInfo;
use crate::encoding::Decimal;

/// What happened to `quantity` lots of an order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize, schemars::JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum OrderUpdateKind {
    /// They began to rest.
    Placed,
    /// They rested and were filled.
    MakerFill,
    /// They were removed, and the order keeps its time priority.
    Reduced,
    /// They were removed with their order.
    Cancelled,
    /// They were filled on arrival.
    TakerFill,
    /// They were not filled and never rested.
    Discarded,
    /// A value of a later release. No validator sends this name.
    #[serde(other)]
    #[schemars(skip)]
    Unknown,
}

define_objects! {
    /// One event of a wallet's own order.
    pub struct OrderUpdate {
        /// What happened.
        pub kind: OrderUpdateKind,
        /// For `cancelled`: `requested`, `scheduled`, `expired`, `evicted`, `self_trade` or `frozen`. For `discarded`:
        /// `unfilled`, `skipped` or the receipt's failure code. Later versions may add causes.
        pub cause: Option<Cow<'static, str>>,
        /// The order's market.
        pub market: MarketId,
        /// The order's id.
        #[serde(with = "Decimal")]
        pub client_order_id: u64,
        /// The order's side.
        pub side: Side,
        /// The price of a fill, and otherwise the order's limit.
        #[serde(with = "Decimal")]
        pub price: u64,
        /// The lots that the event concerns. It is above 0.
        #[serde(with = "Decimal")]
        pub quantity: u64,
        /// The order's open lots afterwards.
        #[serde(with = "Decimal")]
        pub remaining: u64,
        /// The transaction that caused the event, or the block id for an event at the end of a block.
        pub transaction_id: TransactionId,
    }

    /// A wallet's seat, with its market.
    pub struct MarketSeat {
        /// The market.
        pub market: MarketId,
        /// The value of `getOrders`.
        #[serde(flatten)]
        pub seat: SeatInfo,
    }
}
