//! Instructions and the resources that they declare (specification, section 3).
//!
//! An instruction is added in these files. The compiler reports each match that is marked with `*`.
//!
//! - Definition: `docs/specification.md`, sections 3 to 5, and the differences in section 8.
//! - `crates/types/src`: `instruction.rs` (variant, resources\*, reference\*, trade key, first rules version),
//!   `cost.rs`\*, `fees.rs`, `payment_id.rs`, and `receipt.rs` for a code or event.
//! - Primary: `crates/ledger/src/programs/mod.rs`\* and the program beside it, `crates/ledger/src/excerpt.rs` if it
//!   reads undeclared records, `crates/executor/src/accesses.rs`\*.
//! - Auditor: `crates/auditor`, from the specification alone, by an author who has not read the primary.
//! - Tests: `crates/differential` (the generator, `src/coverage.rs`, `tests/rules`, `examples/generate_vectors`),
//!   `crates/api/tests/documents.rs`, and the model and recorder in `crates/checker`.
//! - Clients: `crates/client/src/checks`\*, `crates/cli` (a command, and `src/wallet/format.rs`\*),
//!   `python/src/mesa_client/instructions.py`.
//! - A new event or code: `crates/api/src/events.rs`\*, `docs/openrpc.json`, `crates/storage/src/history/keys.rs`, the
//!   statement postings in `crates/cli`, and `receipts.py` and `models.py` in Python.
#![allow(missing_docs, reason = "the specification defines each variant and field under the same name")]

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::batch::{AtomicInstructions, MAX_PAYMENTS, Payment};
use crate::capacity::CapacityApproval;
use crate::payment_id::MAX_PAYMENT_IDS;
use crate::{
    AccountId, AssetId, ChangeApproval, MarketId, PublicKey, Reason, ShortList, Slot, TermsHash, WalletId,
};

pub const MAX_REFERENCE_BYTES: usize = 64;
/// The limit before rules version 3.
const MAX_SHORT_REFERENCE_BYTES: usize = 35;
/// A UUID in text form fits without an allocation.
const INLINE_REFERENCE_BYTES: usize = 36;
pub const MAX_GUARDIANS: usize = 7;
pub const MAX_LEGS: usize = 64;
pub const MAX_QUOTES: usize = 32;

/// A payment reference, such as an invoice number.
pub type Reference = ShortList<u8, MAX_REFERENCE_BYTES, INLINE_REFERENCE_BYTES>;

/// The id of a resource that exists once. Only 0 decodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Singleton;

impl BorshSerialize for Singleton {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        BorshSerialize::serialize(&0u32, writer)
    }
}

impl BorshDeserialize for Singleton {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        match u32::deserialize_reader(reader)? {
            0 => Ok(Self),
            id => Err(std::io::Error::other(format!("resource id is {id}, expected 0"))),
        }
    }
}

/// A lockable part of the state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Resource {
    Wallet(WalletId),
    Account(AccountId),
    Asset(AssetId),
    Market(MarketId),
    Holds(Singleton),
    Registry(Singleton),
}

impl Resource {
    pub const HOLDS: Self = Self::Holds(Singleton);
    pub const REGISTRY: Self = Self::Registry(Singleton);
}

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    schemars::JsonSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum Side {
    Buy,
    Sell,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TimeInForce {
    Gtc,
    Ioc,
    PostOnly,
    Fok,
}

impl TimeInForce {
    /// Whether an unfilled remainder rests.
    pub fn can_rest(self) -> bool {
        matches!(self, Self::Gtc | Self::PostOnly)
    }
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum SelfTrade {
    #[default]
    CancelResting,
    CancelTaking,
}

/// The funds that pay for an order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Funding {
    Seat,
    Accounts { base_account: AccountId, quote_account: AccountId },
}

/// The terms of one order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Quote {
    pub client_order_id: u64,
    pub side: Side,
    pub price: u64,
    pub quantity: u64,
}

