//! Snapshot files (specification, section 7).

use std::ops::Range;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use bytemuck::Pod;
use mesa_memory::{PackedRecords, PackedTables, Record};
use mesa_types::state::{
    Account, Asset, Global, Hold, Market, MarketTables, Order, Policy, Seat, StateTables, TradeSequence,
    Wallet,
};
use mesa_types::{BlockId, BlockResult, ChainId, Genesis, Governance, Hash, Slot};

use super::content::SnapshotContent;
use super::diff::DIFF_MAGIC;
use crate::error::{Result, StorageError};
use crate::files::{NamedFile, check_version, encode};

const MAGIC: [u8; 8] = *b"MESASNAP";
const BASE_VERSION: u32 = 1;
/// The version that ends with the policies and the governance record.
pub(super) const EXTENDED_VERSION: u32 = 2;
/// The version in which the trade sequences follow those.
pub(super) const TRADE_SEQUENCE_VERSION: u32 = 3;
pub(super) const HEADER_BYTES: usize = 188;
pub(super) const FIRST_TABLE_OFFSET: u64 = (HEADER_BYTES + size_of::<Global>()) as u64;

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
        Self::decode(&bytes, &[MAGIC, DIFF_MAGIC], path)
    }

    fn decode(bytes: &[u8], magic_numbers: &[[u8; 8]], path: &Path) -> Result<(u32, Self)> {
        let (magic, version, header): ([u8; 8], u32, Self) =
            borsh::from_slice(bytes).expect("a header has a fixed length and no invalid values");
        if !magic_numbers.contains(&magic) {
            return Err(StorageError::from_corruption(path, "the file does not start with MESASNAP"));
        }
        Ok((version, header))
    }

    pub(super) fn encode(&self, version: u32) -> Vec<u8> {
        encode(&(MAGIC, version, self))
    }
}

fn check_snapshot_version(path: &Path, version: u32) -> Result<()> {
    check_version(path, version.clamp(BASE_VERSION, TRADE_SEQUENCE_VERSION), version)
}

/// Returns the lowest format version that can hold a state.
pub(super) fn select_version(
    policy_count: usize,
    governance: Option<&Governance>,
    trade_sequence_count: usize,
) -> u32 {
    if trade_sequence_count > 0 {
        TRADE_SEQUENCE_VERSION
    } else if policy_count == 0 && governance.is_none() {
        BASE_VERSION
    } else {
        EXTENDED_VERSION
    }
}

