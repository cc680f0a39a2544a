//! Snapshot files (specification, section 7).

use std::io::Read;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytemuck::Pod;
use mesa_auditor::{Auditor, HashedTables, RecordSink, SnapshotError};
use mesa_memory::{BaseTables, PackedRecords, PackedTables, Record};
use mesa_types::state::{Account, Global, Market, MarketTables, Order, Seat, StateTables, Wallet};
use mesa_types::tables::{MAX_SNAPSHOT_VERSION, SnapshotSection, iter_snapshot_sections};
use mesa_types::{BlockId, BlockResult, ChainId, Genesis, Governance, Hash, Slot, TableId};

use super::content::SnapshotContent;
use super::diff::DIFF_MAGIC;
use crate::BaseGroups;
use crate::error::{IoContext, Result, StorageError};
use crate::files::{NamedFile, check_version, encode};
use crate::segments::MANIFEST_MAGIC;

const MAGIC: [u8; 8] = *b"MESASNAP";
const BASE_VERSION: u32 = 1;
pub(crate) const HEADER_BYTES: usize = 188;
pub(crate) const FIRST_TABLE_OFFSET: u64 = (HEADER_BYTES + size_of::<Global>()) as u64;

/// The block after which a snapshot was taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotHeader {
    /// The chain.
    pub chain_id: ChainId,
    /// The block's slot.
    pub slot: Slot,
    /// The block's height.
    pub height: u64,
    /// The block.
    pub block_id: BlockId,
    /// The parent's `result_hash`.
    pub parent_result_hash: Hash,
    /// The hash of the tables.
    pub state_hash: Hash,
    /// The Merkle root of the block's receipts.
    pub receipts_hash: Hash,
}

impl SnapshotHeader {
    /// Builds the header of the block at `slot` and `height` that produced `result`.
    pub fn new(chain_id: ChainId, slot: Slot, height: u64, result: &BlockResult) -> Self {
        let BlockResult { parent_result_hash, block_id, state_hash, receipts_hash } = *result;
        Self { chain_id, slot, height, block_id, parent_result_hash, state_hash, receipts_hash }
    }

    /// Builds the header of the genesis snapshot.
    pub fn from_genesis(genesis: &Genesis) -> Self {
        Self::new(genesis.compute_chain_id(), Slot::GENESIS, 0, &genesis.compute_result())
    }

    /// Returns the block's result.
    pub fn get_result(&self) -> BlockResult {
        let Self { parent_result_hash, block_id, state_hash, receipts_hash, .. } = *self;
        BlockResult { parent_result_hash, block_id, state_hash, receipts_hash }
    }

    /// Reads the header of the snapshot at `path`.
    pub fn read(path: &Path) -> Result<Self> {
        let (version, header) = Self::read_with_version(path)?;
        check_snapshot_version(path, version).map(|()| header)
    }

    /// Reads the header of the snapshot at `path`, whatever version it names.
    pub(crate) fn read_any_version(path: &Path) -> Result<Self> {
        Self::read_with_version(path).map(|(_, header)| header)
    }

    /// It opens no ancestor of a diff.
    fn read_with_version(path: &Path) -> Result<(u32, Self)> {
        let mut bytes = [0; HEADER_BYTES];
        NamedFile::open(path)?.read_into(&mut bytes, 0)?;
        Self::decode(&bytes, &[MAGIC, DIFF_MAGIC, MANIFEST_MAGIC], path)
    }

    /// Returns the known version and the header with which the specification's encoding starts.
    pub(crate) fn decode_full(bytes: &[u8], path: &Path) -> Result<(u32, Self)> {
        let (version, header) = Self::decode(bytes, &[MAGIC], path)?;
        check_snapshot_version(path, version).map(|()| (version, header))
    }

    fn decode(bytes: &[u8], magic_numbers: &[[u8; 8]], path: &Path) -> Result<(u32, Self)> {
        let (magic, version, header): ([u8; 8], u32, Self) =
            borsh::from_slice(bytes).expect("a header has a fixed length and no invalid values");
        if !magic_numbers.contains(&magic) {
            return Err(StorageError::from_corruption(path, "the file does not start with MESASNAP"));
        }
        Ok((version, header))
    }