/// One movement of funds between two accounts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Leg {
    pub from: AccountId,
    pub to: AccountId,
    pub amount: u64,
}

/// What a transaction does. The variant order defines the tags.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Instruction {
    Noop,
    Transfer {
        leg: Leg,
        reference: Reference,
    },
    Settle {
        legs: ShortList<Leg, MAX_LEGS>,
        reference: Reference,
    },
    Mint {
        asset: AssetId,
        account: AccountId,
        amount: u64,
    },
    Burn {
        asset: AssetId,
        account: AccountId,
        amount: u64,
    },
    OpenWallet {
        key: PublicKey,
    },
    OpenAccount {
        wallet: WalletId,
        asset: AssetId,
    },
    CreateAsset {
        issuer: WalletId,
        decimals: u8,
        symbol: [u8; 16],
    },
    CreateMarket {
        base_asset: AssetId,
        quote_asset: AssetId,
        tick_size: u64,
        lot_size: u64,
    },
    Deposit {
        market: MarketId,
        account: AccountId,
        amount: u64,
    },
    Withdraw {
        market: MarketId,
        account: AccountId,
        amount: u64,
    },
    PlaceOrder {
        market: MarketId,
        quote: Quote,
        time_in_force: TimeInForce,
        self_trade: SelfTrade,
        funding: Funding,
    },
    CancelOrder {
        market: MarketId,
        client_order_id: u64,
    },
    ReplaceQuotes {
        market: MarketId,
        quotes: ShortList<Quote, MAX_QUOTES>,
    },
    ScheduleCancel {
        market: MarketId,
        cancel_at_slot: Slot,
    },
    PlaceHold {
        leg: Leg,
        expiry_slot: Slot,
        reference: Reference,
    },
    CaptureHold {
        from: AccountId,
        to: AccountId,
        hold_id: u64,
        amount: u64,
    },
    VoidHold {
        from: AccountId,
        to: AccountId,
        hold_id: u64,
    },
    RotateKey {
        key: PublicKey,
    },
    SetTradeKey {
        key: PublicKey,
    },
    ApproveChange(Box<ChangeApproval>),
    CaptureHoldWithReference {
        from: AccountId,
        to: AccountId,
        hold_id: u64,
        amount: u64,
        reference: Reference,
    },
    CreateFreezableAsset {
        issuer: WalletId,
        decimals: u8,
        symbol: [u8; 16],
    },
    FreezeAccount {
        asset: AssetId,
        account: AccountId,
        is_frozen: bool,
    },
    FreezeSeat {
        asset: AssetId,
        market: MarketId,
        wallet: WalletId,
        is_frozen: bool,
    },
    SetGuardians {
        guardians: ShortList<WalletId, MAX_GUARDIANS>,
        threshold: u8,
        requires_approval: bool,
    },
    RecoverWallet {
        wallet: WalletId,
        key: PublicKey,
    },
    ReduceOrder {
        market: MarketId,
        client_order_id: u64,
        quantity: u64,
    },
    PlaceExpiringOrder {
        market: MarketId,
        quote: Quote,
        time_in_force: TimeInForce,
        self_trade: SelfTrade,
        expiry_slot: Slot,
    },
    GrantTradeKey {
        key: PublicKey,
    },
    RevokeTradeKey {
        key: PublicKey,
    },
    FreezeWallet {
        asset: AssetId,
        account: AccountId,
        is_frozen: bool,
    },
    TransferBatch {
        from: AccountId,
        payments: ShortList<Payment, MAX_PAYMENTS, 0>,
    },
    AtomicBatch(AtomicInstructions),
    ExtendHold {
        from: AccountId,
        to: AccountId,
        hold_id: u64,
        added_amount: u64,
        expiry_slot: Slot,
    },
    CaptureHoldPart {
        from: AccountId,
        to: AccountId,
        hold_id: u64,
        amount: u64,
        reference: Reference,
    },
    SetMarketStatus {
        market: MarketId,
        is_cancel_only: bool,
    },
    PlaceTimedHold {
        leg: Leg,
        deadline_ms: u64,
        reference: Reference,
    },
    ExtendTimedHold {
        from: AccountId,
        to: AccountId,
        hold_id: u64,
        added_amount: u64,
        deadline_ms: u64,
    },
    PlaceTimedOrder {
        market: MarketId,
        quote: Quote,
        time_in_force: TimeInForce,
        self_trade: SelfTrade,
        deadline_ms: u64,
    },
    ScheduleTimedCancel {
        market: MarketId,
        deadline_ms: u64,
    },
    RequestAcceptance {
        leg: Leg,
        deadline_ms: u64,
        reference: Reference,
    },
    AcceptHold {
        from: AccountId,
        to: AccountId,
        hold_id: u64,
        terms_hash: TermsHash,
        reference: Reference,
    },
    RejectHold {
        from: AccountId,
        to: AccountId,
        hold_id: u64,
        terms_hash: TermsHash,
        reason: Reason,
    },
    SetAcceptance {
        requires_acceptance: bool,
    },
    ReservePaymentLog {
        account: AccountId,
        page_count: u32,
        max_step: u8,
        max_deposit: u64,
    },
    ReleasePaymentLog {
        account: AccountId,
        page_count: u32,
        max_step: u8,
    },
    CancelPayments,
    ImportPayments {
        terms_hashes: ShortList<TermsHash, MAX_PAYMENT_IDS, 0>,
    },
    ApproveCapacity(Box<CapacityApproval>),
    SetRegistrar {
        wallet: WalletId,
        is_registrar: bool,
    },
    RestrictOpening {
        is_opening_restricted: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    Read,
    Write,
}

