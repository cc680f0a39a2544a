//! State records, whose memory layout is their encoding (specification, section 2), and sets of changed records.
#![allow(missing_docs, reason = "the specification defines each field under the same name")]

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytemuck::{Pod, Zeroable};

pub use crate::capacity::Limits;
use crate::encoding::{decode_uint, encode_uint};
pub use crate::hold::{Hold, HoldTerms};
pub use crate::payment_id::{PaymentLog, PaymentPage, PaymentRecord};
pub use crate::policy::{Policy, PolicyProof};
pub use crate::sequence::TradeSequence;
pub use crate::tables::{StateDelta, StateTables};
pub use crate::temporary_sequence::TemporarySequence;
use crate::{AccountId, AssetId, BlockClock, Expiry, Hash, MarketId, PublicKey, Side, WalletId};

const _: () = assert!(cfg!(target_endian = "little"), "records are encoded in native byte order");

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable, BorshSerialize, BorshDeserialize)]
#[repr(C)]
pub struct Global {
    pub operator: WalletId,
    pub treasury: AccountId,
    pub min_fee: u64,
    pub block_cost_limit: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Wallet {
    pub key: PublicKey,
    pub trade_key: PublicKey,
    pub nonce: u64,
    pub last_account: AccountId,
    /// The index of the wallet's policy plus 1, or 0.
    pub policy: u32,
}

impl Wallet {
    /// Returns the index of the wallet's policy, if it has one.
    #[inline]
    pub fn get_policy_index(&self) -> Option<u32> {
        self.policy.checked_sub(1)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Account {
    pub wallet: WalletId,
    pub asset: AssetId,
    pub balance: u64,
    pub held: u64,
    pub previous_account: AccountId,
    pub status: u32,
}

impl Account {
    pub const ACTIVE_STATUS: u32 = 1;
    pub const FROZEN_STATUS: u32 = 2;

    /// Builds an account that precedes `previous_account` in its wallet's list.
    pub fn new(wallet: WalletId, asset: AssetId, balance: u64, previous_account: AccountId) -> Self {
        Self { wallet, asset, balance, held: 0, previous_account, status: Self::ACTIVE_STATUS }
    }

    #[inline]
    pub fn is_frozen(&self) -> bool {
        self.status == Self::FROZEN_STATUS
    }

    /// Returns the amount that no hold reserves.
    pub fn get_available(&self) -> u64 {
        self.balance.saturating_sub(self.held)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable, BorshSerialize, BorshDeserialize)]
#[repr(C)]
pub struct Asset {
    pub issuer: WalletId,
    pub decimals: u8,
    pub is_freezable: u8,
    pub padding: [u8; 2],
    pub supply: u64,
    pub symbol: [u8; 16],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable, BorshSerialize, BorshDeserialize)]
#[repr(C)]
pub struct Market {
    pub base_asset: AssetId,
    pub quote_asset: AssetId,
    pub tick_size: u64,
    pub lot_size: u64,
    pub next_sequence: [u8; 7],
    pub is_cancel_only: u8,
}

impl Market {
    #[inline]
    pub fn get_next_sequence(&self) -> u64 {
        decode_uint(self.next_sequence)
    }