    pub(crate) fn encode(&self, version: u32) -> Vec<u8> {
        encode(&(MAGIC, version, self))
    }
}

fn check_snapshot_version(path: &Path, version: u32) -> Result<()> {
    check_version(path, version.clamp(BASE_VERSION, MAX_SNAPSHOT_VERSION), version)
}

/// The state after one block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Snapshot {
    /// The block.
    pub header: SnapshotHeader,
    /// The state.
    pub tables: StateTables,
}

/// The state after one block, in the form that a node keeps in memory.
pub struct PackedSnapshot {
    /// The block.
    pub header: SnapshotHeader,
    /// The state.
    pub tables: PackedTables,
}

/// Receives the same pieces of the wallets and accounts as the auditor, in any order and on any thread. A piece starts at a
/// multiple of 4,096 records, and ends at one or at the table's end.
pub trait RecordObserver: Sync {
    /// Prepares for tables of these lengths.
    fn new(wallet_count: u32, account_count: u32) -> Self;
    /// Takes the wallets from `first_index` on.
    fn observe_wallets(&self, first_index: u32, wallets: &[Wallet]);
    /// Takes the accounts from `first_index` on.
    fn observe_accounts(&self, first_index: u32, accounts: &[Account]);
}

impl PackedSnapshot {
    /// Like [`Snapshot::read`]. It packs the records as it reads them, on the global rayon pool.
    pub fn read(path: &Path) -> Result<Self> {
        Self::read_observed(SnapshotReader::open(path)?, |_, _| (), |_, _| ())
    }

    /// Like [`Self::read`] for a confirmed state or a genesis, which it also loads into an auditor and an observer. The thread
    /// that reads a piece of the wallets or the accounts passes it on to be hashed, so hashing overlaps the disk's work. Records
    /// that do not hash to `state_hash` are [`StorageError::Inconsistent`].
    pub fn read_with_auditor<O: RecordObserver>(path: &Path) -> Result<(Self, Auditor, O)> {
        let mut reader = SnapshotReader::open(path)?;
        let (content, prefix) =
            (reader.file.clone(), reader.read_records::<u8>(FIRST_TABLE_OFFSET as usize)?);
        let lengths = [reader.skip_table(size_of::<Wallet>())?, reader.skip_table(size_of::<Account>())?];
        let later_offset = reader.advance_offset(0)?;
        let observer = O::new(lengths[0], lengths[1]);
        let read_records = |[wallet_sink, account_sink]: [RecordSink<'_>; 2]| {
            let observe_wallets = |first_index, wallets: &[Wallet]| {
                wallet_sink(first_index, bytemuck::cast_slice(wallets));
                observer.observe_wallets(first_index as u32, wallets);
            };
            let observe_accounts = |first_index, accounts: &[Account]| {
                account_sink(first_index, bytemuck::cast_slice(accounts));
                observer.observe_accounts(first_index as u32, accounts);
            };
            Self::read_observed(SnapshotReader { offset: 0, ..reader }, observe_wallets, observe_accounts)
        };
        let (tables, snapshot) = HashedTables::load(lengths.map(|length| length as usize), read_records)
            .add_context("load", path)?;
        let snapshot = snapshot?;
        match Auditor::load_with_source(
            prefix.as_slice().chain(SnapshotContent::read_from(content, later_offset)),
            tables,
            Arc::new(BaseGroups(snapshot.tables.base.clone())),
        ) {
            Ok(auditor) => Ok((snapshot, auditor, observer)),
            Err(SnapshotError::Io(error)) => Err(StorageError::from_read_error(path, error)),
            Err(error) => Err(StorageError::Inconsistent {
                reason: format!("the auditor refuses {}: {error}", path.display()),
            }),
        }
    }

