//! Detects that the store has lost a catalog which this node has read, as after an unmount or the restore of a backup.
//!
//! A writer would otherwise fill the substitute, and validators would prune blocks that the real store lacks.

use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use mesa_types::Hash;

use super::HistoryStore;
use super::catalog::Catalog;
use crate::DataDirectory;
use crate::error::{Result, StorageError};
use crate::files::{Metadata, encode};

const RECORD_FILE: &str = "store-catalog";
/// The operator accepts a rollback by creating an object with a higher number below this prefix.
const ROLLBACK_PREFIX: &str = "rollbacks";

/// The newest catalog that this node has read. It applies to every `location`, because one store can have many paths.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct CatalogRecord {
    number: u64,
    hash: Hash,
    /// The highest number below [`ROLLBACK_PREFIX`] at that time.
    rollback_number: u64,
}

impl Metadata for CatalogRecord {
    const MAGIC: &'static [u8; 8] = b"MESASCAT";
}

/// A [`CatalogRecord`] with its file.
pub(super) struct CatalogWatermark {
    path: PathBuf,
    record: CatalogRecord,
    is_saved: bool,
}

impl CatalogWatermark {
    /// A damaged record counts as none.
    pub fn open(directory: &DataDirectory) -> Result<Self> {
        let path = directory.get_history_path().join(RECORD_FILE);
        let record = match CatalogRecord::read_file(&path) {
            Err(error) if error.is_damage() => CatalogRecord::default(),
            result => result?,
        };
        Ok(Self { path, record, is_saved: true })
    }

    /// Records `newest`. It fails if that does not descend from the recorded catalog, unless the operator has accepted that.
    pub fn record_catalog(&mut self, store: &HistoryStore, newest: &Catalog) -> Result<()> {
        let (number, hash) = (newest.number, compute_catalog_hash(newest));
        if (number, hash) != (self.record.number, self.record.hash) && number.max(self.record.number) > 0 {
            let rollback_number = store.find_rollback_number()?;
            if rollback_number <= self.record.rollback_number && !self.is_ancestor_of(store, newest)? {
                return Err(self.describe_rollback(store, newest));
            }
            let rollback_number = rollback_number.max(self.record.rollback_number);
            self.record = CatalogRecord { number, hash, rollback_number };
            self.is_saved = false;
        }
        if !self.is_saved {
            match self.record.write_file(&self.path) {
                // Only a pruning frees the disk, and it needs the catalog.
                Err(error) if error.is_out_of_space() => {}
                result => self.is_saved = result.map(|()| true)?,
            }
        }
        Ok(())
    }

    fn is_ancestor_of(&self, store: &HistoryStore, newest: &Catalog) -> Result<bool> {
        if newest.number <= self.record.number {
            return Ok(false);
        }
        // The loss of one earlier catalog is harmless.
        let stored = store.find_intact_catalog(self.record.number)?;
        Ok(stored.is_none_or(|catalog| compute_catalog_hash(&catalog) == self.record.hash))
    }

    fn describe_rollback(&self, store: &HistoryStore, newest: &Catalog) -> StorageError {
        let CatalogRecord { number, rollback_number, .. } = &self.record;
        let location = &store.get_config().location;
        let reason = format!(
            "it lacks the catalog {number} that this node has read, and its newest is {}. Mount or restore it. If the \
             rollback is intended, or this is a new store, create the empty object \
             {location}/{}/{ROLLBACK_PREFIX}/{}",
            newest.number,
            store.chain_id,
            rollback_number.saturating_add(1)
        );
        StorageError::from_corruption(Path::new("the history store"), reason)
    }
}

impl HistoryStore {
    /// Returns the number of the last rollback that the operator has accepted, or 0.
    pub(super) fn find_rollback_number(&self) -> Result<u64> {
        Ok(self.pages.list_numbers(ROLLBACK_PREFIX)?.pop().unwrap_or(0))
    }
}

fn compute_catalog_hash(catalog: &Catalog) -> Hash {
    Hash::digest(&[&encode(catalog)])
}
