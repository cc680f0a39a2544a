//! Snapshot files (specification, section 7).

use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use bytemuck::Pod;
use mesa_types::state::{
    Account, Asset, Global, Hold, Market, MarketTables, Order, Seat, StateTables, Wallet,
};
use mesa_types::{BlockId, BlockResult, ChainId, Genesis, Hash, Slot};

use crate::error::{Result, StorageError};
use crate::files::{NamedFile, check_version, encode};

const MAGIC: [u8; 8] = *b"MESASNAP";
const VERSION: u32 = 1;
const HEADER_BYTES: usize = 188;
pub(super) const FIRST_TABLE_OFFSET: u64 = (HEADER_BYTES + size_of::<Global>()) as u64;
/// Page faults dominate the time to read a large table, so it is read in parts of at least this size in parallel.
const MIN_PART_BYTES: usize = 32 << 20;
const MAX_PART_COUNT: usize = 4;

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
        SnapshotReader::open(path)?.read_header()
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        encode(&(MAGIC, VERSION, self))
    }
}

/// The state after one block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Snapshot {
    /// The block.
    pub header: SnapshotHeader,
    /// The state.
    pub tables: StateTables,
}

impl Snapshot {
    /// Reads the file at `path`. The caller must recompute `state_hash` before it trusts the tables.
    pub fn read(path: &Path) -> Result<Self> {
        let mut reader = SnapshotReader::open(path)?;
        let header = reader.read_header()?;
        let mut tables = StateTables {
            global: reader.read_records::<Global>(1)?[0],
            wallets: reader.read_table()?,
            accounts: reader.read_table()?,
            assets: reader.read_table()?,
            holds: reader.read_table()?,
            markets: Vec::new(),
        };
        for market in reader.read_table::<Market>()? {
            tables.markets.push(MarketTables {
                market,
                seats: reader.read_table()?,
                orders: reader.read_table()?,
            });
        }
        reader.check_end()?;
        Ok(Self { header, tables })
    }

    /// Checks that the file at `path` has the length that its table lengths imply, and returns that.
    pub(crate) fn check_length(path: &Path) -> Result<u64> {
        let mut reader = SnapshotReader::open(path)?;
        reader.offset = FIRST_TABLE_OFFSET;
        reader.skip_table::<Wallet>()?;
        reader.skip_table::<Account>()?;
        reader.skip_table::<Asset>()?;
        reader.skip_table::<Hold>()?;
        for _ in 0..reader.skip_table::<Market>()? {
            reader.skip_table::<Seat>()?;
            reader.skip_table::<Order>()?;
        }
        reader.check_end().map(|()| reader.length)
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
        append(&self.header.encode())?;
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
        file.publish_file(path).map(drop)
    }
}

pub(crate) fn write_table<R: Pod>(records: &[R], append: &mut impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
    append(&(records.len() as u32).to_le_bytes())?;
    append(bytemuck::cast_slice(records))
}

struct SnapshotReader {
    file: NamedFile,
    offset: u64,
    length: u64,
}

impl SnapshotReader {
    fn open(path: &Path) -> Result<Self> {
        let file = NamedFile::open(path)?;
        Ok(Self { length: file.get_length()?, offset: 0, file })
    }

    fn read_header(&mut self) -> Result<SnapshotHeader> {
        let bytes = self.read_records::<u8>(HEADER_BYTES)?;
        let (magic, version, header): ([u8; 8], u32, SnapshotHeader) =
            borsh::from_slice(&bytes).expect("a header has a fixed length and no invalid values");
        if magic != MAGIC {
            return Err(StorageError::from_corruption(
                &self.file.path,
                "the file does not start with MESASNAP",
            ));
        }
        check_version(&self.file.path, VERSION, version)?;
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
        self.offset += u64::from(record_count) * size_of::<R>() as u64;
        Ok(record_count)
    }

    fn read_table<R: Pod>(&mut self) -> Result<Vec<R>> {
        let record_count = self.read_records::<u32>(1)?[0];
        self.read_records(record_count as usize)
    }

    fn read_records<R: Pod>(&mut self, record_count: usize) -> Result<Vec<R>> {
        let (file, start) = (&self.file, self.offset);
        let byte_count = record_count * size_of::<R>();
        self.offset += byte_count as u64;
        if self.offset > self.length {
            let reason = format!("the file has {} bytes, expected at least {}", self.length, self.offset);
            return Err(StorageError::from_corruption(&file.path, reason));
        }
        let mut records: Vec<R> = bytemuck::zeroed_vec(record_count);
        let bytes: &mut [u8] = bytemuck::cast_slice_mut(&mut records);
        if byte_count <= MIN_PART_BYTES {
            file.read_into(bytes, start)?;
            return Ok(records);
        }
        let part_bytes = byte_count.div_ceil(MAX_PART_COUNT).max(MIN_PART_BYTES);
        std::thread::scope(|scope| {
            let threads: Vec<_> = bytes
                .chunks_mut(part_bytes)
                .zip((start..).step_by(part_bytes))
                .map(|(part, offset)| scope.spawn(move || file.read_into(part, offset)))
                .collect();
            threads.into_iter().try_for_each(|thread| thread.join().expect("a read does not panic"))
        })?;
        Ok(records)
    }
}