    /// `sequence` is below 2^56.
    #[inline]
    pub fn set_next_sequence(&mut self, sequence: u64) {
        self.next_sequence = encode_uint(sequence);
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Seat {
    pub wallet: WalletId,
    /// `order_count:u15 || is_timed:u1`.
    pub count_field: u16,
    pub is_base_frozen: u8,
    pub is_quote_frozen: u8,
    pub base_free: u64,
    pub base_locked: u64,
    pub quote_free: u64,
    pub quote_locked: u64,
    pub cancel_field: u64,
}

impl Seat {
    const TIMED_BIT: u16 = 1 << 15;

    /// Builds a seat without funds.
    pub fn new(wallet: WalletId) -> Self {
        Self { wallet, ..Self::default() }
    }

    #[inline]
    pub fn get_order_count(&self) -> u16 {
        self.count_field & !Self::TIMED_BIT
    }

    /// `order_count` is below 2^15.
    #[inline]
    pub fn set_order_count(&mut self, order_count: u16) {
        self.count_field = self.count_field & Self::TIMED_BIT | order_count;
    }

    /// Returns the `cancel_at_slot` or the deadline, if the seat has one.
    #[inline]
    pub fn get_scheduled_cancel(&self) -> Option<Expiry> {
        Expiry::from_field(self.cancel_field, self.count_field & Self::TIMED_BIT != 0).to_nonzero()
    }

    /// Stores `expiry` with its unit. A value of 0 is the same as `None`.
    pub fn set_scheduled_cancel(&mut self, expiry: Option<Expiry>) {
        let is_timed = expiry.and_then(Expiry::to_nonzero).is_some_and(Expiry::is_timed);
        self.count_field = self.get_order_count() | if is_timed { Self::TIMED_BIT } else { 0 };
        self.cancel_field = expiry.map_or(0, Expiry::get_value);
    }

    /// Whether either asset is frozen, so that the seat cannot trade.
    #[inline]
    pub fn is_frozen(&self) -> bool {
        self.is_base_frozen | self.is_quote_frozen != 0
    }

    /// Whether `asset`, the base or the quote asset of `market`, is frozen in this seat.
    pub fn is_asset_frozen(&self, market: &Market, asset: AssetId) -> bool {
        0 != if asset == market.base_asset { self.is_base_frozen } else { self.is_quote_frozen }
    }

    /// Whether the scheduled cancel is due in the block of `clock`. From rules version 2, the seat is then suspended.
    #[inline]
    pub fn is_cancel_due(&self, clock: BlockClock) -> bool {
        self.get_scheduled_cancel().is_some_and(|expiry| expiry.is_due(clock))
    }
}

/// A resting order. It is vacant if `quantity` is 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Order {
    pub price: u64,
    pub quantity: u64,
    pub sequence: u64,
    pub client_order_id: u64,
    pub seat: u32,
    pub wallet: WalletId,
    /// `side:u7 || is_timed:u1`.
    pub side_field: u8,
    pub expiry_field: [u8; 7],
}

impl Order {
    /// The highest `expiry_slot` or deadline.
    pub const MAX_EXPIRY_VALUE: u64 = (1 << 56) - 1;
    const TIMED_BIT: u8 = 1 << 7;

    /// Builds the order of `quote` in the seat at index `seat`, with `sequence` 0 and no expiry.
    #[inline]
    pub fn new(seat: u32, wallet: WalletId, quote: &crate::Quote) -> Self {
        let crate::Quote { client_order_id, side, price, quantity } = *quote;
        Self { price, quantity, client_order_id, seat, wallet, side_field: side as u8, ..Self::default() }
    }

    /// Returns the `expiry_slot` or the deadline, if the order has one.
    #[inline]
    pub fn get_expiry(&self) -> Option<Expiry> {
        Expiry::from_field(decode_uint(self.expiry_field), self.side_field & Self::TIMED_BIT != 0)
            .to_nonzero()
    }

    /// Stores `expiry`, whose value is from 1 to [`Self::MAX_EXPIRY_VALUE`], with its unit.
    #[inline]
    pub fn set_expiry(&mut self, expiry: Option<Expiry>) {
        self.side_field =
            self.get_side() as u8 | if expiry.is_some_and(Expiry::is_timed) { Self::TIMED_BIT } else { 0 };
        self.expiry_field = encode_uint(expiry.map_or(0, Expiry::get_value));
    }

    #[inline]
    pub fn get_side(&self) -> Side {
        if self.side_field & !Self::TIMED_BIT == Side::Buy as u8 { Side::Buy } else { Side::Sell }
    }
}

/// One market with its tables.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MarketTables {
    pub market: Market,
    pub seats: Vec<Seat>,
    pub orders: Vec<Order>,
}

/// Records of one table, sorted by index and without repeats. Every appended index is listed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TableDelta<R>(pub Vec<(u32, R)>);

impl<R: Pod> TableDelta<R> {
    /// Returns the record at `index` if it changed.
    pub fn get(&self, index: u32) -> Option<&R> {
        self.0.binary_search_by_key(&index, |entry| entry.0).ok().map(|position| &self.0[position].1)
    }

    /// Returns the records from `first_index` on.
    pub fn list_from(&self, first_index: usize) -> &[(u32, R)] {
        &self.0[self.0.partition_point(|entry| (entry.0 as usize) < first_index)..]
    }

    /// Iterates over the records, each with its index and its encoding.
    pub fn iter_records(&self) -> impl Iterator<Item = (u32, &[u8])> {
        self.0.iter().map(|(index, record)| (*index, bytemuck::bytes_of(record)))
    }

