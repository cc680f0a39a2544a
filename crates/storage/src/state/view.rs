//! Consistent reads of the state after one block: the base state under the deltas of the blocks above it.

use std::sync::{Arc, OnceLock};

use mesa_memory::Record;
use mesa_types::sequence::SequenceKind;
use mesa_types::state::{
    Account, Asset, Global, Market, MarketDelta, Policy, TableDelta, TradeSequence, Wallet,
};
use mesa_types::{AccountId, AssetId, Governance, MarketId, SequenceId, StateDelta, WalletId};

use super::Table;
use super::change_index::{ChangeBound, ChangeIndex};
use super::pins::HeightPin;
use crate::chain::Chain;
use crate::workers::Shared;
use crate::{ChainPosition, ReadLevel};

const PREFETCH_GROUP_LENGTH: usize = 16;

/// The state after one block. It blocks no other view. Drop it promptly, because the thread that applies finalized
/// blocks cannot pass it.
pub struct StateView<'a> {
    pub(super) shared: &'a Shared,
    pub(super) level: ReadLevel,
    /// A height that the base state has reached. `chain` has every block above it.
    pub(super) base_height: u64,
    chain: Arc<Chain>,
    position: ChainPosition,
    /// Admission reads it once per transaction.
    global: OnceLock<Global>,
    _pin: HeightPin<'a>,
}

impl<'a> StateView<'a> {
    pub(crate) fn new(shared: &'a Shared, level: ReadLevel) -> Self {
        let (pin, (chain, position)) = shared.pins.pin_height(|| {
            let chain = shared.load_chain();
            let position = chain.get_position(level);
            (position.height, (chain, position))
        });
        Self {
            shared,
            level,
            base_height: shared.base.get_height(),
            chain,
            position,
            global: OnceLock::new(),
            _pin: pin,
        }
    }

    /// Returns the block that the view reflects.
    pub fn get_position(&self) -> ChainPosition {
        self.position
    }

    /// Returns the slot and the time of that block.
    pub fn get_clock(&self) -> mesa_types::BlockClock {
        mesa_types::BlockClock { slot: self.position.slot, time_ms: self.position.timestamp_ms }
    }

    /// Returns the global record.
    pub fn get_global(&self) -> Global {
        *self.global.get_or_init(|| {
            let global = *self.shared.base.global.read();
            Global {
                min_fee: self.iter_deltas().find_map(|delta| delta.min_fee).unwrap_or(global.min_fee),
                ..global
            }
        })
    }

    /// Returns the governance record, which is absent until the first approval of a validator change.
    pub fn get_governance(&self) -> Option<Arc<Governance>> {
        let changed = self.iter_deltas().find_map(|delta| delta.governance.clone());
        changed.or_else(|| self.shared.base.governance.read().clone())
    }

    /// Returns the number of the last validator set that has started.
    pub fn get_current_set_number(&self) -> u32 {
        self.get_governance().map_or(0, |governance| {
            governance.set.number - u32::from(governance.set.start_slot > self.get_position().slot)
        })
    }

    /// Returns the policy of `wallet`, if it has one.
    pub fn get_policy(&self, wallet: &Wallet) -> Option<Policy> {
        let index = wallet.get_policy_index()?;
        get_record(&self.shared.base.policies, self.iter_deltas().map(|delta| &delta.policies), index)
    }

    /// Returns the length of the wallet table.
    pub fn get_wallet_count(&self) -> usize {
        count_records(&self.shared.base.wallets, self.iter_deltas().map(|delta| &delta.wallets))
    }

    /// Returns the length of the account table.
    pub fn get_account_count(&self) -> usize {
        count_records(&self.shared.base.accounts, self.iter_deltas().map(|delta| &delta.accounts))
    }

    /// Returns a wallet.
    pub fn get_wallet(&self, id: WalletId) -> Option<Wallet> {
        self.get_indexed_record(
            &self.shared.base.wallets,
            &self.shared.changes.wallets,
            |delta| &delta.wallets,
            id.0,
        )
    }

    /// Like [`Self::get_wallet`] for each of `ids`, but it overlaps their cache misses.
    pub fn get_wallets(&self, ids: &[WalletId]) -> Vec<Option<Wallet>> {
        let mut wallets = Vec::with_capacity(ids.len());
        for ids in ids.chunks(PREFETCH_GROUP_LENGTH) {
            for id in ids {
                self.shared.changes.wallets.prefetch_element(id.0);
                self.shared.base.wallets.prefetch_records(id.to_index(), 1);
            }
            wallets.extend(ids.iter().map(|id| self.get_wallet(*id)));
        }
        wallets
    }

    #[inline]
    fn get_indexed_record<R: Record>(
        &self,
        base: &Table<R>,
        changes: &ChangeIndex,
        select_table: impl Fn(&StateDelta) -> &TableDelta<R>,
        index: u32,
    ) -> Option<R> {
        if self.base_height == self.position.height {
            return base.get_record(index as usize);
        }
        // Most records are in the base, and its cache miss then overlaps that of the index.
        base.prefetch_records(index as usize, 1);
        let ChangeBound { height, position } = changes.get_change_bound(index);
        let mut deltas = self.iter_deltas_from(height).map(select_table).peekable();
        match deltas.peek().and_then(|delta| delta.0.get(position)) {
            Some((found_index, record)) if *found_index == index => Some(*record),
            _ => get_record(base, deltas, index),
        }
    }

