//! Reads single records of the genesis snapshot, which has the balances and nonces that precede all history.

use std::io::{self, Read};
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use bytemuck::Pod;
use mesa_types::state::{Account, TradeSequence, Wallet};
use mesa_types::{AccountId, FIRST_TRADE_NONCE, SequenceId, TableId, WalletId};
use rustc_hash::FxHashMap;

use super::file::FIRST_TABLE_OFFSET;
use crate::checksum::{compute_checksum, extend_checksum};
use crate::error::{IoContext, Result, StorageError};
use crate::files::{self, NamedFile};
use crate::segments::PAGE_RECORDS;
use crate::segments::genesis::{ACCOUNT_TABLE, GenesisSegments, TRADE_SEQUENCE_TABLE, WALLET_TABLE};
use crate::{DirectReader, Snapshot, SnapshotHeader};

const PAGE_BYTES: u64 = 16 << 10;
const TABLE_LENGTH_BYTES: u64 = size_of::<u32>() as u64;

/// The state before the first block. Without the file, every read fails with [`StorageError::NoGenesisSnapshot`].
pub struct GenesisSnapshot(Source);

enum Source {
    Absent,
    File(GenesisFile),
    /// With the trade nonces, once they are read.
    Segments(Box<GenesisSegments>, OnceLock<Result<FxHashMap<WalletId, u64>>>),
}

fn read_trade_nonces(segments: &GenesisSegments) -> Result<FxHashMap<WalletId, u64>> {
    let mut nonces = FxHashMap::default();
    for index in 0..segments.get_length(TRADE_SEQUENCE_TABLE).div_ceil(PAGE_RECORDS) {
        let records = segments.read_page::<TradeSequence>(TRADE_SEQUENCE_TABLE, index)?;
        nonces.extend(records.iter().map(|record| (record.wallet, record.nonce)));
    }
    Ok(nonces)
}

impl GenesisSnapshot {
    /// Fails if a file at `path` lacks the `expected` header or its whole length. `verify` reads and judges all of it on
    /// another thread, and reads of records wait for that.
    pub fn open(
        path: &Path,
        expected: &SnapshotHeader,
        verify: impl FnOnce(&mut dyn Read) -> Result<(), String> + Send + 'static,
    ) -> Result<Self> {
        if !files::is_present(path)? {
            tracing::info!(path = %path.display(), "the genesis snapshot is absent, so reads of genesis records fail");
            return Ok(Self(Source::Absent));
        }
        Ok(Self(match path.is_dir() {
            true => Source::Segments(GenesisSegments::open(path, expected)?.into(), OnceLock::new()),
            false => Source::File(GenesisFile::open(path, expected, verify)?),
        }))
    }

    /// Returns `None` if `account` was opened later.
    pub fn read_balance(&self, account: AccountId) -> Result<Option<u64>> {
        match &self.0 {
            Source::Absent => Err(StorageError::NoGenesisSnapshot),
            Source::File(file) => file.read_balance(account),
            Source::Segments(segments, _) => {
                Ok(segments.read_record::<Account>(ACCOUNT_TABLE, account.0)?.map(|record| record.balance))
            }
        }
    }

    /// Returns the first nonce of `sequence` on this chain.
    pub fn read_nonce(&self, sequence: SequenceId) -> Result<u64> {
        match &self.0 {
            Source::Absent => Err(StorageError::NoGenesisSnapshot),
            Source::File(file) => file.read_nonce(sequence),
            Source::Segments(segments, nonces) if sequence.is_trade() => {
                let nonces =
                    nonces.get_or_init(|| read_trade_nonces(segments)).as_ref().map_err(Clone::clone)?;
                Ok(nonces.get(&sequence.wallet).copied().unwrap_or(FIRST_TRADE_NONCE))
            }
            Source::Segments(segments, _) => Ok(segments
                .read_record::<Wallet>(WALLET_TABLE, sequence.wallet.0)?
                .map_or(0, |record| record.nonce)),
        }
    }
}

/// The file has no checksums, so they are computed while it is verified, and each read is compared with them.
struct GenesisFile {
    file: NamedFile,
    /// The byte range of the trade sequences.
    trade_sequence_range: Range<u64>,
    file_length: u64,
    /// Those records have no order, so the first lookup reads them all.
    trade_nonces: OnceLock<FxHashMap<WalletId, u64>>,
    page_checksums: Arc<OnceLock<Result<Vec<u32>>>>,
    /// The lengths of the wallet and account tables. Each would take another page per read.
    table_lengths: OnceLock<[u32; 2]>,
}

/// Computes the checksum of each page that is read through it.
struct ChecksumReader {
    reader: DirectReader,
    offset: u64,
    page_checksums: Vec<u32>,
}

impl Read for ChecksumReader {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        let max_length = output.len().min((PAGE_BYTES - self.offset % PAGE_BYTES) as usize);
        let length = self.reader.read(&mut output[..max_length])?;
        let page_index = (self.offset / PAGE_BYTES) as usize;
        self.page_checksums.resize(page_index + 1, 0);
        self.page_checksums[page_index] = extend_checksum(self.page_checksums[page_index], &output[..length]);
        self.offset += length as u64;
        Ok(length)
    }
}