pub(super) fn encode_governance(governance: Option<&Governance>) -> Vec<u8> {
    governance.map(encode).unwrap_or_default()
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

impl PackedSnapshot {
    /// Like [`Snapshot::read`]. It packs the records as it reads them, on the global rayon pool.
    pub fn read(path: &Path) -> Result<Self> {
        let mut reader = SnapshotReader::open(path)?;
        let (header, global) = (reader.read_header()?, reader.read_records::<Global>(1)?[0]);
        let (wallets, accounts) = (reader.read_packed_table()?, reader.read_packed_table()?);
        let others = StateTables { global, ..Snapshot::read_later_tables(reader, path)? };
        Ok(Self { header, tables: PackedTables { wallets, accounts, others } })
    }
}

impl From<Snapshot> for PackedSnapshot {
    fn from(Snapshot { header, tables }: Snapshot) -> Self {
        Self { header, tables: tables.into() }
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
        let mut tables = StateTables {
            assets: reader.read_table()?,
            holds: reader.read_table()?,
            ..StateTables::default()
        };
        for market in reader.read_table::<Market>()? {
            tables.markets.push(MarketTables {
                market,
                seats: reader.read_table()?,
                orders: reader.read_table()?,
            });
        }
        if reader.version >= EXTENDED_VERSION {
            tables.policies = reader.read_table()?;
            let bytes = reader.read_table()?;
            if !bytes.is_empty() {
                let governance = borsh::from_slice::<Governance>(&bytes).map_err(|error| {
                    StorageError::from_corruption(path, format!("the governance record is invalid: {error}"))
                })?;
                tables.governance = Some(governance.into());
            }
        }
        if reader.version >= TRADE_SEQUENCE_VERSION {
            tables.trade_sequences = reader.read_table()?;
        }
        reader.check_end()?;
        Ok(tables)
    }

    /// Checks that the file at `path` has the length that its table lengths imply, and returns that.
    pub(crate) fn check_length(path: &Path) -> Result<u64> {
        Ok(Self::locate_trade_sequences(path)?.end)
    }

    /// Returns the byte range of the trade sequences, which end the file at `path`.
    pub(super) fn locate_trade_sequences(path: &Path) -> Result<Range<u64>> {
        let mut reader = SnapshotReader::open(path)?;
        reader.read_header()?;
        Self::check_layout(&mut reader)
    }

    /// Returns the offset of the records of each table, and of the governance record.
    pub(super) fn list_table_offsets(path: &Path) -> Result<Vec<u64>> {
        let mut reader = SnapshotReader::open(path)?;
        reader.read_header()?;
        Self::check_layout(&mut reader).map(|_| reader.table_offsets)
    }

    /// Whether the file at `path` has the layout of a known version, whatever version its header names.
    pub(crate) fn has_known_layout(path: &Path) -> Result<bool> {
        for version in BASE_VERSION..=TRADE_SEQUENCE_VERSION {
            match Self::check_layout(&mut SnapshotReader { version, ..SnapshotReader::open(path)? }) {
                Err(error) if error.is_damage() => {}
                result => return result.map(|_| true),
            }
        }
        Ok(false)
    }

    fn check_layout(reader: &mut SnapshotReader) -> Result<Range<u64>> {
        reader.offset = FIRST_TABLE_OFFSET;
        reader.skip_table::<Wallet>()?;
        reader.skip_table::<Account>()?;
        reader.skip_table::<Asset>()?;
        reader.skip_table::<Hold>()?;
        for _ in 0..reader.skip_table::<Market>()? {
            reader.skip_table::<Seat>()?;
            reader.skip_table::<Order>()?;
        }
        if reader.version >= EXTENDED_VERSION {
            reader.skip_table::<Policy>()?;
            reader.skip_table::<u8>()?;
        }
        let has_sequences = reader.version >= TRADE_SEQUENCE_VERSION;
        let sequence_count = if has_sequences { reader.skip_table::<TradeSequence>()? } else { 0 };
        reader.check_end()?;
        Ok(reader.length - u64::from(sequence_count) * size_of::<TradeSequence>() as u64..reader.length)
    }

    /// Replaces the file at `path`, atomically and durably.
    pub fn write(&self, path: &Path) -> Result<()> {
        let file = NamedFile::create_temporary(path)?;
        let mut offset = 0;
        let mut append = |bytes: &[u8]| {
            offset += bytes.len() as u64;
            file.write_at(bytes, offset - bytes.len() as u64)
        };
        let tables = &self.tables;
        let markets: Vec<Market> = tables.markets.iter().map(|tables| tables.market).collect();
        let version =
            select_version(tables.policies.len(), tables.governance.as_deref(), tables.trade_sequences.len());
        append(&self.header.encode(version))?;
        append(bytemuck::bytes_of(&tables.global))?;
        write_table(&tables.wallets, &mut append)?;
        write_table(&tables.accounts, &mut append)?;
        write_table(&tables.assets, &mut append)?;
        write_table(&tables.holds, &mut append)?;
        write_table(&markets, &mut append)?;
        for market in &tables.markets {
            write_table(&market.seats, &mut append)?;
            write_table(&market.orders, &mut append)?;
        }
        if version >= EXTENDED_VERSION {
            write_table(&tables.policies, &mut append)?;
            write_table(&encode_governance(tables.governance.as_deref()), &mut append)?;
        }
        if version >= TRADE_SEQUENCE_VERSION {
            write_table(&tables.trade_sequences, &mut append)?;
        }
        file.publish_file(path).map(drop)
    }
}

fn write_table<R: Pod>(records: &[R], append: &mut impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
    append(&(records.len() as u32).to_le_bytes())?;
    append(bytemuck::cast_slice(records))
}

struct SnapshotReader {
    file: SnapshotContent,
    /// The offset of the records of each skipped table.
    table_offsets: Vec<u64>,
    offset: u64,
    length: u64,
    /// The format version, once the header is read.
    version: u32,
}

impl SnapshotReader {
    fn open(path: &Path) -> Result<Self> {
        let file = SnapshotContent::open(path)?;
        Ok(Self { length: file.get_length(), offset: 0, file, version: 0, table_offsets: Vec::new() })
    }

    fn read_header(&mut self) -> Result<SnapshotHeader> {
        let bytes = self.read_records::<u8>(HEADER_BYTES)?;
        let (version, header) = SnapshotHeader::decode(&bytes, &[MAGIC], &self.file.path)?;
        check_snapshot_version(&self.file.path, version)?;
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
    fn skip_table<R>(&mut self) -> Result<u32> {
        let record_count = self.read_records::<u32>(1)?[0];
        self.table_offsets.push(self.offset);
        self.offset += u64::from(record_count) * size_of::<R>() as u64;
        Ok(record_count)
    }

    fn read_table<R: Pod>(&mut self) -> Result<Vec<R>> {
        let record_count = self.read_records::<u32>(1)?[0];
        self.read_records(record_count as usize)
    }

    fn read_packed_table<R: Record>(&mut self) -> Result<PackedRecords<R>> {
        let record_count = self.read_records::<u32>(1)?[0] as usize;
        let start = self.advance_offset(record_count * size_of::<R>())?;
        PackedRecords::load(record_count, |first_index, records| {
            self.file
                .read_into(bytemuck::cast_slice_mut(records), start + (first_index * size_of::<R>()) as u64)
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
