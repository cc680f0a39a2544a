//! Reads the confirmed wallets, of which the mempool keeps no copy.

use std::cell::RefCell;
use std::sync::Arc;

use foldhash::HashMap;
use mesa_types::state::{TradeSequence, Wallet};
use mesa_types::temporary_sequence::TemporarySequence;
use mesa_types::{SequenceId, SequenceKind, StateDelta, WalletId};
use parking_lot::RwLock;

/// A cache that exceeds this many records is cleared.
const MAX_CACHED_RECORDS: usize = 1 << 16;

/// The confirmed state. It has every block that the mempool has been given, and may have later ones.
pub trait WalletSource: Send {
    /// Returns the record of each of `wallets`, or `None` if it does not exist.
    fn read_wallets(&self, wallets: &[WalletId]) -> Vec<Option<Wallet>>;

    /// Returns the trade sequence of `wallet`, or the one that would be opened.
    fn read_trade_sequence(&self, wallet: WalletId) -> TradeSequence;

    /// Returns the next nonce of the temporary `sequence`, which is 0 if it has no record.
    fn read_temporary_nonce(&self, sequence: SequenceId) -> u64;
}

/// Iterates over the sequences whose record `delta` stores, with their next nonces.
pub(crate) fn iter_changed_nonces(delta: &StateDelta) -> impl Iterator<Item = (SequenceId, u64)> {
    let wallets = delta.wallets.0.iter().map(|(index, record)| (WalletId(*index).into(), record.nonce));
    let trades = delta.trade_sequences.0.iter();
    let temporary = delta.temporary_sequences.0.iter();
    wallets
        .chain(trades.map(|(_, record)| (SequenceId::new_permanent(record.wallet, true), record.nonce)))
        .chain(temporary.filter_map(|(_, record)| Some((record.get_sequence()?, record.get_nonce()))))
}

#[derive(Default)]
struct MemoryTables {
    wallets: HashMap<WalletId, Wallet>,
    trade_sequences: HashMap<WalletId, TradeSequence>,
    /// By table index.
    temporary_sequences: HashMap<u32, TemporarySequence>,
}

/// A [`WalletSource`] for simulations and tests, which have no chain store. Its clones share the records.
#[derive(Clone, Default)]
pub struct MemoryWallets(Arc<RwLock<MemoryTables>>);

impl MemoryWallets {
    /// Stores `records`, each with its wallet's id.
    pub fn set_wallets(&self, records: impl IntoIterator<Item = (u32, Wallet)>) {
        self.0.write().wallets.extend(records.into_iter().map(|(index, record)| (WalletId(index), record)));
    }

    /// Applies a confirmed block. Call it before the mempool is given that block.
    pub fn apply_delta(&self, delta: &StateDelta) {
        self.set_wallets(delta.wallets.0.iter().copied());
        let sequences = delta.trade_sequences.0.iter().map(|(_, record)| (record.wallet, *record));
        self.0.write().trade_sequences.extend(sequences);
        self.0.write().temporary_sequences.extend(delta.temporary_sequences.0.iter().copied());
    }
}

impl WalletSource for MemoryWallets {
    fn read_wallets(&self, wallets: &[WalletId]) -> Vec<Option<Wallet>> {
        let tables = self.0.read();
        wallets.iter().map(|wallet| tables.wallets.get(wallet).copied()).collect()
    }

    fn read_trade_sequence(&self, wallet: WalletId) -> TradeSequence {
        self.0.read().trade_sequences.get(&wallet).copied().unwrap_or(TradeSequence::new(wallet))
    }

    fn read_temporary_nonce(&self, sequence: SequenceId) -> u64 {
        let tables = self.0.read();
        let mut records = tables.temporary_sequences.values();
        records.find(|record| record.get_sequence() == Some(sequence)).map_or(0, TemporarySequence::get_nonce)
    }
}

/// The records that were read, and that no confirmed block has changed since.
pub(crate) struct WalletCache {
    source: Box<dyn WalletSource>,
    wallets: RefCell<HashMap<WalletId, Option<Wallet>>>,
    trade_sequences: RefCell<HashMap<WalletId, TradeSequence>>,
    /// A removal does not name its sequence, so a nonce may outlast its record. No transaction can use either.
    temporary_nonces: RefCell<HashMap<SequenceId, u64>>,
}

impl WalletCache {
    pub fn new(source: Box<dyn WalletSource>) -> Self {
        let (wallets, trade_sequences, temporary_nonces) = Default::default();
        Self { source, wallets, trade_sequences, temporary_nonces }
    }

    /// Call it for each confirmed block, so that no record is older than that block. The senders that wait for a later
    /// block stay, because reading them again for each one would cost most when the backlog is longest.
    pub fn remove_changed(&mut self, delta: &StateDelta) {
        delta.wallets.0.iter().for_each(|(index, _)| _ = self.wallets.get_mut().remove(&WalletId(*index)));
        self.trade_sequences.get_mut().clear();
        for sequence in delta.temporary_sequences.0.iter().filter_map(|(_, record)| record.get_sequence()) {
            self.temporary_nonces.get_mut().remove(&sequence);
        }
    }

    fn clear_records(&self) {
        self.wallets.borrow_mut().clear();
        self.trade_sequences.borrow_mut().clear();
        self.temporary_nonces.borrow_mut().clear();
    }

    fn enforce_limit(&self) {
        let sequence_count = self.trade_sequences.borrow().len() + self.temporary_nonces.borrow().len();
        if self.wallets.borrow().len() + sequence_count > MAX_CACHED_RECORDS {
            self.clear_records();
        }
    }

    /// Reads the uncached ones of `wallets` in one call, which overlaps their cache misses.
    pub fn load_wallets(&self, wallets: impl Iterator<Item = WalletId>) {
        self.enforce_limit();
        let mut records = self.wallets.borrow_mut();
        let missing = Vec::from_iter(wallets.filter(|wallet| !records.contains_key(wallet)));
        if !missing.is_empty() {
            records.extend(missing.iter().copied().zip(self.source.read_wallets(&missing)));
        }
    }

    /// Passes the record of `wallet` to `read_record`, if the wallet exists.
    #[inline]
    pub fn map_wallet<T>(&self, wallet: WalletId, read_record: impl FnOnce(&Wallet) -> T) -> Option<T> {
        if let Some(record) = self.wallets.borrow().get(&wallet) {
            return record.as_ref().map(read_record);
        }
        self.load_wallets(std::iter::once(wallet));
        self.wallets.borrow()[&wallet].as_ref().map(read_record)
    }

    /// Returns the next nonce of `sequence`, if its wallet exists.
    #[inline]
    pub fn get_nonce(&self, sequence: SequenceId) -> Option<u64> {
        let wallet_nonce = self.map_wallet(sequence.wallet, |record| record.nonce)?;
        Some(match sequence.kind {
            SequenceKind::Wallet => wallet_nonce,
            SequenceKind::Trade => self.get_trade_sequence(sequence.wallet).nonce,
            SequenceKind::Temporary(_) => {
                self.enforce_limit();
                let mut nonces = self.temporary_nonces.borrow_mut();
                *nonces.entry(sequence).or_insert_with(|| self.source.read_temporary_nonce(sequence))
            }
        })
    }

    pub fn get_trade_sequence(&self, wallet: WalletId) -> TradeSequence {
        self.enforce_limit();
        let mut records = self.trade_sequences.borrow_mut();
        *records.entry(wallet).or_insert_with(|| self.source.read_trade_sequence(wallet))
    }
}