    fn read_observed(
        mut reader: SnapshotReader,
        observe_wallets: impl Fn(usize, &[Wallet]) + Sync,
        observe_accounts: impl Fn(usize, &[Account]) + Sync,
    ) -> Result<Self> {
        let (header, global) = (reader.read_header()?, reader.read_records::<Global>(1)?[0]);
        let (wallets, accounts) =
            (reader.read_packed_table(observe_wallets)?, reader.read_packed_table(observe_accounts)?);
        let path = reader.file.path.clone();
        let others = StateTables { global, ..Snapshot::read_later_tables(reader, &path)? };
        let base = BaseTables::new(header.height, wallets.into(), accounts.into());
        Ok(Self { header, tables: PackedTables { base, others } })
    }
}

impl From<Snapshot> for PackedSnapshot {
    fn from(Snapshot { header, tables }: Snapshot) -> Self {
        Self { header, tables: PackedTables::new(header.height, tables) }
    }
}

impl Snapshot {
    /// Reads the file at `path`. The caller must recompute `state_hash` before it trusts the tables.
    pub fn read(path: &Path) -> Result<Self> {
        let mut reader = SnapshotReader::open(path)?;
        let (header, global) = (reader.read_header()?, reader.read_records::<Global>(1)?[0]);
        let (wallets, accounts) = (reader.read_table()?, reader.read_table()?);
        Ok(Self {
            header,
            tables: StateTables { global, wallets, accounts, ..Self::read_later_tables(reader, path)? },
        })
    }

    /// Reads what follows the accounts.
    fn read_later_tables(mut reader: SnapshotReader, path: &Path) -> Result<StateTables> {
        let mut tables = StateTables::default();
        for section in iter_snapshot_sections(reader.version) {
            match section {
                SnapshotSection::Table(TableId::Wallets | TableId::Accounts) => {}
                SnapshotSection::Table(table) => {
                    let record_count = reader.read_records::<u32>(1)?[0] as usize;
                    let start = reader.advance_offset(record_count * table.get_record_size())?;
                    reader.file.read_into(tables.reset_table(table, record_count), start)?;
                }
                SnapshotSection::Markets => {
                    for market in reader.read_table::<Market>()? {
                        let (seats, orders) = (reader.read_table()?, reader.read_table()?);
                        tables.markets.push(MarketTables { market, seats, orders });
                    }
                }
                SnapshotSection::Governance => {
                    let bytes = reader.read_table()?;
                    if !bytes.is_empty() {
                        let governance = borsh::from_slice::<Governance>(&bytes).map_err(|error| {
                            StorageError::from_corruption(
                                path,
                                format!("the governance record is invalid: {error}"),
                            )
                        })?;
                        tables.governance = Some(governance.into());
                    }
                }
            }
        }
        reader.check_end()?;
        Ok(tables)
    }

    /// Checks that the file at `path` has the length that its table lengths imply, and returns that.
    pub(crate) fn check_length(path: &Path) -> Result<u64> {
        Ok(Self::locate_table(path, TableId::Wallets)?.1)
    }

    /// Returns the byte range of the records of `table` in the file at `path`, and the length of that file.
    pub(super) fn locate_table(path: &Path, table: TableId) -> Result<(Range<u64>, u64)> {
        let mut reader = SnapshotReader::open(path)?;
        reader.read_header()?;
        let range = Self::check_layout(&mut reader)?.get(table as usize).cloned();
        Ok((range.unwrap_or(reader.length..reader.length), reader.length))
    }

    /// Whether the file at `path` has the layout of a known version, whatever version its header names.
    pub(crate) fn has_known_layout(path: &Path) -> Result<bool> {
        for version in BASE_VERSION..=MAX_SNAPSHOT_VERSION {
            match Self::check_layout(&mut SnapshotReader { version, ..SnapshotReader::open(path)? }) {
                Err(error) if error.is_damage() => {}
                result => return result.map(|_| true),
            }
        }
        Ok(false)
    }