impl Instruction {
    /// Calls `visit` for each entry of the specification's "must declare" column. Entries may repeat.
    pub fn visit_required_resources(&self, mut visit: impl FnMut(Resource, Access)) {
        self.as_parts().iter().for_each(|part| part.visit_own_resources(&mut visit));
    }

    #[inline]
    fn visit_own_resources(&self, mut visit: impl FnMut(Resource, Access)) {
        use Resource::{Account, Asset, Market, Wallet};
        let mut declare = |writes: &[Resource], reads: &[Resource]| {
            writes.iter().for_each(|resource| visit(*resource, Access::Write));
            reads.iter().for_each(|resource| visit(*resource, Access::Read));
        };
        match *self {
            Self::Noop
            | Self::RotateKey { .. }
            | Self::SetTradeKey { .. }
            | Self::AtomicBatch(_)
            | Self::CancelPayments
            | Self::ImportPayments { .. } => {}
            Self::ReservePaymentLog { account, .. } | Self::ReleasePaymentLog { account, .. } => {
                declare(&[Resource::REGISTRY, Account(account)], &[])
            }
            Self::SetRegistrar { wallet, .. } => declare(&[Resource::REGISTRY, Wallet(wallet)], &[]),
            Self::TransferBatch { from, .. } => declare(&[Account(from)], &[]),
            Self::Transfer { leg, .. } => declare(&[Account(leg.from), Account(leg.to)], &[]),
            Self::Settle { ref legs, .. } => {
                legs.iter().for_each(|leg| declare(&[Account(leg.from), Account(leg.to)], &[]));
            }
            Self::Mint { asset, account, .. } | Self::Burn { asset, account, .. } => {
                declare(&[Asset(asset), Account(account)], &[]);
            }
            Self::OpenWallet { .. }
            | Self::CreateAsset { .. }
            | Self::CreateMarket { .. }
            | Self::ApproveChange(_)
            | Self::CreateFreezableAsset { .. }
            | Self::SetGuardians { .. }
            | Self::GrantTradeKey { .. }
            | Self::SetAcceptance { .. }
            | Self::ApproveCapacity(_)
            | Self::RestrictOpening { .. }
            | Self::RevokeTradeKey { .. } => {
                declare(&[Resource::REGISTRY], &[]);
            }
            Self::OpenAccount { wallet, asset } => {
                declare(&[Resource::REGISTRY, Wallet(wallet)], &[Asset(asset)])
            }
            Self::Deposit { market, account, .. } | Self::Withdraw { market, account, .. } => {
                declare(&[Market(market), Account(account)], &[]);
            }
            Self::PlaceOrder {
                market, funding: Funding::Accounts { base_account, quote_account }, ..
            } => {
                declare(&[Market(market), Account(base_account), Account(quote_account)], &[]);
            }
            Self::PlaceOrder { market, funding: Funding::Seat, .. }
            | Self::PlaceExpiringOrder { market, .. }
            | Self::ReduceOrder { market, .. }
            | Self::CancelOrder { market, .. }
            | Self::ReplaceQuotes { market, .. }
            | Self::SetMarketStatus { market, .. }
            | Self::PlaceTimedOrder { market, .. }
            | Self::ScheduleTimedCancel { market, .. }
            | Self::ScheduleCancel { market, .. } => declare(&[Market(market)], &[]),
            Self::PlaceHold { leg: Leg { from, to, .. }, .. }
            | Self::PlaceTimedHold { leg: Leg { from, to, .. }, .. }
            | Self::RequestAcceptance { leg: Leg { from, to, .. }, .. }
            | Self::ExtendHold { from, to, .. }
            | Self::ExtendTimedHold { from, to, .. }
            | Self::RejectHold { from, to, .. }
            | Self::VoidHold { from, to, .. } => {
                declare(&[Resource::HOLDS, Account(from)], &[Account(to)]);
            }
            Self::CaptureHold { from, to, .. }
            | Self::CaptureHoldWithReference { from, to, .. }
            | Self::AcceptHold { from, to, .. }
            | Self::CaptureHoldPart { from, to, .. } => {
                declare(&[Resource::HOLDS, Account(from), Account(to)], &[])
            }
            Self::FreezeAccount { asset, account, .. } => declare(&[Account(account)], &[Asset(asset)]),
            Self::FreezeSeat { asset, market, .. } => declare(&[Market(market)], &[Asset(asset)]),
            Self::FreezeWallet { asset, account, .. } => {
                declare(&[Resource::REGISTRY, Account(account)], &[Asset(asset)])
            }
            Self::RecoverWallet { wallet, .. } => declare(&[Wallet(wallet)], &[]),
        }
    }

