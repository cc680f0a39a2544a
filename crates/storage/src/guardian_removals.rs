//! Records when a wallet removed a guardian, because the state has only the current ones
//! (`journal/bugs/export-omits-former-customer.md`).
//!
//! The record has every removal in the confirmed blocks above its start height. It is saved before each snapshot is
//! published, so the replay after a restart continues it. After any other start, it begins at the loaded snapshot.

use std::collections::{BTreeSet, VecDeque};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use mesa_types::{Code, ExecutedBlock, Transaction, WalletId};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;

use crate::error::{Result, StorageError};
use crate::files::Metadata;
use crate::workers::Shared;
use crate::{ChainStore, DataDirectory, ReadLevel, ReceiptLocation, StateView};

const FILE_NAME: &str = "guardian-removals";
/// Beyond this count, a removal is evicted, which raises the start height.
const MAX_REMOVAL_COUNT: usize = 1 << 18;
/// While a wallet has more removals than this, no removal of a wallet within this quota is evicted.
const WALLET_QUOTA: usize = 64;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Removal {
    wallet: WalletId,
    guardian: WalletId,
    /// The height and the entry index of the `set_guardians`.
    location: (u64, u32),
}

#[derive(BorshSerialize, BorshDeserialize)]
struct SavedRecord {
    start_height: u64,
    /// It has every removal above `start_height` up to this height.
    last_height: u64,
    /// In chain order.
    removals: Vec<Removal>,
}

impl Metadata for SavedRecord {
    const MAGIC: &'static [u8; 8] = b"MESAGRDN";
}

/// Returns `None` if the file at `path` is absent or unreadable. Only another format version is an error.
fn read_saved_record(path: &Path) -> Result<Option<SavedRecord>> {
    match SavedRecord::read_file(path) {
        Err(error @ StorageError::Version { .. }) => Err(error),
        Err(StorageError::Io { kind: ErrorKind::NotFound, .. }) => Ok(None),
        Err(error) => {
            tracing::warn!(%error, "cannot read the removals of guardians, so their record starts at the snapshot");
            Ok(None)
        }
        Ok(saved) => Ok(Some(saved)),
    }
}

/// Copies the removals up to `snapshot_height` from the data directory at `source_path`, whose snapshot of that height
/// `directory` has. The store of `directory` must be closed.
pub fn copy_guardian_removals(
    source_path: &Path,
    directory: &DataDirectory,
    snapshot_height: u64,
) -> Result<()> {
    // No file of a source may prevent a recovery.
    let saved = read_saved_record(&source_path.join("history").join(FILE_NAME)).unwrap_or_default();
    Record::from_saved(saved, snapshot_height)
        .to_saved(snapshot_height)
        .write_file(&directory.get_history_path().join(FILE_NAME))
}

#[derive(Default)]
struct Record {
    start_height: u64,
    /// The location, the wallet and the guardian of each removal.
    removals: BTreeSet<((u64, u32), WalletId, WalletId)>,
    /// The same removals by wallet, in chain order.
    wallet_removals: FxHashMap<WalletId, VecDeque<Removal>>,
    /// Each wallet once per removal beyond its quota.
    excess_wallets: VecDeque<WalletId>,
    /// The location of the last of `removals`, by wallet and guardian.
    last_locations: FxHashMap<(WalletId, WalletId), (u64, u32)>,
}

impl Record {
    /// Returns the record at `snapshot_height`. The replay adds the later removals again.
    fn from_saved(saved: Option<SavedRecord>, snapshot_height: u64) -> Self {
        let Some(saved) = saved.filter(|saved| saved.last_height >= snapshot_height) else {
            return Self { start_height: snapshot_height, ..Self::default() };
        };
        let mut record = Self { start_height: saved.start_height.min(snapshot_height), ..Self::default() };
        let removals = saved.removals.into_iter().take_while(|removal| removal.location.0 <= snapshot_height);
        removals.for_each(|removal| record.add_removal(removal));
        record
    }

    fn to_saved(&self, last_height: u64) -> SavedRecord {
        let removals =
            self.removals.iter().map(|&(location, wallet, guardian)| Removal { wallet, guardian, location });
        SavedRecord { start_height: self.start_height, last_height, removals: removals.collect() }
    }

    fn add_removal(&mut self, removal @ Removal { wallet, guardian, location }: Removal) {
        self.last_locations.insert((wallet, guardian), location);
        self.removals.insert((location, wallet, guardian));
        let wallet_removals = self.wallet_removals.entry(wallet).or_default();
        wallet_removals.push_back(removal);
        if wallet_removals.len() > WALLET_QUOTA {
            self.excess_wallets.push_back(wallet);
        }
        if self.removals.len() > MAX_REMOVAL_COUNT {
            self.evict_removal();
        }
    }

    /// Evicts the oldest removal of a wallet that exceeds its quota, or otherwise the oldest of all.
    fn evict_removal(&mut self) {
        let wallet = self.excess_wallets.pop_front().or_else(|| Some(self.removals.first()?.1));
        let wallet = wallet.expect("the record is full");
        let wallet_removals = self.wallet_removals.entry(wallet).or_default();
        let Removal { guardian, location, .. } =
            wallet_removals.pop_front().expect("the wallet has a removal");
        if wallet_removals.is_empty() {
            self.wallet_removals.remove(&wallet);
        } else if wallet_removals.capacity() > 4 * wallet_removals.len() {
            wallet_removals.shrink_to_fit();
        }
        self.removals.remove(&(location, wallet, guardian));
        self.start_height = self.start_height.max(location.0);
        if self.last_locations.get(&(wallet, guardian)) == Some(&location) {
            self.last_locations.remove(&(wallet, guardian));
        }
    }
}