    /// Writes the records into `table`, growing it as needed.
    pub fn apply_to(&self, table: &mut Vec<R>) {
        if let Some((last_index, _)) = self.0.last() {
            table.resize(table.len().max(*last_index as usize + 1), R::zeroed());
        }
        for (index, record) in &self.0 {
            table[*index as usize] = *record;
        }
    }
}

/// The changes to one market.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MarketDelta {
    pub id: MarketId,
    pub market: Market,
    pub seats: TableDelta<Seat>,
    pub orders: TableDelta<Order>,
}

/// `commit(table)`: a table's length and Merkle root.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable, BorshSerialize, BorshDeserialize)]
#[repr(C)]
pub struct TableCommitment {
    pub length: u32,
    pub root: Hash,
}

/// The preimage of `state_hash`. The roots of `assets`, `holds` and `markets` also cover the governance record, the
/// extension tables and the trade sequences, and the policies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StateCommitment {
    pub global: Global,
    pub wallets: TableCommitment,
    pub accounts: TableCommitment,
    pub assets: TableCommitment,
    pub holds: TableCommitment,
    pub markets: TableCommitment,
}

impl StateCommitment {
    /// Computes `state_hash`.
    pub fn compute_hash(&self) -> Hash {
        let tables = [self.wallets, self.accounts, self.assets, self.holds, self.markets];
        Hash::digest(&[b"mesa-state", bytemuck::bytes_of(&self.global), bytemuck::cast_slice(&tables)])
    }
}

/// What an [`AccountProof`] must show.
#[derive(Clone, Debug)]
pub struct ProofQuery {
    pub account_id: AccountId,
    /// The ascending ids for [`AccountProof::list`].
    pub listed_ids: Arc<[AccountId]>,
}

impl ProofQuery {
    /// Returns how many of a node's queued proofs it counts as: 16 with 1,000 listed accounts.
    pub fn count_permits(&self) -> u32 {
        1 + self.listed_ids.len() as u32 / 64
    }
}

impl From<AccountId> for ProofQuery {
    fn from(account_id: AccountId) -> Self {
        Self { account_id, listed_ids: Default::default() }
    }
}

/// Several accounts, with the nodes that link them to the root of their table.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountListProof {
    /// The ascending ids, each with its [`Account`] record.
    pub leaves: Vec<(u32, Hash)>,
    /// In the order of [`crate::merkle::compute_list_root`].
    pub siblings: Vec<Hash>,
}

impl AccountListProof {
    /// Returns the accounts if they are part of the table `accounts`.
    pub fn verify_accounts(&self, accounts: TableCommitment) -> Option<Vec<(AccountId, Account)>> {
        let mut siblings = self.siblings.iter().copied();
        let root = crate::merkle::compute_list_root(self.leaves.clone(), |_, _| siblings.next())?;
        (root == accounts.root && self.leaves.last()?.0 < accounts.length)
            .then(|| self.leaves.iter().map(|(id, leaf)| (AccountId(*id), bytemuck::cast(*leaf))).collect())
    }
}

/// An account with the evidence that it is part of the state after one block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AccountProof {
    pub account_id: AccountId,
    pub account: Account,
    pub path: crate::merkle::MerklePath,
    pub commitment: StateCommitment,
    pub result: crate::BlockResult,
    /// The account's wallet, with its path in the wallet table. [`Self::verify`] does not cover it.
    pub owner: Option<Box<(Wallet, crate::merkle::MerklePath)>>,
    /// The policy of that wallet, if it has one. [`Self::verify`] does not cover it.
    pub policy: Option<Box<PolicyProof>>,
    /// Only for [`crate::catalog::CATALOG_ACCOUNT`]. [`Self::verify`] does not cover it.
    pub catalog: Option<Box<crate::catalog::CatalogOpening>>,
    /// That of the account's wallet, if it has one. [`Self::verify`] does not cover it.
    pub trade_sequence: Option<Box<crate::sequence::TradeSequenceProof>>,
    /// Those of [`ProofQuery::listed_ids`] that exist. [`Self::verify`] does not cover them.
    pub list: AccountListProof,
}

impl AccountProof {
    /// Whether the account is committed to by `self.result`.
    pub fn verify(&self) -> bool {
        self.path.compute_root(self.account_id.0, bytemuck::cast(self.account))
            == self.commitment.accounts.root
            && self.account_id.0 < self.commitment.accounts.length
            && self.commitment.compute_hash() == self.result.state_hash
    }
}
