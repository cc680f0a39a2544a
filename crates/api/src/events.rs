//! Receipts and their events as JSON. Section 5 of the specification defines the fields.
#![allow(missing_docs, reason = "the specification defines each variant and field under the same name")]

use mesa_types::receipt::{BalanceChange, HoldCloseReason, OrderChange};
use mesa_types::{
    AccountId, AssetId, Code, Event, MarketId, ReceiptView, Side, Slot, TransactionId, WalletId,
};

use crate::encoding::Decimal;

define_objects! {
    /// The result of one block entry.
    pub struct Receipt {
        /// The transaction id, or the block id for the block receipt.
        pub id: TransactionId,
        pub code: Code,
        /// The failing leg or quote.
        pub index: u16,
        pub events: Vec<EventInfo>,
    }

    /// A change of an account's balance.
    #[derive(Copy)]
    pub struct BalanceEvent {
        pub account: AccountId,
        #[serde(with = "Decimal")]
        pub amount: u64,
        /// The balance after the change.
        #[serde(with = "Decimal")]
        pub balance: u64,
    }

    /// Lots of one resting order.
    #[derive(Copy)]
    pub struct OrderEvent {
        pub market: MarketId,
        pub wallet: WalletId,
        #[serde(with = "Decimal")]
        pub client_order_id: u64,
        pub side: Side,
        #[serde(with = "Decimal")]
        pub price: u64,
        #[serde(with = "Decimal")]
        pub quantity: u64,
    }
}

define_unions! {
    "type",
    /// One effect of a transaction.
    #[derive(Copy)]
    pub enum EventInfo {
        Fee(BalanceEvent),
        Debit(BalanceEvent),
        Credit(BalanceEvent),
        WalletOpened { wallet: WalletId },
        AccountOpened { account: AccountId, wallet: WalletId, asset: AssetId },
        AssetCreated { asset: AssetId },
        MarketCreated { market: MarketId },
        OrderPlaced(OrderEvent),
        OrderCancelled(OrderEvent),
        Fill {
            /// The resting order, with the filled quantity.
            maker: OrderEvent,
            #[serde(with = "Decimal")]
            remaining: u64,
        },
        HoldPlaced {
            from: AccountId,
            to: AccountId,
            hold_id: u64,
            #[serde(with = "Decimal")]
            amount: u64,
            expiry_slot: Slot,
        },
        HoldClosed {
            from: AccountId,
            to: AccountId,
            hold_id: u64,
            #[serde(with = "Decimal")]
            amount: u64,
            reason: HoldCloseReason,
        },
        SetScheduled { number: u32, start_slot: Slot },
        AccountFrozen { account: AccountId, is_frozen: bool },
        SeatFrozen { market: MarketId, wallet: WalletId, asset: AssetId, is_frozen: bool },
        WalletRecovered { wallet: WalletId },
        OrderReduced {
            /// The resting order, with the removed quantity.
            order: OrderEvent,
            #[serde(with = "Decimal")]
            remaining: u64,
        },
        OrderExpired(OrderEvent),
    }
}

impl From<ReceiptView<'_>> for Receipt {
    fn from(receipt: ReceiptView<'_>) -> Self {
        let events = receipt.iter_events().map(EventInfo::from).collect();
        Self { id: receipt.get_id(), code: receipt.get_code(), index: receipt.get_index(), events }
    }
}

impl From<BalanceChange> for BalanceEvent {
    fn from(BalanceChange { account, amount, balance }: BalanceChange) -> Self {
        Self { account, amount, balance }
    }
}

impl From<OrderChange> for OrderEvent {
    fn from(OrderChange { market, wallet, client_order_id, side, price, quantity }: OrderChange) -> Self {
        Self { market, wallet, client_order_id, side, price, quantity }
    }
}

impl From<Event> for EventInfo {
    fn from(event: Event) -> Self {
        match event {
            Event::Fee(change) => Self::Fee(change.into()),
            Event::Debit(change) => Self::Debit(change.into()),
            Event::Credit(change) => Self::Credit(change.into()),
            Event::WalletOpened { wallet } => Self::WalletOpened { wallet },
            Event::AccountOpened { account, wallet, asset } => Self::AccountOpened { account, wallet, asset },
            Event::AssetCreated { asset } => Self::AssetCreated { asset },
            Event::MarketCreated { market } => Self::MarketCreated { market },
            Event::OrderPlaced(change) => Self::OrderPlaced(change.into()),
            Event::OrderCancelled(change) => Self::OrderCancelled(change.into()),
            Event::Fill { maker, remaining } => Self::Fill { maker: maker.into(), remaining },
            Event::HoldPlaced { from, to, hold_id, amount, expiry_slot } => {
                Self::HoldPlaced { from, to, hold_id, amount, expiry_slot }
            }
            Event::HoldClosed { from, to, hold_id, amount, reason } => {
                Self::HoldClosed { from, to, hold_id, amount, reason }
            }
            Event::SetScheduled { number, start_slot } => Self::SetScheduled { number, start_slot },
            Event::AccountFrozen { account, is_frozen } => Self::AccountFrozen { account, is_frozen },
            Event::SeatFrozen { market, wallet, asset, is_frozen } => {
                Self::SeatFrozen { market, wallet, asset, is_frozen }
            }
            Event::WalletRecovered { wallet } => Self::WalletRecovered { wallet },
            Event::OrderReduced { order, remaining } => Self::OrderReduced { order: order.into(), remaining },
            Event::OrderExpired(change) => Self::OrderExpired(change.into()),
        }
    }
}

/// Returns the accounts whose balance, held amount or existence `event` changes or concerns.
pub fn list_event_accounts(event: &Event) -> impl Iterator<Item = AccountId> + use<> {
    let accounts = match *event {
        Event::Fee(change) | Event::Debit(change) | Event::Credit(change) => [Some(change.account), None],
        Event::AccountOpened { account, .. } | Event::AccountFrozen { account, .. } => [Some(account), None],
        Event::HoldPlaced { from, to, .. } | Event::HoldClosed { from, to, .. } => [Some(from), Some(to)],
        _ => [None, None],
    };
    accounts.into_iter().flatten()
}