    /// Returns the lowest rules version in which the instruction is well-formed.
    #[inline]
    pub fn get_min_rules_version(&self) -> u8 {
        match self {
            Self::PlaceOrder { time_in_force: TimeInForce::Fok, .. }
            | Self::ApproveChange(_)
            | Self::CaptureHoldWithReference { .. }
            | Self::CreateFreezableAsset { .. }
            | Self::FreezeAccount { .. }
            | Self::FreezeSeat { .. }
            | Self::SetGuardians { .. }
            | Self::RecoverWallet { .. }
            | Self::ReduceOrder { .. }
            | Self::PlaceExpiringOrder { .. } => 3,
            Self::GrantTradeKey { .. }
            | Self::RevokeTradeKey { .. }
            | Self::FreezeWallet { .. }
            | Self::TransferBatch { .. }
            | Self::ExtendHold { .. }
            | Self::CaptureHoldPart { .. }
            | Self::SetMarketStatus { .. } => 5,
            // A recursive call would prevent inlining.
            Self::AtomicBatch(parts) => {
                let is_timed = |part: &Self| {
                    matches!(part, Self::PlaceTimedOrder { .. } | Self::ScheduleTimedCancel { .. })
                };
                if parts.iter().any(is_timed) { 7 } else { 5 }
            }
            Self::PlaceTimedHold { .. }
            | Self::ExtendTimedHold { .. }
            | Self::PlaceTimedOrder { .. }
            | Self::ScheduleTimedCancel { .. }
            | Self::RequestAcceptance { .. }
            | Self::AcceptHold { .. }
            | Self::RejectHold { .. }
            | Self::SetAcceptance { .. }
            | Self::ReservePaymentLog { .. }
            | Self::ReleasePaymentLog { .. }
            | Self::CancelPayments
            | Self::ImportPayments { .. }
            | Self::ApproveCapacity(_)
            | Self::SetRegistrar { .. }
            | Self::RestrictOpening { .. } => 7,
            _ if self.get_reference().len() > MAX_SHORT_REFERENCE_BYTES => 3,
            _ => 1,
        }
    }

