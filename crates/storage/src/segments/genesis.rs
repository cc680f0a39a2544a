//! The genesis of a large state, whose `genesis.snapshot` is a directory of segments, and copies of a state by hard links.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use bytemuck::Pod;
use mesa_auditor::segments::compute_state_hash;
use mesa_memory::PackedTables;
use mesa_types::state::{Account, StateTables, Wallet};
use mesa_types::{BlockId, BlockResult, ChainId, Hash, Slot};
use parking_lot::Mutex;

use super::{
    Manifest, PAGE_RECORDS, Page, SegmentDirectory, SegmentId, SegmentReader, TableSummary, is_manifest,
};
use crate::error::{IoContext, Result, StorageError};
use crate::files::{self, TEMPORARY_SUFFIX};
use crate::{PackedSnapshot, Snapshot, SnapshotContent, SnapshotHeader, SnapshotSidecar};

pub(crate) const WALLET_TABLE: u32 = 0;
pub(crate) const ACCOUNT_TABLE: u32 = 1;
pub(crate) const TRADE_SEQUENCE_TABLE: u32 = 7;
/// A genesis whose wallets and accounts have more bytes is written as segments.
const MAX_FILE_BYTES: u64 = 1 << 30;

/// Returns the file that a reader of snapshots opens for `path`: the manifest of a directory, and otherwise `path`.
pub fn resolve_genesis_path(path: &Path) -> PathBuf {
    if path.is_dir() { SegmentDirectory::new(path).get_manifest_path(0) } else { path.to_owned() }
}

/// Fills the records from an index on.
type FillRecords<'a, R> = &'a (dyn Fn(u32, &mut [R]) + Sync);

/// A genesis state whose wallets and accounts need not be in memory.
pub struct GenesisState<'a> {
    /// The other tables.
    pub tables: StateTables,
    /// The number of wallets, and their source.
    pub wallets: (u32, FillRecords<'a, Wallet>),
    /// The same for accounts.
    pub accounts: (u32, FillRecords<'a, Account>),
}

fn fill_page<R: Pod>(fill_records: FillRecords<'_, R>, page: Page, bytes: &mut [u8]) {
    let mut records = vec![R::zeroed(); page.record_count as usize];
    fill_records(page.index * PAGE_RECORDS, &mut records);
    bytes.copy_from_slice(bytemuck::cast_slice(&records));
}

impl GenesisState<'_> {
    /// Writes the genesis `snapshot` to `path`, as a file or, if it is large, as a directory.
    pub fn write_snapshot(snapshot: impl Into<PackedSnapshot>, path: &Path) -> Result<()> {
        let PackedSnapshot { header, tables: PackedTables { base, others } } = snapshot.into();
        let (wallet_count, account_count) = (base.wallets.get_length(), base.accounts.get_length());
        if !Self::is_large(wallet_count as u64, account_count as u64) {
            let wallets = (0..).map_while(|index| base.wallets.get_record(index)).collect();
            let accounts = (0..).map_while(|index| base.accounts.get_record(index)).collect();
            return Snapshot { header, tables: StateTables { wallets, accounts, ..others } }.write(path);
        }
        let state = GenesisState {
            tables: others,
            wallets: (wallet_count as u32, &|index, records| {
                base.wallets.copy_records(index as usize, records)
            }),
            accounts: (account_count as u32, &|index, records| {
                base.accounts.copy_records(index as usize, records)
            }),
        };
        state.write_segments(path, |_| Ok(header))
    }

    /// Whether a state of this size is written with [`Self::write_segments`].
    pub fn is_large(wallet_count: u64, account_count: u64) -> bool {
        wallet_count * size_of::<Wallet>() as u64 + account_count * size_of::<Account>() as u64
            > MAX_FILE_BYTES
    }

    /// Creates the directory `path` on the global rayon pool, completely or not at all. `build_header` gets the state hash.
    pub fn write_segments<E: From<StorageError>>(
        self,
        path: &Path,
        build_header: impl FnOnce(Hash) -> Result<SnapshotHeader, E>,
    ) -> Result<(), E> {
        let mut temporary_path = path.as_os_str().to_owned();
        temporary_path.push(TEMPORARY_SUFFIX);
        let directory = SegmentDirectory::new(Path::new(&temporary_path));
        if files::is_present(&directory.path)? {
            files::remove_directory(&directory.path)?;
        }
        files::create_directory(&directory.path)?;
        // The header depends on the state hash, so both parts are first published under an empty one.
        let (zero, block_id) = (Hash::ZERO, BlockId::ZERO);
        let result =
            BlockResult { parent_result_hash: zero, block_id, state_hash: zero, receipts_hash: zero };
        let (header, tables_path) =
            (SnapshotHeader::new(ChainId::ZERO, Slot(0), 0, &result), directory.path.join("tables"));
        Snapshot { header, tables: self.tables }.write(&tables_path)?;
        let mut manifest =
            directory.import_snapshot(&SnapshotContent::open(&tables_path)?, None, |_| Ok(()))?;
        files::remove_file(&tables_path)?;
        let lengths = [(WALLET_TABLE, self.wallets.0), (ACCOUNT_TABLE, self.accounts.0)].into_iter();
        let tables = lengths.map(|(table, length)| (table, TableSummary { length, content: Vec::new() }));
        let read_page = |page: Page, bytes: &mut [u8]| {
            match page.table {
                WALLET_TABLE => fill_page(self.wallets.1, page, bytes),
                _ => fill_page(self.accounts.1, page, bytes),
            }
            Ok(())
        };
        let layout = Manifest { header, global: manifest.global, tables: tables.collect() };
        manifest.tables.extend(directory.write_state(layout, path, read_page, None, |_| Ok(()))?.tables);
        let get_table = |number| {
            manifest.tables.get(&number).map_or((0, &[][..]), |table| (table.length, &table.content))
        };
        let state_hash = compute_state_hash(bytemuck::bytes_of(&manifest.global), get_table);
        manifest.header = build_header(Hash(state_hash.expect("a genesis has no governance record")))?;
        manifest.verify().map_err(|reason| StorageError::from_corruption(path, reason))?;
        directory.publish_manifest(&manifest, None)?;
        Ok(files::rename_durably(&directory.path, path)?)
    }
}

