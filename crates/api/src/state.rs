//! State records as the API returns them. Section 2 of the specification defines the fields.
#![allow(missing_docs, reason = "the specification defines each field under the same name")]

use mesa_types::state::{Account, Asset, Hold, Market, Order, Policy, Seat};
use mesa_types::{
    AccountId, AssetId, ChainId, Expiry, FIRST_TRADE_NONCE, MarketId, PublicKey, Side, Slot, WalletId,
};

use crate::encoding::{Decimal, decode_symbol};

define_objects! {
    /// One wallet's funds in one asset.
    #[derive(Copy)]
    pub struct AccountInfo {
        pub id: AccountId,
        pub wallet: WalletId,
        pub asset: AssetId,
        #[serde(with = "Decimal")]
        pub balance: u64,
        /// The part of `balance` that holds reserve.
        #[serde(with = "Decimal")]
        pub held: u64,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub is_frozen: bool,
        /// Whether a private node has replaced `balance` and `held` with 0.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub is_hidden: bool,
    }

    /// An account's balance at a past height, which is 0 if it was opened later.
    #[derive(Copy)]
    pub struct AccountBalance {
        pub id: AccountId,
        pub wallet: WalletId,
        pub asset: AssetId,
        #[serde(with = "Decimal")]
        pub balance: u64,
    }

    /// An amount in minor units.
    #[derive(Copy)]
    pub struct Amount(#[serde(with = "Decimal")] pub u64);

    /// A wallet with its accounts.
    pub struct WalletInfo {
        pub id: WalletId,
        pub key: PublicKey,
        pub trade_key: Option<PublicKey>,
        /// Whether the trade key signs trade nonces. Otherwise it shares `nonce`.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub is_trade_key_granted: bool,
        /// The nonce of the wallet's next transaction.
        pub nonce: u64,
        /// The next trade nonce. It is omitted while it is the first one, 2^52.
        #[serde(default = "get_first_trade_nonce", skip_serializing_if = "is_first_trade_nonce")]
        pub trade_nonce: u64,
        /// Ordered by asset.
        pub accounts: Vec<AccountInfo>,
        /// Present if the wallet has guardians.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub policy: Option<PolicyInfo>,
        /// Whether another wallet's payment needs its acceptance. Every reader sees it.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub requires_acceptance: bool,
        /// Whether it may open wallets and accounts while the operator restricts that.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub is_registrar: bool,
        /// Whether a private node has replaced the nonces, `isTradeKeyGranted`, `policy` and `isRegistrar` with those of a
        /// new wallet.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub is_hidden: bool,
    }

    /// The wallets of which `threshold` can replace a wallet's key.
    pub struct PolicyInfo {
        pub guardians: Vec<WalletId>,
        pub threshold: u8,
        /// Whether they must also sign whatever the wallet signs.
        pub requires_approval: bool,
    }

    /// A currency or security.
    pub struct AssetInfo {
        pub id: AssetId,
        pub symbol: String,
        pub decimals: u8,
        pub issuer: WalletId,
        #[serde(with = "Decimal")]
        pub supply: u64,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub is_freezable: bool,
    }

    /// The parameters of an order book.
    #[derive(Copy)]
    pub struct MarketInfo {
        pub id: MarketId,
        pub base_asset: AssetId,
        pub quote_asset: AssetId,
        #[serde(with = "Decimal")]
        pub tick_size: u64,
        #[serde(with = "Decimal")]
        pub lot_size: u64,
        /// Whether the market refuses new orders. It is omitted while false.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub is_cancel_only: bool,
    }

    /// The resting lots at one price.
    #[derive(Copy)]
    pub struct PriceLevel {
        #[serde(with = "Decimal")]
        pub price: u64,
        #[serde(with = "Decimal")]
        pub quantity: u64,
    }

    /// A market's price levels, best first.
    #[derive(Default)]
    pub struct Book {
        pub bids: Vec<PriceLevel>,
        pub asks: Vec<PriceLevel>,
    }

    /// A resting order.
    #[derive(Copy)]
    pub struct OrderInfo {
        #[serde(with = "Decimal")]
        pub client_order_id: u64,
        pub side: Side,
        #[serde(with = "Decimal")]
        pub price: u64,
        /// The remaining lots.
        #[serde(with = "Decimal")]
        pub quantity: u64,
        pub sequence: u64,
        /// The last slot in which it can be filled, or null if it has none.
        pub expiry_slot: Option<Slot>,
        /// The block time from which a timed order cannot be filled.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub deadline_ms: Option<u64>,
    }

    /// A wallet's deposit and resting orders in one market.
    pub struct SeatInfo {
        #[serde(with = "Decimal")]
        pub base_free: u64,
        #[serde(with = "Decimal")]
        pub base_locked: u64,
        #[serde(with = "Decimal")]
        pub quote_free: u64,
        #[serde(with = "Decimal")]
        pub quote_locked: u64,
        pub cancel_at_slot: Option<Slot>,
        /// The block time of a timed cancel.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub cancel_at_ms: Option<u64>,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub is_base_frozen: bool,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub is_quote_frozen: bool,
        /// Ordered by `sequence`.
        pub orders: Vec<OrderInfo>,
    }

    /// Funds that `from` has reserved for `to`.
    #[derive(Copy)]
    pub struct HoldInfo {
        pub from: AccountId,
        pub to: AccountId,
        pub hold_id: u64,
        #[serde(with = "Decimal")]
        pub amount: u64,
        /// It is 2^53 - 1 in a timed hold, which no slot ends.
        pub expiry_slot: Slot,
        /// The block time from which a timed hold cannot be captured.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub deadline_ms: Option<u64>,
        /// If the hold awaits acceptance: the value that `accept_hold` and `reject_hold` must repeat.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub terms_hash: Option<mesa_types::TermsHash>,
    }

    /// Part of a list.
    #[schemars(rename = "{T}Page")]
    pub struct Page<T> {
        pub items: Vec<T>,
        /// The `cursor` of the next page, or null after the last.
        pub next_cursor: Option<String>,
        /// Set by a `getHistory` without `minHeight` for an account from before a restore: no page has its earlier
        /// records, which only an archive of this chain has.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub previous_chain_id: Option<ChainId>,
        /// Set by `findTransactions`: whether the search covered only the wallets of the client's tokens. Release 0.4.0
        /// omits it in both cases.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub is_restricted: Option<bool>,
        /// Set by `getPostings` with `guardian`: the blocks up to this height may lack a former customer's postings. It is
        /// 0, except on a node of release 0.5.0. Release 0.4.0 omits it, and may lack them in any block.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub complete_after_height: Option<u64>,
    }
}

impl<T> Page<T> {
    pub fn new(items: Vec<T>, next_cursor: Option<String>) -> Self {
        Self { items, next_cursor, previous_chain_id: None, is_restricted: None, complete_after_height: None }
    }
}

impl AccountInfo {
    pub fn new(id: AccountId, record: &Account) -> Self {
        let Account { wallet, asset, balance, held, .. } = *record;
        Self { id, wallet, asset, balance, held, is_frozen: record.is_frozen(), is_hidden: false }
    }
}

fn get_first_trade_nonce() -> u64 {
    FIRST_TRADE_NONCE
}

fn is_first_trade_nonce(nonce: &u64) -> bool {
    *nonce == FIRST_TRADE_NONCE
}

impl WalletInfo {
    /// Returns the next trade nonce if `is_trade`, and otherwise the next wallet nonce.
    pub fn get_nonce(&self, is_trade: bool) -> u64 {
        if is_trade { self.trade_nonce } else { self.nonce }
    }

    /// Returns the wallet's account in `asset`.
    pub fn find_account(&self, asset: AssetId) -> Option<&AccountInfo> {
        self.accounts.iter().find(|account| account.asset == asset)
    }
}

impl From<Policy> for PolicyInfo {
    fn from(record: Policy) -> Self {
        let (guardians, requires_approval) = (record.get_guardians().to_vec(), record.requires_approval());
        Self { guardians, threshold: record.threshold, requires_approval }
    }
}

impl AssetInfo {
    pub fn new(id: AssetId, record: &Asset) -> Self {
        let Asset { issuer, decimals, supply, .. } = *record;
        Self {
            id,
            symbol: decode_symbol(&record.symbol).into_owned(),
            decimals,
            issuer,
            supply,
            is_freezable: record.is_freezable != 0,
        }
    }
}

impl MarketInfo {
    pub fn new(id: MarketId, record: &Market) -> Self {
        let Market { base_asset, quote_asset, tick_size, lot_size, .. } = *record;
        Self { id, base_asset, quote_asset, tick_size, lot_size, is_cancel_only: record.is_cancel_only != 0 }
    }
}

impl From<&Order> for OrderInfo {
    fn from(record: &Order) -> Self {
        let Order { client_order_id, price, quantity, sequence, .. } = *record;
        Self {
            client_order_id,
            side: record.get_side(),
            price,
            quantity,
            sequence,
            expiry_slot: record.get_expiry().and_then(Expiry::get_slot),
            deadline_ms: record.get_expiry().and_then(Expiry::get_deadline_ms),
        }
    }
}

impl SeatInfo {
    pub fn new(record: &Seat, orders: Vec<OrderInfo>) -> Self {
        let Seat { base_free, base_locked, quote_free, quote_locked, .. } = *record;
        let cancel = record.get_scheduled_cancel();
        let (is_base_frozen, is_quote_frozen) = (record.is_base_frozen != 0, record.is_quote_frozen != 0);
        Self {
            base_free,
            base_locked,
            quote_free,
            quote_locked,
            cancel_at_slot: cancel.and_then(Expiry::get_slot),
            cancel_at_ms: cancel.and_then(Expiry::get_deadline_ms),
            is_base_frozen,
            is_quote_frozen,
            orders,
        }
    }
}

impl HoldInfo {
    /// Builds a hold that does not await acceptance.
    pub fn new(from: AccountId, to: AccountId, hold_id: u64, amount: u64, expiry: Expiry) -> Self {
        const MAX_EXACT_JSON_SLOT: Slot = Slot((1 << 53) - 1);
        let (expiry_slot, deadline_ms) =
            (expiry.get_slot().unwrap_or(MAX_EXACT_JSON_SLOT), expiry.get_deadline_ms());
        Self { from, to, hold_id, amount, expiry_slot, deadline_ms, terms_hash: None }
    }

    /// Returns the deadline of a timed hold, and otherwise the expiry slot.
    pub fn get_expiry(&self) -> Expiry {
        self.deadline_ms.map_or(Expiry::Slot(self.expiry_slot), Expiry::Deadline)
    }
}

/// The record does not have the terms hash.
impl From<&Hold> for HoldInfo {
    fn from(record: &Hold) -> Self {
        Self::new(record.get_from(), record.get_to(), record.hold_id, record.amount, record.get_expiry())
    }
}