    /// Returns the byte range of the records of each global table that the file has.
    fn check_layout(reader: &mut SnapshotReader) -> Result<Vec<Range<u64>>> {
        reader.offset = FIRST_TABLE_OFFSET;
        let mut ranges = Vec::new();
        for section in iter_snapshot_sections(reader.version) {
            match section {
                SnapshotSection::Table(table) => {
                    let start = reader.offset + size_of::<u32>() as u64;
                    reader.skip_table(table.get_record_size())?;
                    ranges.push(start..reader.offset);
                }
                SnapshotSection::Markets => {
                    for _ in 0..reader.skip_table(size_of::<Market>())? {
                        reader.skip_table(size_of::<Seat>())?;
                        reader.skip_table(size_of::<Order>())?;
                    }
                }
                SnapshotSection::Governance => _ = reader.skip_table(1)?,
            }
        }
        reader.check_end().map(|()| ranges)
    }

    /// Replaces the file at `path`, atomically and durably.
    pub fn write(&self, path: &Path) -> Result<()> {
        let file = NamedFile::create_temporary(path)?;
        let mut offset = 0;
        let mut append = |bytes: &[u8]| {
            offset += bytes.len() as u64;
            file.write_at(bytes, offset - bytes.len() as u64)
        };
        append(&self.header.encode(self.tables.select_snapshot_version()))?;
        self.tables.write_snapshot_body(append)?;
        file.publish_file(path).map(drop)
    }
}

struct SnapshotReader {
    file: Arc<SnapshotContent>,
    offset: u64,
    length: u64,
    /// The format version, once the header is read.
    version: u32,
}

impl SnapshotReader {
    fn open(path: &Path) -> Result<Self> {
        let file = Arc::new(SnapshotContent::open(path)?);
        Ok(Self { length: file.get_length(), offset: 0, file, version: 0 })
    }

    fn read_header(&mut self) -> Result<SnapshotHeader> {
        let bytes = self.read_records::<u8>(HEADER_BYTES)?;
        let (version, header) = SnapshotHeader::decode_full(&bytes, &self.file.path)?;
        self.version = version;
        Ok(header)
    }

    fn check_end(&self) -> Result<()> {
        if self.offset != self.length {
            let reason = format!("the file has {} bytes, expected {}", self.length, self.offset);
            return Err(StorageError::from_corruption(&self.file.path, reason));
        }
        Ok(())
    }

    /// Skips a table and returns its record count.
    fn skip_table(&mut self, record_size: usize) -> Result<u32> {
        let record_count = self.read_records::<u32>(1)?[0];
        self.offset += u64::from(record_count) * record_size as u64;
        Ok(record_count)
    }

    fn read_table<R: Pod>(&mut self) -> Result<Vec<R>> {
        let record_count = self.read_records::<u32>(1)?[0];
        self.read_records(record_count as usize)
    }

    fn read_packed_table<R: Record>(
        &mut self,
        observe_records: impl Fn(usize, &[R]) + Sync,
    ) -> Result<PackedRecords<R>> {
        let record_count = self.read_records::<u32>(1)?[0] as usize;
        let start = self.advance_offset(record_count * size_of::<R>())?;
        PackedRecords::load(record_count, |first_index, records| {
            let bytes = bytemuck::cast_slice_mut(records);
            self.file.read_into(bytes, start + (first_index * size_of::<R>()) as u64)?;
            observe_records(first_index, records);
            Ok(())
        })
    }

    /// Skips `byte_count` bytes, and returns their offset.
    fn advance_offset(&mut self, byte_count: usize) -> Result<u64> {
        self.offset += byte_count as u64;
        if self.offset > self.length {
            let reason = format!("the file has {} bytes, expected at least {}", self.length, self.offset);
            return Err(StorageError::from_corruption(&self.file.path, reason));
        }
        Ok(self.offset - byte_count as u64)
    }

    fn read_records<R: Pod>(&mut self, record_count: usize) -> Result<Vec<R>> {
        let start = self.advance_offset(record_count * size_of::<R>())?;
        let mut records: Vec<R> = bytemuck::zeroed_vec(record_count);
        self.file.read_into(bytemuck::cast_slice_mut(&mut records), start)?;
        Ok(records)
    }
}