    /// Returns the trade sequence of `wallet`, or the one that would be opened.
    pub fn get_trade_sequence(&self, wallet: WalletId) -> TradeSequence {
        let indexes = self.shared.base.trade_sequence_indexes.read();
        let mut appended =
            self.iter_deltas().flat_map(|delta| delta.trade_sequences.list_from(indexes.len()));
        let record = match indexes.get(&wallet) {
            Some(index) => self.get_trade_sequence_at(*index),
            None => appended.find_map(|(_, sequence)| (sequence.wallet == wallet).then_some(*sequence)),
        };
        record.unwrap_or(TradeSequence::new(wallet))
    }

    /// Iterates over the table of trade sequences.
    pub fn iter_trade_sequences(&self) -> impl Iterator<Item = TradeSequence> {
        (0..).map_while(|index| self.get_trade_sequence_at(index))
    }

    fn get_trade_sequence_at(&self, index: u32) -> Option<TradeSequence> {
        let deltas = self.iter_deltas().map(|delta| &delta.trade_sequences);
        get_record(&self.shared.base.trade_sequences, deltas, index)
    }

    /// Returns the next nonce of `sequence`, if its wallet exists. That of a temporary sequence without a record is 0.
    pub fn get_nonce(&self, sequence @ SequenceId { wallet, .. }: SequenceId) -> Option<u64> {
        let record = self.get_wallet(wallet)?;
        Some(match sequence.kind {
            SequenceKind::Wallet => record.nonce,
            SequenceKind::Trade => self.get_trade_sequence(wallet).nonce,
            SequenceKind::Temporary(name) => self.get_temporary_nonce(wallet, name).unwrap_or(0),
        })
    }

    /// Returns an account.
    pub fn get_account(&self, id: AccountId) -> Option<Account> {
        self.get_indexed_record(
            &self.shared.base.accounts,
            &self.shared.changes.accounts,
            |delta| &delta.accounts,
            id.0,
        )
    }

    /// Returns the accounts of `wallet`, oldest first.
    pub fn list_accounts(&self, wallet: WalletId) -> Vec<(AccountId, Account)> {
        let load_account = |id| Some((id, self.get_account(id)?));
        let last = self.get_wallet(wallet).and_then(|wallet| load_account(wallet.last_account));
        let mut accounts: Vec<_> =
            std::iter::successors(last, |(_, account)| load_account(account.previous_account)).collect();
        accounts.reverse();
        accounts
    }

    /// Returns an asset.
    pub fn get_asset(&self, id: AssetId) -> Option<Asset> {
        get_record(&self.shared.base.assets, self.iter_deltas().map(|delta| &delta.assets), id.0)
    }

    /// Returns the assets by id.
    pub fn list_assets(&self) -> Vec<Asset> {
        (0..).map_while(|id| self.get_asset(AssetId(id))).collect()
    }

    /// Returns a market.
    pub fn get_market(&self, id: MarketId) -> Option<Market> {
        let changed =
            self.iter_deltas().find_map(|delta| find_market_delta(delta, id)).map(|delta| delta.market);
        changed.or_else(|| self.shared.base.markets.get_record(id.to_index()))
    }

    /// Returns the markets by id.
    pub fn list_markets(&self) -> Vec<Market> {
        (0..).map_while(|id| self.get_market(MarketId(id))).collect()
    }

    /// Iterates over the deltas above `base_height`, newest first.
    pub(super) fn iter_deltas(&self) -> impl Iterator<Item = &StateDelta> {
        self.iter_deltas_from(self.position.height)
    }

    /// Like [`Self::iter_deltas`], without the blocks above `height`.
    fn iter_deltas_from(&self, height: u64) -> impl Iterator<Item = &StateDelta> {
        let entries =
            self.chain.get_entries(self.base_height, height.clamp(self.base_height, self.position.height));
        entries.iter().rev().map(|entry| &*entry.executed.delta)
    }
}

pub(super) fn find_market_delta(delta: &StateDelta, id: MarketId) -> Option<&MarketDelta> {
    delta.markets.get(delta.markets.binary_search_by_key(&id, |market| market.id).ok()?)
}

/// Returns the record at `index` of `base` under `deltas`, which are ordered newest first.
pub(super) fn get_record<'a, R: Record>(
    base: &Table<R>,
    mut deltas: impl Iterator<Item = &'a TableDelta<R>>,
    index: u32,
) -> Option<R> {
    deltas.find_map(|delta| delta.get(index)).copied().or_else(|| base.get_record(index as usize))
}

pub(super) fn count_records<'a, R: Record>(
    base: &Table<R>,
    deltas: impl Iterator<Item = &'a TableDelta<R>>,
) -> usize {
    let lengths = deltas.filter_map(|delta| delta.0.last()).map(|entry| entry.0 as usize + 1);
    lengths.fold(base.get_length(), usize::max)
}