pub(crate) struct GuardianRemovals {
    path: PathBuf,
    record: RwLock<Record>,
}

impl GuardianRemovals {
    pub fn open(directory: &DataDirectory, snapshot_height: u64) -> Result<Self> {
        let path = directory.get_history_path().join(FILE_NAME);
        let saved = read_saved_record(&path)?;
        Ok(Self { path, record: RwLock::new(Record::from_saved(saved, snapshot_height)) })
    }

    /// Adds the removals of the confirmed block's child. Call it before any view can see `executed`.
    pub fn add_block(&self, shared: &Shared, executed: &ExecutedBlock) {
        // The block's delta would lack a guardian that the block both adds and removes.
        let mut latest_guardians = FxHashMap::default();
        for (index, entry) in executed.block.iter_entries().enumerate() {
            let Some((wallet, guardians)) = Transaction::peek_guardians(entry) else { continue };
            if executed.receipts.get(index).is_none_or(|receipt| receipt.get_code() != Code::Applied) {
                continue;
            }
            let previous_guardians =
                latest_guardians.insert(wallet, guardians.clone()).unwrap_or_else(|| {
                    let view = StateView::new(shared, ReadLevel::Confirmed);
                    let policy = view.get_wallet(wallet).and_then(|record| view.get_policy(&record));
                    policy.unwrap_or_default().get_guardians().to_vec()
                });
            let location = (executed.block.get_header().height, index as u32);
            for guardian in previous_guardians.into_iter().filter(|guardian| !guardians.contains(guardian)) {
                self.record.write().add_removal(Removal { wallet, guardian, location });
            }
        }
    }

    /// Saves the record for a start from the snapshot at `snapshot_height`, or from an older one. A failure only raises
    /// the start height after a restart.
    pub fn save_record(&self, snapshot_height: u64) {
        let saved = self.record.read().to_saved(snapshot_height);
        if let Err(error) = saved.write_file(&self.path) {
            tracing::warn!(%error, snapshot_height, "cannot save the removals of guardians");
        }
    }
}

impl ChainStore {
    /// Returns the last recorded receipt with which `wallet` removed `guardian`. Call it after reading the wallet's policy.
    pub fn find_guardian_removal(&self, wallet: WalletId, guardian: WalletId) -> Option<ReceiptLocation> {
        let record = self.shared.guardian_removals.record.read();
        let &(height, index) = record.last_locations.get(&(wallet, guardian))?;
        Some(ReceiptLocation { height, index })
    }

    /// Returns a height above which every earlier call of [`Self::find_guardian_removal`] knew all removals.
    pub fn get_removal_start_height(&self) -> u64 {
        self.shared.guardian_removals.record.read().start_height
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_removal(wallet: u32, height: u64) -> Removal {
        Removal { wallet: WalletId(wallet), guardian: WalletId(0), location: (height, 0) }
    }

    #[test]
    fn saved_record_continues_only_if_it_reaches_the_snapshot() {
        for (snapshot_height, start_height, removal_height) in
            [(5, 5, None), (20, 10, Some(20)), (30, 10, Some(30)), (31, 31, None)]
        {
            let removals = [20, 30, 40].map(|height| build_removal(1, height)).into();
            let saved = SavedRecord { start_height: 10, last_height: 30, removals };
            let record = Record::from_saved(Some(saved), snapshot_height);
            let location = record.last_locations.get(&(WalletId(1), WalletId(0)));
            assert_eq!((record.start_height, location.map(|pair| pair.0)), (start_height, removal_height));
        }
    }

    fn has_removal(record: &Record, wallet: u32) -> bool {
        record.last_locations.contains_key(&(WalletId(wallet), WalletId(0)))
    }

    #[test]
    fn full_record_drops_the_oldest_removal_and_raises_its_start_height() {
        let mut record = Record::default();
        for wallet in 1..=MAX_REMOVAL_COUNT as u32 + 2 {
            record.add_removal(build_removal(wallet, wallet.into()));
        }
        assert_eq!([1, 2, 3].map(|wallet| has_removal(&record, wallet)), [false, false, true]);
        assert_eq!(record.start_height, 2);
        let lengths = [record.removals.len(), record.wallet_removals.len(), record.last_locations.len()];
        assert_eq!(lengths, [MAX_REMOVAL_COUNT; 3]);
    }

    #[test]
    fn one_wallet_evicts_only_its_own_removals() {
        let last_height = MAX_REMOVAL_COUNT as u64 + 1;
        for guardian_count in [1, u32::MAX] {
            let mut record = Record::default();
            record.add_removal(build_removal(1, 1));
            for height in 2..=last_height {
                let guardian = WalletId(height as u32 % guardian_count);
                record.add_removal(Removal { guardian, ..build_removal(2, height) });
            }
            assert!(has_removal(&record, 1));
            // Other wallets' later removals also evict those of wallet 2, even after a restart.
            record = Record::from_saved(Some(record.to_saved(last_height)), last_height);
            record.add_removal(build_removal(3, last_height + 1));
            assert!(has_removal(&record, 1) && has_removal(&record, 3));
            assert_eq!((record.start_height, record.removals.len()), (3, MAX_REMOVAL_COUNT));
        }
    }

    #[test]
    #[should_panic(expected = "4096 wallets have evicted the removal of wallet 1")]
    fn known_issue_many_wallets_evict_all_removals() {
        let (mut record, wallet_count) = (Record::default(), MAX_REMOVAL_COUNT / WALLET_QUOTA);
        record.add_removal(build_removal(1, 1));
        for index in 0..MAX_REMOVAL_COUNT {
            record.add_removal(build_removal(2 + (index % wallet_count) as u32, 2 + index as u64));
        }
        assert!(has_removal(&record, 1), "{wallet_count} wallets have evicted the removal of wallet 1");
    }
}