    /// Whether it changes the sender's keys. [`crate::Transaction::peek_key_change`] tells the same from the tag.
    pub fn is_key_change(&self) -> bool {
        matches!(
            self,
            Self::RotateKey { .. }
                | Self::SetTradeKey { .. }
                | Self::GrantTradeKey { .. }
                | Self::RevokeTradeKey { .. }
        )
    }

    /// Whether a trade key may sign this instruction.
    pub fn permits_trade_key(&self) -> bool {
        self.as_parts().iter().all(|part| {
            matches!(
                part,
                Self::Noop
                    | Self::PlaceOrder { funding: Funding::Seat, .. }
                    | Self::PlaceExpiringOrder { .. }
                    | Self::ReduceOrder { .. }
                    | Self::CancelOrder { .. }
                    | Self::ReplaceQuotes { .. }
                    | Self::ScheduleCancel { .. }
                    | Self::PlaceTimedOrder { .. }
                    | Self::ScheduleTimedCancel { .. }
            )
        })
    }

    /// Returns the payment reference, which is empty for instructions without one. A batch has [`Self::iter_references`].
    pub fn get_reference(&self) -> &[u8] {
        match self {
            Self::Transfer { reference, .. }
            | Self::Settle { reference, .. }
            | Self::PlaceHold { reference, .. }
            | Self::PlaceTimedHold { reference, .. }
            | Self::RequestAcceptance { reference, .. }
            | Self::AcceptHold { reference, .. }
            | Self::CaptureHoldPart { reference, .. }
            | Self::CaptureHoldWithReference { reference, .. } => reference,
            Self::Noop
            | Self::Mint { .. }
            | Self::Burn { .. }
            | Self::OpenWallet { .. }
            | Self::OpenAccount { .. }
            | Self::CreateAsset { .. }
            | Self::CreateMarket { .. }
            | Self::Deposit { .. }
            | Self::Withdraw { .. }
            | Self::PlaceOrder { .. }
            | Self::CancelOrder { .. }
            | Self::ReplaceQuotes { .. }
            | Self::ScheduleCancel { .. }
            | Self::CaptureHold { .. }
            | Self::VoidHold { .. }
            | Self::RotateKey { .. }
            | Self::SetTradeKey { .. }
            | Self::ApproveChange(_)
            | Self::CreateFreezableAsset { .. }
            | Self::FreezeAccount { .. }
            | Self::FreezeSeat { .. }
            | Self::SetGuardians { .. }
            | Self::RecoverWallet { .. }
            | Self::ReduceOrder { .. }
            | Self::PlaceExpiringOrder { .. }
            | Self::GrantTradeKey { .. }
            | Self::RevokeTradeKey { .. }
            | Self::FreezeWallet { .. }
            | Self::TransferBatch { .. }
            | Self::AtomicBatch(_)
            | Self::ExtendHold { .. }
            | Self::SetMarketStatus { .. }
            | Self::ExtendTimedHold { .. }
            | Self::PlaceTimedOrder { .. }
            | Self::ScheduleTimedCancel { .. }
            | Self::RejectHold { .. }
            | Self::SetAcceptance { .. }
            | Self::ReservePaymentLog { .. }
            | Self::ReleasePaymentLog { .. }
            | Self::CancelPayments
            | Self::ImportPayments { .. }
            | Self::ApproveCapacity(_)
            | Self::SetRegistrar { .. }
            | Self::RestrictOpening { .. } => &[],
        }
    }
}