fn compute_accounts_offset(wallet_count: u32) -> u64 {
    FIRST_TABLE_OFFSET + TABLE_LENGTH_BYTES + u64::from(wallet_count) * size_of::<Wallet>() as u64
}

impl GenesisFile {
    fn open(
        path: &Path,
        expected: &SnapshotHeader,
        verify: impl FnOnce(&mut dyn Read) -> Result<(), String> + Send + 'static,
    ) -> Result<Self> {
        let (file, actual) = (NamedFile::open(path)?, SnapshotHeader::read(path)?);
        if actual != *expected {
            let reason = format!(
                "it is not the genesis snapshot of chain {}; its header has chain {} and height {}",
                expected.chain_id, actual.chain_id, actual.height
            );
            return Err(StorageError::from_corruption(path, reason));
        }
        let (trade_sequence_range, file_length) = Snapshot::locate_table(path, TableId::TradeSequences)?;
        let snapshot = Self {
            file,
            trade_sequence_range,
            file_length,
            trade_nonces: OnceLock::new(),
            page_checksums: Arc::default(),
            table_lengths: OnceLock::new(),
        };
        let mut reader =
            ChecksumReader { reader: DirectReader::open(path)?, offset: 0, page_checksums: Vec::new() };
        let page_checksums = snapshot.page_checksums.clone();
        let verify_file = move || {
            let verdict = verify(&mut reader)
                .map_err(|reason| StorageError::from_corruption(&reader.reader.file.path, reason))
                .inspect_err(|error| tracing::error!(%error, "replace the genesis snapshot and restart"));
            page_checksums.get_or_init(|| verdict.map(|()| reader.page_checksums));
        };
        std::thread::Builder::new()
            .name("storage-genesis".into())
            .spawn(verify_file)
            .add_context("verify", path)?;
        Ok(snapshot)
    }

    fn read_balance(&self, account: AccountId) -> Result<Option<u64>> {
        let [wallet_count, account_count] = self.read_table_lengths()?;
        let record =
            self.read_record::<Account>(compute_accounts_offset(wallet_count), account_count, account.0)?;
        Ok(record.map(|record| record.balance))
    }

    fn read_nonce(&self, sequence @ SequenceId { wallet, .. }: SequenceId) -> Result<u64> {
        if sequence.is_trade() {
            return Ok(self.read_trade_nonces()?.get(&wallet).copied().unwrap_or(FIRST_TRADE_NONCE));
        }
        let record =
            self.read_record::<Wallet>(FIRST_TABLE_OFFSET, self.read_table_lengths()?[0], wallet.0)?;
        Ok(record.map_or(0, |record| record.nonce))
    }

    fn read_trade_nonces(&self) -> Result<&FxHashMap<WalletId, u64>> {
        if let Some(nonces) = self.trade_nonces.get() {
            return Ok(nonces);
        }
        let records: Vec<TradeSequence> =
            bytemuck::pod_collect_to_vec(&self.read_bytes(self.trade_sequence_range.clone())?);
        Ok(self
            .trade_nonces
            .get_or_init(|| records.iter().map(|record| (record.wallet, record.nonce)).collect()))
    }

    fn read_table_lengths(&self) -> Result<[u32; 2]> {
        if let Some(lengths) = self.table_lengths.get() {
            return Ok(*lengths);
        }
        let wallet_count = self.read_value(FIRST_TABLE_OFFSET)?;
        let account_count = self.read_value(compute_accounts_offset(wallet_count))?;
        Ok(*self.table_lengths.get_or_init(|| [wallet_count, account_count]))
    }

    fn read_record<R: Pod>(&self, table_offset: u64, table_length: u32, index: u32) -> Result<Option<R>> {
        let offset = table_offset + TABLE_LENGTH_BYTES + u64::from(index) * size_of::<R>() as u64;
        (index < table_length).then(|| self.read_value(offset)).transpose()
    }

    fn read_value<R: Pod>(&self, offset: u64) -> Result<R> {
        Ok(bytemuck::pod_read_unaligned(&self.read_bytes(offset..offset + size_of::<R>() as u64)?))
    }

    fn read_bytes(&self, range: Range<u64>) -> Result<Vec<u8>> {
        let page_checksums = self.page_checksums.wait().as_ref().map_err(Clone::clone)?;
        let start = range.start - range.start % PAGE_BYTES;
        let end = range.end.next_multiple_of(PAGE_BYTES).min(self.file_length);
        let mut bytes = vec![0; (end - start) as usize];
        self.file.read_into(&mut bytes, start)?;
        for (page, index) in bytes.chunks(PAGE_BYTES as usize).zip((start / PAGE_BYTES) as usize..) {
            if page_checksums.get(index) != Some(&compute_checksum(page)) {
                let reason = format!("page {index} has changed since it was verified");
                return Err(StorageError::from_corruption(&self.file.path, reason));
            }
        }
        Ok(bytes[(range.start - start) as usize..(range.end - start) as usize].to_vec())
    }
}