impl SegmentDirectory {
    /// Publishes the snapshot at `source_path` here. A manifest's files become hard links if the file system permits that.
    /// Only the genesis has no `sidecar`.
    pub fn link_snapshot(&self, source_path: &Path, sidecar: Option<&SnapshotSidecar>) -> Result<()> {
        files::create_directory(&self.path)?;
        match is_manifest(source_path).then(|| self.link_files(source_path, sidecar)) {
            None
            | Some(Err(StorageError::Io {
                kind: ErrorKind::CrossesDevices | ErrorKind::PermissionDenied,
                ..
            })) => self
                .import_snapshot(&SnapshotContent::open(source_path)?, sidecar, Manifest::verify)
                .map(drop),
            Some(result) => result,
        }
    }

    fn link_files(&self, source_path: &Path, sidecar: Option<&SnapshotSidecar>) -> Result<()> {
        let (manifest, source) =
            (Manifest::read(source_path)?, Self::new(mesa_files::get_parent(source_path)));
        let link_file = |source_path: PathBuf, target_path: PathBuf| {
            files::remove_file(&target_path)?;
            std::fs::hard_link(&source_path, target_path).add_context("link", &source_path)
        };
        let (log, mut lowest_height) = (source.open_changes(manifest.header.height)?, manifest.header.height);
        for segment in manifest.list_segments() {
            let (height, has_file) = log.find_source_height(segment)?;
            lowest_height = lowest_height.min(height);
            if has_file {
                link_file(source.get_segment_path(segment, height), self.get_segment_path(segment, height))?;
            }
        }
        for &height in
            log.files.batches.range(..=manifest.header.height).filter(|height| **height > lowest_height)
        {
            link_file(source.get_batch_path(height), self.get_batch_path(height))?;
        }
        files::sync_directory(&self.path)?;
        self.publish_manifest(&manifest, sidecar)
    }
}

/// Reads the records of a genesis directory. It keeps no file open, so deleting the directory frees its space.
pub(crate) struct GenesisSegments {
    directory: SegmentDirectory,
    manifest: Manifest,
    /// The auditor has hashed these. Their checksums guard the later reads.
    verified_segments: Mutex<BTreeSet<SegmentId>>,
}

impl GenesisSegments {
    pub fn open(path: &Path, expected: &SnapshotHeader) -> Result<Self> {
        let directory = SegmentDirectory::new(path);
        let manifest = Manifest::read(&directory.get_manifest_path(0))?;
        let result = match manifest.header == *expected {
            true => manifest.verify(),
            false => Err(format!("it is not the genesis snapshot of chain {}", expected.chain_id)),
        };
        result.map_err(|reason| StorageError::from_corruption(path, reason))?;
        Ok(Self { directory, manifest, verified_segments: Mutex::default() })
    }

    pub fn get_length(&self, table: u32) -> u32 {
        self.manifest.get_length(table)
    }

    /// Returns the records of page `index` of `table`, which must have it.
    pub fn read_page<R: Pod>(&self, table: u32, index: u32) -> Result<Vec<R>> {
        let (page, segment) =
            (Page::new(table, index, self.get_length(table)), SegmentId::from_page(table, index));
        let path = self.directory.get_segment_path(segment, 0);
        if !files::is_present(&path)? {
            return Err(StorageError::NoGenesisSnapshot);
        }
        let reader = SegmentReader::open(&path)?;
        if !self.verified_segments.lock().contains(&segment) {
            let result = reader.verify_roots(&self.manifest, segment, |_, _| Ok(()));
            result.map_err(|error| {
                if error.is_damage() { error } else { StorageError::from_corruption(&path, error) }
            })?;
            self.verified_segments.lock().insert(segment);
        }
        let mut records = vec![R::zeroed(); page.record_count as usize];
        reader.read_page(page, bytemuck::cast_slice_mut(&mut records)).map(|()| records)
    }

    /// Returns `None` beyond the length of `table`.
    pub fn read_record<R: Pod>(&self, table: u32, index: u32) -> Result<Option<R>> {
        let read_record =
            || Ok(self.read_page(table, index / PAGE_RECORDS)?[(index % PAGE_RECORDS) as usize]);
        (index < self.get_length(table)).then(read_record).transpose()
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use mesa_types::state::{MarketTables, Seat, TradeSequence};
    use mesa_types::{AccountId, FIRST_TRADE_NONCE, SequenceId, WalletId};

    use super::*;
    use crate::GenesisSnapshot;

    fn copy_records<R: Pod>(table: &[R], first_index: u32, records: &mut [R]) {
        records.copy_from_slice(&table[first_index as usize..][..records.len()]);
    }

    #[test]
    fn a_genesis_directory_has_its_tables_and_is_copied_by_hard_links() {
        let root = tempfile::tempdir().unwrap();
        let (path, copy) =
            (root.path().join("genesis.snapshot"), SegmentDirectory::new(&root.path().join("copy")));
        let mut sequence = TradeSequence::new(WalletId(5));
        sequence.nonce += 9;
        let markets = vec![MarketTables { seats: vec![Seat::default()], ..MarketTables::default() }];
        let tables = StateTables { markets, trade_sequences: vec![sequence], ..StateTables::default() };
        let wallets = Vec::from_iter((0..20_000).map(|nonce| Wallet { nonce, ..Wallet::default() }));
        let accounts = Vec::from_iter((0..40_000).map(|balance| Account { balance, ..Account::default() }));
        let expected = StateTables { wallets, accounts, ..tables.clone() };
        let build_header = |state_hash| {
            let (zero, block_id) = (Hash::ZERO, BlockId([1; 32]));
            let result = BlockResult { parent_result_hash: zero, block_id, state_hash, receipts_hash: zero };
            Result::<_>::Ok(SnapshotHeader::new(ChainId([1; 32]), Slot(0), 0, &result))
        };
        let state = GenesisState {
            tables,
            wallets: (20_000, &|index, records| copy_records(&expected.wallets, index, records)),
            accounts: (40_000, &|index, records| copy_records(&expected.accounts, index, records)),
        };
        state.write_segments(&path, build_header).unwrap();
        copy.link_snapshot(&resolve_genesis_path(&path), None).unwrap();
        let Snapshot { header, tables } = Snapshot::read(&copy.get_manifest_path(0)).unwrap();
        assert!(tables == expected);
        assert_eq!(
            copy.get_segment_path(SegmentId::from_page(WALLET_TABLE, 0), 0).metadata().unwrap().nlink(),
            2
        );

        let genesis = GenesisSnapshot::open(&path, &header, |_| Ok(())).unwrap();
        let balances = [39_999, 40_000].map(|id| genesis.read_balance(AccountId(id)).unwrap());
        let nonces = SequenceId::list_both(WalletId(5)).map(|sequence| genesis.read_nonce(sequence).unwrap());
        assert_eq!((balances, nonces), ([Some(39_999), None], [5, FIRST_TRADE_NONCE + 9]));
        assert!(GenesisSnapshot::open(&path, &build_header(Hash::ZERO).unwrap(), |_| Ok(())).is_err());
        std::fs::remove_dir_all(&path).unwrap();
        assert_eq!(genesis.read_balance(AccountId(0)), Err(StorageError::NoGenesisSnapshot));
    }
}
